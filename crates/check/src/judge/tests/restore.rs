use super::*;

/// The backup is made between the messages `b` and `c`, and Ann presents her newest token.
pub fn broken_after_restore(doctor: impl FnOnce(&mut Record)) -> Vec<Promise> {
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
        r.one_time_keys.uploaded.push(("k4".into(), span(7100, 7110)));
        r.one_time_keys.claimed.push(("k4".into(), span(7200, 7210)));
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
    assert_eq!(broken_after_restore(|r| drop(r.one_time_keys.claimed.pop())), [Durable]);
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
fn a_restore_undoes_no_claim_and_keeps_the_keys_that_are_uploaded_after_it() {
    for key in ["k1", "k2", "k3"] {
        let claim = (key.into(), span(7300, 7310));
        assert_eq!(broken_after_restore(|r| r.one_time_keys.claimed.push(claim)), [Once]);
    }
    let unclaimed = ("k5".into(), span(7100, 7110));
    assert_eq!(broken_after_restore(|r| r.one_time_keys.uploaded.push(unclaimed)), [Durable]);
}

#[test]
fn a_restore_undoes_later_logins_and_logouts_and_no_earlier_ones() {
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
    let forced = |copied, claimed: &str| {
        broken_after_restore(|r| {
            let restore = r.restore.as_mut().unwrap();
            (restore.backup, restore.is_one_position) = (span(copied, 6000), false);
            r.one_time_keys.claimed.push((claimed.into(), span(7200, 7210)));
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
    assert_eq!(forced(170, "k5"), []);
    assert!(forced(250, "k5").contains(&Durable));
    assert_eq!(forced(170, "k2"), [Once], "it was uploaded before the forcing");
    assert_eq!(forced(170, "k3"), [Once], "its claim came after the copy");
}

#[test]
fn the_archive_may_lack_only_the_last_ten_seconds() {
    // `c` was acknowledged at 220 ms.
    let lost_at = |ms: u64| broken_after_restore(|r| r.disks_lost_at = Some(ms * 1000));
    assert_eq!(lost_at(10_200), []);
    assert_eq!(lost_at(10_300), [Archived]);
}
