//! Keeps the [two rows](halyard_protocol::email) of each email address in step.
//!
//! Requests change only the account's row. Each change leaves a job, which looks at both rows and mends one.

use halyard_cluster::Cluster;
use halyard_model::{Error, Result};
use halyard_partition::{Builder, Job, Table, TableNo, Txn};
use halyard_protocol::{
    email::{
        AddAddress, AddressId, Holder, ListAddresses, ListedAddress, Listing, MOST_ADDRESSES,
        ReadHolder, RemoveAddress, ResetPassword, SINCE, spent_link,
    },
    ordered, request,
};
use ruma::{OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{accounts, tables::LOCKED};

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
    builder
        .command(add)
        .command(|txn, RemoveAddress { user, id }| {
            txn.in_order(&["email", id.as_ref()])?;
            remove(txn, &user, id);
            Ok(())
        })
        .command(reset_password)
        .command(|txn, SwapHolder { id, expected, new }| {
            require_format(txn)?;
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
        .quick_query(|view, ListAddresses { user }| {
            Ok(LISTED.scan(view, (&user,)).map(|row| row.value).collect())
        })
        .quick_query(|view, ReadHolder { id }| Ok(HOLDERS.get(view, id.as_ref().to_owned())))
        .job(|cluster, job: SettleAddress| async move {
            while !settle(&cluster, job.clone()).await? {}
            Ok(())
        });
}

fn require_format(txn: &Txn) -> Result<()> {
    match txn.format() >= SINCE {
        true => Ok(()),
        false => Err(Error::unavailable("the partition has yet to reach the cluster's format")),
    }
}

fn add(txn: &mut Txn, AddAddress { user, checked, listed }: AddAddress) -> Result<()> {
    require_format(txn)?;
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
    if LISTED.contains(txn, (user, id.as_ref())) {
        LISTED.delete(txn, (user, id.as_ref()));
        // A restore may have copied the row into a moment of an earlier format.
        if txn.format() >= SINCE {
            txn.enqueue(&SettleAddress(user.into(), id));
        }
    }
}

pub fn remove_all(txn: &mut Txn, user: &UserId) {
    for id in Vec::from_iter(LISTED.scan(txn, (user,)).map(|row| row.value.address.id())) {
        remove(txn, user, id);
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
    accounts::set_password(txn, set)
}

/// False if the holder has changed meanwhile.
async fn settle(cluster: &Cluster, SettleAddress(user, id): SettleAddress) -> Result<bool> {
    let log = cluster.frontier().await?;
    let claim_of = async |user: OwnedUserId| -> Result<Option<Holder>> {
        let listed = cluster.read(&log, ListAddresses { user: user.clone() }).await?;
        let found = listed.into_iter().find(|it| it.address.id() == id);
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
