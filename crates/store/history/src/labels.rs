//! Sets of alert numbers: for each thing that a push rule can ask, the alerts of which it is true.
//!
//! A set is stored in chunks of [`NUMBERS_A_CHUNK`], of at most a bit for each number. So a member who
//! is a million events behind is counted from about a hundred rows for each label that their rules name.

use std::ops::RangeInclusive;

use halyard_model::{Alert, Traits, WatchId};
use halyard_partition::{Rows, Table, TableNo, Txn};
use itertools::Itertools;
use roaring::{RoaringBitmap, RoaringTreemap};
use ruma::{EventId, OwnedRoomId, RoomId, UserId};
use serde::{Deserialize, Serialize};

type Chunks = Table<(OwnedRoomId, String, u64), Chunk>;

/// By label and chunk. A reader leaves out the numbers after its horizon's tally.
const OF_ALERTS: Chunks = Table::new(TableNo::AlertLabels);
/// The same for [`Label::ReadBy`], which gains old numbers.
const OF_READERS: Chunks = Table::new(TableNo::RepliesRead).undoable();

const NUMBERS_A_CHUNK: u64 = 8192;
/// A chunk with more is stored as bits.
const MOST_LISTED: usize = 128;
/// Point reads pass over the files that lack the row, which a scan cannot.
const MOST_POINT_READS: u64 = 4;

pub type Numbers = RoaringTreemap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Label<'a> {
    /// A single one.
    Trait(Traits),
    SentBy(&'a UserId),
    Names(&'a UserId),
    HiddenFrom(&'a UserId),
    Meets(WatchId),
    /// In any thread.
    Reply,
    InThread(&'a EventId),
    /// A reply that the member has read by a mark for its own thread.
    ReadBy(&'a UserId),
}

impl<'a> Label<'a> {
    /// All but [`Self::InThread`] and [`Self::ReadBy`].
    pub fn all_of(alert: &'a Alert) -> impl Iterator<Item = Self> {
        (alert.traits.each().map(Self::Trait))
            .chain([Self::SentBy(&alert.sender)])
            .chain(alert.named.iter().map(|user| Self::Names(user)))
            .chain(alert.hidden_from.iter().map(|user| Self::HiddenFrom(user)))
            .chain(alert.watches.iter().copied().map(Self::Meets))
            .chain(alert.thread.as_ref().map(|_| Self::Reply))
    }

    /// Whether it is among [`Self::all_of`].
    pub fn is_of(self, alert: &Alert) -> bool {
        match self {
            Self::Trait(one) => alert.traits.has(one),
            Self::SentBy(user) => alert.sender == user,
            Self::Names(user) => alert.named.contains(user),
            Self::HiddenFrom(user) => alert.hidden_from.contains(user),
            Self::Meets(watch) => alert.watches.contains(&watch),
            Self::Reply => alert.thread.is_some(),
            Self::InThread(_) | Self::ReadBy(_) => false,
        }
    }

    /// Its table, and its name there.
    fn stored(self) -> (Chunks, String) {
        let name = match self {
            Self::Trait(Traits(bit)) => format!("t{bit}"),
            Self::SentBy(user) => format!("s{user}"),
            Self::Names(user) => format!("n{user}"),
            Self::HiddenFrom(user) => format!("h{user}"),
            Self::Meets(WatchId(id)) => format!("w{id:x}"),
            Self::Reply => "r".to_owned(),
            Self::InThread(root) => root.to_string(),
            Self::ReadBy(user) => return (OF_READERS, user.to_string()),
        };
        (OF_ALERTS, name)
    }

    pub fn read(self, rows: &Rows, room: &RoomId, range: &RangeInclusive<u64>) -> Numbers {
        if range.is_empty() {
            return Numbers::new();
        }
        let ((table, name), mut numbers) = (self.stored(), Numbers::new());
        let (first, last) = (range.start() / NUMBERS_A_CHUNK, range.end() / NUMBERS_A_CHUNK);
        if last - first < MOST_POINT_READS {
            let chunk = |nth| Some(table.get(rows, (room, &name, nth))?.numbers(nth));
            (first..=last).filter_map(chunk).for_each(|more| numbers |= more);
        } else {
            let chunks = table.range(rows, (room, &name, first)..=(room, &name, last));
            chunks.for_each(|row| numbers |= row.value.numbers(row.key.2));
        }
        numbers.remove_range(..*range.start());
        numbers.remove_range(range.end() + 1..);
        numbers
    }

    /// `newest` is at least the room's last number.
    pub fn first(self, rows: &Rows, room: &RoomId, newest: u64) -> Option<u64> {
        if newest / NUMBERS_A_CHUNK < MOST_POINT_READS {
            return self.read(rows, room, &(0..=newest)).min();
        }
        let (table, name) = self.stored();
        table.scan(rows, (room, &name)).find_map(|row| row.value.numbers(row.key.2).min())
    }

    /// Gives the label to `numbers`, which are in order, or takes it from them.
    pub fn set(
        self,
        txn: &mut Txn,
        room: &RoomId,
        numbers: impl IntoIterator<Item = u64>,
        has: bool,
    ) {
        let (table, name) = self.stored();
        for (nth, numbers) in &numbers.into_iter().chunk_by(|number| number / NUMBERS_A_CHUNK) {
            let mut chunk = table.get(txn, (room, &name, nth)).unwrap_or(Chunk::Listed(Vec::new()));
            numbers.for_each(|number| chunk.set((number % NUMBERS_A_CHUNK) as u16, has));
            table.put(txn, (room, &name, nth), &chunk);
        }
    }
}

/// Offsets from the chunk's first number.
#[derive(Serialize, Deserialize)]
enum Chunk {
    /// In order.
    Listed(Vec<u16>),
    /// The lowest bit of a byte comes first.
    Bits(Vec<u8>),
}

impl Chunk {
    fn set(&mut self, offset: u16, has: bool) {
        match self {
            Self::Listed(offsets) if offsets.len() == MOST_LISTED => {
                let offsets = std::mem::take(offsets);
                *self = Self::Bits(Vec::new());
                offsets.into_iter().for_each(|listed| self.set(listed, true));
                self.set(offset, has);
            }
            Self::Listed(offsets) => match (offsets.binary_search(&offset), has) {
                (Err(place), true) => offsets.insert(place, offset),
                (Ok(place), false) => _ = offsets.remove(place),
                _ => {}
            },
            Self::Bits(bytes) => {
                let (byte, bit) = (usize::from(offset / 8), 1 << (offset % 8));
                bytes.resize(bytes.len().max(byte + 1), 0);
                bytes[byte] = if has { bytes[byte] | bit } else { bytes[byte] & !bit };
            }
        }
    }

    fn numbers(&self, nth: u64) -> Numbers {
        let first = nth * NUMBERS_A_CHUNK;
        let (high, low) = ((first >> u32::BITS) as u32, first as u32);
        let numbers = match self {
            Self::Listed(offsets) => {
                offsets.iter().map(|offset| low + u32::from(*offset)).collect()
            }
            Self::Bits(bytes) => RoaringBitmap::from_lsb0_bytes(low, bytes),
        };
        Numbers::from_bitmaps((!numbers.is_empty()).then_some((high, numbers)))
    }
}
