//! How much room is left on the cores that this process may use.
//!
//! Its own threads' time does not say. The kernel's network, a tunnel, a neighbour and a virtual
//! machine's host take their parts too, and requests that wait for those are not yet ours to see.

use std::time::Duration;

use procfs::{CurrentSI, KernelStats, process::Process};

/// For an average one of those cores, since the machine started.
pub fn idle_so_far() -> Option<Duration> {
    let allowed = Process::myself().and_then(|it| it.status()).ok()?.cpus_allowed_list?;
    mean_idle(&KernelStats::current().ok()?, &allowed)
}

fn mean_idle(stats: &KernelStats, allowed: &[(u32, u32)]) -> Option<Duration> {
    let numbers = allowed.iter().flat_map(|&(first, last)| first..=last);
    let cores = Vec::from_iter(numbers.filter_map(|it| stats.cpu_time.get(it as usize)));
    let idle = cores.iter().map(|it| it.idle_duration() + it.iowait_duration().unwrap_or_default());
    idle.sum::<Duration>().checked_div(cores.len() as u32)
}

#[cfg(test)]
mod tests {
    use procfs::FromBufReadSI;

    use super::*;

    #[test]
    fn only_our_cores_count_and_stolen_time_is_no_room() {
        let text = "cpu 0 0 0 0\ncpu0 0 0 0 1000 0 0 0 0\ncpu1 300 0 200 0 0 0 0 500\n\
                    cpu2 300 0 300 300 100 0 0 0\nctxt 1\nbtime 1\nprocesses 1\n";
        let stats = KernelStats::from_buf_read(text.as_bytes(), procfs::current_system_info());
        let idle = |allowed| mean_idle(stats.as_ref().unwrap(), &[allowed]).map(|it| it.as_secs());
        assert_eq!([(0, 0), (1, 1), (1, 2), (3, 3)].map(idle), [Some(10), Some(0), Some(2), None]);
    }
}
