//! Brings accounts that disk formats 2 and 3 wrote up to date.

use std::borrow::Cow;

use halyard_identity::defused;
use halyard_model::{Format, Json, Result};
use halyard_partition::{Builder, Migration, Table, TableNo, Txn};
use ruma::{OwnedDeviceId, OwnedUserId, UserId};
use serde_json::value::RawValue;

use crate::{
    account_data,
    signed::SignedKey,
    tables::{DATA_KIB, INBOXES, SIGNED_MASTER_KEYS},
};

/// The second user's master key, as the first one last signed it.
const SIGNED_USERS: Table<(OwnedUserId, OwnedUserId), Json> = Table::new(TableNo::SignedUsers);
/// The order in which deliveries were forgotten.
const DELIVERY_ORDER: Table<(OwnedUserId, u64), (u128, u64)> = Table::new(TableNo::DeliveryOrder);

const ROWS_A_STEP: usize = 256;

pub fn register(builder: &mut Builder) {
    let drop_order = Migration::of_users("delivery-order", drop_delivery_order);
    builder
        .migration(Migration::of_users("signed-master-keys", file_signatures_by_key))
        .migration(Migration::of_users("to-device-numbers", mend_to_device_messages))
        .migration(Migration::of_users("account-data-sizes", count_account_data))
        .migration(drop_order.in_background(Format(5)));
}

fn file_signatures_by_key(txn: &mut Txn, signer: &UserId, _: Option<()>) -> Result<Option<()>> {
    let old = Vec::from_iter(SIGNED_USERS.scan(txn, (signer,)).take(ROWS_A_STEP));
    for row in &old {
        let key = (signer, &row.key.1, SignedKey::stored(&row.value).digest());
        if !SIGNED_MASTER_KEYS.contains(txn, key) {
            SIGNED_MASTER_KEYS.without_undo().put(txn, key, &row.value);
        }
        SIGNED_USERS.delete(txn, &row.key);
    }
    Ok((old.len() == ROWS_A_STEP).then_some(()))
}

/// They could hold numbers that a client cannot parse, and so never acknowledges.
fn mend_to_device_messages(
    txn: &mut Txn,
    user: &UserId,
    last: Option<(OwnedUserId, OwnedDeviceId, u64)>,
) -> Result<Option<(OwnedUserId, OwnedDeviceId, u64)>> {
    let messages = Vec::from_iter(INBOXES.scan_after(txn, (user,), last).take(ROWS_A_STEP));
    for message in &messages {
        if let Cow::Owned(mended) = defused(message.value.as_str().as_bytes())
            && let Ok(mended) = serde_json::from_slice::<&RawValue>(&mended)
        {
            INBOXES.without_undo().put(txn, &message.key, &mended.into());
        }
    }
    Ok(messages.into_iter().nth(ROWS_A_STEP - 1).map(|last| last.key))
}

fn count_account_data(txn: &mut Txn, user: &UserId, _: Option<()>) -> Result<Option<()>> {
    if !DATA_KIB.contains(txn, user)
        && let kib @ 1.. = account_data::count_all(txn, user)
    {
        DATA_KIB.put(txn, user, &kib);
    }
    Ok(None)
}

fn drop_delivery_order(txn: &mut Txn, user: &UserId, _: Option<()>) -> Result<Option<()>> {
    let old = Vec::from_iter(DELIVERY_ORDER.scan(txn, (user,)).take(ROWS_A_STEP));
    old.iter().for_each(|row| DELIVERY_ORDER.delete(txn, &row.key));
    Ok((old.len() == ROWS_A_STEP).then_some(()))
}
