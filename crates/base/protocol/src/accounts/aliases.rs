//! Room aliases. Each is kept by the partition that its own name hashes onto.

use ruma::{OwnedRoomAliasId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::request;

/// Refused with 409 if the alias is taken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateAlias {
    pub alias: OwnedRoomAliasId,
    pub room: OwnedRoomId,
    pub creator: OwnedUserId,
}
request!(Command CreateAlias by alias -> ());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveAlias {
    pub alias: OwnedRoomAliasId,
}
request!(Query ResolveAlias by alias -> Option<OwnedRoomId>);

/// Refused unless `user` made the alias, or it points at the room that they moderate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteAlias {
    pub alias: OwnedRoomAliasId,
    pub user: OwnedUserId,
    pub moderates: Option<OwnedRoomId>,
}
request!(Command DeleteAlias by alias -> ());

/// The room's aliases on one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAliases {
    pub room: OwnedRoomId,
}
request!(Query ListAliases -> Vec<OwnedRoomAliasId>);
