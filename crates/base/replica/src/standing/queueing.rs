//! How long commands take on a node, in the groups that it leads. No IO and no clock.
//!
//! A machine that is a little too slow for its load hardly limps, yet its commands queue. They also do
//! when the log is slow or all stores are full, so the time says something only against a peer's.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::types::GroupId;

/// Commands that usually take this long are queueing. A busy cluster's take two beats.
const QUEUEING: Duration = Duration::from_millis(100);
const MUCH_QUICKER: u32 = 2;
/// A second with fewer says nothing, and counts as zero.
const FEWEST_COMMANDS: usize = 50;
const SECONDS_JUDGED: usize = 5;
/// A node that leads nothing always looks well. So this is how long it stays away.
const SECONDS_REMEMBERED: usize = 60;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CommandTimes {
    /// The median of the last seconds.
    pub usual: Duration,
    /// The worst of those seconds, or of `usual` while that is remembered.
    pub worst: Duration,
}

impl CommandTimes {
    pub fn is_queueing(self) -> bool {
        self.usual >= QUEUEING
    }

    /// When all nodes slow down together, the peer's worst second shows that before our usual one does.
    pub fn gives_way_to(self, peer: Self) -> bool {
        let is_proven = !peer.usual.is_zero() && peer.worst < QUEUEING;
        self.is_queueing() && is_proven && self.usual >= MUCH_QUICKER * peer.worst
    }

    /// False once the stand-in does little better, as when the load came with the group.
    pub fn stays_away_from(self, stand_in: Self) -> bool {
        self.worst >= QUEUEING.max(MUCH_QUICKER * stand_in.usual)
    }
}

#[derive(Default)]
pub struct CommandMeter {
    this_second: BTreeMap<GroupId, Vec<Duration>>,
    /// Both are newest first.
    seconds: [Duration; SECONDS_JUDGED],
    usual: VecDeque<Duration>,
}

impl CommandMeter {
    pub fn note(&mut self, group: GroupId, took: Duration) {
        self.this_second.entry(group).or_default().push(took);
    }

    /// Each group counts once, so that one busy room is not held against the node.
    pub fn end_second(&mut self) {
        let mut groups = std::mem::take(&mut self.this_second);
        let is_enough = groups.values().map(Vec::len).sum::<usize>() >= FEWEST_COMMANDS;
        let mut medians = Vec::from_iter(groups.values_mut().map(|times| median(times)));
        self.seconds.rotate_right(1);
        self.seconds[0] = if is_enough { median(&mut medians) } else { Duration::ZERO };
        self.usual.push_front(median(&mut self.seconds.clone()));
        self.usual.truncate(SECONDS_REMEMBERED);
    }

    pub fn read(&self) -> CommandTimes {
        CommandTimes {
            usual: self.usual.front().copied().unwrap_or_default(),
            worst: self.usual.iter().chain(&self.seconds).max().copied().unwrap_or_default(),
        }
    }
}

fn median(times: &mut [Duration]) -> Duration {
    *times.select_nth_unstable((times.len() - 1) / 2).1
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After so many seconds in which each group has so many commands of so many ms.
    fn after(meter: &mut CommandMeter, seconds: usize, groups: &[(usize, u64)]) -> [u128; 2] {
        for _ in 0..seconds {
            for (group, (count, ms)) in (0..).map(GroupId).zip(groups) {
                (0..*count).for_each(|_| meter.note(group, Duration::from_millis(*ms)));
            }
            meter.end_second();
        }
        [meter.read().usual, meter.read().worst].map(|it| it.as_millis())
    }

    #[test]
    fn a_failover_is_soon_forgotten_and_a_lasting_queue_after_a_minute() {
        let meter = &mut CommandMeter::default();
        assert_eq!(after(meter, 5, &[(500, 35)]), [35, 35]);
        assert_eq!(after(meter, 2, &[(500, 900)]), [35, 900]);
        assert_eq!(after(meter, 5, &[(500, 35)]), [35, 35]);
        assert_eq!(after(meter, 3, &[(500, 200)]), [200, 200]);
        assert_eq!([after(meter, 60, &[]), after(meter, 2, &[])], [[0, 200], [0, 0]]);
    }

    #[test]
    fn neither_a_few_slow_commands_nor_one_busy_group_count() {
        let meter = &mut CommandMeter::default();
        assert_eq!(after(meter, 5, &[(20, 900)]), [0, 0]);
        assert_eq!(after(meter, 5, &[(5000, 900), (10, 35)]), [35, 35]);
    }
}
