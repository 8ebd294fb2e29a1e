//! Judges that each one-time key is given out once, unless a new epoch has dropped it.

use std::collections::HashMap;

use itertools::Itertools;

use super::{Promise, Verdict};
use crate::record::{NEVER, Record, Severity, Span};

pub fn judge(record: &Record, verdict: &mut Verdict) {
    let keys = &record.one_time_keys;
    for key in keys.claimed.iter().map(|(key, _)| key).duplicates() {
        verdict.broken(Promise::Once, format!("the one-time key {key} was given out twice"));
    }
    let epochs = record.outages.iter().filter(|outage| outage.severity == Severity::NewEpoch);
    let epochs = epochs.map(|outage| outage.span).collect_vec();
    let claimed: HashMap<_, _> = keys.claimed.iter().map(|(key, claim)| (key, claim)).collect();
    for (key, upload) in &keys.uploaded {
        let Some(claim) = claimed.get(key) else { continue };
        if epochs.iter().any(|epoch| upload.end < epoch.start && epoch.end < claim.start) {
            verdict.broken(Promise::Once, format!("the one-time key {key} outlived its epoch"));
        }
    }

    let kept_from = epochs.iter().map(|epoch| epoch.end).max().unwrap_or_default();
    let is_kept = |upload: &Span| upload.end != NEVER && upload.start >= kept_from;
    let kept = keys.uploaded.iter().filter(|(_, upload)| is_kept(upload)).map(|(key, _)| key);
    let missing = kept.filter(|key| !claimed.contains_key(key)).collect_vec();
    let doubtful = keys.doubtful_claims.iter().filter(|claim| claim.end >= kept_from).count();
    if missing.len() > doubtful {
        let evidence =
            format!("{doubtful} unanswered claims, but {missing:?} were never given out");
        verdict.broken(Promise::Durable, evidence);
    }
}
