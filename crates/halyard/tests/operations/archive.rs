//! Continuous backup to a folder, and restoring from it. `tests/interop/bucket.py` uses a bucket.

mod amending;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use halyard_sim::{Device, Dialect};
use itertools::Itertools;
use serde_json::{Value, json};

use crate::{
    load::Load,
    site::{LOGS, STORES, SYNCS, Site, assert_refused, copy_dir, eventually, halyard, output},
};

pub const ONE: [&str; 1] = ["node-1"];
/// A restored cluster does not watch for the one that it replaces.
pub const AT_ONCE: &str = "archive.takes_over_at_once=return";
pub const UNENCRYPTED: &str = "archive.unencrypted=return";
const PROMISED: Duration = Duration::from_secs(10);

pub async fn archiving(nodes: &[&str]) -> Result<Site> {
    let mut site = with_archive(nodes).await?;
    site.start(nodes)?;
    site.settle().await?;
    Ok(site)
}

pub async fn with_archive(nodes: &[&str]) -> Result<Site> {
    let mut site = Site::planned(nodes).await?;
    fs::create_dir(site.path("archive"))?;
    site.environment.insert("HALYARD__ARCHIVE__FOLDER", site.path("archive"));
    site.environment.insert("FAILPOINTS", AT_ONCE.into());
    Ok(site)
}

/// Waits until the archive holds all that was acknowledged, and returns a time that says so.
pub async fn archived(site: &Site) -> Result<String> {
    let status: Value = serde_json::from_str(&site.admin("status --json").await?)?;
    let time = RefCell::new(String::new());
    let has_all = async || {
        let Ok(said) = site.admin("verify --archive").await else { return Ok(false) };
        let word_after = |words| said.split_once(words)?.1.split(',').next();
        time.replace(word_after("as of ").context("it names no time")?.into());
        Ok(word_after("position ").and_then(|it| it.parse().ok()) >= status["position"].as_u64())
    };
    eventually("the archive has it all", has_all).await?;
    Ok(time.take())
}

async fn destroy(site: &mut Site, nodes: &[&str]) -> Result<()> {
    site.kill(nodes).await?;
    Ok(fs::remove_dir_all(site.path("data"))?)
}

pub async fn restore(site: &mut Site, nodes: &[&str], options: &str) -> Result<()> {
    destroy(site, nodes).await?;
    site.admin(&format!("restore --archive{options}")).await?;
    site.start(nodes)?;
    site.settle().await.map(drop)
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn holds(folder: PathBuf, text: &str) -> bool {
    let mut contents = files(&folder).into_iter().filter_map(|path| fs::read(path).ok());
    contents.any(|bytes| bytes.windows(text.len()).any(|it| it == text.as_bytes()))
}

pub fn files_of(site: &Site, kind: &str) -> Vec<PathBuf> {
    let all = files(&site.path("archive")).into_iter();
    all.filter(|path| path.to_string_lossy().contains(&format!("/{kind}"))).collect()
}

async fn metric(site: &Site, node: &str, name: &str) -> Result<f64> {
    let metrics = site.metrics(node).await?;
    let value = metrics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
    Ok(value.unwrap_or_default())
}

/// One write after another, round and round the partitions. Only the cluster at one position has
/// consecutive numbers in all of its rooms.
struct Ring {
    ann: Device,
    rooms: Vec<String>,
    /// When each number was acknowledged.
    told: RefCell<Vec<Instant>>,
}

impl Ring {
    async fn new(site: &Site) -> Result<Self> {
        let ann = site.homeserver.register("ann").await?;
        let rooms = try_join_all((0..12).map(|_| ann.create_room(json!({})))).await?;
        let ring = Self { ann, rooms, told: RefCell::default() };
        for _ in &ring.rooms {
            ring.write().await?;
        }
        Ok(ring)
    }

    async fn write(&self) -> Result<()> {
        let number = self.told.borrow().len();
        let room = &self.rooms[number % self.rooms.len()];
        self.ann.set_state(room, "count", "", json!({ "n": number })).await?;
        self.told.borrow_mut().push(Instant::now());
        Ok(())
    }

    /// The writer is cut off in the middle of a write.
    async fn during<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let writing = async {
            loop {
                self.write().await?;
            }
        };
        tokio::select! {
            failed = writing => failed,
            done = work => done,
        }
    }

    async fn until_more(&self, count: usize) -> Result<()> {
        let wanted = self.told.borrow().len() + count;
        eventually("more is written", async || Ok(self.told.borrow().len() >= wanted)).await
    }

    /// Returns when the first write that is gone was acknowledged, and goes on from there.
    async fn judge(&self) -> Result<Option<Instant>> {
        let mut counts = Vec::new();
        for room in &self.rooms {
            let content = self.ann.get(&format!("/rooms/{room}/state/count/")).await?;
            counts.push(content["n"].as_u64().context("no count")? as usize);
        }
        counts.sort();
        let kept = counts[0] + self.rooms.len();
        assert_eq!(counts, Vec::from_iter(counts[0]..kept), "it is not one position");
        let mut told = self.told.borrow_mut();
        assert!(kept <= told.len() + 1, "it has what was never written");
        let first_lost = told.get(kept).copied();
        told.resize(kept, Instant::now());
        Ok(first_lost)
    }
}

#[tokio::test]
async fn the_loss_of_every_disk_under_load_costs_seconds_and_leaves_one_position() -> Result<()> {
    let all = [&LOGS[..], &STORES, &SYNCS].concat();
    let mut site = archiving(&all).await?;
    let (ring, mut load) = (Ring::new(&site).await?, Load::new(&site.homeserver).await?);
    let bases = files_of(&site, "listing");
    let failovers = async {
        for group in [0, 1] {
            let status = site.settle().await?;
            let leader = status["groups"][group]["leader"].as_str().context("no leader")?;
            site.kill(&[leader]).await?;
            ring.until_more(60).await?;
            archived(&site).await?;
            site.start(&[leader])?;
        }
        site.settle().await.map(drop)
    };
    ring.during(load.during(failovers)).await?;
    assert_eq!(files_of(&site, "listing"), bases, "a failover cost a base");
    ring.during(async { ring.until_more(100).await.and(destroy(&mut site, &all).await) }).await?;
    let destroyed = Instant::now();

    // Onto a cluster of another shape, one machine at a time.
    site.replan(&["store-4"], &[]).await?;
    let all = [&all[..], &["store-4"]].concat();
    for node in all.iter().filter(|node| !SYNCS.contains(node)) {
        let mut restore = halyard();
        restore.envs(&site.environment).args(["admin", "--config"]).arg(site.config(node));
        output(restore.args(["restore", "--archive"]), "").await?;
    }
    site.start(&all)?;
    site.settle().await?;
    let lost = ring.judge().await?.map(|first| destroyed - first);
    println!("lost: {lost:?}");
    assert!(lost <= Some(PROMISED));
    let said = load.said();
    load.take_reset().await?;
    assert!(load.said().iter().zip(said).all(|(kept, said)| (1..=said).contains(kept)));
    for store in [&STORES[..], &["store-4"]].concat() {
        let resent = metric(&site, store, "halyard_replica_snapshots_installed_total").await?;
        assert_eq!(resent, 0.0, "{store} threw a copy away");
    }

    // The restored cluster is archived in its turn.
    ring.during(ring.until_more(30)).await?;
    load.step().await?;
    archived(&site).await?;
    restore(&mut site, &all, "").await?;
    assert_eq!(ring.judge().await?, None);
    Ok(())
}

#[tokio::test]
async fn a_chosen_moment_is_restored_and_its_history_is_kept_apart_from_the_other() -> Result<()> {
    let mut site = archiving(&ONE).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let mut moments = Vec::new();
    for _ in 0..2 {
        load.step().await?;
        moments.push((archived(&site).await?, load.said()));
    }
    restore(&mut site, &ONE, &format!(" --at {}", moments[0].0)).await?;
    load.take_reset().await?;
    assert_eq!(load.said(), moments[0].1);

    // As many commits as were given up, but other ones.
    let (device, room) = (load.0[0].syncer.device.clone(), load.0[0].room.clone());
    device.say(&room, "77").await?;
    archived(&site).await?;
    restore(&mut site, &ONE, "").await?;
    load.take_reset().await?;
    assert_eq!(load.said(), [&[77], &moments[0].1[1..]].concat());

    restore(&mut site, &ONE, &format!(" --at {}", moments[1].0)).await?;
    load.take_reset().await?;
    assert_eq!(load.said(), moments[1].1);
    assert_refused(site.admin("verify --archive --at 2020-01-01T00:00:00Z").await, "so early");
    assert_refused(site.admin("verify --archive --at 2020-01-01").await, "a time zone");
    Ok(())
}

/// While the archive is away, a partition is split and then its child is.
#[tokio::test]
async fn moments_on_both_sides_of_splits_are_restored_from_the_bases_before_them() -> Result<()> {
    let mut site = archiving(&ONE).await?;
    let (ring, mut load) = (Ring::new(&site).await?, Load::new(&site.homeserver).await?);
    let (before, said) = (archived(&site).await?, load.said());
    let bases = files_of(&site, "listing");
    let split_to = async |site: &Site, count: usize| {
        site.admin(&format!("split --to {count}")).await?;
        site.until("status", &format!("\npartition-{} ", count - 1)).await?;
        ring.until_more(30).await
    };
    ring.during(split_to(&site, 6)).await?;
    ring.write().await?;
    archived(&site).await?;
    fs::rename(site.path("archive"), site.path("away"))?;
    ring.during(split_to(&site, 18)).await?;
    ring.write().await?;
    load.step().await?;
    fs::rename(site.path("away"), site.path("archive"))?;
    archived(&site).await?;
    assert_eq!(files_of(&site, "listing"), bases, "a split cost a base");

    let latest = load.said();
    restore(&mut site, &ONE, "").await?;
    assert_eq!(ring.judge().await?, None);
    load.take_reset().await?;
    assert_eq!(load.said(), latest);
    load.step().await?;

    restore(&mut site, &ONE, &format!(" --at {before}")).await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    ring.judge().await?;
    ring.during(split_to(&site, 6)).await?;
    ring.write().await?;
    archived(&site).await?;
    restore(&mut site, &ONE, "").await?;
    assert_eq!(ring.judge().await?, None);
    Ok(())
}

#[tokio::test]
async fn what_a_forced_recovery_gave_up_does_not_come_back() -> Result<()> {
    let nodes = ["log-1", "store-1", "sync-1"];
    let mut site = archiving(&nodes).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let said = load.said();
    site.stop("store-1").await?;
    copy_dir(&site.data("store-1"), &site.path("old")).await?;
    site.start(&["store-1"])?;
    for _ in 0..3 {
        load.step().await?;
    }
    archived(&site).await?;
    site.kill(&["store-1"]).await?;
    fs::remove_dir_all(site.data("store-1"))?;
    fs::rename(site.path("old"), site.data("store-1"))?;
    site.start(&["store-1"])?;
    site.until("status", "history is lost").await?;
    site.admin("force-recovery --accept-lost-writes").await?;
    site.settle().await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    load.step().await?;
    let said = load.said();
    archived(&site).await?;

    restore(&mut site, &nodes, "").await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    Ok(())
}

#[tokio::test]
async fn a_dead_archive_stops_no_write_is_reported_and_catches_up() -> Result<()> {
    let mut site = archiving(&ONE).await?;
    let (ring, bases) = (Ring::new(&site).await?, files_of(&site, "listing"));
    fs::rename(site.path("archive"), site.path("away"))?;
    ring.during(site.until("status", "s behind (cannot read")).await?;
    let lag = async || Ok(metric(&site, "node-1", "halyard_archive_lag_seconds").await? > 10.0);
    eventually("the metric shows it", lag).await?;
    site.kill(&ONE).await?;
    site.start(&ONE)?;
    ring.during(ring.until_more(30)).await?;
    site.until("status", "Create it, or mount its disk").await?;

    fs::rename(site.path("away"), site.path("archive"))?;
    site.settle().await?;
    archived(&site).await?;
    assert_eq!(files_of(&site, "listing"), bases, "the entries were not kept");
    restore(&mut site, &ONE, "").await?;
    assert_eq!(ring.judge().await?, None);
    Ok(())
}

#[tokio::test]
async fn a_cluster_that_starts_on_empty_disks_leaves_the_archive_alone() -> Result<()> {
    let mut site = archiving(&ONE).await?;
    let mut load = Load::new(&site.homeserver).await?;
    let said = load.said();
    archived(&site).await?;
    destroy(&mut site, &ONE).await?;
    let before = files_of(&site, "").len();
    site.start(&ONE)?;
    site.until("status", "before its disks were emptied").await?;
    assert_eq!(files_of(&site, "").len(), before);
    restore(&mut site, &ONE, "").await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);
    Ok(())
}

#[tokio::test]
async fn a_store_with_a_folder_of_its_own_is_reported() -> Result<()> {
    let mut site = with_archive(&["log-1", "store-1", "sync-1"]).await?;
    site.start(&["log-1", "sync-1"])?;
    fs::create_dir(site.path("own"))?;
    site.environment.insert("HALYARD__ARCHIVE__FOLDER", site.path("own"));
    site.start(&["store-1"])?;
    site.until("status", "is not the archive that the log's leader writes to").await
}

/// Reading a pipe that nobody writes to hangs, as a dead mount does.
#[tokio::test]
async fn others_stand_in_for_a_store_whose_folder_hangs() -> Result<()> {
    let all = [&["log-1", "sync-1"][..], &STORES].concat();
    let mut site = archiving(&all).await?;
    let ring = Ring::new(&site).await?;
    fs::create_dir(site.path("dead"))?;
    nix::unistd::mkfifo(&site.path("dead/halyard-archive"), nix::sys::stat::Mode::S_IRWXU)?;
    site.stop("store-1").await?;
    site.environment.insert("HALYARD__ARCHIVE__FOLDER", site.path("dead"));
    site.start(&["store-1"])?;
    site.environment.insert("HALYARD__ARCHIVE__FOLDER", site.path("archive"));
    site.settle().await?;
    let earlier = files_of(&site, "cuts/").len();
    ring.during(eventually("it goes on", async || {
        Ok(files_of(&site, "cuts/").len() > earlier + 12)
    }))
    .await?;
    let cuts = files_of(&site, "cuts/").into_iter().sorted().skip(earlier);
    let cuts = cuts.filter(|it| it.to_string_lossy().contains("-whole-"));
    let times = cuts.filter_map(|it| it.file_name()?.to_str()?.split('-').nth(1)?.parse().ok());
    let longest = times.map(Duration::from_millis).tuple_windows().map(|(a, b)| b - a).max();
    assert!(longest.is_some_and(|longest| longest <= PROMISED), "{longest:?}");
    archived(&site).await?;
    restore(&mut site, &all, "").await?;
    assert_eq!(ring.judge().await?, None);
    Ok(())
}

#[tokio::test]
async fn a_restore_that_crashes_at_any_step_goes_on_when_it_is_run_again() -> Result<()> {
    let mut site = archiving(&ONE).await?;
    let ring = Ring::new(&site).await?;
    archived(&site).await?;
    site.admin("backup backup").await?;
    site.kill(&ONE).await?;
    // The restored nodes must not add to it.
    site.environment.remove("HALYARD__ARCHIVE__FOLDER");
    for command in ["restore --archive archive", "restore backup"] {
        for steps in 0.. {
            fs::remove_dir_all(site.path("data"))?;
            let crash = format!("restore.step={steps}*off->panic");
            site.environment.insert("FAILPOINTS", crash.into());
            let has_ended = site.admin(command).await.is_ok();
            site.environment.remove("FAILPOINTS");
            if steps == 1 {
                assert_refused(output(&mut site.node_command("node-1"), "").await, "Run it again");
            }
            site.admin(command).await?;
            site.start(&ONE)?;
            assert_eq!(ring.judge().await?, None, "after {steps} steps");
            site.kill(&ONE).await?;
            if has_ended {
                assert!(steps > 6, "{command} has only {steps} steps");
                break;
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_base_goes_on_after_a_restart() -> Result<()> {
    let mut site = with_archive(&ONE).await?;
    let folder = site.environment.remove("HALYARD__ARCHIVE__FOLDER").context("it is set")?;
    site.start(&ONE)?;
    let ring = Ring::new(&site).await?;
    site.kill(&ONE).await?;
    site.environment.insert("HALYARD__ARCHIVE__FOLDER", folder);
    site.environment.insert("FAILPOINTS", "archive.end_of_base=return".into());
    site.start(&ONE)?;
    site.until("status", "its full copy: a test refuses it").await?;
    let inodes = |site: &Site| -> BTreeMap<_, _> {
        let parts = files_of(site, "bases/").into_iter().filter(|it| it.extension().is_some());
        parts.filter_map(|part| Some((part.clone(), part.metadata().ok()?.ino()))).collect()
    };
    assert_refused(site.admin("verify --archive").await, "no complete restore point yet");
    site.kill(&ONE).await?;
    let begun = inodes(&site);
    site.environment.remove("FAILPOINTS");
    site.start(&ONE)?;
    site.settle().await?;
    archived(&site).await?;

    let ended = inodes(&site);
    assert!(!begun.is_empty() && begun.iter().all(|(part, inode)| ended[part] == *inode));
    let bases = ended.keys().map(|part| part.parent()).collect::<BTreeSet<_>>();
    assert_eq!(bases.len(), 4, "one for each partition");
    restore(&mut site, &ONE, "").await?;
    assert_eq!(ring.judge().await?, None);
    Ok(())
}

#[tokio::test]
async fn an_object_that_is_damaged_or_missing_is_named() -> Result<()> {
    let mut site = archiving(&ONE).await?;
    Load::new(&site.homeserver).await?;
    archived(&site).await?;
    destroy(&mut site, &ONE).await?;
    let oldest = |kind| files_of(&site, kind).into_iter().min().context("there is none");
    for path in [oldest("slices/")?, oldest("listing")?, oldest("cuts/")?] {
        let (whole, name) = (fs::read(&path)?, path.file_name().unwrap().to_string_lossy());
        let flipped = Vec::from_iter(whole.iter().map(|byte| byte ^ 1));
        fs::write(&path, flipped)?;
        assert_refused(site.admin("verify --archive").await, &format!("{name} in"));
        fs::remove_file(&path)?;
        assert_refused(site.admin("restore --archive").await, &format!("{name} is not in"));
        fs::write(&path, whole)?;
        fs::remove_dir_all(site.path("data"))?;
    }
    site.admin("restore --archive").await.map(drop)
}

/// Its bases are as from before an upgrade.
#[tokio::test]
async fn the_archive_is_encrypted_and_opens_after_a_change_of_secret() -> Result<()> {
    let mut site = with_archive(&ONE).await?;
    site.environment.insert("FAILPOINTS", UNENCRYPTED.into());
    site.start(&ONE)?;
    let ann = site.homeserver.register("ann").await?;
    let (room, text) = (ann.create_room(json!({})).await?, "Zq8xLw3Vb7Ky2Hd9Rt4Mn6Pj");
    archived(&site).await?;
    site.kill(&ONE).await?;
    site.environment.insert("FAILPOINTS", AT_ONCE.into());
    site.start(&ONE)?;
    ann.say(&room, text).await?;
    site.admin("secret add").await?;
    site.settle().await?;
    site.admin("secret drop-old").await?;
    site.settle().await?;
    archived(&site).await?;
    assert!(!holds(site.path("archive"), text));
    destroy(&mut site, &ONE).await?;
    assert_refused(site.admin("restore --archive").await, "is not encrypted");
    site.admin("restore --archive --trust-unencrypted").await?;
    site.start(&ONE)?;
    site.settle().await?;
    assert!(ann.get(&format!("/rooms/{room}/messages?dir=b")).await?.to_string().contains(text));

    let (other, archive) = (Site::planned(&ONE).await?, site.path("archive"));
    let verify = async |config: PathBuf| {
        let mut command = halyard();
        command.args(["admin", "verify", "--archive"]).arg(&archive).arg("--config").arg(config);
        output(&mut command, "").await
    };
    assert_refused(verify(other.config(ONE[0])).await, "another cluster.key");
    assert!(verify(site.path("absent")).await?.contains("is intact"));
    site.kill(&ONE).await?;
    files_of(&site, "slices/").iter().try_for_each(fs::remove_file)?;
    assert_refused(verify(site.path("absent")).await, "is not in");
    Ok(())
}

/// The node runs for a moment on each day.
#[tokio::test]
async fn redacted_text_leaves_the_archive_within_eight_days_more_than_it_keeps() -> Result<()> {
    const KEEP_DAYS: u32 = 1;
    let mut site = with_archive(&ONE).await?;
    site.environment.insert("HALYARD__ARCHIVE__KEEP_DAYS", KEEP_DAYS.to_string().into());
    // So that its files show what they hold.
    let points = format!("{AT_ONCE};{UNENCRYPTED}");
    site.environment.insert("FAILPOINTS", points.clone().into());
    site.start(&ONE)?;
    let ann = site.homeserver.register("ann").await?;
    let room = ann.create_room(json!({})).await?;
    let [kept, redacted] = ["Zq8xLw3Vb7Ky2Hd9Rt4Mn6Pj", "Fg5sUc1Ne0Ao7Ii3Xe9Tb2Qv"];
    ann.say(&room, kept).await?;
    let event = ann.say(&room, redacted).await?;
    ann.put(&format!("/rooms/{room}/redact/{event}/1"), json!({})).await?;
    let first_moment = archived(&site).await?;
    assert!(holds(site.path("archive"), redacted));

    let mut bases = files_of(&site, "listing");
    for day in [3, 6, 7, 8 + KEEP_DAYS] {
        site.kill(&ONE).await?;
        let points = format!("{points};erasure.days_ahead=return({day})");
        site.environment.insert("FAILPOINTS", points.into());
        site.start(&ONE)?;
        let new = || files_of(&site, "listing").iter().filter(|it| !bases.contains(it)).count();
        eventually("there are new bases", async || Ok(new() >= 4)).await?;
        bases = files_of(&site, "listing");
        site.settle().await?;
        if day == 6 {
            eventually("the node has erased it", async || Ok(!holds(site.path("data"), redacted)))
                .await?;
        }
        let cuts = || files_of(&site, "cuts/").into_iter().max().unwrap_or_default();
        eventually("they count", async || Ok(cuts().to_string_lossy().contains("whole"))).await?;
    }
    eventually("it has expired", async || Ok(!holds(site.path("archive"), redacted))).await?;
    assert_refused(site.admin(&format!("verify --archive --at {first_moment}")).await, "so early");
    restore(&mut site, &ONE, " --trust-unencrypted").await?;
    assert!(ann.get(&format!("/rooms/{room}/messages?dir=b")).await?.to_string().contains(kept));
    Ok(())
}

#[tokio::test]
async fn a_rehearsal_beside_the_real_cluster_leaves_the_archive_alone() -> Result<()> {
    let mut site = archiving(&ONE).await?;
    let mut load = Load::new(&site.homeserver).await?;
    archived(&site).await?;
    let mut rehearsal = Site::planned(&ONE).await?;
    for key in ["config/cluster.key", "config/signing.key"] {
        fs::copy(site.path(key), rehearsal.path(key))?;
    }
    rehearsal.environment.insert("HALYARD__ARCHIVE__FOLDER", site.path("archive"));
    rehearsal.admin("restore --archive").await?;
    rehearsal.start(&ONE)?;
    // The real one is idle meanwhile.
    rehearsal.until("status", "is a rehearsal").await?;
    load.step().await?;
    archived(&site).await?;

    // Nor does it step in when the real one is lost, even after a restart.
    let said = load.said();
    site.kill(&ONE).await?;
    let before = files_of(&site, "").len();
    rehearsal.kill(&ONE).await?;
    rehearsal.start(&ONE)?;
    rehearsal.until("status", "is a rehearsal").await?;
    rehearsal.homeserver.login("counter0").await?.say(&load.0[0].room, "77").await?;
    assert_eq!(files_of(&site, "").len(), before);
    fs::remove_dir_all(site.path("data"))?;
    site.admin("restore --archive").await?;
    site.start(&ONE)?;
    site.settle().await?;
    load.take_reset().await?;
    assert_eq!(load.said(), said);

    // The status names the way to hand the archive over.
    site.kill(&ONE).await?;
    assert_refused(rehearsal.admin("take-over").await, "add --exactly");
    rehearsal.admin("take-over --exactly").await?;
    rehearsal.settle().await?;
    archived(&rehearsal).await?;
    rehearsal.environment.clone_from(&site.environment);
    restore(&mut rehearsal, &ONE, "").await?;
    let device = rehearsal.homeserver.login("counter0").await?;
    let response = device.syncer(Dialect::StateAfter, false).sync().await?;
    assert_eq!(load.0[0].numbers(&response).last(), Some(&77));
    Ok(())
}
