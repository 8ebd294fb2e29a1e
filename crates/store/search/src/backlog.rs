//! What a room has that an index lacks. Indexing and searching both read it here, so they agree.

use halyard_history::{
    Place,
    searching::{self, Revision},
};
use halyard_model::TimelineEvent;
use halyard_partition::Rows;
use ruma::RoomId;
use serde::{Deserialize, Serialize};

use crate::document::{END, START};

/// How far an index has followed one room.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    /// It has the events up to this place.
    listed: Place,
    /// It has them as this revision left them, or a later one.
    revised: Revision,
    /// It has none up to this place.
    pub floor: Place,
}

pub enum Change {
    /// Whatever the index has at this place is out of date.
    Outdated(Place),
    Listed(Place, TimelineEvent),
}

impl Mark {
    /// For a room of which nothing is indexed.
    pub fn new(rows: &Rows) -> Self {
        Self { listed: START, revised: (rows.upto(), END), floor: START }
    }

    /// Hands each change to `take` and moves past it, while `has_time`. Says whether that was all.
    pub fn follow(
        &mut self,
        rows: &Rows,
        room: &RoomId,
        has_time: impl Fn() -> bool,
        mut take: impl FnMut(Change),
    ) -> bool {
        self.floor = searching::floor(rows, room).unwrap_or(START);
        for revision @ (_, place) in searching::revisions_after(rows, room, self.revised) {
            if !has_time() {
                return false;
            }
            if self.floor < place && place <= self.listed {
                take(Change::Outdated(place));
                if let Some(event) = searching::listed_at(rows, room, place) {
                    take(Change::Listed(place, event));
                }
            }
            // The log does not vouch for a commit after the horizon, so that is read again.
            self.revised = revision.min((rows.upto(), END));
        }
        for (place, event) in searching::listed_after(rows, room, self.listed.max(self.floor)) {
            if !has_time() {
                return false;
            }
            take(Change::Listed(place, event));
            self.listed = place;
        }
        true
    }
}
