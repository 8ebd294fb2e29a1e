//! A partition on real Raft, sockets and disks, with the real log.

mod counters;
mod grants;
mod migrations;
mod mixed_disks;
mod rig;
mod stamps;

use std::{
    sync::atomic::Ordering::SeqCst,
    time::{Duration, Instant},
};

use futures::future::join_all;
use halyard_budget::{Claim, Class, Principal, Resources, admit};
use halyard_cluster::{Cluster, Source, calls::FetchPackedBody};
use halyard_model::{AccountChange, Commit, CommitNo, Error};
use halyard_protocol::Declined;
use parking_lot::Mutex;
use tokio::{sync::RwLock, time::timeout};

use crate::{
    counters::{
        ANNOUNCED, ANNOUNCING, Add, AddFromSlowDisk, Announce, AwaitForEver, BAD_SECTOR, Count,
        GATE, MOST_READING, OTHER_BAD_SECTOR, ReadBadSector, ReadBadSectorSlowly, add, counter,
    },
    rig::{PARTITION, Rig, STORES, soon},
};

/// Failpoints belong to the whole process, so the test that sets them runs alone.
static PROCESS: RwLock<()> = RwLock::const_new(());

#[tokio::test]
async fn a_hot_owner_is_decided_in_turn_and_read_as_of_any_position() {
    let (_shared, rig) = (PROCESS.read().await, Rig::start().await);
    rig.insist(1, add("hot")).await;
    let early = rig.client.frontier().await.unwrap();
    // On a busy machine some are not admitted, and those must have no effect.
    let write = async |_| loop {
        match rig.client.write(add("hot")).await {
            Err(Error::Overloaded { .. }) => tokio::time::sleep(Duration::from_millis(250)).await,
            count => return count.unwrap(),
        }
    };
    let writes = tokio::time::timeout(Duration::from_secs(90), join_all((0..500).map(write)));
    let mut counts = writes.await.expect("some writes are never admitted");
    counts.sort();
    assert!(counts.into_iter().eq(2..=501));
    assert_eq!(rig.count("hot").await, (501, 0));
    assert_eq!(rig.client.read(&early, Count { counter: counter("hot") }).await, Ok((1, 0)));

    let (partition, commit) = (rig::PARTITION, CommitNo(2));
    let (era, body) = (early.era(), rig.client.large_body(partition, commit).await.unwrap());
    let packed = rig.client.packed_body(FetchPackedBody { generation: 0, era, partition, commit });
    assert_eq!(packed.await, Cluster::pack_body(body).await);

    // The first commit is the rig's probe.
    let bodies =
        rig.client.quick_bodies(PARTITION, Source::Leader, (2..=502).map(CommitNo).collect()).await;
    for (count, body) in (1..).zip(bodies.unwrap()) {
        let Some(Commit::Account(body)) = body else { panic!("not an account's body: {body:?}") };
        assert_eq!(
            body.changes,
            [AccountChange::KeyCounts(format!("{count}").into(), Default::default())]
        );
    }
}

#[tokio::test]
async fn writes_under_way_when_leaders_die_take_effect_once() {
    let (_shared, mut rig) = (PROCESS.read().await, Rig::start().await);
    let mut sent = 0;
    for _ in 0..3 {
        let leader = rig.leader().await;
        let requests = sent + 1..=sent + 200;
        let attempts = requests.clone().map(|request| rig.ask(leader, request, add("hot")));
        // Some are answered, some replicated, some only decided and some still queued.
        drop(futures::future::select_all(attempts.map(Box::pin)).await);
        rig.kill(leader);
        rig.restart(leader);

        let replies = join_all(requests.map(|request| rig.insist(request, add("hot")))).await;
        let mut counts: Vec<_> = replies.into_iter().map(|(_, count)| u128::from(count)).collect();
        counts.sort();
        assert_eq!(counts, (sent + 1..=sent + 200).collect::<Vec<u128>>());
        sent += 200;
    }
    assert_eq!(rig.count("hot").await, (600, 0));
}

#[tokio::test]
async fn a_stray_attempt_cannot_overturn_a_refusal_or_a_success_that_changed_nothing() {
    let _shared = PROCESS.read().await;
    for (refused, answer) in [(true, Err(Error::forbidden(1))), (false, Ok(0))] {
        let mut rig = Rig::start().await;
        let mut strays = rig.waylay_writes().await;
        assert_eq!(rig.client.write(Add { refused, idle: !refused, ..add("ann") }).await, answer);

        // By the time that it arrives, the same command would have an effect.
        let request = strays.try_recv().unwrap().request;
        _ = rig.ask(rig.leader().await, request, add("ann")).await;
        assert_eq!(rig.count("ann").await, (0, 0));
    }
}

#[tokio::test]
async fn without_the_log_not_even_a_repeat_or_a_refusal_is_answered() {
    let (_shared, mut rig) = (PROCESS.read().await, Rig::start().await);
    let leader = rig.leader().await;
    rig.kill("log");
    for (request, refused) in [(1, false), (1, false), (2, true)] {
        let asked = rig.ask(leader, request, Add { refused, ..add("ann") });
        let reply = timeout(Duration::from_millis(500), asked).await;
        assert!(matches!(reply, Err(_) | Ok(Err(Declined::Elsewhere { .. }))), "{reply:?}");
    }
    rig.restart("log");
    assert_eq!(rig.insist(1, add("ann")).await.1, 1);
    assert_eq!(rig.count("ann").await, (1, 0));
}

#[tokio::test]
async fn a_leader_without_followers_refuses_nothing() {
    let (_shared, mut rig) = (PROCESS.read().await, Rig::start().await);
    let leader = rig.leader().await;
    STORES.into_iter().filter(|name| *name != leader).for_each(|name| rig.kill(name));
    let asked = rig.ask(leader, 1, Add { refused: true, ..add("ann") });
    let reply = timeout(Duration::from_secs(2), asked).await;
    let Ok(reply) = reply else { return };
    let is_undecided =
        matches!(reply, Err(Declined::Elsewhere { .. } | Declined::Failed(Error::Unavailable(_))));
    assert!(is_undecided, "{reply:?}");
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "the gate is meant to block another thread")]
async fn a_slow_owner_delays_only_itself_and_its_queue_is_bounded() {
    let (_shared, rig) = (PROCESS.read().await, Rig::start().await);
    let closed = GATE.write();
    let mut writes = tokio::task::JoinSet::new();
    for _ in 0..2100 {
        let client = rig.client.clone();
        writes.spawn(async move {
            let start = Instant::now();
            (client.write(Add { gated: true, ..add("slow") }).await, start.elapsed())
        });
    }
    let (first, took) = soon(writes.join_next()).await.unwrap().unwrap();
    // A refusal that comes after 300 ms finds a hedge under way, and is passed on as a doubt.
    let doubt = Err(Error::unavailable("the partition's leader is overloaded"));
    let hedged = first == doubt && took >= Duration::from_millis(300);
    assert!(matches!(first, Err(Error::Overloaded { .. })) || hedged, "{first:?} after {took:?}");
    assert_eq!(rig.insist(1, add("quick")).await.1, 1);
    assert_eq!(rig.count("slow").await, (0, 0));
    drop(closed);
    rig.reaches("slow", 1).await;
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "it is meant to block another thread")]
async fn a_leader_whose_read_hangs_gives_way() {
    let (_shared, rig) = (PROCESS.read().await, Rig::start().await);
    let _hung = BAD_SECTOR.write();
    let command = ReadBadSector { counter: counter("quiet") };
    soon(async { while rig.client.write(command.clone()).await.is_err() {} }).await;
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "it is meant to block another thread")]
async fn a_leader_whose_read_hangs_in_a_slow_command_gives_way() {
    let (_shared, rig) = (PROCESS.read().await, Rig::start().await);
    let _hung = OTHER_BAD_SECTOR.write();
    let command = ReadBadSectorSlowly { counter: counter("quiet") };
    soon(async { while rig.client.write(command.clone()).await.is_err() {} }).await;
}

#[tokio::test]
async fn owners_wait_for_a_slow_disk_side_by_side_and_each_stays_in_turn() {
    let (_shared, rig) = (PROCESS.read().await, Rig::start().await);
    let write = async |owner: u64| loop {
        match rig.client.write(AddFromSlowDisk { counter: counter(&format!("u{owner}")) }).await {
            Err(Error::Overloaded { .. }) => tokio::time::sleep(Duration::from_millis(250)).await,
            count => return (owner, count.unwrap()),
        }
    };
    let mut counts = join_all((0..100).map(|nth| write(nth % 10))).await;
    counts.sort();
    assert!(counts.into_iter().eq((0..100).map(|nth| (nth / 10, nth % 10 + 1))));
    assert!(MOST_READING.load(SeqCst) > 1);
}

#[tokio::test]
async fn writes_that_wait_for_their_jobs_keep_nobody_at_the_gate() {
    let (_shared, rig) = (PROCESS.read().await, Rig::start().await);
    let resources = Resources::default();
    let has_waited = async |nth: u64| {
        tokio::time::sleep(Duration::from_millis(20 * nth)).await;
        let claim = Claim { principal: Principal::named(nth), class: Class::Write, work: 1 };
        let has_waited = admit(claim).await.unwrap_or(true);
        let command = AwaitForEver { counter: counter(&format!("user-{nth}")) };
        // The first are quick.
        if nth >= 25 {
            _ = timeout(Duration::from_secs(2), rig.client.write(command)).await;
        }
        has_waited
    };
    assert!(
        !join_all((0..250).map(|nth| resources.on_a_tab(has_waited(nth)))).await.contains(&true)
    );
}

#[tokio::test]
async fn jobs_run_after_their_commit_and_an_awaited_one_before_its_reply() {
    let (_shared, rig) = (PROCESS.read().await, Rig::start().await);
    let then = Some(counter("bob"));
    join_all(
        (1..=100).map(|request| rig.insist(request, Add { then: then.clone(), ..add("ann") })),
    )
    .await;
    rig.insist(101, Add { then, awaited: true, ..add("ann") }).await;
    assert!(rig.count("bob").await.0 >= 101);
}

/// Otherwise callers that give up and ask again could fill the queue faster than it empties.
#[tokio::test]
async fn a_backlog_of_jobs_that_merge_takes_one_run_which_begins_after_the_last() {
    let (_shared, rig) = (PROCESS.read().await, Rig::start().await);
    let ask = async |_| {
        while rig.client.write(Announce { counter: counter("ann") }).await.is_err() {}
    };
    let release = async {
        while rig.count("ann").await.0 < 50 {}
        // With some to spare, for changes of leader.
        ANNOUNCING.add_permits(20);
    };
    soon(futures::future::join(join_all((0..50).map(ask)), release)).await;
    assert!(ANNOUNCED.load(std::sync::atomic::Ordering::SeqCst) >= 50);
}

#[tokio::test]
async fn a_crash_at_each_step_of_a_large_commit_leaves_all_of_it_once() {
    static CRASHED: Mutex<Option<String>> = Mutex::new(None);
    let (_alone, mut rig) = (PROCESS.write().await, Rig::start().await);
    let steps = [
        "midway_through_staging",
        "replicated_not_ordered",
        "ordered_not_recorded",
        "before_fetch",
    ];
    for (request, step) in (1..).zip(steps) {
        let point = format!("partition.{step}");
        let crash = || {
            let node = std::thread::current().name().unwrap().to_owned();
            if *CRASHED.lock().get_or_insert(node.clone()) == node {
                std::panic::resume_unwind(Box::new("crashed on purpose"));
            }
        };
        fail::cfg_callback(&point, crash).unwrap();
        let command =
            Add { ballast: 20_000, then: Some(counter(step)), ..add(&format!("{step}-big")) };
        let write_and_fetch = async {
            rig.insist(request, command.clone()).await;
            let newest = rig.client.frontier().await.unwrap().partitions[0].commit;
            rig.client.quick_bodies(PARTITION, Source::Leader, vec![newest]).await.unwrap();
            std::future::pending::<()>().await
        };
        let crashed = async {
            while CRASHED.lock().is_none() {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        soon(futures::future::select(Box::pin(write_and_fetch), Box::pin(crashed))).await;
        let node = CRASHED.lock().clone().unwrap();
        rig.kill(&node);
        fail::remove(&point);
        *CRASHED.lock() = None;
        rig.restart(&node);

        assert_eq!(rig.insist(request, command.clone()).await.1, 1, "{step}");
        assert_eq!(rig.count(command.counter.localpart()).await, (1, 20_000), "{step}");
        rig.reaches(step, 1).await;
    }
}

#[tokio::test]
async fn each_job_that_may_run_ahead_of_a_stuck_one_does_and_no_other() {
    let (_shared, rig) = (PROCESS.read().await, Rig::start().await);
    rig.insist(1, add("first")).await;
    let (ann, stuck) = (counter("ann"), &counters::AWAITING_FOR_EVER);
    tokio::select! {
        _ = async { loop { drop(rig.client.write(AwaitForEver { counter: ann.clone() }).await) } } => {}
        () = soon(stuck.notified()) => {}
    }
    rig.insist(2, Add { then: Some(counter("in-turn")), ..add("ann") }).await;
    for other in (0..10).map(|nth| format!("ahead-{nth}")) {
        let command = counters::AddUrgently { counter: ann.clone(), other: other.clone() };
        soon(async { while rig.client.write(command.clone()).await.is_err() {} }).await;
        rig.reaches(&other, 1).await;
    }
    assert_eq!(rig.count("in-turn").await.0, 0);
}

#[tokio::test]
async fn a_stuck_job_that_runs_apart_holds_up_no_other() {
    let (_shared, rig) = (PROCESS.read().await, Rig::start().await);
    rig.insist(1, Add { stuck: true, ..add("ann") }).await;
    rig.insist(2, Add { then: Some(counter("bob")), awaited: true, ..add("ann") }).await;
    assert_eq!(rig.insist(3, add("bob")).await.1, 2);
    assert!(counters::STUCK.load(std::sync::atomic::Ordering::SeqCst) > 0);
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "the gate is meant to block other threads")]
async fn one_payers_slow_commands_for_many_owners_delay_nobody_else() {
    let (_alone, rig) = (PROCESS.write().await, Rig::start().await);
    rig.insist(1, add("first")).await;
    let closed = GATE.write();
    let mut writes = tokio::task::JoinSet::new();
    for room in 0..300 {
        let (client, payer) = (rig.client.clone(), Some(counter("ann")));
        let command = Add { gated: true, payer, ..add(&format!("room{room}")) };
        writes.spawn(async move { client.write(command).await });
    }
    assert!(soon(writes.join_next()).await.unwrap().unwrap().is_err());
    assert_eq!(soon(rig.insist(2, Add { ballast: 1, ..add("forked") })).await.1, 1);
    drop(closed);
}
