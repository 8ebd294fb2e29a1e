//! What a restore keeps of the accounts of a [later moment](Later): nobody gets in whose right had
//! ended by then, and every name that had been given out stays its owner's.

use std::io;

use halyard_model::{CommitNo, Format, Result, Session};
use halyard_partition::{Rows, Txn, amending::Later};
use halyard_protocol::accounts::{DeactivateAsOperator, Devices};
use ruma::{OwnedDeviceId, OwnedUserId, UserId};

use crate::{
    accounts::deactivate_as_operator,
    backing::{BACKINGS, times_ended},
    devices, files,
    moving::SPELLINGS,
    oversight, pushers, registration_tokens, server_policy,
    sign_on::{LINKS, MADE_FOR, REFRESHES, Refreshes, SPENT_TICKETS},
    tables::{
        ACCOUNTS, ADMINS, CREATED_TS, DEVICE_LISTS, DEVICES, ERASED, FILTERS, LIVES, LOCKED,
        LOGOUTS_OF_ALL, SESSIONS, SUSPENDED,
    },
};

/// No password matches it. Without any, a provider or an import could take the account.
const CLOSED_HASH: &str = "closed";

/// Returns those whose passwords it has closed.
pub fn amend(later: &Later) -> io::Result<Vec<OwnedUserId>> {
    let mut closed = Vec::new();
    for user in ACCOUNTS.users(later, None) {
        if !later.is_doubtful() {
            later.amend("new accounts", &user, |txn| revive(later, txn, &user))?;
        } else if !ACCOUNTS.contains(&later.restored(), &user) {
            continue;
        }
        later.amend("deactivations", &user, |txn| deactivate(later, txn, &user))?;
        later.amend("passwords", &user, |txn| {
            let is_closed = follow_password(later, txn, &user)? && later.is_doubtful();
            closed.extend(is_closed.then(|| user.clone()));
            Ok(())
        })?;
        later.amend("accounts' sessions", &user, |txn| follow_sessions(later, txn, &user))?;
        later
            .amend("locks, suspensions and demotions", &user, |txn| restrict(later, txn, &user))?;
        later.amend("lists of uploads", &user, |txn| files::follow_uploads(later, txn, &user))?;
        later.amend("accounts' filters", &user, |txn| {
            later.follow_all(txn, &FILTERS, (&user,));
            Ok(())
        })?;
    }
    let restored = later.restored();
    if restored.format() >= later.format() {
        for user in SPELLINGS.users(later, None) {
            later.amend("other spellings of names", &user, |txn| {
                later.follow(txn, &SPELLINGS, &user);
                Ok(())
            })?;
        }
    }
    for link in LINKS.scan(&restored, ()).chain(LINKS.scan(later, ())) {
        later.amend("links to providers", &link.key, |txn| {
            if !later.is_doubtful() {
                later.follow(txn, &LINKS, &link.key);
            } else if LINKS.contains(txn, &link.key)
                && later.change(txn, |rows| LINKS.stamped(rows, &link.key)).is_some()
            {
                LINKS.delete(txn, &link.key);
            }
            let is_linked = |rows: &Rows| LINKS.contains(rows, &link.key);
            if later.is_heir() && !is_linked(later) && is_linked(txn) {
                LINKS.delete(txn, &link.key);
            }
            Ok(())
        })?;
    }
    registration_tokens::amend(later)?;
    files::amend(later)?;
    server_policy::amend(later)?;
    Ok(closed)
}

/// It has its password, profile and devices, and no room.
fn revive(later: &Later, txn: &mut Txn, user: &UserId) -> Result<()> {
    if let Some(account) = ACCOUNTS.get(later, user).filter(|_| !ACCOUNTS.contains(txn, user)) {
        ACCOUNTS.put(txn, user, &account);
        devices::list(txn, user, Vec::new());
        later.follow(txn, &CREATED_TS, user);
        later.follow(txn, &ERASED, user);
        later.follow(txn, &MADE_FOR, user);
        txn.let_move_go_on(later);
        if txn.format() >= later.format() {
            devices::list(txn, user, devices::all(later, user));
            SESSIONS.scan(later, (user,)).for_each(|it| SESSIONS.put(txn, it.key, it.value));
            DEVICES.scan(later, (user,)).for_each(|it| DEVICES.put(txn, it.key, &it.value));
            LIVES.scan(later, (user,)).for_each(|it| LIVES.put(txn, it.key, &it.value));
        }
    }
    Ok(())
}

fn deactivate(later: &Later, txn: &mut Txn, user: &UserId) -> Result<()> {
    if !ACCOUNTS.get(later, user).is_some_and(|it| it.credentials.deactivated) {
        return Ok(());
    }
    let erases = ERASED.contains(later, user);
    deactivate_as_operator(txn, DeactivateAsOperator { user: user.into(), erases })
}

/// Returns whether it has changed.
fn follow_password(later: &Later, txn: &mut Txn, user: &UserId) -> Result<bool> {
    if let Some(Some(new)) = later.change(txn, |rows| ACCOUNTS.stamped(rows, user))
        && let Some(mut account) = ACCOUNTS.get(txn, user)
        && !account.credentials.deactivated
        && account.credentials.password_hash != new.credentials.password_hash
    {
        account.credentials.password_hash = match later.is_doubtful() {
            true => Some(CLOSED_HASH.into()),
            false => new.credentials.password_hash,
        };
        ACCOUNTS.put(txn, user, &account);
        end_unknown_devices(later, txn, user)?;
        return Ok(true);
    }
    Ok(false)
}

/// Whether the later history may have ended sessions that it no longer has, or never had. If it
/// `was_given` the account with its devices, any logout may be of one of those.
fn may_have_ended_unknown(later: &Later, txn: &Txn, user: &UserId, was_given: bool) -> bool {
    let is_new = |written: Option<CommitNo>| written.is_some_and(|it| later.is_new(it));
    let has_list_changed = DEVICE_LISTS.stamped(later, user).is_none_or(|it| later.is_new(it.0));
    // Format 5 notes no logout of all devices, but that leaves no session from before.
    let has_older = || {
        let mut all = SESSIONS.scan(later, (user,)).flat_map(|it| SESSIONS.stamped(later, it.key));
        all.any(|(written, _)| !later.is_new(written))
    };
    let is_unnoted = txn.format().min(later.format()) < Format(6);
    is_new(LOGOUTS_OF_ALL.stamped(later, user).map(|it| it.0))
        || (is_new(BACKINGS.stamped(later, user).map(|it| it.0)) && times_ended(later, user) > 0)
        || (has_list_changed && (was_given || (is_unnoted && !has_older())))
}

/// A history that has lost some of the moment could not log out the devices that it never knew.
fn end_unknown_devices(later: &Later, txn: &mut Txn, user: &UserId) -> Result<()> {
    let all = SESSIONS.scan(txn, (user,)).map(|row| row.key);
    let unknown = all.filter(|key| SESSIONS.get(later, key).is_none());
    let ended = unknown.map(|key| key.1).collect();
    end_devices(txn, user, ended)
}

fn end_devices(txn: &mut Txn, user: &UserId, ended: Vec<OwnedDeviceId>) -> Result<()> {
    if ended.is_empty() { Ok(()) } else { devices::delete(txn, user, Devices::These(ended)) }
}

/// A device that has only got another token stays, with that one.
fn follow_sessions(later: &Later, txn: &mut Txn, user: &UserId) -> Result<()> {
    let was_given = later.began_as_heir()
        && CREATED_TS.stamped(txn, user).is_some_and(|(made, _)| !later.has(made));
    if !later.has_lost_nothing() && may_have_ended_unknown(later, txn, user, was_given) {
        end_unknown_devices(later, txn, user)?;
    }
    let (may_copy, mut ended) =
        (txn.format() >= later.format() && !later.is_doubtful(), Vec::new());
    for row in Vec::from_iter(SESSIONS.scan(txn, (user,))) {
        let (key, old) = (&row.key, row.value);
        let is_same_device = LIVES.get(txn, key) == LIVES.get(later, key);
        match later.change(txn, |rows| SESSIONS.stamped(rows, key)) {
            Some(Some(new)) if may_copy && is_same_device => SESSIONS.put(txn, key, new),
            Some(Some(new)) if Session::is_of(&new, &old) && Session::is_open(&new) => {}
            Some(_) => ended.push(key.1.clone()),
            // Its token may have been refreshed in what the later history lost.
            None if matches!(later.change(txn, |rows| DEVICES.stamped(rows, key)), Some(None)) => {
                ended.push(key.1.clone())
            }
            None => {}
        }
        if !SESSIONS.get(txn, key).is_some_and(|now| now == old || Session::is_open(&now)) {
            pushers::clear(txn, user, &key.1);
        }
        if later.is_heir() && SESSIONS.get(later, key).is_none() {
            continue;
        } else if may_copy {
            later.follow(txn, &REFRESHES, key);
        } else if let Some(Some(Refreshes::LastUsed(used) | Refreshes::Renewed(used, ..))) =
            later.change(txn, |rows| REFRESHES.stamped(rows, key))
        {
            REFRESHES.put(txn, key, &Refreshes::LastUsed(used));
        }
    }
    if may_copy {
        later.follow(txn, &BACKINGS, user);
    }
    later.follow_all(txn, &SPENT_TICKETS, (user,));
    end_devices(txn, user, ended)
}

fn restrict(later: &Later, txn: &mut Txn, user: &UserId) -> Result<()> {
    for flag in [&LOCKED, &SUSPENDED] {
        if flag.contains(later, user) {
            later.follow(txn, flag, user);
        }
    }
    // A history that never had the grant keeps no trace of a demotion.
    if !ADMINS.contains(later, user) {
        oversight::set_flag(txn, &ADMINS, user, false);
    }
    Ok(())
}
