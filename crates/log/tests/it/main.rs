//! The log, relays and the cluster handle together, over real sockets and disks.

mod crowds;
mod failover;
mod harness;
mod membership;
mod partitions;
