//! Long lists that many responses share, and each response's few differences from them.
//!
//! A commit may change 20,000 keys for 10,000 devices. Its list is rendered and deflated once, in
//! blocks. A response refers to the longest list that it needs and notes its exceptions, so its
//! cost follows those and the number of blocks, not the number of items.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
    ops::Range,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering},
    },
};

use ruma::OwnedUserId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Few, Shown,
    body::{Block, Writer},
    json::JsonText,
};

const ITEMS_PER_BLOCK: usize = 128;
/// Making a list of this many items takes long enough to belong off the async threads.
pub const LONG_LIST: usize = 4 * ITEMS_PER_BLOCK;

pub type StateList = List<Arc<Shown>>;
pub type UserList = List<OwnedUserId>;

pub trait Item: Clone {
    /// A list holds at most one item for each key.
    fn key(&self) -> (&str, &str);
    fn write(&self, out: &mut Vec<u8>);
    /// Roughly, when written.
    fn bytes(&self) -> usize;
}

impl Item for Arc<Shown> {
    fn key(&self) -> (&str, &str) {
        (&self.event.kind, self.event.state_key.as_deref().unwrap_or_default())
    }

    fn write(&self, out: &mut Vec<u8>) {
        Shown::write(self, out, None, None);
    }

    fn bytes(&self) -> usize {
        self.event.bytes()
    }
}

impl Item for OwnedUserId {
    fn key(&self) -> (&str, &str) {
        (self.as_str(), "")
    }

    fn write(&self, out: &mut Vec<u8>) {
        out.value(self);
    }

    fn bytes(&self) -> usize {
        self.as_str().len() + 3
    }
}

/// Items sorted by key.
#[derive(Debug)]
pub struct List<T> {
    identity: u64,
    items: Vec<T>,
    /// Of all the items, so that weighing a response looks at none.
    bytes: usize,
    /// Each item's place, after a hash of its key, sorted. A search then looks at no other item.
    index: Few<(u32, u32)>,
    /// Empty for a short list. Every block but the first starts with a comma.
    blocks: Vec<Arc<Block>>,
}

impl<T: Item> List<T> {
    /// Keeps the last item for each key.
    pub fn new(mut items: Vec<T>) -> Arc<Self> {
        static MADE: AtomicU64 = AtomicU64::new(0);
        let kept = sort_keeping_last(&mut items);
        items.truncate(kept);
        let render = |(index, chunk): (usize, &[T])| {
            let mut text = Vec::new();
            for item in chunk {
                if index > 0 || !text.is_empty() {
                    text.push(b',');
                }
                item.write(&mut text);
            }
            let block = Block::shared(text.into_boxed_slice().into());
            // Now, while this is off the async threads.
            block.deflated();
            block
        };
        let blocks = match items.len() {
            LONG_LIST.. => items.chunks(ITEMS_PER_BLOCK).enumerate().map(render).collect(),
            _ => Vec::new(),
        };
        let mut index: Few<_> = items.iter().map(|item| hash(item.key())).zip(0..).collect();
        index.sort_unstable();
        let (identity, bytes) = (MADE.fetch_add(1, Ordering::Relaxed), bytes_of(&items));
        Arc::new(Self { identity, items, bytes, index, blocks })
    }

    /// Names this list among all in the process, for caching what follows from it.
    pub fn identity(&self) -> u64 {
        self.identity
    }

    pub fn items(&self) -> &[T] {
        &self.items
    }

    pub fn get(&self, key: (&str, &str)) -> Option<&T> {
        self.place_of(key).map(|place| &self.items[place])
    }

    fn place_of(&self, key: (&str, &str)) -> Option<usize> {
        let wanted = hash(key);
        let from = &self.index[self.index.partition_point(|(hash, _)| *hash < wanted)..];
        let alike = from.iter().take_while(|(hash, _)| *hash == wanted);
        alike.map(|(_, place)| *place as usize).find(|place| self.items[*place].key() == key)
    }
}

/// Seeded at random, because other servers choose state keys.
fn hash((kind, key): (&str, &str)) -> u32 {
    static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(()));
    xxh3_64_with_seed(key.as_bytes(), xxh3_64_with_seed(kind.as_bytes(), *SEED)) as u32
}

fn bytes_of(items: &[impl Item]) -> usize {
    items.iter().map(Item::bytes).sum()
}

fn places_of(block: usize) -> Range<usize> {
    block * ITEMS_PER_BLOCK..(block + 1) * ITEMS_PER_BLOCK
}

fn find<T: Item>(items: &[T], key: (&str, &str)) -> Option<usize> {
    items.binary_search_by(|item| item.key().cmp(&key)).ok()
}

/// Returns how many items at the front are to be kept.
fn sort_keeping_last<T: Item>(items: &mut [T]) -> usize {
    items.sort_by(|a, b| a.key().cmp(&b.key()));
    let mut kept = 0;
    for place in 0..items.len() {
        if items.get(place + 1).is_none_or(|next| next.key() != items[place].key()) {
            items.swap(kept, place);
            kept += 1;
        }
    }
    kept
}

/// One response's list: a shared one, less some items and plus others.
#[derive(Debug)]
pub struct Merged<T> {
    shared: Option<Arc<List<T>>>,
    /// Places in `shared`.
    left_out: BTreeSet<usize>,
    /// Sorted, and with no key that `shared` still supplies.
    added: Few<T>,
}

impl<T> Default for Merged<T> {
    fn default() -> Self {
        Self { shared: None, left_out: BTreeSet::new(), added: Few::new() }
    }
}

impl<T: Item> Merged<T> {
    pub fn len(&self) -> usize {
        self.shared_items().len() - self.left_out.len() + self.added.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        let shared = self.shared_items().iter().enumerate();
        let kept = shared.filter(|(index, _)| !self.left_out.contains(index));
        kept.map(|(_, item)| item).chain(&self.added)
    }

    pub fn get(&self, key: (&str, &str)) -> Option<&T> {
        let shared = self.shared_place(key).filter(|index| !self.left_out.contains(index));
        match shared {
            Some(index) => Some(&self.shared_items()[index]),
            None => find(&self.added, key).map(|index| &self.added[index]),
        }
    }

    /// Takes in `newer`, whose items replace those with the same keys.
    pub(crate) fn overlay(&mut self, newer: impl Into<Self>) {
        let mut newer = newer.into();
        if newer.shared_items().len() > self.shared_items().len() {
            let older = self.iter().filter(|item| newer.get(item.key()).is_none());
            let older: Vec<_> = older.cloned().collect();
            newer.extend(older);
            *self = newer;
        } else if !newer.is_empty() {
            self.extend(newer.iter().cloned());
        }
    }

    /// Takes in `items`, which replace those with the same keys.
    pub(crate) fn extend(&mut self, items: impl IntoIterator<Item = T>) {
        let sorted = self.added.len();
        for item in items {
            self.left_out.extend(self.shared_place(item.key()));
            self.added.push(item);
        }
        // Folding a flood of commits, each with one delta, must not sort the rest again for each.
        if let [item] = &self.added[sorted..] {
            match self.added[..sorted].binary_search_by(|known| known.key().cmp(&item.key())) {
                Ok(place) => drop(self.added.swap_remove(place)),
                Err(place) => self.added[place..].rotate_right(1),
            }
            return;
        }
        let kept = sort_keeping_last(&mut self.added);
        self.added.truncate(kept);
    }

    pub(crate) fn remove(&mut self, key: (&str, &str)) {
        self.left_out.extend(self.shared_place(key));
        if let Some(index) = find(&self.added, key) {
            self.added.remove(index);
        }
    }

    /// Removes every key of `other`, at a cost that follows the shorter of the two.
    pub(crate) fn subtract(&mut self, other: &Self) {
        if self.len() <= other.len() {
            return self.retain(|item| other.get(item.key()).is_none());
        }
        other.iter().for_each(|item| self.remove(item.key()));
    }

    /// Asks about the items in the order of [`Self::iter`].
    pub(crate) fn retain(&mut self, mut keep: impl FnMut(&T) -> bool) {
        for (place, item) in self.shared.iter().flat_map(|list| list.items.iter().enumerate()) {
            if !self.left_out.contains(&place) && !keep(item) {
                self.left_out.insert(place);
            }
        }
        self.added.retain(|item| keep(item));
    }

    /// At most how much a response must render for itself.
    pub(crate) fn unshared_bytes(&self, splices: bool) -> usize {
        let shared = match &self.shared {
            Some(list) if splices && !list.blocks.is_empty() => {
                let chunks = list.items.chunks(ITEMS_PER_BLOCK).enumerate();
                let broken = chunks.filter(|(number, _)| !self.is_whole(*number));
                broken.map(|(_, chunk)| bytes_of(chunk)).sum()
            }
            Some(list) if self.left_out.is_empty() => list.bytes,
            _ => return self.iter().map(Item::bytes).sum(),
        };
        shared + bytes_of(&self.added)
    }

    fn is_whole(&self, block: usize) -> bool {
        self.left_out.range(places_of(block)).next().is_none()
    }

    /// Writes the array, splicing each block that is whole and giving other items to `write`.
    pub(crate) fn write(&self, out: &mut Writer, write: impl Fn(&mut Writer, &T)) {
        out.array(|out| {
            let blocks = self.shared.as_ref().map_or(&[][..], |list| &list.blocks);
            for (number, chunk) in self.shared_items().chunks(ITEMS_PER_BLOCK).enumerate() {
                let (places, whole) = (places_of(number), self.is_whole(number));
                out.break_if_long();
                match blocks.get(number) {
                    Some(block) if whole && out.is_at_start() == (number == 0) => out.splice(block),
                    _ => (places.zip(chunk))
                        .filter(|(place, _)| !self.left_out.contains(place))
                        .for_each(|(_, item)| write(out.element(), item)),
                }
            }
            self.added.iter().for_each(|item| write(out.element(), item));
        });
    }

    fn shared_place(&self, key: (&str, &str)) -> Option<usize> {
        self.shared.as_ref()?.place_of(key)
    }

    fn shared_items(&self) -> &[T] {
        self.shared.as_ref().map_or(&[], |list| &list.items)
    }
}

impl<T> From<Arc<List<T>>> for Merged<T> {
    fn from(list: Arc<List<T>>) -> Self {
        Self { shared: Some(list), ..Self::default() }
    }
}
