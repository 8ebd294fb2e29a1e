use super::*;

#[test]
fn members_at_a_token_are_those_of_sync_or_of_the_next_join() {
    let (while_joined, while_away) = (0, 1);
    let read = |index, joined: &[&str], messages: &[&str]| {
        broken_by(|r| {
            let (key, value) = visit(Some("join"));
            r.versions.push(Version { key, value, span: span(6000, 6010) });
            r.final_state.push(visit(Some("join")));
            for reader in &mut r.readers {
                let (since, state) = (reader.polls.len() - 1, [visit(Some("join")), topic(None)]);
                reader.polls.push(poll(Some(since), span(6020, 6030), &[], &state, &[]));
            }
            answer(r, 1, index).token = "token".into();
            r.reads_at_tokens.push(ReadAtToken {
                user: VIC.into(),
                room: ROOM.into(),
                token: "token".into(),
                span: span(7000, 7010),
                joined: joined.iter().map(|&user| user.into()).collect(),
                messages: messages.iter().map(|&label| label.into()).collect(),
            });
        })
    };
    assert_eq!(read(while_joined, &[VIC], &["b"]), []);
    assert_eq!(read(while_joined, &[VIC, "@stranger"], &[]), [Exact]);
    assert_eq!(read(while_joined, &[VIC], &["a"]), [Private]);
    assert_eq!(read(while_away, &[ANN, VIC], &[]), []);
    assert_eq!(read(while_away, &[ANN], &[]), [Private]);
}
