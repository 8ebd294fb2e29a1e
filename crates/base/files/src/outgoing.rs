//! Turns at the files for connections to the outside, and the connections that wait for another request.

use std::{
    any::Any,
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, Hash, RandomState},
    io,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use crate::{
    incoming::unused_by_clients,
    ledger::{Claim, Id, Ledger},
    shares,
};

/// Each connection takes about 50 KiB, so a high limit on files must not become one on memory.
const MOST_FILES: usize = 8192;
/// A name is looked up at two servers at once, for two kinds of address.
const FILES_TO_CONNECT: usize = 4;
const IDLE_FOR: Duration = Duration::from_secs(90);
const TENDED_EVERY: Duration = Duration::from_millis(200);
const IDLE_CHECKED_EVERY: Duration = Duration::from_secs(5);

static STATE: LazyLock<Mutex<State>> = LazyLock::new(|| {
    let (idle, by_origin, keeper) = Default::default();
    Mutex::new(State { ledger: Ledger::new(shares().outgoing / 8), idle, by_origin, keeper })
});
static NAMES: LazyLock<RandomState> = LazyLock::new(RandomState::new);
static BORROWED: AtomicUsize = AtomicUsize::new(0);

tokio::task_local! {
    static CAUSE: Option<u64>;
}

/// For background work. The hosts that one user or room makes it ask then hold up no other's.
pub fn on_behalf_of<F: Future>(
    cause: Option<impl Hash>,
    work: F,
) -> impl Future<Output = F::Output> {
    CAUSE.scope(cause.map(|it| NAMES.hash_one(it)), work)
}

/// A connection between two requests. Dropping it closes it at once.
pub trait Idle: Any + Send {
    fn is_open(&mut self) -> bool;
}

struct State {
    ledger: Ledger<Signals>,
    /// By the turn that used them last.
    idle: BTreeMap<Id, Kept>,
    by_origin: BTreeSet<(Arc<str>, Id)>,
    keeper: Option<JoinHandle<()>>,
}

struct Kept {
    origin: Arc<str>,
    since: Instant,
    connection: Box<dyn Idle>,
}

#[derive(Clone, Default)]
struct Signals {
    begin: CancellationToken,
    cut: CancellationToken,
}

/// The right to one connection to the outside. It is given back by dropping it, after the connection.
pub struct Turn {
    id: Id,
    origin: Arc<str>,
    signals: Signals,
}

impl Turn {
    /// Waits in the name of the request's sender or, in the background, of `purpose`.
    pub async fn take(purpose: &'static str, origin: &str) -> Self {
        let turn = Self::enter(purpose, origin);
        turn.signals.begin.cancelled().await;
        STATE.lock().close_idle_beyond(files());
        turn
    }

    /// As [`Self::take`], with a connection that was [kept](Self::keep) for this origin if there is one.
    pub async fn take_with<C: Idle>(purpose: &'static str, origin: &str) -> (Self, Option<Box<C>>) {
        let turn = Self::enter(purpose, origin);
        turn.signals.begin.cancelled().await;
        let mut state = STATE.lock();
        let kept =
            state.take_open(&turn.origin).and_then(|it| (it as Box<dyn Any>).downcast().ok());
        if kept.is_some() {
            state.ledger.shrink(turn.id, 1);
            state.deal();
        } else {
            state.close_idle_beyond(files());
        }
        drop(state);
        (turn, kept)
    }

    fn enter(purpose: &'static str, origin: &str) -> Self {
        let asker = NAMES.hash_one(halyard_budget::principal().ok_or(purpose));
        let cause = CAUSE.try_get().ok().flatten();
        let claim = Claim { asker, cause, host: NAMES.hash_one(origin), files: FILES_TO_CONNECT };
        let (signals, mut state) = (Signals::default(), STATE.lock());
        let id = state.ledger.enter(claim, signals.clone(), Instant::now());
        state.deal();
        if state.keeper.as_ref().is_none_or(JoinHandle::is_finished) {
            state.keeper = Some(tokio::spawn(keep_tending()));
        }
        Self { id, origin: origin.into(), signals }
    }

    /// The host has begun to answer.
    pub fn note_answer(&self) {
        STATE.lock().ledger.note_answer(self.id);
    }

    /// No more than `files` are needed from now on.
    pub fn shrink_to(&self, files: usize) {
        let mut state = STATE.lock();
        state.ledger.shrink(self.id, files);
        state.deal();
    }

    /// Drops `work`, which owns the connection, if it must make room for others.
    pub async fn unless_cut<T>(&self, work: impl Future<Output = T>) -> io::Result<T> {
        let cut = || io::Error::new(io::ErrorKind::ResourceBusy, "it was too slow for a busy node");
        self.signals.cut.run_until_cancelled(work).await.ok_or_else(cut)
    }

    /// Leaves the connection open until it is used again, or its file is needed.
    pub fn keep(self, connection: Box<impl Idle>) {
        let kept = Kept { origin: self.origin.clone(), since: Instant::now(), connection };
        let mut state = STATE.lock();
        state.ledger.leave(self.id, kept.since);
        state.by_origin.insert((kept.origin.clone(), self.id));
        state.idle.insert(self.id, kept);
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut state = STATE.lock();
        state.ledger.leave(self.id, Instant::now());
        state.deal();
    }
}

fn files() -> usize {
    (shares().outgoing + unused_by_clients() / 2).min(MOST_FILES)
}

/// How many of the clients' files are in use here. Idle connections that clients need are closed first.
pub(crate) fn borrowed() -> usize {
    if BORROWED.load(Relaxed) > 0 {
        STATE.lock().close_idle_beyond(files());
    }
    BORROWED.load(Relaxed)
}

impl State {
    fn deal(&mut self) {
        self.ledger.deal(files(), Instant::now(), |it| it.begin.cancel());
    }

    /// Whoever is about to connect calls this, so it also notes what is borrowed.
    fn close_idle_beyond(&mut self, files: usize) {
        while self.ledger.held() + self.idle.len() > files
            && let Some((&oldest, _)) = self.idle.first_key_value()
        {
            self.take_idle(oldest);
        }
        let open = self.ledger.held() + self.idle.len();
        BORROWED.store(open.saturating_sub(shares().outgoing), Relaxed);
    }

    fn take_idle(&mut self, id: Id) -> Option<Box<dyn Idle>> {
        let Kept { origin, connection, .. } = self.idle.remove(&id)?;
        self.by_origin.remove(&(origin, id));
        Some(connection)
    }

    fn take_open(&mut self, origin: &Arc<str>) -> Option<Box<dyn Idle>> {
        loop {
            let own = self.by_origin.range((origin.clone(), 0)..(origin.clone(), Id::MAX));
            let mut connection = self.take_idle({ own }.next_back()?.1)?;
            if connection.is_open() {
                return Some(connection);
            }
        }
    }

    fn close_spent(&mut self) {
        let spent = self.idle.iter_mut().filter_map(|(id, kept)| {
            (kept.since.elapsed() >= IDLE_FOR || !kept.connection.is_open()).then_some(*id)
        });
        for id in Vec::from_iter(spent) {
            self.take_idle(id);
        }
    }
}

/// Runs while any request or connection is left.
async fn keep_tending() {
    let mut checked = Instant::now();
    loop {
        sleep(TENDED_EVERY).await;
        let (mut state, now) = (STATE.lock(), Instant::now());
        if now >= checked + IDLE_CHECKED_EVERY {
            state.close_spent();
            checked = now;
        }
        state.deal();
        state.close_idle_beyond(files());
        state.ledger.make_room(files(), now, |it| {
            metrics::counter!("halyard_outgoing_requests_cut_total").increment(1);
            it.cut.cancel();
        });
        if state.ledger.is_empty() && state.idle.is_empty() {
            state.keeper = None;
            return;
        }
    }
}
