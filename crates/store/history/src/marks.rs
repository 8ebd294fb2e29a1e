//! How far each local member has read, in the main timeline and in threads.
//!
//! An event moves marks only for its sender and for those whom it names, however many members
//! there are.

use std::collections::BTreeMap;

use halyard_model::{ReadMark, RoomCommit, Tally, ThreadMark};
use halyard_partition::{Recent, Rows, Table, TableNo, Txn};
use ruma::{EventId, OwnedRoomId, OwnedUserId, RoomId, UserId};

use crate::alerts;

/// In the main timeline. Every local member has one.
const MARKS: Recent<(OwnedRoomId, OwnedUserId), ReadMark> =
    Recent::new(TableNo::ReadMarks).undoable();
/// The numbers of the main timeline's events that name a member. None is deleted, so that they
/// can be read as of any horizon.
const MENTIONS: Table<(OwnedUserId, OwnedRoomId, u64), ()> = Table::new(TableNo::Mentions);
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

/// Newest first.
pub fn mentions(
    rows: &Rows,
    room: &RoomId,
    user: &UserId,
    after: u64,
    upto: u64,
) -> impl Iterator<Item = u64> {
    let range = (user, room, after + 1)..=(user, room, upto);
    MENTIONS.range(rows, range).rev().map(|row| row.key.2)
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
        let mut mark = self.get(rows, user);
        if tally.notifying <= mark.tally.notifying {
            return;
        }
        if mark.mentions > 0 {
            let passed = mentions(rows, self.room, user, mark.tally.notifying, tally.notifying);
            mark.mentions -= passed.count() as u32;
        }
        self.moved.insert(user.to_owned(), ReadMark { tally, ..mark });
    }

    pub fn read_thread(&mut self, txn: &mut Txn, user: &UserId, root: Option<&EventId>, upto: u64) {
        if upto > 0 && upto > thread(txn, self.room, user, root) {
            THREAD_MARKS.put(txn, (self.room, user, root.map_or("", EventId::as_str)), upto);
            let thread = root.map(ToOwned::to_owned);
            self.in_threads.push(ThreadMark { user: user.to_owned(), thread, upto });
        }
    }

    pub fn mention(&mut self, txn: &mut Txn, user: &UserId, number: u64) {
        let mut mark = self.get(txn, user);
        mark.mentions += 1;
        MENTIONS.put(txn, (user, self.room, number), &());
        self.moved.insert(user.to_owned(), mark);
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
