//! An admin who keeps purging a room up to the present, and first notes what is about to go.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use halyard_sim::{Device, Method, escape};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::{
    record::{NEVER, Purge, Span},
    workload::{PATIENCE, caller::Caller, history, readers::label, writers::say},
};

/// Timestamps are whole milliseconds, so no event that the judge relies on is dated near the limit.
const MARGIN: Duration = Duration::from_millis(10);

pub async fn run(mut admin: Caller, member: Device, room: String) {
    let mut speaker = admin.another();
    speaker.device = member;
    while admin.pause(3000).await {
        if let Err(error) = purge(&mut admin, &mut speaker, &room).await {
            admin.run.break_down(format!("purging {room}: {error:#}"));
        }
    }
}

async fn purge(admin: &mut Caller, member: &mut Caller, room: &str) -> Result<()> {
    let (run, up_to) = (admin.run.clone(), admin.run.now());
    sleep(MARGIN).await;
    let limit = u64::try_from(SystemTime::UNIX_EPOCH.elapsed()?.as_millis())?;
    sleep(MARGIN).await;
    // A purge stops at the first event that is too new, so at this one at the latest.
    let stop = say(member, room).await;
    let stop = run.record().messages[stop].label.clone();
    let events = history(&member.device, room).await?;
    let doomed = events.iter().filter_map(label).take_while(|it| *it != stop).collect();
    let start = run.now();
    let outcome = purge_up_to(admin, room, limit).await;
    let span = Span { start, end: if outcome.is_ok() { run.now() } else { NEVER } };
    run.record().purges.push(Purge { room: room.into(), up_to, doomed, span });
    outcome
}

async fn purge_up_to(admin: &mut Caller, room: &str, limit: u64) -> Result<()> {
    let order = json!({"purge_up_to_ts": limit, "delete_local_events": true});
    let path = format!("/_synapse/admin/v1/purge_history/{}", escape(room));
    let begun = admin.write(Method::POST, &path, &order).await.replies.pop().context("refused")?;
    let id = escape(begun.body["purge_id"].as_str().context("no id")?);
    let (path, began) = (format!("/_synapse/admin/v1/purge_history_status/{id}"), Instant::now());
    while admin.device.get(&path).await?["status"] != "complete" {
        ensure!(began.elapsed() < PATIENCE, "it never ends");
        sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}
