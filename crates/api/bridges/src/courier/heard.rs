//! What the log's records tell a courier.

use std::{collections::BTreeMap, sync::Arc};

use halyard_cluster::{Subscription, Update};
use halyard_model::{Cursor, Error, Frontier, Hint, Json, PartitionId, Position, Record, Result};
use halyard_protocol::{
    At,
    bridges::{Briefing, Home, ItemName, Marks, REGISTRY},
};
use ruma::{OwnedRoomId, OwnedUserId};

use super::Courier;

const TYPING_BYTES_A_TRANSACTION: usize = 32 << 10;
/// The names of one notice's fields.
const NOTICE_BYTES: usize = 64;

pub struct Heard {
    pub log: Arc<Frontier>,
    /// For each partition: its queue has nothing after this.
    pub queued: Vec<Position>,
    /// No queue has anything up to here.
    pub trimmed: Position,
    pub last_taken: BTreeMap<PartitionId, At<ItemName>>,
    /// Where a transaction was first begun, since this was last emptied.
    pub begun: Option<Position>,
    pub last_begun: Position,
    /// The rooms whose typists have changed since the last transaction.
    pub typing: BTreeMap<OwnedRoomId, Vec<OwnedUserId>>,
    /// The registry may have changed since it was last read.
    pub doubts_registry: bool,
    /// The last one that was finished.
    pub briefing: Option<Briefing>,
    /// Of the next transaction.
    pub home: Option<Home>,
}

/// Its queues have nothing later.
fn last_commit_on(log: &Frontier, partition: PartitionId) -> Position {
    let last = log.partitions[usize::from(partition.0)].unrecorded.last();
    last.filter(|_| log.is_sure_of(partition)).map_or(log.position, |(_, at)| *at)
}

impl Heard {
    pub fn new(log: Arc<Frontier>) -> Self {
        let queued = log.map.partition_ids().map(|id| last_commit_on(&log, id)).collect();
        Self {
            log,
            queued,
            trimmed: Position(0),
            last_taken: BTreeMap::new(),
            begun: None,
            last_begun: Position(0),
            typing: BTreeMap::new(),
            doubts_registry: true,
            briefing: None,
            home: None,
        }
    }

    pub fn queues_after(&self, cursor: Cursor) -> impl Iterator<Item = PartitionId> {
        let all = (0..).map(PartitionId).zip(&self.queued);
        all.filter(move |(_, last)| Cursor::end_of(**last) > cursor).map(|(id, _)| id)
    }

    pub fn marks(&self, own: Vec<ItemName>) -> Marks {
        let untrimmed = self.last_taken.values().filter(|last| last.position > self.trimmed);
        let earlier = untrimmed.map(|last| last.value).collect();
        Marks { epochs_replaced: self.log.replaced.len(), own, earlier }
    }

    pub fn has_news_after(&self, cursor: Cursor) -> bool {
        !self.typing.is_empty() || self.queues_after(cursor).next().is_some()
    }

    pub fn take_typing(&mut self) -> Vec<(OwnedRoomId, Vec<OwnedUserId>)> {
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while bytes < TYPING_BYTES_A_TRANSACTION
            && let Some((room, users)) = self.typing.pop_first()
        {
            bytes += NOTICE_BYTES + Json::of(&(&room, &users)).as_str().len();
            taken.push((room, users));
        }
        taken
    }
}

impl Courier<'_> {
    pub(super) async fn follow_log(&self, mut records: Subscription) -> Result<()> {
        let (queues, begins) = (self.number.queue_hint(), self.number.transaction_hints());
        let registry = Hint::of(REGISTRY);
        loop {
            let Update::Batch(batch) = records.next().await else {
                return Err(Error::unavailable("records were missed"));
            };
            self.heard.send_modify(|heard| {
                // The child of a split takes a part of its parent's queue.
                heard
                    .queued
                    .resize(batch.frontier_after.partitions.len(), batch.frontier_after.position);
                for (position, record) in batch.positioned() {
                    let Record::Commit(record) = record else { continue };
                    heard.doubts_registry |= record.users.contains(&registry);
                    if record.users.contains(&queues) {
                        heard.queued[usize::from(record.partition.0)] = position;
                    } else if record.room.is_none() && record.users[..] == begins {
                        heard.begun.get_or_insert(position);
                        heard.last_begun = position;
                    }
                }
                heard.log = batch.frontier_after.clone();
            });
        }
    }
}
