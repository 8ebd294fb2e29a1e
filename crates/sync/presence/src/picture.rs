//! Whom a user sees at a position of the log: the members of the small rooms to which they are joined there.
//!
//! An answer compares the *picture* at its own position with that at its token's. So whoever has come or gone in
//! between is found, whichever worker made the token and whatever has failed since.

use std::sync::{Arc, atomic::Ordering::SeqCst};

use halyard_model::Position;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use crate::{
    Local, Presence, Ticks,
    clock::Micros,
    members::Member,
    rolls::{self, OwnRoom, Reading, Roll, Shelf},
};

/// Stands for a room in which the user is alone, so that their devices see their own presence.
const OWN: Shelf = (u64::MAX, u32::MAX);
/// For a few devices, each with a token and an answer.
const MOST_KEPT: usize = 6;

/// All rooms in which a user has had a membership, as their sync knows them.
pub trait OwnRooms {
    /// Differs whenever the log's history may.
    fn edition(&self) -> u64;

    /// At least those in which anything has happened after `position`.
    fn changed_after(&self, position: Position) -> impl Iterator<Item = impl OwnRoom>;

    fn all(&self) -> impl Iterator<Item = impl OwnRoom>;
}

/// In the order of the shelves.
#[derive(Default)]
pub struct Picture(Box<[(Shelf, Arc<Roll>)]>);

impl Picture {
    pub fn rolls(&self) -> impl Iterator<Item = &Roll> {
        self.0.iter().map(|(_, roll)| &**roll)
    }

    pub fn members(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.rolls().flat_map(|roll| &roll.members)
    }

    fn on(&self, shelf: Shelf) -> Option<&Arc<Roll>> {
        Some(&self.0[self.0.binary_search_by_key(&shelf, |it| it.0).ok()?].1)
    }

    fn has(&self, (shelf, roll): &(Shelf, Arc<Roll>)) -> bool {
        self.on(*shelf).is_some_and(|own| Arc::ptr_eq(own, roll))
    }

    fn lacked_by<'p>(&'p self, other: &'p Self) -> impl Iterator<Item = &'p Roll> {
        self.0.iter().filter(|it| !other.has(it)).map(|(_, roll)| &**roll)
    }

    /// Without those whom only this picture has.
    pub fn shared_with(&self, other: &Self) -> Self {
        let only = FxHashSet::from_iter(self.without(other).iter().map(Arc::as_ptr));
        let is_shared = |member: &&Arc<Member>| !only.contains(&Arc::as_ptr(member));
        let part = |whole @ (shelf, roll): &(Shelf, Arc<Roll>)| {
            if other.has(whole) {
                return whole.clone();
            }
            // No member knows of this roll, so it must always be looked through.
            let members = roll.members.iter().filter(is_shared).cloned().collect();
            let (newest, viewers) = (Micros::MAX.into(), Default::default());
            (*shelf, Arc::new(Roll { members, newest, viewers }))
        };
        Self(self.0.iter().map(part).collect())
    }

    /// Whether each room with news after `stamp` has kept its members from `at` to `now`.
    pub fn has_lasted(
        &self,
        stamp: Micros,
        rooms: &impl OwnRooms,
        (at, now): (Position, Position),
    ) -> bool {
        let with_news = self.0.iter().filter(|it| it.0 != OWN && it.1.newest.load(SeqCst) > stamp);
        let mut unsure = FxHashSet::from_iter(with_news.map(|it| it.0));
        if unsure.is_empty() {
            return true;
        }
        for room in rooms.all() {
            if unsure.contains(&room.shelf())
                && room.last_move() <= at
                && room.outline(now).is_some_and(|it| it.since <= at)
            {
                unsure.remove(&room.shelf());
            }
        }
        unsure.is_empty()
    }

    /// Those whom only this picture has.
    pub fn without(&self, other: &Self) -> Vec<Arc<Member>> {
        if std::ptr::eq(self, other) {
            return Vec::new();
        }
        let candidates = || self.lacked_by(other).flat_map(|roll| &roll.members);
        let mut only = FxHashSet::from_iter(candidates().map(Arc::as_ptr));
        for roll in other.lacked_by(self).chain(other.rolls()) {
            if !only.is_empty() {
                roll.members.iter().for_each(|member| _ = only.remove(&Arc::as_ptr(member)));
            }
        }
        candidates().filter(|member| only.remove(&Arc::as_ptr(member))).cloned().collect()
    }
}

struct Kept {
    from: Position,
    upto: Position,
    picture: Arc<Picture>,
    used: Ticks,
}

/// One user's pictures.
pub struct View {
    edition: u64,
    own: Arc<Roll>,
    kept: SmallVec<[Kept; 1]>,
    /// The one whose members' changes reach [`Local::newest`], and its position.
    pub watched: (Position, Arc<Picture>),
}

/// A picture that lacks some rooms.
pub struct Sketch {
    pub picture: Arc<Picture>,
    pub readings: Vec<Arc<Reading>>,
}

impl View {
    pub fn new(presence: &Presence, local: &Local) -> Self {
        let own = presence.roll_of(vec![&local.user], []);
        Self { edition: 0, own, kept: SmallVec::new(), watched: Default::default() }
    }

    pub fn forget_unused(&mut self, now: Ticks) {
        self.kept.retain(|it| {
            now - now.min(it.used) <= rolls::KEPT || Arc::ptr_eq(&it.picture, &self.watched.1)
        });
    }

    /// Unless it has to be put together anew.
    pub fn kept_at(
        &mut self,
        rooms: &impl OwnRooms,
        at: Position,
        now: Ticks,
    ) -> Option<Arc<Picture>> {
        if std::mem::replace(&mut self.edition, rooms.edition()) != self.edition {
            self.kept.clear();
            self.watched.0 = Position(0);
        }
        let earlier = self.kept.iter_mut().filter(|it| it.from <= at);
        let kept = earlier.max_by_key(|it| it.upto)?;
        let mut has_held_throughout = true;
        if kept.upto < at {
            for room in rooms.changed_after(kept.upto) {
                (room.last_move() <= kept.upto).then_some(())?;
                if room.is_joined_at(at)
                    && let outline = room.outline(at)?
                    && outline.since > kept.upto
                {
                    (outline.is_large() && kept.picture.on(room.shelf()).is_none()).then_some(())?;
                    has_held_throughout = false;
                }
            }
        }
        let picture = kept.picture.clone();
        match has_held_throughout {
            true => (kept.upto, kept.used) = (kept.upto.max(at), now),
            false => self.keep(at, picture.clone(), now),
        }
        Some(picture)
    }

    pub fn draw(
        &mut self,
        presence: &Presence,
        rooms: &impl OwnRooms,
        at: Position,
    ) -> Result<Arc<Picture>, Sketch> {
        let (mut rolls, mut readings, mut is_whole) = (vec![(OWN, self.own.clone())], vec![], true);
        for room in rooms.all().filter(|room| room.is_joined_at(at)) {
            match room.outline(at) {
                None => is_whole = false,
                Some(outline) if outline.is_large() => {}
                Some(outline) => match presence.roll_at(&room, at, outline) {
                    Ok(roll) if roll.members.is_empty() => {}
                    Ok(roll) => rolls.push((room.shelf(), roll)),
                    Err(reading) => readings.push(reading),
                },
            }
        }
        rolls.sort_unstable_by_key(|(shelf, _)| *shelf);
        let drawn = Picture(rolls.into());
        let is_alike = |known: &&Arc<Picture>| {
            known.0.len() == drawn.0.len() && drawn.lacked_by(known).next().is_none()
        };
        let known = self.kept.iter().map(|it| &it.picture).chain([&self.watched.1]).find(is_alike);
        let picture = known.cloned().unwrap_or_else(|| Arc::new(drawn));
        if !(is_whole && readings.is_empty()) {
            return Err(Sketch { picture, readings });
        }
        self.keep(at, picture.clone(), presence.ticks());
        Ok(picture)
    }

    fn keep(&mut self, at: Position, picture: Arc<Picture>, used: Ticks) {
        if self.kept.len() == MOST_KEPT {
            self.kept.sort_by_key(|it| it.used);
            self.kept.remove(0);
        }
        self.kept.push(Kept { from: at, upto: at, picture, used });
    }

    /// Does nothing if a later one is watched.
    pub fn watch(
        &mut self,
        presence: &Presence,
        local: &Arc<Local>,
        at: Position,
        picture: &Arc<Picture>,
    ) {
        let (position, former) = &mut self.watched;
        if at >= *position && !Arc::ptr_eq(picture, former) {
            let _no_change_meanwhile = presence.table.read();
            former.lacked_by(picture).for_each(|roll| roll.unwatch(local));
            picture.lacked_by(former).for_each(|roll| roll.watch(local));
            *former = picture.clone();
        }
        *position = at.max(*position);
    }

    pub fn close(self, local: &Arc<Local>) {
        self.watched.1.rolls().for_each(|roll| roll.unwatch(local));
    }
}
