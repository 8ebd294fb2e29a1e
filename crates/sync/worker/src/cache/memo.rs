//! Remembers what the store said, and lets concurrent answers share one read.
//!
//! A key names an unchanging fact, so nothing is ever invalidated: after a change of state or a
//! redaction, readers ask under another key and the old entry ages out.
//!
//! Its full size is for a crowd of first syncs, or for the largest room. In between it shrinks.

use std::{
    any::Any,
    collections::HashMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use halyard_answer::Selection;
use halyard_budget::SharedRead;
use halyard_model::{Cursor, Epoch, PartitionId, Position, Result};
use parking_lot::Mutex;
use quick_cache::{
    DefaultHashBuilder, OptionsBuilder, Weighter,
    sync::{Cache, DefaultLifecycle},
};
use ruma::{OwnedEventId, OwnedUserId};

use super::past::Span;

/// Roughly the memory that a receipt or an id in a list takes.
pub const SMALL_ITEM: usize = 200;
/// Few, so that the state of the largest room fits in one.
const SHARDS: usize = 2;
const TYPICAL_WEIGHT: u64 = 4096;
/// Entries up to this size may fill one part in so many, because their bytes count so many times. They
/// lie scattered among what lasts, so the process never gets their pages back.
const SMALL_BYTES: u64 = 256 << 10;
const SMALL_PART: u64 = 4;
/// It keeps one part in so many of its size, even if nobody asks for it.
const RESTING_PART: u64 = 16;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Key {
    Room {
        serial: u64,
        redacted: Position,
        fact: Fact,
    },
    /// Their encrypted rooms on one partition. The value says as of when.
    Whereabouts {
        epoch: Epoch,
        partition: PartitionId,
        /// Of so many.
        partitions: u16,
        leavers: Leavers,
    },
    /// The hashes of a list of users, by its identity.
    Sought(u64),
    /// No fact, but the labels of the user with this serial. The value says as of when.
    Labels(u64),
    /// Only a stored filter has an owner.
    Filter {
        owner: Option<Arc<str>>,
        name: Option<Box<str>>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Fact {
    Changes {
        after: Position,
        upto: Position,
    },
    Step(Span),
    Timeline {
        after: Cursor,
        before: Cursor,
        limit: usize,
    },
    /// As of a position.
    Event(Position, OwnedEventId),
    Receipts {
        after: Position,
        upto: Position,
    },
    State(Position, Selection),
    /// The sticky events that had arrived by then.
    Sticky(Position),
    /// Of a space.
    Children(Position),
    Member(Position, Box<str>),
    /// No fact, but a member's event that was last used, with positions at which it was current.
    LastMember(Box<str>),
    Members(Position, Vec<Box<str>>),
    /// No fact, but where reads of members meet.
    Gathering(Position),
    MemberChanges,
    Present(Position),
    /// The places of a list's users who are present. The list is named by its identity.
    Among(Position, u64),
    Heroes(Position),
    /// No fact, but the heroes that were last found, with the position that they are of.
    LastHeroes,
    Activity(Position),
    Lull(Cursor),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Leavers {
    One(OwnedUserId),
    /// By its identity.
    List(u64),
}

type Held = Arc<Entry>;

struct Entry {
    value: Arc<dyn Any + Send + Sync>,
    weight: usize,
    /// Since the memo last shrank.
    is_used: AtomicBool,
}

impl Entry {
    fn bytes(&self) -> u64 {
        256 + self.weight as u64
    }
}

fn held(value: Arc<impl Any + Send + Sync>, weight: usize) -> Held {
    Arc::new(Entry { value, weight, is_used: AtomicBool::new(true) })
}

#[derive(Clone)]
struct ByWeight;

impl Weighter<Key, Held> for ByWeight {
    fn weight(&self, _: &Key, held: &Held) -> u64 {
        held.bytes() + (SMALL_PART - 1) * held.bytes().min(SMALL_BYTES)
    }
}

pub struct Memo {
    kept: Cache<Key, Held, ByWeight>,
    reads: Mutex<HashMap<Key, Arc<SharedRead<Held>>>>,
}

/// One who needs a key's read. The last takes that off the list.
struct Reader<'a> {
    memo: &'a Memo,
    key: &'a Key,
    read: Option<Arc<SharedRead<Held>>>,
}

impl Drop for Reader<'_> {
    fn drop(&mut self) {
        let (mut reads, own) = (self.memo.reads.lock(), self.read.take());
        drop(own);
        if reads.get(self.key).is_some_and(|read| Arc::strong_count(read) == 1) {
            reads.remove(self.key);
        }
    }
}

impl Memo {
    pub fn new(bytes: u64) -> Self {
        let options = OptionsBuilder::new()
            .shards(SHARDS)
            .weight_capacity(bytes)
            .estimated_items_capacity((bytes / TYPICAL_WEIGHT) as usize)
            .build()
            .expect("the options are complete");
        let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
        let kept = Cache::with_options(options, ByWeight, hasher, lifecycle);
        Self { kept, reads: Mutex::default() }
    }

    pub fn get<T: Any + Send + Sync>(&self, key: &Key) -> Option<Arc<T>> {
        self.kept.get(key).map(typed)
    }

    pub fn insert<T: Any + Send + Sync>(&self, key: Key, value: Arc<T>, weight: usize) {
        self.kept.insert(key, held(value, weight));
    }

    pub fn bytes(&self) -> u64 {
        self.kept.iter().map(|(_, held)| held.bytes()).sum()
    }

    /// Drops what has not been used since the last call, down to its resting size.
    pub async fn shrink(&self) {
        let mut bytes = self.bytes();
        for (key, held) in self.kept.iter() {
            if bytes <= self.kept.capacity() / RESTING_PART {
                return;
            }
            if !held.is_used.swap(false, Relaxed) {
                self.kept.remove(&key);
                bytes = bytes.saturating_sub(held.bytes());
            }
            tokio::task::consume_budget().await;
        }
    }

    /// Does nothing if another value has taken its place.
    pub fn forget<T>(&self, key: &Key, value: &Arc<T>) {
        self.kept
            .remove_if(key, |held| std::ptr::addr_eq(Arc::as_ptr(&held.value), Arc::as_ptr(value)));
    }

    /// `read` gives the value and roughly the memory that it takes. With no key it always runs.
    /// Its future is boxed, and only on a miss, which keeps every caller's future small.
    pub async fn get_or_read<T: Any + Send + Sync, Reading>(
        &self,
        key: Option<Key>,
        read: impl FnOnce() -> Reading,
    ) -> Result<Arc<T>>
    where
        Reading: Future<Output = Result<(Arc<T>, usize)>>,
    {
        if let Some(value) = key.as_ref().and_then(|key| self.get(key)) {
            return Ok(value);
        }
        let reading = async move {
            let Some(key) = key else { return Ok(read().await?.0) };
            let shared = self.reads.lock().entry(key.clone()).or_default().clone();
            let reader = Reader { memo: self, key: &key, read: Some(shared) };
            let shared = reader.read.as_ref().expect("it is taken only by drop");
            let read = pin!(async {
                let held = match self.kept.get(&key) {
                    Some(held) => held,
                    None => {
                        let (value, weight) = read().await?;
                        let held = held(value, weight);
                        self.kept.insert(key.clone(), held.clone());
                        held
                    }
                };
                // Whoever comes after the value has been forgotten must not get it.
                self.reads.lock().remove(&key);
                Ok(held)
            });
            shared.get_or_read(read).await.map(typed)
        };
        Box::pin(reading).await
    }
}

fn typed<T: Any + Send + Sync>(held: Held) -> Arc<T> {
    held.is_used.store(true, Relaxed);
    held.value.clone().downcast().expect("each kind of key has one type of value")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_entries_fill_only_a_part_of_it_and_large_ones_all() {
        let filled_mib = |weight: usize| {
            let memo = Memo::new(512 << 20);
            let count = (1 << 30) / weight as u64;
            (0..count).for_each(|nth| memo.insert(Key::Sought(nth), Arc::new(nth), weight));
            memo.bytes() >> 20
        };
        assert!((120..=128).contains(&filled_mib(10_000)));
        assert!(filled_mib(8 << 20) > 400);
        assert!(filled_mib(200 << 20) >= 200);
    }

    #[tokio::test]
    async fn it_shrinks_to_its_resting_size_and_keeps_what_is_in_use() {
        const BYTES: u64 = 64 << 20;
        let memo = Memo::new(BYTES);
        (0..1000).for_each(|nth| memo.insert(Key::Sought(nth), Arc::new(nth), 10_000));
        let full = memo.bytes();
        memo.shrink().await;
        assert_eq!(memo.bytes(), full, "all of it was just used");
        let in_use = || (0..1000).step_by(20).filter_map(|nth| memo.get::<u64>(&Key::Sought(nth)));
        assert_eq!(in_use().count(), 50);
        memo.shrink().await;
        assert_eq!(in_use().count(), 50);
        assert!((BYTES / 17..=BYTES / RESTING_PART).contains(&memo.bytes()), "{}", memo.bytes());
    }
}
