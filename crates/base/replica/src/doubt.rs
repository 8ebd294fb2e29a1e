//! Whether a node's disk is known to belong with the rest of the cluster.
//!
//! A group cannot tell that all its disks went back. Only something outside it can, and until that
//! has, the node's machines should add nothing that the newer disks would lack.

use tokio::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Doubt {
    pub since: Instant,
    /// Some disks did go back, and this may be one of them.
    pub is_loss_known: bool,
}
