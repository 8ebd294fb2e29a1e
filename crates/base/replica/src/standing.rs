//! How a node is judged as a leader.
//!
//! Its [reading](halyard_health) says how long a round of its work waits, and how much room it has. A
//! leader that is slow gives way to a replica that would do better, as [`plan`](crate::plan) decides.
//!
//! A node cannot measure its own absence. So a leader also watches whether the others answer it, and
//! hands the lead back only to one that has done so, and has had room, throughout its *probation*. That doubles each time,
//! so a node that keeps failing ends up left alone.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use halyard_wire::Lane;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;

use crate::{
    pace::TICK,
    replica::Replica,
    types::{GroupId, Raft, ReplicaId},
};

/// A follower that is unheard for longer would have been replaced, had it led.
pub const ANSWERS_WITHIN: Duration = TICK.saturating_mul(3);
/// Leading a group takes about four times as much of a node as keeping a copy of it does, on top of that.
const UNITS_OF_A_COPY: u32 = 1;
pub const UNITS_OF_A_LEAD: u32 = 4;
/// The log's leader runs no commands, so a copy is a larger part of its work.
const UNITS_OF_THE_LOGS_COPY: u32 = 2;
const FIRST_PROBATION: Duration = Duration::from_secs(1);
const MOST_DOUBLINGS: u32 = 6;
/// So much time without a handover to a node takes one doubling back.
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);

/// Adds this replica's work and waits to its node's load, and watches the others while it leads.
pub async fn watch(replica: &Replica, raft: &Raft, probations: &Mutex<Probations>) -> Infallible {
    let copy = if replica.group == GroupId::LOG { UNITS_OF_THE_LOGS_COPY } else { UNITS_OF_A_COPY };
    loop {
        replica.pulse.ticks(1).await;
        if !raft.is_leader() {
            replica.pulse.note_replica(copy, Duration::ZERO, replica.disk.stall());
            probations.lock().tick([]);
            continue;
        }
        let (units, trip) = (copy + UNITS_OF_A_LEAD, round_trip_to_majority(replica, raft));
        replica.pulse.note_replica(units, trip, replica.disk.stall());
        let metrics = raft.metrics();
        let now = metrics.borrow_watched();
        let voters = now.membership_config.voter_ids();
        let heard = voters.filter(|id| replica.has_answered(&now, id, ANSWERS_WITHIN));
        probations.lock().tick(heard);
    }
}

/// Of the network alone, so that a follower's slow disk is not blamed on this node. Zero if too few
/// were heard lately.
pub fn round_trip_to_majority(replica: &Replica, raft: &Raft) -> Duration {
    let stored = raft.metrics().borrow_watched().membership_config.clone();
    let members = replica.members.borrow();
    let peers = stored.voter_ids().filter(|id| *id != replica.storage.id);
    let peers = peers.filter_map(|id| stored.get_node(&id)).map(|node| members.locate(node));
    let trips = peers.filter_map(|peer| replica.network.round_trip(&peer.address, Lane::Urgent));
    let mut trips = Vec::from_iter(trips.chain([Duration::ZERO]));
    trips.sort();
    trips.get(stored.voter_ids().count() / 2).copied().unwrap_or_default()
}

/// What one replica remembers of the others. It has no IO and no clock.
#[derive(Default)]
pub struct Probations {
    /// For how long each has answered this leader without a gap.
    steady: BTreeMap<ReplicaId, Duration>,
    /// How often each was handed the lead, and how long ago that count last changed.
    handovers: BTreeMap<ReplicaId, (u32, Duration)>,
}

impl Probations {
    fn tick(&mut self, heard: impl IntoIterator<Item = ReplicaId>) {
        self.steady = heard.into_iter().map(|id| (id, self.steady_for(id) + TICK)).collect();
        self.handovers.retain(|_, (count, age)| {
            *age += TICK;
            if *age >= FORGIVEN_AFTER {
                (*count, *age) = (*count - 1, Duration::ZERO);
            }
            *count > 0
        });
    }

    fn steady_for(&self, id: ReplicaId) -> Duration {
        self.steady.get(&id).copied().unwrap_or_default()
    }

    pub fn begin_again(&mut self, id: ReplicaId) {
        self.steady.remove(&id);
    }

    pub fn note_handover(&mut self, to: ReplicaId) {
        let (count, age) = self.handovers.entry(to).or_default();
        (*count, *age) = ((*count + 1).min(MOST_DOUBLINGS), Duration::ZERO);
    }

    /// Those whose probation is over.
    pub fn trusted(&self) -> Vec<ReplicaId> {
        let term = |id| FIRST_PROBATION * (1 << self.handovers.get(id).map_or(0, |it| it.0));
        self.steady.iter().filter(|(id, steady)| **steady >= term(id)).map(|(id, _)| *id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks of an hour in which the preferred node is handed the lead, if it is up for so many
    /// ticks at a time. It loses the lead whenever it is down.
    fn handovers(up: u32, down: u32) -> Vec<u32> {
        let (mut probations, mut it_leads) = (Probations::default(), false);
        let is_handed = |tick: &u32| {
            let is_up = tick % (up + down) < up;
            it_leads &= is_up;
            probations.tick((is_up && !it_leads).then_some(0));
            let is_trusted = probations.trusted() == [0];
            it_leads |= is_trusted;
            is_trusted.then(|| probations.note_handover(0)).is_some()
        };
        (0..36_000).filter(is_handed).collect()
    }

    #[test]
    fn a_node_that_fails_within_every_minute_is_soon_left_alone_whatever_its_rhythm() {
        for (up, down) in (1..20).chain((20..640).step_by(20)).zip([1, 8, 23].into_iter().cycle()) {
            let at = handovers(up, down);
            assert!(up >= 10 || at.is_empty(), "up for {up}: {at:?}");
            // The doublings, and then one more chance in ten minutes.
            assert!(at.len() <= 6 + 6, "up for {up}: {at:?}");
        }
    }

    #[test]
    fn a_node_that_fails_rarely_leads_again_a_second_after_each_return() {
        assert_eq!(handovers(11_000, 1000), [9, 12_009, 24_009]);
    }
}
