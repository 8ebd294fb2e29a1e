//! A notification's `counts`: what its user has not read in all their rooms together.
//!
//! A pusher keeps each room's share, and counts again only those of rooms that have changed. The worker
//! holds the counts, but not which of them are calls. So the store is asked where one may be unread.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use halyard_answer::Prepared;
use halyard_model::{Frontier, Result, Unread};
use halyard_protocol::push::{Badge, CountBadge};
use halyard_worker::RoomToPush;
use ruma::RoomId;
use tokio::time::{Instant, timeout_at};

use crate::{judge::Rules, reader::Reader, registry::Span};

const ROOMS_AT_ONCE: usize = 8;
/// A notification then goes without counts, as when one of the user's partitions is down.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// And so do those that follow within this time, without waiting.
pub const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);

/// One joined room's.
#[derive(Clone, Copy, Default)]
pub struct Share {
    counted: Badge,
    /// The room has not changed since it was counted.
    is_current: bool,
    /// No unread call has an alert with a higher number, if that is known.
    calls_upto: Option<u64>,
}

impl Share {
    /// Takes in a span of the room's commits. Returns whether the share may have fallen.
    pub fn note_change(&mut self, held: Option<&RoomToPush>, span: Span) -> bool {
        let may_add_call = |commit: &Prepared| {
            let mut kinds = commit.timeline.iter().map(|it| &it.entry.event.event.kind);
            commit.withdraws || kinds.any(|kind| kind.eq_ignore_ascii_case("m.call.invite"))
        };
        let commits = held.and_then(|it| it.commits(span.after, span.upto));
        let tally = |at| Some(held?.totals(at)?.tally.notifying);
        self.calls_upto = match commits.is_none_or(|mut all| all.any(may_add_call)) {
            true => tally(span.upto),
            false => self.calls_upto.or_else(|| tally(span.after)),
        };
        self.is_current = false;
        self.counted.unread > 0
    }

    fn may_have_calls(&self, unread: &Unread) -> bool {
        let mut all = unread.threads.values().chain([&unread.main, &unread.unlisted]);
        all.any(|it| !it.is_empty() && self.calls_upto.is_none_or(|upto| it.read < upto))
    }

    async fn count(&mut self, reader: &Reader<'_>, room: &RoomId, rules: &Rules) -> Result<()> {
        let (shared, rules) = (reader.shared, rules.settings.counting_rules(room));
        let mut unread = None;
        if let Some(recipient) = reader.recipient() {
            unread = recipient.unread_at_hand(room, &rules).await;
            if unread.is_none() {
                let _place = shared.place_to_read(room.as_str()).await;
                unread = Box::pin(recipient.unread(room, rules.clone())).await;
            }
        }
        self.counted = match unread.filter(|it| !self.may_have_calls(it)) {
            Some(unread) => Badge { unread: unread.total().notifications, missed_calls: 0 },
            None => {
                let _place = shared.place_to_read(room.as_str()).await;
                let query = CountBadge { room: room.into(), user: reader.user().into(), rules };
                Box::pin(shared.ctx.cluster.read(&shared.ctx.feed.current(), query)).await?
            }
        };
        self.calls_upto = (self.counted.missed_calls == 0).then_some(0);
        self.is_current = true;
        Ok(())
    }
}

#[derive(Default)]
pub struct Counter {
    /// Those by which the shares were counted.
    rules: Option<Arc<Rules>>,
    paused_until: Option<Instant>,
}

impl Counter {
    /// `None` if some room cannot be counted in time.
    pub async fn sum(
        &mut self,
        reader: &Reader<'_>,
        log: &Frontier,
        mut shares: Vec<(&RoomId, &mut Share)>,
    ) -> Result<Option<Badge>> {
        let rules = reader.rules(log).await?;
        if let Some(old) = self.rules.replace(rules.clone()).filter(|old| !old.judge_as(&rules)) {
            for (room, share) in &mut shares {
                if old.settings.counting_rules(room) != rules.settings.counting_rules(room) {
                    (share.is_current, share.calls_upto) = (false, None);
                }
            }
        }
        let now = Instant::now();
        if self.paused_until > Some(now) {
            return Ok(None);
        }
        let outdated = shares.iter_mut().filter(|(_, share)| !share.is_current);
        let counts =
            Vec::from_iter(outdated.map(|(room, share)| share.count(reader, room, &rules)));
        let mut counts = stream::iter(counts).buffer_unordered(ROOMS_AT_ONCE);
        while let Ok(Some(Ok(()))) = timeout_at(now + LONGEST_WAIT, counts.next()).await {}
        drop(counts);
        if shares.iter().any(|(_, share)| !share.is_current) {
            self.paused_until = Some(Instant::now() + PAUSE_AFTER_FAILURE);
            return Ok(None);
        }
        let sum = |part: fn(&Badge) -> u64| shares.iter().map(|it| part(&it.1.counted)).sum();
        Ok(Some(Badge { unread: sum(|it| it.unread), missed_calls: sum(|it| it.missed_calls) }))
    }
}
