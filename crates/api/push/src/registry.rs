//! The pushers that this node serves, and what each has yet to look at. No IO happens here.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use halyard_cluster::Update;
use halyard_model::{Frontier, Hint, PartitionId, Position, Record};
use halyard_protocol::push::PusherId;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// What may have changed since a pusher's last round.
#[derive(Default)]
pub struct Due {
    pub pusher: bool,
    pub account: bool,
    /// Where the user's own have.
    pub memberships: HashSet<PartitionId>,
    pub rooms: DueRooms,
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
pub struct DueRooms(pub HashMap<Hint, Span>);

impl DueRooms {
    pub fn add(&mut self, room: Hint, Span { after, upto }: Span) {
        let span = self.0.entry(room).or_insert(Span { after, upto });
        *span = Span { after: span.after.min(after), upto: span.upto.max(upto) };
    }
}

#[derive(Default)]
pub struct Watcher {
    /// Changed only under the registry's lock, so that it is whole up to the registry's frontier.
    due: Mutex<Due>,
    hints: Mutex<HashSet<Hint>>,
    pub wake: Notify,
    /// Only for a change of the pusher itself.
    pub changed: Notify,
    /// Its gateway shows a count, which a change of settings may lower.
    has_badge: AtomicBool,
}

impl Watcher {
    pub fn note(&self, change: impl FnOnce(&mut Due)) {
        change(&mut self.due.lock());
        self.wake.notify_one();
    }

    /// Without a badge it matters only once a room is due.
    fn note_account(&self) {
        self.due.lock().account = true;
        if self.has_badge.load(SeqCst) {
            self.wake.notify_one();
        }
    }

    pub fn set_badge(&self, has_badge: bool) {
        self.has_badge.store(has_badge, SeqCst);
        if has_badge && self.due.lock().account {
            self.wake.notify_one();
        }
    }
}

pub struct Registry {
    /// How far the records have been noted.
    frontier: Arc<Frontier>,
    pub watchers: HashMap<PusherId, Arc<Watcher>>,
    /// By their users and their rooms.
    by_hint: HashMap<Hint, Vec<Arc<Watcher>>>,
}

impl Registry {
    pub fn new(frontier: Arc<Frontier>) -> Self {
        Self { frontier, watchers: HashMap::new(), by_hint: HashMap::new() }
    }

    pub fn add(&mut self, id: &PusherId) -> Arc<Watcher> {
        let watcher = Arc::<Watcher>::default();
        self.watchers.insert(id.clone(), watcher.clone());
        watcher
    }

    /// The pusher was set or deleted.
    pub fn note_change(&self, watcher: &Watcher) {
        watcher.note(|due| due.pusher = true);
        watcher.changed.notify_one();
    }

    pub fn remove(&mut self, id: &PusherId, watcher: &Arc<Watcher>) {
        self.watch(watcher, HashSet::new());
        // Its slot may have gone and come back, with another task.
        if self.watchers.get(id).is_some_and(|current| Arc::ptr_eq(current, watcher)) {
            self.watchers.remove(id);
        }
    }

    /// Returns the position up to which the new hints' records went unnoted.
    pub fn watch(&mut self, watcher: &Arc<Watcher>, hints: HashSet<Hint>) -> Position {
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
        self.frontier.position
    }

    /// All that is due up to the frontier.
    pub fn take(&self, watcher: &Watcher) -> (Due, Arc<Frontier>) {
        (std::mem::take(&mut watcher.due.lock()), self.frontier.clone())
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
        !is_level || what(&watcher.due.lock())
    }

    pub fn take_in(&mut self, update: Update) {
        let batch = match update {
            Update::Batch(batch) => batch,
            Update::Restart(frontier) => {
                for watcher in self.watchers.values() {
                    let rooms = watcher.hints.lock().iter().map(|it| (*it, Span::ALL)).collect();
                    let rooms = DueRooms(rooms);
                    watcher.note(|due| {
                        let memberships = frontier.map.partition_ids().collect();
                        *due = Due { pusher: true, account: true, memberships, rooms }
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
            watching(room).for_each(|it| it.note(|due| due.rooms.add(room, span)));
            named.for_each(|it| it.note(|due| _ = due.memberships.insert(record.partition)));
        }
        self.frontier = batch.frontier_after;
    }
}

#[cfg(test)]
mod tests {
    use halyard_cluster::Batch;
    use halyard_model::{CommitNo, CommitRecord, Epoch};

    use super::*;

    #[test]
    fn a_remote_newcomer_has_no_pusher_read_its_users_rooms_again() {
        let mut log = Frontier::new(Epoch(1), Default::default());
        let mut registry = Registry::new(Arc::new(log.clone()));
        let (watcher, user, room) = (Arc::default(), Hint::of("@ann:a"), Hint::of("!r:a"));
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
