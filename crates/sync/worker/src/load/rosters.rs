//! Fetches each partition's roster once: from a warm worker, or else from the partition, from any other
//! worker, from what this worker knew before it last began anew, or from the log.
//!
//! No user can be loaded without every roster, so a dead partition would otherwise stop them all.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{
    StreamExt,
    future::{Either, select},
    stream,
};
use halyard_answer::Few;
use halyard_model::{Error, Frontier, Hint, PartitionId, Result, Role, Roster};
use halyard_protocol::history::ReadRoster;
use rand::seq::{IndexedRandom, SliceRandom};
use ruma::UserId;
use tokio::time::{Instant, sleep, timeout};

use super::{PATIENCE, pause_after_failure};
use crate::{
    Backend, BorrowRoster,
    cache::{directory::Directory, rosters::Rosters},
    shared::Shared,
};

const FETCHES_AT_ONCE: usize = 16;
/// Many workers each make fewer, since they may all start together.
const FETCHES_OF_ALL: usize = 512;
const LOOK_EVERY: Duration = Duration::from_millis(20);
const NARROW_AFTER: Duration = Duration::from_secs(5);
const RENEW_EVERY: Duration = Duration::from_secs(2);
/// One may have just died.
const WARM_LENDERS_TRIED: usize = 3;
const LENDER_WAIT: Duration = Duration::from_secs(1);
/// In a new epoch the same commits could be others, so the partition's own word comes first.
/// The log is spared for as long.
const INHERIT_AFTER: Duration = Duration::from_secs(3);

/// Fetches what the directory's rosters lack, until they are whole or it has been replaced.
pub async fn fetch_missing<B: Backend>(shared: Arc<Shared<B>>) {
    let (since, mut missing) = {
        let rosters = &shared.directory.read().rosters;
        (rosters.since.clone(), rosters.missing.clone())
    };
    // After a start of all, the reign is provisional until the partitions have leaders. Workers that looked
    // for those meanwhile would take the time that the stores need to elect them.
    while shared.backend.is_provisional()
        && Arc::ptr_eq(&shared.directory.read().rosters.since, &since)
    {
        sleep(LOOK_EVERY).await;
    }
    // Nor must they all ask the same few stores first.
    missing.shuffle(&mut rand::rng());
    let workers = since.map.nodes.values().filter(|node| node.serves(Role::Sync)).count();
    let at_once = (FETCHES_OF_ALL / workers.max(1)).clamp(FETCHES_AT_ONCE / 4, FETCHES_AT_ONCE);
    let fetch = |partition| fetch(&shared, &since, partition);
    stream::iter(missing).for_each_concurrent(at_once, fetch).await;
    shared.rosters_fetched.notify_waiters();
    if shared.directory.read().rosters.missing.is_empty() {
        shared.crowd.note_ready(Instant::now());
    }
    renew_rosters(shared).await;
}

/// Reads again each roster that the log began before format 6, and that so shows too little.
async fn renew_rosters<B: Backend>(shared: Arc<Shared<B>>) {
    let (shared, since) = (&shared, &shared.directory.read().rosters.since.clone());
    let is_old = |Directory { rosters, .. }: &Directory, id: PartitionId| {
        Arc::ptr_eq(&rosters.since, since)
            && !rosters.missing.contains(&id)
            && !rosters.by_partition[usize::from(id.0)].shows_takedowns()
    };
    let renew = |partition| async move {
        let at = shared.directory.read().routed.clone();
        let Ok(Ok(roster)) = timeout(PATIENCE, read_own(shared, &at, partition)).await else {
            return;
        };
        let directory = &mut *shared.directory.write();
        if is_old(directory, partition) {
            directory.rosters.by_partition[usize::from(partition.0)].merge(&roster);
        }
    };
    loop {
        let old = {
            let directory = &*shared.directory.read();
            Vec::from_iter(directory.routed.map.partition_ids().filter(|id| is_old(directory, *id)))
        };
        if old.is_empty() {
            return;
        }
        // Every worker may have started at once.
        sleep(RENEW_EVERY.mul_f32(rand::random_range(0.5..1.5))).await;
        let up = old.into_iter().filter(|id| !shared.backend.is_down(*id));
        stream::iter(Vec::from_iter(up)).for_each_concurrent(FETCHES_AT_ONCE, renew).await;
    }
}

async fn read_own<B: Backend>(
    shared: &Shared<B>,
    at: &Arc<Frontier>,
    partition: PartitionId,
) -> Result<Arc<Roster>> {
    let query = ReadRoster { partition, epoch: at.epoch };
    shared.backend.read(at, partition, query).await
}

async fn fetch<B: Backend>(shared: &Shared<B>, since: &Arc<Frontier>, partition: PartitionId) {
    let is_wanted = |rosters: &Rosters| Arc::ptr_eq(&rosters.since, since);
    let query = || ReadRoster { partition, epoch: since.epoch };
    let read = async {
        // The partition would scan all its users, which holds up its writes for a second.
        for _ in 0..WARM_LENDERS_TRIED {
            let asked = shared.backend.borrow_roster_of_warm_worker(BorrowRoster(query()));
            if let Some(roster) = borrowed(shared, asked).await {
                return Some(roster);
            }
        }
        while is_wanted(&shared.directory.read().rosters) {
            // A later roster only has more, and a partition answers for no time before its migrations.
            let at = shared.newest(since.epoch).unwrap_or_else(|_| since.clone());
            match read_own(shared, &at, partition).await {
                Ok(roster) => return Some(roster),
                Err(error) => {
                    tracing::warn!(%error, %partition, "cannot fetch a partition's list of members yet")
                }
            }
            pause_after_failure().await;
        }
        None
    };
    let borrow = async {
        let began = Instant::now();
        loop {
            pause_after_failure().await;
            let asked = match began.elapsed() >= INHERIT_AFTER && rand::random() {
                true => Either::Left(shared.backend.roster_from_log(query())),
                false => Either::Right(shared.backend.borrow_roster(BorrowRoster(query()))),
            };
            if let Some(roster) = borrowed(shared, asked).await {
                return Some(roster);
            }
            if began.elapsed() >= INHERIT_AFTER
                && let Some(roster) = shared.directory.read().rosters.inherited.get(&partition)
            {
                return Some(Arc::new(roster.clone()));
            }
        }
    };
    let (Either::Left((roster, _)) | Either::Right((roster, _))) =
        select(pin!(read), pin!(borrow)).await;
    let rosters = &mut shared.directory.write().rosters;
    if let Some(roster) = roster.filter(|_| is_wanted(rosters)) {
        rosters.by_partition[usize::from(partition.0)].merge(&roster);
        rosters.missing.retain(|id| *id != partition);
        rosters.inherited.remove(&partition);
    }
}

async fn borrowed<B: Backend>(
    shared: &Shared<B>,
    asked: impl Future<Output = Option<Arc<Roster>>>,
) -> Option<Arc<Roster>> {
    let roster = timeout(LENDER_WAIT, asked).await.ok()??;
    // The lender may have been past a split, of which this worker must hear first.
    shared.pass_fence().await.is_ok().then_some(roster)
}

/// Spares loads the halves that do not hold their users. Ends once no roster is left to narrow.
pub async fn narrow_rosters<B: Backend>(shared: Arc<Shared<B>>) {
    loop {
        // Splits come in runs, and every worker hears of them at once.
        sleep(NARROW_AFTER.mul_f32(rand::random_range(1.0..2.0))).await;
        let (since, at, halves) = {
            let Directory { rosters, routed, .. } = &*shared.directory.read();
            let halves = rosters.halved.iter().map(|(half, (child, _))| (*half, *child));
            (rosters.since.clone(), routed.clone(), Vec::from_iter(halves))
        };
        let Some(&(partition, child)) = halves.choose(&mut rand::rng()) else { return };
        let read =
            shared.backend.read(&at, partition, ReadRoster { partition, epoch: at.epoch }).await;
        let rosters = &mut shared.directory.write().rosters;
        if let Some(roster) = read.ok().filter(|_| Arc::ptr_eq(&rosters.since, &since)) {
            rosters.narrow(partition, child, &roster);
        }
    }
}

/// The fence takes this worker past the place where the borrower began to read the log.
pub async fn lend_roster<B: Backend>(
    shared: &Shared<B>,
    BorrowRoster(wanted): BorrowRoster,
) -> Option<Arc<Roster>> {
    shared.pass_fence().await.ok()?;
    let rosters = &shared.directory.read().rosters;
    let is_whole =
        rosters.since.epoch == wanted.epoch && !rosters.missing.contains(&wanted.partition);
    let roster = rosters.by_partition.get(usize::from(wanted.partition.0));
    roster.filter(|_| is_whole).cloned().map(Arc::new)
}

impl<B> Shared<B> {
    /// The newest routed frontier, and all partitions on which the user has a room as of it.
    pub async fn partitions_of(&self, user: &UserId) -> Result<(Arc<Frontier>, Few<PartitionId>)> {
        let look = || {
            let directory = self.directory.read();
            let partitions = directory.rosters.partitions_of(Hint::of(user.as_str()))?;
            Some((directory.routed.clone(), partitions))
        };
        let found = async {
            loop {
                let fetched = self.rosters_fetched.notified();
                match look() {
                    Some(found) => return found,
                    None => fetched.await,
                }
            }
        };
        let found = timeout(PATIENCE, found).await;
        found.map_err(|_| Error::unavailable("a partition has not yet listed its members"))
    }
}
