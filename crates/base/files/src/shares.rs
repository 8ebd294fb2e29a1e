//! How a limit on open files is divided.

use std::sync::LazyLock;

use nix::sys::resource::{Resource, getrlimit};

const USUALLY_RESERVED: usize = 1500;
const MOST_RESERVED: usize = 6000;

/// What these leave of the limit is for files that are few by their nature: journals, listeners, and
/// one for each thread that works on the disk or a folder.
#[derive(Clone, Copy)]
pub struct Shares {
    /// Files of rows that the disk keeps open between reads.
    pub tables: usize,
    /// The same, for the Raft log.
    pub log_tables: usize,
    pub clients: usize,
    /// Clients' connections that are accepted, and have yet to be served or refused.
    pub arriving: usize,
    /// Those that are being told that the node is full.
    pub refused: usize,
    /// Those that have given way to another, and whose request is still being handled.
    pub displaced: usize,
    /// Connections to the outside, however many clients there are.
    pub outgoing: usize,
    /// For each private port, the connections that may be anybody's.
    pub visits: usize,
    /// Connections with other nodes. Any further ones take clients' places.
    pub links: usize,
}

impl Shares {
    fn of(limit: usize) -> Self {
        let reserved = (limit / 16).clamp(USUALLY_RESERVED, MOST_RESERVED).min(limit / 2);
        let percent = |percent: usize| (reserved * percent / 100).max(4);
        Self {
            tables: percent(30).min(900),
            log_tables: percent(3),
            clients: limit - reserved,
            arriving: percent(8),
            refused: percent(10),
            displaced: percent(6),
            outgoing: percent(20),
            visits: percent(3),
            links: percent(4),
        }
    }
}

/// The limit must have been raised before the first call.
pub fn shares() -> &'static Shares {
    static SHARES: LazyLock<Shares> = LazyLock::new(|| {
        let limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft);
        Shares::of(limit.min(i32::MAX as u64) as usize)
    });
    &SHARES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_shares_together_leave_some_of_any_limit() {
        for (limit, least_left) in [(600, 35), (1024, 60), (20_000, 190), (1 << 20, 1000)] {
            let it = Shares::of(limit);
            let door = it.arriving + it.refused + it.displaced;
            let connections = it.clients + door + it.outgoing + 2 * it.visits + it.links;
            assert!(it.tables + it.log_tables + connections + least_left <= limit, "{limit}");
        }
    }
}
