//! Judges delayed events by their rooms' final histories, those before a restore included.

use itertools::Itertools;

use super::{Promise, Verdict};
use crate::record::{Micros, NEVER, Record, Severity};

/// `ended` is when the record's histories were read.
pub fn judge(record: &Record, ended: Micros, verdict: &mut Verdict) {
    for delayed in &record.delayed {
        let Some(history) = record.delayed_histories.get(&delayed.room) else { continue };
        let mut broken = |promise, how| verdict.broken(promise, format!("{delayed:?} {how}"));
        let place = |label: &String| history.iter().position(|(it, _)| it == label);
        let earlier = record.restore.iter().flat_map(|it| it.before.delayed_histories.values());
        let copies = earlier.flatten().chain(history).filter(|(it, _)| *it == delayed.label);
        if delayed.ids.len() > 1 || !copies.into_iter().all_equal() {
            broken(Promise::Once, "was scheduled or sent twice");
        }
        let epochs = record.outages.iter().filter(|it| it.severity == Severity::NewEpoch);
        let may_fail =
            epochs.map(|it| it.span).any(|it| delayed.span.start < it.end && it.start < ended);
        let is_owed = delayed.span.end != NEVER && !delayed.is_cancelled && !may_fail;
        match (place(&delayed.label), &delayed.overwritten_by) {
            (Some(_), _) if delayed.is_cancelled => {
                broken(Promise::Once, "went out, though cancelled")
            }
            (Some(own), Some(later)) if place(later).is_some_and(|later| later < own) => {
                broken(Promise::NeverLate, "landed over the later write");
            }
            (None, None) if is_owed => broken(Promise::Durable, "never went out"),
            _ => {}
        }
    }
}
