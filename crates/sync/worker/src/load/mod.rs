//! Fills the cache from the stores, or from another worker.

mod absences;
mod batches;
mod company;
mod copies;
mod filters;
pub mod rolls;
mod rosters;
mod users;
mod writers;

use std::sync::Arc;

pub use batches::{PATIENCE, pause_after_failure};
pub use rosters::{fetch_missing, lend_roster, narrow_rosters};
pub use users::rooms_of;

use crate::{
    Backend,
    shared::{Queues, Shared},
};

pub fn start<B: Backend>(shared: &Arc<Shared<B>>, (mut unserved, opened_shards): Queues) {
    let serving = shared.clone();
    shared.backend.run(async move {
        while let Some(queues) = unserved.recv().await {
            queues.serve(&serving);
        }
    });
    shared.backend.run(writers::read_ahead(shared.clone(), opened_shards));
    shared.backend.run(company::read_ahead(shared.clone()));
    shared.backend.run(fetch_missing(shared.clone()));
}
