use super::{restore::broken_after_restore, *};

/// Takes `a`, which Ann gets in a poll from 50 to 60.
pub fn purge(record: &mut Record, span: Span) {
    record.purges.push(Purge { room: ROOM.into(), up_to: 25_000, doomed: vec!["a".into()], span });
    history(record).remove(0);
}

#[test]
fn a_purge_takes_what_is_old_enough_and_nothing_else() {
    let left = |labels: &[&str]| {
        broken_by(|r| {
            purge(r, span(400, 410));
            *history(r) = labels.iter().map(|&label| label.into()).collect();
        })
    };
    assert_eq!(left(&["b", "c"]), []);
    assert_eq!(left(&["a", "b", "c"]), [Private]);
    assert_eq!(left(&["c"]), [Durable]);
}

#[test]
fn no_later_poll_shows_what_was_purged() {
    assert_eq!(broken_by(|r| purge(r, span(30, 55))), []);
    assert_eq!(broken_by(|r| purge(r, span(30, 40))), [Private]);
}

#[test]
fn a_timeline_is_limited_if_and_only_if_its_token_is_behind_the_purge() {
    // Ann rewinds to a token from before `b`.
    let rewound = |is_limited, is_last_limited| {
        broken_by(|r| {
            purge(r, span(262, 265));
            let second = history(r).remove(0);
            r.purges[0].doomed.push(second);
            timeline(r, 3).remove(0);
            answer(r, 0, 3).rooms[0].limited = is_limited;
            answer(r, 0, 4).rooms[0].limited = is_last_limited;
        })
    };
    assert_eq!(rewound(true, false), []);
    assert_eq!(rewound(false, false), [Durable]);
    assert_eq!(rewound(true, true), [Exact]);
}

#[test]
fn a_restore_undoes_only_a_later_purge() {
    assert_eq!(broken_after_restore(|r| purge(r, span(100, 110))), [Private], "Ann is shown `a`");
    assert_eq!(broken_after_restore(|r| purge(r, span(400, 410))), [Durable]);
}

#[test]
fn a_later_purge_hides_no_message_that_vanished_from_the_middle() {
    let purged_again = |labels: &[&str]| {
        broken_by(|r| {
            let doomed = |labels: &[&str]| labels.iter().map(|&label| label.into()).collect();
            let first = Purge {
                room: ROOM.into(),
                up_to: 0,
                doomed: doomed(&["a", "b"]),
                span: span(400, 410),
            };
            r.purges = vec![first.clone(), Purge { doomed: doomed(labels), ..first }];
            history(r).clear();
        })
    };
    assert_eq!(purged_again(&["a", "b", "c"]), []);
    assert_eq!(purged_again(&["a", "c"]), [Durable]);
}
