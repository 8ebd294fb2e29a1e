//! Room aliases. Each is kept by the partition that its own name hashes onto.

use ruma::{OwnedRoomAliasId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::request;

/// Refused with 409 if the alias names any room but `replaces`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateAlias {
    pub alias: OwnedRoomAliasId,
    pub room: OwnedRoomId,
    pub creator: OwnedUserId,
    pub replaces: Option<OwnedRoomId>,
}
request!(Command CreateAlias by alias -> ());

/// The room and the alias's maker. A new room's alias comes first, so the room may not exist.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveAlias {
    pub alias: OwnedRoomAliasId,
}
request!(Query ResolveAlias by alias -> Option<(OwnedRoomId, OwnedUserId)>);

/// Refused unless the alias names `room`, and `user` made it or moderates that room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteAlias {
    pub alias: OwnedRoomAliasId,
    pub user: OwnedUserId,
    pub room: OwnedRoomId,
    pub moderates: bool,
}
request!(Command DeleteAlias by alias -> ());

/// The room's aliases on one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAliases {
    pub room: OwnedRoomId,
}
request!(Query ListAliases -> Vec<OwnedRoomAliasId>);
