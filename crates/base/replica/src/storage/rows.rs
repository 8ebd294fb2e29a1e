//! A group's rows. They record how much of the log they reflect, so any view of them is a snapshot.

use std::{io, ops::Bound, sync::Arc};

use arc_swap::ArcSwap;
use bytes::Bytes;
use fjall::{Keyspace, OwnedWriteBatch};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::{
    disk::{Disk, Draft, Durability, Kind, RESERVED, Scan, View},
    machine::Batch,
    types::{GroupId, LogId, StoredMembership, Turn, encode},
};

const PIECE_BYTES: usize = 1 << 20;

/// Stored under the reserved key, in the same batch as the rows that it describes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Applied {
    pub last: Option<LogId>,
    pub membership: StoredMembership,
    pub turn: Turn,
}

impl Applied {
    pub fn of(view: &View) -> io::Result<Self> {
        Ok(view.decoded(RESERVED)?.unwrap_or_default())
    }
}

#[derive(Clone)]
pub struct Rows {
    disk: Disk,
    group: GroupId,
    keyspace: Arc<ArcSwap<Keyspace>>,
    writing: Arc<Mutex<()>>,
}

/// While this is kept, the replica applies nothing.
pub struct Pause {
    _writing: OwnedMutexGuard<()>,
}

impl Rows {
    pub fn new(disk: Disk, group: GroupId, keyspace: Keyspace) -> Self {
        let keyspace = Arc::new(ArcSwap::from_pointee(keyspace));
        Self { disk, group, keyspace, writing: Arc::default() }
    }

    pub async fn pause(&self) -> Pause {
        Pause { _writing: self.writing.clone().lock_owned().await }
    }

    pub fn view(&self) -> View {
        self.disk.view_of(Keyspace::clone(&self.keyspace.load()))
    }

    /// Needs no sync: after a crash the entries are applied again from the log.
    pub async fn write(&self, batch: Batch, applied: &Applied) -> io::Result<()> {
        let _writing = self.writing.lock().await;
        let keyspace = self.keyspace.load_full();
        let mut write = self.disk.batch();
        for (key, value) in batch.into_writes() {
            match value {
                Some(value) => write.insert(&keyspace, key, value),
                None => write.remove(&keyspace, key),
            }
        }
        write.insert(&keyspace, RESERVED, encode(applied));
        self.disk.write(write, Durability::Visible).await
    }

    /// A crash leaves either the old rows or the new ones.
    pub async fn replace(&self, new: Keyspace) -> io::Result<()> {
        self.disk.write(self.disk.batch(), Durability::Synced).await?;
        let mut batch = self.disk.batch();
        batch.insert(self.disk.raft(), Kind::Rows.key(self.group), encode(&&**new.name()));
        self.disk.write(batch, Durability::Synced).await?;
        let old = self.keyspace.swap(Arc::new(new));
        drop(Draft::new(self.disk.clone(), Keyspace::clone(&old)));
        Ok(())
    }
}

/// About a mebibyte of rows, on their way to another replica or to a backup.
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

    pub fn into_batch(self, disk: &Disk, keyspace: &Keyspace) -> OwnedWriteBatch {
        let mut batch = disk.batch();
        for (key, value) in self.0 {
            batch.insert(keyspace, &key[..], &value[..]);
        }
        batch
    }
}

/// Cuts a view into pieces.
pub struct Pieces(Scan);

impl Pieces {
    pub fn of_snapshot(view: &View) -> Self {
        Self(view.with_reserved())
    }

    /// Without the group's place in its log, or its members.
    pub fn of_backup(view: &View) -> Self {
        Self(view.range((Bound::Unbounded, Bound::Unbounded)))
    }

    /// Empty at the end. Blocks.
    pub fn read(&mut self) -> io::Result<Piece> {
        let (mut piece, mut bytes) = (Piece::default(), 0);
        while bytes < PIECE_BYTES
            && let Some(row) = self.0.next()
        {
            let (key, value) = row?;
            bytes += key.len() + value.len();
            piece.0.push((Bytes::from_owner(key), Bytes::from_owner(value)));
        }
        Ok(piece)
    }
}
