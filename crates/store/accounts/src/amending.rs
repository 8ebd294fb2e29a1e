//! What a restore does with the accounts of a [witness](Later). Each kind of access is either copied,
//! or closed where two histories disagree. Closing expires a session, and keeps its device. Only a dehydrated
//! device, which has no session to expire, is deleted.

use std::{collections::BTreeSet, io};

use halyard_model::{Life, Result, Session};
use halyard_partition::{
    Rows, Txn,
    amending::{Later, Restoring, Say},
};
use halyard_protocol::{
    accounts::{DeactivateAsOperator, Devices},
    sign_on::GotBy,
};
use ruma::{DeviceId, UserId};

use crate::{
    accounts::{active, deactivate_as_operator},
    backing::{BACKINGS, times_ended},
    dehydrated::{self, DEHYDRATED},
    devices,
    for_bridges::tokens_got,
    pre_keys, pushers, registration_tokens, server_policy,
    sign_on::REFRESHES,
    tables::{ACCOUNTS, ADMINS, DEVICE_LISTS, DEVICES, DeviceRow, ERASED, LIVES, SESSIONS},
};

/// No password matches it. Without any, a provider or an import could take the account.
const CLOSED_HASH: &str = "closed";

pub fn amend(later: &Later) -> io::Result<()> {
    if later.is_held() {
        return Ok(());
    }
    for user in ACCOUNTS.users(later, None) {
        later.amend("new accounts", &user, |txn| add_account(later, txn, &user))?;
        later.amend("deactivations", &user, |txn| deactivate(later, txn, &user))?;
        later.amend("passwords", &user, |txn| settle_password(later, txn, &user))?;
        later.amend("accounts' sessions", &user, |txn| settle_sessions(later, txn, &user))?;
        later.amend("demotions", &user, |txn| demote(later, txn, &user))?;
    }
    registration_tokens::amend(later)?;
    server_policy::amend(later)
}

/// It has its profile, and no room.
fn add_account(later: &Later, txn: &mut Txn, user: &UserId) -> Result<()> {
    if let Some(mut account) = ACCOUNTS.get(later, user).filter(|_| !ACCOUNTS.contains(txn, user)) {
        let hash = &mut account.credentials.password_hash;
        if hash.is_some() && later.say_of(&ACCOUNTS, user) != Some(Say::Copy) {
            *hash = Some(close_password(later, user));
        }
        ACCOUNTS.put(txn, user, &account);
        devices::list(txn, user, Vec::new());
        later.copy(txn, &ERASED, user);
        txn.let_move_go_on(later);
    }
    Ok(())
}

/// Nothing takes a deactivation back, so one in any history holds.
fn deactivate(later: &Later, txn: &mut Txn, user: &UserId) -> Result<()> {
    if active(later, user).is_ok() {
        return Ok(());
    }
    let erases = ERASED.contains(later, user);
    deactivate_as_operator(txn, DeactivateAsOperator { user: user.into(), erases })
}

fn settle_password(later: &Later, txn: &mut Txn, user: &UserId) -> Result<()> {
    if let (Ok(mut ours), Ok(theirs)) = (active(txn, user), active(later, user))
        && let hash = theirs.credentials.password_hash
        && hash != ours.credentials.password_hash
        && let Some(say) = later.say_of(&ACCOUNTS, user)
    {
        let is_closed = say == Say::Close || hash.as_deref() == Some(CLOSED_HASH);
        ours.credentials.password_hash =
            if is_closed { Some(close_password(later, user)) } else { hash };
        ACCOUNTS.put(txn, user, &ours);
    }
    Ok(())
}

fn close_password(later: &Later, user: &UserId) -> String {
    later.tell(format!(
        "{user} needs `halyard admin accounts reset-password`. Two histories of the cluster \
         disagree on the password, so none works."
    ));
    CLOSED_HASH.into()
}

fn settle_sessions(later: &Later, txn: &mut Txn, user: &UserId) -> Result<()> {
    if active(txn, user).is_err() {
        return Ok(());
    }
    let say = later.say_of(&BACKINGS, user);
    let has_ended = times_ended(later, user) > times_ended(txn, user);
    if say == Some(Say::Copy) || (say.is_some() && has_ended) {
        later.copy(txn, &BACKINGS, user);
    }
    for device in BTreeSet::from_iter([devices::all(txn, user), devices::all(later, user)].concat())
    {
        let key = (user, &*device);
        let theirs = SESSIONS.get(later, key);
        if SESSIONS.get(txn, key) == theirs && later.agrees(txn, &REFRESHES, key) {
            continue;
        }
        let written = |rows: &Rows| {
            SESSIONS.stamped(rows, key).map(|(commit, _)| commit).max(REFRESHES.stamp(rows, key))
        };
        // A history that never had the device would have ended it with any logout of all.
        let removed = |rows: &Rows| {
            let listed = DEVICE_LISTS.stamp(rows, user).unwrap_or(rows.upto());
            ACCOUNTS.contains(rows, user).then_some(listed).max(BACKINGS.stamp(rows, user))
        };
        let Some(say) = later.say(written, removed) else { continue };
        if say == Say::Close && [&**txn, later].iter().any(|it| DEHYDRATED.contains(it, key)) {
            if DEHYDRATED.contains(txn, key) {
                devices::delete(txn, user, Devices::These(vec![device.clone()]))?;
            }
        } else if say == Say::Copy || !DEVICES.contains(txn, key) {
            copy_device(later, txn, user, &device)?;
        }
        if let Some(hash) = SESSIONS.get(txn, key).filter(|_| say == Say::Close) {
            devices::expire(txn, user, |it| *it == hash)?;
        }
    }
    Ok(())
}

/// A device that both have keeps its keys and its inbox.
fn copy_device(later: &Later, txn: &mut Txn, user: &UserId, device: &DeviceId) -> Result<()> {
    let key = (user, device);
    let theirs = SESSIONS.get(later, key).zip(DEVICES.get(later, key));
    if DEVICES.contains(txn, key) && (theirs.is_none() || !later.agrees(txn, &LIVES, key)) {
        devices::delete(txn, user, Devices::These(vec![device.into()]))?;
    }
    let Some((hash, row)) = theirs else { return Ok(()) };
    let keys = DEVICES.get(txn, key).and_then(|it| it.keys).or(row.keys);
    DEVICES.put(txn, key, &DeviceRow { keys, ..row });
    SESSIONS.put(txn, key, hash);
    crate::passes::DEVICES_BY_SHARD.set(txn, user, device, true);
    later.copy(txn, &LIVES, key);
    later.copy(txn, &REFRESHES, key);
    match DEHYDRATED.get(later, key) {
        Some(data) => {
            DEHYDRATED.put(txn, key, &data);
            // It has no client that could upload another.
            pre_keys::copy_fallback(later, txn, key);
        }
        None => dehydrated::forget(txn, user, device),
    }
    let listed = [devices::all(txn, user), vec![device.into()]].concat();
    devices::list(txn, user, listed);
    if !Session::is_open(&hash) {
        pushers::clear(txn, user, device);
    }
    Ok(())
}

/// An admin must be one at the restored moment too, since a later grant may be an intruder's.
fn demote(later: &Later, txn: &mut Txn, user: &UserId) -> Result<()> {
    let removed = |rows: &Rows| rows.last_in_order(user.as_str(), &["admin"]);
    let is_admin = ADMINS.contains(txn, user);
    if is_admin != ADMINS.contains(later, user)
        && later.say(|rows| ADMINS.stamp(rows, user), removed).is_some()
    {
        later.tell(format!(
            "{user} is no admin, since they were not one both at the restored moment and \
             afterwards. `halyard admin accounts make-admin` makes them one."
        ));
        if is_admin {
            ADMINS.delete(txn, user);
        }
    }
    Ok(())
}

/// Expires the tokens that each of `bridges` has got for a user whom it does not have now.
pub fn end_bridged_sessions(
    restoring: &Restoring,
    bridges: &BTreeSet<String>,
    has_user: impl Fn(&str, &UserId) -> bool,
) -> io::Result<()> {
    let rows = restoring.rows();
    for user in ACCOUNTS.users(&rows, None).take_while(|_| !bridges.is_empty()) {
        for id in bridges.iter().filter(|id| !has_user(id, &user)) {
            let got = tokens_got(&rows, &user, &GotBy::Bridge(Life::of_bridge(id)));
            if !got.is_empty() {
                let expire = |txn: &mut Txn| devices::expire(txn, &user, |it| got.contains(it));
                restoring.amend(user.as_str(), expire)?;
            }
        }
    }
    Ok(())
}
