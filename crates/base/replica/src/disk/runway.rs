//! Gives the journal its blocks ahead of its writes.
//!
//! fjall's journal is a sparse file, so each sync would also have to record the blocks that it
//! took. That is a third of a sync's time, and more where the file system has a journal of its own.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use nix::unistd::{Whence, lseek};

use super::journal;

const SYNCS_BETWEEN_CHECKS: u32 = 16;
const STRETCH_BYTES: u64 = 512 << 10;

pub struct Runway {
    database: PathBuf,
    syncs: u32,
}

impl Runway {
    pub fn new(database: PathBuf) -> Self {
        Self { database, syncs: 0 }
    }

    /// Only for the thread that writes the journal, just after a sync.
    pub fn keep_ahead(&mut self) {
        self.syncs = (self.syncs + 1) % SYNCS_BETWEEN_CHECKS;
        if self.syncs == 0
            && let Err(error) = extend(&self.database)
        {
            tracing::debug!(%error, "the journal will take its blocks as it goes");
        }
    }
}

fn extend(database: &Path) -> io::Result<()> {
    let Some(newest) = journal::list(database)?.pop() else { return Ok(()) };
    let file = File::options().read(true).write(true).open(newest)?;
    let end = lseek(&file, 0, Whence::SeekHole)? as u64;
    let bytes = STRETCH_BYTES.min(file.metadata()?.len().saturating_sub(end));
    let mut probe = [0; 512];
    file.read_exact_at(&mut probe, end.saturating_sub(STRETCH_BYTES))?;
    if bytes == 0 || probe == [0; 512] {
        return Ok(());
    }
    // Writing what is there changes nothing, even if the file system is wrong about its holes.
    let mut stretch = vec![0; bytes as usize];
    file.read_exact_at(&mut stretch, end)?;
    file.write_all_at(&stretch, end)
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::MetadataExt};

    use super::*;

    #[test]
    fn a_journal_keeps_its_bytes_and_gets_blocks_only_a_little_ahead() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("0.jnl");
        let (journal, length) = (File::create(&path).unwrap(), 6 * STRETCH_BYTES + 7);
        journal.set_len(length).unwrap();
        let taken = || journal.metadata().unwrap().blocks() * 512;
        let is_sparse = taken() == 0;
        let mut expected = vec![0; length as usize];
        for written in [5000, STRETCH_BYTES + 1, 3 * STRETCH_BYTES, length] {
            expected[..written as usize].fill(1);
            journal.write_all_at(&expected[..written as usize], 0).unwrap();
            (0..5).for_each(|_| extend(folder.path()).unwrap());
            let ahead = length.min(written + STRETCH_BYTES / 2)..written + 3 * STRETCH_BYTES;
            assert!(!is_sparse || ahead.contains(&taken()), "{} for {written}", taken());
            assert!(fs::read(&path).unwrap() == expected);
        }
    }
}
