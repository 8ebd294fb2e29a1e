//! Whether a worker that has just started is loading a crowd of returning devices. No IO and no clock.
//!
//! A device that is loaded gets each later commit from the feed, which costs the stores nothing. One that still
//! waits must afterwards read every room that has changed meanwhile. So while most workers are loading, all of
//! them [take few messages](halyard_budget::Intake).
//!
//! A crowd counts only while users who have waited long are being served. Those of a dead partition never
//! are, and others who come meanwhile have not waited.

use std::{collections::HashSet, time::Duration};

use halyard_answer::DeviceTag;
use halyard_budget::Principal;
use parking_lot::Mutex;
use ruma::UserId;
use tokio::time::Instant;

/// Fewer are loaded within a second.
const CROWD: usize = 256;
/// From when the worker can load users. A later crowd is no restart's.
const LONGEST: Duration = Duration::from_secs(60);
/// While the log and the partitions are starting, nobody can be loaded.
const LONGEST_START: Duration = Duration::from_secs(30);
/// From when they can. Each user needs several partitions, so none is served early.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);
/// A user who has waited less long counts only in part.
const LONG_WAIT: Duration = Duration::from_secs(1);
const LEAST_SERVED_PER_S: f32 = 16.0;
const MEMORY: Duration = Duration::from_secs(1);

pub struct Crowd(Mutex<State>);

struct State {
    started: Instant,
    /// When the worker first could load users.
    ready: Option<Instant>,
    /// Each one's user and device, so that neither one account nor one sync token can make a crowd.
    waiting: HashSet<Principal>,
    served_per_s: f32,
    served_at: Instant,
}

impl State {
    fn may_load(&self, now: Instant) -> bool {
        self.ready.is_none_or(|ready| now < ready + LONGEST)
    }

    fn served_per_s(&self, now: Instant) -> f32 {
        self.served_per_s * (-(now - self.served_at).div_duration_f32(MEMORY)).exp()
    }
}

/// A device with a sync token that this cluster has signed, whose user is being loaded.
pub struct Returning<'a> {
    crowd: &'a Crowd,
    names: [Principal; 2],
    came: Instant,
}

impl Returning<'_> {
    pub fn note_served(self, now: Instant) {
        let weight = (now - self.came).min(LONG_WAIT).div_duration_f32(LONG_WAIT);
        let mut state = self.crowd.0.lock();
        state.served_per_s = state.served_per_s(now) + weight / MEMORY.as_secs_f32();
        state.served_at = now;
    }
}

impl Drop for Returning<'_> {
    fn drop(&mut self) {
        let waiting = &mut self.crowd.0.lock().waiting;
        self.names.iter().for_each(|name| _ = waiting.remove(name));
    }
}

impl Crowd {
    pub fn new(started: Instant) -> Self {
        let (ready, waiting, served_per_s) = Default::default();
        Self(Mutex::new(State { started, ready, waiting, served_per_s, served_at: started }))
    }

    /// The log answers, and the worker has every roster.
    pub fn note_ready(&self, now: Instant) {
        self.0.lock().ready.get_or_insert(now);
    }

    /// `None` if it does not count.
    pub fn join(&self, now: Instant, user: &UserId, device: DeviceTag) -> Option<Returning<'_>> {
        let (mut state, names) =
            (self.0.lock(), [Principal::named(user), Principal::named(device)]);
        if !state.may_load(now) || names.iter().any(|name| state.waiting.contains(name)) {
            return None;
        }
        state.waiting.extend(names);
        Some(Returning { crowd: self, names, came: now })
    }

    pub fn is_loading(&self, now: Instant) -> bool {
        let state = self.0.lock();
        let is_served = || state.served_per_s(now) >= LEAST_SERVED_PER_S && state.may_load(now);
        state.waiting.len() >= 2 * CROWD
            && match state.ready {
                None => now < state.started + LONGEST_START,
                Some(ready) => now < ready + FIRST_PATIENCE || is_served(),
            }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use ruma::OwnedUserId;

    use super::*;

    fn user(nth: usize) -> OwnedUserId {
        format!("@{nth}:here").try_into().unwrap()
    }

    fn device(nth: usize) -> DeviceTag {
        DeviceTag::of(&user(nth), "A".into())
    }

    /// The seconds in which it is loading, if so many devices wait from the start. In each second some of
    /// them are served, and 100 others come and are served at once.
    fn loading(ready_s: u64, count: usize, served: impl Fn(u64) -> usize) -> Vec<u64> {
        let started = Instant::now();
        let crowd = Crowd::new(started);
        let join = |now, nth| crowd.join(now, &user(nth), device(nth));
        let mut waiting = VecDeque::from_iter((0..count).flat_map(|nth| join(started, nth)));
        let is_loading = |second: &u64| {
            let now = started + Duration::from_secs(*second);
            if *second == ready_s {
                crowd.note_ready(now);
            }
            waiting.drain(..served(*second).min(waiting.len())).for_each(|it| it.note_served(now));
            let others = (count..count + 100).flat_map(|nth| join(now, nth));
            others.for_each(|it| it.note_served(now + LONG_WAIT / 50));
            crowd.is_loading(now + LONG_WAIT / 50)
        };
        (0..200).filter(is_loading).collect()
    }

    #[test]
    fn it_is_loading_only_while_a_crowd_is_being_served_and_soon_after_the_start() {
        let until = |end| Vec::from_iter(0..end);
        assert_eq!(loading(14, 5000, |second| 1000 * usize::from(second >= 18)), until(22));
        assert_eq!(loading(0, CROWD - 1, |_| 0), until(0));
        assert_eq!(loading(3, 10_000, |second| 100 * usize::from(second >= 3)), until(63));
        assert_eq!(loading(u64::MAX, 5000, |_| 0), until(30));
        // All of them, or the rest, need a dead partition.
        assert_eq!(loading(0, 5000, |_| 0), until(5));
        assert_eq!(loading(0, 5000, |second| if second < 7 { 200 } else { 2 }), until(10));
    }

    #[test]
    fn neither_one_account_nor_one_sync_token_makes_a_crowd() {
        let now = Instant::now();
        let crowd = Crowd::new(now);
        let join =
            |nth| [crowd.join(now, &user(0), device(nth)), crowd.join(now, &user(nth), device(0))];
        let _waiting = Vec::from_iter((0..4 * CROWD).map(join));
        assert!(!crowd.is_loading(now));
    }
}
