//! Judges the state, receipts and account data that a client holds after each answer.
//!
//! A key has one writer, so its versions form a line. The client must hold one that is no older
//! than the last acknowledged, no older than the one it held before, and already sent.

use std::collections::{BTreeSet, HashMap};

use itertools::Itertools;

use super::{Promise, Verdict, polls::Case};
use crate::record::{Answer, Entry, JOIN, Key, MEMBER, Micros, Poll, Record, Span, Version};

pub struct Values<'a>(HashMap<&'a Key, Vec<&'a Version>>);

#[derive(Clone, Default)]
pub struct Held<'a> {
    values: imbl::HashMap<&'a Key, &'a Option<String>>,
    /// How many of each key's versions the client has certainly passed.
    counts: imbl::HashMap<&'a Key, usize>,
    /// Receipts that a sliding sync has left out, with how many versions it need never send.
    spared: imbl::HashMap<&'a Key, usize>,
}

fn is_join(membership: &Option<String>) -> bool {
    membership.as_deref() == Some(JOIN)
}

fn value_after<'a>(line: &[&'a Version], count: usize) -> &'a Option<String> {
    line[..count].last().map_or(&None, |version| &version.value)
}

impl<'a> Held<'a> {
    pub fn apply(&mut self, answer: &'a Answer) {
        answer.changes.iter().for_each(|(key, _)| _ = self.spared.remove(key));
        self.values.extend(answer.changes.iter().map(|(key, value)| (key, value)));
    }

    fn value(&self, key: &Key) -> &Option<String> {
        self.values.get(key).copied().unwrap_or(&None)
    }

    pub fn members(&self, room: &str) -> BTreeSet<String> {
        let joined = self.values.iter().filter(|(key, value)| key.kind == MEMBER && is_join(value));
        joined.filter(|(key, _)| key.owner == room).map(|(key, _)| key.name.clone()).collect()
    }
}

impl<'a> Values<'a> {
    pub fn new(record: &'a Record) -> Self {
        Self(record.versions.iter().into_group_map_by(|version| &version.key))
    }

    /// The first version with this value, and how many versions there are up to it.
    fn first_with(&self, (key, value): &Entry) -> Option<(usize, &Version)> {
        let (index, version) = self.0.get(key)?.iter().find_position(|v| v.value == *value)?;
        Some((index + 1, version))
    }

    /// When the state events in this answer's timelines were sent.
    pub fn starts(&self, answer: &Answer) -> impl Iterator<Item = Micros> {
        answer.in_timelines.iter().filter_map(|entry| Some(self.first_with(entry)?.1.span.start))
    }

    fn memberships(&self, user: &str, room: &str) -> &[&'a Version] {
        self.0.get(&Key::new(room, MEMBER, user)).map_or(&[], Vec::as_slice)
    }

    pub fn is_stranger(&self, user: &str, room: &str, at: Micros) -> bool {
        self.memberships(user, room).first().is_none_or(|first| at < first.span.start)
    }

    pub fn joined_within(&self, user: &str, room: &str, span: Span) -> bool {
        let mut joins =
            self.memberships(user, room).iter().filter(|version| is_join(&version.value));
        joins.any(|join| span.start < join.span.start && join.span.end < span.end)
    }

    /// Whether a user who comes and goes can have been in the room at some moment of the span.
    pub fn may_be_member(&self, user: &str, room: &str, span: Span) -> bool {
        let versions = self.memberships(user, room);
        let settled = versions.partition_point(|version| version.span.end < span.start);
        let possible = versions[settled.saturating_sub(1)..].iter();
        possible.take_while(|v| v.span.start <= span.end).any(|version| is_join(&version.value))
    }

    /// A reading must be a value that was current while it was made.
    pub fn judge_reading(&self, reading: &Version, verdict: &mut Verdict) {
        let line = self.0.get(&reading.key).map_or(&[][..], Vec::as_slice);
        let acknowledged = line.partition_point(|version| version.span.end < reading.span.start);
        let sent = line.partition_point(|version| version.span.start <= reading.span.end);
        if !(acknowledged..=sent).any(|count| *value_after(line, count) == reading.value) {
            verdict
                .broken(Promise::Durable, format!("read {reading:?}, after {acknowledged} writes"));
        }
    }

    /// Every worker gives one deletion the same tombstone.
    pub fn judge_tombstones(&self, record: &Record, verdict: &mut Verdict) {
        let answers = record.readers.iter().flat_map(|r| &r.polls).filter_map(Poll::answer);
        let tombstones = answers.flat_map(|answer| &answer.tombstones).unique();
        for (key, ids) in tombstones.map(|(key, id)| (key, id)).into_group_map() {
            let versions = self.0.get(key).into_iter().flatten();
            if ids.contains(&&None) || ids.len() > versions.filter(|v| v.value.is_none()).count() {
                verdict.broken(Promise::Exact, format!("{key:?} has the tombstones {ids:?}"));
            }
        }
    }

    pub fn judge(&self, case: &mut Case<'a, '_>, held: &mut Held<'a>) {
        let reader = case.reader;
        self.spare_receipts(case, held);
        held.apply(case.answer);
        let visited = self.0.keys().filter(|key| key.kind == MEMBER && key.name == reader.user);
        let (visiting, away): (Vec<&Key>, Vec<&Key>) =
            visited.partition(|key| is_join(held.value(key)));
        self.judge_keys(case, held, |key| {
            key.owner == reader.user
                || reader.rooms.contains(&key.owner)
                || visiting.iter().any(|membership| membership.owner == key.owner)
                || away.contains(&key)
        });
    }

    /// With a whole room, a sliding sync need not send others' receipts for events before its timeline.
    fn spare_receipts(&self, case: &Case, held: &mut Held<'a>) {
        for (room, timeline) in &case.answer.whole_rooms {
            let is_anothers = |key: &Key| {
                key.owner == *room && key.kind == Key::RECEIPT && key.name != case.reader.user
            };
            for (&key, line) in self.0.iter().filter(|(key, _)| is_anothers(key)) {
                let acknowledged = line.partition_point(|it| it.span.end < case.complete_until);
                let sent = line.partition_point(|it| it.span.start <= case.poll.span.end);
                let is_earlier = |&count: &usize| {
                    value_after(line, count).as_ref().is_none_or(|id| !timeline.contains(id))
                };
                held.spared.extend((acknowledged..=sent).rfind(is_earlier).map(|it| (key, it)));
            }
        }
    }

    pub fn judge_keys(&self, case: &mut Case, held: &mut Held<'a>, is_owed: impl Fn(&Key) -> bool) {
        for (&key, versions) in self.0.iter().filter(|(key, _)| is_owed(key)) {
            self.judge_key(case, held, key, versions);
        }
    }

    fn judge_key(&self, case: &mut Case, held: &mut Held<'a>, key: &'a Key, line: &[&Version]) {
        let value = held.value(key).clone();
        let passed = held.counts.get(key).copied().unwrap_or(0);
        let acknowledged = line.partition_point(|version| version.span.end < case.complete_until);
        let sent = line.partition_point(|version| version.span.start <= case.poll.span.end);
        if held.spared.get(key).is_some_and(|&spared| acknowledged <= spared) {
            return;
        }
        let shown = case.answer.in_timelines.iter().filter(|entry| entry.0 == *key);
        let shown = shown.filter_map(|entry| Some(self.first_with(entry)?.0)).collect_vec();
        if !shown.is_sorted() {
            case.broken(Promise::Once, format!("an old write to {key:?} took effect again"));
        }
        let shown = shown.into_iter().max().unwrap_or(0);
        let fits = |&count: &usize| *value_after(line, count) == value;

        if let Some(count) = (passed.max(acknowledged).max(shown)..=sent).find(fits) {
            if count != passed {
                held.counts.insert(key, count);
            }
            return;
        }
        match (0..=sent).rfind(fits) {
            Some(count) if count < passed => {
                case.broken(Promise::Monotonic, format!("{key:?} went back to {value:?}"));
            }
            Some(count) if count < acknowledged => {
                let missed = line[count];
                case.lacks(missed.span.end, format!("holds {value:?}, and lacks {missed:?}"));
            }
            Some(_) => case.broken(Promise::Exact, format!("{key:?} is behind the timeline")),
            None => case.broken(Promise::Exact, format!("nobody had set {key:?} to {value:?}")),
        }
    }
}
