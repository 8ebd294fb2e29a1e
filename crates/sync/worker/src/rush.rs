//! Holds back new messages while a worker that has just started loads a crowd of returning devices.
//!
//! A device that is loaded gets each later commit from the feed, which costs the stores nothing. One that still
//! waits must afterwards read every room that has changed meanwhile, and then page through the gaps. So after a
//! restart of everything each message adds to the stores' backlog, and the backlog lets further messages in ahead.
//! With the devices first, the stores do nothing but load, and the messages too arrive sooner.
//!
//! It holds only while devices are being served quickly. Those of a dead partition therefore hold up nobody.

use std::time::Duration;

use halyard_budget::overloaded;
use halyard_model::Result;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

/// Fewer are loaded within a second.
const CROWD: usize = 256;
/// A crowd that gathers later after the start is no restart's, and none holds messages back for longer.
const LONGEST: Duration = Duration::from_secs(60);
/// The log and the partitions may still be starting.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
/// The rush goes on while so many devices are served in each such time.
const LAP: (usize, Duration) = (32, Duration::from_secs(2));

pub struct Rush {
    state: Mutex<State>,
    has_ended: Notify,
}

/// No IO and no clock.
struct State {
    started: Instant,
    waiting: usize,
    gathered: Option<Instant>,
    /// When this lap began, and how many have been served in it.
    lap: (Instant, usize),
    holds_until: Option<Instant>,
}

impl State {
    fn arrive(&mut self, now: Instant) {
        self.waiting += 1;
        if self.waiting >= CROWD && self.gathered.is_none() && now < self.started + LONGEST {
            (self.gathered, self.holds_until) = (Some(now), Some(now + FIRST_PATIENCE));
        }
    }

    /// Returns whether that ends the rush.
    fn leave(&mut self, now: Instant, is_served: bool) -> bool {
        self.waiting -= 1;
        let Some(gathered) = self.gathered.filter(|_| self.waiting >= CROWD) else {
            return self.holds_until.take().is_some();
        };
        self.lap.1 += usize::from(is_served);
        if self.lap.1 == LAP.0 {
            let (began, _) = std::mem::replace(&mut self.lap, (now, 0));
            if now - began <= LAP.1 {
                self.holds_until = Some((now + LAP.1).min(gathered + LONGEST));
            }
        }
        false
    }
}

/// A device with a token, whose user is being loaded.
pub struct Returning<'a> {
    rush: &'a Rush,
    pub is_served: bool,
}

impl Drop for Returning<'_> {
    fn drop(&mut self) {
        if self.rush.state.lock().leave(Instant::now(), self.is_served) {
            self.rush.has_ended.notify_waiters();
        }
    }
}

impl Rush {
    pub fn new(started: Instant) -> Self {
        let (gathered, holds_until) = (None, None);
        let state = State { started, waiting: 0, gathered, lap: (started, 0), holds_until };
        Self { state: Mutex::new(state), has_ended: Notify::new() }
    }

    pub fn join(&self) -> Returning<'_> {
        self.state.lock().arrive(Instant::now());
        Returning { rush: self, is_served: false }
    }

    fn holds_until(&self) -> Option<Instant> {
        self.state.lock().holds_until.filter(|until| Instant::now() < *until)
    }

    /// Returns whether the caller had to wait. It is refused if the rush outlasts its `patience`.
    pub async fn wait_out(&self, patience: Duration) -> Result<bool> {
        match self.holds_until() {
            None => Ok(false),
            Some(_) => Box::pin(self.wait_until(Instant::now() + patience)).await.map(|()| true),
        }
    }

    async fn wait_until(&self, deadline: Instant) -> Result<()> {
        loop {
            let has_ended = self.has_ended.notified();
            let Some(until) = self.holds_until() else { return Ok(()) };
            if Instant::now() >= deadline {
                return Err(overloaded());
            }
            _ = timeout_at(until.min(deadline), has_ended).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds in which it holds, if a crowd gathers at `from_s` and so many are served in each second.
    fn held(from_s: u64, crowd: usize, served: impl Fn(u64) -> usize) -> Vec<u64> {
        let started = Instant::now();
        let mut state = Rush::new(started).state.into_inner();
        (0..crowd).for_each(|_| state.arrive(started + Duration::from_secs(from_s)));
        let holds = |second: &u64| {
            let now = started + Duration::from_secs(*second);
            (0..served(*second).min(state.waiting)).for_each(|_| _ = state.leave(now, true));
            state.holds_until.is_some_and(|until| now < until)
        };
        (from_s..200).filter(holds).collect()
    }

    #[test]
    fn it_holds_only_while_a_crowd_is_served_quickly_and_soon_after_the_start() {
        let seconds = |range: std::ops::Range<u64>| Vec::from_iter(range);
        assert_eq!(held(3, 5000, |second| 1000 * usize::from(second >= 6)), seconds(3..10));
        assert_eq!(held(3, CROWD - 1, |_| 0), seconds(0..0));
        assert_eq!(held(61, 5000, |_| 100), seconds(0..0));
        assert_eq!(held(3, 50_000, |_| 100), seconds(3..63));
        assert_eq!(held(3, 5000, |_| 0), seconds(3..13));
        // The rest need a dead partition.
        assert_eq!(held(3, 5000, |second| if second < 7 { 640 } else { 2 }), seconds(3..8));
    }
}
