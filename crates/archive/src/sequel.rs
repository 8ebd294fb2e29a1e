//! What the archive knows of the time after a restore's moment.
//!
//! A *stretch* is a run of cuts between which no history was given up. The end of the last is the *witness*:
//! a restore reads its partitions one at a time, and is [amended](halyard_partition::amending) by them.
//! An earlier stretch speaks first if the restore that ended it [kept](Kept) its changes, and not at all
//! if that restore gave them up. Any other is [doubtful](Say::Doubtful), and is asked only if those
//! that have spoken lack some of the moment.
//!
//! How a partition is amended must not depend on which others its node holds, or its seeds would differ.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use anyhow::{Context, Result, anyhow};
use halyard_model::{CommitNo, Epoch, Era, Frontier, PartitionId, Position};
use halyard_partition::amending::{Later, Say, Tally, lacks};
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
    /// In the order in which they speak. The first is [`Say::First`].
    stretches: Vec<(Say, Stretch)>,
    kept: Kept,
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

    fn new(restored: &Frontier, history: Option<Era>, rest: Rest) -> Self {
        Self { epoch: restored.epoch, history, position: restored.position, rest }
    }

    /// The history whose changes it began with.
    async fn source(&self, objects: &Objects) -> Result<Option<(Epoch, Option<Era>)>> {
        let Rest::AmendedBy(name) = self.rest else { return Ok(Some((self.epoch, self.history))) };
        Ok(unless_lost(objects.cut(name).await)?.map(|cut| (cut.frontier.epoch, cut.history)))
    }

    /// Positions of different histories say nothing of each other.
    fn has(&self, other: &Self) -> bool {
        (self.epoch, self.history) == (other.epoch, other.history)
            && self.position >= other.position
    }
}

struct Progress {
    /// Each with its rows as they were before any amendment.
    seeds: BTreeMap<PartitionId, (View, Seed)>,
    /// Those that no cut has wholly spoken for.
    left: Vec<PartitionId>,
    /// Whether a stretch that is not doubtful has lost some of the moment, by its frontier.
    is_lossy: bool,
    /// The held ones of which that is so by their rows, which have hashes that a frontier may lack.
    lossy: BTreeSet<PartitionId>,
    say: Say,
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
        let Some(own) = all.iter().position(|(first, _)| is_own(first) || follows(first)) else {
            return Ok(None);
        };
        let lasts = Vec::from_iter(all.iter().map(|(_, ends)| &ends[0]));
        let witness = lasts[lasts.len() - 1].name;
        let (kept, mut chain) = (Kept::all_upto(&restored, history, witness), vec![all.len() - 1]);
        let mut heir = all.len() - 1;
        while let Some(began) = lasts[heir].kept.filter(|it| !it.has(&kept))
            && let Some((epoch, history)) = began.source(&objects).await?
            && let Some(earlier) = (own..heir).rfind(|nth| lasts[*nth].is_of(epoch, history))
        {
            // An exact restore silences its source, but has all that this began with.
            if matches!(began.rest, Rest::AmendedBy(_)) {
                chain.insert(0, earlier);
            }
            heir = earlier;
        }
        let given_up = given_up(&lasts);
        let heirs = Vec::from_iter(chain[1..].iter().map(|nth| lasts[*nth].kept));
        let began_as_heir = Vec::from_iter(lasts.iter().map(|it| heirs.contains(&it.kept)));
        let say = |nth: usize| match chain.iter().position(|it| *it == nth) {
            Some(0) => Some(Say::First),
            Some(_) => Some(Say::Heir),
            None if given_up[nth] => None,
            None if began_as_heir[nth] => Some(Say::DoubtfulHeir),
            None => Some(Say::Doubtful),
        };
        let stretches = all.into_iter().enumerate().skip(own).filter_map(|(nth, (first, ends))| {
            Some((say(nth)?, Stretch { start: (!is_own(&first)).then_some(first.frontier), ends }))
        });
        let stretches = stretches.sorted_by_key(|(say, _)| say.is_doubtful()).collect();
        let damaged = newest.filter(|name| *name != witness);
        Ok(Some(Self { objects, restored, stretches, kept, damaged, is_gap: is_lost }))
    }

    /// For the cuts of the restored cluster.
    pub fn kept(&self) -> Kept {
        self.kept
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
        let mut progress = Progress {
            seeds,
            left: Vec::new(),
            is_lossy: false,
            lossy: BTreeSet::new(),
            say: Say::First,
        };
        let damage = self.damaged.map(|name| anyhow!("{name} in {} is damaged", self.objects));
        let mut gaps = Vec::from_iter(damage);
        for (say, Stretch { start, ends }) in &self.stretches {
            if say.is_doubtful()
                && !progress.say.is_doubtful()
                && let Some(failure) = self.look_for_loss(amender, &mut progress).await?
            {
                return Ok(vec![failure]);
            }
            (progress.left, progress.say) = (amender.held.to_vec(), *say);
            if say.is_doubtful() && !progress.is_lossy {
                progress.left.retain(|held| progress.lossy.contains(held));
                if progress.left.is_empty() {
                    break;
                }
            }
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
        }
        if progress.is_lossy || !progress.lossy.is_empty() {
            gaps.push(anyhow!(
                "the cluster has since gone back to before this moment, so not all that came after \
                 it can be known. Repeat any that mattered"
            ));
        }
        Ok(gaps)
    }

    /// Reads the partitions that the node does not hold, until one shows a loss. Returns the archive's silence.
    async fn look_for_loss(
        &self,
        amender: &Amender<'_>,
        progress: &mut Progress,
    ) -> Result<Option<anyhow::Error>> {
        let others = self.restored.map.partition_ids().filter(|it| !amender.held.contains(it));
        let believed =
            self.stretches.iter().filter(|it| !it.0.is_doubtful() && it.1.start.is_some());
        for (other, (_, stretch)) in
            others.cartesian_product(Vec::from_iter(believed)).collect_vec()
        {
            progress.left = vec![other];
            for end in &stretch.ends {
                if progress.is_lossy || amender.held.is_empty() {
                    return Ok(None);
                }
                let witness = Moment::of(self.objects.clone(), end.clone());
                let unread = self.amend_by(stretch.start.as_ref(), &witness, amender, progress);
                if let Some(failure) = unread.await?.filter(is_silence) {
                    return Ok(Some(failure));
                }
            }
        }
        Ok(None)
    }

    /// Returns why it could not read some of the witness.
    async fn amend_by(
        &self,
        start: Option<&Frontier>,
        witness: &Moment,
        amender: &Amender<'_>,
        Progress { seeds, left, is_lossy, lossy, say }: &mut Progress,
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
                let parted = self.parted(start, held, &witness.frontier, id);
                let moment = &self.restored.partitions[usize::from(held.0)];
                if start.is_some() && !say.is_doubtful() {
                    *is_lossy |= parted < moment.commit || lacks(rows.view(), moment);
                }
                let Some((original, seed)) = seeds.get(&held) else { continue };
                let (own, tally) = ((seed, original.clone()), amender.tally);
                let later = Later::new(rows.view(), own, old.format(), parted, &is_of_both, tally);
                let later = later.with_say(*say);
                lossy.extend((!later.has(moment.commit)).then_some(held));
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
