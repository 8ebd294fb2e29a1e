//! Listing accounts, locking and suspending them, and making them admins.

use halyard_model::{AccountChange, Error, Result};
use halyard_partition::{Builder, Rows, Table, Txn, View};
use halyard_protocol::{
    accounts::{
        AccountFacts, AccountOrder, AccountStatus, DescribeAccounts, ListAccounts, ListedAccount,
        MayAct, MayAdminister, RankAccounts, SetAdmin, SetLocked, SetSuspended,
    },
    finding::folded,
    listing::{Ranked, SortKey},
};
use ruma::{OwnedUserId, UserId};

use crate::{
    accounts::active,
    files::uploaded_bytes,
    tables::{ACCOUNTS, ADMINS, AccountRow, CREATED_TS, ERASED, LOCKED, SESSIONS, SUSPENDED},
};

const LISTED_AT_ONCE: usize = 1000;

pub fn register(builder: &mut Builder) {
    builder
        .command(set_locked)
        .command(|txn, SetSuspended { user, is_suspended }| {
            change(txn, "suspended", &SUSPENDED, &user, is_suspended)?;
            txn.publish_account(&user, AccountChange::Suspended(is_suspended));
            Ok(())
        })
        .command(|txn, SetAdmin { user, is_admin }| change(txn, "admin", &ADMINS, &user, is_admin))
        .quick_query(|view, MayAct { user }| Ok(may_act(view, &user)))
        .quick_query(|view, MayAdminister { user }| {
            Ok(ADMINS.contains(view, &user) && may_act(view, &user))
        })
        .query(|view, DescribeAccounts(users)| {
            Ok(users.into_iter().map(|user| facts(view, user)).collect())
        })
        .query(rank)
        .query(|view, ListAccounts { after }| {
            let users = ACCOUNTS.users(view, after.as_deref());
            Ok(users.filter_map(|user| listed(view, user)).take(LISTED_AT_ONCE).collect())
        });
}

/// Refuses an account that is locked or suspended.
pub fn require_free(rows: &Rows, user: &UserId) -> Result<()> {
    if LOCKED.contains(rows, user) {
        return Err(Error::locked());
    }
    if SUSPENDED.contains(rows, user) { Err(Error::suspended()) } else { Ok(()) }
}

fn may_act(rows: &Rows, user: &UserId) -> bool {
    active(rows, user).is_ok() && require_free(rows, user).is_ok()
}

fn facts(view: &View, user: OwnedUserId) -> Option<AccountFacts> {
    let AccountRow { credentials, profile } = ACCOUNTS.get(view, &user)?;
    let status = match credentials.deactivated {
        true if ERASED.contains(view, &user) => AccountStatus::Erased,
        true => AccountStatus::Deactivated,
        false if LOCKED.contains(view, &user) => AccountStatus::Locked,
        false => AccountStatus::Active,
    };
    Some(AccountFacts {
        profile,
        status,
        is_suspended: SUSPENDED.contains(view, &user),
        is_admin: ADMINS.contains(view, &user),
        created_ts: CREATED_TS.get(view, &user),
        user,
    })
}

fn listed(view: &View, user: OwnedUserId) -> Option<ListedAccount> {
    let AccountFacts { user, status, is_suspended: suspended, is_admin: admin, .. } =
        facts(view, user)?;
    let (devices, uploaded_bytes) =
        (SESSIONS.scan(view, (&user,)).count(), uploaded_bytes(view, &user));
    Some(ListedAccount { user, status, devices, uploaded_bytes, suspended, admin })
}

fn rank(view: &View, query: RankAccounts) -> Result<Ranked<OwnedUserId>> {
    let matches = |it: &AccountFacts| {
        let names = [Some(it.user.localpart()), it.profile.displayname.as_deref()];
        query.is_admin.is_none_or(|wanted| wanted == it.is_admin)
            && query.is_locked.is_none_or(|wanted| wanted == it.is_locked())
            && query.is_deactivated.is_none_or(|wanted| wanted == it.is_deactivated())
            && names.into_iter().flatten().any(|name| folded(name).contains(&query.in_name))
    };
    let text = |text: &Option<String>| text.clone().map_or(SortKey::Absent, SortKey::Text);
    let key = |it: &AccountFacts| match query.order {
        AccountOrder::Name => SortKey::Absent,
        AccountOrder::Admin => SortKey::Number(it.is_admin.into()),
        AccountOrder::Deactivated => SortKey::Number(it.is_deactivated().into()),
        AccountOrder::Locked => SortKey::Number(it.is_locked().into()),
        AccountOrder::Displayname => text(&it.profile.displayname),
        AccountOrder::AvatarUrl => text(&it.profile.avatar_url),
        AccountOrder::CreationTs => SortKey::Number(it.created_ts.unwrap_or(0) as i64),
    };
    let users = ACCOUNTS.users(view, None).filter(|it| folded(it.as_str()).contains(&query.in_id));
    let found = users.filter_map(|user| facts(view, user)).filter(matches);
    Ok(Ranked::new(found.map(|it| (key(&it), it.user)), query.window))
}

pub fn set_locked(txn: &mut Txn, SetLocked { user, is_locked }: SetLocked) -> Result<()> {
    change(txn, "locked", &LOCKED, &user, is_locked)?;
    txn.publish_account(&user, AccountChange::Locked(is_locked));
    Ok(())
}

type Flag = Table<OwnedUserId, ()>;

fn change(txn: &mut Txn, name: &str, flag: &Flag, user: &UserId, is_set: bool) -> Result<()> {
    active(txn, user)?;
    txn.in_order(&[name])?;
    set_flag(txn, flag, user, is_set);
    Ok(())
}

pub fn set_flag(txn: &mut Txn, flag: &Flag, user: &UserId, is_set: bool) {
    if is_set {
        flag.put(txn, user, &());
    } else if flag.contains(txn, user) {
        flag.delete(txn, user);
    }
}
