//! Slows the elections of a group that cannot keep a leader.
//!
//! On starved machines a vote or a heartbeat can take longer than the election timeout, and then
//! each campaign undoes the last. So once terms follow each other quickly, a replica bears ever
//! longer silences before it campaigns. So does one whose node is late, since it may be the one that
//! was not listening. Either votes for others as before.

use std::{convert::Infallible, io, sync::atomic::Ordering::Relaxed, time::Duration};

use openraft::{ServerState, async_runtime::WatchReceiver};

use crate::{campaign::LEASE, pace::TICK, replica::Replica, types::Raft};

/// A failover with a split vote, and the handover back, are not slowed.
const FREE_TERMS: u32 = 3;
const MOST_DOUBLINGS: u32 = 3;
/// So much time under a leader takes one term off the count.
const FORGIVEN_AFTER: Duration = Duration::from_secs(1);
const PATIENCE_WHEN_LATE: Duration = TICK.saturating_mul(3);

pub async fn hold_back_hasty_elections(replica: &Replica, raft: &Raft) -> io::Result<Infallible> {
    let (mut backoff, pulse) = (Backoff::default(), &replica.pulse);
    loop {
        let (term, leads) = {
            let metrics = raft.metrics();
            let now = metrics.borrow_watched();
            (now.current_term, now.state == ServerState::Leader)
        };
        let is_heard = replica.leaders_silence(raft).is_some_and(|silence| silence < 2 * TICK);
        // A leader whose handover failed must be free to campaign.
        let is_late = !leads && pulse.load().reading.is_late();
        let may_campaign = backoff.tick(term, is_heard || leads, is_late);
        replica.may_campaign.store(may_campaign, Relaxed);
        // Raft's own timer knows nothing of roll calls.
        let has_timer =
            may_campaign && replica.quiet_silence(raft).is_none_or(|it| it >= 2 * LEASE);
        if has_timer != raft.runtime_config().is_elect_enabled() {
            raft.runtime_config().elect(has_timer);
        }
        pulse.ticks(1).await;
    }
}

/// Time is counted in ticks, so that a starved process is the more patient.
#[derive(Default)]
struct Backoff {
    term: Option<u64>,
    recent_terms: u32,
    led: Duration,
    /// Since a leader was heard or a term began.
    quiet: Duration,
    /// Between 0 and 1, so that replicas do not campaign together.
    jitter: f32,
}

impl Backoff {
    /// Returns whether this replica may campaign until the next tick.
    fn tick(&mut self, term: u64, is_led: bool, is_late: bool) -> bool {
        if self.term.replace(term).is_some_and(|last| last != term) {
            self.recent_terms = (self.recent_terms + 1).min(FREE_TERMS + MOST_DOUBLINGS);
            (self.led, self.quiet, self.jitter) = (Duration::ZERO, Duration::ZERO, rand::random());
        } else if is_led {
            (self.led, self.quiet) = (self.led + TICK, Duration::ZERO);
        } else {
            self.quiet += TICK;
        }
        if self.led >= FORGIVEN_AFTER {
            (self.led, self.recent_terms) = (Duration::ZERO, self.recent_terms.saturating_sub(1));
        }
        let doublings = self.recent_terms.saturating_sub(FREE_TERMS);
        let backed_off = (LEASE * (1 << doublings)).mul_f32(0.5 + self.jitter / 2.0);
        (doublings == 0 || self.quiet >= backed_off)
            && (!is_late || self.quiet >= PATIENCE_WHEN_LATE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long after `term` began, with no leader, the replica may campaign.
    fn wait_in(backoff: &mut Backoff, term: u64) -> Duration {
        TICK * (0..).take_while(|_| !backoff.tick(term, false, false)).count() as u32
    }

    #[test]
    fn a_late_replica_campaigns_only_after_several_of_its_own_ticks_without_a_leader() {
        let mut backoff = Backoff::default();
        let is_led = [true, false, false, true, false, false, false];
        let may_campaign = is_led.map(|is_led| backoff.tick(1, is_led, true));
        assert_eq!(may_campaign, [false, false, false, false, false, false, true]);
    }

    #[test]
    fn only_a_run_of_short_terms_slows_elections_and_a_lasting_leader_ends_that() {
        let mut backoff = Backoff::default();
        let waits: Vec<_> = (0..10).map(|term| wait_in(&mut backoff, term)).collect();
        assert_eq!(waits[..4], [Duration::ZERO; 4]);
        assert!(waits[4] >= LEASE && (4 * LEASE..=8 * LEASE).contains(&waits[9]), "{waits:?}");

        (0..60).for_each(|_| _ = backoff.tick(9, true, false));
        assert_eq!([10, 11, 12].map(|term| wait_in(&mut backoff, term)), [Duration::ZERO; 3]);
    }
}
