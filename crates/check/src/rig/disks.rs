//! What can happen to a node's data directory.

use std::{
    fs, io,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use walkdir::WalkDir;

const FILLER: &str = "filler";

/// A file system in memory that is small enough to fill. It needs root.
pub struct SmallDisk(PathBuf);

impl SmallDisk {
    /// `data` becomes a link to a folder on it.
    pub fn mount(at: PathBuf, data: &Path) -> Result<Self> {
        fs::create_dir(&at)?;
        let mount =
            Command::new("mount").args(["-ttmpfs", "-osize=256m", "tmpfs"]).arg(&at).status();
        ensure!(mount?.success(), "cannot mount {}", at.display());
        let disk = Self(at);
        fs::create_dir(disk.0.join("data"))?;
        symlink(disk.0.join("data"), data)?;
        Ok(disk)
    }

    pub fn free(&self) {
        // Most have no filler.
        fs::remove_file(self.0.join(FILLER)).unwrap_or(());
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        drop(Command::new("umount").arg("--lazy").arg(&self.0).status());
    }
}

pub fn fill(small_disk: &Path) -> Result<()> {
    match io::copy(&mut io::repeat(1), &mut fs::File::create(small_disk.join(FILLER))?) {
        Err(error) if error.kind() != io::ErrorKind::StorageFull => Err(error.into()),
        _ => Ok(()),
    }
}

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
