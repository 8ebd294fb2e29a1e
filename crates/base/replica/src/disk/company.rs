//! Lets the entries of one beat share one sync. No IO happens here.
//!
//! An entry of a group that keeps to the beat says when the next will come. So the disk knows who
//! is still to come, and syncs as soon as the last has. Any other write is synced at once.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use crate::types::GroupId;

/// An entry is expected from so long before its time until so long after.
const MARGIN: Duration = Duration::from_millis(3);

#[derive(Default)]
pub struct Company {
    next_entries: FxHashMap<GroupId, Instant>,
}

impl Company {
    /// Notes an entry of `group`, and returns whether its sync should wait for another group's.
    pub fn arrives(&mut self, group: GroupId, next: Option<Instant>, now: Instant) -> bool {
        self.next_entries.remove(&group);
        let Some(next) = next else { return false };
        let is_expected = |at: &Instant| (*at..*at + 2 * MARGIN).contains(&(now + MARGIN));
        let waits = self.next_entries.values().any(is_expected);
        self.next_entries.insert(group, next);
        waits
    }

    /// When to stop waiting, for the entries that have come after `since`.
    pub fn deadline(&mut self, since: Instant) -> Option<Instant> {
        self.next_entries.retain(|_, at| *at + MARGIN > since);
        self.next_entries.values().min().map(|at| *at + MARGIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sync_waits_only_for_the_groups_that_are_due_and_not_for_long() {
        let (mut company, start) = (Company::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        let mut waits =
            |group, now, next: Option<u64>| company.arrives(GroupId(group), next.map(at), at(now));
        assert_eq!([0, 1, 2].map(|group| waits(group, 0, Some(16))), [false; 3]);
        assert_eq!([2, 0, 1].map(|group| waits(group, 17, Some(32))), [true, true, false]);
        assert!(!waits(3, 31, None), "a write that keeps to no beat");
        assert!(waits(0, 32, Some(48)));
        assert!(!waits(1, 36, Some(48)), "the third is overdue");
        assert_eq!(company.deadline(at(32)), Some(at(32) + MARGIN));
        assert_eq!(company.deadline(at(36)), Some(at(48) + MARGIN));
        assert_eq!(company.deadline(at(60)), None);
    }
}
