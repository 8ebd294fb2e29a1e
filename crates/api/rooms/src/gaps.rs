//! Has a timeline's holes filled before a reader passes the places where their events would go.
//!
//! Missing history goes somewhere before its hole, in the same gap. So a reader who goes back may
//! come as far as a hole, and one who goes forwards only to the start of a gap that has any. One
//! request fetches a few pages. If more are needed, its answer ends there, with a token to go on
//! from. Only a hole that no server fills is passed.

use std::{collections::HashSet, sync::LazyLock, time::Duration};

use halyard_answer::PageToken;
use halyard_federation::{PARENTS_A_REQUEST, fetch_event, fetch_history};
use halyard_model::{Cursor, Error, Result};
use halyard_protocol::{
    gaps::{Hole, ReadHoles},
    history::Entry,
};
use quick_cache::sync::Cache;
use ruma::{EventId, OwnedEventId, OwnedRoomId};
use tokio::time::Instant;

use crate::{
    paging::{Walk, Walked},
    reader::Reader,
};

const MAX_FETCHES: usize = 10;
/// No further fetch begins after this.
const MAX_FETCHING_TIME: Duration = Duration::from_secs(5);
const LONG_WAIT: Duration = Duration::from_secs(2);
const SPARED_FOR: Duration = Duration::from_secs(300);

/// The events that a reader has waited long for in vain, each with that time. Paging back meets a
/// hole once, but every other kind of page would wait for it again.
static UNANSWERED: LazyLock<Cache<(OwnedRoomId, OwnedEventId), Instant>> =
    LazyLock::new(|| Cache::new(10_000));

impl Reader {
    /// As [`Self::event`], but an event from before our join is fetched, as for a pin or a link.
    pub async fn fetch_event(&mut self, event: &EventId) -> Result<Entry> {
        let held = self.event(event).await;
        if held.as_ref().is_err_and(Error::is_refusal)
            && self.is_joined()
            && fetch_event(&self.ctx, &self.room, event).await.is_ok()
        {
            self.refresh().await?;
            return self.event(event).await;
        }
        held
    }
}

impl Walk<'_> {
    /// As [`Self::run`], with the missing history. `reader` moves on to the commits that bring it.
    pub async fn run_filling(&mut self, reader: &mut Reader) -> Result<Walked> {
        if !reader.is_joined() || self.limit == 0 {
            return self.run(reader).await;
        }
        let (began, mut tried) = (Instant::now(), HashSet::new());
        let (mut fetches, mut has_fetched) = (0, false);
        loop {
            let (walked, mut holes) = futures::try_join!(self.run(reader), self.holes(reader))?;
            holes.retain(|hole| self.passes(&walked, hole) && !tried.contains(&hole.event));
            let Some(nearest) = holes.first() else { return Ok(walked) };
            if fetches == MAX_FETCHES || fetches > 0 && began.elapsed() > MAX_FETCHING_TIME {
                if !has_fetched {
                    return Ok(walked);
                }
                self.pause = Some(self.last_point_before(nearest));
                return self.run(reader).await;
            }
            let events = holes.into_iter().take(PARENTS_A_REQUEST).map(|hole| hole.event);
            let (events, asked) = (Vec::from_iter(events), Instant::now());
            match fetch_history(&reader.ctx, &reader.room, &events).await {
                Ok(given) => {
                    has_fetched = true;
                    tried.extend(given);
                }
                Err(error) => {
                    tracing::debug!(%error, "no server gave history");
                    for event in events.iter().filter(|_| asked.elapsed() > LONG_WAIT) {
                        UNANSWERED.insert((reader.room.clone(), event.clone()), Instant::now());
                    }
                    tried.extend(events);
                }
            }
            fetches += 1;
            // Another request may have filled a hole meanwhile, even if this one did not.
            reader.refresh().await?;
        }
    }

    /// The holes ahead, nearest first.
    async fn holes(&self, reader: &Reader) -> Result<Vec<Hole>> {
        let (after, mut before) = self.range(self.from, Cursor::end_of(reader.reach().await?));
        if !self.backwards && before.index < 0 {
            before = Cursor::end_of(before.position);
        }
        let after = self.relation.as_ref().map_or(after, |it| after.max(it.parent_cursor));
        let limit = ((MAX_FETCHES + 1) * PARENTS_A_REQUEST) as u32;
        let (room, backwards) = (reader.room.clone(), self.backwards);
        let mut holes = reader.read(ReadHoles { room, after, before, backwards, limit }).await?;
        if !backwards || self.relation.is_some() {
            holes.retain(|hole| {
                let failed = UNANSWERED.get(&(reader.room.clone(), hole.event.clone()));
                failed.is_none_or(|then| then.elapsed() > SPARED_FOR)
            });
        }
        Ok(holes)
    }

    /// How far a walk can go and miss nothing that a hole ahead leads to.
    fn last_point_before(&self, hole: &Hole) -> PageToken {
        let start_of_gap = Cursor::start_of(hole.cursor.position);
        PageToken::after(if self.backwards { hole.cursor } else { start_of_gap })
    }

    fn passes(&self, walked: &Walked, hole: &Hole) -> bool {
        let point = self.last_point_before(hole);
        !walked.more || if self.backwards { walked.end < point } else { walked.end > point }
    }
}
