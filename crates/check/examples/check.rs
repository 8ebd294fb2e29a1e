//! Runs the fault check outside `cargo test`, where it also judges the time bounds.

use std::{fs, net::SocketAddr, path::PathBuf, process::ExitCode, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use halyard_check::{
    Admin, CALM, REMOTE_NAMES, SERVER_NAME, Setup, Workload,
    judge::judge,
    play,
    record::{Outage, Record, Severity, Span},
    schedule::{Ordeal, Schedule},
};
use halyard_sim::{Homeserver, Remotes};
use tokio::{
    signal::ctrl_c,
    time::{sleep, timeout},
};

#[derive(Parser)]
enum Command {
    /// Print the faults that seeds stand for
    Show { seeds: Vec<u64> },
    /// Play seeded schedules on this machine, one after another
    Seeds {
        seeds: Vec<u64>,
        /// The server's executable
        #[arg(long)]
        halyard: PathBuf,
        /// An older build, to upgrade from
        #[arg(long)]
        previous: Option<PathBuf>,
        /// Gets a folder for each seed. Of a seed that passes, only the verdict is kept
        #[arg(long)]
        out: PathBuf,
        /// The path of libfaketimeMT.so.1, for seeds with clock jumps
        #[arg(long)]
        faketime: Option<PathBuf>,
        /// Keep the folders of seeds that pass too
        #[arg(long)]
        keep: bool,
        /// What happens to each seed's cluster
        #[arg(long, value_enum, default_value_t = Ordeal::Faults)]
        ordeal: Ordeal,
        /// Give each cluster 18 relays, so that they form a tree
        #[arg(long)]
        tree: bool,
        /// Play the side load: bridges, /v4/sync, purges, delayed events and sign-on
        #[arg(long)]
        side: bool,
    },
    /// Load a running cluster named halyard.test while something else breaks it, and save the record
    Record {
        /// Each worker's URL
        #[arg(required = true)]
        urls: Vec<String>,
        /// Where to serve as remote.test and flaky.test, which the cluster must have as peers
        #[arg(long, required = true, num_args = 2)]
        remotes: Vec<SocketAddr>,
        /// The URLs of some admin listeners, for importing accounts
        #[arg(long, required = true, num_args = 1..)]
        admin: Vec<String>,
        /// What `halyard admin page` prints
        #[arg(long, env = "HALYARD_ADMIN_PASSWORD", hide_env_values = true)]
        admin_password: String,
        /// Ctrl-C ends the load sooner
        #[arg(long)]
        seconds: u64,
        /// A shell command that makes a backup after the load. Then the load goes on once more,
        /// when something else has stopped the cluster and restored that backup
        #[arg(long)]
        backup: Option<String>,
        /// Multiplies the 80 messages a second
        #[arg(long, default_value_t = 1)]
        pace: usize,
        /// Add this many polling devices in one room
        #[arg(long)]
        crowd: Option<usize>,
        #[arg(long)]
        out: PathBuf,
    },
    /// Judge a saved record
    Judge {
        record: PathBuf,
        /// Faults done from outside, in order, as [[name, severity, from, to], ...] in Unix milliseconds
        #[arg(long)]
        outages: Option<PathBuf>,
    },
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    let mut passed = true;
    match Command::parse() {
        Command::Show { seeds } => {
            seeds.into_iter().for_each(|seed| println!("{:?}", Schedule::new(Ordeal::Faults, seed)))
        }
        Command::Seeds { seeds, halyard, previous, out, faketime, keep, ordeal, tree, side } => {
            for seed in seeds {
                let dir = std::path::absolute(out.join(seed.to_string()))?;
                let setup = Setup {
                    executable: halyard.canonicalize()?,
                    dir,
                    faketime: faketime.clone(),
                    previous: previous.as_deref().map(fs::canonicalize).transpose()?,
                };
                let mut schedule = Schedule::new(ordeal, seed);
                if side {
                    schedule = schedule.with_side_load();
                }
                if tree {
                    schedule.grow_tree();
                }
                passed &= play_seed(&schedule, &setup, keep)
                    .await
                    .with_context(|| format!("seed {seed}"))?;
            }
        }
        Command::Record {
            urls,
            remotes: addresses,
            admin,
            admin_password,
            seconds,
            backup,
            pace,
            crowd,
            out,
        } => {
            let mut remotes = Remotes::default();
            for (name, address) in REMOTE_NAMES.into_iter().zip(addresses) {
                remotes.add(name, address).await?;
            }
            let server = Homeserver::new(SERVER_NAME, &urls)?;
            let admin = Admin::new(admin, admin_password)?;
            let mut workload =
                Workload::start(&server, admin, &remotes, rand::random::<u32>().into(), pace)
                    .await?;
            if let Some(size) = crowd {
                workload.add_crowd(size).await?;
            }
            println!("the load is running");
            timeout(Duration::from_secs(seconds), ctrl_c()).await.unwrap_or(Ok(()))?;
            let outages = match backup {
                Some(command) => go_through_restore(&mut workload, &server, &command).await?,
                None => Vec::new(),
            };
            fs::write(out, serde_json::to_vec(&Record { outages, ..workload.finish().await })?)?;
        }
        Command::Judge { record, outages } => {
            let mut record: Record = serde_json::from_slice(&fs::read(record)?)?;
            if let Some(path) = outages {
                let listed: Vec<(String, Severity, u64, u64)> =
                    serde_json::from_slice(&fs::read(path)?)?;
                let at = |unix_ms: u64| unix_ms.saturating_sub(record.began_unix_ms) * 1000;
                record.outages.extend(listed.into_iter().map(|(name, severity, from, to)| {
                    Outage { name, severity, span: Span { start: at(from), end: at(to) } }
                }));
            }
            let verdict = judge(&record);
            println!("{verdict}");
            passed = verdict.violations.is_empty();
        }
    }
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn go_through_restore(
    workload: &mut Workload,
    server: &Homeserver,
    backup: &str,
) -> Result<Vec<Outage>> {
    let start = workload.now();
    let status = tokio::process::Command::new("sh").args(["-c", backup]).status().await?;
    ensure!(status.success(), "the backup failed");
    let backup = Span { start, end: workload.now() };
    sleep(CALM).await;
    workload.suspend(backup, true).await;
    println!("the load waits for a restore");
    let start = workload.now();
    for awaited in [false, true] {
        while server.is_healthy().await != awaited {
            sleep(Duration::from_millis(100)).await;
        }
    }
    // The first worker is back, and the others may be later.
    sleep(CALM).await;
    let restore = Span { start, end: workload.now() };
    workload.resume();
    sleep(3 * CALM).await;
    let outages = [("Back up", Severity::Single, backup), ("Restore", Severity::NewEpoch, restore)];
    Ok(outages.map(|(name, severity, span)| Outage { name: name.into(), severity, span }).into())
}

async fn play_seed(schedule: &Schedule, setup: &Setup, keep: bool) -> Result<bool> {
    ensure!(!setup.dir.exists(), "{:?} is left from an earlier run", setup.dir);
    let verdict = judge(&play(schedule, setup).await?);
    let passed = verdict.violations.is_empty();
    println!("seed {} {}: {verdict}", schedule.seed, if passed { "passed" } else { "FAILED" });
    fs::write(setup.dir.with_extension("json"), serde_json::to_vec(&verdict)?)?;
    if passed && !keep {
        fs::remove_dir_all(&setup.dir)?;
    }
    Ok(passed)
}
