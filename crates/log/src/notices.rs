//! Keeps each user's typing notices in a room in order.
//!
//! A commit's number keeps it in its place. A notice has none, so the leader takes it only if its
//! sender had seen that user's last one in the room. That also stops a second copy.

use std::{
    collections::{HashMap, HashSet},
    mem::{replace, take},
};

use halyard_exchange::Refused;
use halyard_model::{Era, Frontier, Position, Record};

/// At least this many typists are told apart. A sender stops resending after 10 s, and the target's
/// peak has fewer notices than this in that time.
const TYPISTS_KEPT: usize = 1 << 17;

/// What one reign has ordered. A sender who saw any part of the reign saw all earlier ones.
#[derive(Default)]
pub struct Notices {
    era: Option<Era>,
    /// The typists whose last notice has no position yet.
    proposed: HashSet<u64>,
    /// For each other typist, a position at or after their last notice.
    newer: HashMap<u64, Position>,
    older: HashMap<u64, Position>,
    /// The same for everyone who is in neither.
    forgotten: Position,
}

impl Notices {
    /// Drops the notices that may be late, and returns the typists of the others, which are to be
    /// [settled](Self::settle). `log` is `None` until it holds the record of this reign.
    pub fn admit(
        &mut self,
        records: &mut Vec<Record>,
        log: Option<&Frontier>,
    ) -> (Vec<u64>, Refused) {
        let era = log.map(Frontier::era);
        if self.era != era {
            *self = Self { era, ..Self::default() };
        }
        let (mut typists, mut taken, mut refused) = (Vec::new(), HashSet::new(), Refused::new());
        records.retain_mut(|record| {
            let Record::Typing(notice) = record else { return true };
            let (typist, seen) = (notice.typist(), log.and_then(|log| notice.seen.in_era_of(log)));
            let is_next = seen >= Some(self.last_of(typist)) && self.proposed.insert(typist);
            typists.extend(is_next.then_some(typist));
            _ = if is_next { &mut taken } else { &mut refused }.insert(notice.digest());
            is_next
        });
        // Senders of equal notices cannot be told apart, and the one that is taken serves them all.
        refused.retain(|digest| !taken.contains(digest));
        (typists, refused)
    }

    fn last_of(&self, typist: u64) -> Position {
        *self.newer.get(&typist).or_else(|| self.older.get(&typist)).unwrap_or(&self.forgotten)
    }

    /// Their notices are in `log`, or will be in no log of the era that admitted them.
    pub fn settle(&mut self, typists: Vec<u64>, admitted_in: Option<Era>, log: &Frontier) {
        if self.era != admitted_in {
            return;
        }
        for typist in typists {
            self.proposed.remove(&typist);
            self.newer.insert(typist, log.position);
        }
        if self.newer.len() >= TYPISTS_KEPT {
            let dropped = replace(&mut self.older, take(&mut self.newer));
            self.forgotten = dropped.into_values().fold(self.forgotten, Position::max);
        }
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::{Epoch, TypingRecord};

    use super::*;

    struct Log(Notices, Frontier);

    impl Log {
        fn new() -> Self {
            Self(Notices::default(), Frontier::new(Epoch(1), Default::default()))
        }

        fn notice(&self, name: &str, timeout_ms: u32) -> TypingRecord {
            let (room, user) = ("!r:a".parse().unwrap(), format!("@{name}:a").parse().unwrap());
            TypingRecord::new(room, user, timeout_ms).having_seen(&self.1)
        }

        /// Returns how many were ordered, and how many refused.
        fn order(&mut self, notices: impl IntoIterator<Item = TypingRecord>) -> (usize, usize) {
            let mut records = Vec::from_iter(notices.into_iter().map(Record::Typing));
            let (typists, refused) = self.0.admit(&mut records, Some(&self.1));
            records.iter().for_each(|record| self.1.advance(record));
            self.0.settle(typists, Some(self.1.era()), &self.1);
            (records.len(), refused.len())
        }
    }

    #[test]
    fn of_racing_notices_one_is_ordered_and_only_those_that_differ_from_it_are_refused() {
        let mut log = Log::new();
        let racing = [("ann", 9), ("ann", 9), ("ann", 0), ("bob", 0)];
        assert_eq!(log.order(racing.map(|(name, timeout)| log.notice(name, timeout))), (2, 1));
        assert_eq!(log.order([log.notice("ann", 0)]), (1, 0));
    }

    /// Workers hold the typist to the changes of membership since then.
    #[test]
    fn an_ordered_notice_still_says_what_its_sender_had_seen() {
        let mut log = Log::new();
        let sent = [Record::Typing(log.notice("ann", 9))];
        let mut ordered = sent.to_vec();
        log.0.admit(&mut ordered, Some(&log.1));
        assert_eq!(ordered, sent);
    }

    #[test]
    fn a_late_notice_is_refused_however_many_typists_came_between() {
        let mut log = Log::new();
        let late = log.notice("ann", 9);
        log.order([log.notice("ann", 0)]);
        for round in 0..2_u64 {
            let first = round * TYPISTS_KEPT as u64;
            let others = Vec::from_iter((first..).take(TYPISTS_KEPT));
            log.0.settle(others, Some(log.1.era()), &log.1);
            assert_eq!(log.order([late.clone()]), (0, 1));
        }
        assert_eq!(log.0.newer.len() + log.0.older.len(), TYPISTS_KEPT);
        assert_eq!(log.order([log.notice("ann", 9)]), (1, 0));
    }
}
