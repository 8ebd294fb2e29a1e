//! The way to the cluster. Every call outlasts a failover or an overload, and a dry run makes none.

use std::{collections::HashMap, time::Duration};

use anyhow::{Context, Result};
use halyard_cluster::Cluster;
use halyard_media::Media;
use halyard_model::{Error, PartitionId, Position};
use halyard_protocol::{
    Command, Owned, Query,
    moving::{ListMoved, Move, Notes, ReadNotes, Step},
};
use itertools::Itertools;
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
            let cluster = &cluster;
            list_all(|partition, after| async move {
                let log = cluster.frontier().await?;
                if partition.0 >= log.map.partition_count() {
                    return Ok(None);
                }
                let list = ListMoved { prefix: prefix.into(), after };
                cluster.read_partition(&log, partition, list).await.map(Some)
            })
            .await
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

/// `page` gives `None` for a partition that does not exist by then. The child of a split gets the next id,
/// so it is read after its parent, and may repeat owners of that one.
async fn list_all<Page: Future<Output = Result<Option<Vec<String>>, Error>>>(
    page: impl Fn(PartitionId, String) -> Page,
) -> Result<Vec<String>, Error> {
    let (mut all, mut partition, mut after) = (Vec::new(), PartitionId(0), String::new());
    while let Some(owners) = page(partition, after).await? {
        after = owners.last().cloned().unwrap_or_default();
        if owners.is_empty() {
            partition.0 += 1;
        }
        all.extend(owners);
    }
    Ok(all.into_iter().unique().collect())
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn a_split_at_any_point_of_a_listing_leaves_each_owner_in_it_once() {
        let before: &[&[&str]] = &[&["a", "b"], &["c", "d", "e", "f"]];
        let after: &[&[&str]] = &[&["a", "b"], &["c", "e"], &["d", "f"]];
        for split_at in 0..10 {
            let reads = Cell::new(0);
            let page = |partition: PartitionId, last: String| {
                let now = if reads.replace(reads.get() + 1) < split_at { before } else { after };
                let owners = now.get(usize::from(partition.0)).map(|owners| {
                    Vec::from_iter(owners.iter().find(|it| **it > &*last).map(ToString::to_string))
                });
                async { Ok(owners) }
            };
            let listed = list_all(page).await.unwrap().into_iter().sorted().join("");
            assert_eq!(listed, "abcdef", "after {split_at} reads");
        }
    }
}
