use super::*;

#[test]
fn lost_writes_break_durable() {
    assert_breaks(Durable, |r| drop(timeline(r, 3).remove(0)));
}

#[test]
fn wrong_state_breaks_exact() {
    assert_breaks(Exact, |r| answer(r, 0, 2).rooms[0].unexplained.push(VIC.into()));
    assert_breaks(Exact, |r| answer(r, 0, 2).rooms[0].limited = true);
}

#[test]
fn stale_answers_break_fresh() {
    assert_eq!(broken_by(|r| timeline(r, 2).clear()), [Fresh]);
}

#[test]
fn disorder_breaks_ordered() {
    assert_breaks(Ordered, |r| timeline(r, 3).reverse());
    assert_breaks(Ordered, |r| timeline(r, 4).push("c".into()));
}

#[test]
fn leaks_break_private() {
    for label in ["a", "c"] {
        assert_eq!(broken_by(|r| answer(r, 1, 1).rooms[0].messages.push(label.into())), [Private]);
    }
    assert_eq!(broken_by(|r| answer(r, 1, 1).rooms[0].room = "!secret".into()), [Private]);
}

#[test]
fn an_invitation_shows_a_room_but_not_its_messages() {
    let invited = |messages: &[&str]| {
        broken_by(|r| {
            let (key, value) = visit(Some("invite"));
            r.versions[4] = Version { key, value, span: span(100, 105) };
            answer(r, 0, 1).changes.push(visit(Some("invite")));
            r.readers[1].polls[0] =
                poll(None, span(141, 145), messages, &[visit(Some("invite"))], &[]);
        })
    };
    assert_eq!(invited(&[]), []);
    assert_eq!(invited(&["b"]), [Private]);
}

#[test]
fn a_lurker_has_every_message_unread() {
    let counted = |counts: [usize; 4]| {
        broken_by(|r| {
            r.readers[0].lurks = true;
            for (poll, count) in counts.into_iter().enumerate() {
                answer(r, 0, poll).rooms[0].unread = Some(count);
            }
        })
    };
    assert_eq!(counted([1, 2, 3, 3]), []);
    assert_eq!(counted([1, 2, 4, 3]), [Exact]);
    assert_eq!(counted([1, 2, 3, 2]), [Exact]);
}

#[test]
fn a_parent_that_comes_late_leaves_a_gap_and_is_never_synced_after_its_child() {
    let gapped = |is_limited, later: &[&str]| {
        broken_by(|r| {
            r.after_gaps.insert("c".into());
            for poll in [2, 3] {
                *timeline(r, poll) = vec!["c".into()];
                answer(r, 0, poll).rooms[0].limited = is_limited;
            }
            timeline(r, 4).extend(later.iter().map(|&label| label.into()));
        })
    };
    assert_eq!(gapped(true, &[]), []);
    assert_eq!(gapped(false, &[]), [Durable]);
    assert_eq!(gapped(true, &["b"]), [Ordered]);
}

#[test]
fn a_late_parent_may_limit_the_next_timeline_and_no_later_one() {
    let limited = |poll| {
        broken_by(|r| {
            r.after_gaps.insert("b".into());
            answer(r, 0, poll).rooms[0].limited = true;
        })
    };
    assert_eq!(limited(2), []);
    assert_eq!(limited(4), [Exact]);
}
