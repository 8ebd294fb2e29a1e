//! Keeps a rehearsal and the cluster that it was made from apart. No IO happens here.
//!
//! The two have the same secret, and may have each other's addresses. So a restore or a copy gives
//! its folders an id, which each greeting names. A node without one takes that of the first node that
//! it calls. It never takes that of a caller, who may have its address from another cluster's plan.

use serde::{Deserialize, Serialize};

/// Which of a server's clusters a node belongs to. The default is the one that was founded first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kin {
    /// It outlasts a takeover, so a node that has missed that is still let in.
    pub id: u64,
    /// Ids count only beside a rehearsal, since a release before format 8 names none.
    pub is_rehearsal: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Side {
    Caller,
    Callee,
}

pub fn may_talk(caller: Option<Kin>, callee: Option<Kin>) -> bool {
    match (caller, callee) {
        (None, _) => true,
        (Some(caller), None) => !caller.is_rehearsal,
        (Some(a), Some(b)) => a.id == b.id || !(a.is_rehearsal || b.is_rehearsal),
    }
}
