//! Judges that each one-time key is given out once.

use itertools::Itertools;

use super::{Promise, Verdict};
use crate::record::OneTimeKeys;

pub fn judge(keys: &OneTimeKeys, verdict: &mut Verdict) {
    for key in keys.claimed.iter().duplicates() {
        verdict.broken(Promise::Once, format!("the one-time key {key} was given out twice"));
    }
    let claimed = keys.claimed.iter().cloned().collect();
    let missing = keys.uploaded.difference(&claimed).collect_vec();
    if missing.len() > keys.doubtful_claims {
        let doubtful = keys.doubtful_claims;
        let evidence =
            format!("{doubtful} unanswered claims, but {missing:?} were never given out");
        verdict.broken(Promise::Durable, evidence);
    }
}
