//! Which slice polls for an account, when polls are dealt by shard.
//!
//! A real worker gets its requests from a load balancer or two, and small machines pay for each peer
//! that they answer. So a slice takes the polls of one range of shards, which one or two workers hold.
//! Only polls move. If accounts did, a room's members would share a worker, as they never do in life.
//! An audited device stays with its account's writes, since it is judged against their record.

use std::num::NonZeroU64;

use xxhash_rust::xxh3::xxh3_64;

use crate::{balancer::SHARDS, fronts::slice_of, workload::Plan};

pub fn shard_of(user_id: &str) -> usize {
    xxh3_64(user_id.as_bytes()) as u32 as usize % SHARDS
}

/// Holds until a partition is split.
pub fn partition_of(user_id: &str, partitions: NonZeroU64) -> u64 {
    (xxh3_64(user_id.as_bytes()) >> u32::BITS) % partitions
}

impl Plan {
    /// Whether this slice polls for the account's devices.
    pub fn polls(&self, account: usize, user_id: impl FnOnce() -> String) -> bool {
        let mut devices = self.devices(account);
        if devices.is_empty() {
            false
        } else if self.population().polls_by_shard && !devices.any(|it| self.is_audited(it)) {
            slice_of(shard_of(&user_id()), self.slice.count) == self.slice.index
        } else {
            self.owns(account)
        }
    }
}
