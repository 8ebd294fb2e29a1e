//! Local members' read marks.
//!
//! A member's unread counts are the room's tally less the tally at their mark. So an event writes
//! a mark only for its sender and for those whom it mentions, however many members there are.

use std::collections::BTreeMap;

use halyard_model::{ReadMark, Tally};
use halyard_partition::{Recent, Rows, Table, Txn};
use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};

const MARKS: Recent<(OwnedRoomId, OwnedUserId), ReadMark> = Recent::new(31);
/// Unread mentions, by the room's count of notifying events at each.
const MENTIONS: Table<(OwnedUserId, OwnedRoomId, u64), ()> = Table::new(32);

fn mark(rows: &Rows, room: &RoomId, user: &UserId) -> ReadMark {
    MARKS.get_or_later(rows, (room, user)).unwrap_or_default()
}

/// The mark at a horizon where the room's tally is `tally`. One busy sender must not get a whole
/// batch of users refused, so a mark that has since moved many times reads as "all read".
pub fn mark_within(rows: &Rows, room: &RoomId, user: &UserId, tally: Tally) -> ReadMark {
    let mark = mark(rows, room, user);
    match tally.notifying.checked_sub(mark.tally.notifying) {
        Some(unread) if unread >= mark.mentions.into() => mark,
        _ => ReadMark { tally, mentions: 0 },
    }
}

/// The marks that one commit moves.
pub struct Marks<'a> {
    room: &'a RoomId,
    moved: BTreeMap<OwnedUserId, ReadMark>,
}

impl<'a> Marks<'a> {
    pub fn new(room: &'a RoomId) -> Self {
        Self { room, moved: BTreeMap::new() }
    }

    fn get(&self, rows: &Rows, user: &UserId) -> ReadMark {
        self.moved.get(user).copied().unwrap_or_else(|| mark(rows, self.room, user))
    }

    /// Unlike other moves, a join is published even if the mark stays: workers start from it.
    pub fn join(&mut self, txn: &mut Txn, user: &UserId, tally: Tally) {
        self.moved.insert(user.to_owned(), self.get(txn, user));
        self.read_upto(txn, user, tally);
    }

    /// A mark never moves back.
    pub fn read_upto(&mut self, txn: &mut Txn, user: &UserId, tally: Tally) {
        let ReadMark { tally: before, mut mentions } = self.get(txn, user);
        if tally.notifying <= before.notifying {
            return;
        }
        if mentions > 0 {
            let passed = (user, self.room, before.notifying)..=(user, self.room, tally.notifying);
            for key in MENTIONS.range(txn, passed).map(|row| row.key).collect::<Vec<_>>() {
                MENTIONS.delete(txn, key);
                mentions -= 1;
            }
        }
        self.moved.insert(user.to_owned(), ReadMark { tally, mentions });
    }

    /// `tally` includes the event that mentions `user`.
    pub fn mention(&mut self, txn: &mut Txn, user: &UserId, tally: Tally) {
        let mut mark = self.get(txn, user);
        mark.mentions += 1;
        MENTIONS.put(txn, (user, self.room, tally.notifying), &());
        self.moved.insert(user.to_owned(), mark);
    }

    /// Undoes [`Self::mention`], unless the user has read that event or was never told of it.
    pub fn withdraw_mention(&mut self, txn: &mut Txn, user: &UserId, tally: Tally) {
        let key = (user, self.room, tally.notifying);
        if MENTIONS.contains(txn, key) {
            MENTIONS.delete(txn, key);
            let mark = self.get(txn, user);
            self.moved.insert(user.to_owned(), ReadMark { mentions: mark.mentions - 1, ..mark });
        }
    }

    pub fn save(self, txn: &mut Txn) -> Vec<(OwnedUserId, ReadMark)> {
        for (user, mark) in &self.moved {
            MARKS.put(txn, (self.room, user), *mark);
        }
        self.moved.into_iter().collect()
    }
}
