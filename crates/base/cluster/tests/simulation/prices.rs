//! What it costs a machine to send. Without a price, a node with many peers is as quick as any other.

use std::{collections::BTreeMap, time::Duration};

use rand::{RngExt, rngs::StdRng};

use crate::{network::Time, world::World};

#[derive(Clone, Copy, Debug)]
pub struct Prices {
    pub packet: Duration,
    /// To encode, encrypt and send.
    pub megabyte: Duration,
    /// Bodies here are tiny, so each counts for so many bytes more.
    pub body_bytes: usize,
    /// What each record adds to a round of the quorum.
    pub record: Duration,
    /// The mean of a delay that has a long tail, for each packet.
    pub jitter: Duration,
}

impl Prices {
    pub const FREE: Self = Self {
        packet: Duration::ZERO,
        megabyte: Duration::ZERO,
        body_bytes: 0,
        record: Duration::ZERO,
        jitter: Duration::ZERO,
    };

    /// Chosen by hand, to match virtual machines of one core at the peak of `workloads/tern.toml`.
    pub const ONE_CORE: Self = Self {
        packet: Duration::from_micros(225),
        megabyte: Duration::from_millis(24),
        body_bytes: 240,
        record: Duration::from_micros(3),
        jitter: Duration::from_micros(700),
    };

    /// For a load that has so many times fewer commits, and should weigh as much.
    pub const fn with_commits_heavier(self, times: u32) -> Self {
        let (megabyte, record) =
            (self.megabyte.saturating_mul(times), self.record.saturating_mul(times));
        Self { megabyte, record, ..self }
    }

    pub fn draw_jitter(&self, rng: &mut StdRng) -> Duration {
        if self.jitter.is_zero() {
            return Duration::ZERO;
        }
        self.jitter.mul_f64(-rng.random_range(f64::EPSILON..1.0).ln())
    }
}

/// By node, when it will have sent all that it has been given.
pub type Senders = BTreeMap<usize, Time>;

impl World {
    /// Returns when the packet has left. A node sends one at a time.
    pub fn pay(&mut self, node: usize, bytes: usize, bodies: usize) -> Time {
        let node = self.network.machine_of(node);
        let Prices { packet, megabyte, body_bytes, .. } = self.shape.prices;
        let cost = packet + megabyte.mul_f64((bytes + bodies * body_bytes) as f64 / 1e6);
        let cost = cost.div_f64((self.speed)(node, self.now));
        if self.judge.steady.contains(&self.now) {
            *self.judge.sending.entry(node).or_default() += cost;
        }
        let done = self.senders.entry(node).or_default();
        *done = self.now.max(*done) + cost;
        *done
    }
}
