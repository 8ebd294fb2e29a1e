//! Judges what remote servers were sent: all that concerns them, in order, and nothing else.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;

use super::{Promise, Verdict};
use crate::record::{Federation, Record, SECOND, Span};

pub fn judge(record: &Record, verdict: &mut Verdict) {
    let federation = &record.federation;
    for (server, export) in record.missing_exports() {
        // Typing is dropped if it cannot be sent at once.
        let soon = Span { end: export.span.end + 2 * SECOND, ..export.span };
        if export.stream != Federation::TYPING || record.is_calm(soon) {
            verdict.broken(Promise::Durable, format!("{server} never got {export:?}"));
        }
    }
    let spans: HashMap<_, _> = federation.exports.iter().map(|e| (&e.label, e.span)).collect();
    let messages: HashSet<_> = record.messages.iter().map(|message| &message.label).collect();
    for (server, streams) in &federation.received {
        for (stream, labels) in streams {
            if !federation.audiences.get(stream).is_some_and(|all| all.contains(server)) {
                verdict.broken(Promise::Private, format!("{server} was sent {stream}"));
            }
            if stream == Federation::TYPING {
                continue;
            }
            let mut latest_start = 0;
            let overtaken = labels.iter().find(|label| {
                let Some(span) = spans.get(label) else { return false };
                latest_start = span.start.max(latest_start);
                span.end < latest_start
            });
            let mut history = record.histories.get(stream).into_iter().flatten();
            let mut said = labels.iter().filter(|label| messages.contains(label));
            if let Some(label) = overtaken.or(said.find(|label| !history.contains(label))) {
                verdict.broken(Promise::Ordered, format!("{server} got {label} out of order"));
            }
        }
    }
}
