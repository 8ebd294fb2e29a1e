//! The rows of commits that are sealed and not yet applied, for their owners' next commands to read.
//!
//! Most commits are applied before their owner has another command, so rows are sorted into an
//! overlay only when one asks.

use std::{
    collections::{VecDeque, hash_map::Entry},
    sync::Arc,
};

use foldhash::HashMap;
use halyard_model::CommitNo;

use crate::rows::{Overlay, Packed};

#[derive(Default)]
pub struct Unapplied {
    /// The owner of each commit, oldest first.
    order: VecDeque<(CommitNo, Arc<str>)>,
    owners: HashMap<Arc<str>, Commits>,
}

#[derive(Default)]
struct Commits {
    /// Oldest first.
    packed: VecDeque<Packed>,
    /// The rows of the first `overlaid` commits.
    overlay: Overlay,
    overlaid: usize,
}

impl Unapplied {
    pub fn push(&mut self, owner: &Arc<str>, commit: CommitNo, rows: Packed) {
        self.order.push_back((commit, owner.clone()));
        self.owners.entry(owner.clone()).or_default().packed.push_back(rows);
    }

    pub fn overlay(&mut self, owner: &str) -> Overlay {
        let Some(commits) = self.owners.get_mut(owner) else { return Overlay::new() };
        commits.overlay.extend(commits.packed.range(commits.overlaid..).flat_map(Packed::rows));
        commits.overlaid = commits.packed.len();
        commits.overlay.clone()
    }

    pub fn forget_upto(&mut self, applied: CommitNo) {
        while let Some((_, owner)) = self.order.pop_front_if(|(commit, _)| *commit <= applied) {
            let Entry::Occupied(mut held) = self.owners.entry(owner) else { continue };
            let commits = held.get_mut();
            commits.packed.pop_front();
            if commits.packed.is_empty() {
                held.remove();
            } else {
                // Starting again costs no more than taking the applied rows out would.
                (commits.overlay, commits.overlaid) = (Overlay::new(), 0);
            }
        }
    }
}
