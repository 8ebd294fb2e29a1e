//! An index's files, with a checksum for each block, so that no read gives damaged bytes.
//!
//! The engine has one checksum for a whole file, which is too much to read for a search. Here each file ends with the
//! checksums of its blocks, and a read is a copy that has been checked. So what the engine keeps of it stays sound.

use std::{
    io::{self, BufWriter, Write},
    mem::take,
    ops::Range,
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use tantivy::{
    Directory, HasLen,
    directory::{
        AntiCallToken, DirectoryLock, FileHandle, Lock, MmapDirectory, OwnedBytes,
        TerminatingWrite, WatchCallback, WatchHandle, WritePtr,
        error::{DeleteError, LockError, OpenReadError, OpenWriteError},
    },
};

const BLOCK: usize = 1024;
const SUM: usize = size_of::<u32>();

/// Whether any reader of an index has met damage. The engine passes some errors over, as those of a merge.
#[derive(Clone, Debug, Default)]
pub struct Damage(Arc<AtomicBool>);

impl Damage {
    pub fn note(&self) {
        self.0.store(true, Relaxed);
    }

    pub fn is_known(&self) -> bool {
        self.0.load(Relaxed)
    }
}

#[derive(Clone, Debug)]
pub struct Folder {
    files: MmapDirectory,
    pub damage: Damage,
    is_for_searches: bool,
}

impl Folder {
    pub fn open(path: &Path) -> tantivy::Result<Self> {
        Ok(Self {
            files: MmapDirectory::open(path)?,
            damage: <_>::default(),
            is_for_searches: false,
        })
    }

    /// The same files for searches, each of which asks for whole columns and uses a few of their values.
    pub fn for_searches(&self) -> Self {
        Self { is_for_searches: true, ..self.clone() }
    }

    fn file(&self, bytes: OwnedBytes, reading: Reading) -> File {
        let length = bytes.len().saturating_sub(SUM * bytes.len().div_ceil(BLOCK + SUM));
        let (content, sums) = bytes.split(length);
        File { content, sums, reading, damage: self.damage.clone() }
    }
}

impl Directory for Folder {
    fn get_file_handle(&self, path: &Path) -> Result<Arc<dyn FileHandle>, OpenReadError> {
        let reading = match path.extension().and_then(|it| it.to_str()) {
            Some("fast") if self.is_for_searches => Reading::InPlace,
            Some("fieldnorm") if self.is_for_searches => Reading::Once(OnceLock::new()),
            _ => Reading::Copied,
        };
        let bytes = self.files.open_read(path)?.read_bytes().map_err(failure_to_read(path))?;
        Ok(Arc::new(self.file(bytes, reading)))
    }

    fn atomic_read(&self, path: &Path) -> Result<Vec<u8>, OpenReadError> {
        let file = self.file(OwnedBytes::new(self.files.atomic_read(path)?), Reading::Copied);
        Ok(file.copy(0..file.len()).map_err(failure_to_read(path))?.to_vec())
    }

    fn open_write(&self, path: &Path) -> Result<WritePtr, OpenWriteError> {
        let file = self.files.open_write(path)?;
        Ok(BufWriter::new(Box::new(Writer { file, block: Vec::new(), sums: Vec::new() })))
    }

    fn atomic_write(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        let sums = Vec::from_iter(content.chunks(BLOCK).flat_map(sum_of));
        self.files.atomic_write(path, &[content, &sums].concat())
    }

    fn delete(&self, path: &Path) -> Result<(), DeleteError> {
        self.files.delete(path)
    }

    fn exists(&self, path: &Path) -> Result<bool, OpenReadError> {
        self.files.exists(path)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.files.sync_directory()
    }

    fn acquire_lock(&self, lock: &Lock) -> Result<DirectoryLock, LockError> {
        self.files.acquire_lock(lock)
    }

    fn watch(&self, callback: WatchCallback) -> tantivy::Result<WatchHandle> {
        self.files.watch(callback)
    }
}

fn failure_to_read(path: &Path) -> impl FnOnce(io::Error) -> OpenReadError {
    |error| OpenReadError::wrap_io_error(error, path.into())
}

fn sum_of(block: &[u8]) -> [u8; SUM] {
    crc32fast::hash(block).to_le_bytes()
}

#[derive(Debug)]
enum Reading {
    Copied,
    /// The lengths of the messages, of one byte each, stay in memory.
    Once(OnceLock<OwnedBytes>),
    /// Only the ends of a column are checked, which say how to decode it. Each event's values in
    /// the columns have [a checksum of their own](crate::document::Columns::describe).
    InPlace,
}

#[derive(Debug)]
struct File {
    content: OwnedBytes,
    sums: OwnedBytes,
    reading: Reading,
    damage: Damage,
}

impl File {
    fn copy(&self, Range { start, end }: Range<usize>) -> io::Result<OwnedBytes> {
        let (first, last) = (start / BLOCK, end.div_ceil(BLOCK));
        let blocks = self.content[first * BLOCK..self.len().min(last * BLOCK)].to_vec();
        let sums = self.sums[first * SUM..last * SUM].iter().copied();
        if !blocks.chunks(BLOCK).flat_map(sum_of).eq(sums) {
            self.damage.note();
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a block is damaged"));
        }
        Ok(OwnedBytes::new(blocks).slice(start - first * BLOCK..end - first * BLOCK))
    }
}

impl HasLen for File {
    fn len(&self) -> usize {
        self.content.len()
    }
}

impl FileHandle for File {
    fn read_bytes(&self, range: Range<usize>) -> io::Result<OwnedBytes> {
        match &self.reading {
            Reading::Once(kept) => {
                let whole = kept.get().cloned().map_or_else(|| self.copy(0..self.len()), Ok)?;
                Ok(kept.get_or_init(|| whole).slice(range))
            }
            Reading::InPlace if range.len() > 2 * BLOCK => {
                self.copy(range.start..range.start + BLOCK)?;
                self.copy(range.end - BLOCK..range.end)?;
                Ok(self.content.slice(range))
            }
            Reading::InPlace | Reading::Copied => self.copy(range),
        }
    }
}

struct Writer {
    file: WritePtr,
    /// What has been written of the last block.
    block: Vec<u8>,
    sums: Vec<u8>,
}

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.file.write(&bytes[..bytes.len().min(BLOCK - self.block.len())])?;
        self.block.extend(&bytes[..written]);
        if self.block.len() == BLOCK {
            self.sums.extend(sum_of(&take(&mut self.block)));
        }
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl TerminatingWrite for Writer {
    fn terminate_ref(&mut self, token: AntiCallToken) -> io::Result<()> {
        self.sums.extend(self.block.chunks(BLOCK).flat_map(sum_of));
        self.file.write_all(&self.sums)?;
        self.file.terminate_ref(token)
    }
}
