//! Records keep flowing, once each and in order, while nodes die and pause.
//! With `--nocapture`, each test prints its slowest delivery.

use std::time::{Duration, Instant};

use futures::FutureExt;
use halyard_cluster::{IfStalled, Update};
use halyard_model::{Error, Record, TypingRecord};

use crate::harness::{TestCluster, Traffic, soon};

#[tokio::test]
async fn the_log_survives_the_death_and_return_of_its_leader() {
    let mut cluster = TestCluster::with_relays().await;
    let mut traffic = Traffic::new(&cluster).await;
    traffic.deliver(20).await;
    let leader = cluster.log_leader().await;
    cluster.kill(&leader);
    println!("leader killed: {:?}", traffic.deliver(20).await);

    cluster.launch(&leader);
    cluster.node(&leader).await;
    println!("leader back: {:?}", traffic.deliver(100).await);
}

#[tokio::test]
async fn relays_that_followers_feed_miss_nothing_as_each_log_node_hangs_and_dies() {
    let logs = ["log-1", "log-2", "log-3"];
    let relays = ["relay-1", "relay-2", "relay-3", "relay-4", "relay-5", "relay-6", "relay-7"];
    let mut cluster =
        TestCluster::start(&[&logs[..], &relays, &["store-1", "sync-1"]].concat()).await;
    let mut traffic = Traffic::new(&cluster).await;
    for log in logs {
        let paused = cluster.pause(log);
        println!("{log} paused: {:?}", traffic.deliver(10).await);
        drop(paused);
        cluster.kill(log);
        println!("{log} killed: {:?}", traffic.deliver(10).await);
        cluster.launch(log);
        cluster.node(log).await;
    }
    // The stores' relay has its answers from the leader, and its feed from another relay.
    let (store, _) = cluster.node("store-1").await;
    let fence = soon(store.fence()).await.unwrap();
    assert!(fence.is_reached_by(&soon(store.frontier()).await.unwrap()));
}

#[tokio::test]
async fn a_typing_notice_never_lands_over_a_later_one_under_any_leader() {
    let mut cluster = TestCluster::with_relays().await;
    let (worker, _) = cluster.node("sync-1").await;
    let notice = async |timeout_ms| {
        let (room, user) = ("!room:test".parse().unwrap(), "@ann:test".parse().unwrap());
        TypingRecord::new(room, user, timeout_ms).having_seen(&worker.frontier().await.unwrap())
    };
    let is_ordered = async |notice: &TypingRecord| {
        // Each change of the map takes a position too.
        let count = async || worker.frontier().await.map(|it| it.position.0 - it.map.version);
        let before = count().await.unwrap();
        let is_taken = worker.offer_typing(vec![notice.clone()]).await.unwrap().is_empty();
        assert_eq!(count().await.unwrap(), before + u64::from(is_taken));
        is_taken
    };

    let (late, stopped) = (notice(1000).await, notice(0).await);
    assert!(is_ordered(&stopped).await);
    assert!(!is_ordered(&late).await);
    let again = notice(1000).await;
    assert!(is_ordered(&again).await);
    assert!(!is_ordered(&stopped).await, "a second copy");

    // The next leader has heard of none of them.
    let leader = cluster.log_leader().await;
    cluster.kill(&leader);
    let under_next_leader = notice(0).await;
    assert!(!is_ordered(&late).await && !is_ordered(&again).await);
    assert!(is_ordered(&under_next_leader).await);
}

#[tokio::test]
async fn a_paused_leader_is_replaced_and_gives_no_stale_fence_when_it_wakes() {
    let cluster = TestCluster::with_relays().await;
    let mut traffic = Traffic::new(&cluster).await;
    traffic.deliver(20).await;
    let leader = cluster.log_leader().await;
    let (on_leader, _) = cluster.node(&leader).await;
    let (_, feed) = cluster.node("sync-1").await;

    let paused = cluster.pause(&leader);
    println!("leader paused: {:?}", traffic.deliver(20).await);
    let delivered = feed.current().position;
    let (fence, ()) = tokio::join!(on_leader.fence(), async { drop(paused) });
    assert!(fence.unwrap().position >= delivered);
    println!("leader woke: {:?}", traffic.deliver(100).await);
}

#[tokio::test]
async fn nodes_that_are_cut_off_from_the_leader_alone_reach_it_through_a_follower() {
    let mut cluster = TestCluster::start(&["log-1", "log-2", "log-3", "store-1", "sync-1"]).await;
    let leader = cluster.log_leader().await;
    for follower in ["log-1", "log-2", "log-3"] {
        soon(cluster.node(follower).await.0.fence()).await.unwrap();
    }
    cluster.refuse_connections(&leader).await;
    for name in ["store-1", "sync-1"] {
        cluster.kill(name);
        cluster.launch(name);
    }
    println!("leader out of reach: {:?}", Traffic::new(&cluster).await.deliver(20).await);
}

#[tokio::test]
async fn readers_and_writers_leave_a_paused_relay() {
    let cluster = TestCluster::with_relays().await;
    let mut traffic = Traffic::new(&cluster).await;
    traffic.deliver(20).await;
    let mut slowest = Duration::ZERO;
    for relay in ["relay-1", "relay-2"] {
        let _paused = cluster.pause(relay);
        slowest = slowest.max(traffic.deliver(20).await);
    }
    println!("relay paused: {slowest:?}");
    assert!(slowest > Duration::from_millis(200), "nobody was using the relays");
}

#[tokio::test]
async fn with_every_relay_dead_the_log_serves_directly() {
    let mut cluster = TestCluster::with_relays().await;
    let mut traffic = Traffic::new(&cluster).await;
    cluster.kill("relay-1");
    cluster.kill("relay-2");
    println!("relays killed: {:?}", traffic.deliver(20).await);
}

#[tokio::test]
async fn a_leader_without_a_quorum_passes_no_fence_so_readers_refuse() {
    let cluster = TestCluster::with_relays().await;
    let (_, feed) = cluster.node("sync-1").await;
    let leader = cluster.log_leader().await;
    let followers = ["log-1", "log-2", "log-3"].into_iter().filter(|name| *name != leader);
    let paused: Vec<_> = followers.map(|name| cluster.pause(name)).collect();
    let began = Instant::now();

    soon(feed.watch_stalled().wait_for(|stalled| *stalled)).await.unwrap();
    assert!(feed.is_stalled());
    let at_once = feed.fresh_with(IfStalled::Refuse).now_or_never();
    assert!(matches!(at_once, Some(Err(Error::Unavailable(_)))));
    assert!(matches!(feed.fresh().await, Err(Error::Unavailable(_))));
    assert!(began.elapsed() >= Duration::from_secs(3), "it did not wait for the stall to end");

    drop(paused);
    Traffic::new(&cluster).await.deliver(5).await;
}

#[tokio::test]
async fn the_whole_log_restarts_with_its_epoch_and_positions() {
    let mut cluster = TestCluster::with_relays().await;
    Traffic::new(&cluster).await.deliver(20).await;
    let before = cluster.status_when(|_| true).await.frontier;
    ["log-1", "log-2", "log-3"].iter().for_each(|name| cluster.kill(name));
    ["log-1", "log-2", "log-3"].iter().for_each(|name| cluster.launch(name));

    let after = cluster.status_when(|_| true).await.frontier;
    assert_eq!((after.epoch, &after.partitions), (before.epoch, &before.partitions));
    Traffic::new(&cluster).await.deliver(20).await;
}

#[tokio::test]
async fn a_relay_low_in_the_tree_outlives_its_parent() {
    let relays: Vec<_> = (10..26).map(|n| format!("relay-{n}")).collect();
    let mut names = vec!["log-1", "store-1", "sync-1"];
    names.extend(relays.iter().map(String::as_str));
    let mut cluster = TestCluster::start(&names).await;
    let mut traffic = Traffic::new(&cluster).await;
    let ((_, lowest), (_, reader)) = (cluster.node("relay-25").await, cluster.node("sync-1").await);

    cluster.kill("relay-10");
    traffic.deliver(20).await;
    assert_eq!(lowest.fresh().await.unwrap().partitions, reader.current().partitions);
}

#[tokio::test]
async fn a_reader_that_slept_through_a_restart_of_the_log_skips_nothing_silently() {
    let mut cluster = TestCluster::start(&["log-1", "store-1", "sync-1", "sync-2"]).await;
    let (_, late) = cluster.node("sync-2").await;
    let mut updates = late.subscribe();
    let paused = cluster.pause("sync-2");
    Traffic::new(&cluster).await.deliver(20).await;
    cluster.kill("log-1");
    cluster.launch("log-1");
    let log = cluster.status_when(|_| true).await.frontier;
    drop(paused);

    // The log has its tail again only if it had to replay those entries.
    let mut commits = 0;
    while updates.frontier().position < log.position {
        match soon(updates.next()).await {
            Update::Restart(frontier) => return assert_eq!(frontier.partitions, log.partitions),
            Update::Batch(batch) => {
                commits += batch.records().filter(|r| matches!(r, Record::Commit(_))).count();
            }
        }
    }
    assert_eq!(commits, 20);
}
