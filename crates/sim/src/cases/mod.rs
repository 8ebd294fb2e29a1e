//! `halyard sim time`: scripted cases that a steady schedule of writes cannot express.
//!
//! Each starts a server of its own, checks the answers that it times, and gives named figures.

mod ageing;
mod backlog;
mod beyond_memory;
mod bridge;
mod crowded_merge;
mod files;
mod huge_room;
mod many_servers;
mod mass_ban;
mod mixed_transactions;
mod neighbours;
mod newcomers;
mod nodes;
mod old_tokens;
mod outage;
mod overload;
mod pushers;
mod returning;
mod slow_readers;
mod stage;
mod watching;

use std::time::Duration;

use anyhow::Result;
use itertools::Itertools;
use serde::Serialize;

#[derive(Debug, clap::Args)]
pub struct Args {
    case: Case,
    /// Multiply the case's size by this
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = crate::cli::factor)]
    scale: f64,
    /// One CPU for each worker of crowded-merge
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    worker_cpus: Vec<usize>,
    /// A command to start the server under, such as `taskset -c 0-7`
    #[arg(last = true)]
    wrapper: Vec<String>,
}

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum Case {
    /// An account in 2,000 rooms syncs with a token that is 20,000 commits old
    OldTokens,
    /// A remote server sends 10,000 messages that it had held back
    Backlog,
    /// Local users join a remote room of 8,000 members
    HugeRoom,
    /// A room has 2,000 servers, of which half are dead or slow
    ManyServers,
    /// 100 devices stop reading a response that carries 20,000 joins
    SlowReaders,
    /// 20,000 messages of 8 KB are written and read while no file stays cached
    BeyondMemory,
    /// A server grows from one million messages to ten
    Ageing,
    /// Four times as many messages as a cluster carries are offered for 60 seconds
    Overload,
    /// One account or server keeps 100 costly requests under way
    Neighbours,
    /// A remote server sends 300 transactions with a message and three kinds of EDU
    MixedTransactions,
    /// Three users are banned from 300 encrypted rooms at once
    MassBan,
    /// 2,000 devices return with old tokens after a restart
    Returning,
    /// 2,000 users join a room whose history they may not see
    Newcomers,
    /// 2,000 users join a busy room, in which 500 members poll
    JoinFlood,
    /// Three of six stores die and a worker restarts, while 1,000 devices chat
    StoreOutage,
    /// One of five log nodes is dead and a second restarts, while 200 devices chat
    LogOutage,
    /// Ten messages a second are pushed to each of a room's 200 members
    Pushers,
    /// A bridge's 100,000 users write 20,000 messages a second, and it is sent each
    Bridge,
    /// 20,000 joins reach 3,000 polling devices on two workers, of which one may die
    CrowdedMerge,
}

impl Args {
    fn scaled(&self, usual: usize) -> usize {
        (usual as f64 * self.scale).ceil() as usize
    }

    /// For a size that stays the same while the case grows.
    fn shrunk(&self, usual: usize) -> usize {
        self.scaled(usual).min(usual)
    }
}

/// Names with their values, in the order of measuring. A name ends in its unit.
#[derive(Default, Serialize)]
pub struct Figures(pub Vec<(String, f64)>);

impl Figures {
    fn add(&mut self, name: impl Into<String>, value: f64) {
        self.0.push((name.into(), value));
    }

    /// Adds the figures of one part of a case.
    fn nest(&mut self, part: &str, Self(figures): Self) {
        figures.into_iter().for_each(|(name, value)| self.add(format!("{part}, {name}"), value));
    }

    fn time(&mut self, name: &str, took: Duration) {
        self.add(format!("{name}, ms"), took.as_secs_f64() * 1e3);
    }

    fn times(&mut self, name: &str, times: impl IntoIterator<Item = Duration>) {
        let times = times.into_iter().sorted().collect_vec();
        self.time(&format!("{name}, median"), times[times.len() / 2]);
        self.time(&format!("{name}, worst"), times[times.len() - 1]);
    }

    /// For many times, or perhaps none.
    fn spread(&mut self, name: &str, mut times: Vec<Duration>) {
        self.add(format!("{name}, count"), times.len() as f64);
        times.sort_unstable();
        if let Some(p99) = times.get(times.len() * 99 / 100) {
            self.time(&format!("{name}, p99"), *p99);
            self.times(name, times);
        }
    }

    fn mebibytes(&mut self, name: &str, bytes: u64) {
        self.add(format!("{name}, MiB"), bytes as f64 / f64::from(1 << 20));
    }
}

pub async fn run(args: &Args) -> Result<Figures> {
    match args.case {
        Case::OldTokens => old_tokens::run(args).await,
        Case::MassBan => mass_ban::run(args).await,
        Case::Returning => returning::run(args).await,
        Case::Newcomers => newcomers::hidden_history(args).await,
        Case::JoinFlood => newcomers::busy_room(args).await,
        Case::StoreOutage => outage::of_stores(args).await,
        Case::LogOutage => outage::of_the_log(args).await,
        Case::Bridge => bridge::run(args).await,
        Case::Pushers => pushers::run(args).await,
        Case::CrowdedMerge => crowded_merge::run(args).await,
        Case::Backlog => backlog::run(args).await,
        Case::HugeRoom => huge_room::run(args).await,
        Case::ManyServers => many_servers::run(args).await,
        Case::SlowReaders => slow_readers::run(args).await,
        Case::Overload => overload::run(args).await,
        Case::Neighbours => neighbours::run(args).await,
        Case::MixedTransactions => mixed_transactions::run(args).await,
        Case::Ageing => ageing::run(args).await,
        Case::BeyondMemory => beyond_memory::run(args).await,
    }
}
