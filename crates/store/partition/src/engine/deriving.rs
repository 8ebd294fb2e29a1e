//! Lends a replica's rows to what a store derives from them and keeps beside them, such as an index.

use halyard_model::{CommitNo, Horizon, PartitionId};
use halyard_protocol::Declined;

use super::Store;
use crate::View;

impl Store {
    /// What a query as of `horizon` would be given. Ask [`View::require_exact`] after reading it.
    pub async fn view(&self, partition: PartitionId, horizon: Horizon) -> Result<View, Declined> {
        let (hosted, upto) = (self.hosted(partition)?, horizon.ordered.commit);
        hosted.reach_horizon(self, &horizon).await?;
        hosted.require_migrated_at(upto)?;
        Ok(View {
            rows: hosted.rows(upto).guarded(),
            horizon,
            translations: hosted.translations.clone(),
        })
    }

    /// The last that this node's copy has applied. `None` unless it has one that is open.
    pub fn newest_commit(&self, partition: PartitionId) -> Option<CommitNo> {
        Some(self.hosted(partition).ok()?.applied.borrow().newest)
    }
}
