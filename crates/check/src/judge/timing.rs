//! Measures the worst delays round each outage, and judges those that have a bound.

use std::{collections::HashMap, fmt};

use itertools::Itertools;
use serde::Serialize;

use super::{Promise, Verdict};
use crate::record::{Micros, NEVER, Outcome, Reader, Record, SECOND, Severity, Span};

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
    /// From the first sign that a message was committed until a lasting member has it.
    pub wake: Micros,
    /// From a poll's broken connection until the device's next answer.
    pub takeover: Micros,
}

impl fmt::Display for Times {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "worst ms: write   wake takeover")?;
        self.0.iter().try_for_each(|row| {
            let [write, wake, takeover] = [row.write, row.wake, row.takeover].map(|us| us / 1000);
            write!(f, "\n{write:>15} {wake:>6} {takeover:>8}  {}", row.outage)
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
    for (span, what) in record.writes().dedup().filter(|(span, _)| span.end != NEVER) {
        measure(record, verdict, Promise::WritesResume, span, format_args!("a write ({what})"));
    }
    for (span, user, label) in wakes(record) {
        measure(record, verdict, Promise::Prompt, span, format_args!("{label} reaching {user}"));
    }
    for reader in &record.readers {
        judge_failed_polls(record, reader, verdict);
        for span in takeovers(reader) {
            measure(
                record,
                verdict,
                Promise::Takeover,
                span,
                format_args!("moving {}", reader.user),
            );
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
    promise: Promise,
    span: Span,
    what: impl fmt::Display,
) {
    let took = span.end - span.start;
    let during = record.outages.iter().zip(1..).filter(|(outage, _)| outage.span.overlaps(span));
    let gravest = during.max_by_key(|(outage, _)| outage.severity);
    let row = &mut verdict.times.0[gravest.map_or(0, |(_, row)| row)];
    let (worst, bound, holds_through) = match promise {
        Promise::WritesResume => (&mut row.write, SECOND, Severity::Death),
        Promise::Takeover => (&mut row.takeover, 2 * SECOND, Severity::Death),
        _ => (&mut row.wake, 2 * SECOND, Severity::Single),
    };
    *worst = took.max(*worst);
    if took > bound && row.severity <= Some(holds_through) {
        let evidence = format!("{what} took {} ms, {span:?}, during: {}", took / 1000, row.outage);
        verdict.broken(promise, evidence);
    }
}

fn wakes(record: &Record) -> Vec<(Span, &str, &str)> {
    let mut committed: HashMap<&str, Micros> =
        record.messages.iter().map(|message| (&*message.label, message.span.end)).collect();
    let mut arrivals = HashMap::new();
    for reader in &record.readers {
        let mut newest_answer = 0;
        for (poll, answer) in reader.polls.iter().filter_map(|p| Some((p, p.answer()?))) {
            let parts = answer.rooms.iter().filter(|part| reader.rooms.contains(&part.room));
            for label in parts.flat_map(|part| &part.messages) {
                let Some(at) = committed.get_mut(&**label) else { continue };
                *at = poll.span.end.min(*at);
                // An earlier answer that began after the commit had it, or left it in a gap.
                if *at >= newest_answer {
                    arrivals.entry((&*reader.user, &**label)).or_insert(poll.span.end);
                }
            }
            newest_answer = poll.span.start;
        }
    }
    let span = |label, end| Span { start: committed[label], end };
    arrivals.into_iter().map(|((user, label), end)| (span(label, end), user, label)).collect()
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
