use super::{purges::purge, restore::broken_after_restore, *};

/// Gives Ann and Vic a bridge each.
fn add_bridges(record: &mut Record) {
    let sent =
        |at, labels, changes: &[Entry], notes| poll(Some(0), span(0, at), labels, changes, notes);
    let end = poll(Some(0), span(5000, 5010), &[], &[], &[]);
    let ann = vec![
        sent(30, &["a"], &[topic(Some("base"))], &[0]),
        sent(145, &["b"], &[visit(Some("join")), topic(Some("branch"))], &[]),
        sent(230, &["c"], &[visit(None), topic(Some("base"))], &[1]),
        sent(330, &[], &[topic(None)], &[2]),
        end.clone(),
    ];
    let vic = vec![
        sent(145, &["b"], &[visit(Some("join"))], &[]),
        sent(230, &[], &[visit(None)], &[]),
        end,
    ];
    let bridges = record.readers.iter().zip([ann, vic]);
    record.bridges = bridges.map(|(reader, polls)| Reader { polls, ..reader.clone() }).collect();
}

fn transaction(record: &mut Record, bridge: usize, nth: usize) -> &mut Answer {
    let Outcome::Answered(it) = &mut record.bridges[bridge].polls[nth].outcome else { panic!() };
    it
}

fn bridged(doctor: impl FnOnce(&mut Record)) -> Vec<Promise> {
    broken_by(|r| {
        add_bridges(r);
        doctor(r);
    })
}

#[test]
fn a_bridge_gets_each_message_and_note_once() {
    assert_eq!(bridged(|_| {}), []);
    assert_eq!(bridged(|r| transaction(r, 0, 1).rooms.clear()), [Durable]);
    assert_eq!(bridged(|r| transaction(r, 0, 2).rooms.clear()), [Fresh]);
    assert_eq!(bridged(|r| transaction(r, 0, 3).rooms[0].messages.push("c".into())), [Ordered]);
    assert_eq!(bridged(|r| transaction(r, 0, 2).notes.clear()), [Durable]);
    assert_eq!(bridged(|r| transaction(r, 0, 3).notes.clear()), [Fresh]);
}

#[test]
fn a_bridge_is_told_of_reverts_deletions_and_new_keys() {
    assert_eq!(bridged(|r| drop(transaction(r, 0, 1).changes.pop())), [Exact]);
    assert_eq!(bridged(|r| transaction(r, 0, 3).changes.clear()), [Fresh]);
    let told = |users: Vec<String>| {
        bridged(|r| {
            r.key_changes.push(Notice { room: ROOM.into(), user: VIC.into(), span: span(10, 20) });
            transaction(r, 0, 2).changed_users = users;
        })
    };
    assert_eq!(told(vec![VIC.into()]), []);
    assert_eq!(told(vec![]), [Fresh]);
}

#[test]
fn a_bridge_reads_only_while_its_user_is_joined() {
    assert_eq!(bridged(|r| transaction(r, 1, 1).rooms[0].messages.push("c".into())), [Private]);
    let after_kick = |r: &mut Record| {
        r.secrets.insert((VIC.into(), "b".into()));
        answer(r, 1, 0).rooms.clear();
    };
    assert_eq!(bridged(after_kick), [Private]);
}

#[test]
fn a_bridge_misses_only_what_was_purged_before_it_could_be_sent() {
    let missed = |during| {
        bridged(|r| {
            purge(r, during);
            transaction(r, 0, 0).rooms.clear();
        })
    };
    assert_eq!(missed(span(100, 110)), []);
    assert_eq!(missed(span(400, 410)), [Durable]);
    let sent_late = |r: &mut Record| {
        purge(r, span(100, 110));
        r.bridges[0].polls[0].span.end = 120_000;
        transaction(r, 0, 0).rooms.clear();
        transaction(r, 0, 1).rooms[0].messages.insert(0, "a".into());
    };
    assert_eq!(bridged(sent_late), [Private]);
}

#[test]
fn after_a_restore_a_bridge_may_get_old_messages_again_and_must_get_all_new_ones() {
    let sent = |labels| {
        broken_after_restore(|r| {
            add_bridges(r);
            let new =
                Message { label: "d".into(), span: span(7010, 7020), ..r.messages[0].clone() };
            r.messages.push(new);
            r.readers.truncate(1);
            history(r).push("d".into());
            timeline(r, 5).push("d".into());
            r.bridges[0].polls.push(poll(None, span(7100, 7110), labels, &[], &[]));
        })
    };
    assert_eq!(sent(&["d"]), []);
    assert_eq!(sent(&["b", "d"]), []);
    assert_eq!(sent(&["c", "d"]), [Durable]);
    assert_eq!(sent(&["b"]), [Fresh]);
}
