//! Which log a running node follows when one summons it. The logs here are stand-ins.

use std::{
    future::ready,
    sync::Arc,
    time::{Duration, Instant},
};

use halyard_cluster::{
    Cluster, Seeds,
    calls::{GetFrontier, Heard, Heartbeat, MapNews, Summon},
};
use halyard_model::{ClusterMap, Epoch, Frontier, Node, Record, ReignKind, Role};
use halyard_wire::Network;
use tokio::{net::TcpListener, time::sleep};

use crate::harness::soon;

const SILENCE: Duration = Duration::from_secs(2);

async fn listening() -> Network {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let network = Network::new(&[6; 32], listener.local_addr().unwrap().to_string());
    network.spawn(network.serve(listener));
    network
}

/// A history with one record for each of its reigns.
fn history(epoch: u64, reigns: &[u32], map: ClusterMap) -> Frontier {
    let mut frontier = Frontier::new(Epoch(epoch << 32), Arc::new(map));
    reigns
        .iter()
        .for_each(|&reign| frontier.advance(&Record::Reign(ReignKind::Ordinary.number(reign))));
    frontier
}

async fn log_at(frontier: Frontier) -> Network {
    let (network, frontier) = (listening().await, Arc::new(frontier));
    let news = MapNews::Whole(frontier.map.clone());
    let heard = Heard { mark: Some((&*frontier).into()), news };
    network.on(move |_: Heartbeat| ready(Ok(heard.clone())));
    network.on(move |GetFrontier| ready(Ok(frontier.clone())));
    network
}

/// A store, and its log in epoch 1 after the reigns 1 and 2.
async fn store_and_log() -> (Cluster, Network) {
    let network = listening().await;
    let node = Node::new(network.address(), [Role::Store]);
    let nodes = [("store".into(), node.clone())].into();
    let map = ClusterMap { version: 1, nodes, ..ClusterMap::default() };
    let log = log_at(history(1, &[1, 2], map)).await;
    let seeds = Seeds { log: vec![log.address().into()], ..Seeds::default() };
    (soon(Cluster::join(network, seeds, "store".into(), node)).await, log)
}

async fn follows(store: &Cluster, epoch: u64, reigns: &[u32]) -> bool {
    let map_version = store.map().version + 1;
    let map = ClusterMap { version: map_version, ..(*store.map()).clone() };
    let log = log_at(history(epoch, reigns, map)).await;
    let summons = Summon { leader: log.address().into(), map_version };
    soon(log.call(store.network().address(), summons)).await.unwrap();
    store.map().version == map_version
}

#[tokio::test]
async fn a_node_whose_log_answers_follows_no_summons() {
    let began = Instant::now();
    let (store, _log) = store_and_log().await;
    assert!(!follows(&store, 2, &[1, 2, 3]).await, "it followed another epoch");
    // A process that is held up for so long has not heard from its log.
    assert!(!follows(&store, 1, &[1, 2, 3]).await || began.elapsed() >= SILENCE);
}

#[tokio::test]
async fn a_node_whose_log_is_silent_follows_only_one_that_goes_on_from_it() {
    let (store, log) = store_and_log().await;
    log.close();
    sleep(SILENCE.mul_f32(1.25)).await;
    assert!(!follows(&store, 2, &[1, 2, 3]).await, "it followed another epoch");
    assert!(!follows(&store, 1, &[1, 3, 4]).await, "it followed an old copy that went on");
    assert!(!follows(&store, 1, &[1]).await, "it followed an old copy");
    soon(async {
        while !follows(&store, 1, &[1, 2, 3]).await {
            sleep(SILENCE / 10).await;
        }
    })
    .await;
}
