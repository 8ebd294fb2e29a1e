//! Keeps the [two rows](halyard_protocol::email) of each email address in step.
//!
//! Requests change only the account's row. Each change leaves a job, which looks at both rows and mends one.

use halyard_cluster::Cluster;
use halyard_model::{Error, Format, Result};
use halyard_partition::{Builder, Job, Migration, Rows, Table, TableNo, Txn, View};
use halyard_protocol::{
    email::{
        AddAddress, Address, AddressId, FindOlderThanPassword, Holder, ListAddresses,
        ListedAddress, Listing, MOST_ADDRESSES, REMOVED_WITH_PASSWORD_SINCE, ReadHolder,
        RemoveAddress, ResetPassword, spent_link,
    },
    ordered, request,
};
use ruma::{OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    accounts,
    tables::{ACCOUNTS, LOCKED},
};

const ACCOUNTS_A_PAGE: usize = 500;

/// By each address's id.
const LISTED: Table<(OwnedUserId, String), ListedAddress> =
    Table::new(TableNo::EmailAddresses).undoable();
const HOLDERS: Table<String, Holder> = Table::new(TableNo::EmailHolders).undoable();

#[derive(Clone, Serialize, Deserialize)]
struct SettleAddress(OwnedUserId, AddressId);

impl Job for SettleAddress {
    const NAME: &'static str = "SettleAddress";
    const RUNS_APART: bool = true;
    const MERGES: bool = true;
}

/// Replies whether the holder was as expected.
#[derive(Clone, Serialize, Deserialize)]
struct SwapHolder {
    id: AddressId,
    expected: Option<Holder>,
    new: Option<Holder>,
}
request!(Command SwapHolder by id -> bool);

/// For a listing that came second.
#[derive(Clone, Serialize, Deserialize)]
struct DropListing {
    user: OwnedUserId,
    id: AddressId,
    listing: Listing,
}
request!(Command DropListing by user -> ());
ordered!(ByState: SwapHolder, DropListing);

pub fn register(builder: &mut Builder) {
    let of_closed = Migration::of_users("addresses-of-closed-accounts", remove_if_closed);
    crate::reset_mails::register(builder);
    builder
        .migration(
            Migration::of_users("addresses-in-ascii", claim_in_ascii).in_background(Format(8)),
        )
        .migration(of_closed.in_background(REMOVED_WITH_PASSWORD_SINCE))
        .query(find_older_than_password)
        .command(add)
        .command(|txn, RemoveAddress { user, id }| {
            txn.in_order(&["email", id.as_ref()])?;
            remove(txn, &user, id);
            Ok(())
        })
        .command(reset_password)
        .command(|txn, SwapHolder { id, expected, new }| {
            let key = id.as_ref().to_owned();
            if HOLDERS.get(txn, &key) != expected {
                return Ok(false);
            }
            match new {
                Some(new) => HOLDERS.put(txn, &key, &new),
                None => HOLDERS.delete(txn, &key),
            }
            Ok(true)
        })
        .command(|txn, DropListing { user, id, listing }| {
            let key = (&user, id.as_ref());
            if LISTED.get(txn, key).is_some_and(|it| it.listing == listing) {
                LISTED.delete(txn, key);
            }
            Ok(())
        })
        .quick_query(|view, ListAddresses { user }| Ok(listed(view, &user)))
        .quick_query(|view, ReadHolder { id }| Ok(HOLDERS.get(view, id.as_ref().to_owned())))
        .job(|cluster, job: SettleAddress| async move {
            while !settle(&cluster, job.clone()).await? {}
            Ok(())
        });
}

/// A release that did not know addresses may have deactivated the account, and left its rows.
fn listed(rows: &Rows, user: &UserId) -> Vec<ListedAddress> {
    match accounts::active(rows, user) {
        Ok(_) => LISTED.scan(rows, (user,)).map(|row| row.value).collect(),
        Err(_) => Vec::new(),
    }
}

fn remove_if_closed(txn: &mut Txn, user: &UserId, _: Option<()>) -> Result<Option<()>> {
    if accounts::active(txn, user).is_err() {
        remove_each(txn, user, |_| true);
    }
    Ok(None)
}

/// An address that release 0.6.0 stored as it was typed keeps its row, and becomes the holder of its usual spelling too.
fn claim_in_ascii(txn: &mut Txn, user: &UserId, _: Option<()>) -> Result<Option<()>> {
    for address in listed(txn, user).into_iter().map(|it| it.address) {
        settle_usual_spelling(txn, user, &address);
    }
    Ok(None)
}

fn settle_usual_spelling(txn: &mut Txn, user: &UserId, address: &Address) {
    if address.current() != *address {
        txn.enqueue(&SettleAddress(user.into(), address.current().id()));
    }
}

type Found = (Vec<(OwnedUserId, Address)>, Option<OwnedUserId>);

fn find_older_than_password(view: &View, query: FindOlderThanPassword) -> Result<Found> {
    let users = Vec::from_iter(ACCOUNTS.users(view, query.after.as_deref()).take(ACCOUNTS_A_PAGE));
    let mut found = Vec::new();
    for user in users.iter().filter(|user| accounts::active(view, user).is_ok()) {
        let set = view.last_in_order(user.as_str(), &[accounts::PASSWORD_KEY]);
        let changed = ACCOUNTS.stamp(view, user);
        let set = if query.was_restored { set.max(changed) } else { set };
        let is_older = |commit| Some(commit) <= set || Some(commit) == changed;
        let older = LISTED.scan(view, (user,)).filter(|row| is_older(row.commit));
        found.extend(older.map(|row| (user.clone(), row.value.address)));
    }
    Ok((found, users.get(ACCOUNTS_A_PAGE - 1).cloned()))
}

fn add(txn: &mut Txn, AddAddress { user, checked, listed }: AddAddress) -> Result<()> {
    accounts::active(txn, &user)?;
    accounts::require_unchanged(txn, &user, checked)?;
    let id = listed.address.id();
    txn.in_order(&["email", id.as_ref()])?;
    if !LISTED.contains(txn, (&user, id.as_ref())) {
        if LISTED.scan(txn, (&user,)).count() >= MOST_ADDRESSES {
            let message = format!("An account has at most {MOST_ADDRESSES} email addresses");
            return Err(Error::refused(403, "M_THREEPID_DENIED", message));
        }
        LISTED.put(txn, (&user, id.as_ref()), &listed);
    }
    txn.enqueue(&SettleAddress(user, id));
    txn.await_queue_of::<SettleAddress>();
    Ok(())
}

fn remove(txn: &mut Txn, user: &UserId, id: AddressId) {
    if let Some(listed) = LISTED.get(txn, (user, id.as_ref())) {
        LISTED.delete(txn, (user, id.as_ref()));
        txn.enqueue(&SettleAddress(user.into(), id));
        settle_usual_spelling(txn, user, &listed.address);
    }
}

pub fn remove_each(txn: &mut Txn, user: &UserId, is_meant: impl Fn(&ListedAddress) -> bool) {
    let all = Vec::from_iter(LISTED.scan(txn, (user,)).map(|row| row.value));
    for listed in all.into_iter().filter(is_meant) {
        remove(txn, user, listed.address.id());
    }
}

fn reset_password(
    txn: &mut Txn,
    ResetPassword { user, listing, set }: ResetPassword,
) -> Result<()> {
    if !LISTED.scan(txn, (&user,)).any(|row| row.value.listing == listing) {
        return Err(spent_link());
    }
    if LOCKED.contains(txn, &user) {
        return Err(Error::locked());
    }
    accounts::set_password(txn, set, Some(listing))
}

/// False if the holder has changed meanwhile.
async fn settle(cluster: &Cluster, SettleAddress(user, id): SettleAddress) -> Result<bool> {
    let log = cluster.frontier().await?;
    let claim_of = async |user: OwnedUserId| -> Result<Option<Holder>> {
        let listed = cluster.read(&log, ListAddresses { user: user.clone() }).await?;
        let found = listed
            .into_iter()
            .find(|it| [it.address.id(), it.address.current().id()].contains(&id));
        Ok(found.map(|it| Holder { user, listing: it.listing }))
    };
    let holder = cluster.read(&log, ReadHolder { id: id.clone() }).await?;
    let claim = claim_of(user.clone()).await?;
    if let Some(other) = holder.as_ref().filter(|it| it.user != user) {
        let Some(Holder { listing, .. }) = claim else { return Ok(true) };
        if claim_of(other.user.clone()).await? == holder {
            return cluster.write(DropListing { user, id, listing }).await.map(|()| true);
        }
    }
    if holder == claim {
        return Ok(true);
    }
    cluster.write(SwapHolder { id, expected: holder, new: claim }).await
}
