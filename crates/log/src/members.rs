//! Tells the log's replica which nodes it should be on, and where they are.
//!
//! The map has the addresses, but only a working log can change it. So a node that is silent at
//! the map's address is looked for at every other that is known for it: the configured one, the
//! one from which it has greeted this node, and those that other log nodes use. The map's comes
//! first, so that a second process under a name does not displace the first.

use std::{
    collections::{BTreeMap, BTreeSet},
    future, mem,
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use halyard_cluster::next_tick;
use halyard_model::{ClusterMap, Node, Role};
use halyard_replica::{Group, Member, Members};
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
    }
}

/// Stores that have no part in the log, if possible on other machines.
fn arbiters(map: &ClusterMap) -> Vec<Member> {
    fn machine(node: &Node) -> Option<&str> {
        Some(node.address.rsplit_once(':')?.0)
    }
    let machines = Vec::from_iter(map.log.replicas.iter().map(|name| machine(&map.nodes[name])));
    let stores =
        map.nodes.iter().filter(|(_, it)| it.serves(Role::Store) && !it.roles.contains(&Role::Log));
    let best =
        stores.k_smallest_by_key(ARBITERS, |(_, it)| (!it.live, machines.contains(&machine(it))));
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
            let listed = Members { planned: of(&configured).planned, ..listed };
            let look = async {
                loop {
                    let members = relocated(listed.clone(), &moved);
                    *finder.in_use.lock() = all(&members).cloned().collect();
                    group.set_members(members);
                    sleep_until(next_tick(&finder.network, LOOK_EVERY)).await;
                    finder.note(all(&of(&configured)).chain(&moved).cloned());
                    moved = finder.find_moved(&listed, group.is_ready()).await;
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
    async fn find_moved(&self, listed: &Members, is_ready: bool) -> Vec<Member> {
        let hints = mem::take(&mut *self.hints.lock());
        // Otherwise this node has nothing to tell, and nothing to ask.
        let greets_all = !is_ready || all(listed).all(|member| *member != self.own);
        let peers = all(listed).filter(|member| member.name != self.own.name);
        let searches = peers.map(async |Member { name, address }| {
            let others = hints.get(name).into_iter().flatten().filter(|other| *other != address);
            let others = Vec::from_iter(others);
            if (others.is_empty() && !greets_all) || self.is_at(name, address).await {
                return None;
            }
            let answers = join_all(others.iter().map(|other| self.is_at(name, other))).await;
            let (found, _) = others.into_iter().zip(answers).find(|(_, is_there)| *is_there)?;
            Some(Member { name: name.clone(), address: found.clone() })
        });
        let found = join_all(searches).await.into_iter().flatten();
        found.chain([self.own.clone()]).collect()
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

fn relocated(mut members: Members, moved: &[Member]) -> Members {
    for member in members.wanted.iter_mut().chain(&mut members.others) {
        if let Some(found) = moved.iter().find(|found| found.name == member.name) {
            member.clone_from(found);
        }
    }
    members
}
