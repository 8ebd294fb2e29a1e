//! A transcript's true answers pass, and each doctored one fails.
//!
//! Ann is the host and Vic the guest. Act N takes the first 10 ms of the Nth 100 ms.

use serde_json::{Value, json};

use super::*;

const KNOCKED: usize = 2;
const JOINED: usize = 6;
const BEFORE_REDACTION: usize = 9;
const REDACTED: usize = 10;
const READ: usize = 12;
const STOPPED_TYPING: usize = 14;
const BANNED: usize = 16;

fn acts() -> Vec<(Place, Value)> {
    use Place::*;
    let member = |sender, membership| {
        let content = json!({"membership": membership});
        (Timeline, json!({"type": MEMBER, "sender": sender, "state_key": VIC, "content": content}))
    };
    let name = (Timeline, json!({"type": "m.room.name", "sender": ANN, "state_key": ""}));
    let says = |mentions| {
        (Timeline, json!({"type": MESSAGE, "sender": ANN, "content": {"m.mentions": mentions}}))
    };
    let typing = |users| (Typing, json!({"type": "m.typing", "content": {"user_ids": users}}));
    let acts = [
        name.clone(),
        member(VIC, KNOCK),
        name.clone(),
        member(ANN, INVITE),
        says(json!({})),
        member(VIC, JOIN),
        says(json!({"room": true})),
        says(json!({"user_ids": [VIC]})),
        says(json!({})),
        (Timeline, json!({"type": "m.room.redaction", "sender": ANN, "redacts": "$7"})),
        (Receipt, json!({"type": "m.receipt", "kind": PRIVATE_RECEIPT, "reads": "$6"})),
        (RoomData, json!({"type": Key::STATE})),
        typing(json!([ANN])),
        typing(json!([])),
        member(ANN, "ban"),
        name,
    ];
    let label = |(number, (place, mut event)): (usize, (Place, Value))| {
        event["content"]["reason"] = json!(number);
        (event["event_id"], event["origin_server_ts"]) = (json!(format!("${number}")), json!(0));
        (place, event)
    };
    acts.into_iter().enumerate().map(label).collect()
}

fn event(act: usize) -> Value {
    acts().swap_remove(act).1
}

fn listing(acts: &[usize]) -> Value {
    json!({"events": acts.iter().map(|&act| event(act)).collect_vec()})
}

fn unread(notifications: usize, highlights: usize) -> Value {
    json!({"notification_count": notifications, "highlight_count": highlights})
}

/// A sync between these numbers of acts.
#[derive(Clone)]
struct Case {
    view: View,
    since: usize,
    section: &'static str,
}

impl Case {
    fn new(user: &str, (since, upto): (usize, usize), section: &'static str, part: Value) -> Self {
        let body = json!({"rooms": {section: {ROOM: part}}});
        let (user, filter) = (user.into(), json!({}));
        let (span, awaits) = (before(upto), None);
        let view = View { user, filter, state_after: true, since: Some(0), awaits, span, body };
        Self { view, since, section }
    }

    /// Sets a path in the room's `part`, the whole `body` or the `filter`.
    fn with(&self, path: &str, value: Value) -> Self {
        let (mut case, mut names) = (self.clone(), path.split_terminator('/'));
        let root = match names.next() {
            Some("part") => &mut case.view.body["rooms"][self.section][ROOM],
            Some("body") => &mut case.view.body,
            _ => &mut case.view.filter,
        };
        *names.fold(root, |value, name| match name.parse::<usize>() {
            Ok(index) => &mut value[index],
            Err(_) => &mut value[name],
        }) = value;
        case
    }

    fn broken(&self, doctor: impl FnOnce(&mut Record)) -> Vec<Promise> {
        let act =
            |((place, event), n): (_, u64)| Act { place, event, span: span(100 * n, 100 * n + 10) };
        // As a reset, the view that gave the token is not judged itself.
        let (span, body) = (before(self.since), json!({"org.halyard.reset": true}));
        let transcript = Transcript {
            room: ROOM.into(),
            host: ANN.into(),
            guest: VIC.into(),
            visibility: "joined".into(),
            acts: acts().into_iter().zip(1..).map(act).collect(),
            views: vec![View { span, body, since: None, ..self.view.clone() }, self.view.clone()],
        };
        broken_by(|r| {
            r.transcripts.push(transcript);
            doctor(r);
        })
    }

    /// It passes as it is, and breaks a promise with each change.
    #[track_caller]
    fn assert(&self, changes: &[(Promise, &str, Value)]) {
        assert_eq!(self.broken(|_| {}), []);
        for (promise, path, value) in changes {
            assert_eq!(self.with(path, value.clone()).broken(|_| {}), [*promise], "{path}");
        }
    }
}

fn before(act: usize) -> Span {
    span(100 * act as u64 + 50, 100 * act as u64 + 60)
}

#[test]
fn a_knock_shows_stripped_state_as_of_the_knock() {
    let kinds = ["m.room.create", "m.room.join_rules", "m.room.encryption"];
    let shown = [event(0), event(1)].into_iter().chain(kinds.map(|kind| json!({"type": kind})));
    let part = json!({"knock_state": {"events": shown.collect_vec()}});
    Case::new(VIC, (0, KNOCKED + 1), KNOCK, part).assert(&[
        (Private, "part/knock_state/events/0", event(2)),
        (Exact, "part/knock_state/events/0", json!({})),
        (Exact, "part/knock_state/events/1", json!({})),
        (Exact, "part/knock_state/events/4", json!({})),
        (Private, "part/timeline", listing(&[0])),
        (Private, "body/rooms/join", json!({ROOM: {}})),
        (Fresh, "part", Value::Null),
    ]);
}

#[test]
fn a_join_shows_whole_state_and_the_history_that_is_visible() {
    let part = json!({"timeline": listing(&[5]), "state_after": listing(&[2, 5]), "unread_notifications": unread(0, 0)});
    let case = Case::new(VIC, (KNOCKED + 1, JOINED), JOIN, part)
        .with("body/device_lists/changed", json!([ANN]));
    case.assert(&[
        (Exact, "part/state_after", listing(&[0, 5])),
        (Private, "part/timeline", listing(&[4, 5])),
        (Fresh, "body/device_lists", Value::Null),
        (Exact, "body/device_lists/left", json!([ANN])),
    ]);
    let earlier = case.with("part/timeline", listing(&[4, 5]));
    for visibility in ["invited", "shared"] {
        assert_eq!(earlier.broken(|r| r.transcripts[0].visibility = visibility.into()), []);
    }
}

#[test]
fn a_timeline_is_what_the_filter_admits_up_to_its_limit() {
    let part = json!({"timeline": listing(&[6, 7, 8]), "unread_notifications": unread(3, 2)});
    let case = Case::new(VIC, (JOINED, BEFORE_REDACTION), JOIN, part);
    case.assert(&[
        (Fresh, "part/timeline", listing(&[6, 8])),
        (Ordered, "part/timeline", listing(&[7, 6, 8])),
        (Exact, "part/timeline/limited", json!(true)),
        (Private, "part/timeline/events/0/unsigned/transaction_id", json!("Ann's")),
        (Private, "filter/room/rooms", json!(["!other"])),
        (Private, "filter/room/timeline/limit", json!(2)),
        (Private, "filter/room/timeline/not_types", json!(["m.*"])),
        (Private, "filter/room/timeline/senders", json!([VIC])),
        (Private, "filter/room/timeline/contains_url", json!(true)),
        (Private, "filter/event_fields", json!(["content"])),
    ]);
    let cut =
        case.with("filter/room/timeline/limit", json!(2)).with("part/timeline", listing(&[7, 8]));
    cut.with("part/timeline/limited", json!(true)).assert(&[
        (Exact, "part/timeline/limited", json!(false)),
        (Exact, "part/timeline/events/0", event(6)),
    ]);
}

#[test]
fn a_redaction_hides_the_content_and_lowers_the_counts() {
    let part = json!({"timeline": listing(&[6, 7, 8, 9]), "unread_notifications": unread(2, 1)});
    let case = Case::new(VIC, (JOINED, REDACTED), JOIN, part)
        .with("part/timeline/events/1/content", json!({}))
        .with("part/timeline/events/1/unsigned/redacted_because", event(9));
    case.assert(&[
        (Private, "part/timeline/events/1", event(7)),
        (Exact, "part/timeline/events/1/unsigned", Value::Null),
        (Exact, "part/unread_notifications", unread(2, 2)),
        (Exact, "part/unread_notifications", unread(3, 1)),
    ]);
}

#[test]
fn a_private_receipt_lowers_the_counts_and_only_its_sender_sees_it() {
    let receipt =
        json!({"events": [{"type": "m.receipt", "content": {"$6": {PRIVATE_RECEIPT: {VIC: {}}}}}]});
    let part = json!({"ephemeral": receipt, "account_data": listing(&[11]), "unread_notifications": unread(1, 0)});
    Case::new(VIC, (REDACTED, READ), JOIN, part).assert(&[
        (Exact, "part/unread_notifications", unread(2, 1)),
        (Fresh, "part/unread_notifications", Value::Null),
        (Fresh, "part/ephemeral", Value::Null),
        (Fresh, "part/account_data", Value::Null),
        (Private, "filter/room/ephemeral/types", json!(["m.typing"])),
        (Private, "filter/room/account_data/not_types", json!([Key::STATE])),
    ]);
    Case::new(ANN, (REDACTED, READ), JOIN, Value::Null).assert(&[
        (Private, "part/ephemeral", receipt),
        (Private, "part/account_data", listing(&[11])),
    ]);
}

#[test]
fn the_end_of_a_typing_notice_is_shown_unless_a_worker_may_have_forgotten_it() {
    let case =
        Case::new(VIC, (READ + 1, STOPPED_TYPING), JOIN, json!({"ephemeral": listing(&[13])}));
    case.assert(&[(Fresh, "part/ephemeral", listing(&[12])), (Fresh, "part", Value::Null)]);
    let fault = |r: &mut Record| r.outages.push(outage(Severity::Death, span(1300, 1400)));
    assert_eq!(case.with("part", Value::Null).broken(fault), []);
    assert_eq!(case.with("part/ephemeral", listing(&[12])).broken(fault), [Fresh]);
}

#[test]
fn the_end_of_a_typing_notice_is_owed_only_if_its_start_was_shown() {
    let case = Case::new(VIC, (READ + 1, STOPPED_TYPING), JOIN, Value::Null);
    let hide =
        |r: &mut Record| r.transcripts[0].views[0].filter = json!({"room": {"rooms": ["!other"]}});
    assert_eq!(case.broken(hide), []);
    let shown_before = |r: &mut Record| {
        let mut first = r.transcripts[0].views[0].clone();
        first.body["rooms"][JOIN][ROOM]["ephemeral"] = listing(&[12]);
        r.transcripts[0].views.push(first);
        r.transcripts[0].views[0].since = Some(2);
        hide(r);
    };
    assert_eq!(case.broken(shown_before), [Fresh]);
}

#[test]
fn a_wider_filter_is_owed_only_the_typing_since_its_token() {
    let hide =
        |r: &mut Record| r.transcripts[0].views[0].filter = json!({"room": {"rooms": ["!other"]}});
    let since = |token| Case::new(VIC, (token, READ + 1), JOIN, Value::Null).broken(hide);
    assert_eq!([since(READ + 1), since(READ)], [vec![], vec![Fresh]]);
}

#[test]
fn a_ban_shows_nothing_later_and_ends_tracking() {
    let part = json!({"timeline": listing(&[14]), "state_after": listing(&[14])});
    let case = Case::new(VIC, (STOPPED_TYPING, BANNED), LEAVE, part)
        .with("body/device_lists/left", json!([ANN]));
    case.assert(&[
        (Private, "part/timeline", listing(&[14, 15])),
        (Private, "part/state_after", listing(&[14, 15])),
        (Private, "filter/room/state/not_types", json!([MEMBER])),
        (Exact, "part/state_after", Value::Null),
        (Fresh, "body/device_lists", Value::Null),
    ]);
    let late = |r: &mut Record| {
        let view = &mut r.transcripts[0].views[1];
        (view.awaits, view.span.end) = (Some(14), 4 * SECOND);
    };
    assert_eq!(case.broken(late), [Prompt]);
}
