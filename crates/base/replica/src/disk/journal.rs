//! Checks fjall's journals before it replays them.
//!
//! Left to itself, fjall silently drops whatever follows a byte that it cannot parse, even in an
//! older journal, and trusts each batch's sequence number, which its checksum leaves out. Either
//! can leave rows that no history produced. This follows the format of the pinned fjall version.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use xxhash_rust::xxh3::xxh3_64;

const START: u8 = 1;
const ITEM: u8 = 2;
const END: u8 = 3;
const TRAILER: [u8; 4] = *b"FJL\x03";

/// Says what is wrong, if anything. The newest journal may end in what a crash left of unsynced
/// writes: that is moved to `cut_off`, and [`super::SyncCount`] shows whether it was more.
pub fn find_damage(database: &Path, cut_off: &Path) -> io::Result<Option<String>> {
    let journals = list(database)?;
    let mut previous = None;
    for path in &journals {
        let journal = fs::read(path)?;
        let mut rest = &journal[..];
        while let Some((sequence, after)) = batch(rest) {
            if Some(sequence) <= previous {
                return Ok(Some(format!("{} is out of order", path.display())));
            }
            (previous, rest) = (Some(sequence), after);
        }
        let is_padding = |page: &[u8]| *page == [0; 4096][..page.len()];
        if rest.chunks(4096).all(is_padding) {
            continue;
        }
        if Some(path) != journals.last() {
            return Ok(Some(format!("{} is unreadable in the middle", path.display())));
        }
        let padding = rest.rchunks(4096).take_while(|page| is_padding(page)).count() * 4096;
        fs::write(cut_off, &rest[..rest.len() - padding])?;
        File::options().write(true).open(path)?.set_len((journal.len() - rest.len()) as u64)?;
    }
    Ok(None)
}

/// Oldest first.
fn list(database: &Path) -> io::Result<Vec<PathBuf>> {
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

/// The sequence number of the whole batch at the front of `bytes`, and what follows it.
fn batch(mut bytes: &[u8]) -> Option<(u64, &[u8])> {
    let rest = &mut bytes;
    expect(rest, [START])?;
    let count = u32::from_le_bytes(take(rest)?);
    let sequence = u64::from_le_bytes(take(rest)?);
    let items = *rest;
    for _ in 0..count {
        expect(rest, [ITEM])?;
        let _kind_compression_and_keyspace: [u8; 10] = take(rest)?;
        let key = u16::from_le_bytes(take(rest)?);
        let _uncompressed: [u8; 4] = take(rest)?;
        let value = u32::from_le_bytes(take(rest)?);
        *rest = rest.get(usize::from(key) + value as usize..)?;
    }
    let checksum = xxh3_64(&items[..items.len() - rest.len()]);
    expect(rest, [END])?;
    expect(rest, checksum.to_le_bytes())?;
    expect(rest, TRAILER)?;
    Some((sequence, bytes))
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let (taken, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*taken)
}

fn expect<const N: usize>(bytes: &mut &[u8], expected: [u8; N]) -> Option<()> {
    (take(bytes)? == expected).then_some(())
}
