use super::*;

#[test]
fn going_back_breaks_monotonic() {
    let refusal = Outcome::Refused { status: 400, body: String::new() };
    assert_eq!(broken_by(|r| r.readers[0].polls[2].outcome = refusal), [Monotonic]);
    assert_eq!(broken_by(|r| answer(r, 0, 2).reset = true), [Monotonic]);
}

#[test]
fn never_catching_up_breaks_recovers() {
    assert_eq!(broken_by(|r| drop(r.readers[0].polls.pop())), [Recovers]);
    assert_eq!(broken_by(|r| r.breakdowns.push("a node exited".into())), [Recovers]);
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
