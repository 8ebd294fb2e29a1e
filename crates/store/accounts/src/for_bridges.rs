//! What a bridge may do to its users' accounts without a password, and what its queue reads of them.

use halyard_model::{Error, Json, KeyCounts, Result, Session};
use halyard_partition::{Builder, Rows, Txn, View};
use halyard_protocol::bridges::{
    BridgedSession, DeleteTakenMail, ReadSessionForBridge, StartSessionForBridge,
    UploadSigningKeysForBridge,
};
use halyard_protocol::sign_on::{EndBridgedSessions, FindBridgedSessions, GotBy};
use ruma::{
    DeviceId, OwnedDeviceId, OwnedRoomAliasId, OwnedRoomId, OwnedUserId, RoomAliasId, UserId,
};

use crate::{
    accounts, cross_signing, devices,
    tables::{
        ACCOUNTS, ACKNOWLEDGED, ALIASES, DEVICES, INBOXES, KEY_COUNTS, LOCKED, SESSIONS, SUSPENDED,
    },
};

const USERS_A_PAGE: usize = 1024;

pub fn register(builder: &mut Builder) {
    builder.query(|view, FindBridgedSessions { bridge, after }| {
        let mut users = Vec::from_iter(users_after(view, after.as_deref()).take(USERS_A_PAGE));
        let last = users.last().cloned();
        users.retain(|user| !tokens_got(view, user, &bridge).is_empty());
        Ok((users, last))
    });
    builder.command(|txn, EndBridgedSessions { user, bridge }| {
        let got = tokens_got(txn, &user, &bridge);
        devices::expire(txn, &user, |hash| got.contains(hash))
    });
    builder.quick_query(read_session).command(delete_taken).command(start_session).command(
        |txn, UploadSigningKeysForBridge { user, keys }| {
            accounts::active(txn, &user)?;
            cross_signing::store_keys(txn, user, keys, true).map(drop)
        },
    );
}

pub fn tokens_got(rows: &Rows, user: &UserId, bridge: &GotBy) -> Vec<[u8; 32]> {
    let got = |device: OwnedDeviceId| {
        let hash = SESSIONS.get(rows, (user, &device)).filter(|hash| bridge.covers(hash))?;
        DEVICES.get(rows, (user, &device))?.imported.get().is_none().then_some(hash)
    };
    devices::all(rows, user).into_iter().filter_map(got).collect()
}

fn require_usable(rows: &Rows, user: &UserId) -> Result<()> {
    match ACCOUNTS.get(rows, user) {
        None => Err(Error::forbidden(format!("The bridge has not registered {user}"))),
        Some(account) if account.credentials.deactivated => {
            Err(Error::refused(403, "M_USER_DEACTIVATED", "This account was deactivated"))
        }
        Some(_) if LOCKED.contains(rows, user) => Err(Error::locked()),
        Some(_) => crate::sign_on::require_not_the_server(rows, user),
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

fn delete_taken(txn: &mut Txn, command: DeleteTakenMail) -> Result<()> {
    txn.check_era()?;
    let DeleteTakenMail { user, device, numbers } = command;
    let emptied_upto =
        waiting_mail(txn, &user, &device).take_while(|it| numbers.contains(it)).last();
    if let Some(last) = emptied_upto {
        ACKNOWLEDGED.put(txn, (&user, &device), &last);
    }
    for number in numbers {
        INBOXES.without_undo().delete(txn, (&user, &device, number));
    }
    Ok(())
}

/// The numbers of the messages in an inbox, oldest first.
pub fn waiting_mail(rows: &Rows, user: &UserId, device: &DeviceId) -> impl Iterator<Item = u64> {
    let after = ACKNOWLEDGED.get(rows, (user, device)).unwrap_or(0);
    INBOXES.range(rows, (user, device, after + 1)..=(user, device, u64::MAX)).map(|row| row.key.2)
}

/// Of each device that has uploaded any. Keys from before a loss of history count as claimed.
pub fn key_counts(txn: &Txn, user: &UserId) -> Vec<(OwnedDeviceId, KeyCounts)> {
    let counted = devices::all(txn, user).into_iter().filter_map(|device| {
        let (commit, counts) = KEY_COUNTS.stamped(txn, (user, &device))?;
        Some((device, if txn.may_have_lost_after(commit) { KeyCounts::default() } else { counts }))
    });
    counted.collect()
}

pub fn users_after(rows: &Rows, after: Option<&UserId>) -> impl Iterator<Item = OwnedUserId> {
    ACCOUNTS.users(rows, after)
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

pub fn room_and_maker(rows: &Rows, alias: &RoomAliasId) -> Option<(OwnedRoomId, OwnedUserId)> {
    ALIASES.get(rows, alias)
}

pub fn all_aliases(rows: &Rows) -> impl Iterator<Item = OwnedRoomAliasId> {
    ALIASES.scan(rows, ()).map(|row| row.key)
}
