//! Every mix of right and wrong disks under the log and a partition's three stores.
//!
//! No read may miss a write that any of those disks holds. A mix that lacks nothing must serve, and
//! so must every mix once the current disks are back, one at a time. The cases take turns through
//! the orders of starting and of returning. `HALYARD_ORDERS=24` plays each mix in all of them.

use std::{fs, path::PathBuf, process::Command, time::Duration};

use halyard_cluster::{
    admin::{Audit, Testimony},
    calls::GetFrontier,
};
use halyard_protocol::{Allowance, Measured, Read};
use itertools::Itertools;
use tokio::time::{Instant, sleep};

use self::Age::{Current, Old, Rival, Stale};
use crate::{
    PROCESS,
    counters::{Count, add, counter},
    rig::{PARTITION, Rig, STORES},
};

const NODES: [&str; 4] = ["log", STORES[0], STORES[1], STORES[2]];
/// With a single one, the stores would not yet have recorded its position.
const WRITES: u64 = 3;
/// A refusal counts once it has been seen so often.
const REFUSALS: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Age {
    /// It holds the writes to the counter "current".
    Current,
    /// A copy from before those.
    Old,
    /// That copy, after the stores elected a leader on it and the current log refused them.
    Stale,
    /// That copy, after the whole cluster ran on it and took as many writes, to the counter "rival".
    Rival,
}

impl Age {
    fn counts(self) -> [u64; 2] {
        [Current, Rival].map(|written| if self == written { WRITES } else { 0 })
    }
}

struct Shelf(Rig);

impl Shelf {
    async fn stocked() -> Self {
        let mut shelf = Self(Rig::doubting().await);
        shelf.put_away(Old).await;
        for (age, name) in [(Current, "current"), (Rival, "rival")] {
            NODES.iter().for_each(|node| shelf.start(node, Old));
            for request in 1..=WRITES {
                shelf.0.insist(request.into(), add(name)).await;
            }
            shelf.put_away(age).await;
        }
        shelf.start("log", Current);
        STORES.iter().for_each(|node| shelf.start(node, Old));
        shelf.put_away(Stale).await;
        shelf
    }

    fn place(&self, node: &str, age: Age) -> PathBuf {
        self.0.data_of(&format!("{node}-{age:?}"))
    }

    async fn put_away(&mut self, age: Age) {
        self.0.until_stores_are_level().await;
        NODES.iter().for_each(|node| self.0.kill(node));
        for node in NODES {
            self.0.until_disk_is_free(node);
            fs::rename(self.0.data_of(node), self.place(node, age)).unwrap();
        }
    }

    fn start(&mut self, node: &str, age: Age) {
        let paths = [self.place(node, age), self.0.data_of(node)];
        assert!(Command::new("cp").arg("-R").args(paths).status().unwrap().success());
        self.0.restart(node);
    }

    fn discard(&mut self, node: &str) {
        self.0.kill(node);
        self.0.until_disk_is_free(node);
        fs::remove_dir_all(self.0.data_of(node)).unwrap();
    }

    /// Both counters, from each store that answers a worker.
    async fn answers(&self) -> Vec<[u64; 2]> {
        let (rig, network) = (&self.0, self.0.client.network());
        let log = network.call(rig.address_of("log"), GetFrontier).await.ok().and_then(Result::ok);
        let Some(log) = log.filter(|log| !log.is_provisional()) else { return Vec::new() };
        let count = async |store, name| {
            let allowance = Allowance { bytes: 100, is_raised: false, gives_way: false };
            let (horizon, query) = (log.horizon(PARTITION), Count { counter: counter(name) });
            let read = Read { partition: PARTITION, horizon, allowance, query };
            match network.call(rig.address_of(store), read).await {
                Ok(Ok(Measured::Within { reply: (count, _), .. })) => Some(count),
                _ => None,
            }
        };
        let both =
            STORES.map(async |it| Some([count(it, "current").await?, count(it, "rival").await?]));
        futures::future::join_all(both).await.into_iter().flatten().collect()
    }

    async fn says_history_is_lost(&self) -> bool {
        let audits = STORES.map(|it| self.0.client.network().call(self.0.address_of(it), Audit));
        let mut testimonies =
            futures::future::join_all(audits).await.into_iter().flatten().flatten();
        testimonies.any(|(_, it)| matches!(it, Testimony::Lost(_) | Testimony::Disputed))
    }

    /// Until so many stores answer, or with none, until the refusal has lasted.
    async fn watch(&self, case: &str, counts: [u64; 2], stores: usize) {
        let (deadline, mut refusals) = (Instant::now() + Duration::from_secs(90), 0);
        loop {
            let answers = self.answers().await;
            assert!(
                answers.iter().all(|it| *it == counts),
                "{case}: {answers:?} is not {counts:?}"
            );
            refusals += usize::from(stores == 0 && self.says_history_is_lost().await);
            if answers.len() >= stores.max(1) || refusals == REFUSALS {
                return;
            }
            assert!(Instant::now() < deadline, "{case}: {answers:?}, {:#?}", self.0.statuses());
            sleep(Duration::from_millis(20)).await;
        }
    }

    async fn play(&mut self, ages: &[Age], order: &[usize]) {
        let case = format!("{ages:?} in the order {order:?}");
        order.iter().for_each(|&node| self.start(NODES[node], ages[node]));
        let shown = [0, 1].map(|nth| ages.iter().map(|age| age.counts()[nth]).fold(0, u64::max));
        let whole = ages[1..].iter().filter(|age| age.counts() == shown).count();
        // An old disk may join a stale one, and one whole disk does not outvote the two.
        let needed = if ages.contains(&Stale) { 2 } else { 1 };
        let must_serve = ages[0].counts() == shown && whole >= needed;
        self.watch(&case, shown, if must_serve { 3 } else { 0 }).await;

        for &node in order.iter().filter(|node| ages[**node] != Current) {
            self.discard(NODES[node]);
            self.start(NODES[node], Current);
            self.0.until_it_has_asked(NODES[node]).await;
        }
        self.watch(&format!("after {case}"), Current.counts(), 3).await;
        NODES.iter().for_each(|node| self.discard(node));
    }
}

/// The stores have one of the twenty sets of ages, of which this plays every fourth.
async fn play_mixes(log: Age, quarter: usize) {
    let (_shared, mut shelf) = (PROCESS.read().await, Shelf::stocked().await);
    let rounds = std::env::var("HALYARD_ORDERS").map_or(1, |it| it.parse().unwrap());
    let orders = Vec::from_iter((0..NODES.len()).permutations(NODES.len()));
    let sets = [Current, Old, Stale, Rival].into_iter().combinations_with_replacement(3);
    for (number, mut stores) in sets.enumerate().skip(quarter).step_by(4) {
        for turn in (0..rounds).map(|round| round + number + 7 * log as usize) {
            stores.rotate_left(turn % 3);
            shelf.play(&[&[log], &stores[..]].concat(), &orders[turn % orders.len()]).await;
        }
    }
}

macro_rules! mixes {
    ($($name:ident: $log:ident,)*) => {$(
        mod $name {
            mixes!(@ $log, first: 0, second: 1, third: 2, fourth: 3);
        }
    )*};
    (@ $log:ident, $($part:ident: $quarter:literal),*) => {$(
        #[tokio::test]
        async fn $part() {
            super::play_mixes(super::$log, $quarter).await;
        }
    )*};
}

mixes! {
    everything_is_served_or_refused_under_the_current_log: Current,
    everything_is_served_or_refused_under_an_old_log: Old,
    everything_is_served_or_refused_under_a_rival_log: Rival,
}
