//! Deletes what no restore to the last `keep_days` needs.
//!
//! The *horizon* is the newest whole cut that is [surely](crate::ages) so old. It stays, with all that it and later
//! cuts need. So the last moment that can be restored never expires, whatever the clock says.

use std::{convert::Infallible, time::Duration};

use anyhow::Result;
use tokio::time::{Instant, sleep};

use crate::{
    DAY_MS, Objects,
    ages::Ages,
    cuts::span_folder,
    now_ms,
    objects::{Reserve, sealed, unless_damaged},
};

const AGES: &str = "ages";
const INTERVAL: Duration = Duration::from_secs(3600);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Nothing is deleted until the archive `is_ours`. It reports any trouble, and how far it is [behind the clock](crate::ReadExpiryLag).
pub async fn run(
    objects: &Objects,
    keep_days: u16,
    is_ours: impl Fn() -> bool,
    report: impl Fn(Option<String>, Duration),
) -> Infallible {
    let mut noted = None;
    loop {
        while !is_ours() {
            sleep(CHECK_INTERVAL).await;
        }
        let lag = expire(objects, keep_days, &mut noted).await;
        let trouble = lag.as_ref().err().map(|error| format!("{error:#}"));
        trouble.iter().for_each(|trouble| tracing::warn!(trouble, "old data stays in the archive"));
        let pause = if trouble.is_some() { INTERVAL / 60 } else { INTERVAL };
        report(trouble, lag.unwrap_or_default());
        sleep(pause).await;
    }
}

/// `noted` has the ages that this leader last wrote, and when. Its time counts only while they are
/// still there, so that none counts twice, or for another archive.
async fn expire(
    objects: &Objects,
    keep_days: u16,
    noted: &mut Option<(Ages, Instant)>,
) -> Result<Duration> {
    let Some(newest) = objects.newest(|_| true).await? else { return Ok(Duration::ZERO) };
    let json = unless_damaged(objects.find(AGES, None).await)?.flatten();
    let mut ages = json.map_or(Ok(Ages::default()), |json| serde_json::from_slice(&json))?;
    let own = noted.as_ref().filter(|(written, _)| *written == ages);
    let (sure, now) = (own.map_or(Duration::ZERO, |(_, at)| at.elapsed()), Instant::now());
    if own.is_none() {
        catch_up(objects, &mut ages).await?;
    }
    ages.note(newest.round.number, now_ms(), sure.as_millis().try_into()?);
    let keep_ms = u64::from(keep_days) * DAY_MS;
    let old = ages.last_as_old_as(keep_ms);
    let lag = Duration::from_millis(ages.shown_age_ms(old, now_ms()).saturating_sub(keep_ms));
    // First, since a disk may have no room for the ages until then.
    let deleted = if let Some(round) = old { delete_before(objects, round).await } else { Ok(()) };
    objects.put(AGES, sealed(vec![serde_json::to_vec(&ages)?.into()]), Reserve::NONE).await?;
    *noted = Some((ages, now));
    deleted.map(|()| lag)
}

/// The cuts' own times stand in for the time since the last note. Release 0.4.0 makes none.
async fn catch_up(objects: &Objects, ages: &mut Ages) -> Result<()> {
    let mut ends = Vec::new();
    for span in objects.spans().await?.into_iter().rev() {
        match objects.cuts_in(span).await?.pop() {
            Some(last) if Some(last.round.number) <= ages.last_round() => break,
            last => ends.extend(last),
        }
    }
    ends.iter().rev().for_each(|cut| ages.note(cut.round.number, cut.time_ms, 0));
    Ok(())
}

async fn delete_before(objects: &Objects, round: u64) -> Result<()> {
    let (spans, mut horizon) = (objects.spans().await?, None);
    for &span in &spans {
        let cuts = objects.cuts_in(span).await?;
        horizon =
            cuts.iter().rfind(|it| it.is_whole && it.round.number <= round).copied().or(horizon);
        if cuts.last().is_some_and(|it| it.round.number >= round) {
            break;
        }
    }
    let Some(horizon) = horizon else { return Ok(()) };
    let first = objects.cut(horizon).await?.first_span();
    for span in spans.into_iter().take_while(|span| *span < first) {
        objects.delete_folder(&span_folder(span)).await?;
    }
    Ok(())
}
