//! A group's rows. They record how much of the log they reflect, so any view of them is a snapshot.

use std::{
    io,
    ops::{Bound, Range},
    sync::Arc,
};

use arc_swap::ArcSwap;
use bytes::Bytes;
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::{
    disk::{Disk, Files, Kind, PIECE_BYTES, RESERVED, Scan, Tree, View, blocking},
    erasure::Eraser,
    machine::Batch,
    types::{GroupId, LogId, Serial, StoredMembership, encode},
};

/// Stored under the reserved key, in the same batch as the rows that it describes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Applied {
    pub last: Option<LogId>,
    pub membership: StoredMembership,
    pub serial: Serial,
}

impl Applied {
    pub fn of(view: &View) -> io::Result<Self> {
        Ok(view.decoded(RESERVED)?.unwrap_or_default())
    }
}

#[derive(Clone)]
pub struct Rows {
    pub(super) disk: Disk,
    pub(super) group: GroupId,
    tree: Arc<ArcSwap<Tree>>,
    writing: Arc<Mutex<()>>,
    /// These two are the machine's, if the replica is open.
    pub eraser: Option<Eraser>,
    pub late_sweep: fn(View) -> u64,
}

/// While this is kept, the replica applies nothing.
pub struct Pause {
    _writing: OwnedMutexGuard<()>,
}

impl Rows {
    pub fn new(disk: Disk, group: GroupId, tree: Tree) -> Self {
        let tree = Arc::new(ArcSwap::from_pointee(tree));
        Self { disk, group, tree, writing: Arc::default(), eraser: None, late_sweep: |_| 0 }
    }

    pub async fn pause(&self) -> Pause {
        Pause { _writing: self.writing.clone().lock_owned().await }
    }

    pub fn view(&self) -> View {
        self.tree.load().view()
    }

    pub fn tree(&self) -> Tree {
        Tree::clone(&self.tree.load())
    }

    pub async fn files(&self) -> io::Result<Files> {
        let tree = self.tree();
        blocking(move || tree.files()).await
    }

    /// Needs no sync: after a crash the entries are applied again from the log.
    pub async fn write(&self, mut batch: Batch, applied: &Applied) -> io::Result<()> {
        let _writing = self.writing.lock().await;
        if let Some(expired) = batch.expired.take() {
            self.tree().expire(expired);
        }
        let rows = batch.into_writes().chain([(RESERVED.into(), Some(encode(applied).into()))]);
        let entries = applied.last.next_index();
        self.tree().write(rows, entries).await?;
        fail::fail_point!(&format!("note applied {}", self.disk.dir().display()), |_| Ok(()));
        self.disk.put_unhurried(&Kind::Applied.key(self.group), &entries);
        Ok(())
    }

    /// The entries that were applied before the node stopped, but whose rows were not flushed.
    pub fn lost(&self) -> io::Result<Range<u64>> {
        let applied = self.disk.raft_view().decoded(&Kind::Applied.key(self.group))?;
        Ok(Applied::of(&self.view())?.last.next_index()..applied.unwrap_or(0))
    }

    /// Fails the disk, as one whose database is damaged.
    pub fn condemn(&self, cause: String) -> io::Error {
        self.disk.condemn(format!("{}: {cause}", self.group));
        io::Error::other(cause)
    }

    /// Returns once no crash can make the rows need `upto` or an earlier entry again.
    pub async fn persist(&self, upto: LogId) -> io::Result<()> {
        let tree = self.tree();
        if tree.flushed_entries() > upto.index {
            return Ok(());
        }
        blocking(move || tree.flush()).await
    }

    /// A crash leaves either the old rows or the new ones.
    pub async fn replace(&self, new: Tree) -> io::Result<()> {
        let new = blocking(move || new.flush().map(|()| new)).await?;
        self.disk.forest().keep(&new);
        let mut batch = self.disk.batch();
        batch.insert(self.disk.raft(), Kind::Rows.key(self.group), encode(&new.name()));
        self.disk.write(batch).await?;
        self.disk.forest().discard(&self.tree.swap(Arc::new(new)));
        Ok(())
    }
}

/// About a mebibyte of rows, on their way to or from a backup.
#[derive(Default, Serialize, Deserialize)]
pub struct Piece(Vec<(Bytes, Bytes)>);

impl From<Vec<(Vec<u8>, Vec<u8>)>> for Piece {
    fn from(rows: Vec<(Vec<u8>, Vec<u8>)>) -> Self {
        Self(rows.into_iter().map(|(key, value)| (key.into(), value.into())).collect())
    }
}

impl Piece {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub async fn write_to(self, tree: &Tree) -> io::Result<()> {
        tree.write(self.0.into_iter().map(|(key, value)| (key.into(), Some(value.into()))), 0).await
    }
}

/// Cuts a view into pieces.
pub struct Pieces(Scan);

impl Pieces {
    /// Without the group's place in its log, or its members.
    pub fn of_backup(view: &View) -> Self {
        Self(view.range((Bound::Unbounded, Bound::Unbounded)))
    }

    /// Empty at the end. Blocks.
    pub fn read(&mut self) -> io::Result<Piece> {
        let (mut piece, mut bytes) = (Piece::default(), 0);
        while bytes < PIECE_BYTES as usize
            && let Some(row) = self.0.next()
        {
            let (key, value) = row?;
            bytes += key.len() + value.len();
            piece.0.push((key.into(), value.into()));
        }
        Ok(piece)
    }
}
