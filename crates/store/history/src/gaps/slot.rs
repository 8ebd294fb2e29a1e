//! Divides a gap's indexes into one slot for each depth.
//!
//! ```text
//! i64::MIN      depth 0      depth 2^40      Cursor::END_OF_GAP      0
//! | below any depth | by depth      | by date       | unused         | live events
//! ```
//!
//! Anyone in a room can raise its depth to the maximum, where all later events stay. Those go by their
//! dates. The ancestors of an event that claims too small a depth or date count down from it.

use std::ops::Range;

use halyard_model::{CommitNo, Cursor};
use halyard_protocol::rooms::Moment;
use serde::{Deserialize, Serialize};

use crate::events::Place;

const INDEXES_A_SLOT: i64 = 1 << 20;
const DEPTH_0: i64 = i64::MIN + (1 << 61);
const MAX_DEPTH: u64 = 1 << 40;
/// Each millisecond from 2020 to 2053 has a slot.
const DATES_MS: Range<u64> = 1_577_836_800_000..2_650_000_000_000;

/// A run of indexes in the gap before one commit. Part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot {
    pub commit: CommitNo,
    /// Its holes have this index, and its events the next ones.
    pub start: i64,
}

impl Slot {
    pub fn start_of_gap(commit: CommitNo) -> Self {
        Self { commit, start: i64::MIN }
    }

    /// It holds no events, but the holes that the commit's own events leave.
    pub fn end_of_gap(commit: CommitNo) -> Self {
        Self { commit, start: Cursor::END_OF_GAP }
    }

    /// The ceiling for the ancestors of the event at `place`.
    pub fn before(Place { commit, index }: Place) -> Self {
        Self { commit, start: index.min(Cursor::END_OF_GAP) & -INDEXES_A_SLOT }
    }

    /// The floor for the descendants of the event at `place`.
    pub fn after(place: Place) -> Self {
        match place.index < Cursor::END_OF_GAP {
            true => Self::before(place),
            false => Self::end_of_gap(place.commit).next(),
        }
    }

    /// The slot of `written` in the ceiling's gap, or the nearest that is below the ceiling and not
    /// below the floor. An event may share its parent's slot, since it is listed last there.
    pub fn between(floor: Option<Self>, ceiling: Self, written: Moment) -> Self {
        let since_ms =
            written.origin_server_ts.clamp(DATES_MS.start, DATES_MS.end) - DATES_MS.start;
        let rank = match written.depth < Moment::GREATEST_DEPTH {
            true => written.depth.min(MAX_DEPTH),
            false => MAX_DEPTH + since_ms,
        };
        let own = DEPTH_0 + rank as i64 * INDEXES_A_SLOT;
        let start = own.min(ceiling.start.saturating_sub(INDEXES_A_SLOT));
        let floor = floor.filter(|floor| *floor <= ceiling);
        floor.into_iter().fold(Self { start, ..ceiling }, Self::max)
    }

    /// At the greatest depth, only this says that a hole here does not lead to an event.
    pub fn is_dated_before(self, written: Moment) -> bool {
        written.depth >= Moment::GREATEST_DEPTH
            && self <= Self::between(None, Self::end_of_gap(self.commit), written)
    }

    pub fn next(self) -> Self {
        Self { start: self.start + INDEXES_A_SLOT, ..self }
    }

    /// Those for its events.
    pub fn indexes(self) -> Range<i64> {
        self.start + 1..self.next().start
    }
}
