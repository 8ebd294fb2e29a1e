//! A server's files: their size, and dropping them from the kernel's cache.
//!
//! The server deletes files as it merges them, so one that was listed may be gone.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::Result;

pub fn bytes_under(folder: &Path) -> io::Result<u64> {
    Ok(files(folder)?.into_iter().flat_map(fs::metadata).map(|file| file.len()).sum())
}

pub async fn evict_all(folder: PathBuf) -> Result<()> {
    let evicting = move || files(&folder)?.iter().flat_map(File::open).try_for_each(evict);
    Ok(tokio::task::spawn_blocking(evicting).await??)
}

#[cfg(target_os = "linux")]
fn evict(file: File) -> io::Result<()> {
    use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_DONTNEED, posix_fadvise};
    Ok(posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED)?)
}

#[cfg(not(target_os = "linux"))]
fn evict(_: File) -> io::Result<()> {
    Err(io::Error::other("this case needs Linux"))
}

fn files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        found.extend(if path.is_dir() { files(&path)? } else { vec![path] });
    }
    Ok(found)
}
