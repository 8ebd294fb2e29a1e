//! Reads who is in each encrypted room that this worker follows, so that a departure from another
//! room does not need that one's partition.
//!
//! Nobody waits for it, so it reads at a steady pace, and rests longer when stores are slow. Small rooms
//! go in batches, which share their packets. A partition at which users wait to be loaded is passed over.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::future::join_all;
use halyard_model::{PartitionId, Position, Result};
use halyard_protocol::history::{ReadChanges, ReadPresent};
use tokio::time::{Instant, sleep};

use crate::{
    Backend,
    cache::{company::Company, room::Room},
    offload::off_thread_if_long,
    shared::Shared,
};

const ROOMS_AT_ONCE: usize = 16;
/// A batch ends with the room that brings it to this many.
const MEMBERS_AT_ONCE: u32 = 1024;
/// For each room that has been read.
const REST: Duration = Duration::from_millis(25);
const IDLE: Duration = Duration::from_secs(1);
/// A partition that fails is left out for this long, so that it does not hold up the others.
const LEFT_OUT: Duration = Duration::from_secs(30);

struct Unread {
    /// By serial.
    rooms: BTreeMap<u64, Weak<Room>>,
    due: Instant,
}

pub async fn read_ahead<B: Backend>(shared: Arc<Shared<B>>) {
    let mut unread = BTreeMap::<PartitionId, Unread>::new();
    loop {
        let (new, map) = (
            std::mem::take(&mut shared.directory.write().strangers),
            shared.published.now().map.clone(),
        );
        for room in new.iter().filter_map(Weak::upgrade) {
            let queue = unread.entry(map.partition_of(room.id.as_str()));
            let queue = queue.or_insert(Unread { rooms: BTreeMap::new(), due: Instant::now() });
            queue.rooms.insert(room.serial, Arc::downgrade(&room));
        }
        let mut is_idle = true;
        for (partition, Unread { rooms, due }) in &mut unread {
            if Instant::now() < *due || shared.misses(*partition).have_backlog() {
                continue;
            }
            let (batch, started) = (next_batch(rooms), Instant::now());
            let mut has_read = false;
            let reads = join_all(batch.iter().map(|room| read(&shared, room))).await;
            for (room, read) in batch.iter().zip(reads) {
                match read {
                    Err(error) if !error.is_refusal() => {
                        tracing::debug!(%error, "cannot read a room's members ahead");
                        rooms.insert(room.serial, Arc::downgrade(room));
                        *due = Instant::now() + LEFT_OUT;
                    }
                    _ => has_read = true,
                }
            }
            if has_read {
                is_idle = false;
                sleep(REST * batch.len() as u32 + started.elapsed()).await;
            }
        }
        if is_idle {
            sleep(IDLE).await;
        }
    }
}

/// A room of unknown size ends it.
fn next_batch(unread: &mut BTreeMap<u64, Weak<Room>>) -> Vec<Arc<Room>> {
    let (mut batch, mut members) = (Vec::new(), 0);
    while batch.len() < ROOMS_AT_ONCE
        && members < MEMBERS_AT_ONCE
        && let Some((_, room)) = unread.pop_first()
    {
        if let Some(room) = room.upgrade().filter(|room| room.recent().lacks_company()) {
            let totals = room.recent().totals(Position(u64::MAX));
            members += totals.map_or(MEMBERS_AT_ONCE, |it| it.joined + it.invited);
            batch.push(room);
        }
    }
    batch
}

async fn read<B: Backend>(shared: &Shared<B>, room: &Room) -> Result<()> {
    let (recent, backend) = (room.recent(), &shared.backend);
    let (at, frontier) = (recent.from, shared.directory.read().routed.clone());
    let partition = frontier.map.partition_of(room.id.as_str());
    let totals = match recent.totals(at) {
        Some(totals) => totals,
        None => {
            let query = ReadChanges { room: room.id.clone(), after: at, upto: at };
            backend.read_ahead(&frontier, partition, query).await?.totals
        }
    };
    let mut company = None;
    if recent.is_encrypted(Position(u64::MAX)).unwrap_or(totals.encrypted) {
        let query = ReadPresent { room: room.id.clone(), at };
        let users = backend.read_ahead(&frontier, partition, query).await?;
        company = Some(off_thread_if_long(users.len(), move || Company::new(&users)).await);
    }
    room.learn(at, totals, company);
    Ok(())
}
