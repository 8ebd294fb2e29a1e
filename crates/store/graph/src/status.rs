//! What has become of an event, and what can still become of it.
//!
//! | Verdict | In the state after it | Listed for clients | Becomes |
//! |---|---|---|---|
//! | `Accepted` | yes | yes | `Revoked` or `Overtaken` |
//! | `SoftFailed` | yes | no | `Accepted`, if it proves to be history or loses its place; `Overtaken`, if it is sticky and passes later; `Cleared` or `Rejected` |
//! | `Rejected` | no | no | `Cleared` or `SoftFailed` |
//! | `Waiting` | only a [restriction](crate::restrictions) | no | `Cleared`, `SoftFailed` or `Rejected` |
//! | `Cleared` | yes | not yet | `Accepted` |
//! | `Revoked` | no | it stays, for those who were there | `Accepted` or `Overtaken` |
//! | `Overtaken` | yes | it stays | `Accepted` or `Revoked` |
//! | `OutOfBand` | it has no place | no | nothing: if it comes again, it gets a second node |
//!
//! The first three are the spec's [outcomes]. But for those of `SoftFailed` to `Accepted` or
//! `Overtaken`, every change is made by a [review](crate::receive::review), after a key has come.
//!
//! [outcomes]: https://spec.matrix.org/latest/server-server-api/#checks-performed-on-receipt-of-a-pdu

use ruma::{OwnedEventId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{EventNo, Node};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Verdict {
    Accepted,
    /// Allowed by its own state but not by current state: it counts once something cites it.
    SoftFailed,
    Rejected(String),
    /// An invite, knock or leave that we could not check, and that is no part of the graph.
    OutOfBand,
    /// Its signature, or that of an event in its auth chain, has not been checked.
    Waiting(Box<Wait>),
    /// A review has accepted it, and has yet to list it.
    Cleared,
    /// It was accepted, and is rejected now that an ancestor which had waited counts.
    Revoked(String),
    /// Soft-failed, but listed: it was accepted until an earlier arrival which had waited counted, or
    /// it is sticky and has passed since.
    Overtaken,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Wait {
    /// As in [`halyard_protocol::unchecked::Unchecked`]. `None` if its own signature holds.
    pub key: Option<String>,
    /// It is a restriction that holds meanwhile.
    pub voucher: Option<Voucher>,
    /// It is power levels that a join of ours was given. See [`crate::Graph::checked_levels`].
    pub came_with_join: bool,
    /// The room's last event before the request that brought it, which names an [outset](crate::Outset).
    pub since: EventNo,
}

/// On whose word a [restriction](crate::restrictions) holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Voucher {
    /// The host of our join.
    Host,
    /// With the auth events that the same change of theirs would have cited when they vouched.
    Member { user: OwnedUserId, auth: Vec<OwnedEventId> },
}

impl Node {
    pub(crate) fn is_rejected(&self) -> bool {
        matches!(self.verdict, Verdict::Rejected(_) | Verdict::Revoked(_))
    }

    /// Accepted at its own place in the graph, as opposed to an outlier or a failed event.
    pub(crate) fn is_established(&self) -> bool {
        self.verdict == Verdict::Accepted && self.states.is_some()
    }

    /// The same, whether or not it has been listed yet.
    pub(crate) fn has_passed(&self) -> bool {
        matches!(self.verdict, Verdict::Accepted | Verdict::Cleared) && self.states.is_some()
    }

    pub(crate) fn wait(&self) -> Option<&Wait> {
        match &self.verdict {
            Verdict::Waiting(wait) => Some(wait),
            _ => None,
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.wait().is_some()
    }

    /// Whether it counts although it is unchecked. Disk format 4 kept such an event as out of band.
    pub(crate) fn stands_in(&self) -> bool {
        self.wait().is_some_and(|wait| wait.voucher.is_some()) || self.verdict == Verdict::OutOfBand
    }
}
