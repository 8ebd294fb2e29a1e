//! What only the log's leader can do: order records, and fence.
//!
//! A node can believe that it leads after it has been replaced. So fences rest on
//! a round trip to a quorum, never on a lease or a clock.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, ready},
};
use halyard_cluster::{SharedTail, calls::ReportLoss};
use halyard_exchange::{Partitions, Refused};
use halyard_model::{
    Epoch, Error, Frontier, Grant, PartitionId, Position, Record, Reign, ReignKind,
};
use halyard_protocol::Declined;
use halyard_replica::{Doubts, Group, Leadership, ProposeError};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{
    jumps::Jumps,
    machine::{Entry, LogMachine, Sealed},
    notices::Notices,
    proofs::Proofs,
    recovery::{Renew, version_by_clock},
    rosters::Rosters,
};

const QUORUM_WAIT: Duration = Duration::from_secs(1);

type Round = BoxFuture<'static, Result<Partitions, Declined>>;

pub struct Leader {
    pub group: Group<LogMachine>,
    pub tail: SharedTail,
    pub rosters: Arc<Mutex<Rosters>>,
    /// This node had none of the log when it started.
    pub began_empty: bool,
    /// What this node drew for its last leadership.
    reign: Mutex<Option<(Leadership, Reign)>>,
    /// Since this node started, the log has ordered what the partitions then held, or cannot.
    has_caught_up: AtomicBool,
    /// The log is to record a loss of history after this position.
    loss: Mutex<Option<Position>>,
    pub proofs: Mutex<Proofs>,
    /// For the next reign.
    pub grants: Mutex<BTreeMap<PartitionId, Grant>>,
    notices: Mutex<Notices>,
    jumps: Mutex<Jumps>,
    is_sealed: Arc<AtomicBool>,
    /// An epoch that an operator is about to end.
    suspended: Mutex<Option<Epoch>>,
    doubts: Doubts,
}

impl Leader {
    pub fn new(
        group: Group<LogMachine>,
        tail: SharedTail,
        is_sealed: Arc<AtomicBool>,
        rosters: Arc<Mutex<Rosters>>,
    ) -> Self {
        let (reign, has_caught_up, loss, proofs, notices, suspended) = Default::default();
        let (doubts, began_empty) = (group.doubts(), tail.borrow().frontier.map.version == 0);
        Self {
            began_empty,
            group,
            tail,
            rosters,
            reign,
            has_caught_up,
            loss,
            proofs,
            grants: Mutex::default(),
            notices,
            jumps: Mutex::default(),
            is_sealed,
            suspended,
            doubts,
        }
    }

    pub fn note_caught_up(&self) {
        self.has_caught_up.store(true, Ordering::SeqCst);
    }

    /// For a node that is in doubt again, whose next reign is then provisional.
    pub fn forget_proofs(&self) {
        let mut reign = self.reign.lock();
        self.has_caught_up.store(false, Ordering::SeqCst);
        (*reign, *self.proofs.lock()) = Default::default();
    }

    /// This node's next ordinary reign says that history may be lost, unless one after `log` has.
    pub fn note_loss(&self, log: &Frontier, sign: &str) {
        if self.loss.lock().replace(log.position).is_none_or(|it| log.may_have_lost_after(it)) {
            tracing::warn!("{sign}, so history may be lost: one-time keys are dropped");
        }
    }

    /// Returns once the log has a record of the loss.
    pub async fn hear(self: &Arc<Self>, report: ReportLoss) -> Result<(), Declined> {
        let is_new = |log: &Frontier| log.shows_new_loss(report.era, report.position);
        let log = self.fence().await?;
        if is_new(&log) {
            self.note_loss(&log, "a token names a position that the log lacks");
            if is_new(&*self.fence().await?) {
                return Err(Declined::Failed(Error::unavailable("the log takes no record yet")));
            }
        }
        Ok(())
    }

    pub fn due_reign(&self) -> ReignKind {
        let doubt = self.doubts.now();
        if doubt.is_some_and(|doubt| doubt.is_loss_known) {
            return ReignKind::AfterLoss;
        }
        let is_catching_up = !self.has_caught_up.load(Ordering::SeqCst)
            && (doubt.is_some() || self.frontier().is_provisional());
        if is_catching_up { ReignKind::Provisional } else { ReignKind::Ordinary }
    }

    /// See [`Frontier::unproven`]. What an earlier leader has proven stays so.
    fn unproven(&self) -> Vec<PartitionId> {
        let log = self.frontier();
        let mut unproven = match log.reign_kind {
            ReignKind::Ordinary => log.unproven.to_vec(),
            _ => log.map.partition_ids().collect(),
        };
        unproven.retain(|id| !self.proofs.lock().is_proven(*id, &log));
        unproven
    }

    pub fn frontier(&self) -> Arc<Frontier> {
        self.tail.borrow().frontier.clone()
    }

    /// This node's claim to lead a log that has been founded.
    pub fn leadership(&self) -> Result<Leadership, Declined> {
        let leadership = *self.group.leadership().borrow();
        leadership.filter(|_| self.is_founded()).ok_or_else(|| self.elsewhere())
    }

    pub fn is_founded(&self) -> bool {
        self.frontier().map.version > 0
    }

    pub fn is_sealed(&self) -> bool {
        self.is_sealed.load(Ordering::SeqCst)
    }

    /// Does nothing if the epoch that has `ended` is already replaced.
    pub fn suspend(&self, ended: Option<Epoch>) {
        let log = self.frontier();
        if ended.is_none_or(|ended| !log.replaced.contains(&ended)) {
            *self.suspended.lock() = Some(log.epoch);
            self.proofs.lock().note_forcing(log.epoch);
        }
    }

    pub fn is_suspended(&self) -> bool {
        self.is_sealed() || self.suspended.lock().is_some_and(|it| it == self.frontier().epoch)
    }

    /// One exchange with a quorum, which orders `records` after those of earlier calls. An entry
    /// that it commits proves leadership as a bare round trip does, so it is also a fence.
    pub fn order(self: &Arc<Self>, mut records: Vec<Record>) -> (Round, Refused) {
        let (log, asked) = (self.frontier(), records.len());
        let is_known = |id| log.is_sure_of(id) || self.proofs.lock().has_heard(id);
        records.retain(|record| !matches!(record, Record::Commit(it) if !is_known(it.partition)));
        let (is_whole, round) = (records.len() == asked, self.order_known(records));
        if is_whole {
            round
        } else {
            failing(round, "the log has yet to hear a partition's leader")
        }
    }

    fn order_known(self: &Arc<Self>, mut records: Vec<Record>) -> (Round, Refused) {
        let is_commit = |record: &Record| matches!(record, Record::Commit(_));
        let is_in_doubt = self.doubts.now().is_some();
        if !records.iter().any(is_commit) || (!is_in_doubt && self.group.has_room()) {
            return self.order_all(records, Entry::Append);
        }
        // The rest of the round goes on, since it may begin a reign and is a fence.
        if is_in_doubt {
            records.retain(|record| !is_commit(record));
            let why = "the log orders no commit until the partitions agree with it";
            return failing(self.order_all(records, Entry::Append), why);
        }
        // A partition is not read while the log may have lost its commits, so those use the reserve.
        let (log, asked) = (self.frontier(), records.len());
        let is_awaited = |record: &Record| matches!(record, Record::Commit(commit) if self.proofs.lock().awaits(commit, &log));
        if !records.iter().any(is_awaited) {
            return self.order_all(records, Entry::Append);
        }
        records.retain(|record| !is_commit(record) || is_awaited(record));
        let (is_whole, round) = (records.len() == asked, self.order_all(records, Entry::Reorder));
        if is_whole { round } else { failing(round, "the log's disks are nearly full") }
    }

    fn order_all(
        self: &Arc<Self>,
        mut records: Vec<Record>,
        entry: fn(Vec<Record>) -> Entry,
    ) -> (Round, Refused) {
        let leadership = match self.leadership() {
            Ok(_) if self.is_suspended() => Err(Sealed.into()),
            other => other,
        };
        let leadership = match leadership {
            Ok(leadership) => leadership,
            Err(declined) => return (ready(Err(declined)).boxed(), Refused::new()),
        };
        let (opening, leader) = (self.opening(leadership), self.clone());
        let log = opening.is_none().then(|| self.frontier());
        let (typists, refused) = self.notices.lock().admit(&mut records, log.as_deref());
        records.splice(..0, opening);
        if records.is_empty() {
            let confirmed = async move { leader.confirm().await.map(|()| Partitions::new()) };
            return (confirmed.boxed(), refused);
        }
        let round = self.propose(leadership, entry(records));
        if typists.is_empty() {
            return (round, refused);
        }
        // In a task of its own, since these typists are refused until it ends.
        let era = log.map(|log| log.era());
        let settled = tokio::spawn(async move {
            let outcome = round.await;
            leader.notices.lock().settle(typists, era, &leader.frontier());
            outcome
        });
        let stopped = |_| Err(Declined::Elsewhere { leader: None });
        (settled.map(move |outcome| outcome.unwrap_or_else(stopped)).boxed(), refused)
    }

    /// For records that are no typing notices, which are never refused.
    pub fn append(self: &Arc<Self>, records: Vec<Record>) -> Round {
        self.order(records).0
    }

    /// The record that comes before whatever else a leadership orders, until the log has it.
    fn opening(&self, leadership: Leadership) -> Option<Record> {
        let mut drawn = self.reign.lock();
        drawn.take_if(|(drawn_for, _)| *drawn_for != leadership);
        let kind = match (self.due_reign(), &*drawn) {
            // Requests that were answered in this leadership are not held up afterwards.
            (ReignKind::Provisional, Some((_, reign))) => reign.kind,
            (due, _) => due,
        };
        let unproven = if kind == ReignKind::Ordinary { self.unproven() } else { Vec::new() };
        let may_have_lost = kind == ReignKind::Ordinary
            && self.loss.lock().is_some_and(|noted| !self.frontier().may_have_lost_after(noted));
        drawn.take_if(|(_, reign)| reign.kind != kind || *reign.unproven != unproven);
        drawn.take_if(|(_, reign)| may_have_lost && !reign.may_have_lost);
        // Then tokens from after a snapshot of memory are not taken for this history's.
        drawn.take_if(|_| self.jumps.lock().has_one_happened());
        let mut grants = self.grants.lock();
        grants.retain(|partition, grant| self.frontier().may_grant(*partition, grant));
        let grants = Vec::from_iter(grants.clone());
        drawn.take_if(|(_, reign)| grants.iter().any(|grant| !reign.grants.contains(grant)));
        let draw = || {
            let (unproven, grants) = (unproven.into(), grants.into());
            // Such a snapshot repeats its random numbers.
            let number = rand::random::<u32>() ^ halyard_model::now_ms() as u32;
            (leadership, Reign { unproven, may_have_lost, grants, ..kind.number(number) })
        };
        let record = Record::Reign(drawn.get_or_insert_with(draw).1.clone());
        self.frontier().accepts(&record).then_some(record)
    }

    pub async fn renew(&self, renew: Renew, is_vouched_for: bool) -> Result<(), Declined> {
        let leadership = self.leadership()?;
        if renew.partitions.len() != self.frontier().partitions.len() {
            return Err(Declined::Failed(Error::invalid_param("a renewal needs every partition")));
        }
        let renew = Renew { map_version: renew.map_version.max(version_by_clock()), ..renew };
        let entry = match is_vouched_for {
            true => Entry::RenewVouchedFor,
            false => Entry::Renew,
        };
        self.propose(leadership, entry(Epoch(rand::random()), renew)).await.map(drop)
    }

    /// Entries are ordered as they are given here, whenever their futures run.
    pub fn propose(&self, leadership: Leadership, entry: Entry) -> Round {
        let (pending, group) = (self.group.propose(leadership, entry), self.group.clone());
        let applied = async move {
            let pending = pending.map_err(|error| match error {
                ProposeError::NotLeader => elsewhere(&group),
                ProposeError::Busy | ProposeError::DiskFull => {
                    Declined::Failed(Error::unavailable(format!("the log: {error}")))
                }
            })?;
            Ok(pending.await.map_err(|_| elsewhere(&group))??)
        };
        applied.boxed()
    }

    /// A frontier that includes everything that any leader ordered before this call.
    pub async fn fence(self: &Arc<Self>) -> Result<Arc<Frontier>, Declined> {
        let round = timeout(QUORUM_WAIT, self.append(Vec::new())).await;
        // Followers with full disks may hold back the record that begins a reign.
        self.fence_after(&round.unwrap_or_else(|_| Err(self.elsewhere()))).await
    }

    /// Reads go on when the log takes no writes, as with a full disk.
    pub async fn fence_after(
        &self,
        round: &Result<Partitions, Declined>,
    ) -> Result<Arc<Frontier>, Declined> {
        if round.is_err() {
            self.leadership()?;
            self.confirm().await?;
        }
        if self.is_suspended() {
            return Err(Sealed.into());
        }
        let frontier = self.frontier();
        let is_provisional = self
            .reign
            .lock()
            .as_ref()
            .is_none_or(|(_, reign)| reign.kind == ReignKind::Provisional);
        if is_provisional && !frontier.is_provisional() {
            return Err(Declined::Failed(Error::unavailable("the log's leader is starting")));
        }
        Ok(frontier)
    }

    async fn confirm(&self) -> Result<(), Declined> {
        let confirmed = timeout(QUORUM_WAIT, self.group.read_barrier()).await;
        confirmed.ok().and_then(Result::ok).ok_or_else(|| self.elsewhere())
    }

    fn elsewhere(&self) -> Declined {
        elsewhere(&self.group)
    }
}

/// For a round from which commits were left out.
fn failing((round, refused): (Round, Refused), why: &'static str) -> (Round, Refused) {
    let failure = Declined::Failed(Error::unavailable(why));
    (round.map(|round| round.and(Err(failure))).boxed(), refused)
}

fn elsewhere(group: &Group<LogMachine>) -> Declined {
    Declined::Elsewhere { leader: group.leader().map(|leader| leader.address) }
}

impl From<Sealed> for Declined {
    fn from(Sealed: Sealed) -> Self {
        Self::Failed(Error::unavailable("the log is paused until a forced recovery has finished"))
    }
}
