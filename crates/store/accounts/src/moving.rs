//! An account's steps in a [move from another homeserver](halyard_protocol::moving).

use halyard_model::{AccountChange, Error, Life, Result, Session};
use halyard_partition::{Builder, Table, TableNo, Txn};
use halyard_protocol::{
    accounts::{AccountStatus, Credentials, Login},
    moving::{AccountPart, ReadSpelling, SetSpelling},
    new_request_id,
};
use ruma::{OwnedUserId, UserId};

use crate::{
    account_data, backup, devices, inbox,
    oversight::set_flag,
    pre_keys,
    sign_on::{REFRESHES, Refreshes},
    signed::SignedKey,
    tables::{
        ACCOUNTS, ADMINS, AccountRow, BACKUP_KEYS, BACKUPS, CREATED_TS, DEVICES, DeviceRow, ERASED,
        FILTERS, KEY_COUNTS, KEY_STREAMS, LOCKED, SIGNED_MASTER_KEYS, SIGNING_KEYS, SUSPENDED,
        UPLOADED_BYTES,
    },
};

pub const SPELLINGS: Table<OwnedUserId, OwnedUserId> = Table::new(TableNo::Spellings).undoable();

pub fn register(builder: &mut Builder) {
    builder.quick_query(|view, ReadSpelling { user }| Ok(SPELLINGS.get(view, user)));
    builder.command(|txn, SetSpelling { user, account }| {
        match account {
            Some(account) => SPELLINGS.put(txn, &user, &account),
            None => SPELLINGS.delete(txn, &user),
        }
        Ok(())
    });
    builder.step(|txn, user, parts: Vec<AccountPart>| {
        let user = UserId::parse(user).map_err(Error::invalid_param)?;
        if !txn.has_moved_in() {
            if ACCOUNTS.contains(txn, &user) {
                return Err(Error::forbidden(
                    "the name has an account here that did not come from Synapse",
                ));
            }
            devices::list(txn, &user, Vec::new());
        }
        parts.into_iter().try_for_each(|part| take(txn, &user, part))
    });
}

fn take(txn: &mut Txn, user: &UserId, part: AccountPart) -> Result<()> {
    match part {
        AccountPart::Identity {
            password_hash,
            status,
            is_suspended,
            is_admin,
            created_ts,
            profile,
            uploaded_bytes,
            key_stream,
        } => {
            let deactivated = matches!(status, AccountStatus::Deactivated | AccountStatus::Erased);
            let credentials = Credentials { password_hash, deactivated };
            ACCOUNTS.put(txn, user, &AccountRow { credentials, profile });
            if deactivated {
                crate::profile_fields::replace(txn, user, Default::default())?;
            }
            set_flag(txn, &LOCKED, user, status == AccountStatus::Locked);
            set_flag(txn, &ERASED, user, status == AccountStatus::Erased);
            set_flag(txn, &SUSPENDED, user, is_suspended);
            set_flag(txn, &ADMINS, user, is_admin && !deactivated);
            created_ts.iter().for_each(|ts| CREATED_TS.put(txn, user, ts));
            if status == AccountStatus::Erased {
                crate::erasing::begin(txn, user);
            }
            UPLOADED_BYTES.put(txn, user, &uploaded_bytes);
            KEY_STREAMS.put(txn, user, key_stream);
            txn.publish_account(user, AccountChange::Locked(status == AccountStatus::Locked));
            txn.publish_account(user, AccountChange::Suspended(is_suspended));
        }
        AccountPart::Device { device, token_hash, display_name, last_seen_ts: ts, keys } => {
            let keys =
                keys.map(|keys| SignedKey::parse(&keys).map(|it| it.to_json())).transpose()?;
            DEVICES.put(
                txn,
                (user, &device),
                &DeviceRow { display_name, last_login_ts: ts, keys, imported: Default::default() },
            );
            let session = match token_hash {
                Some(token_hash) => Session { device, token_hash },
                None => Session::without_token(device, new_request_id()),
            };
            devices::log_in(txn, user, Login { session, display_name: None, ts, life: Life(0) });
        }
        AccountPart::RefreshTokens(device, hashes) => {
            REFRESHES.put(txn, (user, &device), &Refreshes::Foreign(hashes));
        }
        AccountPart::LimitedRefreshTokens(device, tokens) => {
            REFRESHES.put(txn, (user, &device), &Refreshes::Moved(tokens));
        }
        AccountPart::NoDevice(device) => {
            let mut others = devices::all(txn, user);
            others.retain(|other| *other != device);
            devices::list(txn, user, others);
            devices::remove(txn, user, device);
        }
        AccountPart::PreKeys { device, one_time, fallback } => {
            devices::find(txn, user, &device)?;
            pre_keys::replace(txn, (user, &device), one_time, fallback)?;
        }
        AccountPart::LaterOneTimeKeys(device, keys) => {
            let (owner, mut counts) =
                ((user, &*device), KEY_COUNTS.get(txn, (user, &device)).unwrap_or_default());
            pre_keys::add(txn, owner, keys, Vec::new(), &mut counts)?;
            pre_keys::set_counts(txn, owner, counts);
        }
        AccountPart::Mail { device, continues, events } => {
            devices::find(txn, user, &device)?;
            if !continues {
                inbox::clear(txn, user, &device);
            }
            inbox::append(txn, user, &device, events);
        }
        AccountPart::SigningKeys(own, signed) => {
            for key in [&own.master, &own.self_signing, &own.user_signing].into_iter().flatten() {
                SignedKey::parse(key)?;
            }
            SIGNING_KEYS.put(txn, user, &own);
            SIGNED_MASTER_KEYS.clear(txn, (user,));
            for (owner, master) in signed {
                let master = SignedKey::parse(&master)?;
                SIGNED_MASTER_KEYS.put(txn, (user, &owner, master.digest()), &master.to_json());
            }
        }
        AccountPart::Data(data) => account_data::set(txn, user, data)?,
        AccountPart::NoOtherData(kept) => account_data::keep_only(txn, user, &kept)?,
        AccountPart::ProfileFields(fields) => crate::profile_fields::replace(txn, user, fields)?,
        AccountPart::Filter(id, filter) => FILTERS.put(txn, (user, &id), &filter),
        AccountPart::Backup(version, None) => backup::discard(txn, user, version),
        AccountPart::Backup(version, backup) => BACKUPS.put(txn, (user, version), &backup),
        AccountPart::BackupKeys { version, room, continues, keys } => {
            let table = BACKUP_KEYS.without_undo();
            if !continues {
                table.clear(txn, (user, version, &room));
            }
            keys.iter().for_each(|(id, key)| table.put(txn, (user, version, &room, id), key));
        }
    }
    Ok(())
}
