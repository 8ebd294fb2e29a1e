//! What one destination is owed, and how far it has got in each partition's queue.
//!
//! Only the head of the backlog is in memory. When that is full, the backlog notes the newest row
//! that it was offered and is *behind* in that partition, until it has read the rows for itself. So
//! a dead peer costs two numbers a partition. Rooms take turns within that head, and a [`scout`] adds
//! the quiet ones that lie further back, so one room's backlog does not hold up the others. No IO
//! happens here.

mod scout;

use std::{
    collections::{HashMap, HashSet, VecDeque},
    sync::Arc,
};

use halyard_model::{CommitNo, Hint, PartitionId};
use halyard_protocol::outgoing::{Payload, QueueCursor};
use itertools::Itertools;

use self::scout::Scout;
use crate::{
    convoy::Page,
    pool::{Owed, Shared},
};

const MAX_PDUS: usize = 50;
const MAX_EDUS: usize = 100;
/// Well below what receivers accept. One payload always fits.
const MAX_TRANSACTION_BYTES: usize = 1 << 20;
const MAX_HELD_BYTES: usize = 1 << 20;
/// A partition of which nothing is held is read up to this, so that it waits for no other.
const MAX_BYTES_FOR_QUIET: usize = 4 << 20;
const MAX_FLEETING: usize = 50;

#[derive(Default)]
pub struct Backlog {
    lanes: HashMap<PartitionId, Lane>,
    held: VecDeque<Held>,
    held_bytes: usize,
    /// EDUs that are in no queue, and are dropped sooner than kept.
    fleeting: VecDeque<Payload>,
    /// While the peer fails, nothing more is taken into memory.
    pub stalled: bool,
    /// Partitions that have not said what is redacted. Their rooms' payloads wait until they do.
    pub silent: HashSet<PartitionId>,
}

#[derive(Default)]
struct Lane {
    cursor: QueueCursor,
    /// Every row up to here is delivered or held.
    taken: CommitNo,
    /// The rows that are held, oldest first, each with how many of its payloads are still owed.
    rows: VecDeque<(CommitNo, usize)>,
    scout: Scout,
    /// What has changed since the last save.
    changed: bool,
    passed: Vec<CommitNo>,
}

struct Held {
    owed: Owed,
    partition: PartitionId,
    commit: CommitNo,
}

impl Held {
    fn bytes(&self) -> usize {
        self.owed.shared.bytes()
    }

    fn has_to_do_with_events(&self) -> bool {
        matches!(self.owed.shared.payload, Payload::Pdu(_)) || self.owed.shared.room().is_some()
    }

    /// Payloads with the same answer keep their order. A receipt follows its room's events.
    fn line(&self) -> (PartitionId, Option<Hint>) {
        (self.partition, self.owed.shared.room())
    }
}

/// A copy of some of the head of the backlog.
pub struct Transaction {
    pub payloads: Vec<Payload>,
    /// When the newest durable payload was queued, if there is any.
    pub queued_at_ms: Option<u64>,
    /// The same for the oldest.
    pub waits_since_ms: Option<u64>,
    /// How many of the payloads are durable.
    pub held: usize,
    /// More is waiting than fitted.
    pub is_full: bool,
    /// Where the durable payloads are held, in order.
    places: Vec<usize>,
}

impl Lane {
    fn is_behind(&self) -> bool {
        self.taken < self.cursor.newest
    }

    fn pass_delivered_rows(&mut self) {
        while let Some(&(commit, 0)) = self.rows.front() {
            self.rows.pop_front();
            self.cursor.delivered = commit;
            self.passed.push(commit);
            self.changed = true;
        }
    }
}

impl Backlog {
    pub fn resume(&mut self, partition: PartitionId, cursor: QueueCursor) {
        self.lanes.insert(partition, Lane { cursor, taken: cursor.delivered, ..Lane::default() });
    }

    /// Takes note of a row. Every row that names this destination is offered, in order.
    pub fn offer(&mut self, partition: PartitionId, commit: CommitNo, row: Vec<Owed>) {
        let lane = self.lanes.entry(partition).or_default();
        if commit <= lane.cursor.newest.max(lane.taken) {
            return;
        }
        let was_behind = lane.is_behind();
        if !was_behind {
            // The rows in between are for others, so a later catch-up need not read them.
            let before = CommitNo(commit.0 - 1);
            if lane.cursor.delivered >= lane.cursor.newest {
                lane.cursor.delivered = before;
            }
            lane.taken = before;
        }
        lane.cursor.newest = commit;
        lane.changed = true;
        if !was_behind
            && !self.stalled
            && self.held_bytes
                < if lane.rows.is_empty() { MAX_BYTES_FOR_QUIET } else { MAX_HELD_BYTES }
        {
            lane.taken = commit;
            self.hold(partition, commit, row);
        }
    }

    pub fn offer_fleeting(&mut self, edu: Payload) {
        if !self.stalled {
            self.fleeting.push_back(edu);
            self.fleeting.drain(..self.fleeting.len().saturating_sub(MAX_FLEETING));
        }
    }

    fn hold(&mut self, partition: PartitionId, commit: CommitNo, row: Vec<Owed>) {
        if !row.is_empty() {
            self.lanes.entry(partition).or_default().rows.push_back((commit, row.len()));
        }
        for owed in row {
            let held = Held { owed, partition, commit };
            self.held_bytes += held.bytes();
            self.held.push_back(held);
        }
    }

    fn has_room_for(&self, lane: &Lane) -> bool {
        self.held_bytes
            < if lane.rows.is_empty() { MAX_BYTES_FOR_QUIET } else { MAX_HELD_BYTES / 2 }
    }

    /// The partitions that are worth reading now, and after which row.
    pub fn wanted(&self) -> Vec<(PartitionId, CommitNo)> {
        let next = |lane: &Lane| match self.unscouted(lane) {
            // A scout that has set out goes first, as long as there is anything to send meanwhile.
            Some(after) if after > lane.taken && !lane.rows.is_empty() => Some(after),
            _ if self.has_room_for(lane) => Some(lane.taken),
            unscouted => unscouted,
        };
        let behind = self.lanes.iter().filter(|(_, lane)| lane.is_behind());
        behind.filter_map(|(partition, lane)| Some((*partition, next(lane)?))).collect()
    }

    /// Takes a page that was read as [`wanted`](Self::wanted) asked.
    pub fn catch_up(&mut self, partition: PartitionId, after: CommitNo, page: Page) {
        if let Some(lane) = self.lanes.get(&partition)
            && (after > lane.taken
                || !self.has_room_for(lane) && self.unscouted(lane) == Some(after))
        {
            return self.scout(partition, page);
        }
        let lane = self.lanes.entry(partition).or_default();
        if let Some((last, _)) = page.rows.last() {
            lane.cursor.newest = lane.cursor.newest.max(*last);
        } else if lane.cursor.delivered >= lane.taken {
            lane.cursor.delivered = page.upto;
        }
        lane.taken = page.upto;
        lane.changed = true;
        for (commit, row) in page.rows {
            let lane = self.lanes.entry(partition).or_default();
            match lane.scout.early.remove(&commit) {
                Some(owed) => lane.rows.push_back((commit, owed)),
                None => self.hold(partition, commit, row),
            }
        }
        self.lanes.entry(partition).or_default().pass_delivered_rows();
    }

    /// What to send next, with at most `most` durable payloads. They stay until it is delivered.
    pub fn next(&mut self, most: usize) -> Option<Transaction> {
        let mut payloads: Vec<_> = self.fleeting.drain(..).collect();
        let waits =
            |held: &Held| self.silent.contains(&held.partition) && held.has_to_do_with_events();
        let ready = || self.held.iter().enumerate().filter(|(_, held)| !waits(held));
        let mut places = self.fitting(ready().map(|(place, _)| place).take(most), payloads.len());
        let is_full = ready().nth(places.len()).is_some();
        if is_full {
            let mut counts = HashMap::<_, usize>::new();
            let turns = ready().map(|(place, held)| {
                (*counts.entry(held.line()).and_modify(|count| *count += 1).or_default(), place)
            });
            let in_turn = turns.sorted_unstable().map(|(_, place)| place);
            places = self.fitting(in_turn.take(most), payloads.len());
            places.sort_unstable();
        }
        let fitting = || places.iter().map(|place| &self.held[*place].owed);
        let queued_at_ms = fitting().map(|owed| owed.queued_at_ms).max();
        let waits_since_ms = fitting().map(|owed| owed.queued_at_ms).min();
        payloads.extend(fitting().map(|owed| owed.shared.payload.clone()));
        let held = places.len();
        (!payloads.is_empty()).then_some(Transaction {
            payloads,
            queued_at_ms,
            waits_since_ms,
            held,
            is_full,
            places,
        })
    }

    /// The first of `places` that fit a transaction which has so many EDUs already.
    fn fitting(&self, places: impl Iterator<Item = usize>, mut edus: usize) -> Vec<usize> {
        let (mut pdus, mut bytes) = (0, 0);
        let fitting = places.take_while(|place| {
            let (payload, full) =
                (&self.held[*place].owed.shared.payload, bytes >= MAX_TRANSACTION_BYTES);
            bytes += payload.json().as_str().len();
            match payload {
                Payload::Pdu(_) => pdus += 1,
                Payload::Edu(_) => edus += 1,
            }
            !full && pdus <= MAX_PDUS && edus <= MAX_EDUS
        });
        fitting.collect()
    }

    /// Puts a redacted event in the place of its original, which has the same signatures.
    pub fn redact(&mut self, redacted: &Arc<Shared>) {
        let Some(wanted) = redacted.signatures() else { return };
        for held in &mut self.held {
            if held.owed.shared.signatures() == Some(wanted) && redacted.bytes() < held.bytes() {
                self.held_bytes = self.held_bytes + redacted.bytes() - held.bytes();
                held.owed.shared = redacted.clone();
            }
        }
    }

    /// The rows that a transaction's events are from.
    pub fn rows_of(&self, transaction: &Transaction) -> HashMap<PartitionId, Vec<CommitNo>> {
        let held = transaction.places.iter().map(|place| &self.held[*place]);
        let events = held.filter(|held| matches!(held.owed.shared.payload, Payload::Pdu(_)));
        events.map(|held| (held.partition, held.commit)).dedup().into_group_map()
    }

    /// Brings a transaction that is to be repeated up to date with redactions.
    pub fn refresh(&self, transaction: &mut Transaction) {
        let durable = transaction.payloads.len() - transaction.held;
        for (payload, place) in transaction.payloads[durable..].iter_mut().zip(&transaction.places)
        {
            *payload = self.held[*place].owed.shared.payload.clone();
        }
    }

    /// Whether [`refresh`](Self::refresh) would change nothing.
    pub fn is_current(&self, transaction: &Transaction) -> bool {
        let durable = &transaction.payloads[transaction.payloads.len() - transaction.held..];
        let held = transaction.places.iter().map(|place| &self.held[*place].owed.shared.payload);
        held.eq(durable)
    }

    pub fn delivered(&mut self, transaction: Transaction) {
        for place in transaction.places.into_iter().rev() {
            let held = self.held.remove(place).expect("only a delivery takes from what is held");
            self.held_bytes -= held.bytes();
            let lane = self.lanes.entry(held.partition).or_default();
            let row = lane.rows.partition_point(|(commit, _)| *commit < held.commit);
            *lane.scout.early.get_mut(&held.commit).unwrap_or_else(|| &mut lane.rows[row].1) -= 1;
            lane.pass_delivered_rows();
        }
    }

    /// Nothing is owed, and every cursor has been saved. A new backlog would do as well.
    pub fn is_settled(&self) -> bool {
        self.held.is_empty()
            && self.fleeting.is_empty()
            && self.lanes.values().all(|lane| !lane.changed && !lane.is_behind())
    }

    /// The cursor, if it has changed since this was last called, and the rows that it passed.
    pub fn take_progress(
        &mut self,
        partition: PartitionId,
    ) -> Option<(QueueCursor, Vec<CommitNo>)> {
        let lane = self.lanes.get_mut(&partition).filter(|lane| lane.changed)?;
        lane.changed = false;
        Some((lane.cursor, std::mem::take(&mut lane.passed)))
    }
}

#[cfg(test)]
mod tests;
