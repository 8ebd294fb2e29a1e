//! The folder or bucket. No call waits for ever, and every object and slice ends with its checksum.
//!
//! That is inverted if the bytes before it are [encrypted](crate::cipher). So damage shows without the
//! key, and a moment may rest on objects of both kinds.

use std::{
    fmt, fs,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use halyard_bucket::{Place, is_absent};
use object_store::{
    GetOptions, GetResultPayload, ObjectStore, ObjectStoreExt, PutPayload, local::LocalFileSystem,
    path::Path,
};
use tokio::{
    sync::Semaphore,
    task::spawn_blocking,
    time::{Instant, timeout},
};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::{cipher::Cipher, cuts::holds_rows};

/// A first attempt gets this long, and more for each mebibyte. A connection can die in silence, so
/// two more follow, each with twice the time. A read goes on for as long as bytes arrive.
const PATIENCE: Duration = Duration::from_secs(2);
const ATTEMPTS: u32 = 3;
const READ_S: u64 = 8;
const DELETE_S: u64 = 120;
const FIRST_S_PER_MIB: u64 = 16;
const SLOWEST_S_PER_MIB: u64 = 60;
/// A folder that hangs holds no more than these of the threads that the disk needs too.
const FOLDER_THREADS: usize = 32;

/// The mebibytes that a folder's disk must have free for a write. A node that shares the disk stops
/// taking messages at 512.
#[derive(Clone, Copy)]
pub(crate) struct Reserve(u128);

impl Reserve {
    pub const FULL: Self = Self(1024);
    /// For new bases and what they need to count, since only then can the old ones expire.
    pub const FOR_RENEWAL: Self = Self(768);
    /// For the small objects that are overwritten, without which nothing expires.
    pub const NONE: Self = Self(0);
}

#[derive(Clone)]
pub struct Objects {
    home: Home,
    /// That of a bucket, if it is not Amazon's.
    endpoint: Option<String>,
    pub(crate) cipher: Cipher,
    threads: Arc<Semaphore>,
    /// Nothing shows how far a write has come, so it gets four times the last large one's pace.
    write_s_per_mib: Arc<AtomicU64>,
}

#[derive(Clone)]
enum Home {
    Folder(PathBuf),
    Bucket(String, Arc<dyn ObjectStore>),
}

impl fmt::Display for Objects {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.home {
            Home::Folder(path) => path.display().fmt(f),
            Home::Bucket(name, _) => write!(f, "the bucket {name}"),
        }
    }
}

#[derive(Debug)]
struct Damaged(String);

impl fmt::Display for Damaged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} is damaged", self.0)
    }
}

#[derive(Debug)]
pub(crate) struct Missing(pub String);

impl fmt::Display for Missing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: it has expired, or was deleted", self.0)
    }
}

/// No further attempt would read it.
fn is_lost(error: &anyhow::Error) -> bool {
    error.is::<Damaged>() || error.is::<Missing>()
}

pub(crate) fn unless_lost<T>(read: Result<T>) -> Result<Option<T>> {
    unless(read, is_lost)
}

fn unless<T>(read: Result<T>, is_expected: fn(&anyhow::Error) -> bool) -> Result<Option<T>> {
    match read {
        Err(error) if is_expected(&error) => Ok(None),
        read => read.map(Some),
    }
}

/// It matches its checksum, and no secret was given.
#[derive(Debug)]
struct Encrypted;

impl fmt::Display for Encrypted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("it is encrypted")
    }
}

pub(crate) fn unless_encrypted<T>(read: Result<T>) -> Result<Option<T>> {
    unless(read, anyhow::Error::is::<Encrypted>)
}

/// `None` if an object that was read does not match its checksum.
pub(crate) fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    unless(read, anyhow::Error::is::<Damaged>)
}

pub(crate) fn sealed(pieces: Vec<Bytes>) -> Vec<Bytes> {
    with_checksum(pieces, std::convert::identity)
}

fn with_checksum(mut pieces: Vec<Bytes>, form: fn(u64) -> u64) -> Vec<Bytes> {
    let mut hash = Xxh3::new();
    pieces.iter().for_each(|piece| hash.update(piece));
    pieces.push(Bytes::copy_from_slice(&form(hash.digest()).to_le_bytes()));
    pieces
}

impl Objects {
    pub fn open(place: Place) -> Result<Self> {
        let (endpoint, home) = match place {
            Place::Folder(path) => (None, Home::Folder(path)),
            Place::Bucket(it) => (it.endpoint.clone(), Home::Bucket(it.name.clone(), it.open()?)),
        };
        let threads = Arc::new(Semaphore::new(FOLDER_THREADS));
        let write_s_per_mib = Arc::new(FIRST_S_PER_MIB.into());
        Ok(Self { home, endpoint, cipher: Cipher::default(), threads, write_s_per_mib })
    }

    pub fn with_cipher(self, cipher: Cipher) -> Self {
        Self { cipher, ..self }
    }

    /// As [`sealed`], for the object of this name or a slice of it.
    pub(crate) async fn encrypted(&self, name: &str, pieces: Vec<Bytes>) -> Result<Vec<Bytes>> {
        let (cipher, name) = (self.cipher.clone(), name.to_owned());
        let encrypt = move || Ok(with_checksum(vec![cipher.encrypt(&name, &pieces)?], |it| !it));
        spawn_blocking(encrypt).await?
    }

    async fn unsealed(&self, name: &str, mut bytes: Bytes) -> Result<Bytes> {
        let noted = bytes.split_off(bytes.len().saturating_sub(size_of::<u64>()));
        let hash = xxh3_64(&bytes);
        if *noted == hash.to_le_bytes() {
            ensure!(
                !(self.cipher.is_required && holds_rows(name)),
                "{name} in {self} is not encrypted, so anyone who can write there may have made it. \
                 If release 0.4.0 wrote it, add --trust-unencrypted"
            );
            return Ok(bytes);
        }
        ensure!(*noted == (!hash).to_le_bytes(), Damaged(format!("{name} in {self}")));
        ensure!(self.cipher.has_keys(), Encrypted);
        let (cipher, owned) = (self.cipher.clone(), name.to_owned());
        let plain = spawn_blocking(move || cipher.decrypt(&owned, &bytes)).await?;
        plain.with_context(|| {
            format!(
                "{name} in {self} was written with another cluster.key, or has been altered. The \
                 file must have the secret of that time, if only as `#retired`"
            )
        })
    }

    /// Differs whenever the configuration names another.
    pub(crate) fn place(&self) -> String {
        self.endpoint.as_ref().map_or(self.to_string(), |endpoint| format!("{self} at {endpoint}"))
    }

    async fn run<T, F>(&self, extra_s: u64, work: impl Fn(Arc<dyn ObjectStore>) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.run_while(&AtomicBool::new(false), extra_s, work).await
    }

    /// An attempt gets its time again if it has set `has_moved` meanwhile.
    async fn run_while<T, F>(
        &self,
        has_moved: &AtomicBool,
        extra_s: u64,
        work: impl Fn(Arc<dyn ObjectStore>) -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let attempt = async || match self.home.clone() {
            Home::Bucket(_, objects) => work(objects).await,
            Home::Folder(path) => {
                // A thread goes on when its caller leaves, and so must its permit.
                let permit = self.threads.clone().acquire_owned().await?;
                let (folder, permit) = spawn_blocking(move || (open(&path), permit)).await?;
                let work = work(Arc::new(folder?));
                tokio::spawn(async move { (work.await, permit).0 }).await?
            }
        };
        let patience = PATIENCE + Duration::from_secs(extra_s);
        for doublings in 0..ATTEMPTS {
            let mut attempt = std::pin::pin!(attempt());
            loop {
                match timeout(patience * (1 << doublings), &mut attempt).await {
                    Ok(outcome) => return outcome,
                    Err(_) if has_moved.swap(false, Relaxed) => {}
                    Err(_) => break,
                }
            }
        }
        bail!("{self} does not answer")
    }

    pub(crate) async fn require_room(&self, Reserve(mib): Reserve) -> Result<()> {
        let Home::Folder(folder) = &self.home else { return Ok(()) };
        let measure = |_| {
            let folder = folder.clone();
            async move {
                let disk = spawn_blocking(move || nix::sys::statvfs::statvfs(&folder)).await??;
                let free = u128::from(disk.blocks_available()) * u128::from(disk.fragment_size());
                ensure!(free >= mib << 20, "its disk has under 1 GiB free");
                Ok(())
            }
        };
        self.run(0, measure).await.with_context(|| format!("cannot write to {self}"))
    }

    /// Returns once the object would survive a loss of power. It is made of [`sealed`] bytes.
    pub(crate) async fn put(&self, name: &str, pieces: Vec<Bytes>, reserve: Reserve) -> Result<()> {
        self.require_room(reserve).await?;
        let payload = PutPayload::from_iter(pieces);
        let put = |objects: Arc<dyn ObjectStore>| {
            let (path, payload) = (Path::from(name), payload.clone());
            async move { Ok(objects.put(&path, payload).await?) }
        };
        let bytes = payload.content_length() as u64;
        let (mib, began) = (bytes >> 20, Instant::now());
        let outcome = self.run((bytes * self.write_s_per_mib.load(Relaxed)) >> 20, put).await;
        if let Some(pace) = (4 * began.elapsed().as_secs()).checked_div(mib) {
            self.write_s_per_mib.store(pace.clamp(1, SLOWEST_S_PER_MIB), Relaxed);
        }
        outcome.with_context(|| format!("cannot write to {self}"))?;
        metrics::counter!("halyard_archive_objects_total").increment(1);
        metrics::counter!("halyard_archive_bytes_total").increment(bytes);
        Ok(())
    }

    /// What was sealed as the whole object, or as that `range` of it.
    pub(crate) async fn find(
        &self,
        name: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Bytes>> {
        Ok(self.find_with_print(name, range).await?.map(|(bytes, _)| bytes))
    }

    /// The *print* is of the object's time and its tag or inode, so a copy has another.
    pub(crate) async fn find_with_print(
        &self,
        name: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<(Bytes, u64)>> {
        let has_moved = Arc::new(AtomicBool::new(false));
        let get = |objects: Arc<dyn ObjectStore>| {
            let has_moved = has_moved.clone();
            let (path, options) = (Path::from(name), GetOptions::new().with_range(range.clone()));
            let (end, whence) =
                (range.as_ref().map_or(0, |it| it.end), format!("{name} in {self}"));
            async move {
                match objects.get_opts(&path, options).await {
                    Err(error) if is_absent(&error) => Ok(None),
                    Err(_)
                        if end > 0 && objects.head(&path).await.is_ok_and(|it| it.size < end) =>
                    {
                        bail!(Damaged(whence))
                    }
                    found => {
                        let mut found = found?;
                        let (time, tag) = (found.meta.last_modified.timestamp(), &found.meta.e_tag);
                        let print =
                            xxh3_64(format!("{time} {}", tag.as_deref().unwrap_or("")).as_bytes());
                        if let GetResultPayload::Stream(pieces) = found.payload {
                            let pieces = pieces.inspect(move |_| has_moved.store(true, Relaxed));
                            found.payload = GetResultPayload::Stream(pieces.boxed());
                        }
                        Ok(Some((found.bytes().await?, print)))
                    }
                }
            }
        };
        let found = self.run_while(&has_moved, READ_S, get).await;
        let found = found.with_context(|| format!("cannot read {name} in {self}"))?;
        let Some((bytes, print)) = found else { return Ok(None) };
        Ok(Some((self.unsealed(name, bytes).await?, print)))
    }

    /// Fails unless it is there.
    pub(crate) async fn require(&self, name: &str) -> Result<()> {
        let head = |objects: Arc<dyn ObjectStore>| {
            let path = Path::from(name);
            async move { Ok(objects.head(&path).await.map(drop)?) }
        };
        self.run(0, head).await.with_context(|| format!("cannot find {name} in {self}"))
    }

    pub(crate) async fn delete(&self, name: &str) -> Result<()> {
        let delete = |objects: Arc<dyn ObjectStore>| {
            let path = Path::from(name);
            async move { Ok(objects.delete(&path).await?) }
        };
        self.run(0, delete).await.with_context(|| format!("cannot delete in {self}"))
    }

    pub(crate) async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes> {
        let found = self.find(name, range).await?;
        found.with_context(|| Missing(format!("{name} is not in {self}")))
    }

    /// The last parts of the names of the objects and folders in `folder`, in order.
    pub(crate) async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let list = |objects: Arc<dyn ObjectStore>| {
            let path = Path::from(folder);
            async move { Ok(objects.list_with_delimiter(Some(&path)).await?) }
        };
        let found = self.run(READ_S, list).await.with_context(|| format!("cannot list {self}"))?;
        let paths = found.objects.into_iter().map(|it| it.location).chain(found.common_prefixes);
        let mut names = Vec::from_iter(paths.filter_map(|path| path.filename().map(Into::into)));
        names.sort_unstable();
        Ok(names)
    }

    pub(crate) async fn delete_folder(&self, folder: &str) -> Result<()> {
        let delete = |objects: Arc<dyn ObjectStore>| {
            let (home, folder) = (self.home.clone(), folder.to_owned());
            async move {
                // The library would leave the files of writes that were cut short.
                if let Home::Folder(root) = home {
                    let path = root.join(folder);
                    let delete =
                        move || if path.exists() { fs::remove_dir_all(path) } else { Ok(()) };
                    return Ok(spawn_blocking(delete).await??);
                }
                let paths = objects.list(Some(&folder.into())).map_ok(|it| it.location).boxed();
                Ok(objects.delete_stream(paths).try_for_each(async |_| Ok(())).await?)
            }
        };
        self.run(DELETE_S, delete).await.with_context(|| format!("cannot delete in {self}"))
    }
}

/// Nothing creates it, so that a disk which is not mounted is noticed.
fn open(folder: &std::path::Path) -> Result<LocalFileSystem> {
    ensure!(folder.is_dir(), "there is no such folder. Create it, or mount its disk");
    Ok(LocalFileSystem::new_with_prefix(folder)?.with_fsync(true))
}
