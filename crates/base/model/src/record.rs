//! The thin records that the log orders and every worker reads.

use std::{num::NonZeroU32, sync::Arc};

use ruma::{OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{CommitNo, Era, Frontier, Hint, MapChange, ParcelId, PartitionId, Position};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(from = "crate::released::AnyRecord")]
pub enum Record {
    Commit(CommitRecord),
    Typing(TypingRecord),
    MapChange(Arc<MapChange>),
    Reign(Reign),
}

/// The first record of each leader of the log, and its way to say what every replica must hear.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reign {
    /// Drawn at random.
    pub number: NonZeroU32,
    pub kind: ReignKind,
    /// See [`Frontier::unproven`].
    pub unproven: Arc<[PartitionId]>,
    /// See [`Frontier::whole_since`].
    pub may_have_lost: bool,
    /// Each takes effect if [`Frontier::may_grant`] says so.
    pub grants: Arc<[(PartitionId, Grant)]>,
}

/// The log's leave for a partition to go on without replicas that are silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The upper half of the partition's Raft terms from now on.
    pub generation: u64,
    /// The term and index of the last entry in the Raft log with which it goes on.
    pub base: (u64, u64),
    /// That log holds this commit, which is the last that was ordered.
    pub commit: CommitNo,
    pub hash: CommitHash,
}

/// Why a [`Grant`] loses nothing that was acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ground {
    /// Enough replicas were heard, so the log stands in for none.
    Peers,
    /// The log [is sure](Frontier::is_sure_of) of its last commit.
    Proof,
}

/// What a reign says of a log that has restarted whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReignKind {
    #[default]
    Ordinary,
    /// The log may yet have to order again some commits that were acknowledged before its disks
    /// went back. Nobody is answered as of such a frontier.
    Provisional,
    /// The log may lack such commits too, but history is lost, and it orders none.
    AfterLoss,
}

impl ReignKind {
    /// Such a reign, with a random number.
    pub fn number(self, random: u32) -> Reign {
        let number = NonZeroU32::new(random).unwrap_or(NonZeroU32::MIN);
        let (unproven, grants) = Default::default();
        Reign { number, kind: self, unproven, may_have_lost: false, grants }
    }
}

/// A running hash of a partition's commits. Two copies with the same one hold the same history.
///
/// Its upper half repeats the lower half of the one before, so the log can tell from a record alone
/// whether it follows the last that was ordered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitHash(#[serde(with = "postcard::fixint::le")] pub u64);

impl CommitHash {
    /// Before the first commit, and of every commit that was made before format 5.
    pub const NONE: Self = Self(0);

    /// That of the next commit, whose own contents hash to `digest`.
    pub fn then(self, digest: u64) -> Self {
        let own = xxh3_64_with_seed(&digest.to_le_bytes(), self.0) as u32;
        Self(self.0 << u32::BITS | u64::from(own.max(1)))
    }

    pub fn follows(self, previous: Self) -> bool {
        self.0 >> u32::BITS == u64::from(previous.0 as u32)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitRecord {
    pub partition: PartitionId,
    pub commit: CommitNo,
    pub hash: CommitHash,
    /// That of the leader which sent it. See [`Grant`].
    pub generation: u64,
    /// A replica that has applied this commit knows the position of every commit up to here.
    pub recorded: CommitNo,
    pub room: Option<Hint>,
    /// Local users whose account, or whose own membership of the room, this commit changes.
    /// Remote users who are new to the room are here too, with the room itself. So is each bridge
    /// that the commit concerns.
    pub users: Vec<Hint>,
    /// An access token of that account may have ceased to work.
    pub changes_sessions: bool,
    /// The commit queued something for other homeservers.
    pub outgoing: bool,
    /// The body was also sent ahead under this id. A worker that it has not reached fetches it.
    pub parcel: Option<ParcelId>,
    /// The commit [splits](crate::Splits) its partition, and this child goes on from it too.
    pub child: Option<PartitionId>,
}

/// Typing has no body in any partition, so its record carries full ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TypingRecord {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    /// How long the user counts as typing; 0 means that they stopped.
    pub timeout_ms: u32,
    /// The log takes a notice only if this is at or after the user's last one in the room.
    pub seen: Seen,
    /// The user is local, and other homeservers are in the room.
    pub outgoing: bool,
}

impl TypingRecord {
    pub fn new(room: OwnedRoomId, user: OwnedUserId, timeout_ms: u32) -> Self {
        Self { room, user, timeout_ms, seen: Seen::default(), outgoing: false }
    }

    pub fn having_seen(self, log: &Frontier) -> Self {
        Self { seen: Seen::new(log.era(), log.position), ..self }
    }

    /// A hash of the room and the user.
    pub fn typist(&self) -> u64 {
        xxh3_64_with_seed(self.user.as_bytes(), xxh3_64(self.room.as_bytes()))
    }

    /// A hash of what it says.
    pub fn digest(&self) -> u64 {
        self.typist() ^ u64::from(self.timeout_ms)
    }
}

/// A position and its era, in the one number that a stored notice has room for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen(u64);

impl Seen {
    pub fn new(era: Era, position: Position) -> Self {
        Self(position.0 ^ Self::mask(era))
    }

    /// The position, unless it is of another era than `log` is now in.
    pub fn in_era_of(self, log: &Frontier) -> Option<Position> {
        Some(Position(self.0 ^ Self::mask(log.era()))).filter(|seen| *seen <= log.position)
    }

    /// An epoch's eras differ in their low half. Moved up, a wrong one gives a position far ahead.
    fn mask(era: Era) -> u64 {
        era.0.rotate_left(u32::BITS)
    }
}
