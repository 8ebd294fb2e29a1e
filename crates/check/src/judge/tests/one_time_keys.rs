use super::*;
use crate::judge::Verdict;

#[test]
fn lost_writes_break_durable() {
    assert_breaks(Durable, |r| r.one_time_keys.doubtful_claims.clear());
}

#[test]
fn second_effects_break_once() {
    assert_breaks(Once, |r| r.one_time_keys.claimed.push(("k1".into(), span(50, 60))));
}

/// `k1` and `k3` are given out, and `k2` never is. Then a new epoch begins.
fn misses_a_key(last_upload: Span, drained: Micros) -> bool {
    let (mut record, mut verdict) = (true_record(), Verdict::default());
    record.one_time_keys.doubtful_claims.clear();
    record.one_time_keys.uploaded[2].1 = last_upload;
    record.outages.push(outage(Severity::NewEpoch, span(6000, 7000)));
    crate::judge::one_time_keys::judge(&record, drained, &mut verdict);
    !verdict.violations.is_empty()
}

#[test]
fn a_new_epoch_excuses_only_the_keys_whose_turn_had_not_come() {
    assert!(!misses_a_key(span(10, 20), NEVER));
    assert!(misses_a_key(span(21, 22), NEVER), "a later key was given out");
    assert!(misses_a_key(span(10, 20), 5000), "none was left");
}
