//! Judges that each one-time key is given out once, unless a new epoch has dropped it.

use std::collections::HashMap;

use itertools::Itertools;

use super::{Promise, Verdict};
use crate::record::{Micros, NEVER, OneTimeKeys, Record, Severity, Span};

/// Every key that was left had been claimed by `drained`.
pub fn judge(record: &Record, drained: Micros, verdict: &mut Verdict) {
    let keys = &record.one_time_keys;
    for key in keys.claimed.iter().map(|(key, _)| key).duplicates() {
        verdict.broken(Promise::Once, format!("the one-time key {key} was given out twice"));
    }
    let renewals = record.outages.iter().filter(|outage| outage.severity == Severity::NewEpoch);
    let renewals = renewals.map(|outage| outage.span).filter(|it| it.end < drained).collect_vec();
    let claimed: HashMap<_, _> = keys.claimed.iter().map(|(key, claim)| (key, claim)).collect();
    for (key, upload) in &keys.uploaded {
        let Some(claim) = claimed.get(key) else { continue };
        if renewals.iter().any(|renewal| upload.end < renewal.start && renewal.end < claim.start) {
            verdict.broken(Promise::Once, format!("the one-time key {key} outlived its epoch"));
        }
    }
    let starts = [0].into_iter().chain(renewals.iter().map(|it| it.end));
    let ends = renewals.iter().map(|it| it.start).chain([NEVER]);
    for (start, end) in starts.zip(ends) {
        judge_epoch(keys, &claimed, Span { start, end }, verdict);
    }
}

/// Keys go out oldest first. So an epoch that dropped the rest still owes those before its last claimed one.
fn judge_epoch(
    keys: &OneTimeKeys,
    claimed: &HashMap<&String, &Span>,
    epoch: Span,
    verdict: &mut Verdict,
) {
    let uploaded =
        keys.uploaded.iter().filter(|(_, it)| epoch.start <= it.start && it.end < epoch.end);
    let (given, left): (Vec<_>, Vec<_>) = uploaded.partition(|(key, _)| claimed.contains_key(key));
    let owed_until = match epoch.end {
        NEVER => NEVER,
        _ => given.iter().map(|(_, upload)| upload.start).max().unwrap_or_default(),
    };
    let missing = left.iter().filter(|(_, upload)| upload.end < owed_until);
    let missing = missing.map(|(key, _)| key).collect_vec();
    // A claim that began during the renewal matters only if a newer key was still given after it.
    let last_claim = given.iter().map(|(key, _)| claimed[key].end).fold(epoch.end, Micros::max);
    let may_have_taken = |claim: &&Span| epoch.start <= claim.end && claim.start <= last_claim;
    let doubtful = keys.doubtful_claims.iter().filter(may_have_taken).count();
    if missing.len() > doubtful {
        let evidence =
            format!("{doubtful} unanswered claims, but {missing:?} were never given out");
        verdict.broken(Promise::Durable, evidence);
    }
}
