//! What a worker holds of its users and their rooms. Nothing here calls another node.

pub mod absent;
pub mod account;
pub mod aging;
pub mod bursts;
pub mod catch_ups;
pub mod company;
pub mod copies;
pub mod counting;
pub mod crowd;
pub mod directory;
pub mod memberships;
pub mod memo;
pub mod misses;
pub mod past;
pub mod pending;
pub mod polls;
pub mod prefetch;
pub mod recent;
pub mod room;
pub mod rosters;
pub mod shard;
pub mod shards;
pub mod shown_typing;
pub mod typing;
pub mod user;
pub mod writers;
