//! A gate in front of a modelled node, in simulated time.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    rc::Rc,
};

use futures::future::join_all;
use halyard_model::PartitionId;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::{sleep, sleep_until};

use super::*;
use crate::{
    Access, Class, Principal, Resources, Throttle, Throughput, admit, charge, patience,
    renew_deadline, take_share,
};

const CAPACITY: u32 = 1000;
const REFUSAL: Duration = Duration::from_micros(250);
const MS: Duration = Duration::from_millis(1);

/// It serves one request at a time, in order, behind a link.
struct Node {
    gate: Gate,
    began: Instant,
    free_at: Arc<Mutex<Instant>>,
    link: Duration,
}

#[derive(Clone, Copy)]
struct Outcome {
    is_served: bool,
    took: Duration,
}

fn user(nth: u32) -> Claim {
    Claim { principal: Principal::named(nth), class: Class::Write, work: 1 }
}

fn of_class(class: Class) -> impl Fn(u32) -> Claim {
    move |nth| Claim { class, ..user(nth) }
}

impl Node {
    fn behind(link: Duration) -> Rc<Self> {
        let now = Instant::now();
        let free_at = Arc::new(Mutex::new(now));
        let probed = free_at.clone();
        let gate = Gate::probing(1, None, Box::new(move || sleep_until(*probed.lock()).boxed()));
        Rc::new(Self { gate, began: now, free_at, link })
    }

    async fn serve(&self) {
        sleep_until(self.spend(1000 * MS / CAPACITY) + self.link).await;
    }

    fn spend(&self, time: Duration) -> Instant {
        let done = (*self.free_at.lock()).max(Instant::now()) + time;
        *self.free_at.lock() = done;
        done
    }

    /// A request whose refusal takes the node's time too.
    async fn call(&self, claim: Claim) -> Result<()> {
        self.gate.enter(claim).await.inspect_err(|_| _ = self.spend(REFUSAL))?;
        self.serve().await;
        Ok(())
    }

    /// Starts each request at its time.
    async fn each<T>(
        &self,
        seconds: std::ops::Range<u32>,
        per_s: u32,
        request: impl AsyncFn(u32) -> T,
    ) -> Vec<T> {
        let in_time = async |nth| {
            sleep_until(self.began + 1000 * MS * nth / per_s).await;
            request(nth).await
        };
        let all = join_all((seconds.start * per_s..seconds.end * per_s).map(in_time));
        tokio::task::unconstrained(all).await
    }

    async fn offer(
        &self,
        seconds: std::ops::Range<u32>,
        per_s: u32,
        claim: impl Fn(u32) -> Claim,
        work: impl AsyncFn(),
    ) -> Vec<Outcome> {
        let request = async |nth| {
            let began = Instant::now();
            let pass = self.gate.enter(claim(nth)).await;
            if pass.is_ok() {
                work().await;
            }
            Outcome { is_served: pass.is_ok(), took: began.elapsed() }
        };
        self.each(seconds, per_s, request).await
    }

    async fn load(&self, seconds: std::ops::Range<u32>, per_s: u32) -> Vec<Outcome> {
        self.offer(seconds, per_s, user, async || self.serve().await).await
    }
}

fn served(outcomes: &[Outcome]) -> u32 {
    outcomes.iter().filter(|outcome| outcome.is_served).count() as u32
}

fn slowest<'a>(outcomes: impl IntoIterator<Item = &'a Outcome>) -> Duration {
    outcomes.into_iter().map(|outcome| outcome.took).max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn four_times_the_capacity_is_refused_quickly_and_leaves_no_backlog() {
    let node = Node::behind(10 * MS);
    let (_, onset, during, _, after) = tokio::join!(
        node.load(0..1, 500),
        node.load(1..6, 4 * CAPACITY),
        node.load(6..12, 4 * CAPACITY),
        node.load(12..13, 800),
        node.load(13..15, 800),
    );
    let slowly_refused = onset.iter().filter(|it| !it.is_served && it.took > 100 * MS).count();
    assert!(slowly_refused < CAPACITY as usize / 2, "{slowly_refused}");
    assert!(slowest(&onset) <= 1500 * MS, "{:?}", slowest(&onset));
    assert!(served(&during) >= 6 * CAPACITY * 95 / 100, "{}", served(&during));
    assert!(slowest(during.iter().filter(|it| !it.is_served)) <= 100 * MS);
    assert!(slowest(&during) <= 250 * MS, "{:?}", slowest(&during));
    assert_eq!(served(&after), 2 * 800);
    assert!(slowest(&after) <= 20 * MS);
}

#[tokio::test(start_paused = true)]
async fn a_failover_near_capacity_refuses_nothing() {
    let node = Node::behind(10 * MS);
    let stall = async {
        sleep(2000 * MS).await;
        *node.free_at.lock() = Instant::now() + 1000 * MS;
    };
    let (outcomes, ()) = tokio::join!(node.load(0..15, 950), stall);
    assert_eq!(served(&outcomes), 15 * 950);
}

#[tokio::test(start_paused = true)]
async fn an_admitted_burst_does_not_make_its_node_late_and_a_lasting_backlog_does() {
    for (burst, then_per_s, is_late) in [(1000, 500, false), (1000, 990, true), (4000, 500, true)] {
        let node = Node::behind(10 * MS);
        let told = async |_| node.gate.0.queue.lock().lasting_wait_of_writes(Instant::now());
        let (first, _, told) = tokio::join!(
            join_all((0..burst).map(|nth| node.call(user(nth)))),
            node.load(0..6, then_per_s),
            node.each(0..6, 10, told),
        );
        assert!(burst > 1000 || first.iter().all(Result::is_ok));
        assert_eq!(told.iter().max() >= Some(&halyard_health::LATE), is_late, "{told:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn writes_that_hang_on_a_dead_partition_hold_up_no_others() {
    let node = Node::behind(10 * MS);
    let hanging = node.offer(0..12, 900, user, async || sleep(10_000 * MS).await);
    let (others, _) = tokio::join!(node.load(0..12, 900), hanging);
    assert_eq!(served(&others), 12 * 900);
    assert!(slowest(&others) <= 20 * MS);
}

#[tokio::test(start_paused = true)]
async fn a_slow_link_is_not_taken_for_a_queue() {
    let node = Node::behind(300 * MS);
    let (_, later) = tokio::join!(node.load(0..8, 500), node.load(8..12, 500));
    assert_eq!(served(&later), 4 * 500);
    assert!(slowest(&later) <= 320 * MS, "{:?}", slowest(&later));
}

#[tokio::test(start_paused = true)]
async fn writes_that_are_slow_and_uneven_beside_a_few_quick_ones_are_not_held_back() {
    let (node, rng) = (Node::behind(MS), RefCell::new(StdRng::seed_from_u64(1)));
    let write = async || {
        let is_quick = rng.borrow_mut().random_bool(0.03);
        let usual = rng.borrow_mut().random_range(50..100);
        let stall = if rng.borrow_mut().random_bool(0.2) { 80 } else { 0 };
        sleep(if is_quick { MS } else { (usual + stall) * MS }).await;
    };
    let outcomes = node.offer(0..15, 500, user, write).await;
    assert_eq!(served(&outcomes), 15 * 500);
    assert!(slowest(&outcomes) <= 185 * MS, "{:?}", slowest(&outcomes));
}

#[tokio::test(start_paused = true)]
async fn clients_that_retry_until_they_are_served_do_not_take_the_nodes_time() {
    let (node, refusals, served_by_then) = (Node::behind(10 * MS), Cell::new(0), Cell::new(0));
    let insist = async |nth| {
        while let Err(Error::Overloaded { retry_after_ms }) = node.call(user(nth)).await {
            refusals.update(|count| count + 1);
            sleep(Duration::from_millis(retry_after_ms)).await;
        }
        served_by_then.update(|count| count + u32::from(node.began.elapsed().as_secs() < 20));
    };
    node.each(0..20, 3 * CAPACITY / 2, insist).await;
    assert!(served_by_then.get() >= 20 * CAPACITY * 3 / 4, "{served_by_then:?}");
    assert!(refusals.get() < 20 * CAPACITY, "{refusals:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_slow_for_a_moment_tells_short_delays_and_one_that_stays_slow_long_ones() {
    let node = Node::behind(10 * MS);
    let is_slow = |at| (2..6).contains(&at) || (20..24).contains(&at) || at >= 40;
    let told = async |nth| match node.gate.enter(user(nth)).await {
        Ok(_) => {
            node.spend(if is_slow(node.began.elapsed().as_secs()) { 20 * MS } else { MS });
            0
        }
        Err(Error::Overloaded { retry_after_ms }) => retry_after_ms,
        Err(error) => panic!("{error}"),
    };
    let (first, second, lasting) = tokio::join!(
        node.each(0..20, 300, told),
        node.each(20..40, 300, told),
        node.each(40..60, 300, told),
    );
    let longest = [first, second, lasting].map(|delays| delays.into_iter().max().unwrap());
    assert!(matches!(longest, [1..5000, 1..5000, 25_000..=30_000]), "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_returning_crowd_takes_all_the_time_that_writes_leave_and_no_more() {
    for per_s in [300, 400, 600] {
        let (node, back_at) = (Node::behind(10 * MS), Cell::new(Duration::ZERO));
        let (places, before) = (tokio::sync::Semaphore::new(16), 2000 * MS);
        // Catch-ups would take all of the node.
        let device = async |nth: u32| {
            sleep(before).await;
            let _place = places.acquire().await;
            node.gate.wait_for_turn(Claim { work: 20, ..of_class(Class::Read)(nth) }).await;
            sleep_until(node.spend(20 * MS)).await;
            back_at.set(node.began.elapsed());
        };
        let write = async |nth| {
            let began = Instant::now();
            assert_eq!(node.call(user(nth)).await, Ok(()), "at {per_s} a second");
            (began.elapsed() > 200 * MS).then(|| node.began.elapsed())
        };
        let (slow, _) =
            tokio::join!(node.each(0..35, per_s, write), join_all((0..500).map(device)));
        // The devices' ten seconds must come out of the time that writes leave.
        let soonest = before + 10_000 * MS * CAPACITY / (CAPACITY - per_s);
        assert!(back_at.get() < soonest + 1000 * MS, "{back_at:?}, {soonest:?}");
        assert_eq!(slow.into_iter().flatten().max(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn each_class_keeps_its_share_when_all_want_more() {
    let node = Node::behind(10 * MS);
    let shares = [
        (Class::Write, 56),
        (Class::External, 10),
        (Class::Read, 20),
        (Class::Signal, 8),
        (Class::Background, 2),
    ];
    let check = async |(class, percent): (Class, u32)| {
        let offer =
            |seconds| node.offer(seconds, 800, of_class(class), async || node.serve().await);
        let (_, later) = tokio::join!(offer(0..8), offer(8..14));
        assert!(served(&later) >= 6 * CAPACITY * percent / 100, "{class:?}: {}", served(&later));
        assert!(slowest(later.iter().filter(|it| !it.is_served)) <= 100 * MS, "{class:?}");
    };
    join_all(shares.map(check)).await;
}

/// A node whose writes wake polls. It answers those in batches, as a worker does.
struct Worker {
    node: Rc<Node>,
    woken: RefCell<VecDeque<(usize, Instant)>>,
    is_woken: RefCell<Vec<bool>>,
    rng: RefCell<StdRng>,
}

impl Worker {
    const FAN_OUT: u32 = 9;
    const BATCH: usize = 64;

    fn with(devices: usize) -> Self {
        let (is_woken, rng) = (vec![false; devices].into(), StdRng::seed_from_u64(1).into());
        Self { node: Node::behind(30 * MS), woken: RefCell::default(), is_woken, rng }
    }

    /// Nine tenths of its cost come once it has been ordered.
    async fn write(&self) {
        sleep_until(self.node.spend(MS / 10) + self.node.link).await;
        self.wake(Self::FAN_OUT);
    }

    fn wake(&self, polls: u32) {
        let mut is_woken = self.is_woken.borrow_mut();
        for _ in 0..polls {
            let device = self.rng.borrow_mut().random_range(0..is_woken.len());
            if !std::mem::replace(&mut is_woken[device], true) {
                self.woken.borrow_mut().push_back((device, Instant::now()));
            }
        }
    }

    /// Returns the longest wait of a poll.
    async fn answer_for(&self, seconds: u64) -> Duration {
        let (mut answered, mut longest) = (Throughput::default(), Duration::ZERO);
        while self.node.began.elapsed().as_secs() < seconds {
            let (count, began) = (self.woken.borrow().len().min(Self::BATCH), Instant::now());
            for (device, woken_at) in self.woken.borrow_mut().drain(..count) {
                self.is_woken.borrow_mut()[device] = false;
                longest = longest.max(began - woken_at);
            }
            sleep_until(self.node.spend(MS / 10 * count as u32).max(began + MS)).await;
            answered.note(count as u32, began.elapsed());
            self.node.gate.note_answers_wait(answered.time_for(self.woken.borrow().len() as f64));
        }
        longest
    }
}

#[tokio::test(start_paused = true)]
async fn deliveries_wait_little_in_an_overload_whose_cost_comes_late() {
    // With few devices the answers merge, and the node carries more.
    for (devices, least_per_s) in [(1_000_000, CAPACITY * 95 / 100), (3000, 3 * CAPACITY / 2)] {
        let worker = Worker::with(devices);
        let (node, write) = (&worker.node, async || worker.write().await);
        let feed = async |_| node.spend(Duration::ZERO) - Instant::now();
        let (_, during, feed_waits, answers_wait) = tokio::join!(
            node.offer(0..5, 3 * CAPACITY, user, write),
            node.offer(5..10, 3 * CAPACITY, user, write),
            node.each(0..10, 200, feed),
            worker.answer_for(10),
        );
        assert!(served(&during) >= 5 * least_per_s, "{}", served(&during));
        assert!(feed_waits.iter().max() <= Some(&(120 * MS)), "{:?}", feed_waits.iter().max());
        assert!(answers_wait < 700 * MS, "{answers_wait:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_answers_without_pause_and_keeps_up_refuses_nothing() {
    let worker = Worker::with(1500);
    let (outcomes, ..) = tokio::join!(
        worker.node.offer(0..15, 700, user, async || worker.write().await),
        worker.node.each(0..15, 100, async |_| worker.wake(1000)),
        worker.node.each(0..15, 1, async |nth| worker.node.spend(500 * MS * u32::from(nth == 1))),
        worker.answer_for(16),
    );
    assert_eq!(served(&outcomes), 15 * 700);
    assert!(slowest(&outcomes[5 * 700..]) <= 60 * MS, "{:?}", slowest(&outcomes[5 * 700..]));
}

#[tokio::test(start_paused = true)]
async fn a_stall_leaves_no_wait_behind_on_a_node_with_nothing_to_do() {
    let node = Node::behind(MS);
    let stall = async {
        sleep(1000 * MS).await;
        node.gate.note_line(0, 1);
        sleep(500 * MS).await;
        node.gate.note_line(1, 0);
    };
    let (outcomes, ()) = tokio::join!(node.offer(0..15, 700, user, async || ()), stall);
    assert_eq!(served(&outcomes), 15 * 700);
    assert_eq!(slowest(&outcomes[5 * 700..]), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_host_takes_half_of_its_time_still_uses_the_other_half() {
    for every in [50 * MS, 200 * MS] {
        let node = Node::behind(10 * MS);
        let stalls = (1000 * MS).div_duration_f32(every) as u32;
        let (outcomes, _) = tokio::join!(
            node.load(0..20, CAPACITY * 45 / 100),
            node.each(0..20, stalls, async |_| node.spend(every / 2))
        );
        assert_eq!(served(&outcomes), 20 * CAPACITY * 45 / 100);
        assert!(slowest(&outcomes) <= every + 20 * MS, "{:?}", slowest(&outcomes));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_often_stalled_but_has_room_refuses_nothing() {
    let node = Node::behind(10 * MS);
    let (outcomes, _) =
        tokio::join!(node.load(0..20, 300), node.each(0..20, 5, async |_| node.spend(120 * MS)));
    assert_eq!(served(&outcomes), 20 * 300);
    assert!(slowest(&outcomes) <= 500 * MS, "{:?}", slowest(&outcomes));
}

#[tokio::test(start_paused = true)]
async fn a_long_overload_leaves_no_mark_on_the_delays_of_the_next() {
    let node = Node::behind(10 * MS);
    let told = async |nth| match node.gate.enter(user(nth)).await {
        Err(Error::Overloaded { retry_after_ms }) => retry_after_ms,
        _ => node.serve().map(|()| 0).await,
    };
    let (long, calm, next) = tokio::join!(
        node.each(0..15, 3 * CAPACITY, told),
        node.each(16..18, 500, told),
        node.each(18..19, 2 * CAPACITY + 600, told),
    );
    let next = next.into_iter().filter(|delay| *delay > 0).take(100).collect();
    let longest = [long, calm, next].map(|delays| delays.into_iter().max().unwrap());
    assert!(matches!(longest, [10_000..=30_000, 0, 1..=2000]), "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_line_behind_the_gate_counts_as_delay() {
    let gate = Gate::new(1, None);
    gate.note_line(7, 3);
    assert!(gate.try_enter(Claim { work: 1000, ..user(0) }));
    sleep(200 * MS).await;
    assert!(!gate.try_enter(user(1)));
    assert!(gate.try_enter(of_class(Class::Delivery)(1)));
    let moves_on = async {
        sleep(200 * MS).await;
        gate.note_line(10, 0);
    };
    assert_eq!(tokio::join!(gate.enter(user(1)), moves_on).0, Ok(true));
}

/// A write through one of many workers to a partition.
async fn through(workers: &[Throttle], nth: u32, partition: &Node, claim: Claim) -> bool {
    let worker = &workers[Principal::named(nth).hash_value() as usize % workers.len()];
    if worker.check(PartitionId(0), claim).is_err() {
        return false;
    }
    let outcome = partition.call(claim).await;
    outcome.inspect_err(|_| worker.note_refusal(PartitionId(0), claim)).is_ok()
}

#[tokio::test(start_paused = true)]
async fn workers_refuse_for_a_full_partition_which_then_keeps_its_goodput() {
    for count in [2, 80] {
        let node = Node::behind(10 * MS);
        let workers: Vec<_> = (0..count).map(Throttle::new).collect();
        let write = async |nth| through(&workers, nth, &node, user(nth)).await;
        let (_, during, _, after) = tokio::join!(
            node.each(0..5, 4 * CAPACITY, write),
            node.each(5..10, 4 * CAPACITY, write),
            node.each(10..13, 800, write),
            node.each(13..15, 800, write),
        );
        let served = during.iter().filter(|is_served| **is_served).count() as u32;
        assert!(served >= 5 * CAPACITY * 9 / 10, "{count}: {served}");
        assert!(after.iter().all(|is_served| *is_served), "{count}");
    }
}

#[tokio::test(start_paused = true)]
async fn workers_that_refuse_for_a_hot_room_pass_on_the_other_rooms_writes() {
    let node = Node::behind(10 * MS);
    let workers: Vec<_> = (0..80).map(Throttle::new).collect();
    let hot = async |nth| through(&workers, nth, &node, user(0)).await;
    let quiet = async |nth| through(&workers, nth, &node, user(nth)).await;
    let (_, others) = tokio::join!(node.each(0..8, 3000, hot), node.each(4..8, 400, quiet));
    let refused = others.iter().filter(|is_served| !**is_served).count();
    assert!(refused < 20, "{refused}");
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_reads_leaves_writes_a_short_queue_and_gets_the_rest() {
    let node = Node::behind(10 * MS);
    let read = async |nth| {
        let Ok(_) = node.gate.enter(of_class(Class::Read)(nth)).await else { return false };
        node.serve().await;
        true
    };
    let (_, flood, _, writes) = tokio::join!(
        node.each(0..8, 2 * CAPACITY, read),
        node.each(8..12, 2 * CAPACITY, read),
        node.load(0..8, 500),
        node.load(8..12, 500),
    );
    assert_eq!(served(&writes), 4 * 500);
    assert!(slowest(&writes) <= 120 * MS, "{:?}", slowest(&writes));
    assert!(flood.iter().filter(|is_served| **is_served).count() >= 4 * 450);
}

#[tokio::test(start_paused = true)]
async fn a_flooder_and_then_signals_are_refused_before_messages() {
    let node = Node::behind(10 * MS);
    let serve = async || node.serve().await;
    let signal = |nth| of_class(Class::Signal)(nth + 1_000_000);
    let (_, messages, signals, flood) = tokio::join!(
        node.load(0..5, 4 * CAPACITY),
        node.load(5..10, 400),
        node.offer(5..10, 300, signal, serve),
        node.offer(5..10, 3000, |_| user(0), serve),
    );
    // Principals share buckets, so one in some thousands is taken for the flooder.
    assert!(served(&messages) >= 5 * 400 - 10, "{}", served(&messages));
    assert!(served(&signals) >= 5 * 300 * 9 / 10, "{}", served(&signals));
    assert!(served(&flood) >= 5 * 200, "what is left is not wasted: {}", served(&flood));

    let node = Node::behind(10 * MS);
    let (_, messages, signals) = tokio::join!(
        node.load(0..5, 4 * CAPACITY),
        node.load(5..10, 800),
        node.offer(5..10, 3000, signal, async || node.serve().await),
    );
    assert_eq!(served(&messages), 5 * 800);
    assert!(served(&signals) < 5 * 400);
}

#[tokio::test(start_paused = true)]
async fn one_principals_heavy_requests_go_one_at_a_time_and_others_pass_them() {
    let resources = Resources::default();
    let ended = async |name, work, bytes| {
        let (claim, began) = (
            Claim { principal: Principal::named(name), class: Class::Write, work },
            Instant::now(),
        );
        let request = async {
            admit(claim).await.unwrap();
            take_share(claim.principal, Access::Write).await.unwrap();
            charge(bytes).await.unwrap();
            sleep(100 * MS).await;
        };
        resources.on_a_tab(request).await;
        began.elapsed()
    };
    for (work, bytes) in [(1000, 0), (1, 40 << 20)] {
        let heavy = join_all((0..3).map(|_| ended("ann", work, bytes)));
        let (heavy, other) = tokio::join!(heavy, ended("bob", work, bytes));
        assert!(heavy.iter().max() >= Some(&(300 * MS)), "{heavy:?}");
        assert!(other < 200 * MS);
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_waits_for_five_seconds_at_all_of_its_gates_together() {
    let (resources, partition) = (Resources::default(), Gate::new(1, None));
    for gate in [&resources.0.gate, &partition] {
        gate.note_line(0, 1);
        assert!(gate.try_enter(Claim { work: 1000, ..user(0) }));
    }
    let request = async {
        let began = Instant::now();
        assert_eq!(admit(user(1)).await, Ok(true));
        assert!(partition.enter_within(user(1), patience()).await.is_err());
        assert_eq!(began.elapsed(), LONGEST_WAIT);
        renew_deadline();
        assert_eq!(patience(), LONGEST_WAIT);
    };
    let worker_moves_on = sleep(3000 * MS).map(|()| resources.0.gate.note_line(1, 0));
    tokio::join!(resources.on_a_tab(request), worker_moves_on);
}

#[tokio::test(start_paused = true)]
async fn the_same_seed_gives_the_same_refusals() {
    let play = async || {
        let node = Node::behind(10 * MS);
        node.each(0..2, 4 * CAPACITY, async |nth| node.call(user(nth % 5000)).await).await
    };
    let (first, second) = (play().await, play().await);
    assert!(first == second && first.iter().any(Result::is_err));
}

/// A worker sends a beat's commands together, and hears of their refusals together.
#[tokio::test(start_paused = true)]
async fn a_full_partition_keeps_its_goodput_though_commands_come_in_batches() {
    let (node, worker) = (Node::behind(10 * MS), Throttle::new(1));
    let write = async |nth| {
        if worker.check(PartitionId(0), user(nth)).is_err() {
            return false;
        }
        sleep(10 * MS).await;
        let outcome = node.call(user(nth)).await;
        outcome.inspect_err(|_| worker.note_refusal(PartitionId(0), user(nth))).is_ok()
    };
    let beat = async |nth: u32| join_all((80 * nth..80 * nth + 80).map(write)).await;
    let (_, during) = tokio::join!(node.each(0..5, 50, beat), node.each(5..10, 50, beat));
    let served = during.into_iter().flatten().filter(|is_served| *is_served).count() as u32;
    assert!(served >= 5 * CAPACITY * 9 / 10, "{served}");
}
