//! Room aliases and registration tokens.

use std::sync::Arc;

use anyhow::Result;
use halyard_account_api::registration_token_hash;
use halyard_protocol::accounts::{CreateAlias, CreateRegistrationToken, RegistrationToken};
use ruma::{OwnedRoomAliasId, OwnedRoomId, UserId};

use crate::{Pass, target::unless_refused};

const AT_ONCE: usize = 256;

pub async fn copy(pass: &Arc<Pass>) -> Result<()> {
    let sql = "SELECT room_alias, room_id, creator FROM room_aliases";
    pass.for_each(AT_ONCE, pass.database.rows(sql, &[]).await?, copy_alias).await?;
    let sql = "SELECT uses_allowed, completed, expiry_time, token FROM registration_tokens";
    pass.for_each(AT_ONCE, pass.database.rows(sql, &[]).await?, copy_token).await
}

async fn copy_alias(
    pass: Arc<Pass>,
    (alias, room, creator): (OwnedRoomAliasId, OwnedRoomId, Option<String>),
) -> Result<()> {
    // Nobody can register this name.
    let nobody = || UserId::parse(format!("@Synapse:{}", pass.settings.server_name));
    let creator = UserId::parse(creator.unwrap_or_default()).or_else(|_| nobody())?;
    let create = CreateAlias { alias: alias.clone(), replaces: Some(room.clone()), room, creator };
    pass.report.brought("aliases", 1);
    unless_refused(&pass, alias, pass.target.write(create).await)
}

async fn copy_token(
    pass: Arc<Pass>,
    (uses_allowed, completed, expiry_time, token): (Option<u64>, u32, Option<u64>, String),
) -> Result<()> {
    // SQLite takes any number that an admin typed for "no limit".
    let uses_allowed = uses_allowed.and_then(|uses| uses.try_into().ok());
    let create = CreateRegistrationToken {
        token_hash: registration_token_hash(&token),
        token: RegistrationToken { token, uses_allowed, completed, expiry_time },
        replaces: true,
    };
    pass.report.brought("registration tokens", 1);
    pass.target.write(create).await
}
