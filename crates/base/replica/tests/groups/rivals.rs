//! Two histories of one group, after all its disks went back and it ran on them.

use std::ops::Range;

use bytes::Bytes;
use futures::FutureExt;
use halyard_replica::{Doubt, Phase};
use tokio::time::Instant;

use crate::cluster::{Cluster, eventually, name};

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

/// A known issue: this fails once it is mended.
#[test]
fn newer_disks_wait_for_a_right_one_that_lagged_and_started_with_two_old_ones() {
    let mut cluster = Cluster::started(3, 0);
    (0..3).for_each(|node| cluster.kill(node));
    (0..2).for_each(|node| cluster.copy_stopped_disk(node));
    // The third answers the others' questions, and hears nothing more of them.
    cluster.misdirect(&[(2, 0), (2, 1)]);
    (0..3).for_each(|node| cluster.start(node));
    cluster.write_through(&[0, 1], 50, 1);
    cluster.kill(2);
    cluster.misdirect(&[]);

    swap(&mut cluster, 0..2);
    cluster.start(2);
    until_led(&cluster, 0..3);
    cluster.write(1);
    eventually("it follows", || {
        (cluster.status(2).applied_index >= cluster.status(0).applied_index).then_some(())
    });
    swap(&mut cluster, 0..2);
    until_kept_waiting(&cluster, 0..2, 2);
}

/// A known issue: this fails once it is mended.
#[test]
fn a_disk_that_ends_in_an_unacknowledged_entry_waits_for_a_peer_that_knows_of_a_loss() {
    let mut cluster = Cluster::started(3, 0);
    cluster.settle();
    let (leader, before) = (cluster.node(0).group.clone(), cluster.status(0).last_index);
    let leadership = eventually("node 0 leads", || *leader.leadership().borrow());
    cluster.misdirect(&[(0, 1), (0, 2), (1, 0), (2, 0)]);
    drop(leader.propose(leadership, (u64::MAX, Bytes::new())));
    drop(leader);
    eventually("only it has the entry", || (cluster.status(0).last_index > before).then_some(()));
    cluster.kill(0);
    cluster.misdirect(&[]);
    cluster.write_through(&[1, 2], 1, 1);

    let loss = Some(Doubt { since: Instant::now(), is_loss_known: true });
    cluster.node(2).host.set_doubt(loss);
    cluster.start(0);
    until_kept_waiting(&cluster, 0..1, 2);
}
