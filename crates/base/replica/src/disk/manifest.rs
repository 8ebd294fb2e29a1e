//! Checks a tree's files against the checksums that `lsm-tree` stores and never compares.
//!
//! `current` names the manifest and holds its hash, and the manifest does the same for each table
//! and blob file. The library believes the manifest, and deletes every file that it does not list,
//! so this runs before a tree is opened. It follows the format of the pinned version.

use std::{
    fs::{self, File},
    io::{self, BufReader},
    path::{Path, PathBuf},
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

pub const POINTER: &str = "current";

/// Wrong or missing bytes give `InvalidData`, with the file's name.
pub fn check(tree: &Path, scrutiny: Scrutiny) -> io::Result<()> {
    let read = |path: PathBuf| fs::read(&path).map_err(|error| naming(&path, error));
    let pointer = read(tree.join(POINTER))?;
    let manifest = read(tree.join(name(tree, &pointer)?))?;
    let folders = ["tables", "blobs"].map(|folder| tree.join(folder));
    if let Some(file) = folders.iter().find(|path| path.is_file()) {
        return Err(wrong(file, "is no folder"));
    }
    for (name, hash) in listed(tree, &pointer, &manifest)? {
        let path = tree.join(name);
        File::open(&path).map_err(|error| naming(&path, error))?;
        if scrutiny == Scrutiny::EveryByte {
            check_file(&path, hash)?;
        }
    }
    Ok(())
}

pub fn check_file(path: &Path, hash: u128) -> io::Result<()> {
    let mut hasher = ChecksummedWriter::new(io::sink());
    io::copy(&mut BufReader::with_capacity(1 << 20, File::open(path)?), &mut hasher)?;
    let is_whole = hasher.checksum().into_u128() == hash;
    is_whole.then_some(()).ok_or_else(|| wrong(path, "fails its checksum"))
}

/// The number and the hash of the manifest.
fn parse(tree: &Path, mut pointer: &[u8]) -> io::Result<(u64, u128)> {
    let parsed = take(&mut pointer).zip(take(&mut pointer));
    let (number, hash) = parsed.ok_or_else(|| wrong(&tree.join(POINTER), "is cut short"))?;
    Ok((u64::from_le_bytes(number), u128::from_le_bytes(hash)))
}

/// Of the manifest's file.
pub fn name(tree: &Path, pointer: &[u8]) -> io::Result<String> {
    Ok(format!("v{}", parse(tree, pointer)?.0))
}

/// Each file's name and hash, if `manifest` is the one that `pointer` means.
pub fn listed(tree: &Path, pointer: &[u8], manifest: &[u8]) -> io::Result<Vec<(String, u128)>> {
    let path = tree.join(name(tree, pointer)?);
    if xxh3_128(manifest) != parse(tree, pointer)?.1 {
        return Err(wrong(&path, "fails its checksum"));
    }
    files(manifest).ok_or_else(|| wrong(&path, "is no manifest"))
}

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
    match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::NotADirectory => wrong(path, "is missing"),
        io::ErrorKind::IsADirectory => wrong(path, "is a folder"),
        kind => io::Error::new(kind, format!("{}: {error}", path.display())),
    }
}

pub fn wrong(path: &Path, fault: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{} {fault}", path.display()))
}
