use super::*;

#[test]
fn lost_writes_break_durable() {
    assert_breaks(Durable, |r| drop(history(r).pop()));
    assert_breaks(Durable, |r| r.final_state.push(topic(Some("base"))));
}

#[test]
fn a_write_that_was_shown_must_last_even_if_never_acknowledged() {
    assert_breaks(Durable, |r| {
        r.messages[2].span.end = NEVER;
        history(r).pop();
    });
}

#[test]
fn second_effects_break_once() {
    assert_breaks(Once, |r| history(r).push("c".into()));
    assert_breaks(Once, |r| r.messages[0].event_ids.extend(["$again".to_owned()]));
}

#[test]
fn wrong_state_breaks_exact() {
    assert_breaks(Exact, |r| history(r).push("invented".into()));
}

#[test]
fn disorder_breaks_ordered() {
    assert_breaks(Ordered, |r| history(r).swap(0, 1));
    assert_eq!(broken_by(|r| r.messages[0].after = Some("b".into())), [Ordered]);
}

#[test]
fn rooms_that_could_not_be_read_back_are_not_called_lost() {
    assert_breaks(Durable, |r| r.histories.clear());
    let unread = |r: &mut Record| {
        r.histories.clear();
        r.breakdowns.push("reading the rooms back".into());
    };
    assert_eq!(broken_by(unread), [Recovers]);
}

#[test]
fn a_write_that_was_refused_as_too_many_has_no_effect() {
    assert_eq!(broken_by(|r| drop(r.messages.pop())), [Exact]);
}
