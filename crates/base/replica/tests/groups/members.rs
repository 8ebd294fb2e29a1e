//! Moving a group between nodes.

use halyard_replica::Phase;

use crate::cluster::{Cluster, GROUP};

fn retire(cluster: &Cluster, node: usize) {
    let node = cluster.node(node);
    node.runtime.block_on(async {
        node.group.removed().await;
        node.group.delete().await.unwrap();
    });
    assert!(!node.host.disk().groups().unwrap().contains(&GROUP));
}

#[test]
fn a_dead_node_is_replaced_and_retires_when_it_returns() {
    let mut cluster = Cluster::started(3, 1);
    cluster.kill(1);
    cluster.want(&[0, 2, 3]);
    cluster.start(3);
    cluster.write(100);
    cluster.settle();
    cluster.start(1);
    retire(&cluster, 1);
}

#[test]
fn a_group_moves_whole_to_new_nodes_without_being_founded_again() {
    let mut cluster = Cluster::started(3, 3);
    cluster.want(&[3, 4, 5]);
    (0..3).for_each(|node| cluster.kill(node));
    (3..6).for_each(|node| cluster.start(node));
    cluster.assert_no_leader_for_a_while();
    assert!(matches!(cluster.status(3).phase, Phase::Waiting(_)));

    (0..3).for_each(|node| cluster.start(node));
    (0..20).for_each(|_| cluster.write(10));
    (0..3).for_each(|node| retire(&cluster, node));
    cluster.settle();
}

#[test]
fn a_group_grows_from_one_and_shrinks_to_another() {
    let mut cluster = Cluster::started(1, 2);
    cluster.want(&[0, 1, 2]);
    (1..3).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.want(&[2]);
    cluster.write(10);
    cluster.settle();
}

#[test]
fn the_lead_goes_to_the_preferred_member() {
    let mut cluster = Cluster::started(3, 0);
    cluster.want(&[2, 1, 0]);
    (0..50).for_each(|_| cluster.write(10));
    cluster.settle();
}
