//! A partition: decides writes in turn, replicates them and has them ordered.
//!
//! Other store crates declare tables and register plain functions with a [`Builder`]. A command
//! runs against a [`Txn`] on the leader, and whatever it writes becomes one commit with one
//! position. A query runs against a [`View`] on any replica, as of a position. Neither sees Raft
//! or the log.
//!
//! Every table has its line in [`TableNo`]. A [`Migration`] brings old rows up to date.

pub mod amending;
mod builder;
mod engine;
mod erasure;
mod expiry;
mod halves;
mod hashes;
mod ledger;
mod licences;
mod memo;
mod migration;
mod moving;
mod order;
mod positions;
mod rows;
mod staging;
pub mod testing;
mod txn;
mod undo;
mod view;

pub use builder::{Builder, Job};
pub use engine::{
    GiveUpChild, ListUnshed, Migrating, OpenChild, ReadMigrations, SaveUnshed, SplitAgain, Store,
    archiving, progress, splits,
};
pub use migration::Migration;
pub use order::Stamping;
pub use rows::{
    AsKey, BY_SHARD_SINCE, ByShard, Holds, Key, Recent, Restored, Row, Rows, StartsWith,
    THIS_COMMIT, Table, TableId, TableNo, Versioned,
};
pub use txn::Txn;
pub use view::View;
