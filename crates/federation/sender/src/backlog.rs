//! What one destination is owed, and how far it has got in each partition's queue.
//!
//! Only the head of the backlog is in memory. When that is full, the backlog notes the newest row
//! that it was offered and is *behind* in that partition, until it has read the rows for itself. So
//! a dead peer costs two numbers a partition. No IO happens here.

use std::collections::{HashMap, VecDeque};

use halyard_model::{CommitNo, Json, PartitionId};
use halyard_protocol::outgoing::{Parcel, Payload, QueueCursor, QueuePage};
use itertools::Itertools;
use ruma::OwnedServerName;
use serde::Deserialize;
use serde_json::Value;

const MAX_PDUS: usize = 50;
const MAX_EDUS: usize = 100;
/// Well below what receivers accept. One payload always fits.
const MAX_TRANSACTION_BYTES: usize = 1 << 20;
const MAX_HELD_BYTES: usize = 1 << 20;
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
}

#[derive(Default)]
struct Lane {
    cursor: QueueCursor,
    /// Every row up to here is delivered or held.
    taken: CommitNo,
    /// What has changed since the last save.
    changed: bool,
    passed: Vec<CommitNo>,
}

struct Held {
    owed: Owed,
    /// Set on a row's last payload.
    ends: Option<(PartitionId, CommitNo)>,
}

#[derive(Clone)]
pub struct Owed {
    pub payload: Payload,
    pub queued_at_ms: u64,
}

/// A copy of the head of the backlog.
pub struct Transaction {
    pub payloads: Vec<Payload>,
    /// When the newest durable payload was queued, if there is any.
    pub queued_at_ms: Option<u64>,
    /// How many of the payloads are durable.
    pub held: usize,
    /// More is waiting than fitted.
    pub is_full: bool,
}

impl Lane {
    fn is_behind(&self) -> bool {
        self.taken < self.cursor.newest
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
        if !was_behind && !self.stalled && self.held_bytes < MAX_HELD_BYTES {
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
        for (left, owed) in (0..row.len()).rev().zip(row) {
            self.held_bytes += owed.payload.json().as_str().len();
            self.held.push_back(Held { owed, ends: (left == 0).then_some((partition, commit)) });
        }
    }

    /// The partitions that are worth reading now, and after which row.
    pub fn wanted(&self) -> Vec<(PartitionId, CommitNo)> {
        let has_room = self.held_bytes < MAX_HELD_BYTES / 2;
        let behind = self.lanes.iter().filter(|(_, lane)| has_room && lane.is_behind());
        behind.map(|(partition, lane)| (*partition, lane.taken)).collect()
    }

    /// Takes a page that was read for this destination alone, as [`wanted`](Self::wanted) asked.
    pub fn catch_up(&mut self, partition: PartitionId, page: QueuePage) {
        let lane = self.lanes.entry(partition).or_default();
        if let Some((last, _)) = page.rows.last() {
            lane.cursor.newest = lane.cursor.newest.max(*last);
        } else if lane.cursor.delivered >= lane.taken {
            lane.cursor.delivered = page.upto;
        }
        lane.taken = page.upto;
        lane.changed = true;
        for (commit, parcels) in page.rows {
            self.hold(partition, commit, parcels.iter().flat_map(unpack).collect());
        }
    }

    /// What to send next, with at most `most` durable payloads. They stay until it is delivered.
    pub fn next(&mut self, most: usize) -> Option<Transaction> {
        let mut payloads: Vec<_> = self.fleeting.drain(..).collect();
        let (mut pdus, mut edus, mut bytes) = (0, payloads.len(), 0);
        let fitting = self.held.iter().take(most).take_while(|held| {
            let full = bytes >= MAX_TRANSACTION_BYTES;
            bytes += held.owed.payload.json().as_str().len();
            match held.owed.payload {
                Payload::Pdu(_) => pdus += 1,
                Payload::Edu(_) => edus += 1,
            }
            !full && pdus <= MAX_PDUS && edus <= MAX_EDUS
        });
        let fitting: Vec<_> = fitting.map(|held| &held.owed).collect();
        let queued_at_ms = fitting.iter().map(|owed| owed.queued_at_ms).max();
        payloads.extend(fitting.iter().map(|owed| owed.payload.clone()));
        let (held, is_full) = (fitting.len(), fitting.len() < self.held.len());
        (!payloads.is_empty()).then_some(Transaction { payloads, queued_at_ms, held, is_full })
    }

    /// Puts a redacted event in the place of its original, which has the same signatures.
    pub fn redact(&mut self, redacted: &Json) {
        #[derive(Deserialize, PartialEq)]
        struct Signed {
            signatures: Value,
        }

        let Ok(wanted) = redacted.parse::<Signed>() else { return };
        for held in &mut self.held {
            if let Payload::Pdu(pdu) = &mut held.owed.payload
                && pdu.parse().is_ok_and(|signed: Signed| signed == wanted)
            {
                self.held_bytes = self.held_bytes + redacted.as_str().len() - pdu.as_str().len();
                *pdu = redacted.clone();
            }
        }
    }

    /// Brings a transaction that is to be repeated up to date with redactions.
    pub fn refresh(&self, transaction: &mut Transaction) {
        let durable = transaction.payloads.len() - transaction.held;
        for (payload, held) in transaction.payloads[durable..].iter_mut().zip(&self.held) {
            *payload = held.owed.payload.clone();
        }
    }

    pub fn delivered(&mut self, transaction: Transaction) {
        for held in self.held.drain(..transaction.held) {
            self.held_bytes -= held.owed.payload.json().as_str().len();
            if let Some((partition, commit)) = held.ends {
                let lane = self.lanes.entry(partition).or_default();
                lane.cursor.delivered = commit;
                lane.passed.push(commit);
                lane.changed = true;
            }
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

/// Splits a row among the servers that it names.
pub fn by_destination(parcels: Vec<Parcel>) -> HashMap<OwnedServerName, Vec<Owed>> {
    let mut rows = HashMap::<_, Vec<_>>::new();
    for parcel in &parcels {
        for server in parcel.destinations.iter().unique() {
            rows.entry(server.clone()).or_default().extend(unpack(parcel));
        }
    }
    rows
}

fn unpack(parcel: &Parcel) -> impl Iterator<Item = Owed> {
    let queued_at_ms = parcel.queued_at_ms;
    parcel.payloads.iter().map(move |payload| Owed { payload: payload.clone(), queued_at_ms })
}

#[cfg(test)]
mod tests;
