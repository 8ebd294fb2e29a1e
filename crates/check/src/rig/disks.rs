//! What can happen to a node's data directory while the node is not running.

use std::{fs, path::Path, process::Command};

use anyhow::{Context, Result, ensure};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use walkdir::WalkDir;

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    // The database reserves its journal as a sparse file, which `fs::copy` would fill in.
    let status = Command::new("cp").args(["-aT", "--sparse=always"]).args([from, to]).status()?;
    ensure!(status.success(), "cannot copy {}", from.display());
    Ok(())
}

pub fn replace(data: &Path, with: &Path) -> Result<()> {
    fs::remove_dir_all(data)?;
    Ok(fs::rename(with, data)?)
}

/// Flips a bit, zeroes a block or cuts off the end of one of the database's files. Every written
/// byte is as likely to be hit as any other. Returns what it did.
pub fn corrupt(data: &Path, seed: u64) -> Result<String> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut files = Vec::new();
    for entry in WalkDir::new(data.join("db")).sort_by_file_name() {
        let path = entry?.into_path();
        if path.is_file() {
            let bytes = fs::read(&path)?;
            files.push((path, bytes.iter().rposition(|&byte| byte != 0).map_or(0, |at| at + 1)));
        }
    }
    let (path, written) = files.choose_weighted(&mut rng, |file| file.1).context("no data")?;
    let (mut bytes, at) = (fs::read(path)?, rng.random_range(0..*written));
    let damage = match rng.random_range(0..3) {
        0 => {
            bytes[at] ^= 1 << rng.random_range(0..8);
            "a bit flipped"
        }
        1 => {
            bytes[at..*written.min(&(at + 4096))].fill(0);
            "a block zeroed"
        }
        _ => {
            bytes.truncate(at);
            "cut off"
        }
    };
    fs::write(path, bytes)?;
    Ok(format!("{} {damage} at {at} of {written}", path.strip_prefix(data)?.display()))
}
