//! Continuous backup to a folder or a bucket.
//!
//! A partition's rows follow from its entries, and each entry names the one before it by a random
//! id. So the archive holds, for each partition, a *base*, which is a replica's files at some moment,
//! and then its entries, in *slices*. The log's frontier says which commits make up one position.
//!
//! ```text
//! partition 0   base ─────┬─ slice ─┬─ slice ─┬─ slice ─┬   new base ─┬─ slice ─┬
//! partition 1      base ──┼─────────┼─ slice ─┼─────────┼──── slice ──┼─────────┼
//!                       cut 7     cut 8     cut 9     cut 10        cut 11    cut 12
//! ```
//!
//! The log's leader runs a *round* every two seconds. It takes the frontier, and has one replica of
//! each partition write the entries up to there. It then writes a *cut*: that frontier, the time,
//! the new slices, each partition's base, and the name of the cut before. A cut is *whole* if every
//! partition has a base and all its entries, and a restore takes the cluster to a whole cut.
//!
//! - **One cluster writes**, the one that [is the server](standing) and holds the [claim](claim).
//! - **A cut names only what its writer has seen there.** A store's folder may be another, or a copy.
//! - **Nothing else is overwritten.** Every object has a name of its own, and counts only once a cut names
//!   it. A deposed leader's cut is as true as its successor's, and no later cut follows it.
//! - **Histories cannot mix.** A replica gives only entries that follow the archive's last, and only
//!   if it holds the log's commit and hash. If none can, as after a forced recovery that lost commits,
//!   that partition begins again with a base. A restore follows the same ids.
//! - **No write waits.** The entries wait in the Raft logs, up to a limit, and after that the partition
//!   begins again too.
//! - **All that matters is in the newest cut.** So any node may fail or restart at any point.

mod ages;
mod choice;
mod cipher;
mod claim;
mod condition;
mod cuts;
mod expiry;
mod gathering;
mod objects;
mod opening;
mod orders;
mod reach;
mod restore;
mod rounds;
mod runs;
mod sequel;
mod source;
pub mod standing;
mod stretch;
mod tracks;
mod verdict;

pub use self::{
    choice::time_text,
    cipher::Cipher,
    condition::{
        Condition, PROMISED_LAG, ReadArchiveId, ReadCondition, ReadExpiryLag, report, tell_id,
    },
    cuts::Owner,
    objects::Objects,
    opening::history_of,
    restore::Moment,
    rounds::lead,
    sequel::{Amender, Damage, Kept, Sequel},
    source::serve,
    stretch::Gap,
};

const DAY_MS: u64 = 24 * 3600 * 1000;

fn now_ms() -> u64 {
    let days_ahead = || {
        fail::fail_point!("erasure.days_ahead", |days| days.map_or(0, |it| it.parse().unwrap()));
        0_u64
    };
    halyard_model::now_ms() + DAY_MS * days_ahead()
}
