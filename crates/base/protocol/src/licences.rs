//! What workers and partitions say about [licences](Licence). `halyard_cluster::licences` has the protocol.

use halyard_model::{Era, Error, Frontier, Licence, Position, Result};
use halyard_wire::Message;
use serde::{Deserialize, Serialize};

use crate::{Command, Owned, PARTITION_ITSELF};

const UNLICENSED: &str = "ORG_HALYARD_UNLICENSED";

/// Goes with a command whose sender's session was checked without a fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub licence: Licence,
    /// The point of the log at which the worker saw the session, and its licence in the map.
    pub era: Era,
    pub position: Position,
}

impl Voucher {
    /// `barred` is the highest number of this process's that the partition has barred. A log that
    /// has lost the voucher's position may have lost the licence too, and then no logout asks its holder.
    pub fn require_valid(self, barred: Option<u64>, log: &Frontier) -> Result<()> {
        match barred < Some(self.licence.number()) && log.admits(self.era, self.position) {
            true => Ok(()),
            false => Err(Error::refused(503, UNLICENSED, "The sync node's licence has ended")),
        }
    }

    pub fn is_refused_by(error: &Error) -> bool {
        matches!(error, Error::Refused { code, .. } if code == UNLICENSED)
    }
}

/// The partition takes no voucher of these licences again, and nor do its later children.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bar(pub Vec<Licence>);

impl Owned for Bar {
    fn owner(&self) -> &str {
        PARTITION_ITSELF
    }
}

impl Command for Bar {
    const NAME: &'static str = "Command.Bar";
    type Reply = ();

    fn tells_repeats(&self) -> bool {
        true
    }
}

/// Asks the licence's holder to pass the fence. Any other process refuses.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CatchUp(pub Licence);

impl Message for CatchUp {
    const NAME: &'static str = "sync.CatchUp";
    const IS_QUESTION: bool = true;
    type Reply = Result<()>;
}
