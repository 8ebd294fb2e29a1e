//! Shows that the checks fail when they should, and only then, by feeding them hand-made responses.

use std::sync::Arc;

use serde_json::{Value, json};

use super::{Promise::*, *};
use crate::{
    Dialect, MEMBER,
    stamp::{Mark, Stamp},
    state_key,
    workload::ClientKind,
};

const ROOM: &str = "!room";
const ANN: &str = "@ann:local";
const BOB: &str = "@bob:remote";
const TOPIC: &str = "m.room.topic";
const SECOND: Micros = 1_000_000;
const NOTHING: [Promise; 0] = [];

fn message(id: &str) -> Value {
    json!({"event_id": id, "type": "m.room.message", "content": {}})
}

fn numbered(number: u32) -> Value {
    let mut event = message(&format!("${number}"));
    event["content"] = Stamp { mark: Mark::Number(number), scheduled: 0 }.message(0);
    event
}

fn state(id: &str, kind: &str, key: &str) -> Value {
    json!({"event_id": id, "type": kind, "state_key": key, "content": {}})
}

fn member(id: &str, user: &str, membership: &str) -> Value {
    let mut event = state(id, MEMBER, user);
    event["content"]["membership"] = membership.into();
    event
}

fn tombstone(user: &str) -> Value {
    let mut event = member("$tombstone", user, "leave");
    event["unsigned"] = json!({"org.halyard.deleted": true});
    event
}

fn listed(section: &str, timeline: &[&Value], state_after: &[&Value]) -> Value {
    let room = json!({"timeline": {"events": timeline}, "state_after": {"events": state_after}});
    json!({"rooms": {section: {ROOM: room}}})
}

fn joined(timeline: &[&Value], state_after: &[&Value]) -> Value {
    listed("join", timeline, state_after)
}

/// Ann, who has synced a room that holds her, Bob and a topic.
struct Scene {
    record: Arc<RoomRecord>,
    ann: Follower,
    now: Micros,
}

impl Scene {
    fn new(role: Role, lazy: bool) -> Self {
        let kind = ClientKind {
            dialect: Dialect::StateAfter,
            lazy,
            filtered: true,
            gzip: false,
            element_x: None,
        };
        let ann = Follower::new(ANN, kind, role, Carries::Everything, Arc::default());
        let mut scene = Self { record: Arc::default(), ann, now: 0 };
        let (own, topic) = (member("$ann", ANN, "join"), state("$topic", TOPIC, ""));
        let all = [&own, &topic, &member("$bob", BOB, "join")];
        scene.commit(&[], &all);
        scene.ann.follow(ROOM, scene.record.clone());
        assert_eq!(scene.sync(joined(&[], &all[..if lazy { 2 } else { 3 }])), NOTHING);
        scene
    }

    fn audited() -> Self {
        Self::new(Role::Audited, false)
    }

    fn tick(&mut self) -> Micros {
        self.now += 10;
        self.now
    }

    /// The oracle's next version, acknowledged just now.
    fn commit(&mut self, timeline: &[&Value], deltas: &[&Value]) {
        let started = self.record.history.write().open_since.take().unwrap_or_else(|| self.now + 1);
        let text = |event: &Value, field: &str| event[field].as_str().unwrap().to_owned();
        let delta = |event: &&Value| {
            let is_join = event["content"]["membership"] == "join";
            let fact = Fact { event_id: text(event, "event_id").into(), is_join };
            let key = state_key(&text(event, "type"), &text(event, "state_key"));
            (key, event["unsigned"].is_null().then_some(fact))
        };
        let shown = |event: &&Value| Shown {
            event_id: text(event, "event_id"),
            is_message: event["state_key"].is_null(),
            hidden_from: if event["event_id"] == "$hidden" { vec![ANN.into()] } else { Vec::new() },
        };
        let (deltas, timeline) =
            (deltas.iter().map(delta).collect(), timeline.iter().map(shown).collect());
        let commit = Commit { started, acked: self.tick(), deltas, timeline, has_steps: false };
        self.record.history.write().push(commit);
    }

    /// Sends these numbered messages together, and has them all acknowledged.
    fn send(&mut self, count: usize) {
        let acked = self.tick();
        let mut stream = self.record.messages.lock();
        let numbers: Vec<_> = (0..count).map(|_| stream.plan()).collect();
        numbers.iter().for_each(|&number| stream.sending(number));
        numbers.iter().for_each(|&number| stream.acked(number, acked));
    }

    fn sync(&mut self, response: Value) -> Vec<Promise> {
        let asked = self.tick();
        self.answer(asked, response)
    }

    fn answer(&mut self, asked: Micros, mut response: Value) -> Vec<Promise> {
        let end = self.tick();
        if response["next_batch"].is_null() {
            response["next_batch"] = end.to_string().into();
        }
        let timing = Timing {
            first_asked: asked,
            asked,
            head: end,
            end,
            interrupted: false,
            prompt_limit: 2 * SECOND,
        };
        let (text, mut findings) = (response.to_string(), Findings::default());
        self.ann.observe(
            &serde_json::from_str(&text).unwrap(),
            &Gaps::new(),
            &timing,
            &mut findings,
        );
        findings.violations.iter().map(|violation| violation.promise).collect()
    }

    fn finish(&mut self) -> Vec<Promise> {
        let mut findings = Findings::default();
        self.ann.finish(&mut findings);
        findings.violations.iter().map(|violation| violation.promise).collect()
    }
}

#[test]
fn a_faithful_server_passes() {
    let mut scene = Scene::audited();
    let (topic, hello) = (state("$new", TOPIC, ""), message("$hello"));
    scene.commit(&[&topic], &[&topic]);
    assert_eq!(scene.sync(joined(&[&topic], &[&topic])), NOTHING);
    let undone = [&state("$topic", TOPIC, ""), &tombstone(BOB)];
    scene.commit(&[&hello], &undone);
    assert_eq!(scene.sync(joined(&[&hello], &undone)), NOTHING);
    scene.commit(&[], &[&tombstone(ANN)]);
    assert_eq!(scene.sync(listed("leave", &[], &[&tombstone(ANN)])), NOTHING);
    assert_eq!(scene.sync(json!({})), NOTHING);
    assert_eq!(scene.finish(), NOTHING);
}

#[test]
fn a_dropped_delta_breaks_exact() {
    let mut scene = Scene::audited();
    let merge = message("$merge");
    scene.commit(&[&merge], &[&member("$cara", "@cara:remote", "join")]);
    assert_eq!(scene.sync(joined(&[&merge], &[])), [Exact]);
}

#[test]
fn a_missing_deletion_breaks_exact() {
    let mut scene = Scene::audited();
    let topic = state("$new", TOPIC, "");
    scene.commit(&[&topic], &[&topic, &tombstone(BOB)]);
    assert_eq!(scene.sync(joined(&[&topic], &[&topic])), [Exact]);
}

#[test]
fn a_lazy_client_is_owed_every_changed_member() {
    let mut scene = Scene::new(Role::Audited, true);
    let merge = message("$merge");
    scene.commit(&[&merge], &[&member("$renamed", BOB, "join")]);
    assert_eq!(scene.sync(joined(&[&merge], &[])), [Exact]);
}

#[test]
fn half_a_commit_breaks_exact_even_before_it_is_acknowledged() {
    let mut scene = Scene::audited();
    let topic = state("$new", TOPIC, "");
    scene.record.history.write().open_since = Some(scene.now);
    assert_eq!(scene.sync(joined(&[], &[&topic])), NOTHING, "the oracle cannot know yet");
    scene.commit(&[], &[&topic, &tombstone(BOB)]);
    assert_eq!(scene.sync(joined(&[], &[&tombstone(BOB)])), [Exact]);
}

#[test]
fn a_change_made_during_the_poll_may_be_in_or_out() {
    for included in [false, true] {
        let mut scene = Scene::audited();
        let (asked, topic) = (scene.tick(), state("$new", TOPIC, ""));
        scene.commit(&[&topic], &[&topic]);
        let (with, without) = (joined(&[&topic], &[&topic]), json!({}));
        let (first, second) = if included { (with, without) } else { (without, with) };
        assert_eq!(scene.answer(asked, first), NOTHING);
        assert_eq!(scene.sync(second), NOTHING);
    }
}

#[test]
fn silence_about_an_acknowledged_change_breaks_fresh() {
    let mut scene = Scene::audited();
    scene.commit(&[], &[&tombstone(BOB)]);
    assert_eq!(scene.sync(json!({})), [Fresh]);

    let mut scene = Scene::audited();
    scene.send(1);
    assert_eq!(scene.sync(json!({})), [Fresh]);
}

#[test]
fn a_reordered_timeline_breaks_ordered() {
    let mut scene = Scene::audited();
    let (parent, child) = (message("$parent"), message("$child"));
    scene.commit(&[&parent, &child], &[]);
    assert_eq!(scene.sync(joined(&[&child, &parent], &[])), [Ordered]);

    let mut scene = Scene::audited();
    scene.send(1);
    scene.send(1);
    assert_eq!(scene.sync(joined(&[&numbered(1), &numbered(0)], &[])), [Ordered]);
}

#[test]
fn concurrent_messages_may_take_any_order_but_only_one() {
    for role in [Role::Audited, Role::Counted] {
        let (mut first, mut second) = (Scene::new(role, false), Scene::new(role, false));
        second.ann.follow(ROOM, first.record.clone());
        let all =
            [member("$ann", ANN, "join"), state("$topic", TOPIC, ""), member("$bob", BOB, "join")];
        first.send(2);
        let found = [first.sync(joined(&[&numbered(1), &numbered(0)], &[])), first.finish()];
        assert_eq!(found.concat(), NOTHING);
        let found =
            [second.sync(joined(&[&numbered(0), &numbered(1)], &all.each_ref())), second.finish()];
        assert_eq!(found.concat(), [Ordered]);
    }
}

#[test]
fn a_token_going_back_breaks_monotonic() {
    let mut scene = Scene::new(Role::Counted, false);
    let found = ["a", "b", "b", "a"].map(|token| scene.sync(json!({"next_batch": token})));
    assert_eq!(found, [vec![], vec![], vec![], vec![Monotonic]]);
    assert_eq!(scene.sync(json!({"org.halyard.reset": true})), [Monotonic]);
}

#[test]
fn state_going_back_breaks_monotonic() {
    let mut scene = Scene::audited();
    let topic = state("$new", TOPIC, "");
    scene.commit(&[&topic], &[&topic]);
    assert_eq!(scene.sync(joined(&[&topic], &[&topic])), NOTHING);
    assert_eq!(scene.sync(joined(&[], &[&state("$topic", TOPIC, "")])), [Monotonic]);
}

#[test]
fn a_leak_after_leaving_breaks_private() {
    let (kick, secret, rename) =
        (member("$kick", ANN, "leave"), message("$secret"), member("$b2", BOB, "join"));
    for leak in
        [listed("leave", &[&kick, &secret], &[&kick]), listed("leave", &[&kick], &[&kick, &rename])]
    {
        let mut scene = Scene::audited();
        scene.commit(&[&kick], &[&kick]);
        scene.commit(&[&secret], &[]);
        scene.commit(&[&rename], &[&rename]);
        assert_eq!(scene.sync(leak), [Private]);
    }
}

#[test]
fn other_leaks_break_private() {
    let leaks = [
        joined(&[&message("$hidden")], &[]),
        joined(&[&message("$soft-failed")], &[]),
        joined(&[&state("$note", FILTERED_TYPE, "")], &[]),
        json!({"rooms": {"join": {"!another": {}}}}),
    ];
    for leak in leaks {
        let mut scene = Scene::audited();
        scene.commit(&[&message("$hidden")], &[]);
        scene.record.history.write().refused.insert("$soft-failed".into());
        assert_eq!(scene.sync(leak), [Private]);
    }
}

#[test]
fn a_dummy_event_breaks_private_on_any_device() {
    let dummy = json!({"event_id": "$dummy", "type": crate::DUMMY_EVENT, "content": {}});
    for role in [Role::Counted, Role::Audited, Role::Exposed] {
        assert_eq!(Scene::new(role, false).sync(joined(&[&dummy], &[])), [Private]);
    }
}

#[test]
fn a_lost_or_doubled_message_breaks_durable() {
    let mut scene = Scene::new(Role::Counted, false);
    scene.send(2);
    assert_eq!(scene.sync(joined(&[&numbered(1)], &[])), NOTHING);
    assert_eq!(scene.finish(), [Durable]);

    let mut scene = Scene::new(Role::Counted, false);
    scene.send(1);
    assert_eq!(scene.sync(joined(&[&numbered(0)], &[])), NOTHING);
    assert_eq!(scene.sync(joined(&[&numbered(0)], &[])), [Durable]);

    let mut scene = Scene::new(Role::Exposed, false);
    scene.commit(&[&message("$side")], &[]);
    scene.commit(&[&message("$main")], &[]);
    assert_eq!(scene.sync(joined(&[&message("$main")], &[])), [Durable]);
}

#[test]
fn a_poll_that_sleeps_through_a_change_breaks_prompt() {
    for (delay, expected) in [(SECOND, vec![]), (3 * SECOND, vec![Prompt])] {
        let mut scene = Scene::audited();
        let asked = scene.tick();
        scene.commit(&[], &[&tombstone(BOB)]);
        scene.now += delay;
        assert_eq!(scene.answer(asked, joined(&[], &[&tombstone(BOB)])), expected);

        let asked = scene.tick();
        scene.send(1);
        scene.now += delay;
        assert_eq!(scene.answer(asked, joined(&[&numbered(0)], &[])), expected);
    }
}

#[test]
fn receipts_may_be_merged_but_the_last_must_arrive() {
    for (shown, expected) in [("$2", vec![]), ("$1", vec![Fresh])] {
        let mut scene = Scene::audited();
        for event_id in ["$1", "$2"] {
            let (now, mut signals) = (scene.tick(), scene.record.signals.lock());
            let register = (SignalKind::Receipt, BOB.to_owned());
            let (index, _) = signals.start(register, Some(event_id.into()), now, now).unwrap();
            signals.acked(index, now);
        }
        let receipt = json!({"type": "m.receipt", "content": {shown: {"m.read": {BOB: {}}}}});
        let room = json!({"ephemeral": {"events": [receipt]}});
        assert_eq!(scene.sync(json!({"rooms": {"join": {ROOM: room}}})), expected);
    }
}

#[test]
fn a_typing_notice_is_owed_until_it_may_have_run_out() {
    for (seconds, expected) in [(119, vec![Fresh]), (120, vec![])] {
        let mut scene = Scene::audited();
        {
            let (now, mut signals) = (scene.tick(), scene.record.signals.lock());
            let (index, _) =
                signals.start((SignalKind::Typing, BOB.into()), None, now, now).unwrap();
            signals.acked(index, now);
        }
        scene.now += seconds * SECOND;
        assert_eq!(scene.sync(json!({})), expected);
    }
}

#[test]
fn a_dropped_receipt_is_not_awaited_and_does_not_stand_for_the_one_before() {
    for (shown, expected) in [("$1", vec![]), ("$2", vec![Fresh])] {
        let mut scene = Scene::audited();
        {
            let (now, mut signals) = (scene.tick(), scene.record.signals.lock());
            let register = || (SignalKind::Receipt, BOB.to_owned());
            let (taken, _) = signals.start(register(), Some("$1".into()), now, now).unwrap();
            signals.acked(taken, now);
            for _ in 0..2 {
                let (refused, _) = signals.start(register(), Some("$2".into()), now, now).unwrap();
                signals.dropped(refused);
            }
        }
        let receipt = json!({"type": "m.receipt", "content": {shown: {"m.read": {BOB: {}}}}});
        let room = json!({"ephemeral": {"events": [receipt]}});
        assert_eq!(scene.sync(json!({"rooms": {"join": {ROOM: room}}})), expected);
    }
}

#[test]
fn a_guests_changes_may_be_merged_but_the_last_must_arrive() {
    let guest = format!("{GUEST_PREFIX}1:local");
    for (shown, expected) in [("join 2", [vec![], vec![]]), ("ban 1", [vec![Fresh], vec![]])] {
        assert_eq!(see_guest(&guest, &["ban 1", "join 2"], shown), expected);
    }
    // Another slice played this guest, so only the end tells.
    assert_eq!(see_guest(&guest, &[], "ban 1"), [vec![], vec![Exact]]);
}

/// What the response breaks, and what the closing check finds.
fn see_guest(guest: &str, written: &[&str], shown: &str) -> [Vec<Promise>; 2] {
    let mut scene = Scene::audited();
    for &reason in written {
        let (now, mut signals) = (scene.tick(), scene.record.signals.lock());
        let register = (SignalKind::Membership, guest.to_owned());
        let (index, _) = signals.start(register, Some(reason.into()), now, now).unwrap();
        signals.acked(index, now);
    }
    let mut event = state("$guest", MEMBER, guest);
    event["content"]["reason"] = shown.into();
    let (at_once, mut findings) = (scene.sync(joined(&[], &[&event])), Findings::default());
    scene.ann.finish(&mut findings);
    [at_once, findings.violations.iter().map(|violation| violation.promise).collect()]
}
