//! How long a replica bears the silence of its leader, or a leader that of its quorum.
//!
//! Usually that is one [lease](LEASE). But on starved machines a vote or a heartbeat can take longer, and
//! then each campaign would undo the last. So patience grows with three signs that the whole group is slow:
//! this node's own timers are late, the calls of an election take long, or terms follow each other quickly.
//! A leader's silences never make it grow. They only keep it from shrinking again.

use std::{convert::Infallible, io, time::Duration};

use crate::{
    campaign::LEASE, pace::TICK, replica::Replica, standing::round_trip_to_majority, types::Raft,
};

pub const MOST_PATIENCE: Duration = LEASE.saturating_mul(8);
/// A failover with a split vote, and the handover back, are not slowed.
const FREE_TERMS: u32 = 3;
/// So much time with short silences halves it, and takes one term off the count.
const CALM_SPELL: Duration = Duration::from_secs(1);
/// A leader's knowledge of its quorum is up to two round trips old, and those vary.
const TRIPS_BORNE: u32 = 3;
/// An append and its answer wait for the processor several times, where a tick does once.
const WAITS_IN_A_ROUND: u32 = 4;
/// So much starvation is none.
const HICCUPS: Duration = Duration::from_millis(100);

pub async fn adapt_patience(replica: &Replica, raft: &Raft) -> io::Result<Infallible> {
    let mut patience = Patience::default();
    loop {
        let (silence, round_trip) = match replica.leaders_silence(raft) {
            _ if raft.is_leader() => (replica.quorums_silence(raft), Duration::ZERO),
            Some(silence) if silence < LEASE => (silence, Duration::ZERO),
            silence => (silence.unwrap_or(Duration::MAX), round_trip_to_majority(replica, raft)),
        };
        *replica.learnt_patience.lock() =
            patience.tick(replica.storage.term(), silence, round_trip);
        replica.pulse.ticks(1).await;
    }
}

impl Replica {
    pub fn patience(&self) -> Duration {
        let starved = WAITS_IN_A_ROUND * self.pulse.starvation().saturating_sub(HICCUPS);
        (LEASE + starved).max(*self.learnt_patience.lock()).min(MOST_PATIENCE)
    }
}

/// It has no IO and no clock. Time is counted in ticks, so that a starved process is the more patient.
#[derive(Default)]
struct Patience {
    length: Duration,
    term: Option<u64>,
    recent_terms: u32,
    calm_for: Duration,
}

impl Patience {
    /// `round_trip` is that to a majority, while the replica has no leader.
    fn tick(&mut self, term: u64, silence: Duration, round_trip: Duration) -> Duration {
        let is_calm = silence < (self.length / 4).max(2 * TICK);
        self.calm_for = if is_calm { self.calm_for + TICK } else { Duration::ZERO };
        if self.term.replace(term).is_some_and(|last| last != term) {
            self.length *= if self.recent_terms == FREE_TERMS { 2 } else { 1 };
            (self.recent_terms, self.calm_for) =
                (FREE_TERMS.min(self.recent_terms + 1), Duration::ZERO);
        } else if self.calm_for >= CALM_SPELL {
            self.recent_terms = self.recent_terms.saturating_sub((self.length == LEASE).into());
            (self.length, self.calm_for) = (self.length / 2, Duration::ZERO);
        }
        self.length = self.length.max(TRIPS_BORNE * round_trip + TICK).clamp(LEASE, MOST_PATIENCE);
        self.length
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn after(patience: &mut Patience, ticks: u32, term: u64, silence: Duration) -> u128 {
        (0..ticks).fold(0, |_, _| patience.tick(term, silence, Duration::ZERO).as_millis())
    }

    #[test]
    fn only_a_run_of_short_terms_slows_elections_and_a_lasting_leader_ends_that() {
        let patience = &mut Patience::default();
        let lengths = [0, 1, 2, 3, 4, 5, 6, 7].map(|term| after(patience, 5, term, Duration::MAX));
        assert_eq!(lengths, [350, 350, 350, 350, 700, 1400, 2800, 2800]);

        assert_eq!(after(patience, 60, 7, TICK), 350);
        assert_eq!([8, 9, 10].map(|term| after(patience, 5, term, Duration::MAX)), [350; 3]);
    }

    #[test]
    fn a_slow_election_leaves_patience_for_as_long_as_the_leader_is_as_slow() {
        let patience = &mut Patience::default();
        assert_eq!(patience.tick(1, Duration::MAX, MS * 400), MS * 1300);
        assert_eq!(after(patience, 600, 2, MS * 400), 1300);
        assert_eq!(after(patience, 20, 2, TICK), 350);
        assert_eq!(after(patience, 600, 2, MS * 400), 350, "a slow leader alone earns none");
    }
}
