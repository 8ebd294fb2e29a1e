//! One call in each tick, to the first of this worker's parents that answers, or else to a neighbour.

use std::{future::ready, time::Duration};

use halyard_model::{ClusterMap, Role};
use halyard_presence::{Ask, Edge, Progress, Reply, TICK, neighbours, parents};
use halyard_wire::{Lane, Message};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use crate::Keeper;

const PATIENCE: Duration = Duration::from_secs(1);
/// A parent that has failed is left alone for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(2);
/// By then any worker that has a table has called this one, or been called by it.
const FOUNDS_AFTER: Duration = Duration::from_secs(5);
/// A node has 30 s to stop, and has other things to hand over too.
const HANDED_OVER_WITHIN: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Gossip(Ask);

impl Message for Gossip {
    const NAME: &'static str = "presence.Gossip";
    const LANE: Lane = Lane::Bulk;
    /// `None` from a worker that is out of touch with the log, and so likely with other workers.
    type Reply = Option<Reply>;
}

/// The addresses of this worker's parents and of its neighbours, and whether it is the only worker.
fn place_in(map: &ClusterMap, own: &str) -> Option<([Vec<String>; 2], bool)> {
    let workers =
        Vec::from_iter(map.nodes.iter().filter(|(_, node)| node.roles.contains(&Role::Sync)));
    let are_live = Vec::from_iter(workers.iter().map(|(_, node)| node.live));
    let place = workers.iter().position(|(name, _)| *name == own)?;
    let is_alone = workers.iter().all(|(name, node)| *name == own || !node.live);
    let addresses =
        |all: Vec<usize>| all.into_iter().map(|nth| workers[nth].1.address.clone()).collect();
    Some(([parents(&are_live, place), neighbours(&are_live, place)].map(addresses), is_alone))
}

impl Keeper {
    pub(crate) fn answer_children(&'static self) {
        self.ctx.cluster.network().on(move |Gossip(ask)| {
            ready((!self.ctx.feed.is_silent()).then(|| self.presence.answer(ask)))
        });
    }

    pub(crate) async fn call_parent(&self) {
        let Self { ctx, presence, .. } = self;
        let (mut ticks, started) = (interval(TICK), Instant::now());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut last, mut shunned) = (None::<(String, Edge)>, FxHashMap::default());
        let mut audit = None;
        loop {
            ticks.tick().await;
            let place = place_in(&ctx.cluster.map(), ctx.cluster.name());
            let Some(([mut parents, neighbours], is_alone)) =
                place.filter(|_| !ctx.feed.is_silent())
            else {
                continue;
            };
            if is_alone || started.elapsed() > FOUNDS_AFTER {
                presence.found();
            }
            if let Some(elder) = presence.elder() {
                last = None;
                self.swap(&elder, &mut Edge::default()).await;
                presence.give_up_elder();
            }
            if parents.is_empty() {
                presence.note_on_top();
            }
            if !(parents.is_empty() && presence.is_ready()) {
                parents.extend(neighbours);
            }
            shunned.retain(|_, since: &mut Instant| since.elapsed() < SHUNNED_FOR);
            for parent in parents {
                if shunned.contains_key(&parent) {
                    continue;
                }
                let mut edge = last.take_if(|it| it.0 == parent).unwrap_or_default().1;
                match self.swap(&parent, &mut edge).await {
                    Some(Progress::Level) => {
                        // A page in each tick. If that fails, both begin anew.
                        audit = presence.audit_for(&mut edge).or(audit);
                        let progress = match &mut audit {
                            Some(audit) => self.call(&parent, audit).await,
                            None => Some(Progress::Level),
                        };
                        audit.take_if(|_| progress != Some(Progress::Behind));
                        last = progress.map(|_| (parent, edge));
                        break;
                    }
                    Some(_) => {}
                    None => _ = shunned.insert(parent, Instant::now()),
                }
            }
        }
    }

    /// For a worker that is stopping. It waits until another has all of its table, as one that has just restarted may not.
    pub(crate) async fn hand_over(&self) {
        let handed_over = async {
            while self.presence.is_ready()
                && let Some((others, false)) =
                    place_in(&self.ctx.cluster.map(), self.ctx.cluster.name())
            {
                for other in others.concat() {
                    if self.swap(&other, &mut Edge::default()).await == Some(Progress::Level) {
                        return;
                    }
                }
                sleep(TICK).await;
            }
        };
        _ = timeout(HANDED_OVER_WITHIN, handed_over).await;
    }

    /// Until each has all that the other has. `None` if the other fails.
    async fn swap(&self, address: &str, edge: &mut Edge) -> Option<Progress> {
        loop {
            match self.call(address, edge).await? {
                Progress::Behind => tokio::task::yield_now().await,
                progress => return Some(progress),
            }
        }
    }

    async fn call(&self, address: &str, edge: &mut Edge) -> Option<Progress> {
        let network = self.ctx.cluster.network();
        let call = network.call(address, Gossip(self.presence.ask(edge, network.address())));
        let reply = timeout(PATIENCE, call).await.ok()?.ok()??;
        Some(self.presence.hear(edge, address, reply))
    }
}
