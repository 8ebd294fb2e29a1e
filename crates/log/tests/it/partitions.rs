//! How the cluster handle finds a partition's replicas, which these tests play by hand.

use std::{future::pending, sync::Arc};

use futures::future::try_join_all;
use halyard_cluster::{Cluster, Source, calls::FetchPackedBody};
use halyard_model::{Commit, CommitNo, Error};
use halyard_protocol::{
    Declined, FetchBodies, FetchLargeBody, FetchLargeBodyPacked, Read, Write, request,
};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::harness::{INDEX, PARTITION, TestCluster, soon};

const STORES: [&str; 3] = ["store-1", "store-2", "store-3"];

/// Answered with the name of the node that answers.
#[derive(Clone, Serialize, Deserialize)]
struct Who {
    owner: String,
}
halyard_protocol::ordered!(Adds: Who);
request!(Command Who by owner -> String);

#[derive(Clone, Serialize, Deserialize)]
struct Anyone;
request!(Query Anyone -> String);

async fn start() -> TestCluster {
    TestCluster::start(&[&["log-1", "relay-1", "sync-1", "sync-2"][..], &STORES].concat()).await
}

#[tokio::test]
async fn a_write_gets_past_a_hung_leader_under_one_request_id() {
    let cluster = start().await;
    let requests = Arc::new(Mutex::new(Vec::new()));
    for name in STORES {
        let requests = requests.clone();
        cluster.node(name).await.0.network().on::<Write<Who>>(move |write| {
            requests.lock().push(write.request);
            let attempt = requests.lock().len();
            async move {
                match attempt {
                    1 => pending().await,
                    2..5 => Err(Declined::Elsewhere { leader: None }),
                    _ => Ok(name.to_owned()),
                }
            }
        });
    }
    let (worker, _) = cluster.node("sync-1").await;
    let leader = worker.write(Who { owner: "!room".into() }).await.unwrap();
    assert!(requests.lock().iter().all_equal());
    assert_eq!(worker.write(Who { owner: "!room".into() }).await.unwrap(), leader);
}

#[tokio::test]
async fn a_refusal_is_passed_on() {
    let cluster = start().await;
    for name in STORES {
        let refuse = |_| async { Err(Declined::Failed(Error::forbidden("no"))) };
        cluster.node(name).await.0.network().on::<Write<Who>>(refuse);
    }
    let (worker, _) = cluster.node("sync-1").await;
    assert_eq!(worker.write(Who { owner: "!room".into() }).await, Err(Error::forbidden("no")));
}

#[tokio::test]
async fn reads_find_the_one_replica_that_is_neither_paused_nor_hung() {
    let cluster = start().await;
    cluster.node("store-2").await.0.network().on::<Read<Anyone>>(|_| pending());
    cluster.node("store-3").await.0.network().on::<Read<Anyone>>(|_| async {
        Ok(halyard_protocol::Measured::Within { reply: "3".into(), bytes: 2, share: None })
    });
    let _paused = cluster.pause("store-1");
    for name in ["sync-1", "sync-2", "store-2"] {
        let (reader, feed) = cluster.node(name).await;
        let frontier = feed.current();
        let reads = (0..20).map(|_| reader.read_all(&frontier, Anyone));
        assert_eq!(try_join_all(reads).await.unwrap(), [["3"; INDEX + 1]; 20]);
    }
}

async fn packed() -> Result<Vec<u8>, Declined> {
    Ok(Cluster::pack_body(Commit::Silent).await.unwrap().into())
}

#[tokio::test]
async fn a_large_body_leaves_the_stores_packed_and_once_for_all_workers() {
    const LARGE: CommitNo = CommitNo(2);
    let cluster = start().await;
    let (store, _) = cluster.node("store-1").await;
    store.network().on::<FetchBodies>(|fetch| async move {
        Ok(fetch
            .commits
            .iter()
            .map(|&commit| (commit != LARGE).then_some(Commit::Silent))
            .collect())
    });
    let fetches = Arc::new(Mutex::new(Vec::new()));
    let noted = fetches.clone();
    store.network().on::<FetchLargeBody>(move |fetch| {
        noted.lock().extend((fetch.commit == LARGE).then_some("plain"));
        async { Ok(Commit::Silent) }
    });
    let noted = fetches.clone();
    store.network().on(move |FetchLargeBodyPacked(fetch)| {
        noted.lock().extend((fetch.commit == LARGE).then_some("packed"));
        packed()
    });

    let relay = cluster.node("relay-1").await.0.network().address().to_owned();
    for name in ["sync-1", "sync-2"] {
        let (worker, _) = cluster.node(name).await;
        let quick = worker.quick_bodies(PARTITION, Source::Leader, vec![LARGE, CommitNo(1)]).await;
        assert_eq!(quick, Ok(vec![None, Some(Commit::Silent)]));
        // On a busy machine a handshake can take so long that the worker goes round the relay.
        soon(async {
            while !worker.network().hears(&relay, halyard_wire::Lane::Bulk) {
                worker.large_body(PARTITION, LARGE.next()).await.unwrap();
            }
        })
        .await;
        assert_eq!(worker.large_body(PARTITION, LARGE).await, Ok(Commit::Silent));
    }
    assert_eq!(*fetches.lock(), ["packed"]);
}

#[tokio::test]
async fn a_relay_serves_a_large_body_without_a_way_to_the_log() {
    let cluster = start().await;
    for name in STORES {
        cluster.node(name).await.0.network().on::<FetchLargeBodyPacked>(|_| packed());
    }
    let (worker, _) = cluster.node("sync-1").await;
    let relay = cluster.node("relay-1").await.0.network().address().to_owned();
    let era = worker.fence().await.unwrap().era;
    let _paused = cluster.pause("log-1");
    let fetch = FetchPackedBody { generation: 0, era, partition: PARTITION, commit: CommitNo(1) };
    worker.network().call(&relay, fetch).await.unwrap().unwrap();
}
