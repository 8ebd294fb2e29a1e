//! The way to the cluster. Every call outlasts a failover or an overload, and a dry run makes none.

use std::{collections::HashMap, time::Duration};

use anyhow::{Context, Result};
use halyard_cluster::Cluster;
use halyard_media::Media;
use halyard_model::{Error, Position};
use halyard_protocol::{
    Command, Owned, Query,
    moving::{ListMoved, Move, Notes, ReadNotes, Step},
};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_128;

const PATIENCE: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const STEPS_A_CALL: usize = 128;
/// About the most that a step should hold.
pub const STEP_BYTES: usize = 256 << 10;

pub type NewNotes = Vec<(String, Option<i64>)>;

#[derive(Default)]
pub struct Target {
    pub cluster: Option<Cluster>,
    pub media: Option<&'static Media>,
    pub pass: u64,
    /// Where the cluster last lost history, as the pass began.
    pub whole_since: Position,
    /// How many steps each owner has taken in this pass, by a hash of its name.
    pub taken: Mutex<HashMap<u128, u64>>,
}

/// One owner's steps in this pass.
pub struct Steps<'a> {
    target: &'a Target,
    owner: String,
    taken: u64,
}

pub fn digest(value: &impl Serialize) -> i64 {
    let mut hasher = xxhash_rust::xxh3::Xxh3::new();
    hasher.update(&postcard::to_stdvec(value).expect("a step has an encoding"));
    hasher.digest().cast_signed()
}

impl Target {
    /// `call` must be harmless to repeat. A dry run gets the default.
    pub async fn call<T: Default, Call: Future<Output = Result<T, Error>>>(
        &self,
        call: impl Fn(Cluster) -> Call,
    ) -> Result<T> {
        let Some(cluster) = &self.cluster else { return Ok(T::default()) };
        let deadline = Instant::now() + PATIENCE;
        loop {
            match call(cluster.clone()).await {
                Err(error) if !error.is_refusal() || error.is_moved() => {
                    if Instant::now() > deadline {
                        return Err(error)
                            .context("the cluster does not answer. Run this again once it does");
                    }
                    sleep(RETRY_PAUSE).await;
                }
                outcome => return Ok(outcome?),
            }
        }
    }

    pub async fn write<C: Command>(&self, command: C) -> Result<()> {
        let command = &command;
        self.call(|cluster| async move { cluster.write(command.clone()).await.map(drop) }).await
    }

    /// `None` in a dry run.
    pub async fn read<Q: Query + Owned>(&self, query: Q) -> Result<Option<Q::Reply>> {
        let query = &query;
        self.call(
            |it| async move { it.read(&*it.frontier().await?, query.clone()).await.map(Some) },
        )
        .await
    }

    /// Asks about each owner. A dry run gets no answers.
    pub async fn read_each<Owner: AsRef<str> + Clone, T, Q: Query<Reply = Vec<T>>>(
        &self,
        owners: &[Owner],
        query: fn(Vec<Owner>) -> Q,
    ) -> Result<Vec<T>> {
        self.call(|cluster| async move {
            cluster.read_each(&*cluster.frontier().await?, owners.to_vec(), query).await
        })
        .await
    }

    pub async fn notes(&self, owners: Vec<String>) -> Result<Vec<Notes>> {
        let mut notes = self.read_each(&owners, |owners| ReadNotes { owners }).await?;
        notes.resize_with(owners.len(), Notes::new);
        Ok(notes)
    }

    pub async fn notes_of(&self, owner: &str) -> Result<Notes> {
        Ok(self.notes(vec![owner.into()]).await?.remove(0))
    }

    /// The owners that earlier passes have sent steps.
    pub async fn moved(&self, prefix: &str) -> Result<Vec<String>> {
        self.call(|cluster| async move {
            let mut all = Vec::new();
            for partition in cluster.frontier().await?.map.partition_ids() {
                let mut after = Some(String::new());
                while let Some(last) = after {
                    let (log, list) = (
                        cluster.frontier().await?,
                        ListMoved { prefix: prefix.into(), after: last },
                    );
                    let page = cluster.read_partition(&log, partition, list).await?;
                    after = page.last().cloned();
                    all.extend(page);
                }
            }
            Ok(all)
        })
        .await
    }

    /// An owner has one of these at a time.
    pub fn steps_for(&self, owner: impl ToString) -> Steps<'_> {
        let owner = owner.to_string();
        let taken = self.taken.lock().remove(&xxh3_128(owner.as_bytes())).unwrap_or(0);
        Steps { target: self, owner, taken }
    }
}

impl Drop for Steps<'_> {
    fn drop(&mut self) {
        if self.taken > 0 {
            self.target.taken.lock().insert(xxh3_128(self.owner.as_bytes()), self.taken);
        }
    }
}

impl Steps<'_> {
    /// Stops at a step that is refused, and gives its place with the reason.
    pub async fn send<S: Step>(
        &mut self,
        steps: &[(S, NewNotes)],
    ) -> Result<Option<(usize, Error)>> {
        let (first, pass) = (self.taken, self.target.pass);
        for some in steps.chunks(STEPS_A_CALL) {
            let numbered = (self.taken..).zip(some.iter().cloned());
            let moves = &Vec::from_iter(numbered.map(|(number, (step, notes))| Move {
                owner: self.owner.clone(),
                pass,
                number,
                step,
                notes,
            }));
            for outcome in
                self.target.call(|it| async move { it.import(moves.clone()).await }).await?
            {
                if let Err(refusal) = outcome {
                    return Ok(Some(((self.taken - first) as usize, refusal)));
                }
                self.taken += 1;
            }
        }
        Ok(None)
    }

    pub async fn note(&mut self, name: &str, value: Option<i64>) -> Result<()> {
        self.take((), vec![(name.into(), value)]).await
    }

    pub async fn take(&mut self, step: impl Step, notes: NewNotes) -> Result<()> {
        let refused = self.send(&[(step, notes)]).await?;
        refused.map_or(Ok(()), |(_, refusal)| Err(refusal.into()))
    }
}

/// Turns the cluster's refusal of one thing into a line of the report.
pub fn unless_refused(
    pass: &crate::Pass,
    what: impl std::fmt::Display,
    outcome: Result<()>,
) -> Result<()> {
    match outcome {
        Err(error) if error.downcast_ref().is_some_and(Error::is_refusal) => {
            pass.report.damaged(what, error);
            Ok(())
        }
        outcome => outcome,
    }
}
