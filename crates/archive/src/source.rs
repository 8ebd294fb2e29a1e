//! A store's side: it writes slices as it is told, and bases in the background.
//!
//! It keeps nothing on its disk. A base that is begun again leaves out the parts that are there.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, Shared, join_all},
    stream,
};
use halyard_model::{CommitNo, PartitionId};
use halyard_partition::archiving::{Link, hash_of, head};
use halyard_replica::{Bookmark, GroupId, Host, Source, View};
use halyard_wire::Network;
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Objects,
    cuts::{PART_BYTES, Slice, part_name},
    objects::{Reserve, sealed},
    orders::{Keep, Order, Outcome, Progress, Want},
    tracks::{Base, Cursor, Extent},
};

/// Of slices in one round. Each also ends with a whole entry.
const ORDER_BYTES: usize = 16 << 20;
const PARTS_AT_ONCE: usize = 4;
/// For a follower to apply what the log has ordered.
const CATCH_UP_WAIT: Duration = Duration::from_millis(500);
const CATCH_UP_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A base that nobody asks about for so long lets go of its files.
const IDLE_LIMIT: Duration = Duration::from_secs(120);

#[derive(Clone)]
struct Writer {
    objects: Objects,
}

impl Writer {
    async fn seal(&self, name: &str, rows: Vec<Bytes>) -> Result<Vec<Bytes>> {
        fail::fail_point!("archive.unencrypted", |_| Ok(sealed(rows.clone())));
        self.objects.encrypted(name, rows).await
    }
}

struct Store {
    host: Host,
    writer: Writer,
    uploads: Mutex<BTreeMap<PartitionId, Upload>>,
    /// One base at a time.
    turn: Arc<Semaphore>,
}

struct Upload {
    base: Base,
    /// See [`Source::rows_name`].
    rows: String,
    asked: Instant,
    outcome: Shared<BoxFuture<'static, Result<Extent, String>>>,
}

pub(crate) fn group(partition: PartitionId) -> GroupId {
    GroupId(partition.0.into())
}

/// Call it before a partition is opened, so that none drops entries which the archive lacks.
pub fn serve(network: &Network, host: &Host, objects: Objects) {
    host.keep_entries([]);
    let turn = Arc::new(Semaphore::new(1));
    let writer = Writer { objects };
    let store = Arc::new(Store { host: host.clone(), writer, uploads: Mutex::default(), turn });
    let (host, idling) = (host.clone(), store.clone());
    network.on(move |Keep(bookmarks)| {
        host.keep_entries(bookmarks.into_iter().map(|(id, bookmark)| (group(id), bookmark)));
        async {}
    });
    network.on(move |order: Order| {
        store.clone().obey(order).map(|outcome| outcome.map_err(|error| format!("{error:#}")))
    });
    network.spawn(async move {
        loop {
            sleep(IDLE_LIMIT / 4).await;
            idling.uploads.lock().retain(|_, upload| upload.asked.elapsed() < IDLE_LIMIT);
        }
    });
}

fn cursor_of(view: &View, bookmark: Bookmark) -> Cursor {
    let (entry, commit) = head(view);
    Cursor { entry, commit, hash: hash_of(view, commit).unwrap_or_default(), bookmark }
}

impl Store {
    async fn obey(self: Arc<Self>, order: Order) -> Result<BTreeMap<PartitionId, Outcome>> {
        let (objects, bytes) = (&self.writer.objects, ORDER_BYTES / order.wants.len().max(1));
        ensure!(
            objects.label().await?.is_some_and(|(label, _)| label.id == order.archive),
            "{objects} is not the archive that the log's leader writes to. All log and store nodes \
             must share one"
        );
        let slices = order.wants.iter().map(|(id, want)| self.slice(*id, want, bytes));
        let (object, mut pieces, mut end) = (rand::random(), Vec::new(), 0);
        let (name, mut outcomes) = (order.round.slices(object), BTreeMap::new());
        for (&partition, slice) in order.wants.keys().zip(join_all(Vec::from_iter(slices)).await) {
            let outcome = match slice {
                Ok(Some((mut progress, entries))) => {
                    if !entries.is_empty() {
                        let slice = vec![postcard::to_stdvec(&entries)?.into()];
                        let slice = self.writer.seal(&name, slice).await?;
                        let (start, last_commit) = (end, progress.cursor.commit);
                        end += slice.iter().map(|piece| piece.len() as u64).sum::<u64>();
                        progress.slice =
                            Some(Slice { partition, object, bytes: start..end, last_commit });
                        pieces.extend(slice);
                    }
                    Outcome::Done(progress.into())
                }
                Ok(None) => Outcome::Gap,
                Err(error) => Outcome::Failed(format!("{error:#}")),
            };
            outcomes.insert(partition, outcome);
        }
        if !pieces.is_empty() {
            let is_renewing = order.wants.values().any(|want| want.base.is_some());
            let reserve = if is_renewing { Reserve::FOR_RENEWAL } else { Reserve::FULL };
            objects.put(&name, pieces, reserve).await?;
        }
        Ok(outcomes)
    }

    /// The entries from the cursor to the log's commit, or about `bytes` of them. `None` for a gap.
    async fn slice(
        &self,
        partition: PartitionId,
        want: &Want,
        mut bytes: usize,
    ) -> Result<Option<(Progress, Vec<Bytes>)>> {
        let source = self.host.source(group(partition)).context("its replica is not ready")?;
        let (rows, (view, end)) = (source.rows_name(), reach(&source, want.commit).await?);
        ensure!(hash_of(&view, want.commit) == Some(want.hash), "it holds another history");
        let mut cursor = want.cursor.unwrap_or_else(|| cursor_of(&view, end));
        if cursor.commit >= want.commit && hash_of(&view, cursor.commit) != Some(cursor.hash) {
            return Ok(None);
        }
        let (mut next, mut entries, mut children) = (cursor.bookmark, Vec::new(), Vec::new());
        let is_done = |cursor: &Cursor, bytes| cursor.commit >= want.commit || bytes == 0;
        while !is_done(&cursor, bytes) {
            let Some(read) = source.read(&mut next, end).await? else { return Ok(None) };
            for (entry, bookmark) in read {
                let link = Link::of(&entry)?;
                if link.follows == cursor.entry && !is_done(&cursor, bytes) {
                    let commit = CommitNo(cursor.commit.0 + link.commits);
                    cursor = Cursor { entry: link.id, commit, bookmark, ..cursor };
                    children.extend(link.child.map(|child| (child, cursor)));
                    bytes = bytes.saturating_sub(entry.len());
                    entries.push(entry);
                }
            }
            tokio::task::yield_now().await;
        }
        for cursor in children.iter_mut().map(|it| &mut it.1).chain([&mut cursor]) {
            cursor.hash = hash_of(&view, cursor.commit).unwrap_or_default();
        }
        let base = want.base.as_ref().and_then(|base| self.upload(&source, &rows, base));
        ensure!(source.rows_name() == rows, "its replica has just been rebuilt");
        let generation = source.generation();
        Ok(Some((Progress { cursor, slice: None, children, base, generation }, entries)))
    }

    /// Starts it if need be, and says how it ended. After a failure the next call starts it again.
    fn upload(&self, source: &Source, rows: &str, base: &Base) -> Option<Result<Extent, String>> {
        let mut uploads = self.uploads.lock();
        let earlier =
            uploads.remove(&base.partition).filter(|it| it.base == *base && it.rows == rows);
        let outcome = earlier.map(|it| it.outcome).unwrap_or_else(|| {
            let (host, writer, turn) = (self.host.clone(), self.writer.clone(), self.turn.clone());
            let task = tokio::spawn(write_base(host, writer, turn, source.clone(), base.clone()));
            let ended = AbortOnDropHandle::new(task).map(|ended| ended?);
            ended.map(|ended| ended.map_err(|error| format!("{error:#}"))).boxed().shared()
        });
        let ended = outcome.clone().now_or_never();
        if !matches!(ended, Some(Err(_))) {
            let (base, rows, asked) = (base.clone(), rows.into(), Instant::now());
            uploads.insert(base.partition, Upload { base, rows, asked, outcome });
        }
        ended
    }
}

async fn reach(source: &Source, commit: CommitNo) -> Result<(View, Bookmark)> {
    let deadline = Instant::now() + CATCH_UP_WAIT;
    loop {
        let (view, bookmark) = source.view()?;
        if head(&view).1 >= commit {
            return Ok((view, bookmark));
        }
        ensure!(Instant::now() < deadline, "its replica is behind");
        sleep(CATCH_UP_CHECK_INTERVAL).await;
    }
}

async fn write_base(
    host: Host,
    writer: Writer,
    turn: Arc<Semaphore>,
    source: Source,
    base: Base,
) -> Result<Extent> {
    let _turn = turn.acquire().await?;
    let (objects, folder) = (&writer.objects, base.folder());
    let present = BTreeSet::from_iter(objects.list(&folder).await?);
    let from = source.view().map(|(view, bookmark)| cursor_of(&view, bookmark))?;
    let files = source.files().await?;
    let extent = Extent { from, upto: head(&source.view()?.0).1 };
    let missing = files.listing().parts(PART_BYTES).filter(|it| !present.contains(&part_name(*it)));
    let write = async |part| {
        let (name, pieces) = (base.part(part), host.disk().read_part(&files, part).await?);
        objects.put(&name, writer.seal(&name, pieces).await?, Reserve::FOR_RENEWAL).await
    };
    let writes = Vec::from_iter(missing.map(write));
    stream::iter(writes).buffer_unordered(PARTS_AT_ONCE).try_collect::<()>().await?;
    fail::fail_point!("archive.end_of_base", |_| anyhow::bail!("a test refuses it"));
    let listing = sealed(vec![postcard::to_stdvec(files.listing())?.into()]);
    objects.put(&base.listing(&extent), listing, Reserve::FOR_RENEWAL).await?;
    tracing::info!(partition = %base.partition, bytes = files.listing().bytes(), "wrote a full copy of a partition to the archive");
    Ok(extent)
}
