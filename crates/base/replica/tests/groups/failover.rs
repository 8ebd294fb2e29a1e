//! Nodes that die, pause or are cut off, with their disks intact.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::executor::block_on;
use halyard_replica::{LeadershipLost, NotLeader, Phase, ProposeError};

use crate::{
    cluster::{A_WHILE, Cluster, eventually, name},
    register::BAD_SECTOR_BYTES,
};

/// Prints the time that it took.
pub fn write_without_node_0(cluster: &mut Cluster, fault: &str, since: Instant) {
    cluster.write_through(&[1, 2], 1, 100);
    println!("{fault}: writes resumed after {} ms", since.elapsed().as_millis());
}

#[test]
fn a_group_of_one_keeps_its_writes_across_a_restart() {
    let mut cluster = Cluster::started(1, 0);
    cluster.restart(0);
    cluster.write(10);
    cluster.settle();
    let node = cluster.node(0);
    assert_eq!(node.runtime.block_on(node.group.read_barrier()), Ok(()));
}

#[test]
fn writes_resume_after_the_leader_is_killed_and_it_leads_again_when_back() {
    let mut cluster = Cluster::started(3, 0);
    let since = Instant::now();
    cluster.kill(0);
    write_without_node_0(&mut cluster, "killed", since);
    cluster.start(0);
    cluster.settle();
}

#[test]
fn a_leader_names_a_follower_that_it_does_not_reach() {
    let cluster = Cluster::started(3, 0);
    let paused = cluster.pause(2);
    let names = |nodes: &[String]| (cluster.status(0).unheard == nodes).then_some(());
    eventually("it is named", || names(&[name(2)]));
    drop(paused);
    eventually("it is no longer", || names(&[]));
    cluster.settle();
}

#[test]
fn a_paused_leader_passes_no_barrier_and_commits_nothing_when_it_wakes() {
    let mut cluster = Cluster::started(3, 0);
    let group = cluster.node(0).group.clone();
    let old = eventually("node 0 leads", || *group.leadership().borrow());
    let (paused, since) = (cluster.pause(0), Instant::now());
    write_without_node_0(&mut cluster, "paused", since);

    let proposed = group.propose(old, (u64::MAX, Bytes::new()));
    let asking = group.clone();
    let barrier = cluster.node(0).runtime.spawn(async move { asking.read_barrier().await });
    drop(paused);
    assert_eq!(block_on(barrier).unwrap(), Err(NotLeader));
    if let Ok(pending) = proposed {
        assert_eq!(block_on(pending), Err(LeadershipLost));
    }
    cluster.settle();
    assert_eq!(group.propose(old, (0, Bytes::new())).err(), Some(ProposeError::NotLeader));
}

#[test]
fn a_limping_leader_gives_way_and_does_not_lead_again_while_it_limps() {
    let mut cluster = Cluster::started(3, 0);
    let limp = |cluster: &Cluster| {
        // Too short for an election.
        let paused = cluster.pause(0);
        sleep(Duration::from_millis(180));
        drop(paused);
        sleep(Duration::from_millis(10));
    };
    // Ten rounds are ample for a leader to hand back.
    let mut led_elsewhere = 0;
    eventually("another node keeps the lead", || {
        limp(&cluster);
        let is_elsewhere = !cluster.leads(0) && (cluster.leads(1) || cluster.leads(2));
        led_elsewhere = if is_elsewhere { led_elsewhere + 1 } else { 0 };
        (led_elsewhere == 10).then_some(())
    });
    cluster.write(10);
    cluster.settle();
}

#[test]
fn a_leader_that_is_full_gives_way_and_leads_again_only_once_it_has_room() {
    let mut cluster = Cluster::started(3, 0);
    // In pieces so short that nothing waits long enough to count as late.
    let rival = cluster.node(0).runtime.spawn(async {
        loop {
            sleep(Duration::from_millis(9));
            tokio::task::yield_now().await;
        }
    });
    eventually("another node leads", || (cluster.leads(1) || cluster.leads(2)).then_some(()));
    // Three times its probation.
    for _ in 0..30 {
        sleep(Duration::from_millis(100));
        assert!(!cluster.leads(0));
    }
    rival.abort();
    eventually("the preferred node leads", || cluster.leads(0).then_some(()));
    cluster.write(10);
}

/// Up to the delay at which its followers would elect another.
#[test]
fn a_leader_with_slow_links_gives_way_at_any_delay_and_leads_again_once_they_are_quick() {
    std::thread::scope(|scope| {
        for delay_ms in (70..=350).step_by(40) {
            scope.spawn(move || {
                let mut cluster = Cluster::started(3, 0);
                cluster.delay(0, delay_ms);
                cluster.write_through(&[1, 2], 10, 100);
                sleep(A_WHILE);
                cluster.write_through(&[1, 2], 10, 100);
                cluster.delay(0, 0);
                cluster.settle();
            });
        }
    });
}

#[test]
fn a_preferred_leader_that_keeps_failing_is_not_handed_the_lead() {
    let mut cluster = Cluster::started(3, 0);
    for _ in 0..6 {
        let paused = cluster.pause(0);
        cluster.write_through(&[1, 2], 1, 100);
        sleep(Duration::from_millis(600));
        drop(paused);
        sleep(Duration::from_millis(600));
        assert!(!cluster.leads(0));
    }
    cluster.settle();
}

#[test]
fn a_leader_that_can_send_but_not_hear_is_replaced() {
    let mut cluster = Cluster::started(3, 0);
    cluster.deafen(0, true);
    write_without_node_0(&mut cluster, "deafened", Instant::now());
    eventually("node 0 stops leading", || (!cluster.leads(0)).then_some(()));
    cluster.deafen(0, false);
    cluster.write(10);
    cluster.settle();
}

#[test]
fn a_leader_without_a_quorum_stops_leading_and_fails_its_proposals() {
    let cluster = Cluster::started(3, 0);
    let group = &cluster.node(0).group;
    let leadership = eventually("node 0 leads", || *group.leadership().borrow());
    let paused = [cluster.pause(1), cluster.pause(2)];
    if let Ok(pending) = group.propose(leadership, (u64::MAX, Bytes::new())) {
        assert_eq!(block_on(pending), Err(LeadershipLost));
    }
    assert_eq!(group.leader(), None);
    drop(paused);
    cluster.settle();
}

#[test]
fn the_preferred_leader_is_not_handed_the_lead_while_it_can_call_nobody() {
    let mut cluster = Cluster::started(3, 0);
    cluster.misdirect(&[(0, 1), (0, 2)]);
    cluster.write_through(&[1, 2], 10, 100);
    let until = Instant::now() + A_WHILE;
    while Instant::now() < until {
        // It passes no pre-vote, so only a handover makes it begin a term.
        let [own, one, other] = [0, 1, 2].map(|node| cluster.status(node).term);
        assert!(own <= one.max(other), "node 0 campaigns");
        sleep(Duration::from_millis(1));
    }
}

#[test]
fn a_leader_hands_over_before_it_shuts_down() {
    let mut cluster = Cluster::started(3, 0);
    let (node, since) = (cluster.node(0), Instant::now());
    node.runtime.block_on(node.host.shutdown());
    assert_eq!(cluster.status(0).phase, Phase::Stopped);
    write_without_node_0(&mut cluster, "shut down", since);
}

#[test]
fn the_whole_group_restarts_once_its_last_node_is_back() {
    let mut cluster = Cluster::started(3, 0);
    (0..3).for_each(|node| cluster.kill(node));
    (0..2).for_each(|node| cluster.start(node));
    cluster.assert_no_leader_for_a_while();
    let waiting = Phase::Waiting(vec![name(2)]);
    eventually("node 0 names the missing node", || {
        (cluster.status(0).phase == waiting).then_some(())
    });
    cluster.start(2);
    cluster.write(10);
    cluster.settle();
}

#[test]
fn an_operator_can_end_the_wait_for_a_node_that_is_gone() {
    let mut cluster = Cluster::started(3, 1);
    cluster.kill(2);
    cluster.restart(1);
    cluster.force(0..2);
    cluster.write(10);
    cluster.want(&[0, 1, 3]);
    cluster.start(3);
    cluster.settle();
}

#[test]
fn a_follower_that_fell_off_the_log_catches_up_from_a_snapshot_of_many_pieces() {
    let mut cluster = Cluster::started(3, 0);
    cluster.kill(2);
    cluster.write_through(&[0, 1], 22_000, 200);
    cluster.start(2);
    cluster.settle();
    cluster.restart(2);
    cluster.write(10);
    cluster.settle();
}

#[test]
fn a_follower_needs_one_snapshot_however_much_is_written_while_it_takes_that() {
    let mut cluster = Cluster::started(3, 0);
    cluster.kill(2);
    cluster.write_through(&[0, 1], 21_000, 1);
    eventually("the log is purged", || {
        (0..2).all(|node| cluster.node(node).group.first_index() > 100).then_some(())
    });
    cluster.misdirect(&[(0, 2), (1, 2)]);
    cluster.start(2);
    let gate = cluster.node(2).gate.clone();
    let installing = gate.lock().unwrap();
    cluster.misdirect(&[]);
    let taken = eventually("it has the rows", || {
        Some(cluster.status(2).applied_index).filter(|applied| *applied > 21_000)
    });

    cluster.write_through(&[0, 1], 21_000, 1);
    // The other follower shows when a leader would have purged.
    let purged = |node: usize| cluster.node(node).group.first_index() > taken + 1;
    eventually("the log is purged again", || (0..2).any(purged).then_some(()));
    sleep(A_WHILE);
    assert!(!(0..2).all(purged), "the entries that follow the snapshot are gone");
    drop(installing);
    cluster.settle();
    eventually("they are not kept for ever", || (0..2).all(purged).then_some(()));
}

#[test]
fn a_leader_whose_read_hangs_while_it_applies_an_entry_gives_way() {
    let mut cluster = Cluster::started(3, 0);
    let gate = cluster.node(0).gate.clone();
    let hung = gate.lock().unwrap();
    let _pending = eventually("the first node takes the entry", || {
        let group = &cluster.node(0).group;
        let leadership = (*group.leadership().borrow())?;
        group.propose(leadership, (u64::MAX, vec![0; BAD_SECTOR_BYTES].into())).ok()
    });
    write_without_node_0(&mut cluster, "a hung read", Instant::now());
    drop(hung);
}

#[test]
fn entries_larger_than_the_cache_are_replicated() {
    let mut cluster = Cluster::started(3, 0);
    cluster.kill(2);
    (0..3).for_each(|_| cluster.write_through(&[0, 1], 1, 5 << 20));
    cluster.start(2);
    cluster.settle();
}

/// As on a starved machine. Raft itself bears such answers.
#[test]
fn a_replica_starts_although_every_answer_to_it_takes_over_half_a_second() {
    let mut cluster = Cluster::started(3, 0);
    cluster.kill(2);
    cluster.write(10);
    cluster.delay(2, 550);
    cluster.start(2);
    cluster.settle();
}

/// Starved machines answer as late as these links.
#[test]
fn a_group_whose_every_answer_outlasts_the_lease_elects_a_leader_and_keeps_it() {
    let mut cluster = Cluster::started(3, 0);
    (0..3).for_each(|node| cluster.kill(node));
    (0..3).for_each(|node| cluster.delay(node, 400));
    (0..3).for_each(|node| cluster.start(node));
    let terms = |cluster: &Cluster| [0, 1, 2].map(|node| cluster.status(node).term);
    eventually("a leader lasts", || {
        cluster.write(1);
        let before = terms(&cluster);
        sleep(A_WHILE);
        cluster.write(1);
        (terms(&cluster) == before).then_some(())
    });

    (0..3).for_each(|node| cluster.delay(node, 0));
    cluster.write(10);
    cluster.settle();
}
