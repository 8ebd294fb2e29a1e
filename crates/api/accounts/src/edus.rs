//! Takes in what another server says about its users' devices.

use std::{collections::BTreeSet, time::Duration};

use futures::future::{try_join, try_join_all};
use halyard_cluster::Cluster;
use halyard_http::Services;
use halyard_model::{Error, Result};
use halyard_protocol::{
    accounts::{NoteRemoteKeys, NoteRemoteKeysAt, QueueRemoteKeys},
    spool::Progress,
};
use ruma::{OwnedUserId, ServerName, api::federation::transactions::edu::Edu};
use tokio::time::sleep;

use crate::to_device;

const STAND_INS: usize = 32;
/// How long a change of keys waits for its user's rooms while one of their partitions is down.
const BRIEF_WAIT: Duration = Duration::from_millis(500);

/// Handles a transaction's to-device messages and changes of keys, with one command for each
/// user whom they concern. Those that are malformed or speak for another server's user are dropped.
///
/// After an error the transaction must fail, for `origin` to retry.
pub async fn receive_edus(
    services: &Services,
    origin: &ServerName,
    edus: Vec<Edu>,
) -> Result<Progress> {
    let (mut batches, mut rekeyed) = (Vec::new(), BTreeSet::new());
    for edu in edus {
        match edu {
            Edu::DirectToDevice(batch) => batches.push(batch),
            Edu::SigningKeyUpdate(update) => rekeyed.extend([update.user_id]),
            _ => {}
        }
    }
    for devices in batches.iter_mut().flat_map(|batch| batch.messages.values_mut()) {
        devices.retain(|_, content| to_device::check_content(content.json().get()).is_ok());
    }
    batches.retain(|batch| {
        batch.sender.server_name() == origin
            && to_device::check(&batch.ev_type.to_string(), &batch.messages).is_ok()
    });
    rekeyed.retain(|user| user.server_name() == origin);
    let notes = try_join_all(rekeyed.into_iter().map(|user| note_keys(services, user)));
    let ((), notes) = try_join(to_device::deliver(services, batches), notes).await?;
    Ok(notes.into_iter().min().unwrap_or(Progress::Applied))
}

async fn note_keys(
    Services { cluster, feed, .. }: &Services,
    user: OwnedUserId,
) -> Result<Progress> {
    let is_stuck = || async {
        sleep(BRIEF_WAIT).await;
        let log = feed.current();
        cluster.is_any_down()
            && cluster
                .partitions_of_member(&log, user.as_str())
                .await
                .iter()
                .any(|id| cluster.is_down(*id))
    };
    tokio::select! {
        biased;
        outcome = announce_keys(cluster, user.clone()) => return outcome.and(Ok(Progress::Applied)),
        () = async { while !is_stuck().await {} } => {}
    }
    let queue = QueueRemoteKeys { owner: stand_in(cluster, &user)?, user };
    cluster.write(queue).await.and(Ok(Progress::Stored))
}

async fn announce_keys(cluster: &Cluster, user: OwnedUserId) -> Result<()> {
    let own = cluster.write(NoteRemoteKeys { user: user.clone() });
    if let Some(outcome) = cluster.unless_down(cluster.partition_of(user.as_str()), own).await {
        return outcome;
    }
    cluster.write(NoteRemoteKeysAt { owner: stand_in(cluster, &user)?, user }).await
}

fn stand_in(cluster: &Cluster, user: &OwnedUserId) -> Result<String> {
    let mut owners = (0..STAND_INS).map(|nth| format!("{user}/{nth}"));
    let owner = owners.find(|owner| !cluster.is_down(cluster.partition_of(owner)));
    owner.ok_or_else(|| Error::unavailable("part of this server is down"))
}
