use super::*;

#[test]
fn lost_writes_break_durable() {
    assert_breaks(Durable, |r| answer(r, 0, 1).notes = vec![note(2)]);
}

#[test]
fn second_effects_break_once() {
    assert_breaks(Once, |r| answer(r, 0, 2).notes.insert(0, note(1)));
}

#[test]
fn stale_answers_break_fresh() {
    assert_eq!(broken_by(|r| answer(r, 0, 2).notes.clear()), [Fresh]);
}

#[test]
fn leaks_break_private() {
    assert_eq!(broken_by(|r| answer(r, 1, 0).notes.push(note(0))), [Private]);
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
