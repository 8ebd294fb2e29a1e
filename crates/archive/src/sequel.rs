//! What the archive knows of the time after a restore's moment.
//!
//! A *stretch* is a run of cuts between which no history was given up. The end of each, from the
//! moment's own on, is a witness by which the restore is [amended](halyard_partition::amending), unless
//! an exact restore has given that stretch up. A witness that cannot be read fails the restore, unless
//! the operator accepts that [an earlier cut stands in](Damage).
//!
//! How a partition is amended must not depend on which others its node holds, or its seeds would differ.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use anyhow::{Context, Result};
use halyard_model::{CommitNo, Epoch, Era, Frontier, PartitionId, Position};
use halyard_partition::{
    Rows,
    amending::{Later, Point, Report, Restoring, Witness, has_commit, rows_of},
};
use halyard_replica::Disk;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{
    Moment, Objects,
    choice::time_text,
    cuts::{Cut, CutName},
    objects::unless_lost,
    runs::{End, lasts_of, merged, runs_in},
    source::group,
    stretch::{Gap, Share, Stretch, commit_of},
};

pub struct Sequel {
    restored: Frontier,
    /// The latest first.
    stretches: Vec<Stretch>,
    kept: Kept,
    damage: Damage,
}

/// What a restore does if an object of a witness is damaged or gone.
#[derive(Clone, Copy, PartialEq)]
pub enum Damage {
    Refuse,
    /// Each partition that needs it is amended by a cut from before the damage.
    PassOver,
}

/// The restore with which a history began. Those that a forcing or a copy makes of that history repeat it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Kept {
    epoch: Epoch,
    history: Option<Era>,
    position: Position,
    rest: Rest,
}

/// What became of all that followed the moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Rest {
    AmendedBy(CutName),
    /// The number tells two such restores of one moment apart.
    GivenUp(u64),
}

impl Kept {
    pub fn nothing_after(restored: &Frontier, history: Option<Era>) -> Self {
        Self::new(restored, history, Rest::GivenUp(rand::random()))
    }

    pub(crate) fn all_upto(restored: &Frontier, history: Option<Era>, witness: CutName) -> Self {
        Self::new(restored, history, Rest::AmendedBy(witness))
    }

    /// Whether the restore has taken in all of `newest`.
    pub(crate) async fn covers(&self, objects: &Objects, newest: &Cut) -> Result<bool> {
        let Rest::AmendedBy(name) = self.rest else {
            let is_own = newest.is_of(self.epoch, self.history);
            return Ok(is_own && newest.frontier.position <= self.position);
        };
        let witness = unless_lost(objects.cut(name).await)?;
        Ok(witness.is_some_and(|it| it.commits() == newest.commits()))
    }

    fn new(restored: &Frontier, history: Option<Era>, rest: Rest) -> Self {
        Self { epoch: restored.epoch, history, position: restored.position, rest }
    }
}

/// One node's restore.
pub struct Amender<'a> {
    pub held: &'a mut BTreeMap<PartitionId, Restoring>,
    /// Gives an empty disk. The last that it gave has been dropped by then.
    pub scratch: &'a dyn Fn() -> Result<Disk>,
    /// The flag says whether the witness's takedowns are to be repeated.
    pub amend: &'a dyn Fn(PartitionId, &Later, bool) -> io::Result<()>,
    pub report: &'a Report,
}

impl Sequel {
    /// `None` if the archives hold nothing that is kin to the `restored` history. Several are heard
    /// as one, since a copy and its original can each have what the other lacks.
    pub async fn find(
        archives: Vec<Objects>,
        restored: Frontier,
        history: Option<Era>,
        damage: Damage,
    ) -> Result<Option<Self>> {
        let mut all = Vec::new();
        for objects in archives {
            let runs = runs_in(objects, damage).await?;
            if first_witness(&lasts_of(&runs), &restored, history).is_some() {
                all = merged(all, runs);
            }
        }
        let lasts = lasts_of(&all);
        let is_own = |first: &Cut| first.is_of(restored.epoch, history);
        let Some(own) = first_witness(&lasts, &restored, history) else { return Ok(None) };
        let given_up = given_up(&lasts);
        let witnesses =
            (own..all.len()).rev().filter(|nth| !given_up[*nth] && !all[*nth].has_expired);
        let stretches = witnesses.map(|nth| {
            let is_no_restore =
                |next: &&Cut| next.kept.is_none_or(|it| Some(it) == lasts[nth].kept);
            Stretch {
                run: all[nth].clone(),
                is_own: is_own(&all[nth].first),
                was_left: lasts.get(nth + 1).is_some_and(is_no_restore),
            }
        });
        let kept = Kept::all_upto(&restored, history, lasts[lasts.len() - 1].name);
        let mut stretches = stretches.collect_vec();
        for stretch in &mut stretches {
            stretch.find_witnesses(&restored).await?;
        }
        Ok(Some(Self { stretches, restored, kept, damage }))
    }

    /// For the cuts of the restored cluster.
    pub fn kept(&self) -> Kept {
        self.kept
    }

    /// Of the archive's latest point.
    pub fn time_ms(&self) -> Option<u64> {
        Some(self.stretches.first()?.last().cut.name.time_ms)
    }

    /// Reads every byte of the witnesses.
    pub async fn verify(&self) -> Result<()> {
        for End { objects, cut, .. } in self.stretches.iter().flat_map(|it| &it.run.ends) {
            Moment::of(objects.clone(), cut.clone()).verify().await?;
        }
        Ok(())
    }

    /// Where the witnesses end before their stretches do. Every node sees the same.
    pub async fn gaps(&self) -> Result<Vec<Gap>> {
        let mut gaps = Vec::new();
        for (age, stretch) in self.stretches.iter().enumerate() {
            for share in self.restored.map.partition_ids().map(|of| Share(&self.restored, of)) {
                let gap = stretch.gap(share, stretch.witness(share)).await?;
                gaps.extend(gap.filter(|it| age == 0 || !it.is_brief));
            }
        }
        Ok(gaps)
    }

    pub async fn amend(&self, amender: Amender<'_>) -> Result<()> {
        let (old, held) = (&self.restored.map, amender.held);
        // A history that was left repeats its takedowns only where a later one lacks some of the moment.
        let mut lossy = BTreeSet::from_iter(held.keys().copied().filter(|_| self.shows_loss()));
        let mut continued = BTreeSet::new();
        for (age, stretch) in self.stretches.iter().enumerate() {
            let was_left = stretch.was_left;
            let mut heard = BTreeMap::new();
            for &of in held.keys() {
                if let Some(end) = self.witness(of, stretch, amender.report).await? {
                    heard.entry(end.cut.name).or_insert((end, Vec::new())).1.push(of);
                }
            }
            for (End { objects, cut, .. }, ofs) in heard.values().rev() {
                let (moment, new) = (Moment::of(objects.clone(), cut.clone()), &cut.frontier);
                let end = Point::new(new.epoch, cut.history, new.position);
                let mut pairs = Vec::new();
                for &of in ofs {
                    held.get_mut(&of).expect("it is held").pass(age, end);
                    let news = stretch.news(Share(&self.restored, of), new);
                    pairs.extend(news.into_iter().map(|id| (id, of)));
                }
                let slices = moment.slices(&pairs.iter().map(|it| it.0).collect_vec()).await?;
                for (id, ofs) in pairs.into_iter().into_group_map().into_iter().sorted() {
                    let scratch = (amender.scratch)()?;
                    moment.restore_one(&scratch, id, &slices).await?;
                    let seed = scratch.seed(group(id))?.context("the later rows are gone")?;
                    let earlier = self.stretches[age + 1..].iter().flat_map(|it| &it.run.ends);
                    let had =
                        earlier.flat_map(|it| ends_in(&rows_of(seed.view()), &it.cut, new, id));
                    continued.extend(had.cartesian_product(ofs.clone()));
                    for of in ofs {
                        let witness = Witness {
                            age,
                            end,
                            was_left,
                            is_continued: continued.contains(&((cut.name, id), of)),
                            parted_by: self.parted(stretch.start(), of, new, id),
                            is_of_both: &|it| {
                                (old.partition_of(it), new.map.partition_of(it)) == (of, id)
                            },
                        };
                        let restoring = held.get_mut(&of).expect("it is held");
                        let later =
                            restoring.hear(rows_of(seed.view()), witness, amender.report)?;
                        (amender.amend)(of, &later, !was_left || lossy.contains(&of))?;
                        lossy.extend((!later.has_lost_nothing()).then_some(of));
                    }
                }
            }
        }
        Ok(())
    }

    async fn witness(
        &self,
        of: PartitionId,
        stretch: &Stretch,
        report: &Report,
    ) -> Result<Option<End>> {
        let share = Share(&self.restored, of);
        let end = stretch.witness(share);
        let Some(end) = end.filter(|_| self.damage == Damage::PassOver) else {
            return Ok(end.cloned());
        };
        let readable = stretch.readable(share, end).await?;
        if readable.as_ref().is_none_or(|it| it.cut.name != end.cut.name) {
            let since = readable.as_ref().map(|it| time_text(it.cut.name.time_ms));
            report.closed.borrow_mut().insert(format!(
                "The archive of partition-{of} is damaged. Repeat its logouts, changes of password \
                 and takedowns since {}.",
                since.as_deref().unwrap_or("the restore point")
            ));
        }
        Ok(readable)
    }

    /// Whether a later history began without some commit of the moment. Every node sees the same.
    fn shows_loss(&self) -> bool {
        let mut starts = self.stretches.iter().filter_map(Stretch::start);
        starts.any(|start| {
            let mut both = start.partitions.iter().zip(self.restored.partitions.iter());
            both.any(|(later, restored)| later.commit < restored.commit)
        })
    }

    /// The last commit of `held` that a stretch may have begun with.
    fn parted(
        &self,
        start: Option<&Frontier>,
        held: PartitionId,
        end: &Frontier,
        id: PartitionId,
    ) -> CommitNo {
        let commits = start.iter().flat_map(|start| {
            let links = start.map.partition_ids().filter(move |it| {
                start.map.shares_owners(*it, &self.restored.map, held)
                    && start.map.shares_owners(*it, &end.map, id)
            });
            links.map(|it| commit_of(start, it))
        });
        commits.fold(commit_of(&self.restored, held), CommitNo::min)
    }
}

/// Of the stretches with these last cuts. The archive may lack the restored history itself, as when it
/// was begun after the folders were copied, or the backup is a rehearsal's.
fn first_witness(lasts: &[&Cut], restored: &Frontier, history: Option<Era>) -> Option<usize> {
    let epoch = restored.epoch;
    let is_kin = |cut: &&Cut| cut.lineage().any(|it| restored.replaced.contains(&it));
    (lasts.iter().position(|it| it.is_of(epoch, history) || it.replaced.contains(&epoch)))
        .or_else(|| lasts.iter().position(|it| it.frontier.epoch == epoch))
        .or_else(|| lasts.iter().rposition(is_kin))
}

/// For each stretch, by its last cut, whether a later restore went back exactly to it or to before it.
fn given_up(lasts: &[&Cut]) -> Vec<bool> {
    let mut given_up = vec![false; lasts.len()];
    let restores = lasts.iter().enumerate().filter_map(|(nth, last)| Some((nth, last.kept?)));
    for (nth, kept) in restores.filter(|(_, it)| matches!(it.rest, Rest::GivenUp(_))) {
        if lasts[..nth].iter().all(|it| it.kept != Some(kept)) {
            let source = lasts[..nth].iter().position(|it| it.is_of(kept.epoch, kept.history));
            given_up[source.unwrap_or(0)..nth].fill(true);
        }
    }
    given_up
}

/// The partitions of an `earlier` cut whose last commits are in `rows`, which are those of `id` at `end`.
/// A new epoch or a split may lie between the two.
fn ends_in(
    rows: &Rows,
    earlier: &Cut,
    end: &Frontier,
    id: PartitionId,
) -> Vec<(CutName, PartitionId)> {
    let Frontier { map, partitions, .. } = &earlier.frontier;
    let related = map.partition_ids().filter(|it| map.shares_owners(*it, &end.map, id));
    let had = related.filter(|it| has_commit(rows, &partitions[usize::from(it.0)]));
    had.map(|it| (earlier.name, it)).collect()
}
