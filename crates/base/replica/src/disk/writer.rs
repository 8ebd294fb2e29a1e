//! The one thread that writes the logs and the catalogue. Whatever gathered during the last fsync
//! shares the next one.
//!
//! fjall holds its journal's lock while it syncs, so any other thread that wrote would stall behind
//! the disk. This thread also takes the snapshots that readers use: one taken elsewhere can show
//! half of a batch, because a finishing flush advances fjall's visible sequence number too.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use fjall::{Database, Keyspace, OwnedWriteBatch, PersistMode, Slice, Snapshot};
use halyard_schedule::{Beats, Syncs};
use parking_lot::{Mutex, RwLock};

use super::{Kind, directory::SyncCount, health::Health, runway::Runway};
use crate::types::{GroupId, encode};

const SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

enum Job {
    /// With `Done`, it and every earlier write are synced.
    Write(OwnedWriteBatch, Option<Done>),
    /// The same for entries and other frequent rows. Those of a round share one batch, and a sync's.
    Put(Vec<(Slice, Slice)>, Option<Done>),
    /// Gives each key that still exists the value that it has. No other write can come between.
    WriteAgain(Vec<Slice>),
    Stop,
}

pub struct Writer {
    // Bounded by its callers: each awaits its write, or is within a group's budget of proposals.
    jobs: mpsc::Sender<Job>,
    snapshot: Arc<RwLock<Arc<Snapshot>>>,
    company: Arc<Mutex<Syncs<GroupId>>>,
    thread: Option<JoinHandle<()>>,
}

impl Writer {
    pub fn start(
        db: Database,
        raft: Keyspace,
        health: Arc<Health>,
        syncs: SyncCount,
        runway: Runway,
    ) -> io::Result<Self> {
        health.measure_space();
        let (jobs, queue) = mpsc::channel();
        let snapshot = Arc::new(RwLock::new(Arc::new(db.snapshot())));
        let company = Arc::<Mutex<Syncs<_>>>::default();
        let rounds = Rounds {
            db,
            raft,
            health,
            syncs,
            runway,
            snapshot: snapshot.clone(),
            company: company.clone(),
        };
        let thread = thread::Builder::new().name("disk".into()).spawn(move || rounds.run(queue))?;
        Ok(Self { jobs, snapshot, company, thread: Some(thread) })
    }

    pub fn submit(&self, batch: OwnedWriteBatch, done: Done) {
        self.send(Job::Write(batch, Some(done)));
        self.wake();
    }

    pub fn submit_entries(
        &self,
        group: GroupId,
        beats: Option<Beats>,
        entries: Vec<(Slice, Slice)>,
        done: Done,
    ) {
        // Sent first, so that the round which takes this arrival also finds the write.
        self.send(Job::Put(entries, Some(done)));
        if beats.is_none_or(|beats| self.company.lock().arrive(group, beats, Instant::now())) {
            self.wake();
        }
    }

    pub fn submit_unhurried(&self, batch: OwnedWriteBatch) {
        self.send(Job::Write(batch, None));
    }

    pub fn put_unhurried(&self, key: Slice, value: Slice) {
        self.send(Job::Put(vec![(key, value)], None));
    }

    pub fn submit_again(&self, keys: Vec<Slice>) {
        self.send(Job::WriteAgain(keys));
    }

    pub fn snapshot(&self) -> Arc<Snapshot> {
        self.snapshot.read().clone()
    }

    fn send(&self, job: Job) {
        self.jobs.send(job).expect("the disk's thread runs until the disk is dropped");
    }

    fn wake(&self) {
        self.thread.iter().for_each(|thread| thread.thread().unpark());
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if self.jobs.send(Job::Stop).is_ok() {
            self.wake();
            self.thread.take().map(JoinHandle::join);
        }
    }
}

struct Rounds {
    db: Database,
    raft: Keyspace,
    health: Arc<Health>,
    syncs: SyncCount,
    runway: Runway,
    snapshot: Arc<RwLock<Arc<Snapshot>>>,
    company: Arc<Mutex<Syncs<GroupId>>>,
}

impl Rounds {
    fn run(mut self, queue: mpsc::Receiver<Job>) {
        let sync_seconds = metrics::histogram!("halyard_disk_sync_seconds");
        let mut space_checked = Instant::now();
        let (mut stopping, mut is_idle) = (false, false);
        while !stopping {
            let check = if is_idle { IDLE_CHECK_INTERVAL } else { SPACE_CHECK_INTERVAL };
            let deadline = self.company.lock().look_again(Instant::now());
            let patience =
                deadline.map_or(check, |at| at.saturating_duration_since(Instant::now()));
            thread::park_timeout(patience.min(check));
            let gathered = Instant::now();
            self.company.lock().begin(gathered);
            self.health.stalls.lock().begin_round(gathered);
            // Gathered first, so that a steady stream of writes cannot put off the sync.
            let jobs: Vec<Job> = queue.try_iter().collect();
            is_idle = jobs.is_empty();
            // By key, since a batch may write each only once.
            let (mut rows, mut synced) = (BTreeMap::new(), Vec::new());
            for job in jobs {
                if !matches!(job, Job::Put(..)) {
                    self.put(std::mem::take(&mut rows), None);
                }
                match job {
                    Job::Put(more, done) => {
                        rows.extend(more);
                        synced.extend(done);
                    }
                    Job::Write(batch, done) => {
                        // An empty batch never reaches the journal.
                        if !batch.is_empty() {
                            self.commit(batch);
                        }
                        synced.extend(done);
                    }
                    Job::WriteAgain(keys) => self.write_again(keys),
                    Job::Stop => stopping = true,
                }
            }
            if synced.is_empty() {
                self.put(rows, None);
            } else {
                let started = Instant::now();
                self.sync(rows);
                sync_seconds.record(started.elapsed());
            }
            if self.health.status().is_ok() {
                let snapshot = Arc::new(self.db.snapshot());
                *self.snapshot.write() = snapshot;
            }
            if !synced.is_empty() {
                synced.into_iter().for_each(|done| done(self.health.status()));
                self.runway.keep_ahead();
            }
            if space_checked.elapsed() >= SPACE_CHECK_INTERVAL {
                self.health.measure_space();
                space_checked = Instant::now();
            }
            self.health.stalls.lock().end_round();
        }
    }

    fn commit(&mut self, mut batch: OwnedWriteBatch) {
        batch.insert(&self.raft, [Kind::SyncCount as u8], encode(&self.syncs.advance()));
        self.attempt(|| batch.commit());
    }

    fn write_again(&mut self, keys: Vec<Slice>) {
        let mut batch = self.db.batch();
        for key in keys {
            if let Ok(Some(value)) = self.health.check(self.raft.get(&key)) {
                batch.insert(&self.raft, key, value);
            }
        }
        self.commit(batch);
    }

    fn put(&mut self, rows: BTreeMap<Slice, Slice>, durability: Option<PersistMode>) {
        let mut batch = self.db.batch().durability(durability);
        rows.into_iter().for_each(|(key, value)| batch.insert(&self.raft, key, value));
        if !batch.is_empty() || durability.is_some() {
            self.commit(batch);
        }
    }

    fn sync(&mut self, last_rows: BTreeMap<Slice, Slice>) {
        fail::fail_point!(&format!("sync {}", self.health.config.dir.display()));
        self.put(last_rows, Some(PersistMode::SyncData));
        self.attempt(|| Ok(self.syncs.record()?));
    }

    /// After one failure nothing more is written, since what reached the disk is unknown.
    fn attempt(&self, write: impl FnOnce() -> fjall::Result<()>) {
        if self.health.status().is_ok()
            && let Err(error) = write()
        {
            self.health.report(error);
        }
    }
}
