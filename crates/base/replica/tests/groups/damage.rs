//! Every kind of file in a data folder, damaged in every way.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use halyard_replica::{Disk, DiskConfig, Host, Member, Members, OpenError};
use halyard_wire::Network;
use itertools::Itertools;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    cluster::{Cluster, GROUP, eventually, files, name},
    register::{Register, numbers},
};

/// A group of one calls nobody.
const NOWHERE: &str = "127.0.0.1:0";

/// The only copy of a group, stopped, with rows and entries in both kinds of file.
struct Folder {
    cluster: Cluster,
    rows: Vec<u64>,
}

impl Folder {
    fn new() -> Self {
        Self::written_until(|dir| {
            let has = |tree: &str, kind: &str| {
                let is_one = |file: &PathBuf| file.parent().is_some_and(|it| it.ends_with(kind));
                files(&dir.join(tree)).iter().any(is_one)
            };
            let trees = ["db/rows", "db/keyspaces/1"].into_iter();
            trees.cartesian_product(["tables", "blobs"]).all(|(tree, kind)| has(tree, kind))
        })
    }

    fn written_until(is_enough: impl Fn(&Path) -> bool) -> Self {
        let mut cluster = Cluster::started(1, 0);
        cluster.kill(0);
        eventually("enough is on the disk", || {
            cluster.start(0);
            cluster.write_through(&[0], 100, 50_000);
            cluster.kill(0);
            is_enough(&cluster.dir(0)).then_some(())
        });
        let rows = read(cluster.disk_config(0)).unwrap().unwrap();
        cluster.copy_stopped_disk(0);
        Self { cluster, rows }
    }

    fn path(&self, file: &str) -> PathBuf {
        self.cluster.dir(0).join(file)
    }

    fn open(&self) -> Result<Disk, OpenError> {
        Disk::open(self.cluster.disk_config(0))
    }

    /// The first file of each kind, where names that differ only in their numbers are alike.
    fn kinds(&self) -> Vec<PathBuf> {
        let kind = |file: &PathBuf| {
            let name = file.file_name().unwrap().to_string_lossy().replace(char::is_numeric, "");
            (file.parent().unwrap().to_owned(), name)
        };
        let all = files(&self.cluster.dir(0)).into_iter().sorted().rev();
        BTreeMap::from_iter(all.map(|file| (kind(&file), file))).into_values().collect()
    }

    /// Within two starts the rows are right, or the folder is refused as damaged.
    fn assert_right_or_refused(&self, case: &str) {
        for _ in 0..2 {
            match read(self.cluster.disk_config(0)) {
                Ok(Ok(rows)) => return assert!(rows == self.rows, "{case} changed the rows"),
                Ok(Err(_)) => {}
                Err(OpenError::Damaged { .. }) => return,
                Err(error) => panic!("{case} is not taken for damage: {error}"),
            }
        }
        panic!("{case} fails every run");
    }
}

/// One run, which reads every row.
fn read(config: DiskConfig) -> Result<io::Result<Vec<u64>>, OpenError> {
    let disk = Disk::open(config)?;
    Ok(tokio::runtime::Runtime::new()?.block_on(async {
        let host = Host::new(disk, Network::new(&[2; 32], NOWHERE.to_owned()));
        let alone = Member { name: name(0), address: NOWHERE.into() };
        let members = Members { wanted: vec![alone], ..Members::default() };
        let rows = async {
            let group = host.open(GROUP, Register, members).await?;
            group.leadership().wait_for(Option::is_some).await.map_err(io::Error::other)?;
            group.read_barrier().await.map_err(io::Error::other)?;
            numbers(&group.view())
        };
        tokio::select! {
            Ok(rows) = rows => Ok(rows),
            cause = host.disk().failed() => Err(io::Error::other(cause)),
            () = tokio::time::sleep(Duration::from_secs(90)) => panic!("no rows, and no failure"),
        }
    }))
}

fn edit(file: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file).unwrap();
    edit(&mut bytes);
    fs::write(file, bytes).unwrap();
}

fn flip(file: &Path, at: usize, bit: u8) {
    edit(file, |bytes| bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= bit));
}

#[test]
fn no_file_that_is_flipped_cut_emptied_or_deleted_changes_rows_or_fails_every_start() {
    let (folder, mut rng) = (Folder::new(), StdRng::seed_from_u64(1));
    for file in folder.kinds() {
        let length = fs::metadata(&file).unwrap().len() as usize;
        let (bit, at) = (1 << rng.random_range(0..8), rng.random_range(0..length.max(1)));
        let damages: [(&str, &dyn Fn()); 6] = [
            ("flipping a bit in", &|| flip(&file, at, bit)),
            ("flipping a bit in the trailer of", &|| flip(&file, length.saturating_sub(9), bit)),
            ("cutting", &|| edit(&file, |bytes| bytes.truncate(at))),
            ("emptying", &|| edit(&file, Vec::clear)),
            ("deleting", &|| fs::remove_file(&file).unwrap()),
            ("deleting the folder of", &|| match file.parent().unwrap() {
                whole if whole == folder.cluster.dir(0) => {}
                part => fs::remove_dir_all(part).unwrap(),
            }),
        ];
        for (name, damage) in damages {
            damage();
            folder.assert_right_or_refused(&format!("{name} {}", file.display()));
            folder.cluster.roll_back(0);
        }
    }
}

#[test]
fn any_flipped_byte_in_a_list_of_tables_is_refused_before_a_table_is_deleted() {
    let folder = Folder::new();
    let tables = || files(&folder.path("db/rows")).into_iter().sorted().collect_vec();
    let before = tables();
    let current = before.iter().find(|file| file.ends_with("current")).unwrap();
    let number = u64::from_le_bytes(*fs::read(current).unwrap().first_chunk().unwrap());
    let list = &current.with_file_name(format!("v{number}"));
    for at in (0..fs::metadata(list).unwrap().len() as usize).step_by(11) {
        flip(list, at, 1);
        assert!(matches!(folder.open(), Err(OpenError::Damaged { .. })), "byte {at}");
        assert_eq!(tables(), before);
        flip(list, at, 1);
    }
    folder.open().unwrap();
}

/// Only a merge of files reads those bytes, and it does not say why it failed.
#[test]
fn after_a_failure_or_a_panic_damage_is_found_even_where_no_row_is() {
    let folder = Folder::new();
    let blobs = || files(&folder.path("db/keyspaces/1/blobs"));
    let damage = || blobs().iter().for_each(|file| flip(file, 0, 1));

    fs::write(folder.path("suspect"), "").unwrap();
    drop(folder.open().unwrap());
    damage();
    fs::write(folder.path("suspect"), "").unwrap();
    assert!(matches!(folder.open(), Err(OpenError::Damaged { .. })));

    folder.cluster.roll_back(0);
    let disk = folder.open().unwrap();
    thread::spawn(|| panic!("as a merge may")).join().unwrap_err();
    drop(disk);
    damage();
    assert!(matches!(folder.open(), Err(OpenError::Damaged { .. })));
}

#[test]
fn a_journal_that_is_gone_before_its_writes_are_in_tables_is_missed() {
    let mut cluster = Cluster::started(1, 0);
    cluster.kill(0);
    // Two journals, as when a flush has begun a new one and has not finished.
    let (older, newer) = (cluster.dir(0).join("db/0.jnl"), cluster.dir(0).join("db/1.jnl"));
    let whole = fs::read(&older).unwrap();
    let ends = (4..=whole.len()).filter(|end| whole[..*end].ends_with(b"FJL\x03")).collect_vec();
    let (first, second) = whole[..ends[ends.len() - 1]].split_at(ends[ends.len() / 2]);
    fs::write(&older, first).unwrap();
    fs::write(newer, second).unwrap();
    cluster.copy_stopped_disk(0);
    cluster.start(0);
    cluster.settle();
    cluster.kill(0);

    cluster.roll_back(0);
    fs::remove_file(older).unwrap();
    assert!(matches!(cluster.open_error(cluster.disk_config(0)), OpenError::Damaged { .. }));
}

#[test]
fn a_journal_that_is_gone_because_its_writes_are_in_tables_is_not() {
    let folder = Folder::written_until(|dir| !dir.join("db/0.jnl").exists());
    folder.open().unwrap();
}

#[test]
fn a_leader_whose_disk_hangs_gives_way() {
    for call in ["sync", "measure"] {
        hang_in(call);
    }
}

fn hang_in(call: &str) {
    let mut cluster = Cluster::started(3, 0);
    let hang =
        fail::FailGuard::new(format!("{call} {}", cluster.dir(0).display()), "pause").unwrap();
    cluster.write(1);
    cluster.write_through(&[1, 2], 10, 100);
    drop(hang);
    cluster.settle();
}

#[test]
fn so_does_one_whose_disk_hangs_only_when_rows_are_flushed() {
    let mut cluster = Cluster::started(3, 0);
    let hang =
        fail::FailGuard::new(format!("flush {}", cluster.dir(0).display()), "pause").unwrap();
    let leader = cluster.node(0).group.clone();
    let value = bytes::Bytes::from(vec![0; 1 << 20]);
    eventually("another node leads", || {
        // Until its memory for rows is full.
        if let Some(leadership) = *leader.leadership().borrow()
            && let status = leader.status()
            && status.last_index < status.applied_index + 4
        {
            drop(leader.propose(leadership, (u64::MAX, value.clone())));
        }
        (cluster.leads(1) || cluster.leads(2)).then_some(())
    });
    cluster.write_through(&[1, 2], 10, 100);
    drop(hang);
    cluster.settle();
}

#[test]
fn a_former_leader_whose_disk_hangs_keeps_no_follower_from_restarting() {
    let mut cluster = Cluster::started(3, 0);
    let hang = fail::FailGuard::new(format!("sync {}", cluster.dir(0).display()), "pause").unwrap();
    cluster.write(1);
    cluster.write_through(&[1, 2], 10, 100);
    cluster.restart(2);
    cluster.write_through(&[1, 2], 10, 100);
    drop(hang);
    cluster.settle();
}
