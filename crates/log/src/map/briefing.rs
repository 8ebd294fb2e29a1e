//! What the log's leader has learnt over time and tells its followers, so that the next one goes on from there.
//!
//! The lead changes most when the cluster is in trouble, which is when repairs must not begin their waits again.
//! A briefing is advice. None is sent while there is nothing to remember.

use std::{collections::BTreeMap, time::Duration};

use halyard_wire::Message;
use serde::{Deserialize, Serialize};

use super::relief::Past;

pub const BRIEF_EVERY: Duration = Duration::from_secs(1);
/// This is long enough for an election.
pub const BRIEFING_HOLDS_FOR: Duration = Duration::from_secs(10);

/// From format 8.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Briefing {
    pub down_for: BTreeMap<String, Duration>,
    /// Of the workers that have lately been slow.
    pub pasts: BTreeMap<String, Past>,
}

impl Briefing {
    pub fn is_empty(&self) -> bool {
        self.down_for.is_empty() && self.pasts.is_empty()
    }
}

impl Message for Briefing {
    const NAME: &'static str = "log.Briefing";
    type Reply = ();
}
