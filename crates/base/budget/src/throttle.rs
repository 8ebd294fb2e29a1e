//! Refuses here what a gate on another node would refuse, since its refusal costs that node a call.
//!
//! While a partition refuses a class, it is sent only a little more of that than it has lately taken.
//! Work that ranks well before what it has refused is sent all the same.

use std::{collections::BTreeMap, time::Duration};

use halyard_model::{PartitionId, Result};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::Instant;

use crate::{
    Claim, Class,
    ranks::{HALF_LIFE, Ranks, Refusals},
};

/// A partition is sent so many times what it takes, so that it never runs out of work.
const SURPLUS: f64 = 1.15;
/// A refusal says nothing about a later time than this.
const HEEDED_FOR: Duration = Duration::from_secs(1);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);

pub struct Throttle(Mutex<(Lanes, StdRng)>);

type Lanes = BTreeMap<(PartitionId, Class), Full>;

/// A class that a partition has lately refused.
struct Full {
    first_refused_at: Instant,
    refused_at: Instant,
    /// What ranks no later than this is sent all the same.
    spares: Duration,
    ranks: Ranks,
    refusals: Refusals,
    /// These two are halved with the ranks, so they are about two half-lives' worth.
    offered: f64,
    /// Sent and not refused, so far.
    taken: f64,
}

impl Throttle {
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new((BTreeMap::new(), StdRng::seed_from_u64(seed))))
    }

    pub fn check(&self, partition: PartitionId, claim: Claim) -> Result<()> {
        let (partitions, dice) = &mut *self.0.lock();
        let Some(full) = partitions.get_mut(&(partition, claim.class)) else { return Ok(()) };
        let now = Instant::now();
        let kept = (-f64::from(full.ranks.age(now))).exp2();
        (full.offered, full.taken) = (full.offered * kept + 1.0, full.taken * kept);
        let rank = full.ranks.charge(claim, claim.work.into());
        // At first, nothing is known of who sends how much.
        let is_heeded =
            (full.first_refused_at + HALF_LIFE..full.refused_at + HEEDED_FOR).contains(&now);
        let is_sent = dice.random::<f64>() * full.offered < SURPLUS * full.taken + 1.0;
        if is_heeded && rank > full.spares && !is_sent {
            let pace = (2 * HALF_LIFE).div_f64(full.taken.max(1.0));
            return Err(full.refusals.refuse(now, pace, dice));
        }
        full.taken += 1.0;
        if now > full.refused_at + FORGOTTEN_AFTER {
            partitions.remove(&(partition, claim.class));
        }
        Ok(())
    }

    pub fn note_refusal(&self, partition: PartitionId, claim: Claim) {
        let ((partitions, dice), now) = (&mut *self.0.lock(), Instant::now());
        let full = partitions.entry((partition, claim.class)).or_insert_with(|| {
            let (spares, refusals, offered, taken) = Default::default();
            let ranks = Ranks::new(now, dice);
            Full { first_refused_at: now, refused_at: now, spares, ranks, refusals, offered, taken }
        });
        full.spares = full.ranks.charge(claim, 0) / 4;
        (full.refused_at, full.taken) = (now, (full.taken - 1.0).max(0.0));
    }
}
