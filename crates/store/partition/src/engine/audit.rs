//! Compares a partition's rows with the log, since either may have lost history on all its disks.
//!
//! The log is the witness of every acknowledged commit, so a replica is right only if it holds the
//! last commit that the log has ordered, with the same [hash](halyard_model::CommitHash). And the log
//! is right only if it has every position that the replica has recorded.
//!
//! A leader checks both before it decides anything, and any replica before it answers for an era that
//! it has not seen. Each read checks the hash again. Nothing is written, so a refusal ends when the
//! right disks are back.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use halyard_cluster::{
    Cluster,
    admin::{Audit, Loss, Testimony},
    calls::Petition,
};
use halyard_model::{
    Added, CommitHash, CommitNo, Epoch, Era, Error, Frontier, Ground, Horizon, Ordered,
    PartitionId, Position, ReignKind, Result,
};
use halyard_protocol::{Declined, Stamp};
use halyard_replica::{Generation, Grant, Mark, Phase, Witness};
use parking_lot::RwLock;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::{Store, hosting::Hosted, machine, turns::Task};
use crate::{Stamping, THIS_COMMIT, hashes, ledger::HEAD, positions};

/// For a reader or an operator, who can then ask another node.
const LOG_WAIT: Duration = Duration::from_secs(2);
const PAUSE_IN_DOUBT: Duration = Duration::from_millis(20);
const PAUSE_AFTER_LOSS: Duration = Duration::from_millis(500);

/// What a replica remembers of the log.
#[derive(Default)]
pub(super) struct Findings {
    /// The newest commit that this node, when it led, was told has a position.
    ordered: AtomicU64,
    /// The log's last answer to this node, when it led.
    told: RwLock<Arc<Ordered>>,
    /// The hash that a reader last brought, and this replica was found to hold.
    matched: AtomicU64,
    latest: RwLock<Option<Result<Arc<Frontier>, Loss>>>,
}

impl Findings {
    pub fn note_ordered(&self, ordered: &Arc<Ordered>) {
        self.ordered.fetch_max(ordered.commit.0, Relaxed);
        *self.told.write() = ordered.clone();
    }

    /// Audits overlap, so one that ends later may have seen less of the log. A command that has had
    /// its own audit must not then be decided by that. Returns whether the last had found a loss.
    fn note(&self, found: Result<Arc<Frontier>, Loss>) -> bool {
        let mut latest = self.latest.write();
        if let (Some(Ok(held)), Ok(log)) = (&*latest, &found)
            && log.position < held.position
            && held.vouches_for(log.era(), log.position)
        {
            return false;
        }
        matches!(latest.replace(found), Some(Err(_)))
    }

    /// The log at the last audit, unless that found a loss.
    pub fn log(&self) -> Result<Arc<Frontier>> {
        let log = self.latest.read().clone().and_then(Result::ok);
        log.ok_or_else(|| Error::unavailable("the partition does not agree with the log"))
    }
}

enum Finding {
    Agrees,
    /// The log is further, and this replica does not lead, so it may only be lagging.
    Behind,
    Lost(Loss),
}

async fn audit(cluster: &Cluster, hosted: &Hosted) -> Result<Finding> {
    let rows = || hosted.rows(THIS_COMMIT);
    let head = || HEAD.get(&rows(), ()).unwrap_or_default();
    // Each side is read before the one that must have caught up with it.
    let ordered = head().recorded.max(CommitNo(hosted.findings.ordered.load(Relaxed)));
    let epoch = hosted.epoch()?;
    let frontier = cluster.frontier().await?;
    if hosted.id.0 >= frontier.map.partition_count() {
        return Err(Error::unavailable("the log lacks the split that made this partition"));
    }
    if hosted.group.generation() < Generation(frontier.granted_generation(hosted.id))
        && !hosted.may_be_given_up(epoch, &frontier)
    {
        hosted.group.note_later_generation();
        return Err(Error::unavailable("the partition has gone on in a later generation"));
    }
    let logged = frontier.horizon(hosted.id).ordered;
    let differs =
        |(commit, given): &_| positions::of(&rows(), *commit).is_some_and(|it| it != *given);
    // `None` while the replica may only be lagging.
    let is_right = || match hashes::of(&rows(), logged.commit) {
        _ if hosted.may_be_given_up(epoch, &frontier) => Some(false),
        held => held.map(|hash| hash == logged.hash),
    };
    let finding = if logged.commit < ordered || logged.unrecorded.iter().any(differs) {
        Finding::Lost(Loss::InLog)
    } else {
        // Only a leader speaks for the partition.
        let leads = is_right() != Some(true) && hosted.group.read_barrier().await.is_ok();
        match (is_right(), leads) {
            (Some(true), _) => Finding::Agrees,
            (_, true) => Finding::Lost(Loss::InPartition),
            (Some(false), _) => {
                return Err(Error::unavailable("this replica holds another history"));
            }
            (None, _) => Finding::Behind,
        }
    };
    let now = if let Finding::Lost(loss) = finding { Err(loss) } else { Ok(frontier) };
    let had_found_loss = hosted.findings.note(now);
    if let Finding::Lost(loss) = finding
        && !had_found_loss
    {
        tracing::error!("{}", hosted.refusal(loss));
    }
    Ok(finding)
}

/// The log orders no commit until every partition has testified, which one that is not founded cannot.
async fn were_all_founded(store: &Store) -> Result<bool> {
    Ok(store.0.cluster.frontier().await?.partitions.iter().any(|it| it.commit > CommitNo(0)))
}

impl Hosted {
    fn refusal(&self, loss: Loss) -> Error {
        Error::unavailable(format!(
            "history is lost: {} partition-{}. See \"History is lost\" in the runbook",
            loss.words(),
            self.id
        ))
    }

    /// That in which this replica last agreed with the log.
    fn epoch(&self) -> Result<Option<Epoch>> {
        Ok(self.group.lineage().map_err(Error::unavailable)?.map(|it| Epoch(it.epoch)))
    }

    /// A disk that was replaced, or is of another restore, agrees with the log if the partition has
    /// been quiet since. It must not lead a second group. Or else the replica has yet to hear of its
    /// group's new generation.
    fn may_be_given_up(&self, epoch: Option<Epoch>, log: &Frontier) -> bool {
        self.group.status().term < log.least_term(self.id)
            || epoch.is_some_and(|epoch| log.lineage().all(|known| known != epoch))
    }

    /// For a commit that this replica has reached.
    fn holds(&self, ordered: &Ordered) -> bool {
        let matched = &self.findings.matched;
        if matched.load(Relaxed) == ordered.hash.0 {
            return true;
        }
        // Without its summary the commit is older than any that was audited.
        let held = hashes::of(&self.rows(THIS_COMMIT), ordered.commit).unwrap_or(ordered.hash);
        matched.store(held.0, Relaxed);
        held == ordered.hash
    }

    fn newest_commit(&self) -> CommitNo {
        HEAD.get(&self.rows(THIS_COMMIT), ()).unwrap_or_default().commit
    }

    /// A partition that was once founded may still exist, on disks that are not mounted or on
    /// stores that an old map does not list. It must not be founded a second time.
    pub async fn found_if_new(&self, store: &Store) -> Infallible {
        loop {
            self.group.until_empty().await;
            if let Ok(false) = were_all_founded(store).await {
                self.group.allow_founding();
            }
            sleep(PAUSE_AFTER_LOSS).await;
        }
    }

    /// `None` if this replica has nothing to say for the partition.
    async fn testify(&self, store: &Store) -> Option<Testimony> {
        let is_empty = || self.group.status().phase == Phase::Empty;
        if is_empty() {
            let is_lost = were_all_founded(store).await.ok()? && is_empty();
            return is_lost.then_some(Testimony::Lost(Loss::InPartition));
        }
        if self.group.has_found_loss() {
            return Some(Testimony::Lost(Loss::InPartition));
        }
        if !self.group.status().rivals.is_empty() {
            return Some(Testimony::Disputed);
        }
        if self.inbox.read().is_none() {
            return self.holds_all_ordered(store).await?.then_some(Testimony::Held);
        }
        match audit(&store.0.cluster, self).await.ok()? {
            Finding::Agrees => {
                self.establish_lead(&store.0.cluster).await?;
                Some(Testimony::Agrees(self.newest_commit()))
            }
            Finding::Lost(loss) => Some(Testimony::Lost(loss)),
            Finding::Behind => None,
        }
    }

    /// A log that has restarted whole takes this leader's word for all that it may have forgotten. So
    /// the leader must still have its quorum, and the log must refuse those of earlier generations.
    async fn establish_lead(&self, cluster: &Cluster) -> Option<()> {
        if self.findings.log().ok()?.is_sure_of(self.id) {
            return Some(());
        }
        self.group.read_barrier().await.ok()?;
        let (own, log) = (self.group.status(), witness(cluster.clone(), self.id).await?);
        let generation = Generation::of(own.term);
        if generation <= log.newest() {
            return Some(());
        }
        let reminder = Grant { generation, base: (own.term, own.last_index) };
        petition(cluster.clone(), self.id, log, reminder, Ground::Peers).await;
        (witness(cluster.clone(), self.id).await?.newest() == generation).then_some(())
    }

    /// Counts entries that are not applied, since only a leader could say that they are committed.
    async fn holds_all_ordered(&self, store: &Store) -> Option<bool> {
        let recorded = HEAD.get(&self.rows(THIS_COMMIT), ()).unwrap_or_default().recorded;
        let (epoch, log) = (self.epoch().ok()?, store.0.cluster.frontier().await.ok()?);
        let logged = log.partitions.get(usize::from(self.id.0))?;
        let (view, unapplied) = self.group.view_and_unapplied().await.ok()?;
        let held =
            hashes::after(&machine::rows(view, THIS_COMMIT), &unapplied, Some(logged.commit));
        let is_founded = !self.group.status().voters.is_empty();
        let agrees = recorded <= logged.commit && held == Some((logged.commit, logged.hash));
        Some(is_founded && agrees && !self.may_be_given_up(epoch, &log))
    }

    /// Waits until this replica can answer as of `horizon`.
    pub async fn reach_horizon(&self, store: &Store, horizon: &Horizon) -> Result<(), Declined> {
        self.audit_if_unknown(store, horizon.era, horizon.position).await?;
        // The reader follows another log, such as a replaced one, whose commits are not these.
        if !self.admits(horizon.era, horizon.position) {
            return Err(self.elsewhere());
        }
        self.reach(horizon.ordered.commit).await?;
        // A follower that was behind at its audit may since have caught up with the wrong leader.
        if !self.holds(&horizon.ordered) {
            return Err(self.elsewhere());
        }
        if horizon.may_be_short {
            Box::pin(self.ensure_none_after(store, horizon.ordered.commit)).await?;
        }
        Ok(())
    }

    /// A later commit may have been acknowledged, and only a leader knows that there is none.
    async fn ensure_none_after(&self, store: &Store, ordered: CommitNo) -> Result<(), Declined> {
        let leads = matches!(timeout(LOG_WAIT, self.group.read_barrier()).await, Ok(Ok(())));
        if ordered < self.newest_commit() {
            let now = timeout(LOG_WAIT, store.0.cluster.frontier()).await;
            // Not `Unavailable`, after which the reader would bring the same horizon again.
            if matches!(now, Ok(Ok(now)) if now.is_sure_of(self.id)) {
                return Err(Declined::Failed(Error::Overloaded { retry_after_ms: 100 }));
            }
            let log = self.findings.log();
            return Err(Declined::Failed(match log.map(|log| log.reign_kind) {
                Ok(ReignKind::AfterLoss) | Err(_) => self.refusal(Loss::InLog),
                Ok(_) => Error::unavailable(format!(
                    "the log has restarted, and has yet to order the last commits of partition-{}",
                    self.id
                )),
            }));
        }
        leads.then_some(()).ok_or_else(|| self.elsewhere())
    }

    /// Call when the command's turn has come, since a later one may have shown a newer era.
    pub fn stamping(self: &Arc<Self>, stamp: Stamp) -> Result<Stamping> {
        let log = self.findings.log()?;
        let (audited, told) = (log.horizon(self.id).ordered, self.findings.told.read().clone());
        let (ordered, hosted) =
            (if told.commit > audited.commit { told } else { audited }, self.clone());
        Ok(Stamping::new(stamp, log, ordered).beside(move || hosted.rows(THIS_COMMIT)))
    }

    pub fn admits(&self, era: Era, position: Position) -> bool {
        matches!(&*self.findings.latest.read(), Some(Ok(log)) if log.admits(era, position))
    }

    /// Afterwards an era that the findings do not admit is lost, and not merely new.
    pub async fn audit_if_unknown(
        &self,
        store: &Store,
        era: Era,
        position: Position,
    ) -> Result<(), Declined> {
        if !self.admits(era, position) {
            self.reach(CommitNo(0)).await?;
            match Box::pin(timeout(LOG_WAIT, audit(&store.0.cluster, self))).await {
                Ok(Ok(Finding::Agrees | Finding::Behind)) => {}
                Ok(Ok(Finding::Lost(loss))) => return Err(Declined::Failed(self.refusal(loss))),
                Ok(Err(_)) | Err(_) => return Err(self.elsewhere()),
            }
        }
        Ok(())
    }

    /// This partition may agree with the log only because it was quiet while the others moved on.
    async fn outcome_of_doubt(&self) -> Result<()> {
        let mut doubts = self.group.doubts();
        match doubts.wait_for(|doubt| doubt.is_none_or(|doubt| doubt.is_loss_known)).await {
            None => Ok(()),
            Some(_) => Err(Error::unavailable(
                "history is lost in another partition, and this node's disk may be as old. See \
                 \"History is lost\" in the runbook",
            )),
        }
    }

    /// Returns once a new leader may decide. While it knows that it may not, it refuses `tasks`.
    pub async fn agree_with_log(&self, store: &Store, tasks: &mut mpsc::UnboundedReceiver<Task>) {
        let mut doubts = self.group.doubts();
        loop {
            let was_in_doubt = doubts.now().is_some();
            let (refusal, pause) = match audit(&store.0.cluster, self).await {
                Ok(Finding::Agrees) => match self.outcome_of_doubt().await {
                    Ok(()) => return,
                    Err(refusal) => (refusal, PAUSE_AFTER_LOSS),
                },
                Ok(Finding::Behind) => (Error::unavailable("the leader changed"), PAUSE_IN_DOUBT),
                Ok(Finding::Lost(loss)) => (self.refusal(loss), PAUSE_AFTER_LOSS),
                Err(error) => (Error::unavailable(error), PAUSE_IN_DOUBT),
            };
            let refusing = async {
                while let Some(task) = tasks.recv().await {
                    task.caller.answer(Err(refusal.clone()));
                }
            };
            tokio::select! {
                biased;
                _ = doubts.wait_for(|doubt| doubt.is_none()), if was_in_doubt => {}
                () = sleep(pause) => {}
                () = refusing => {}
            }
        }
    }
}

async fn witness(cluster: Cluster, partition: PartitionId) -> Option<Witness> {
    let log = cluster.frontier().await.ok()?;
    let Ordered { commit, hash, .. } = **log.partitions.get(usize::from(partition.0))?;
    let ordered = Mark { number: commit.0, hash: hash.0 };
    let generation = Generation::of(log.least_term(partition));
    let grant = log.grants.get(&partition);
    let grant = grant.map(|it| Grant { generation: Generation(it.generation), base: it.base });
    let (is_sure, epoch) = (log.is_sure_of(partition), log.epoch.0);
    Some(Witness { ordered, is_sure, epoch, generation, grant })
}

async fn petition(
    cluster: Cluster,
    partition: PartitionId,
    witness: Witness,
    grant: Grant,
    ground: Ground,
) {
    let (Grant { generation: Generation(generation), base }, ordered) = (grant, witness.ordered);
    let (commit, hash) = (CommitNo(ordered.number), CommitHash(ordered.hash));
    let grant = halyard_model::Grant { generation, base, commit, hash };
    let ground = Added::new(ground);
    let petition = Petition { partition, epoch: Epoch(witness.epoch), grant, ground };
    if let Err(error) = cluster.petition(petition).await {
        tracing::debug!(%partition, %error, "the log grants no generation");
    }
}

pub(super) fn serve(store: &Store) {
    let cluster = store.0.cluster.clone();
    store.0.host.set_witness(move |group| {
        let (cluster, number) = (cluster.clone(), u16::try_from(group.0).ok());
        async move { witness(cluster, PartitionId(number?)).await }
    });
    let cluster = store.0.cluster.clone();
    store.0.host.set_grantor(move |group, witness, grant, ground| {
        petition(cluster.clone(), PartitionId(group.0 as u16), witness, grant, ground)
    });
    let serving = store.clone();
    store.0.cluster.network().on(move |Audit| {
        let store = serving.clone();
        async move {
            let hosted = Vec::from_iter(store.all_hosted());
            let findings = hosted.iter().map(async |hosted| {
                Some((hosted.id, timeout(LOG_WAIT, hosted.testify(&store)).await.ok()??))
            });
            join_all(Vec::from_iter(findings)).await.into_iter().flatten().collect()
        }
    });
}

#[cfg(test)]
mod tests {
    use halyard_model::Record;

    use super::*;

    fn after(log: &Frontier, reign: u32) -> Arc<Frontier> {
        let mut log = log.clone();
        log.advance(&Record::Reign(ReignKind::Ordinary.number(reign)));
        log.into()
    }

    #[test]
    fn an_audit_that_ends_late_replaces_no_later_view_of_the_same_history() {
        let (findings, first) =
            (Findings::default(), Frontier::new(Epoch(7 << 32), Arc::default()));
        let held_after = |log: &Arc<Frontier>| {
            findings.note(Ok(log.clone()));
            findings.log().expect("no loss was found").era()
        };
        let (early, rolled_back) = (after(&first, 1), after(&first, 3));
        let late = after(&early, 2);
        assert_eq!([&late, &early].map(held_after), [late.era(); 2]);
        assert_eq!(held_after(&rolled_back), rolled_back.era());
    }
}
