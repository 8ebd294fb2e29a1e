//! Has Linux map the program's code in huge pages, once the cluster is busy.
//!
//! Each beat runs through code that lies in thousands of small pages, and a virtual machine pays
//! dearly for finding each of them again. Huge pages make all of the code resident, though, once for
//! all of a machine's nodes. So a quiet cluster does without.

use std::{io, ops::Range, time::Duration};

use halyard_cluster::{Cluster, next_tick};
use nix::{errno::Errno, libc};
use tokio::{task::spawn_blocking, time::sleep_until};

const HUGE_PAGE_BYTES: usize = 2 << 20;
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// From Linux 6.1. Not every C library names it.
const MADV_COLLAPSE: libc::c_int = 25;

pub async fn use_when_busy(cluster: Cluster) {
    while !cluster.has_beats() {
        sleep_until(next_tick(cluster.network(), LOOK_EVERY)).await;
    }
    // It depends on the kernel and on the file system, and only speed depends on it.
    if let Ok(Err(error)) = spawn_blocking(collapse_code).await {
        tracing::debug!(%error, "the program's code stays in small pages");
    }
}

fn collapse_code() -> io::Result<()> {
    let maps = std::fs::read_to_string("/proc/self/maps")?;
    let code = huge_pages_around(collapse_code as *const () as usize, &maps);
    let code = code.ok_or(io::ErrorKind::NotFound)?;
    // SAFETY: the range is mapped, and this advice changes none of its bytes.
    #[allow(unsafe_code, reason = "a system call")]
    let outcome = unsafe { libc::madvise(code.start as *mut _, code.len(), MADV_COLLAPSE) };
    Errno::result(outcome).map(drop).map_err(Into::into)
}

/// Those that lie wholly in the mapping that holds `address`.
fn huge_pages_around(address: usize, maps: &str) -> Option<Range<usize>> {
    let mut mappings = maps.lines().filter_map(|line| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    });
    let Range { start, end } = mappings.find(|mapping| mapping.contains(&address))?;
    Some(start.next_multiple_of(HUGE_PAGE_BYTES)..end - end % HUGE_PAGE_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_advice_stays_within_the_code() {
        let maps = "00000000-00301000 r--p 00000000 fe:00 7 /usr/bin/halyard\n\
                    00301000-00a05000 r-xp 00301000 fe:00 7 /usr/bin/halyard\n\
                    00a05000-01000000 rw-p 00000000 00:00 0\n";
        assert_eq!(huge_pages_around(0x30_2000, maps), Some(0x40_0000..0xa0_0000));
        assert_eq!(huge_pages_around(0x100_0000, maps), None);
    }
}
