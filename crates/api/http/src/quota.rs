//! Names each write's [payer](halyard_cluster::paid_by), and refuses one who is over their quota.

use std::{collections::HashSet, sync::Arc, time::Duration};

use halyard_cluster::{Cluster, name_payer, paid_by, payer};
use halyard_model::{Error, PartitionId, Result};
use halyard_protocol::{Command, Payer, Usage, accounts::OverQuota};
use http::Method;
use parking_lot::RwLock;
use ruma::{
    RoomId, ServerName, UserId,
    api::{IncomingRequest, path_builder::PathBuilder},
};
use tokio::time::sleep;

use crate::{Incoming, Limiter, suspension::sends_redaction};

/// What a write stores besides its content.
const ROWS_BYTES: usize = 1 << 10;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);
const SERVERS_RETRY_MS: u64 = 60_000;
/// Enough for a device's usual upload of keys.
const LARGEST_NEED_BYTES: usize = 64 << 10;
/// So much from another server is stored only once there is seen to be room for it.
const LARGE_BYTES: usize = 256 << 10;
/// A state event is stored twice.
const ROWS_PER_FETCHED: usize = 2;

/// What an admin does there, such as a purge, is the server's work.
const ADMIN_API: &str = "/_synapse/admin/";
/// Parts of the paths of requests that store nothing, can be made only once, or are an admin's.
const FREE: [&str; 10] = [
    "/account/3pid/delete",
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

#[derive(Clone, PartialEq, Eq, Hash)]
enum Refusal {
    Of(Payer),
    /// Its disks are down to their reserve, so it takes nothing from other servers.
    In(PartitionId),
}

impl Refusal {
    fn new(payer: &Payer, partition: PartitionId) -> Self {
        if payer == Payer::all_others() { Self::In(partition) } else { Self::Of(payer.clone()) }
    }
}

type Refused = Arc<RwLock<HashSet<Refusal>>>;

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
        cluster.network().on(move |OverQuota(payer, partition)| {
            if shared.write().insert(Refusal::new(&payer, partition)) {
                asking.network().spawn(refuse(asking.clone(), shared.clone(), payer, partition));
            }
            async {}
        });
    }

    pub(crate) fn admit_user<R: IncomingRequest + 'static>(
        &self,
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
        let payer = Payer::account(user, Usage::Writes);
        if self.refuses(&payer) && !is_free() {
            let is_needed = has_part(&NEEDED) || sends_redaction::<R>(&incoming.path_args);
            if !is_needed || bytes > LARGEST_NEED_BYTES {
                return Err(over_quota());
            }
            self.pace(user, bytes)?;
        }
        name_payer(payer);
        Ok(())
    }

    /// For a change that stores the whole of a value again, however little of it the request names.
    /// Beyond the quota only a deletion gets this far, and it is paced like any small necessary write.
    pub fn admit_rewrite(&self, user: &UserId, bytes: usize) -> Result<()> {
        match self.refuses(&Payer::account(user, Usage::Writes)) {
            true => self.pace(user, bytes),
            false => Ok(()),
        }
    }

    fn pace(&self, user: &UserId, bytes: usize) -> Result<()> {
        self.needs.check_many(user.as_str(), (bytes + ROWS_BYTES) as u32 >> 10)
    }

    /// For a page, which is no endpoint.
    pub async fn write_for<C: Command>(
        &self,
        cluster: &Cluster,
        user: &UserId,
        command: C,
    ) -> Result<C::Reply> {
        let payer = Payer::account(user, Usage::Writes);
        if self.refuses(&payer) {
            return Err(over_quota());
        }
        paid_by(Some(payer), cluster.write(command)).await
    }

    fn refuses(&self, payer: &Payer) -> bool {
        let refused = self.refused.read();
        !refused.is_empty() && refused.contains(&Refusal::Of(payer.clone()))
    }

    /// Puts off what another server has for these owners, if only the reserve is left for any of them.
    pub fn require_room<O: AsRef<str>>(
        &self,
        cluster: &Cluster,
        owners: impl IntoIterator<Item = O>,
    ) -> Result<()> {
        let is_tight = |owner: O| {
            self.refused.read().contains(&Refusal::In(cluster.map().partition_of(owner.as_ref())))
        };
        let is_any = self.refused.read().iter().any(|it| matches!(it, Refusal::In(_)));
        match is_any && owners.into_iter().any(is_tight) {
            true => Err(Error::Overloaded { retry_after_ms: SERVERS_RETRY_MS }),
            false => Ok(()),
        }
    }

    /// For each commit of a request that can store far more than its own size, since the quota may run
    /// out on the way. The request must be safe to repeat, and is judged afresh then.
    pub fn require_share_left(&self, cluster: &Cluster, owner: &str) -> Result<()> {
        match payer() {
            Some(payer) if self.refuses(&payer) => {
                Err(Error::unavailable("the sender has used up its share of the free space"))
            }
            Some(payer) if payer.is_for_others() => self.require_room(cluster, [owner]),
            _ => Ok(()),
        }
    }

    /// Such an error is ours, and says nothing of what another server has.
    pub fn is_lack_of_room(error: &Error) -> bool {
        [no_room_to_fetch(), no_room_to_join()].contains(error)
    }

    /// Who pays for a join through another server, if the user may make one.
    pub fn admit_join(&self, user: &UserId) -> Result<Payer> {
        let payer = Payer::account(user, Usage::SmallJoins);
        if self.refuses(&payer) { Err(no_room_to_join()) } else { Ok(payer) }
    }

    /// Runs the commit of a room's state, of which another server has sent `bytes`. A large one takes a
    /// deposit, so that joins at the same moment see each other.
    pub async fn commit_state(
        cluster: &Cluster,
        user: &UserId,
        room: &RoomId,
        bytes: usize,
        commit: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let payer = |usage| Payer::account(user, usage);
        if bytes < LARGE_BYTES {
            return paid_by(Some(payer(Usage::SmallJoins)), commit).await;
        }
        let (deposit, rows) = (payer(Usage::Deposit), (bytes * ROWS_PER_FETCHED) as i64);
        let partition = cluster.map().partition_of(room.as_str());
        if !cluster.count(&deposit, partition, rows).await? {
            return Err(no_room_to_join());
        }
        let committed = paid_by(Some(payer(Usage::LargeJoins)), commit).await;
        let returning = cluster.clone();
        cluster
            .network()
            .spawn(async move { drop(returning.count(&deposit, partition, -rows).await) });
        committed
    }

    /// Stores events, of about `bytes`, that were fetched from `server`. It pays unless someone else does.
    pub async fn write_fetched<C: Command>(
        &self,
        cluster: &Cluster,
        server: &ServerName,
        bytes: usize,
        command: C,
    ) -> Result<C::Reply> {
        let payer = payer().unwrap_or_else(|| Payer::server(server));
        if self.refuses(&payer) {
            return Err(no_room_to_fetch());
        }
        self.require_space(cluster, command.owner(), bytes).await?;
        paid_by(Some(payer), cluster.write(command)).await
    }

    /// Fails unless the disks of `owner` can take fetched events of about `bytes`.
    pub async fn require_space(&self, cluster: &Cluster, owner: &str, bytes: usize) -> Result<()> {
        let partition = cluster.map().partition_of(owner);
        let space = if bytes < LARGE_BYTES { None } else { cluster.space(partition).await };
        // For a while the group's log holds each row too.
        let needed = (2 * ROWS_PER_FETCHED * bytes) as u64;
        let is_short = self.require_room(cluster, [owner]).is_err()
            || space.is_some_and(|space| space.open_to_others() < needed);
        if is_short { Err(no_room_to_fetch()) } else { Ok(()) }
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
        let payer = Payer::server(server);
        if self.refuses(&payer) {
            return Err(Error::Overloaded { retry_after_ms: SERVERS_RETRY_MS });
        }
        self.require_room(cluster, incoming.path_args.first().filter(|it| it.starts_with('!')))?;
        name_payer(payer);
        Ok(())
    }
}

fn over_quota() -> Error {
    Error::forbidden("This account has lately written its share of the server's free space")
}

fn no_room_to_fetch() -> Error {
    Error::unavailable("its free space does not allow for more events from other servers")
}

fn no_room_to_join() -> Error {
    Error::forbidden("This account's share of the server's free space does not hold that room")
}

/// Keeps the payer among the `refused` for as long as the disks of `partition` call for that.
async fn refuse(cluster: Cluster, refused: Refused, payer: Payer, partition: PartitionId) {
    let Payer { user, usage } = &payer;
    tracing::warn!(%user, ?usage, "an account is over its quota, and cannot write");
    while cluster.count(&payer, partition, 0).await != Ok(true) {
        sleep(ASK_AGAIN_AFTER).await;
    }
    refused.write().remove(&Refusal::new(&payer, partition));
}
