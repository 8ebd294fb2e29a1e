//! Judges that partitions without a majority hold up only those who need them.
//!
//! A loner needs its account's partition and its room's. One that is served at all while the
//! majority is missing needs no failed one, and so must always be served in time.

use std::collections::HashSet;

use super::{Promise, Verdict};
use crate::record::{Micros, Notice, Record, SECOND, Severity};

/// For elections in the partitions that lost one replica, and for any later wake-up.
const BOUND: Micros = 2 * SECOND;

pub fn judge(record: &Record, verdict: &mut Verdict) {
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
