//! Asks a running replica's peers, and does what [`Bond::next`] says.

use std::{convert::Infallible, io, time::Duration};

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::{
    recovery::{
        Report, State,
        pledges::{Bond, Custody, Errand, Pledge, Round, two_peers},
    },
    replica::Replica,
    survey::Survey,
};

/// Longer than most faults of a network, because a pledge has its price.
const SILENCE: Duration = Duration::from_secs(15);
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
            round(replica, replica.report()?, heard_both.elapsed() >= SILENCE, false).await?;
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
    round(replica, own, true, true).await.map(drop)
}

/// Returns how many peers answered.
async fn round(
    replica: &Replica,
    own: Report,
    is_due: bool,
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
    let answers = &join_all(peers.into_iter().map(ask)).await.into_iter().flatten().collect();
    let (bond, errand) = Bond::next(before, &Round { own: &own, answers, is_due, is_stopping });
    let (keeper, heard) = (bond.and_then(|it| node(it.keeper)), answers.values().flatten().count());
    (*replica.bond.lock(), *replica.keeper.lock()) = (bond, keeper.clone());
    let deposit = match (&errand, bond.zip(replica.storage.history()?)) {
        (&Errand::Pledge { ticket }, Some((bond, now))) => {
            Custody { ticket, pledge: Some(Pledge::new(bond, &now)) }
        }
        (&Errand::Withdraw { ticket }, _) => Custody { ticket, pledge: None },
        _ => return Ok((heard, errand)),
    };
    if let Some(keeper) = keeper
        && survey.deposit(&keeper, me, deposit).await.is_some()
    {
        let done = if deposit.pledge.is_some() {
            "left a pledge with"
        } else {
            "took its pledge back from"
        };
        tracing::info!("this replica of the log {done} {}", keeper.name);
    }
    Ok((heard, errand))
}
