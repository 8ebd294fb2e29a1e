//! Groups that have long been idle, and so keep in touch by roll calls alone.

use std::{thread::sleep, time::Instant};

use bytes::Bytes;
use futures::executor::block_on;

use crate::{
    cluster::{A_WHILE, Cluster, eventually, name},
    failover::write_without_node_0,
};

fn until_quiet(cluster: &Cluster) {
    let is_quiet = |node| cluster.node(node).group.is_quiet();
    eventually("the group is quiet", || (0..3).all(is_quiet).then_some(()));
}

/// Raft's own leases have run out.
fn quiet_cluster() -> Cluster {
    let cluster = Cluster::started(3, 1);
    until_quiet(&cluster);
    sleep(A_WHILE / 4);
    cluster
}

/// Whether node 0 leads without a break throughout `spell`, and takes a write after it.
fn keeps_leading(cluster: &Cluster, spell: impl Fn()) -> Option<()> {
    until_quiet(cluster);
    let group = &cluster.node(0).group;
    let leadership = (*group.leadership().borrow())?;
    sleep(A_WHILE / 4);
    spell();
    block_on(group.propose(leadership, (0, Bytes::new())).ok()?).ok().map(drop)
}

#[test]
fn its_leader_stays_and_takes_a_write_even_once_a_follower_hangs() {
    let cluster = quiet_cluster();
    for spell in [A_WHILE / 10, A_WHILE / 2] {
        eventually("nothing breaks the lead", || keeps_leading(&cluster, || sleep(spell)));
    }
    let hang = || {
        let _paused = cluster.pause(2);
        eventually("it is named", || (cluster.status(0).unheard == [name(2)]).then_some(()));
    };
    eventually("nor does that", || keeps_leading(&cluster, hang));
}

#[test]
fn its_leader_is_replaced_however_it_fails() {
    let fail = |fault| {
        let (mut cluster, mut paused) = (quiet_cluster(), None);
        let since = Instant::now();
        match fault {
            "killed" => cluster.kill(0),
            "paused" => paused = Some(cluster.pause(0)),
            "deafened" => cluster.deafen(0, true),
            _ => cluster.node(0).runtime.block_on(cluster.node(0).host.shutdown()),
        }
        write_without_node_0(&mut cluster, fault, since);
        drop(paused);
        cluster.assert_holds_all(if cluster.leads(1) { 1 } else { 2 });
    };
    std::thread::scope(|scope| {
        for fault in ["killed", "paused", "deafened", "shut down"] {
            scope.spawn(move || fail(fault));
        }
    });
}

#[test]
fn it_takes_a_follower_back_and_changes_its_members() {
    let mut cluster = quiet_cluster();
    cluster.restart(2);
    until_quiet(&cluster);
    cluster.want(&[0, 1, 3]);
    cluster.start(3);
    eventually("the newcomer votes", || cluster.status(0).voters.contains(&name(3)).then_some(()));
}
