//! Old, empty, damaged, foreign and full disks.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{FutureExt, executor::block_on};
use halyard_replica::{Disk, DiskConfig, Generation, OpenError, Phase, ProposeError, View};

use crate::{
    cluster::{Cluster, GROUP, eventually, files},
    register::{digest, numbers},
};

/// Plain Raft elects node 2 with node 1's vote here, and the writes are gone.
#[test]
fn a_write_on_two_replicas_survives_one_being_rolled_back_while_the_other_is_down() {
    let mut cluster = Cluster::started(3, 0);
    cluster.copy_disk(1);
    // Paused, not restarted, so that node 2 is free to campaign.
    let paused = cluster.pause(2);
    cluster.write_through(&[0, 1], 2_000, 2_000);
    cluster.kill(0);
    cluster.kill(1);
    cluster.roll_back(1);
    cluster.start(1);
    drop(paused);
    cluster.assert_no_leader_for_a_while();
    assert!(!cluster.node(1).group.is_ready());

    cluster.start(0);
    cluster.write(10);
    cluster.settle();
}

/// Raft would take node 0 back as it is, with rows that the others do not have.
#[test]
fn a_leader_that_was_only_asleep_during_a_forced_recovery_gives_up_its_disk() {
    wake_a_leader_after_a_forced_recovery(true);
}

#[test]
fn a_leader_that_wakes_while_the_others_still_catch_up_gives_up_its_disk() {
    wake_a_leader_after_a_forced_recovery(false);
}

fn wake_a_leader_after_a_forced_recovery(once_both_are_ready: bool) {
    let mut cluster = Cluster::started(3, 0);
    cluster.copy_disk(1);
    let behind = cluster.pause(2);
    cluster.write_through(&[0, 1], 2_000, 2_000);
    let asleep = cluster.pause(0);
    cluster.kill(1);
    cluster.roll_back(1);
    cluster.start(1);
    drop(behind);
    cluster.force(1..3);
    cluster.write_through(&[1, 2], 10, 100);
    // Until then its disk may be needed, and it would stop only to end its reads.
    let is_ready = |node| cluster.status(node).phase == Phase::Ready;
    let are_ready = || is_ready(1) && is_ready(2);
    if once_both_are_ready {
        eventually("the others are a majority", || are_ready().then_some(()));
    }
    let is_early = !are_ready();

    let woke = Instant::now();
    drop(asleep);
    let cause = eventually("node 0 stops", || cluster.node(0).host.disk().failed().now_or_never());
    assert!(cause.contains("without this node"), "{cause}");
    // It does the same if they take half a second to say so, as on a starved machine.
    let mut may_stop_again = is_early || woke.elapsed() >= Duration::from_millis(500);
    cluster.restart(0);
    eventually("node 0 has the group's rows", || {
        if let Some(cause) = cluster.node(0).host.disk().failed().now_or_never() {
            assert!(std::mem::take(&mut may_stop_again), "it stops once too often: {cause}");
            assert!(cause.contains("without this node"), "{cause}");
            cluster.restart(0);
        }
        let [ours, theirs] = [0, 1].map(|node| digest(&cluster.node(node).group.view()));
        (ours == theirs).then_some(())
    });
}

/// Here node 1 has heard from both peers, so only its floor keeps it from voting for node 2.
#[test]
fn a_rolled_back_replica_votes_for_no_log_behind_the_one_it_has_heard_of() {
    let mut cluster = Cluster::started(3, 0);
    cluster.copy_disk(1);
    let paused = cluster.pause(2);
    cluster.write_through(&[0, 1], 2_000, 2_000);
    cluster.kill(0);
    cluster.kill(1);
    cluster.roll_back(1);
    // It answers probes, but cannot finish its own recovery.
    cluster.deafen(0, true);
    cluster.start(0);
    cluster.start(1);
    drop(paused);
    eventually("node 1 has heard", || (cluster.status(1).phase == Phase::CatchingUp).then_some(()));
    cluster.assert_no_leader_for_a_while();

    cluster.deafen(0, false);
    cluster.write(10);
    cluster.settle();
}

#[test]
fn a_rolled_back_leader_or_follower_catches_up() {
    for node in [0, 1] {
        let mut cluster = Cluster::started(3, 0);
        cluster.copy_disk(node);
        cluster.write(100);
        cluster.settle();
        cluster.kill(node);
        cluster.roll_back(node);
        cluster.start(node);
        cluster.settle();
        cluster.write(10);
        cluster.settle();
    }
}

#[test]
fn a_disk_from_before_a_change_of_members_waits_for_the_new_ones() {
    let mut cluster = Cluster::started(3, 2);
    cluster.copy_disk(0);
    cluster.want(&[0, 3, 4]);
    (3..5).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.write(100);
    [0, 3, 4].into_iter().for_each(|node| cluster.kill(node));
    cluster.roll_back(0);
    // Its map is old too, and names the two members that it remembers.
    cluster.want(&[0, 1, 2]);
    cluster.start(0);
    cluster.assert_no_leader_for_a_while();

    cluster.want(&[0, 3, 4]);
    (3..5).for_each(|node| cluster.start(node));
    cluster.settle();
}

#[test]
fn each_node_in_turn_rejoins_with_an_empty_disk() {
    let mut cluster = Cluster::started(3, 0);
    for node in 0..3 {
        cluster.kill(node);
        cluster.wipe(node);
        cluster.start(node);
        cluster.write(10);
        cluster.settle();
    }
}

#[test]
fn two_empty_disks_do_not_start_a_second_history() {
    let mut cluster = Cluster::started(3, 0);
    (0..3).for_each(|node| cluster.kill(node));
    for node in 0..2 {
        cluster.wipe(node);
        cluster.start(node);
    }
    cluster.assert_no_leader_for_a_while();
    cluster.start(2);
    cluster.assert_no_leader_for_a_while();
    cluster.assert_holds_all(2);
}

fn overwrite(path: &Path, offset: u64) {
    File::options().write(true).open(path).unwrap().write_all_at(&[0xA5; 64], offset).unwrap();
}

fn damage_journal(cluster: &Cluster, node: usize) {
    overwrite(&cluster.dir(node).join("db/0.jnl"), 0);
}

#[test]
fn a_damaged_database_is_set_aside_and_rebuilt() {
    let mut cluster = Cluster::started(3, 0);
    let everything = |cluster: &Cluster, node| {
        files(&cluster.dir(node)).iter().for_each(|file| overwrite(file, 0));
    };
    let all_but_identity = |cluster: &Cluster, node| {
        files(&cluster.dir(node).join("db/keyspaces")).iter().for_each(|file| overwrite(file, 0));
    };
    let damages: [fn(&Cluster, usize); 3] = [damage_journal, everything, all_but_identity];
    for (node, damage) in damages.into_iter().enumerate() {
        cluster.kill(node);
        damage(&cluster, node);
        cluster.start(node);
        assert!(cluster.dir(node).join("set-aside-1/db").exists());
        cluster.write(10);
        cluster.settle();
    }
}

#[test]
fn a_group_whose_disks_are_all_damaged_is_not_founded_empty() {
    let mut cluster = Cluster::started(3, 0);
    for node in 0..3 {
        cluster.kill(node);
        damage_journal(&cluster, node);
    }
    (0..3).for_each(|node| cluster.start(node));
    cluster.assert_no_leader_for_a_while();
}

#[test]
fn the_only_copy_is_refused_and_left_in_place_when_it_has_lost_synced_writes() {
    let mut cluster = Cluster::started(1, 0);
    cluster.kill(0);
    damage_journal(&cluster, 0);
    for _ in 0..2 {
        assert!(matches!(cluster.open_error(cluster.disk_config(0)), OpenError::Damaged { .. }));
    }
    assert!(cluster.dir(0).join("db").exists());
}

/// Node 2 keeps running, with bad blocks in the files of its rows: the keys and the large values.
fn with_damaged_tables() -> Cluster {
    let mut cluster = Cluster::started(3, 0);
    // Enough to be flushed. Nothing reads the values yet, which would cache them.
    cluster.write_through(&[0, 1, 2], 2_000, 10_000);
    for (folder, offset) in [("tables", 100), ("blobs", 1 << 20)] {
        let flushed = eventually("the rows are flushed", || {
            let mut files = files(&cluster.dir(2).join("db/rows"));
            files.retain(|file| file.parent().is_some_and(|parent| parent.ends_with(folder)));
            files.retain(|file| file.metadata().is_ok_and(|file| file.len() > 2 * offset));
            (!files.is_empty()).then_some(files)
        });
        flushed.iter().for_each(|file| overwrite(file, offset));
    }
    cluster
}

#[test]
fn damage_found_by_a_compaction_stops_the_node_and_the_next_start_sets_it_aside() {
    let mut cluster = with_damaged_tables();
    eventually("the disk fails", || {
        cluster.write_through(&[0, 1], 500, 10_000);
        cluster.node(2).host.disk().failed().now_or_never()
    });
    cluster.restart(2);
    assert!(cluster.dir(2).join("set-aside-1").exists());
    cluster.settle();
}

#[test]
fn damage_found_by_a_read_is_an_error_and_the_next_start_sets_it_aside() {
    let mut cluster = with_damaged_tables();
    let node = cluster.node(2);
    eventually("a read fails", || numbers(&node.group.view()).err());
    assert!(block_on(node.host.disk().failed()).contains("failed"));
    cluster.restart(2);
    assert!(cluster.dir(2).join("set-aside-1").exists());
    cluster.settle();
}

#[test]
fn rows_come_back_whole_from_files_and_log_after_the_log_is_purged() {
    let mut cluster = Cluster::started(1, 0);
    for _ in 0..2 {
        cluster.write_through(&[0], 13_000, 600);
        let before = digest(&cluster.node(0).group.view());
        cluster.restart(0);
        assert_eq!(digest(&cluster.node(0).group.view()), before);
        cluster.assert_holds_all(0);
    }
}

#[test]
fn a_tree_that_has_lost_its_root_file_is_not_taken_for_an_empty_one() {
    let mut cluster = Cluster::started(1, 0);
    cluster.kill(0);
    let mut files = files(&cluster.dir(0).join("db/rows")).into_iter();
    fs::remove_file(files.find(|file| file.ends_with("current")).unwrap()).unwrap();
    assert!(matches!(cluster.open_error(cluster.disk_config(0)), OpenError::Damaged { .. }));
}

#[test]
fn a_disk_of_another_node_cluster_or_version_or_in_use_is_refused() {
    let mut cluster = Cluster::started(3, 0);
    let own = cluster.disk_config(0);
    assert!(matches!(cluster.open_error(own.clone()), OpenError::InUse(_)));
    cluster.kill(0);
    let other_node = DiskConfig { node: "other".into(), ..own.clone() };
    assert!(matches!(cluster.open_error(other_node), OpenError::OtherNode { .. }));
    let other_cluster = DiskConfig { cluster: [9; 32], ..own.clone() };
    assert!(matches!(cluster.open_error(other_cluster), OpenError::OtherCluster(_)));
    assert_eq!(Disk::open(own.clone()).unwrap().groups().unwrap(), [GROUP]);

    let version_1 = [&crc32fast::hash(&[1]).to_le_bytes()[..], &[1]].concat();
    fs::write(own.dir.join("identity"), version_1).unwrap();
    assert!(matches!(cluster.open_error(own), OpenError::UnknownFormat { found: 1, .. }));
}

pub fn fill(cluster: &Cluster, node: usize) {
    let ballast: Vec<u8> = (0..8 << 20).map(|_| rand::random()).collect();
    fs::write(cluster.dir(node).join("ballast"), ballast).unwrap();
    eventually("the disk is full", || cluster.node(node).host.disk().is_full().then_some(()));
}

fn with_small_disks(size: usize) -> Cluster {
    let mut cluster = Cluster::stopped(size, &Vec::from_iter(0..size));
    cluster.quota_bytes = Some(8 << 20);
    (0..size).for_each(|node| cluster.start(node));
    cluster.write(10);
    cluster
}

#[test]
fn a_full_disk_refuses_writes_but_not_reads_until_it_has_room() {
    let mut cluster = with_small_disks(1);
    fill(&cluster, 0);
    cluster.restart(0);
    let node = cluster.node(0);
    let leadership = eventually("it leads", || *node.group.leadership().borrow());
    let refused = node.group.propose(leadership, (0, Bytes::new())).err();
    assert_eq!(refused, Some(ProposeError::DiskFull));
    assert_eq!(node.runtime.block_on(node.group.read_barrier()), Ok(()));

    fs::remove_file(cluster.dir(0).join("ballast")).unwrap();
    cluster.write(10);
    cluster.settle();
}

#[test]
fn a_leader_with_a_full_disk_gives_way() {
    let mut cluster = with_small_disks(3);
    cluster.settle();
    fill(&cluster, 0);
    cluster.write(10);
    fs::remove_file(cluster.dir(0).join("ballast")).unwrap();
    cluster.settle();
}

#[test]
fn a_group_whose_disks_filled_in_turn_is_ready_again_after_a_restart() {
    let mut cluster = with_small_disks(3);
    cluster.settle();
    (1..3).for_each(|node| fill(&cluster, node));
    let (leader, before) = (&cluster.node(0).group, cluster.status(0).last_index);
    let leadership = eventually("node 0 leads", || *leader.leadership().borrow());
    drop(leader.propose(leadership, (u64::MAX, Bytes::new())));
    eventually("only it has the entry", || (cluster.status(0).last_index > before).then_some(()));
    fill(&cluster, 0);
    for node in [1, 2, 0] {
        cluster.restart(node);
        eventually("it is ready", || cluster.node(node).group.is_ready().then_some(()));
    }
    let passes = |node: usize| {
        let node = cluster.node(node);
        node.runtime.block_on(node.group.read_barrier()).ok()
    };
    eventually("a read passes the barrier", || (0..3).find_map(passes));
}

/// Full disks only hold the entry back, while the leader's heartbeats pass.
#[test]
fn of_five_what_a_replica_acknowledged_before_it_was_rolled_back_makes_no_quorum() {
    let mut cluster = with_small_disks(5);
    cluster.copy_disk(1);
    (2..5).for_each(|node| fill(&cluster, node));
    let (leader, before) = (&cluster.node(0).group, cluster.status(0).last_index);
    let leadership = eventually("node 0 leads", || *leader.leadership().borrow());
    let pending = leader.propose(leadership, (u64::MAX, Bytes::new())).unwrap();
    eventually("node 1 has it", || (cluster.status(1).last_index > before).then_some(()));
    // Its answer to this follows the one to the entry.
    drop(leader.propose(leadership, (u64::MAX - 1, Bytes::new())));
    eventually("and the next", || (cluster.status(1).last_index > before + 1).then_some(()));

    cluster.kill(1);
    cluster.misdirect(&[(0, 1), (1, 0)]);
    cluster.roll_back(1);
    cluster.start(1);
    let waits = || matches!(cluster.status(1).phase, Phase::Waiting(_));
    eventually("node 1 votes", || (!waits()).then_some(()));
    fs::remove_file(cluster.dir(2).join("ballast")).unwrap();
    assert!(block_on(pending).is_err(), "a write was acknowledged that only two of five hold");
}

/// Otherwise it could become a candidate several terms ahead of them. A replica that had voted for it
/// and lost that vote would then use up too early a term, and the vote could still count.
#[test]
fn of_five_no_pre_vote_is_granted_from_a_term_below_the_candidates() {
    let mut cluster = Cluster::started(5, 0);
    // It restarts, so that it has a connection to each of the others.
    cluster.restart(4);
    cluster.settle();
    // They can learn its term from no reply, and it never hears enough to ask for a real vote.
    cluster.misdirect(&Vec::from_iter((0..4).flat_map(|from| (0..5).map(move |to| (from, to)))));
    cluster.deafen(4, true);
    cluster.kill(0);
    cluster.force(1..5);
    let (ahead, candidate) = (Generation::of(0).next(), cluster.node(4));
    candidate.runtime.block_on(candidate.host.begin_generation(GROUP, ahead)).unwrap();
    eventually("a majority is in its term", || {
        let level = (1..5).filter(|node| cluster.status(*node).term == ahead.first_term());
        (level.count() >= 3).then_some(())
    });
}

/// fjall's checksums leave out each batch's sequence number, which decides whose write wins.
#[test]
fn no_flipped_byte_in_the_journal_changes_the_rows_unnoticed() {
    is_noticed_or_harmless(|whole| {
        let flip = |offset: usize| {
            let mut flipped = whole.to_vec();
            flipped[offset] ^= 0x40;
            flipped
        };
        (0..whole.len()).step_by(7).map(flip).collect()
    });
}

/// Each batch has its own checksum, and fjall ties none to the one before.
#[test]
fn no_batches_missing_from_the_journal_change_the_rows_unnoticed() {
    is_noticed_or_harmless(|whole| {
        let ends = (4..=whole.len()).filter(|end| whole[..*end].ends_with(b"FJL\x03"));
        let ends = Vec::from_iter([0].into_iter().chain(ends));
        assert!(ends.len() > 10, "{ends:?}");
        let runs = ends.windows(2).chain(ends.windows(3));
        runs.map(|run| [&whole[..run[0]], &whole[run[run.len() - 1]..]].concat()).collect()
    });
}

/// Tries each of the journals that `damage` makes of a whole one.
fn is_noticed_or_harmless(damage: impl Fn(&[u8]) -> Vec<Vec<u8>>) {
    let mut cluster = Cluster::stopped(1, &[0]);
    cluster.start(0);
    (0..3).for_each(|_| cluster.write_through(&[0], 1, 1));
    let contents = |view: View| (digest(&view), numbers(&view).unwrap());
    let expected = contents(cluster.node(0).group.view());
    // Starting again syncs the rows, and cuts the padding off the journal.
    cluster.restart(0);
    cluster.settle();
    cluster.kill(0);
    let journal = cluster.dir(0).join("db/0.jnl");
    let whole = fs::read(&journal).unwrap();
    cluster.copy_stopped_disk(0);

    for (case, damaged) in damage(&whole).into_iter().enumerate() {
        cluster.roll_back(0);
        fs::write(&journal, damaged).unwrap();
        match Disk::open(cluster.disk_config(0)) {
            Ok(disk) => {
                drop(disk);
                cluster.start(0);
                assert_eq!(contents(cluster.node(0).group.view()), expected, "case {case}");
                cluster.kill(0);
            }
            Err(error) => assert!(matches!(error, OpenError::Damaged { .. }), "{case}: {error}"),
        }
    }
}

/// A power cut can keep the end of an unsynced batch and lose its middle.
#[test]
fn a_torn_batch_at_the_end_of_the_journal_is_not_damage() {
    let mut cluster = Cluster::started(1, 0);
    cluster.restart(0);
    cluster.settle();
    cluster.kill(0);
    let path = cluster.dir(0).join("db/0.jnl");
    let mut journal = fs::read(&path).unwrap();
    let first_batch = journal.windows(4).position(|bytes| bytes == b"FJL\x03").unwrap() + 4;
    let mut torn = journal[..first_batch].to_vec();
    torn[first_batch - 20..first_batch - 13].fill(0);
    journal.extend(&torn);
    fs::write(path, journal).unwrap();

    cluster.start(0);
    cluster.settle();
    assert_eq!(fs::read(cluster.dir(0).join("cut-off")).unwrap(), torn);
}
