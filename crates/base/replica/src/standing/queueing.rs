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
const QUEUEING: Duration = Duration::from_millis(200);
/// A small store's commands take up to three times as long once it leads a second partition.
const MUCH_QUICKER: u32 = 4;
/// A second with fewer says nothing, and counts as zero.
const FEWEST_COMMANDS: usize = 50;
const SECONDS_JUDGED: usize = 5;
/// A node that leads nothing always looks well. So this is how long it stays away.
const SECONDS_REMEMBERED: usize = 60;
/// That doubles whenever it gives way again, unless it has not for so long.
const SECONDS_TO_FORGIVE: usize = 900;
const MOST_DOUBLINGS: u32 = 3;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CommandTimes {
    /// The median of the last seconds.
    pub usual: Duration,
    /// The worst that `usual` is remembered to have been.
    pub remembered: Duration,
    /// The same, or the worst of the last seconds.
    pub worst: Duration,
}

impl CommandTimes {
    pub fn is_queueing(self) -> bool {
        self.usual >= QUEUEING
    }

    /// When all nodes slow down together, the peer's worst second shows that before our usual one does.
    pub fn gives_way_to(self, peer: Self) -> bool {
        let is_proven = !peer.usual.is_zero() && peer.worst < QUEUEING / 2;
        self.is_queueing() && is_proven && self.usual >= MUCH_QUICKER * peer.worst
    }

    /// False once the stand-in does no better, as when the load came with the group.
    pub fn stays_away_from(self, stand_in: Self) -> bool {
        self.remembered > stand_in.usual && self.remembered >= QUEUEING
    }
}

#[derive(Default)]
pub struct CommandMeter {
    this_second: BTreeMap<GroupId, Vec<Duration>>,
    /// Both are newest first.
    seconds: [Duration; SECONDS_JUDGED],
    usual: VecDeque<Duration>,
    doublings: u32,
    seconds_since_giving_way: Option<usize>,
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
        self.usual.truncate(SECONDS_REMEMBERED << self.doublings);
        self.seconds_since_giving_way.iter_mut().for_each(|seconds| *seconds += 1);
        if self.seconds_since_giving_way.take_if(|seconds| *seconds > SECONDS_TO_FORGIVE).is_some()
        {
            self.doublings = 0;
        }
    }

    /// Groups that leave together count once.
    pub fn note_handover(&mut self) {
        if self.read().is_queueing()
            && self.seconds_since_giving_way.replace(0) > Some(SECONDS_JUDGED)
        {
            self.doublings = MOST_DOUBLINGS.min(self.doublings + 1);
        }
    }

    pub fn read(&self) -> CommandTimes {
        let remembered = self.usual.iter().max().copied().unwrap_or_default();
        CommandTimes {
            usual: self.usual.front().copied().unwrap_or_default(),
            remembered,
            worst: self.seconds.into_iter().fold(remembered, Duration::max),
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
