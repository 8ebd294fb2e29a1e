//! Each account goes idle and comes back by a rule of its id and the time. So whoever is told of a change
//! knows when it was made, in whichever slice they poll.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use rustc_hash::FxHashMap;

use super::stats::Shard;
use crate::{
    client::response::PresenceEvent,
    clock::{self, Micros, micros},
    report::Counter,
    workload::{Series, Workload},
};

/// One device's.
pub struct Rhythm {
    period: Micros,
    /// Whether it was last told that a user is online or idle, by the hash of their id.
    are_online: FxHashMap<u64, bool>,
}

fn hash(user: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    user.hash(&mut hasher);
    hasher.finish()
}

impl Rhythm {
    pub fn of(workload: &Workload) -> Option<Self> {
        let period = Some(micros(workload.presence_s.0)).filter(|period| *period > 0)?;
        Some(Self { period, are_online: FxHashMap::default() })
    }

    /// The user's state at a moment, and since when they have had it.
    fn state(&self, user: &str, at: Micros) -> (&'static str, Micros) {
        let shifted = at + hash(user) % (2 * self.period);
        (
            ["online", "unavailable"][(shifted / self.period % 2) as usize],
            at - shifted % self.period,
        )
    }

    /// What a poll adds to its query, and how long it may wait, so that the next one tells of a change in time.
    pub fn poll(&self, user: &str, wait: Duration) -> (String, Duration) {
        let (state, since) = self.state(user, clock::now());
        let left = clock::until(since + self.period) + Duration::from_millis(1);
        (format!("&set_presence={state}"), wait.min(left))
    }

    /// Only changes count, since a server may repeat itself. An account that polls does so throughout, so one
    /// that has been shown present may not be shown offline.
    pub fn observe(&mut self, events: &[PresenceEvent], at: Micros, stats: &mut Shard) {
        for PresenceEvent { sender, content } in events {
            if content.presence == "offline" {
                let was_present = self.are_online.remove(&hash(sender)).is_some();
                stats.count(Counter::ShownOffline, was_present.into());
                continue;
            }
            let ((state, since), is_online) =
                (self.state(sender, at), content.presence == "online");
            let is_change = self.are_online.insert(hash(sender), is_online) == Some(!is_online);
            if is_change && content.presence == state {
                stats.time(Series::Presence, since, at, at);
            }
        }
    }
}
