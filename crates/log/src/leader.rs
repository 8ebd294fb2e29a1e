//! What only the log's leader can do: order records, fence, and feed readers.
//!
//! A node can believe that it leads after it has been replaced. So fences and beats each rest on
//! a round trip to a quorum, never on a lease or a clock.

use std::{
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::FutureExt;
use halyard_cluster::{
    Appended, Batcher, Gap, Tail,
    calls::{Followed, Mark},
};
use halyard_model::{Epoch, Error, Frontier, Passenger, Record, Role};
use halyard_protocol::Declined;
use halyard_replica::{Group, Leadership, ProposeError};
use halyard_wire::Network;
use parking_lot::Mutex;
use tokio::time::{MissedTickBehavior, interval, sleep_until, timeout};

use crate::{
    machine::{Entry, LogMachine, Sealed},
    notices::Notices,
    recovery::Progress,
};

const BEAT_EVERY: Duration = Duration::from_millis(100);
const CALLS_PER_ROUND: usize = 1024;
const QUORUM_WAIT: Duration = Duration::from_secs(1);

pub struct Leader {
    pub group: Group<LogMachine>,
    pub tail: Tail,
    /// Takes each append's records, and none for a fence.
    rounds: Batcher<Vec<Record>, Result<Arc<Appended>, Declined>>,
    notices: Mutex<Notices>,
    is_sealed: Arc<AtomicBool>,
    /// An epoch that an operator is about to end.
    suspended: Mutex<Option<Epoch>>,
}

impl Leader {
    pub fn start(
        network: &Network,
        group: Group<LogMachine>,
        tail: Tail,
        is_sealed: Arc<AtomicBool>,
    ) -> Self {
        let (owned, paced, read) = (group.clone(), group.clone(), tail.clone());
        let has_relays =
            move || read.frontier().map.nodes.values().any(|node| node.serves(Role::Relay));
        // Nobody reads from a follower, so it can hear of a commit with the next beat's entry.
        // With relays, each round becomes a packet to every worker of a large cluster.
        let gap = move |callers| {
            Gap::until(sleep_until(paced.keep_to_beat())).binding_if(callers > 1 && has_relays())
        };
        let reign = Reign { tail: tail.clone(), drawn: Mutex::default() };
        let rounds = Batcher::paced(network, CALLS_PER_ROUND, gap, move |records| {
            let (leadership, mut records) =
                (*owned.leadership().borrow(), Passenger::board(records));
            if let Some(opening) = leadership.and_then(|held| reign.opening(held)) {
                records.insert(0, opening);
            }
            round(owned.clone(), leadership, records).map(Ok)
        });
        Self {
            group,
            tail,
            rounds,
            notices: Mutex::default(),
            is_sealed,
            suspended: Mutex::default(),
        }
    }

    /// This node's claim to lead a log that has been founded.
    pub fn leadership(&self) -> Result<Leadership, Declined> {
        let leadership = *self.group.leadership().borrow();
        leadership.filter(|_| self.is_founded()).ok_or_else(|| self.elsewhere())
    }

    pub fn is_founded(&self) -> bool {
        self.tail.frontier().map.version > 0
    }

    pub fn is_sealed(&self) -> bool {
        self.is_sealed.load(Ordering::SeqCst)
    }

    pub fn suspend(&self) {
        *self.suspended.lock() = Some(self.tail.frontier().epoch);
    }

    pub fn is_suspended(&self) -> bool {
        self.is_sealed() || self.suspended.lock().is_some_and(|it| it == self.tail.frontier().epoch)
    }

    pub async fn append(&self, mut records: Vec<Record>) -> Result<Appended, Declined> {
        self.leadership()?;
        if self.is_suspended() {
            return Err(Sealed.into());
        }
        let named = Appended::named_in(&records);
        let notices = self.notices.lock().admit(&mut records);
        let appended = self.rounds.submit(records).await.map_err(Declined::Failed)??;
        self.notices.lock().remember(notices);
        Ok(appended.only(&named))
    }

    pub async fn renew(&self, partitions: Vec<Progress>) -> Result<(), Declined> {
        let leadership = self.leadership()?;
        if partitions.len() != self.tail.frontier().partitions.len() {
            return Err(Declined::Failed(Error::invalid_param("a renewal needs every partition")));
        }
        self.propose(leadership, Entry::Renew(Epoch(rand::random()), partitions)).await.map(drop)
    }

    pub async fn propose(
        &self,
        leadership: Leadership,
        entry: Entry,
    ) -> Result<Appended, Declined> {
        propose(&self.group, leadership, entry).await
    }

    /// A frontier that includes everything that any leader ordered before this call.
    pub async fn fence(&self) -> Result<Arc<Frontier>, Declined> {
        self.leadership()?;
        if self.is_suspended() {
            return Err(Sealed.into());
        }
        match timeout(QUORUM_WAIT, self.rounds.submit(Vec::new())).await {
            Ok(Ok(Ok(_))) => {}
            // Reads go on when the log takes no writes, as with a full disk.
            Ok(_) => confirm(&self.group).await?,
            Err(_) => return Err(self.elsewhere()),
        }
        if self.is_suspended() {
            return Err(Sealed.into());
        }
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
        elsewhere(&self.group)
    }
}

/// Puts a record of each leadership before whatever else it orders.
struct Reign {
    tail: Tail,
    drawn: Mutex<Option<(Leadership, NonZeroU32)>>,
}

impl Reign {
    /// `None` once the log has the record.
    fn opening(&self, leadership: Leadership) -> Option<Record> {
        let mut drawn = self.drawn.lock();
        drawn.take_if(|(held, _)| *held != leadership);
        let record = Record::Reign(drawn.get_or_insert_with(|| (leadership, rand::random())).1);
        self.tail.frontier().accepts(&record).then_some(record)
    }
}

/// One exchange with a quorum. An entry that it commits proves leadership as a bare round trip
/// does, so fences ride on it, and their answers reach readers together with its records.
async fn round(
    group: Group<LogMachine>,
    leadership: Option<Leadership>,
    records: Vec<Record>,
) -> Result<Arc<Appended>, Declined> {
    if records.is_empty() {
        return confirm(&group).await.map(|()| Arc::default());
    }
    let leadership = leadership.ok_or_else(|| elsewhere(&group))?;
    propose(&group, leadership, Entry::Append(records)).await.map(Arc::new)
}

async fn confirm(group: &Group<LogMachine>) -> Result<(), Declined> {
    let confirmed = timeout(QUORUM_WAIT, group.read_barrier()).await;
    confirmed.ok().and_then(Result::ok).ok_or_else(|| elsewhere(group))
}

async fn propose(
    group: &Group<LogMachine>,
    leadership: Leadership,
    entry: Entry,
) -> Result<Appended, Declined> {
    let pending = group.propose(leadership, entry).map_err(|error| match error {
        ProposeError::NotLeader => elsewhere(group),
        ProposeError::Busy | ProposeError::DiskFull => {
            Declined::Failed(Error::unavailable(format!("the log: {error}")))
        }
    })?;
    Ok(pending.await.map_err(|_| elsewhere(group))??)
}

fn elsewhere(group: &Group<LogMachine>) -> Declined {
    Declined::Elsewhere { leader: group.leader().map(|leader| leader.address) }
}

impl From<Sealed> for Declined {
    fn from(Sealed: Sealed) -> Self {
        Self::Failed(Error::unavailable("the log is sealed until a forced recovery has finished"))
    }
}
