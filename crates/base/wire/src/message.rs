//! What makes a type a call between nodes.

use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub trait Message: Serialize + DeserializeOwned + Send + 'static {
    /// Unique among all messages, and part of the wire format.
    const NAME: &'static str;
    const LANE: Lane = Lane::Quick;
    /// Whether it only reads, so that work on it may stop once its caller has gone.
    const IS_QUESTION: bool = false;
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// Reads a reply that does not decode as it stands, since an earlier release sent it.
    fn earlier_reply(_encoded: &[u8]) -> Option<Self::Reply> {
        None
    }

    /// For a message whose size depends on what it asks.
    fn lane(&self) -> Lane {
        Self::LANE
    }

    /// Whether its answer is so much work that a second node should be asked only much later.
    fn is_costly(&self) -> bool {
        self.lane() == Lane::Bulk
    }
}

/// Each lane has its own connection, so that large transfers never queue ahead of small ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Never held back by congestion. For calls that pace themselves and keep the cluster alive.
    Urgent,
    Quick,
    Bulk,
}
