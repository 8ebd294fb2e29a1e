//! Replays each reader's polls, and has every answer judged against what the writers knew.
//!
//! Rewound tokens and lost answers make the polls a tree. Each answer is applied to what the
//! client held at the token that it presented.

use std::{collections::HashMap, fmt};

use itertools::iproduct;

use super::{
    Promise, Verdict,
    device_lists::{self, Fetched},
    notes::{Inbox, Notes},
    reads_at_tokens,
    timelines::{Cursors, Timelines},
    values::{Held, Values},
};
use crate::record::{Answer, Micros, NEVER, Outcome, Poll, Reader, Record, SECOND, Severity, Span};

/// One answer under judgement.
pub struct Case<'a, 'v> {
    pub reader: &'a Reader,
    pub poll: &'a Poll,
    pub answer: &'a Answer,
    /// The answer must hold whatever was acknowledged before this. A token is a place in one
    /// order, so this is the poll's start, or the start of a later write that the answer shows.
    pub complete_until: Micros,
    /// A poll, or a bridge's transaction.
    pub what: &'static str,
    pub index: usize,
    pub verdict: &'v mut Verdict,
}

impl Case<'_, '_> {
    pub fn broken(&mut self, promise: Promise, evidence: impl fmt::Display) {
        let (user, index, Poll { since, span, .. }) = (&self.reader.user, self.index, self.poll);
        let poll = format_args!("{} {index} of {user} (since {since:?}, {span:?})", self.what);
        self.verdict.broken(promise, format_args!("{poll}: {evidence}"));
    }

    /// Reports that the answer lacks a write that was acknowledged at this time.
    pub fn lacks(&mut self, acknowledged: Micros, evidence: impl fmt::Display) {
        let before_poll = acknowledged < self.poll.span.start;
        self.broken(if before_poll { Promise::Fresh } else { Promise::Exact }, evidence);
    }
}

#[derive(Clone, Default)]
struct Client<'a> {
    held: Held<'a>,
    cursors: Cursors<'a>,
    inbox: Inbox<'a>,
    fetched: Fetched<'a>,
}

pub fn judge(record: &Record, verdict: &mut Verdict) {
    let (values, notes) = (Values::new(record), Notes::new(record));
    let (timelines, has_history) = (Timelines::new(record), !record.lacks_history());
    for reader in &record.readers {
        let mut clients: HashMap<usize, Client> = HashMap::new();
        let mut acknowledged = Inbox::default();
        for (index, poll) in reader.polls.iter().enumerate() {
            if let Some(restore) = record.restore.as_ref().filter(|r| poll.span.start < r.at) {
                // Of that time, only the deletion of delivered notes can have reached the backup.
                let answer = poll.answer().filter(|_| poll.span.end < restore.backup.end);
                answer.iter().flat_map(|a| &a.notes).for_each(|note| acknowledged.receive(note));
                clients.insert(index, Client::default());
                continue;
            }
            let mut client = poll.since.map(|since| clients[&since].clone()).unwrap_or_default();
            let due = reset_due(record, reader, poll);
            // A poll that began before its epoch ended may acknowledge notes, and then get a reset.
            if due != Reset::Required {
                acknowledged.absorb(&client.inbox);
            }
            if due != Reset::Forbidden && poll.answer().is_some_and(|answer| answer.reset) {
                client = Client { held: client.held, ..Client::default() };
            }
            let Some(answer) = poll.answer() else {
                judge_refusal(reader, poll, verdict);
                continue;
            };
            let shown = timelines.starts(answer).chain(values.starts(answer));
            let complete_until = shown.fold(poll.span.start, Micros::max);
            let case =
                &mut Case { reader, poll, answer, complete_until, what: "poll", index, verdict };
            judge_reset(case, due);
            values.judge(case, &mut client.held);
            if has_history {
                timelines.judge(case, &values, &mut client.cursors);
            }
            notes.judge(case, &mut client.inbox, &acknowledged);
            device_lists::judge(case, &record.key_changes, &mut client.fetched);
            clients.insert(index, client);
        }
        for read in record.reads_at_tokens.iter().filter(|read| read.user == reader.user) {
            let gave_token = |poll: &Poll| poll.answer().is_some_and(|a| a.token == read.token);
            let Some(index) = reader.polls.iter().position(gave_token) else { continue };
            let then = (reader, reader.polls[index].span, &clients[&index].held);
            reads_at_tokens::judge((record, &values), then, read, verdict);
        }
    }
    record.readings.iter().for_each(|reading| values.judge_reading(reading, verdict));
    values.judge_tombstones(record, verdict);
    judge_endings(record, verdict);
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reset {
    Forbidden,
    Allowed,
    Required,
}

/// A token gets a reset if, and only if, a new epoch has begun since it was issued.
fn reset_due(record: &Record, reader: &Reader, poll: &Poll) -> Reset {
    let issued = poll.since.map(|since| reader.polls[since].span);
    let epochs = record.outages.iter().filter(|outage| outage.severity == Severity::NewEpoch);
    let due = iproduct!(issued, epochs.map(|outage| outage.span)).map(|(issued, epoch)| {
        if issued.end < epoch.start && epoch.end < poll.span.start {
            Reset::Required
        } else if epoch.overlaps(Span { start: issued.start, end: poll.span.end }) {
            Reset::Allowed
        } else {
            Reset::Forbidden
        }
    });
    due.max().unwrap_or(Reset::Forbidden)
}

fn judge_reset(case: &mut Case, due: Reset) {
    let Case { reader, answer, .. } = *case;
    let mut joined = answer.rooms.iter().filter(|part| reader.rooms.contains(&part.room));
    match (answer.reset, due) {
        (true, Reset::Forbidden) => {
            case.broken(Promise::Monotonic, "a reset, though no new epoch had begun")
        }
        (false, Reset::Required) => {
            case.broken(Promise::Exact, "no reset for a token of an earlier epoch")
        }
        (true, _) if joined.any(|part| !part.limited) => {
            case.broken(Promise::Exact, "a reset with a timeline that is not limited")
        }
        _ => {}
    }
}

/// A 503 is held for a second, because some clients retry without a pause.
fn judge_refusal(reader: &Reader, poll: &Poll, verdict: &mut Verdict) {
    match poll.outcome {
        Outcome::Refused { status: 503, .. } if poll.span.end - poll.span.start < SECOND => {
            verdict.broken(
                Promise::Recovers,
                format!("{} was refused at once: {poll:?}", reader.user),
            );
        }
        Outcome::Refused { status, .. } if ![429, 503].contains(&status) => {
            verdict.broken(Promise::Monotonic, format!("{} lost its token: {poll:?}", reader.user));
        }
        _ => {}
    }
}

/// An answer after the last write must be complete, which makes Fresh cover eventual delivery.
fn judge_endings(record: &Record, verdict: &mut Verdict) {
    let last_write = record.writes().map(|(span, _)| span.end).filter(|&end| end != NEVER).max();
    for reader in &record.readers {
        let is_final = |poll: &Poll| {
            Some(poll.span.start) > last_write && poll.answer().is_some_and(|a| a.notes.is_empty())
        };
        if !reader.polls.iter().any(is_final) {
            verdict.broken(Promise::Recovers, format!("{} never caught up", reader.user));
        }
    }
}
