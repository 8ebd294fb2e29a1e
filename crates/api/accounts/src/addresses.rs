//! Which email addresses are whose. Everyone reads them here, since [two rows](halyard_protocol::email) must agree.

use halyard_cluster::Cluster;
use halyard_model::{Error, Result, now_ms};
use halyard_protocol::{
    accounts::{CheckedPassword, SetPassword},
    email::{
        AddAddress, Address, FindOlderThanPassword, Holder, IN_ASCII_SINCE, ListAddresses,
        ListedAddress, Listing, REMOVED_WITH_PASSWORD_SINCE, ReadHolder, RemoveAddress,
        ResetPassword,
    },
};
use ruma::{OwnedUserId, UserId};
use serde_json::{Value, json};

/// Oldest first. It asks only the account's partition, so it also shows an address whose addition is
/// still under way, and would open the account later.
pub async fn of(cluster: &Cluster, user: &UserId) -> Result<Vec<ListedAddress>> {
    let log = cluster.frontier().await?;
    let mut listed = cluster.read(&log, ListAddresses { user: user.into() }).await?;
    listed.sort_by_key(|it| it.added_ts);
    Ok(listed)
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
    match holder_as_spelt(cluster, address).await? {
        None => holder_as_spelt_earlier(cluster, address).await,
        found => Ok(found),
    }
}

async fn holder_as_spelt_earlier(
    cluster: &Cluster,
    address: &Address,
) -> Result<Option<(OwnedUserId, ListedAddress)>> {
    for earlier in address.earlier_spellings() {
        if let Some(found) = holder_as_spelt(cluster, &earlier).await? {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

async fn holder_as_spelt(
    cluster: &Cluster,
    address: &Address,
) -> Result<Option<(OwnedUserId, ListedAddress)>> {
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
    let stored =
        if cluster.format() < IN_ASCII_SINCE { address.as_typed() } else { address.clone() };
    let in_another_spelling = match stored == address {
        true => holder_as_spelt_earlier(cluster, &address).await?,
        false => holder(cluster, &address).await?,
    };
    if let Some((holder, _)) = in_another_spelling {
        return if holder == user { Ok(()) } else { Err(in_use(&address)) };
    }
    let (listing, ts) = (Listing(rand::random()), now_ms());
    let listed = ListedAddress { address: stored, listing, added_ts: ts, validated_ts: ts };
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
    for held in of(cluster, user).await? {
        if held.address != *address && held.address.current().id() == address.id() {
            cluster.write(RemoveAddress { user: user.into(), id: held.address.id() }).await?;
        }
    }
    cluster.write(RemoveAddress { user: user.into(), id: address.id() }).await
}

/// Every new password is set here. `link` is that of the address whose mail has allowed it.
pub async fn set_password(
    cluster: &Cluster,
    set: SetPassword,
    link: Option<Listing>,
) -> Result<()> {
    // The account's store may run the release before, which removes no address.
    let removes_here = cluster.format() < REMOVED_WITH_PASSWORD_SINCE;
    let user = set.user.clone();
    match link {
        Some(listing) => cluster.write(ResetPassword { user, listing, set: set.clone() }).await?,
        None => cluster.write(set.clone()).await?,
    }
    if removes_here {
        for listed in of(cluster, &set.user).await.map_err(Error::in_doubt)? {
            if set.removes(&listed, link) {
                remove(cluster, &set.user, &listed.address).await.map_err(Error::in_doubt)?;
            }
        }
    }
    Ok(())
}

/// Those that an account had when it last got a new password. Release 0.6.0 removed none then.
pub async fn older_than_password(cluster: &Cluster) -> Result<Vec<(OwnedUserId, Address)>> {
    let (log, mut all) = (cluster.frontier().await?, Vec::new());
    let was_restored = !log.replaced.is_empty();
    for partition in log.map.partition_ids() {
        let mut next = Some(None);
        while let Some(after) = next {
            let find = FindOlderThanPassword { after, was_restored };
            let (found, last) = cluster.read_partition(&log, partition, find).await?;
            all.extend(found);
            next = last.map(Some);
        }
    }
    Ok(all)
}
