//! Charges what a request stores to whoever sent it.
//!
//! Each command names the *payer* of the request or job that makes it, and its store [charges](Cluster::charge)
//! the rows that it wrote. So no command has to know what it costs, and a client gains nothing by hanging up.
//!
//! No write waits for that. Payers share a fixed number of counters, and whoever fills one is charged
//! for all of it, which on average is what they wrote.

use std::{
    cell::RefCell,
    hash::{BuildHasher, RandomState},
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use futures::future::join_all;
use halyard_model::Role;
use halyard_protocol::{
    Payer, Sender,
    accounts::{CountWrites, OverQuota},
};
use tokio::runtime::Handle;

use crate::Cluster;

const COUNTERS: usize = 1 << 14;
const CHARGED_AT_ONCE: u32 = 1 << 20;

tokio::task_local! {
    static PAYER: RefCell<Option<Payer>>;
}

/// Has `payer` charged for the writes that `work` makes in its own task, and for their jobs.
pub fn paid_by<F: Future>(payer: Option<Payer>, work: F) -> impl Future<Output = F::Output> {
    PAYER.scope(RefCell::new(payer), work)
}

/// For work within [`paid_by`] that has just found out whose it is.
pub fn name_payer(payer: Payer) {
    PAYER.with(|it| it.replace(Some(payer)));
}

pub fn payer() -> Option<Payer> {
    PAYER.try_with(|it| it.borrow().clone()).ok().flatten()
}

pub(crate) struct Meter {
    key: RandomState,
    counters: Box<[AtomicU32]>,
    /// A slow command is decided on a thread that has none.
    runtime: Handle,
}

impl Default for Meter {
    fn default() -> Self {
        let counters = (0..COUNTERS).map(|_| AtomicU32::new(0)).collect();
        Self { key: RandomState::new(), counters, runtime: Handle::current() }
    }
}

impl Cluster {
    /// Returns at once. If that takes the payer over their quota, the workers are told.
    pub fn charge(&self, payer: &Payer, bytes: usize) {
        let (Meter { key, counters, runtime }, bytes) = (self.meter(), bytes.min(1 << 31) as u32);
        let counter = &counters[key.hash_one(payer) as usize % COUNTERS];
        let uncharged = counter.fetch_add(bytes, Relaxed) % CHARGED_AT_ONCE + bytes;
        if let bytes @ 1.. = uncharged - uncharged % CHARGED_AT_ONCE {
            let _entered = runtime.enter();
            self.network().spawn(self.clone().count(CountWrites { user: payer.clone(), bytes }));
        }
    }

    async fn count(self, count: CountWrites) {
        let news = OverQuota(count.user.clone());
        if self.write(count).await == Ok(false) {
            let map = self.map();
            let workers = map.nodes.iter().filter(|(name, node)| {
                node.roles.contains(&Role::Sync)
                    && (self.format() >= Sender::PAYS || *name == self.name())
            });
            join_all(workers.map(|(_, node)| self.call_node(&node.address, news.clone()))).await;
        }
    }
}
