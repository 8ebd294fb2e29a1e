//! Who is joined to a small room at a position of the log.
//!
//! A *roll* never changes, and is filed under the positions at which it holds. It is read from the store once, and
//! later ones follow from the room's changes of state, as the worker has them for sync. So nothing has to be told of
//! a change: whoever needs a position for which no roll is filed makes one, or goes without.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use halyard_model::Position;
use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use tokio::sync::OnceCell;

use crate::{Local, MOST_MEMBERS, Presence, Ticks, members::Member, ticks};

/// After its last use, unless somebody's picture has it.
pub const KEPT: Ticks = ticks(30);

/// Names a room in one history of the log. What is filed under it must never have to be taken back.
pub type Shelf = (u64, u32);

/// One of a user's rooms, as their sync knows it.
pub trait OwnRoom {
    fn id(&self) -> &RoomId;

    fn shelf(&self) -> Shelf;

    fn is_joined_at(&self, at: Position) -> bool;

    /// When the user's own membership last changed.
    fn last_move(&self) -> Position;

    /// `None` while a commit up to `at` has yet to arrive.
    fn outline(&self, at: Position) -> Option<Outline>;

    /// Whose membership was written in a range, oldest first, and whether they were joined then. `None` if only
    /// the store knows.
    fn moves(&self, after: Position, upto: Position) -> Option<Vec<(OwnedUserId, bool)>>;
}

/// What is known of a room at a position without a read.
#[derive(Clone, Copy)]
pub struct Outline {
    /// Its state has not changed since.
    pub since: Position,
    /// How many are joined, and how many invited.
    pub counts: Option<(u32, u32)>,
}

impl Outline {
    pub fn is_large(self) -> bool {
        self.counts.is_some_and(|(joined, _)| joined > MOST_MEMBERS)
    }
}

pub struct Roll {
    /// In the order of their addresses. A large room has none.
    pub members: Box<[Arc<Member>]>,
    /// No member has a later stamp.
    pub newest: AtomicU64,
    pub viewers: Mutex<SmallVec<[Weak<Local>; 1]>>,
}

struct Filed {
    from: Position,
    upto: Position,
    roll: Arc<Roll>,
    used: Ticks,
}

/// A read of the store, which all who need it share.
pub struct Reading {
    pub room: OwnedRoomId,
    pub at: Position,
    pub outline: Outline,
    shelf: Shelf,
    pub has_succeeded: OnceCell<bool>,
}

#[derive(Default)]
pub struct Shelves(FxHashMap<Shelf, Shelved>);

#[derive(Default)]
struct Shelved {
    filed: SmallVec<[Filed; 1]>,
    readings: Vec<Weak<Reading>>,
}

impl Shelves {
    pub fn forget_unused(&mut self, now: Ticks) {
        self.0.retain(|_, Shelved { filed, readings }| {
            let last = filed.iter().map(|it| it.upto).max();
            filed.retain(|it| {
                now - now.min(it.used) <= KEPT
                    || Some(it.upto) == last && Arc::strong_count(&it.roll) > 1
            });
            readings.retain(|it| it.strong_count() > 0);
            readings.shrink_to_fit();
            !(filed.is_empty() && readings.is_empty())
        });
    }
}

impl Presence {
    /// `outline` is the room's at `at`.
    pub(crate) fn roll_at(
        &self,
        room: &impl OwnRoom,
        at: Position,
        outline: Outline,
    ) -> Result<Arc<Roll>, Arc<Reading>> {
        let (mut shelves, shelf) = (self.shelves.lock(), room.shelf());
        let shelved = shelves.0.entry(shelf).or_default();
        let holds = |from, upto| from <= at && outline.since <= upto;
        if let Some(filed) = shelved.filed.iter_mut().rfind(|it| holds(it.from, it.upto)) {
            (filed.from, filed.upto) = (filed.from.min(outline.since), filed.upto.max(at));
            filed.used = self.ticks();
            return Ok(filed.roll.clone());
        }
        let earlier = shelved.filed.iter().filter(|it| it.upto < at).max_by_key(|it| it.upto);
        // That of a large room lacks its members.
        if let Some(Filed { upto, roll, .. }) = earlier.filter(|it| !it.roll.members.is_empty())
            && let Some(moves) = room.moves(*upto, at)
        {
            let roll = roll.clone();
            let mut users = FxHashSet::from_iter(roll.members.iter().map(|it| &*it.user));
            for (user, is_joined) in &moves {
                _ = if *is_joined { users.insert(user) } else { users.remove(&**user) };
            }
            return Ok(self.file(shelved, (outline.since, at), users.into_iter().collect()));
        }
        let mut readings = shelved.readings.iter().filter_map(Weak::upgrade);
        let shared =
            readings.find(|it| holds(it.outline.since, it.at) && !it.has_succeeded.initialized());
        Err(shared.unwrap_or_else(|| {
            let (room, has_succeeded) = (room.id().into(), OnceCell::new());
            let reading = Arc::new(Reading { room, at, outline, shelf, has_succeeded });
            shelved.readings.push(Arc::downgrade(&reading));
            reading
        }))
    }

    /// `joined` may be left empty if they are too many.
    pub fn learn_roll(&self, reading: &Reading, joined: &[OwnedUserId]) {
        let mut shelves = self.shelves.lock();
        let users = joined.iter().map(|user| &**user).collect();
        let shelved = shelves.0.entry(reading.shelf).or_default();
        self.file(shelved, (reading.outline.since, reading.at), users);
    }

    fn file(
        &self,
        shelved: &mut Shelved,
        (from, upto): (Position, Position),
        mut users: Vec<&UserId>,
    ) -> Arc<Roll> {
        if users.len() > MOST_MEMBERS as usize {
            users.clear();
        }
        let roll = self.roll_of(users, shelved.filed.iter().map(|it| &it.roll));
        shelved.filed.push(Filed { from, upto, roll: roll.clone(), used: self.ticks() });
        roll
    }

    /// One of `known` if that has the same members, so that an address tells whether a room has changed.
    pub(crate) fn roll_of<'r>(
        &self,
        users: Vec<&UserId>,
        known: impl IntoIterator<Item = &'r Arc<Roll>>,
    ) -> Arc<Roll> {
        let table = &mut *self.table.write();
        let member = |user: &UserId| table.member(user, user.server_name() == self.server_name);
        let mut members = Box::from_iter(users.into_iter().map(member));
        members.sort_unstable_by_key(Arc::as_ptr);
        let is_alike = |roll: &&Arc<Roll>| {
            roll.members.iter().map(Arc::as_ptr).eq(members.iter().map(Arc::as_ptr))
        };
        known.into_iter().find(is_alike).cloned().unwrap_or_else(|| {
            let newest = members.iter().map(|it| it.shown_at()).max().unwrap_or(0).into();
            let roll = Arc::new(Roll { members, newest, viewers: Mutex::default() });
            roll.members.iter().for_each(|member| member.enrol(&roll));
            roll
        })
    }
}

impl Roll {
    /// The caller has locked the table.
    pub fn watch(&self, viewer: &Arc<Local>) {
        self.viewers.lock().push(Arc::downgrade(viewer));
        viewer.newest.fetch_max(self.newest.load(SeqCst), SeqCst);
    }

    pub fn unwatch(&self, viewer: &Arc<Local>) {
        self.viewers.lock().retain(|known| known.as_ptr() != Arc::as_ptr(viewer));
    }
}
