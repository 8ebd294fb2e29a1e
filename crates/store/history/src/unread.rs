//! Counts what a member has not read: the room's tally less the tally at their mark, corrected for
//! the room's exceptions, their own mentions and those whom they ignore.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use halyard_model::{Backlog, Count, Ignored, ReadMark, Result, Tally, Unread, Urgency};
use halyard_partition::View;
use halyard_protocol::history::CountUnread;
use itertools::Itertools;
use ruma::{OwnedEventId, RoomId, UserId};

use crate::{
    alerts::{self, Exception},
    events::Stored,
    marks, members, timeline, totals,
};

/// Bounds each scan but that of a member's own mentions. What lies further back counts as plain messages of the main timeline.
const MOST_SCANNED: usize = 5000;
/// So few unread events are read without first asking whether that can find anything.
const FEW_EVENTS: u64 = 32;

pub fn read(view: &View, query: CountUnread) -> Result<Unread> {
    let tally = totals::at(view, &query.room, view.upto()).tally;
    Ok(count(view, &query.room, &query.user, &query.ignored, tally))
}

/// `tally` is the room's at the horizon.
pub fn count(view: &View, room: &RoomId, user: &UserId, ignored: &Ignored, tally: Tally) -> Unread {
    let mut unread = Unread { tally, ..Unread::default() };
    let Some(mark) = (tally.notifying > 0).then(|| marks::main(view, room, user)).flatten() else {
        return unread;
    };
    let is_ahead = mark.tally.notifying > tally.notifying;
    let mark = if is_ahead { ReadMark { tally, mentions: 0 } } else { mark };

    let newest = alerts::newest(view, room);
    let threads_read = match newest.in_thread {
        0 => 0,
        _ => marks::thread(view, room, user, None),
    };
    let main_read = mark.tally.notifying;
    let after =
        if newest.in_thread > threads_read { threads_read.min(main_read) } else { main_read };
    let upto = newest.any.min(tally.notifying);
    let exceptions = match after < upto {
        true => alerts::between(view, room, after, upto).take(MOST_SCANNED).collect(),
        false => Vec::new(),
    };
    let hidden = match exceptions.last() {
        Some(Exception { alert, .. }) => alerts::hidden_from(view, room, user, alert.number, upto),
        None => BTreeSet::new(),
    };
    let reader = Reader { view, room, user, ignored, hidden, tally, mark };
    unread.main = reader.main(&exceptions);
    unread.threads = reader.threads(&exceptions, threads_read);
    unread.unlist_oldest_threads();
    unread
}

struct Reader<'a> {
    view: &'a View,
    room: &'a RoomId,
    user: &'a UserId,
    ignored: &'a Ignored,
    /// The numbers of exceptions that the member may not see.
    hidden: BTreeSet<u64>,
    tally: Tally,
    mark: ReadMark,
}

/// An event that is not, to this member's main timeline, what it is to the tally.
struct Correction {
    tallied: Count,
    right: Count,
}

impl Reader<'_> {
    fn count_of(&self, exception: &Exception) -> Count {
        match exception.withdrawn || self.hidden.contains(&exception.alert.number) {
            true => Count::default(),
            false => exception.alert.count_for(self.user, self.ignored),
        }
    }

    fn correction(&self, exception: &Exception) -> Correction {
        let alert = &exception.alert;
        Correction {
            tallied: alerts::as_tallied(self.view, self.room, alert).count(),
            right: if alert.thread.is_none() { self.count_of(exception) } else { Count::default() },
        }
    }

    fn main(&self, exceptions: &[Exception]) -> Backlog {
        let (read, newest) = (self.mark.tally.notifying, self.tally.notifying);
        let mut corrections = HashMap::new();
        if self.mark.mentions > 0 {
            let mentions = marks::mentions(self.view, self.room, self.user, read, newest);
            for number in mentions {
                let named = || Correction {
                    tallied: Urgency::Notify.count(),
                    right: Urgency::Highlight.count(),
                };
                let exception = alerts::get(self.view, self.room, number);
                corrections.insert(number, exception.map_or_else(named, |it| self.correction(&it)));
            }
        }
        corrections.extend(self.sent_by_ignored());
        let unread = exceptions.iter().take_while(|it| it.alert.number > read);
        corrections.extend(unread.map(|it| (it.alert.number, self.correction(it))));

        let highlights = self.tally.room_mentions - self.mark.tally.room_mentions;
        let mut count = Count { notifications: newest - read, highlights };
        for Correction { tallied, right } in corrections.into_values() {
            count = count + right;
            count.notifications -= tallied.notifications;
            count.highlights -= tallied.highlights;
        }
        Backlog { read, newest, count }
    }

    /// No row says who sent a plain message, so this reads the unread events themselves.
    fn sent_by_ignored(&self) -> Vec<(u64, Correction)> {
        let read = self.mark.tally.notifying;
        let was_here = |user: &_| members::has_standing(self.view, self.room, user);
        let unread = self.tally.notifying - read;
        if self.ignored.is_empty()
            || unread == 0
            || unread > FEW_EVENTS && !self.ignored.iter().map(|user| &**user).any(was_here)
        {
            return Vec::new();
        }
        let events =
            timeline::newest_first(self.view, self.room).map(|Stored { shown, tally, .. }| {
                (!shown.backfill).then(|| (tally, self.ignored.contains(&shown.event.sender)))
            });
        let events = events.chain([Some((Tally::default(), false))]).take(MOST_SCANNED).flatten();
        // A pair is an event and the one before it.
        let pairs = events.tuple_windows().take_while(|((tally, _), _)| tally.notifying > read);
        let correct = |((tally, is_ignored), (before, _)): ((Tally, bool), (Tally, bool))| {
            let tallied = before.urgency_of_step_to(tally).count();
            (is_ignored && tallied.notifications > 0)
                .then_some((tally.notifying, Correction { tallied, right: Count::default() }))
        };
        pairs.filter_map(correct).collect()
    }

    fn threads(&self, exceptions: &[Exception], all_read: u64) -> BTreeMap<OwnedEventId, Backlog> {
        let mut threads = HashMap::new();
        for exception in exceptions.iter().take_while(|it| it.alert.number > all_read) {
            let (Some(root), number) = (&exception.alert.thread, exception.alert.number) else {
                continue;
            };
            let (read, backlog) = threads.entry(root).or_insert_with(|| {
                (marks::thread(self.view, self.room, self.user, Some(root)), Backlog::default())
            });
            if number > *read {
                backlog.add(number, number, self.count_of(exception));
            }
        }
        let unread = threads.into_iter().filter(|(_, (_, backlog))| !backlog.is_empty());
        unread.map(|(root, (_, backlog))| (root.clone(), backlog)).collect()
    }
}
