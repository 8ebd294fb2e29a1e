//! Names each write's [payer](halyard_cluster::paid_by), and refuses one who is over their quota.

use std::{collections::HashSet, sync::Arc, time::Duration};

use halyard_cluster::{Cluster, name_payer, paid_by};
use halyard_model::{Error, Result};
use halyard_protocol::{
    Command, Sender,
    accounts::{CountWrites, OverQuota},
};
use http::Method;
use parking_lot::RwLock;
use ruma::{
    OwnedUserId, ServerName, UserId,
    api::{IncomingRequest, path_builder::PathBuilder},
    owned_user_id,
};
use tokio::time::sleep;

use crate::{Incoming, Limiter, suspension::sends_redaction};

/// What a write stores besides its content.
const ROWS_BYTES: usize = 1 << 10;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);
const SERVERS_RETRY_MS: u64 = 60_000;
/// Enough for a device's usual upload of keys.
const LARGEST_NEED_BYTES: usize = 64 << 10;

/// What an admin does there, such as a purge, is the server's work.
const ADMIN_API: &str = "/_synapse/admin/";
/// Parts of the paths of requests that store nothing, can be made only once, or are an admin's.
const FREE: [&str; 9] = [
    "/account/deactivate",
    "/delete_devices",
    "/keys/query",
    "/logout",
    "/publicRooms",
    "/search",
    "/sync",
    "/typing/",
    "/v1/admin/",
];
/// The same for what an account needs in order to read on, secure itself, tidy up and leave.
const NEEDED: [&str; 10] = [
    "/account/password",
    "/delayed_events/",
    "/filter",
    "/forget",
    "/keys/upload",
    "/leave",
    "/pushers/set",
    "/read_markers",
    "/receipt/",
    "/redact/",
];

type Refused = Arc<RwLock<HashSet<OwnedUserId>>>;

pub struct Quotas {
    refused: Refused,
    /// Paces, in KiB, what the refused may still write.
    needs: Limiter,
}

impl Default for Quotas {
    fn default() -> Self {
        Self { refused: Refused::default(), needs: Limiter::new(4096, Duration::from_secs(5)) }
    }
}

impl Quotas {
    /// From now on this worker can be told whom to refuse.
    pub fn listen(&self, cluster: &Cluster) {
        let (asking, shared) = (cluster.clone(), self.refused.clone());
        cluster.network().on(move |OverQuota(payer)| {
            if shared.write().insert(payer.clone()) {
                asking.network().spawn(refuse(asking.clone(), shared.clone(), payer));
            }
            async {}
        });
    }

    pub(crate) fn admit_user<R: IncomingRequest + 'static>(
        &self,
        cluster: &Cluster,
        user: &UserId,
        incoming: &Incoming,
    ) -> Result<()> {
        if R::METHOD == Method::GET || incoming.request.uri().path().starts_with(ADMIN_API) {
            return Ok(());
        }
        let has_part = |parts: &[&str]| {
            R::PATH_BUILDER.all_paths().any(|path| parts.iter().any(|it| path.contains(it)))
        };
        let (is_free, bytes) =
            (|| R::METHOD == Method::DELETE || has_part(&FREE), incoming.request.body().len());
        if self.refused.read().contains(user) && !is_free() {
            let is_needed = has_part(&NEEDED) || sends_redaction::<R>(&incoming.path_args);
            if !is_needed || bytes > LARGEST_NEED_BYTES {
                return Err(over_quota());
            }
            self.needs.check_many(user.as_str(), (bytes + ROWS_BYTES) as u32 >> 10)?;
        }
        Self::bill(cluster, user.to_owned(), || if is_free() { 0 } else { bytes + ROWS_BYTES });
        Ok(())
    }

    /// For a page, which is no endpoint.
    pub async fn write_for<C: Command>(
        &self,
        cluster: &Cluster,
        user: &UserId,
        command: C,
    ) -> Result<C::Reply> {
        if self.refused.read().contains(user) {
            return Err(over_quota());
        }
        paid_by(Some(user.into()), cluster.write(command)).await
    }

    /// A server is only put off, so it sends the same again and no event is missed. All that it
    /// gives us comes by `PUT`.
    pub(crate) fn admit_server(
        &self,
        cluster: &Cluster,
        server: &ServerName,
        incoming: &Incoming,
    ) -> Result<()> {
        if incoming.request.method() != Method::PUT {
            return Ok(());
        }
        let payer = UserId::parse(format!("@*:{server}"));
        let payer = payer.unwrap_or_else(|_| owned_user_id!("@*:too-long.invalid"));
        if self.refused.read().contains(&payer) {
            return Err(Error::Overloaded { retry_after_ms: SERVERS_RETRY_MS });
        }
        Self::bill(cluster, payer, || incoming.request.body().len());
        Ok(())
    }

    /// Until stores can be told of payers, a request costs its `estimate`.
    fn bill(cluster: &Cluster, payer: OwnedUserId, estimate: impl FnOnce() -> usize) {
        match cluster.format() >= Sender::PAYS {
            true => name_payer(payer),
            false => cluster.charge(&payer, estimate()),
        }
    }
}

fn over_quota() -> Error {
    Error::forbidden("This account has lately written its share of the server's free space")
}

/// Keeps the payer among the `refused` for as long as their store says so.
async fn refuse(cluster: Cluster, refused: Refused, payer: OwnedUserId) {
    tracing::warn!(user = %payer, "an account is over its quota, and cannot write");
    while cluster.write(CountWrites { user: payer.clone(), bytes: 0 }).await != Ok(true) {
        sleep(ASK_AGAIN_AFTER).await;
    }
    refused.write().remove(&payer);
}
