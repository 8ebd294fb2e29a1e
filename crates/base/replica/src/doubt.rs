//! Whether a node's disk is known to belong with the rest of the cluster.
//!
//! A group cannot tell that all its disks went back. Only something outside it can, and until that
//! has, the node's machines should add nothing that the newer disks would lack.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use tokio::{sync::watch, time::Instant};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Doubt {
    pub since: Instant,
    /// Some disks did go back, and this may be one of them.
    pub is_loss_known: bool,
}

/// The node's doubt, as it bears on one replica.
#[derive(Clone)]
pub struct Doubts {
    of_node: watch::Receiver<Option<Doubt>>,
    is_vouched_for: Arc<AtomicBool>,
}

impl Doubts {
    pub(crate) fn new(of_node: watch::Receiver<Option<Doubt>>) -> Self {
        Self { of_node, is_vouched_for: Arc::default() }
    }

    /// For a replica that starts beside peers in no doubt, so that its group did not go back.
    pub(crate) fn set_vouched_for(&self, is_vouched_for: bool) {
        self.is_vouched_for.store(is_vouched_for, SeqCst);
    }

    pub fn now(&self) -> Option<Doubt> {
        let is_vouched_for = self.is_vouched_for.load(SeqCst);
        self.of_node.borrow().filter(|doubt| doubt.is_loss_known || !is_vouched_for)
    }

    /// For a replica that has started.
    pub async fn wait_for(&mut self, is_awaited: impl Fn(Option<Doubt>) -> bool) -> Option<Doubt> {
        loop {
            self.of_node.mark_unchanged();
            let now = self.now();
            if is_awaited(now) {
                return now;
            }
            if self.of_node.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }
}
