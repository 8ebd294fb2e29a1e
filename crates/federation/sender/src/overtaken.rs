//! Tells a server again of a change of keys that may have overtaken the list which it fetched.
//!
//! Synapse fetches nothing for an update that comes while it is fetching that user's list. It then
//! keeps the list that it gets, which may be from before the change.

use std::time::Duration;

use halyard_model::Result;
use halyard_protocol::{
    accounts::ReadKeys,
    outgoing::{QueueEdu, fetch_keys_again},
};
use ruma::{OwnedServerName, OwnedUserId};
use tokio::{
    sync::broadcast::error::RecvError,
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval},
};

use crate::{Sender, copies::Copies};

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

async fn check(
    sender: Sender,
    user: OwnedUserId,
    served: Vec<(OwnedServerName, u64)>,
) -> Result<()> {
    let frontier = sender.feed.fresh().await?;
    let partition = frontier.map.partition_of(user.as_str());
    let read = ReadKeys { users: vec![user.clone()], with_names: false };
    let keys = sender.cluster.read_partition(&frontier, partition, read).await?.pop();
    let newest = keys.map_or(0, |keys| keys.stream_id);
    let behind = served.into_iter().filter(|(_, stream_id)| *stream_id != newest);
    let destinations = Vec::from_iter(behind.map(|(server, _)| server));
    if destinations.is_empty() {
        return Ok(());
    }
    let edu = fetch_keys_again(user.as_str(), newest);
    sender.cluster.write(QueueEdu { owner: user.into(), destinations, edu }).await
}
