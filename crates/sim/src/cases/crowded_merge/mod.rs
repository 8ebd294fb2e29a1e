//! A netsplit heals in an encrypted room whose thousands of members poll two workers, in every
//! dialect. Its joins come as one commit or as ordinary transactions, and a worker may die midway.

mod judge;
mod reader;

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use itertools::Itertools;
use serde_json::json;
use tokio::{
    process::Child,
    sync::watch,
    task::{JoinSet, spawn_blocking},
    time::sleep,
};

use self::{
    judge::{Backlog, Commit},
    reader::Reader,
};
use super::{
    Args, Figures,
    nodes::{self, GLANCE},
    stage::{Stage, all, encrypted_room},
};
use crate::{Device, Draft, Topology, clock, remote::TRANSACTION_SIZE};

const READERS: usize = 3000;
const JOINS: usize = 20_000;
/// A round ends when no answer has come for this long.
const LULL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Round {
    is_whole: bool,
    kills: bool,
    /// So many readers each ask for other `event_fields`.
    choosy: usize,
}

const ROUNDS: [(&str, Round); 5] = [
    ("one commit", Round { is_whole: true, kills: false, choosy: 0 }),
    ("many commits", Round { is_whole: false, kills: false, choosy: 0 }),
    ("one commit and a kill", Round { is_whole: true, kills: true, choosy: 0 }),
    ("many commits and a kill", Round { is_whole: false, kills: true, choosy: 0 }),
    ("one commit and many filters", Round { is_whole: true, kills: false, choosy: 200 }),
];

struct Merge<'a> {
    args: &'a Args,
    stage: &'a Stage,
    room: String,
    devices: Vec<Device>,
    tip: String,
}

pub async fn run(args: &Args) -> Result<Figures> {
    let topology = Topology::Cluster { log: 3, store: 3, relay: 0, sync: 2 };
    let stage = &Stage::with_flags(args, topology, vec!["--no-restart".into()]).await?;
    let (workers, cpu) =
        (nodes::with_role(stage, "sync")?, |nth| args.worker_cpus.get(nth).copied());
    let _survivor = nodes::restart(&workers[0], cpu(0)).await?;
    let mut victim = nodes::restart(&workers[1], cpu(1)).await?;
    all(2, |nth| nodes::until_healthy(stage, &workers[nth])).await?;

    let devices = stage.accounts("reader", args.scaled(READERS)).await?;
    let room = encrypted_room(&devices[0]).await?;
    all(devices.len(), |nth| devices[nth].join(&room)).await?;
    let tip = stage.remote.join(&room, &stage.remote.user("first")).await?;
    let (mut merge, mut figures) = (Merge { args, stage, room, devices, tip }, Figures::default());
    for (number, (name, round)) in ROUNDS.into_iter().enumerate() {
        figures.nest(name, merge.play(number, round, &mut victim).await.context(name)?);
        if round.kills {
            victim = nodes::start(&workers[1], cpu(1))?;
            nodes::until_healthy(stage, &workers[1]).await?;
        }
    }
    Ok(figures)
}

impl Merge<'_> {
    async fn play(&mut self, number: usize, round: Round, victim: &mut Child) -> Result<Figures> {
        let Self { stage, ref room, ref devices, .. } = *self;
        let (mut joins, mut pdus) = (Vec::new(), Vec::new());
        for nth in 0..self.args.shrunk(JOINS) {
            let user = stage.remote.user(&format!("member-{number}-{nth}"));
            self.tip = stage.remote.build(room, Draft::join(&user).after([&self.tip])).await?;
            pdus.push(stage.remote.pdu(room, &self.tip).await?);
            joins.push((user, self.tip.clone()));
        }
        let (answered, (stop, stopped)) = (Arc::new(AtomicUsize::new(0)), watch::channel(()));
        let mut polling = JoinSet::new();
        let choosy = self.args.scaled(round.choosy);
        let reader = |nth: usize| Reader::new(devices[nth].clone(), nth, nth < choosy);
        for reader in all(devices.len(), reader).await? {
            polling.spawn(reader.poll_until(stopped.clone(), answered.clone()));
        }
        sleep(LULL).await;

        let merging = async {
            let (mut commits, size) =
                (Vec::new(), if round.is_whole { pdus.len() } else { TRANSACTION_SIZE });
            for (nth, chunk) in pdus.chunks(size).enumerate() {
                // Given only the last, the server fetches the others into the same commit.
                let sent = if round.is_whole { &chunk[chunk.len() - 1..] } else { chunk };
                let sent = sent.iter().map(|pdu| json!(pdu.json)).collect();
                let sent_at = clock::now();
                stage.remote.deliver_json(sent).await?;
                let joins = nth * size + chunk.len();
                commits.push(Commit { joins, sent_at, accepted_at: clock::now() });
                if round.kills && nth == pdus.len() / size / 2 {
                    while answered.load(Relaxed) <= devices.len() / 4 {
                        sleep(GLANCE).await;
                    }
                    victim.kill().await?;
                }
            }
            sleep(LULL).await;
            while answered.swap(0, Relaxed) > 0 {
                sleep(LULL).await;
            }
            Ok(commits)
        };
        let mut figures = Figures::default();
        let ((commits, at_victim), at_survivor) =
            stage.with_bystander_at(0, stage.with_bystander_at(1, merging)).await?;
        drop(stop);
        let took = commits[commits.len() - 1].accepted_at - commits[0].sent_at;
        figures.time("accepting the joins", Duration::from_micros(took));
        figures.waits("a bystander's message at the first worker", at_survivor);
        figures.waits("a bystander's message at the second", at_victim);

        let readers: Vec<_> = polling.join_all().await.into_iter().try_collect()?;
        let backlog = Arc::new(Backlog::new(room.clone(), joins, commits));
        let judge = async |reader: Reader| {
            let backlog = backlog.clone();
            spawn_blocking(move || backlog.judge(reader)).await?
        };
        let mut readers = readers.into_iter();
        let waits = all(readers.len(), |_| judge(readers.next().expect("it was counted"))).await?;
        figures.spread("a device's longest wait for an answer to begin", waits);
        Ok(figures)
    }
}
