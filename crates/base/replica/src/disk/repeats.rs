//! The rows that are looked up in a tree's files again and again.
//!
//! Nearly every command asks for a few rows that seldom change or do not exist, and each such read
//! passes the filter of every file. Most other rows are read only once, so a row is kept only when
//! its key comes a second time.

use std::{hash::BuildHasher, io};

use lsm_tree::Slice;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;

use super::forest::LARGE_VALUE_BYTES;

const SLOTS: usize = 1024;

/// For one set of files.
pub struct Repeats(Box<[Mutex<Slot>]>);

#[derive(Default)]
struct Slot {
    /// The hash of the last key that had to be read.
    missed: u64,
    /// A hash, its key and what the files hold for that.
    kept: Option<(u64, Slice, Option<Slice>)>,
}

impl Default for Repeats {
    fn default() -> Self {
        Self(std::iter::repeat_with(Mutex::default).take(SLOTS).collect())
    }
}

impl Repeats {
    pub fn get(
        &self,
        key: &[u8],
        read: impl FnOnce() -> io::Result<Option<Slice>>,
    ) -> io::Result<Option<Slice>> {
        let hash = FxBuildHasher.hash_one(key);
        let slot = &self.0[hash as usize % SLOTS];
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
}
