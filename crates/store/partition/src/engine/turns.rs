//! Whose command runs next. An owner's commands run one at a time, in the order of arrival, and
//! owners take turns, so that a busy or slow one delays only itself.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    sync::Arc,
};

use bytes::Bytes;
use halyard_model::Result;
use tokio::sync::oneshot;

use super::serve::overloaded;
use crate::Txn;

const WAITING_PER_OWNER_MAX: usize = 2048;

pub type Caller = oneshot::Sender<Result<Paid>>;
type Decide = Box<dyn Fn(&mut Txn) -> Result<Bytes> + Send>;

/// The reply to a command whose commit has its position.
pub struct Paid {
    pub encoded: Bytes,
    /// The reply must not leave before this has come.
    pub jobs_done: Option<oneshot::Receiver<()>>,
}

pub struct Task {
    /// The command's.
    pub name: &'static str,
    pub owner: Arc<str>,
    pub request: u128,
    pub tells_repeats: bool,
    pub settles: bool,
    pub decide: Decide,
    pub caller: Caller,
}

#[derive(Default)]
pub struct Turns {
    /// An owner is here while it has a turn under way or a task waiting.
    waiting: HashMap<Arc<str>, VecDeque<Task>>,
    /// Owners with a task waiting and no turn under way.
    ready: VecDeque<Arc<str>>,
}

impl Turns {
    pub fn push(&mut self, task: Task) {
        match self.waiting.entry(task.owner.clone()) {
            Entry::Vacant(vacant) => {
                self.ready.push_back(task.owner.clone());
                vacant.insert([task].into());
            }
            Entry::Occupied(tasks) if tasks.get().len() >= WAITING_PER_OWNER_MAX => {
                drop(task.caller.send(Err(overloaded())));
            }
            Entry::Occupied(mut tasks) => tasks.get_mut().push_back(task),
        }
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// The owner's next task waits until [`Self::end`].
    pub fn begin(&mut self) -> Option<Task> {
        self.waiting.get_mut(&self.ready.pop_front()?)?.pop_front()
    }

    pub fn end(&mut self, owner: &Arc<str>) {
        if self.waiting[owner].is_empty() {
            self.waiting.remove(owner);
        } else {
            self.ready.push_back(owner.clone());
        }
    }
}
