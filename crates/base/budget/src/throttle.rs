//! Refuses here what a gate on another node would refuse, since its refusal costs that node a call.
//!
//! Each refusal from there is followed by several of the same class here, except of work that ranks
//! well before it. They are counted and not timed, so that they suit any number of callers.

use std::{collections::BTreeMap, time::Duration};

use halyard_model::{PartitionId, Result};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng};
use tokio::time::Instant;

use crate::{
    Claim, Class,
    ranks::{HALF_LIFE, Ranks, Refusals},
};

const FOLLOWERS: u32 = 16;
/// A refusal says nothing about a later time than this.
const HEEDED_FOR: Duration = Duration::from_secs(1);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);

pub struct Throttle(Mutex<(Lanes, StdRng)>);

type Lanes = BTreeMap<(PartitionId, Class), Full>;

/// A class that a partition has lately refused.
struct Full {
    first_refused_at: Instant,
    refused_at: Instant,
    to_refuse: u32,
    /// What ranks no later than this is sent all the same.
    spares: Duration,
    ranks: Ranks,
    refusals: Refusals,
    /// Halved with the ranks, so about two half-lives' worth.
    sent: u32,
}

impl Throttle {
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new((BTreeMap::new(), StdRng::seed_from_u64(seed))))
    }

    pub fn check(&self, partition: PartitionId, claim: Claim) -> Result<()> {
        let (partitions, dice) = &mut *self.0.lock();
        let Some(full) = partitions.get_mut(&(partition, claim.class)) else { return Ok(()) };
        let now = Instant::now();
        full.sent = full.sent.unbounded_shr(full.ranks.age(now));
        let rank = full.ranks.charge(claim, claim.work.into());
        if full.to_refuse > 0 && now < full.refused_at + HEEDED_FOR && rank > full.spares {
            full.to_refuse -= 1;
            return Err(full.refusals.refuse(now, 2 * HALF_LIFE / full.sent.max(1), dice));
        }
        full.sent += 1;
        if now > full.refused_at + FORGOTTEN_AFTER {
            partitions.remove(&(partition, claim.class));
        }
        Ok(())
    }

    pub fn note_refusal(&self, partition: PartitionId, claim: Claim) {
        let ((partitions, dice), now) = (&mut *self.0.lock(), Instant::now());
        let full = partitions.entry((partition, claim.class)).or_insert_with(|| {
            let (to_refuse, spares, refusals, sent) = Default::default();
            let ranks = Ranks::new(now, dice);
            Full {
                first_refused_at: now,
                refused_at: now,
                to_refuse,
                spares,
                ranks,
                refusals,
                sent,
            }
        });
        // At first, nothing is known of who sends how much.
        if now >= full.first_refused_at + HALF_LIFE {
            full.spares = full.ranks.charge(claim, 0) / 2;
            (full.refused_at, full.to_refuse) = (now, FOLLOWERS);
        }
    }
}
