//! Judges that partitions without a majority hold up only those who need them.
//!
//! A loner needs its account's partition and its room's. One that is served at all while the
//! majority is missing needs no failed one, and so must always be served in time. Another server's
//! transaction gets 202 only while a majority is missing, or while the spool empties.

use std::collections::HashSet;

use super::{Promise, Verdict};
use crate::record::{Micros, Notice, Record, SECOND, Severity, Span};

/// For elections in the partitions that lost one replica, and for any later wake-up.
const BOUND: Micros = 2 * SECOND;
/// A spool that has failed pauses for up to 5 s.
const SPOOL_EMPTIES_WITHIN: Micros = 5 * SECOND + BOUND;

pub fn judge(record: &Record, verdict: &mut Verdict) {
    for span in &record.spooled {
        let lately = Span { start: span.start.saturating_sub(SPOOL_EMPTIES_WITHIN), ..*span };
        let mut grave = record.outages.iter().filter(|it| it.severity >= Severity::NoQuorum);
        if !grave.any(|outage| outage.span.overlaps(lately)) {
            verdict.broken(Promise::Contained, format!("a needless 202: {span:?}"));
        }
    }
    for outage in record.outages.iter().filter(|outage| outage.severity == Severity::NoQuorum) {
        let during = outage.span.start + BOUND..outage.span.end;
        let echoes = || record.echoes.iter().filter(|echo| during.contains(&echo.span.start));
        let served = echoes().filter(|echo| during.contains(&echo.span.end));
        let spared: HashSet<_> = served.map(|echo| &echo.user).collect();
        if spared.is_empty() {
            verdict.broken(Promise::Contained, "no loner was served without a quorum");
        }
        let is_late = |echo: &&Notice| echo.span.end - echo.span.start > BOUND;
        for echo in echoes().filter(is_late).filter(|echo| spared.contains(&echo.user)) {
            verdict.broken(Promise::Contained, format!("held up: {echo:?}"));
        }
    }
}
