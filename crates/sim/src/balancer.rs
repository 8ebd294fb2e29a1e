//! Stands in for the load balancer: which of the server's URLs a request goes to.

mod health;

use std::{collections::HashMap, time::Duration};

use anyhow::{Context, Result};
use http::{Method, uri::Authority};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::health::Health;
pub use self::health::{State, States, check_health};
use crate::{
    Homeserver,
    homeserver::{Call, Way},
};

pub const SHARDS: usize = 4096;
/// As in the shipped HAProxy set-up.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);
const RETRIES: usize = 3;
const FIRST_ATTEMPTS: usize = 20;
const SLICES_PER_ASKED_WORKER: usize = 16;

#[derive(Default)]
pub struct Balancer {
    pub addresses: Vec<Authority>,
    /// By shard, indices into `addresses`, best first. Empty unless the server's deal is followed.
    holders: Vec<Vec<usize>>,
    /// What they were read from, and when the request for it began.
    lines: String,
    read_at: Option<Instant>,
    pub health: Health,
}

impl Balancer {
    pub fn new(addresses: Vec<Authority>) -> Self {
        Self { health: Health::new(addresses.len()), addresses, ..Self::default() }
    }

    /// The best of the route's holders that is up and has not `failed` this request. One that has been
    /// down since the deal was read may have restarted, and comes last. With no holder left a hash
    /// chooses, so a worker's routes spread over all others, and each stays with one.
    pub fn pick(&self, route: usize, failed: &[usize]) -> usize {
        let count = self.addresses.len();
        let by_number = [route % count];
        let holders = self.holders.get(route % SHARDS).filter(|holders| !holders.is_empty());
        let holders = holders.map_or(&by_number[..], Vec::as_slice);
        let own = holders[0];
        if self.health.is_recovering() {
            return own;
        }
        let is_fit = |worker: &usize| self.health.is_up(*worker) && !failed.contains(worker);
        let fit = holders.iter().copied().filter(is_fit);
        if let Some(holder) = fit.min_by_key(|it| self.health.down_at(*it) > self.read_at) {
            return holder;
        }
        let affinity = |worker: &usize| xxh3_64_with_seed(&worker.to_le_bytes(), route as u64);
        (0..count).filter(is_fit).max_by_key(affinity).unwrap_or(own)
    }

    pub fn way_to(&self, worker: usize) -> Way {
        let address = self.addresses[worker].clone();
        Way { worker, is_fronted: false, address, cut: self.health.cut(worker) }
    }

    /// Notes that `worker` has dropped a request, or has refused it as unavailable.
    pub fn note_failure(&mut self, worker: usize, has_answered: bool, failed: &mut Vec<usize>) {
        self.health.doubt(worker);
        let is_checked = self.health.is_checked;
        // A refusal goes to the client, whose next attempt is a new request. Without checks there
        // is no balancer, and the client turns to each URL in turn.
        match is_checked && (has_answered || failed.len() >= RETRIES) {
            true => failed.clear(),
            false => failed.push(worker),
        }
        if failed.len() >= self.addresses.len() {
            failed.clear();
        }
    }

    /// Each of `lines` is a worker's name and some shards, and outranks those before it. Returns how many
    /// shards have another first choice.
    fn adopt(&mut self, lines: &str, names: &HashMap<Authority, String>, asked: Instant) -> usize {
        self.read_at = Some(asked);
        if self.lines == lines {
            return 0;
        }
        let named = self.addresses.iter().zip(0..);
        let indices: HashMap<_, _> = named
            .filter_map(|(address, index)| Some((names.get(address)?.as_str(), index)))
            .collect();
        let mut holders = vec![Vec::new(); SHARDS];
        for mut words in lines.lines().rev().map(str::split_whitespace) {
            let index = words.next().and_then(|name| indices.get(name).copied());
            words.flat_map(str::parse::<usize>).for_each(|it| holders[it % SHARDS].extend(index));
        }
        let pairs = self.holders.iter().zip(&holders);
        let moved = pairs.filter(|(old, new)| old.first() != new.first()).count();
        self.holders = holders;
        // Otherwise they are read again, once all names are known.
        self.lines =
            if indices.len() == self.addresses.len() { lines.into() } else { String::new() };
        moved
    }
}

/// Follows the server's map of shards, if it has one and there is a choice of URLs.
pub struct MapFollower {
    homeserver: Homeserver,
    names: HashMap<Authority, String>,
    /// Many slices ask the same worker while it answers, which spares the log.
    asked: usize,
}

impl MapFollower {
    /// `None` if there is nothing to follow. Without `names`, it asks each worker for its own.
    pub async fn start(homeserver: &Homeserver, slice: usize, names: &[String]) -> Option<Self> {
        let addresses = homeserver.balancer.read().addresses.clone();
        let mut follower = Self {
            homeserver: homeserver.clone(),
            names: addresses.into_iter().zip(names.to_vec()).collect(),
            asked: slice / SLICES_PER_ASKED_WORKER,
        };
        if homeserver.urls().len() == 1 {
            return None;
        }
        // Devices that began without the map would be loaded by two workers.
        for _ in 0..FIRST_ATTEMPTS {
            follower.catch_up().await;
            if follower.names.is_empty() || !homeserver.balancer.read().holders.is_empty() {
                break;
            }
        }
        (!follower.names.is_empty()).then_some(follower)
    }

    pub async fn run(mut self, count_moves: impl Fn(usize)) {
        loop {
            sleep(FOLLOW_INTERVAL).await;
            count_moves(self.catch_up().await);
        }
    }

    async fn catch_up(&mut self) -> usize {
        let addresses = self.homeserver.balancer.read().addresses.clone();
        let nameless = addresses.iter().filter(|address| !self.names.contains_key(*address));
        let names =
            nameless.map(async |address| Some((address.clone(), self.ask(address).await.ok()?.0)));
        self.names.extend(futures::future::join_all(names).await.into_iter().flatten());
        let is_up = |it: &usize| self.homeserver.balancer.read().health.is_up(it % addresses.len());
        self.asked = (self.asked..self.asked + addresses.len()).find(is_up).unwrap_or(self.asked);
        let began = Instant::now();
        match self.ask(&addresses[self.asked % addresses.len()]).await {
            // The cluster has just started, and has dealt nothing yet.
            Ok((_, lines)) if lines.is_empty() => 0,
            Ok((_, lines)) => self.homeserver.balancer.write().adopt(&lines, &self.names, began),
            Err(_) => {
                self.asked += 1;
                0
            }
        }
    }

    /// The worker's own name, and the map.
    async fn ask(&self, address: &Authority) -> Result<(String, String)> {
        let (method, path) = (Method::GET, "/shards");
        let call = Call { method, path, authorization: None, body: None, route: 0 };
        let asking = self.homeserver.attempt_at(address.clone(), &call);
        let text = timeout(2 * FOLLOW_INTERVAL, asking).await??.ok()?;
        let parts = text.as_str().and_then(|text| text.strip_prefix("# ")?.split_once('\n'));
        parts.map(|(name, lines)| (name.into(), lines.into())).context("this is no map of shards")
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use itertools::Itertools;

    use super::*;

    #[test]
    fn a_shard_goes_to_its_holder_and_elsewhere_if_that_fails_or_is_unknown() {
        let addresses = ["a", "b", "c"].map(Authority::from_static);
        let names = addresses.iter().map(|it| (it.clone(), format!("sync-{it}"))).collect();
        let mut balancer = Balancer::new(addresses.into());
        balancer.adopt("sync-c 0 1\nsync-a 2\nsync-z 4\n", &names, Instant::now());
        assert_eq!([0, 1, 2, 3, 4].map(|shard| balancer.pick(shard, &[])), [2, 2, 0, 0, 1]);
        assert_ne!(balancer.pick(0, &[2]), 2);
        assert_eq!(balancer.adopt("sync-c 0\nsync-a 2 1\n", &names, Instant::now()), 1);
        assert_eq!(balancer.pick(1, &[]), 0);
    }

    fn checked(workers: usize) -> Balancer {
        let name = |worker| Authority::try_from(format!("w{worker}")).unwrap();
        let mut balancer = Balancer::new((0..workers).map(name).collect());
        balancer.holders = (0..SHARDS).map(|it| vec![it * workers / SHARDS]).collect();
        balancer.health.is_checked = true;
        balancer
    }

    #[test]
    fn only_a_worker_that_did_not_answer_excuses_a_cut() {
        let (mut balancer, asked) = (checked(3), crate::clock::now());
        check_twice(&mut balancer, 0..1, false);
        balancer.health.hear(1, State::Silent);
        let excuses = |since| [0, 1, 2].map(|it| balancer.health.was_silent_since(it, since));
        assert_eq!(excuses(asked), [false, true, false]);
        assert_eq!(excuses(crate::clock::now() + 1), [false; 3]);
    }

    fn check_twice(balancer: &mut Balancer, workers: std::ops::Range<usize>, passed: bool) {
        let found = if passed { State::Up } else { State::Answering };
        workers.flat_map(|it| [it, it]).for_each(|it| _ = balancer.health.hear(it, found));
    }

    #[tokio::test(start_paused = true)]
    async fn the_standby_takes_over_and_keeps_a_shard_until_a_later_deal_gives_it_back() {
        let mut balancer = checked(9);
        let names = balancer.addresses.iter().map(|it| (it.clone(), it.to_string())).collect();
        let read = async |balancer: &mut Balancer, lines| {
            tokio::time::advance(FOLLOW_INTERVAL).await;
            balancer.adopt(lines, &names, Instant::now());
            tokio::time::advance(FOLLOW_INTERVAL).await;
            balancer.pick(0, &[])
        };
        assert_eq!(read(&mut balancer, "w3 0\nw7 0\nw5 0\n").await, 5);
        assert_eq!([&[5][..], &[5, 7]].map(|failed| balancer.pick(0, failed)), [7, 3]);
        for passed in [false, true] {
            check_twice(&mut balancer, 5..6, passed);
            assert_eq!(balancer.pick(0, &[]), 7);
        }
        assert_eq!(read(&mut balancer, "w5 0\nw7 0\n").await, 7);
        assert_eq!(read(&mut balancer, "w7 0\nw5 0\n").await, 5);
    }

    #[test]
    fn shards_with_no_holder_left_spread_over_all_others() {
        let mut balancer = checked(77);
        let picks = |balancer: &Balancer| Vec::from_iter((0..425).map(|it| balancer.pick(it, &[])));
        let (before, redispatched) = (picks(&balancer), balancer.pick(0, &Vec::from_iter(0..8)));
        check_twice(&mut balancer, 0..8, false);
        let taken = picks(&balancer).into_iter().counts();
        assert!(taken.iter().all(|(worker, shards)| *worker >= 8 && *shards <= 16), "{taken:?}");
        assert_eq!(balancer.pick(0, &[0]), redispatched);
        check_twice(&mut balancer, 0..8, true);
        assert_eq!(picks(&balancer), before);
    }

    /// Whether a request that is open meanwhile is cut.
    fn cuts(balancer: &mut Balancer, worker: usize, change: impl FnOnce(&mut Health)) -> bool {
        balancer.health.is_constant = true;
        let way = balancer.way_to(worker);
        let mut cut = Box::pin(way.is_cut());
        assert!((&mut cut).now_or_never().is_none());
        change(&mut balancer.health);
        cut.now_or_never().is_some()
    }

    #[test]
    fn a_request_is_cut_if_its_worker_falls_just_after_it_was_picked() {
        let mut balancer = checked(3);
        balancer.health.is_constant = true;
        let way = balancer.way_to(1);
        check_twice(&mut balancer, 1..2, false);
        assert!(way.is_cut().now_or_never().is_some());
    }

    #[test]
    fn ten_failed_checks_cut_once_whichever_slice_made_them() {
        for found in [State::Answering, State::Silent] {
            let (mut own, mut other, down) = (checked(3), checked(3), [(1, found)].into());
            let by_own = (0..10).filter(|_| cuts(&mut own, 1, |it| _ = it.hear(1, found)));
            assert_eq!(by_own.collect_vec(), [1]);
            let told = (0..10).filter(|_| cuts(&mut other, 1, |it| it.adopt(&down, |_| false)));
            assert_eq!(told.collect_vec(), [0]);
        }
    }

    #[test]
    fn a_thousand_broken_requests_check_no_other_worker() {
        let mut balancer = checked(77);
        (0..1000).for_each(|_| balancer.note_failure(5, false, &mut Vec::new()));
        assert_eq!(balancer.health.due(), [5]);
        balancer.health.is_constant = true;
        let all_down = (0..77).map(|worker| (worker, State::Silent)).collect();
        balancer.health.adopt(&all_down, |worker| worker == 9);
        assert_eq!(balancer.health.due(), [9]);
    }

    #[test]
    fn a_worker_whose_checks_time_out_stays_up_while_it_answers_clients() {
        let mut health = checked(3).health;
        health.note_response(0, crate::clock::now() + crate::clock::micros(3600.0));
        assert!((0..100).all(|_| !health.hear(0, State::Silent)));
        assert!(!health.was_silent_since(0, 0), "its lateness would be excused");
        health.note_response(0, crate::clock::now() - crate::clock::micros(1.0));
        assert!(health.hear(0, State::Silent));
    }

    #[tokio::test(start_paused = true)]
    async fn a_whole_zone_goes_down_at_once_and_a_worker_that_stands_in_only_after_ten_seconds() {
        let mut balancer = checked(9);
        check_twice(&mut balancer, 0..3, false);
        tokio::time::advance(Duration::from_secs(3)).await;
        for _ in 0..=10 {
            assert_eq!(balancer.health.count_down(), 3);
            check_twice(&mut balancer, 0..4, false);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(balancer.health.count_down(), 4);
    }

    fn count_strays(balancer: &Balancer) -> usize {
        let is_away = |it: &usize| balancer.pick(*it, &[]) != balancer.holders[*it][0];
        (0..SHARDS).filter(is_away).count()
    }

    #[tokio::test(start_paused = true)]
    async fn while_77_workers_return_over_25_seconds_only_the_last_tenth_have_stand_ins() {
        let mut balancer = checked(77);
        for up in 0..=77 {
            check_twice(&mut balancer, 0..up, true);
            check_twice(&mut balancer, up..77, false);
            let most = if up < 70 { 0 } else { SHARDS / 10 };
            assert!(count_strays(&balancer) <= most, "with {up} up");
            assert_eq!(balancer.health.is_recovering(), up < 70);
            tokio::time::advance(Duration::from_secs(25) / 77).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn most_workers_are_awaited_for_a_minute_if_they_answer_and_a_third_not_at_all() {
        for (down, found, expected_s) in
            [(3, State::Answering, 0), (5, State::Silent, 10), (5, State::Answering, 60)]
        {
            let (mut balancer, mut waited_s, mut cut_at) = (checked(9), 0, Vec::new());
            for second in 0..100 {
                let check = |it: &mut Health| (0..2 * down).for_each(|n| _ = it.hear(n / 2, found));
                cut_at.extend(cuts(&mut balancer, 0, check).then_some(second));
                waited_s += usize::from(count_strays(&balancer) == 0);
                tokio::time::advance(Duration::from_secs(1)).await;
            }
            assert_eq!(waited_s, expected_s);
            assert_eq!(cut_at, [0, expected_s].into_iter().dedup().collect_vec());
        }
    }

    #[test]
    fn a_request_that_a_healthy_worker_refused_goes_to_it_again() {
        let (mut balancer, mut failed) = (checked(3), Vec::new());
        balancer.note_failure(0, true, &mut failed);
        assert_eq!(balancer.pick(0, &failed), 0);
        balancer.note_failure(0, false, &mut failed);
        assert_ne!(balancer.pick(0, &failed), 0);
    }

    #[test]
    fn the_first_worker_back_from_an_outage_of_all_gets_only_its_own_shards() {
        let mut balancer = checked(3);
        check_twice(&mut balancer, 0..3, false);
        check_twice(&mut balancer, 2..3, true);
        assert_eq!([0, SHARDS - 1].map(|shard| balancer.pick(shard, &[0])), [0, 2]);
        check_twice(&mut balancer, 0..2, true);
        assert_ne!(balancer.pick(0, &[0]), 0, "once all are back, one may fail again");
    }
}
