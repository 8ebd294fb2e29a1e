//! The node's one database.
//!
//! The keyspace `raft` holds every group's log, vote and catalogue entry. Each group's rows have a
//! keyspace of their own, so that a snapshot replaces them by changing one name in the catalogue.
//! They share one journal, so a crash keeps a prefix of the writes to all of them.

mod directory;
mod health;
mod journal;
mod view;
mod writer;

use std::{io, path::PathBuf, sync::Arc};

use fjall::{Database, Keyspace, KeyspaceCreateOptions, OwnedWriteBatch, PersistMode};
use rustc_hash::FxHashSet;

pub use self::{
    directory::OpenError,
    health::Space,
    view::{RESERVED, Scan, View},
    writer::Durability,
};
use self::{
    directory::{Directory, SyncCount},
    health::{Health, open_error},
    writer::Writer,
};
use crate::types::{GroupId, decode};

const RAFT_KEYSPACE: &str = "raft";
const BLOCK_CACHE_BYTES: u64 = 256 << 20;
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
    /// The name of the keyspace with the group's rows.
    Rows,
    /// The name of a keyspace with imported rows, from which to found the group.
    Seed,
    Vote,
    Purged,
    Entry,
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
    raft: Keyspace,
    db: Database,
    health: Arc<Health>,
    node: String,
    has_set_aside: bool,
}

impl Disk {
    /// Blocks while the journal is replayed.
    pub fn open(config: DiskConfig) -> Result<Self, OpenError> {
        let directory = Directory::lock(&config)?;
        match directory.open_with(|| Self::open_database(&config, &directory)) {
            Err(OpenError::Damaged { reason, .. }) if config.replicated => {
                directory.set_aside(&reason)?;
                directory.open_with(|| Self::open_database(&config, &directory))
            }
            opened => opened,
        }
    }

    fn open_database(config: &DiskConfig, directory: &Directory) -> Result<Self, OpenError> {
        let failed = |error| open_error(&config.dir, error);
        let db = Database::builder(directory.database())
            .cache_size(BLOCK_CACHE_BYTES)
            .max_journaling_size(JOURNAL_BYTES)
            .manual_journal_persist(true)
            .open()
            .map_err(failed)?;
        let raft = db.keyspace(RAFT_KEYSPACE, keyspace_options).map_err(failed)?;
        // A killed process leaves writes that can be replayed but were never synced.
        db.persist(PersistMode::SyncData).map_err(failed)?;

        let stored = raft.get([Kind::SyncCount as u8]).map_err(failed)?;
        let syncs = SyncCount::open(directory, stored.map_or(Ok(0), |count| decode(&count))?)?;

        let mut in_use = FxHashSet::from_iter([RAFT_KEYSPACE.to_owned()]);
        for row in raft.range([Kind::Rows as u8]..[Kind::Vote as u8]) {
            let name: String = decode(&row.value().map_err(failed)?)?;
            if !db.keyspace_exists(&name) {
                return Err(directory.damaged(format!("the keyspace {name} is missing")));
            }
            in_use.insert(name);
        }
        // What a crash left of a snapshot's transfer or of a replica's deletion.
        for name in db.list_keyspace_names().iter().filter(|name| !in_use.contains(&***name)) {
            let leftover = db.keyspace(name, keyspace_options).map_err(failed)?;
            db.delete_keyspace(leftover).map_err(failed)?;
        }

        directory.clear_suspicion(|| {
            tracing::warn!("the last run ended in a disk failure: checking every table");
            let verify = |name: &String| {
                db.keyspace(name, keyspace_options)?
                    .iter()
                    .try_for_each(|row| row.value().map(drop))
            };
            in_use.iter().try_for_each(verify).map_err(failed)
        })?;

        let health = Arc::new(Health::new(config.clone(), directory.clone()));
        Ok(Self(Arc::new(Shared {
            writer: Writer::start(db.clone(), raft.clone(), health.clone(), syncs)?,
            raft,
            db,
            health,
            node: config.node.clone(),
            has_set_aside: directory.has_set_aside()?,
        })))
    }

    /// Resolves, with the cause, once the disk has failed. It takes no more writes after that, and
    /// the process should exit. If it was damage, the next start sets the database aside.
    pub async fn failed(&self) -> String {
        self.0.health.failed().await
    }

    /// Whether proposals are refused for lack of space.
    pub fn is_full(&self) -> bool {
        self.space() != Space::Enough
    }

    /// The groups that have a replica here.
    pub fn groups(&self) -> io::Result<Vec<GroupId>> {
        let group = |key: &[u8]| GroupId(u32::from_be_bytes([key[1], key[2], key[3], key[4]]));
        self.raft_view().prefix(&[Kind::Rows as u8]).map(|row| Ok(group(&row?.0))).collect()
    }

    /// A group's rows as they are on this disk, which may be behind the group.
    pub fn view(&self, group: GroupId) -> io::Result<Option<View>> {
        Ok(self.keyspace(Kind::Rows, group)?.map(|rows| self.view_of(rows)))
    }

    pub(crate) fn node(&self) -> &str {
        &self.0.node
    }

    pub(crate) fn space(&self) -> Space {
        self.0.health.space()
    }

    pub(crate) fn has_set_aside(&self) -> bool {
        self.0.has_set_aside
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
        self.view_of(self.0.raft.clone())
    }

    pub(crate) fn view_of(&self, keyspace: Keyspace) -> View {
        View::new(self.0.writer.snapshot(), keyspace, self.0.health.clone())
    }

    /// The keyspace that the catalogue names under `kind`.
    pub(crate) fn keyspace(&self, kind: Kind, group: GroupId) -> io::Result<Option<Keyspace>> {
        let name = self.raft_view().decoded::<String>(&kind.key(group))?;
        name.map(|name| self.0.health.check(self.0.db.keyspace(&name, keyspace_options)))
            .transpose()
    }

    /// Blocks.
    pub(crate) fn draft(&self, group: GroupId) -> io::Result<Draft> {
        let name = format!("{group}-{:016x}", rand::random::<u64>());
        let keyspace = self.0.health.check(self.0.db.keyspace(&name, keyspace_options))?;
        Ok(Draft::new(self.clone(), keyspace))
    }

    pub(crate) fn batch(&self) -> OwnedWriteBatch {
        self.0.db.batch()
    }

    /// Writes happen in the order of these calls. `done` runs on the writer's thread.
    pub(crate) fn submit(
        &self,
        batch: OwnedWriteBatch,
        durability: Durability,
        done: impl FnOnce(io::Result<()>) + Send + 'static,
    ) {
        self.0.writer.submit(batch, durability, Box::new(done));
    }

    /// Submits at once, whether or not the future is awaited.
    pub(crate) fn write(
        &self,
        batch: OwnedWriteBatch,
        durability: Durability,
    ) -> impl Future<Output = io::Result<()>> + use<> {
        let (done, outcome) = tokio::sync::oneshot::channel();
        self.submit(batch, durability, move |result| drop(done.send(result)));
        async move { outcome.await.map_err(io::Error::other)? }
    }
}

/// A keyspace that the catalogue does not name. It is deleted unless it is kept.
pub struct Draft {
    disk: Disk,
    keyspace: Keyspace,
    kept: bool,
}

impl Draft {
    pub fn new(disk: Disk, keyspace: Keyspace) -> Self {
        Self { disk, keyspace, kept: false }
    }

    pub fn keyspace(&self) -> &Keyspace {
        &self.keyspace
    }

    pub fn keep(mut self) -> Keyspace {
        self.kept = true;
        self.keyspace.clone()
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.kept {
            self.disk.0.writer.delete(self.keyspace.clone());
        }
    }
}

fn keyspace_options() -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default().max_memtable_size(MEMTABLE_BYTES)
}

/// Runs file IO off the async threads.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
