//! Every user whose presence is known, by id and by the time of their last change.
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
    Local, State, Ticks,
    clock::{Micros, SECOND},
    entry::{Change, Claim, Rooms},
    members::{Member, Members},
};

/// A user takes eight times 25 bytes, and more with a message. So this is about 600 MB.
const MOST_WEIGHT: usize = 24_000_000;
const USER_WEIGHT: usize = 8;
pub const OFFLINE_KEPT: Micros = 7 * 24 * 3600 * SECOND;
const OFFLINE_KEPT_IF_CROWDED: Micros = 3600 * SECOND;
/// An old change that has only just come is kept for other workers to fetch.
const PASSED_ON_WITHIN: Micros = 60 * SECOND;
/// One page is merged under one lock, which devices' answers wait for.
const PAGE_BYTES: usize = 64 << 10;

type Place = u32;

pub struct Entry {
    pub user: OwnedUserId,
    pub claim: Claim,
    pub rooms: Rooms,
    claim_came: Arrival,
    rooms_came: Arrival,
    /// The stamp of the last change that viewers must be told of.
    shown_at: Micros,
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
    free: Vec<Place>,
    weight: usize,
    present: usize,
    by_hint: FxHashMap<Hint, SmallVec<[Place; 2]>>,
    by_stamp: BTreeMap<Micros, Place>,
    pub members: Members,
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

    /// The one that all rolls share.
    pub fn member(&mut self, user: &UserId, is_local: bool) -> Arc<Member> {
        let known = self.members.get(Hint::of(user.as_str()), user).cloned();
        known.unwrap_or_else(|| {
            self.members.add(user, is_local, self.get(user).map(|entry| entry.shown_at))
        })
    }

    /// The next changes, but for those that came from `reader`. If there are more, also where they begin.
    pub fn page(
        &self,
        Cursor { level, after }: Cursor,
        reader: Option<u32>,
    ) -> (Vec<Change>, Option<Micros>) {
        // One that reads from the beginning may have forgotten what came from it.
        let reader = reader.filter(|_| level > 0);
        let is_news = |came: Arrival| came.stamp > level && Some(came.from) != reader;
        let (mut changes, mut bytes) = (Vec::new(), 0);
        for (&stamp, &place) in self.by_stamp.range((Excluded(after), Unbounded)) {
            let Entry { user, claim, rooms, claim_came, rooms_came, .. } = self.at(place);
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
    /// To the readers of a table that has been in use, it is news.
    pub fn merge_old(&mut self, change: Change, from: u32) {
        if self.born.is_some() {
            self.merge(change, from);
            return;
        }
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
        let mut is_shown = entry.shown_at == 0;
        if let Some(claim) = claim {
            is_shown |= !claim.status.looks_like(&entry.claim.status);
            (entry.claim, entry.claim_came) = (claim, came);
        }
        if let Some(rooms) = rooms {
            (entry.rooms, entry.rooms_came) = (rooms, came);
        }
        self.by_stamp.insert(entry.stamp(), place);
        self.weight = self.weight + entry.weight() - weighed;
        self.present += usize::from(entry.claim.status.state > State::Offline);
        self.present -= usize::from(was_present);
        if is_shown {
            entry.shown_at = came.stamp;
            if let Some(member) = self.members.get(hint, &entry.user).cloned() {
                if member.disagrees_with(&entry.claim.status.message) {
                    self.members.doubt(&member);
                }
                self.tell_viewers(&member, came.stamp);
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
            self.entries.len() as Place - 1
        });
        let (claim, rooms, claim_came, rooms_came, shown_at) = Default::default();
        self.entries[place as usize] =
            Some(Entry { user, claim, rooms, claim_came, rooms_came, shown_at });
        self.by_hint.entry(hint).or_default().push(place);
        self.weight += USER_WEIGHT;
        Some(place)
    }

    pub fn tell_viewers(&mut self, member: &Member, stamp: Micros) {
        let (begun, tick) = self.begun;
        for roll in member.note_change(stamp) {
            roll.newest.fetch_max(stamp, SeqCst);
            for viewer in roll.viewers.lock().iter().filter_map(Weak::upgrade) {
                // No answer is made while the lock is held, so one note stands for all changes under it.
                if viewer.newest.fetch_max(stamp, SeqCst) <= begun && stamp > begun {
                    self.news.push_back((tick, stamp, Arc::downgrade(&viewer)));
                }
            }
        }
    }

    pub fn is_forgettable(&self, entry: &Entry, now: Micros) -> bool {
        let kept = if self.is_crowded() { OFFLINE_KEPT_IF_CROWDED } else { OFFLINE_KEPT };
        entry.claim.status.state == State::Offline
            && entry.claim.version.0 + kept < now
            && entry.stamp() + PASSED_ON_WITHIN < now
    }

    /// Each worker forgets by itself.
    pub fn forget_if_due(&mut self, user: &UserId) {
        let hint = Hint::of(user.as_str());
        let place = self.place_of(hint, user);
        let Some(place) = place.filter(|it| self.is_forgettable(self.at(*it), self.stamp)) else {
            return;
        };
        let entry = self.entries[place as usize].take().expect("it has just been found");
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
}
