//! Does to the cluster what an episode says, and undoes it.

use std::{fs, path::Path, time::Duration};

use anyhow::Result;
use itertools::{Itertools, iproduct};
use nix::sys::signal::Signal;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use super::{Rig, disks, node::Node};
use crate::schedule::{Episode, Fault, Kind, Role};

const QUOTA: &str = "HALYARD__NODE__DISK_QUOTA_MIB";
/// How long writes go on between two steps of one fault.
const MEANWHILE: Duration = Duration::from_millis(1500);
const FLICKERS: usize = 30;
/// Long enough to lose the lead.
const FLAP: Duration = Duration::from_millis(800);
const FLAPS_FOR: Duration = Duration::from_secs(10);
/// Less than a day, after which the remote server's keys would rightly look expired.
const LONGEST_JUMP_S: i64 = 12 * 3600;

/// Makes the node's wall clock follow a file. Monotonic clocks don't jump on real machines.
pub fn fake_clock(node: &mut Node, library: &Path) -> Result<()> {
    fs::write(node.path("clock"), "+0")?;
    node.environment.extend([
        ("LD_PRELOAD", library.into()),
        ("FAKETIME_TIMESTAMP_FILE", node.path("clock").into()),
        ("FAKETIME_CACHE_DURATION", "1".into()),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
    ]);
    Ok(())
}

impl Rig {
    /// The nodes of the fault's role, beginning with the one that it is aimed at.
    pub(super) fn targets(&self, role: Role, rank: usize) -> Vec<usize> {
        let mut peers = self.nodes.iter().positions(|node| node.role == role).collect_vec();
        let leader = match role {
            Role::Log => {
                peers.iter().position_max_by_key(|&n| self.nodes[n].last_term_as_log_leader())
            }
            _ => None,
        };
        let first = (leader.unwrap_or(0) + rank) % peers.len();
        peers.rotate_left(first);
        peers
    }

    /// If the episode rolls a disk back, pauses its node for a copy. That is a fault too, so it
    /// returns what was done.
    pub async fn prepare(&self, episode: &Episode) -> Result<Option<String>> {
        let rolls_back =
            |fault: &&Fault| matches!(fault.kind, Kind::OldDisk | Kind::RollBackQuorum);
        let Some(fault) = episode.faults.iter().find(rolls_back) else { return Ok(None) };
        let node = &self.nodes[self.targets(fault.role, fault.rank)[0]];
        node.copy_disk().await?;
        Ok(Some(format!("Copy {}", node.name)))
    }

    /// Returns what was done, in words.
    pub async fn inflict(&mut self, episode: &Episode) -> Result<String> {
        let mut done = Vec::new();
        for fault in &episode.faults {
            let mut targets = self.targets(fault.role, fault.rank);
            // The log's lead may have moved since the copy was made.
            let copied = targets.iter().position(|&node| self.nodes[node].path("old").exists());
            targets.rotate_left(copied.unwrap_or(0));
            let leads = targets[0] == self.targets(Role::Log, 0)[0];
            let detail = self.apply(fault, &targets).await?;
            let (name, leads) =
                (&self.nodes[targets[0]].name, if leads { " (leader)" } else { "" });
            done.push(format!("{:?} {name}{leads}{detail}", fault.kind));
        }
        Ok(format!("{} for {:.1?}", done.join(" and "), episode.lasts))
    }

    async fn apply(&mut self, fault: &Fault, targets: &[usize]) -> Result<String> {
        let (target, everyone) = (targets[0], 0..self.nodes.len());
        let both_ways = |other| [(target, other), (other, target)];
        let next = targets[1 % targets.len()];
        match fault.kind {
            Kind::Kill => self.nodes[target].kill().await?,
            Kind::Pause => self.nodes[target].signal(Signal::SIGSTOP),
            Kind::Isolate => self.cut(everyone.flat_map(both_ways)),
            Kind::Deafen => self.cut(everyone.map(|other| (other, target))),
            Kind::Mute => self.cut(everyone.map(|other| (target, other))),
            Kind::Sever => {
                self.cut([next, self.targets(Role::Log, 0)[0]].into_iter().flat_map(both_ways));
            }
            Kind::CutFrom(role) => {
                self.cut(self.targets(role, 0).into_iter().flat_map(both_ways));
            }
            Kind::Lag(ms) => self.slow(everyone.flat_map(both_ways), Duration::from_millis(ms)),
            Kind::LagAll(ms) => {
                self.slow(iproduct!(everyone.clone(), everyone), Duration::from_millis(ms));
            }
            Kind::Flap(up_ms) => {
                let began = Instant::now();
                while began.elapsed() < FLAPS_FOR {
                    self.cut(everyone.clone().flat_map(both_ways));
                    sleep(FLAP).await;
                    self.links.heal();
                    sleep(Duration::from_millis(up_ms)).await;
                }
            }
            Kind::Zone(loss) => return self.lose_zone(fault.rank, loss).await,
            Kind::Takeover(state) => return self.force_takeover(state, target, next).await,
            Kind::Flicker => self.flicker(fault.detail).await,
            Kind::OldDisk => self.nodes[target].roll_back().await?,
            Kind::EmptyDisk => self.nodes[target].wipe().await?,
            Kind::CorruptDisk => {
                let node = &mut self.nodes[target];
                node.kill().await?;
                node.may_exit = true;
                let (data, seed) = (node.path("data"), fault.detail);
                return Ok(format!(
                    ", {}",
                    spawn_blocking(move || disks::corrupt(&data, seed)).await??
                ));
            }
            Kind::FullDisk => fill_disk(&mut self.nodes[target]).await?,
            Kind::AllDisksFull => {
                for &node in targets {
                    fill_disk(&mut self.nodes[node]).await?;
                }
            }
            Kind::NoSpace(count) => {
                for &node in targets.iter().take(count) {
                    self.nodes[node].may_exit = true;
                    let disk = self.nodes[node].path("disk");
                    spawn_blocking(move || disks::fill(&disk)).await??;
                }
            }
            Kind::CrashAll => {
                self.nodes.iter().for_each(|node| node.signal(Signal::SIGSTOP));
                for node in &mut self.nodes {
                    node.kill().await?;
                }
            }
            Kind::RollBackQuorum => {
                self.cut(everyone.flat_map(|other| [(next, other), (other, next)]));
                sleep(MEANWHILE).await;
                self.nodes[targets[2]].kill().await?;
                self.nodes[target].roll_back().await?;
                self.nodes[target].start()?;
                self.links.heal();
                sleep(MEANWHILE).await;
            }
            Kind::ClockJump => return self.scatter_clocks(target, fault.detail),
        }
        Ok(String::new())
    }

    pub(super) fn cut(&self, directions: impl IntoIterator<Item = (usize, usize)>) {
        self.slow(directions, Duration::MAX);
    }

    /// Links know nodes by their address, since members come and go.
    fn slow(&self, directions: impl IntoIterator<Item = (usize, usize)>, lag: Duration) {
        let host = |node: usize| usize::from(self.nodes[node].machine.0.octets()[3]) - 1;
        self.links.slow(directions.into_iter().map(|(from, to)| (host(from), host(to))), lag);
    }

    async fn flicker(&self, seed: u64) {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        for _ in 0..FLICKERS {
            let directions = iproduct!(0..self.nodes.len(), 0..self.nodes.len());
            self.cut(directions.filter(|_| rng.random_bool(0.1)));
            sleep(Duration::from_millis(rng.random_range(100..1200))).await;
            self.links.heal();
            sleep(Duration::from_millis(200)).await;
        }
    }

    /// Sends the target's clock one way and every second node's the other. They stay there.
    fn scatter_clocks(&self, target: usize, detail: u64) -> Result<String> {
        let jump = detail.cast_signed() % LONGEST_JUMP_S;
        for (index, node) in self.nodes.iter().enumerate() {
            let offset = if index == target { jump } else { -jump * (index as i64 % 2) };
            fs::write(node.path("next-clock"), format!("{offset:+}"))?;
            fs::rename(node.path("next-clock"), node.path("clock"))?;
        }
        Ok(format!(" by {jump} s"))
    }

    pub async fn repair(&mut self) -> Result<()> {
        self.links.heal();
        self.small_disks.iter().for_each(disks::SmallDisk::free);
        for node in self.nodes.iter_mut().filter(|node| !node.is_lost) {
            node.signal(Signal::SIGCONT);
            if node.environment.remove(QUOTA).is_some() {
                node.kill().await?;
            }
            node.start()?;
        }
        Ok(())
    }
}

async fn fill_disk(node: &mut Node) -> Result<()> {
    node.kill().await?;
    node.environment.insert(QUOTA, "1".into());
    node.start()
}
