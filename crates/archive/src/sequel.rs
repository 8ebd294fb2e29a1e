//! What the archive knows of the time after a restore's moment.
//!
//! A *stretch* is a run of cuts between which no history was given up. The end of the last is a *witness*:
//! a restore reads its partitions one at a time, and is [amended](halyard_partition::amending) by them.
//! Where that has lost some of the moment itself, so is the end of the newest stretch that has not. No
//! other is, since an operator may have given it up on purpose.
//!
//! ```text
//! ──┬──── moment ──── end        Both ends are witnesses.
//!   └──────────────────── end
//! ```

use std::{collections::BTreeMap, io};

use anyhow::{Context, Result, anyhow};
use halyard_model::{CommitNo, Era, Frontier, PartitionId};
use halyard_partition::amending::{Later, Tally};
use halyard_replica::{Disk, Seed, View};
use itertools::Itertools;

use crate::{
    Moment, Objects,
    cuts::{Cut, CutName},
    objects::{is_lost, unless_lost},
    source::group,
};

pub struct Sequel {
    objects: Objects,
    restored: Frontier,
    stretches: Vec<Stretch>,
}

struct Stretch {
    /// Its first cut's, unless the moment is in this stretch.
    start: Option<Frontier>,
    /// Its last cut, and its last whole one for the partitions that the former lacks.
    ends: Vec<Cut>,
}

/// The partitions that need a further witness, each with its rows as they were before any.
type Open = BTreeMap<PartitionId, (View, Seed)>;

/// One node's restore.
pub struct Amender<'a> {
    pub disk: &'a Disk,
    pub held: &'a [PartitionId],
    /// Gives an empty disk. The last that it gave has been dropped by then.
    pub scratch: &'a dyn Fn() -> Result<Disk>,
    pub amend: &'a dyn Fn(&Later) -> io::Result<()>,
    pub tally: &'a Tally,
}

impl Sequel {
    /// `None` if the archive holds nothing of the `restored` history, or of one that replaced it.
    pub async fn find(
        objects: Objects,
        restored: Frontier,
        history: Option<Era>,
    ) -> Result<Option<Self>> {
        let mut names = Vec::new();
        for span in objects.spans().await? {
            names.extend(objects.cuts_in(span).await?);
        }
        let mut all = Vec::new();
        while let Some(stretch) = take_stretch(&objects, &mut names).await? {
            all.push(stretch);
        }
        let is_own = |first: &Cut| first.is_of(restored.epoch, history);
        let follows = |it: &Cut| it.replaced.contains(&restored.epoch);
        let all = all.into_iter().skip_while(|(first, _)| !is_own(first) && !follows(first));
        let stretches = Vec::from_iter(all.map(|(first, ends)| Stretch {
            start: (!is_own(&first)).then_some(first.frontier),
            ends,
        }));
        Ok((!stretches.is_empty()).then_some(Self { objects, restored, stretches }))
    }

    /// Returns what it had to do without, since an earlier moment is also the way around damage.
    pub async fn amend(&self, amender: &Amender<'_>) -> Result<Vec<anyhow::Error>> {
        let (mut gaps, mut open) = (Vec::new(), Open::new());
        for held in amender.held {
            let seed = amender.disk.seed(group(*held))?.context("the restored rows are gone")?;
            open.insert(*held, (seed.view(), seed));
        }
        for (nth, stretch) in self.stretches.iter().enumerate().rev() {
            let has_lost = |held| {
                self.parted(nth, held, &self.restored, held) < commit_of(&self.restored, held)
            };
            let mut left = Vec::from_iter(
                open.keys().copied().filter(|it| self.is_last(nth) || !has_lost(*it)),
            );
            let mut gap = anyhow!("the archive has no later moment of every partition");
            for end in &stretch.ends {
                let witness = Moment::of(self.objects.clone(), end.clone());
                match self.amend_by(&witness, nth, amender, &mut left, &mut open).await {
                    Err(error) if is_lost(&error) => gap = error,
                    outcome => outcome?,
                }
            }
            open.retain(|held, _| !left.contains(held) || has_lost(*held));
            gaps.extend((!left.is_empty()).then_some(gap));
        }
        Ok(gaps)
    }

    fn is_last(&self, nth: usize) -> bool {
        nth + 1 == self.stretches.len()
    }

    /// Leaves in `left` those that the witness could not wholly speak for.
    async fn amend_by(
        &self,
        witness: &Moment,
        nth: usize,
        amender: &Amender<'_>,
        left: &mut Vec<PartitionId>,
        open: &mut Open,
    ) -> Result<()> {
        let (old, new) = (&self.restored.map, &witness.frontier.map);
        let is_news = |(id, held): &(PartitionId, PartitionId)| {
            let is_own = self.stretches[nth].start.is_none();
            old.shares_owners(*held, new, *id)
                && (!is_own || commit_of(&witness.frontier, *id) > commit_of(&self.restored, *held))
        };
        let pairs = new.partition_ids().cartesian_product(left.clone()).filter(is_news);
        let (usable, lacking): (Vec<_>, Vec<_>) = pairs.partition(|(id, _)| witness.has(*id));
        let mut unheard = Vec::from_iter(lacking.into_iter().map(|(_, held)| held));
        let (usable, mut lossy, mut outcome) =
            (usable.into_iter().into_group_map(), Vec::new(), Ok(()));
        let slices = witness.slices(&usable.keys().copied().collect_vec()).await?;
        for (id, held) in usable.into_iter().sorted() {
            let scratch = (amender.scratch)()?;
            match witness.restore_one(&scratch, id, &slices).await {
                Err(error) if is_lost(&error) => {
                    unheard.extend(held);
                    outcome = Err(error);
                    continue;
                }
                fetched => fetched?,
            }
            let rows = scratch.seed(group(id))?.context("the later rows are gone")?;
            for held in held {
                let is_of_both =
                    |it: &str| (old.partition_of(it), new.partition_of(it)) == (held, id);
                let ((original, seed), parted) =
                    (&open[&held], self.parted(nth, held, &witness.frontier, id));
                let (own, tally) = ((seed, original.clone()), amender.tally);
                let later = Later::new(rows.view(), own, old.format(), parted, &is_of_both, tally);
                let has_all = later.has(commit_of(&self.restored, held));
                lossy.extend((!has_all).then_some(held));
                if has_all || self.is_last(nth) {
                    (amender.amend)(&later).and_then(|()| seed.flush())?;
                }
            }
        }
        open.retain(|held, _| {
            !left.contains(held) || unheard.contains(held) || lossy.contains(held)
        });
        left.retain(|held| unheard.contains(held));
        outcome
    }

    /// The last commit of `held` that this stretch may have begun with.
    fn parted(&self, nth: usize, held: PartitionId, end: &Frontier, id: PartitionId) -> CommitNo {
        let starts = self.stretches[nth].start.iter();
        let commits = starts.flat_map(|start| {
            let links = start.map.partition_ids().filter(move |it| {
                start.map.shares_owners(*it, &self.restored.map, held)
                    && start.map.shares_owners(*it, &end.map, id)
            });
            links.map(|it| commit_of(start, it))
        });
        commits.fold(commit_of(&self.restored, held), CommitNo::min)
    }
}

fn commit_of(log: &Frontier, id: PartitionId) -> CommitNo {
    log.partitions[usize::from(id.0)].commit
}

/// Takes the first stretch off `names`, and gives its first cut and its [ends](Stretch::ends).
async fn take_stretch(
    objects: &Objects,
    names: &mut Vec<CutName>,
) -> Result<Option<(Cut, Vec<Cut>)>> {
    let Some(first) = first_readable(objects, names.iter()).await? else { return Ok(None) };
    let mut last = first.clone();
    let (mut low, mut high) = (names.partition_point(|it| *it <= first.name), names.len());
    while low < high {
        let middle = low.midpoint(high);
        match first_readable(objects, names[middle..high].iter()).await? {
            Some(cut) if cut.is_of(first.frontier.epoch, first.history) => {
                (low, last) = (names.partition_point(|it| *it <= cut.name), cut);
            }
            _ => high = middle,
        }
    }
    let whole = first_readable(objects, names[..low].iter().rev().filter(|it| it.is_whole)).await?;
    names.drain(..low);
    Ok(Some((first, [last].into_iter().chain(whole).dedup_by(|a, b| a.name == b.name).collect())))
}

async fn first_readable(
    objects: &Objects,
    names: impl Iterator<Item = &CutName>,
) -> Result<Option<Cut>> {
    for name in names {
        if let Some(cut) = unless_lost(objects.cut(*name).await)? {
            return Ok(Some(cut));
        }
    }
    Ok(None)
}
