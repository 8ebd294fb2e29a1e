//! Finds servers' keys: in memory, in the cluster, from the server itself, and last from a notary.
//!
//! One fetch at a time goes to a server, and a failing one is asked less and less often.

mod notary;

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use halyard_budget::with_tab;
use halyard_cluster::Cluster;
use halyard_model::{Error, PartitionId, Result};
use halyard_protocol::{
    notary::{KeyDocument, ReadKeyDocuments, SaveKeyDocument},
    outgoing::{ReadServerKeys, SaveServerKeys, ServerKey},
};
use halyard_runner::persist;
use quick_cache::sync::Cache;
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedServerName, OwnedServerSigningKeyId, ServerName, UInt,
    api::federation::discovery::{
        ServerSigningKeys,
        get_remote_server_keys_batch::{self, v2::QueryCriteria},
        get_server_keys,
    },
    serde::Raw,
};
use tokio::{
    sync::OnceCell,
    task::AbortHandle,
    time::{Instant, timeout},
};

use crate::{
    Limits, Peers, SERVERS_REMEMBERED,
    answers::without_waiting,
    entry,
    keys::{self, Need, all_met},
    now_ms,
    outage::Outage,
};

const FETCH: Limits = Limits { time: Duration::from_secs(10), response_bytes: 64 << 10 };
/// A server that answered is not asked again sooner than this, whatever keys others cite.
const REFETCH_AFTER: Duration = Duration::from_secs(1);
/// However long a server has failed, a request in its name has it asked again after so long.
/// A fetch holds up the checks of its events, so it is at least five times what the last one took.
const CALLER_ASKED_AFTER: Duration = Duration::from_secs(10);
const KEYS_A_QUERY: usize = 64;
/// Our keys are published from memory if the archive takes longer.
const OWN_KEYS_WITHIN: Duration = Duration::from_secs(1);

/// Where keys outlive a node's memory.
pub trait KeyArchive: Send + Sync + 'static {
    fn load(&self, server: OwnedServerName) -> BoxFuture<'_, Result<Vec<ServerKey>>>;
    fn save(&self, save: SaveServerKeys) -> BoxFuture<'_, Result<bool>>;
    fn load_documents(&self, server: OwnedServerName) -> BoxFuture<'_, Result<Vec<KeyDocument>>>;
    fn save_document(&self, save: SaveKeyDocument) -> BoxFuture<'_, Result<()>>;
}

impl KeyArchive for Cluster {
    fn load(&self, server: OwnedServerName) -> BoxFuture<'_, Result<Vec<ServerKey>>> {
        unless_down(self, self.partition_of(server.as_str()), async {
            self.read(&*self.frontier().await?, ReadServerKeys { server }).await
        })
    }

    fn save(&self, save: SaveServerKeys) -> BoxFuture<'_, Result<bool>> {
        unless_down(self, self.partition_of(save.server.as_str()), self.write(save))
    }

    fn load_documents(&self, server: OwnedServerName) -> BoxFuture<'_, Result<Vec<KeyDocument>>> {
        unless_down(self, self.partition_of(server.as_str()), async {
            self.read(&*self.frontier().await?, ReadKeyDocuments { server }).await
        })
    }

    fn save_document(&self, save: SaveKeyDocument) -> BoxFuture<'_, Result<()>> {
        unless_down(self, self.partition_of(save.server.as_str()), self.write(save))
    }
}

fn unless_down<'a, T>(
    cluster: &'a Cluster,
    partition: PartitionId,
    call: impl Future<Output = Result<T>> + Send + 'a,
) -> BoxFuture<'a, Result<T>> {
    Box::pin(async move { cluster.unless_down(partition, call).await.ok_or_else(archive_is_down)? })
}

pub(crate) fn archive_is_down() -> Error {
    Error::unavailable("the partition that keeps this server's keys is down")
}

/// The one way to write the archive. If another node writes first, `change` is made to its keys.
async fn update(
    archive: &dyn KeyArchive,
    server: &ServerName,
    change: impl Fn(Vec<ServerKey>) -> Result<Vec<ServerKey>>,
) -> Result<Vec<ServerKey>> {
    loop {
        let replaces = archive.load(server.to_owned()).await?;
        let keys = change(replaces.clone())?;
        let save = SaveServerKeys { server: server.to_owned(), replaces, keys: keys.clone() };
        if save.keys == save.replaces || archive.save(save).await? {
            return Ok(keys);
        }
    }
}

/// The keys in a document that another server published under our name. They vouch only for its
/// past events.
pub fn former_keys(us: &ServerName, document: &Raw<ServerSigningKeys>) -> Result<Vec<ServerKey>> {
    Ok(keys::retire(keys::published(us, document, now_ms())?, now_ms()))
}

/// Archives all of the [`former_keys`], or none.
pub async fn adopt_keys(
    archive: &impl KeyArchive,
    us: &ServerName,
    former: &[ServerKey],
) -> Result<()> {
    let adopt = |archived| {
        let mut all = keys::extend(archived, former.to_vec());
        keys::correct_expiries(&mut all, former);
        for ServerKey { id, public, .. } in former {
            let cause = match all.iter().find(|held| held.id == *id) {
                Some(held) if held.public == *public => continue,
                Some(_) => "is already held with a different key",
                None => "is more than the archive of keys has room for",
            };
            return Err(Error::invalid_param(format!("{id} {cause}, so no key was adopted")));
        }
        Ok(all)
    };
    update(archive, us, adopt).await.map(drop)
}

pub struct Keyring {
    archive: Box<dyn KeyArchive>,
    servers: Cache<OwnedServerName, Arc<Known>>,
    own: OnceCell<parking_lot::Mutex<Arc<[ServerKey]>>>,
    notaries: Vec<OwnedServerName>,
}

#[derive(Default)]
struct Known {
    keys: parking_lot::Mutex<Arc<[ServerKey]>>,
    fetching: tokio::sync::Mutex<Fetching>,
}

#[derive(Default)]
struct Fetching {
    not_before: Option<Instant>,
    for_caller_not_before: Option<Instant>,
    failing: Option<(Outage, Error)>,
    lacks_archive: bool,
    /// The last keys that were left to be archived later.
    unarchived: Option<(Vec<ServerKey>, AbortHandle)>,
}

impl Fetching {
    /// Records how a request to the server has ended.
    fn note(&mut self, server: &ServerName, failure: Option<Error>) {
        let (earlier, now) = (self.failing.take().map(|(outage, _)| outage), Instant::now());
        self.not_before = Some(now + REFETCH_AFTER);
        if let Some(error) = failure {
            tracing::debug!(%server, %error, "cannot fetch keys");
            metrics::counter!("halyard_federation_key_failures_total").increment(1);
            let outage = Outage::after_failure(earlier, now);
            self.not_before = Some(outage.next_try);
            self.failing = Some((outage, error));
        }
    }
}

type Criteria = BTreeMap<OwnedServerSigningKeyId, QueryCriteria>;

/// Synapse fetches a key that it lacks, or whose copy is too old, only if it is asked for that key.
fn criteria(needs: &[Need], held: &[ServerKey]) -> Criteria {
    let mut wanted = Criteria::new();
    for need in needs.iter().filter(|need| !all_met(std::slice::from_ref(need), held)) {
        let (ids, at_ms) = match need {
            Need::Request { key, at_ms } => (std::slice::from_ref(key), at_ms),
            Need::Event { keys, at_ms } => (&keys[..], at_ms),
        };
        let at = MilliSecondsSinceUnixEpoch(UInt::new_saturating(now_ms().min(*at_ms)));
        for id in ids.iter().filter_map(|id| id.as_str().try_into().ok()) {
            let until = &mut wanted.entry(id).or_default().minimum_valid_until_ts;
            *until = Some(at).max(*until);
        }
    }
    wanted.into_iter().take(KEYS_A_QUERY).collect()
}

impl Keyring {
    pub fn new(archive: impl KeyArchive, notaries: Vec<OwnedServerName>) -> Self {
        Self {
            archive: Box::new(archive),
            servers: Cache::new(SERVERS_REMEMBERED),
            own: OnceCell::new(),
            notaries,
        }
    }
}

impl Peers {
    /// Our key, and the ones that it replaced.
    pub async fn own_keys(&self) -> Result<Arc<[ServerKey]>> {
        let held = self.own_keys_held().await?.lock().clone();
        let newest = timeout(OWN_KEYS_WITHIN, self.reload_own_keys()).await;
        Ok(newest.ok().and_then(Result::ok).unwrap_or(held))
    }

    /// An operator may have [adopted](adopt_keys) more, or other expiries.
    async fn reload_own_keys(&self) -> Result<Arc<[ServerKey]>> {
        let archived = self.0.keyring.archive.load(self.identity().server_name.clone()).await?;
        let mut held = self.own_keys_held().await?.lock();
        let mut kept = held.to_vec();
        kept.retain(|key| key.is_current() || archived.iter().all(|it| it.id != key.id));
        *held = keys::extend(kept, archived).into();
        Ok(held.clone())
    }

    /// Archives our key and retires any other, so changing the configured key is all that a
    /// rotation takes. Returns them all.
    pub async fn archive_own_key(&self) -> Result<Vec<ServerKey>> {
        let rotate =
            |archived| Ok(keys::rotate(archived, keys::own_key(self.identity()), now_ms()));
        let keys = update(&*self.0.keyring.archive, &self.identity().server_name, rotate).await?;
        // From now on they can be published without the archive.
        _ = self.0.keyring.own.set(parking_lot::Mutex::new(keys.as_slice().into()));
        Ok(keys)
    }

    async fn own_keys_held(&self) -> Result<&parking_lot::Mutex<Arc<[ServerKey]>>> {
        let load = async || Ok(parking_lot::Mutex::new(self.archive_own_key().await?.into()));
        self.0.keyring.own.get_or_try_init(load).await
    }

    /// The server's keys, refreshed if they do not meet every need. They still may not.
    pub(crate) async fn keys(
        &self,
        server: &ServerName,
        needs: &[Need],
    ) -> Result<Arc<[ServerKey]>> {
        let (keys, postponed) = self.look_up(server, needs).await?;
        postponed.map_or(Ok(keys), Err)
    }

    /// The same, but fails only if the archive does. If the rest may soon be had, it says why not yet.
    pub(crate) async fn look_up(
        &self,
        server: &ServerName,
        needs: &[Need],
    ) -> Result<(Arc<[ServerKey]>, Option<Error>)> {
        if self.identity().is_ours(server) {
            let current = [keys::own_key(self.identity())];
            let held = match self.own_keys_held().await {
                Err(_) if all_met(needs, &current) => current.as_slice().into(),
                held => held?.lock().clone(),
            };
            let keys = match all_met(needs, &held) {
                true if all_met(needs, &current) => held,
                true => self.own_keys().await?,
                false => self.reload_own_keys().await?,
            };
            return Ok((keys, None));
        }
        let known = entry(&self.0.keyring.servers, server);
        let held = || known.keys.lock().clone();
        if all_met(needs, &held()) {
            return Ok((held(), None));
        }
        let mut fetching = known.fetching.lock().await;
        let is_caller = matches!(needs, [Need::Request { .. }]);
        let is_archive_back = fetching.lacks_archive
            && fetching.unarchived.as_ref().is_some_and(|(_, it)| it.is_finished());
        let due = is_archive_back
            || fetching.not_before.is_none_or(|time| time <= Instant::now())
            || is_caller
                && fetching.for_caller_not_before.is_some_and(|time| time <= Instant::now());
        if due && !all_met(needs, &held()) {
            let refreshed = self.refresh(server, needs, &known, &mut fetching).await;
            fetching.lacks_archive = refreshed == Err(archive_is_down());
            match fetching.lacks_archive {
                true => Box::pin(self.do_without_archive(server, &known, &mut fetching)).await,
                false => refreshed?,
            }
        }
        // Only the archive can tell that a key is not to be had.
        if fetching.lacks_archive && !all_met(needs, &held()) {
            return Err(archive_is_down());
        }
        match &fetching.failing {
            Some((outage, error @ Error::Unavailable(_)))
                if (is_caller || outage.may_soon_end(Instant::now()))
                    && !all_met(needs, &held()) =>
            {
                Ok((held(), Some(error.clone())))
            }
            _ => Ok((held(), None)),
        }
    }

    /// Whether we have ever held a key of the server's, as we do for any whose events we have.
    pub async fn knows(&self, server: &ServerName) -> Result<bool> {
        Ok(!self.keys_at_hand(server).is_empty()
            || !self.0.keyring.archive.load(server.to_owned()).await?.is_empty())
    }

    /// What is in memory, with no attempt to improve on it.
    pub(crate) fn keys_at_hand(&self, server: &ServerName) -> Arc<[ServerKey]> {
        entry(&self.0.keyring.servers, server).keys.lock().clone()
    }

    async fn refresh(
        &self,
        server: &ServerName,
        needs: &[Need],
        known: &Known,
        fetching: &mut Fetching,
    ) -> Result<()> {
        let archived = self.0.keyring.archive.load(server.to_owned()).await?;
        let held = std::mem::replace(&mut *known.keys.lock(), archived.as_slice().into());
        if *held != archived {
            // Another node has reached it.
            fetching.failing = None;
        }
        if all_met(needs, &archived) {
            return Ok(());
        }
        let began = Instant::now();
        let published = self.ask_server(server).await;
        let mut found = match &published {
            Ok(published) => {
                self.learn(server, |held| keys::merge(&held, published.clone())).await?
            }
            Err(_) => archived,
        };
        for notary in self.0.keyring.notaries.iter().filter(|notary| *notary != server) {
            // What it holds comes first. Asked by id, it may try the server for longer than we wait.
            for by_id in [false, true] {
                if all_met(needs, &found) {
                    break;
                }
                let wanted = if by_id { criteria(needs, &found) } else { Criteria::new() };
                let attested = match self.ask_notary(notary, server, wanted).await {
                    Ok(attested) => attested,
                    Err(Error::Unavailable(_)) => break,
                    Err(_) => continue,
                };
                found = self.learn(server, |held| keys::extend(held, attested.clone())).await?;
            }
        }
        fetching.note(server, published.err());
        let pause = CALLER_ASKED_AFTER.max(5 * began.elapsed());
        fetching.for_caller_not_before = Some(Instant::now() + pause);
        Ok(())
    }

    /// Takes the server's own word, and archives that once it can.
    async fn do_without_archive(
        &self,
        server: &ServerName,
        known: &Known,
        fetching: &mut Fetching,
    ) {
        let published = self.ask_server(server).await;
        fetching.not_before = Some(Instant::now() + REFETCH_AFTER);
        let Ok(mut published) = published else { return };
        let merged = keys::merge(&known.keys.lock(), published.clone());
        *known.keys.lock() = merged.into();
        if let Some((earlier, archiving)) = fetching.unarchived.take() {
            archiving.abort();
            published = keys::merge(&earlier, published);
        }
        let (peers, server, keys) = (self.clone(), server.to_owned(), published.clone());
        let archiving = tokio::spawn(async move {
            persist(|| peers.learn(&server, |held| keys::extend(held, keys.clone()))).await
        });
        fetching.unarchived = Some((published, archiving.abort_handle()));
    }

    /// Changes another server's keys in the archive, and then in memory.
    async fn learn(
        &self,
        server: &ServerName,
        change: impl Fn(Vec<ServerKey>) -> Vec<ServerKey>,
    ) -> Result<Vec<ServerKey>> {
        let keys = update(&*self.0.keyring.archive, server, |held| Ok(change(held))).await?;
        *entry(&self.0.keyring.servers, server).keys.lock() = keys.as_slice().into();
        Ok(keys)
    }

    async fn ask_server(&self, server: &ServerName) -> Result<Vec<ServerKey>> {
        // Others wait for this, so it must not wait in its caller's lines for memory or a connection.
        let asking = pin!(self.send_within(server, get_server_keys::v2::Request::new(), FETCH));
        let answer = with_tab(asking).await;
        let answer = answer.map_err(without_waiting)?;
        let published = keys::published(server, &answer.server_key, now_ms())?;
        self.keep_document(server, &answer.server_key).await;
        Ok(published)
    }

    /// The keys in those of `server`'s documents that `notary` has signed too.
    async fn ask_notary(
        &self,
        notary: &ServerName,
        server: &ServerName,
        wanted: Criteria,
    ) -> Result<Vec<ServerKey>> {
        let query = [(server.to_owned(), wanted)].into();
        let query = get_remote_server_keys_batch::v2::Request::new(query);
        let documents = with_tab(pin!(self.send_within(notary, query, FETCH))).await?.server_keys;
        let signed = documents.iter().filter_map(|document| {
            let signatures = document.deserialize().ok()?.signatures.remove(notary)?;
            let keys = signatures.keys().map(ToString::to_string).collect();
            Some((document, Need::Event { keys, at_ms: now_ms() }))
        });
        let (documents, needs): (Vec<_>, Vec<_>) = signed.unzip();
        // It has just answered, so it is asked itself, and out of turn. Two notaries that were
        // asked about each other would otherwise wait for each other.
        let mut its_keys = self.keys_at_hand(notary).to_vec();
        if !all_met(&needs, &its_keys) {
            let published = self.ask_server(notary).await?;
            its_keys = self.learn(notary, |held| keys::merge(&held, published.clone())).await?;
        }
        let attested = documents.into_iter().zip(needs).filter(|(document, need)| {
            let valid = its_keys.iter().filter(|key| need.is_met_by(key)).map(keys::verifying);
            keys::is_signed(document, notary, valid)
        });
        let sound = attested.filter_map(|(it, _)| keys::published(server, it, now_ms()).ok());
        Ok(sound.flatten().collect())
    }
}
