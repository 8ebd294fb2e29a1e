//! Reads on beyond the head of a backlog, for the rows of rooms that have little waiting.
//!
//! Such a row is delivered early. The cursor passes it only when the head gets there, so another
//! sender would repeat it.

use std::collections::HashMap;

use halyard_model::{CommitNo, Hint, PartitionId};
use itertools::Itertools;

use super::{Backlog, Held, Lane, MAX_BYTES_FOR_QUIET, MAX_HELD_BYTES};
use crate::convoy::Page;

/// A room of which this much is held is not quiet.
const MAX_BYTES_A_ROOM: usize = 64 << 10;
/// Leaves room for the partitions of which nothing is held.
const MAX_BYTES_WITH_EARLY: usize = MAX_BYTES_FOR_QUIET - MAX_HELD_BYTES;
const MAX_EARLY_ROWS: usize = 10_000;

#[derive(Default)]
pub struct Scout {
    /// Every row up to here has been looked at.
    upto: CommitNo,
    /// The rooms of which a row was left for the head, each with the last. Later rows must follow it.
    left: HashMap<Option<Hint>, CommitNo>,
    /// The rows that it took, each with how many of its payloads are still owed.
    pub early: HashMap<CommitNo, usize>,
}

impl Backlog {
    /// The row after which the scout should read, if it should.
    pub(super) fn unscouted(&self, lane: &Lane) -> Option<CommitNo> {
        let has_room =
            self.held_bytes < MAX_BYTES_WITH_EARLY && lane.scout.early.len() < MAX_EARLY_ROWS;
        Some(lane.scout.upto.max(lane.taken)).filter(|upto| has_room && *upto < lane.cursor.newest)
    }

    pub(super) fn scout(&mut self, partition: PartitionId, page: Page) {
        let Lane { cursor, taken, scout, changed, .. } = self.lanes.entry(partition).or_default();
        let mut bytes = HashMap::<_, usize>::new();
        for held in self.held.iter().filter(|held| held.partition == partition) {
            *bytes.entry(held.line().1).or_default() += held.bytes();
        }
        scout.left.retain(|_, last| *last > *taken);
        (scout.upto, *changed) = (page.upto, true);
        for (commit, row) in page.rows {
            cursor.newest = cursor.newest.max(commit);
            let row = row.into_iter().map(|owed| Held { owed, partition, commit }).collect_vec();
            let rooms = || row.iter().map(|held| held.line().1);
            let is_busy = |room| {
                scout.left.contains_key(&room) || bytes.get(&room) >= Some(&MAX_BYTES_A_ROOM)
            };
            if rooms().any(is_busy) {
                scout.left.extend(rooms().map(|room| (room, commit)));
                continue;
            }
            scout.early.insert(commit, row.len());
            for held in row {
                *bytes.entry(held.line().1).or_default() += held.bytes();
                self.held_bytes += held.bytes();
                self.held.push_back(held);
            }
        }
    }
}
