//! Puts a giver's motions to the [arbiters](crate::recovery::arbiters) of its pledges.

use futures::future::join_all;

use crate::{
    recovery::{
        Reports,
        arbiters::{Motion, Rider},
        pledges::Custody,
    },
    replica::Replica,
    survey::Survey,
    types::Member,
};

async fn votes(replica: &Replica, rider: &Rider, motion: Motion) -> Vec<bool> {
    let (survey, me) = (Survey::by(replica), replica.storage.id);
    let calls = rider.arbiters.iter().map(|node| survey.arbitrate(node, me, rider.serial, motion));
    join_all(Vec::from_iter(calls)).await
}

async fn carries(replica: &Replica, rider: &Rider, motion: Motion) -> bool {
    motion.is_carried(&votes(replica, rider, motion).await)
}

/// For a new pledge, unless no arbiter answers.
pub async fn file(replica: &Replica) -> Option<Rider> {
    let arbiters = replica.arbiters.lock().clone();
    let mut rider = Rider { serial: rand::random(), arbiters, is_spare: false };
    let mut votes = votes(replica, &rider, Motion::File).await.into_iter();
    rider.arbiters.retain(|_| votes.next() == Some(true));
    Some(rider).filter(|rider| !rider.arbiters.is_empty())
}

/// Whether the last pledge depends on an arbiter that is silent or has restarted, or on all at once.
pub async fn is_lapsing(replica: &Replica) -> bool {
    let Some(rider) = replica.riders.lock().last().cloned().flatten() else { return false };
    rider.is_spare || votes(replica, &rider, Motion::Uphold).await.contains(&false)
}

/// Whether no pledge that the keeper may have counts any more.
pub async fn void(replica: &Replica) -> bool {
    let riders: Option<Vec<_>> = replica.riders.lock().iter().cloned().collect();
    let Some(riders) = riders else { return false };
    let motions = riders.iter().map(|rider| carries(replica, rider, Motion::Void));
    !join_all(Vec::from_iter(motions)).await.contains(&false)
}

/// Leaves a pledge with a rider in its keeper's report only if the asker needs it, and may start on it.
pub async fn settle(replica: &Replica, keeper: &Member, reports: &mut Reports) {
    let kept = reports.get(&keeper.name).and_then(|it| it.pledge.zip(it.rider.clone()));
    let Some((pledge, rider)) = kept else { return };
    if !reports.values().any(|it| it.id == Some(pledge.bond.shunned) && !it.is_rival()) {
        if carries(replica, &rider, Motion::to_start_on(rider.is_spare)).await {
            return;
        }
    } else if withdraw(replica, keeper).await != Some(true) {
        reports.remove(&keeper.name);
    }
    reports.entry(keeper.name.clone()).and_modify(|report| report.pledge = None);
}

async fn withdraw(replica: &Replica, keeper: &Member) -> Option<bool> {
    let (survey, me) = (Survey::by(replica), replica.storage.id);
    let (_, Custody { ticket, .. }) = survey.recall(keeper, me).await??;
    survey.deposit(keeper, me, Custody { ticket, ..Custody::default() }).await?;
    Some(survey.recall(keeper, me).await??.1.pledge.is_none())
}
