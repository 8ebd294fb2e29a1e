//! How much of a machine's only core is taken, by whatever.
//!
//! On a small machine the kernel's work for packets, and the host, take a third of the core. That mostly
//! happens while the node sleeps, so its own threads look as if they had room.

use std::fs;

/// The core's time so far, in the kernel's ticks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CoreTime {
    taken: u64,
    all: u64,
}

impl CoreTime {
    /// `None` if the machine has several, which the node may share with any number of others.
    pub fn now() -> Option<Self> {
        Self::parse(&fs::read_to_string("/proc/stat").ok()?)
    }

    fn parse(stat: &str) -> Option<Self> {
        let cores = Vec::from_iter(stat.lines().skip(1).take_while(|it| it.starts_with("cpu")));
        let [core] = cores[..] else { return None };
        let ticks = core.split_whitespace().skip(1).take(8).map_while(|it| it.parse().ok());
        let ticks = Vec::<u64>::from_iter(ticks);
        // Work of low priority, such as merging files, would give way.
        let [_, nice, _, idle, waiting, ..] = ticks[..] else { return None };
        let all = ticks.iter().sum();
        Some(Self { taken: all - nice - idle - waiting, all })
    }

    /// `None` until enough time has passed for the ticks to tell.
    pub fn share_taken_since(self, earlier: Self) -> Option<f32> {
        let all = self.all.checked_sub(earlier.all).filter(|all| *all >= 50)?;
        Some(self.taken.saturating_sub(earlier.taken) as f32 / all as f32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_and_the_host_count_and_low_priority_does_not() {
        let stat = |cores: &str| CoreTime::parse(&format!("cpu  0 0 0 0\n{cores}intr 7\n"));
        let before = stat("cpu0 100 100 100 100 100 100 100 100 0 0\n").unwrap();
        let after = stat("cpu0 130 110 120 110 105 100 115 110 9 9\n").unwrap();
        assert_eq!([after, before].map(|it| it.share_taken_since(before)), [Some(0.75), None]);
        assert_eq!(stat("cpu0 1 1 1 1 1 1 1 1\ncpu1 1 1 1 1 1 1 1 1\n"), None);
    }
}
