use super::*;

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
