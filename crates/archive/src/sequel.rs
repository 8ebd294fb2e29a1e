//! What the archive knows of the time after a restore's moment.
//!
//! A *stretch* is a run of cuts between which no history was given up. The end of each, from the
//! moment's own on, is a witness by which the restore is [amended](halyard_partition::amending), unless
//! an exact restore has given that stretch up. A witness that cannot be read fails the restore.
//!
//! How a partition is amended must not depend on which others its node holds, or its seeds would differ.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    time::Duration,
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
    Moment, Objects, PROMISED_LAG,
    cuts::{Cut, CutName},
    objects::unless_lost,
    runs::{Run, lasts_of, merged, runs_in},
    source::group,
};

pub struct Sequel {
    restored: Frontier,
    /// The latest first.
    stretches: Vec<Stretch>,
    kept: Kept,
}

struct Stretch {
    /// Where its ends are.
    objects: Objects,
    /// That of its first cut, unless the moment is in it.
    start: Option<Frontier>,
    began_ms: u64,
    /// Its last cut, and its last whole one for the partitions that the former lacks.
    ends: Vec<Cut>,
    /// See [`Witness::was_left`].
    was_left: bool,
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
        let commits =
            |cut: &Cut| cut.frontier.partitions.iter().map(|it| (it.commit, it.hash)).collect_vec();
        let witness = unless_lost(objects.cut(name).await)?;
        Ok(witness.is_some_and(|it| commits(&it) == commits(newest)))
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
    ) -> Result<Option<Self>> {
        let mut all = Vec::new();
        for objects in archives {
            let runs = runs_in(objects).await?;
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
            let Run { objects, first, ends, .. } = &all[nth];
            let is_no_restore = |next: &&Cut| next.kept.is_none_or(|it| Some(it) == ends[0].kept);
            Stretch {
                objects: objects.clone(),
                start: (!is_own(first)).then(|| first.frontier.clone()),
                began_ms: first.name.time_ms,
                ends: ends.clone(),
                was_left: lasts.get(nth + 1).is_some_and(is_no_restore),
            }
        });
        let kept = Kept::all_upto(&restored, history, lasts[lasts.len() - 1].name);
        Ok(Some(Self { stretches: stretches.collect(), restored, kept }))
    }

    /// For the cuts of the restored cluster.
    pub fn kept(&self) -> Kept {
        self.kept
    }

    /// Of the archive's latest point.
    pub fn time_ms(&self) -> Option<u64> {
        Some(self.stretches.first()?.ends[0].name.time_ms)
    }

    /// Reads every byte of the witnesses.
    pub async fn verify(&self) -> Result<()> {
        for Stretch { objects, ends, .. } in &self.stretches {
            for cut in ends {
                Moment::of(objects.clone(), cut.clone()).verify().await?;
            }
        }
        Ok(())
    }

    /// The restored partitions of which some stretch has no witness, although it lasted for longer
    /// than the archive may lag. Every node sees the same.
    pub fn gaps(&self) -> BTreeSet<PartitionId> {
        let (old, mut gaps) = (&self.restored.map, BTreeSet::new());
        for Stretch { objects, start, began_ms, ends, .. } in &self.stretches {
            let Cut { name, frontier: end, .. } = &ends[0];
            if Duration::from_millis(name.time_ms.abs_diff(*began_ms)) <= PROMISED_LAG
                || ends.iter().any(|it| it.name.is_whole)
            {
                continue;
            }
            let moment = Moment::of(objects.clone(), ends[0].clone());
            gaps.extend(old.partition_ids().filter(|of| {
                let parts =
                    || end.map.partition_ids().filter(|id| old.shares_owners(*of, &end.map, *id));
                let is_news = |id| commit_of(end, id) > commit_of(&self.restored, *of);
                !parts().all(|id| moment.has(id)) && (start.is_some() || parts().any(is_news))
            }));
        }
        gaps
    }

    pub async fn amend(&self, amender: Amender<'_>) -> Result<()> {
        let (old, held) = (&self.restored.map, amender.held);
        // A history that was left repeats its takedowns only where a later one lacks some of the moment.
        let mut lossy = BTreeSet::from_iter(held.keys().copied().filter(|_| self.shows_loss()));
        let mut continued = BTreeSet::new();
        for (age, Stretch { objects, start, ends, was_left, .. }) in
            self.stretches.iter().enumerate()
        {
            let mut left = Vec::from_iter(held.keys().copied());
            for cut in ends {
                let (moment, new) = (Moment::of(objects.clone(), cut.clone()), &cut.frontier);
                let end = Point::new(new.epoch, cut.history, new.position);
                let parts = |of| {
                    new.map.partition_ids().filter(move |id| old.shares_owners(of, &new.map, *id))
                };
                let mut pairs = Vec::new();
                for of in left.extract_if(.., |of| parts(*of).all(|id| moment.has(id))) {
                    held.get_mut(&of).expect("it is held").pass(age, end);
                    let is_news = |id: &_| {
                        start.is_some() || commit_of(new, *id) > commit_of(&self.restored, of)
                    };
                    pairs.extend(parts(of).filter(is_news).map(|id| (id, of)));
                }
                let slices = moment.slices(&pairs.iter().map(|it| it.0).collect_vec()).await?;
                for (id, ofs) in pairs.into_iter().into_group_map().into_iter().sorted() {
                    let scratch = (amender.scratch)()?;
                    moment.restore_one(&scratch, id, &slices).await?;
                    let seed = scratch.seed(group(id))?.context("the later rows are gone")?;
                    let earlier = self.stretches[age + 1..].iter().flat_map(|it| &it.ends);
                    let had = earlier.flat_map(|it| ends_in(&rows_of(seed.view()), it, new, id));
                    continued.extend(had.cartesian_product(ofs.clone()));
                    for of in ofs {
                        let witness = Witness {
                            age,
                            end,
                            was_left: *was_left,
                            is_continued: continued.contains(&((cut.name, id), of)),
                            parted_by: self.parted(start.as_ref(), of, new, id),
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

    /// Whether a later history began without some commit of the moment. Every node sees the same.
    fn shows_loss(&self) -> bool {
        let mut starts = self.stretches.iter().flat_map(|it| &it.start);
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

fn commit_of(log: &Frontier, id: PartitionId) -> CommitNo {
    log.partitions[usize::from(id.0)].commit
}
