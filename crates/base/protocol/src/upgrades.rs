//! Room upgrades, which take several commits on several partitions.

use halyard_model::{Position, Result};
use halyard_wire::Message;
use ruma::{OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{
    request,
    rooms::{Draft, Settings},
};

/// As a command, it comes before all else of an upgrade, and leaves a job that sees it to its end.
/// Part of the disk format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upgrade {
    pub old: OwnedRoomId,
    pub new: OwnedRoomId,
    pub user: OwnedUserId,
    /// The node that has the request.
    pub worker: String,
    /// The request's stamp is from no later position.
    pub begun: Position,
}
request!(Command Upgrade by new -> ());

/// Writes a room's tombstone. If its sender may, the same commit raises the levels that the room has
/// then, so that ordinary members can no longer speak or invite.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplaceRoom {
    pub room: OwnedRoomId,
    pub tombstone: Draft,
    /// Also empties the canonical alias.
    pub clears_alias: bool,
    /// Refused as [overtaken](crate::Disorder) if this has changed.
    pub expects: Settings,
}
request!(Command ReplaceRoom by room -> ());

/// Asks a worker to finish or undo an upgrade. Replies false while it is still handling its request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettleUpgrade(pub Upgrade);

impl Message for SettleUpgrade {
    const NAME: &'static str = "upgrades.SettleUpgrade";
    type Reply = Result<bool>;
}
