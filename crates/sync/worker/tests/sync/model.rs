//! A model device is held to the truth for every pair of tokens, through leaves, returns and forks:
//! its sections, state contents, device lists, account data, typing and unread counts.

use std::collections::{BTreeMap, BTreeSet};

use halyard_model::{Count, Event, MEMBER, StateKey};
use proptest::{collection::vec, prelude::*, test_runner::RngSeed};
use serde_json::{Value, json};

use crate::{
    client::*,
    counter::Counter,
    exact::in_paused_time,
    standbys::{ROUND, pair},
    truth::*,
    unread_truth::{Counts, Talk},
    world::*,
};

/// What a device holds. Like a stock client, it merges and forgets nothing unasked.
#[derive(Clone)]
struct Device {
    client: Client,
    counts_by_thread: bool,
    /// The truth's clock at its last sync.
    synced: Option<u64>,
    rooms: BTreeMap<String, HeldRoom>,
    keys: BTreeMap<String, u64>,
    data: BTreeMap<(Option<String>, String), Value>,
}

#[derive(Clone, Default)]
struct HeldRoom {
    contents: BTreeMap<StateKey, Value>,
    /// The same for a client that drops a room when it is told that its user is out.
    contents_of_stay: BTreeMap<StateKey, Value>,
    preview: Value,
    typists: BTreeSet<String>,
    counts: Counts,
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
        let left = response["rooms"]["leave"].as_object().into_iter().flat_map(|all| all.keys());
        left.for_each(|id| self.rooms.get_mut(id).unwrap().contents_of_stay.clear());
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
                    assert_eq!(held.contents_of_stay, held.contents, "once {name} was dropped");
                    self.check_data(truth, Some(id));
                    let counts = truth.counts(name, self.counts_by_thread);
                    assert_eq!(held.counts, counts, "the counts of {name}");
                    if worker_is_new || room.typists().is_empty() {
                        assert_eq!(held.typists, BTreeSet::new(), "typing in {name}");
                    } else if self.synced.is_none_or(|synced| synced < room.typed) {
                        assert_eq!(held.typists, room.typists(), "typing in {name}");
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
            for contents in [&mut self.contents, &mut self.contents_of_stay] {
                match event["unsigned"]["org.halyard.deleted"] == true {
                    true => contents.remove(&key),
                    false => contents.insert(key.clone(), event["content"].clone()),
                };
            }
        }
        let stripped = events(&update["invite_state"]).chain(events(&update["knock_state"]));
        let is_own = |it: &&Value| it["type"] == MEMBER && it["state_key"] == user("ann").as_str();
        if let Some(own) = stripped.filter(is_own).last() {
            self.preview = own["content"].clone();
        }
        for typing in events(&update["ephemeral"]).filter(|event| event["type"] == "m.typing") {
            self.typists = users(&typing["content"]["user_ids"]);
        }
        if let Some(main) = update.get("unread_notifications") {
            let threads = update["unread_thread_notifications"].as_object().into_iter().flatten();
            let all = threads.map(|(root, it)| (Some(root.clone()), it)).chain([(None, main)]);
            let count = |it: &Value| Count {
                notifications: it["notification_count"].as_u64().unwrap(),
                highlights: it["highlight_count"].as_u64().unwrap(),
            };
            self.counts = all.map(|(root, it)| (root, count(it))).collect();
            self.counts.retain(|_, count| *count != Count::default());
        }
    }
}

/// Ann shares the encrypted rooms `a` and `b` with Bob, and has never been in `c`.
fn begin(is_classic: bool, counts_by_thread: bool) -> (World, Truth, Device) {
    let (world, mut truth) = (World::new(), Truth::default());
    world.lock().history.counter = Some(Counter::new());
    let timeline = json!({"limit": 2, "unread_thread_notifications": counts_by_thread});
    let mut client = Client::new(&world, "ann").filtered(json!({"room": {"timeline": timeline}}));
    client.params.dialect = if is_classic { LEGACY } else { STABLE };
    truth.ignore(&world, &[PEST]);
    let put = |key| Put { key, membership: Some("join"), sender: "bob" };
    for name in ["a", "b"] {
        truth.commit(&world, name, &[ENCRYPTION, "bob", "ann"].map(put), false);
    }
    truth.commit(&world, "c", &[put("cara")], false);
    for name in ROOMS {
        truth.commit(&world, name, &[put("m.room.create")], false);
        truth.talk(&world, name, Talk::first());
    }
    let (rooms, keys, data) = Default::default();
    (world, truth, Device { client, counts_by_thread, synced: None, rooms, keys, data })
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 128,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    /// The standby copies her after some of the acts, and she dozes there through the rest.
    #[test]
    fn a_standby_gives_every_token_the_truth(
        acts in vec(act(), 1..28),
        copied_after: prop::sample::Index,
        pause_s in prop::sample::select(&[0, 40]),
        is_classic: bool,
        counts_by_thread: bool,
    ) {
        in_paused_time(async {
            let (world, mut truth, mut device) = begin(is_classic, counts_by_thread);
            let ([owner, standby], mut devices) = (pair(&world, &["ann"]), Vec::new());
            for (nth, act) in acts.iter().enumerate() {
                truth.play(&world, act);
                let response = device.client.sync(&owner).await;
                device.take_in(&response, &truth);
                device.synced = Some(truth.clock);
                devices.push(device.clone());
                if nth == copied_after.index(acts.len()) {
                    tokio::time::sleep(ROUND + std::time::Duration::from_secs(pause_s)).await;
                    assert!(world.lock().users_copied > 0);
                }
            }
            world.lock().reads.clear();
            for mut device in devices {
                let response = device.client.sync(&standby).await;
                device.take_in(&response, &truth);
                device.check(&truth, false);
            }
            assert!(!world.lock().reads.contains(&"Query.LoadAccounts"));
        });
    }

    /// Each token's device got there by way of some earlier token, and each is then brought to
    /// each later position: by a worker that saw it all, and by one that has just started.
    #[test]
    fn a_device_holds_the_truth_for_every_pair_of_tokens(
        acts in vec((act(), any::<prop::sample::Index>()), 1..28),
        is_classic: bool,
        counts_by_thread: bool,
    ) {
        in_paused_time(async {
            let (world, mut truth, device) = begin(is_classic, counts_by_thread);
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
