//! The queue and the budgets that one node shares out. Nodes in one process share none of them.
//!
//! Their time is the runtime's, and all of their randomness comes from the node's seed. So in paused time,
//! the same seed and the same arrivals give the same waits and refusals.

use std::{fmt, sync::Arc, time::Duration};

use halyard_health::Meter;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::Instant;

use crate::{
    Budget, Gate, Intake, Places, Room, drawn::Answers, gate::threads, principal::Allotments,
};

const BODIES_BYTES: usize = 512 << 20;
/// One partition's writes get a quarter.
const STRANDED_BYTES: usize = BODIES_BYTES / 2;
const REPLIES_BYTES: u32 = 512 << 20;
const REPLIES_PATIENCE: Duration = Duration::from_secs(8);

/// A handle that is free to copy, since each connection has one. What it points to is never freed.
#[derive(Clone, Copy)]
pub struct Resources(pub(crate) &'static Shared);

pub(crate) struct Shared {
    /// For the requests of clients and other servers.
    pub gate: Gate,
    pub intake: Mutex<Intake>,
    pub allotments: Allotments,
    pub answers: Answers,
    bodies: Places,
    stranded: Places,
    replies: Budget,
    dice: Mutex<StdRng>,
}

impl Default for Resources {
    fn default() -> Self {
        Self::new(Arc::default(), 0)
    }
}

impl Resources {
    /// Clients must not know the `seed`, or they could choose names that are ranked with another's.
    pub fn new(meter: Arc<Meter>, seed: u64) -> Self {
        let mut dice = StdRng::seed_from_u64(seed);
        Self(Box::leak(Box::new(Shared {
            gate: Gate::new(dice.random(), Some(meter)),
            intake: Mutex::new(Intake::new(Instant::now(), threads(), dice.random())),
            allotments: Allotments::default(),
            answers: Answers::default(),
            bodies: Places::new(BODIES_BYTES),
            stranded: Places::new(STRANDED_BYTES),
            replies: Budget::new(REPLIES_BYTES, REPLIES_PATIENCE),
            dice: Mutex::new(dice),
        })))
    }

    /// The next of the node's random numbers, such as the seed of a further gate.
    pub fn draw(self) -> u64 {
        self.0.dice.lock().random()
    }

    /// The bytes that request bodies take.
    pub fn bodies(self) -> &'static Places {
        &self.0.bodies
    }

    /// The bytes of large writes that wait for partitions which are down. Their bodies wait with them.
    pub fn stranded(self) -> &'static Places {
        &self.0.stranded
    }

    /// The bytes of large replies to other nodes. Each caller has a budget of its own, but a store has many callers.
    pub fn replies(self) -> &'static Budget {
        &self.0.replies
    }

    /// The gate holds requests back while woken polls wait for long.
    pub fn note_answers_wait(self, wait: Duration) {
        self.0.gate.note_answers_wait(wait);
    }

    pub fn needs_to_know_room(self) -> bool {
        self.0.intake.lock().is_in_use()
    }

    pub fn note_room(self, room: Room) {
        let mut intake = self.0.intake.lock();
        let before = intake.per_s();
        intake.hear(Instant::now(), room);
        let per_s = intake.per_s();
        drop(intake);
        match (before, per_s) {
            (None, None) => return,
            (None, Some(_)) => tracing::info!(?room, "the cluster is short of room for messages"),
            (Some(_), None) => tracing::info!("the cluster has room for all messages again"),
            (Some(_), Some(_)) => tracing::debug!(?room, per_s, "messages are limited"),
        }
        metrics::gauge!("halyard_intake_limit").set(per_s.unwrap_or_default());
    }
}

impl fmt::Debug for Resources {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Resources")
    }
}
