//! Keeps files in a folder or a bucket.
//!
//! An object is one line of JSON with the file's label, and then the file. So one write stores it
//! whole, and a copy of the objects needs nothing from the cluster.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Context;
use bytes::Bytes;
use futures::{StreamExt, stream};
use halyard_model::{Error, Result};
use object_store::{
    GetOptions, ObjectStore, ObjectStoreExt, PutPayload, RetryConfig, aws::AmazonS3Builder,
    local::LocalFileSystem, path::Path,
};

use crate::{
    Size,
    file::{File, Label, MediaId},
};

/// A download holds this much at a time, and nothing of the store's while its reader is slow.
const PIECE_BYTES: u64 = 512 << 10;
/// A node that shares the folder's disk stops taking messages with half of this left.
const DISK_RESERVE_BYTES: u64 = 1 << 30;
const RETRY_TIME: Duration = Duration::from_secs(10);

pub enum Place {
    Folder(PathBuf),
    Bucket(Bucket),
}

pub struct Bucket {
    pub name: String,
    pub region: String,
    /// `None` for Amazon's.
    pub endpoint: Option<String>,
    pub access_key_id: String,
    pub secret_key: String,
}

pub struct Shelf {
    objects: Arc<dyn ObjectStore>,
    folder: Option<PathBuf>,
}

/// Where a file is, or one of its thumbnails.
pub fn path(id: &MediaId, size: Option<Size>) -> Path {
    // Longer ids are none of ours, and too long for a file's name.
    let id: String = id.to_string().chars().take(64).collect();
    let fan: String = id.chars().take(2).collect();
    match size {
        None => format!("files/{fan}/{id}").into(),
        Some(size) => format!("thumbnails/{fan}/{id}.{size}").into(),
    }
}

impl Shelf {
    pub fn open(place: Place) -> anyhow::Result<Self> {
        match place {
            Place::Folder(folder) => {
                let create = || {
                    fs::create_dir_all(&folder)?;
                    fs::File::open(folder.join(".."))?.sync_all()
                };
                create().with_context(|| format!("cannot create {}", folder.display()))?;
                let objects = LocalFileSystem::new_with_prefix(&folder)?.with_fsync(true);
                Ok(Self { objects: Arc::new(objects), folder: Some(folder) })
            }
            Place::Bucket(Bucket { name, region, endpoint, access_key_id, secret_key }) => {
                let retry =
                    RetryConfig { max_retries: 3, retry_timeout: RETRY_TIME, ..Default::default() };
                // With keys given, the library looks for none in the machine's metadata service.
                let mut bucket = AmazonS3Builder::new()
                    .with_bucket_name(name)
                    .with_region(region)
                    .with_access_key_id(access_key_id)
                    .with_secret_access_key(secret_key)
                    // Hashing a large file would hold up a thread that also delivers messages.
                    .with_unsigned_payload(true)
                    .with_retry(retry);
                if let Some(endpoint) = endpoint {
                    bucket = bucket
                        .with_allow_http(endpoint.starts_with("http://"))
                        .with_endpoint(endpoint);
                }
                Ok(Self { objects: Arc::new(bucket.build()?), folder: None })
            }
        }
    }

    /// Returns once the file would survive a loss of power.
    pub async fn put(&self, path: &Path, label: &Label, bytes: Bytes) -> Result<()> {
        if let Some(disk) = self.folder.as_ref().and_then(|it| rustix::fs::statvfs(it).ok())
            && disk.f_bavail * disk.f_frsize < DISK_RESERVE_BYTES + bytes.len() as u64
        {
            return Err(Error::refused(
                507,
                "M_UNKNOWN",
                "The server's disk has no room for files",
            ));
        }
        let line = serde_json::to_string(label).expect("a label is text") + "\n";
        let object = PutPayload::from_iter([line.into(), bytes]);
        self.objects.put(path, object).await.map(drop).map_err(failed)
    }

    pub async fn get(&self, path: Path) -> Result<Option<File>> {
        let first = GetOptions::new().with_range(Some(0..PIECE_BYTES));
        let found = match self.objects.get_opts(&path, first).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            found => found.map_err(failed)?,
        };
        let end = found.meta.size;
        let mut first = found.bytes().await.map_err(failed)?;
        let line = first.split_to(memchr::memchr(b'\n', &first).map_or(0, |at| at + 1));
        let label =
            serde_json::from_slice(&line).map_err(|_| failed(format!("{path} is damaged")))?;
        let (objects, held_bytes) = (self.objects.clone(), first.len());
        let starts = stream::iter((PIECE_BYTES..end).step_by(PIECE_BYTES as usize));
        let rest = starts.then(move |start| {
            let (objects, path) = (objects.clone(), path.clone());
            async move {
                objects.get_range(&path, start..end.min(start + PIECE_BYTES)).await.map_err(failed)
            }
        });
        let pieces = stream::iter([Ok(first)]).chain(rest).boxed();
        Ok(Some(File { label, length: end - line.len() as u64, pieces, held_bytes }))
    }
}

/// The cause names addresses and paths, which are for the operator alone.
fn failed(cause: impl std::fmt::Display) -> Error {
    tracing::warn!(%cause, "the store for media failed");
    Error::unavailable("the store for media failed")
}
