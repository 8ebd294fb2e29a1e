//! What an archive takes from a replica: its files, and the entries that it has applied.
//!
//! The Raft log is the archive's only buffer. So a commit costs nothing more, a restart loses
//! nothing, and any replica can carry on where another stopped.

use std::{
    io,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use bytes::Bytes;
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader, storage::RaftLogStorage};
use serde::{Deserialize, Serialize};

use crate::{
    disk::{Files, View},
    generation::Generation,
    host::Host,
    replica::Replica,
    storage::Applied,
    types::{GroupId, Serial},
};

/// A place between two entries. It only says where to look: the log may be another by then.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    generation: Generation,
    next: u64,
    /// Of the last proposal that was applied, if that is known.
    serial: Option<Serial>,
}

/// A ready replica.
#[derive(Clone)]
pub struct Source(Arc<Replica>);

impl Host {
    pub fn source(&self, group: GroupId) -> Option<Source> {
        self.0.get(group).filter(|replica| replica.is_ready()).map(Source)
    }

    /// Such a replica hands the lead over, and is not handed it. It can still be elected.
    pub fn stand_aside(&self, group: GroupId, stands_aside: bool) {
        self.0.get(group).inspect(|it| it.stands_aside.store(stands_aside, SeqCst));
    }

    /// From now on each partition keeps its entries from its bookmark on, or all if it has none,
    /// within a limit and while the disk has ample room.
    pub fn keep_entries(&self, after: impl IntoIterator<Item = (GroupId, Bookmark)>) {
        let firsts = after.into_iter().map(|(group, bookmark)| (group, bookmark.next));
        self.0.outside.unarchived.lock().get_or_insert_default().extend(firsts);
    }
}

impl Source {
    pub fn generation(&self) -> Generation {
        Generation::of(self.0.storage.term())
    }

    /// The term, if it leads and has a quorum.
    pub fn leads_in(&self) -> Option<u64> {
        self.0.opening.borrow().map(|_| self.0.storage.term())
    }

    /// Changes whenever the rows are replaced by others, which need not follow from them.
    pub fn rows_name(&self) -> String {
        self.0.storage.rows.tree().name().into()
    }

    /// The rows, and the place after the last entry that they reflect.
    pub fn view(&self) -> io::Result<(View, Bookmark)> {
        let view = self.0.storage.rows.view();
        let Applied { last, serial, .. } = Applied::of(&view)?;
        let (next, serial) = (last.next_index(), Some(serial));
        Ok((view, Bookmark { generation: self.generation(), next, serial }))
    }

    pub async fn files(&self) -> io::Result<Files> {
        self.0.storage.rows.files().await
    }

    /// About a mebibyte of the machine's entries before `end`, each with the place after it. `from`
    /// moves past them, and first to the oldest entry if it is not in this log. `None` at the end.
    pub async fn read(
        &self,
        from: &mut Bookmark,
        end: Bookmark,
    ) -> io::Result<Option<Vec<(Bytes, Bookmark)>>> {
        let mut log = self.0.storage.log.clone();
        let first = log.get_log_state().await?.last_purged_log_id.next_index();
        if from.generation != end.generation || from.next < first {
            *from = Bookmark { next: first, serial: None, ..end };
        }
        if from.next >= end.next {
            return Ok(None);
        }
        let (entries, mut applied) =
            (log.limited_get_log_entries(from.next, end.next).await?, Vec::new());
        if entries.first().is_none_or(|entry| entry.log_id.index != from.next) {
            return Err(io::Error::other("the entries were purged meanwhile"));
        }
        for entry in entries {
            from.next += 1;
            if let EntryPayload::Normal(proposal) = entry.payload
                && !proposal.is_opening()
                && from.serial.is_none_or(|last| proposal.serial.follows(last))
            {
                from.serial = Some(proposal.serial);
                applied.push((proposal.entry, *from));
            }
        }
        Ok(Some(applied))
    }
}
