//! Breaks a cluster under load, records what clients see, and judges the record.
//!
//! Written from the promises and the documentation, without reading the server's code. It borrows
//! the simulator's devices and remote servers to speak Matrix, but none of its checks.
//!
//! | Module | Job |
//! |---|---|
//! | `schedule` | A seed's cluster and faults |
//! | `rig` | Runs that cluster on this machine, and does those things to it |
//! | `drill` | The runbook's procedures, on that cluster |
//! | `staggered` | The same and worse, one node at a time |
//! | `splitting` | Splits of partitions, with faults in the middle |
//! | `archiving` | A restore from the archive |
//! | `gateway` | Takes the pushes of a drill |
//! | `workload` | Writers, forks and readers |
//! | `record` | What they sent and got |
//! | `judge` | Whether that keeps the promises |

mod archiving;
mod drill;
mod gateway;
pub mod judge;
mod one_dead;
pub mod record;
mod rig;
pub mod schedule;
mod splitting;
mod staggered;
mod workload;

use std::{fs, time::Duration};

use anyhow::{Context, Result};
use gateway::Gateway;
use halyard_sim::{Homeserver, Remotes};
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use record::{Micros, Outage, Record, Severity, Span};
use rig::Rig;
pub use rig::Setup;
use schedule::{Episode, Ordeal, Schedule};
use tokio::time::sleep;
pub use workload::{Admin, Workload};

pub const SERVER_NAME: &str = "halyard.test";
/// The first forks rooms. The second keeps going offline.
pub const REMOTE_NAMES: [&str; 2] = ["remote.test", "flaky.test"];

/// The load runs undisturbed for this long before, between and after faults.
pub const CALM: Duration = Duration::from_secs(2);
/// How far a copy of a disk falls behind before it is put back.
const COPY_AGES: Duration = Duration::from_secs(3);
/// Over the 4,096 users from which a worker puts their next requests off.
const CROWD: usize = 5000;

/// Plays a schedule. The nodes' logs and `record.json` are left in the setup's directory.
pub async fn play(schedule: &Schedule, setup: &Setup) -> Result<Record> {
    let remotes = Remotes::start(&REMOTE_NAMES).await?;
    let gateway = Gateway::start().await?;
    let rig = Rig::start(schedule, setup, &remotes, &gateway).await?;
    let homeserver = Homeserver::new(SERVER_NAME, &rig.client_urls())?;
    let admin = Admin::new(rig.admin_urls(), rig.admin_password().await?)?;
    let mut workload = match schedule.has_side_load {
        true => Workload::start_side(&homeserver, admin, &remotes, schedule.seed, &rig).await?,
        false => Workload::start(&homeserver, admin, &remotes, schedule.seed, 1).await?,
    };
    if schedule.episodes.is_empty() || schedule.ordeal == Ordeal::Split {
        workload.add_pushes(&homeserver, gateway).await?;
    }
    let rng = Xoshiro256PlusPlus::seed_from_u64(schedule.seed);
    let (outages, ordeal) = (Vec::new(), schedule.ordeal);
    let mut session = Session { rig, homeserver, workload, outages, ordeal, rng };
    let breakdown = session.follow(schedule).await.err().map(|error| format!("{error:#}"));
    let mut record = session.workload.finish().await;
    record.outages = session.outages;
    record.breakdowns.extend(breakdown.into_iter().chain(session.rig.stop().await?));
    fs::write(setup.dir.join("record.json"), serde_json::to_vec(&record)?)?;
    Ok(record)
}

/// A cluster under load, and what has been done to it.
struct Session {
    rig: Rig,
    homeserver: Homeserver,
    workload: Workload,
    outages: Vec<Outage>,
    ordeal: Ordeal,
    rng: Xoshiro256PlusPlus,
}

impl Session {
    async fn follow(&mut self, schedule: &Schedule) -> Result<()> {
        if self.ordeal == Ordeal::Crowd {
            self.workload.add_crowd(CROWD).await?;
        }
        if self.ordeal == Ordeal::Zones {
            self.rig.until_any_zone_can_be_lost().await?;
        }
        sleep(CALM).await;
        if self.ordeal == Ordeal::Flicker {
            self.workload.churn();
        }
        if self.ordeal == Ordeal::Split {
            return self.split_during(&schedule.episodes).await;
        }
        if self.ordeal == Ordeal::Archive {
            return self.restore_archive_after(&schedule.episodes).await;
        }
        for episode in &schedule.episodes {
            self.suffer(episode).await?;
        }
        if schedule.episodes.is_empty() || self.ordeal == Ordeal::Balanced {
            self.drill(schedule.seed as usize).await?;
            sleep(CALM).await;
        }
        Ok(())
    }

    async fn suffer(&mut self, episode: &Episode) -> Result<()> {
        self.prepare(episode).await?;
        self.endure(episode).await
    }

    async fn prepare(&mut self, episode: &Episode) -> Result<()> {
        let start = self.workload.now();
        if let Some(name) = self.rig.prepare(episode).await? {
            self.note(name, Severity::Single, start);
            sleep(COPY_AGES).await;
        }
        Ok(())
    }

    async fn endure(&mut self, episode: &Episode) -> Result<()> {
        let start = self.workload.now();
        let name = self.rig.inflict(episode).await?;
        sleep(episode.lasts).await;
        self.rig.repair().await?;
        let recovered = self.rig.until_healthy().await.context(name.clone());
        sleep(CALM).await;
        self.note(name, episode.severity(self.ordeal == Ordeal::Balanced), start);
        recovered
    }

    /// Records an outage that ends now.
    fn note(&mut self, name: String, severity: Severity, start: Micros) -> Span {
        let span = Span { start, end: self.workload.now() };
        let least = if self.ordeal == Ordeal::Meddled { Severity::Beyond } else { severity };
        let severity = severity.max(least);
        self.outages.push(Outage { name, severity, span });
        span
    }
}
