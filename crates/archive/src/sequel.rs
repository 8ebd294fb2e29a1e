//! What the archive knows of the time after a restore's moment.
//!
//! A *stretch* is a run of cuts between which no history was given up. The end of the last is the *witness*:
//! a restore reads its partitions one at a time, and is [amended](halyard_partition::amending) by them.
//! An earlier stretch may have been given up on purpose. So it has a say only if the restore that ended
//! it [kept](Kept) its changes, and went back further than this one does. It then speaks first.

use std::{collections::BTreeMap, io};

use anyhow::{Context, Result, anyhow};
use halyard_model::{CommitNo, Era, Frontier, PartitionId, Position};
use halyard_partition::amending::{Later, Tally};
use halyard_replica::{Disk, Seed, View};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{
    Moment, Objects,
    cuts::{Cut, CutName},
    objects::{is_lost, is_silence, unless_lost},
    source::group,
};

pub struct Sequel {
    objects: Objects,
    restored: Frontier,
    /// Those that have a say, oldest first. There is at least one.
    stretches: Vec<Stretch>,
    /// The archive's last cut, if it cannot be read.
    damaged: Option<CutName>,
    /// Which failures to read the witness a restore goes on after.
    is_gap: fn(&anyhow::Error) -> bool,
}

struct Stretch {
    /// That of its first cut, unless the moment is in it.
    start: Option<Frontier>,
    /// Its last cut, and its last whole one for the partitions that the former lacks.
    ends: Vec<Cut>,
}

/// A history began with a restore to `position`, which was amended by `witness`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Kept {
    position: Position,
    witness: CutName,
}

struct Progress {
    /// Each with its rows as they were before any amendment.
    seeds: BTreeMap<PartitionId, (View, Seed)>,
    /// Those that no cut has wholly spoken for.
    left: Vec<PartitionId>,
    /// Whether the witness has lost some of the moment.
    is_lossy: bool,
    /// Whether an earlier stretch has spoken.
    is_heir: bool,
}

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
        let (mut all, newest) = (Vec::new(), names.last().copied());
        while let Some(stretch) = take_stretch(&objects, &mut names).await? {
            all.push(stretch);
        }
        let is_own = |first: &Cut| first.is_of(restored.epoch, history);
        let follows = |it: &Cut| it.replaced.contains(&restored.epoch);
        let all = all.into_iter().skip_while(|(first, _)| !is_own(first) && !follows(first));
        let all = Vec::from_iter(all.map(|(first, ends)| Stretch {
            start: (!is_own(&first)).then_some(first.frontier),
            ends,
        }));
        let mut all = all.into_iter().rev();
        let Some(last) = all.next() else { return Ok(None) };
        let damaged = newest.filter(|name| *name != last.ends[0].name);
        let mut stretches = vec![last];
        while let Stretch { start: Some(_), ends } = &stretches[0]
            && let Some(kept) = ends[0].kept.filter(|it| it.position < restored.position)
            && let Some(witness) = unless_lost(objects.cut(kept.witness).await)?
            && let Some(earlier) =
                all.find(|it| it.ends[0].is_of(witness.frontier.epoch, witness.history))
        {
            stretches.insert(0, earlier);
        }
        Ok(Some(Self { objects, restored, stretches, damaged, is_gap: is_lost }))
    }

    /// For the cuts of the restored cluster.
    pub fn kept(&self) -> Kept {
        let last = self.stretches.last().expect("there is one");
        Kept { position: self.restored.position, witness: last.ends[0].name }
    }

    /// For a single backup, which is also for when the archive fails.
    pub fn optional(self) -> Self {
        Self { is_gap: |_| true, ..self }
    }

    /// Returns what it had to do without, since an earlier moment is also the way around damage.
    pub async fn amend(&self, amender: &Amender<'_>) -> Result<Vec<anyhow::Error>> {
        let mut seeds = BTreeMap::new();
        for held in amender.held {
            let seed = amender.disk.seed(group(*held))?.context("the restored rows are gone")?;
            seeds.insert(*held, (seed.view(), seed));
        }
        let mut progress = Progress { seeds, left: Vec::new(), is_lossy: false, is_heir: false };
        let damage = self.damaged.map(|name| anyhow!("{name} in {} is damaged", self.objects));
        let mut gaps = Vec::from_iter(damage);
        for Stretch { start, ends } in &self.stretches {
            progress.left = amender.held.to_vec();
            let mut gap = anyhow!("the archive has no later moment of every partition");
            for end in ends {
                let witness = Moment::of(self.objects.clone(), end.clone());
                let unread = self.amend_by(start.as_ref(), &witness, amender, &mut progress);
                match unread.await? {
                    // An archive that hangs would be waited for anew for each object.
                    Some(failure) if is_silence(&failure) => return Ok(vec![failure]),
                    lost => gap = lost.unwrap_or(gap),
                }
            }
            gaps.extend((!progress.left.is_empty()).then_some(gap));
            progress.is_heir = true;
        }
        if progress.is_lossy {
            gaps.push(anyhow!(
                "the cluster has since gone back to before this moment, and what it gave up then \
                 is not kept. Repeat those, and the changes of password, from between the two"
            ));
        }
        Ok(gaps)
    }

    /// Returns why it could not read some of the witness.
    async fn amend_by(
        &self,
        start: Option<&Frontier>,
        witness: &Moment,
        amender: &Amender<'_>,
        Progress { seeds, left, is_lossy, is_heir }: &mut Progress,
    ) -> Result<Option<anyhow::Error>> {
        let (old, new) = (&self.restored.map, &witness.frontier.map);
        let is_news = |(id, held): &(PartitionId, PartitionId)| {
            let is_own = start.is_none();
            old.shares_owners(*held, new, *id)
                && (!is_own || commit_of(&witness.frontier, *id) > commit_of(&self.restored, *held))
        };
        let pairs = new.partition_ids().cartesian_product(left.clone()).filter(is_news);
        let (usable, lacking): (Vec<_>, Vec<_>) = pairs.partition(|(id, _)| witness.has(*id));
        let mut unheard = Vec::from_iter(lacking.into_iter().map(|(_, held)| held));
        let (usable, mut gap) = (usable.into_iter().into_group_map(), None);
        let slices = match witness.slices(&usable.keys().copied().collect_vec()).await {
            Err(error) if (self.is_gap)(&error) => return Ok(Some(error)),
            found => found?,
        };
        for (id, held) in usable.into_iter().sorted() {
            let scratch = (amender.scratch)()?;
            match witness.restore_one(&scratch, id, &slices).await {
                Err(error) if (self.is_gap)(&error) && is_silence(&error) => {
                    return Ok(Some(error));
                }
                Err(error) if (self.is_gap)(&error) => {
                    unheard.extend(held);
                    gap = Some(error);
                    continue;
                }
                fetched => fetched?,
            }
            let rows = scratch.seed(group(id))?.context("the later rows are gone")?;
            for held in held {
                let is_of_both =
                    |it: &str| (old.partition_of(it), new.partition_of(it)) == (held, id);
                let ((original, seed), parted) =
                    (&seeds[&held], self.parted(start, held, &witness.frontier, id));
                let (own, tally) = ((seed, original.clone()), amender.tally);
                let later = Later::new(rows.view(), own, old.format(), parted, &is_of_both, tally);
                let later = if *is_heir { later.of_heir() } else { later };
                *is_lossy |= !later.has(commit_of(&self.restored, held));
                (amender.amend)(&later).and_then(|()| seed.flush())?;
            }
        }
        left.retain(|held| unheard.contains(held));
        Ok(gap)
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

fn commit_of(log: &Frontier, id: PartitionId) -> CommitNo {
    log.partitions[usize::from(id.0)].commit
}

/// Takes the first stretch off `names`, and gives its first cut and its [ends](Sequel::ends).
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
