//! Lists that many responses share, and what is worked out from them once for all.
//!
//! A commit may change 20,000 keys for 10,000 devices, and so may 400 commits. A list is rendered and
//! deflated in blocks. Readers who leave out the same items of a block, or filter it alike, share
//! that too.

use std::{
    hash::{BuildHasher, Hash, RandomState},
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;
use ruma::OwnedUserId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Few, Shown, body::Block, json::JsonText, sliding::Dialect};

/// The items of a block that are left out, one bit for each.
pub(crate) type Mask = u128;

pub const ITEMS_PER_BLOCK: usize = Mask::BITS as usize;
/// Making a list of this many items takes long enough to belong off the async threads.
pub const LONG_LIST: usize = 4 * ITEMS_PER_BLOCK;
/// Of each list's siftings, and of the sets of fields that it is rendered with.
const MOST_KEPT: usize = 4;
/// With whole events too, in either format or with stubs.
const MOST_FORMS: usize = MOST_KEPT + 3;

pub type StateList = List<Arc<Shown>>;
pub type UserList = List<OwnedUserId>;

pub trait Item: Clone {
    /// A list holds at most one item for each key.
    fn key(&self) -> (&str, &str);
    fn write(&self, out: &mut Vec<u8>);
    /// Roughly, when written.
    fn bytes(&self) -> usize;
    fn is_deleted(&self) -> bool {
        false
    }
    /// Whether it is a user id that some clients [may not be told](crate::may_be_named).
    fn is_odd(&self) -> bool {
        false
    }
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

    fn is_deleted(&self) -> bool {
        self.is_tombstone()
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

    fn is_odd(&self) -> bool {
        self.validate_historical().is_err()
    }
}

/// Names a way to render or sift items. It is keyed, so that no client can pass its own for another's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Style(u64);

impl Style {
    pub const PLAIN: Self = Self(0);
    /// The same, but for a stub in the place of each tombstone.
    pub const STUBS: Self = Self(1);

    pub fn of(description: impl Hash) -> Self {
        static KEYS: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        Self(KEYS.hash_one(description))
    }
}

/// How a reader asks for items to be rendered, and the same with all their fields.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Styles {
    pub asked: Style,
    pub whole: Style,
}

impl Styles {
    pub fn of_sliding(dialect: Dialect) -> Self {
        let style = if dialect.is_stable() { Style::STUBS } else { Style::PLAIN };
        Self { asked: style, whole: style }
    }
}

/// How a block is rendered.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Form {
    pub left_out: Mask,
    pub style: Style,
    /// Otherwise it starts with a comma.
    pub is_first: bool,
}

/// The few values that were last asked for, oldest first.
#[derive(Debug)]
struct Kept<K, V, const MOST: usize>(Mutex<Vec<(K, V)>>);

impl<K: PartialEq, V: Clone, const MOST: usize> Kept<K, V, MOST> {
    fn new() -> Self {
        Self(Mutex::default())
    }

    fn find(&self, is_wanted: impl Fn(&K) -> bool) -> Option<V> {
        self.0.lock().iter().find(|(key, _)| is_wanted(key)).map(|(_, value)| value.clone())
    }

    fn get_or_make(&self, wanted: K, make: impl FnOnce() -> V) -> V {
        let mut kept = self.0.lock();
        let value = match kept.iter().position(|(key, _)| *key == wanted) {
            Some(place) => kept.remove(place).1,
            None => make(),
        };
        if kept.len() == MOST {
            kept.remove(0);
        }
        kept.push((wanted, value.clone()));
        value
    }
}

/// Items sorted by key.
#[derive(Debug)]
pub struct List<T> {
    identity: u64,
    items: Vec<T>,
    /// Of all the items, so that weighing a response looks at none.
    bytes: usize,
    has_deleted: bool,
    /// The places of the odd items.
    odd: Box<[usize]>,
    /// Each item's place, after a hash of its key, sorted. A search then looks at no other item.
    index: Few<(u32, u32)>,
    /// Empty unless the list is shared.
    blocks: Box<[Kept<Form, Arc<Block>, MOST_FORMS>]>,
    /// The sets of fields that long responses have rendered it with.
    projections: Mutex<Vec<Style>>,
    /// What each filter leaves out.
    sifted: Kept<Style, Arc<[Mask]>, MOST_KEPT>,
}

impl<T: Item> List<T> {
    /// Keeps the last item for each key. Its blocks are shared if it is long.
    pub fn new(items: Vec<T>) -> Arc<Self> {
        Self::sharing_from(LONG_LIST, items)
    }

    /// What some commits changed. A response may need hundreds of these, so short ones are shared too.
    pub(crate) fn of_changes(items: Vec<T>) -> Arc<Self> {
        Self::sharing_from(2, items)
    }

    /// For one response.
    pub(crate) fn unshared(items: Vec<T>) -> Arc<Self> {
        Self::sharing_from(usize::MAX, items)
    }

    fn sharing_from(fewest: usize, mut items: Vec<T>) -> Arc<Self> {
        static MADE: AtomicU64 = AtomicU64::new(0);
        let kept = sort_keeping_last(&mut items);
        items.truncate(kept);
        let count = if kept < fewest { 0 } else { kept.div_ceil(ITEMS_PER_BLOCK) };
        let blocks = std::iter::repeat_with(Kept::new).take(count).collect();
        let mut index: Few<_> = items.iter().map(|item| hash(item.key())).zip(0..).collect();
        index.sort_unstable();
        let (identity, bytes) =
            (MADE.fetch_add(1, Ordering::Relaxed), items.iter().map(Item::bytes).sum());
        let (projections, sifted) = (Mutex::default(), Kept::new());
        let has_deleted = items.iter().any(Item::is_deleted);
        let odd = (0..kept).filter(|place| items[*place].is_odd()).collect();
        let list =
            Self { identity, items, bytes, has_deleted, odd, index, blocks, projections, sifted };
        for number in (0..count).filter(|_| kept >= LONG_LIST) {
            // Now, while this is off the async threads.
            let form = Form { left_out: 0, style: Style::PLAIN, is_first: number == 0 };
            list.rendered(number, form, |out, item| item.write(out)).deflated();
        }
        Arc::new(list)
    }

    /// Names this list among all in the process, for caching what follows from it.
    pub fn identity(&self) -> u64 {
        self.identity
    }

    pub fn items(&self) -> &[T] {
        &self.items
    }

    pub(crate) fn odd_items(&self) -> impl Iterator<Item = (usize, &T)> {
        self.odd.iter().map(|place| (*place, &self.items[*place]))
    }

    pub fn get(&self, key: (&str, &str)) -> Option<&T> {
        self.place_of(hash(key), || key).map(|place| &self.items[place])
    }

    /// The places of the keys that `other` has too, at a cost that follows its length.
    pub fn places_of<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = usize> {
        other.hashes().filter_map(|(hash, place)| self.place_of(hash, || other.items[place].key()))
    }

    /// `wanted` is the key's hash. The key itself is seldom needed.
    pub(crate) fn place_of<'k>(
        &self,
        wanted: u32,
        key: impl Fn() -> (&'k str, &'k str),
    ) -> Option<usize> {
        let from = &self.index[self.index.partition_point(|(hash, _)| *hash < wanted)..];
        let alike = from.iter().take_while(|(hash, _)| *hash == wanted);
        alike.map(|(_, place)| *place as usize).find(|place| self.items[*place].key() == key())
    }

    /// Each key's hash, with its place.
    pub(crate) fn hashes(&self) -> impl Iterator<Item = (u32, usize)> {
        self.index.iter().map(|(hash, place)| (*hash, *place as usize))
    }

    pub(crate) fn bytes_per_item(&self) -> usize {
        self.bytes.div_ceil(self.items.len().max(1))
    }

    pub(crate) fn has_deleted(&self) -> bool {
        self.has_deleted
    }

    pub(crate) fn is_shared(&self) -> bool {
        !self.blocks.is_empty()
    }

    pub(crate) fn part(&self, block: usize, left_out: Mask) -> Part<'_, T> {
        let all = self.items.chunks(ITEMS_PER_BLOCK).nth(block).unwrap_or_default();
        Part { all, left_out }
    }

    /// The first few sets of fields are obeyed. Readers who ask for any other share one rendering with
    /// all fields, as the spec allows, so that no mix of filters has each render the list anew.
    pub(crate) fn grant(&self, Styles { asked, whole }: Styles) -> Style {
        if asked == whole || !self.is_shared() {
            return asked;
        }
        let mut granted = self.projections.lock();
        if !granted.contains(&asked) {
            if granted.len() == MOST_KEPT {
                return whole;
            }
            granted.push(asked);
        }
        asked
    }

    pub(crate) fn has_rendered(&self, block: usize, left_out: Mask, style: Style) -> bool {
        let is_alike = |form: &Form| form.left_out == left_out && form.style == style;
        self.blocks.get(block).is_some_and(|forms| forms.find(is_alike).is_some())
    }

    /// The list must be shared.
    pub(crate) fn rendered(
        &self,
        block: usize,
        form: Form,
        write: impl Fn(&mut Vec<u8>, &T),
    ) -> Arc<Block> {
        self.blocks[block].get_or_make(form, || {
            let mut text = Vec::new();
            for item in self.part(block, form.left_out).items() {
                if !form.is_first || !text.is_empty() {
                    text.push(b',');
                }
                write(&mut text, item);
            }
            Block::shared(text.into_boxed_slice().into())
        })
    }

    /// What the filter that `style` names leaves out, if that is known.
    pub(crate) fn sifted(&self, style: Style) -> Option<Arc<[Mask]>> {
        self.sifted.find(|known| *known == style)
    }

    /// The same, from whether it lets each item through. Those are looked at only if it is unknown.
    pub(crate) fn sift(&self, style: Style, verdicts: impl Iterator<Item = bool>) -> Arc<[Mask]> {
        let sift = || {
            let mut masks = vec![0; self.items.len().div_ceil(ITEMS_PER_BLOCK)];
            for (place, _) in verdicts.enumerate().filter(|(_, is_kept)| !is_kept) {
                masks[place / ITEMS_PER_BLOCK] |= 1 << (place % ITEMS_PER_BLOCK);
            }
            masks.into()
        };
        if self.is_shared() { self.sifted.get_or_make(style, sift) } else { sift() }
    }
}

/// What a response has of one block.
pub(crate) struct Part<'a, T> {
    all: &'a [T],
    pub left_out: Mask,
}

impl<'a, T> Part<'a, T> {
    pub fn len(&self) -> u32 {
        self.all.len() as u32 - self.left_out.count_ones()
    }

    pub fn items(self) -> impl Iterator<Item = &'a T> {
        let kept =
            self.all.iter().enumerate().filter(move |(bit, _)| self.left_out >> bit & 1 == 0);
        kept.map(|(_, item)| item)
    }
}

/// Seeded at random, because other servers choose state keys.
pub(crate) fn hash((kind, key): (&str, &str)) -> u32 {
    static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(()));
    xxh3_64_with_seed(key.as_bytes(), xxh3_64_with_seed(kind.as_bytes(), *SEED)) as u32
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
