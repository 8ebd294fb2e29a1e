//! Keeps files in a folder or a bucket.
//!
//! An object is one line of JSON with the file's label, length and checksum, and then the file. So
//! one write stores it whole, and a copy of the objects needs nothing from the cluster.

use std::{path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use crc32fast::Hasher;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use halyard_model::{Error, Result};
use object_store::{
    GetOptions, ObjectStore, ObjectStoreExt, PutPayload, RetryConfig, aws::AmazonS3Builder,
    path::Path,
};
use serde::{Deserialize, Serialize};
use tokio::{sync::Semaphore, task::spawn_blocking};

use crate::{
    Size,
    file::{File, Label, MediaId},
    folder,
    permits::wait_for,
};

/// A download holds this much at a time, and nothing of the store's while its reader is slow.
const PIECE_BYTES: u64 = 512 << 10;
/// A node that shares the folder's disk stops taking messages with half of this left.
const DISK_RESERVE_BYTES: u64 = 1 << 30;
/// A folder that hangs holds no more than these of the threads that logins and disks need too.
const FOLDER_THREADS: usize = 64;
const NO_BUCKET: &str = "<Code>NoSuchBucket</Code>";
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

#[derive(Clone)]
pub struct Shelf {
    home: Home,
    threads: Arc<Semaphore>,
}

#[derive(Clone)]
enum Home {
    Folder(PathBuf),
    Bucket(Arc<dyn ObjectStore>),
}

#[derive(Serialize, Deserialize)]
struct Heading {
    #[serde(flatten)]
    label: Label,
    /// Release 0.2.0 wrote none.
    seal: Option<Seal>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Seal {
    length: u64,
    /// Of the label, as JSON, and then the file.
    crc32: u32,
}

fn checksum_of(label: &Label, bytes: &[u8]) -> Hasher {
    let mut checksum = Hasher::new();
    checksum.update(&serde_json::to_vec(label).expect("a label is text"));
    checksum.update(bytes);
    checksum
}

enum Stored {
    File(File),
    Absent,
    Damaged,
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
        let threads = Arc::new(Semaphore::new(FOLDER_THREADS));
        match place {
            Place::Folder(folder) => Ok(Self { home: Home::Folder(folder), threads }),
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
                Ok(Self { home: Home::Bucket(Arc::new(bucket.build()?)), threads })
            }
        }
    }

    /// Work on a folder keeps its thread when its caller leaves, and so must keep its permit.
    async fn within_limit<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        work: impl FnOnce(Self) -> F,
    ) -> Result<T> {
        let work = work(self.clone());
        if self.folder().is_none() {
            return work.await;
        }
        let permit = wait_for(self.threads.clone()).await?;
        tokio::spawn(work.map(|outcome| (outcome, permit).0)).await.map_err(failed)?
    }

    /// Fails while the folder is away. Every file would seem absent, and a write would begin a second folder.
    async fn objects(&self) -> Result<Arc<dyn ObjectStore>> {
        match self.home.clone() {
            Home::Bucket(objects) => Ok(objects),
            Home::Folder(path) => {
                let opened = spawn_blocking(move || folder::open(&path)).await.map_err(failed)?;
                Ok(Arc::new(opened.map_err(failed)?))
            }
        }
    }

    pub async fn ensure_present(&self) -> Result<()> {
        self.within_limit(|shelf| async move { shelf.objects().await.map(drop) }).await
    }

    fn folder(&self) -> Option<&PathBuf> {
        if let Home::Folder(folder) = &self.home { Some(folder) } else { None }
    }

    /// Returns once the file would survive a loss of power.
    pub async fn put(&self, path: &Path, label: &Label, bytes: Bytes) -> Result<()> {
        self.within_limit(|shelf| shelf.write(path.clone(), label.clone(), bytes)).await
    }

    async fn write(self, path: Path, label: Label, bytes: Bytes) -> Result<()> {
        let folder = self.folder().cloned();
        let measure = || folder.and_then(|it| rustix::fs::statvfs(&it).ok());
        if let Some(disk) = spawn_blocking(measure).await.map_err(failed)?
            && disk.f_bavail * disk.f_frsize < DISK_RESERVE_BYTES + bytes.len() as u64
        {
            return Err(Error::refused(
                507,
                "M_UNKNOWN",
                "The server's disk has no room for files",
            ));
        }
        let file = bytes.clone();
        let heading = spawn_blocking(move || {
            let (length, crc32) = (file.len() as u64, checksum_of(&label, &file).finalize());
            Heading { label, seal: Some(Seal { length, crc32 }) }
        });
        let heading = heading.await.map_err(failed)?;
        let line = serde_json::to_string(&heading).expect("a label is text") + "\n";
        let object = PutPayload::from_iter([line.into(), bytes]);
        self.objects().await?.put(&path, object).await.map(drop).map_err(failed)
    }

    /// A file that is damaged gives an error, at the latest in place of its last piece.
    pub async fn file(&self, id: &MediaId) -> Result<Option<File>> {
        let path = path(id, None);
        match self.get(path.clone()).await? {
            Stored::File(file) => Ok(Some(file)),
            Stored::Absent => Ok(None),
            Stored::Damaged => Err(damaged(&path)),
        }
    }

    /// One that is damaged counts as absent, so that it is made again.
    pub async fn thumbnail(&self, id: &MediaId, size: Size) -> Result<Option<File>> {
        let Stored::File(file) = self.get(path(id, Some(size))).await? else { return Ok(None) };
        let pieces: Result<Vec<_>> = file.pieces.try_collect().await;
        Ok(pieces.ok().map(|pieces| File::whole(file.label, pieces.concat().into())))
    }

    async fn get(&self, path: Path) -> Result<Stored> {
        self.within_limit(|shelf| shelf.read(path)).await
    }

    async fn read(self, path: Path) -> Result<Stored> {
        let first = GetOptions::new().with_range(Some(0..PIECE_BYTES));
        let objects = self.objects().await?;
        let found = match objects.get_opts(&path, first).await {
            Ok(found) => found,
            // The library keeps only the text of a bucket's answer.
            Err(error @ object_store::Error::NotFound { .. })
                if !error.to_string().contains(NO_BUCKET) =>
            {
                return self.objects().await.map(|_| Stored::Absent);
            }
            Err(_) if self.is_emptied(&*objects, &path).await => return Ok(Stored::Damaged),
            Err(error) => return Err(failed(error)),
        };
        let end = found.meta.size;
        let mut first = found.bytes().await.map_err(failed)?;
        let line = first.split_to(memchr::memchr(b'\n', &first).map_or(0, |at| at + 1));
        let Ok(Heading { label, seal }) = serde_json::from_slice(&line) else {
            return Ok(Stored::Damaged);
        };
        let (length, mut checksum) = (end - line.len() as u64, checksum_of(&label, &first));
        let differs = move |checksum: &Hasher, read: u64| {
            read >= end && seal.is_some_and(|seal| seal.crc32 != checksum.clone().finalize())
        };
        if seal.is_some_and(|seal| seal.length != length) || differs(&checksum, PIECE_BYTES) {
            return Ok(Stored::Damaged);
        }
        let (held_bytes, name) = (first.len(), path.clone());
        let starts = stream::iter((PIECE_BYTES..end).step_by(PIECE_BYTES as usize));
        let rest = starts.then(move |start| {
            let (shelf, path, stop) = (self.clone(), path.clone(), start + PIECE_BYTES);
            let objects = objects.clone();
            let read = move |_| async move {
                let piece = objects.get_range(&path, start..end.min(stop)).await;
                Ok((piece.map_err(failed)?, stop))
            };
            async move { shelf.within_limit(read).await }
        });
        let checked = rest.map(move |read: Result<(Bytes, u64)>| {
            let (piece, stop) = read?;
            checksum.update(&piece);
            if differs(&checksum, stop) { Err(damaged(&name)) } else { Ok(piece) }
        });
        let pieces = stream::iter([Ok(first)]).chain(checked).boxed();
        Ok(Stored::File(File { label, length, pieces, held_bytes }))
    }

    /// No range can be read of such a file.
    async fn is_emptied(&self, objects: &dyn ObjectStore, path: &Path) -> bool {
        self.folder().is_some() && objects.head(path).await.is_ok_and(|file| file.size == 0)
    }
}

fn damaged(path: &Path) -> Error {
    failed(format!("{path} is damaged"))
}

/// The cause names addresses and paths, which are for the operator alone.
fn failed(cause: impl std::fmt::Display) -> Error {
    tracing::warn!(%cause, "the store for media failed");
    Error::unavailable("the store for media failed")
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use axum::{
        Router,
        http::{StatusCode, Uri},
    };
    use rustix::fs::{CWD, FileType, Mode, mknodat};
    use tokio::{net::TcpListener, runtime::Builder, time::timeout};

    use super::*;

    fn create_unused(folder: &std::path::Path, note: &std::path::Path) {
        crate::create_folder_once(folder, note, async { false }).now_or_never().unwrap();
    }

    #[tokio::test]
    async fn a_folder_that_is_missing_fails_until_it_is_back() {
        let (dir, id) = (tempfile::tempdir().unwrap(), MediaId::random());
        let (folder, away) = (dir.path().join("media"), dir.path().join("away"));
        let start = || create_unused(&folder, &dir.path().join("data/note"));
        start();
        let shelf = Shelf::open(Place::Folder(folder.clone())).unwrap();
        let (path, label) = (path(&id, None), Label::new(None, None));
        shelf.put(&path, &label, "kept".into()).await.unwrap();

        fs::rename(&folder, &away).unwrap();
        // Nothing, an empty mount point, and that after a restart.
        for then in [&(|| ()) as &dyn Fn(), &|| fs::create_dir(&folder).unwrap(), &start] {
            then();
            assert!(matches!(shelf.file(&id).await, Err(Error::Unavailable(_))));
            let written = shelf.put(&path, &label, "".into()).await;
            assert!(matches!(written, Err(Error::Unavailable(_))));
        }

        fs::rename(&away, &folder).unwrap();
        assert_eq!(shelf.file(&id).await.unwrap().unwrap().length, 4);
        assert!(shelf.file(&MediaId::random()).await.unwrap().is_none());
    }

    #[tokio::test]
    async fn a_link_is_followed_to_where_it_leads_now_and_may_lead_nowhere_at_a_start() {
        let (dir, id) = (tempfile::tempdir().unwrap(), MediaId::random());
        let [link, disk, larger] = ["media", "disk", "larger"].map(|it| dir.path().join(it));
        fs::create_dir(&disk).unwrap();
        symlink(&disk, &link).unwrap();
        create_unused(&link, &dir.path().join("note"));
        let shelf = Shelf::open(Place::Folder(link.clone())).unwrap();
        shelf.put(&path(&id, None), &Label::new(None, None), "kept".into()).await.unwrap();

        fs::rename(&disk, &larger).unwrap();
        create_unused(&link, &dir.path().join("another"));
        assert!(matches!(shelf.file(&id).await, Err(Error::Unavailable(_))));
        fs::remove_file(&link).and_then(|()| symlink(&larger, &link)).unwrap();
        assert_eq!(shelf.file(&id).await.unwrap().unwrap().length, 4);
    }

    #[tokio::test]
    async fn a_folder_that_cannot_be_made_fails_and_is_made_at_a_later_start() {
        let (dir, id) = (tempfile::tempdir().unwrap(), MediaId::random());
        let [folder, note] = ["media", "note"].map(|it| dir.path().join(it));
        fs::write(&folder, "in the way").unwrap();
        create_unused(&folder, &note);
        let shelf = Shelf::open(Place::Folder(folder.clone())).unwrap();
        assert!(matches!(shelf.file(&id).await, Err(Error::Unavailable(_))));

        fs::remove_file(&folder).unwrap();
        create_unused(&folder, &note);
        assert!(shelf.file(&id).await.unwrap().is_none());
    }

    #[tokio::test]
    async fn a_missing_bucket_is_not_a_missing_file() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let answer = async |uri: Uri| {
            let lacking = if uri.path().starts_with("/gone/") { "Bucket" } else { "Key" };
            (StatusCode::NOT_FOUND, format!("<Error><Code>NoSuch{lacking}</Code></Error>"))
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
        let look_in = async |name: &str| {
            let [name, region, access_key_id, secret_key] = [name, "r", "a", "s"].map(String::from);
            let endpoint = Some(endpoint.clone());
            let bucket = Bucket { name, region, endpoint, access_key_id, secret_key };
            Shelf::open(Place::Bucket(bucket)).unwrap().file(&MediaId::random()).await
        };
        assert!(matches!(look_in("there").await, Ok(None)));
        assert!(matches!(look_in("gone").await, Err(Error::Unavailable(_))));
    }

    /// Opening a pipe hangs until it has a writer.
    #[test]
    fn a_folder_that_hangs_leaves_threads_for_other_work() {
        let (folder, id) = (tempfile::tempdir().unwrap(), MediaId::random());
        let pipe = folder.path().join(path(&id, None).as_ref());
        fs::create_dir_all(pipe.parent().unwrap()).unwrap();
        mknodat(CWD, &pipe, FileType::Fifo, Mode::RWXU, 0).unwrap();
        let shelf = Shelf::open(Place::Folder(folder.path().into())).unwrap();
        let mut runtime = Builder::new_current_thread();
        let runtime =
            runtime.enable_time().max_blocking_threads(FOLDER_THREADS + 1).build().unwrap();
        let other_work = runtime.block_on(async {
            for _ in 0..2 * FOLDER_THREADS {
                assert!(timeout(Duration::from_millis(1), shelf.file(&id)).await.is_err());
            }
            timeout(Duration::from_secs(30), spawn_blocking(|| ())).await
        });
        let _writer = fs::File::options().read(true).write(true).open(pipe).unwrap();
        drop(runtime);
        assert!(other_work.is_ok());
    }
}
