//! A gate in front of a modelled node, in simulated time.

use std::{cell::RefCell, rc::Rc};

use futures::future::join_all;
use tokio::time::{sleep, sleep_until};

use super::*;
use crate::{Access, admit, charge, on_a_tab, take_share};

const CAPACITY: u32 = 1000;
const MS: Duration = Duration::from_millis(1);

/// It serves one request at a time, in order, behind a link.
struct Node {
    gate: Gate,
    began: Instant,
    free_at: RefCell<Instant>,
    link: Duration,
}

#[derive(Clone, Copy)]
struct Outcome {
    is_served: bool,
    took: Duration,
}

fn user(nth: u32) -> Claim {
    Claim { party: Party::named(nth), work: 1, gives_way: false }
}

impl Node {
    fn behind(link: Duration) -> Rc<Self> {
        let now = Instant::now();
        Rc::new(Self { gate: Gate::default(), began: now, free_at: now.into(), link })
    }

    async fn serve(&self) {
        let done = (*self.free_at.borrow()).max(Instant::now()) + 1000 * MS / CAPACITY;
        self.free_at.replace(done);
        sleep_until(done + self.link).await;
    }

    async fn offer(
        &self,
        seconds: std::ops::Range<u32>,
        per_s: u32,
        claim: impl Fn(u32) -> Claim,
        work: impl AsyncFn(),
    ) -> Vec<Outcome> {
        let request = async |nth| {
            sleep_until(self.began + 1000 * MS * nth / per_s).await;
            let began = Instant::now();
            let pass = self.gate.enter(claim(nth)).await;
            if pass.is_ok() {
                work().await;
            }
            Outcome { is_served: pass.is_ok(), took: began.elapsed() }
        };
        let all = join_all((seconds.start * per_s..seconds.end * per_s).map(request));
        tokio::task::unconstrained(all).await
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
    let (_, _, during, _, after) = tokio::join!(
        node.load(0..1, 500),
        node.load(1..6, 4 * CAPACITY),
        node.load(6..12, 4 * CAPACITY),
        node.load(12..13, 800),
        node.load(13..15, 800),
    );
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
        node.free_at.replace(Instant::now() + 1000 * MS);
    };
    let (outcomes, ()) = tokio::join!(node.load(0..15, 950), stall);
    assert_eq!(served(&outcomes), 15 * 950);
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
async fn a_flooder_and_then_signals_are_refused_before_messages() {
    let node = Node::behind(10 * MS);
    let serve = async || node.serve().await;
    let signal = |nth| Claim { gives_way: true, ..user(nth + 1_000_000) };
    let (_, messages, signals, flood) = tokio::join!(
        node.load(0..5, 4 * CAPACITY),
        node.load(5..10, 400),
        node.offer(5..10, 300, signal, serve),
        node.offer(5..10, 3000, |_| user(0), serve),
    );
    // Parties share buckets, so one in some thousands is taken for the flooder.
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
async fn one_partys_heavy_requests_go_one_at_a_time_and_others_pass_them() {
    let ended = async |name, work, bytes| {
        let (claim, began) =
            (Claim { party: Party::named(name), work, gives_way: false }, Instant::now());
        let request = async {
            admit(claim).await.unwrap();
            take_share(claim.party, Access::Write).await.unwrap();
            charge(bytes).await.unwrap();
            sleep(100 * MS).await;
        };
        on_a_tab(request).await;
        began.elapsed()
    };
    for (work, bytes) in [(1000, 0), (1, 40 << 20)] {
        let heavy = join_all((0..3).map(|_| ended("ann", work, bytes)));
        let (heavy, other) = tokio::join!(heavy, ended("bob", work, bytes));
        assert!(heavy.iter().max() >= Some(&(300 * MS)), "{heavy:?}");
        assert!(other < 200 * MS);
    }
}
