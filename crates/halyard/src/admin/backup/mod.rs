//! A backup: each partition's rows, and a manifest with the log's state at the same position.
//!
//! The manifest is written last, so a folder without one is not a backup.

mod amending;
mod choice;
mod condition;
mod create;
mod purpose;
mod restore;
mod source;
mod take_over;

use std::{
    fmt,
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use halyard_archive::{Objects, standing::Seat};
use halyard_model::{Epoch, Era, Format, Frontier, PartitionId, WithoutReigns};
use halyard_replica::{FORMAT_VERSION, Generation, OLDEST_FORMAT_VERSION};
use ruma::OwnedServerName;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

pub use self::{
    choice::Choice,
    condition::archive_problems,
    create::create,
    purpose::Purpose,
    restore::{Source, end_restore, restore},
    source::serve,
    take_over::take_over,
};
use crate::config::{Config, secrets};

const MANIFEST_FILE: &str = "manifest.json";

#[derive(Serialize, Deserialize)]
struct Manifest<T> {
    /// The cluster's format, because rows are copied as they are.
    version: u32,
    /// Of the contents, as compact JSON. All hashes here are BLAKE3.
    hash: String,
    contents: T,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    server_name: OwnedServerName,
    /// The fingerprint of the cluster's secret, which is not itself in the backup.
    cluster: String,
    #[serde(with = "WithoutReigns")]
    frontier: Frontier,
    /// Of each partition's file.
    hashes: Vec<String>,
    /// The latest of any group. Earlier formats do not say.
    #[serde(default)]
    generation: Option<Generation>,
    /// See [`Frontier::replaced`].
    #[serde(default)]
    replaced: Vec<Epoch>,
    /// That of the log's leader. Release 0.4.0 writes none, and passes over it.
    #[serde(default)]
    seat: Option<Seat>,
    /// The cluster did not act as the server, so its site is not the server's.
    #[serde(default)]
    was_held_back: bool,
    /// Finds its place in the archive. Release 0.4.0 writes none.
    #[serde(default)]
    history: Option<Era>,
}

/// A backup whose manifest has been checked, or has just been written.
pub struct Backup {
    folder: PathBuf,
    version: u32,
    hash: String,
    contents: Contents,
}

fn rows_file(folder: &Path, partition: PartitionId) -> PathBuf {
    folder.join(format!("partition-{partition}.rows"))
}

fn damaged(path: &Path) -> String {
    format!("{} is damaged", path.display())
}

/// Of the text as it was written, so that [`Contents`] can gain fields. Only its layout is left out.
fn hash_of(json: &str) -> String {
    let (mut is_in_string, mut is_escaped) = (false, false);
    let compact = json.bytes().filter(|&byte| {
        is_in_string ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        is_in_string || !byte.is_ascii_whitespace()
    });
    blake3::hash(&Vec::from_iter(compact)).to_string()
}

impl Backup {
    pub fn open(folder: &Path) -> Result<Self> {
        let path = folder.join(MANIFEST_FILE);
        let text = fs::read(&path).map_err(|error| {
            let is_absent = error.kind() == ErrorKind::NotFound;
            let hint = if is_absent { "; a backup that did not finish has none" } else { "" };
            anyhow!("cannot read {}{hint}: {error}", path.display())
        })?;
        let Manifest::<&RawValue> { version, hash, contents } =
            serde_json::from_slice(&text).with_context(|| damaged(&path))?;
        ensure!(
            (OLDEST_FORMAT_VERSION..=FORMAT_VERSION).contains(&version),
            "{} has format version {version}, but this build reads only versions \
             {OLDEST_FORMAT_VERSION} to {FORMAT_VERSION}",
            folder.display()
        );
        ensure!(hash_of(contents.get()) == hash, damaged(&path));
        let contents: Contents =
            serde_json::from_str(contents.get()).with_context(|| damaged(&path))?;
        Ok(Self { folder: folder.into(), version, hash, contents })
    }

    /// Reads every byte of their files.
    fn verify(&self, partitions: impl Iterator<Item = PartitionId>) -> Result<()> {
        for partition in partitions {
            let path = rows_file(&self.folder, partition);
            let mut hasher = blake3::Hasher::new();
            let read = File::open(&path).and_then(|file| hasher.update_reader(file).map(drop));
            read.with_context(|| format!("cannot read {}", path.display()))?;
            let hash = self.contents.hashes.get(usize::from(partition.0));
            ensure!(Some(&hasher.finalize().to_string()) == hash, damaged(&path));
        }
        Ok(())
    }

    fn is_of_first_release(&self) -> bool {
        self.version == OLDEST_FORMAT_VERSION
    }

    fn finish(folder: &Path, contents: Contents, known: Format) -> Result<Self> {
        let version = contents.frontier.map.format().max(known).0;
        let hash = hash_of(&serde_json::to_string(&contents)?);
        let manifest = Manifest { version, hash: hash.clone(), contents: &contents };
        let text = serde_json::to_string_pretty(&manifest)?;
        secrets::write_private(&folder.join(MANIFEST_FILE), &text)?;
        Ok(Self { folder: folder.into(), version, hash, contents })
    }
}

impl fmt::Display for Backup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Contents { server_name, frontier, .. } = &self.contents;
        let (folder, position) = (self.folder.display(), frontier.position);
        write!(f, "The backup of {server_name} at position {position} in {folder}")
    }
}

fn configured_archive(config: &Config) -> Result<Option<Objects>> {
    let Some(archive) = &config.archive else { return Ok(None) };
    Ok(Some(archive.open()?.with_cipher(config.cluster_key()?.cipher())))
}
