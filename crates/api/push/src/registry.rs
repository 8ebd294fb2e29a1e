//! The pushers that this node serves, and what each has yet to look at. No IO happens here.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use halyard_cluster::Update;
use halyard_model::{Frontier, Hint, PartitionId, Position, Record};
use halyard_protocol::push::PusherId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use crate::cursors::Progress;

/// What may have changed since a pusher's last round.
#[derive(Default)]
pub struct Due {
    pub pusher: bool,
    pub account: bool,
    /// Where the user's own have.
    pub memberships: HashSet<PartitionId>,
    pub rooms: DueRooms,
    /// The position before the first record that may have to be pushed.
    after: Option<Position>,
}

impl Due {
    pub fn add_room(&mut self, room: Hint, span: Span) {
        self.rooms.add(room, span);
        self.owe(span.after);
    }

    fn owe(&mut self, after: Position) {
        self.after = Some(self.after.map_or(after, |earlier| earlier.min(after)));
    }
}

/// It holds all of a room's commits that are due. Pushers who are level have the same, whatever
/// their other rooms do, and so share their reads.
#[derive(Clone, Copy)]
pub struct Span {
    pub after: Position,
    pub upto: Position,
}

impl Span {
    pub const ALL: Self = Self { after: Position(0), upto: Position(u64::MAX) };
}

#[derive(Default)]
pub struct DueRooms(pub FxHashMap<Hint, Span>);

impl DueRooms {
    pub fn add(&mut self, room: Hint, Span { after, upto }: Span) {
        let span = self.0.entry(room).or_insert(Span { after, upto });
        *span = Span { after: span.after.min(after), upto: span.upto.max(upto) };
    }
}

pub struct Watcher {
    pub id: PusherId,
    state: Mutex<State>,
    hints: Mutex<HashSet<Hint>>,
    pub wake: Notify,
    /// Only for a change of the pusher itself.
    pub changed: Notify,
}

#[derive(Default)]
struct State {
    /// It is whole up to the registry's frontier, since records are noted under the registry's lock.
    due: Due,
    /// Once the stored cursor has been read.
    progress: Option<Progress>,
    /// Its task has dealt with all but `due`.
    is_resting: bool,
    /// Its gateway shows a count, which a change of settings may lower.
    has_badge: bool,
}

impl State {
    /// A pusher for which nothing is due keeps up with the log without waking.
    fn keep_up(&mut self, noted: &Frontier) {
        let Self { due, progress, is_resting, .. } = self;
        if let Some(progress) =
            progress.as_mut().filter(|it| *is_resting && it.epoch == noted.epoch)
        {
            let reached = due.after.map_or(noted.position, |after| after.min(noted.position));
            progress.cursor = progress.cursor.max(reached);
        }
    }
}

impl Watcher {
    pub fn note(&self, change: impl FnOnce(&mut Due)) {
        change(&mut self.state.lock().due);
        self.wake.notify_one();
    }

    /// Without a badge it matters only once a room is due.
    fn note_account(&self) {
        let mut state = self.state.lock();
        state.due.account = true;
        if state.has_badge {
            self.wake.notify_one();
        }
    }

    pub fn set_badge(&self, has_badge: bool) {
        let mut state = self.state.lock();
        state.has_badge = has_badge;
        if has_badge && state.due.account {
            self.wake.notify_one();
        }
    }

    pub fn set_resting(&self, is_resting: bool) {
        self.state.lock().is_resting = is_resting;
    }

    pub fn with_progress<T>(&self, change: impl FnOnce(&mut Option<Progress>) -> T) -> T {
        change(&mut self.state.lock().progress)
    }

    /// The registry must have reached `noted`.
    pub fn progress(&self, noted: &Frontier) -> Option<Progress> {
        let mut state = self.state.lock();
        state.keep_up(noted);
        state.progress
    }
}

pub struct Registry {
    /// How far the records have been noted.
    pub frontier: Arc<Frontier>,
    pub watchers: HashMap<PusherId, Arc<Watcher>>,
    /// Those that it has ceased to serve, and whose cursors may have yet to be stored.
    pub departed: Vec<Arc<Watcher>>,
    /// By their users and their rooms.
    by_hint: FxHashMap<Hint, Vec<Arc<Watcher>>>,
}

impl Registry {
    pub fn new(frontier: Arc<Frontier>) -> Self {
        let (watchers, departed, by_hint) = Default::default();
        Self { frontier, watchers, departed, by_hint }
    }

    pub fn add(&mut self, id: &PusherId) -> Arc<Watcher> {
        let (state, hints, wake, changed) = Default::default();
        let watcher = Arc::new(Watcher { id: id.clone(), state, hints, wake, changed });
        self.watchers.insert(id.clone(), watcher.clone());
        watcher
    }

    /// The pusher was set or deleted.
    pub fn note_change(&self, watcher: &Watcher) {
        watcher.note(|due| due.pusher = true);
        watcher.changed.notify_one();
    }

    pub fn remove(&mut self, watcher: &Arc<Watcher>) {
        watcher.progress(&self.frontier);
        watcher.set_resting(false);
        self.watch(watcher, HashSet::new());
        // Its slot may have gone and come back, with another task.
        if self.watchers.get(&watcher.id).is_some_and(|current| Arc::ptr_eq(current, watcher)) {
            self.watchers.remove(&watcher.id);
        }
        self.departed.push(watcher.clone());
    }

    /// Returns the frontier up to which the new hints' records went unnoted.
    pub fn watch(&mut self, watcher: &Arc<Watcher>, hints: HashSet<Hint>) -> Arc<Frontier> {
        let mut known = watcher.hints.lock();
        for gone in known.difference(&hints) {
            let others = self.by_hint.entry(*gone).or_default();
            others.retain(|other| !Arc::ptr_eq(other, watcher));
            if others.is_empty() {
                self.by_hint.remove(gone);
            }
        }
        for new in hints.difference(&known) {
            self.by_hint.entry(*new).or_default().push(watcher.clone());
        }
        *known = hints;
        self.frontier.clone()
    }

    /// All that is due up to the frontier. The pusher's rest is over.
    pub fn take(&self, watcher: &Watcher) -> (Due, Arc<Frontier>) {
        let mut state = watcher.state.lock();
        state.keep_up(&self.frontier);
        state.is_resting = false;
        (std::mem::take(&mut state.due), self.frontier.clone())
    }

    /// Up to `fence`.
    pub fn may_be_due(
        &self,
        watcher: &Watcher,
        fence: &Frontier,
        what: impl Fn(&Due) -> bool,
    ) -> bool {
        let is_level =
            self.frontier.epoch == fence.epoch && self.frontier.position >= fence.position;
        !is_level || what(&watcher.state.lock().due)
    }

    pub fn take_in(&mut self, update: Update) {
        let batch = match update {
            Update::Batch(batch) => batch,
            Update::Restart(frontier) => {
                for watcher in self.watchers.values() {
                    let rooms = watcher.hints.lock().iter().map(|it| (*it, Span::ALL)).collect();
                    let (rooms, after) = (DueRooms(rooms), Some(Span::ALL.after));
                    watcher.note(|due| {
                        let memberships = frontier.map.partition_ids().collect();
                        *due = Due { pusher: true, account: true, memberships, rooms, after }
                    });
                }
                return self.frontier = frontier;
            }
        };
        let watching = |hint| self.by_hint.get(&hint).into_iter().flatten();
        for (upto, record) in batch.positioned() {
            let Record::Commit(record) = record else { continue };
            // A room that gains a remote user names itself, which changes nobody's memberships.
            let users = record.users.iter().filter(|user| record.room != Some(**user));
            let named = users.flat_map(|user| watching(*user));
            let Some(room) = record.room else {
                named.for_each(|it| it.note_account());
                continue;
            };
            let span = Span { after: upto.previous(), upto };
            watching(room).for_each(|it| it.note(|due| due.add_room(room, span)));
            for watcher in named {
                watcher.note(|due| {
                    due.memberships.insert(record.partition);
                    due.owe(span.after);
                });
            }
        }
        self.frontier = batch.frontier_after;
    }
}

#[cfg(test)]
pub mod tests {
    use halyard_cluster::Batch;
    use halyard_model::{CommitNo, CommitRecord, Epoch};

    use super::*;

    pub fn pusher(user: usize) -> PusherId {
        let user = format!("@{user}:a").try_into().unwrap();
        PusherId { user, app: "app".into(), key: "key".into() }
    }

    #[test]
    fn a_remote_newcomer_has_no_pusher_read_its_users_rooms_again() {
        let mut log = Frontier::new(Epoch(1), Default::default());
        let mut registry = Registry::new(Arc::new(log.clone()));
        let (watcher, user, room) = (registry.add(&pusher(0)), Hint::of("@0:a"), Hint::of("!r:a"));
        registry.watch(&watcher, HashSet::from([user, room]));
        for (named, is_reloaded) in [(room, false), (user, true)] {
            let record = Record::Commit(CommitRecord {
                partition: PartitionId(0),
                hash: Default::default(),
                generation: 0,
                commit: CommitNo(1),
                recorded: CommitNo(0),
                room: Some(room),
                users: vec![named],
                changes_sessions: false,
                child: None,
                outgoing: false,
                parcel: None,
            });
            log.position.0 += 1;
            registry.take_in(Update::Batch(Batch {
                runs: vec![[record].into()],
                ordered_after: tokio::time::Instant::now(),
                frontier_after: Arc::new(log.clone()),
            }));
            let (due, _) = registry.take(&watcher);
            assert_eq!(
                (!due.memberships.is_empty(), due.rooms.0.contains_key(&room)),
                (is_reloaded, true)
            );
        }
    }
}
