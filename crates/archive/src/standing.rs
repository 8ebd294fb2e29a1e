//! Whether this cluster is the server, of which a restore or a copy of the folders makes a twin.
//!
//! | The data starts | The cluster is |
//! |---|---|
//! | On its own disks, at its own [site](Site) | The server |
//! | Restored or copied at that site, or on its own disks at another | The server, once the archive's [claim](crate::claim) shows no other |
//! | Restored or copied at another site | A rehearsal, until an operator says otherwise |
//!
//! That is a fact about folders, and must hold in a cluster of any format. So it is not in the log,
//! which a copy carries over, but in a file of each log node. The log's leader exchanges it with a
//! majority before its first answer, and with each change.
//!
//! A copy's map has the addresses of the original, which would take its nodes for its own. So the
//! log nodes of a copy that shares no address with the original call none of them. Its other nodes
//! and its operator [ask them](ask_for_shunned) for those addresses.

mod record;
mod site;
pub mod stores;

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use halyard_cluster::{
    Cluster,
    outlet::{Acting, Decision, GetActing},
};
use halyard_model::{ClusterMap, Frontier, Placement};
use halyard_protocol::{Declined, operating::HasCommit};
use halyard_replica::{GroupId, Host};
use halyard_wire::{Message, Network};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use self::record::Saved;
pub(crate) use self::record::{Known, Mandate, Record};
pub use self::{
    record::{Standing, note_restore},
    site::{Seat, Site},
};
use crate::{Objects, ReadArchiveId, gathering::SILENCE, objects::unless_damaged};

/// For nodes that have joined or restarted.
const SHARE_EVERY: Duration = Duration::from_secs(2);
/// A log node that starts may first look for its original.
const RECALLED_WITHIN: Duration = Duration::from_secs(8);
const ELSEWHERE: Declined = Declined::Elsewhere { leader: None };

/// The cluster's time since all its log nodes last started. It is only in memory, so no copy has it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub id: u64,
    pub age: Duration,
    pub has_held_claim: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Share {
    /// `None` from a new folder, which has no say.
    record: Option<Record>,
    run: Run,
    shunned: BTreeSet<String>,
}

impl Message for Share {
    const NAME: &'static str = "standing.Share";
    /// `None` from a node that is not yet part of the log. Its folder may be of another history.
    type Reply = Option<Self>;
}

/// Asked of a log node, since an operator's copy of its file may name another folder.
#[derive(Serialize, Deserialize)]
pub struct ReadSeat;

impl Message for ReadSeat {
    const NAME: &'static str = "standing.ReadSeat";
    type Reply = Option<Seat>;
}

#[derive(Clone, Serialize, Deserialize)]
struct ReadRecord;

impl Message for ReadRecord {
    const NAME: &'static str = "standing.ReadRecord";
    type Reply = Result<Record, Declined>;
}

/// If `cluster` is not the server, and lacks some of what the server has archived, the time of the latest point.
pub async fn lag_behind_archive(
    cluster: &Cluster,
    objects: Option<&Objects>,
) -> Result<Option<u64>> {
    let Record { standing, kept, .. } = cluster.ask_log_leader(ReadRecord).await?;
    if standing == Standing::Server {
        return Ok(None);
    }
    let log = cluster.frontier().await?;
    let theirs = archives_of_log(cluster, &log.map).await;
    let Some(objects) = objects else {
        ensure!(
            theirs.is_empty(),
            "the log nodes have an archive, and this node's file names none"
        );
        return Ok(None);
    };
    let newest = objects.newest(|_| true).await?;
    let newest = newest.with_context(|| format!("{objects} holds no restore point"))?;
    let (newest, label) = (objects.cut(newest).await?, unless_damaged(objects.label().await)?);
    let is_theirs = |id| theirs.iter().flatten().all(|it| *it == id);
    ensure!(
        label.flatten().is_none_or(|(label, _)| is_theirs(label.id)),
        "{objects} holds another archive than the log nodes read"
    );
    let has_all = match kept {
        // It runs on copied folders.
        _ if newest.frontier.epoch == log.epoch => {
            has_commits(cluster, &log, &newest.frontier).await?
        }
        Some(kept) => kept.covers(objects, &newest).await?,
        None => false,
    };
    Ok((!has_all).then_some(newest.name.time_ms))
}

/// For each log node that has an archive, its id if that can be read.
async fn archives_of_log(cluster: &Cluster, map: &ClusterMap) -> Vec<Option<u64>> {
    let nodes = map.log.replicas.iter().filter_map(|name| map.nodes.get(name));
    let calls =
        nodes.map(|it| cluster.network().call_unless_silent(&it.address, ReadArchiveId, SILENCE));
    join_all(Vec::from_iter(calls)).await.into_iter().flatten().map(Option::flatten).collect()
}

async fn has_commits(cluster: &Cluster, own: &Frontier, of: &Frontier) -> Result<bool> {
    if of.map.partition_count() > own.map.partition_count() {
        return Ok(false);
    }
    let asks = of
        .map
        .partition_ids()
        .zip(of.partitions.iter())
        .map(|(id, last)| cluster.read_partition(own, id, HasCommit(last.commit, last.hash)));
    Ok(try_join_all(asks).await?.into_iter().all(|has| has))
}

#[derive(Serialize, Deserialize)]
struct ReadShunned;

impl Message for ReadShunned {
    const NAME: &'static str = "standing.ReadShunned";
    /// `None` from a new folder.
    type Reply = Option<BTreeSet<String>>;
}

/// Keeps `confined` from the addresses that the log's nodes shun. Returns how many, if a node knew.
pub async fn ask_for_shunned(
    asking: &Network,
    logs: &[String],
    confined: &Network,
) -> Option<usize> {
    let ask = |it| timeout(RECALLED_WITHIN, asking.call_unless_silent(it, ReadShunned, SILENCE));
    let mut replies = FuturesUnordered::from_iter(logs.iter().map(String::as_str).map(ask));
    while let Some(reply) = replies.next().await {
        let Ok(Ok(Some(shunned))) = reply else { continue };
        let count = shunned.len();
        confined.confine(move |address| !shunned.contains(address));
        return Some(count);
    }
    None
}

/// Those of when this log node's folder last ran, unless that was with release 0.4.0.
pub fn last_log_addresses(data_dir: &Path) -> Result<Vec<String>> {
    Ok(read_saved(data_dir)?.map_or(Vec::new(), |saved| saved.site.log))
}

fn read_saved(data_dir: &Path) -> Result<Option<Saved>> {
    Saved::read(data_dir).context("cannot read the file `standing`")
}

/// One log node's part.
pub struct Warden {
    host: Host,
    network: Network,
    cluster: OnceLock<Cluster>,
    data_dir: PathBuf,
    pub(crate) site: Site,
    /// The log's addresses when this folder last ran.
    last_log: Vec<String>,
    pub is_copy: bool,
    has_archive: bool,
    has_recalled: CancellationToken,
    state: Mutex<State>,
    saved: Arc<tokio::sync::Mutex<Option<Saved>>>,
}

struct State {
    record: Option<Record>,
    shunned: BTreeSet<String>,
    /// As it was at that moment.
    run: (Run, Instant),
    /// The log's term in which this node last heard a majority.
    shared_in: Option<u64>,
    /// What the archive has shown, while this node leads.
    by_archive: Acting,
}

/// For an operator. It says what is held back, and how to end that.
///
/// Nodes of two releases compare this text in [`is_at_servers_site`], so it must not change.
pub(crate) fn held_back(why: &str) -> Acting {
    Acting::HeldBack(format!(
        "{why}. So it reaches no other server, bridge or push gateway, deletes no file and leaves the \
         archive alone. If it is to be the server, stop any other and run `halyard admin take-over`"
    ))
}

/// Whether a cluster runs where the server does, which it may do before it acts as that.
pub fn is_at_servers_site(acting: &Acting) -> bool {
    !matches!(acting, Acting::HeldBack(_)) || *acting == held_back(crate::claim::WATCHING)
}

impl Warden {
    /// To be called before the node listens.
    pub fn serve(
        network: &Network,
        host: Host,
        data_dir: &Path,
        site: Site,
        is_copy: bool,
        has_archive: bool,
    ) -> Result<Arc<Self>> {
        let saved = read_saved(data_dir)?;
        let run = Run { id: rand::random(), age: Duration::ZERO, has_held_claim: false };
        let state = Mutex::new(State {
            record: saved.clone().map(|saved| saved.record_at(&site, is_copy)),
            shunned: saved.iter().flat_map(|saved| saved.shunned.clone()).collect(),
            run: (run, Instant::now()),
            shared_in: None,
            by_archive: Acting::Undecided,
        });
        let last_log = saved.iter().flat_map(|saved| saved.site.log.clone()).collect();
        let (cluster, data_dir, saved) = (OnceLock::new(), data_dir.into(), Arc::new(saved.into()));
        let warden = Arc::new(Self {
            host,
            network: network.clone(),
            cluster,
            data_dir,
            site,
            last_log,
            is_copy,
            has_archive,
            has_recalled: CancellationToken::new(),
            state,
            saved,
        });
        let seat = warden.site.seat.clone();
        network.on(move |ReadSeat| std::future::ready(seat.clone()));
        let [sharing, asked, told, shunning, reading] = [(); 5].map(|()| warden.clone());
        network.on(move |ReadRecord| {
            let warden = reading.clone();
            async move { warden.record().await.map_err(|_| ELSEWHERE) }
        });
        network.on(move |ReadShunned| {
            let warden = shunning.clone();
            async move {
                warden.has_recalled.cancelled().await;
                let Share { record, shunned, .. } = warden.own_share();
                record.map(|_| shunned)
            }
        });
        network.on(move |theirs: Share| {
            let warden = sharing.clone();
            async move {
                warden.host.source(GroupId::LOG)?;
                warden.take_in(theirs).await;
                Some(warden.own_share())
            }
        });
        network.on(move |GetActing| {
            let warden = asked.clone();
            async move { warden.acting().await.map_err(|_| ELSEWHERE) }
        });
        network.on(move |decision: Decision| {
            let warden = told.clone();
            async move { warden.obey(decision).await.map_err(|_| ELSEWHERE) }
        });
        Ok(warden)
    }

    /// To be called before the log starts. Until [`Self::recall`], what may be a copy calls only its own log.
    pub fn confine_copy(&self) {
        if self.is_copy || self.last_log != self.site.log {
            let own = self.site.log.clone();
            self.network.confine(move |address| own.iter().any(|it| it == address));
        }
    }

    /// The addresses at which this folder's cluster ran, if its `plan` has none of them.
    pub fn original(&self, map: &ClusterMap, plan: &[String]) -> BTreeSet<String> {
        let listed = map.nodes.values().map(|node| &node.address);
        let all = BTreeSet::from_iter(listed.chain(&self.last_log).cloned());
        let is_apart = !plan.iter().any(|it| all.contains(it));
        if is_apart { all } else { BTreeSet::new() }
    }

    /// To be called with the map that is on the disk, which shows where a folder of release 0.4.0 ran.
    pub async fn recall(&self, map: &ClusterMap, original: BTreeSet<String>, plan: &[String]) {
        if self.is_copy && map.version > 0 {
            let (record, shunned) = Default::default();
            let earlier = Saved { site: Site::of(map, None), record, shunned };
            self.state.lock().record.get_or_insert(earlier.record_at(&self.site, true));
        }
        if let Some(Record { standing: standing @ Standing::Heir, .. }) =
            &mut self.state.lock().record
            && !self.has_archive
        {
            *standing = Standing::Server;
        }
        self.shun(|shunned| {
            shunned.retain(|address| !plan.contains(address));
            shunned.extend(original);
        });
        self.save().await;
        self.has_recalled.cancel();
    }

    fn shun(&self, edit: impl FnOnce(&mut BTreeSet<String>)) {
        let mut state = self.state.lock();
        edit(&mut state.shunned);
        let shunned = state.shunned.clone();
        self.network.confine(move |address| !shunned.contains(address));
    }

    pub async fn keep_shared(self: Arc<Self>, cluster: Cluster) {
        self.cluster.get_or_init(|| cluster);
        let gauge = metrics::gauge!("halyard_held_back");
        loop {
            drop(self.share().await);
            let is_held = matches!(self.acting().await, Ok(Acting::HeldBack(_)));
            gauge.set(f64::from(is_held));
            sleep(SHARE_EVERY).await;
        }
    }

    /// `None` unless this node leads the log.
    pub(crate) fn log_term(&self) -> Option<u64> {
        self.host.source(GroupId::LOG)?.leads_in()
    }

    pub(crate) fn stand_aside(&self, stands_aside: bool) {
        self.host.stand_aside(GroupId::LOG, stands_aside);
    }

    pub(crate) fn run(&self) -> Run {
        let (run, at) = self.state.lock().run;
        Run { age: run.age + at.elapsed(), ..run }
    }

    pub(crate) fn note_claim_held(&self) {
        self.state.lock().run.0.has_held_claim = true;
    }

    pub(crate) fn note_by_archive(&self, acting: Acting) {
        self.state.lock().by_archive = acting;
    }

    /// The server does not wait for an archive that is down.
    pub(crate) fn note_silent_archive(&self) {
        let by_archive = &mut self.state.lock().by_archive;
        if *by_archive == Acting::Undecided {
            *by_archive = Acting::AsServer;
        }
    }

    /// Fails unless this node leads.
    pub(crate) async fn record(&self) -> Result<Record> {
        if self.log_term().is_none_or(|term| self.state.lock().shared_in != Some(term)) {
            self.share().await?;
        }
        Ok(self.state.lock().record.clone().unwrap_or_default())
    }

    /// Fails if the record is no longer the one that was `read`.
    pub(crate) async fn change(&self, read: &Record, edit: impl FnOnce(&mut Record)) -> Result<()> {
        let mut new = read.clone();
        edit(&mut new);
        if new == *read {
            return Ok(());
        }
        {
            let record = &mut self.state.lock().record;
            ensure!(record.as_ref() == Some(read), "the cluster's standing has just changed");
            *record = Some(Record { serial: read.serial + 1, ..new });
        }
        self.share().await
    }

    async fn obey(&self, decision: Decision) -> Result<()> {
        let edit = |it: &mut Record| match decision {
            Decision::TakeOver => (it.standing, it.mandate) = (Standing::Server, Mandate::New),
            Decision::AcceptArchive => it.archives.clear(),
        };
        self.change(&self.record().await?, edit).await?;
        // An earlier attempt may have changed only this node's.
        self.share().await
    }

    pub(crate) async fn acting(&self) -> Result<Acting> {
        let Record { standing, mandate, .. } = self.record().await?;
        Ok(match standing {
            Standing::Rehearsal => {
                held_back("this cluster is a rehearsal, on restored or copied data")
            }
            Standing::Displaced => {
                held_back("another cluster has the archive, and this one is taken for a rehearsal")
            }
            _ if !self.has_archive || mandate == Mandate::New => Acting::AsServer,
            Standing::Heir => match self.state.lock().by_archive.clone() {
                // Disks that pass for the original may yet turn out to be a snapshot.
                Acting::Undecided if mandate != Mandate::Inherited => Acting::Undecided,
                held @ Acting::HeldBack(_) => held,
                _ => held_back(crate::claim::WATCHING),
            },
            Standing::Server => match &*self.state.lock() {
                State { by_archive: Acting::Undecided, run, .. } if run.0.has_held_claim => {
                    Acting::AsServer
                }
                State { by_archive, .. } => by_archive.clone(),
            },
        })
    }

    fn own_share(&self) -> Share {
        let (run, state) = (self.run(), self.state.lock());
        Share { record: state.record.clone(), run, shunned: state.shunned.clone() }
    }

    async fn share(&self) -> Result<()> {
        let (term, cluster) =
            self.log_term().zip(self.cluster.get()).context("this node does not lead the log")?;
        let (map, own, mut heard) = (cluster.map(), self.own_share(), Vec::new());
        // The map names a change before the log makes it, which waits while it would cost the majority.
        let own_replica = self.host.statuses().into_iter().find(|it| it.group == GroupId::LOG);
        let voters = own_replica.filter(|_| map.log.moving).map(|it| Placement::on(it.voters));
        let has_majority = |heard: &[String]| {
            let was_heard = |name: &str| heard.iter().any(|it| it == name);
            voters.iter().chain([&map.log]).any(|it| it.has_majority(was_heard))
        };
        let nodes = map.log.holders().filter_map(|name| map.nodes.get_key_value(name));
        let mut calls = FuturesUnordered::new();
        for (name, node) in nodes {
            let call = cluster.network().call_unless_silent(&node.address, own.clone(), SILENCE);
            let name = name.clone();
            // In a task, so that it also reaches those who are not waited for.
            calls.push(tokio::spawn(async { (name, call.await) }));
        }
        // The first exchange of a term hears every node, since one original outranks any copies.
        while let Some((name, reply)) = calls.next().await.transpose()? {
            let Ok(Some(theirs)) = reply else { continue };
            self.take_in(theirs).await;
            heard.push(name);
            if self.state.lock().shared_in == Some(term) && has_majority(&heard) {
                break;
            }
        }
        ensure!(has_majority(&heard), "too few of the log's nodes answer");
        if self.state.lock().record.is_none() {
            let standing = match stores::was_any_a_rehearsals(cluster).await {
                true => Standing::Rehearsal,
                false => Standing::Server,
            };
            self.state.lock().record.get_or_insert(Record { standing, ..Record::default() });
        }
        self.save().await;
        self.state.lock().shared_in = Some(term);
        Ok(())
    }

    async fn take_in(&self, Share { record, run, shunned }: Share) {
        if !shunned.is_empty() && record >= self.state.lock().record {
            self.shun(|own| {
                own.extend(shunned.into_iter().filter(|it| !self.site.log.contains(it)))
            });
        }
        let own = self.run();
        {
            let mut state = self.state.lock();
            state.record = record.max(state.record.take());
            if (run.has_held_claim, run.age) > (own.has_held_claim, own.age) {
                state.run = (run, Instant::now());
            }
        }
        self.save().await;
    }

    /// A node with a full disk must go on. It tries again with each exchange.
    async fn save(&self) {
        let mut saved = self.saved.clone().lock_owned().await;
        let Some(record) = self.state.lock().record.clone() else { return };
        if record.standing == Standing::Server && !self.state.lock().shunned.is_empty() {
            self.shun(BTreeSet::clear);
        }
        let (site, shunned) = (self.site.clone(), self.state.lock().shunned.clone());
        let (new, data_dir) = (Saved { site, record, shunned }, self.data_dir.clone());
        if saved.as_ref() != Some(&new) {
            let write = move || match new.write(&data_dir) {
                Ok(()) => *saved = Some(new),
                Err(error) => tracing::warn!(%error, "cannot write the file `standing`"),
            };
            drop(spawn_blocking(write).await);
        }
    }
}
