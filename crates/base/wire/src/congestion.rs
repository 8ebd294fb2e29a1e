//! How long one end of a connection leaves between its packets. No IO happens here.
//!
//! A small machine handles a few thousand packets a second, and queues the rest where nothing can
//! jump the queue. TCP does not slow small packets down, so hundreds of peers can make that queue
//! so long that the machine seems dead. Each packet therefore carries a stamp, from which both ends
//! learn the round trip without the time that calls take. As it grows, packets get fewer and fuller.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A busy machine's ordinary delay, which slows nothing.
const TOLERATED: Duration = Duration::from_millis(25);
/// The queue settles where the gaps fit the machine, so a larger factor makes it shorter.
const GAP_PER_DELAY: u32 = 5;
const LONGEST_GAP: Duration = Duration::from_millis(600);
/// With such gaps all a node's connections together bring it 2,000 packets a second. Any delay that
/// is left has another cause, which longer gaps would only add to.
const GAP_PER_CONNECTION: Duration = Duration::from_micros(500);
/// A connection that has never been quicker than this was opened into a queue.
const LONGEST_DISTANCE: Duration = Duration::from_millis(50);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3);

/// Each time is since the connection began, by the clock of the end that first gave it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stamp {
    sent: Duration,
    /// The last stamp from the other end, plus the time since it came.
    echo: Option<Duration>,
    is_urgent: bool,
    /// How many that end has open.
    connections: u32,
}

pub struct Congestion {
    /// Its packets never wait. The callee learns that from the caller's stamps.
    pub is_urgent: bool,
    began: Instant,
    to_echo: Option<(Duration, Instant)>,
    distance: Duration,
    /// The lesser counts, so that one stall changes nothing.
    last_trips: [Duration; 2],
    measured: Option<Instant>,
    /// How many this end has open, and how many the other.
    connections: [u32; 2],
}

impl Congestion {
    pub fn new(is_urgent: bool) -> Self {
        let (began, distance) = (Instant::now(), LONGEST_DISTANCE);
        let (last_trips, connections) = Default::default();
        Self { is_urgent, began, to_echo: None, distance, last_trips, measured: None, connections }
    }

    pub fn stamp(&mut self, connections: u32) -> Stamp {
        self.connections[0] = connections;
        let recent = self.to_echo.take().filter(|(_, came)| came.elapsed() < FORGOTTEN_AFTER);
        let echo = recent.map(|(sent, came)| sent.saturating_add(came.elapsed()));
        Stamp { sent: self.began.elapsed(), echo, is_urgent: self.is_urgent, connections }
    }

    pub fn hear(&mut self, stamp: Stamp) {
        let now = Instant::now();
        self.is_urgent |= stamp.is_urgent;
        self.connections[1] = stamp.connections;
        self.to_echo = Some((stamp.sent, now));
        if let Some(echo) = stamp.echo {
            let trip = (now - self.began).saturating_sub(echo);
            self.distance = self.distance.min(trip);
            (self.last_trips, self.measured) = ([self.last_trips[1], trip], Some(now));
        }
    }

    pub fn gap(&self) -> Duration {
        self.slack().min(GAP_PER_CONNECTION * self.connections[0].max(self.connections[1]))
    }

    /// Zero unless packets have lately queued on their way.
    pub fn slack(&self) -> Duration {
        let delay =
            self.last_trips[0].min(self.last_trips[1]).saturating_sub(self.distance + TOLERATED);
        match delay.is_zero() || self.round_trip().is_none() {
            true => Duration::ZERO,
            false => LONGEST_GAP.min(delay * GAP_PER_DELAY),
        }
    }

    /// The latest, unless that is long ago.
    pub fn round_trip(&self) -> Option<Duration> {
        (self.measured?.elapsed() < FORGOTTEN_AFTER).then_some(self.last_trips[1])
    }

    /// When a packet last showed that the other end had heard this one.
    pub fn echoed_at(&self) -> Option<Instant> {
        self.measured
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// The caller's gap after calls with these times, in ms, on the way and at the callee.
    async fn gap_after(calls: &[(u64, u64)]) -> u128 {
        gap_with(2000, calls).await
    }

    async fn gap_with(callees_connections: u32, calls: &[(u64, u64)]) -> u128 {
        let (mut caller, mut callee) = (Congestion::new(false), Congestion::new(false));
        for &(queued, answering) in calls {
            let call = caller.stamp(1);
            advance(Duration::from_millis(queued)).await;
            callee.hear(call);
            advance(Duration::from_millis(answering)).await;
            caller.hear(callee.stamp(callees_connections));
        }
        caller.gap().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_lasting_queue_spaces_packets_out() {
        assert_eq!(gap_after(&[(2, 0), (2, 900), (2, 900)]).await, 0, "slow calls");
        assert_eq!(gap_after(&[(60, 0), (60, 0), (60, 0)]).await, 0, "a distant peer");
        assert_eq!(gap_after(&[(2, 0), (2, 0), (900, 0)]).await, 0, "one stall");
        assert_eq!(gap_after(&[(2, 0), (67, 0), (67, 900)]).await, 200);
        assert_eq!(gap_after(&[(900, 0), (900, 0)]).await, 600);
        assert_eq!(gap_after(&[(900, 0), (900, 0), (2, 0)]).await, 0, "it has drained");
        assert_eq!(gap_with(20, &[(900, 0), (900, 0)]).await, 10, "few peers make few packets");
    }
}
