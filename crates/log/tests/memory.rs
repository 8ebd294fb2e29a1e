//! Counts the live bytes of a process that runs a log, so it is alone in its executable.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "it/harness.rs"]
mod harness;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use halyard_model::{CommitNo, CommitRecord, Hint, Record};
use harness::{PARTITION, TestCluster, soon};

static LIVE_BYTES: AtomicUsize = AtomicUsize::new(0);

struct Counting;

#[expect(unsafe_code, reason = "an allocator")]
// SAFETY: every call is passed on to the system's allocator as it is.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LIVE_BYTES.fetch_add(layout.size(), Relaxed);
        // SAFETY: the caller keeps the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        LIVE_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: the block came from `alloc`.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// A round is more than a tail keeps, and fills Raft's buffer twice. So a round's least leaves that out.
#[tokio::test]
async fn the_memory_of_a_log_node_and_a_reader_stops_growing_once_their_tails_are_full() {
    const ENTRIES: usize = 350;
    const RECORDS_IN_EACH: usize = 200;
    let cluster = TestCluster::start(&["log-1", "store-1"]).await;
    let (store, _) = cluster.node("store-1").await;
    let (mut commit, mut least_mib) = (CommitNo::default(), [usize::MAX; 3]);
    for least in &mut least_mib {
        for _ in 0..ENTRIES {
            let recorded = commit;
            let records = Vec::from_iter((0..RECORDS_IN_EACH).map(|_| {
                commit = commit.next();
                record(commit, recorded)
            }));
            soon(async { while store.append(records.clone(), Vec::new()).await.is_err() {} }).await;
            *least = (*least).min(LIVE_BYTES.load(Relaxed) >> 20);
        }
    }
    println!("{least_mib:?}");
    let [empty, full, last] = least_mib;
    assert!(full > empty + 32 && last < full + 12);
}

fn record(commit: CommitNo, recorded: CommitNo) -> Record {
    Record::Commit(CommitRecord {
        partition: PARTITION,
        hash: Default::default(),
        generation: 0,
        commit,
        recorded,
        room: None,
        users: (0..100).map(|nth| Hint(u32::MAX - nth)).collect(),
        changes_sessions: false,
        child: None,
        outgoing: false,
        parcel: None,
    })
}
