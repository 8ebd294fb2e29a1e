//! Checks a tree's files against the checksums that `lsm-tree` stores and never compares.
//!
//! `current` names the manifest and holds its hash, and the manifest does the same for each table
//! and blob file. The library believes the manifest, and deletes every file that it does not list,
//! so this runs before a tree is opened. It follows the format of the pinned version.

use std::{
    fs::{self, File},
    io::{self, BufReader},
    path::Path,
};

use lsm_tree::checksum::ChecksummedWriter;
use xxhash_rust::xxh3::xxh3_128;

use super::journal::take;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scrutiny {
    /// The manifest is whole, and its files exist. A block is checked when it is read.
    Manifest,
    EveryByte,
}

/// Wrong or missing bytes give `InvalidData`, with the file's name.
pub fn check(tree: &Path, scrutiny: Scrutiny) -> io::Result<()> {
    let current = tree.join("current");
    let pointer = fs::read(&current).map_err(|error| naming(&current, error))?;
    let rest = &mut &pointer[..];
    let (number, hash) =
        take(rest).zip(take(rest)).ok_or_else(|| wrong(&current, "is cut short"))?;

    let path = tree.join(format!("v{}", u64::from_le_bytes(number)));
    let manifest = fs::read(&path).map_err(|error| naming(&path, error))?;
    if xxh3_128(&manifest) != u128::from_le_bytes(hash) {
        return Err(wrong(&path, "fails its checksum"));
    }
    for (name, hash) in files(&manifest).ok_or_else(|| wrong(&path, "is no manifest"))? {
        let path = tree.join(name);
        let file = File::open(&path).map_err(|error| naming(&path, error))?;
        if scrutiny == Scrutiny::EveryByte {
            let mut hasher = ChecksummedWriter::new(io::sink());
            io::copy(&mut BufReader::with_capacity(1 << 20, file), &mut hasher)?;
            if hasher.checksum().into_u128() != hash {
                return Err(wrong(&path, "fails its checksum"));
            }
        }
    }
    Ok(())
}

/// Each file that `manifest` lists, and its hash.
fn files(manifest: &[u8]) -> Option<Vec<(String, u128)>> {
    let archive = sfa::Reader::from_reader(&mut io::Cursor::new(manifest)).ok()?;
    let section = |name: &[u8]| manifest.get(archive.toc().section(name)?.pos() as usize..);
    let mut files = Vec::new();
    let mut list = |folder: &str, rest: &mut &[u8], more_bytes: usize| {
        for _ in 0..u32::from_le_bytes(take(rest)?) {
            let (id, [_hash_type], hash) = (take(rest)?, take(rest)?, take(rest)?);
            files.push((format!("{folder}/{}", u64::from_le_bytes(id)), u128::from_le_bytes(hash)));
            rest.split_off(..more_bytes)?;
        }
        Some(())
    };
    let tables = &mut section(b"tables")?;
    for _level in 0..u8::from_le_bytes(take(tables)?) {
        for _run in 0..u8::from_le_bytes(take(tables)?) {
            list("tables", tables, size_of::<lsm_tree::SeqNo>())?;
        }
    }
    list("blobs", &mut section(b"blob_files")?, 0)?;
    Some(files)
}

pub fn naming(path: &Path, error: io::Error) -> io::Error {
    if error.kind() == io::ErrorKind::NotFound { wrong(path, "is missing") } else { error }
}

pub fn wrong(path: &Path, fault: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{} {fault}", path.display()))
}
