//! The log, relays and the cluster handle together, over real sockets and disks.

mod detours;
mod failover;
mod harness;
mod many_nodes;
mod membership;
mod partitions;
mod rosters;
mod summons;
