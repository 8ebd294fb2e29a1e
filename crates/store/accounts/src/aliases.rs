//! Room aliases. An alias is its own owner, so two requests for one name are decided in turn.

use futures::future::join_all;
use halyard_cluster::Cluster;
use halyard_model::{Error, Result};
use halyard_partition::{Builder, Txn};
use halyard_protocol::accounts::{CreateAlias, DeleteAlias, ListAliases, ResolveAlias};
use ruma::RoomId;

use crate::tables::{ALIASES, ALIASES_BY_ROOM};

pub fn register(builder: &mut Builder) {
    builder
        .command(create)
        .command(delete)
        .quick_query(|view, ResolveAlias { alias }| Ok(ALIASES.get(view, alias)))
        .query(|view, ListAliases { room }| {
            Ok(ALIASES_BY_ROOM.scan(view, (room,)).map(|row| row.key.1).collect())
        });
}

fn create(txn: &mut Txn, command: CreateAlias) -> Result<()> {
    let CreateAlias { alias, room, creator, replaces } = command;
    txn.in_order(&[creator.as_str()])?;
    if let Some((named, _)) = ALIASES.get(txn, &alias) {
        if Some(&named) != replaces.as_ref() {
            return Err(Error::refused(409, "M_UNKNOWN", format!("{alias} is taken")));
        }
        ALIASES_BY_ROOM.delete(txn, (&named, &alias));
    }
    ALIASES_BY_ROOM.put(txn, (&room, &alias), &());
    ALIASES.put(txn, &alias, &(room, creator));
    Ok(())
}

fn delete(txn: &mut Txn, DeleteAlias { alias, user, room, moderates }: DeleteAlias) -> Result<()> {
    txn.in_order(&[user.as_str()])?;
    let found = ALIASES.get(txn, &alias).filter(|(named, _)| *named == room);
    let (_, creator) = found.ok_or_else(|| Error::not_found("There is no such alias"))?;
    if creator != user && !moderates {
        return Err(Error::forbidden("Only its maker or a moderator of its room may delete it"));
    }
    ALIASES_BY_ROOM.delete(txn, (&room, &alias));
    ALIASES.delete(txn, &alias);
    Ok(())
}

/// For a job. A partition that is down cuts no other short.
pub async fn delete_all(cluster: &Cluster, room: &RoomId) -> Result<()> {
    let log = &cluster.frontier().await?;
    let each = log.map.partition_ids().map(|id| async move {
        for alias in cluster.read_partition(log, id, ListAliases { room: room.into() }).await? {
            let named = cluster.read(log, ResolveAlias { alias: alias.clone() }).await?;
            let Some((_, user)) = named else { continue };
            let delete = DeleteAlias { alias, user, room: room.into(), moderates: true };
            match cluster.write(delete).await {
                Err(Error::Refused { status: 404, .. }) => {}
                deleted => deleted?,
            }
        }
        Ok(())
    });
    join_all(Vec::from_iter(each)).await.into_iter().collect()
}
