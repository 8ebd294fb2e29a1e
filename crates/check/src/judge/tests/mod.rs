//! Every judge passes a true record, and fails the same record once it is doctored.
//!
//! Times are in milliseconds here. Ann is a lasting member of the room, and Vic visits it.

mod bridges;
mod containment;
mod delayed;
mod device_lists;
mod federation;
mod history;
mod logins;
mod notes;
mod one_time_keys;
mod polls;
mod purges;
mod reads_at_tokens;
mod restore;
mod timelines;
mod timing;
mod values;
mod whole_answers;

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
            doubtful_claims: vec![span(50, 60)],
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
fn a_read_back_must_find_one_of_the_outcomes_that_its_writes_allow() {
    let found = |found: u8| {
        let (found, allowed) = (found.into(), vec![0.into(), 1.into()]);
        let probe = Probe { promise: Once, subject: String::new(), found, allowed, at: 0 };
        broken_by(|r| r.probes.push(probe))
    };
    assert_eq!(found(1), []);
    assert_eq!(found(2), [Once]);
}
