//! Refuses here what a gate on another node would refuse, since its refusal costs that node a call.
//!
//! Each refusal from there is followed by several here, except of work that ranks well before it.
//! They are counted and not timed, so that they suit any number of callers.

use std::{collections::HashMap, time::Duration};

use halyard_model::{PartitionId, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Claim,
    ranks::{ROUND, Ranks},
    tab, writes_are_patient,
};

const FOLLOWERS: u32 = 16;
/// A refusal says nothing about a later time than this.
const HEEDED_FOR: Duration = Duration::from_secs(1);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Throttle(Mutex<HashMap<PartitionId, Full>>);

/// A partition that has lately refused.
struct Full {
    refused_at: Instant,
    to_refuse: u32,
    /// What ranks no later than this is sent all the same.
    spares: Duration,
    ranks: Ranks,
    /// Halved in each round, so about two rounds' worth.
    sent: u32,
}

impl Throttle {
    pub fn check(&self, partition: PartitionId, claim: impl FnOnce() -> Claim) -> Result<()> {
        let mut partitions = self.0.lock();
        let Some(full) = partitions.get_mut(&partition) else { return Ok(()) };
        let (now, claim) = (Instant::now(), claim());
        full.sent = full.sent.unbounded_shr(full.ranks.age(now));
        let rank = full.ranks.charge(claim, claim.work.into());
        if full.to_refuse > 0 && now < full.refused_at + HEEDED_FOR && rank > full.spares {
            full.to_refuse -= 1;
            let pace = 2 * ROUND / full.sent.max(1);
            let refusal = full.ranks.refuse(now, claim, pace, writes_are_patient());
            drop(partitions);
            tab::discount_pass();
            return Err(refusal);
        }
        full.sent += 1;
        if now > full.refused_at + FORGOTTEN_AFTER {
            partitions.remove(&partition);
        }
        Ok(())
    }

    pub fn note_refusal(&self, partition: PartitionId, claim: Claim) {
        tab::discount_pass();
        let (mut partitions, now) = (self.0.lock(), Instant::now());
        let full = partitions.entry(partition).or_insert_with(|| {
            let (spares, ranks) = (Duration::ZERO, Ranks::new(now));
            Full { refused_at: now, to_refuse: 0, spares, ranks, sent: 0 }
        });
        // For the first round, nothing is known of who sends how much.
        if full.ranks.round > 0 {
            full.spares = full.ranks.charge(claim, 0) / 2;
            (full.refused_at, full.to_refuse) = (now, FOLLOWERS);
        }
    }
}
