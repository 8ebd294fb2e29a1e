//! Samples this node's health once a second, and tells other nodes' status pages about it.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use futures::future::BoxFuture;
use halyard_answer::Tokens;
use halyard_cluster::{Cluster, Feed, next_tick};
use halyard_replica::{GroupId, Host, Phase, Status};
use halyard_wire::{Message, Network};
use metrics::{gauge, histogram};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{task::spawn_blocking, time::sleep_until};

use crate::{
    Verdict, census,
    recorder::RECORDER,
    routes,
    scrape::{self, Latency},
};

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
const SAMPLES_A_WINDOW: usize = 60;

/// The page's columns of counts, and the gauge behind each.
pub(crate) const LOADS: [(&str, &str); 3] = [
    ("Shards", "halyard_sync_shards"),
    ("Users", "halyard_sync_users"),
    ("Waiting syncs", "halyard_sync_parked_polls"),
];

/// The page's latency columns, and the histogram behind each.
pub(crate) const LATENCIES: [(&str, &str); 4] = [
    ("Write latency", "halyard_partition_command_seconds"),
    ("Log lag", "halyard_feed_lag_seconds"),
    ("Time to wake syncs", "halyard_sync_wake_seconds"),
    ("Disk sync", "halyard_disk_sync_seconds"),
];

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GetVitals;

impl Message for GetVitals {
    const NAME: &'static str = "status.Vitals";
    type Reply = Vitals;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Vitals {
    pub release: String,
    pub replicas: Vec<Status>,
    /// In the order of [`LOADS`].
    pub loads: [Option<u64>; LOADS.len()],
    /// Over the last one to two minutes, in the order of [`LATENCIES`].
    pub latencies: [Option<Latency>; LATENCIES.len()],
}

#[derive(Clone)]
pub struct Monitor(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub network: Network,
    pub log_addresses: Vec<String>,
    pub cluster: OnceLock<Cluster>,
    pub tokens: Tokens,
    pub credentials: Mutex<Vec<blake3::Hash>>,
    pub judge: OnceLock<Box<dyn Fn() -> BoxFuture<'static, Verdict> + Send + Sync>>,
    host: Option<Host>,
    /// From the starts of the previous window and of this one.
    scrapes: Mutex<[Arc<str>; 2]>,
}

impl Monitor {
    /// Runs until the network closes. `host` is absent on a node that keeps no data.
    pub fn start(
        founding_secret: &[u8; 32],
        network: Network,
        log_addresses: Vec<String>,
        host: Option<Host>,
    ) -> Self {
        let shared = Arc::new(Shared {
            network,
            log_addresses,
            cluster: OnceLock::new(),
            tokens: Tokens::new(founding_secret),
            credentials: Mutex::default(),
            judge: OnceLock::new(),
            host,
            scrapes: Mutex::default(),
        });
        let answering = shared.clone();
        shared.network.on(move |GetVitals| {
            let shared = answering.clone();
            off_thread(move || shared.vitals())
        });
        shared.network.spawn(keep_sampling(shared.clone()));
        gauge!("halyard_build_info", "version" => env!("CARGO_PKG_VERSION")).set(1);
        gauge!("halyard_joined").set(0);
        Self(shared)
    }

    /// From now on, the passwords of these secrets and no others open the page.
    pub fn set_secrets(&self, secrets: &[[u8; 32]]) {
        *self.0.credentials.lock() = secrets.iter().map(routes::credentials).collect();
    }

    /// The page opens with what `judge` says.
    pub fn judge_by(
        &self,
        judge: impl Fn() -> BoxFuture<'static, Verdict> + Send + Sync + 'static,
    ) {
        self.0.judge.get_or_init(|| Box::new(judge));
    }

    pub fn watch_cluster(&self, cluster: Cluster) {
        if let Some(host) = self.0.host.clone() {
            let leads_log = move || {
                let leads = |it: &Status| it.leader.as_deref() == Some(host.name());
                host.statuses().iter().any(|it| it.group == GroupId::LOG && leads(it))
            };
            self.0.network.spawn(census::keep_counting(cluster.clone(), leads_log));
        }
        self.0.cluster.get_or_init(|| cluster);
        gauge!("halyard_joined").set(1);
    }

    /// Times a fence once a second: how long this node takes to learn of what the log has ordered.
    pub fn watch_feed(&self, feed: Feed) {
        let network = self.0.network.clone();
        self.0.network.spawn(async move {
            loop {
                let asked = Instant::now();
                let fresh = feed.fresh().await;
                gauge!("halyard_feed_stalled").set(u8::from(fresh.is_err()));
                if fresh.is_ok() {
                    histogram!("halyard_feed_lag_seconds").record(asked.elapsed());
                }
                sleep_until(next_tick(&network, SAMPLE_EVERY)).await;
            }
        });
    }

    /// `operations` are served too, behind the same password as the page.
    pub fn router(self, operations: axum::Router) -> axum::Router {
        routes::router(self, operations)
    }
}

impl Shared {
    fn vitals(&self) -> Vitals {
        let earlier = self.scrapes.lock()[0].clone();
        let now = RECORDER.render();
        Vitals {
            release: env!("CARGO_PKG_VERSION").into(),
            replicas: self.host.as_ref().map(Host::statuses).unwrap_or_default(),
            loads: LOADS.map(|(_, name)| scrape::gauge(&now, name)),
            latencies: LATENCIES.map(|(_, histogram)| Latency::between(&earlier, &now, histogram)),
        }
    }

    fn sample(&self, ends_window: bool) {
        // Histograms keep every sample until this is called.
        RECORDER.run_upkeep();
        if let Some(host) = &self.host {
            report_replicas(host);
        }
        if let Some(cluster) = self.cluster.get() {
            let map = cluster.map();
            let stranded = map.partition_ids().filter(|id| !map.has_live_majority(*id));
            gauge!("halyard_partitions_without_majority").set(stranded.count() as f64);
        }
        if ends_window {
            let now = RECORDER.render().into();
            let [previous, current] = &mut *self.scrapes.lock();
            *previous = std::mem::replace(current, now);
        }
    }
}

async fn keep_sampling(shared: Arc<Shared>) {
    for sample in 1.. {
        let sampling = shared.clone();
        off_thread(move || sampling.sample(sample % SAMPLES_A_WINDOW == 0)).await;
        sleep_until(next_tick(&shared.network, SAMPLE_EVERY)).await;
    }
}

fn report_replicas(host: &Host) {
    let replicas = host.statuses();
    let count =
        |test: &dyn Fn(&Status) -> bool| replicas.iter().filter(|it| test(it)).count() as f64;
    let in_phase = |phase| gauge!("halyard_replicas", "phase" => phase);
    in_phase("waiting").set(count(&|it| matches!(it.phase, Phase::Waiting(_) | Phase::Empty)));
    in_phase("catching_up").set(count(&|it| it.phase == Phase::CatchingUp));
    in_phase("ready").set(count(&|it| it.phase == Phase::Ready));
    let leads = |it: &Status| it.leader.as_deref() == Some(host.name());
    gauge!("halyard_replicas_leading").set(count(&leads));
    gauge!("halyard_log_leader").set(count(&|it| it.group == GroupId::LOG && leads(it)));
    gauge!("halyard_replicas_leaderless").set(count(&|it| it.leader.is_none()));
    let unapplied = replicas.iter().map(|it| it.last_index.saturating_sub(it.applied_index));
    gauge!("halyard_replica_unapplied_entries").set(unapplied.max().unwrap_or(0) as f64);
    gauge!("halyard_disk_full").set(u8::from(host.disk().is_full()));
}

/// Rendering sorts every new sample into its bucket, and a replica's status reads the disk.
pub(crate) async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match spawn_blocking(work).await {
        Ok(done) => done,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_runtime_is_stopping) => std::future::pending().await,
    }
}
