//! Says why something stays that a clock makes due. What is deleted goes by measured time.

use std::time::Duration;

use futures::future::join_all;
use halyard_archive::ReadExpiryLag;
use halyard_model::now_ms;
use halyard_protocol::purging::ReadCountedTime;
use halyard_replica::GroupId;
use ruma::owned_room_id;
use tokio::time::timeout;

use super::remote::{Remote, Survey};
use crate::clocks::{FAR_MS, WhatTime};

const HOUR_MS: u64 = 3_600_000;
/// Time is noted hourly, and a restart loses what was not.
const USUAL_LAG_HOURS: u64 = 3;
const PATIENCE: Duration = Duration::from_secs(2);

pub async fn pending(remote: &Remote, survey: &Survey) -> Vec<String> {
    let (clocks, purges, archive) = tokio::join!(
        clocks(remote, survey),
        timeout(PATIENCE, lag_of_purges_ms(remote, survey)),
        lag_of_archive_ms(remote, survey)
    );
    let lags = [("Retention", purges.ok().flatten()), ("The archive's expiry", archive)];
    let waits = lags.into_iter().filter_map(|(what, lag_ms)| {
        let hours = Some(lag_ms? / HOUR_MS).filter(|it| *it >= USUAL_LAG_HOURS)?;
        Some(format!(
            "{what} is up to {hours} hours behind the clock, because it counts only the time that \
             the cluster has run. The cluster was stopped for that long, or a clock is or was \
             wrong."
        ))
    });
    clocks.into_iter().chain(waits).collect()
}

async fn clocks(remote: &Remote, survey: &Survey) -> Vec<String> {
    let asked = survey.answering().map(async |(name, _)| {
        let (theirs, ours) = (remote.call(survey.address(name), WhatTime).await.ok()?, now_ms());
        let hours = (theirs.abs_diff(ours) + HOUR_MS / 2) / HOUR_MS;
        let side = if theirs > ours { "ahead of" } else { "behind" };
        (theirs.abs_diff(ours) > FAR_MS)
            .then(|| format!("The clock of {name} is {hours} hours {side} this machine's."))
    });
    join_all(asked).await.into_iter().flatten().collect()
}

async fn lag_of_purges_ms(remote: &Remote, survey: &Survey) -> Option<u64> {
    let policy = remote.config.retention?.policy();
    let over_ms = policy.max_ms.or(policy.default_ms).unwrap_or(policy.min_ms);
    // The room only names a partition, and all are asked.
    let query = ReadCountedTime { room: owned_room_id!("!any:room"), over_ms };
    let counted = remote.visit().await.ok()?.read_all(&survey.frontier, query).await.ok()?;
    Some(now_ms().saturating_sub(counted.into_iter().flatten().min()?))
}

async fn lag_of_archive_ms(remote: &Remote, survey: &Survey) -> Option<u64> {
    let leader = survey.address(survey.leader(GroupId::LOG)?);
    remote.call(leader, ReadExpiryLag).await.ok()?.as_millis().try_into().ok()
}
