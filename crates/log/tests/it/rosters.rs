//! The rosters that the log keeps for workers.

use std::time::Duration;

use halyard_cluster::calls::GetRoster;
use halyard_model::{CommitNo, CommitRecord, Epoch, Hint, PartitionId, Record};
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

fn join(commit: u32) -> Record {
    Record::Commit(CommitRecord {
        partition: PARTITION,
        commit: CommitNo(commit.into()),
        hash: Default::default(),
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

#[tokio::test]
async fn every_member_outlasts_a_split_and_a_restart_of_the_log() {
    let mut cluster = TestCluster::start(&["log-1", "store-1"]).await;
    let (store, _) = cluster.node("store-1").await;
    let records = Vec::from_iter((1..=LAST).map(join));
    soon(async { while store.append(records.clone(), Vec::new()).await.is_err() {} }).await;
    let epoch = store.frontier().await.unwrap().epoch;
    cluster.kill("log-1");
    cluster.launch("log-1");

    let ask = async |partition, epoch| loop {
        // The log rests between two answers.
        sleep(Duration::from_millis(200)).await;
        if let Ok(roster) = store.roster(GetRoster(ReadRoster { partition, epoch })).await {
            return roster;
        }
    };
    for (partition, last) in [(PARTITION, LAST), (CHILD, SPLIT)] {
        let roster = soon(ask(partition, epoch)).await.unwrap();
        assert!((1..2 * LAST).filter(|nth| roster.may_hold(member(*nth))).eq(1..=last));
    }
    assert!(soon(ask(PARTITION, Epoch(!epoch.0))).await.is_none());
}
