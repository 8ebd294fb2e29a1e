//! Disks that work, but take longer over a sync than an election's timeout.

use std::{thread::sleep, time::Duration};

use fail::FailGuard;

use crate::cluster::{A_WHILE, Cluster, eventually};

/// Twice the longest timeout, and less than a stall.
const SYNC: Duration = Duration::from_millis(700);

fn slow_down(cluster: &Cluster, node: usize) -> FailGuard {
    let sync = format!("sync {}", cluster.dir(node).display());
    FailGuard::new(sync, &format!("sleep({})", SYNC.as_millis())).unwrap()
}

fn led_term(cluster: &Cluster) -> u64 {
    let leader = || cluster.up().into_iter().map(|it| cluster.status(it)).find(|it| it.leads);
    eventually("a leader", leader).term
}

/// A busy machine can cost any one election a term, so this is for the best of a few.
fn fewest_terms(mut terms_of_one: impl FnMut() -> u64) -> u64 {
    let mut fewest = u64::MAX;
    for _ in 0..4 {
        fewest = fewest.min(terms_of_one());
        if fewest == 1 {
            break;
        }
    }
    fewest
}

#[test]
fn one_election_replaces_a_leader_however_slowly_the_votes_are_synced() {
    let terms = fewest_terms(|| {
        let mut cluster = Cluster::started(3, 0);
        let (before, _slow) = (led_term(&cluster), [1, 2].map(|it| slow_down(&cluster, it)));
        cluster.kill(0);
        led_term(&cluster) - before
    });
    assert_eq!(terms, 1);
}

#[test]
fn the_preferred_leader_is_handed_the_lead_only_once_its_disk_is_quick() {
    let mut cluster = Cluster::started(3, 0);
    cluster.want(&[1, 0, 2]);
    cluster.settle();
    let slow = slow_down(&cluster, 0);
    cluster.want(&[0, 1, 2]);
    let terms = fewest_terms(|| {
        let before = led_term(&cluster);
        sleep(A_WHILE);
        1 + led_term(&cluster) - before
    });
    assert_eq!(terms, 1, "the lead does not rest");
    drop(slow);
    cluster.settle();
}

#[test]
fn a_leader_that_must_go_is_succeeded_by_a_slow_disk_if_there_is_no_other() {
    let mut cluster = Cluster::started(3, 0);
    let slow = [1, 2].map(|node| slow_down(&cluster, node));
    cluster.want(&[1, 2]);
    eventually("another leads", || (cluster.leads(1) || cluster.leads(2)).then_some(()));
    drop(slow);
    cluster.settle();
}
