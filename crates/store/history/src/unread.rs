//! Counts what a member has not read, by trying their push rules on sets of alerts.
//!
//! It starts from the numbers after the member's marks. Each rule in turn takes those that have all
//! its [labels](Label), as it would take one event. No event is read, and no text is matched.

use std::{collections::BTreeMap, ops::RangeInclusive};

use halyard_model::{
    Backlog, Count, CountingRule, CountingRules, Result, Tally, Traits, Unread, Urgency, WatchId,
};
use halyard_partition::View;
use halyard_protocol::{
    history::CountUnread,
    push::{Badge, CountBadge},
};
use ruma::{RoomId, UserId};

use crate::{
    alerts::{self, Index},
    labels::{Label, Numbers},
    marks, totals, watches,
};

pub fn read(view: &View, query: CountUnread) -> Result<Unread> {
    let tally = totals::at(view, &query.room, view.upto()).tally;
    let member = Member { view, room: &query.room, user: &query.user };
    Ok(member.count(query.rules.as_deref(), query.threads_listed, tally))
}

pub fn read_badge(view: &View, CountBadge { room, user, rules }: CountBadge) -> Result<Badge> {
    let tally = totals::at(view, &room, view.upto()).tally;
    let member = Member { view, room: &room, user: &user };
    let mut missed_calls = 0;
    let unread = member.count_and(rules.as_deref(), 0, tally, |index, notifying| {
        let calls = index.numbers(Label::Trait(Traits::CALL), &span(notifying));
        missed_calls = calls.intersection_len(notifying);
    });
    Ok(Badge { unread: unread.total().notifications, missed_calls })
}

#[derive(Clone, Copy)]
pub struct Member<'a> {
    pub view: &'a View,
    pub room: &'a RoomId,
    pub user: &'a UserId,
}

impl Member<'_> {
    /// `tally` is the room's at the horizon.
    pub fn count(
        self,
        rules: Option<&CountingRules>,
        threads_listed: usize,
        tally: Tally,
    ) -> Unread {
        self.count_and(rules, threads_listed, tally, |_, _| {})
    }

    /// Also shows `inspect` the alerts that count, unless all are plain.
    fn count_and(
        self,
        rules: Option<&CountingRules>,
        threads_listed: usize,
        tally: Tally,
        inspect: impl FnOnce(&Index, &Numbers),
    ) -> Unread {
        let (Self { view, room, user }, last) = (self, tally.notifying);
        let own_watches = || rules.into_iter().flat_map(CountingRules::watches);
        let watched =
            own_watches().next().map(|_| watches::set_after(view, room, user)).unwrap_or_default();
        let watched_after =
            own_watches().try_fold(0, |last, id| Some(*watched.get(&id)?.max(&last)));
        let mut unread = Unread { tally, watched_after, ..Unread::default() };
        let Some(mark) = (last > 0).then(|| marks::main(view, room, user)).flatten() else {
            return unread;
        };
        let (main_read, newest) = (mark.tally.notifying.min(last), alerts::newest(view, room));
        let threads_read = (newest.in_thread > 0).then(|| marks::thread(view, room, user, None));
        let threads_read = threads_read.filter(|read| *read < newest.in_thread).unwrap_or(last);
        let [main_read, threads_read] =
            [main_read, threads_read].map(|read| read.max(newest.purged().min(last)));
        let all_read = main_read.min(threads_read);
        if all_read == last || rules.is_none() && newest.any <= all_read {
            unread.main.add(main_read, last, Urgency::Notify);
            return unread;
        }
        let range = all_read + 1..=last;
        let index = &Index::new(view, room, &range);
        let (mut main, mut replies) = (Numbers::new(), index.numbers(Label::Reply, &range));
        main.insert_range(main_read + 1..=last);
        main -= &replies;
        replies.remove_range(..=threads_read);
        let read_in_threads = Label::ReadBy(user).read(view, room, &span(&replies));
        unread.read_in_threads = read_in_threads.max().unwrap_or(0);
        replies -= read_in_threads;

        let verdicts =
            self.judge(index, CountingRules::or_default(rules), &watched, &main | &replies);
        inspect(index, &verdicts.notifying);
        let newest_silenced = |all: &Numbers| (all - &verdicts.notifying).max().unwrap_or(0);
        unread.silenced_in_main = newest_silenced(&main);
        unread.silenced_in_threads = newest_silenced(&replies);
        unread.main = verdicts.backlog(&main);
        replies &= &verdicts.notifying;
        while unread.threads.len() < threads_listed
            && view.has_time()
            && let Some(newest) = replies.max()
            && let Some(thread) = alerts::get(view, room, newest).and_then(|alert| alert.thread)
        {
            let range = thread.first.max(threads_read + 1)..=newest;
            let own = Label::InThread(&thread.root).read(view, room, &range) & &replies;
            unread.threads.insert(thread.root, verdicts.backlog(&own));
            replies -= own;
        }
        unread.unlisted = verdicts.backlog(&replies);
        unread
    }

    /// Does to each of `open` what [`CountingRules::urgency`] does to one alert.
    pub fn judge(
        self,
        index: &Index,
        rules: &CountingRules,
        watched: &BTreeMap<WatchId, u64>,
        mut open: Numbers,
    ) -> Verdicts {
        let with = |among: &Numbers, label| index.numbers(label, &span(among)) & among;
        let ignored = rules.ignored.iter().map(|user| Label::SentBy(user));
        let never = [Label::Trait(Traits::REDACTED), Label::HiddenFrom(self.user)];
        for label in never.into_iter().chain(ignored).take_while(|_| self.view.has_time()) {
            open -= with(&open, label);
        }
        let mut verdicts = Verdicts::default();
        for rule in rules.rules.iter().take_while(|_| self.view.has_time()) {
            let CountingRule { traits, sender, names_reader, watch, urgency } = rule;
            let mut labels = (watch.map(Label::Meets).into_iter())
                .chain(sender.as_deref().map(Label::SentBy))
                .chain(names_reader.then_some(Label::Names(self.user)))
                .chain(traits.each().rev().map(Label::Trait));
            let first = labels.next().map_or_else(|| open.clone(), |label| with(&open, label));
            let mut met = labels.fold(first, |met, label| with(&met, label));
            if let Some(watch) = watch {
                met.remove_range(..=watched.get(watch).copied().unwrap_or(u64::MAX));
            }
            open -= &met;
            if *urgency == Urgency::Highlight {
                verdicts.highlighting |= &met;
            }
            if *urgency != Urgency::Silent {
                verdicts.notifying |= met;
            }
        }
        verdicts
    }
}

/// It is empty if `numbers` is.
fn span(numbers: &Numbers) -> RangeInclusive<u64> {
    numbers.min().unwrap_or(1)..=numbers.max().unwrap_or(0)
}

#[derive(Default)]
pub struct Verdicts {
    pub notifying: Numbers,
    pub highlighting: Numbers,
}

impl Verdicts {
    fn backlog(&self, numbers: &Numbers) -> Backlog {
        let (notifying, highlighting) = (numbers & &self.notifying, numbers & &self.highlighting);
        let (first, newest) = span(&notifying).into_inner();
        let last = |numbers: &Numbers| {
            let ages = numbers.iter().rev().map(|number| newest - number);
            ages.take_while(|age| *age < u64::BITS.into()).map(|age| 1 << age).sum()
        };
        Backlog {
            read: first - 1,
            newest,
            count: Count { notifications: notifying.len(), highlights: highlighting.len() },
            last_notifications: last(&notifying),
            last_highlights: last(&highlighting),
        }
    }
}
