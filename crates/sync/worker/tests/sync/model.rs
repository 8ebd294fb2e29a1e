//! A model device is held to the truth for every pair of tokens, through leaves, returns and forks:
//! its sections, state contents, device lists, account data and typing.
//!
//! [`Truth`] is kept from the acts alone, and shares no logic with the worker.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halyard_model::{
    Delta, Event, Json, MEMBER, Membership, Record, Replaced, StateKey, TypingRecord,
};
use proptest::{
    collection::vec, option::weighted, prelude::*, sample::select, test_runner::RngSeed,
};
use serde_json::{Value, json};

use crate::{client::*, exact::in_paused_time, world::*};

type Name = &'static str;

const ROOMS: [Name; 3] = ["a", "b", "c"];
const OTHERS: [Name; 2] = ["bob", "cara"];
/// Ann ignores him.
const PEST: Name = "pest";
const ENCRYPTION: Name = "m.room.encryption";

#[derive(Clone, Debug)]
enum Act {
    /// One commit. A merge changes several keys, and shows no event for them.
    Commit {
        room: Name,
        puts: Vec<Put>,
        is_merge: bool,
    },
    Say(Name),
    /// Redacts the event that a key holds.
    Redact(Name, Name),
    Rekey(Name),
    SetData(Option<Name>, Name),
    Type {
        room: Name,
        who: Name,
        starts: bool,
    },
}

/// A key is a member's name or an event type. With no membership, the key is deleted.
#[derive(Clone, Debug)]
struct Put {
    key: Name,
    membership: Option<Name>,
    sender: Name,
}

fn act() -> impl Strategy<Value = Act> {
    let (room, other) = (|| select(&["a", "a", "a", "b", "b", "c"]), || select(&OTHERS));
    let key = || select(&["ann", "ann", "ann", "bob", "bob", "cara", "m.room.topic", ENCRYPTION]);
    let memberships =
        &["join", "join", "join", "invite", "invite", "knock", "leave", "leave", "ban"];
    let put = (key(), weighted(0.85, select(memberships)), select(&["bob", PEST]))
        .prop_map(|(key, membership, sender)| Put { key, membership, sender });
    prop_oneof![
        10 => (room(), vec(put, 1..3), any::<bool>())
            .prop_map(|(room, puts, is_merge)| Act::Commit { room, puts, is_merge }),
        1 => room().prop_map(Act::Say),
        1 => (room(), key()).prop_map(|(room, key)| Act::Redact(room, key)),
        3 => other().prop_map(Act::Rekey),
        2 => (weighted(0.8, room()), select(&["m.tag", "x"]))
            .prop_map(|(room, kind)| Act::SetData(room, kind)),
        2 => (room(), other(), any::<bool>())
            .prop_map(|(room, who, starts)| Act::Type { room, who, starts }),
    ]
}

fn slot(key: Name) -> StateKey {
    if key.contains('.') { StateKey::new(key, "") } else { StateKey::member(user(key)) }
}

#[derive(Clone, Default)]
struct Truth {
    /// Counts acts, so that every content and set of keys differs from the last.
    clock: u64,
    rooms: BTreeMap<Name, TrueRoom>,
    /// When each user's keys last changed.
    keys: BTreeMap<String, u64>,
    data: BTreeMap<(Option<String>, String), Value>,
}

#[derive(Clone, Default)]
struct TrueRoom {
    state: BTreeMap<StateKey, Arc<Event>>,
    /// Where Ann belongs, and her invite or knock. The pest's invites never count.
    section: Name,
    preview: Option<Arc<Event>>,
    typists: BTreeSet<String>,
    /// When `typists` last changed.
    typed: u64,
}

impl TrueRoom {
    fn is_encrypted(&self) -> bool {
        self.state.contains_key(&slot(ENCRYPTION))
    }

    fn present(&self) -> impl Iterator<Item = &String> {
        let is_present =
            |event: &Event| matches!(event.membership, Some(Membership::Join | Membership::Invite));
        self.state.iter().filter(move |(_, event)| is_present(event)).map(|(key, _)| &key.key)
    }

    fn seat_ann(&mut self, own: Option<&Arc<Event>>) {
        let section = match own.and_then(|own| own.membership) {
            Some(Membership::Invite) if own.is_some_and(|own| own.sender == user(PEST)) => {
                if self.section == "join" {
                    self.section = "leave";
                }
                return;
            }
            Some(Membership::Join) => "join",
            Some(Membership::Invite) => "invite",
            Some(Membership::Knock) => "knock",
            _ => "leave",
        };
        (self.section, self.preview) = (section, own.cloned());
    }
}

impl Truth {
    fn play(&mut self, world: &World, act: &Act) {
        self.clock += 1;
        let clock = self.clock;
        match *act {
            Act::Commit { room, ref puts, is_merge } => self.commit(world, room, puts, is_merge),
            Act::Say(room) => world.send(room, [message("bob", "hello"), message("bob", "again")]),
            Act::Redact(room, key) => self.redact(world, room, slot(key)),
            Act::Rekey(who) => {
                let id = user(who);
                self.keys.insert(id.to_string(), clock);
                for (name, room) in &self.rooms {
                    if room.is_encrypted() && room.present().any(|one| one == id.as_str()) {
                        world.commit(name, Change::default(), |it| it.key_changes.push(id.clone()));
                    }
                }
            }
            Act::SetData(name, kind) => self.set_data(world, name, kind, json!({"n": clock})),
            Act::Type { room: name, who, starts } => {
                let (here, id) = (self.rooms.entry(name).or_default(), user(who).to_string());
                if if starts { here.typists.insert(id) } else { here.typists.remove(&id) } {
                    here.typed = clock;
                }
                let timeout_ms = if starts { 60_000 } else { 0 };
                let record = TypingRecord::new(room(name), user(who), timeout_ms);
                world.lock().order(Record::Typing(record));
            }
        }
    }

    fn set_data(&mut self, world: &World, name: Option<Name>, kind: Name, content: Value) {
        let id = name.map(room);
        self.data.insert((id.as_ref().map(ToString::to_string), kind.into()), content.clone());
        world.set_data("ann", id, kind, content);
    }

    fn commit(&mut self, world: &World, name: Name, puts: &[Put], is_merge: bool) {
        let (here, mut change) = (self.rooms.entry(name).or_default(), Change::default());
        for Put { key, membership, sender } in puts {
            let key = slot(key);
            let new = membership.map(|membership| {
                let membership = key.is_member().then_some(membership);
                let sender = if membership == Some("invite") { sender } else { "bob" };
                let content = json!({"membership": membership, "n": self.clock});
                event(sender, &key.kind, Some(&key.key), content)
            });
            change.timeline.extend(new.clone().filter(|_| !is_merge));
            change.state.insert(key, new);
        }
        for (key, new) in &change.state {
            let old = here.state.remove(key);
            here.state.extend(new.clone().map(|new| (key.clone(), new)));
            if *key == slot("ann") && old != *new {
                here.seat_ann(new.as_ref());
            }
        }
        world.commit(name, change, |_| {});
    }

    /// As the store does it, with the redaction itself lost in a gap.
    fn redact(&mut self, world: &World, name: Name, key: StateKey) {
        let here = self.rooms.entry(name).or_default();
        let Some(held) = here.state.get_mut(&key) else { return };
        Arc::make_mut(held).content = Json::of(&json!({"membership": held.membership}));
        let held = held.clone();
        if here.preview.as_ref().is_some_and(|preview| preview.id == held.id) {
            here.preview = Some(held.clone());
        }
        world.commit(name, Change::default(), |commit| {
            commit.redacted.push(held.clone());
            commit.deltas.push(Delta { key, old: Some(Replaced::from(&*held)), new: Some(held) });
        });
    }

    /// The keys of everyone else for whom Ann encrypts.
    fn shared_keys(&self) -> BTreeMap<String, u64> {
        let rooms =
            self.rooms.values().filter(|room| room.section == "join" && room.is_encrypted());
        let others = rooms.flat_map(TrueRoom::present).filter(|id| *id != user("ann").as_str());
        others.map(|id| (id.clone(), self.keys.get(id).copied().unwrap_or(0))).collect()
    }
}

/// What a device holds. Like a stock client, it merges and forgets nothing unasked.
#[derive(Clone)]
struct Device {
    client: Client,
    /// The truth's clock at its last sync.
    synced: Option<u64>,
    rooms: BTreeMap<String, HeldRoom>,
    keys: BTreeMap<String, u64>,
    data: BTreeMap<(Option<String>, String), Value>,
}

#[derive(Clone, Default)]
struct HeldRoom {
    contents: BTreeMap<StateKey, Value>,
    preview: Value,
    typists: BTreeSet<String>,
}

fn events(section: &Value) -> impl Iterator<Item = &Value> {
    section["events"].as_array().into_iter().flatten()
}

fn users(list: &Value) -> BTreeSet<String> {
    serde_json::from_value(list.clone()).unwrap_or_default()
}

fn content(event: &Event) -> Value {
    event.content.parse().unwrap()
}

impl Device {
    /// It fetches keys from `truth`: everyone's at first, and then only those that it is told to.
    fn take_in(&mut self, response: &Value, truth: &Truth) {
        self.take_in_data(None, response);
        let sections = response["rooms"].as_object().into_iter().flat_map(|all| all.values());
        for (id, update) in sections.flat_map(|rooms| rooms.as_object().unwrap()) {
            self.take_in_data(Some(id), update);
            self.rooms.entry(id.clone()).or_default().take_in(update);
        }
        if self.synced.is_none() {
            self.keys = truth.shared_keys();
        }
        let lists = &response["device_lists"];
        let (changed, left) = (users(&lists["changed"]), users(&lists["left"]));
        assert!(changed.is_disjoint(&left));
        self.keys.retain(|id, _| !left.contains(id));
        for id in changed.into_iter().filter(|id| id != user("ann").as_str()) {
            let version = truth.keys.get(&id).copied().unwrap_or(0);
            self.keys.insert(id, version);
        }
    }

    fn take_in_data(&mut self, room: Option<&String>, update: &Value) {
        for data in events(&update["account_data"]).filter(|data| data["type"] != "m.push_rules") {
            let key = (room.cloned(), data["type"].as_str().unwrap().to_owned());
            self.data.insert(key, data["content"].clone());
        }
    }

    /// A worker that has just started knows of no typing, and must end what the device shows.
    fn check(&self, truth: &Truth, worker_is_new: bool) {
        assert_eq!(self.keys, truth.shared_keys(), "device lists");
        self.check_data(truth, None);
        for name in ROOMS {
            let (id, room) = (room(name).to_string(), truth.rooms.get(name));
            let room = room.cloned().unwrap_or_default();
            let held = self.rooms.get(&id).cloned().unwrap_or_default();
            let section = self.client.rooms.get(&id).map_or("leave", |held| &held.section);
            let true_section = if room.section.is_empty() { "leave" } else { room.section };
            assert_eq!(section, true_section, "the section of {name}");
            match section {
                "join" => {
                    let contents = room.state.iter().map(|(key, it)| (key.clone(), content(it)));
                    assert_eq!(held.contents, contents.collect(), "the state of {name}");
                    self.check_data(truth, Some(id));
                    if worker_is_new || room.typists.is_empty() {
                        assert_eq!(held.typists, BTreeSet::new(), "typing in {name}");
                    } else if self.synced.is_none_or(|synced| synced < room.typed) {
                        assert_eq!(held.typists, room.typists, "typing in {name}");
                    }
                }
                "invite" | "knock" => {
                    assert_eq!(held.preview, content(&room.preview.unwrap()), "the {section}");
                }
                _ => {}
            }
        }
    }

    fn check_data(&self, truth: &Truth, room: Option<String>) {
        let [held, wanted] = [&self.data, &truth.data]
            .map(|all| all.iter().filter(|((of, _), _)| *of == room).collect::<Vec<_>>());
        assert_eq!(held, wanted, "account data");
    }
}

impl HeldRoom {
    fn take_in(&mut self, update: &Value) {
        let names = match update.get("state") {
            Some(_) => &["state", "timeline"][..],
            None => &["state_after"],
        };
        for event in names.iter().flat_map(|name| events(&update[name])) {
            let Some(key) = event["state_key"].as_str() else { continue };
            let key = StateKey::new(event["type"].as_str().unwrap(), key);
            match event["unsigned"]["org.halyard.deleted"] == true {
                true => self.contents.remove(&key),
                false => self.contents.insert(key, event["content"].clone()),
            };
        }
        let stripped = events(&update["invite_state"]).chain(events(&update["knock_state"]));
        let is_own = |it: &&Value| it["type"] == MEMBER && it["state_key"] == user("ann").as_str();
        if let Some(own) = stripped.filter(is_own).last() {
            self.preview = own["content"].clone();
        }
        for typing in events(&update["ephemeral"]).filter(|event| event["type"] == "m.typing") {
            self.typists = users(&typing["content"]["user_ids"]);
        }
    }
}

/// Ann shares the encrypted rooms `a` and `b` with Bob, and has never been in `c`.
fn begin(is_classic: bool) -> (World, Truth, Device) {
    let (world, mut truth) = (World::new(), Truth::default());
    let mut client =
        Client::new(&world, "ann").filtered(json!({"room": {"timeline": {"limit": 2}}}));
    client.params.dialect = if is_classic { LEGACY } else { STABLE };
    let ignored = json!({"ignored_users": {user(PEST): {}}});
    truth.set_data(&world, None, "m.ignored_user_list", ignored);
    let put = |key| Put { key, membership: Some("join"), sender: "bob" };
    for name in ["a", "b"] {
        truth.commit(&world, name, &[ENCRYPTION, "bob", "ann"].map(put), false);
    }
    truth.commit(&world, "c", &[put("cara")], false);
    let (rooms, keys, data) = Default::default();
    (world, truth, Device { client, synced: None, rooms, keys, data })
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 128,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    /// Each token's device got there by way of some earlier token, and each is then brought to
    /// each later position: by a worker that saw it all, and by one that has just started.
    #[test]
    fn a_device_holds_the_truth_for_every_pair_of_tokens(
        acts in vec((act(), any::<prop::sample::Index>()), 1..16),
        is_classic: bool,
    ) {
        in_paused_time(async {
            let (world, mut truth, device) = begin(is_classic);
            let (warm, mut devices) = (world.worker(), vec![device]);
            for (act, kept) in &acts {
                truth.play(&world, act);
                let mut reached = Vec::new();
                for (worker, is_new) in [(&warm, false), (&world.worker(), true)] {
                    for mut device in devices.iter().cloned() {
                        let response = device.client.sync(worker).await;
                        device.take_in(&response, &truth);
                        device.check(&truth, is_new);
                        device.synced = Some(truth.clock);
                        reached.push(device);
                    }
                }
                devices.push(kept.get(&reached).clone());
            }
        });
    }
}
