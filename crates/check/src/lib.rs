//! Breaks a cluster under load, records what clients see, and judges the record.
//!
//! Written from the promises and the documentation, without reading the server's code. It borrows
//! the simulator's devices and remote servers to speak Matrix, but none of its checks.
//!
//! | Module | Job |
//! |---|---|
//! | `schedule` | A seed's cluster and faults |
//! | `rig` | Runs that cluster on this machine, and does those things to it |
//! | `workload` | Writers, forks and readers |
//! | `record` | What they sent and got |
//! | `judge` | Whether that keeps the promises |

pub mod judge;
pub mod record;
mod rig;
pub mod schedule;
mod workload;

use std::{fs, time::Duration};

use anyhow::Result;
use halyard_sim::{Homeserver, Remotes};
use record::{Outage, Record, Severity, Span};
use rig::Rig;
pub use rig::Setup;
use schedule::Schedule;
use tokio::time::sleep;
pub use workload::Workload;

pub const SERVER_NAME: &str = "halyard.test";
pub const REMOTE_NAME: &str = "remote.test";

/// The load runs undisturbed for this long before, between and after faults.
const CALM: Duration = Duration::from_secs(2);

/// Plays a schedule. The nodes' logs and `record.json` are left in the setup's directory.
pub async fn play(schedule: &Schedule, setup: &Setup) -> Result<Record> {
    let remotes = Remotes::start(&[REMOTE_NAME]).await?;
    let mut rig = Rig::start(schedule, setup, &remotes.servers()[0].url()).await?;
    let homeserver = Homeserver::new(SERVER_NAME, &rig.client_urls())?;
    let workload = Workload::start(&homeserver, &remotes, schedule.seed, 1).await?;
    let (mut outages, mut breakdowns) = (Vec::new(), Vec::new());
    sleep(CALM).await;
    for episode in &schedule.episodes {
        let start = workload.now();
        if let Some(name) = rig.prepare(episode).await? {
            let span = Span { start, end: workload.now() };
            outages.push(Outage { name, severity: Severity::Single, span });
        }
        let start = workload.now();
        let name = rig.inflict(episode).await?;
        sleep(episode.lasts).await;
        rig.repair().await?;
        breakdowns.extend(rig.until_healthy().await.err().map(|error| format!("{name}: {error}")));
        sleep(CALM).await;
        let span = Span { start, end: workload.now() };
        outages.push(Outage { name, severity: episode.severity(), span });
        if !breakdowns.is_empty() {
            break;
        }
    }
    let mut record = workload.finish().await;
    record.outages = outages;
    record.breakdowns.extend(breakdowns.into_iter().chain(rig.stop().await?));
    fs::write(setup.dir.join("record.json"), serde_json::to_vec(&record)?)?;
    Ok(record)
}
