//! Takes a user's rooms on a partition that is down from their [absence](halyard_protocol::absences).

use std::time::Duration;

use halyard_model::{Frontier, PartitionId, Result};
use halyard_protocol::{At, absences::ReadAbsences, history::MemberRoom};
use ruma::UserId;
use tokio::time::sleep;

use crate::{Backend, shared::Shared};

const LOOK_EVERY: Duration = Duration::from_millis(250);

impl<B: Backend> Shared<B> {
    /// `None` unless they are sure to have left them all as of `log`, which must have been routed.
    pub async fn rooms_left(
        &self,
        log: &Frontier,
        user: &UserId,
        partition: PartitionId,
    ) -> Result<Option<Vec<MemberRoom>>> {
        let partitions = log.map.ancestry(partition).collect();
        let absences = self.read(log, ReadAbsences { user: user.into(), partitions }).await?;
        let directory = self.directory.read();
        let (now, rosters) = (&directory.routed, &directory.rosters);
        let is_whole = now.has_owners_of(log)
            && now.whole_since == log.whole_since
            && now.vouches_for(log.era(), log.position)
            && !rosters.missing.contains(&partition);
        let roster = rosters.by_partition.get(usize::from(partition.0)).filter(|_| is_whole);
        Ok(absences.iter().find_map(|it| it.rooms_on(user.as_str(), log, partition, roster?)))
    }

    /// Ends only if the partition is down, and the user can do without it.
    pub(super) async fn do_without(
        &self,
        log: &Frontier,
        user: &UserId,
        partition: PartitionId,
    ) -> At<Vec<MemberRoom>> {
        loop {
            sleep(LOOK_EVERY).await;
            self.until_down(partition).await;
            match Box::pin(self.rooms_left(log, user, partition)).await {
                Ok(Some(value)) => return At { position: log.position, value },
                Ok(None) => return std::future::pending().await,
                Err(error) => tracing::debug!(%error, "cannot read a user's absences"),
            }
        }
    }

    /// After a restart, a hundred thousand loads wait for their partitions. One of them looks for all.
    async fn until_down(&self, partition: PartitionId) {
        let _lookout = self.misses(partition).lookout.lock().await;
        while !self.backend.is_down(partition) {
            sleep(LOOK_EVERY).await;
        }
    }
}
