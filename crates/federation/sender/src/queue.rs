//! Follows one partition's queue for all of a shift's destinations, and stores their cursors.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use halyard_cluster::stamped;
use halyard_model::{CommitNo, CommitRecord, Frontier, PartitionId, Result};
use halyard_protocol::{
    Stamp,
    outgoing::{
        Addressees, ListMissing, Parcel, Progress, ReadProgress, ReadQueue, SaveProgress,
        queue_name,
    },
};
use halyard_runner::persist;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc, oneshot},
    time::{Instant, sleep, sleep_until},
};

use crate::{
    Sender,
    convoy::{self, Page, Want},
    shift::Shift,
    unread::Unread,
};

/// Where the servers that are behind in a queue ask for its pages. Each asks for one at a time.
pub type Wants = mpsc::UnboundedSender<Want<oneshot::Sender<Page>>>;
type Wanted = mpsc::UnboundedReceiver<Want<oneshot::Sender<Page>>>;

/// A new owner repeats about this much.
const SAVE_EVERY: Duration = Duration::from_secs(2);
/// While rows do not come with the feed, a busy queue is read in batches.
const READ_AT_MOST_EVERY: Duration = Duration::from_millis(25);
/// Between pages of servers, so that only so many are in memory, and between rounds.
const REMIND_NEXT_AFTER: Duration = Duration::from_secs(30);
const REMIND_AGAIN_AFTER: Duration = Duration::from_secs(600);

pub struct Queue<'a> {
    sender: &'a Sender,
    shift: &'a Shift,
    partition: PartitionId,
    unread: Mutex<Unread>,
    grown: Notify,
    /// Every row up to this commit has been offered to its destinations.
    scanned: AtomicU64,
}

impl<'a> Queue<'a> {
    pub fn new(sender: &'a Sender, shift: &'a Shift, partition: PartitionId) -> Self {
        let (unread, grown, scanned) = Default::default();
        let queue = Self { sender, shift, partition, unread, grown, scanned };
        queue.note_gap(&shift.first);
        queue
    }

    pub fn note_row(&self, record: &CommitRecord) {
        self.unread.lock().note_row(record.commit, record.outgoing_parcel());
        self.grown.notify_one();
    }

    /// Its records up to `log` have not all been seen.
    pub fn note_gap(&self, log: &Frontier) {
        self.unread.lock().note_gap(log.horizon(self.partition).ordered.commit);
        self.grown.notify_one();
    }

    fn scanned(&self) -> CommitNo {
        CommitNo(self.scanned.load(Ordering::Acquire))
    }

    fn frontier(&self) -> Result<Arc<Frontier>> {
        self.sender.frontier_like(&self.shift.first)
    }

    /// Never returns.
    pub async fn follow(&self, wanted: Wanted) {
        let read = ReadProgress { slots: self.shift.slots };
        let stored = persist(|| async {
            self.sender
                .cluster
                .read_partition(&*self.frontier()?, self.partition, read.clone())
                .await
        });
        let stored = stored.await;
        for (server, cursor) in stored.cursors {
            self.shift.update(&server, |backlog| backlog.resume(self.partition, cursor));
        }
        self.scanned.store(stored.scanned.0, Ordering::Release);
        tokio::join!(
            crate::erasure::keep_erasing(self.sender, self.partition, self.shift.slots),
            self.keep_reading(),
            self.keep_catching_up(wanted),
            self.keep_saving(stored.scanned),
            self.keep_reminding()
        );
    }

    /// Goes round the servers that have something set aside here, and may never call us.
    async fn keep_reminding(&self) {
        let mut after = None;
        loop {
            let list = ListMissing { after };
            let servers = persist(|| async {
                let frontier = self.frontier()?;
                self.sender.cluster.read_partition(&frontier, self.partition, list.clone()).await
            });
            let mut servers = servers.await;
            for server in servers.iter().filter(|server| self.shift.slots.serves(server)) {
                self.shift.update(server, |_| {});
                self.shift.find(server).iter().for_each(|it| it.remind());
            }
            after = servers.pop();
            sleep(if after.is_some() { REMIND_NEXT_AFTER } else { REMIND_AGAIN_AFTER }).await;
        }
    }

    async fn keep_reading(&self) {
        let mut may_read_at = Instant::now();
        loop {
            if self.take_from_feed() {
                self.grown.notified().await;
                continue;
            }
            sleep_until(may_read_at).await;
            self.shift.turns.wait().await;
            may_read_at = Instant::now() + READ_AT_MOST_EVERY;
            while persist(|| self.read_page()).await {}
        }
    }

    /// Offers the rows whose parcels are here, up to the first that is not. Says whether that was all.
    fn take_from_feed(&self) -> bool {
        let (mut rows, mut scanned) = (Vec::new(), self.scanned());
        let is_all = loop {
            let Some((commit, parcel)) = self.unread.lock().next(scanned) else { break true };
            let parcel = parcel.and_then(|id| self.sender.feed.parcel(id));
            let Some(mut row): Option<Vec<Parcel>> = parcel.and_then(|it| it.outgoing_row()) else {
                break false;
            };
            row.retain_mut(|parcel| {
                parcel.destinations.retain(|server| self.shift.slots.serves(server));
                !parcel.destinations.is_empty()
            });
            rows.push((commit, row));
            scanned = commit;
        };
        self.offer(rows, scanned);
        is_all
    }

    fn offer(&self, rows: Vec<(CommitNo, Vec<Parcel>)>, upto: CommitNo) {
        for (server, rows) in self.sender.pool.by_destination(rows) {
            self.shift.update(&server, |backlog| {
                rows.into_iter()
                    .for_each(|(commit, row)| backlog.offer(self.partition, commit, row));
            });
        }
        self.scanned.store(upto.0, Ordering::Release);
    }

    /// Says whether more rows may be waiting.
    async fn read_page(&self) -> Result<bool> {
        let frontier = self.frontier()?;
        let (after, end) = (self.scanned(), frontier.horizon(self.partition).ordered.commit);
        if after >= end {
            return Ok(false);
        }
        let read = ReadQueue { after, addressed_to: Addressees::Slots(self.shift.slots) };
        let page = self.sender.cluster.read_partition(&frontier, self.partition, read).await?;
        self.offer(page.rows, page.upto);
        Ok(page.upto < end)
    }

    async fn keep_catching_up(&self, mut wanted: Wanted) {
        let mut waiting = Vec::new();
        while !waiting.is_empty() || wanted.recv_many(&mut waiting, 1).await > 0 {
            waiting.extend(std::iter::from_fn(|| wanted.try_recv().ok()));
            let page = persist(|| async {
                let (frontier, read) = (self.frontier()?, convoy::next_read(&waiting));
                self.sender.cluster.read_partition(&frontier, self.partition, read).await
            });
            let page = page.await;
            for (reply, page) in convoy::hand_out(&mut waiting, page, &self.sender.pool) {
                // The destination may have been retired.
                let _ = reply.send(page);
            }
        }
    }

    async fn keep_saving(&self, mut saved: CommitNo) {
        // A save that lands after a split is true of either half.
        let queue = queue_name(&self.shift.first.map, self.partition);
        loop {
            sleep(SAVE_EVERY.mul_f64(rand::random_range(0.5..1.5))).await;
            // Read first, so that the cursors account for at least this much.
            let mut progress = Progress { scanned: self.scanned(), cursors: Vec::new() };
            let mut passed = Vec::new();
            for (server, destination) in self.shift.all() {
                if let Some((cursor, rows)) = destination.backlog().take_progress(self.partition) {
                    progress.cursors.push((server, cursor));
                    passed.extend(rows);
                }
            }
            if progress.cursors.is_empty() && progress.scanned == saved {
                continue;
            }
            saved = progress.scanned;
            passed.sort_unstable();
            passed.dedup();
            let save =
                SaveProgress { queue: queue.clone(), slots: self.shift.slots, progress, passed };
            persist(|| self.save(save.clone())).await;
        }
    }

    /// The stamp keeps a save that is delayed from landing in another epoch.
    async fn save(&self, save: SaveProgress) -> Result<()> {
        let frontier = self.frontier()?;
        let stamp = Stamp::of_job(frontier.position, &frontier);
        stamped(Some(stamp), self.sender.cluster.write(save)).await
    }
}
