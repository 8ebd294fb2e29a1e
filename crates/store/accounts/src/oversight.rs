//! Listing and locking accounts, and each one's total of uploads.

use halyard_model::{AccountChange, Error, Result};
use halyard_partition::{Builder, Rows, Txn, View};
use halyard_protocol::accounts::{
    AccountStatus, CountUpload, HasUploads, ListAccounts, ListedAccount, MayAct, RefundUpload,
    SetLocked,
};
use ruma::{OwnedUserId, UserId};

use crate::{
    accounts::active,
    tables::{ACCOUNTS, ERASED, LOCKED, SESSIONS, UPLOADED_BYTES},
};

const LISTED_AT_ONCE: usize = 1000;

pub fn register(builder: &mut Builder) {
    builder
        .command(set_locked)
        .command(count_upload)
        .command(|txn, RefundUpload { user, bytes }| {
            let total = uploaded_bytes(txn, &user).saturating_sub(bytes);
            UPLOADED_BYTES.put(txn, &user, &total);
            Ok(())
        })
        .quick_query(|view, MayAct { user }| {
            Ok(active(view, &user).is_ok() && !LOCKED.contains(view, &user))
        })
        .query(|view, HasUploads| {
            Ok(UPLOADED_BYTES.users(view, None).any(|user| uploaded_bytes(view, &user) > 0))
        })
        .query(|view, ListAccounts { after }| {
            let users = ACCOUNTS.users(view, after.as_deref());
            Ok(users.filter_map(|user| listed(view, user)).take(LISTED_AT_ONCE).collect())
        });
}

fn listed(view: &View, user: OwnedUserId) -> Option<ListedAccount> {
    let status = match ACCOUNTS.get(view, &user)?.credentials.deactivated {
        true if ERASED.contains(view, &user) => AccountStatus::Erased,
        true => AccountStatus::Deactivated,
        false if LOCKED.contains(view, &user) => AccountStatus::Locked,
        false => AccountStatus::Active,
    };
    let devices = SESSIONS.scan(view, (&user,)).count();
    Some(ListedAccount { status, devices, uploaded_bytes: uploaded_bytes(view, &user), user })
}

pub fn set_locked(txn: &mut Txn, SetLocked { user, is_locked }: SetLocked) -> Result<()> {
    active(txn, &user)?;
    match is_locked {
        true => LOCKED.put(txn, &user, &()),
        false => LOCKED.delete(txn, &user),
    }
    txn.publish_account(&user, AccountChange::Locked(is_locked));
    Ok(())
}

fn uploaded_bytes(rows: &Rows, user: &UserId) -> u64 {
    UPLOADED_BYTES.get(rows, user).unwrap_or(0)
}

fn count_upload(txn: &mut Txn, command: CountUpload) -> Result<()> {
    let CountUpload { user, bytes, quota_bytes } = command;
    let total = uploaded_bytes(txn, &user).saturating_add(bytes);
    if total > quota_bytes {
        let mib = quota_bytes >> 20;
        return Err(Error::forbidden(format!("An account may upload {mib} MiB in all")));
    }
    UPLOADED_BYTES.put(txn, &user, &total);
    Ok(())
}
