//! The rows that are looked up in a tree's files again and again.
//!
//! Nearly every command asks for a few rows that seldom change or do not exist, and each such read
//! passes the filter of every file. Most other rows are read only once, so a row is kept only when
//! its key comes a second time.
//!
//! A crowd of users asks for each room's rows a few times, but far apart. Such [shared](Repeats::get_shared) rows
//! are kept at once, in a larger cache that all of the process's trees use.

use std::{
    hash::BuildHasher,
    io,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use lsm_tree::Slice;
use parking_lot::Mutex;
use quick_cache::{Equivalent, Weighter, sync::Cache};
use rustc_hash::FxBuildHasher;

use super::forest::LARGE_VALUE_BYTES;
use crate::Caches;

const SLOTS: usize = 1024;
/// The shared rows take one part in so many of what the blocks may, which are thousands of bytes for each.
const SHARED_PART: u64 = 16;
/// Beside its key and value.
const BYTES_OF_A_ROW: u64 = 128;

/// By the number of a set of files, and the key. Those of files that are gone age out.
static SHARED: LazyLock<Cache<Filed, Option<Slice>, ByBytes>> = LazyLock::new(|| {
    let bytes = Caches::of_this_process().block_bytes / SHARED_PART;
    Cache::with_weighter((bytes / (2 * BYTES_OF_A_ROW)) as usize, bytes, ByBytes)
});

type Filed = (u64, Box<[u8]>);

#[derive(Clone)]
struct ByBytes;

impl Weighter<Filed, Option<Slice>> for ByBytes {
    fn weight(&self, (_, key): &Filed, value: &Option<Slice>) -> u64 {
        BYTES_OF_A_ROW + (key.len() + value.as_ref().map_or(0, |it| it.len())) as u64
    }
}

#[derive(Hash)]
struct Sought<'a>(u64, &'a [u8]);

impl Equivalent<Filed> for Sought<'_> {
    fn equivalent(&self, (files, key): &Filed) -> bool {
        self.0 == *files && *self.1 == **key
    }
}

/// For one set of files.
pub struct Repeats {
    number: u64,
    slots: Box<[Mutex<Slot>]>,
}

#[derive(Default)]
struct Slot {
    /// The hash of the last key that had to be read.
    missed: u64,
    /// A hash, its key and what the files hold for that.
    kept: Option<(u64, Slice, Option<Slice>)>,
}

impl Default for Repeats {
    fn default() -> Self {
        static MADE: AtomicU64 = AtomicU64::new(0);
        let slots = std::iter::repeat_with(Mutex::default).take(SLOTS).collect();
        Self { number: MADE.fetch_add(1, Relaxed), slots }
    }
}

impl Repeats {
    pub fn get(
        &self,
        key: &[u8],
        read: impl FnOnce() -> io::Result<Option<Slice>>,
    ) -> io::Result<Option<Slice>> {
        let hash = FxBuildHasher.hash_one(key);
        let slot = &self.slots[hash as usize % SLOTS];
        let is_repeat = match &mut *slot.lock() {
            Slot { kept: Some(kept), .. } if kept.0 == hash && *kept.1 == *key => {
                return Ok(kept.2.clone());
            }
            Slot { missed, .. } => std::mem::replace(missed, hash) == hash,
        };
        let value = read()?;
        if is_repeat && value.as_ref().is_none_or(|it| it.len() < LARGE_VALUE_BYTES as usize) {
            // A copy, since a value keeps its whole block in memory.
            slot.lock().kept = Some((hash, key.into(), value.as_deref().map(Slice::from)));
        }
        Ok(value)
    }

    pub fn get_shared(
        &self,
        key: &[u8],
        read: impl FnOnce() -> io::Result<Option<Slice>>,
    ) -> io::Result<Option<Slice>> {
        if let Some(value) = SHARED.get(&Sought(self.number, key)) {
            return Ok(value);
        }
        let value = read()?;
        SHARED.insert((self.number, key.into()), value.as_deref().map(Slice::from));
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_row_is_read_twice_at_most_however_many_others_pass_once() {
        let (repeats, reads) = (Repeats::default(), Cell::new(0));
        let get = |key: &[u8]| {
            let stored = (key != b"absent").then(|| Slice::from(key));
            let read = || Ok(stored.clone()).inspect(|_| reads.set(reads.get() + 1));
            assert_eq!(repeats.get(key, read).unwrap(), stored);
        };
        [&b"absent"[..], b"present"].repeat(2).into_iter().for_each(get);
        for other in 0..10_000_u32 {
            [&b"absent"[..], b"present", &other.to_be_bytes()].into_iter().for_each(get);
        }
        assert_eq!(reads.get(), 4 + 10_000);
    }

    #[test]
    fn a_shared_row_is_read_once_for_each_set_of_files() {
        let reads = Cell::new(0);
        for (files, value) in [Repeats::default(), Repeats::default()].iter().zip([b"old", b"new"])
        {
            for key in (0..3).flat_map(|_| 0..5000_u32) {
                let stored = (key % 2 == 0).then(|| Slice::from(&value[..]));
                let read = || Ok(stored.clone()).inspect(|_| reads.update(|it| it + 1));
                assert_eq!(files.get_shared(&key.to_be_bytes(), read).unwrap(), stored);
            }
        }
        assert_eq!(reads.get(), 2 * 5000);
    }
}
