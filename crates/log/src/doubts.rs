//! Keeps a node that has just started from adding to a history that may be the wrong one.
//!
//! If the log's or the stores' disks all went back, a partition that was quiet since agrees with
//! the log. A write to it would be missing from the newer disks, which could then not be put back.
//! So a node is in doubt from its start until every partition has agreed with the log. Meanwhile
//! it orders no commit if it leads the log, and decides none if it leads a partition.

use std::{collections::BTreeMap, time::Duration};

use halyard_cluster::{Cluster, admin::Audited};
use halyard_replica::{Doubt, Host};
use tokio::time::{Instant, sleep, timeout_at};

use crate::audits::ANSWER_WAIT;

/// A partition that is down must not stop the others for longer than this after the last came up.
const WAIT_FOR_SILENT: Duration = Duration::from_secs(10);
const PAUSES: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(1));

/// Puts the node in doubt, which must happen before it opens a replica.
pub fn raise(host: &Host) {
    host.set_doubt(Some(Doubt { since: Instant::now(), is_loss_known: false }));
}

/// Ends when the doubt has, for good.
pub async fn settle(host: Host, cluster: Cluster) {
    let (since, mut inquiry) = (Instant::now(), Inquiry::new(cluster.map().partitions.len()));
    loop {
        // A store that hangs makes each audit slow, which counts as waiting for it.
        let asked = Instant::now();
        let audit = match inquiry.deadline() {
            Some(deadline) => timeout_at(deadline, cluster.audit()).await,
            None => Ok(cluster.audit().await),
        };
        let standing = match audit {
            Ok(Ok(audited)) => {
                Some(inquiry.hear(audited, asked + asked.elapsed().saturating_sub(ANSWER_WAIT)))
            }
            Ok(Err(_)) => None,
            Err(_elapsed) => Some(inquiry.hear(Audited::new(), Instant::now())),
        };
        let doubt = |is_loss_known| host.set_doubt(Some(Doubt { since, is_loss_known }));
        match standing {
            Some(Standing::Cleared) => return host.set_doubt(None),
            Some(Standing::Presumed) => host.set_doubt(None),
            Some(Standing::Unproven) => doubt(false),
            Some(Standing::Lost) => doubt(true),
            None => {}
        }
        sleep((since.elapsed() / 16).clamp(PAUSES.0, PAUSES.1)).await;
    }
}

#[derive(Debug, PartialEq, Eq)]
enum Standing {
    Unproven,
    /// Some partitions have been silent for too long to wait for.
    Presumed,
    Lost,
    Cleared,
}

struct Inquiry {
    partitions: usize,
    /// The last word of each.
    heard: Audited,
    /// When a partition was last heard for the first time.
    progress: Option<Instant>,
    has_given_up: bool,
}

impl Inquiry {
    fn new(partitions: usize) -> Self {
        Self { partitions, heard: BTreeMap::new(), progress: None, has_given_up: false }
    }

    fn deadline(&self) -> Option<Instant> {
        self.progress.filter(|_| !self.has_given_up).map(|last| last + WAIT_FOR_SILENT)
    }

    fn hear(&mut self, audited: Audited, now: Instant) -> Standing {
        if audited.keys().any(|partition| !self.heard.contains_key(partition)) {
            self.progress = Some(now);
        }
        self.heard.extend(audited);
        self.has_given_up |= self.deadline().is_some_and(|deadline| now >= deadline);
        if self.heard.values().any(Option::is_some) {
            Standing::Lost
        } else if self.heard.len() == self.partitions {
            Standing::Cleared
        } else if self.has_given_up {
            Standing::Presumed
        } else {
            Standing::Unproven
        }
    }
}

#[cfg(test)]
mod tests {
    use halyard_cluster::admin::Loss;
    use halyard_model::PartitionId;

    use super::*;

    #[test]
    fn a_silent_partition_is_waited_for_only_so_long_but_a_lost_one_until_it_agrees() {
        let (mut inquiry, start) = (Inquiry::new(2), Instant::now());
        let mut hear = |seconds, word: Option<(u16, Option<Loss>)>| {
            let audited = word.into_iter().map(|(id, loss)| (PartitionId(id), loss)).collect();
            inquiry.hear(audited, start + Duration::from_secs(seconds))
        };
        assert_eq!(hear(0, None), Standing::Unproven);
        assert_eq!(hear(60, None), Standing::Unproven, "the stores may still be booting");
        assert_eq!(hear(61, Some((0, None))), Standing::Unproven);
        assert_eq!(hear(71, Some((0, None))), Standing::Presumed);
        assert_eq!(hear(80, Some((1, Some(Loss::InPartition)))), Standing::Lost);
        assert_eq!(hear(900, None), Standing::Lost);
        assert_eq!(hear(901, Some((1, None))), Standing::Cleared);
    }
}
