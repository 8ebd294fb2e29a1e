//! Tells the log's replica which nodes it should be on, and where they are.
//!
//! The map has the addresses, but only a working log can change it. So a node that is silent at
//! the map's address is looked for at every other that is known for it: the configured one, the
//! one from which it has greeted this node, and those that other log nodes use. The map's comes
//! first, so that a second process under a name does not displace the first.
//!
//! An old disk may name only nodes that are gone. So the leader greets the voters that do not follow
//! it, and a replica that waits also asks those whom it has only heard of.

use std::{
    collections::{BTreeMap, BTreeSet},
    future, mem,
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use halyard_cluster::next_tick;
use halyard_model::{ClusterMap, Role};
use halyard_replica::{Group, Member, Members, Phase, Status, machine_of};
use halyard_wire::{Lane, Message, Network};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{sleep_until, timeout},
};

use crate::machine::LogMachine;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const ARBITERS: usize = 3;
const ANSWER_WAIT: Duration = Duration::from_secs(1);

/// Says who calls, and from where.
#[derive(Serialize, Deserialize)]
struct Greet(Member);

impl Message for Greet {
    const NAME: &'static str = "log.Greet";
    const LANE: Lane = Lane::Urgent;
    /// Who answers, and where it takes the log's nodes to be.
    type Reply = (String, Vec<Member>);
}

pub fn of(map: &ClusterMap) -> Members {
    let member =
        |name: &String| Member { name: name.clone(), address: map.nodes[name].address.clone() };
    let others = (map.nodes.iter())
        .filter(|(name, node)| node.roles.contains(&Role::Log) && !map.log.replicas.contains(name));
    Members {
        wanted: map.log.replicas.iter().map(member).collect(),
        others: others.map(|(name, _)| member(name)).collect(),
        planned: map.log.replicas.iter().map(member).collect(),
        lead_stays: true,
    }
}

/// Stores that have no part in the log, if possible on other machines.
fn arbiters(map: &ClusterMap) -> Vec<Member> {
    let machines =
        Vec::from_iter(map.log.replicas.iter().map(|name| machine_of(&map.nodes[name].address)));
    let stores =
        map.nodes.iter().filter(|(_, it)| it.serves(Role::Store) && !it.roles.contains(&Role::Log));
    let best = stores.k_smallest_by_key(ARBITERS, |(_, it)| {
        (!it.live, machines.contains(&machine_of(&it.address)))
    });
    best.map(|(name, node)| Member { name: name.clone(), address: node.address.clone() }).collect()
}

struct Finder {
    network: Network,
    own: Member,
    in_use: Mutex<Vec<Member>>,
    /// The addresses heard for each name since the last look.
    hints: Mutex<BTreeMap<String, BTreeSet<String>>>,
}

pub fn follow(
    network: &Network,
    own_name: &str,
    group: Group<LogMachine>,
    mut maps: watch::Receiver<Arc<ClusterMap>>,
    configured: Arc<ClusterMap>,
) {
    let own = Member { name: own_name.into(), address: network.address().into() };
    let (in_use, hints) = Default::default();
    let finder = Arc::new(Finder { network: network.clone(), own, in_use, hints });
    let greeted = finder.clone();
    network.on(move |Greet(caller)| {
        greeted.note([caller]);
        future::ready((greeted.own.name.clone(), greeted.in_use.lock().clone()))
    });
    network.spawn(async move {
        let mut moved = Vec::new();
        loop {
            let map = maps.borrow_and_update().clone();
            group.set_arbiters(arbiters(&map));
            // An empty replica has no map yet.
            let listed = of(if map.version > 0 { &map } else { &configured });
            // A drained node may have to keep its copy, and then gives the lead to the preferred one.
            let lead_stays = map.nodes.get(&finder.own.name).is_none_or(|own| !own.draining);
            let listed = Members { planned: of(&configured).planned, lead_stays, ..listed };
            let look = async {
                loop {
                    let members = relocated(listed.clone(), &moved, &finder.own);
                    *finder.in_use.lock() = all(&members).cloned().collect();
                    group.set_members(members);
                    sleep_until(next_tick(&finder.network, LOOK_EVERY)).await;
                    finder.note(all(&of(&configured)).chain(&moved).cloned());
                    moved = finder.find_moved(&listed, group.status()).await;
                }
            };
            tokio::select! {
                changed = maps.changed() => if changed.is_err() { return },
                () = look => {}
            }
        }
    });
}

impl Finder {
    fn note(&self, heard: impl IntoIterator<Item = Member>) {
        let mut hints = self.hints.lock();
        for Member { name, address } in heard {
            hints.entry(name).or_default().insert(address);
        }
    }

    /// The members that answer only at another address than the listed one, with that address.
    /// While this replica waits, also the nodes that are not listed at all.
    async fn find_moved(&self, listed: &Members, own: Status) -> Vec<Member> {
        let hints = mem::take(&mut *self.hints.lock());
        let is_ready = own.phase == Phase::Ready;
        // Otherwise this node has nothing to tell, and nothing to ask.
        let greets_all = !is_ready || all(listed).all(|member| *member != self.own);
        let peers = all(listed).filter(|member| member.name != self.own.name);
        let searches = peers.map(async |Member { name, address }| {
            let others = hints.get(name).into_iter().flatten().filter(|other| *other != address);
            let others = Vec::from_iter(others);
            let greets = greets_all || own.unheard.contains(name) || !others.is_empty();
            if !greets || self.is_at(name, address).await {
                return None;
            }
            self.find(name, others).await
        });
        // One with no history would join any cluster that calls it.
        let waits = !own.voters.is_empty() && matches!(own.phase, Phase::Waiting(_));
        let unlisted =
            hints.iter().filter(|it| waits && all(listed).all(|known| known.name != *it.0));
        let unlisted =
            unlisted.map(|(name, addresses)| self.find(name, addresses.iter().collect()));
        let (moved, unlisted) = tokio::join!(join_all(searches), join_all(unlisted));
        moved.into_iter().chain(unlisted).flatten().chain([self.own.clone()]).collect()
    }

    async fn find(&self, name: &str, addresses: Vec<&String>) -> Option<Member> {
        let answers = join_all(addresses.iter().map(|address| self.is_at(name, address))).await;
        let (found, _) = addresses.into_iter().zip(answers).find(|(_, is_there)| *is_there)?;
        Some(Member { name: name.into(), address: found.clone() })
    }

    async fn is_at(&self, name: &str, address: &str) -> bool {
        let greeting = self.network.call(address, Greet(self.own.clone()));
        let Ok(Ok((found, theirs))) = timeout(ANSWER_WAIT, greeting).await else { return false };
        self.note(theirs);
        found == name
    }
}

fn all(members: &Members) -> impl Iterator<Item = &Member> {
    members.wanted.iter().chain(&members.others)
}

fn relocated(mut members: Members, moved: &[Member], own: &Member) -> Members {
    for member in members.wanted.iter_mut().chain(&mut members.others) {
        if let Some(found) = moved.iter().find(|found| found.name == member.name) {
            member.clone_from(found);
        }
    }
    let is_unlisted = |found: &&Member| all(&members).chain([own]).all(|it| it.name != found.name);
    let unlisted = moved.iter().filter(is_unlisted).cloned().collect_vec();
    members.others.extend(unlisted);
    members
}
