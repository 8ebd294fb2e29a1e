//! Counts what each account writes, and refuses one that its store finds over its quota.
//!
//! No write waits for that. Accounts share a fixed number of counters, and whoever fills one is charged
//! for all of it, which on average is what they wrote.

use std::{
    any::TypeId,
    collections::HashSet,
    hash::{BuildHasher, RandomState},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use halyard_cluster::Cluster;
use halyard_model::{Error, Result};
use halyard_protocol::accounts::CountWrites;
use http::Method;
use parking_lot::RwLock;
use ruma::{
    OwnedUserId, UserId,
    api::{
        IncomingRequest,
        client::{account, device, keys, membership, session},
    },
};
use tokio::time::sleep;

use crate::admission::is_signal;

const COUNTERS: usize = 1 << 14;
const CHARGED_AT_ONCE: u32 = 1 << 20;
/// What a write stores besides its content.
const ROWS_BYTES: u32 = 1 << 10;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

pub struct Quotas {
    key: RandomState,
    counters: Box<[AtomicU32]>,
    refused: Arc<RwLock<HashSet<OwnedUserId>>>,
}

impl Default for Quotas {
    fn default() -> Self {
        let counters = (0..COUNTERS).map(|_| AtomicU32::new(0)).collect();
        Self { key: RandomState::new(), counters, refused: Arc::default() }
    }
}

/// An account can always read on, secure itself and leave.
fn is_free<R: IncomingRequest + 'static>() -> bool {
    let free = [
        TypeId::of::<keys::get_keys::v3::Request>(),
        TypeId::of::<keys::upload_keys::v3::Request>(),
        TypeId::of::<session::logout::v3::Request>(),
        TypeId::of::<session::logout_all::v3::Request>(),
        TypeId::of::<device::delete_devices::v3::Request>(),
        TypeId::of::<account::change_password::v3::Request>(),
        TypeId::of::<account::deactivate::v3::Request>(),
        TypeId::of::<membership::leave_room::v3::Request>(),
    ];
    !matches!(R::METHOD, Method::PUT | Method::POST)
        || is_signal::<R>()
        || free.contains(&TypeId::of::<R>())
}

impl Quotas {
    pub(crate) fn charge<R: IncomingRequest + 'static>(
        &self,
        cluster: &Cluster,
        user: &UserId,
        body: &[u8],
    ) -> Result<()> {
        if is_free::<R>() {
            Ok(())
        } else {
            self.add(cluster, user, body.len() as u32 + ROWS_BYTES)
        }
    }

    fn add(&self, cluster: &Cluster, user: &UserId, bytes: u32) -> Result<()> {
        if self.refused.read().contains(user) {
            let cause = "This account has lately written its share of the server's free space";
            return Err(Error::forbidden(cause));
        }
        let counter = &self.counters[self.key.hash_one(user) as usize % COUNTERS];
        let uncharged = counter.fetch_add(bytes, Relaxed) % CHARGED_AT_ONCE + bytes;
        if let bytes @ 1.. = uncharged - uncharged % CHARGED_AT_ONCE {
            let count = CountWrites { user: user.to_owned(), bytes };
            cluster.network().spawn(report(cluster.clone(), self.refused.clone(), count));
        }
        Ok(())
    }
}

/// Keeps the user among the `refused` for as long as their store says so.
async fn report(cluster: Cluster, refused: Arc<RwLock<HashSet<OwnedUserId>>>, count: CountWrites) {
    let question = CountWrites { bytes: 0, ..count.clone() };
    if cluster.write(count).await == Ok(false) && refused.write().insert(question.user.clone()) {
        tracing::warn!(user = %question.user, "an account is over its quota, and cannot write");
        while cluster.write(question.clone()).await != Ok(true) {
            sleep(ASK_AGAIN_AFTER).await;
        }
        refused.write().remove(&question.user);
    }
}
