//! The lists of devices that other servers have just fetched, and when to check each. No IO happens here.

use std::{collections::HashMap, time::Duration};

use halyard_peers::KeysFetched;
use ruma::{OwnedServerName, OwnedUserId};
use tokio::time::Instant;

/// By the last, a server has either got the list or stopped waiting for it.
const CHECKED_AFTER: [Duration; 4] = [
    Duration::from_secs(1),
    Duration::from_secs(4),
    Duration::from_secs(16),
    Duration::from_secs(75),
];
const COPIES_MAX: usize = 1 << 16;

pub type Due = HashMap<OwnedUserId, Vec<Check>>;

pub struct Check {
    pub server: OwnedServerName,
    /// Of the list that it was given.
    pub stream_id: u64,
    /// It has had ample time to store that.
    pub is_settled: bool,
}

#[derive(Default)]
pub struct Copies(HashMap<(OwnedUserId, OwnedServerName), Served>);

struct Served {
    stream_id: u64,
    at: Instant,
    checks: usize,
}

impl Copies {
    /// A server fetches one list of a user at a time, so this one replaces any earlier.
    pub fn note(&mut self, KeysFetched { server, user, stream_id }: KeysFetched, now: Instant) {
        let key = (user, server);
        if self.0.len() < COPIES_MAX || self.0.contains_key(&key) {
            self.0.insert(key, Served { stream_id, at: now, checks: 0 });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn take_due(&mut self, now: Instant) -> Due {
        let mut due = Due::new();
        self.0.retain(|(user, server), served| {
            let checks = CHECKED_AFTER.partition_point(|after| served.at + *after <= now);
            if std::mem::replace(&mut served.checks, checks) < checks {
                let check = Check {
                    server: server.clone(),
                    stream_id: served.stream_id,
                    is_settled: checks > 1,
                };
                due.entry(user.clone()).or_default().push(check);
            }
            checks < CHECKED_AFTER.len()
        });
        due
    }
}

#[cfg(test)]
mod tests {
    use ruma::{owned_server_name, owned_user_id};

    use super::*;

    #[test]
    fn only_the_newest_copy_is_checked_and_then_it_is_forgotten() {
        let (mut copies, start, mut checked) = (Copies::default(), Instant::now(), Vec::new());
        for second in 0..200 {
            let now = start + Duration::from_secs(second);
            if second == 0 || second == 10 {
                let (server, user) = (owned_server_name!("far.test"), owned_user_id!("@a:hs.test"));
                copies.note(KeysFetched { server, user, stream_id: second }, now);
            }
            checked.extend(
                copies.take_due(now).into_values().flatten().map(|it| (second, it.stream_id)),
            );
        }
        assert_eq!(checked, [(1, 0), (4, 0), (11, 10), (14, 10), (26, 10), (85, 10)]);
        assert!(copies.is_empty());
    }
}
