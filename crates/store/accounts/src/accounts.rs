//! An account's life, from registration to deactivation, and the summary that a worker loads.

use halyard_model::{AccessToken, AccountChange, Error, Position, Result, Session, now_ms};
use halyard_partition::{Builder, Rows, Txn, View};
use halyard_protocol::{
    At,
    accounts::{
        Account, AccountStatus, AskingSession, CheckedPassword, CreateAccount, CreateForOwner,
        Credentials, Deactivate, DeactivateAsOperator, DeviceStatus, Devices, ImportAccount,
        Likeness, LoadAccounts, Login, Profile, ProfileField, ReadCredentials, ReadLikenesses,
        ReadProfile, SetLocked, SetPassword, SetProfile, StampProfile, StartSession, name_in_use,
        name_is_closed,
    },
    email::Listing,
    push::{ForRooms, ReadForRooms},
};
use ruma::{OwnedUserId, UserId};

use crate::{
    AnnounceProfile, LeaveRooms, account_data, backing, delayed, devices, erasing, inbox,
    oversight,
    profile_sync::UNCHANGED,
    sign_on::require_not_the_server,
    tables::{
        ACCOUNTS, ADMINS, AccountRow, CREATED_TS, ERASED, KEY_COUNTS, KEY_STREAMS, LOCKED,
        PROFILE_CHANGES, SESSIONS, SIGNING_KEYS, SUSPENDED,
    },
    watches,
};

const PROFILE_KEY: &str = "profile";
/// Orders logins after a deletion that also means devices which do not exist yet. One key serves for all
/// of them, so that made-up names take no room.
pub const ABSENT_DEVICES_KEY: &str = "absent devices";
pub const PASSWORD_KEY: &str = "password";

pub fn register(builder: &mut Builder) {
    builder
        .command(create)
        .command(|txn, CreateForOwner(command)| create_for_owner(txn, command))
        .import(import)
        .command(|txn, StartSession { user, checked, login }| {
            require_unchanged(txn, &user, Some(checked))?;
            start_session(txn, &user, login)
        })
        .command(|txn, command| set_password(txn, command, None))
        .command(set_profile)
        .command(|txn, StampProfile { .. }| txn.in_order(&[PROFILE_KEY]))
        .command(|txn, Deactivate { user, checked, erases }| {
            require_unchanged(txn, &user, Some(checked))?;
            if erases {
                erasing::begin(txn, &user);
            }
            deactivate(txn, user)
        })
        .command(deactivate_as_operator)
        .quick_query(|view, ReadCredentials { user }| {
            Ok(ACCOUNTS.get(view, user).map(|account| account.credentials))
        })
        .quick_query(|view, ReadProfile { user }| {
            Ok(ACCOUNTS.get(view, user).map(|account| account.profile))
        })
        .quick_query(|view, ReadLikenesses { users }| {
            let users = users.iter().take_while(|_| view.has_time());
            Ok(users.map(|user| likeness(view, user)).collect())
        })
        .quick_query(|view, ReadForRooms { users }| {
            let users = users.iter().take_while(|_| view.has_time());
            let read = |user: &UserId| {
                Some(ForRooms {
                    likeness: likeness(view, user)?,
                    watches: watches::read(view, user),
                })
            };
            Ok(users.map(|user| read(user)).collect())
        })
        .quick_query(|view, LoadAccounts { users }| {
            Ok(users
                .iter()
                .take_while(|_| view.has_time())
                .map(|user| summarise(view, user))
                .collect())
        });
}

pub fn active(rows: &Rows, user: &UserId) -> Result<AccountRow> {
    let account = ACCOUNTS.get(rows, user).filter(|account| !account.credentials.deactivated);
    account.ok_or_else(|| Error::forbidden(format!("{user} is not an active account")))
}

pub fn require_unchanged(
    rows: &Rows,
    user: &UserId,
    checked: Option<CheckedPassword>,
) -> Result<()> {
    let Some(CheckedPassword(hash)) = checked else { return Ok(()) };
    require_not_the_server(rows, user)?;
    let stored = active(rows, user)?.credentials.password_hash.unwrap_or_default();
    if hash.lines().next().unwrap_or_default() != stored {
        return Err(Error::forbidden("The password has just been changed"));
    }
    let ends = backing::times_ended(rows, user);
    let needs_no_backing = hash == stored && (ends == 0 || !hash.is_empty());
    if !needs_no_backing && hash != CheckedPassword::backed(&stored, ends).0 {
        return Err(Error::forbidden("This login has been ended. Begin again"));
    }
    Ok(())
}

/// A refresh of its token does not end a session.
pub fn require_asking(rows: &Rows, user: &UserId, by: &AskingSession) -> Result<()> {
    let Some(Session { device, token_hash }) = by.0.get() else { return Ok(()) };
    match SESSIONS.get(rows, (user, device)).filter(|it| Session::is_of(it, token_hash)) {
        Some(stored) if Session::is_open(&stored) => Ok(()),
        Some(_) => Err(AccessToken::expired()),
        None => Err(AccessToken::refusal(token_hash)),
    }
}

/// Every way of making an account ends here, but for a move from another homeserver.
pub fn create(txn: &mut Txn, command: CreateAccount) -> Result<()> {
    if txn.are_names_closed() && !ACCOUNTS.contains(txn, &command.user) {
        return Err(name_is_closed(&command.user));
    }
    create_for_owner(txn, command)
}

pub fn create_for_owner(
    txn: &mut Txn,
    CreateAccount { user, password_hash, login }: CreateAccount,
) -> Result<()> {
    if ACCOUNTS.contains(txn, &user) || crate::moving::SPELLINGS.contains(txn, &user) {
        return Err(name_in_use(&user));
    }
    let credentials = Credentials { password_hash, deactivated: false };
    let profile = Profile { displayname: Some(user.localpart().to_owned()), avatar_url: None };
    ACCOUNTS.put(txn, &user, &AccountRow { credentials, profile });
    CREATED_TS.put(txn, &user, &now_ms());
    devices::list(txn, &user, Vec::new());
    if let Some(login) = login {
        devices::log_in(txn, &user, login);
    }
    Ok(())
}

fn import(txn: &mut Txn, command: ImportAccount) -> Result<()> {
    let ImportAccount { user, password_hash, logins, status } = command;
    let has_session = |Session { device, token_hash }: &Session| {
        SESSIONS.get(txn, (&user, device)).as_ref() == Some(token_hash)
    };
    let is_as_asked = |AccountRow { credentials, .. }| match status {
        AccountStatus::Deactivated => credentials.deactivated,
        AccountStatus::Erased => ERASED.contains(txn, &user),
        AccountStatus::Locked if !LOCKED.contains(txn, &user) => false,
        _ => !credentials.deactivated && credentials.password_hash == password_hash,
    };
    if ACCOUNTS.get(txn, &user).is_some_and(is_as_asked)
        && logins.iter().all(|login| has_session(&login.session))
    {
        return Ok(());
    }
    create(txn, CreateAccount { user: user.clone(), password_hash, login: None })?;
    devices::check_count(logins.len())?;
    logins.into_iter().for_each(|login| devices::import(txn, &user, login));
    match status {
        AccountStatus::Active => Ok(()),
        AccountStatus::Locked => oversight::set_locked(txn, SetLocked { user, is_locked: true }),
        AccountStatus::Deactivated => deactivate(txn, user),
        AccountStatus::Erased => {
            erasing::begin(txn, &user);
            deactivate(txn, user)
        }
    }
}

pub fn start_session(txn: &mut Txn, user: &UserId, login: Login) -> Result<()> {
    if LOCKED.contains(txn, user) {
        return Err(Error::locked());
    }
    devices::in_order(txn, &login.session.device)?;
    txn.check_order(&[ABSENT_DEVICES_KEY])?;
    let mut others = devices::all(txn, user);
    others.retain(|device| *device != login.session.device);
    devices::check_count(others.len() + 1)?;
    devices::log_in(txn, user, login);
    Ok(())
}

/// `link` is that of the address whose mail has allowed it.
pub fn set_password(txn: &mut Txn, command: SetPassword, link: Option<Listing>) -> Result<()> {
    require_unchanged(txn, &command.user, command.checked.clone())?;
    require_not_the_server(txn, &command.user)?;
    let mut account = active(txn, &command.user)?;
    txn.in_order(&[PASSWORD_KEY])?;
    crate::email::remove_each(txn, &command.user, |listed| command.removes(listed, link));
    account.credentials.password_hash = Some(command.password_hash);
    ACCOUNTS.put(txn, &command.user, &account);
    devices::delete(txn, &command.user, command.log_out)
}

fn set_profile(txn: &mut Txn, SetProfile { user, field }: SetProfile) -> Result<()> {
    let mut account = active(txn, &user)?;
    let before = account.profile.clone();
    txn.in_order(&[PROFILE_KEY])?;
    match field {
        ProfileField::DisplayName(name) => account.profile.displayname = name,
        ProfileField::AvatarUrl(url) => account.profile.avatar_url = url,
    }
    if account.profile != before {
        ACCOUNTS.put(txn, &user, &account);
        let date = halyard_model::Added::new(halyard_model::agreed_ms());
        PROFILE_CHANGES.put(txn, &user, &date);
        txn.enqueue(&AnnounceProfile { user });
    }
    Ok(())
}

pub fn deactivate_as_operator(txn: &mut Txn, command: DeactivateAsOperator) -> Result<()> {
    let DeactivateAsOperator { user, erases } = command;
    let missing = || Error::not_found(format!("{user} has no account"));
    let account = ACCOUNTS.get(txn, &user).ok_or_else(missing)?;
    let erases = erases && !ERASED.contains(txn, &user);
    if erases {
        erasing::begin(txn, &user);
    }
    if erases || !account.credentials.deactivated { deactivate(txn, user) } else { Ok(()) }
}

fn deactivate(txn: &mut Txn, user: OwnedUserId) -> Result<()> {
    let credentials = Credentials { password_hash: None, deactivated: true };
    ACCOUNTS.put(txn, &user, &AccountRow { credentials, profile: Profile::default() });
    devices::delete(txn, &user, Devices::All)?;
    // That of a bridge which names no device.
    txn.publish_account(&user, AccountChange::SessionEnded("".into()));
    SIGNING_KEYS.delete(txn, &user);
    crate::profile_fields::replace(txn, &user, Default::default())?;
    oversight::set_flag(txn, &ADMINS, &user, false);
    crate::email::remove_each(txn, &user, |_| true);
    crate::operating::forget_origins(txn, &user);
    delayed::clear(txn, &user);
    txn.enqueue(&LeaveRooms { user });
    Ok(())
}

fn likeness(view: &View, user: &UserId) -> Option<Likeness> {
    let account = ACCOUNTS.get(view, user)?;
    if account.credentials.deactivated {
        let erased = ERASED.stamped(view, user).and_then(|(commit, ())| view.position_of(commit));
        return Some(Likeness::Deactivated { erased });
    }
    let Some((changed, _)) = PROFILE_CHANGES.stamped(view, user) else {
        return Some(Likeness::Profile(At { position: UNCHANGED, value: account.profile }));
    };
    // A change after the horizon has a job of its own still to come, which finds every room.
    view.at((changed, account.profile)).map(Likeness::Profile)
}

fn summarise(view: &View, user: &UserId) -> Option<Account> {
    if !ACCOUNTS.contains(view, user) {
        return None;
    }
    let position = |commit| view.position_of(commit).expect("it was read as of the horizon");
    let devices = devices::all(view, user).into_iter().filter_map(|device| {
        let (started, token_hash) = SESSIONS.stamped(view, (user, &device))?;
        let counted = KEY_COUNTS.stamped(view, (user, &device));
        let (commit, value) = counted.unwrap_or((started, Default::default()));
        Some(DeviceStatus {
            key_counts: At { position: position(commit), value },
            last_to_device: inbox::newest(view, user, &device),
            session: Session { device, token_hash },
        })
    });
    Some(Account {
        devices: devices.collect(),
        settings: account_data::settings(view, user),
        is_locked: LOCKED.contains(view, user),
        is_suspended: SUSPENDED.contains(view, user),
        data_changed: account_data::last_changed(view, user),
        keys_changed: KEY_STREAMS.stamped(view, user).map_or(Position(0), |(at, _)| position(at)),
    })
}
