//! How a node reaches the log and the partitions.
//!
//! [`Cluster`] makes requests and [`Feed`] follows the log. Both hide failover: they find the
//! node that can answer, and give up with `Unavailable` only after several seconds.

mod absences;
pub mod admin;
mod batcher;
mod bodies;
mod bulk;
pub mod calls;
mod cluster;
pub mod effects;
mod exchange;
mod feed;
pub mod frontiers;
mod heartbeats;
pub mod licences;
mod links;
mod outages;
pub mod outlet;
mod pauses;
mod payers;
mod reach;
pub mod read_batches;
mod reads;
pub mod room;
mod rounds;
mod route;
pub mod shards;
mod sharing;
mod stamps;
mod ticks;
pub mod topology;
pub mod warmth;
mod workers;
pub mod zones;

pub use batcher::Batcher;
pub use bodies::Source;
pub use cluster::Cluster;
pub use exchange::{Exchange, SharedTail, TO_QUORUM, empty_tail};
pub use feed::{Batch, Feed, IfStalled, Subscription, Update};
pub use halyard_schedule::LONGEST_PERIOD;
pub use links::Seeds;
pub use outages::unless;
pub use payers::{name_payer, paid_by, payer};
pub use stamps::{current as current_stamp, stamped};
pub use ticks::next_tick;
