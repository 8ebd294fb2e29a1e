//! Each account goes idle and comes back by a rule of its id and the time. So whoever is told of a change
//! knows when it was made, in whichever slice they poll.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use super::stats::Shard;
use crate::{
    client::response::PresenceEvent,
    clock::{self, Micros, micros},
    report::Counter,
    workload::{Series, Workload},
};

/// A device is told everyone's presence while it and they begin to poll, which is no change.
const SETTLING: Micros = 30_000_000;

#[derive(Clone, Copy)]
pub struct Rhythm {
    period: Micros,
    /// When this device began.
    began: Micros,
}

impl Rhythm {
    pub fn of(workload: &Workload) -> Option<Self> {
        let period = Some(micros(workload.presence_s.0)).filter(|period| *period > 0)?;
        Some(Self { period, began: clock::now() })
    }

    /// The user's state at a moment, and since when they have had it.
    fn state(self, user: &str, at: Micros) -> (&'static str, Micros) {
        let mut hasher = DefaultHasher::new();
        user.hash(&mut hasher);
        let shifted = at + hasher.finish() % (2 * self.period);
        (
            ["online", "unavailable"][(shifted / self.period % 2) as usize],
            at - shifted % self.period,
        )
    }

    /// What a poll adds to its query, and how long it may wait, so that the next one tells of a change in time.
    pub fn poll(self, user: &str, wait: Duration) -> (String, Duration) {
        let (state, since) = self.state(user, clock::now());
        let left = clock::until(since + self.period) + Duration::from_millis(1);
        (format!("&set_presence={state}"), wait.min(left))
    }

    /// Every account polls throughout, so none may be shown offline.
    pub fn observe(self, events: &[PresenceEvent], at: Micros, stats: &mut Shard) {
        for PresenceEvent { sender, content } in events {
            let (state, since) = self.state(sender, at);
            if content.presence == state && since > self.began + SETTLING {
                stats.time(Series::Presence, since, at, at);
            }
            stats.count(Counter::ShownOffline, (content.presence == "offline").into());
        }
    }
}
