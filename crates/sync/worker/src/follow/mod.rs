//! Keeps the cache up with the log and the clock, and wakes those whom a change concerns.

mod records;
mod standby;
mod sweep;
mod wake;

use std::sync::Arc;

use futures::Stream;
use halyard_cluster::Update;

use crate::{Backend, shared::Shared};

pub fn start<B: Backend>(
    shared: &Arc<Shared<B>>,
    updates: impl Stream<Item = Update> + Send + 'static,
) {
    let (waker, delayed_wakes) = wake::Waker::new(shared.bursts.clone());
    shared.backend.run(Arc::new(records::Following { shared: shared.clone(), waker }).run(updates));
    shared.backend.run(sweep::fence_for_parked_polls(shared.clone()));
    shared.backend.run(sweep::keep_house(shared.clone()));
    shared.backend.run(standby::stand_by(shared.clone()));
    shared.backend.run(delayed_wakes);
}
