//! Holds back new messages while a worker that has just started loads a crowd of returning devices.
//!
//! A device that is loaded gets each later commit from the feed, which costs the stores nothing. One that still
//! waits must afterwards read every room that has changed meanwhile, and then page through the gaps. So after a
//! restart of everything each message adds to the stores' backlog, and the backlog lets further messages in ahead.
//! With the devices first, the stores do nothing but load, and the messages too arrive sooner.
//!
//! It holds only while devices are being served quickly. Those of a dead partition therefore hold up nobody.

use std::time::Duration;

use halyard_answer::DeviceTag;
use halyard_budget::overloaded;
use halyard_model::Result;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

/// Fewer are loaded within a second.
const CROWD: usize = 256;
/// The rush ends once fewer are left.
const STRAGGLERS: usize = 32;
/// A crowd that gathers later after the start is no restart's, and none holds messages back any later.
const LONGEST: Duration = Duration::from_secs(60);
/// While the log and the partitions are starting, nobody can be loaded.
const LONGEST_START: Duration = Duration::from_secs(30);
/// From when they can, for the first lap. Each device needs several partitions, so none is served early.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
/// For a crowd that was refused during the start to come again.
const COMES_AGAIN: Duration = Duration::from_secs(3);
/// The rush goes on while so many devices are served in each such time.
const LAP: (usize, Duration) = (32, Duration::from_secs(3));

pub struct Rush {
    state: Mutex<State>,
    /// Those that wait, up to a crowd, so that one device's token cannot make one.
    devices: Mutex<Vec<DeviceTag>>,
    has_ended: Notify,
}

/// No IO and no clock.
struct State {
    started: Instant,
    /// When the worker first could load users.
    ready: Option<Instant>,
    gathered: Option<Instant>,
    waiting: usize,
    served: usize,
    /// When the last two laps ended.
    laps: [Option<Instant>; 2],
    is_over: bool,
}

impl State {
    fn arrive(&mut self, now: Instant) {
        self.waiting += 1;
        if self.waiting >= CROWD {
            self.gathered.get_or_insert(now);
            self.is_over = false;
        }
    }

    /// Returns whether that ends the rush.
    fn leave(&mut self, now: Instant, is_served: bool) -> bool {
        self.waiting -= 1;
        self.served += usize::from(is_served);
        if is_served && self.served.is_multiple_of(LAP.0) {
            self.laps = [self.laps[1], Some(now)];
        }
        let ends = self.waiting < STRAGGLERS && self.served >= CROWD - STRAGGLERS;
        ends && !std::mem::replace(&mut self.is_over, true)
    }

    /// Unless something happens before.
    fn holds_until(&self) -> Option<Instant> {
        let gathered = self.gathered.filter(|_| !self.is_over)?;
        let Some(ready) = self.ready else { return Some(self.started + LONGEST_START) };
        let patience = if self.waiting < STRAGGLERS { COMES_AGAIN } else { FIRST_PATIENCE };
        let first = ready.max(gathered) + patience;
        let until = match self.laps {
            [Some(began), Some(ended)] if ended - began <= LAP.1 => ended + LAP.1,
            [Some(_), Some(_)] => return None,
            _ => first,
        };
        Some(until.min(self.started + LONGEST))
    }
}

/// A device with a sync token that this cluster has signed, whose user is being loaded.
pub struct Returning<'a> {
    rush: &'a Rush,
    listed: Option<DeviceTag>,
    pub is_served: bool,
}

impl Drop for Returning<'_> {
    fn drop(&mut self) {
        if let Some(device) = self.listed {
            self.rush.devices.lock().retain(|it| *it != device);
        }
        if self.rush.state.lock().leave(Instant::now(), self.is_served) {
            self.rush.has_ended.notify_waiters();
        }
    }
}

impl Rush {
    pub fn new(started: Instant) -> Self {
        let (ready, gathered, waiting, served, laps, is_over) = Default::default();
        let state = State { started, ready, gathered, waiting, served, laps, is_over };
        Self { state: Mutex::new(state), devices: Mutex::default(), has_ended: Notify::new() }
    }

    /// The log answers, and the worker has every roster.
    pub fn note_ready(&self) {
        self.state.lock().ready.get_or_insert_with(Instant::now);
    }

    /// `None` if that device is waiting already.
    pub fn join(&self, device: DeviceTag) -> Option<Returning<'_>> {
        let mut devices = self.devices.lock();
        if devices.contains(&device) {
            return None;
        }
        let listed = (devices.len() < CROWD).then_some(device);
        devices.extend(listed);
        drop(devices);
        self.state.lock().arrive(Instant::now());
        Some(Returning { rush: self, listed, is_served: false })
    }

    fn holds_until(&self) -> Option<Instant> {
        self.state.lock().holds_until().filter(|until| Instant::now() < *until)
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
            // Its end may also come sooner than was thought.
            _ = timeout_at(until.min(deadline).min(Instant::now() + LAP.1), has_ended).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds in which it holds, if the worker is ready from `ready_s` on, and in each second so many
    /// devices arrive, are refused and are served.
    fn held_if(ready_s: u64, moves: impl Fn(u64) -> [usize; 3]) -> Vec<u64> {
        let started = Instant::now();
        let mut state = Rush::new(started).state.into_inner();
        let holds = |second: &u64| {
            let now = started + Duration::from_secs(*second);
            let [arrived, refused, served] = moves(*second);
            state.ready = state.ready.or((*second == ready_s).then_some(now));
            (0..arrived).for_each(|_| state.arrive(now));
            (0..refused).for_each(|_| _ = state.leave(now, false));
            (0..served.min(state.waiting)).for_each(|_| _ = state.leave(now, true));
            state.holds_until().is_some_and(|until| now < until)
        };
        (0..200).filter(holds).collect()
    }

    /// The same, if a crowd gathers at `from_s` on a worker that is ready.
    fn held(from_s: u64, crowd: usize, served: impl Fn(u64) -> usize) -> Vec<u64> {
        held_if(0, |second| [crowd * usize::from(second == from_s), 0, served(second)])
    }

    fn seconds(range: std::ops::Range<u64>) -> Vec<u64> {
        range.collect()
    }

    #[test]
    fn it_holds_only_while_a_crowd_is_served_quickly_and_soon_after_the_start() {
        assert_eq!(held(3, 5000, |second| 1000 * usize::from(second >= 6)), seconds(3..10));
        assert_eq!(held(3, CROWD - 1, |_| 0), seconds(0..0));
        assert_eq!(held(61, 5000, |_| 100), seconds(0..0));
        assert_eq!(held(3, 50_000, |_| 100), seconds(3..60));
        assert_eq!(held(3, 5000, |_| 0), seconds(3..13));
        // The rest need a dead partition.
        assert_eq!(held(3, 5000, |second| if second < 7 { 640 } else { 2 }), seconds(3..9));
    }

    #[test]
    fn a_slow_start_of_the_log_does_not_use_up_its_patience() {
        let refused_and_back_at = |back_s| {
            move |second| match second {
                1 | 6 | 11 => [5000, 5000, 0],
                _ if second == back_s => [5000, 0, 0],
                _ => [0, 0, 1000 * usize::from(second >= 20)],
            }
        };
        assert_eq!(held_if(14, refused_and_back_at(16)), seconds(1..24));
        assert_eq!(held_if(14, refused_and_back_at(u64::MAX)), seconds(1..17));
        assert_eq!(held_if(u64::MAX, refused_and_back_at(u64::MAX)), seconds(1..30));
    }
}
