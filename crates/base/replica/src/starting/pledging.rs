//! Asks a running replica's peers, and does what [`Bond::next`] says.

use std::{collections::BTreeMap, convert::Infallible, io, time::Duration};

use futures::future::join_all;
use halyard_model::Added;
use tokio::time::{Instant, sleep};

use super::arbitration;
use crate::{
    recovery::{
        Report, State,
        arbiters::Rider,
        pledges::{Bond, Custody, Errand, Pledge, Round, two_peers},
    },
    replica::Replica,
    survey::Survey,
    types::{Member, ReplicaId, machine_of},
};

/// Longer than most faults of a network, because a pledge has its price.
const SILENCE: Duration = Duration::from_secs(15);
/// For a pledge that has no such price. This is two rounds.
const SHORT_SILENCE: Duration = Duration::from_millis(1500);
const TICKS_BETWEEN_ROUNDS: u32 = 10;
/// The shunned peer may be the leader, or needed for a quorum as soon as it is back.
const INTERVAL_WHILE_BOUND: Duration = Duration::from_millis(50);

pub async fn pledge_while_a_peer_is_silent(replica: &Replica) -> io::Result<Infallible> {
    if !replica.pledges() {
        return std::future::pending().await;
    }
    let mut heard_both = Instant::now();
    loop {
        let (answers, errand) =
            round(replica, replica.report()?, heard_both.elapsed(), false).await?;
        if answers == 2 {
            heard_both = Instant::now();
        }
        if !matches!(errand, Errand::Withdraw { .. }) {
            let is_bound = replica.bond.lock().is_some();
            match is_bound {
                true => sleep(INTERVAL_WHILE_BOUND).await,
                false => replica.pulse.ticks(TICKS_BETWEEN_ROUNDS).await,
            }
        }
    }
}

/// For a replica that was ready, and whose Raft has stopped.
pub async fn pledge_at_the_end(replica: &Replica) -> io::Result<()> {
    let own = Report { state: State::Ready, ..replica.report()? };
    round(replica, own, Duration::MAX, true).await.map(drop)
}

/// Returns how many peers answered.
async fn round(
    replica: &Replica,
    own: Report,
    silence: Duration,
    is_stopping: bool,
) -> io::Result<(usize, Errand)> {
    let (survey, me) = (&Survey::new(&replica.network, replica.group), replica.storage.id);
    let before = *replica.bond.lock();
    let node = |id| {
        let keeper =
            replica.keeper.lock().clone().filter(|_| before.is_some_and(|it| it.keeper == id));
        let node = keeper.or_else(|| own.history.as_ref()?.membership.get_node(&id).cloned())?;
        Some(replica.members.borrow().locate(&node).clone())
    };
    let peers = match before {
        Some(bond) if is_stopping => vec![bond.keeper],
        Some(bond) => vec![bond.keeper, bond.shunned],
        None => two_peers(&own).map_or(Vec::new(), Vec::from),
    };
    let ask = async |id| {
        let answer = survey.recall(&node(id)?, me).await?;
        Some((id, answer.filter(|(replica, _)| *replica == id).map(|(_, custody)| custody)))
    };
    let (answers, is_lapsing) = tokio::join!(join_all(peers.into_iter().map(ask)), async {
        before.is_none() || arbitration::is_lapsing(replica).await
    });
    let answers = &BTreeMap::from_iter(answers.into_iter().flatten());
    let (heard, is_due) = (answers.values().flatten().count(), silence >= SHORT_SILENCE);
    let round = Round { own: &own, answers, is_due, is_stopping, is_lapsing };
    let (Some(bond), errand) = Bond::next(before, &round) else {
        *replica.bond.lock() = None;
        return Ok((heard, Errand::None));
    };
    let Some(keeper) = node(bond.keeper) else { return Ok((heard, Errand::None)) };
    if let Some(Some(kept)) = answers.get(&bond.keeper) {
        *replica.riders.lock() = Vec::from_iter(kept.pledge.map(|_| kept.rider.get().cloned()));
    }
    match errand {
        Errand::Pledge { ticket } => {
            let is_early = before.is_none() && silence < SILENCE;
            let (rider, shunned) = (arbitration::file(replica).await, node(bond.shunned));
            if is_early && may_be_needed_by(replica, bond.shunned, &keeper, rider.as_ref()) {
                return Ok((heard, Errand::None));
            }
            // A peer whose process has ended will need the keeper anyway.
            if let Some(shunned) = shunned.as_ref().filter(|_| is_early && rider.is_none())
                && !survey.is_gone(shunned).await
            {
                return Ok((heard, Errand::None));
            }
            (*replica.bond.lock(), *replica.keeper.lock()) = (Some(bond), Some(keeper.clone()));
            replica.riders.lock().push(rider.clone());
            leave(replica, &keeper, ticket, bond, rider.clone()).await?;
            if let (true, Some(rider), Some(other), Some(Some(kept))) =
                (is_stopping, rider, shunned, answers.get(&bond.shunned))
            {
                let bond = Bond { keeper: bond.shunned, shunned: bond.keeper, ..bond };
                let spare = Rider { is_spare: true, ..rider };
                leave(replica, &other, kept.ticket, bond, Some(spare)).await?;
            }
        }
        Errand::Withdraw { ticket } => {
            if survey.deposit(&keeper, me, Custody { ticket, ..Custody::default() }).await.is_some()
            {
                tracing::info!("this replica of the log took its pledge back from {}", keeper.name);
            }
        }
        Errand::Void if !is_stopping && arbitration::void(replica).await => {
            tracing::info!("this replica of the log has voided its pledge to {}", keeper.name);
            *replica.bond.lock() = None;
        }
        Errand::Void | Errand::None => {}
    }
    Ok((heard, errand))
}

/// Whether `peer` could start on this replica's word alone once `keeper` is dead, while a pledge with
/// `rider` could not be voided. That takes every arbiter, as a start on a spare does.
fn may_be_needed_by(
    replica: &Replica,
    peer: ReplicaId,
    keeper: &Member,
    rider: Option<&Rider>,
) -> bool {
    let kept = replica.custodies.lock().get(&peer).cloned().unwrap_or_default();
    let is_spare = kept.rider.get().is_some_and(|it| it.is_spare);
    let dies_with_keeper = |arbiter: &Member| {
        let machine = machine_of(&arbiter.address);
        machine == machine_of(&keeper.address) && machine != machine_of(replica.network.address())
    };
    kept.pledge.is_some()
        && rider.is_none_or(|it| !is_spare && it.arbiters.iter().any(dies_with_keeper))
}

async fn leave(
    replica: &Replica,
    keeper: &Member,
    ticket: u64,
    bond: Bond,
    rider: Option<Rider>,
) -> io::Result<()> {
    let pledge = replica.storage.history()?.map(|now| Pledge::new(bond, &now));
    let rider = rider.map(Added::new).unwrap_or_default();
    let deposit = Custody { ticket, pledge, rider };
    if Survey::by(replica).deposit(keeper, bond.giver, deposit).await.is_some() {
        tracing::info!("this replica of the log left a pledge with {}", keeper.name);
    }
    Ok(())
}
