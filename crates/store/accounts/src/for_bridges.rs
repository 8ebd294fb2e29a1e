//! What a bridge may do to its users' accounts without a password, and what its queue reads of them.

use halyard_model::{Error, Json, Result, Session};
use halyard_partition::{Builder, Rows, Txn, View};
use halyard_protocol::bridges::{
    BridgedSession, ReadSessionForBridge, StartSessionForBridge, UploadSigningKeysForBridge,
};
use ruma::{DeviceId, OwnedRoomAliasId, OwnedRoomId, RoomAliasId, UserId};

use crate::{
    accounts, cross_signing,
    tables::{ACCOUNTS, ALIASES, DEVICES, INBOXES, LOCKED, SESSIONS, SUSPENDED},
};

pub fn register(builder: &mut Builder) {
    builder.quick_query(read_session).command(start_session).command(
        |txn, UploadSigningKeysForBridge { user, keys }| {
            accounts::active(txn, &user)?;
            cross_signing::store_keys(txn, user, keys, true).map(drop)
        },
    );
}

fn require_usable(rows: &Rows, user: &UserId) -> Result<()> {
    match ACCOUNTS.get(rows, user) {
        None => Err(Error::forbidden(format!("The bridge has not registered {user}"))),
        Some(account) if account.credentials.deactivated => {
            Err(Error::refused(403, "M_USER_DEACTIVATED", "This account was deactivated"))
        }
        Some(_) if LOCKED.contains(rows, user) => Err(Error::locked()),
        Some(_) => Ok(()),
    }
}

fn read_session(
    view: &View,
    ReadSessionForBridge { user, device }: ReadSessionForBridge,
) -> Result<BridgedSession> {
    require_usable(view, &user)?;
    let is_suspended = SUSPENDED.contains(view, &user);
    let session = |token_hash| BridgedSession { token_hash, is_suspended };
    let Some(device) = device else { return Ok(session(Session::OF_NO_DEVICE)) };
    let unknown = || Error::refused(400, "M_UNKNOWN_DEVICE", format!("{user} has no such device"));
    Some(&device)
        .filter(|it| it.as_str().len() <= usize::from(u8::MAX))
        .and_then(|it| SESSIONS.get(view, (&user, it)))
        .map(session)
        .ok_or_else(unknown)
}

fn start_session(
    txn: &mut Txn,
    StartSessionForBridge { user, login }: StartSessionForBridge,
) -> Result<bool> {
    require_usable(txn, &user)?;
    let is_new = !DEVICES.contains(txn, (&user, &login.session.device));
    if is_new || Session::has_token(&login.session.token_hash) {
        accounts::start_session(txn, &user, login)?;
    }
    Ok(is_new)
}

pub fn has_token(rows: &Rows, user: &UserId, device: &DeviceId) -> bool {
    SESSIONS.get(rows, (user, device)).is_none_or(|hash| Session::has_token(&hash))
}

pub fn to_device_message(
    rows: &Rows,
    user: &UserId,
    device: &DeviceId,
    number: u64,
) -> Option<Json> {
    INBOXES.without_undo().get(rows, (user, device, number))
}

pub fn room_of_alias(rows: &Rows, alias: &RoomAliasId) -> Option<OwnedRoomId> {
    ALIASES.get(rows, alias).map(|(room, _)| room)
}

pub fn all_aliases(rows: &Rows) -> impl Iterator<Item = OwnedRoomAliasId> {
    ALIASES.scan(rows, ()).map(|row| row.key)
}
