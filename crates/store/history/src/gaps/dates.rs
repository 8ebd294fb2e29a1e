//! Keeps the guess that a hole leads to an event from deciding who reads it, or whether it is purged.
//!
//! Depth says only that a hole *may* lead to an event. A new message on an old branch is as shallow as
//! that branch. So a hole draws no event that was written after
//!
//! - its gap opened, or
//! - one of our users, who is not back, went out at a later commit: its place would show it to them.
//!
//! And no event goes below the floor of a purge unless it is old by its own date.

use std::collections::{HashMap, HashSet};

use halyard_model::{CommitNo, Membership};
use halyard_partition::{Rows, THIS_COMMIT};
use ruma::{OwnedUserId, RoomId, ServerName};

use super::{holes, slot::Slot};
use crate::{
    purging::{self, Floor},
    state,
};

/// All of a room's past lies behind a join, so other servers' clocks get more room there.
const MAX_LEAD_AT_JOIN_MS: u64 = 3_600_000;

/// It reads only what it is asked about, and that once.
pub(super) struct Dates<'a> {
    rows: &'a Rows,
    ours: &'a ServerName,
    room: &'a RoomId,
    floor: Option<Floor>,
    /// An event is old if it is dated up to this.
    old_upto_ms: Option<u64>,
    joins: HashMap<CommitNo, Option<u64>>,
    /// The commits after this one have been searched for departures, and these users met.
    searched: CommitNo,
    met: HashSet<OwnedUserId>,
    /// Newest first, each with the earliest date of any from its commit on.
    departures: Vec<(CommitNo, u64)>,
}

impl<'a> Dates<'a> {
    pub fn new(
        rows: &'a Rows,
        ours: &'a ServerName,
        room: &'a RoomId,
        purged_ms: Option<u64>,
    ) -> Self {
        let (joins, met, departures) = Default::default();
        let floor = purging::floor(rows, room);
        let old_upto_ms = floor.and_then(|it| it.old_upto_ms.into_inner()).or(purged_ms);
        Self { rows, ours, room, floor, old_upto_ms, joins, searched: THIS_COMMIT, met, departures }
    }

    /// Whether an event of this date may be put before `gap` with no known descendant there.
    pub fn allow_guess(&mut self, gap: CommitNo, written_ms: u64) -> bool {
        self.joined_ms(gap).is_none_or(|it| written_ms <= it.saturating_add(MAX_LEAD_AT_JOIN_MS))
            && self.first_departure_after(gap).is_none_or(|it| written_ms <= it)
    }

    /// The first slot that is not purged, if `slot` is and an event of this date is too new for that.
    pub fn spare(&mut self, slot: Slot, written_ms: u64) -> Option<Slot> {
        let floor = self.floor.filter(|it| it.covers(slot.commit, slot.start))?;
        let after = Slot::after(floor.place);
        (Some(written_ms) > self.old_upto_ms).then_some(if floor.place.index < 0 {
            after.next()
        } else {
            after
        })
    }

    /// For the gap before a join, which has no date but that join's.
    fn joined_ms(&mut self, gap: CommitNo) -> Option<u64> {
        let Self { rows, ours, room, .. } = *self;
        *self.joins.entry(gap).or_insert_with(|| {
            holes::date_of(rows, room, gap).is_none().then_some(())?;
            let moves = state::local_moves(rows, ours, room, CommitNo(gap.0 - 1), gap);
            moves.filter(|it| it.to == Some(Membership::Join)).map(|it| it.written_ms).max()
        })
    }

    fn first_departure_after(&mut self, gap: CommitNo) -> Option<u64> {
        let (rows, room, joined) = (self.rows, self.room, Some(Membership::Join));
        if gap < self.searched {
            let moves = state::local_moves(rows, self.ours, room, gap, self.searched).rev();
            for gone in moves.filter(|it| it.from == joined && it.to != joined) {
                let is_last = self.met.insert(gone.user.clone());
                if is_last && state::membership(rows, room, &gone.user) != joined {
                    let later = self.departures.last().map_or(u64::MAX, |it| it.1);
                    self.departures.push((gone.commit, gone.written_ms.min(later)));
                }
            }
            self.searched = gap;
        }
        let later = self.departures.partition_point(|(commit, _)| *commit > gap);
        Some(self.departures[..later].last()?.1)
    }
}
