//! Which workers are up, by the rules of the shipped HAProxy set-up.
//!
//! Under constant checks all slices together are one balancer. Each checks a few workers, its *wards*,
//! and learns of the others at the [roll call](crate::roll). So a worker is checked ten times a second
//! however many slices there are, and all slices send a shard the same way.
//! Otherwise a worker is checked only from a failed request until it is well, and nothing is cut.
//!
//! A worker goes down after two failed checks, unless they timed out while it answered clients.
//! Once over half of the workers are down, the cluster is *recovering*: requests keep to their own
//! workers, since the first ones back could not carry everyone. That lasts while over a tenth are
//! down and still expected.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{join_all, select};
use http::Method;
use serde::{Deserialize, Serialize};
use tokio::{
    runtime::Builder,
    sync::oneshot,
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Homeserver,
    clock::{self, Micros},
    homeserver::Call,
    report::Counter,
    roll::Roll,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const CHECK_TIMEOUT: Duration = Duration::from_millis(300);
/// A worker whose checks time out is only slow, if it has answered a client within this time.
const SLOW: Micros = 600_000;
/// Once a quarter of the workers have been down for a `MOMENT`, a further one must fail for this long.
const PATIENCE: Duration = Duration::from_secs(10);
const MOMENT: Duration = Duration::from_secs(2);
/// Counted from the last moment with no worker up, if there was one.
const LONGEST_RECOVERY: Duration = Duration::from_secs(60);
/// A worker is expected for this long after a recovery began, and after each check that it refused.
const EXPECTED_FOR: Duration = Duration::from_secs(10);

/// Of a worker that is down, it says how the last check went.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum State {
    #[default]
    Up,
    Answering,
    Silent,
}

/// By worker.
pub type States = BTreeMap<usize, State>;

#[derive(Default)]
pub struct Health {
    pub is_checked: bool,
    pub is_constant: bool,
    wards: Vec<usize>,
    workers: Vec<Worker>,
    are_most_down: bool,
    recovers_since: Option<Instant>,
}

#[derive(Default)]
struct Worker {
    /// Each open request holds it, and is cut when the worker goes down.
    cut: CancellationToken,
    state: State,
    is_doubted: bool,
    /// Since when its checks disagree with `state`. It takes two in a row.
    wavers_since: Option<Instant>,
    down_since: Option<Instant>,
    /// To one of this slice's clients.
    responded_at: AtomicU64,
    /// When it was last seen down.
    down_at: Option<Instant>,
    answered_at: Option<Instant>,
    /// When a check last got no answer at all.
    silent_at: Option<Micros>,
}

impl Worker {
    fn is_down(&self) -> bool {
        self.state != State::Up
    }

    fn cut_requests(&mut self) {
        std::mem::take(&mut self.cut).cancel();
    }

    fn note(&mut self, check: State) {
        match check {
            State::Silent => self.silent_at = Some(clock::now()),
            _ => self.answered_at = Some(Instant::now()),
        }
    }

    /// Says whether that marks it down.
    fn turn(&mut self, state: State) -> bool {
        let was_down = std::mem::replace(&mut self.state, state) != State::Up;
        let falls = !was_down && self.is_down();
        if falls {
            self.cut_requests();
        }
        self.down_since = self.is_down().then(|| self.down_since.unwrap_or_else(Instant::now));
        self.down_at = (was_down || self.is_down()).then(Instant::now).or(self.down_at);
        falls
    }
}

impl Health {
    pub fn new(workers: usize) -> Self {
        Self { workers: (0..workers).map(|_| Worker::default()).collect(), ..Self::default() }
    }

    pub fn is_up(&self, worker: usize) -> bool {
        !self.workers[worker].is_down()
    }

    pub fn count_down(&self) -> usize {
        self.workers.iter().filter(|worker| worker.is_down()).count()
    }

    pub fn cut(&self, worker: usize) -> Option<CancellationToken> {
        self.is_constant.then(|| self.workers[worker].cut.clone())
    }

    pub fn down_at(&self, worker: usize) -> Option<Instant> {
        self.workers[worker].down_at
    }

    pub fn is_recovering(&self) -> bool {
        self.recovers_since.is_some()
    }

    pub fn doubt(&mut self, worker: usize) {
        // The URLs may have been replaced since the request began.
        self.workers.get_mut(worker).into_iter().for_each(|worker| worker.is_doubted = true);
    }

    /// A worker that refuses its checks is running, and may only lack some other node.
    pub fn was_silent_since(&self, worker: usize, since: Micros) -> bool {
        self.workers.get(worker).is_some_and(|worker| worker.silent_at >= Some(since))
    }

    pub fn note_response(&self, worker: usize, at: Micros) {
        self.workers.get(worker).inspect(|worker| worker.responded_at.store(at, Relaxed));
    }

    fn patience(&self) -> Duration {
        let down_for = self.workers.iter().filter_map(|it| Some(it.down_since?.elapsed()));
        let is_burdened = 4 * down_for.filter(|it| *it > MOMENT).count() >= self.workers.len();
        PATIENCE * is_burdened.into()
    }

    /// Takes what one check found. Says whether that marks the worker down.
    pub fn hear(&mut self, worker: usize, mut check: State) -> bool {
        let patience = self.patience();
        let Some(worker) = self.workers.get_mut(worker) else { return false };
        let is_slow =
            check == State::Silent && clock::now() < *worker.responded_at.get_mut() + SLOW;
        if is_slow {
            (check, worker.wavers_since) = (State::Answering, None);
        }
        worker.note(check);
        let (is_down, passed) = (worker.is_down(), check == State::Up);
        let is_settled = is_down != passed
            || worker.wavers_since.is_some_and(|since| passed || since.elapsed() >= patience);
        worker.wavers_since =
            (!is_settled).then(|| worker.wavers_since.unwrap_or_else(Instant::now));
        let unchanged = if is_down { State::Answering } else { State::Up };
        let falls = worker.turn(if is_settled { check } else { unchanged });
        worker.is_doubted = worker.is_down() || !is_settled;
        self.review();
        falls
    }

    pub fn of_wards(&self) -> States {
        self.wards.iter().map(|&ward| (ward, self.workers[ward].state)).collect()
    }

    /// Takes the workers that any slice has found down.
    pub fn adopt(&mut self, down: &States, is_ward: impl Fn(usize) -> bool) {
        if !self.is_constant {
            return;
        }
        self.wards.clear();
        for (index, worker) in self.workers.iter_mut().enumerate() {
            if is_ward(index) {
                self.wards.push(index);
            } else {
                let state = down.get(&index).copied().unwrap_or_default();
                worker.wavers_since = None;
                worker.note(state);
                worker.turn(state);
            }
        }
        self.review();
    }

    fn review(&mut self) {
        let (now, count, down) = (Instant::now(), self.workers.len(), self.count_down());
        let were_most_down = std::mem::replace(&mut self.are_most_down, 2 * down > count);
        if down == count || self.are_most_down && !were_most_down && !self.is_recovering() {
            self.recovers_since = Some(now);
        }
        let Some(since) = self.recovers_since else { return };
        let down = self.workers.iter().filter(|worker| worker.is_down());
        let is_expected =
            |it: &&Worker| now < it.answered_at.map_or(since, |at| at.max(since)) + EXPECTED_FOR;
        if 10 * down.filter(is_expected).count() <= count || now >= since + LONGEST_RECOVERY {
            self.recovers_since = None;
            self.workers.iter_mut().filter(|it| it.is_down()).for_each(Worker::cut_requests);
        }
    }

    pub(super) fn due(&self) -> Vec<usize> {
        match self.is_constant {
            true => self.wards.clone(),
            false => (0..self.workers.len()).filter(|at| self.workers[*at].is_doubted).collect(),
        }
    }
}

/// On a thread of its own, since a slice is busiest just when its workers have died.
pub async fn check_health(homeserver: Homeserver, roll: Arc<Roll>) {
    let (_until_dropped, dropped) = oneshot::channel::<()>();
    let checking = move || {
        let runtime = Builder::new_current_thread().enable_all().build().expect("a runtime starts");
        let checks = keep_checking(homeserver.with_own_connections(), roll);
        runtime.block_on(async {
            select(pin!(checks), dropped).await;
        });
    };
    spawn_blocking(checking).await.expect("the checks do not panic");
}

async fn keep_checking(homeserver: Homeserver, roll: Arc<Roll>) {
    let first_round = Instant::now();
    // Some networks take seconds over the first packet to a peer.
    let is_unmet = |worker: usize| {
        let workers = &homeserver.balancer.read().health.workers;
        first_round.elapsed() < PATIENCE
            && workers.get(worker).is_some_and(|it| it.answered_at.is_none())
    };
    let check = async |(worker, address)| {
        let (method, path) = (Method::GET, "/health");
        let call = Call { method, path, authorization: None, body: None, route: 0 };
        let began = Instant::now();
        let reply = timeout(CHECK_TIMEOUT, homeserver.attempt_at(address, &call)).await;
        // This slice's own lateness, or its network's, says nothing of the worker.
        let is_late =
            began.elapsed() > CHECK_TIMEOUT.mul_f32(1.1) || roll.was_late_since(began.into());
        let found = match reply {
            Ok(Ok(reply)) if reply.status == 200 => State::Up,
            Ok(Ok(_)) => State::Answering,
            Err(_) if is_late || is_unmet(worker) => {
                return homeserver.count(Counter::DiscardedChecks);
            }
            _ => State::Silent,
        };
        if homeserver.balancer.write().health.hear(worker, found) {
            homeserver.count(Counter::MarkDowns);
            roll.tell_of_wards(&homeserver);
        }
    };
    loop {
        let due: Vec<_> = {
            let mut balancer = homeserver.balancer.write();
            balancer.health.is_checked = true;
            let due = balancer.health.due().into_iter();
            due.map(|worker| (worker, balancer.addresses[worker].clone())).collect()
        };
        join_all(due.into_iter().map(check)).await;
        sleep(CHECK_INTERVAL).await;
    }
}
