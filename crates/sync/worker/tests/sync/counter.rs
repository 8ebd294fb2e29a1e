//! The real store's counting of unread events, for histories with threads, receipts and redactions.

use halyard_history::{HistoryMemo, RoomChange};
use halyard_model::{Commit, Delta, Position, RoomCommit, Unread};
use halyard_partition::testing::MemoryPartition;
use halyard_protocol::history::{CountUnread, SetReceipt};
use ruma::server_name;

pub struct Counter {
    store: MemoryPartition,
    /// Each commit's position in the world, and in `store`.
    positions: Vec<(Position, Position)>,
}

impl Counter {
    pub fn new() -> Self {
        let store = MemoryPartition::new(|it| halyard_history::register(it, server_name!("here")));
        Self { store, positions: Vec::new() }
    }

    /// Commits `body` to the store too, and gives it what that does to the counts.
    pub fn count(&mut self, body: &mut RoomCommit, position: Position) {
        let (before, room) = (self.store.position(), body.room.clone());
        // The store makes the delta of a redacted key itself.
        let is_change =
            |Delta { new, .. }: &&Delta| !body.redacted.iter().any(|it| Some(it) == new.as_ref());
        let change = RoomChange {
            timeline: body.timeline.clone(),
            deltas: body.deltas.iter().filter(is_change).cloned().collect(),
            redacted: body.redacted.clone(),
            ..RoomChange::default()
        };
        let written = match body.receipts.first().cloned() {
            Some(receipt) => self.store.write(SetReceipt { room, receipt }),
            None => self.store.transact(room.as_str(), |txn| {
                let memo = &mut HistoryMemo::default();
                halyard_history::commit(txn, server_name!("here"), &room, change.clone(), memo);
                Ok(())
            }),
        };
        written.unwrap();
        self.positions.push((position, self.store.position()));
        if let Some((.., Commit::Room(counted))) = self.store.commits(before).pop() {
            body.totals.tally = counted.totals.tally;
            (body.read_marks, body.unread) = (counted.read_marks.clone(), counted.unread.clone());
        }
    }

    pub fn unread(&self, query: CountUnread, now: Position) -> Unread {
        let (_, at) = self.positions.iter().rfind(|(position, _)| *position <= now).unwrap();
        self.store.read_at(*at, query).unwrap()
    }
}
