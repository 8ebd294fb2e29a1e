//! Takes a backup of a running cluster.
//!
//! Rows are overwritten in place, so they cannot be read as of an earlier commit. Instead each
//! partition's leader stops applying for a moment, and the log catches up with what they have
//! applied. The rows count only if one frontier shows exactly their commit numbers, so a failover
//! or a pause that ran out costs another attempt, never a wrong backup.
//!
//! A log with a full disk never catches up. The commits that wait for it were not acknowledged and
//! nothing builds on them elsewhere, so they stay in the rows, and a restored log orders them.

use std::{
    collections::BTreeMap, fs::DirBuilder, os::unix::fs::DirBuilderExt, path::Path, sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::{join_all, try_join_all};
use halyard_archive::{
    history_of,
    standing::{ReadSeat, Seat, is_at_servers_site},
};
use halyard_cluster::admin::Request;
use halyard_model::{Frontier, PartitionId};
use halyard_replica::{Generation, GroupId};
use tokio::{
    fs::File,
    io::AsyncWriteExt,
    time::{Instant, sleep, timeout},
};

use super::{
    Backup, Contents, rows_file,
    source::{NextChunk, PAUSE_LIMIT, Pin, Resume},
};
use crate::admin::{remote::Remote, supplies};

const ATTEMPTS: usize = 10;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// One attempt.
struct Cut<'a> {
    remote: &'a Remote,
    backup: u64,
    /// The partitions that the node at each address leads.
    leaders: BTreeMap<String, Vec<PartitionId>>,
    is_log_full: bool,
    seat: Option<Seat>,
    generation: Option<Generation>,
}

pub async fn create(remote: &Remote, folder: &Path) -> Result<()> {
    // A cluster that is not running is worth no retries, and no folder.
    remote.survey().await?;
    let made = DirBuilder::new().mode(0o700).recursive(true).create(folder);
    made.with_context(|| format!("cannot create {}", folder.display()))?;
    ensure!(folder.read_dir()?.next().is_none(), "{} is not empty", folder.display());

    let (began_ms, mut attempts) = (halyard_model::now_ms(), 1);
    let (cut, frontier, paused) = loop {
        match Cut::make(remote).await {
            Err(_) if attempts < ATTEMPTS => attempts += 1,
            made => break made.context("cannot bring all partitions to one position")?,
        }
        sleep(RETRY_INTERVAL).await;
    };
    let acting = remote.visit().await?.acting().await?;
    let downloads = cut.leaders.iter().map(async |(address, partitions)| {
        let mut hashes = BTreeMap::new();
        for &partition in partitions {
            let hash = cut.download(address, partition, &rows_file(folder, partition)).await;
            hashes.insert(
                partition,
                hash.with_context(|| format!("cannot copy partition {partition}"))?,
            );
        }
        anyhow::Ok(hashes)
    });
    let hashes: BTreeMap<_, _> = try_join_all(downloads).await?.into_iter().flatten().collect();
    let contents = Contents {
        server_name: remote.config.server_name.clone(),
        cluster: remote.config.fingerprint()?.to_string(),
        replaced: frontier.replaced.to_vec(),
        history: Some(history_of(&frontier)),
        frontier: Arc::unwrap_or_clone(frontier),
        hashes: hashes.into_values().collect(),
        generation: cut.generation,
        seat: cut.seat,
        was_held_back: !is_at_servers_site(&acting),
    };
    let backup = Backup::finish(folder, contents, remote.network.terms().format())?;
    // The folder's own name, and those of the parents that were made for it.
    for parent in folder.canonicalize()?.ancestors().skip(1) {
        drop(std::fs::File::open(parent).and_then(|parent| parent.sync_all()));
    }
    supplies::note_backup(remote, began_ms).await;
    println!("{backup} is complete. Writes were held for {} ms.", paused.as_millis());
    Ok(())
}

impl<'a> Cut<'a> {
    async fn make(remote: &'a Remote) -> Result<(Self, Arc<Frontier>, Duration)> {
        let survey = remote.survey().await?;
        // Also opens the connections to the log, which is better done before the pause.
        let frontier = remote.ask_log(Request::Status).await?;
        let log = survey.leader(GroupId::LOG);
        let is_log_full = survey.answering().any(|(name, it)| Some(name) == log && it.is_disk_full);
        let replicas = survey.answering().flat_map(|(_, node)| &node.replicas);
        let generation = replicas.map(|replica| Generation::of(replica.term)).max();
        let (backup, leaders) = (rand::random(), BTreeMap::new());
        let log = survey.address(log.context("the log has no leader")?);
        let seat = remote.call(log, ReadSeat).await?;
        let mut cut = Self { remote, backup, leaders, is_log_full, seat, generation };
        for partition in frontier.map.partition_ids() {
            let leader = survey.leader(GroupId(partition.0.into()));
            let leader = leader.with_context(|| format!("partition {partition} has no leader"))?;
            cut.leaders.entry(survey.address(leader).into()).or_default().push(partition);
        }
        let started = Instant::now();
        let frontier = timeout(PAUSE_LIMIT, cut.pin()).await;
        // A node that does not hear this resumes by itself.
        let resume = |address: &String| remote.network.call(address, Resume { backup: cut.backup });
        join_all(cut.leaders.keys().map(resume)).await;
        let frontier =
            frontier.context("the log did not catch up with the partitions in time")??;
        Ok((cut, frontier, started.elapsed()))
    }

    async fn pin(&self) -> Result<Arc<Frontier>> {
        let pins = self.leaders.iter().map(|(address, partitions)| {
            self.remote.call(address, Pin { backup: self.backup, partitions: partitions.clone() })
        });
        let pinned: BTreeMap<_, _> = try_join_all(pins).await?.into_iter().flatten().collect();
        loop {
            let frontier = self.remote.ask_log(Request::Status).await?;
            ensure!(
                pinned.len() == frontier.partitions.len(),
                "a partition has moved, or been split"
            );
            let pairs = || frontier.partitions.iter().map(|it| &it.commit).zip(pinned.values());
            ensure!(
                pairs().all(|(ordered, held)| ordered <= held),
                "a partition changed its leader"
            );
            // A commit that waits for its position must not be a split, whose child would be missing.
            let may_be_ahead = self.is_log_full && frontier.map.splitting().is_none();
            if may_be_ahead || pairs().all(|(ordered, held)| ordered == held) {
                return Ok(frontier);
            }
        }
    }

    /// Returns the file's hash.
    async fn download(&self, address: &str, partition: PartitionId, path: &Path) -> Result<String> {
        let (mut file, mut hasher) = (File::create_new(path).await?, blake3::Hasher::new());
        let next = || self.remote.call(address, NextChunk { backup: self.backup, partition });
        while let Some(chunk) = next().await?.map_err(|why| anyhow!("{address}: {why}"))? {
            hasher.update(&chunk);
            file.write_all(&chunk).await?;
            // Or a node on the same disk would wait for all of it in one of its own syncs.
            file.sync_data().await?;
        }
        file.flush().await?;
        file.sync_all().await?;
        Ok(hasher.finalize().to_string())
    }
}
