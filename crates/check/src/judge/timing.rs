//! Measures the worst delays round each outage, and judges those that have a bound.

use std::{collections::HashMap, fmt};

use itertools::Itertools;
use serde::Serialize;

use super::{Promise, Verdict};
use crate::record::{
    Act, Answer, Entry, Key, MEMBER, Micros, NEVER, NoteId, Outcome, Reader, Record, SECOND,
    Severity, Span,
};

/// A poll that is sent just as its worker stops listening cannot be saved.
const UNTIL_ACCEPTED: Micros = SECOND / 10;

/// A row for calm times, and one for each outage. A delay counts for the gravest that it overlaps.
#[derive(Debug, Default, Serialize)]
pub struct Times(pub Vec<Worst>);

#[derive(Debug, Default, Serialize)]
pub struct Worst {
    pub outage: String,
    pub severity: Option<Severity>,
    /// From a write's first attempt to its acknowledgement.
    pub write: Micros,
    /// From the first sign that a change was committed until a lasting member has it.
    pub wake: Micros,
    /// The same for typing and receipts, which may be held back.
    pub murmur: Micros,
    /// From a poll's broken connection until the device's next answer.
    pub takeover: Micros,
}

#[derive(Clone, Copy)]
enum Delay {
    Write,
    Wake,
    Murmur,
    Takeover,
}

impl fmt::Display for Times {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "worst ms: write   wake murmur takeover")?;
        self.0.iter().try_for_each(|row| {
            let [write, wake, murmur, takeover] =
                [row.write, row.wake, row.murmur, row.takeover].map(|us| us / 1000);
            write!(f, "\n{write:>15} {wake:>6} {murmur:>6} {takeover:>8}  {}", row.outage)
        })
    }
}

pub fn judge(record: &Record, verdict: &mut Verdict) {
    let calm = Worst { outage: "no fault".into(), ..Worst::default() };
    let rows = record.outages.iter().map(|outage| Worst {
        outage: outage.name.clone(),
        severity: Some(outage.severity),
        ..Worst::default()
    });
    verdict.times = Times([calm].into_iter().chain(rows).collect());
    // A parent that was held back counts as sent with its child, but is a second transaction.
    let children = record.messages.iter().filter(|m| record.after_gaps.contains(&m.label));
    let sent_later: HashMap<_, _> =
        children.filter_map(|child| Some((child.after.as_deref()?, child.span.end))).collect();
    for (span, what) in record.writes().dedup().filter(|(span, _)| span.end != NEVER) {
        let start = sent_later.get(what).copied().filter(|&start| start <= span.end);
        let span = Span { start: start.unwrap_or(span.start), ..span };
        measure(record, verdict, Delay::Write, span, format_args!("a write ({what})"));
    }
    for (span, user, change) in wakes(record) {
        measure(record, verdict, change.delay(), span, format_args!("{change:?} reaching {user}"));
    }
    for login in &record.logins {
        let Some((logout, end)) = login.logout.zip(login.unparked) else { continue };
        if logout.end < end && end != NEVER {
            let span = Span { start: logout.end, end };
            measure(record, verdict, Delay::Wake, span, format_args!("{}'s logout", login.user));
        }
    }
    for transcript in &record.transcripts {
        for view in &transcript.views {
            let Some(Act { event, span, .. }) = view.awaits.map(|act| &transcript.acts[act]) else {
                continue;
            };
            let span = Span { start: span.end.min(view.span.end), end: view.span.end };
            measure(
                record,
                verdict,
                Delay::Wake,
                span,
                format_args!("{event} in {}", transcript.room),
            );
        }
    }
    for reader in &record.readers {
        judge_failed_polls(record, reader, verdict);
        for span in takeovers(reader) {
            measure(record, verdict, Delay::Takeover, span, format_args!("moving {}", reader.user));
        }
    }
}

fn judge_failed_polls(record: &Record, reader: &Reader, verdict: &mut Verdict) {
    for poll in reader.polls.iter().filter(|poll| poll.answer().is_none()) {
        let during = record.outages.iter().filter(|outage| outage.span.overlaps(poll.span));
        let Some(outage) = during.max_by_key(|outage| outage.severity) else { continue };
        let was_accepted = poll.span.start + UNTIL_ACCEPTED < outage.span.start;
        if outage.severity == Severity::Planned
            || outage.severity == Severity::WorkerStops && was_accepted
        {
            verdict.broken(
                Promise::KeepsPolls,
                format!("{} lost {poll:?}, during: {}", reader.user, outage.name),
            );
        }
    }
}

fn measure(
    record: &Record,
    verdict: &mut Verdict,
    delay: Delay,
    span: Span,
    what: impl fmt::Display,
) {
    let took = span.end - span.start;
    let during = record.outages.iter().zip(1..).filter(|(outage, _)| outage.span.overlaps(span));
    let gravest = during.max_by_key(|(outage, _)| outage.severity);
    let row = &mut verdict.times.0[gravest.map_or(0, |(_, row)| row)];
    let (promise, worst) = match delay {
        Delay::Write => (Promise::WritesResume, &mut row.write),
        Delay::Wake => (Promise::Prompt, &mut row.wake),
        Delay::Murmur => (Promise::Prompt, &mut row.murmur),
        Delay::Takeover => (Promise::Takeover, &mut row.takeover),
    };
    let bound = match (delay, row.severity) {
        (Delay::Write, severity) if severity <= Some(Severity::Death) => SECOND,
        (Delay::Takeover, severity) if severity > Some(Severity::Death) => NEVER,
        (_, severity) if severity <= Some(Severity::Single) => 2 * SECOND,
        _ => NEVER,
    };
    *worst = took.max(*worst);
    if took > bound {
        let evidence = format!("{what} took {} ms, {span:?}, during: {}", took / 1000, row.outage);
        verdict.broken(promise, evidence);
    }
}

/// Something that wakes a poll.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Change<'a> {
    Message(&'a str),
    Value(&'a Key, &'a str),
    Note(&'a NoteId),
    Typing(&'a str),
}

impl Change<'_> {
    fn delay(self) -> Delay {
        match self {
            Self::Typing(_) => Delay::Murmur,
            Self::Value(key, _) if key.kind == Key::RECEIPT => Delay::Murmur,
            _ => Delay::Wake,
        }
    }
}

fn acknowledgements(record: &Record) -> HashMap<Change<'_>, Micros> {
    let messages = record.messages.iter().map(|m| (Change::Message(&m.label), m.span.end));
    // Reversed, so that a value that comes back keeps its first time.
    let versions = record.versions.iter().rev().filter(|version| version.key.kind != MEMBER);
    let values =
        versions.filter_map(|v| Some((Change::Value(&v.key, v.value.as_ref()?), v.span.end)));
    let notes = record.notes.iter().map(|note| (Change::Note(&note.id), note.span.end));
    let notices = record.notices.iter().map(|n| (Change::Typing(&n.user), n.span.end));
    messages.chain(values).chain(notes).chain(notices).collect()
}

/// What an answer shows of the reader's account and its lasting rooms.
fn changes<'a>(reader: &'a Reader, answer: &'a Answer) -> impl Iterator<Item = Change<'a>> {
    let parts = answer.rooms.iter().filter(|part| reader.rooms.contains(&part.room));
    let messages = parts.flat_map(|part| &part.messages).map(|label| Change::Message(label));
    let is_lasting =
        |(key, _): &&Entry| key.owner == reader.user || reader.rooms.contains(&key.owner);
    let entries = answer.changes.iter().filter(is_lasting);
    let values = entries.filter_map(|(key, value)| Some(Change::Value(key, value.as_ref()?)));
    let typists = answer.typists.iter().map(|user| Change::Typing(user));
    messages.chain(values).chain(answer.notes.iter().map(Change::Note)).chain(typists)
}

fn wakes(record: &Record) -> Vec<(Span, &str, Change<'_>)> {
    let mut committed = acknowledgements(record);
    let mut arrivals = HashMap::new();
    for reader in &record.readers {
        let mut newest_answer = 0;
        for (poll, answer) in reader.polls.iter().filter_map(|p| Some((p, p.answer()?))) {
            for change in changes(reader, answer) {
                let Some(at) = committed.get_mut(&change) else { continue };
                *at = poll.span.end.min(*at);
                // An earlier answer that began after the commit had it, or left it in a gap.
                if *at >= newest_answer {
                    arrivals.entry((&*reader.user, change)).or_insert(poll.span.end);
                }
            }
            newest_answer = poll.span.start;
        }
    }
    let span = |change, end| Span { start: committed[&change], end };
    arrivals.into_iter().map(|((user, change), end)| (span(change, end), user, change)).collect()
}

fn takeovers(reader: &Reader) -> Vec<Span> {
    let (mut broken_at, mut spans) = (None, Vec::new());
    for poll in &reader.polls {
        match poll.outcome {
            Outcome::Unanswered => broken_at = broken_at.or(Some(poll.span.end)),
            Outcome::Answered(_) => {
                spans.extend(broken_at.take().map(|start| Span { start, end: poll.span.end }));
            }
            Outcome::Refused { .. } => {}
        }
    }
    spans
}
