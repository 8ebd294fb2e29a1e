//! Keeps the map, on whichever node leads the log.
//!
//! What it has heard is soft state. Each change is a record in the log, taken only if it follows
//! from the present map, so a deposed keeper's changes are refused.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use halyard_cluster::{
    admin::{Request, Status},
    calls::{Heard, Heartbeat, Licensing, ReportStall, Summon},
    licences::scope::LimitLicence,
    next_tick,
    warmth::ReportWarmth,
};
use halyard_model::{ClusterMap, Error, Format, Licence, MapChange, Record, Role, Scope};
use halyard_protocol::Declined;
use halyard_replica::Leadership;
use halyard_wire::Network;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::{
    TICK,
    absence::Absences,
    briefing::{BRIEF_EVERY, BRIEFING_HOLDS_FOR, Briefing},
    dealer::Dealer,
    liveness::{Led, Liveness},
    operator,
    placement::{self, Facts},
    relief::Relief,
    splits::{self, Splitter},
    weights::Weights,
};
use crate::{founding::Founder, leader::Leader, machine::Entry};

const SUMMONS_WAIT: Duration = Duration::from_secs(1);

pub struct Keeper {
    leader: Arc<Leader>,
    network: Network,
    founder: Founder,
    liveness: Mutex<Liveness>,
    absences: Mutex<Absences>,
    weights: Mutex<Weights>,
    splitter: Mutex<Splitter>,
    dealer: Mutex<Dealer>,
    relief: Mutex<Relief>,
    /// The last that this node has given or had.
    briefed: Mutex<Option<(Briefing, Instant)>>,
    /// Each licence's holder in the next map. A worker asks until it sees that, so these may be lost.
    licences: Mutex<BTreeMap<Licence, Option<String>>>,
    /// Likewise.
    scopes: Mutex<Vec<(Licence, Scope)>>,
}

impl Keeper {
    pub fn new(
        network: Network,
        leader: Arc<Leader>,
        first_map: Arc<ClusterMap>,
        replace_after: Duration,
    ) -> Self {
        let (liveness, weights, splitter, dealer) = Default::default();
        let absences = Mutex::new(Absences::new(replace_after));
        Self {
            leader,
            founder: Founder::new(network.clone(), first_map),
            network,
            liveness,
            absences,
            weights,
            splitter,
            dealer,
            relief: Mutex::default(),
            briefed: Mutex::default(),
            licences: Mutex::default(),
            scopes: Mutex::default(),
        }
    }

    pub fn hear(&self, heartbeat: Heartbeat) -> Result<Heard, Declined> {
        self.leader.leadership()?;
        let map = self.map();
        let mut liveness = self.liveness.lock();
        for report in heartbeat.reports {
            if liveness.doubts(&map, &report) {
                continue;
            }
            if let Some(strain) = report.strain {
                self.network.schedule().note_worker(strain.busy);
            }
            if is_worker_at(&map, &report.name, &report.node.address) {
                self.dealer.lock().hear(&report.name, report.strain.is_some());
                if let Some(strain) = report.strain {
                    self.relief.lock().hear(&report.name, strain, Instant::now().into_std());
                }
            }
            let Licensing { wanted, retired } = &report.licensing;
            let unlisted = wanted.filter(|wanted| !map.licences().contains_key(wanted));
            let mut licences = self.licences.lock();
            licences.extend(unlisted.map(|licence| (licence, Some(report.name.clone()))));
            licences.extend(retired.iter().map(|licence| (*licence, None)));
            liveness.hear(&map, report);
        }
        Ok(Heard::since(heartbeat.map_version, &self.leader.tail.borrow()))
    }

    pub fn hear_warmth(&self, report: ReportWarmth) -> Result<(), Declined> {
        self.leader.leadership()?;
        if is_worker_at(&self.map(), &report.worker, &report.address) {
            self.dealer.lock().hear_warmth(report.worker, report.warmth);
        }
        Ok(())
    }

    pub fn hear_stall(&self, report: ReportStall) -> Result<(), Declined> {
        self.leader.leadership()?;
        self.liveness.lock().stalls.hear(report);
        Ok(())
    }

    pub fn hear_briefing(&self, briefing: Briefing) {
        self.absences.lock().hear(&briefing.down_for);
        *self.briefed.lock() = Some((briefing, Instant::now()));
    }

    pub fn limit_licence(
        &self,
        LimitLicence(licence, scope): LimitLicence,
    ) -> Result<(), Declined> {
        self.leader.leadership()?;
        self.scopes.lock().push((licence, scope));
        Ok(())
    }

    pub async fn obey(&self, request: Request) -> Result<Status, Declined> {
        let before = self.leader.fence().await?.map.clone();
        let mut map = (*before).clone();
        operator::apply(&mut map, &request, &self.liveness.lock()).map_err(Declined::Failed)?;
        self.change(&before, map).await?;

        let frontier = self.leader.frontier();
        let liveness = self.liveness.lock();
        let leader_of = |id| liveness.led(id).map(|led| led.leader.clone());
        let partition_leaders = frontier.map.partition_ids().map(leader_of).collect();
        let log_leader = self.log_as_led(&liveness).map(|led| led.leader).unwrap_or_default();
        Ok(Status { frontier, log_leader, partition_leaders })
    }

    pub async fn run(self: Arc<Self>, network: Network) {
        let mut changes = self.leader.group.leadership();
        loop {
            let leadership = *changes.borrow_and_update();
            if let Some(leadership) = leadership
                && let Err(declined) = self.tend(leadership).await
            {
                tracing::debug!(?declined, "the map was not changed");
            }
            match timeout_at(next_tick(&network, TICK), changes.changed()).await {
                Ok(Ok(())) => {
                    *self.liveness.lock() = Liveness::default();
                    *self.dealer.lock() = Dealer::default();
                    let briefed = self.briefed.lock().clone();
                    let briefed = briefed.filter(|(_, at)| at.elapsed() < BRIEFING_HOLDS_FOR);
                    let pasts = briefed.map(|(briefing, _)| briefing.pasts).unwrap_or_default();
                    *self.relief.lock() = Relief::new(pasts);
                }
                Ok(Err(_closed)) => return,
                Err(_elapsed) => self.tick(),
            }
        }
    }

    /// On every node of the log.
    fn tick(&self) {
        let frontier = self.leader.frontier();
        self.liveness.lock().tick(TICK);
        self.absences.lock().tick(TICK, &frontier.map);
        let last_commits = || frontier.partitions.iter().map(|it| it.commit.0);
        self.weights.lock().note(last_commits());
        self.splitter.lock().tick(TICK, last_commits());
    }

    pub async fn brief_followers(self: Arc<Self>, network: Network) {
        loop {
            sleep_until(next_tick(&network, BRIEF_EVERY)).await;
            let (map, pasts) = (self.map(), self.relief.lock().pasts());
            let briefing = Briefing { down_for: self.absences.lock().down_for().clone(), pasts };
            if self.leader.leadership().is_err() || briefing.is_empty() || map.format() < Format(8)
            {
                continue;
            }
            let nodes = map.log.holders().filter_map(|name| map.nodes.get(name));
            let followers = nodes.filter(|it| it.live && it.address != network.address());
            let calls = followers.map(|it| network.call(&it.address, briefing.clone()));
            drop(timeout(BRIEF_EVERY, join_all(calls)).await);
            self.hear_briefing(briefing);
        }
    }

    /// One at a time, so that a large cluster which starts whole is no crowd.
    pub async fn summon_the_silent(self: Arc<Self>, network: Network) {
        for turn in 0_usize.. {
            sleep_until(next_tick(&network, TICK)).await;
            let map = self.map();
            let down = map.nodes.values().filter(|node| !node.live).collect_vec();
            if self.leader.leadership().is_ok() && !down.is_empty() {
                let summons = Summon { leader: network.address().into(), map_version: map.version };
                let call = network.call(&down[turn % down.len()].address, summons);
                drop(timeout(SUMMONS_WAIT, call).await);
            }
        }
    }

    async fn tend(&self, leadership: Leadership) -> Result<(), Declined> {
        if !self.leader.is_founded() {
            let entry = self.founder.first_entry(self.leader.is_suspended()).await;
            let entry = entry.map_err(Declined::Failed)?;
            return self.leader.propose(leadership, entry).await.map(drop);
        }
        if self.leader.is_sealed() {
            return self.follow_moves(leadership).await;
        } else if self.leader.is_suspended() {
            let epoch = self.leader.frontier().epoch;
            return self.leader.propose(leadership, Entry::Seal(epoch)).await.map(drop);
        }
        let before = self.map();
        let mut map = self.plan(&before);
        // A log on old disks has forgotten a finalize, for which the other nodes have marked theirs. And
        // the map of a stopped cluster may be older than any format that this build writes.
        let marked = self.network.terms().format();
        if marked > map.stored_format() {
            map.raise_format(marked);
        }
        publish_metrics(&map);
        self.change(&before, map).await
    }

    /// A node opens its replicas only once the map has its address. Nothing else changes in a sealed log.
    async fn follow_moves(&self, leadership: Leadership) -> Result<(), Declined> {
        let before = self.map();
        let mut map = (*before).clone();
        self.liveness.lock().update_nodes(&mut map);
        if map != *before {
            self.leader
                .propose(leadership, Entry::Remap(MapChange::between(&before, &map)))
                .await?;
        }
        Ok(())
    }

    fn plan(&self, before: &ClusterMap) -> ClusterMap {
        let mut map = before.clone();
        let mut liveness = self.liveness.lock();
        liveness.update_nodes(&mut map);
        for (licence, holder) in std::mem::take(&mut *self.licences.lock()) {
            map.set_licence(licence, holder);
        }

        let absences = self.absences.lock();
        let overdue = BTreeSet::from_iter(absences.overdue(before));
        let is_lost = &|name: &str| overdue.contains(name) && liveness.is_silent(name);
        let led = &before.partition_ids().map(|id| liveness.led(id)).collect_vec();
        let bytes = led.iter().map(|led| led.map_or(0, |led| led.bytes)).collect_vec();
        self.splitter.lock().begin_next(&mut map, led, liveness.full());
        let (nodes, zones, full) = (&map.nodes, &map.zones().clone(), liveness.full());
        let weights = &self.weights.lock().with_bytes(&bytes);
        placement::improve(
            Facts { role: Role::Store, nodes, zones, is_lost, full, led, weights },
            &mut map.partitions,
        );

        let log = self.log_as_led(&liveness);
        let led = &[log.as_ref()];
        let facts = Facts { role: Role::Log, nodes, zones, is_lost, full, led, weights: &[] };
        placement::improve(facts, std::slice::from_mut(&mut map.log));
        splits::keep_parents_holders(before, &mut map);
        if let Some(deal) = map.deal() {
            let advice = self.relief.lock().advise(deal, Instant::now().into_std());
            let mut dealer = self.dealer.lock();
            (dealer.advice, dealer.down_for) = (advice, absences.down_for().clone());
        }
        let is_deal_alone = map == *before;
        let known = map.deal().cloned().unwrap_or_default();
        let mut deal = known.with_scopes(&map, std::mem::take(&mut *self.scopes.lock()));
        if let Some(holdings) = self.dealer.lock().tick(TICK, &map) {
            deal.holdings = holdings;
        }
        if deal != *known {
            deal.versions += u64::from(is_deal_alone);
            map.set_deal(Arc::new(deal));
        }
        map
    }

    async fn change(&self, before: &ClusterMap, mut map: ClusterMap) -> Result<(), Declined> {
        if map == *before {
            return Ok(());
        }
        let change = MapChange::between(before, &map);
        map.version = change.version;
        self.leader.append(vec![Record::MapChange(Arc::new(change))]).await?;
        if *self.map() != map {
            return Err(Declined::Failed(Error::unavailable("the map changed meanwhile")));
        }
        log_changes(before, &map);
        Ok(())
    }

    fn map(&self) -> Arc<ClusterMap> {
        self.leader.frontier().map.clone()
    }

    fn log_as_led(&self, liveness: &Liveness) -> Option<Led> {
        let group = &self.leader.group;
        Some(Led {
            leader: group.leader()?.name,
            voters: group.status().voters,
            stalled: liveness.stalls.of(None),
            ..Led::default()
        })
    }
}

/// Another process of that name may be waiting for this one to stop.
fn is_worker_at(map: &ClusterMap, name: &str, address: &str) -> bool {
    map.nodes.get(name).is_some_and(|it| it.address == address && it.roles.contains(&Role::Sync))
}

fn log_changes(before: &ClusterMap, after: &ClusterMap) {
    for (name, node) in &after.nodes {
        match before.nodes.get(name) {
            None => tracing::info!(node = name, address = node.address, "a node joined"),
            Some(was) if was.live && !node.live => tracing::warn!(node = name, "a node is down"),
            Some(was) if !was.live && node.live => tracing::info!(node = name, "a node is back"),
            Some(_) => {}
        }
    }
    if let Some(split) = after.splitting().filter(|_| before.splitting().is_none()) {
        tracing::info!(partition = %split.parent, child = %split.child, "splitting a partition");
    }
    let partitions = after.partition_ids().map(|id| format!("partition {id}"));
    let names = partitions.chain(["the log".to_owned()]);
    let before = before.partitions.iter().chain([&before.log]);
    for (group, was, now) in
        itertools::izip!(names, before, after.partitions.iter().chain([&after.log]))
    {
        if now.moving && was != now {
            tracing::info!(group, to = ?now.replicas, from = ?now.leaving, "moving a replica");
        } else if was.moving && !now.moving {
            tracing::info!(group, on = ?now.replicas, "a move finished");
        }
    }
}

fn publish_metrics(map: &ClusterMap) {
    let live = map.nodes.values().filter(|node| node.live).count();
    metrics::gauge!("halyard_map_nodes", "state" => "live").set(live as f64);
    metrics::gauge!("halyard_map_nodes", "state" => "down").set((map.nodes.len() - live) as f64);
    metrics::gauge!("halyard_map_partitions").set(map.partition_count());
    metrics::gauge!("halyard_map_licences").set(map.licences().len() as f64);
    let moving = map.partitions.iter().filter(|placement| placement.moving).count();
    metrics::gauge!("halyard_map_moving_partitions").set(moving as f64);
    let zones = halyard_cluster::zones::risks(map);
    let needed = zones.values().filter(|risks| !risks.is_empty()).count();
    metrics::gauge!("halyard_map_needed_zones").set(needed as f64);
    for (zone, risks) in zones {
        let gauge = metrics::gauge!("halyard_map_zone_can_be_lost", "zone" => zone.to_owned());
        gauge.set(u8::from(risks.is_empty()));
    }
}
