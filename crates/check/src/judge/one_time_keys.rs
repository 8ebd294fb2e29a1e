//! Judges that each one-time key is given out once.

use std::collections::HashSet;

use itertools::Itertools;

use super::{Promise, Verdict};
use crate::record::{NEVER, OneTimeKeys};

pub fn judge(keys: &OneTimeKeys, verdict: &mut Verdict) {
    let claimed = keys.claimed.iter().map(|(key, _)| key);
    for key in claimed.clone().duplicates() {
        verdict.broken(Promise::Once, format!("the one-time key {key} was given out twice"));
    }
    let claimed: HashSet<_> = claimed.collect();
    let uploaded = keys.uploaded.iter().filter(|(_, span)| span.end != NEVER).map(|(key, _)| key);
    let missing = uploaded.filter(|key| !claimed.contains(key)).collect_vec();
    if missing.len() > keys.doubtful_claims {
        let doubtful = keys.doubtful_claims;
        let evidence =
            format!("{doubtful} unanswered claims, but {missing:?} were never given out");
        verdict.broken(Promise::Durable, evidence);
    }
}
