//! Which cut a restore takes.
//!
//! Cuts are in order by their numbers. Their times are one clock's word, and fall when that is set back.

use anyhow::{Context, Result, bail};
use chrono::{DateTime, SecondsFormat};
use itertools::Itertools;

use crate::{
    Objects,
    cuts::{Cut, CutName},
    now_ms,
    objects::unless_damaged,
};

/// As `--at` takes it.
pub fn time_text(time_ms: u64) -> String {
    let time = DateTime::from_timestamp_millis(time_ms.cast_signed());
    time.unwrap_or_default().to_rfc3339_opts(SecondsFormat::Millis, true)
}

pub async fn cut(objects: &Objects, at_ms: Option<u64>) -> Result<Cut> {
    let name = match at_ms {
        Some(at_ms) => name_at(objects, at_ms).await?,
        None => (objects.newest(|it| it.is_whole).await?)
            .with_context(|| format!("{objects} holds no complete restore point yet"))?,
    };
    if let Some(cut) = unless_damaged(objects.cut(name).await)? {
        return Ok(cut);
    }
    let earlier = objects.newest(|it| it.is_whole && *it < name).await?;
    let advice = earlier.map(|it| {
        format!(". For the restore point before it, give --at {}", time_text(it.time_ms))
    });
    bail!("{name} in {objects} is damaged{}", advice.unwrap_or_default())
}

async fn name_at(objects: &Objects, at_ms: u64) -> Result<CutName> {
    let mut cuts = Vec::new();
    for span in objects.spans().await? {
        cuts.extend(objects.cuts_in(span).await?.into_iter().filter(|it| it.is_whole));
    }
    match candidates(&cuts, at_ms, now_ms())[..] {
        [] => bail!("{objects} holds no restore point that is so early"),
        [only] => Ok(only),
        ref several => bail!(
            "a clock was wrong, so that time could mean any of these restore points, of which \
             each holds more than the one before. Give one of them to --at: {}",
            several.iter().map(|it| time_text(it.time_ms)).join(", ")
        ),
    }
}

/// The cuts after which the clock passed `at_ms`, or that have just that time.
///
/// One from the future is misdated. One that is dated before an earlier candidate is taken to be, so
/// that the moment is never too late.
fn candidates(cuts: &[CutName], at_ms: u64, now_ms: u64) -> Vec<CutName> {
    if let Some(exact) = cuts.iter().find(|it| it.time_ms == at_ms) {
        return vec![*exact];
    }
    let cuts = Vec::from_iter(cuts.iter().filter(|it| it.time_ms <= now_ms.max(at_ms)));
    let mut found: Vec<CutName> = Vec::new();
    for stretch in cuts.split(|it| it.time_ms > at_ms) {
        if let Some(nearest) = stretch.iter().max_by_key(|it| it.time_ms)
            && found.iter().all(|earlier| earlier.time_ms < nearest.time_ms)
        {
            // If the clock fell after that one, nothing shows on which side of the time.
            found.extend([nearest].into_iter().chain(stretch.last()).dedup().copied());
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    fn meant(times: &[u64], at_ms: u64) -> Vec<u64> {
        let cut =
            |&time_ms| CutName { round: Default::default(), time_ms, is_whole: true, random: 0 };
        let cuts = times.iter().map(cut).collect_vec();
        candidates(&cuts, at_ms, 100).iter().map(|it| it.time_ms).collect()
    }

    #[test]
    fn a_time_means_the_moment_at_which_a_right_clock_passed_it() {
        assert_eq!(meant(&[50, 60, 70], 65), [60]);
        assert!(meant(&[50, 60, 70], 45).is_empty());
        assert_eq!(meant(&[50, 60, 10, 70], 55), [50], "it was slow for a while");
        assert_eq!(meant(&[50, 60, 10, 70, 80], 75), [70]);
        assert_eq!(meant(&[50, 900, 70, 80], 75), [70], "it was far ahead");
    }

    #[test]
    fn a_time_that_came_twice_is_not_guessed_and_each_moment_can_be_named() {
        let times = [50, 60, 52, 62];
        assert_eq!(meant(&times, 55), [50, 52]);
        assert_eq!(meant(&[50, 10, 70], 55), [50, 10]);
        assert!(times.iter().all(|time| meant(&times, *time) == [*time]));
    }
}
