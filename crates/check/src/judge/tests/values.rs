use super::*;

#[test]
fn second_effects_break_once() {
    let replayed = ["base", "branch", "base"].map(|value| topic(Some(value)));
    assert_breaks(Once, |r| answer(r, 0, 3).in_timelines.extend(replayed));
}

#[test]
fn wrong_state_breaks_exact() {
    assert_breaks(Exact, |r| answer(r, 0, 2).changes.push(topic(Some("invented"))));
    assert_breaks(Exact, |r| answer(r, 0, 0).changes.push(topic(Some("branch"))));
    assert_breaks(Exact, |r| answer(r, 0, 0).in_timelines.push(topic(Some("branch"))));
}

#[test]
fn an_answer_that_shows_a_write_must_show_all_earlier_ones() {
    assert_eq!(broken_by(|r| drop(answer(r, 0, 1).changes.remove(0))), [Exact]);
}

#[test]
fn stale_answers_break_fresh() {
    let (reversion, deletion) = (2, 4);
    for poll in [reversion, deletion] {
        assert_eq!(broken_by(|r| drop(answer(r, 0, poll).changes.remove(0))), [Fresh]);
    }
    assert_eq!(broken_by(|r| answer(r, 1, 1).changes.clear()), [Fresh]);
}

#[test]
fn going_back_breaks_monotonic() {
    assert_eq!(broken_by(|r| answer(r, 0, 2).changes.push(topic(None))), [Monotonic]);
}

#[test]
fn a_deletion_has_one_tombstone_which_is_marked() {
    let shown = |ids: &[Option<&str>]| {
        broken_by(|r| answer(r, 0, 4).tombstones.extend(ids.iter().copied().map(topic)))
    };
    assert_eq!(shown(&[Some("$1"), Some("$1")]), []);
    assert_eq!(shown(&[Some("$1"), Some("$2")]), [Exact]);
    assert_eq!(shown(&[None]), [Exact]);
}

#[test]
fn a_setting_reads_back_as_it_was_last_set() {
    let read = |value: Option<&str>, span| {
        let (key, value) = topic(value);
        broken_by(|r| r.readings.push(Version { key, value, span }))
    };
    assert_eq!(read(Some("branch"), span(105, 115)), []);
    assert_eq!(read(Some("base"), span(130, 140)), [Durable]);
    assert_eq!(read(Some("branch"), span(30, 40)), [Durable]);
}
