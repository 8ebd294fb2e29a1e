//! The operator's way past the recovery wait, and past lost history.
//!
//! The log is sealed, the waiting groups go on with the nodes that answer, and the log is renewed
//! in a new epoch from what the partitions then hold. The seal is durable, so if this is cut short
//! the cluster refuses requests until it has been run again.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use halyard_log::recovery::{Renew, Suspend};
use halyard_model::{Epoch, Role};
use halyard_replica::{GroupId, Phase};
use itertools::Itertools;
use tokio::time::{Instant, sleep};

use super::{
    calls::{Force, TakeStock},
    lost,
    remote::{Remote, Survey},
};

const PATIENCE: Duration = Duration::from_secs(120);
/// A leader that has just lost its majority has noticed by then.
const STEP_DOWN_TIME: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub async fn run(remote: &Remote, is_accepted: bool) -> Result<()> {
    let mut survey = remote.survey().await?;
    let mut lost = lost::history(remote, &survey).await;
    // Only a partition's leader can tell of a loss, and it may just be changing.
    let seems_well = lost.is_empty() && stuck_groups(&survey).is_empty() && !survey.is_sealed;
    let is_in_doubt =
        |group| awaited(&survey, group).next().is_some() && survey.leader(group).is_some();
    if seems_well || survey.groups().any(|(group, ..)| is_in_doubt(group)) {
        sleep(STEP_DOWN_TIME).await;
        survey = remote.survey().await?;
        lost = lost::history(remote, &survey).await;
    }
    let stuck = stuck_groups(&survey);
    ensure!(
        !stuck.is_empty() || !lost.is_empty() || survey.is_sealed,
        "no group is waiting; there is nothing to force"
    );
    ensure_majorities(&survey)?;
    ensure_same_partitions(remote, &survey)?;
    ensure!(
        is_accepted || lost.is_empty(),
        "history is lost: {}.\n\
         If the newer disks still exist, start the nodes with those instead: it loses nothing.\n\
         Forcing keeps what the stores hold now, and gives up the rest. A new epoch starts, and \
         every client is reset.\n\
         To go ahead, add --accept-lost-writes.",
        lost.join("; ")
    );
    if !is_accepted && !stuck.is_empty() {
        let awaited = stuck.iter().flat_map(|group| awaited(&survey, *group)).sorted().dedup();
        bail!(
            "these groups wait for {}: {}.\n\
             If that can be started with its data, do so instead: it loses nothing.\n\
             Forcing trusts the disks that remain. If one of them is an old copy, writes that were \
             acknowledged are lost. Either way a new epoch starts, and every client is reset.\n\
             To go ahead, add --accept-lost-writes.",
            awaited.format(" and "),
            stuck.iter().format(", ")
        );
    }
    ensure!(is_accepted, "a forced recovery was cut short. To finish it, add --accept-lost-writes");

    let ended = persist(async || seal(remote).await).await.context("cannot seal the log")?;
    persist(async || renew(remote, ended).await)
        .await
        .context("the log stays sealed until this is run again, or a backup is restored")?;
    println!("The cluster is in a new epoch. Replace the lost nodes before restarting any other.");
    Ok(())
}

/// Repeats `attempt` while elections and catching up take their time.
async fn persist<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
            outcome => return outcome,
        }
    }
}

fn awaited(survey: &Survey, group: GroupId) -> impl Iterator<Item = &String> {
    survey.replicas(group).flat_map(|(_, replica)| match &replica.phase {
        Phase::Waiting(nodes) => &nodes[..],
        _ => &[],
    })
}

fn stuck_groups(survey: &Survey) -> Vec<GroupId> {
    let is_stuck = |group: &GroupId| {
        survey.leader(*group).is_none() && awaited(survey, *group).next().is_some()
    };
    survey.groups().map(|(group, ..)| group).filter(is_stuck).collect()
}

/// A group without a majority would keep the log sealed, and so stop all the others too. A store
/// that still waits for the log has not opened its replicas, so those are taken on trust at first.
fn ensure_majorities(survey: &Survey) -> Result<()> {
    for (group, _, placement) in survey.groups() {
        let is_empty = |node| survey.replicas(group).any(|it| it.0 == node && it.1.last_index == 0);
        let remaining = survey.answering().filter(|(node, _)| {
            placement.holders().any(|holder| holder == node) && !is_empty(*node)
        });
        ensure!(
            survey.leader(group).is_some() || remaining.count() > placement.replicas.len() / 2,
            "most copies of {group} ({}) are silent or empty, and forcing cannot make up a \
             majority. Start them with their data, or restore a backup",
            placement.replicas.join(", ")
        );
    }
    Ok(())
}

/// A log that replaces a lost one has only the configuration to tell it how owners were hashed.
fn ensure_same_partitions(remote: &Remote, survey: &Survey) -> Result<()> {
    let (held, configured) = (lost::orphans(survey), remote.config.cluster.partitions.get());
    ensure!(
        held.is_empty() || held.iter().copied().eq((0..configured.into()).map(GroupId)),
        "the stores that answer hold {} partitions, and the configuration says {configured}. \
         Start every store, list each in the plan, and set `partitions` as it was",
        held.len()
    );
    Ok(())
}

async fn force(remote: &Remote, survey: &Survey, group: GroupId) -> Result<()> {
    let nodes = survey.replicas(group).map(|(node, _)| survey.address(node));
    try_join_all(nodes.map(|address| remote.call(address, Force(group)))).await.map(drop)
}

/// Returns the epoch that has ended.
async fn seal(remote: &Remote) -> Result<Epoch> {
    let survey = remote.survey().await?;
    if survey.is_sealed {
        return Ok(survey.frontier.epoch);
    }
    // Before the log is forced, so that no leader serves from what may be a shortened log.
    let log_nodes = survey.replicas(GroupId::LOG).map(|(node, _)| survey.address(node));
    try_join_all(log_nodes.map(|address| remote.call(address, Suspend))).await?;
    if stuck_groups(&survey).contains(&GroupId::LOG) {
        force(remote, &survey, GroupId::LOG).await?;
    }
    bail!("the log has no leader")
}

async fn renew(remote: &Remote, ended: Epoch) -> Result<()> {
    let survey = &remote.survey().await?;
    let leader = |group| {
        let leader = survey.leader(group).with_context(|| format!("{group} has no leader"))?;
        anyhow::Ok(survey.address(leader))
    };
    let log = leader(GroupId::LOG)?;
    // The reply to an earlier attempt may have been lost.
    if !survey.is_sealed && survey.frontier.epoch != ended {
        return Ok(());
    }
    ensure_majorities(survey)?;
    try_join_all(stuck_groups(survey).into_iter().map(|group| force(remote, survey, group)))
        .await?;

    let partitions = survey.groups().filter(|(_, role, _)| *role == Role::Store);
    let leaders = partitions.map(|(group, ..)| Ok((group, leader(group)?)));
    let stocks = leaders.collect::<Result<Vec<_>>>()?.into_iter().map(async |(group, address)| {
        let stock = remote.call(address, TakeStock(group)).await?;
        stock.with_context(|| format!("{group} changed its leader"))
    });
    let stocks = join_all(stocks).await.into_iter().try_collect()?;
    let renewed = remote.call(log, Renew(stocks)).await?;
    renewed.ok().context("the log changed its leader")
}
