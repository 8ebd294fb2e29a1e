//! Room aliases, registration tokens, and the lower case of old accounts' names.

use std::{future::ready, sync::Arc};

use anyhow::Result;
use halyard_account_api::{registration_token_hash, token_texts};
use halyard_cluster::Cluster;
use halyard_model::now_ms;
use halyard_protocol::accounts::{
    CreateAlias, CreateRegistrationToken, ReadRegistrationToken, RegistrationToken,
};
use halyard_protocol::moving::SetSpelling;
use itertools::Itertools;
use ruma::{OwnedRoomAliasId, OwnedRoomId, OwnedUserId, UserId};

use crate::{
    Pass,
    entries::{self, Entry},
    target::Target,
};

pub async fn copy_aliases(pass: &Arc<Pass>) -> Result<()> {
    let sql = "SELECT room_alias, room_id, creator FROM room_aliases";
    let rows: Vec<(OwnedRoomAliasId, OwnedRoomId, Option<String>)> =
        pass.database.rows(sql, &[]).await?;
    pass.report.brought("aliases", rows.len());
    // Nobody can register this name.
    let nobody = UserId::parse(format!("@Synapse:{}", pass.settings.server_name))?;
    let aliases = rows.into_iter().map(|(alias, room, creator)| {
        let creator = UserId::parse(creator.unwrap_or_default()).unwrap_or_else(|_| nobody.clone());
        let entry = Entry::Alias(alias.clone(), room.clone(), creator.clone());
        (entry, CreateAlias { alias, replaces: Some(room.clone()), room, creator })
    });
    entries::write(pass, aliases.collect()).await
}

pub async fn copy_registration_tokens(pass: &Arc<Pass>) -> Result<()> {
    let sql = "SELECT uses_allowed, completed, expiry_time, token FROM registration_tokens";
    let rows: Vec<(Option<u64>, u32, Option<u64>, String)> = pass.database.rows(sql, &[]).await?;
    // Here a token opens a closed registration.
    if !pass.settings.takes_registration_tokens {
        pass.report.left_behind("registration tokens that Synapse no longer takes", rows.len());
        return Ok(());
    }
    pass.report.brought("registration tokens", rows.len());
    // A dry run has no secret to seal them with, and gets none.
    let seal = || Vec::from_iter(rows.iter().map(|row| token_texts::seal(row.3.clone())));
    let sealed = pass.target.call(|_| ready(Ok(seal()))).await?;
    let tokens = rows.into_iter().zip(sealed).map(
        |((uses_allowed, completed, expiry_time, text), token)| {
            // SQLite takes any number that an admin typed for "no limit".
            let uses_allowed = uses_allowed.and_then(|uses| uses.try_into().ok());
            let token_hash = registration_token_hash(&text);
            let token = RegistrationToken { token, uses_allowed, completed, expiry_time };
            let entry = Entry::RegistrationToken(token_hash.clone());
            (entry, CreateRegistrationToken { token_hash, token, replaces: true })
        },
    );
    entries::write(pass, tokens.collect()).await
}

/// The texts of those that a move has brought, and that still admit somebody.
pub async fn moved_registration_tokens(cluster: &Cluster) -> Result<Vec<String>> {
    let (target, mut usable) =
        (Target { cluster: Some(cluster.clone()), ..Target::default() }, Vec::new());
    for entry in entries::noted(&target).await? {
        if let Entry::RegistrationToken(token_hash) = entry
            && let Some(token) = target.read(ReadRegistrationToken { token_hash }).await?.flatten()
            && token.uses_allowed.is_none_or(|it| token.completed < it)
            && token.expiry_time.is_none_or(|it| now_ms() < it)
        {
            usable.push(token_texts::open(token).token);
        }
    }
    Ok(usable)
}

pub async fn copy_spellings(pass: &Arc<Pass>) -> Result<()> {
    let rows: Vec<(OwnedUserId,)> = pass.database.rows("SELECT name FROM users", &[]).await?;
    let lowered = rows.into_iter().filter_map(|(account,)| {
        let name =
            format!("@{}:{}", account.localpart().to_ascii_lowercase(), account.server_name());
        Some((UserId::parse(name).ok()?, account))
    });
    // Small letters come last, so an account in lower case keeps its name.
    let spellings = lowered.into_grouping_map().max().into_iter().filter(|(user, it)| user != it);
    let spellings = spellings.map(|(user, account)| {
        (Entry::Spelling(user.clone()), SetSpelling { user, account: Some(account) })
    });
    entries::write(pass, spellings.collect()).await
}
