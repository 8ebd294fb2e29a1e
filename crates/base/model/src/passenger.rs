//! Small bodies of large rooms, which ride in their records.
//!
//! In a large cluster a fetch shares its packets with no other, and those cost as much as many
//! kilobytes more in a packet of the feed. So a body that many workers want is cheaper sent to all.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Commit, Record};

const BYTES_PER_MEMBER: usize = 4;
const BODY_BYTES_MAX: usize = 8 << 10;
/// Holds the feed to 2 MB/s more, however busy the large rooms are.
const BATCH_BYTES_MAX: usize = 16 << 10;

/// Stays encoded, since most workers pass over it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Passenger(Bytes);

impl Passenger {
    /// `None` if the body is better fetched. `least_bytes` spares encoding it to find that out.
    pub fn of(body: &Commit, least_bytes: usize) -> Option<Self> {
        let Commit::Room(room) = body else { return None };
        let limit = BODY_BYTES_MAX.min(BYTES_PER_MEMBER * room.totals.joined as usize);
        let encode = || postcard::to_stdvec(body).expect("a body can be encoded");
        let encoded = (least_bytes <= limit).then(encode)?;
        (encoded.len() <= limit).then(|| Self(encoded.into()))
    }

    pub fn body(&self) -> Commit {
        postcard::from_bytes(&self.0).expect("a passenger is an encoded body")
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Joins records into one batch, without the passengers that it has no room for.
    pub fn board(records: Vec<Vec<Record>>) -> Vec<Record> {
        let mut batch: Vec<_> = records.into_iter().flatten().collect();
        let mut room = BATCH_BYTES_MAX;
        for record in &mut batch {
            if let Record::Commit(record) = record {
                record.body.take_if(|body| body.bytes() > room);
                room -= record.body.as_ref().map_or(0, Self::bytes);
            }
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ruma::{owned_room_id, owned_user_id};

    use super::*;
    use crate::{CommitNo, CommitRecord, PartitionId, RoomCommit, RoomTotals};

    /// About `bytes` long.
    fn body(joined: u32, bytes: usize) -> Commit {
        Commit::Room(Arc::new(RoomCommit {
            room: owned_room_id!("!r:a"),
            timeline: Vec::new(),
            gap: false,
            deltas: Vec::new(),
            sender: None,
            redacted: Vec::new(),
            receipts: Vec::new(),
            key_changes: vec![owned_user_id!("@ninety:a"); bytes / 10],
            read_marks: Vec::new(),
            unread: Default::default(),
            forgotten_by: None,
            totals: RoomTotals { joined, ..RoomTotals::default() },
        }))
    }

    #[test]
    fn a_body_rides_only_if_it_is_small_for_its_room() {
        let ridden = |body: &Commit| Passenger::of(body, 0).map(|passenger| passenger.body());
        assert_eq!(ridden(&body(100, 200)), Some(body(100, 200)));
        assert_eq!(ridden(&body(100, 1000)), None);
        assert_eq!(ridden(&body(80_000, 9000)), None);
    }

    #[test]
    fn a_crowded_batch_keeps_every_record_and_the_bodies_that_fit() {
        let record = |bytes| {
            vec![Record::Commit(CommitRecord {
                partition: PartitionId(0),
                commit: CommitNo(1),
                recorded: CommitNo(0),
                room: None,
                users: Vec::new(),
                outgoing: false,
                body: Passenger::of(&body(80_000, bytes), 0),
            })]
        };
        let batch = Passenger::board([7000, 7000, 7000, 200].map(record).into());
        let rides = batch.iter().map(|it| matches!(it, Record::Commit(it) if it.body.is_some()));
        assert!(rides.eq([true, true, false, true]));
    }
}
