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
    // A key that comes again is answered from memory, also to other views.
    for key in [&start, &start, &start, &vec![1], &vec![1, 0]] {
        assert_eq!(view.get(key).unwrap().as_deref(), model.get(key).map(Vec::as_slice));
    }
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

fn keep_all() -> crate::Eraser {
    Arc::new(|_| Arc::new(|_, _| crate::Revision::Keep))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn every_view_keeps_its_rows_through_writes_flushes_merges_and_rewrites() {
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
    let mut rewrite = tokio::spawn(async { Ok(()) });
    for round in 0..400 {
        if round >= 200 && rewrite.is_finished() {
            let tree = tree.clone();
            rewrite.await.unwrap().unwrap();
            rewrite = tokio::spawn(async move { tree.rewrite(keep_all()).await });
        }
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
    drop(views);
    rewrite.await.unwrap().unwrap();
    (0..100).for_each(|_| compare(&tree.view(), &model, random));
}

#[tokio::test]
async fn a_rewrite_keeps_no_old_file_and_frees_the_space_of_what_was_deleted() {
    let (tree, _disk) = empty_tree();
    let random = || Slice::from(Vec::from_iter((0..1000).map(|_| rand::random::<u8>())));
    let files = || {
        let folders =
            ["tables", "blobs"].map(|it| std::fs::read_dir(tree.0.path.join(it)).unwrap());
        let files = folders.into_iter().flatten().flatten();
        BTreeMap::from_iter(files.map(|it| (it.path(), it.metadata().unwrap().len())))
    };
    tree.write((0..200_u8).map(|key| ([key].into(), Some(random()))), 0).await.unwrap();
    tree.flush().unwrap();
    // The last rewrite finds all rows in the last level.
    for deleted in [0..20_u8, 20..40, 0..0] {
        let (before, freed) = (files(), 900 * deleted.len() as u64);
        tree.write(deleted.map(|key| ([key].into(), None)), 0).await.unwrap();
        tree.rewrite(keep_all()).await.unwrap();
        assert!(files().keys().all(|file| !before.contains_key(file)));
        assert!(files().values().sum::<u64>() + freed <= before.values().sum::<u64>() + 100);
    }
    assert_eq!(
        tree.view().prefix(b"").filter(|row| row.as_ref().unwrap().1.len() == 1000).count(),
        160
    );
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
    // Too large to be merged into, so that runs gather above it.
    let row = |n: u32| (n.to_be_bytes().into(), Some(rand::random::<[u8; 32]>().into()));
    tree.write((0..20_000).map(row), 0).await.unwrap();
    tree.flush().unwrap();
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
        let files_stay = tree.0.compacting[Depth::Shallow as usize].lock();
        manifest::check(&tree.0.path, manifest::Scrutiny::Manifest).unwrap();
        // Whoever held that lock looks again.
        drop(files_stay);
        tree.compact_later();
    }
    std::fs::remove_file(ballast).unwrap();
    write().await.unwrap();
}

#[tokio::test]
async fn a_rewrite_without_room_waits_and_leaves_the_disk_well() {
    let (tree, (_disk, dir)) = tree_on_disk_of(Some(16 << 20));
    let row = |n: u32| (n.to_be_bytes().into(), Some(rand::random::<[u8; 32]>().into()));
    tree.write((0..20_000).map(row), 0).await.unwrap();
    tree.flush().unwrap();
    let ballast = dir.path().join("ballast");
    std::fs::write(&ballast, vec![1; 13 << 20]).unwrap();
    assert_eq!(tree.rewrite(keep_all()).await.unwrap_err().kind(), io::ErrorKind::StorageFull);
    tree.write([row(20_000)], 0).await.unwrap();
    std::fs::remove_file(ballast).unwrap();
    tree.rewrite(keep_all()).await.unwrap();
    assert_eq!(tree.view().prefix(b"").flatten().count(), 20_001);
}

/// The tests of erasure search the files without decompressing them.
#[tokio::test]
async fn compression_leaves_a_piece_of_every_random_text_as_it_is() {
    let ((tree, _disk), random) = (empty_tree(), &mut StdRng::seed_from_u64(1));
    let texts =
        Vec::from_iter((0..2000).map(|_| [(); 48].map(|()| random.random_range(b'a'..=b'z'))));
    let rows = texts.iter().enumerate().map(|(n, text)| {
        let value = [&b"{}".repeat(n % 500)[..], text, text].concat();
        (n.to_be_bytes().into(), Some(value.into()))
    });
    tree.write(rows, 0).await.unwrap();
    tree.rewrite(keep_all()).await.unwrap();
    let folders = ["tables", "blobs"].map(|it| std::fs::read_dir(tree.0.path.join(it)).unwrap());
    let files = folders.into_iter().flatten().flatten();
    let bytes = Vec::from_iter(files.flat_map(|file| std::fs::read(file.path()).unwrap()));
    assert!(bytes.len() < 300 * texts.len(), "nothing is compressed");
    let pieces = std::collections::HashSet::<_>::from_iter(bytes.windows(12));
    assert!(texts.iter().all(|text| text.chunks(12).any(|piece| pieces.contains(piece))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_eraser_has_no_say_over_the_replicas_own_rows() {
    let (tree, _disk) = empty_tree();
    let keys: [&[u8]; 3] = [&[0xFE, 0xFF], &[0xFF], &[0xFF, 0, 7]];
    tree.write(keys.map(|key| (key.into(), Some([1; 7].into()))).into_iter(), 0).await.unwrap();
    tree.rewrite(Arc::new(|_| Arc::new(|_, _| crate::Revision::Drop))).await.unwrap();
    let left = tree.view().scan(Bound::Unbounded, Bound::Unbounded).map(|row| row.unwrap().0);
    assert_eq!(Vec::from_iter(left.map(|key| key.to_vec())), keys[1..]);
}
