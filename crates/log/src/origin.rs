//! Tells a data folder from a copy of it.
//!
//! The file `origin` says when the filesystem created it, and the file `syncs` beside it. Copying
//! carries those words over, but makes new files. A running node makes the file anew every few seconds,
//! and `syncs` changes with each write, so a tool that skips or overwrites what it finds is noticed too.
//!
//! A snapshot of a whole filesystem keeps everything, and passes for the original.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

const FILE: &str = "origin";
const EMPTY: &str = "began empty\n";
const MARKED: &str = "a copy\n";

#[derive(Clone)]
pub struct Origin(PathBuf);

impl Origin {
    pub fn of(data_dir: &Path) -> Self {
        Self(data_dir.into())
    }

    /// A folder without the file is new, or was last used by a release that wrote none.
    pub fn is_copy(&self) -> bool {
        let file = self.0.join(FILE);
        match fs::read(&file) {
            Ok(noted) => noted != EMPTY.as_bytes() && noted != self.describe(&file).as_bytes(),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        }
    }

    /// From now on this folder is the original, and every earlier copy differs from it.
    pub fn renew(&self) -> io::Result<()> {
        self.write(|draft| self.describe(draft))
    }

    /// Such a folder is no copy, but has nothing of what the node had before.
    pub(crate) fn began_empty(&self) -> bool {
        fs::read(self.0.join(FILE)).is_ok_and(|noted| noted == EMPTY.as_bytes())
    }

    pub(crate) fn mark_as_empty(&self) -> io::Result<()> {
        self.write(|_| EMPTY.into())
    }

    pub fn mark_as_copy(&self) -> io::Result<()> {
        self.write(|_| MARKED.into())
    }

    fn write(&self, text: impl FnOnce(&Path) -> String) -> io::Result<()> {
        let draft = self.0.join(FILE).with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(text(&draft).as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, self.0.join(FILE))?;
        File::open(&self.0)?.sync_all()
    }

    fn describe(&self, file: &Path) -> String {
        format!("{} {}\n", birth(file), birth(&self.0.join("syncs")))
    }
}

/// Some filesystems number their inodes anew at each mount, so that number is the second choice.
fn birth(file: &Path) -> u128 {
    let Ok(metadata) = fs::metadata(file) else { return 0 };
    let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    created.filter(|time| !time.is_zero()).map_or(metadata.ino().into(), |time| time.as_nanos())
}
