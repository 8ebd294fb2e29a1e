//! How each worker learns how much [`Room`] the whole cluster has for messages.
//!
//! A node speaks only while it is short of time or takes messages, and with its heartbeat. Relays merge
//! the reports, and the log's leader answers with the room.

use std::{
    future::ready,
    sync::{Arc, OnceLock},
    time::Duration,
};

use halyard_budget::{Census, Fill, Room};
use halyard_model::{ClusterMap, Format, Result};
use halyard_protocol::Declined;
use halyard_wire::{Lane, Message, Network};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{Batcher, Cluster, links::Links, next_tick};

const REPORT_EVERY: Duration = Duration::from_millis(500);
/// Bounds how often a relay calls upward, however many nodes report to it.
const REPORTS_GATHER: Duration = Duration::from_millis(100);
/// After that, a worker goes by itself.
const ANSWERED_WITHIN: Duration = Duration::from_secs(2);

/// By the nodes' names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportFills(pub Vec<(String, Fill)>);

impl ReportFills {
    const SINCE: Format = Format(8);
}

impl Message for ReportFills {
    const NAME: &'static str = "log.ReportFills";
    const LANE: Lane = Lane::Urgent;
    type Reply = Result<Room, Declined>;
}

/// On a node of the log. `map_if_leading` declines on a follower.
pub fn serve(
    network: &Network,
    map_if_leading: impl Fn() -> Result<Arc<ClusterMap>, Declined> + Send + Sync + 'static,
) {
    let census = Mutex::new(Census::default());
    network.on(move |ReportFills(fills)| {
        ready(map_if_leading().map(|map| {
            let (mut census, now) = (census.lock(), Instant::now());
            fills.into_iter().for_each(|(node, fill)| census.hear(now, node, fill));
            census.room(now, &map)
        }))
    });
}

pub(crate) struct Fills {
    reports: Batcher<Vec<(String, Fill)>, Room>,
    is_loading: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
}

impl Fills {
    pub fn new(links: &Arc<Links>) -> Self {
        let owned = links.clone();
        let send = move |reports| {
            let (links, reports) = (owned.clone(), ReportFills(itertools::concat(reports)));
            async move { links.ask_log(reports).await }
        };
        let reports = Batcher::spaced(&links.network, usize::MAX, |_| REPORTS_GATHER, send);
        Self { reports, is_loading: OnceLock::new() }
    }
}

impl Cluster {
    /// From now on this node is a worker, and asks `is_loading` whether it is [loading a crowd](Fill::Loading).
    pub fn report_loading(&self, is_loading: impl Fn() -> bool + Send + Sync + 'static) {
        self.fills().is_loading.get_or_init(|| Box::new(is_loading));
    }

    pub async fn pass_on_fills(&self, ReportFills(reports): ReportFills) -> Result<Room> {
        self.fills().reports.submit(reports).await
    }

    pub(crate) async fn keep_room_known(self) {
        let (network, mut told) = (self.network(), Fill::AtEase);
        loop {
            sleep_until(next_tick(network, REPORT_EVERY)).await;
            let of_worker = self.fills().is_loading.get();
            let fill = match of_worker.is_some_and(|is_loading| is_loading()) {
                true => Fill::Loading,
                false => Fill::of(network.meter().read(), of_worker.is_some()),
            };
            let has_news = [std::mem::replace(&mut told, fill), fill] != [Fill::AtEase; 2];
            let mut room = Room::guessed_from(fill);
            if self.format() >= ReportFills::SINCE
                && (has_news || network.resources().needs_to_know_room())
            {
                let asking = self.pass_on_fills(ReportFills(vec![(self.name().into(), fill)]));
                room = timeout(ANSWERED_WITHIN, asking)
                    .await
                    .ok()
                    .and_then(Result::ok)
                    .unwrap_or(room);
            }
            if of_worker.is_some() {
                network.resources().note_room(room);
            }
        }
    }
}
