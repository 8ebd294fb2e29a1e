use super::*;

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
fn a_transaction_gets_202_only_for_want_of_a_majority() {
    let spooled = |severity, at| {
        broken_by(|r| {
            r.outages.push(outage(severity, span(10_000, 20_000)));
            r.spooled.push(span(at, at + 10));
        })
    };
    assert_eq!([15_000, 26_000].map(|at| spooled(Severity::Beyond, at)), [[], []]);
    for (severity, at) in
        [(Severity::Beyond, 9000), (Severity::Beyond, 28_000), (Severity::Single, 15_000)]
    {
        assert_eq!(spooled(severity, at), [Contained]);
    }
}
