//! Divides an archive's cuts into runs, between which one history gave way to another.

use std::{cmp::Reverse, sync::Arc};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;

use crate::{
    Damage, Objects,
    cuts::{Cut, CutName},
    objects::unless_lost,
};

#[derive(Clone)]
pub struct Run {
    pub first: Cut,
    /// The latest first: its last cut in each archive, down to its last whole one in any.
    pub ends: Vec<End>,
    pub has_expired: bool,
}

#[derive(Clone)]
pub struct End {
    pub objects: Objects,
    pub cut: Cut,
    /// Of all the run's cuts in that archive, oldest first.
    pub names: Arc<[CutName]>,
}

impl Run {
    pub fn order_ends(&mut self) {
        self.ends.sort_by_key(|it| Reverse(it.cut.frontier.position));
        let whole = self.ends.iter().position(|it| it.cut.name.is_whole);
        self.ends.truncate(whole.map_or(usize::MAX, |nth| nth + 1));
    }
}

pub fn lasts_of(runs: &[Run]) -> Vec<&Cut> {
    runs.iter().map(|it| &it.ends[0].cut).collect()
}

/// Oldest first.
pub async fn runs_in(objects: Objects, damage: Damage) -> Result<Vec<Run>> {
    let mut names = Vec::new();
    for span in objects.spans().await? {
        names.extend(objects.cuts_in(span).await?);
    }
    let newest = *names.last().with_context(|| format!("{objects} holds no restore point"))?;
    let (mut left, mut bounds) = (&names[..], Vec::<(Cut, Cut)>::new());
    while let Some((first, last)) = take_run(&objects, &mut left).await? {
        match bounds.last_mut().filter(|(it, _)| first.is_of(it.frontier.epoch, it.history)) {
            Some((_, end)) => *end = last,
            None => bounds.push((first, last)),
        }
    }
    let is_whole = bounds.last().is_some_and(|(_, last)| last.name == newest);
    ensure!(is_whole || damage == Damage::PassOver, "{newest} in {objects} is damaged");
    let (mut runs, newest) = (Vec::new(), bounds.last().map(|(_, last)| last.name));
    for (first, last) in bounds {
        let own = names.iter().filter(|it| (first.name..=last.name).contains(*it));
        let own = Arc::<[_]>::from_iter(own.copied());
        let whole = first_readable(&objects, own.iter().rev().filter(|it| it.is_whole)).await?;
        let ends = [last].into_iter().chain(whole).dedup_by(|a, b| a.name == b.name).collect_vec();
        // Expiry leaves the cuts that share a span with its horizon, although their bases are gone.
        let has_expired = Some(ends[0].name) != newest
            && ends.iter().any(|it| it.first_span() < names[0].round.span);
        let end = |cut| End { objects: objects.clone(), cut, names: own.clone() };
        runs.push(Run { first, ends: ends.into_iter().map(end).collect(), has_expired });
    }
    Ok(runs)
}

/// Those of two archives. The one in which a run has gone further may not have all partitions yet.
pub fn merged(these: Vec<Run>, those: Vec<Run>) -> Vec<Run> {
    let is_earlier = |one: &Run, other: &Run| one.first.name.time_ms <= other.first.name.time_ms;
    let mut all = Vec::<Run>::new();
    for run in these.into_iter().merge_by(those, is_earlier) {
        match all.last_mut().filter(|it| run.first.is_of(it.first.frontier.epoch, it.first.history))
        {
            Some(_) if run.has_expired => {}
            Some(same) if same.has_expired => *same = Run { first: same.first.clone(), ..run },
            Some(same) => {
                same.ends.extend(run.ends);
                same.order_ends();
            }
            None => all.push(run),
        }
    }
    all
}

/// Takes the first cut off `names`, with all those that are surely of its stretch, and gives the first
/// and the last. The search needs a mark that no later stretch repeats. In cuts that have no turn, the
/// generation at least tells a history from its return after a restore.
async fn take_run(objects: &Objects, names: &mut &[CutName]) -> Result<Option<(Cut, Cut)>> {
    let Some(first) = first_readable(objects, names.iter()).await? else { return Ok(None) };
    let mark = |it: &Cut| (it.frontier.epoch, it.history, it.generation, it.turn);
    let mut last = first.clone();
    let (mut low, mut high) = (names.partition_point(|it| *it <= first.name), names.len());
    while low < high {
        let middle = low.midpoint(high);
        match first_readable(objects, names[middle..high].iter()).await? {
            Some(cut) if mark(&cut) == mark(&first) => {
                (low, last) = (names.partition_point(|it| *it <= cut.name), cut);
            }
            _ => high = middle,
        }
    }
    *names = &names[low..];
    Ok(Some((first, last)))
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
