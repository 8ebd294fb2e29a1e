//! The node's logs and rows.
//!
//! One fjall keyspace holds every group's log, vote and catalogue entry, so that all share one
//! sync. Each group's rows are a [`Tree`] of their own, so that a snapshot replaces them by
//! changing one name in the catalogue. A crash takes rows back to their last flush, and the log is
//! never purged beyond that.

mod buffer;
mod chores;
mod directory;
mod expiry;
mod files;
mod forest;
mod health;
mod journal;
mod manifest;
mod mirror;
mod renewal;
mod repeats;
mod runway;
mod stalls;
mod throttle;
mod tiers;
mod tree;
mod view;
mod writer;

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, OwnedWriteBatch, PersistMode, Slice,
};
use lsm_tree::{AbstractTree, SeqNo};
use serde::{Serialize, de::DeserializeOwned};

pub use self::{
    chores::lower_priority,
    directory::{FORMAT_VERSION, OLDEST_FORMAT_VERSION, OpenError},
    expiry::Expired,
    files::{Files, Intake, Listing, Part},
    health::Space,
    throttle::PIECE_BYTES,
    tree::Tree,
    view::{RESERVED, Scan, View},
};
use self::{
    directory::{Directory, SyncCount},
    forest::{Forest, large_values},
    health::{Health, open_error},
    manifest::Scrutiny,
    runway::Runway,
    throttle::Throttle,
    writer::Writer,
};
use crate::{
    storage::Births,
    types::{GroupId, decode, encode},
};

const RAFT_KEYSPACE: &str = "raft";
/// Only followers that are catching up read the log from its files.
const BLOCK_CACHE_BYTES: u64 = 16 << 20;
/// Bounds the time that a start spends on replay.
const JOURNAL_BYTES: u64 = 128 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;

#[derive(Clone, Debug)]
pub struct DiskConfig {
    pub dir: PathBuf,
    /// Tells this cluster from others. It is stored in the clear, so it must not be the secret.
    pub cluster: [u8; 32],
    pub node: String,
    /// Other nodes hold copies of every group here, so a damaged database is set aside and rebuilt
    /// from them. Otherwise it is left untouched and the start fails.
    pub replicated: bool,
    /// Behave as if `dir` were on a disk of this size.
    pub quota_bytes: Option<u64>,
}

/// The first byte of each key in the `raft` keyspace.
#[derive(Clone, Copy)]
pub enum Kind {
    SyncCount,
    ReplicaId,
    /// The name of the tree with the group's rows.
    Rows,
    /// The name of a tree with imported rows, from which to found the group.
    Seed,
    Vote,
    Purged,
    Entry,
    /// How many entries the rows reflect, flushed or not.
    Applied,
    /// Present from when the node learns that history is lost until its doubt ends.
    Loss,
    /// The generation of the cluster whose backup was restored here.
    Superseded,
    /// The history in which the replica last agreed with the log.
    Lineage,
    /// These three say when each step of [erasure](crate::erasure) was last taken.
    EntryAges,
    RowsRewritten,
    LogsRenewed,
    /// Means nothing, and fills a journal that is to be replaced.
    Filler,
    /// The number of the last late purge of any replica's entries.
    LatePurge,
}

impl Kind {
    pub fn key(self, group: GroupId) -> [u8; 5] {
        let [a, b, c, d] = group.0.to_be_bytes();
        [self as u8, a, b, c, d]
    }
}

#[derive(Clone)]
pub struct Disk(Arc<Shared>);

struct Shared {
    // First, so that it has finished before the database closes.
    writer: Writer,
    forest: Forest,
    raft: Keyspace,
    db: Database,
    health: Arc<Health>,
    node: String,
    has_set_aside: bool,
    knew_of_loss: AtomicBool,
    life: u64,
    throttle: Throttle,
    births: Births,
}

impl Disk {
    /// Blocks while the journal is replayed.
    pub fn open(config: DiskConfig) -> Result<Self, OpenError> {
        let directory = Directory::lock(&config)?;
        let attempt = |scrutiny| {
            directory.open_with(|is_new| Self::open_database(&config, &directory, is_new, scrutiny))
        };
        let opened = match directory.is_suspect() {
            true => attempt(Scrutiny::EveryByte),
            // The libraries report some damage as they would a lack of room, so the hashes decide.
            false => attempt(Scrutiny::Manifest).or_else(|error| match error {
                OpenError::Io(_) => attempt(Scrutiny::EveryByte),
                error => Err(error),
            }),
        };
        match opened {
            Err(OpenError::Damaged { reason, .. }) if config.replicated => {
                directory.set_aside(&reason)?;
                attempt(Scrutiny::Manifest)
            }
            opened => opened,
        }
    }

    fn open_database(
        config: &DiskConfig,
        directory: &Directory,
        is_new: bool,
        scrutiny: Scrutiny,
    ) -> Result<Self, OpenError> {
        let failed = |error| open_error(&config.dir, error);
        if scrutiny == Scrutiny::EveryByte {
            tracing::warn!("the last run or start ended in a failure: checking every file");
        }
        let unsynced =
            if is_new { 0 } else { check_database(directory, scrutiny).map_err(failed)? };
        let db = Database::builder(directory.database())
            .cache_size(BLOCK_CACHE_BYTES)
            .max_cached_files(Some(halyard_files::shares().log_tables))
            .max_journaling_size(JOURNAL_BYTES)
            .journal_compression(CompressionType::None)
            .manual_journal_persist(true)
            .open()
            .map_err(failed)?;
        let raft = db.keyspace(RAFT_KEYSPACE, keyspace_options).map_err(failed)?;
        // A killed process leaves writes that can be replayed but were never synced.
        db.persist(PersistMode::SyncData).map_err(failed)?;

        let stored = raft.get([Kind::SyncCount as u8]).map_err(failed)?;
        let stored = stored.map_or(Ok(0), |count| decode(&count))?;
        let syncs = SyncCount::open(directory, stored, unsynced)?;

        let names = raft.range([Kind::Rows as u8]..[Kind::Vote as u8]);
        let names = names.map(|row| Ok(decode(&row.value().map_err(failed)?)?));
        let in_use = names.collect::<Result<_, OpenError>>()?;
        let health = Arc::new(Health::new(config.clone(), directory.clone()));
        let rows = directory.database().join("rows");
        let forest = Forest::open(rows, in_use, scrutiny, health.clone())
            .map_err(|error| failed(error.into()))?;
        directory.clear_suspicion()?;

        let runway = Runway::new(directory.database());
        Ok(Self(Arc::new(Shared {
            writer: Writer::start(db.clone(), raft.clone(), health.clone(), syncs, runway)?,
            forest,
            knew_of_loss: raft.contains_key([Kind::Loss as u8]).map_err(failed)?.into(),
            raft,
            db,
            health,
            node: config.node.clone(),
            life: rand::random(),
            throttle: Throttle::default(),
            births: Births::default(),
            has_set_aside: directory.has_set_aside()?,
        })))
    }

    /// As [`Self::format`], without opening it, which would raise one that this build cannot write.
    pub fn format_while_closed(config: &DiskConfig) -> Result<halyard_model::Format, OpenError> {
        Directory::lock(config)?.format()
    }

    /// The latest of which it may hold anything. That is the cluster's format and not the build's, so
    /// the release before can open it until the upgrade is finalized.
    pub fn format(&self) -> Result<halyard_model::Format, OpenError> {
        self.0.health.directory.format()
    }

    /// Blocks. Call it before anything of that format is written.
    pub fn raise_format(&self, format: halyard_model::Format) -> Result<(), OpenError> {
        self.0.health.directory.raise_format(format)
    }

    /// Resolves, with the cause, once the disk has failed. It takes no more writes after that, and
    /// the process should exit. If it was damage, the next start sets the database aside.
    pub async fn failed(&self) -> String {
        self.0.health.failed().await
    }

    /// How much more it could take when it was last measured.
    pub fn spare_bytes(&self) -> u64 {
        self.0.health.spare_bytes()
    }

    /// By this node or, unless it has a quota, by anything else.
    pub fn taken_bytes(&self) -> u64 {
        self.0.health.taken_bytes.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Whether proposals are refused for lack of space.
    pub fn is_full(&self) -> bool {
        self.space() != Space::Enough
    }

    /// For work that reads rows and takes only moments. It counts as waiting for the disk until this is dropped.
    pub fn watch_reads(&self) -> impl Drop {
        self.0.health.hold()
    }

    /// For how long the writes that are under way have waited for the disk.
    pub fn waited(&self) -> Duration {
        self.0.health.stalls.lock().waited(Instant::now())
    }

    /// The same, or zero unless that is too long for a working disk.
    pub(crate) fn stall(&self) -> Duration {
        self.0.health.stalls.lock().stall(Instant::now())
    }

    /// The groups that have a replica here.
    pub fn groups(&self) -> io::Result<Vec<GroupId>> {
        self.groups_with(Kind::Rows)
    }

    /// The groups other than the log that have a replica here, or imported rows.
    pub fn partitions(&self) -> io::Result<Vec<GroupId>> {
        let all = self.groups()?.into_iter().chain(self.groups_with(Kind::Seed)?);
        Ok(BTreeSet::from_iter(all.filter(|group| *group != GroupId::LOG)).into_iter().collect())
    }

    fn groups_with(&self, kind: Kind) -> io::Result<Vec<GroupId>> {
        let group = |key: &[u8]| GroupId(u32::from_be_bytes([key[1], key[2], key[3], key[4]]));
        self.raft_view().prefix(&[kind as u8]).map(|row| Ok(group(&row?.0))).collect()
    }

    /// A group's rows as they are on this disk, which may be behind the group. Until its replica
    /// is opened they lack whatever was not flushed.
    pub fn view(&self, group: GroupId) -> io::Result<Option<View>> {
        Ok(self.tree(Kind::Rows, group)?.map(|rows| rows.view()))
    }

    pub(crate) fn dir(&self) -> &Path {
        &self.0.health.config.dir
    }

    pub(crate) fn node(&self) -> &str {
        &self.0.node
    }

    /// Differs each time that the disk is opened.
    pub(crate) fn life(&self) -> u64 {
        self.0.life
    }

    pub(crate) fn births(&self) -> &Births {
        &self.0.births
    }

    pub(crate) fn has_room_for(&self, bytes: u64) -> bool {
        self.0.health.has_room_for(bytes)
    }

    pub(crate) fn space(&self) -> Space {
        self.0.health.space()
    }

    pub(crate) fn has_set_aside(&self) -> bool {
        self.0.has_set_aside
    }

    /// Whether an earlier run on this disk knew of a loss that this one has not seen end.
    pub(crate) fn knew_of_loss(&self) -> bool {
        self.0.knew_of_loss.load(SeqCst)
    }

    pub(crate) fn note_loss(&self, is_known: bool) {
        self.0.knew_of_loss.fetch_and(is_known, SeqCst);
        let mut batch = self.batch();
        match is_known {
            true => batch.insert(self.raft(), [Kind::Loss as u8], [1]),
            false => batch.remove(self.raft(), [Kind::Loss as u8]),
        }
        // A failure stops the node.
        drop(self.write(batch));
    }

    pub(crate) fn fail(&self, cause: String) {
        self.0.health.fail(cause);
    }

    /// Fails the disk, and has the next start set its database aside.
    pub(crate) fn condemn(&self, cause: String) {
        self.0.health.condemn(cause);
    }

    pub(crate) fn raft(&self) -> &Keyspace {
        &self.0.raft
    }

    pub(crate) fn raft_view(&self) -> View {
        let snapshot = self.0.writer.snapshot();
        let moment =
            Arc::new(view::Moment { seqno: snapshot.seqno(), buffers: Vec::new(), repeats: None });
        View::new(self.0.raft.tree.clone(), moment, snapshot, self.0.health.clone())
    }

    pub(crate) fn forest(&self) -> &Forest {
        &self.0.forest
    }

    /// The tree that the catalogue names under `kind`.
    pub(crate) fn tree(&self, kind: Kind, group: GroupId) -> io::Result<Option<Tree>> {
        let name = self.raft_view().decoded::<String>(&kind.key(group))?;
        Ok(name.and_then(|name| self.0.forest.get(&name)))
    }

    pub(crate) fn batch(&self) -> OwnedWriteBatch {
        self.0.db.batch()
    }

    /// Writes happen in the order of these calls. `done` runs on the writer's thread, after a sync.
    /// Entries that keep to `beats` share their sync with other groups'.
    pub(crate) fn submit_entries(
        &self,
        group: GroupId,
        beats: Option<halyard_schedule::Beats>,
        entries: Vec<(Slice, Slice)>,
        done: impl FnOnce(io::Result<()>) + Send + 'static,
    ) {
        self.0.throttle.note_write();
        self.0.writer.submit_entries(group, beats, entries, Box::new(done));
    }

    /// For a write that a crash may undo. It costs no wake-up, and goes with the next of any other.
    pub(crate) fn submit_unhurried(&self, batch: OwnedWriteBatch) {
        self.0.writer.submit_unhurried(batch);
    }

    /// The same for one row, which also shares that write's batch.
    pub(crate) fn put_unhurried(&self, key: &[u8], value: &impl Serialize) {
        self.0.writer.put_unhurried(key.into(), encode(value).into());
    }

    pub(crate) async fn put(&self, key: &[u8], value: &impl Serialize) -> io::Result<()> {
        let mut batch = self.batch();
        batch.insert(self.raft(), key, encode(value));
        self.write(batch).await
    }

    pub(crate) async fn get_or_put<T>(&self, key: &[u8], first: T) -> io::Result<T>
    where
        T: Serialize + DeserializeOwned,
    {
        let stored = self.raft_view().decoded(key)?;
        if stored.is_none() {
            self.put(key, &first).await?;
        }
        Ok(stored.unwrap_or(first))
    }

    /// Submits at once, whether or not the future is awaited.
    pub(crate) fn write(
        &self,
        batch: OwnedWriteBatch,
    ) -> impl Future<Output = io::Result<()>> + use<> {
        let (done, outcome) = tokio::sync::oneshot::channel();
        self.0.writer.submit(batch, Box::new(move |result| drop(done.send(result))));
        async move { outcome.await.map_err(io::Error::other)? }
    }
}

/// Checks what fjall would trust or make anew, and says how many batches follow the last count.
fn check_database(directory: &Directory, scrutiny: Scrutiny) -> fjall::Result<u64> {
    let database = directory.database();
    for marker in ["version", "lock"].map(|name| database.join(name)) {
        marker.metadata().map_err(|error| manifest::naming(&marker, error))?;
    }
    // fjall's list of keyspaces, and the only one that we make.
    let [catalogue, raft] = ["keyspaces/0", "keyspaces/1"].map(|name| database.join(name));
    manifest::check(&catalogue, scrutiny)?;
    manifest::check(&raft, scrutiny)?;
    Ok(journal::check(&database, flushed_batches(&raft)?, &directory.cut_off())?)
}

/// How many batches are in the keyspace's tables. Before format 4, not every batch said so.
fn flushed_batches(keyspace: &Path) -> fjall::Result<Option<u64>> {
    let config = lsm_tree::Config::new(keyspace, Default::default(), Default::default());
    let tables = config.with_kv_separation(Some(large_values())).open()?;
    let Some(newest) = tables.get_highest_persisted_seqno() else { return Ok(Some(0)) };
    let count = tables.get_internal_entry(&[Kind::SyncCount as u8], SeqNo::MAX)?;
    Ok(count
        .filter(|count| count.key.seqno == newest)
        .map(|count| decode(&count.value))
        .transpose()?)
}

/// Entries come compressed.
fn keyspace_options() -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default()
        .max_memtable_size(MEMTABLE_BYTES)
        .with_kv_separation(Some(large_values().compression(CompressionType::None)))
}

/// Runs file IO off the async threads.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
