//! Has a partition's leader run its [migrations](crate::migration), and says how far they are.

use std::{collections::BTreeMap, convert::Infallible, fmt, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use halyard_model::{CommitNo, Error, Format, PartitionId, Result};
use halyard_protocol::new_request_id;
use halyard_wire::Message;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep};

use super::{Store, callers::Caller, hosting::Hosted, turns::Task};
use crate::{
    Migration, THIS_COMMIT, Txn,
    migration::{Count, PARTITION_ITSELF, Page},
    rows::{decode, encode},
};

/// Their commits share entries.
const STEPS_AT_ONCE: usize = 64;
/// These take threads from commands.
const STEPS_AT_ONCE_IN_BACKGROUND: usize = 2;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const LOG_EVERY: Duration = Duration::from_secs(10);

/// Asks a store which of the partitions that it leads have migrations to run.
#[derive(Serialize, Deserialize)]
pub struct ReadMigrations;

impl Message for ReadMigrations {
    const NAME: &'static str = "store.ReadMigrations";
    type Reply = BTreeMap<PartitionId, Migrating>;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Migrating {
    pub name: String,
    /// How many more migrations come after it.
    pub later: usize,
    pub is_serving: bool,
    /// `None` until the owners have been counted.
    pub count: Option<Count>,
    /// Why a step of the present page has failed.
    pub failure: Option<String>,
}

impl fmt::Display for Migrating {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let when = if self.is_serving { "while" } else { "before" };
        write!(f, "migrating {when} it serves: {}", self.name)?;
        if let Some(Count { done, owners }) = self.count {
            write!(f, ", {done} of {owners} done")?;
        }
        if self.later > 0 {
            write!(f, ", then {} more", self.later)?;
        }
        self.failure.iter().try_for_each(|failure| write!(f, " (failing at {failure})"))
    }
}

fn next_due(store: &Store, hosted: &Hosted, format: Format) -> Option<(Migration, Migrating)> {
    let rows = hosted.rows(THIS_COMMIT);
    let mut due = store.0.builder.migrations.due(&rows, format);
    let next = due.next()?.clone();
    let (name, is_serving) = (next.name.into(), next.background_since.is_some());
    Some((next, Migrating { name, later: due.count(), is_serving, ..Migrating::default() }))
}

pub(super) fn serve(store: &Store) {
    let serving = store.clone();
    store.0.cluster.network().on(move |ReadMigrations| {
        let (hosted, format) = (serving.all_hosted(), serving.0.cluster.format());
        let migrating = hosted.filter(|it| it.inbox.read().is_some()).filter_map(|hosted| {
            let ((_, due), begun) =
                (next_due(&serving, &hosted, format)?, hosted.migrating.lock().clone());
            Some((hosted.id, if begun.name == due.name { begun } else { due }))
        });
        std::future::ready(migrating.collect())
    });
}

/// Lasts for one leadership. The next leader goes on from the rows.
pub(super) async fn run(store: &Store, hosted: &Hosted) -> Infallible {
    let terms = store.0.cluster.network().terms();
    // Only a command may make a partition's first commit, which has the format that its leader began in.
    tokio::select! {
        biased;
        () = first_commit(hosted) => migrate(store, hosted).await,
        _ = terms.format_after(terms.format()) => lead_afresh(store, hosted).await,
    }
    std::future::pending().await
}

async fn first_commit(hosted: &Hosted) {
    while hosted.reach(CommitNo(1)).await.is_err() {
        sleep(RETRY_PAUSE).await;
    }
}

async fn migrate(store: &Store, hosted: &Hosted) {
    let format = hosted.rows(THIS_COMMIT).format();
    while let Some((migration, migrating)) = next_due(store, hosted, format) {
        Run::begin(hosted, migration, migrating).finish().await;
    }
    let later = store.0.cluster.network().terms().format_after(format).await;
    if later <= Format::NEWEST {
        raise_format(store, hosted, later).await;
    }
}

/// Ends the leadership, and with it each command that is still being decided in the earlier format.
async fn raise_format(store: &Store, hosted: &Hosted, format: Format) {
    let migration = Migration::of_partition("raise-format", |_, _: Option<()>| Ok(None));
    let raise = move |_: &Migration, txn: &mut Txn| {
        crate::migration::raise_format(txn, format);
        Ok(())
    };
    Run { hosted, migration, left: 0.0 }.decide(PARTITION_ITSELF, raise).await;
    lead_afresh(store, hosted).await;
}

async fn lead_afresh(store: &Store, hosted: &Hosted) {
    store.0.host.lead_afresh(halyard_replica::GroupId(hosted.id.0.into())).await;
}

struct Run<'a> {
    hosted: &'a Hosted,
    migration: Migration,
    left: f64,
}

impl<'a> Run<'a> {
    fn begin(hosted: &'a Hosted, migration: Migration, migrating: Migrating) -> Self {
        let left = (1 + migrating.later) as f64;
        metrics::gauge!("halyard_partition_migrations_left").increment(left);
        *hosted.migrating.lock() = migrating;
        Self { hosted, migration, left }
    }

    async fn finish(self) {
        let (partition, migration) = (self.hosted.id, self.migration.name);
        let at_once =
            self.migration.background_since.map_or(STEPS_AT_ONCE, |_| STEPS_AT_ONCE_IN_BACKGROUND);
        let (mut finished, mut logged) = (None::<Page>, Instant::now());
        loop {
            let turn = move |it: &Migration, txn: &mut Txn| it.turn_page(txn, finished.as_ref());
            let page = self.decide(PARTITION_ITSELF, turn).await;
            let Count { done, owners } = page.before;
            if page.owners.is_empty() {
                return tracing::info!(%partition, migration, done, "a migration has finished");
            } else if logged.elapsed() >= LOG_EVERY {
                tracing::info!(%partition, migration, done, of = owners, "migrating");
                logged = Instant::now();
            }
            self.show(page.before);
            let migrate = async |owner: String| while self.decide(&owner, Migration::step).await {};
            stream::iter(page.owners.clone()).for_each_concurrent(at_once, migrate).await;
            metrics::counter!("halyard_partition_migrated_owners_total", "migration" => migration)
                .increment(page.owners.len() as u64);
            finished = Some(page);
        }
    }

    fn show(&self, count: Count) {
        let mut shown = self.hosted.migrating.lock();
        (shown.count, shown.failure) = (Some(count), None);
    }

    /// Runs `work` in `owner`'s turn until it succeeds, and waits for its commit to be ordered.
    async fn decide<R: Serialize + DeserializeOwned>(
        &self,
        owner: &str,
        work: impl Fn(&Migration, &mut Txn) -> Result<R> + Send + Sync + 'static,
    ) -> R {
        let work = Arc::new(work);
        loop {
            let ((caller, reply), work) = (Caller::task(), work.clone());
            let migration = self.migration.clone();
            let task = Task {
                name: migration.name,
                owner: owner.into(),
                request: new_request_id(),
                tells_repeats: true,
                settles: false,
                decide: Box::new(move |txn| Ok(encode(&work(&migration, txn)?))),
                caller,
            };
            self.hosted.hand_in(task);
            match reply.await.unwrap_or_else(|_| Err(Error::unavailable("the leader changed"))) {
                Ok(paid) => return decode(&paid.encoded),
                Err(error) => self.note_failure(format!("{owner}: {error}")),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    fn note_failure(&self, failure: String) {
        if self.hosted.migrating.lock().failure.replace(failure.clone()).is_none() {
            let (partition, migration) = (self.hosted.id, self.migration.name);
            tracing::error!(%partition, migration, "a migration is failing at {failure}");
        }
    }
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        metrics::gauge!("halyard_partition_migrations_left").decrement(self.left);
    }
}
