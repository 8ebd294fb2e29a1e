//! Which email addresses are whose. Everyone reads them here, since [two rows](halyard_protocol::email) must agree.

use futures::future::try_join_all;
use halyard_cluster::Cluster;
use halyard_model::{Error, Result, now_ms};
use halyard_protocol::{
    accounts::CheckedPassword,
    email::{
        AddAddress, Address, Holder, ListAddresses, ListedAddress, Listing, ReadHolder,
        RemoveAddress, SINCE,
    },
};
use ruma::{OwnedUserId, UserId};
use serde_json::{Value, json};

pub fn require_format(cluster: &Cluster) -> Result<()> {
    let message = "Email works once the operator has finalized the server's upgrade";
    match cluster.format() >= SINCE {
        true => Ok(()),
        false => Err(Error::refused(403, "M_THREEPID_DENIED", message)),
    }
}

/// Oldest first.
pub async fn of(cluster: &Cluster, user: &UserId) -> Result<Vec<ListedAddress>> {
    if cluster.format() < SINCE {
        return Ok(Vec::new());
    }
    let log = cluster.frontier().await?;
    let listed = cluster.read(&log, ListAddresses { user: user.into() }).await?;
    let read = |it: &ListedAddress| cluster.read(&log, ReadHolder { id: it.address.id() });
    let holders = try_join_all(Vec::from_iter(listed.iter().map(read))).await?;
    let held = listed.into_iter().zip(holders).filter_map(|(it, holder)| {
        (holder == Some(Holder { user: user.into(), listing: it.listing })).then_some(it)
    });
    let mut held = Vec::from_iter(held);
    held.sort_by_key(|it| it.added_ts);
    Ok(held)
}

/// As the client API and the admin API list them.
pub async fn as_json(cluster: &Cluster, user: &UserId) -> Result<Value> {
    let describe = |it: ListedAddress| {
        json!({
            "medium": "email",
            "address": it.address.as_str(),
            "added_at": it.added_ts,
            "validated_at": it.validated_ts,
        })
    };
    Ok(of(cluster, user).await?.into_iter().map(describe).collect())
}

/// The account, and the address as that has it.
pub async fn holder(
    cluster: &Cluster,
    address: &Address,
) -> Result<Option<(OwnedUserId, ListedAddress)>> {
    if cluster.format() < SINCE {
        return Ok(None);
    }
    let log = cluster.frontier().await?;
    let holder = cluster.read(&log, ReadHolder { id: address.id() }).await?;
    let Some(Holder { user, listing }) = holder else { return Ok(None) };
    let listed = cluster.read(&log, ListAddresses { user: user.clone() }).await?;
    Ok(listed.into_iter().find(|it| it.listing == listing).map(|it| (user, it)))
}

/// The caller has seen that the address is the user's, or is an operator, who has no `checked`.
pub async fn add(
    cluster: &Cluster,
    user: &UserId,
    checked: Option<CheckedPassword>,
    address: Address,
) -> Result<()> {
    require_format(cluster)?;
    let (listing, ts) = (Listing(rand::random()), now_ms());
    let listed =
        ListedAddress { address: address.clone(), listing, added_ts: ts, validated_ts: ts };
    cluster.write(AddAddress { user: user.into(), checked, listed }).await?;
    match holder(cluster, &address).await.map_err(Error::in_doubt)? {
        Some((holder, _)) if holder == user => Ok(()),
        Some(_) => Err(in_use(&address)),
        None => Err(Error::unavailable("the address has just been removed")),
    }
}

pub fn in_use(address: &Address) -> Error {
    Error::refused(400, "M_THREEPID_IN_USE", format!("{address} belongs to another account"))
}

/// It succeeds also if the account does not have it.
pub async fn remove(cluster: &Cluster, user: &UserId, address: &Address) -> Result<()> {
    require_format(cluster)?;
    cluster.write(RemoveAddress { user: user.into(), id: address.id() }).await
}
