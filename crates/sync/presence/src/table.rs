//! Every user whose presence is known, by id, by room and by the time of their last change.
//!
//! Each change gets a *stamp* when it reaches this worker: the time, made unique. Whoever has read up to a
//! stamp needs only the entries with later ones. So there is no log of changes to fall behind in.

use std::{
    collections::{BTreeMap, VecDeque, hash_map},
    ops::Bound::{Excluded, Unbounded},
    sync::{Arc, Weak, atomic::Ordering::SeqCst},
};

use halyard_model::Hint;
use ruma::{OwnedUserId, UserId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Local, MOST_MEMBERS, State, Ticks,
    clock::{Micros, SECOND},
    entry::{Change, Claim, RoomKey, Rooms},
};

/// A place in a room takes about 25 bytes, and a user as much as eight. So this is about 600 MB.
const MOST_WEIGHT: usize = 24_000_000;
const USER_WEIGHT: usize = 8;
pub const OFFLINE_KEPT: Micros = 7 * 24 * 3600 * SECOND;
const OFFLINE_KEPT_IF_CROWDED: Micros = 3600 * SECOND;
const PARTINGS_KEPT: Micros = 600 * SECOND;
/// Of one room, and so also of its leavers.
const MOST_PARTINGS: usize = 2 * MOST_MEMBERS as usize;
/// One page is merged under one lock, which devices' answers wait for.
const PAGE_BYTES: usize = 64 << 10;

type Place = u32;

pub struct Entry {
    pub user: OwnedUserId,
    pub claim: Claim,
    pub rooms: Rooms,
    claim_came: Arrival,
    rooms_came: Arrival,
}

#[derive(Clone, Copy, Default)]
struct Arrival {
    stamp: Micros,
    /// The process that it came from, which need not be sent it.
    from: u32,
}

/// How far a reader has come. Between two pages it lacks even the earlier parts of the entries that are to come.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cursor {
    /// It has had everything up to here.
    level: Micros,
    /// And every entry whose last change is up to here.
    after: Micros,
}

impl Cursor {
    pub fn at(level: Micros) -> Self {
        Self { level, after: level }
    }

    /// After a page that was read from `table`.
    pub fn then(self, more: Option<Micros>, table: &Table) -> Self {
        more.map_or(Self::at(table.stamp), |after| Self { after, ..self })
    }
}

impl Entry {
    fn stamp(&self) -> Micros {
        self.claim_came.stamp.max(self.rooms_came.stamp)
    }

    fn weight(&self) -> usize {
        let message = self.claim.status.message.as_deref().map_or(0, str::len);
        USER_WEIGHT + self.rooms.count() + message / 25
    }
}

/// A room in which somebody at this worker views presence.
#[derive(Default)]
pub struct Watched {
    viewers: SmallVec<[Weak<Local>; 1]>,
    /// Members whom the table lacks, and whom its devices must not go on taking for online.
    pub partings: Vec<(OwnedUserId, Micros)>,
}

#[derive(Default)]
pub struct Table {
    /// When the cluster's table began empty. Two workers with the same time have the same history.
    pub born: Option<Micros>,
    /// The address of a worker with an older table, which this one is to copy.
    pub elder: Option<String>,
    /// No stamp so far is later, and none to come is as early.
    pub stamp: Micros,
    /// It has all that the top of the tree had then.
    pub complete: Micros,
    /// Users who went offline up to then may have been forgotten.
    pub forgotten_upto: Micros,
    entries: Vec<Option<Entry>>,
    /// By place, the stamp of the last change that viewers must be told of. Apart, since it is read the most.
    shown_at: Vec<Micros>,
    free: Vec<Place>,
    weight: usize,
    present: usize,
    by_hint: FxHashMap<Hint, SmallVec<[Place; 2]>>,
    by_stamp: BTreeMap<Micros, Place>,
    members: FxHashMap<RoomKey, SmallVec<[Place; 4]>>,
    /// Those whom a room no longer shows, each with the stamp since which. The latest to come are last.
    leavers: FxHashMap<RoomKey, Vec<(Place, Micros)>>,
    pub watched: FxHashMap<RoomKey, Watched>,
    /// When each room last got a parting for every member whom the table lacks.
    pub squared: FxHashMap<RoomKey, Micros>,
    /// Each viewer, with when they had news and its stamp. Oldest first.
    pub news: VecDeque<(Ticks, Micros, Weak<Local>)>,
    /// The stamp and the tick at which the lock was taken.
    begun: (Micros, Ticks),
}

impl Table {
    pub fn begin(&mut self, now: Micros, tick: Ticks) {
        self.stamp = self.stamp.max(now);
        self.begun = (self.stamp, tick);
    }

    pub fn census(&self) -> [usize; 2] {
        [self.by_stamp.len(), self.present]
    }

    pub fn is_crowded(&self) -> bool {
        self.weight > MOST_WEIGHT / 10 * 9
    }

    fn at(&self, place: Place) -> &Entry {
        self.entries[place as usize].as_ref().expect("a listed place is taken")
    }

    fn place_of(&self, hint: Hint, user: &UserId) -> Option<Place> {
        self.by_hint.get(&hint)?.iter().copied().find(|place| self.at(*place).user == user)
    }

    pub fn get(&self, user: &UserId) -> Option<&Entry> {
        Some(self.at(self.place_of(Hint::of(user.as_str()), user)?))
    }

    pub fn with_hint(&self, hint: Hint) -> impl Iterator<Item = &Entry> {
        self.by_hint.get(&hint).into_iter().flatten().map(|place| self.at(*place))
    }

    /// Some entries, and where the next ones begin. A walk over all can so let go of the lock in between.
    pub fn stretch(&self, from: usize) -> (impl Iterator<Item = &Entry>, Option<usize>) {
        let end = self.entries.len().min(from + 8192);
        (
            self.entries[from..end].iter().flatten(),
            Some(end).filter(|end| *end < self.entries.len()),
        )
    }

    /// The members of a room that have changed after a stamp, each with that of its change.
    pub fn shown_after(
        &self,
        room: RoomKey,
        after: Micros,
    ) -> impl Iterator<Item = (Micros, &Entry)> {
        let members = self.members.get(&room).into_iter().flatten();
        let stamped = members.map(|place| (self.shown_at[*place as usize], *place));
        stamped
            .filter(move |(stamp, _)| *stamp > after)
            .map(|(stamp, place)| (stamp, self.at(place)))
    }

    /// The same for those whom it has ceased to show.
    pub fn left_after(
        &self,
        room: RoomKey,
        after: Micros,
    ) -> impl Iterator<Item = (Micros, &Entry)> {
        let leavers = self.leavers.get(&room).into_iter().flatten();
        leavers.filter(move |it| it.1 > after).map(|(place, stamp)| (*stamp, self.at(*place)))
    }

    /// A stamp after which nothing in the room has changed.
    pub fn newest_in(&self, room: RoomKey) -> Micros {
        let members = self.members.get(&room).into_iter().flatten();
        let partings = self.watched.get(&room).into_iter().flat_map(|it| &it.partings);
        let stamps = members.map(|place| self.shown_at[*place as usize]);
        let stamps = stamps.chain(self.left_after(room, 0).map(|(stamp, _)| stamp));
        stamps.chain(partings.map(|(_, stamp)| *stamp)).max().unwrap_or(0)
    }

    /// The next changes, but for those that came from `reader`. If there are more, also where they begin.
    pub fn page(
        &self,
        Cursor { level, after }: Cursor,
        reader: Option<u32>,
    ) -> (Vec<Change>, Option<Micros>) {
        let is_news = |came: Arrival| came.stamp > level && Some(came.from) != reader;
        let (mut changes, mut bytes) = (Vec::new(), 0);
        for (&stamp, &place) in self.by_stamp.range((Excluded(after), Unbounded)) {
            let Entry { user, claim, rooms, claim_came, rooms_came } = self.at(place);
            bytes += 8;
            if is_news(*claim_came) || is_news(*rooms_came) {
                let rooms = is_news(*rooms_came).then(|| rooms.clone());
                let change = Change { user: user.clone(), claim: claim.clone(), rooms, stamp };
                bytes += change.bytes();
                changes.push(change);
            }
            if bytes >= PAGE_BYTES {
                return (changes, Some(stamp));
            }
        }
        (changes, None)
    }

    /// Takes whichever parts of a change are later than the table's. Returns whether any was.
    pub fn merge(&mut self, change: Change, from: u32) -> bool {
        self.stamp += 1;
        self.merge_at(change, Arrival { stamp: self.stamp, from })
    }

    /// The same for a copy of another table. It keeps its stamp, or it would pass for news to every reader.
    pub fn merge_old(&mut self, change: Change, from: u32) {
        let stamp = (change.stamp..).find(|it| !self.by_stamp.contains_key(it)).expect("endless");
        self.stamp = self.stamp.max(stamp);
        self.merge_at(change, Arrival { stamp, from });
    }

    fn merge_at(&mut self, change: Change, came: Arrival) -> bool {
        let hint = change.hint();
        let Change { user, claim, rooms, .. } = change;
        let Some(place) = self.place_of(hint, &user).or_else(|| self.add(hint, user)) else {
            return false;
        };
        let entry = self.entries[place as usize].as_mut().expect("it has just been found");
        let claim = Some(claim).filter(|claim| claim.version > entry.claim.version);
        let rooms = rooms.filter(|rooms| rooms.version > entry.rooms.version);
        if claim.is_none() && rooms.is_none() {
            return false;
        }
        self.by_stamp.remove(&entry.stamp());
        let (was_present, weighed) = (entry.claim.status.state > State::Offline, entry.weight());
        let mut is_shown = false;
        if let Some(claim) = claim {
            is_shown = !claim.status.looks_like(&entry.claim.status);
            (entry.claim, entry.claim_came) = (claim, came);
        }
        let former = rooms.map(|rooms| {
            entry.rooms_came = came;
            std::mem::replace(&mut entry.rooms, rooms)
        });
        self.by_stamp.insert(entry.stamp(), place);
        self.weight = self.weight + entry.weight() - weighed;
        self.present += usize::from(entry.claim.status.state > State::Offline);
        self.present -= usize::from(was_present);
        if let Some(former) = former {
            is_shown |= self.move_rooms(place, &former, came.stamp);
        }
        if is_shown {
            self.shown_at[place as usize] = came.stamp;
            for nth in 0..self.at(place).rooms.keys.len() {
                self.tell_viewers(self.at(place).rooms.keys[nth], came.stamp);
            }
        }
        true
    }

    fn add(&mut self, hint: Hint, user: OwnedUserId) -> Option<Place> {
        if self.weight >= MOST_WEIGHT {
            return None;
        }
        let place = self.free.pop().unwrap_or_else(|| {
            self.entries.push(None);
            self.shown_at.push(0);
            self.entries.len() as Place - 1
        });
        let (claim, rooms, claim_came, rooms_came) = Default::default();
        self.entries[place as usize] = Some(Entry { user, claim, rooms, claim_came, rooms_came });
        self.by_hint.entry(hint).or_default().push(place);
        self.weight += USER_WEIGHT;
        Some(place)
    }

    /// Returns whether the user is new to any.
    fn move_rooms(&mut self, place: Place, former: &Rooms, stamp: Micros) -> bool {
        /// What only the first has, and what only the second.
        fn differences<T: Copy + Ord>(first: &[T], second: &[T]) -> [Vec<T>; 2] {
            [(first, second), (second, first)].map(|(own, other)| {
                own.iter().copied().filter(|it| other.binary_search(it).is_err()).collect()
            })
        }
        let now = &self.at(place).rooms;
        let [entered, gone] = differences(&now.keys, &former.keys);
        let [left, forgotten] = differences(&now.left, &former.left);
        entered.iter().for_each(|room| self.members.entry(*room).or_default().push(place));
        gone.into_iter().for_each(|room| self.unseat(room, place));
        forgotten.into_iter().for_each(|(room, _)| self.forget_leaver(room, place));
        for (room, _) in left {
            let leavers = self.leavers.entry(room).or_default();
            leavers.drain(..leavers.len().saturating_sub(MOST_PARTINGS));
            leavers.push((place, stamp));
            self.tell_viewers(room, stamp);
        }
        !entered.is_empty()
    }

    fn unseat(&mut self, room: RoomKey, place: Place) {
        if let hash_map::Entry::Occupied(mut members) = self.members.entry(room) {
            members.get_mut().retain(|member| *member != place);
            if members.get().is_empty() {
                members.remove();
            }
        }
    }

    fn forget_leaver(&mut self, room: RoomKey, place: Place) {
        if let hash_map::Entry::Occupied(mut leavers) = self.leavers.entry(room) {
            leavers.get_mut().retain(|(leaver, _)| *leaver != place);
            if leavers.get().is_empty() {
                leavers.remove();
            }
        }
    }

    pub fn part(&mut self, room: RoomKey, user: OwnedUserId, stamp: Micros) {
        let Some(Watched { partings, .. }) = self.watched.get_mut(&room) else { return };
        partings.retain(|(known, _)| *known != user);
        partings.drain(..partings.len().saturating_sub(MOST_PARTINGS));
        partings.push((user, stamp));
        self.tell_viewers(room, stamp);
    }

    fn tell_viewers(&mut self, room: RoomKey, stamp: Micros) {
        let Some(watched) = self.watched.get(&room) else { return };
        let (begun, tick) = self.begun;
        for viewer in watched.viewers.iter().filter_map(Weak::upgrade) {
            // No answer is made while the lock is held, so one note stands for all changes under it.
            if viewer.newest.fetch_max(stamp, SeqCst) <= begun && stamp > begun {
                self.news.push_back((tick, stamp, Arc::downgrade(&viewer)));
            }
        }
    }

    pub fn watch(&mut self, room: RoomKey, viewer: &Arc<Local>) {
        self.watched.entry(room).or_default().viewers.push(Arc::downgrade(viewer));
        viewer.newest.fetch_max(self.newest_in(room), SeqCst);
    }

    pub fn unwatch(&mut self, room: RoomKey, viewer: &Arc<Local>) {
        if let hash_map::Entry::Occupied(mut watched) = self.watched.entry(room) {
            watched.get_mut().viewers.retain(|known| known.as_ptr() != Arc::as_ptr(viewer));
            if watched.get().viewers.is_empty() {
                watched.remove();
                self.squared.remove(&room);
            }
        }
    }

    pub fn is_forgettable(&self, entry: &Entry, now: Micros) -> bool {
        let kept = if self.is_crowded() { OFFLINE_KEPT_IF_CROWDED } else { OFFLINE_KEPT };
        entry.claim.status.state == State::Offline && entry.claim.version.0 + kept < now
    }

    /// Each worker forgets by itself.
    pub fn forget_if_due(&mut self, user: &UserId) {
        let hint = Hint::of(user.as_str());
        let place = self.place_of(hint, user);
        let Some(place) = place.filter(|it| self.is_forgettable(self.at(*it), self.stamp)) else {
            return;
        };
        let entry = self.entries[place as usize].take().expect("it has just been found");
        entry.rooms.keys.iter().for_each(|room| self.unseat(*room, place));
        entry.rooms.left.iter().for_each(|(room, _)| self.forget_leaver(*room, place));
        self.by_stamp.remove(&entry.stamp());
        if let hash_map::Entry::Occupied(mut alike) = self.by_hint.entry(hint) {
            alike.get_mut().retain(|known| *known != place);
            if alike.get().is_empty() {
                alike.remove();
            }
        }
        self.weight -= entry.weight();
        self.forgotten_upto = self.forgotten_upto.max(entry.claim.version.0);
        self.free.push(place);
    }

    pub fn forget_partings(&mut self) {
        let is_recent = |stamp: Micros| stamp + PARTINGS_KEPT > self.stamp;
        for Watched { partings, .. } in self.watched.values_mut() {
            partings.retain(|(_, stamp)| is_recent(*stamp));
            partings.shrink_to_fit();
        }
        self.squared.retain(|_, stamp| *stamp + PARTINGS_KEPT / 2 > self.stamp);
    }
}
