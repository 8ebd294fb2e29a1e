//! What only the log's leader can do: order records, and fence.
//!
//! A node can believe that it leads after it has been replaced. So fences rest on
//! a round trip to a quorum, never on a lease or a clock.

use std::{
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
use halyard_cluster::SharedTail;
use halyard_exchange::{Partitions, Refused};
use halyard_model::{Epoch, Error, Frontier, Record, Reign, ReignKind};
use halyard_protocol::Declined;
use halyard_replica::{Doubts, Generation, Group, Leadership, ProposeError};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{
    machine::{Entry, LogMachine, Sealed},
    notices::Notices,
    recovery::{Renew, version_by_clock},
};

const QUORUM_WAIT: Duration = Duration::from_secs(1);

type Round = BoxFuture<'static, Result<Partitions, Declined>>;

pub struct Leader {
    pub group: Group<LogMachine>,
    pub tail: SharedTail,
    /// What this node drew for its last leadership.
    reign: Mutex<Option<(Leadership, Reign)>>,
    /// Since this node started, the log has ordered what the partitions then held, or cannot.
    has_caught_up: AtomicBool,
    notices: Mutex<Notices>,
    is_sealed: Arc<AtomicBool>,
    /// An epoch that an operator is about to end.
    suspended: Mutex<Option<Epoch>>,
    doubts: Doubts,
}

impl Leader {
    pub fn new(group: Group<LogMachine>, tail: SharedTail, is_sealed: Arc<AtomicBool>) -> Self {
        let (reign, has_caught_up, notices, suspended) = Default::default();
        let doubts = group.doubts();
        Self { group, tail, reign, has_caught_up, notices, is_sealed, suspended, doubts }
    }

    pub fn note_caught_up(&self) {
        self.has_caught_up.store(true, Ordering::SeqCst);
    }

    fn due_reign(&self) -> ReignKind {
        let doubt = self.doubts.now();
        if doubt.is_some_and(|doubt| doubt.is_loss_known) {
            return ReignKind::AfterLoss;
        }
        // A log without room could not catch up, and its reads go on.
        let is_catching_up = !self.has_caught_up.load(Ordering::SeqCst)
            && (doubt.is_some() || self.frontier().is_provisional())
            && self.group.has_room();
        if is_catching_up { ReignKind::Provisional } else { ReignKind::Ordinary }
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

    pub fn suspend(&self) {
        *self.suspended.lock() = Some(self.frontier().epoch);
    }

    pub fn is_suspended(&self) -> bool {
        self.is_sealed() || self.suspended.lock().is_some_and(|it| it == self.frontier().epoch)
    }

    /// One exchange with a quorum, which orders `records` after those of earlier calls. An entry
    /// that it commits proves leadership as a bare round trip does, so it is also a fence.
    pub fn order(self: &Arc<Self>, mut records: Vec<Record>) -> (Round, Refused) {
        let is_commit = |record: &Record| matches!(record, Record::Commit(_));
        if self.doubts.now().is_none() || !records.iter().any(is_commit) {
            return self.order_all(records);
        }
        // The rest of the round goes on, since it may begin a reign and is a fence.
        records.retain(|record| !is_commit(record));
        let (round, refused) = self.order_all(records);
        let in_doubt =
            Error::unavailable("the log orders no commit until the partitions agree with it");
        (round.map(|round| round.and(Err(Declined::Failed(in_doubt)))).boxed(), refused)
    }

    fn order_all(self: &Arc<Self>, mut records: Vec<Record>) -> (Round, Refused) {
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
        let round = self.propose(leadership, Entry::Append(records));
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
        let kind = self.due_reign();
        // Requests that were answered in this leadership are not held up afterwards.
        let has_ended = |held: ReignKind| held != kind && kind != ReignKind::Provisional;
        drawn.take_if(|(drawn_for, reign)| *drawn_for != leadership || has_ended(reign.kind));
        let draw = || (leadership, kind.number(rand::random()));
        let record = Record::Reign(drawn.get_or_insert_with(draw).1);
        self.frontier().accepts(&record).then_some(record)
    }

    pub async fn renew(&self, renew: Renew) -> Result<(), Declined> {
        let Renew { partitions, least_terms, is_loss_known } = renew;
        let leadership = self.leadership()?;
        if partitions.len() != self.frontier().partitions.len() {
            return Err(Declined::Failed(Error::invalid_param("a renewal needs every partition")));
        }
        // The clock may have been put back since it gave the lost map its version.
        let term = least_terms.iter().copied().fold(self.group.status().term, u64::max);
        let version = version_by_clock().max(Generation::of(term).first_term());
        self.propose(leadership, Entry::Leap(version)).await?;
        self.propose(leadership, Entry::LeastTerms(least_terms)).await?;
        let entry = if is_loss_known { Entry::RenewAfterLoss } else { Entry::Renew };
        self.propose(leadership, entry(Epoch(rand::random()), partitions)).await.map(drop)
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
        let is_provisional =
            self.reign.lock().is_some_and(|(_, reign)| reign.kind == ReignKind::Provisional);
        if is_provisional && !frontier.is_provisional() {
            return Err(Declined::Failed(Error::unavailable("the log has not begun its reign")));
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

fn elsewhere(group: &Group<LogMachine>) -> Declined {
    Declined::Elsewhere { leader: group.leader().map(|leader| leader.address) }
}

impl From<Sealed> for Declined {
    fn from(Sealed: Sealed) -> Self {
        Self::Failed(Error::unavailable("the log is sealed until a forced recovery has finished"))
    }
}
