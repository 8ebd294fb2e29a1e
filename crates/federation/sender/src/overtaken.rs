//! Tells a server again of a change of keys that may have overtaken the list which it fetched.
//!
//! Synapse fetches nothing for an update that comes while it is fetching that user's list. It then
//! keeps the list that it gets, which may be from before the change. And when it gets an empty one it tells
//! its clients nothing, so that is followed by an update which it can apply.

use std::time::Duration;

use halyard_model::{Json, Result};
use halyard_protocol::{
    accounts::{NoteEmptyCopies, ReadKeys},
    outgoing::{QueueEdu, confirm_keys, fetch_keys_again},
};
use ruma::{OwnedServerName, OwnedUserId, UserId};
use tokio::{
    sync::broadcast::error::RecvError,
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval},
};

use crate::{
    Sender,
    copies::{Check, Copies},
};

const TICK: Duration = Duration::from_millis(250);

pub fn start(sender: &Sender) {
    let (mut fetches, sender) = (sender.peers.keys_fetched(), sender.clone());
    sender.cluster.clone().network().spawn(async move {
        let (mut copies, mut checks, mut ticks) =
            (Copies::default(), JoinSet::new(), interval(TICK));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                fetched = fetches.recv() => match fetched {
                    Ok(fetched) => copies.note(fetched, Instant::now()),
                    Err(RecvError::Lagged(_)) => {}
                    Err(RecvError::Closed) => return,
                },
                _ = ticks.tick(), if !copies.is_empty() => {
                    for (user, served) in copies.take_due(Instant::now()) {
                        checks.spawn(check(sender.clone(), user, served));
                    }
                }
                // The next check makes up for one that fails.
                Some(_) = checks.join_next() => {}
            }
        }
    });
}

async fn check(sender: Sender, user: OwnedUserId, served: Vec<Check>) -> Result<()> {
    let frontier = sender.feed.fresh().await?;
    let partition = frontier.map.partition_of(user.as_str());
    let read = ReadKeys { users: vec![user.clone()], with_names: false };
    let keys = sender.cluster.read_partition(&frontier, partition, read).await?.pop();
    let (stream_id, is_empty) = keys.map_or((0, false), |it| (it.stream_id, it.devices.is_empty()));
    let (current, behind): (Vec<_>, Vec<_>) =
        served.into_iter().partition(|it| it.stream_id == stream_id);
    let behind = behind.into_iter().map(|it| it.server).collect();
    queue(&sender, &user, behind, fetch_keys_again(user.as_str(), stream_id)).await?;
    let servers =
        Vec::from_iter(current.into_iter().filter(|it| it.is_settled).map(|it| it.server));
    if !is_empty || servers.is_empty() {
        return Ok(());
    }
    // Only once, since a server that cannot apply it fetches the list again.
    let note = NoteEmptyCopies { user: user.clone(), stream_id, servers };
    let servers = sender.cluster.write(note).await?;
    queue(&sender, &user, servers, confirm_keys(user.as_str(), stream_id)).await
}

async fn queue(
    sender: &Sender,
    user: &UserId,
    destinations: Vec<OwnedServerName>,
    edu: Json,
) -> Result<()> {
    if destinations.is_empty() {
        return Ok(());
    }
    sender.cluster.write(QueueEdu { owner: user.to_string(), destinations, edu }).await
}
