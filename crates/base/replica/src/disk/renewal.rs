//! Replaces every file of the Raft logs, so that none holds an entry that has been purged.
//!
//! fjall has no call for that. It starts a new journal only once the old one is full, and keeps a
//! file of large values while one of them is in use. So we write those values again, and then filler
//! until the journal is full. These are ordinary writes, flushes and merges, which a crash may cut
//! anywhere. No vote is ever copied, and no other write waits for more than one small batch.

use std::{fs, io, ops::Bound, path::PathBuf, time::Duration};

use fjall::Slice;
use tokio::time::{Instant, sleep};

use super::{Disk, Kind, blocking, chores::REST_PER_WORK, forest::LARGE_VALUE_BYTES, journal};

const BATCH_BYTES: usize = 256 << 10;
/// fjall looks at the journal's size only when it flushes.
const FILLERS_A_FLUSH: usize = 32;
const FULL_JOURNAL_BYTES: u64 = 64 << 20;
const FLUSH_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A file goes a few merges after its last use, unless a reader still holds it.
const MERGES_MAX: u32 = 10;

impl Disk {
    /// On success, no file holds a value that was deleted before the call.
    pub(crate) async fn renew_logs(&self) -> io::Result<()> {
        if !self.0.health.has_room_for(self.raft().disk_space() + FULL_JOURNAL_BYTES) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        // After this no table names a deleted value, so none can pass into a newer file.
        self.flush_and_merge().await?;
        let directory = &self.0.health.directory;
        let mut old = journal::list(&directory.database())?;
        let journal = old.last().cloned();
        for folder in ["tables", "blobs"].map(|name| self.raft().path().join(name)) {
            old.extend(fs::read_dir(folder)?.flatten().map(|file| file.path()));
        }

        self.write_large_values_again().await?;
        while journal::list(&directory.database())?.pop() == journal {
            self.write_filler().await?;
            fail::fail_point!("erasure.filling_journal");
        }
        drop(fs::remove_file(directory.cut_off()));
        self.merge_until_gone(old).await
    }

    async fn write_large_values_again(&self) -> io::Result<()> {
        // One view, so that it ends however fast the logs grow.
        let mut rows = self.raft_view().range((Bound::Unbounded, Bound::Unbounded));
        loop {
            let began = Instant::now();
            let keys;
            (keys, rows) = blocking(move || Ok((next_large(&mut rows)?, rows))).await?;
            if keys.is_empty() {
                return Ok(());
            }
            self.0.writer.submit_again(keys);
            self.write(self.batch()).await?;
            sleep(began.elapsed() * REST_PER_WORK).await;
        }
    }

    async fn write_filler(&self) -> io::Result<()> {
        let filler = Slice::from(vec![u8::MAX; BATCH_BYTES]);
        for _ in 0..FILLERS_A_FLUSH {
            let (began, mut batch) = (Instant::now(), self.batch());
            batch.insert(self.raft(), [Kind::Filler as u8], filler.clone());
            self.write(batch).await?;
            sleep(began.elapsed() * REST_PER_WORK).await;
        }
        self.flush().await
    }

    async fn merge_until_gone(&self, files: Vec<PathBuf>) -> io::Result<()> {
        for merges in 0..MERGES_MAX {
            self.flush_and_merge().await?;
            fail::fail_point!("erasure.logs_merged");
            if !files.iter().any(|file| file.exists()) {
                return Ok(());
            }
            sleep(FLUSH_CHECK_INTERVAL * (1 << merges)).await;
        }
        Err(io::Error::other("old files of the Raft logs are still being read"))
    }

    async fn flush_and_merge(&self) -> io::Result<()> {
        self.flush().await?;
        let disk = self.clone();
        blocking(move || disk.0.health.check(disk.raft().major_compact())).await
    }

    async fn flush(&self) -> io::Result<()> {
        // Twice, since fjall keeps whatever the writer's last snapshot may show.
        for _ in 0..2 {
            let mut batch = self.batch();
            batch.remove(self.raft(), [Kind::Filler as u8]);
            self.write(batch).await?;
        }
        let disk = self.clone();
        blocking(move || disk.0.health.check(disk.raft().rotate_memtable())).await?;
        while self.raft().sealed_memtable_count() > 0 {
            self.0.health.status()?;
            sleep(FLUSH_CHECK_INTERVAL).await;
        }
        Ok(())
    }
}

/// The keys of a batch's worth of large values.
fn next_large(rows: &mut super::Scan) -> io::Result<Vec<Slice>> {
    let (mut keys, mut bytes) = (Vec::new(), 0);
    while bytes < BATCH_BYTES
        && let Some((key, value)) = rows.next().transpose()?
    {
        if value.len() >= LARGE_VALUE_BYTES as usize {
            bytes += value.len();
            keys.push(key);
        }
    }
    Ok(keys)
}
