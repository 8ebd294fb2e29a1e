//! Checks fjall's journals before it replays them.
//!
//! Left to itself, fjall silently drops whatever follows a byte that it cannot parse, even in an
//! older journal, trusts each batch's sequence number, which its checksum leaves out, and misses
//! the loss of a whole batch or journal. Each can leave rows that no history produced. This follows the format
//! of the pinned fjall version.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use xxhash_rust::xxh3::xxh3_64;

use super::{Kind, manifest::wrong};
use crate::types::decode;

const START: u8 = 1;
const ITEM: u8 = 2;
const END: u8 = 3;
const TRAILER: [u8; 4] = *b"FJL\x03";

struct Batch {
    sequence: u64,
    /// How many batches there have been, up to and including it. Before format 4, only in the one
    /// that ends a sync.
    count: Option<u64>,
}

/// Says how many batches follow the last count, which must run on from those that were `flushed`.
/// The newest journal may end in what a crash left of unsynced writes: that is moved to `cut_off`,
/// and [`super::SyncCount`] shows whether it was more.
pub fn check(database: &Path, flushed: Option<u64>, cut_off: &Path) -> io::Result<u64> {
    let journals = list(database)?;
    let (mut previous, mut counted, mut unsynced) = (None, None, 0);
    for path in &journals {
        let journal = fs::read(path)?;
        let mut rest = &journal[..];
        // The journal before this one may have been deleted, once its rows were flushed.
        counted = match path.ends_with("0.jnl") {
            true => Some(0),
            false => flushed.map(|flushed| flushed.max(counted.unwrap_or(0))),
        };
        while let Some((Batch { sequence, count }, after)) = batch(rest) {
            if Some(sequence) <= previous {
                return Err(wrong(path, "is out of order"));
            }
            (previous, rest, unsynced) = (Some(sequence), after, unsynced + 1);
            if let Some(count) = count {
                if counted.is_some_and(|counted| counted + unsynced < count) {
                    return Err(wrong(path, "has a batch whose predecessor is lost"));
                }
                (counted, unsynced) = (Some(count), 0);
            }
        }
        let is_padding = |page: &[u8]| *page == [0; 4096][..page.len()];
        if rest.chunks(4096).all(is_padding) {
            continue;
        }
        if Some(path) != journals.last() {
            return Err(wrong(path, "is unreadable in the middle"));
        }
        let padding = rest.rchunks(4096).take_while(|page| is_padding(page)).count() * 4096;
        fs::write(cut_off, &rest[..rest.len() - padding])?;
        File::options().write(true).open(path)?.set_len((journal.len() - rest.len()) as u64)?;
    }
    Ok(unsynced)
}

/// Oldest first.
pub fn list(database: &Path) -> io::Result<Vec<PathBuf>> {
    let mut journals = Vec::new();
    for file in fs::read_dir(database)? {
        let path = file?.path();
        let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".jnl"));
        if let Some(number) = name.and_then(|name| name.parse::<u64>().ok()) {
            journals.push((number, path));
        }
    }
    journals.sort();
    Ok(journals.into_iter().map(|(_, path)| path).collect())
}

/// The whole batch at the front of `bytes`, and what follows it.
fn batch(mut bytes: &[u8]) -> Option<(Batch, &[u8])> {
    let rest = &mut bytes;
    expect(rest, [START])?;
    let length = u32::from_le_bytes(take(rest)?);
    let sequence = u64::from_le_bytes(take(rest)?);
    let (items, mut count) = (*rest, None);
    for _ in 0..length {
        expect(rest, [ITEM])?;
        let _kind_compression_and_keyspace: [u8; 10] = take(rest)?;
        let key = u16::from_le_bytes(take(rest)?);
        let _uncompressed: [u8; 4] = take(rest)?;
        let value = u32::from_le_bytes(take(rest)?);
        let (key, value) = (rest.split_off(..key.into())?, rest.split_off(..value as usize)?);
        if key == [Kind::SyncCount as u8] {
            count = decode(value).ok();
        }
    }
    let checksum = xxh3_64(&items[..items.len() - rest.len()]);
    expect(rest, [END])?;
    expect(rest, checksum.to_le_bytes())?;
    expect(rest, TRAILER)?;
    Some((Batch { sequence, count }, bytes))
}

pub fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let (taken, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*taken)
}

fn expect<const N: usize>(bytes: &mut &[u8], expected: [u8; N]) -> Option<()> {
    (take(bytes)? == expected).then_some(())
}
