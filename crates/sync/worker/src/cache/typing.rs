//! Who is typing, in every room of the server.
//!
//! A token can only tell changes that have a position. So when a typist's time runs out, a worker
//! that follows the room appends the record that they did not. The log may not take it for a
//! while, so answers leave the typist out meanwhile.

use std::{collections::HashMap, sync::Arc, time::Duration};

use halyard_answer::Few;
use halyard_model::{Frontier, Hint, Position, TypingRecord};
use halyard_protocol::At;
use ruma::{OwnedRoomId, OwnedUserId, RoomId};
use tokio::time::Instant;

const LONGEST_TIMEOUT: Duration = Duration::from_secs(120);
/// A quiet worker hears from the log every 200 ms, so a new record may seem that old.
const ORDINARY_AGE: Duration = Duration::from_millis(250);
const MOST_TYPISTS_IN_A_ROOM: usize = 100;
/// How long the workers that follow a room have to end overdue typing in it.
const PATIENCE: Duration = Duration::from_secs(3);

pub type Typing = Option<At<Arc<[Typist]>>>;

/// A large server has typists in so many rooms that growing or searching one table stalls a worker.
const PARTS: usize = 256;

type Part = HashMap<OwnedRoomId, At<Few<Typist>>>;

pub struct Typists {
    active: Vec<Part>,
    /// For the rooms that this worker follows, when the first typist's time runs out.
    watched: HashMap<OwnedRoomId, Instant>,
    /// Until then a device may show a typist whose notice came before this list was started.
    whole_from: Instant,
    /// It has taken in every notice after this, and no other.
    pub heard_after: Position,
}

#[derive(Clone)]
pub struct Typist {
    pub user: OwnedUserId,
    /// Of their last notice.
    pub position: Position,
    /// They were joined at this position, or at a later one.
    pub admitted: Position,
    pub until: Instant,
    outgoing: bool,
    map_version: u64,
}

impl Typists {
    pub fn new(heard_after: Position) -> Self {
        Self {
            heard_after,
            active: vec![Part::new(); PARTS],
            watched: HashMap::new(),
            whole_from: Instant::now() + LONGEST_TIMEOUT + PATIENCE,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.active.iter().all(Part::is_empty)
    }

    /// For a room that this worker follows: when it begins to, and after each notice.
    pub fn watch(&mut self, room: &RoomId) -> Typing {
        let typing = self.of(room);
        match typing.iter().flat_map(|list| &*list.value).map(|one| one.until).min() {
            Some(until) => _ = self.watched.insert(room.to_owned(), until),
            None => self.unwatch(room),
        }
        typing
    }

    pub fn unwatch(&mut self, room: &RoomId) {
        self.watched.remove(room);
    }

    fn of(&self, room: &RoomId) -> Typing {
        let At { position, value } = self.active[part_of(room)].get(room)?;
        Some(At { position: *position, value: value[..].into() })
    }

    /// Returns whether the room's list changed, or will end sooner.
    pub fn take_in(
        &mut self,
        record: &TypingRecord,
        position: Position,
        ordered_after: Instant,
        log: &Frontier,
    ) -> bool {
        let TypingRecord { room, user, timeout_ms, outgoing, .. } = record;
        if *timeout_ms == 0 {
            return self.stop(room, user, position);
        }
        let began = Instant::now().min(ordered_after + ORDINARY_AGE);
        let until = began + Duration::from_millis((*timeout_ms).into()).min(LONGEST_TIMEOUT);
        let list = self.active[part_of(room)].entry(room.clone());
        let list = list.or_insert(At { position, value: Few::new() });
        let admitted = record.seen.in_era_of(log).unwrap_or(position);
        let typist = Typist {
            user: user.clone(),
            position,
            admitted,
            until,
            outgoing: *outgoing,
            map_version: log.map.version_without_deal(),
        };
        if let Some(known) = list.value.iter_mut().find(|known| known.user == *user) {
            // Answers may have left them out: since their time ran out, or at a worker that has
            // started or come back since, which changes the map.
            let last = std::mem::replace(known, typist);
            let had_ended = last.if_still_typing().is_none()
                || last.map_version != log.map.version_without_deal();
            list.position = if had_ended { position } else { list.position };
            // Their room's followers may be counting on the later end.
            return had_ended || until < last.until;
        }
        let has_room = list.value.len() < MOST_TYPISTS_IN_A_ROOM;
        if has_room {
            list.value.push(typist);
            list.position = position;
        }
        has_room
    }

    fn stop(&mut self, room: &OwnedRoomId, user: &OwnedUserId, position: Position) -> bool {
        let part = &mut self.active[part_of(room)];
        let Some(list) = part.get_mut(room) else { return false };
        match list.value.iter().position(|typist| typist.user == *user) {
            Some(place) => drop(list.value.remove(place)),
            None if Instant::now() < self.whole_from => {}
            None => return false,
        }
        list.position = position;
        if list.value.is_empty() {
            part.remove(room);
        }
        true
    }

    /// The records that would end the typing of those whose time ran out. For a room that this
    /// worker does not follow, others have the first chance to append them. After that it takes
    /// one chance in `workers`, or the log would get a copy from each.
    pub fn overdue(&self, workers: usize) -> Vec<TypingRecord> {
        let (now, workers) = (Instant::now(), workers.max(1));
        let due = self.watched.iter().filter(|(_, until)| **until <= now);
        let followed = due.filter_map(|(room, _)| self.active[part_of(room)].get_key_value(room));
        let drawn = self.active.iter().skip(rand::random_range(0..workers)).step_by(workers);
        let ended = |(room, list): (&OwnedRoomId, &At<Few<Typist>>), wait| {
            let ended = list.value.iter().filter(|one| one.until + wait <= now);
            Few::from_iter(ended.map(|one| one.ending(room)))
        };
        let others = drawn.flatten().flat_map(|room| ended(room, PATIENCE));
        let others = others.filter(|ending| !self.watched.contains_key(&ending.room));
        followed.flat_map(|room| ended(room, Duration::ZERO)).chain(others).collect()
    }
}

fn part_of(room: &RoomId) -> usize {
    Hint::of(room.as_str()).0 as usize % PARTS
}

impl Typist {
    pub fn if_still_typing(&self) -> Option<&OwnedUserId> {
        (Instant::now() < self.until).then_some(&self.user)
    }

    fn ending(&self, room: &RoomId) -> TypingRecord {
        let ending = TypingRecord::new(room.to_owned(), self.user.clone(), 0);
        TypingRecord { outgoing: self.outgoing, ..ending }
    }
}

#[cfg(test)]
mod tests {
    use ruma::{owned_room_id, owned_user_id};

    use super::*;

    fn log() -> Frontier {
        Frontier::new(halyard_model::Epoch(1), Arc::default())
    }

    #[tokio::test(start_paused = true)]
    async fn the_end_of_a_notice_from_before_the_start_is_a_change() {
        let notice = |user, timeout_ms| TypingRecord::new(owned_room_id!("!r:a"), user, timeout_ms);
        let bob_stops = notice(owned_user_id!("@bob:a"), 0);
        let mut typists = Typists::new(Position(0));
        typists.take_in(
            &notice(owned_user_id!("@ann:a"), 1000),
            Position(1),
            Instant::now(),
            &log(),
        );
        assert!(typists.take_in(&bob_stops, Position(2), Instant::now(), &log()));
        assert_eq!(typists.of(&bob_stops.room).unwrap().position, Position(2));

        tokio::time::advance(LONGEST_TIMEOUT + PATIENCE).await;
        assert!(!typists.take_in(&bob_stops, Position(3), Instant::now(), &log()));
    }

    #[tokio::test(start_paused = true)]
    async fn of_many_workers_few_end_typing_that_none_follows() {
        const WORKERS: usize = 400;
        let typing = TypingRecord::new(owned_room_id!("!r:a"), owned_user_id!("@ann:a"), 1000);
        let mut typists = Typists::new(Position(0));
        typists.take_in(&typing, Position(1), Instant::now(), &log());
        tokio::time::advance(Duration::from_secs(1) + PATIENCE).await;

        let endings =
            |typists: &Typists| (0..100 * WORKERS).flat_map(|_| typists.overdue(WORKERS)).count();
        assert!((30..300).contains(&endings(&typists)));
        typists.watch(&typing.room);
        assert_eq!(endings(&typists), 100 * WORKERS);
        typists.unwatch(&typing.room);
        assert!((30..300).contains(&endings(&typists)));
    }
}
