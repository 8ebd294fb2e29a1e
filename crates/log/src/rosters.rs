//! Keeps every partition's roster, for workers that start while no copy of that partition is up.
//!
//! Without it they could not tell who needs that partition, and would have to hold up everyone.
//!
//! Records name each user whose membership changes, so the log hears of all who are *named* from some
//! point on. Those from before are the *earlier* ones:
//!
//! - At a partition's first commit there are none, unless an earlier release made it.
//! - After a split, each half has all of the parent's, which are too many.
//! - After an upgrade or in a new epoch they are unknown, and there is no roster to give.
//!
//! In the last two cases the leader asks the partition, and orders its answer as a [`Seed`].

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use halyard_cluster::{Cluster, calls::GetRoster};
use halyard_model::{
    CommitHash, CommitNo, Epoch, Era, Format, Frontier, Hint, PartitionId, Record, Roster,
};
use halyard_protocol::{
    Declined,
    history::{ReadLaterNames, ReadRoster},
};
use halyard_replica::{Batch, View};
use halyard_wire::Network;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{
    copies,
    leader::Leader,
    machine::{Entry, encode, read},
};

/// Newly named users get a small row, and so many rows are then folded into the large one.
const ADDITIONS_MAX: u16 = 1024;
/// After a whole restart every worker may ask for every roster. They also lend to each other.
const BETWEEN_ANSWERS: Duration = Duration::from_millis(100);
const BETWEEN_SEEDS: Duration = Duration::from_secs(1);
/// Well within what a worker waits for its answer.
const SILENCE: Duration = Duration::from_millis(300);
const SEEDS_AT_ONCE: usize = 8;

#[derive(Serialize, Deserialize)]
pub struct Seed {
    /// It was read in this epoch, while there were this many partitions.
    as_of: (Epoch, usize),
    partition: PartitionId,
    roster: Arc<Roster>,
}

#[derive(Default)]
pub struct Rosters {
    epoch: Epoch,
    by_partition: Vec<Kept>,
    last_answer: Option<Instant>,
    /// In this era, the data folders have shown that the log is no copy.
    vouched_in: Option<Era>,
}

#[derive(Default)]
struct Kept {
    earlier: Earlier,
    named: Roster,
    additions: u16,
}

#[derive(Clone, Default, Serialize, Deserialize)]
enum Earlier {
    #[default]
    Unknown,
    TooMany(Roster),
    Exact(Roster),
}

enum Row {
    Earlier,
    Named,
    Addition(u16),
}

impl Row {
    fn of(self, partition: PartitionId) -> Vec<u8> {
        let (kind, nth) = match self {
            Self::Earlier => (b"ne", 0),
            Self::Named => (b"nn", 0),
            Self::Addition(nth) => (b"na", nth),
        };
        [*kind, partition.0.to_be_bytes(), nth.to_be_bytes()].concat()
    }
}

impl Kept {
    fn load(view: &View, id: PartitionId) -> io::Result<Self> {
        let earlier = read(view, &Row::Earlier.of(id))?.unwrap_or_default();
        let mut named: Roster = read(view, &Row::Named.of(id))?.unwrap_or_default();
        let mut additions = 0;
        while let Some(users) = read::<Vec<Hint>>(view, &Row::Addition(additions).of(id))? {
            named.extend(users);
            additions += 1;
        }
        Ok(Self { earlier, named, additions })
    }

    fn whole(&self) -> Option<Roster> {
        let (Earlier::TooMany(earlier) | Earlier::Exact(earlier)) = &self.earlier else {
            return None;
        };
        let mut whole = earlier.clone();
        whole.merge(&self.named);
        Some(whole)
    }

    fn add(&mut self, id: PartitionId, users: &[Hint], batch: &mut Batch) -> io::Result<()> {
        let new = Vec::from_iter(users.iter().copied().filter(|user| !self.named.may_hold(*user)));
        if new.is_empty() {
            return Ok(());
        }
        batch.put(Row::Addition(self.additions).of(id), encode(&new)?);
        self.named.extend(new);
        self.additions += 1;
        if self.additions < ADDITIONS_MAX { Ok(()) } else { self.fold(id, batch) }
    }

    fn fold(&mut self, id: PartitionId, batch: &mut Batch) -> io::Result<()> {
        let additions = 0..std::mem::take(&mut self.additions);
        additions.for_each(|nth| batch.delete(Row::Addition(nth).of(id)));
        batch.put(Row::Named.of(id), encode(&self.named)?);
        Ok(())
    }

    fn set(&mut self, id: PartitionId, earlier: Earlier, batch: &mut Batch) -> io::Result<()> {
        batch.put(Row::Earlier.of(id), encode(&earlier)?);
        self.earlier = earlier;
        Ok(())
    }
}

impl Rosters {
    pub fn load(view: &View, log: &Frontier) -> io::Result<Self> {
        let kept = log.map.partition_ids().map(|id| Kept::load(view, id));
        Ok(Self {
            epoch: log.epoch,
            by_partition: kept.collect::<Result<_, _>>()?,
            last_answer: None,
            vouched_in: None,
        })
    }

    /// A new epoch orders commits without their records.
    pub fn follow_epoch(&mut self, log: &Frontier, batch: &mut Batch) -> io::Result<()> {
        if self.stands_at() != (log.epoch, log.partitions.len()) {
            for nth in 0..self.by_partition.len().max(log.partitions.len()) {
                self.begin(PartitionId(nth as u16), Earlier::Unknown, batch)?;
            }
            self.by_partition.truncate(log.partitions.len());
            self.epoch = log.epoch;
        }
        Ok(())
    }

    pub fn take_in(
        &mut self,
        ordered: &[Record],
        format: Format,
        batch: &mut Batch,
    ) -> io::Result<()> {
        for record in ordered {
            let Record::Commit(record) = record else { continue };
            let (id, nth) = (record.partition, usize::from(record.partition.0));
            // An earlier release's records have no hash, and may name too few. A log that has just
            // been upgraded can replay them from the very first.
            if record.commit == CommitNo(1) && record.hash != CommitHash::NONE {
                // Those before format 6 name no takedowns.
                let roster = if format >= Format(6) { Roster::whole() } else { Roster::default() };
                self.begin(id, Earlier::Exact(roster), batch)?;
            }
            if record.room.is_some() {
                self.by_partition[nth].add(id, &record.users, batch)?;
            }
            if let Some(child) = record.child {
                let all = self.by_partition[nth].whole().map_or(Earlier::Unknown, Earlier::TooMany);
                self.begin(id, all.clone(), batch)?;
                self.begin(child, all, batch)?;
            }
        }
        Ok(())
    }

    pub fn take_seed(&mut self, seed: Seed, batch: &mut Batch) -> io::Result<()> {
        if seed.as_of != self.stands_at() {
            return Ok(());
        }
        tracing::info!(partition = %seed.partition, "the log has stored a partition's list of members");
        let earlier = Earlier::Exact(Arc::unwrap_or_clone(seed.roster));
        self.by_partition[usize::from(seed.partition.0)].set(seed.partition, earlier, batch)
    }

    fn stands_at(&self) -> (Epoch, usize) {
        (self.epoch, self.by_partition.len())
    }

    fn begin(&mut self, id: PartitionId, earlier: Earlier, batch: &mut Batch) -> io::Result<()> {
        let nth = usize::from(id.0);
        self.by_partition.resize_with(self.by_partition.len().max(nth + 1), Kept::default);
        let kept = &mut self.by_partition[nth];
        kept.named = Roster::default();
        kept.fold(id, batch)?;
        kept.set(id, earlier, batch)
    }

    fn needs_seed(&self, id: PartitionId) -> bool {
        let kept = self.by_partition.get(usize::from(id.0));
        kept.is_some_and(
            |kept| !matches!(&kept.earlier, Earlier::Exact(it) if it.shows_takedowns()),
        )
    }

    fn is_unknown(&self, id: PartitionId) -> bool {
        let kept = self.by_partition.get(usize::from(id.0));
        kept.is_some_and(|kept| matches!(kept.earlier, Earlier::Unknown))
    }

    fn lend(&mut self, ReadRoster { partition, epoch }: ReadRoster) -> Option<Arc<Roster>> {
        let is_rested = self.last_answer.is_none_or(|at| at.elapsed() >= BETWEEN_ANSWERS);
        (is_rested && epoch == self.epoch).then_some(())?;
        let whole = self.by_partition.get(usize::from(partition.0))?.whole()?;
        self.last_answer = Some(Instant::now());
        Some(Arc::new(whole))
    }
}

/// The fence takes this node past the place where the worker began to read the log.
pub async fn answer(
    leader: &Arc<Leader>,
    network: &Network,
    GetRoster(wanted): GetRoster,
) -> Result<Option<Arc<Roster>>, Declined> {
    let (log, id) = (leader.fence().await?, wanted.partition);
    let roster = {
        let rosters = &mut *leader.rosters.lock();
        // A log that has gone back lacks those who came later, and their syncs would lack the room.
        if !log.is_sure_of(id) && rosters.vouched_in != Some(log.era()) {
            return Ok(None);
        }
        let ordered = log.partitions.get(usize::from(id.0));
        let is_unused =
            log.epoch == wanted.epoch && ordered.is_some_and(|it| it.commit == CommitNo(0));
        is_unused.then(|| Arc::new(Roster::whole())).or_else(|| rosters.lend(wanted))
    };
    let Some(mut roster) = roster else { return Ok(None) };
    if !log.is_sure_of(id) {
        let Some(names) = later_names(network, &log, id).await else { return Ok(None) };
        Arc::make_mut(&mut roster).extend(names);
    }
    Ok(Some(roster))
}

/// No folder shows a return to a snapshot of its filesystem, so the partition's copies are asked too.
/// `None` unless a majority answers, since any smaller part of them may lack an acknowledged commit.
async fn later_names(network: &Network, log: &Frontier, id: PartitionId) -> Option<Vec<Hint>> {
    let query = &ReadLaterNames(id, log.partitions.get(usize::from(id.0))?.commit);
    let placement = &log.map.partitions[usize::from(id.0)];
    let stores = placement.holders().filter_map(|name| log.map.nodes.get_key_value(name));
    let calls = stores.map(|(name, store)| async move {
        let names = network.call_unless_silent(&store.address, query.clone(), SILENCE).await;
        Some((name.as_str(), names.ok()??))
    });
    let answers = BTreeMap::from_iter(join_all(Vec::from_iter(calls)).await.into_iter().flatten());
    let is_enough = placement.has_majority(|name| answers.contains_key(name));
    is_enough.then(|| answers.into_values().flatten().collect())
}

pub async fn keep_seeded(leader: Arc<Leader>, cluster: Cluster) {
    tokio::join!(ask_folders(&leader, &cluster), seed_all(&leader, &cluster));
}

/// Ahead of any call, since silent nodes make it take longer than a worker waits.
async fn ask_folders(leader: &Leader, cluster: &Cluster) {
    loop {
        sleep(BETWEEN_SEEDS).await;
        let log = leader.frontier();
        if leader.leadership().is_ok()
            && !log.map.partition_ids().all(|id| log.is_sure_of(id))
            && leader.rosters.lock().vouched_in != Some(log.era())
            && copies::vouch_for_log(cluster.network(), &log.map).await
        {
            leader.rosters.lock().vouched_in = Some(log.era());
        }
    }
}

async fn seed_all(leader: &Arc<Leader>, cluster: &Cluster) {
    loop {
        sleep(BETWEEN_SEEDS).await;
        let log = leader.frontier();
        let lacks = |id: &PartitionId| {
            leader.rosters.lock().needs_seed(*id) && log.horizon(*id).ordered.commit > CommitNo(0)
        };
        let is_unknown = |id: &PartitionId| leader.rosters.lock().is_unknown(*id);
        let (mut due, too_wide): (Vec<_>, Vec<_>) =
            log.map.partition_ids().filter(lacks).partition(is_unknown);
        // The loss of a partition whose roster is unknown holds up everyone. The others can wait.
        due.extend(too_wide.into_iter().choose(&mut rand::rng()));
        due.sort_by_key(|id| cluster.is_down(*id));
        let seed = |partition| async move {
            let seeded = seed(leader, cluster, partition).await;
            if let Err(Declined::Failed(error)) = seeded {
                tracing::debug!(%error, %partition, "cannot give the log a partition's list of members yet");
            }
        };
        stream::iter(due).for_each_concurrent(SEEDS_AT_ONCE, seed).await;
    }
}

async fn seed(
    leader: &Arc<Leader>,
    cluster: &Cluster,
    partition: PartitionId,
) -> Result<(), Declined> {
    let (leadership, log) = (leader.leadership()?, leader.fence().await?);
    if log.is_provisional() {
        return Ok(());
    }
    let read = cluster.read_partition(&log, partition, ReadRoster { partition, epoch: log.epoch });
    let roster = read.await.map_err(Declined::Failed)?;
    let seed = Seed { as_of: (log.epoch, log.partitions.len()), partition, roster };
    leader.propose(leadership, Entry::Seed(seed)).await.map(drop)
}
