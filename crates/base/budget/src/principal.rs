//! What one account or one other server may have under way on a node, however idle the node is.

use std::{
    collections::HashMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
    num::NonZero,
    sync::Arc,
    time::Duration,
};

use halyard_model::Result;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::{overloaded, tab::PATIENCE};

/// In units of work. A request that is larger goes alone.
const WINDOW: u32 = 256;
/// What a read will cost is not known in advance.
const READ_WORK: u32 = WINDOW / 16;
/// The first in line goes ahead after this long, since all before it may hang on a dead partition.
const LONGEST_AT_HEAD: Duration = Duration::from_millis(500);
const LARGE_ANSWERS: usize = 4;

/// A device, an account, a room or another server. A name that collides with another's takes about 2⁶⁴ tries to find.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Principal(NonZero<u64>);

impl Principal {
    pub fn named(name: impl Hash) -> Self {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(name);
        Self(NonZero::new(hash).unwrap_or(NonZero::<u64>::MIN))
    }

    pub(crate) fn hash_value(self) -> u64 {
        self.0.get()
    }
}

/// Kept only while the principal has requests under way.
pub struct Allotment {
    pub reads: Window,
    pub writes: Window,
    /// For an answer that draws on the budget at all.
    pub large_answers: Arc<Semaphore>,
    /// For the one that need not make do with what all principals' further ones share.
    pub foremost_answer: Arc<Semaphore>,
    /// For one that takes a good part of it.
    pub huge_answer: Arc<Semaphore>,
}

#[derive(Default)]
pub struct Allotments(Mutex<HashMap<Principal, Arc<Allotment>>>);

/// Keeps a principal's allotment.
pub struct Present {
    all: &'static Allotments,
    principal: Principal,
    own: Option<Arc<Allotment>>,
}

impl Allotments {
    pub fn of(&'static self, principal: Principal) -> Present {
        let new = || {
            Arc::new(Allotment {
                reads: Window::new(READ_WORK),
                writes: Window::new(1),
                large_answers: Arc::new(Semaphore::new(LARGE_ANSWERS)),
                foremost_answer: Arc::new(Semaphore::new(1)),
                huge_answer: Arc::new(Semaphore::new(1)),
            })
        };
        let own = Some(self.0.lock().entry(principal).or_insert_with(new).clone());
        Present { all: self, principal, own }
    }
}

impl Present {
    pub fn allotment(&self) -> &Allotment {
        self.own.as_ref().expect("it is taken only by drop")
    }
}

impl Drop for Present {
    fn drop(&mut self) {
        let mut allotments = self.all.0.lock();
        if self.own.take().is_some_and(|own| Arc::strong_count(&own) == 2) {
            allotments.remove(&self.principal);
        }
    }
}

pub struct Window {
    room: Arc<Semaphore>,
    least_work: u32,
    head: tokio::sync::Mutex<()>,
}

impl Window {
    fn new(least_work: u32) -> Self {
        let room = Arc::new(Semaphore::new(WINDOW as usize));
        Self { room, least_work, head: Default::default() }
    }

    /// The room to hold while the work is done, unless that must be waited for.
    pub fn try_enter(&self, work: u32) -> Option<OwnedSemaphorePermit> {
        let _head = self.head.try_lock().ok()?;
        self.room.clone().try_acquire_many_owned(work.clamp(self.least_work, WINDOW)).ok()
    }

    /// `None` if the work is to go ahead without room.
    pub async fn enter(&self, work: u32) -> Result<Option<OwnedSemaphorePermit>> {
        let room = self.room.clone().acquire_many_owned(work.clamp(self.least_work, WINDOW));
        let waiting = async {
            let _head = self.head.lock().await;
            timeout(LONGEST_AT_HEAD, room).await.ok()?.ok()
        };
        timeout(PATIENCE, waiting).await.map_err(|_| overloaded())
    }
}
