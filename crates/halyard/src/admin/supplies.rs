//! What a cluster can run out of while all its nodes are up: disk space, a store for media, and a recent backup.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use halyard_archive::ReadCondition;
use halyard_model::now_ms;
use halyard_protocol::{
    accounts::Space,
    operating::{NoteBackup, ReadLastBackup},
};
use halyard_replica::GroupId;
use halyard_wire::{Message, Network};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::remote::{Remote, Survey};
use crate::monitor::Vitals;

/// The row of the last backup may be on a partition that is down or full.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct ReadSupplies;

impl Message for ReadSupplies {
    const NAME: &'static str = "node.ReadSupplies";
    type Reply = Supplies;
}

#[derive(Serialize, Deserialize)]
pub struct Supplies {
    /// `None` on a node that keeps no data.
    pub disk: Option<Space>,
    is_media_failing: bool,
}

pub fn serve(network: &Network, vitals: Vitals) {
    network.on(move |ReadSupplies| {
        let disk = vitals.host.as_ref().map(|host| host.disk());
        let disk = disk.map(|it| Space { spare: it.spare_bytes(), taken: it.taken_bytes() });
        let media = vitals.media.get().copied();
        async move {
            let is_media_failing = match media {
                Some(media) => media.is_failing().await,
                None => false,
            };
            Supplies { disk, is_media_failing }
        }
    });
}

/// By name, for each node that says.
pub async fn of_nodes(remote: &Remote, survey: &Survey) -> BTreeMap<String, Supplies> {
    let calls = survey.answering().map(|(name, _)| async move {
        Some((name.to_owned(), remote.call(survey.address(name), ReadSupplies).await.ok()?))
    });
    join_all(Vec::from_iter(calls)).await.into_iter().flatten().collect()
}

pub fn problem(nodes: &BTreeMap<String, Supplies>) -> Option<String> {
    let failing =
        nodes.iter().filter(|(_, it)| it.is_media_failing).map(|(name, _)| name).join(", ");
    let text = format!("the bucket or folder for media fails on {failing}, whose log says why");
    (!failing.is_empty()).then_some(text)
}

pub async fn note_backup(remote: &Remote, as_of_ms: u64) {
    let note = async {
        let cluster = remote.visit().await?;
        cluster.write(NoteBackup(as_of_ms)).await?;
        anyhow::Ok(())
    };
    if !matches!(timeout(5 * PATIENCE, note).await, Ok(Ok(()))) {
        eprintln!("The cluster has not taken note of this backup, so its status will not show it.");
    }
}

/// One sentence.
pub async fn last_backup(remote: &Remote, survey: &Survey) -> String {
    if let Some(leader) = survey.leader(GroupId::LOG)
        && let Ok(Some(condition)) = remote.call(survey.address(leader), ReadCondition).await
        && let Some(lag) = condition.lag()
    {
        return format!("The archive holds everything up to {} ago.", age(lag.as_millis() as u64));
    }
    let read = async {
        survey.leader(GroupId::LOG)?;
        halyard_moderation::read(&remote.visit().await.ok()?, ReadLastBackup).await.ok()
    };
    match timeout(PATIENCE, read).await.ok().flatten() {
        Some(Some(ms)) => {
            format!("The last backup was made {} ago.", age(now_ms().saturating_sub(ms)))
        }
        Some(None) => "The cluster knows of no backup.".into(),
        None => "The time of the last backup cannot be read just now.".into(),
    }
}

/// In the largest unit of which it has two.
pub fn age(ms: u64) -> String {
    let units = [(86_400_000, "days"), (3_600_000, "hours"), (60_000, "minutes")];
    let (unit_ms, name) = units.into_iter().find(|it| ms >= 2 * it.0).unwrap_or((1000, "s"));
    format!("{} {name}", ms / unit_ms)
}
