//! Every judge passes a true record, and fails the same record once it is doctored.
//!
//! Times are in milliseconds here. Ann is a lasting member of the room, and Vic visits it.

mod clubs;

use itertools::Itertools;

use super::{Promise, Promise::*, judge};
use crate::record::*;

const ROOM: &str = "!room";
const ANN: &str = "@ann";
const VIC: &str = "@vic";

fn span(start: u64, end: u64) -> Span {
    Span { start: start * 1000, end: end * 1000 }
}

fn outage(severity: Severity, span: Span) -> Outage {
    Outage { name: String::new(), severity, span }
}

fn topic(value: Option<&str>) -> Entry {
    (Key::new(ROOM, Key::STATE, "topic"), value.map(str::to_owned))
}

fn visit(value: Option<&str>) -> Entry {
    (Key::new(ROOM, MEMBER, VIC), value.map(str::to_owned))
}

fn note(number: usize) -> NoteId {
    NoteId { sender: VIC.into(), recipient: ANN.into(), number }
}

fn poll(
    since: Option<usize>,
    span: Span,
    labels: &[&str],
    changes: &[Entry],
    notes: &[usize],
) -> Poll {
    let messages = labels.iter().map(|&label| label.to_owned()).collect_vec();
    let part = RoomAnswer {
        room: ROOM.into(),
        event_count: labels.len(),
        messages,
        ..RoomAnswer::default()
    };
    let answer = Answer {
        rooms: vec![part],
        changes: changes.to_vec(),
        notes: notes.iter().copied().map(note).collect(),
        ..Answer::default()
    };
    Poll { since, span, outcome: Outcome::Answered(answer) }
}

/// The topic is set, overwritten on a branch, reverted and deleted. Ann rewinds once.
fn true_record() -> Record {
    let message = |label: &str, span| Message {
        room: ROOM.into(),
        label: label.into(),
        after: None,
        event_ids: [format!("${label}")].into(),
        span,
    };
    let versions = [
        (topic(Some("base")), span(10, 20)),
        (topic(Some("branch")), span(110, 120)),
        (topic(Some("base")), span(210, 220)),
        (topic(None), span(310, 320)),
        (visit(Some("join")), span(100, 105)),
        (visit(None), span(150, 160)),
    ];
    let ann = vec![
        poll(None, span(50, 60), &["a"], &[topic(Some("base"))], &[0]),
        poll(Some(0), span(70, 145), &["b"], &[topic(Some("branch"))], &[1]),
        poll(Some(1), span(250, 260), &["c"], &[topic(Some("base"))], &[2]),
        poll(Some(0), span(270, 280), &["b", "c"], &[], &[2]),
        poll(Some(3), span(5000, 5010), &[], &[topic(None)], &[]),
    ];
    let ann = ann.into_iter().map(|mut poll| {
        let Outcome::Answered(answer) = &mut poll.outcome else { unreachable!() };
        answer.changes.push(visit((poll.span.end == 145_000).then_some("join")));
        poll
    });
    let vic = vec![
        poll(None, span(141, 145), &["b"], &[visit(Some("join")), topic(Some("branch"))], &[]),
        poll(Some(0), span(5000, 5010), &[], &[visit(None)], &[]),
    ];
    Record {
        messages: vec![
            message("a", span(10, 20)),
            message("b", span(130, 140)),
            message("c", span(210, 220)),
        ],
        versions: versions.map(|((key, value), span)| Version { key, value, span }).into(),
        notes: (0..3)
            .map(|n| Note { id: note(n as usize), span: span(100 * n + 10, 100 * n + 20) })
            .collect(),
        one_time_keys: OneTimeKeys {
            uploaded: ["k1", "k2", "k3"].map(|key| (key.into(), span(10, 20))).into(),
            claimed: vec![("k1".into(), span(30, 40)), ("k3".into(), span(230, 240))],
            doubtful_claims: 1,
        },
        readers: vec![
            Reader {
                user: ANN.into(),
                rooms: [ROOM.into()].into(),
                state_after: true,
                polls: ann.collect(),
                ..Reader::default()
            },
            Reader { user: VIC.into(), polls: vic, ..Reader::default() },
        ],
        histories: [(ROOM.into(), ["a", "b", "c"].map(String::from).into())].into(),
        ..Record::default()
    }
}

fn answer(record: &mut Record, reader: usize, poll: usize) -> &mut Answer {
    let Outcome::Answered(answer) = &mut record.readers[reader].polls[poll].outcome else {
        panic!("the poll was not answered")
    };
    answer
}

fn timeline(record: &mut Record, poll: usize) -> &mut Vec<String> {
    &mut answer(record, 0, poll).rooms[0].messages
}

fn history(record: &mut Record) -> &mut Vec<String> {
    record.histories.get_mut(ROOM).unwrap()
}

fn broken_by(doctor: impl FnOnce(&mut Record)) -> Vec<Promise> {
    let mut record = true_record();
    doctor(&mut record);
    judge(&record).violations.iter().map(|violation| violation.promise).sorted().dedup().collect()
}

#[track_caller]
fn assert_breaks(promise: Promise, doctor: impl FnOnce(&mut Record)) {
    let broken = broken_by(doctor);
    assert!(broken.contains(&promise), "expected {promise:?} among {broken:?}");
}

#[test]
fn a_true_record_passes() {
    assert_eq!(broken_by(|_| {}), []);
}

#[test]
fn lost_writes_break_durable() {
    assert_breaks(Durable, |r| drop(history(r).pop()));
    assert_breaks(Durable, |r| r.final_state.push(topic(Some("base"))));
    assert_breaks(Durable, |r| drop(timeline(r, 3).remove(0)));
    assert_breaks(Durable, |r| answer(r, 0, 1).notes = vec![note(2)]);
    assert_breaks(Durable, |r| r.one_time_keys.doubtful_claims = 0);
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
    assert_breaks(Once, |r| answer(r, 0, 2).notes.insert(0, note(1)));
    let replayed = ["base", "branch", "base"].map(|value| topic(Some(value)));
    assert_breaks(Once, |r| answer(r, 0, 3).in_timelines.extend(replayed));
    assert_breaks(Once, |r| r.one_time_keys.claimed.push(("k1".into(), span(50, 60))));
}

#[test]
fn wrong_state_breaks_exact() {
    assert_breaks(Exact, |r| answer(r, 0, 2).changes.push(topic(Some("invented"))));
    assert_breaks(Exact, |r| answer(r, 0, 0).changes.push(topic(Some("branch"))));
    assert_breaks(Exact, |r| history(r).push("invented".into()));
    assert_breaks(Exact, |r| answer(r, 0, 2).rooms[0].limited = true);
    assert_breaks(Exact, |r| answer(r, 0, 2).rooms[0].unexplained.push(VIC.into()));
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
    assert_eq!(broken_by(|r| timeline(r, 2).clear()), [Fresh]);
    assert_eq!(broken_by(|r| answer(r, 0, 2).notes.clear()), [Fresh]);
    assert_eq!(broken_by(|r| answer(r, 1, 1).changes.clear()), [Fresh]);
}

#[test]
fn going_back_breaks_monotonic() {
    let refusal = Outcome::Refused { status: 400, body: String::new() };
    assert_eq!(broken_by(|r| r.readers[0].polls[2].outcome = refusal), [Monotonic]);
    assert_eq!(broken_by(|r| answer(r, 0, 2).reset = true), [Monotonic]);
    assert_eq!(broken_by(|r| answer(r, 0, 2).changes.push(topic(None))), [Monotonic]);
}

#[test]
fn disorder_breaks_ordered() {
    assert_breaks(Ordered, |r| timeline(r, 3).reverse());
    assert_breaks(Ordered, |r| timeline(r, 4).push("c".into()));
    assert_breaks(Ordered, |r| history(r).swap(0, 1));
    assert_eq!(broken_by(|r| r.messages[0].after = Some("b".into())), [Ordered]);
}

#[test]
fn leaks_break_private() {
    for label in ["a", "c"] {
        assert_eq!(broken_by(|r| answer(r, 1, 1).rooms[0].messages.push(label.into())), [Private]);
    }
    assert_eq!(broken_by(|r| answer(r, 1, 1).rooms[0].room = "!secret".into()), [Private]);
    assert_eq!(broken_by(|r| answer(r, 1, 0).notes.push(note(0))), [Private]);
}

#[test]
fn never_catching_up_breaks_recovers() {
    assert_eq!(broken_by(|r| drop(r.readers[0].polls.pop())), [Recovers]);
    assert_eq!(broken_by(|r| r.breakdowns.push("a node exited".into())), [Recovers]);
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
    assert_eq!(slow(Severity::Sluggish), [Prompt]);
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
fn only_a_power_cut_excuses_an_attempt_that_hangs() {
    let hung = |severity| {
        broken_by(|r| {
            r.hung.push((span(6000, 10_000), "a transaction".into()));
            r.outages.push(outage(severity, span(6000, 7000)));
        })
    };
    assert_eq!(hung(Severity::Beyond), [Recovers]);
    assert_eq!(hung(Severity::PowerCut), []);
}

#[test]
fn an_imported_device_has_one_token_from_its_import_until_its_logout() {
    let imported = |doctor: fn(&mut Login)| {
        let mut login = Login {
            user: "imp".into(),
            import: span(10, 20),
            tokens: ["hly_1".to_owned()].into(),
            conflicts: ["M_USER_IN_USE".to_owned()].into(),
            logout: Some(span(50, 60)),
            uses: vec![(span(30, 40), true), (span(70, 80), false)],
            unparked: Some(65_000),
        };
        doctor(&mut login);
        broken_by(|r| r.logins.push(login))
    };
    assert_eq!(imported(|_| {}), []);
    assert_eq!(imported(|l| l.tokens.extend(["hly_2".to_owned()])), [Once]);
    assert_eq!(imported(|l| l.tokens = l.conflicts.clone()), [Once]);
    assert_eq!(imported(|l| l.conflicts = l.tokens.clone()), [Private]);
    assert_eq!(imported(|l| l.uses[0].1 = false), [Durable]);
    assert_eq!(imported(|l| l.uses[1].1 = true), [Private]);
    assert_eq!(imported(|l| l.unparked = Some(3_000_000)), [Prompt]);
}

#[test]
fn members_at_a_token_are_those_of_sync_or_of_the_next_join() {
    let (while_joined, while_away) = (0, 1);
    let looked = |index, joined: &[&str], messages: &[&str]| {
        broken_by(|r| {
            let (key, value) = visit(Some("join"));
            r.versions.push(Version { key, value, span: span(6000, 6010) });
            r.final_state.push(visit(Some("join")));
            for reader in &mut r.readers {
                let (since, state) = (reader.polls.len() - 1, [visit(Some("join")), topic(None)]);
                reader.polls.push(poll(Some(since), span(6020, 6030), &[], &state, &[]));
            }
            answer(r, 1, index).token = "token".into();
            r.looks.push(Look {
                user: VIC.into(),
                room: ROOM.into(),
                token: "token".into(),
                span: span(7000, 7010),
                joined: joined.iter().map(|&user| user.into()).collect(),
                messages: messages.iter().map(|&label| label.into()).collect(),
            });
        })
    };
    assert_eq!(looked(while_joined, &[VIC], &["b"]), []);
    assert_eq!(looked(while_joined, &[VIC, "@stranger"], &[]), [Exact]);
    assert_eq!(looked(while_joined, &[VIC], &["a"]), [Private]);
    assert_eq!(looked(while_away, &[ANN, VIC], &[]), []);
    assert_eq!(looked(while_away, &[ANN], &[]), [Private]);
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
fn new_keys_are_listed_after_each_token_that_came_before_them() {
    let listed_in = |polls: &[usize]| {
        broken_by(|r| {
            r.key_changes.push(Notice {
                room: ROOM.into(),
                user: VIC.into(),
                span: span(230, 240),
            });
            polls.iter().for_each(|&poll| answer(r, 0, poll).changed_users.push(VIC.into()));
        })
    };
    let (too_early, next, rewound) = (1, 2, 3);
    assert_eq!(listed_in(&[next, rewound]), []);
    assert_eq!(listed_in(&[next]), [Fresh]);
    assert_eq!(listed_in(&[too_early, rewound]), [Fresh]);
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
fn each_remote_server_gets_what_concerns_it_in_order() {
    let sent = |stream: &str, near: &[&str], far: &[&str], doctor: fn(&mut Record)| {
        broken_by(|r| {
            let federation = &mut r.federation;
            federation.audiences.insert(stream.into(), ["near".into(), "far".into()].into());
            r.messages
                .iter()
                .for_each(|m| federation.export(stream, &format!("{}'", m.label), m.span));
            for (server, labels) in [("near", near), ("far", far)] {
                let labels = labels.iter().map(|&label| label.into()).collect();
                federation.received.insert(server.into(), [(stream.into(), labels)].into());
            }
            doctor(r);
        })
    };
    let all = ["a'", "b'", "c'"];
    assert_eq!(sent(ROOM, &all, &all, |_| {}), []);
    assert_eq!(sent(ROOM, &all, &["a'", "c'"], |_| {}), [Durable]);
    assert_eq!(sent(ROOM, &["b'", "a'", "c'"], &all, |_| {}), [Ordered]);
    assert_eq!(sent(ROOM, &all, &["a'", "b'", "c'", "b", "a"], |_| {}), [Ordered]);
    let far_is_not_in =
        |r: &mut Record| drop(r.federation.audiences.insert(ROOM.into(), ["near".into()].into()));
    assert_eq!(sent(ROOM, &all, &["a'"], far_is_not_in), [Private]);
    let fault = |r: &mut Record| r.outages.push(outage(Severity::Death, span(1000, 1100)));
    assert_eq!(sent(Federation::TYPING, &all, &[], |_| {}), [Durable]);
    assert_eq!(sent(Federation::TYPING, &all, &[], fault), []);
    assert_eq!(sent(ROOM, &all, &[], fault), [Durable]);
}

#[test]
fn a_loner_who_is_served_without_a_quorum_is_always_served_in_time() {
    let echoed = |echoes: &[(&str, u64, u64)]| {
        broken_by(|r| {
            r.outages.push(outage(Severity::NoQuorum, span(10_000, 20_000)));
            r.echoes.extend(echoes.iter().map(|&(user, start, end)| Notice {
                room: String::new(),
                user: user.into(),
                span: span(start, end),
            }));
        })
    };
    let (spared, stuck) = ((ANN, 13_000, 13_010), (VIC, 13_000, 21_000));
    assert_eq!(echoed(&[spared, stuck]), []);
    assert_eq!(echoed(&[spared, (ANN, 14_000, 21_000)]), [Contained]);
    assert_eq!(echoed(&[stuck]), [Contained]);
}

#[test]
fn a_reset_repeats_unacknowledged_notes_unless_its_poll_began_in_their_epoch() {
    let reset = |start, notes: &[usize]| {
        broken_by(|r| {
            r.outages.push(outage(Severity::NewEpoch, span(6000, 7000)));
            r.notes.push(Note { id: note(3), span: span(5100, 5110) });
            let polls = &mut r.readers[0].polls;
            polls.push(poll(Some(4), span(5020, 5120), &[], &[], &[3]));
            polls.push(poll(Some(5), span(start, 7110), &["c"], &[], notes));
            polls.push(poll(Some(6), span(7200, 7210), &[], &[], &[]));
            let reset = answer(r, 0, 6);
            (reset.reset, reset.rooms[0].limited) = (true, true);
            r.readers.pop();
        })
    };
    assert_eq!(reset(5200, &[]), []);
    assert_eq!(reset(7100, &[3]), []);
    assert_eq!(reset(7100, &[]), [Fresh]);
}

/// The backup is made between the messages `b` and `c`, and Ann presents her newest token.
fn broken_after_restore(doctor: impl FnOnce(&mut Record)) -> Vec<Promise> {
    broken_by(|r| {
        r.restore = Some(Box::new(Restore {
            backup: span(170, 180),
            is_one_position: true,
            at: 6_000_000,
            before: r.clone(),
        }));
        let severity = Severity::NewEpoch;
        r.outages.push(outage(severity, span(6000, 7000)));
        history(r).pop();
        r.one_time_keys.claimed.push(("k3".into(), span(7200, 7210)));
        let state = [topic(Some("branch"))];
        r.readers[0].polls.push(poll(Some(4), span(7100, 7110), &["a", "b"], &state, &[]));
        let reset = answer(r, 0, 5);
        (reset.reset, reset.rooms[0].limited) = (true, true);
        doctor(r);
    })
}

#[test]
fn a_restore_must_give_a_reset_and_exactly_what_the_backup_held() {
    assert_eq!(broken_after_restore(|_| {}), []);
    assert_eq!(broken_after_restore(|r| answer(r, 0, 5).reset = false)[0], Exact);
    assert_eq!(broken_after_restore(|r| answer(r, 0, 5).rooms[0].limited = false), [Exact]);
    assert_eq!(broken_after_restore(|r| drop(history(r).pop())), [Durable]);
    let new_keys = Notice { room: ROOM.into(), user: VIC.into(), span: span(10, 20) };
    assert_eq!(broken_after_restore(|r| r.key_changes.push(new_keys)), [Fresh]);
    assert_eq!(broken_after_restore(|r| history(r).push("c".into())), [Exact]);
    assert_eq!(
        broken_after_restore(|r| answer(r, 0, 5).changes = vec![topic(Some("base"))]),
        [Fresh]
    );
    assert_eq!(broken_after_restore(|r| r.versions[1].span = span(190, 200)), [Exact]);
}

#[test]
fn a_restore_undoes_later_claims_logins_and_logouts_and_no_earlier_ones() {
    assert_eq!(
        broken_after_restore(|r| r.one_time_keys.claimed[2].0 = "k1".into()),
        [Durable, Once]
    );
    let (earlier, later) = (span(10, 20), span(300, 310));
    let used = |import, logout, is_accepted| {
        let (user, tokens, conflicts) = ("imp".into(), ["hly_1".into()].into(), [].into());
        let uses = vec![(span(7200, 7210), is_accepted)];
        let login = Login { user, import, tokens, conflicts, logout, uses, unparked: None };
        broken_after_restore(|r| r.logins.push(login))
    };
    assert_eq!(used(earlier, Some(later), true), []);
    assert_eq!(used(earlier, Some(later), false), [Durable]);
    assert_eq!(used(earlier, Some(span(30, 40)), true), [Private]);
    assert_eq!(used(later, None, false), []);
    assert_eq!(used(later, None, true), [Private]);
}

#[test]
fn forcing_with_an_old_disk_may_lose_only_what_came_after_the_copy() {
    let forced = |copied| {
        broken_after_restore(|r| {
            let restore = r.restore.as_mut().unwrap();
            (restore.backup, restore.is_one_position) = (span(copied, 6000), false);
            // `c` is lost, though a later message is kept.
            r.messages.push(Message {
                label: "d".into(),
                span: span(400, 410),
                ..r.messages[0].clone()
            });
            r.restore.as_mut().unwrap().before.messages.push(r.messages[3].clone());
            r.restore.as_mut().unwrap().before.messages[3].span.end = NEVER;
            history(r).push("d".into());
            timeline(r, 5).push("d".into());
        })
    };
    assert_eq!(forced(170), []);
    assert!(forced(250).contains(&Durable));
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
fn a_refusal_is_held_for_a_second() {
    let refused = |end| {
        let (span, outcome) = (span(6000, end), Outcome::Refused { status: 503, body: "".into() });
        broken_by(|r| r.readers[0].polls.push(Poll { since: Some(4), span, outcome }))
    };
    assert_eq!(refused(7000), []);
    assert_eq!(refused(6900), [Recovers]);
}

#[test]
fn a_write_that_was_refused_as_too_many_has_no_effect() {
    assert_eq!(broken_by(|r| drop(r.messages.pop())), [Exact]);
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
fn an_errand_must_find_one_of_the_outcomes_that_its_writes_allow() {
    let found = |found: u8| {
        let (found, allowed) = (found.into(), vec![0.into(), 1.into()]);
        let probe = Probe { promise: Once, subject: String::new(), found, allowed, at: 0 };
        broken_by(|r| r.probes.push(probe))
    };
    assert_eq!(found(1), []);
    assert_eq!(found(2), [Once]);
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
