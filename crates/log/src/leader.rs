//! What only the log's leader can do: order records, fence, and feed readers.
//!
//! A node can believe that it leads after it has been replaced. So fences and beats each rest on
//! a round trip to a quorum, never on a lease or a clock.

use std::{sync::Arc, time::Duration};

use halyard_cluster::{
    Appended, Batcher, Tail,
    calls::{Followed, Mark},
};
use halyard_model::{Error, Frontier};
use halyard_protocol::Declined;
use halyard_replica::{Group, Leadership, ProposeError};
use halyard_wire::Network;
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::machine::{Entry, LogMachine};

const BEAT_EVERY: Duration = Duration::from_millis(100);
const QUORUM_WAIT: Duration = Duration::from_secs(1);

pub struct Leader {
    pub group: Group<LogMachine>,
    pub tail: Tail,
    barriers: Batcher<(), ()>,
}

impl Leader {
    pub fn start(network: &Network, group: Group<LogMachine>, tail: Tail) -> Self {
        let owned = group.clone();
        let barriers = Batcher::start(network, 2, usize::MAX, move |_| {
            let group = owned.clone();
            async move {
                match timeout(QUORUM_WAIT, group.read_barrier()).await {
                    Ok(Ok(())) => Ok(()),
                    _ => Err(Error::unavailable("the log has no quorum")),
                }
            }
        });
        Self { group, tail, barriers }
    }

    /// This node's claim to lead a log that has been founded.
    pub fn leadership(&self) -> Result<Leadership, Declined> {
        let leadership = *self.group.leadership().borrow();
        leadership.filter(|_| self.is_founded()).ok_or_else(|| self.elsewhere())
    }

    pub fn is_founded(&self) -> bool {
        self.tail.frontier().map.version > 0
    }

    pub async fn propose(
        &self,
        leadership: Leadership,
        entry: Entry,
    ) -> Result<Appended, Declined> {
        let pending = self.group.propose(leadership, entry).map_err(|error| match error {
            ProposeError::NotLeader => self.elsewhere(),
            ProposeError::Busy | ProposeError::DiskFull => {
                Declined::Failed(Error::unavailable(format!("the log: {error}")))
            }
        })?;
        pending.await.map_err(|_| self.elsewhere())
    }

    /// A frontier that includes everything that any leader ordered before this call.
    pub async fn fence(&self) -> Result<Arc<Frontier>, Declined> {
        self.leadership()?;
        self.barriers.submit(()).await.map_err(|_| self.elsewhere())?;
        Ok(self.tail.frontier())
    }

    pub async fn follow(&self, mark: Mark) -> Result<Followed, Declined> {
        let mut changes = self.group.leadership();
        let leadership = self.leadership()?;
        tokio::select! {
            followed = self.tail.follow(mark) => followed.ok_or_else(|| self.elsewhere()),
            _ = changes.wait_for(|now| *now != Some(leadership)) => Err(self.elsewhere()),
        }
    }

    pub async fn keep_beating(self: Arc<Self>) {
        let mut ticks = interval(BEAT_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            if self.fence().await.is_ok() {
                self.tail.beat();
            }
        }
    }

    fn elsewhere(&self) -> Declined {
        Declined::Elsewhere { leader: self.group.leader().map(|leader| leader.address) }
    }
}
