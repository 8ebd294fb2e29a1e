//! Room upgrades, which take several commits on several partitions.

use halyard_model::{Position, Result};
use halyard_wire::Message;
use ruma::{OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::request;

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

/// Asks a worker to finish or undo an upgrade. Replies false while it is still handling its request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettleUpgrade(pub Upgrade);

impl Message for SettleUpgrade {
    const NAME: &'static str = "upgrades.SettleUpgrade";
    type Reply = Result<bool>;
}
