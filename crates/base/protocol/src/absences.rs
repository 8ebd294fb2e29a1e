//! Lets a user do without a partition on which they have only rooms that they have left.
//!
//! A roster says only that they once had one there. So their account keeps an [`Absence`], and
//! their return shows in the roster too:
//!
//! 1. The partition [numbers](NumberAbsence) the absence. From then on, the first commit that
//!    changes a membership of theirs names the [end](end_of) of that number in its record.
//! 2. Rooms are decided side by side, so the [turns](AwaitTurns) that may not have seen the number end.
//! 3. Only then are their rooms read, and [kept](KeepAbsence) in their account.
//!
//! So while a roster lacks that end, nothing has changed since the read. A false match costs a wait.

use halyard_model::{Era, Frontier, Hint, Membership, PartitionId, Position, Result, Roster};
use halyard_wire::Message;
use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};

use crate::{Owned, PARTITION_ITSELF, history::MemberRoom, ordered, request};

const MOST_CHANGES: usize = 1024;

pub fn end_of(user: &str, number: u64) -> Hint {
    Hint::of(&format!("absence {number} of {user}"))
}

pub fn is_outside(membership: Option<Membership>) -> bool {
    matches!(membership, None | Some(Membership::Leave | Membership::Ban))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Absence {
    pub partition: PartitionId,
    pub position: Position,
    era: Era,
    partition_count: u16,
    number: u64,
    rooms: Vec<MemberRoom>,
}

impl Absence {
    pub fn can_hold(rooms: &[MemberRoom]) -> bool {
        let changes = rooms.iter().map(|room| room.memberships.len()).sum();
        (1..=MOST_CHANGES).contains(&changes) && rooms.iter().all(|it| is_outside(it.membership()))
    }

    pub fn new(
        log: &Frontier,
        partition: PartitionId,
        number: u64,
        rooms: Vec<MemberRoom>,
    ) -> Option<Self> {
        let (position, era, partition_count) = (log.position, log.era(), log.map.partition_count());
        Self::can_hold(&rooms).then_some(Self {
            partition,
            position,
            era,
            partition_count,
            number,
            rooms,
        })
    }

    /// The user's rooms on `partition`, if their memberships there are sure to be the same as of `log`.
    /// `roster` is that partition's, as of then or later, with no split between.
    pub fn rooms_on(
        &self,
        user: &str,
        log: &Frontier,
        partition: PartitionId,
        roster: &Roster,
    ) -> Option<Vec<MemberRoom>> {
        let holder_then = log.map.ancestry(partition).find(|id| id.0 < self.partition_count);
        let lasts = holder_then == Some(self.partition)
            && self.position <= log.position
            && log.seems_whole_since(self.era, self.position)
            && log.is_sure_of(partition)
            && !roster.may_hold(end_of(user, self.number));
        let is_there = |it: &&MemberRoom| log.map.partition_of(it.room.as_str()) == partition;
        lasts.then(|| self.rooms.iter().filter(is_there).cloned().collect())
    }
}

/// Gives the same number until that has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NumberAbsence(pub OwnedUserId);
request!(Command NumberAbsence -> u64 {
    const CLASS: crate::Class = crate::Class::Background;
});

impl Owned for NumberAbsence {
    fn owner(&self) -> &str {
        PARTITION_ITSELF
    }
}

/// Is answered once all that was being decided when it came has a position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitTurns;
request!(Command AwaitTurns -> () {
    const CLASS: crate::Class = crate::Class::Background;
    const AWAITS_JOBS: bool = true;
});

impl Owned for AwaitTurns {
    fn owner(&self) -> &str {
        PARTITION_ITSELF
    }
}

/// Replaces only an earlier one of its partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepAbsence {
    pub user: OwnedUserId,
    pub absence: Absence,
}
request!(Command KeepAbsence by user -> () {
    const CLASS: crate::Class = crate::Class::Background;
});
ordered!(ByState: NumberAbsence, AwaitTurns, KeepAbsence);

/// Those that have ended too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadAbsences {
    pub user: OwnedUserId,
    pub partitions: Vec<PartitionId>,
}
request!(Query ReadAbsences by user -> Vec<Absence>);

/// Asks a worker whether the user was sure to be absent from a partition at some time during the call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsAbsent {
    pub user: OwnedUserId,
    pub partition: PartitionId,
    /// As the caller knows it. After a split the answer would be about fewer rooms.
    pub partition_count: u16,
}

impl Message for IsAbsent {
    const NAME: &'static str = "sync.IsAbsent";
    const IS_QUESTION: bool = true;
    type Reply = Result<bool>;
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use halyard_model::{ClusterMap, Epoch};

    use super::*;

    /// Its last line is a known issue. That absence may well be true.
    #[test]
    fn an_absence_outlasts_a_forcing_that_lost_nothing_but_not_a_restore() {
        let map = ClusterMap { partitions: vec![Default::default()], ..Default::default() };
        let (old, partition) = (Frontier::new(Epoch(7 << 32), Arc::new(map)), PartitionId(0));
        let lasts = |position, inherited, last_sign_of_loss| {
            let (era, position, rooms) = (old.era(), Position(position), Vec::new());
            let absence =
                Absence { partition, position, era, partition_count: 1, number: 1, rooms };
            let mut log = Frontier {
                epoch: Epoch(8 << 32),
                position: Position(20),
                inherited: Position(inherited),
                whole_since: Position(inherited + 1),
                replaced: [old.epoch].into(),
                ..old.clone()
            };
            log.set_last_sign_of_loss(last_sign_of_loss);
            absence.rooms_on("@ann:a", &log, partition, &Roster::default()).is_some()
        };
        assert!(lasts(5, 9, Some(Position(0))));
        assert!(!lasts(5, 9, Some(Position(6))), "something was lost before the forcing");
        assert!(!lasts(12, 9, Some(Position(0))), "the forced log never had that position");
        assert!(!lasts(5, 9, None));
    }
}
