//! The rosters that the log keeps for workers.

use std::{sync::Arc, time::Duration};

use halyard_cluster::{Cluster, calls::GetRoster};
use halyard_model::{CommitHash, CommitNo, CommitRecord, Epoch, Hint, PartitionId, Record, Roster};
use halyard_protocol::history::ReadRoster;
use tokio::time::sleep;

use crate::harness::{PARTITION, TestCluster, soon};

const CHILD: PartitionId = PartitionId(PARTITION.0 + 1);
const SPLIT: u32 = 10;
/// Enough for the rows to be folded once.
const LAST: u32 = 1100;

fn member(commit: u32) -> Hint {
    Hint(commit << 8)
}

fn join(commit: u32, hash: CommitHash) -> Record {
    Record::Commit(CommitRecord {
        partition: PARTITION,
        commit: CommitNo(commit.into()),
        hash,
        generation: 0,
        recorded: CommitNo((commit - 1).into()),
        room: Some(Hint(0)),
        users: vec![member(commit)],
        changes_sessions: false,
        outgoing: false,
        parcel: None,
        child: (commit == SPLIT).then_some(CHILD),
    })
}

async fn ask(store: &Cluster, partition: PartitionId, epoch: Epoch) -> Option<Arc<Roster>> {
    loop {
        // The log rests between two answers.
        sleep(Duration::from_millis(200)).await;
        if let Ok(roster) = store.roster(GetRoster(ReadRoster { partition, epoch })).await {
            return roster;
        }
    }
}

#[tokio::test]
async fn the_records_of_an_earlier_release_make_no_roster() {
    let cluster = TestCluster::start(&["log-1", "store-1"]).await;
    let (store, _) = cluster.node("store-1").await;
    let records = vec![join(1, CommitHash::NONE)];
    soon(async { while store.append(records.clone(), Vec::new()).await.is_err() {} }).await;
    let log = store.frontier().await.unwrap();
    assert_eq!(log.horizon(PARTITION).ordered.commit, CommitNo(1));
    assert!(soon(ask(&store, PARTITION, log.epoch)).await.is_none());
}

#[tokio::test]
async fn every_member_outlasts_a_split_and_a_restart_of_the_log() {
    let mut cluster = TestCluster::start(&["log-1", "store-1"]).await;
    let (store, _) = cluster.node("store-1").await;
    let mut hash = CommitHash::NONE;
    let records = Vec::from_iter((1..=LAST).map(|commit| {
        hash = hash.then(0);
        join(commit, hash)
    }));
    soon(async { while store.append(records.clone(), Vec::new()).await.is_err() {} }).await;
    let epoch = store.frontier().await.unwrap().epoch;
    cluster.kill("log-1");
    cluster.launch("log-1");

    for (partition, last) in [(PARTITION, LAST), (CHILD, SPLIT)] {
        let roster = soon(ask(&store, partition, epoch)).await.unwrap();
        assert!((1..2 * LAST).filter(|nth| roster.may_hold(member(*nth))).eq(1..=last));
    }
    assert!(soon(ask(&store, PARTITION, Epoch(!epoch.0))).await.is_none());
}
