//! Clients show a room's canonical aliases as its addresses, so each new one must lead to it.

use halyard_http::Services;
use halyard_model::{Error, Json, Result};
use ruma::{RoomAliasId, RoomId};
use serde::Deserialize;

/// Each may cost a request to another server.
const MOST_ADDED: usize = 100;

#[derive(Deserialize)]
struct Content {
    alias: Option<String>,
    alt_aliases: Option<Vec<String>>,
}

fn listed(content: &Json) -> Result<Vec<String>> {
    let Content { alias, alt_aliases } = content.parse().map_err(Error::bad_json)?;
    let main = alias.filter(|alias| !alias.is_empty());
    Ok(main.into_iter().chain(alt_aliases.unwrap_or_default()).collect())
}

fn not_ours(alias: impl std::fmt::Display) -> Error {
    Error::refused(400, "M_BAD_ALIAS", format!("{alias} does not name this room"))
}

/// No alias can lead to a new room but the one that is made with it.
pub fn check_initial(proposed: &Json, own: Option<&RoomAliasId>) -> Result<()> {
    let is_other = |name: &String| own.is_none_or(|own| own != name.as_str());
    listed(proposed)?.into_iter().find(is_other).map_or(Ok(()), |name| Err(not_ours(name)))
}

pub async fn check(
    services: &Services,
    room: &RoomId,
    current: Option<&Json>,
    proposed: &Json,
) -> Result<()> {
    let known = current.and_then(|content| listed(content).ok()).unwrap_or_default();
    let mut added = listed(proposed)?;
    added.retain(|alias| !known.contains(alias));
    if added.len() > MOST_ADDED {
        return Err(Error::invalid_param(format!("Add at most {MOST_ADDED} aliases at a time")));
    }
    let checks = added.iter().map(async |name| {
        let alias = <&RoomAliasId>::try_from(name.as_str())
            .map_err(|error| Error::invalid_param(format!("{name} is not an alias: {error}")))?;
        match halyard_account_api::resolve_alias(services, alias).await {
            Ok((found, _)) if found == room => Ok(()),
            Ok(_) | Err(Error::Refused { status: 404, .. }) => Err(not_ours(alias)),
            Err(error) => Err(error),
        }
    });
    futures::future::try_join_all(checks).await.map(drop)
}
