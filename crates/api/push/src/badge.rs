//! A notification's `counts`: what its user has not read in all their rooms together.
//!
//! A pusher keeps each room's share, and counts again only those of rooms that have changed. The worker
//! holds the counts, but not which of them are calls. So the store is asked where one may be unread.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use halyard_model::{Frontier, Result, Unread};
use halyard_protocol::push::{Badge, CountBadge};
use ruma::RoomId;
use tokio::time::{Instant, timeout_at};

use crate::{judge::Rules, reader::Reader};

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
    /// The store has found no unread call with a lower number.
    no_calls_before: u64,
}

impl Share {
    /// Returns whether the share may have fallen.
    pub fn note_change(&mut self) -> bool {
        self.is_current = false;
        self.counted.unread > 0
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
        // After the counts, so that it covers all of them.
        let held = reader.room_in_memory(&shared.ctx.feed.current(), room).await;
        let calls_before = held
            .and_then(|it| it.newest_totals())
            .map(|totals| totals.calls_before.map_or(totals.tally.notifying + 1, u64::from));
        let ask_store = async {
            let _place = shared.place_to_read(room.as_str()).await;
            let query = CountBadge { room: room.into(), user: reader.user().into(), rules };
            Box::pin(shared.ctx.cluster.read(&shared.ctx.feed.current(), query)).await
        };
        self.settle(unread, calls_before, ask_store).await
    }

    /// A call may have come between the readings of `unread` and of `calls_before`.
    async fn settle(
        &mut self,
        unread: Option<Unread>,
        calls_before: Option<u64>,
        ask_store: impl Future<Output = Result<Badge>>,
    ) -> Result<()> {
        let has_no_calls = |unread: &Unread| {
            calls_before.is_some_and(|it| it <= self.no_calls_before || !unread.may_have_before(it))
        };
        match unread.filter(has_no_calls) {
            Some(unread) => {
                self.counted = Badge { unread: unread.total().notifications, missed_calls: 0 }
            }
            None => {
                self.counted = ask_store.await?;
                // Only this count is later than `calls_before`, and so can vouch for it.
                self.no_calls_before =
                    calls_before.filter(|_| self.counted.missed_calls == 0).unwrap_or(0);
            }
        }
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
                    (share.is_current, share.no_calls_before) = (false, 0);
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

#[cfg(test)]
mod tests {
    use std::future::ready;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_call_that_comes_just_after_the_counts_were_read_is_in_the_next_badge() {
        let (mut share, mut with_call) = (Share::default(), Unread::default());
        with_call.main.count.notifications = 1;
        for unread in [Unread::default(), with_call] {
            let stored = ready(Ok(Badge { unread: 1, missed_calls: 1 }));
            share.settle(Some(unread), Some(2), stored).now_or_never().unwrap().unwrap();
        }
        assert_eq!(share.counted.missed_calls, 1);
    }
}
