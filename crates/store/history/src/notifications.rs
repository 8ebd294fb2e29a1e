//! Lists the events that notify a member, by the same sets of alerts from which their unread counts come.
//!
//! Nothing is stored for it. Each room is a stream from its newest alert backwards, and the streams are merged.

use std::{
    collections::{BTreeMap, BinaryHeap},
    ops::RangeInclusive,
};

use halyard_model::{CountingRules, Membership, Result, WatchId};
use halyard_partition::View;
use halyard_protocol::{
    history::RoomOf,
    notifications::{ListNotifications, Notified},
};

use crate::{
    alerts::{self, Index},
    events::{Place, Stored},
    labels::{Label, Numbers},
    marks, members, timeline, totals,
    unread::{Member, Verdicts},
    watches,
};

/// Only so many of a room's newest alerts are looked at, so that no request's cost grows with its age.
const NEWEST_ALERTS: u64 = 65_536;
const JUDGED_AT_ONCE: u64 = 8192;

pub fn list(view: &View, query: ListNotifications) -> Result<Vec<Notified>> {
    let before = timeline::place_of(view, query.before);
    let mut streams = Vec::new();
    // Each stream, under a place after which it has nothing. A room that has long been quiet is never opened.
    let mut newest_first = BinaryHeap::new();
    for (rules, rooms) in &query.rooms {
        for room in rooms.iter().take_while(|_| view.has_time()) {
            let (commit, _) = totals::stamped_at(view, room, view.upto());
            newest_first.push((before.min(Place { commit, index: i64::MAX }), streams.len()));
            let member = Member { view, room, user: &query.user };
            streams.push((member, CountingRules::or_default(rules.as_deref()), None, None));
        }
    }
    let mut listed = Vec::new();
    while listed.len() < query.limit as usize
        && view.has_time()
        && let Some((place, nth)) = newest_first.pop()
    {
        let (member, rules, stream, next) = &mut streams[nth];
        if stream.is_none() {
            *stream = Stream::open(*member, rules, before)?;
        }
        let Some(stream) = stream else { continue };
        listed.extend(next.take().and_then(|found| stream.describe(found)));
        *next = stream.next(query.only_highlights, place);
        newest_first.extend(next.as_ref().map(|found| (found.place, nth)));
    }
    Ok(listed)
}

struct Stream<'a> {
    member: Member<'a>,
    rules: &'a CountingRules,
    watched: BTreeMap<WatchId, u64>,
    index: Index<'a>,
    unjudged: RangeInclusive<u64>,
    /// Of those that have been judged last, and are not yet listed.
    verdicts: Verdicts,
}

impl<'a> Stream<'a> {
    /// `None` unless the user is joined.
    fn open(member: Member<'a>, rules: &'a CountingRules, before: Place) -> Result<Option<Self>> {
        let Member { view, room, user } = member;
        let standing = members::room_of(view, RoomOf { room: room.into(), user: user.into() })?;
        let last = standing.and_then(|mut it| it.memberships.pop());
        let Some(join) = last.filter(|last| last.value == Some(Membership::Join)) else {
            return Ok(None);
        };
        let tally_at = |commit| timeline::tally_at(view, room, commit).notifying;
        let newest = totals::at(view, room, view.upto()).tally.notifying;
        let after = tally_at(view.commit_at(join.position))
            .max(alerts::newest(view, room).purged())
            .max(newest.saturating_sub(NEWEST_ALERTS));
        if after >= newest {
            return Ok(None);
        }
        let has_watches = rules.watches().next().is_some();
        Ok(Some(Self {
            member,
            rules,
            watched: if has_watches { watches::set_after(view, room, user) } else { [].into() },
            index: Index::new(view, room, &(after + 1..=newest)),
            unjudged: after + 1..=tally_at(before.commit),
            verdicts: Verdicts::default(),
        }))
    }

    /// The newest that is left before a place.
    fn next(&mut self, only_highlights: bool, before: Place) -> Option<Stored> {
        let Member { view, room, .. } = self.member;
        while view.has_time() {
            let Verdicts { notifying, highlighting } = &mut self.verdicts;
            if only_highlights {
                *notifying &= &*highlighting;
            }
            let Some(number) = notifying.max() else {
                self.judge_more()?;
                continue;
            };
            notifying.remove(number);
            let found = timeline::with_alert(view, room, number, before.commit);
            if let Some(stored) = found.filter(|it| it.place < before) {
                return Some(stored);
            }
        }
        None
    }

    fn judge_more(&mut self) -> Option<()> {
        let (oldest, last) = Some(self.unjudged.clone()).filter(|it| !it.is_empty())?.into_inner();
        let first = oldest.max(last - last % JUDGED_AT_ONCE);
        let mut open = Numbers::new();
        open.insert_range(first..=last);
        // Counting needs no such step, since speaking moves the sender's mark.
        open -= self.index.numbers(Label::SentBy(self.member.user), &(first..=last));
        self.verdicts = self.member.judge(&self.index, self.rules, &self.watched, open);
        self.unjudged = oldest..=first - 1;
        Some(())
    }

    /// For what [`Self::next`] gave last.
    fn describe(&self, stored: Stored) -> Option<Notified> {
        let (Member { view, room, user }, number) = (self.member, stored.tally.notifying);
        let read_upto = match alerts::get(view, room, number)?.thread {
            Some(thread) => marks::thread(view, room, user, None).max(marks::thread(
                view,
                room,
                user,
                Some(&thread.root),
            )),
            None => marks::main(view, room, user).unwrap_or_default().tally.notifying,
        };
        Some(Notified {
            room: room.to_owned(),
            joined: totals::joined_at(view, room, stored.place.commit),
            is_highlight: self.verdicts.highlighting.contains(number),
            is_read: number <= read_upto,
            entry: timeline::entry(view, room, stored)?,
        })
    }
}
