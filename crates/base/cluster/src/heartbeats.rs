//! Keeps this node in the map, its copy of the map new, and its standby connections open.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use halyard_health::Reading;
use halyard_model::{Format, Node, PartitionId};
use halyard_wire::{Lane, Message};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    Batcher,
    calls::{
        GetFrontier, Heard, Heartbeat, Leading, Licensing, MapNews, Report, Summon, is_listed_live,
    },
    links::Links,
    next_tick,
    shards::Strain,
};

const HEARTBEAT_EVERY: Duration = Duration::from_millis(500);
const LOG_SILENT_AFTER: Duration = HEARTBEAT_EVERY.saturating_mul(4);
/// Bounds how often a relay calls upward, however many nodes report to it.
const REPORTS_GATHER: Duration = Duration::from_millis(100);
/// How long a node waits for its relays before it asks the log whether they are still the right
/// ones. It grows with the cluster, so that the rate of such calls at the log does not.
const PATIENCE_PER_RELAY: Duration = Duration::from_millis(250);
const LEAST_PATIENCE: Duration = Duration::from_secs(1);
/// A failover has no time for handshakes, or for a network that has forgotten an idle path.
const GREET_EVERY: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub(crate) struct Greet;

impl Message for Greet {
    const NAME: &'static str = "cluster.Greet";
    const LANE: Lane = Lane::Urgent;
    type Reply = ();
}

pub struct Heartbeats {
    pub links: Arc<Links>,
    pub reports: Batcher<Vec<Report>, ()>,
    pub leading: Mutex<BTreeMap<PartitionId, Leading>>,
    pub is_full: AtomicBool,
    pub licensing: Mutex<Licensing>,
    pub serves_clients: AtomicBool,
}

impl Heartbeats {
    pub fn new(links: Arc<Links>) -> Arc<Self> {
        let owned = links.clone();
        let reports = Batcher::spaced(
            &links.network,
            usize::MAX,
            |_| REPORTS_GATHER,
            move |reports| {
                let (links, reports) = (owned.clone(), itertools::concat(reports));
                async move {
                    let heard = links.ask_log(heartbeat(&links, reports)).await?;
                    take_in(&links, heard);
                    Ok(())
                }
            },
        );
        let (leading, is_full, licensing, serves_clients) = Default::default();
        Arc::new(Self { links, reports, leading, is_full, licensing, serves_clients })
    }

    /// Returns once the map has this node at its address, and reports until the network closes.
    ///
    /// It does not wait to be marked live. A log that is sealed or full could not do that, and may
    /// be waiting for this node.
    pub async fn join(self: &Arc<Self>) {
        let Links { network, name, node: own, map, .. } = &*self.links;
        network.on(async |Greet| ());
        let links = self.links.clone();
        network.on(move |summons| answer_summons(links.clone(), summons));
        let mut warned = false;
        loop {
            self.be_heard("waiting for the log; a majority of its nodes must be up").await;
            let listed = map.borrow().nodes.get(name).cloned();
            match listed {
                Some(node) if node.address == own.address => break,
                Some(node) if node.live && !std::mem::replace(&mut warned, true) => tracing::warn!(
                    "waiting for the node named {name} at {} to stop; each node needs a name of \
                     its own",
                    node.address
                ),
                _ => {}
            }
            sleep(HEARTBEAT_EVERY / 2).await;
        }
        network.spawn(self.clone().keep_reporting());
        network.spawn(keep_greeting(self.links.clone()));
    }

    async fn keep_reporting(self: Arc<Self>) {
        let network = &self.links.network;
        loop {
            let heard = self.be_heard("this node's heartbeat is not reaching the log");
            // The dealer must soon know whether its relief was enough.
            let is_urgent = self.serves_clients.load(Relaxed) && network.meter().read().is_slow();
            let period = if is_urgent { HEARTBEAT_EVERY / 2 } else { HEARTBEAT_EVERY };
            let due = timeout_at(next_tick(network, period), network.meter().slowed());
            _ = tokio::join!(heard, due);
        }
    }

    async fn be_heard(&self, complaint: &str) {
        let was_live = self.is_listed_live();
        self.report(complaint).await;
        // The log takes a node back only once that knows that it was given up.
        if was_live && !self.is_listed_live() {
            self.report(complaint).await;
        }
    }

    async fn report(&self, complaint: &str) {
        let by_the_usual_way = async {
            while let Err(error) = self.reports.submit(self.own_report()).await {
                tracing::warn!(%error, "{complaint}");
                sleep(HEARTBEAT_EVERY).await;
            }
        };
        tokio::select! {
            () = by_the_usual_way => {}
            () = self.go_past_relays() => {}
        }
    }

    async fn go_past_relays(&self) {
        let links = &self.links;
        loop {
            let patience = LEAST_PATIENCE.max(PATIENCE_PER_RELAY * links.relay_count() as u32);
            sleep(patience.mul_f32(rand::random_range(1.0..2.0))).await;
            if links.has_relays()
                && let Some(heard) =
                    links.ask_log_directly(heartbeat(links, self.own_report())).await
            {
                return take_in(links, heard);
            }
        }
    }

    fn is_listed_live(&self) -> bool {
        let Links { name, node, map, .. } = &*self.links;
        is_listed_live(&map.borrow(), name, &node.address)
    }

    pub fn own_report(&self) -> Vec<Report> {
        let Links { name, node, zone, network, .. } = &*self.links;
        let Reading { delay, busy, .. } = network.meter().read();
        vec![Report {
            name: name.clone(),
            node: Node { live: self.is_listed_live(), ..node.clone() },
            zone: zone.clone(),
            format: Format::NEWEST,
            leading: self.leading.lock().clone(),
            is_full: self.is_full.load(Relaxed),
            strain: self.serves_clients.load(Relaxed).then_some(Strain { delay, busy }),
            licensing: self.licensing.lock().clone(),
        }]
    }
}

/// If all the log's nodes have moved, only a newer map says where they are. But the machines of a log
/// that was replaced summon too, and versions of two histories do not compare. So a node follows
/// only a log that goes on from where its own fell silent.
async fn answer_summons(links: Arc<Links>, Summon { leader, map_version }: Summon) {
    let silent_at = || links.last_heard.read().filter(|(_, at)| at.elapsed() >= LOG_SILENT_AFTER);
    if links.map.borrow().version < map_version
        && silent_at().is_some()
        && let Ok(Ok(log)) = links.network.call(&leader, GetFrontier).await
        && silent_at().is_some_and(|(mark, _)| mark.is_reached_by(&log))
    {
        links.adopt(&log.map);
    }
}

fn heartbeat(links: &Links, reports: Vec<Report>) -> Heartbeat {
    Heartbeat { reports, map_version: links.map.borrow().version }
}

fn take_in(links: &Links, Heard { mark, news }: Heard) {
    *links.last_heard.write() = mark.map(|mark| (mark, Instant::now()));
    let changes = match news {
        MapNews::Whole(map) => return links.adopt(&map),
        MapNews::Changes(changes) => changes,
    };
    // The feed may have brought some of them meanwhile.
    let mut map = links.map.borrow().clone();
    for change in changes {
        if change.follows(&map) {
            change.apply_to(Arc::make_mut(&mut map));
        }
    }
    links.adopt(&map);
}

async fn keep_greeting(links: Arc<Links>) {
    loop {
        let standbys = links.standbys();
        join_all(standbys.iter().map(|address| links.network.call(address, Greet))).await;
        sleep(GREET_EVERY.mul_f32(rand::random_range(0.5..1.0))).await;
    }
}
