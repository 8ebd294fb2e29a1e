//! Takes in what another server says about its users' devices.

use std::collections::BTreeSet;

use futures::future::{try_join, try_join_all};
use halyard_http::Services;
use halyard_model::{Error, Format, Result};
use halyard_protocol::accounts::{NoteRemoteKeys, NoteRemoteKeysAt};
use ruma::{OwnedUserId, ServerName, api::federation::transactions::edu::Edu};

use crate::to_device;

const STAND_INS: usize = 32;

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
    for devices in batches.iter_mut().flat_map(|batch| batch.messages.values_mut()) {
        devices.retain(|_, content| to_device::check_content(content.json().get()).is_ok());
    }
    batches.retain(|batch| {
        batch.sender.server_name() == origin
            && to_device::check(&batch.ev_type.to_string(), &batch.messages).is_ok()
    });
    rekeyed.retain(|user| user.server_name() == origin);
    let notes = try_join_all(rekeyed.into_iter().map(|user| note_keys(services, user)));
    try_join(to_device::deliver(services, batches), notes).await.map(drop)
}

async fn note_keys(Services { cluster, .. }: &Services, user: OwnedUserId) -> Result<()> {
    let own = cluster.write(NoteRemoteKeys { user: user.clone() });
    if cluster.format() < Format(6) {
        return own.await;
    }
    if let Some(outcome) = cluster.unless_down(cluster.partition_of(user.as_str()), own).await {
        return outcome;
    }
    let mut owners = (0..STAND_INS).map(|nth| format!("{user}/{nth}"));
    let owner = owners.find(|owner| !cluster.is_down(cluster.partition_of(owner)));
    let owner = owner.ok_or_else(|| Error::unavailable("the partitions are down"))?;
    cluster.write(NoteRemoteKeysAt { owner, user }).await
}
