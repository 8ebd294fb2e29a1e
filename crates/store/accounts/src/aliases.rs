//! Room aliases. An alias is its own owner, so two requests for one name are decided in turn.

use halyard_model::{Error, Result};
use halyard_partition::{Builder, Txn};
use halyard_protocol::accounts::{CreateAlias, DeleteAlias, ListAliases, ResolveAlias};

use crate::tables::{ALIASES, ALIASES_BY_ROOM};

pub fn register(builder: &mut Builder) {
    builder
        .command(create)
        .command(delete)
        .quick_query(|view, ResolveAlias { alias }| {
            Ok(ALIASES.get(view, alias).map(|(room, _)| room))
        })
        .query(|view, ListAliases { room }| {
            Ok(ALIASES_BY_ROOM.scan(view, (room,)).map(|row| row.key.1).collect())
        });
}

fn create(txn: &mut Txn, CreateAlias { alias, room, creator }: CreateAlias) -> Result<()> {
    if ALIASES.contains(txn, &alias) {
        return Err(Error::refused(409, "M_UNKNOWN", format!("{alias} is taken")));
    }
    ALIASES_BY_ROOM.put(txn, (&room, &alias), &());
    ALIASES.put(txn, &alias, &(room, creator));
    Ok(())
}

fn delete(txn: &mut Txn, DeleteAlias { alias, user, moderates }: DeleteAlias) -> Result<()> {
    let (room, creator) =
        ALIASES.get(txn, &alias).ok_or_else(|| Error::not_found("There is no such alias"))?;
    if creator != user && moderates.as_ref() != Some(&room) {
        return Err(Error::forbidden("Only its maker or a moderator of its room may delete it"));
    }
    ALIASES_BY_ROOM.delete(txn, (&room, &alias));
    ALIASES.delete(txn, &alias);
    Ok(())
}
