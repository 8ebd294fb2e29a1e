//! What one stretch of history knows of each restored partition, and up to when.
//!
//! Its witness is the latest cut, in any archive, from which that partition can be read. Whatever the
//! stretch's last cut names beyond that is unknown, and is never taken for nothing.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use anyhow::Result;
use halyard_model::{CommitNo, Frontier, PartitionId};

use crate::{
    Moment, PROMISED_LAG,
    cuts::{Cut, CutName},
    objects::unless_lost,
    runs::{End, Run},
};

pub struct Stretch {
    pub run: Run,
    /// The restored moment is in it.
    pub is_own: bool,
    /// See [`halyard_partition::amending::Witness::was_left`].
    pub was_left: bool,
}

/// A time of which the archive lacks a restored partition's commits.
pub struct Gap {
    pub partition: PartitionId,
    /// `None` if it may reach back to the restored moment.
    pub since_ms: Option<u64>,
    /// It has no more than the archive may always lag.
    pub is_brief: bool,
}

/// A restored partition.
#[derive(Clone, Copy)]
pub struct Share<'a>(pub &'a Frontier, pub PartitionId);

/// Partitions that failed together are searched for along the same cuts.
type ReadCuts = BTreeMap<CutName, Option<Cut>>;

impl Share<'_> {
    /// The partitions at `later` that have some of its owners.
    fn parts(self, later: &Frontier) -> impl Iterator<Item = PartitionId> {
        let Self(restored, of) = self;
        later.map.partition_ids().filter(move |id| restored.map.shares_owners(of, &later.map, *id))
    }

    fn is_in(self, cut: &Cut) -> bool {
        self.parts(&cut.frontier).all(|id| cut.has(id))
    }

    /// Whether `earlier` may have what `later` lacks. A track only grows, so no cut has a partition
    /// that names more of it than a later one's track has reached.
    fn may_be_in(self, earlier: &Cut, later: &Cut) -> bool {
        let reach = |cut: &Cut, id| {
            cut.tracks.get(&id).filter(|it| it.written.is_some()).map(|it| it.cursor.commit)
        };
        let existed = |id: &PartitionId| usize::from(id.0) < earlier.frontier.partitions.len();
        self.parts(&later.frontier).filter(existed).all(|id| match reach(later, id) {
            Some(reached) => commit_of(&earlier.frontier, id) <= reached,
            None => reach(earlier, id).is_some(),
        })
    }

    /// The latest cut that has it, of those between `end` and its archive's last whole one.
    async fn latest_before(self, end: &End, read: &mut ReadCuts) -> Result<Option<Cut>> {
        let partial = end.names.rsplit(|it| it.is_whole).next().unwrap_or_default();
        let mut later = end.cut.clone();
        loop {
            let mut names = &partial[..partial.partition_point(|it| *it < later.name)];
            let mut best = None;
            while let (before, [middle, after @ ..]) = names.split_at(names.len() / 2) {
                let cut = match read.entry(*middle) {
                    Entry::Occupied(it) => it.into_mut(),
                    Entry::Vacant(it) => it.insert(unless_lost(end.objects.cut(*middle).await)?),
                };
                match cut {
                    Some(cut) if self.may_be_in(cut, &later) => {
                        (names, best) = (after, Some(cut.clone()));
                    }
                    _ => names = before,
                }
            }
            match best {
                Some(cut) if !self.is_in(&cut) => later = cut,
                best => return Ok(best),
            }
        }
    }

    fn has_grown(self, earlier: &Frontier, later: &Frontier) -> bool {
        self.parts(later).any(|id| {
            let is_ancestor = |it: &_| earlier.map.shares_owners(*it, &later.map, id);
            let mut ancestors = self.parts(earlier).filter(is_ancestor);
            ancestors.any(|it| commit_of(earlier, it) < commit_of(later, id))
        })
    }
}

impl Stretch {
    /// Adds to the run's ends the witnesses that lie between them, as when partitions failed at two times.
    pub async fn find_witnesses(&mut self, restored: &Frontier) -> Result<()> {
        let ends = &mut self.run.ends;
        for end in ends.clone() {
            let mut read = ReadCuts::new();
            let shares = restored.map.partition_ids().map(|of| Share(restored, of));
            for share in shares.filter(|it| !it.is_in(&end.cut)) {
                let found = share.latest_before(&end, &mut read).await?;
                let new = found.filter(|cut| ends.iter().all(|it| it.cut.name != cut.name));
                ends.extend(new.map(|cut| End { cut, ..end.clone() }));
            }
        }
        self.run.order_ends();
        Ok(())
    }

    pub fn last(&self) -> &End {
        &self.run.ends[0]
    }

    /// That of its first cut, unless the moment is in it.
    pub fn start(&self) -> Option<&Frontier> {
        (!self.is_own).then_some(&self.run.first.frontier)
    }

    /// The partitions at `later` that may have what a restored one lacks.
    pub fn news(&self, share: Share, later: &Frontier) -> Vec<PartitionId> {
        let is_ahead = |id| commit_of(later, id) > commit_of(share.0, share.1);
        share.parts(later).filter(|id| !self.is_own || is_ahead(*id)).collect()
    }

    pub fn witness(&self, share: Share) -> Option<&End> {
        self.run.ends.iter().find(|end| share.is_in(&end.cut))
    }

    /// `end` itself, or a cut from before an object that it needs was damaged.
    pub async fn readable(&self, share: Share<'_>, end: &End) -> Result<Option<End>> {
        let is_readable = async |cut: &Cut| {
            let moment = Moment::of(end.objects.clone(), cut.clone());
            let read = moment.verify_some(&self.news(share, &cut.frontier)).await;
            anyhow::Ok(unless_lost(read)?.is_some())
        };
        if is_readable(&end.cut).await? {
            return Ok(Some(end.clone()));
        }
        let (mut names, mut best) = (&end.names[..], None);
        while let (earlier, [middle, later @ ..]) = names.split_at(names.len() / 2) {
            match unless_lost(end.objects.cut(*middle).await)? {
                Some(cut) if share.is_in(&cut) && is_readable(&cut).await? => {
                    (names, best) = (later, Some(End { cut, ..end.clone() }));
                }
                _ => names = earlier,
            }
        }
        Ok(best)
    }

    /// What lies between `witness` and the stretch's end.
    pub async fn gap(&self, share: Share<'_>, witness: Option<&End>) -> Result<Option<Gap>> {
        let (End { objects, cut: last, names }, first) = (self.last(), &self.run.first);
        let gap = |since_ms, is_brief| Ok(Some(Gap { partition: share.1, since_ms, is_brief }));
        if self.news(share, &last.frontier).is_empty()
            || witness.is_some_and(|it| !share.has_grown(&it.cut.frontier, &last.frontier))
        {
            return Ok(None);
        }
        // The archive was begun after the moment, and has none of what came between.
        if witness.is_none() && self.is_own && share.has_grown(share.0, &first.frontier) {
            return gap(None, false);
        }
        let since_ms = witness.map_or(first, |it| &it.cut).name.time_ms;
        // An idle or stopped cluster writes no cuts.
        let next = names.iter().find(|it| it.time_ms > since_ms).filter(|_| witness.is_some());
        let began_ms = next.map_or(since_ms, |it| it.time_ms);
        let is_soon =
            |time_ms: u64| Duration::from_millis(time_ms.abs_diff(began_ms)) <= PROMISED_LAG;
        // A partition that has failed lacks only its last commits, however long the others went on.
        let has_copy = |id| last.tracks.get(&id).is_some_and(|it| it.written.is_some());
        let has_stopped = match names.iter().rfind(|it| is_soon(it.time_ms)) {
            Some(name) if share.parts(&last.frontier).all(has_copy) => {
                let soon = unless_lost(objects.cut(*name).await)?;
                soon.is_some_and(|it| !share.has_grown(&it.frontier, &last.frontier))
            }
            _ => false,
        };
        gap(Some(since_ms), is_soon(last.name.time_ms) || has_stopped)
    }
}

pub fn commit_of(log: &Frontier, id: PartitionId) -> CommitNo {
    log.partitions[usize::from(id.0)].commit
}
