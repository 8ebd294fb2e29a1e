//! Each account's [backing](halyard_protocol::backing), and the end of its sessions with that.

use halyard_model::{Result, Session};
use halyard_partition::{Builder, Rows, Table, TableNo, Txn, View};
use halyard_protocol::{
    accounts::CheckedPassword,
    backing::{Backed, Backing, EndBacking, Inquiry, ListBacked, NoteBacking, SwapBacking},
};
use ruma::{OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    accounts, delayed, devices,
    tables::{ACCOUNTS, SESSIONS},
};

const ACCOUNTS_A_PAGE: usize = 100;

pub const BACKINGS: Table<OwnedUserId, BackingRow> = Table::new(TableNo::Backings).undoable();

#[derive(Default, Serialize, Deserialize)]
pub struct BackingRow {
    times_ended: u32,
    current: Option<Backing>,
    /// A later login's, which takes over if `current` is withdrawn.
    spare: Option<Backing>,
}

pub fn register(builder: &mut Builder) {
    builder.command(note).command(swap).query(list);
    builder.command(|txn, EndBacking { user }| end(txn, &user));
}

fn read(rows: &Rows, user: &UserId) -> BackingRow {
    BACKINGS.get(rows, user).unwrap_or_default()
}

pub fn times_ended(rows: &Rows, user: &UserId) -> u32 {
    read(rows, user).times_ended
}

fn note(txn: &mut Txn, command: NoteBacking) -> Result<CheckedPassword> {
    let NoteBacking { user, backing, is_first } = command;
    let hash = accounts::active(txn, &user)?.credentials.password_hash.unwrap_or_default();
    let BackingRow { times_ended, current, spare } = read(txn, &user);
    let is_as_good = current
        .as_ref()
        .is_none_or(|it| it.id != backing.id || it.inquiry.worth() <= backing.inquiry.worth());
    if !(is_first && BACKINGS.contains(txn, &user)) {
        let (current, spare) = match backing.inquiry {
            _ if is_as_good => (Some(backing), None),
            // It could never be withdrawn, so the sessions would outlast any removal.
            Inquiry::Impossible => (current, spare),
            _ => (current, Some(backing)),
        };
        BACKINGS.put(txn, &user, &BackingRow { times_ended, current, spare });
    }
    Ok(if is_first {
        CheckedPassword::backed("", 0)
    } else {
        CheckedPassword::backed(&hash, times_ended)
    })
}

fn swap(txn: &mut Txn, SwapBacking { user, expected, next }: SwapBacking) -> Result<bool> {
    let row = read(txn, &user);
    match next {
        _ if row.current != expected => return Ok(false),
        None if row.spare.is_none() => end(txn, &user)?,
        None => BACKINGS.put(txn, &user, &BackingRow { current: row.spare, spare: None, ..row }),
        current => BACKINGS.put(txn, &user, &BackingRow { current, ..row }),
    }
    Ok(true)
}

fn end(txn: &mut Txn, user: &UserId) -> Result<()> {
    let times_ended = times_ended(txn, user) + 1;
    BACKINGS.put(txn, user, &BackingRow { times_ended, ..BackingRow::default() });
    delayed::cancel_all(txn, user);
    devices::expire(txn, user, |_| true)
}

fn list(view: &View, ListBacked { after }: ListBacked) -> Result<Backed> {
    let users = Vec::from_iter(ACCOUNTS.users(view, after.as_deref()).take(ACCOUNTS_A_PAGE));
    let next = users.get(ACCOUNTS_A_PAGE - 1).cloned();
    let accounts = users.into_iter().filter_map(|user| {
        let backing = read(view, &user).current;
        // A password that is kept here takes the place of the directory's.
        let may_be_backed = backing.as_ref().is_some_and(|it| it.inquiry != Inquiry::Directory)
            || ACCOUNTS.get(view, &user)?.credentials.password_hash.is_none();
        let is_open = |it| SESSIONS.get(view, (&user, &it)).is_some_and(|it| Session::is_open(&it));
        // Pages, codes and delayed events rest on a backing without any session.
        let is_relied_on = backing.is_some() && accounts::active(view, &user).is_ok();
        (may_be_backed && (is_relied_on || devices::all(view, &user).into_iter().any(is_open)))
            .then_some((user, backing))
    });
    Ok(Backed { accounts: accounts.collect(), next })
}
