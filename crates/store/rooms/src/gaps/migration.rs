//! Brings a room's gaps from disk formats 2 to 4 up to date.
//!
//! Those recorded some missing parents or none, and listed history in the order of its fetching.
//! So this looks at every event for its missing parents, and then has the gaps listed by depth.
//! What was missed since our first join is fetched in the background. That includes the redactions
//! of room version 10 which release 0.2.0 passed on without their targets.

use halyard_graph::{EventNo, Graph, Head, Server};
use halyard_history::{Refiling, first_live_event, record_hole};
use halyard_model::Result;
use halyard_partition::{Rows, Table, TableNo, Txn};
use ruma::{OwnedEventId, OwnedRoomId, RoomId};
use serde::{Deserialize, Serialize};

use super::background;
use crate::tables::{self, ENTRIES, HEADS, RoomRows};

/// Format 4's missing parents, each with an event of the commit that it goes before.
const RECORDED: [Table<(OwnedRoomId, OwnedEventId), OwnedEventId>; 2] =
    [Table::new(TableNo::MissingEvents), Table::new(TableNo::KeylessEvents)];

const EVENTS_A_STEP: EventNo = 5_000;
const ROWS_A_STEP: usize = 1_000;

#[derive(Serialize, Deserialize)]
pub enum Step {
    FindHoles {
        from: EventNo,
    },
    /// Those behind an event that waited for its key, which no stored event cites.
    KeepRecordedHoles,
    Refile(Refiling),
}

struct Room<'a> {
    server: &'a Server,
    id: &'a RoomId,
    head: Head,
}

/// Returns the next step, if there is one.
pub fn run(
    server: &Server,
    txn: &mut Txn,
    id: &RoomId,
    step: Option<Step>,
) -> Result<Option<Step>> {
    let ours = &server.identity.server_name;
    let head = HEADS.get(txn, (id,)).filter(|_| tables::names_remote_user(txn, id, ours));
    let Some(head) = head else { return Ok(None) };
    let room = Room { server, id, head };
    Ok(match step {
        None => {
            if !ENTRIES.contains(txn, (id,)) {
                let entry = room.read(txn, |graph| graph.find_entry());
                entry.iter().for_each(|entry| ENTRIES.put(txn, (id,), entry));
            }
            Some(room.find_holes(txn, 1))
        }
        Some(Step::FindHoles { from }) => Some(room.find_holes(txn, from)),
        Some(Step::KeepRecordedHoles) => Some(room.keep_recorded_holes(txn)),
        Some(Step::Refile(refiling)) => refiling
            .step(txn, ours, id, |rows, event| room.read(rows, |graph| graph.as_late(event)))
            .map(Step::Refile),
    })
}

impl Room<'_> {
    fn read<R>(&self, rows: &Rows, answer: impl FnOnce(&Graph) -> Option<R>) -> Option<R> {
        let rows = RoomRows { rows, room: self.id };
        answer(&Graph::open(self.server, self.id, self.head.clone(), &rows).ok()?)
    }

    fn find_holes(&self, txn: &mut Txn, from: EventNo) -> Step {
        let last = self.head.last_event().min(from.saturating_add(EVENTS_A_STEP));
        let first = first_live_event(txn, self.id);
        let since = first.as_ref().and_then(|id| self.read(txn, |graph| graph.as_late(id)));
        let since = since.map_or(u64::MAX, |first| first.depth);
        let mut has_missed = false;
        for no in from..=last {
            if let Some(id) = self.read(txn, |graph| graph.redaction_without_target(no, since)) {
                background::start(txn, self.id, Some(&id));
            }
            let Some(mut orphan) = self.read(txn, |graph| graph.orphan(no)) else { continue };
            if orphan.depth < since {
                // Of two overlapping joins, release 0.2.0 could list the earlier one last.
                orphan.nearest = Vec::from_iter(first.clone());
            }
            for parent in &orphan.missing_parents {
                record_hole(txn, self.id, parent, orphan.depth, &orphan.nearest);
            }
            has_missed |= orphan.depth > since;
        }
        if has_missed {
            background::start(txn, self.id, None);
        }
        match last < self.head.last_event() {
            true => Step::FindHoles { from: last + 1 },
            false => Step::KeepRecordedHoles,
        }
    }

    fn keep_recorded_holes(&self, txn: &mut Txn) -> Step {
        let mut next = Step::Refile(Refiling::default());
        for table in RECORDED {
            for row in Vec::from_iter(table.scan(txn, (self.id,)).take(ROWS_A_STEP)) {
                let (parent, listed) = (row.key.1, row.value);
                let uncited =
                    |graph: &Graph| graph.as_late(&listed).filter(|_| graph.is_unheard_of(&parent));
                if let Some(late) = self.read(txn, uncited) {
                    record_hole(txn, self.id, &parent, late.depth, &[listed]);
                }
                table.delete(txn, (self.id, &parent));
                next = Step::KeepRecordedHoles;
            }
        }
        next
    }
}
