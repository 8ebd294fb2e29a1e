//! Has a timeline's holes filled before a reader passes the places where their events would go.
//!
//! Missing history goes somewhere before its hole, in the same gap. So a reader who goes back may
//! come as far as a hole, and one who goes forwards only to the start of a gap that has any. One
//! request fetches a few pages. If more are needed, its answer ends there, with a token to go on
//! from.
//!
//! No page goes past a hole unless the room has it as *passable*, which it is made once no server
//! fills it. The room can then tell by itself whether a late event lands where anyone may have read.
//!
//! What fills a hole may show that later events have other readers. So a page that hides any waits for
//! the room's review.

use std::{collections::HashSet, time::Duration};

use halyard_answer::PageToken;
use halyard_federation::{Round, fetch_event};
use halyard_http::Quotas;
use halyard_model::{Cursor, Error, Result};
use halyard_protocol::{
    Payer, Usage,
    gaps::{HOLES_A_WALK, Hole, PassHoles, ReadHoles, ReadPassable},
    history::Entry,
    unchecked::{ContinueReview, IsUnderReview},
};
use ruma::{EventId, OwnedEventId, api::client::filter::RoomEventFilter};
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
/// A partition that takes no writes is still read, as far as its first hole that is not passable.
const MAX_WRITING_TIME: Duration = Duration::from_secs(3);

/// What a walk does where history is missing.
#[derive(Clone, Copy, PartialEq)]
pub enum Holes {
    AreFilled,
    /// No other server is waited for. The walk's token leads on.
    EndIt,
}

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

    /// Leaves those that are not passable as of the reader's position.
    async fn drop_passable(&self, holes: &mut Vec<Hole>) -> Result<()> {
        if !holes.is_empty() {
            let query = ReadPassable { room: self.room.clone(), holes: events_of(holes) };
            let passable = HashSet::<_>::from_iter(self.read(query).await?);
            holes.retain(|hole| !passable.contains(&hole.event));
        }
        Ok(())
    }

    async fn make_passable(&self, holes: &[Hole]) -> Result<()> {
        let command = PassHoles { room: self.room.clone(), holes: events_of(holes) };
        let written = timeout(MAX_WRITING_TIME, self.ctx.cluster.write(command)).await;
        written.map_err(|_| Error::unavailable("the room takes no writes"))?
    }

    fn paying<F: Future>(&self, fetching: F) -> impl Future<Output = F::Output> {
        halyard_cluster::paid_by(Some(Payer::account(&self.user, Usage::Fetches)), fetching)
    }
}

fn events_of(holes: &[Hole]) -> Vec<OwnedEventId> {
    holes.iter().map(|hole| hole.event.clone()).collect()
}

impl Walk<'_> {
    /// As [`Self::run`], with the missing history. `reader` moves on to the commits that bring it.
    ///
    /// Without room to fetch, or while the room takes no writes, it ends before the hole, and is refused
    /// only if it gets nowhere. The walk can be run again, and then goes no further.
    pub async fn run_filling(&mut self, reader: &mut Reader) -> Result<Walked> {
        let (walked, obstacle) = self.run_to_obstacle(reader, Holes::AreFilled).await?;
        // Also at the timeline's end, where a hole may open before the next run.
        self.pause = Some(walked.end);
        match obstacle.filter(|_| walked.entries.is_empty() && walked.end == self.from) {
            Some(obstacle) => Err(obstacle),
            None => Ok(walked),
        }
    }

    /// As [`Self::run_filling`], for the events before and after one. A side is worth an answer even if it is empty.
    pub async fn around(
        reader: &mut Reader,
        centre: Cursor,
        [before, after]: [u32; 2],
        filter: &RoomEventFilter,
        holes: Holes,
    ) -> Result<[Walked; 2]> {
        let side = |from, backwards, limit| Walk {
            from,
            to: None,
            backwards,
            limit,
            filter,
            relation: None,
            pause: None,
        };
        // In this order, since what fills a later hole may go before the centre.
        let later =
            side(PageToken::after(centre), false, after).run_to_obstacle(reader, holes).await?.0;
        let earlier =
            side(PageToken::before(centre), true, before).run_to_obstacle(reader, holes).await?.0;
        Ok([earlier, later])
    }

    async fn run_to_obstacle(
        &mut self,
        reader: &mut Reader,
        at_holes: Holes,
    ) -> Result<(Walked, Option<Error>)> {
        if !reader.is_joined() || self.limit == 0 {
            return Ok((self.run(reader).await?, None));
        }
        let (began, mut round) = (Instant::now(), Round::new(&reader.room));
        let (mut made_passable, mut lack_of_room) = (HashSet::new(), None);
        loop {
            let (mut walked, mut holes) = futures::try_join!(self.run(reader), self.holes(reader))?;
            if holes.len() == HOLES_A_WALK {
                walked = self.run_upto(reader, self.last_point_knowing(&holes)).await?;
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
            holes.retain(|hole| self.passes(&walked, hole));

            // Paging back meets a hole once, but every other kind of page would wait for it again.
            let is_patient = self.backwards && self.relation.is_none();
            let mut due = holes.clone();
            due.retain(|hole| !round.has_tried(hole) && (is_patient || !round.is_slow(hole)));
            let fetches = round.pages + round.failures;
            let is_spent = at_holes == Holes::EndIt
                || fetches == MAX_FETCHES
                || fetches > 0 && began.elapsed() > MAX_FETCHING_TIME;
            if !due.is_empty() && !is_spent && lack_of_room.is_none() {
                lack_of_room = reader.paying(round.fetch(&reader.ctx, due)).await.err();
                // Another request may have filled a hole meanwhile, even if this one did not.
                reader.refresh().await?;
                continue;
            }
            // The next request asks for these, unless there is no sign that it would fare better.
            let is_in_vain = |hole| is_spent && round.pages == 0 && round.has_failed(hole);
            if let Some(next) = due.iter().find(|hole| !is_in_vain(hole)) {
                walked = self.run_upto(reader, self.last_point_before(next)).await?;
            }

            holes.retain(|hole| self.passes(&walked, hole) && !made_passable.contains(&hole.event));
            reader.drop_passable(&mut holes).await?;
            let Some(nearest) = holes.first() else { return Ok((walked, lack_of_room)) };
            if let Err(error) = reader.make_passable(&holes).await {
                let held = self.run_upto(reader, self.last_point_before(nearest)).await?;
                return Ok((held, Some(error)));
            }
            made_passable.extend(events_of(&holes));
            // One may have been filled just before.
            reader.refresh().await?;
        }
    }

    /// From now on the walk ends at `point`, if not before.
    async fn run_upto(&mut self, reader: &Reader, point: PageToken) -> Result<Walked> {
        let nearer = if self.backwards { PageToken::max } else { PageToken::min };
        self.pause = Some(self.pause.map_or(point, |pause| nearer(pause, point)));
        self.run(reader).await
    }

    /// The holes ahead, nearest first.
    async fn holes(&self, reader: &Reader) -> Result<Vec<Hole>> {
        let (after, mut before) = self.range(self.from, Cursor::end_of(reader.reach().await?));
        if !self.backwards && before.index < 0 {
            before = Cursor::end_of(before.position);
        }
        let after = self.relation.as_ref().map_or(after, |it| after.max(it.parent_cursor));
        let (room, backwards, limit) = (reader.room.clone(), self.backwards, HOLES_A_WALK as u32);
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
        match self.backwards {
            _ if !walked.more => true,
            true => walked.end < point,
            false => walked.end > point.max(self.from),
        }
    }
}
