//! Files that each hold one 32-byte secret.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::Path,
};

use anyhow::{Context, Result};
use base64::{Engine, engine::general_purpose::STANDARD};

pub fn read(path: &Path) -> Result<[u8; 32]> {
    parse(&super::read_text(path)?, path)
}

pub(super) fn decode(text: &str) -> Option<[u8; 32]> {
    STANDARD.decode(text.trim()).ok()?.try_into().ok()
}

pub(super) fn encode(secret: &[u8; 32]) -> String {
    STANDARD.encode(secret)
}

pub(super) fn parse(text: &str, path: &Path) -> Result<[u8; 32]> {
    decode(text).with_context(|| {
        format!(
            "{} must hold 32 bytes in base64, as from `openssl rand -base64 32`",
            path.display()
        )
    })
}

/// Blanks whatever has the form of a secret. A parser quotes the line that it fails on, and that
/// may be a key which was pasted into a file, or given in place of one.
pub fn hidden(message: &str) -> String {
    const ENCODED_BYTES: usize = 44;
    const BLANK: &str = "(a secret, which belongs in a file of its own)";
    let hide = |part: &str| match part.split_at_checked(part.len().saturating_sub(ENCODED_BYTES)) {
        Some((before, last)) if STANDARD.decode(last).is_ok_and(|bytes| bytes.len() == 32) => {
            format!("{before}{BLANK}")
        }
        _ => part.to_owned(),
    };
    // A bucket's secret has no fixed form, and is known by the key that it was written under.
    let hide_line = |line: &str| match line.split_once('=') {
        Some((key, _))
            if ["secret_key", "secret_access_key"]
                .iter()
                .any(|it| key.trim_end().ends_with(it)) =>
        {
            format!("{key}= {BLANK}\n")
        }
        _ => line.split_inclusive('=').map(hide).collect(),
    };
    message.split_inclusive('\n').map(hide_line).collect()
}

/// Leaves an existing secret alone: replacing it would orphan the data.
pub fn create_if_missing(path: &Path) -> Result<()> {
    if path.exists() {
        return Ok(());
    }
    write_private(path, &format!("{}\n", encode(&rand::random())))
}

/// Replaces the file atomically and durably. Only its owner can read it.
pub fn write_private(path: &Path, text: &str) -> Result<()> {
    write(path, text, |_| Ok(()))
}

/// The same, but every user may read it.
pub fn write_public(path: &Path, text: &str) -> Result<()> {
    write(path, text, |file| file.set_permissions(PermissionsExt::from_mode(0o644)))
}

/// The same, but the file keeps its owner and mode, so that its node can still read it.
pub fn replace(path: &Path, text: &str) -> Result<()> {
    write(&path.canonicalize()?, text, |file| {
        let old = path.metadata()?;
        fchown(file, Some(old.uid()), Some(old.gid()))?;
        file.set_permissions(old.permissions())
    })
}

fn write(path: &Path, text: &str, prepare: impl FnOnce(&File) -> io::Result<()>) -> Result<()> {
    let write = || {
        let folder = path.parent().unwrap_or(Path::new("."));
        fs::create_dir_all(folder)?;
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        prepare(file.as_file())?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
