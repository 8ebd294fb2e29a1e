//! Refresh tokens, spent tickets, links to providers, and decisions made in a browser.

use std::collections::HashSet;

use halyard_model::{AccessToken, Error, Format, Life, Result, Session};
use halyard_partition::{Builder, Migration, Rows, Table, TableNo, Txn};
use halyard_protocol::{
    Command,
    accounts::{CreateAccount, Devices, Login},
    backing::RemoveLink,
    moving::{MovedRefreshToken, Unlink},
    sign_on::{
        CheckProof, CreateAccountFor, ExternalId, LeaveDecision, Lineage, Link, ReadDecision,
        ReadLink, RedeemTicket, Refresh, RefreshForeign, Renew, Revoke, SessionOf,
        account_of_the_server, spent_refresh_token, spent_ticket,
    },
};
use ruma::{DeviceId, OwnedDeviceId as Device, OwnedUserId as User, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    accounts, backing, devices,
    tables::{ACCOUNTS, LOCKED, SESSIONS},
};

/// A spent ticket is remembered for this long after its end, since workers' clocks differ.
/// It stays while its session does, which a replay must end.
const CLOCK_SLACK_MS: u64 = 24 * 3_600_000;
/// Longer than a usual poll, which learns only at its end that its token has expired.
const JUST_GIVEN_MS: u64 = 120_000;
const CLEARED_A_COMMIT: usize = 64;

pub const REFRESHES: Table<(User, Device), Refreshes> = Table::new(TableNo::Refreshes);
/// By the time at which they expire, each with the session that it started.
pub const SPENT_TICKETS: Table<(User, u64, u128), [u8; 32]> = Table::new(TableNo::SpentTickets);
pub const LINKS: Table<String, User> = Table::new(TableNo::ExternalIds).undoable();
pub const MADE_FOR: Table<User, ExternalId> = Table::new(TableNo::AccountsMadeFor);
/// Each with the time at which it expires.
const DECISIONS: Table<(String, u128), (u64, String)> = Table::new(TableNo::Decisions).undoable();

/// No row means that the session has never been refreshed.
#[derive(PartialEq, Serialize, Deserialize)]
pub enum Refreshes {
    LastUsed(Lineage),
    /// The hashes of Synapse's refresh tokens. They work until one of ours has been used.
    Foreign(Vec<[u8; 32]>),
    /// The same with their limits, from format 6 on.
    Moved(Vec<MovedRefreshToken>),
    /// The last that was used, and the date of the access token that it gave.
    Renewed(Lineage, u64),
}

impl Refreshes {
    fn foreign(&self, hash: [u8; 32]) -> Option<MovedRefreshToken> {
        let unlimited = MovedRefreshToken { hash, expires_ts: None, session_ends_ts: None };
        match self {
            Self::LastUsed(_) | Self::Renewed(..) => None,
            Self::Foreign(hashes) => hashes.contains(&hash).then_some(unlimited),
            Self::Moved(tokens) => tokens.iter().find(|token| token.hash == hash).copied(),
        }
    }
}

pub fn register(builder: &mut Builder) {
    builder
        .migration(
            Migration::of_users("logins-as-the-server", end_logins_as_the_server)
                .in_background(Format(8)),
        )
        .command(renew)
        .command(refresh_foreign)
        .command(revoke)
        .command(redeem)
        .command(create_account)
        .command(|txn, Link { id, user, replaces }| {
            let id = id.as_ref().to_owned();
            if let Some(known) = LINKS.get(txn, &id).filter(|known| !replaces || *known == user) {
                return Ok(known);
            }
            txn.in_order(&[<Link as Command>::NAME])?;
            LINKS.put(txn, &id, &user);
            Ok(user)
        })
        .command(|txn, RemoveLink { id, user }| {
            txn.in_order(&[<Link as Command>::NAME])?;
            if LINKS.get(txn, id.as_ref().to_owned()) == Some(user) {
                LINKS.delete(txn, id.as_ref().to_owned());
            }
            Ok(())
        })
        .step(|txn, id, Unlink| {
            LINKS.delete(txn, id);
            Ok(())
        })
        .command(leave_decision)
        .quick_query(|view, CheckProof { user, checked }| {
            accounts::require_unchanged(view, &user, Some(checked))?;
            if LOCKED.contains(view, &user) { Err(Error::locked()) } else { Ok(()) }
        })
        .quick_query(|view, ReadLink { id }| Ok(LINKS.get(view, id.as_ref().to_owned())))
        .quick_query(|view, ReadDecision { shelf, topic }| {
            Ok(DECISIONS.get(view, (shelf, topic)).map(|(_, sealed)| sealed))
        });
}

/// Refuses the account that sends notices.
pub fn require_not_the_server(rows: &Rows, user: &UserId) -> Result<()> {
    match MADE_FOR.get(rows, user).is_some_and(|id| id == ExternalId::of_the_server()) {
        true => Err(account_of_the_server()),
        false => Ok(()),
    }
}

/// Release 0.6.0 allowed them.
fn end_logins_as_the_server(txn: &mut Txn, user: &UserId, _: Option<()>) -> Result<Option<()>> {
    if require_not_the_server(txn, user).is_err() {
        devices::expire(txn, user, Session::is_open)?;
    }
    Ok(None)
}

/// For when the device's session is replaced or ended.
pub fn forget_refreshes(txn: &mut Txn, user: &UserId, device: &DeviceId) {
    if REFRESHES.contains(txn, (user, device)) {
        REFRESHES.delete(txn, (user, device));
    }
}

fn refresh(txn: &mut Txn, Refresh { user, device, token_hash, lineage }: Refresh) -> Result<()> {
    let key = (&user, &device);
    let stored = SESSIONS.get(txn, key).filter(|it| Session::is_of(it, &token_hash));
    if !Session::is_open(&stored.ok_or_else(AccessToken::unknown)?) {
        return Err(AccessToken::expired());
    }
    if let Some(Refreshes::LastUsed(used) | Refreshes::Renewed(used, _)) = REFRESHES.get(txn, key)
        && !lineage.may_follow(used)
    {
        return Err(spent_refresh_token());
    }
    if LOCKED.contains(txn, &user) {
        return Err(Error::locked());
    }
    REFRESHES.put(txn, key, &Refreshes::LastUsed(lineage));
    Ok(())
}

fn renew(txn: &mut Txn, command: Renew) -> Result<u64> {
    let Renew { user, key, ts, lifetime_ms, refresh: given } = command;
    let Refresh { device, token_hash, lineage, .. } = given.clone();
    let expires_ts = match REFRESHES.get(txn, (&user, &device)) {
        Some(Refreshes::Renewed(_, date))
            if date.abs_diff(ts + lifetime_ms) < JUST_GIVEN_MS.min(lifetime_ms / 2) =>
        {
            date
        }
        _ => ts + lifetime_ms,
    };
    refresh(txn, given)?;
    txn.in_order(&["refresh", device.as_str()])?;
    REFRESHES.put(txn, (&user, &device), &Refreshes::Renewed(lineage, expires_ts));
    let ends_ts = SESSIONS.get(txn, (&user, &device)).as_ref().and_then(Session::ends_ts);
    let next = Session::hash_in_turn(&token_hash, Renew::secret(key, expires_ts), expires_ts);
    let token_hash = Session::hash_until(next, ends_ts);
    devices::replace_token(txn, &user, Session { device, token_hash });
    Ok(expires_ts)
}

fn refresh_foreign(txn: &mut Txn, command: RefreshForeign) -> Result<Device> {
    let RefreshForeign { user, refresh_hash, token_hash, ts } = command;
    let (token, row) = REFRESHES
        .scan(txn, (&user,))
        .find_map(|row| Some((row.value.foreign(refresh_hash)?, row)))
        .filter(|(token, _)| token.is_live_at(ts))
        .ok_or_else(AccessToken::foreign)?;
    let (device, token_hash) = (row.key.1, Session::hash_until(token_hash, token.session_ends_ts));
    let session = Session { device: device.clone(), token_hash };
    accounts::start_session(txn, &user, Login { session, display_name: None, ts, life: Life(0) })?;
    REFRESHES.put(txn, (&user, &device), &row.value);
    Ok(device)
}

fn revoke(txn: &mut Txn, Revoke { user, session }: Revoke) -> Result<()> {
    let hash = match session {
        SessionOf::Token { hash } => Some(hash),
        SessionOf::Ticket { id, expires_ts } => SPENT_TICKETS.get(txn, (&user, expires_ts, id)),
    };
    let mut found = devices::all(txn, &user);
    let is_meant = |(stored, given)| Session::is_of(&stored, &given);
    found.retain(|device| SESSIONS.get(txn, (&user, device)).zip(hash).is_some_and(is_meant));
    devices::delete(txn, &user, Devices::These(found))
}

fn redeem(txn: &mut Txn, command: RedeemTicket) -> Result<()> {
    let RedeemTicket { user, ticket, expires_ts, start } = command;
    accounts::require_unchanged(txn, &user, Some(start.checked))?;
    if SPENT_TICKETS.contains(txn, (&user, expires_ts, ticket)) {
        return Err(spent_ticket());
    }
    let sessions = Vec::from_iter(SESSIONS.scan(txn, (&user,)).map(|row| row.value));
    let live = HashSet::<_>::from_iter(sessions.iter().map(Session::name));
    let old = SPENT_TICKETS
        .scan(txn, (&user,))
        .take_while(|row| row.key.1 + CLOCK_SLACK_MS < start.login.ts);
    let done = old.filter(|row| !live.contains(Session::name(&row.value))).map(|row| row.key);
    for key in Vec::from_iter(done.take(CLEARED_A_COMMIT)) {
        SPENT_TICKETS.delete(txn, key);
    }
    SPENT_TICKETS.put(txn, (&user, expires_ts, ticket), &start.login.session.token_hash);
    accounts::start_session(txn, &user, start.login)
}

pub fn create_account(txn: &mut Txn, command: CreateAccountFor) -> Result<()> {
    let CreateAccountFor { user, id, display_name } = command;
    // Not once it has been unlinked.
    if MADE_FOR.get(txn, &user).as_ref() == Some(&id) && backing::times_ended(txn, &user) == 0 {
        return Ok(());
    }
    accounts::create(txn, CreateAccount { user: user.clone(), password_hash: None, login: None })?;
    MADE_FOR.put(txn, &user, &id);
    let mut account = accounts::active(txn, &user)?;
    account.profile.displayname = display_name.or(account.profile.displayname);
    ACCOUNTS.put(txn, &user, &account);
    Ok(())
}

fn leave_decision(txn: &mut Txn, command: LeaveDecision) -> Result<()> {
    let LeaveDecision { shelf, topic, sealed, now_ts, expires_ts, replaces } = command;
    if !replaces && DECISIONS.get(txn, (&shelf, topic)).is_some_and(|(end, _)| now_ts < end) {
        return Err(Error::forbidden("This has been answered already"));
    }
    let expired = DECISIONS.scan(txn, (&shelf,)).filter(|row| row.value.0 <= now_ts);
    for row in Vec::from_iter(expired.take(CLEARED_A_COMMIT)) {
        DECISIONS.delete(txn, row.key);
    }
    DECISIONS.put(txn, (&shelf, topic), &(expires_ts, sealed));
    Ok(())
}
