//! Runs partitions on Raft and the log.
//!
//! ```text
//! serve ─► inbox ─► turns ─► leader decides ─► pipeline ─► Raft ─► outbox ─► log ─► reply, jobs
//! ```
//!
//! A reply leaves only after an entry proposed since its decision has been applied, and every
//! commit before it has a position. That holds for refusals and repeats too, so none of them can
//! come from a deposed leader, or reveal a commit that is not yet in the log.

pub mod archiving;
mod audit;
mod bodies;
mod bursts;
mod callers;
mod deciding;
mod deriving;
mod hosting;
mod in_place;
mod jobs;
mod leader;
mod line;
mod machine;
mod migrating;
mod outbox;
mod pipeline;
mod read_batches;
mod reshaping;
mod rosters;
mod serve;
mod splitting;
mod threads;
mod turns;
mod unapplied;
mod waits;

use std::{collections::BTreeSet, sync::Arc};

use halyard_cluster::Cluster;
use halyard_model::{PartitionId, PerPartition};
use halyard_replica::Host;
pub(crate) use machine::rows;
pub use machine::{progress, splits};
pub use migrating::{Migrating, ReadMigrations};
use parking_lot::{Mutex, RwLock};
pub(crate) use read_batches::{AnswerEncoded, encoded};
pub use reshaping::{GiveUpChild, ListUnshed, OpenChild, SaveUnshed, SplitAgain};
pub(crate) use serve::{serve_command, serve_imports, serve_query};
use tokio::sync::watch;

use self::{bodies::BodyCache, hosting::Hosted, threads::Threads};
use crate::{Builder, memo::MemoCache};

/// The store role of one node.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    builder: Builder,
    cluster: Cluster,
    host: Host,
    /// Empty where this node holds no copy.
    hosted: PerPartition<RwLock<Option<Arc<Hosted>>>>,
    /// Told when a replica here has made a child.
    forks: watch::Sender<()>,
    /// See [`OpenChild`].
    unawaited: Mutex<BTreeSet<PartitionId>>,
    bodies: BodyCache,
    memos: MemoCache,
    threads: Threads,
}

impl Store {
    pub fn builder() -> Builder {
        Builder::default()
    }
}

impl Builder {
    /// Hosts whichever partitions the map places on this node, until its network closes.
    pub fn start(mut self, host: &Host, cluster: &Cluster) -> Store {
        self.command(crate::licences::bar);
        crate::moving::register(&mut self);
        crate::amending::register(&mut self);
        let store = Store(Arc::new(Shared {
            builder: self,
            cluster: cluster.clone(),
            host: host.clone(),
            hosted: PerPartition::default(),
            forks: watch::Sender::default(),
            unawaited: Mutex::default(),
            bodies: BodyCache::default(),
            memos: MemoCache::default(),
            threads: Threads::new(cluster.network().resources().draw()),
        }));
        store.0.builder.mounts.iter().for_each(|mount| mount(&store));
        audit::serve(&store);
        bodies::serve(&store);
        migrating::serve(&store);
        read_batches::serve(&store);
        reshaping::serve(&store);
        rosters::serve(&store);
        cluster.network().spawn(hosting::follow_map(store.clone()));
        store
    }
}
