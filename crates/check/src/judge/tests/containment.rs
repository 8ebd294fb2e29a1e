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
