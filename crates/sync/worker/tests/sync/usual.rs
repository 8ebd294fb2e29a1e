//! The short way to answer gives the very bytes that an attempt does, and parks when that would.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use halyard_model::{
    AccountChange, Event, Json, KeyCounts, MEMBER, Membership, Position, Receipt, Record,
    RoomCommit, StateKey, ToDeviceMessage, Transaction, TypingRecord, Visibility,
};
use halyard_worker::{Config, Dialect, Worker};
use metrics::{Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use proptest::{collection::vec, prelude::*, sample::select, test_runner::RngSeed};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::{
    client::*, counter::Counter, counts::mute, exact::in_paused_time, slider::*, world::*,
};

const ROOMS: [&str; 3] = ["a", "b", "c"];
const PEOPLE: [&str; 3] = ["ann", "bob", "cara"];
const PATIENCE: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug)]
enum Move {
    Say,
    SayTwice,
    SayMuch,
    Reply,
    React,
    Read,
    ReadPrivately,
    ReadThread,
    Type,
    StopTyping,
    ToDevice,
    Wait,
    Hide,
    Gap,
    Redact,
    LoseTopic,
    Leave,
    Join,
    Rekey,
    OwnKeys,
    ClaimKey,
    Tag,
    Ignore,
    Mute,
}

/// What the short way is for.
const TALK: [Move; 11] = {
    use Move::*;
    [Say, Say, Say, Reply, React, Read, ReadPrivately, ReadThread, Type, StopTyping, ToDevice]
};
const OTHERS: [Move; 15] = {
    use Move::*;
    [
        SayTwice, SayMuch, Wait, Hide, Gap, Redact, LoseTopic, Leave, Join, Rekey, OwnKeys,
        ClaimKey, Tag, Ignore, Mute,
    ]
};

/// Counts one worker's usual answers.
struct Usual(Arc<AtomicU64>);

impl Recorder for Usual {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, _: &Metadata) -> metrics::Counter {
        match key.name() {
            "halyard_sync_usual_answers_total" => metrics::Counter::from_arc(self.0.clone()),
            _ => metrics::Counter::noop(),
        }
    }

    fn register_gauge(&self, _: &Key, _: &Metadata) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata) -> Histogram {
        Histogram::noop()
    }
}

struct Scene {
    world: World,
    /// The second always makes an attempt.
    workers: [Worker<World>; 2],
    usual: Usual,
    ann: Slider,
    /// In each room, oldest first.
    said: [Vec<Arc<Event>>; 3],
    messages: u64,
}

impl Scene {
    fn new() -> Self {
        let (world, usual) = (World::new(), Usual(Arc::default()));
        world.lock().history.counter = Some(Counter::new());
        let short = metrics::with_local_recorder(&usual, || world.worker());
        let mut config = Config::new(&SECRET);
        config.has_short_way = false;
        let (workers, ann) = ([short, world.worker_with(config)], Slider::new(&world, "ann"));
        let said = ROOMS.map(|name| {
            world.send(name, PEOPLE.map(|who| member(who, "join")));
            world.send(name, [encryption(), message("bob", "hello")]);
            let root = message("cara", "root");
            world.send(name, [root.clone()]);
            vec![root]
        });
        Self { world, workers, usual, ann, said, messages: 0 }
    }

    /// Its sliding clients speak the stable dialect.
    fn stable() -> Self {
        let scene = Self::new();
        Self { ann: scene.ann.stable(), ..scene }
    }

    fn classic(&self, dialect: Dialect, filter: Value) -> Client {
        let mut client = self.ann.client.clone().filtered(filter);
        client.params.dialect = dialect;
        client
    }

    fn sliding(&self, body: Value) -> Client {
        self.ann.clone().asking(&body).clone()
    }

    /// The clients that are most in use.
    fn stock_clients(&self) -> Vec<Client> {
        let (lazy, on) = (json!({"lazy_load_members": true}), json!({"enabled": true}));
        let threads = json!({"unread_thread_notifications": true});
        let state = json!([[MEMBER, "$LAZY"], [MEMBER, "$ME"], ["m.room.encryption", ""]]);
        let open = json!({room("a"): {"timeline_limit": 20, "required_state": state}});
        vec![
            self.classic(LEGACY, json!({"room": {"state": lazy}})),
            self.classic(STABLE, json!({"room": {"state": lazy, "timeline": threads}})),
            self.classic(UNSTABLE, json!({})),
            self.sliding(json!({
                "lists": {"all": list(19, 1, state)},
                "room_subscriptions": open,
                "extensions": {"typing": on, "receipts": on, "account_data": on},
            })),
            self.sliding(json!({"extensions": {"e2ee": on, "to_device": on}})),
        ]
    }

    fn odd_clients(&self) -> Vec<Client> {
        let (both, on) = (Dialect { stable: true, unstable: true }, json!({"enabled": true}));
        let mut invites = list(9, 3, json!([]));
        invites["filters"] = json!({"is_invite": true});
        let mut tagged = list(9, 3, json!([[MEMBER, "$LAZY"]]));
        tagged["filters"] = json!({"tags": ["t"]});
        let in_room = |filter| self.classic(STABLE, json!({"room": filter}));
        vec![
            self.classic(both, json!({"room": {"timeline": {"limit": 1}}})),
            self.classic(STABLE, json!({"event_fields": ["type"]})),
            in_room(json!({"ephemeral": {"not_types": ["m.receipt"]}})),
            in_room(json!({"ephemeral": {"types": ["m.receipt"]}})),
            in_room(json!({"ephemeral": {"limit": 1}})),
            in_room(json!({"ephemeral": {"not_senders": [user("bob")]}})),
            in_room(json!({"timeline": {"not_types": ["m.reaction"]}})),
            in_room(json!({"state": {"lazy_load_members": true, "not_senders": [user("bob")]}})),
            in_room(json!({"not_rooms": [room("a")]})),
            self.sliding(json!({"lists": {"l": list(9, 5, json!([[MEMBER, "*"]]))}})),
            self.sliding(json!({"lists": {"l": list(9, 5, json!([[MEMBER, "$ME"]]))}})),
            self.sliding(json!({"lists": {"l": list(1, 5, json!([[MEMBER, "$LAZY"]]))}})),
            self.sliding(json!({"lists": {"l": tagged}})),
            self.sliding(json!({
                "lists": {"l": list(9, 5, json!([[MEMBER, "$LAZY"]]))},
                "extensions": {"typing": on, "e2ee": on, "to_device": {"enabled": true, "limit": 1}},
            })),
            self.sliding(json!({
                "lists": {"l": invites},
                "room_subscriptions": {room("b"): list(0, 2, json!([[MEMBER, "$LAZY"]]))},
                "extensions": {"typing": on, "receipts": on},
            })),
        ]
    }

    async fn play(&mut self, step: Move, nth: usize, who: &str) {
        let (world, name, said) = (&self.world, ROOMS[nth], &mut self.said[nth]);
        let (root, last) = (said[0].id.clone(), said[said.len() - 1].clone());
        let commit = |events: &[&Arc<Event>], adjust: &dyn Fn(&mut RoomCommit)| {
            let timeline = events.iter().copied().cloned().collect();
            world.commit(name, Change { timeline, ..Change::default() }, adjust);
        };
        let mut say = |kind, content| {
            let mut event = (*event(who, kind, None, content)).clone();
            event.unsigned.transaction = Some(Transaction { device: who.into(), id: "1".into() });
            said.push(Arc::new(event));
            commit(&[&said[said.len() - 1]], &|_| {});
        };
        let read = |private, thread: Option<&str>| {
            let (event, thread) = (last.id.clone(), thread.map(str::to_owned));
            let receipt = Receipt { user: user(who), private, thread, event, ts: 1 };
            let state = world.lock().history.state(&room(name), Position(u64::MAX));
            if state[&StateKey::member(user(who))].membership == Some(Membership::Join) {
                commit(&[], &|it| it.receipts.push(receipt.clone()));
            }
        };
        let types = |timeout_ms| {
            let (mut world, notice) =
                (world.lock(), TypingRecord::new(room(name), user(who), timeout_ms));
            let notice = notice.having_seen(&world.frontier);
            world.order(Record::Typing(notice));
        };
        let relation = |kind| json!({"m.relates_to": {"rel_type": kind, "event_id": root}});
        let plain = message(who, "hi");
        match step {
            Move::Say => say("m.room.message", json!({"body": "hi"})),
            Move::SayTwice => commit(&[&message("bob", "hi"), &plain], &|_| {}),
            Move::SayMuch => say("m.room.message", json!({"body": "x".repeat(10_000 * (nth + 1))})),
            Move::Reply => say("m.room.message", relation("m.thread")),
            Move::React => say("m.reaction", relation("m.annotation")),
            Move::Read => read(false, None),
            Move::ReadPrivately => read(true, None),
            Move::ReadThread => {
                let is_reply = last.content.as_str().contains("m.thread");
                read(false, Some(if is_reply { root.as_str() } else { "main" }));
            }
            Move::Type => types(5100),
            Move::StopTyping => types(0),
            Move::ToDevice => {
                self.messages += 1;
                let message =
                    ToDeviceMessage { number: self.messages, event: Json::of(&json!({})) };
                world.change_account("ann", AccountChange::ToDevice("ann".into(), message));
            }
            Move::Wait => sleep(Duration::from_millis([2000, 5101, 40_000][nth])).await,
            Move::Hide => commit(&[&plain], &|it| {
                it.timeline[0].audience.visibility = Visibility::Joined;
                it.timeline[0].audience.exceptions.push((user("ann"), None));
            }),
            Move::Gap => commit(&[&plain], &|it| it.gap = true),
            Move::Redact => {
                let mut pruned = Event { content: Json::empty_object(), ..(*last).clone() };
                pruned.unsigned.redacted_because = Some(Json::empty_object());
                commit(&[], &|it| it.redacted.push(pruned.clone().into()));
            }
            Move::LoseTopic => commit(&[&event(who, "m.room.topic", Some(""), json!({}))], &|_| {}),
            Move::Leave => world.send(name, [member(who, "leave")]),
            Move::Join => world.send(name, [member(who, "join")]),
            Move::Rekey => commit(&[], &|it| it.key_changes.push(user(who))),
            Move::OwnKeys => world.change_account("ann", AccountChange::KeysChanged),
            Move::ClaimKey => {
                let one_time = [("signed_curve25519".into(), world.position().0 as _)].into();
                let counts = KeyCounts { one_time, ..KeyCounts::default() };
                world.change_account("ann", AccountChange::KeyCounts("ann".into(), counts));
            }
            Move::Tag => {
                world.set_data("ann", Some(room(name)), "m.tag", json!({"tags": {"t": {}}}))
            }
            Move::Ignore => {
                let ignored = json!({"ignored_users": {user(["bob", "cara", "dan"][nth]): {}}});
                world.set_data("ann", None, "m.ignored_user_list", ignored);
            }
            Move::Mute => mute(world, "override", name),
        }
    }

    /// Asks both workers at once, and moves the client on.
    async fn compare(&self, client: &mut Client) {
        client.timeout = PATIENCE;
        let ask = async |worker| {
            let began = Instant::now();
            let body = client.ask(worker).await.unwrap();
            let text = String::from_utf8(body.pieces.concat()).unwrap();
            // The wall clock goes on between the two answers.
            let parts = text.split(r#""age":"#).map(|it| it.trim_start_matches(char::is_numeric));
            (Vec::from_iter(parts).join(r#""age":0"#), began.elapsed() >= PATIENCE)
        };
        let (short, long) = futures::join!(ask(&self.workers[0]), ask(&self.workers[1]));
        assert_eq!(short, long, "{:?}", client.params);
        let response: Value = short.0.parse().unwrap();
        let token = response["pos"].as_str().or(response["next_batch"].as_str());
        client.params.since = token.map(str::to_owned);
    }
}

#[tokio::test(start_paused = true)]
async fn talk_reaches_every_stock_client_by_the_short_way() {
    talk_takes_the_short_way(Scene::new).await;
}

async fn talk_takes_the_short_way(set_up: fn() -> Scene) {
    for kind in 0..set_up().stock_clients().len() {
        let mut scene = set_up();
        let mut client = scene.stock_clients().swap_remove(kind);
        // It takes a first look into the inbox, and at each room's threads.
        for _ in 0..2 {
            scene.compare(&mut client).await;
        }
        for (nth, step) in TALK.repeat(3).into_iter().enumerate() {
            let before = scene.usual.0.load(Relaxed);
            scene.play(step, nth % 2, PEOPLE[nth % 3]).await;
            scene.compare(&mut client).await;
            assert_eq!(scene.usual.0.load(Relaxed), before + 1, "{step:?} for {:?}", client.params);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn talk_reaches_a_stable_sliding_client_by_the_short_way() {
    talk_takes_the_short_way(Scene::stable).await;
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 200,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn the_short_way_answers_as_an_attempt_does(
        kinds in vec(any::<prop::sample::Index>(), 1..3),
        steps in vec(
            (prop_oneof![3 => select(&TALK), 1 => select(&OTHERS)], 0..3_usize, select(&PEOPLE), 0..4_usize),
            1..60,
        ),
    ) {
        for set_up in [Scene::new, Scene::stable] {
        in_paused_time(async {
            let mut scene = set_up();
            let all = [scene.stock_clients(), scene.stock_clients(), scene.odd_clients()].concat();
            let mut clients = Vec::from_iter(kinds.iter().map(|kind| kind.get(&all).clone()));
            for &(step, nth, who, asker) in &steps {
                scene.play(step, nth, who).await;
                let count = clients.len();
                if asker < 3 {
                    scene.compare(&mut clients[asker % count]).await;
                }
            }
        });
}
    }
}
