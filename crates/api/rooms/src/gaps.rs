//! Has a timeline's holes filled before a reader passes the places where their events would go.
//!
//! Missing history goes somewhere before its hole, in the same gap. So a reader who goes back may
//! come as far as a hole, and one who goes forwards only to the start of a gap that has any. One
//! request fetches a few pages. If more are needed, its answer ends there, with a token to go on
//! from. Only a hole that no server fills is passed, and the room notes that first, so that sync
//! tells of it when it is filled after all.
//!
//! What fills a hole may show that later events have other readers. So a page that hides any waits for
//! the room's review.

use std::{collections::HashSet, time::Duration};

use halyard_answer::PageToken;
use halyard_federation::{Round, fetch_event};
use halyard_http::Quotas;
use halyard_model::{Cursor, Error, Format, Result};
use halyard_protocol::{
    Payer, Usage,
    gaps::{Hole, PassHoles, ReadHoles},
    history::Entry,
    unchecked::{ContinueReview, IsUnderReview},
};
use ruma::{EventId, OwnedEventId};
use tokio::time::{Instant, timeout};

use crate::{
    paging::{Walk, Walked},
    reader::Reader,
};

const MAX_FETCHES: usize = 10;
/// No further fetch begins after this.
const MAX_FETCHING_TIME: Duration = Duration::from_secs(5);
/// Nor a further turn of a review after this.
const MAX_REVIEW_TIME: Duration = Duration::from_secs(10);
/// A partition that takes no writes is still read.
const MAX_NOTING_TIME: Duration = Duration::from_secs(1);
const MAX_HOLES_READ: usize = 1_000;

impl Reader {
    /// As [`Self::event`], but an event from before our join is fetched, as for a pin or a link.
    pub async fn fetch_event(&mut self, event: &EventId) -> Result<Entry> {
        let held = self.event(event).await;
        if held.as_ref().is_err_and(Error::is_refusal) && self.is_joined() {
            match self.paying(fetch_event(&self.ctx, &self.room, event)).await {
                Ok(()) => self.refresh().await?,
                Err(error) if Quotas::is_lack_of_room(&error) => return Err(error),
                Err(_) => return held,
            }
            return self.event(event).await;
        }
        held
    }

    /// Whether any has been noted.
    async fn note_passing(&self, holes: Vec<OwnedEventId>) -> bool {
        if holes.is_empty() || self.ctx.cluster.format() < Format(6) {
            return false;
        }
        let noting = self.ctx.cluster.write(PassHoles { room: self.room.clone(), holes });
        matches!(timeout(MAX_NOTING_TIME, noting).await, Ok(Ok(())))
    }

    fn paying<F: Future>(&self, fetching: F) -> impl Future<Output = F::Output> {
        halyard_cluster::paid_by(Some(Payer::account(&self.user, Usage::Fetches)), fetching)
    }
}

impl Walk<'_> {
    /// As [`Self::run`], with the missing history. `reader` moves on to the commits that bring it.
    ///
    /// Without room to fetch, it ends before the hole, and is refused only if it gets nowhere.
    pub async fn run_filling(&mut self, reader: &mut Reader) -> Result<Walked> {
        if !reader.is_joined() || self.limit == 0 {
            return self.run(reader).await;
        }
        let (began, mut round) = (Instant::now(), Round::new(&reader.room));
        let mut noted = HashSet::new();
        loop {
            let (mut walked, mut holes) = futures::try_join!(self.run(reader), self.holes(reader))?;
            if holes.len() == MAX_HOLES_READ {
                self.pause = Some(self.last_point_knowing(&holes));
                walked = self.run(reader).await?;
            }
            let room = || reader.room.clone();
            if walked.unreadable.iter().any(|it| it.is_hidden)
                && began.elapsed() < MAX_REVIEW_TIME
                && reader.read(IsUnderReview { room: room() }).await?
            {
                reader.ctx.cluster.write(ContinueReview { room: room() }).await?;
                reader.refresh().await?;
                continue;
            }
            // Paging back meets a hole once, but every other kind of page would wait for it again.
            let is_patient = self.backwards && self.relation.is_none();
            holes.retain(|hole| self.passes(&walked, hole));
            let passed = Vec::from_iter(holes.iter().map(|hole| hole.event.clone()));
            holes.retain(|hole| !round.has_tried(hole) && (is_patient || !round.is_slow(hole)));
            let fetches = round.pages + round.failures;
            let is_spent =
                fetches == MAX_FETCHES || fetches > 0 && began.elapsed() > MAX_FETCHING_TIME;
            let is_in_vain = round.pages == 0 && holes.iter().all(|hole| round.has_failed(hole));
            let Some(nearest) = holes.first().filter(|_| !(is_spent && is_in_vain)) else {
                let holes =
                    Vec::from_iter(passed.into_iter().filter(|it| noted.insert(it.clone())));
                if self.relation.is_none() && reader.note_passing(holes).await {
                    // One may have been filled just before.
                    reader.refresh().await?;
                    continue;
                }
                return Ok(walked);
            };
            // A page that ends before `nearest` still passes those that were tried.
            let mut tried = passed;
            tried
                .retain(|it| self.relation.is_none() && holes.iter().all(|hole| hole.event != *it));
            if is_spent {
                reader.note_passing(tried).await;
                self.pause = Some(self.last_point_before(nearest));
                return self.run(reader).await;
            }
            let pause = self.last_point_before(nearest);
            if let Err(lack_of_room) = reader.paying(round.fetch(&reader.ctx, holes)).await {
                reader.note_passing(tried).await;
                self.pause = Some(pause);
                let held = self.run(reader).await?;
                return if held.entries.is_empty() && held.end == self.from {
                    Err(lack_of_room)
                } else {
                    Ok(held)
                };
            }
            // Another request may have filled a hole meanwhile, even if this one did not.
            reader.refresh().await?;
        }
    }

    /// As [`Self::run_filling`], for a side of a context. That is worth an answer even if it is empty.
    pub async fn run_beside(&mut self, reader: &mut Reader) -> Result<Walked> {
        match self.run_filling(reader).await {
            Err(error) if Quotas::is_lack_of_room(&error) => {
                self.pause = Some(self.from);
                self.run(reader).await
            }
            walked => walked,
        }
    }

    /// The holes ahead, nearest first.
    async fn holes(&self, reader: &Reader) -> Result<Vec<Hole>> {
        let (after, mut before) = self.range(self.from, Cursor::end_of(reader.reach().await?));
        if !self.backwards && before.index < 0 {
            before = Cursor::end_of(before.position);
        }
        let after = self.relation.as_ref().map_or(after, |it| after.max(it.parent_cursor));
        let (room, backwards, limit) = (reader.room.clone(), self.backwards, MAX_HOLES_READ as u32);
        reader.read(ReadHoles { room, after, before, backwards, limit, also_purged: false }).await
    }

    /// How far a walk may go if more holes lie beyond these. It must get past the first.
    fn last_point_knowing(&self, holes: &[Hole]) -> PageToken {
        let (first, last) = (&holes[0], &holes[holes.len() - 1]);
        match self.last_point_before(last) {
            point if point != self.last_point_before(first) => point,
            _ if self.backwards => PageToken::before(last.cursor),
            _ => PageToken::after(Cursor::end_of(last.cursor.position)),
        }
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
