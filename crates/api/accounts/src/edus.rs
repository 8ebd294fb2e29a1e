//! Takes in what another server says about its users' devices.

use std::{collections::BTreeSet, time::Duration};

use futures::{
    TryFutureExt,
    future::{try_join, try_join_all},
};
use halyard_http::Services;
use halyard_model::{Error, Result};
use halyard_protocol::accounts::NoteRemoteKeys;
use ruma::{OwnedUserId, ServerName, api::federation::transactions::edu::Edu};
use tokio::time::timeout;

use crate::to_device;

/// Longer than a failover.
const PATIENCE: Duration = Duration::from_millis(1500);
const QUEUES_TRIED: usize = 8;

/// Handles a transaction's to-device, device-list and signing-key EDUs, with one command for each
/// user whom they concern. Those that are malformed or speak for another server's user are dropped.
///
/// It returns only once the effect is committed. After an error the transaction must fail, for
/// `origin` to retry.
pub async fn receive_edus(services: &Services, origin: &ServerName, edus: Vec<Edu>) -> Result<()> {
    let (mut batches, mut rekeyed) = (Vec::new(), BTreeSet::new());
    for edu in edus {
        // We keep no copy of remote keys, so an update's content and its order don't matter.
        match edu {
            Edu::DirectToDevice(batch) => batches.push(batch),
            Edu::DeviceListUpdate(update) => rekeyed.extend([update.user_id]),
            Edu::SigningKeyUpdate(update) => rekeyed.extend([update.user_id]),
            _ => {}
        }
    }
    batches.retain(|batch| {
        batch.sender.server_name() == origin
            && to_device::check(&batch.ev_type.to_string(), &batch.messages).is_ok()
    });
    rekeyed.retain(|user| user.server_name() == origin);
    let notes = try_join_all(rekeyed.into_iter().map(|user| note_keys(services, user)));
    try_join(to_device::deliver(services, batches), notes).await.map(drop)
}

/// Announcing new keys needs every partition. While one has no majority, it is enough that any
/// other has taken on the job, so that the rest of what the server sends is not held up.
async fn note_keys(services: &Services, user: OwnedUserId) -> Result<()> {
    let note = |queue, is_awaited| {
        services.cluster.write(NoteRemoteKeys { queue, user: user.clone(), is_awaited })
    };
    // Slowness alone is no outage: a sync after our answer must still show the change.
    let mut maps = services.cluster.watch_map();
    tokio::select! {
        biased;
        Ok(()) = maps.wait_for(|map| !map.has_majorities()).map_ok(drop) => {}
        announced = note(user.to_string(), true) => return announced,
    }
    for queue in 0..QUEUES_TRIED {
        if let Ok(noted) = timeout(PATIENCE, note(format!("{user}/{queue}"), false)).await {
            noted?;
            // It may have got through because the outage has ended, which the map shows later.
            let ends = timeout(PATIENCE, maps.wait_for(|map| map.has_majorities())).await.is_ok();
            return if ends { note(user.to_string(), true).await } else { Ok(()) };
        }
    }
    Err(Error::unavailable("no partition could note a change of keys"))
}
