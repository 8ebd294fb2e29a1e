//! How far each local member has read, in the main timeline and in threads.
//!
//! An event moves only its sender's marks, however many members there are.

use std::{collections::BTreeMap, ops::RangeInclusive};

use halyard_model::{ReadMark, RoomCommit, Tally, ThreadMark};
use halyard_partition::{Recent, Rows, TableNo, Txn};
use ruma::{EventId, OwnedRoomId, OwnedUserId, RoomId, UserId};

use crate::{alerts, labels::Label};

/// In the main timeline. Every local member has one.
const MARKS: Recent<(OwnedRoomId, OwnedUserId), ReadMark> =
    Recent::new(TableNo::ReadMarks).undoable();
/// By root, or by the empty string for every thread.
const THREAD_MARKS: Recent<(OwnedRoomId, OwnedUserId, String), u64> =
    Recent::new(TableNo::ThreadMarks).undoable();

pub fn main(rows: &Rows, room: &RoomId, user: &UserId) -> Option<ReadMark> {
    MARKS.get(rows, (room, user))
}

/// The mark for one thread, or with `None` the one that covers them all.
pub fn thread(rows: &Rows, room: &RoomId, user: &UserId, root: Option<&EventId>) -> u64 {
    THREAD_MARKS.get(rows, (room, user, root.map_or("", EventId::as_str))).unwrap_or(0)
}

/// A mark for one thread reads the replies up to it, which counting finds under one label.
pub fn label_read(
    txn: &mut Txn,
    room: &RoomId,
    user: &UserId,
    root: &EventId,
    range: RangeInclusive<u64>,
) {
    let replies = Label::InThread(root).read(txn, room, &range);
    Label::ReadBy(user).set(txn, room, replies, true);
}

/// The marks that one commit moves.
pub struct Marks<'a> {
    room: &'a RoomId,
    moved: BTreeMap<OwnedUserId, ReadMark>,
    in_threads: Vec<ThreadMark>,
}

impl<'a> Marks<'a> {
    pub fn new(room: &'a RoomId) -> Self {
        Self { room, moved: BTreeMap::new(), in_threads: Vec::new() }
    }

    fn get(&self, rows: &Rows, user: &UserId) -> ReadMark {
        self.moved.get(user).copied().or_else(|| main(rows, self.room, user)).unwrap_or_default()
    }

    /// Unlike other moves, a join writes the mark even if it stays.
    pub fn join(&mut self, txn: &mut Txn, user: &UserId, tally: Tally) {
        self.moved.insert(user.to_owned(), self.get(txn, user));
        self.read_all(txn, user, tally);
    }

    pub fn read_all(&mut self, txn: &mut Txn, user: &UserId, tally: Tally) {
        self.read_main(txn, user, tally);
        // Only up to the last reply, so that a room without new ones writes nothing here.
        let upto = tally.notifying.min(alerts::newest(txn, self.room).in_thread);
        self.read_thread(txn, user, None, upto);
    }

    /// A mark never moves back.
    pub fn read_main(&mut self, rows: &Rows, user: &UserId, tally: Tally) {
        if tally.notifying > self.get(rows, user).tally.notifying {
            self.moved.insert(user.to_owned(), ReadMark { tally, ..ReadMark::default() });
        }
    }

    pub fn read_thread(&mut self, txn: &mut Txn, user: &UserId, root: Option<&EventId>, upto: u64) {
        let read = if upto > 0 { thread(txn, self.room, user, root) } else { 0 };
        if upto > read {
            root.into_iter()
                .for_each(|root| label_read(txn, self.room, user, root, read + 1..=upto));
            THREAD_MARKS.put(txn, (self.room, user, root.map_or("", EventId::as_str)), upto);
            let thread = root.map(ToOwned::to_owned);
            self.in_threads.push(ThreadMark { user: user.to_owned(), thread, upto });
        }
    }

    pub fn save(mut self, txn: &mut Txn, body: &mut RoomCommit) {
        for (user, mark) in &self.moved {
            MARKS.put(txn, (self.room, user), *mark);
        }
        self.in_threads.sort_by(|a, b| a.user.cmp(&b.user));
        body.unread.thread_marks = self.in_threads;
        body.read_marks = self.moved.into_iter().collect();
    }
}
