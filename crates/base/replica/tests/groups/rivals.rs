//! Two histories of one group, after all its disks went back and it ran on them.

use std::ops::Range;

use bytes::Bytes;
use fail::FailGuard;
use futures::FutureExt;
use halyard_replica::{Doubt, Phase};
use tokio::time::Instant;

use crate::{
    cluster::{A_WHILE, Cluster, eventually, files, name},
    disks::fill,
    register::digest,
};

fn swap(cluster: &mut Cluster, nodes: Range<usize>) {
    nodes.clone().for_each(|node| cluster.kill(node));
    nodes.clone().for_each(|node| cluster.swap_disks(node));
    nodes.for_each(|node| cluster.start(node));
}

/// And each has applied the leader's first entry. One that has not is still in neither history.
fn until_led(cluster: &Cluster, nodes: Range<usize>) {
    eventually("a leader that all follow", || {
        let opened = cluster.status(nodes.clone().find(|node| cluster.leads(*node))?).applied_index;
        nodes.clone().all(|node| cluster.status(node).applied_index >= opened).then_some(())
    });
}

/// The copies are cold, so that both histories go on in the same term.
fn copied(size: usize) -> Cluster {
    let mut cluster = Cluster::started(size, 0);
    (0..size).for_each(|node| cluster.kill(node));
    (0..size).for_each(|node| cluster.copy_stopped_disk(node));
    (0..size).for_each(|node| cluster.start(node));
    cluster
}

#[test]
fn newer_disks_that_return_one_at_a_time_wait_for_each_other() {
    let mut cluster = copied(3);
    cluster.write(50);
    cluster.settle();
    swap(&mut cluster, 0..3);
    until_led(&cluster, 0..3);

    for node in 0..2 {
        swap(&mut cluster, node..node + 1);
        let phase = eventually("it has asked its peers", || {
            let status = cluster.status(node);
            (!status.rivals.is_empty() || !matches!(status.phase, Phase::Waiting(_)))
                .then_some(status.phase)
        });
        assert!(matches!(phase, Phase::Waiting(_)), "{} is {phase:?}", name(node));
    }
    swap(&mut cluster, 2..3);
    cluster.write(10);
    cluster.settle();
}

#[test]
fn an_opening_that_a_crash_left_unapplied_is_told_from_its_twin() {
    // A busy machine can cost either history a term.
    let mut cluster = loop {
        let mut cluster = copied(3);
        until_led(&cluster, 0..3);
        let first = cluster.status(2);
        let point = format!("note applied {}", cluster.dir(0).display());
        let _forgetting = FailGuard::new(point, "return").unwrap();
        swap(&mut cluster, 0..3);
        until_led(&cluster, 0..3);
        let second = cluster.status(0);
        (0..3).for_each(|node| cluster.kill(node));
        if first.term == second.term {
            break cluster;
        }
    };
    cluster.swap_disks(2);
    [0, 2].into_iter().for_each(|node| cluster.start(node));
    for (node, rival) in [(0, 2), (2, 0)] {
        eventually("it names its rival", || {
            (cluster.status(node).rivals == [name(rival)]).then_some(())
        });
    }
}

#[test]
fn only_a_group_that_restarts_whole_shares_the_doubt_of_its_nodes() {
    let mut cluster = Cluster::started(3, 0);
    let doubt = Some(Doubt { since: Instant::now(), is_loss_known: false });
    cluster.doubt = doubt;
    let doubt_of = |cluster: &Cluster, node| cluster.node(node).group.doubts().now();
    for node in 0..3 {
        cluster.restart(node);
        eventually("it is ready", || cluster.node(node).group.is_ready().then_some(()));
        assert_eq!(doubt_of(&cluster, node), None);
    }
    (0..3).for_each(|node| cluster.kill(node));
    (0..3).for_each(|node| cluster.start(node));
    cluster.write(1);
    assert_eq!([0, 1, 2].map(|node| doubt_of(&cluster, node)), [doubt; 3]);
}

/// It never restarts, so only the leader's calls can show it the other history.
#[test]
fn a_replica_that_slept_while_the_others_went_back_stops_and_keeps_its_rows() {
    let mut cluster = copied(5);
    cluster.write(50);
    cluster.settle();
    let asleep = cluster.pause(4);
    swap(&mut cluster, 0..4);
    until_led(&cluster, 0..4);
    // Until their term is beyond the sleeper's.
    while cluster.status(0).term <= cluster.status(4).term {
        (0..4).for_each(|node| cluster.kill(node));
        (0..4).for_each(|node| cluster.start(node));
        until_led(&cluster, 0..4);
    }

    drop(asleep);
    let cause = eventually("node 4 stops", || cluster.node(4).host.disk().failed().now_or_never());
    assert!(cause.contains("another history"), "{cause}");
    cluster.restart(4);
    eventually("it names its rivals", || (cluster.status(4).rivals.len() == 4).then_some(()));
    cluster.assert_holds_all(4);
}

/// Its last entry is of a later term than theirs, so Raft alone would elect it.
#[test]
fn four_newer_disks_do_not_elect_the_fifth_that_runs_on_an_old_one() {
    let mut cluster = copied(5);
    cluster.write(50);
    cluster.settle();
    let newer_term = cluster.status(0).term;
    swap(&mut cluster, 0..5);
    // The first that is wanted campaigns first, but must not be leading when the others return.
    cluster.want(&[1, 0, 2, 3, 4]);
    eventually("node 1 leads", || cluster.leads(1).then_some(()));
    while cluster.status(1).term <= newer_term {
        (0..5).for_each(|node| cluster.kill(node));
        (0..5).for_each(|node| cluster.start(node));
        eventually("node 1 leads", || cluster.leads(1).then_some(()));
    }
    let opened = cluster.status(1).last_index;
    eventually("node 0 follows", || (cluster.status(0).applied_index >= opened).then_some(()));
    (1..5).rev().for_each(|node| cluster.kill(node));
    cluster.want(&[0, 1, 2, 3, 4]);

    (1..5).for_each(|node| cluster.swap_disks(node));
    (1..5).for_each(|node| cluster.start(node));
    eventually("one of the four leads", || {
        for node in 1..5 {
            assert_eq!(cluster.node(node).host.disk().failed().now_or_never(), None);
        }
        (1..5).find(|node| cluster.leads(*node))
    });
    cluster.write_through(&[1, 2, 3, 4], 1, 1);
    eventually("node 0 stops", || cluster.node(0).host.disk().failed().now_or_never());
}

/// Its log is the longer, and its calls say that more is committed than they hold.
#[test]
fn forced_replicas_do_not_believe_a_rival_that_still_takes_itself_for_their_leader() {
    let mut cluster = copied(3);
    cluster.settle();
    // So that node 1, which hears the rival first, is the one to be elected.
    cluster.kill(2);
    cluster.write(2);
    (0..2).for_each(|node| cluster.kill(node));
    (0..3).for_each(|node| cluster.swap_disks(node));
    (0..3).for_each(|node| cluster.start(node));
    (0..50).for_each(|_| cluster.write_unacknowledged());
    let leadership = eventually("node 0 leads", || *cluster.node(0).group.leadership().borrow());
    (1..3).for_each(|node| cluster.kill(node));
    // It keeps offering this.
    drop(cluster.node(0).group.propose(leadership, (u64::MAX, Bytes::new())));
    (1..3).for_each(|node| cluster.swap_disks(node));
    (1..3).for_each(|node| cluster.start(node));
    until_kept_waiting(&cluster, 1..3, 0);

    cluster.force(1..2);
    std::thread::sleep(A_WHILE);
    // As leader it would apply entries that it lacks.
    assert_eq!(
        cluster.node(1).group.committed_index().filter(|it| *it > cluster.status(1).last_index),
        None
    );
    cluster.force(2..3);
    cluster.write_through(&[1, 2], 1, 1);
    until_led(&cluster, 1..3);
    (1..3).for_each(|node| cluster.assert_holds_all(node));
}

#[test]
fn a_newer_disk_is_kept_however_far_the_old_ones_have_run_on() {
    let mut cluster = copied(3);
    cluster.write(50);
    cluster.settle();
    let newest = cluster.status(2).applied_index;
    swap(&mut cluster, 0..3);
    cluster.write_through(&[0, 1, 2], 21_000, 1);
    let has_trimmed = |node| cluster.node(node).group.first_index() > newest + 10;
    eventually("the logs are trimmed", || (0..2).all(has_trimmed).then_some(()));

    swap(&mut cluster, 2..3);
    let status = eventually("it has asked its peers", || {
        let status = cluster.status(2);
        (status.rivals.len() == 2 || !matches!(status.phase, Phase::Waiting(_))).then_some(status)
    });
    assert!(matches!(status.phase, Phase::Waiting(_)), "it is {:?}", status.phase);
}

/// They may be on old disks, and about to elect a leader that would cut off the end of its log.
#[test]
fn a_replica_stays_out_of_a_majority_that_started_without_it_until_their_doubt_ends() {
    let mut cluster = Cluster::started(3, 0);
    cluster.doubt = Some(Doubt { since: Instant::now(), is_loss_known: false });
    (0..3).for_each(|node| cluster.kill(node));
    (0..3).for_each(|node| cluster.start(node));
    cluster.write(1);
    cluster.settle();

    cluster.restart(0);
    let phase = eventually("it has asked its peers", || {
        let phase = cluster.status(0).phase;
        (!matches!(&phase, Phase::Waiting(nodes) if nodes.is_empty())).then_some(phase)
    });
    assert!(matches!(phase, Phase::Waiting(_)), "it is {phase:?}");
    (0..3).for_each(|node| cluster.node(node).host.set_doubt(None));
    cluster.settle();
}

/// Until `nodes` have heard every peer, and still wait for `rival`.
fn until_kept_waiting(cluster: &Cluster, nodes: Range<usize>, rival: usize) {
    for node in nodes {
        eventually("it waits for a rival", || {
            let status = cluster.status(node);
            assert!(matches!(status.phase, Phase::Waiting(_)), "it is {:?}", status.phase);
            (status.rivals == [name(rival)]).then_some(())
        });
    }
}

/// The third has followed two old disks, which have then got their newer ones back.
fn with_a_right_disk_that_lagged(is_log_sure: bool, has_a_write_of_its_own: bool) -> Cluster {
    let mut cluster = following_two_old_disks(is_log_sure, has_a_write_of_its_own);
    swap(&mut cluster, 0..2);
    cluster
}

fn following_two_old_disks(is_log_sure: bool, has_a_write_of_its_own: bool) -> Cluster {
    let mut cluster = Cluster::started(3, 0);
    cluster.begin_marking();
    (0..3).for_each(|node| cluster.kill(node));
    (0..2).for_each(|node| cluster.copy_stopped_disk(node));
    // The third answers the others' questions, and hears nothing more of them.
    cluster.misdirect(&[(2, 0), (2, 1)]);
    (0..3).for_each(|node| cluster.start(node));
    cluster.write_through(&[0, 1], 50, 1);
    cluster.let_log_witness(usize::from(cluster.leads(1)), is_log_sure);
    cluster.kill(2);
    cluster.misdirect(&[]);

    swap(&mut cluster, 0..2);
    cluster.start(2);
    until_led(&cluster, 0..3);
    if has_a_write_of_its_own {
        cluster.write_unacknowledged();
    }
    eventually("it follows", || {
        (cluster.status(2).applied_index >= cluster.status(0).applied_index).then_some(())
    });
    cluster
}

#[test]
fn an_outvoted_replica_on_a_full_disk_gives_way_once_it_has_room() {
    let mut cluster = following_two_old_disks(false, false);
    (0..3).for_each(|node| cluster.kill(node));
    cluster.quota_bytes = Some(8 << 20);
    cluster.start(2);
    fill(&cluster, 2);
    cluster.quota_bytes = None;
    (0..2).for_each(|node| cluster.swap_disks(node));
    (0..2).for_each(|node| cluster.start(node));
    eventually("it tries to save its rows", || {
        cluster.dir(2).join("outvoted").exists().then_some(())
    });
    cluster.write_through(&[0, 1], 1, 1);
    let gives_way = || cluster.node(2).group.outvoted().now_or_never();
    assert_eq!(gives_way(), None);
    std::fs::remove_file(cluster.dir(2).join("ballast")).unwrap();
    eventually("it gives way", gives_way);
}

#[test]
fn newer_disks_outvote_a_right_one_that_lagged_and_started_with_two_old_ones() {
    let mut cluster = with_a_right_disk_that_lagged(false, false);
    cluster.write_through(&[0, 1], 1, 1);
    let outvoted = cluster.node(2);
    eventually("it gives way", || outvoted.group.outvoted().now_or_never());
    assert_eq!(files(&cluster.dir(2).join("outvoted")).len(), 1);
    outvoted.runtime.block_on(outvoted.group.delete()).unwrap();
    cluster.restart(2);
    cluster.settle();
}

#[test]
fn so_they_do_if_it_has_a_write_that_the_log_never_ordered_but_its_copy_stays() {
    let mut cluster = with_a_right_disk_that_lagged(true, true);
    let held = digest(&cluster.node(2).group.view());
    cluster.write_through(&[0, 1], 1, 1);
    until_led(&cluster, 0..2);
    (0..2).for_each(|node| cluster.assert_holds_all(node));
    eventually("it names its rivals", || (cluster.status(2).rivals.len() == 2).then_some(()));
    std::thread::sleep(A_WHILE);
    assert_eq!(cluster.node(2).group.outvoted().now_or_never(), None);
    assert_eq!(digest(&cluster.node(2).group.view()), held);
}

#[test]
fn they_wait_for_it_if_the_log_may_have_ordered_that_write_and_lost_it() {
    let cluster = with_a_right_disk_that_lagged(false, true);
    until_kept_waiting(&cluster, 0..2, 2);
    std::thread::sleep(A_WHILE);
    until_kept_waiting(&cluster, 0..2, 2);
}

/// It replaced that entry while they were on old disks. Only a leader can see that the loss is over.
#[test]
fn disks_that_end_in_an_unacknowledged_entry_do_not_wait_for_a_peer_that_knows_of_a_loss() {
    for is_log_sure in [true, false] {
        let mut cluster = Cluster::started(3, 0);
        cluster.begin_marking();
        cluster.let_log_witness(0, is_log_sure);
        (0..2).for_each(|node| cluster.copy_disk(node));
        let leader = cluster.node(0).group.clone();
        let leadership = eventually("node 0 leads", || *leader.leadership().borrow());
        let before = cluster.status(0).last_index;
        cluster.misdirect(&[(0, 2), (1, 0), (1, 2), (2, 0), (2, 1)]);
        cluster.deafen(0, true);
        drop((leader.propose(leadership, (u64::MAX, Bytes::new())), leader));
        eventually("two have the entry", || (cluster.status(1).last_index > before).then_some(()));
        (0..2).for_each(|node| cluster.kill(node));
        cluster.misdirect(&[]);
        cluster.deafen(0, false);
        (0..2).for_each(|node| cluster.swap_disks(node));
        (0..2).for_each(|node| cluster.start(node));
        cluster.settle();
        cluster.node(2).host.set_doubt(Some(Doubt { since: Instant::now(), is_loss_known: true }));

        swap(&mut cluster, 0..2);
        // A sure log shows that the entry may go. Otherwise the third gives way.
        let going_on = 0..2 + usize::from(is_log_sure);
        cluster.write(1);
        until_led(&cluster, going_on.clone());
        going_on.for_each(|node| cluster.assert_holds_all(node));
    }
}

#[test]
fn a_replica_keeps_its_database_while_those_that_left_it_behind_have_no_majority() {
    let mut cluster = Cluster::started(3, 0);
    (0..3).for_each(|node| cluster.kill(node));
    (1..3).for_each(|node| cluster.start(node));
    cluster.force(1..3);
    cluster.write_through(&[1, 2], 1, 1);
    // As far as it can tell.
    cluster.misdirect(&[(0, 2)]);
    cluster.start(0);
    let failure = |cluster: &Cluster| cluster.node(0).host.disk().failed().now_or_never();
    std::thread::sleep(A_WHILE);
    assert_eq!(failure(&cluster), None);
    cluster.misdirect(&[]);
    eventually("it gives way", || failure(&cluster));
}
