//! What is kept only for operators: where each account's requests came from, and when the last backup was made.

use halyard_model::Result;
use halyard_partition::{Builder, Table, TableNo, Txn, View};
use halyard_protocol::{
    Owned,
    operating::{
        Census, CountAccounts, ListOrigins, NoteBackup, NoteOrigins, Origin, ReadLastBackup,
    },
};
use ruma::{OwnedUserId, UserId};

use crate::{
    accounts::active,
    last_uses::LAST_USES,
    tables::{ACCOUNTS, DEVICES},
};

const ORIGINS: Table<OwnedUserId, Vec<Origin>> = Table::new(TableNo::Origins).undoable();
const LAST_BACKUP: Table<String, u64> = Table::new(TableNo::LastBackup).undoable();

const COUNTED_AT_ONCE: usize = 500;
const DAY_MS: u64 = 86_400_000;

pub fn register(builder: &mut Builder) {
    builder
        .command(|txn, NoteOrigins { user, origins }| {
            if active(txn, &user).is_ok() {
                let mut all = ORIGINS.get(txn, &user).unwrap_or_default();
                Origin::merge(&mut all, origins);
                ORIGINS.put(txn, &user, &all);
            }
            Ok(())
        })
        .quick_query(|view, ListOrigins { user }| Ok(ORIGINS.get(view, user).unwrap_or_default()))
        .command(|txn, note: NoteBackup| {
            LAST_BACKUP.put(txn, note.owner().to_owned(), &note.0);
            Ok(())
        })
        .quick_query(|view, ask: ReadLastBackup| Ok(LAST_BACKUP.get(view, ask.owner().to_owned())))
        .query(count);
}

pub fn forget_origins(txn: &mut Txn, user: &UserId) {
    if ORIGINS.contains(txn, user) {
        ORIGINS.delete(txn, user);
    }
}

fn count(
    view: &View,
    CountAccounts { after, now_ms }: CountAccounts,
) -> Result<(Census, Option<OwnedUserId>)> {
    let (mut census, mut last) = (Census::default(), None);
    for user in ACCOUNTS.users(view, after.as_deref()).take(COUNTED_AT_ONCE) {
        if active(view, &user).is_ok() {
            let logins = DEVICES.scan(view, (&user,)).map(|row| row.value.last_login_ts);
            let used = LAST_USES.scan(view, (&user,)).map(|row| row.value).chain(logins).max();
            let is_within =
                |days| used.is_some_and(|ms| now_ms.saturating_sub(ms) <= days * DAY_MS);
            census.add(Census { accounts: 1, active: Census::DAYS.map(|it| is_within(it).into()) });
        }
        last = Some(user);
    }
    Ok((census, last))
}
