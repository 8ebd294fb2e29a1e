use super::*;

#[test]
fn lost_writes_break_durable() {
    assert_breaks(Durable, |r| r.one_time_keys.doubtful_claims.clear());
}

#[test]
fn second_effects_break_once() {
    assert_breaks(Once, |r| r.one_time_keys.claimed.push(("k1".into(), span(50, 60))));
}
