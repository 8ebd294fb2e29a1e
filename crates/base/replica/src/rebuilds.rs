//! The followers that are taking a snapshot, or the entries that were made meanwhile.
//!
//! Their leader keeps those entries, however many. Otherwise a copy that takes long would be
//! followed by another, for ever.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::types::ReplicaId;

/// A follower that has taken nothing for so long is dead or full.
const PATIENCE: Duration = Duration::from_secs(120);

/// With the time at which each last took something.
#[derive(Clone, Default)]
pub struct Rebuilds(Arc<Mutex<BTreeMap<ReplicaId, Instant>>>);

impl Rebuilds {
    pub fn note_piece(&self, follower: ReplicaId) {
        self.0.lock().insert(follower, Instant::now());
    }

    pub fn note_entries(&self, follower: ReplicaId) {
        self.0.lock().entry(follower).and_modify(|last| *last = Instant::now());
    }

    /// The index from which the log must be kept, given that it would be from `usual` anyway.
    /// `held_by` says how many entries a follower has.
    pub fn first_needed(&self, usual: u64, held_by: impl Fn(ReplicaId) -> u64) -> u64 {
        let mut followers = self.0.lock();
        followers.retain(|follower, last| last.elapsed() < PATIENCE && held_by(*follower) < usual);
        followers.keys().copied().map(held_by).fold(usual, u64::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn entries_are_kept_until_the_follower_has_caught_up_or_stalled() {
        let rebuilds = Rebuilds::default();
        [1, 2].into_iter().for_each(|follower| rebuilds.note_piece(follower));
        assert_eq!(rebuilds.first_needed(100, |follower| 10 * follower), 10);
        for _ in 0..2 {
            tokio::time::advance(PATIENCE / 2).await;
            rebuilds.note_entries(2);
        }
        assert_eq!(rebuilds.first_needed(100, |follower| 10 * follower), 20);
        assert_eq!(rebuilds.first_needed(100, |_| 150), 100);
        assert_eq!(rebuilds.first_needed(200, |_| 150), 200, "it is a follower like any other");
    }
}
