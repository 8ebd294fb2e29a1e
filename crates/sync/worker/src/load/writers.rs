//! Reads the passes and seats of each shard that has a user here, unless they are [visitors](crate::cache::shard).
//!
//! Nobody waits for it, so it asks one partition at a time, and rests longer when stores are slow.
//! A partition at which users wait to be loaded is passed over.

use std::{sync::Arc, time::Duration};

use halyard_model::{Frontier, PartitionId, Result, Shard};
use halyard_protocol::writers::{self, ReadPasses, ReadSeats};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use crate::{Backend, cache::shards::Shards, shared::Shared};

const SHARDS_AT_ONCE: usize = 16;
const REST: Duration = Duration::from_millis(100);

pub async fn read_ahead<B: Backend>(shared: Arc<Shared<B>>, mut opened: mpsc::Receiver<Shard>) {
    let mut unread: Vec<Vec<Shard>> = Vec::new();
    // Workers that start together must not all ask the same store.
    for turn in usize::from(rand::random::<u16>()).. {
        let mut new = Vec::new();
        if !opened.is_empty() || unread.iter().all(Vec::is_empty) {
            opened.recv_many(&mut new, Shard::COUNT.into()).await;
        }
        let frontier = shared.published.now().clone();
        let map = &frontier.map;
        unread.truncate(map.partitions.len());
        for id in map.partition_ids().skip(unread.len()) {
            let inherited = map.parent_of(id).map(|parent| unread[usize::from(parent.0)].clone());
            unread.push(inherited.unwrap_or_default());
        }
        let partition = PartitionId((turn % unread.len()) as u16);
        for shards in &mut unread {
            new.iter().for_each(|new| shards.extend((!shards.contains(new)).then_some(*new)));
        }
        let shards = &mut unread[usize::from(partition.0)];
        let count = shards.len().min(SHARDS_AT_ONCE);
        if count > 0 && shared.misses(partition).have_backlog() {
            sleep(REST).await;
        } else if count > 0 {
            let started = Instant::now();
            match read(&shared, &frontier, partition, &shards[..count]).await {
                Err(error) if !error.is_refusal() => tracing::debug!(%error, "cannot read ahead"),
                _ => drop(shards.drain(..count)),
            }
            sleep(REST + started.elapsed()).await;
        }
    }
}

async fn read<B: Backend>(
    shared: &Shared<B>,
    frontier: &Frontier,
    at: PartitionId,
    shards: &[Shard],
) -> Result<()> {
    let wanted = writers::Shards { partition: at, shards: shards.to_vec() };
    let passes = shared.backend.read(frontier, at, ReadPasses(wanted.clone())).await?;
    let seats = shared.backend.read(frontier, at, ReadSeats(wanted)).await?;
    shared.note_writers(frontier, |shards| {
        passes.into_iter().for_each(|pass| shards.add_pass(frontier.position, pass));
        seats.into_iter().for_each(|seat| shards.add_seat(frontier.position, seat));
    });
    Ok(())
}

impl<B> Shared<B> {
    pub fn serve_shard(&self, shard: Shard) {
        self.directory.write().shards.open_writers(shard);
        self.read_ahead_if_own(shard);
    }

    pub fn read_ahead_if_own(&self, shard: Shard) {
        if self.directory.write().shards[shard].begin_reading_ahead() {
            _ = self.opened_shards.try_send(shard);
        }
    }

    /// For what was true as of `frontier`. Does nothing if that history has since been lost.
    pub fn note_writers(&self, frontier: &Frontier, note: impl FnOnce(&mut Shards)) {
        let mut directory = self.directory.write();
        if directory.routed.admits(frontier.era(), frontier.position) {
            note(&mut directory.shards);
        }
    }
}
