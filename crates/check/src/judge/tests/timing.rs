use super::*;

#[test]
fn each_time_bound_holds_for_the_outages_that_it_covers() {
    let slow = |severity| {
        broken_by(|r| {
            r.outages.push(outage(severity, span(200, 8000)));
            r.versions[3].span.end += 1_001_000;
            let polls = &mut r.readers[0].polls;
            (polls[2].span.end, polls[3].span) = (2_300_000, span(2310, 2320));
            polls[3].since = Some(2);
            polls.push(Poll {
                since: Some(4),
                span: span(5020, 5030),
                outcome: Outcome::Unanswered,
            });
            polls.push(poll(Some(4), span(5040, 7100), &[], &[], &[]));
            *answer(r, 0, 3) = Answer { changes: vec![topic(None)], ..Answer::default() };
        })
    };
    assert_eq!(slow(Severity::Death), [Prompt, WritesResume, Takeover]);
    assert_eq!(slow(Severity::Single), [Prompt]);
    assert_eq!(slow(Severity::Beyond), []);
}

#[test]
fn an_operator_may_break_only_polls_that_a_stopping_worker_has_not_accepted() {
    let failed = |severity, start| {
        broken_by(|r| {
            r.outages.push(outage(severity, span(6000, 7000)));
            let (span, outcome) = (span(start, 6010), Outcome::Unanswered);
            r.readers[0].polls.push(Poll { since: Some(4), span, outcome });
        })
    };
    assert_eq!(failed(Severity::Planned, 6005), [KeepsPolls]);
    assert_eq!(failed(Severity::WorkerStops, 5500), [KeepsPolls]);
    assert_eq!(failed(Severity::WorkerStops, 6005), []);
    assert_eq!(failed(Severity::Death, 5500), []);
}

#[test]
fn a_write_may_take_two_seconds_through_a_single_fault_that_is_no_death() {
    let slow = |millis: u64| {
        broken_by(|r| {
            r.outages.push(outage(Severity::Single, span(200, 400)));
            r.versions[3].span.end += millis * 1000;
        })
    };
    assert_eq!(slow(1900), []);
    assert_eq!(slow(2100), [WritesResume]);
}

#[test]
fn typing_wakes_a_parked_poll_and_is_shown_to_a_new_one() {
    let typed = |parked_until, is_shown: bool| {
        broken_by(|r| {
            r.notices.push(Notice { room: ROOM.into(), user: VIC.into(), span: span(6000, 6010) });
            let polls = &mut r.readers[0].polls;
            polls.push(poll(Some(4), span(5020, parked_until), &[], &[], &[]));
            polls.push(poll(Some(5), span(9000, 9010), &[], &[], &[]));
            answer(r, 0, 5).typists.extend(is_shown.then(|| VIC.into()));
        })
    };
    assert_eq!(typed(6510, true), []);
    assert_eq!(typed(8020, true), [Prompt]);
    assert_eq!(typed(8020, false), [Fresh]);
}

#[test]
fn a_held_back_parent_and_its_child_are_timed_as_two_writes() {
    let is_late = |child_end, parent_end| {
        let broken = broken_by(|r| {
            r.after_gaps.insert("c".into());
            r.messages[2].after = Some("b".into());
            (r.messages[1].span, r.messages[2].span) = (span(0, parent_end), span(0, child_end));
        });
        broken.contains(&WritesResume)
    };
    assert!(!is_late(900, 1800));
    assert!(is_late(1100, 1200));
    assert!(is_late(100, 1200));
}
