//! Tells the log's replica which nodes it should be on, and where they are.
//!
//! The map has the addresses, but only a working log can change it. So a node that is silent at
//! the map's address is also looked for at the configured one. Either may be the older.

use std::{future, sync::Arc, time::Duration};

use futures::future::join_all;
use halyard_model::{ClusterMap, Role};
use halyard_replica::{Group, Member, Members};
use halyard_wire::{Lane, Message, Network};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::machine::LogMachine;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const ANSWER_WAIT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct AskName;

impl Message for AskName {
    const NAME: &'static str = "log.AskName";
    const LANE: Lane = Lane::Urgent;
    type Reply = String;
}

pub fn of(map: &ClusterMap) -> Members {
    let member =
        |name: &String| Member { name: name.clone(), address: map.nodes[name].address.clone() };
    let others = (map.nodes.iter())
        .filter(|(name, node)| node.roles.contains(&Role::Log) && !map.log.replicas.contains(name));
    Members {
        wanted: map.log.replicas.iter().map(member).collect(),
        others: others.map(|(name, _)| member(name)).collect(),
    }
}

pub fn follow(
    network: &Network,
    own_name: &str,
    group: Group<LogMachine>,
    mut maps: watch::Receiver<Arc<ClusterMap>>,
    configured: Arc<ClusterMap>,
) {
    let (own_name, asking) = (own_name.to_owned(), network.clone());
    network.on(move |AskName| future::ready(own_name.clone()));
    network.spawn(async move {
        // An empty replica has no map yet.
        drop(maps.wait_for(|map| map.version > 0).await);
        let mut moved = Vec::new();
        loop {
            let listed = of(&maps.borrow_and_update());
            let look = async {
                loop {
                    group.set_members(relocated(listed.clone(), &moved));
                    sleep(LOOK_EVERY).await;
                    moved = find_moved(&asking, &listed, &configured).await;
                }
            };
            tokio::select! {
                changed = maps.changed() => if changed.is_err() { return },
                () = look => {}
            }
        }
    });
}

/// The members that answer only at their configured address, with that address.
async fn find_moved(network: &Network, listed: &Members, configured: &ClusterMap) -> Vec<Member> {
    let all = listed.wanted.iter().chain(&listed.others);
    let searches = all.map(async |Member { name, address }| {
        let other = &configured.nodes.get(name)?.address;
        let has_moved = other != address
            && !is_at(network, name, address).await
            && is_at(network, name, other).await;
        has_moved.then(|| Member { name: name.clone(), address: other.clone() })
    });
    join_all(searches).await.into_iter().flatten().collect()
}

fn relocated(mut members: Members, moved: &[Member]) -> Members {
    for member in members.wanted.iter_mut().chain(&mut members.others) {
        if let Some(found) = moved.iter().find(|found| found.name == member.name) {
            member.clone_from(found);
        }
    }
    members
}

async fn is_at(network: &Network, name: &str, address: &str) -> bool {
    let answer = timeout(ANSWER_WAIT, network.call(address, AskName)).await;
    matches!(answer, Ok(Ok(found)) if found == name)
}
