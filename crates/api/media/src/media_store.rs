//! Keeps files in a folder or a bucket.
//!
//! An object is one line of JSON with the file's label, length and checksum, and then the file. So
//! one write stores it whole, and a copy of the objects needs nothing from the cluster.

use std::{
    os::unix::fs::{MetadataExt, chown},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use crc32fast::Hasher;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use halyard_bucket::{Place, is_absent};
use halyard_model::{Error, Result};
use halyard_protocol::files::TELLING_CHARACTERS;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutPayload, path::Path};
use serde::{Deserialize, Serialize};
use tokio::{sync::Semaphore, task::spawn_blocking, time::timeout};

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
/// A request to a bucket gets this long, and the time that its bytes need at the slowest rate.
const BUCKET_PATIENCE: Duration = Duration::from_secs(30);
const SLOWEST_BYTES_A_SECOND: u64 = 128 << 10;
/// A connection can die in silence, so a request that runs out of time gets another.
const BUCKET_ATTEMPTS: usize = 2;
const PROBED_WITHIN: Duration = Duration::from_secs(2);
/// The pictures of link previews and their thumbnails, which are kept only for some days.
const PREVIEWS: &str = "previews";

#[derive(Clone)]
pub struct MediaStore {
    home: Home,
    threads: Arc<Semaphore>,
    /// Since the last probe that worked.
    has_failed: Arc<AtomicBool>,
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
    let is_preview = id.days_since_preview().is_some();
    // Longer ids are none of ours, and too long for a file's name.
    let id: String = id.to_string().chars().take(TELLING_CHARACTERS).collect();
    let fan: String = id.chars().take(2).collect();
    match size {
        None if is_preview => format!("{PREVIEWS}/{id}").into(),
        Some(size) if is_preview => format!("{PREVIEWS}/{id}.{size}").into(),
        None => format!("files/{fan}/{id}").into(),
        Some(size) => format!("thumbnails/{fan}/{id}.{size}").into(),
    }
}

impl MediaStore {
    pub fn open(place: Place) -> anyhow::Result<Self> {
        let (threads, has_failed) = (Arc::new(Semaphore::new(FOLDER_THREADS)), Arc::default());
        match place {
            Place::Folder(folder) => Ok(Self { home: Home::Folder(folder), threads, has_failed }),
            Place::Bucket(bucket) => {
                Ok(Self { home: Home::Bucket(bucket.open()?), threads, has_failed })
            }
        }
    }

    /// Runs work that moves up to `bytes`.
    /// Whether a request has failed, and a small file still cannot be written and read. So a store that works
    /// is sent nothing, and one that was mended does not have to wait for a user.
    pub async fn is_failing(&self) -> bool {
        if !self.has_failed.load(Relaxed) {
            return false;
        }
        let path = Path::from("thumbnails/probe");
        let probe = async {
            self.put(&path, &Label::new(None, None), "probe".into()).await?;
            self.get(path.clone()).await
        };
        let works = matches!(timeout(PROBED_WITHIN, probe).await, Ok(Ok(Stored::File(_))));
        self.has_failed.store(!works, Relaxed);
        !works
    }

    async fn within_limit<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        bytes: u64,
        work: impl Fn(Self) -> F,
    ) -> Result<T> {
        self.attempt(bytes, work).await.inspect_err(|_| self.has_failed.store(true, Relaxed))
    }

    async fn attempt<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        bytes: u64,
        work: impl Fn(Self) -> F,
    ) -> Result<T> {
        if self.folder().is_some() {
            // It keeps its thread when its caller leaves, and so must keep its permit.
            let permit = wait_for(self.threads.clone().acquire_owned()).await?;
            let work = work(self.clone()).map(|outcome| (outcome, permit).0);
            return tokio::spawn(work).await.map_err(failed)?;
        }
        let patience = BUCKET_PATIENCE + Duration::from_secs(bytes / SLOWEST_BYTES_A_SECOND);
        for _ in 0..BUCKET_ATTEMPTS {
            if let Ok(outcome) = timeout(patience, work(self.clone())).await {
                return outcome;
            }
        }
        Err(failed(format!("the bucket did not answer within {patience:?}")))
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
        self.within_limit(0, |store| async move { store.objects().await.map(drop) }).await
    }

    fn folder(&self) -> Option<&PathBuf> {
        if let Home::Folder(folder) = &self.home { Some(folder) } else { None }
    }

    /// Returns once the file would survive a loss of power.
    pub async fn put(&self, path: &Path, label: &Label, bytes: Bytes) -> Result<()> {
        self.put_as(PutMode::Overwrite, path, label, bytes).await
    }

    /// The same, but it is refused if there is a file already.
    pub async fn put_once(&self, path: &Path, label: &Label, bytes: Bytes) -> Result<()> {
        self.put_as(PutMode::Create, path, label, bytes).await
    }

    async fn put_as(&self, mode: PutMode, path: &Path, label: &Label, bytes: Bytes) -> Result<()> {
        let write =
            |store: Self| store.write(mode.clone(), path.clone(), label.clone(), bytes.clone());
        self.within_limit(bytes.len() as u64, write).await
    }

    async fn write(self, mode: PutMode, path: Path, label: Label, bytes: Bytes) -> Result<()> {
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
        match self.objects().await?.put_opts(&path, object, mode.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => Err(already_uploaded()),
            outcome => outcome.map(drop).map_err(failed),
        }
    }

    /// For a file that an operator has stored. If that was root, the server could add none beside it.
    pub fn give_to_owner(&self, path: &Path) -> Result<()> {
        let Some(folder) = self.folder() else { return Ok(()) };
        let (file, wanted) =
            (folder.join(path.as_ref()), folder.join("files").metadata().map_err(failed)?);
        for made in file.ancestors().take(2) {
            if made.metadata().map_err(failed)?.uid() == 0 && wanted.uid() != 0 {
                chown(made, Some(wanted.uid()), Some(wanted.gid())).map_err(failed)?;
            }
        }
        Ok(())
    }

    /// Looks at the name of every file.
    pub async fn find(&self, is_wanted: impl Fn(&MediaId) -> bool) -> Result<Vec<MediaId>> {
        let (mut all, mut found) = (self.objects().await?.list(Some(&"files".into())), Vec::new());
        while let Some(file) = timeout(BUCKET_PATIENCE, all.next()).await.map_err(failed)? {
            let name = file.map_err(failed)?.location.filename().map(String::from);
            found.extend(name.and_then(|it| MediaId::parse(it).ok()).filter(&is_wanted));
        }
        Ok(found)
    }

    pub async fn delete_previews_older_than(&self, days: u64) -> Result<()> {
        let mut all = self.objects().await?.list(Some(&PREVIEWS.into()));
        while let Some(file) = timeout(BUCKET_PATIENCE, all.next()).await.map_err(failed)? {
            let path = file.map_err(failed)?.location;
            let id =
                path.filename().and_then(|it| MediaId::parse(it.split('.').next()?.into()).ok());
            if id.and_then(|id| id.days_since_preview()) > Some(days) {
                self.delete(&path).await?;
            }
        }
        Ok(())
    }

    pub async fn delete(&self, path: &Path) -> Result<()> {
        match self.objects().await?.delete(path).await {
            Err(error) if !is_absent(&error) => Err(failed(error)),
            _ => Ok(()),
        }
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
        let path = path(id, Some(size));
        let mut stored = self.get(path.clone()).await?;
        // Only the last piece shows damage, and none is kept until then.
        if let Stored::File(file) = &mut stored
            && (file.held_bytes as u64) < file.length
        {
            if file.pieces.by_ref().try_for_each(|_| std::future::ready(Ok(()))).await.is_err() {
                return Ok(None);
            }
            stored = self.get(path).await?;
        }
        Ok(if let Stored::File(file) = stored { Some(file) } else { None })
    }

    async fn get(&self, path: Path) -> Result<Stored> {
        self.within_limit(PIECE_BYTES, |store| store.read(path.clone())).await
    }

    async fn read(self, path: Path) -> Result<Stored> {
        let first = GetOptions::new().with_range(Some(0..PIECE_BYTES));
        let objects = self.objects().await?;
        let found = match objects.get_opts(&path, first).await {
            Ok(found) => found,
            Err(error) if is_absent(&error) => {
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
            let (store, path, stop) = (self.clone(), path.clone(), start + PIECE_BYTES);
            let objects = objects.clone();
            let read = move |_| {
                let (objects, path) = (objects.clone(), path.clone());
                async move {
                    let piece = objects.get_range(&path, start..end.min(stop)).await;
                    Ok((piece.map_err(failed)?, stop))
                }
            };
            async move { store.within_limit(PIECE_BYTES, read).await }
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

pub fn already_uploaded() -> Error {
    Error::refused(409, "M_CANNOT_OVERWRITE_MEDIA", "This address has its file already")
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
    use tokio::{
        net::TcpListener,
        runtime::Builder,
        sync::{mpsc, oneshot},
        time,
    };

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
        let store = MediaStore::open(Place::Folder(folder.clone())).unwrap();
        let (path, label) = (path(&id, None), Label::new(None, None));
        store.put(&path, &label, "kept".into()).await.unwrap();

        fs::rename(&folder, &away).unwrap();
        // Nothing, an empty mount point, and that after a restart.
        for then in [&(|| ()) as &dyn Fn(), &|| fs::create_dir(&folder).unwrap(), &start] {
            then();
            assert!(matches!(store.file(&id).await, Err(Error::Unavailable(_))));
            let written = store.put(&path, &label, "".into()).await;
            assert!(matches!(written, Err(Error::Unavailable(_))));
        }

        fs::rename(&away, &folder).unwrap();
        assert_eq!(store.file(&id).await.unwrap().unwrap().length, 4);
        assert!(store.file(&MediaId::random()).await.unwrap().is_none());
    }

    #[tokio::test]
    async fn a_link_is_followed_to_where_it_leads_now_and_may_lead_nowhere_at_a_start() {
        let (dir, id) = (tempfile::tempdir().unwrap(), MediaId::random());
        let [link, disk, larger] = ["media", "disk", "larger"].map(|it| dir.path().join(it));
        fs::create_dir(&disk).unwrap();
        symlink(&disk, &link).unwrap();
        create_unused(&link, &dir.path().join("note"));
        let store = MediaStore::open(Place::Folder(link.clone())).unwrap();
        store.put(&path(&id, None), &Label::new(None, None), "kept".into()).await.unwrap();

        fs::rename(&disk, &larger).unwrap();
        create_unused(&link, &dir.path().join("another"));
        assert!(matches!(store.file(&id).await, Err(Error::Unavailable(_))));
        fs::remove_file(&link).and_then(|()| symlink(&larger, &link)).unwrap();
        assert_eq!(store.file(&id).await.unwrap().unwrap().length, 4);
    }

    #[tokio::test]
    async fn a_folder_that_cannot_be_made_fails_and_is_made_at_a_later_start() {
        let (dir, id) = (tempfile::tempdir().unwrap(), MediaId::random());
        let [folder, note] = ["media", "note"].map(|it| dir.path().join(it));
        fs::write(&folder, "in the way").unwrap();
        create_unused(&folder, &note);
        let store = MediaStore::open(Place::Folder(folder.clone())).unwrap();
        assert!(matches!(store.file(&id).await, Err(Error::Unavailable(_))));

        fs::remove_file(&folder).unwrap();
        create_unused(&folder, &note);
        assert!(store.file(&id).await.unwrap().is_none());
    }

    #[tokio::test]
    async fn a_missing_bucket_is_not_a_missing_file() {
        let answer = async |uri: Uri| {
            let lacking = if uri.path().starts_with("/gone/") { "Bucket" } else { "Key" };
            (StatusCode::NOT_FOUND, format!("<Error><Code>NoSuch{lacking}</Code></Error>"))
        };
        let look_in = async |name| {
            bucket(name, Router::new().fallback(answer)).await.file(&MediaId::random()).await
        };
        assert!(matches!(look_in("there").await, Ok(None)));
        assert!(matches!(look_in("gone").await, Err(Error::Unavailable(_))));
    }

    async fn bucket(name: &str, server: Router) -> MediaStore {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(axum::serve(listener, server).into_future());
        let [name, region, access_key_id, secret_key] = [name, "r", "a", "s"].map(String::from);
        let bucket = halyard_bucket::Bucket { name, region, endpoint, access_key_id, secret_key };
        MediaStore::open(Place::Bucket(bucket)).unwrap()
    }

    /// The bucket holds each attempt for so many seconds, and then answers it or does not.
    async fn upload_held_for(bytes: usize, attempts: &[(u64, bool)]) -> Result<()> {
        let (tell, mut arrivals) = mpsc::unbounded_channel();
        let hold = move |body| async move {
            axum::body::to_bytes(body, usize::MAX).await.unwrap();
            let (release, released) = oneshot::channel::<()>();
            tell.send(release).unwrap();
            if released.await.is_err() {
                std::future::pending::<()>().await;
            }
            [("etag", "1")]
        };
        let store = bucket("slow", Router::new().fallback(hold)).await;
        let (path, label) = (path(&MediaId::random(), None), Label::new(None, None));
        let holding = async {
            for &(seconds, answers) in attempts {
                let release = arrivals.recv().await.unwrap();
                time::pause();
                time::sleep(Duration::from_secs(seconds)).await;
                time::resume();
                if answers {
                    _ = release.send(());
                }
            }
            arrivals.recv().await
        };
        tokio::select! {
            outcome = store.put(&path, &label, vec![0; bytes].into()) => outcome,
            _ = holding => panic!("there was a further attempt"),
        }
    }

    #[tokio::test]
    async fn an_upload_gets_the_time_that_its_size_needs_and_a_second_attempt() {
        assert_eq!(upload_held_for(16 << 20, &[(100, true)]).await, Ok(()));
        assert_eq!(upload_held_for(1, &[(40, false), (0, true)]).await, Ok(()));
        assert!(upload_held_for(1, &[(40, false), (40, false)]).await.is_err());
    }

    /// Opening a pipe hangs until it has a writer.
    #[test]
    fn a_folder_that_hangs_leaves_threads_for_other_work() {
        let (folder, id) = (tempfile::tempdir().unwrap(), MediaId::random());
        let pipe = folder.path().join(path(&id, None).as_ref());
        fs::create_dir_all(pipe.parent().unwrap()).unwrap();
        mknodat(CWD, &pipe, FileType::Fifo, Mode::RWXU, 0).unwrap();
        let store = MediaStore::open(Place::Folder(folder.path().into())).unwrap();
        let mut runtime = Builder::new_current_thread();
        let runtime =
            runtime.enable_time().max_blocking_threads(FOLDER_THREADS + 1).build().unwrap();
        let other_work = runtime.block_on(async {
            for _ in 0..2 * FOLDER_THREADS {
                assert!(timeout(Duration::from_millis(1), store.file(&id)).await.is_err());
            }
            timeout(Duration::from_secs(30), spawn_blocking(|| ())).await
        });
        let _writer = fs::File::options().read(true).write(true).open(pipe).unwrap();
        drop(runtime);
        assert!(other_work.is_ok());
    }
}
