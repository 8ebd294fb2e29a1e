//! Keeps a node that has just started from adding to a history that may be the wrong one.
//!
//! If the log's or the stores' disks all went back, a partition that was quiet since agrees with
//! the log. A write to it would be missing from the newer disks, which could then not be put back.
//! So a node is in doubt from its start until every partition has agreed with the log. Meanwhile
//! it orders no commit if it leads the log, and decides none if it leads a partition.
//!
//! A node of the log that runs on is in doubt again once most of the others have restarted. It may have
//! lagged, and they may have gone back.
//!
//! A partition without a leader may be the only one that would show the loss. So it stops holding
//! up the others only once one of its copies has shown all that the log has ordered, and none has
//! a rival.
//!
//! Until the log has ordered again what it [may have lost](crate::proofs), or has waited long for
//! that, its reign is provisional.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use halyard_cluster::{
    Cluster,
    admin::{Audited, Testimony},
};
use halyard_model::{Frontier, ReignKind};
use halyard_replica::{Doubt, Host};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{Log, audits::ANSWER_WAIT, copies, leader::Leader, lineage};

/// How long after the last partition came up one that has no leader may still elect one.
const WAIT_FOR_SILENT: Duration = Duration::from_secs(10);
const PAUSES: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(1));

/// Puts the node in doubt, which must happen before it opens a replica.
pub fn raise(host: &Host) {
    host.set_doubt(Some(Doubt { since: Instant::now(), is_loss_known: false }));
}

/// Ends the node's doubt, and on a node of the log each later one.
pub async fn settle(host: Host, cluster: Cluster, log: Option<Log>) {
    cluster.network().spawn(lineage::follow(host.clone(), cluster.clone()));
    let Some(Log(leader)) = log else {
        return inquire(&host, &cluster, None, &mut JoinSet::new()).await;
    };
    let mut warnings = host.warnings();
    loop {
        let mut tasks = JoinSet::new();
        let settling = async {
            inquire(&host, &cluster, Some(leader.clone()), &mut tasks).await;
            until_another_leader_doubts(&leader, &cluster).await;
        };
        let warning = tokio::select! {
            Some(warning) = warnings.recv() => Some(warning),
            () = settling => None,
        };
        tasks.shutdown().await;
        if host.doubt().is_none() {
            raise(&host);
        }
        leader.forget_proofs();
        warning.into_iter().for_each(|heeded| _ = heeded.send(()));
    }
}

/// As a node finds that was out of reach while the others restarted.
async fn until_another_leader_doubts(leader: &Leader, cluster: &Cluster) {
    let cleared_at = cluster.frontier().await.map(|log| log.position).unwrap_or_default();
    let mut tail = leader.tail.subscribe();
    let is_sure = |log: &Frontier| log.reign_kind == ReignKind::Ordinary && log.unproven.is_empty();
    drop(tail.wait_for(|it| it.frontier.position >= cleared_at && is_sure(&it.frontier)).await);
    drop(tail.wait_for(|tail| !is_sure(&tail.frontier)).await);
}

/// Ends when every partition has agreed with the log.
async fn inquire(
    host: &Host,
    cluster: &Cluster,
    leader: Option<Arc<Leader>>,
    tasks: &mut JoinSet<()>,
) {
    let mut provisional = leader.clone();
    let (since, mut inquiry) = (Instant::now(), Inquiry::new(cluster.map().partitions.len()));
    loop {
        // A store that hangs makes each audit slow, which counts as waiting for it.
        let asked = Instant::now();
        let audit = match inquiry.deadline() {
            Some(deadline) => timeout_at(deadline, cluster.audit()).await,
            None => Ok(cluster.audit().await),
        };
        inquiry.partitions = cluster.map().partitions.len();
        let standing = match audit {
            Ok(Ok(audited)) => {
                leader.iter().for_each(|leader| leader.proofs.lock().hear(&audited));
                Some(inquiry.hear(audited, asked + asked.elapsed().saturating_sub(ANSWER_WAIT)))
            }
            Ok(Err(_)) => None,
            Err(_elapsed) => Some(inquiry.hear(Audited::new(), Instant::now())),
        };
        let standing = standing.filter(|it| *it != Standing::Cleared || !hears_late());
        let may_order = matches!(standing, Some(Standing::Cleared | Standing::Presumed));
        // Either may begin an ordinary reign.
        if let Some(leader) = &leader
            && ((may_order && host.doubt().is_some())
                || (inquiry.has_given_up && provisional.is_some()))
        {
            copies::judge_start(leader, cluster).await;
        }
        let doubt = |is_loss_known| host.set_doubt(Some(Doubt { since, is_loss_known }));
        match standing {
            Some(Standing::Cleared | Standing::Presumed) => host.set_doubt(None),
            Some(Standing::Unproven) => doubt(false),
            Some(Standing::Lost) => doubt(true),
            None => {}
        }
        // A partition that stays away keeps the log from ordering, but must not stop the others' reads.
        if (may_order || inquiry.has_given_up)
            && let Some(leader) = provisional.take()
        {
            tasks.spawn(catch_up(leader, cluster.clone(), may_order));
        }
        if standing == Some(Standing::Cleared) && leader.as_deref().is_none_or(has_proven_all) {
            leader.iter().for_each(|leader| leader.proofs.lock().close());
            return;
        }
        sleep((since.elapsed() / 16).clamp(PAUSES.0, PAUSES.1)).await;
    }
}

fn hears_late() -> bool {
    fail::fail_point!("doubts.late", |_| true);
    false
}

/// A replica that takes no part in the log leaves that to those which do.
fn has_proven_all(leader: &Leader) -> bool {
    let log = leader.frontier();
    !leader.group.is_ready() || !leader.proofs.lock().awaits_any(&log)
}

/// Ends a provisional reign, once the log has ordered the commits that the partitions' leaders hold.
async fn catch_up(leader: Arc<Leader>, cluster: Cluster, may_order: bool) {
    let mut tail = leader.tail.subscribe();
    let has_all =
        tail.wait_for(|tail| !may_order || !leader.proofs.lock().awaits_any(&tail.frontier));
    drop(timeout(WAIT_FOR_SILENT, has_all).await);
    leader.note_caught_up();
    // The next reign begins with the next round.
    drop(cluster.frontier().await);
}

#[derive(Debug, PartialEq, Eq)]
enum Standing {
    Unproven,
    /// Some partitions have long had no leader, but a copy of each is whole.
    Presumed,
    Lost,
    Cleared,
}

struct Inquiry {
    partitions: usize,
    /// The last final word of each, or else a weaker one.
    heard: Audited,
    /// When a partition last gave its first final word.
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
        for (partition, testimony) in audited {
            let was_final = self.heard.get(&partition).is_some_and(|it| it.is_final());
            if testimony.is_final() && !was_final {
                self.progress = Some(now);
            }
            if testimony.is_final() || !was_final {
                self.heard.insert(partition, testimony);
            }
        }
        // A forced recovery may have given up a split.
        self.heard.retain(|partition, _| usize::from(partition.0) < self.partitions);
        self.has_given_up |= self.deadline().is_some_and(|deadline| now >= deadline);
        if self.heard.values().any(|it| it.loss().is_some()) {
            Standing::Lost
        } else if self.heard.len() < self.partitions {
            Standing::Unproven
        } else if self.heard.values().all(|it| it.is_final()) {
            Standing::Cleared
        } else if self.has_given_up && !self.heard.values().any(|it| *it == Testimony::Disputed) {
            Standing::Presumed
        } else {
            Standing::Unproven
        }
    }
}

#[cfg(test)]
mod tests {
    use halyard_cluster::admin::{
        Loss,
        Testimony::{Held, Lost},
    };
    use halyard_model::{CommitNo, PartitionId};

    use super::*;

    const AGREES: Testimony = Testimony::Agrees(CommitNo(1));

    fn hearing(partitions: usize) -> impl FnMut(u64, &[(u16, Testimony)]) -> Standing {
        let (mut inquiry, start) = (Inquiry::new(partitions), Instant::now());
        move |seconds, words| {
            let audited = words.iter().map(|(id, word)| (PartitionId(*id), *word)).collect();
            inquiry.hear(audited, start + Duration::from_secs(seconds))
        }
    }

    #[test]
    fn a_silent_partition_is_waited_for_only_so_long_but_a_lost_one_until_it_agrees() {
        let mut hear = hearing(2);
        assert_eq!(hear(0, &[(0, Held), (1, Held)]), Standing::Unproven);
        assert_eq!(hear(60, &[]), Standing::Unproven, "the stores may still be booting");
        assert_eq!(hear(61, &[(0, AGREES)]), Standing::Unproven);
        assert_eq!(hear(71, &[(0, AGREES)]), Standing::Presumed);
        assert_eq!(hear(80, &[(1, Lost(Loss::InPartition))]), Standing::Lost);
        assert_eq!(hear(900, &[(1, Held)]), Standing::Lost);
        assert_eq!(hear(901, &[(1, AGREES)]), Standing::Cleared);
    }

    #[test]
    fn a_partition_is_waited_for_until_some_copy_of_it_is_whole() {
        let mut hear = hearing(2);
        assert_eq!(hear(0, &[(0, AGREES)]), Standing::Unproven);
        assert_eq!(hear(900, &[(0, AGREES)]), Standing::Unproven);
        assert_eq!(hear(901, &[(1, Held)]), Standing::Presumed);
        assert_eq!(hear(902, &[(1, Testimony::Disputed)]), Standing::Unproven);
    }
}
