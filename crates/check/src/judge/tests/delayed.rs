use super::{restore::broken_after_restore, *};

/// `x` was scheduled. Each event that the room has is named by its id, which starts with its label.
fn schedule<'a>(record: &'a mut Record, events: &[&str]) -> &'a mut Delayed {
    let history = events.iter().map(|&id| (id[..1].into(), id.into())).collect();
    record.delayed_histories.insert(ROOM.into(), history);
    record.delayed = vec![Delayed {
        room: ROOM.into(),
        label: "x".into(),
        ids: ["1".into()].into(),
        span: span(10, 20),
        is_cancelled: false,
        overwritten_by: None,
    }];
    &mut record.delayed[0]
}

#[test]
fn a_delayed_event_goes_out_once_unless_it_is_cancelled() {
    let sent =
        |events, is_cancelled| broken_by(|r| schedule(r, events).is_cancelled = is_cancelled);
    assert_eq!(sent(&["x1"], false), []);
    assert_eq!(sent(&[], true), []);
    assert_eq!(sent(&[], false), [Durable]);
    assert_eq!(sent(&["x1", "x2"], false), [Once]);
    assert_eq!(sent(&["x1"], true), [Once]);
    assert_eq!(broken_by(|r| schedule(r, &["x1"]).ids.extend(["2".into()])), [Once]);
}

#[test]
fn delayed_state_never_lands_over_a_later_write() {
    let sent = |events| broken_by(|r| schedule(r, events).overwritten_by = Some("y".into()));
    assert_eq!(sent(&["x1", "y1"]), []);
    assert_eq!(sent(&["y1"]), []);
    assert_eq!(sent(&["y1", "x1"]), [NeverLate]);
}

#[test]
fn a_restore_may_fail_a_delayed_event_but_sends_none_that_was_sent_or_cancelled() {
    let restored = |before, after, is_cancelled| {
        broken_after_restore(|r| {
            schedule(&mut r.restore.as_mut().unwrap().before, before).is_cancelled = is_cancelled;
            schedule(r, after).is_cancelled = is_cancelled;
        })
    };
    assert_eq!(restored(&["x1"], &["x1"], false), []);
    assert_eq!(restored(&["x1"], &[], false), []);
    assert_eq!(restored(&[], &[], false), [Durable]);
    assert_eq!(restored(&["x1"], &["x2"], false), [Once]);
    assert_eq!(restored(&[], &["x1"], true), [Once]);
}
