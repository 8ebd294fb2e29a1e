//! The rows of the rooms' graphs. A message replaces the head, and adds one of the [`nodes`].
//!
//! A query reads the graph as of its horizon. Its head bounds the rows that are only ever added,
//! and it reads no marks or caveats.

use std::sync::Arc;

use halyard_graph::{
    Caveats, Doubt, EventNo, FailedSticky, Gist, Ground, Head, Marks, Node, Outset, Page, Review,
    Revisit, Seal, SlotNo, Storage, Writes,
};
use halyard_model::{MEMBER, StateKey};
use halyard_partition::{Rows, Table, TableNo, Txn};
use ruma::{EventId, OwnedEventId, OwnedRoomId, OwnedServerName, RoomId, ServerName};

use crate::nodes::{self, EVENT_NUMBERS};

pub const HEADS: Table<(OwnedRoomId,), Head> = Table::new(TableNo::RoomHeads).undoable();
const PAGES: Table<(OwnedRoomId, u32), Arc<Page>> = Table::new(TableNo::StatePages);
const MARKS: Table<(OwnedRoomId, OwnedEventId), Marks> = Table::new(TableNo::EventMarks);
/// By type, then a member's server, then state key.
const SLOTS: Table<(OwnedRoomId, String, String, String), SlotNo> = Table::new(TableNo::StateSlots);
const CAVEATS: Table<(OwnedRoomId, OwnedEventId), Caveats> = Table::new(TableNo::Caveats);
const DEPARTURES: Table<(OwnedRoomId, OwnedServerName), EventNo> =
    Table::new(TableNo::Departures).undoable();
const CAUSES: Table<(OwnedRoomId, OwnedServerName), EventNo> =
    Table::new(TableNo::Causes).undoable();
pub const DOUBTS: Table<(OwnedRoomId, OwnedEventId), Doubt> =
    Table::new(TableNo::Doubts).undoable();
const GROUNDS: Table<(OwnedRoomId, EventNo), Ground> = Table::new(TableNo::EventGrounds).undoable();
const REVISITS: Table<(OwnedRoomId, EventNo, u32), Revisit> = Table::new(TableNo::Revisits);
const OUTSETS: Table<(OwnedRoomId, EventNo), Outset> = Table::new(TableNo::Outsets);
const REVIEWS: Table<(OwnedRoomId,), Review> = Table::new(TableNo::Reviews).undoable();
const SEALS: Table<(OwnedRoomId,), Seal> = Table::new(TableNo::Seals).undoable();
const FAILED_STICKY: Table<(OwnedRoomId,), Vec<FailedSticky>> = Table::new(TableNo::FailedSticky);
/// Disk format 4 wrote 0 for none.
pub const ENTRIES: Table<(OwnedRoomId,), EventNo> = Table::new(TableNo::RoomEntries);

pub struct RoomRows<'a> {
    pub rows: &'a Rows,
    pub room: &'a RoomId,
}

impl Storage for RoomRows<'_> {
    fn node(&self, no: EventNo) -> Arc<Node> {
        nodes::get(self, no, self)
    }

    fn gist(&self, no: EventNo) -> Gist {
        nodes::stored(self, no).gist()
    }

    fn page(&self, no: u32) -> Arc<Page> {
        PAGES.get(self.rows, (self.room, no)).expect("a numbered page is stored")
    }

    fn find(&self, id: &EventId) -> Option<EventNo> {
        EVENT_NUMBERS.get(self.rows, (id, self.room))
    }

    fn marks(&self, id: &EventId) -> Marks {
        MARKS.get(self.rows, (self.room, id)).unwrap_or_default()
    }

    fn caveats(&self, id: &EventId) -> Caveats {
        CAVEATS.get(self.rows, (self.room, id)).unwrap_or_default()
    }

    fn doubt(&self, id: &EventId) -> Option<Doubt> {
        DOUBTS.get(self.rows, (self.room, id))
    }

    fn ground(&self, no: EventNo) -> Ground {
        GROUNDS.get(self.rows, (self.room, no)).unwrap_or_default()
    }

    fn revisit(&self, after: EventNo, nth: u32) -> Option<Revisit> {
        REVISITS.get(self.rows, (self.room, after, nth))
    }

    fn outset(&self, after: EventNo) -> Outset {
        OUTSETS.get(self.rows, (self.room, after)).expect("an outset is stored with its revisit")
    }

    fn review(&self) -> Option<Review> {
        REVIEWS.get(self.rows, (self.room,))
    }

    fn failed_sticky(&self) -> Vec<FailedSticky> {
        FAILED_STICKY.get(self.rows, (self.room,)).unwrap_or_default()
    }

    fn is_sticky(&self, id: &EventId) -> bool {
        halyard_history::if_sticky(self.rows, self.room, id).is_some()
    }

    fn seal(&self) -> Option<Seal> {
        SEALS.get(self.rows, (self.room,))
    }

    fn entry(&self) -> Option<EventNo> {
        ENTRIES.get(self.rows, (self.room,))
    }

    fn departure(&self, server: &ServerName) -> EventNo {
        DEPARTURES.get(self.rows, (self.room, server)).unwrap_or_default()
    }

    fn cause(&self, server: &ServerName) -> EventNo {
        CAUSES.get(self.rows, (self.room, server)).unwrap_or_default()
    }

    fn missing_depth(&self, event: Option<&EventId>) -> u64 {
        halyard_history::missing_depth(self.rows, self.room, event)
    }

    fn slot(&self, key: &StateKey) -> Option<SlotNo> {
        SLOTS.get(self.rows, slot_key(self.room, key))
    }

    fn member_slots(&self, server: &ServerName) -> Vec<SlotNo> {
        SLOTS.scan(self.rows, (self.room, MEMBER, server.as_str())).map(|row| row.value).collect()
    }
}

/// The head as of the reader's horizon. Messages leave no copy of it, so they are taken back here.
pub fn head(rows: &Rows, room: &RoomId) -> Option<Head> {
    let (mut written, mut head) = HEADS.stamped(rows, (room,))?;
    while rows.takes_back(written) {
        written = nodes::written(rows, room, head.last_event())?;
        if rows.takes_back(written) {
            head.drop_last_event();
        }
    }
    Some(head)
}

/// Whether a user of any other server ever had a membership.
pub fn names_remote_user(rows: &Rows, room: &RoomId, ours: &ServerName) -> bool {
    let mut members = SLOTS.scan(rows, (room, MEMBER));
    [members.next(), members.next_back()]
        .into_iter()
        .flatten()
        .any(|row| row.key.2 != ours.as_str())
}

/// All but the nodes. `earlier` is the stored head.
pub fn write(txn: &mut Txn, room: &RoomId, earlier: &Head, writes: &Writes) {
    let heads = if writes.head.only_extends(earlier) { HEADS.without_undo() } else { HEADS };
    heads.put(txn, (room,), &writes.head);
    writes.pages.iter().for_each(|(no, page)| PAGES.put(txn, (room, *no), page));
    writes.marks.iter().for_each(|(id, marks)| MARKS.put(txn, (room, id), marks));
    writes.caveats.iter().for_each(|(id, caveats)| CAVEATS.put(txn, (room, id), caveats));
    writes.doubts.iter().for_each(|(id, doubt)| DOUBTS.put(txn, (room, id), doubt));
    writes.lifted_doubts.iter().for_each(|id| DOUBTS.delete(txn, (room, id)));
    writes.grounds.iter().for_each(|(no, ground)| GROUNDS.put(txn, (room, *no), ground));
    for run in writes.revisits.chunk_by(|one, other| one.0 == other.0) {
        let last = REVISITS.scan(txn, (room, run[0].0)).next_back();
        for (nth, (after, revisit)) in (last.map_or(0, |row| row.key.2 + 1)..).zip(run) {
            REVISITS.put(txn, (room, *after, nth), revisit);
        }
    }
    writes.outsets.iter().for_each(|(after, outset)| OUTSETS.put(txn, (room, *after), outset));
    match &writes.review {
        Some(Some(review)) => REVIEWS.put(txn, (room,), review),
        Some(None) => REVIEWS.delete(txn, (room,)),
        None => {}
    }
    match &writes.failed_sticky {
        Some(left) if left.is_empty() => FAILED_STICKY.delete(txn, (room,)),
        Some(left) => FAILED_STICKY.put(txn, (room,), left),
        None => {}
    }
    match &writes.seal {
        Some(Some(seal)) => SEALS.put(txn, (room,), seal),
        Some(None) => SEALS.delete(txn, (room,)),
        None => {}
    }
    writes.departures.iter().for_each(|(server, last)| DEPARTURES.put(txn, (room, server), last));
    writes.causes.iter().for_each(|(server, cause)| CAUSES.put(txn, (room, server), cause));
    writes.entry.iter().for_each(|entry| ENTRIES.put(txn, (room,), entry));
    writes.slots.iter().for_each(|(key, slot)| SLOTS.put(txn, slot_key(room, key), slot));
}

/// A server's users of whom we hold any member event.
pub fn users_of(rows: &Rows, room: &RoomId, server: &ServerName) -> Vec<ruma::OwnedUserId> {
    let slots = SLOTS.scan(rows, (room, MEMBER, server.as_str()));
    slots.filter_map(|row| row.key.3.try_into().ok()).collect()
}

fn slot_key<'a>(room: &'a RoomId, key: &'a StateKey) -> (&'a RoomId, &'a str, &'a str, &'a str) {
    let server =
        key.key.split_once(':').filter(|_| key.is_member()).map_or("", |(_, server)| server);
    (room, &key.kind, server, &key.key)
}
