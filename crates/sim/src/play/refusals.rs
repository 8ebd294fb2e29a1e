//! What the scheduled writes make of a server that is overloaded.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use tokio::{sync::Semaphore, time::sleep};

use super::world::World;
use crate::{
    clock::{self, Micros},
    homeserver::Watcher,
    report::Counter,
    workload::Series,
};

/// An answer that takes longer is of no use, because a client has given up by then.
const CLIENTS_PATIENCE: Micros = 10_000_000;

pub struct WriteWatcher {
    pub world: Arc<World>,
    /// Each write that is under way holds one.
    pub slots: Semaphore,
}

impl Watcher for WriteWatcher {
    fn accepted(&self, asked: Micros) {
        let is_timely = clock::now() - asked <= CLIENTS_PATIENCE;
        self.world.stats.local().count(Counter::GoodWrites, is_timely.into());
    }

    fn refused(&self, asked: Micros) {
        self.world.stats.local().time_since(Series::Refusal, asked);
    }

    /// A refused write gives up its slot meanwhile, so that the offered load stays as scheduled.
    fn wait_out(&self, delay: Duration) -> BoxFuture<'_, ()> {
        self.slots.add_permits(1);
        async move {
            sleep(delay).await;
            self.slots.acquire().await.expect("it is never closed").forget();
        }
        .boxed()
    }
}
