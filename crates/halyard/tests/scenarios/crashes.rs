//! A store dies or stalls at each step between accepting a write and answering a poll.
//!
//! Failpoints are set from inside a process, so here each store is this test program again, run
//! with [`STORE_CONFIG`] set. A file arms a failpoint. The first store to reach it crashes, or
//! every store stalls there until the file is gone.

mod held_back;

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::select_all;
use halyard::config::Config;
use halyard_model::PartitionId;
use halyard_sim::{Method, Node};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::json;
use tokio::{
    process::{Child, Command},
    time::{sleep, timeout},
};

use crate::{
    story::{Story, ids},
    watchers::{LONG_POLL, Watchers, each},
};

const STORE_CONFIG: &str = "CRASHING_STORE_CONFIG";
const MIDWAY: &str = "partition.midway_through_staging";
const NOT_ORDERED: &str = "partition.replicated_not_ordered";
const NOT_RECORDED: &str = "partition.ordered_not_recorded";
const NOT_FETCHED: &str = "partition.before_fetch";
const PARTITIONS: u16 = 16;
const GLANCE: Duration = Duration::from_millis(10);

#[tokio::test(flavor = "multi_thread")]
async fn a_write_arrives_once_and_whole_wherever_its_store_crashes() -> Result<()> {
    if let Some(config) = env::var_os(STORE_CONFIG) {
        return be_a_store(config.as_ref()).await;
    }
    let s = Story::on_cluster().await?;
    let mut stores = Stores::take_over(&s).await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;

    for step in [NOT_ORDERED, NOT_RECORDED, NOT_FETCHED] {
        fs::write(trap(&stores.folder, "crash", step), "")?;
        // A smaller body comes with the feed, and is never fetched.
        let body = format!("{step}{}", " ".repeat(if step == NOT_FETCHED { 40_000 } else { 0 }));
        let woken = alice.woken_by(s.olive.say(&s.room, &body)).await?;
        each(woken, |seen| seen.timeline(&s.room).len() == 1 && seen.mentions(step));
        stores.revive(&s).await.context(step)?;
        each(alice.sync().await?, |seen| seen.timeline(&s.room).is_empty());
    }

    const JOINERS: usize = 20_000;
    let last = s.join_many(JOINERS, &s.base).await?;
    let before = alice.0[0].view.rooms[&s.room].state.len();
    fs::write(trap(&stores.folder, "crash", MIDWAY), "")?;
    let branch = [last];
    let watch = async {
        while alice.0[0].view.rooms[&s.room].state.len() == before {
            alice.poll(LONG_POLL).await?;
        }
        anyhow::Ok(())
    };
    futures::try_join!(s.far.deliver(&s.room, &branch), watch)?;
    assert_eq!(alice.0[0].view.rooms[&s.room].state.len(), before + JOINERS);
    stores.revive(&s).await.context(MIDWAY)?;
    alice.sync().await?;
    alice.check_state(&s.room).await
}

/// One partition's commit is held back while another's takes a position.
/// <https://github.com/matrix-org/synapse/pull/16473>
#[tokio::test(flavor = "multi_thread")]
async fn a_token_issued_while_a_commit_is_in_flight_does_not_skip_it() -> Result<()> {
    let s = Story::on_cluster().await?;
    let partition = |room: &str| PartitionId::of(room, PARTITIONS);
    let mut other = s.room.clone();
    while partition(&other) == partition(&s.room) {
        other = s.alice.create_room(json!({})).await?;
    }
    let stores = Stores::take_over(&s).await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;

    let [stall, stalled] = stall_files(&stores.folder, partition(&s.room));
    fs::write(&stall, "")?;
    let overtake = async {
        while !stalled.exists() {
            sleep(GLANCE).await;
        }
        let quick = s.alice.say(&other, "quick").await?;
        each(alice.sync().await?, |seen| {
            ids(seen.timeline(&other)) == [&quick] && !seen.mentions("held back")
        });
        anyhow::Ok(fs::remove_file(&stall)?)
    };
    let (held, ()) = futures::try_join!(s.olive.say(&s.room, "held back"), overtake)?;

    each(alice.sync().await?, |seen| ids(seen.timeline(&s.room)) == [&held]);
    Ok(())
}

/// A client whose first attempt got no answer takes `M_USER_IN_USE` as its cue to log in. Until
/// the account has a position, another replica could say that its password is wrong.
#[tokio::test(flavor = "multi_thread")]
async fn a_name_is_refused_as_taken_only_once_its_account_has_a_position() -> Result<()> {
    const A_WHILE: Duration = Duration::from_secs(1);
    let s = Story::on_cluster().await?;
    let stores = Stores::take_over(&s).await?;
    let body = json!({ "username": "nina", "auth": { "type": "m.login.dummy" } });
    let server = &s.server.homeserver;
    let register = || server.request(Method::POST, "/_matrix/client/v3/register", Some(&body));

    let nina = s.alice.user_id.replace("alice", "nina");
    let [stall, stalled] = stall_files(&stores.folder, PartitionId::of(&nina, PARTITIONS));
    fs::write(&stall, "")?;
    let retry = async {
        while !stalled.exists() {
            sleep(GLANCE).await;
        }
        sleep(A_WHILE).await;
        let answer = timeout(A_WHILE, register()).await;
        assert!(answer.is_err(), "{answer:?}");
        anyhow::Ok(fs::remove_file(&stall)?)
    };
    futures::try_join!(register(), retry)?;
    assert_eq!(register().await?.body["errcode"], "M_USER_IN_USE");
    Ok(())
}

fn trap(folder: &Path, kind: &str, step: &str) -> PathBuf {
    folder.join(format!("{kind}-{step}"))
}

/// The file that holds a partition's commits back from the log, and the one that says it has.
///
/// It names the partition and holds on every store, because any new leader reaches the same step,
/// and leaders move for a while after the stores restart.
fn stall_files(folder: &Path, partition: PartitionId) -> [PathBuf; 2] {
    ["stall", "stalled"].map(|kind| trap(folder, kind, &partition.0.to_string()))
}

async fn be_a_store(config: &Path) -> Result<()> {
    let folder = config.ancestors().nth(2).context("the cluster's folder")?;
    for step in [MIDWAY, NOT_ORDERED, NOT_RECORDED, NOT_FETCHED] {
        let crash = trap(folder, "crash", step);
        let spring = move || {
            if fs::remove_file(&crash).is_ok() {
                kill(Pid::this(), Signal::SIGKILL).expect("a process may kill itself");
            }
        };
        fail::cfg_callback(step, spring).map_err(anyhow::Error::msg)?;
    }
    for partition in 0..PARTITIONS {
        let [stall, stalled] = stall_files(folder, PartitionId(partition));
        let hold = move || {
            if stall.exists() {
                fs::write(&stalled, "").expect("the cluster's folder is there");
                tokio::task::block_in_place(|| {
                    while stall.exists() {
                        std::thread::sleep(GLANCE);
                    }
                });
            }
        };
        let step = format!("partition.{partition}.replicated_not_ordered");
        fail::cfg_callback(step, hold).map_err(anyhow::Error::msg)?;
    }
    halyard::node::run(Config::load(config)?).await
}

struct Stores {
    folder: PathBuf,
    nodes: Vec<Node>,
    processes: Vec<Child>,
}

impl Stores {
    /// Replaces the cluster's stores with ones that have failpoints.
    async fn take_over(s: &Story) -> Result<Self> {
        let mut nodes = s.server.nodes()?;
        nodes.retain(|node| node.roles == ["store"]);
        for node in &nodes {
            let pid = Pid::from_raw(node.pid.cast_signed());
            kill(pid, Signal::SIGKILL)?;
            while kill(pid, None).is_ok() {
                sleep(GLANCE).await;
            }
        }
        let processes = nodes.iter().map(Self::spawn).collect::<Result<_>>()?;
        s.server.settle().await?;
        Ok(Self { folder: s.server.data_dir(), nodes, processes })
    }

    fn spawn(node: &Node) -> Result<Child> {
        Ok(Command::new(env::current_exe()?)
            .arg("a_write_arrives_once_and_whole_wherever_its_store_crashes")
            .env(STORE_CONFIG, node.command.last().context("the node's configuration")?)
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn()?)
    }

    /// Fails unless a store has died.
    async fn revive(&mut self, s: &Story) -> Result<()> {
        let exits = select_all(self.processes.iter_mut().map(|store| Box::pin(store.wait())));
        let dead = timeout(LONG_POLL, exits).await.context("no store reached the failpoint")?.1;
        self.processes[dead] = Self::spawn(&self.nodes[dead])?;
        s.server.settle().await
    }
}
