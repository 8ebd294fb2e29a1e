//! The smallest application that uses every part of a partition.

use std::{
    cell::Cell,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
};

use halyard_cluster::Cluster;
use halyard_model::{AccountChange, Error, Result};
use halyard_partition::{Builder, Job, Rows, THIS_COMMIT, Table, TableNo, Txn, Versioned, View};
use halyard_protocol::request;
use parking_lot::RwLock;
use ruma::{OwnedUserId, UserId};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

pub const COUNTS: Versioned<OwnedUserId, u64> = Versioned::new(TableNo::Test4);
const BALLAST: Table<(OwnedUserId, halyard_model::CommitNo, u64), String> =
    Table::new(TableNo::Test5);

/// Gated commands wait while a test holds this.
pub static GATE: RwLock<()> = RwLock::new(());

/// Adds one to a counter, and replies with the new count.
#[derive(Clone, Serialize, Deserialize)]
pub struct Add {
    pub counter: OwnedUserId,
    /// Rows to write besides.
    pub ballast: u64,
    pub gated: bool,
    /// Who pays for its time.
    pub payer: Option<OwnedUserId>,
    pub refused: bool,
    /// Finds nothing to change.
    pub idle: bool,
    /// Another counter, which a job then adds to.
    pub then: Option<OwnedUserId>,
    pub awaited: bool,
    /// Leaves a job that never ends, before any other.
    pub stuck: bool,
}
halyard_protocol::ordered! { Adds:
    Add, ReadBadSector, ReadBadSectorSlowly, AddFromSlowDisk, AwaitForEver, Announce,
}
request!(Command Add by counter -> u64);

/// The first [`ReadBadSector`] waits while a test holds this, on the leader's own task, as for a read that hangs.
pub static BAD_SECTOR: RwLock<()> = RwLock::new(());

#[derive(Clone, Serialize, Deserialize)]
pub struct ReadBadSector {
    pub counter: OwnedUserId,
}
request!(Command ReadBadSector by counter -> ());

/// The same for the first [`ReadBadSectorSlowly`], within a read on that command's own thread.
pub static OTHER_BAD_SECTOR: RwLock<()> = RwLock::new(());

#[derive(Clone, Serialize, Deserialize)]
pub struct ReadBadSectorSlowly {
    pub counter: OwnedUserId,
}
request!(Command ReadBadSectorSlowly by counter -> ());

/// The most [`AddFromSlowDisk`] that have waited for their read at once.
pub static MOST_READING: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Serialize, Deserialize)]
pub struct AddFromSlowDisk {
    pub counter: OwnedUserId,
}
request!(Command AddFromSlowDisk by counter -> u64);

/// Its reply waits for a job that never ends.
#[derive(Clone, Serialize, Deserialize)]
pub struct AwaitForEver {
    pub counter: OwnedUserId,
}
request!(Command AwaitForEver by counter -> () { const AWAITS_JOBS: bool = true; });

/// Told when that job has begun for Ann.
pub static AWAITING_FOR_EVER: tokio::sync::Notify = tokio::sync::Notify::const_new();

impl Job for AwaitForEver {
    const NAME: &'static str = "AwaitForEver";
}

/// Its reply waits for a job, each run of which takes a permit of [`ANNOUNCING`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Announce {
    pub counter: OwnedUserId,
}
request!(Command Announce by counter -> () { const AWAITS_JOBS: bool = true; });

impl Job for Announce {
    const NAME: &'static str = "Announce";
    const MERGES: bool = true;
}

/// Leaves a job that adds to `other`.
#[derive(Clone, Serialize, Deserialize)]
pub struct AddUrgently {
    pub counter: OwnedUserId,
    pub other: String,
}
request!(Command AddUrgently by counter -> ());
halyard_protocol::ordered!(Adds: AddUrgently);

impl Job for AddUrgently {
    const NAME: &'static str = "AddUrgently";
    const RUNS_AHEAD: bool = true;
}

pub static ANNOUNCING: Semaphore = Semaphore::const_new(0);
/// The count that the last such job saw when it began.
pub static ANNOUNCED: AtomicUsize = AtomicUsize::new(0);

pub fn counter(name: &str) -> OwnedUserId {
    UserId::parse(format!("@{name}:test")).unwrap()
}

pub fn add(name: &str) -> Add {
    let counter = counter(name);
    Add {
        counter,
        ballast: 0,
        gated: false,
        payer: None,
        refused: false,
        idle: false,
        then: None,
        awaited: false,
        stuck: false,
    }
}

/// The count, and the number of ballast rows.
#[derive(Clone, Serialize, Deserialize)]
pub struct Count {
    pub counter: OwnedUserId,
}
request!(Query Count by counter -> (u64, u64));

#[derive(Clone, Serialize, Deserialize)]
struct AddLater(OwnedUserId);

impl Job for AddLater {
    const NAME: &'static str = "AddLater";
}

#[derive(Clone, Serialize, Deserialize)]
struct Stuck;

impl Job for Stuck {
    const NAME: &'static str = "Stuck";
    const RUNS_APART: bool = true;
}

/// How often that job has been started.
pub static STUCK: AtomicUsize = AtomicUsize::new(0);

pub fn register(builder: &mut Builder) {
    builder.command(|_, ReadBadSector { .. }| {
        static IS_MET: AtomicBool = AtomicBool::new(false);
        if !IS_MET.swap(true, SeqCst) {
            tokio::task::block_in_place(|| drop(BAD_SECTOR.read()));
        }
        Ok(())
    });
    builder.command(|txn, ReadBadSectorSlowly { counter }| {
        static IS_MET: AtomicBool = AtomicBool::new(false);
        thread_local!(static HANGS: Cell<bool> = const { Cell::new(false) });
        txn.need_time()?;
        fail::cfg_callback("replica.read", || drop(HANGS.take().then(|| OTHER_BAD_SECTOR.read())))
            .unwrap();
        HANGS.set(!IS_MET.swap(true, SeqCst));
        count_of(txn, &counter);
        Ok(())
    });
    builder.command(|txn, AddFromSlowDisk { counter }| {
        static READING: AtomicUsize = AtomicUsize::new(0);
        MOST_READING.fetch_max(READING.fetch_add(1, SeqCst) + 1, SeqCst);
        std::thread::sleep(std::time::Duration::from_millis(5));
        READING.fetch_sub(1, SeqCst);
        decide(txn, add(counter.localpart()))
    });
    builder.job(|_, AwaitForEver { counter }| {
        if counter.localpart() == "ann" {
            AWAITING_FOR_EVER.notify_one();
        }
        std::future::pending()
    });
    builder.command(|txn, job: AwaitForEver| {
        txn.enqueue_awaited(&job);
        Ok(())
    });
    builder.command(|txn, job: Announce| {
        txn.enqueue_awaited(&job);
        decide(txn, add(job.counter.localpart())).map(drop)
    });
    builder.job(|cluster: Cluster, Announce { counter }| async move {
        let (count, _) = cluster.read(&*cluster.frontier().await?, Count { counter }).await?;
        ANNOUNCING.acquire().await.unwrap().forget();
        ANNOUNCED.store(count as usize, SeqCst);
        Ok(())
    });
    builder.command(|txn, job: AddUrgently| {
        txn.enqueue(&job);
        Ok(())
    });
    builder.job(|cluster: Cluster, AddUrgently { other, .. }| async move {
        cluster.write(add(&other)).await.map(drop)
    });
    builder.job(|_, Stuck| {
        STUCK.fetch_add(1, SeqCst);
        std::future::pending()
    });
    builder.command(decide).query(count).job(|cluster: Cluster, AddLater(other)| async move {
        cluster.write(add(other.localpart())).await.map(drop)
    });
}

pub fn count_of(rows: &Rows, counter: &UserId) -> u64 {
    COUNTS.stamped_at(rows, counter, rows.upto()).map_or(0, |(_, count)| count)
}

fn decide(txn: &mut Txn, add: Add) -> Result<u64> {
    if let Some(payer) = &add.payer {
        txn.need_time_for(payer)?;
    }
    if add.gated || add.ballast > 0 {
        txn.need_time()?;
    }
    drop(add.gated.then(|| GATE.read()));
    if add.idle {
        return Ok(count_of(txn, &add.counter));
    }
    let count = count_of(txn, &add.counter) + 1;
    COUNTS.put(txn, &add.counter, count);
    for row in 0..add.ballast {
        BALLAST.put(txn, (&add.counter, THIS_COMMIT, row), &"ballast ".repeat(25));
    }
    txn.publish_account(
        &add.counter,
        AccountChange::KeyCounts(count.to_string().into(), Default::default()),
    );
    if add.stuck {
        txn.enqueue(&Stuck);
    }
    match add.then.map(AddLater) {
        Some(job) if add.awaited => txn.enqueue_awaited(&job),
        Some(job) => txn.enqueue(&job),
        None => {}
    }
    if add.refused { Err(Error::forbidden(count)) } else { Ok(count) }
}

fn count(view: &View, Count { counter }: Count) -> Result<(u64, u64)> {
    let ballast = BALLAST.scan(view, (&counter,)).filter(|row| row.key.1 <= view.upto()).count();
    Ok((count_of(view, &counter), ballast as u64))
}
