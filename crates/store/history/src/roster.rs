//! Tells workers which local users have rooms on a partition.
//!
//! Every worker asks as it starts, each as of another commit. So the rows are scanned once, and
//! the result is then brought forward by the users whom later commits name.

use std::{collections::HashMap, sync::Arc};

use halyard_model::{CommitNo, Epoch, PartitionId, Roster};
use halyard_partition::View;
use halyard_protocol::history::ReadRoster;
use parking_lot::Mutex;

/// Beyond this many commits, a new scan is usually the cheaper.
const COMMITS_REPLAYED_MAX: u64 = 16_384;

#[derive(Default)]
pub struct Rosters(Mutex<HashMap<PartitionId, Arc<Mutex<Option<Kept>>>>>);

struct Kept {
    epoch: Epoch,
    halvings: usize,
    upto: CommitNo,
    roster: Arc<Roster>,
}

impl Rosters {
    pub fn read(
        &self,
        view: &View,
        query: ReadRoster,
        scan: impl FnOnce() -> Roster,
    ) -> Arc<Roster> {
        let ReadRoster { partition, epoch } = query;
        let slot = self.0.lock().entry(partition).or_default().clone();
        let mut slot = slot.lock();
        let is_recent = |kept: &Kept| {
            kept.epoch == epoch
                && kept.halvings == view.halvings()
                && view.upto().0 <= kept.upto.0 + COMMITS_REPLAYED_MAX
        };
        let kept = slot.take().filter(is_recent).and_then(|kept| kept.bring_forward(view));
        let kept = kept.unwrap_or_else(|| Kept {
            epoch,
            halvings: view.halvings(),
            upto: view.upto(),
            roster: Arc::new(scan()),
        });
        let roster = kept.roster.clone();
        // A scan that ran out of time is not whole.
        *slot = (!view.is_cut_short()).then_some(kept);
        roster
    }
}

impl Kept {
    fn bring_forward(mut self, view: &View) -> Option<Self> {
        let named = view.members_named_after(self.upto)?;
        if !named.is_empty() {
            Arc::make_mut(&mut self.roster).extend(named);
        }
        Some(Self { upto: self.upto.max(view.upto()), ..self })
    }
}
