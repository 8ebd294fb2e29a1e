use std::{collections::BTreeMap, ops::Bound, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;
use crate::{Disk, DiskConfig, GroupId, disk::manifest};

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

fn empty_tree() -> (Tree, (Disk, tempfile::TempDir)) {
    tree_on_disk_of(None)
}

fn tree_on_disk_of(quota_bytes: Option<u64>) -> (Tree, (Disk, tempfile::TempDir)) {
    let dir = tempfile::tempdir().unwrap();
    let disk = Disk::open(DiskConfig {
        dir: dir.path().into(),
        cluster: [0; 32],
        node: "node".into(),
        replicated: false,
        quota_bytes,
    });
    let disk = disk.unwrap();
    (disk.forest().draft(GroupId(0)).unwrap(), (disk, dir))
}

/// Short and long, and often the same but for their ends or for trailing zeros.
fn key(random: &mut StdRng) -> Vec<u8> {
    let mut key = vec![1; [1, 23, 24, 40][random.random_range(0..4)]];
    key.extend((0..random.random_range(0..5)).map(|_| random.random_range(0..3_u8)));
    key
}

fn compare(view: &View, model: &Model, random: &mut StdRng) {
    let (start, end) = (key(random), key(random));
    assert_eq!(view.get(&start).unwrap().as_deref(), model.get(&start).map(Vec::as_slice));
    let mut wanted = model.iter().filter(|(key, _)| (&start..&end).contains(key));
    let mut scan = view.range((Bound::Included(&start), Bound::Excluded(&end)));
    let from_front = [0.0, 0.5, 1.0][random.random_range(0..3)];
    loop {
        let (row, wanted) = match random.random_bool(from_front) {
            true => (scan.next(), wanted.next()),
            false => (scan.next_back(), wanted.next_back()),
        };
        let row = row.transpose().unwrap();
        let row = row.as_ref().map(|(key, value)| (&**key, &**value));
        assert_eq!(row, wanted.map(|(key, value)| (&**key, &**value)));
        if row.is_none() {
            return;
        }
    }
}

#[tokio::test]
async fn every_view_keeps_its_rows_through_writes_flushes_and_merges() {
    let ((tree, _disk), random) = (empty_tree(), &mut StdRng::seed_from_u64(1));
    // Too large to be merged into, so that runs gather above it.
    let mut model =
        Model::from_iter((0..20_000_u32).map(|n| {
            ([&[0], &n.to_be_bytes()[..]].concat(), random.random::<[u8; 32]>().to_vec())
        }));
    let rows = model.iter().map(|(key, value)| (key.into(), Some(value.into())));
    tree.write(rows, 0).await.unwrap();
    tree.flush().unwrap();
    let (_, mut views) = (mem::take(&mut model), VecDeque::new());
    for round in 0..400 {
        let writes = BTreeMap::from_iter((0..20).map(|_| {
            let value = vec![random.random(); [0, 9, 600][random.random_range(0..3)]];
            (key(random), random.random_bool(0.7).then_some(value))
        }));
        let rows = writes.iter().map(|(key, value)| (key.into(), value.as_ref().map(Slice::from)));
        tree.write(rows, round).await.unwrap();
        for (key, value) in writes {
            _ = match value {
                Some(value) => model.insert(key, value),
                None => model.remove(&key),
            };
        }
        views.push_front((tree.view(), model.clone()));
        views.truncate(8);
        match round % 4 {
            1 if tree.0.writing.lock().sealed.is_empty() && round % 3 == 0 => {
                tree.0.writing.lock().seal()
            }
            3 => tree.flush().unwrap(),
            _ => {}
        }
        views.iter().for_each(|(view, model)| compare(view, model, random));
    }
}

#[tokio::test]
async fn reads_and_writes_go_on_while_a_change_of_files_is_being_synced() {
    let (tree, _disk) = empty_tree();
    let large = Slice::from(vec![7; 4096]);
    tree.write([("filed".into(), Some(large.clone()))], 1).await.unwrap();
    tree.flush().unwrap();

    let ((done, rows), using) = (std::sync::mpsc::channel(), tree.clone());
    let _syncing = tree.0.lsm.get_version_history_lock();
    std::thread::spawn(move || {
        futures::executor::block_on(using.write([("new".into(), Some("".into()))], 2)).unwrap();
        done.send((using.view().get(b"filed").unwrap(), using.view().prefix(b"").count()))
    });
    assert_eq!(rows.recv_timeout(Duration::from_secs(20)), Ok((Some(large), 2)));
}

#[tokio::test]
async fn a_merge_deletes_the_files_that_it_replaces_once_no_view_reads_them() {
    let (tree, _disk) = empty_tree();
    for value in 0..3 {
        tree.write([("key".into(), Some([value].into()))], 0).await.unwrap();
        tree.flush().unwrap();
    }
    let files = || std::fs::read_dir(tree.0.path.join("tables")).unwrap().count();
    let (view, merge) = (tree.view(), tiers::Step::Merge { from: 0, into: 6 }.strategy());
    tree.chore(|lsm, oldest| lsm.compact(merge, oldest)).unwrap();
    assert_eq!((files(), view.get(b"key").unwrap()), (4, Some([2].into())));
    drop(view);
    tree.chore(|_, _| Ok(())).unwrap();
    assert_eq!(files(), 1);
}

#[tokio::test]
async fn rows_that_arrive_in_order_go_to_the_last_level_unmerged() {
    let (tree, _disk) = empty_tree();
    for key in 1..=3_u8 {
        tree.write([([key].into(), Some("value".into()))], 0).await.unwrap();
        tree.flush().unwrap();
    }
    assert_eq!([0, 6].map(|level| tree.0.lsm.level_table_count(level)), [Some(0), Some(3)]);
}

#[tokio::test]
async fn a_merge_drops_the_expired_rows_and_no_others() {
    let (tree, _disk) = empty_tree();
    let rows = [[1, 9], [2, 9], [3, 4], [4, 5], [5, 4]];
    let rows = rows.map(|[key, value]| ([key].into(), Some(vec![value; 600].into())));
    tree.write(rows, 0).await.unwrap();
    tree.flush().unwrap();
    tree.expire(vec![
        Expired { keys: vec![1]..vec![2], values_below: None },
        Expired { keys: vec![3]..vec![5], values_below: Some(vec![5]) },
    ]);
    let merge = tiers::Step::Merge { from: 0, into: 6 }.strategy();
    tree.chore(|lsm, oldest| lsm.compact(merge, oldest)).unwrap();
    assert!(tree.view().prefix(b"").map(|row| row.unwrap().0[0]).eq([2, 4, 5]));
}

/// A sync cannot be watched, but a flush has no other reason to open the directory.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_flush_syncs_the_directory_of_large_values_before_the_tree_names_the_new_file() {
    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

    let (tree, _disk) = empty_tree();
    tree.write([("key".into(), Some(vec![7; 4096].into()))], 1).await.unwrap();
    let watcher = inotify::init(CreateFlags::NONBLOCK).unwrap();
    inotify::add_watch(&watcher, &tree.0.path, WatchFlags::OPEN | WatchFlags::MOVED_TO).unwrap();
    tree.flush().unwrap();

    let mut buffer = [mem::MaybeUninit::uninit(); 4096];
    let (mut events, mut before_switch) = (inotify::Reader::new(&watcher, &mut buffer), vec![]);
    while let event = events.next().expect("`current` is replaced")
        && !event.events().contains(ReadFlags::MOVED_TO)
    {
        before_switch.extend(event.file_name().map(ToOwned::to_owned));
    }
    assert!(before_switch.contains(&c"blobs".into()), "{before_switch:?}");
}

#[tokio::test]
async fn without_room_to_merge_writes_wait_while_the_manifest_is_whole_and_go_on_with_room() {
    let (tree, (_disk, dir)) = tree_on_disk_of(Some(16 << 20));
    let ballast = dir.path().join("ballast");
    std::fs::write(&ballast, vec![1; 13 << 20]).unwrap();
    let write = || tree.write([("key".into(), Some("value".into()))], 0);
    let is_stuck = || {
        let has_step = Levels::of(&tree.0.lsm).next(Depth::Shallow, |_| false).is_some();
        !has_step && tree.0.lsm.l0_run_count() >= RUNS_MAX
    };
    while !is_stuck() {
        write().await.unwrap();
        tree.flush().unwrap();
        while Levels::of(&tree.0.lsm).next(Depth::Shallow, |_| false).is_some() {
            thread::yield_now();
        }
        let _files_stay = tree.0.compacting[Depth::Shallow as usize].lock();
        manifest::check(&tree.0.path, manifest::Scrutiny::Manifest).unwrap();
    }
    std::fs::remove_file(ballast).unwrap();
    write().await.unwrap();
}
