//! Typing in more rooms than a token can list, in `/sync` and in sliding sync.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    time::Duration,
};

use halyard_model::{Hint, Record, TypingRecord};
use halyard_worker::Worker;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{client::*, slider::*, world::*};

const ROOMS: usize = 100;

/// A device of Ann's, who shares all rooms with Bob.
struct Device {
    client: Client,
    /// By room, unless the list is empty.
    shown: BTreeMap<String, Value>,
}

impl Device {
    fn of_each_kind() -> [(World, Worker<World>, Self); 2] {
        [false, true].map(|slides| {
            let world = World::new();
            let (worker, mut slider) = (world.worker(), Slider::new(&world, "ann"));
            for name in 0..ROOMS {
                world.send(&name.to_string(), [member("bob", "join"), member("ann", "join")]);
            }
            if slides {
                let (all, on) = (list(ROOMS, 1, json!([])), json!({"enabled": true}));
                slider.asking(&json!({"lists": {"all": all}, "extensions": {"typing": on}}));
            }
            (world, worker, Self { client: slider.client, shown: BTreeMap::new() })
        })
    }

    /// Syncs once, after which it must show Bob typing in just `rooms`, and have nothing to learn.
    /// Returns how many lists it was sent.
    async fn expect(&mut self, worker: &Worker<World>, rooms: Range<usize>) -> usize {
        let lists = self.sync(worker).await;
        let bob = |name: usize| (room(&name.to_string()).to_string(), json!([user("bob")]));
        assert_eq!(self.shown, rooms.map(bob).collect());
        self.client.park(worker).await.abort();
        lists
    }

    async fn sync(&mut self, worker: &Worker<World>) -> usize {
        let response = parse(&self.client.ask(worker).await.unwrap());
        let token = response["pos"].as_str().or(response["next_batch"].as_str());
        self.client.params.since = token.map(str::to_owned);
        let mut lists = Vec::new();
        for (id, joined) in entries(&response["rooms"]["join"]) {
            lists.extend(items(&joined["ephemeral"]["events"]).map(|event| (id, event)));
        }
        lists.extend(entries(&response["extensions"]["typing"]["rooms"]));
        for (id, event) in &lists {
            self.shown.insert((*id).clone(), event["content"]["user_ids"].clone());
        }
        self.shown.retain(|_, users| *users != json!([]));
        lists.len()
    }
}

fn types(world: &World, who: &str, rooms: Range<usize>, timeout_ms: u32) {
    for name in rooms {
        let notice = TypingRecord::new(room(&name.to_string()), user(who), timeout_ms);
        world.lock().order(Record::Typing(notice));
    }
}

#[tokio::test(start_paused = true)]
async fn typing_is_shown_in_any_number_of_rooms_and_only_changes_are_sent() {
    for (world, worker, mut ann) in Device::of_each_kind() {
        let other = world.worker();
        ann.sync(&other).await;
        ann.expect(&worker, 0..0).await;
        types(&world, "bob", 0..90, 60_000);
        assert_eq!(ann.expect(&worker, 0..90).await, 90);
        types(&world, "bob", 0..5, 0);
        types(&world, "bob", 90..92, 60_000);
        assert_eq!(ann.expect(&other, 5..92).await, 7);
        assert_eq!(ann.expect(&worker, 5..92).await, 0);

        // With few enough rooms, a new worker ends just those.
        types(&world, "bob", 5..82, 0);
        assert_eq!(ann.expect(&worker, 82..92).await, 77);
        assert_eq!(ann.expect(&world.worker(), 0..0).await, 10);
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_began_to_follow_the_rooms_later_ends_what_ended_before() {
    for (world, worker, mut ann) in Device::of_each_kind() {
        let idle = world.worker();
        ann.sync(&worker).await;
        types(&world, "bob", 0..90, 60_000);
        ann.expect(&worker, 0..90).await;
        types(&world, "bob", 0..5, 0);
        ann.expect(&idle, 5..90).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_missed_the_notices_ends_them_though_it_followed_the_rooms_in_time() {
    for (world, worker, mut ann) in Device::of_each_kind() {
        ann.sync(&worker).await;
        types(&world, "bob", 0..20, 60_000);
        let restarted = world.worker();
        ann.client.clone().ask(&restarted).await.unwrap();
        types(&world, "bob", 20..90, 60_000);
        ann.expect(&worker, 0..90).await;
        ann.expect(&worker, 0..90).await;
        ann.expect(&restarted, 20..90).await;
        assert_eq!(ann.expect(&restarted, 20..90).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn typing_in_many_rooms_runs_out_even_if_the_log_cannot_record_that() {
    for (world, worker, mut ann) in Device::of_each_kind() {
        ann.sync(&worker).await;
        for (rooms, timeout_ms) in [(0..10, 10_000), (10..15, 20_000), (15..90, 30_000)] {
            types(&world, "bob", rooms, timeout_ms);
        }
        ann.expect(&worker, 0..90).await;
        sleep(Duration::from_secs(11)).await;
        assert_eq!(ann.expect(&worker, 10..90).await, 10);
        world.lock().refuses_appends = true;
        sleep(Duration::from_secs(10)).await;
        ann.client.park(&worker).await.abort();
        sleep(Duration::from_secs(10)).await;
        assert_eq!(ann.expect(&worker, 0..0).await, 80);
    }
}

#[tokio::test(start_paused = true)]
async fn typing_in_many_rooms_follows_the_ignored_users_and_ends_in_a_room_that_was_left() {
    for (world, worker, mut ann) in Device::of_each_kind() {
        ann.sync(&worker).await;
        types(&world, "bob", 0..90, 60_000);
        types(&world, "cara", 0..95, 60_000);
        ann.sync(&worker).await;
        for (ignored, rooms) in
            [(&["cara"][..], 0..90), (&["bob", "cara"], 0..0), (&["cara"], 0..90)]
        {
            let users = BTreeMap::from_iter(ignored.iter().map(|name| (user(name), json!({}))));
            world.set_data("ann", None, "m.ignored_user_list", json!({"ignored_users": users}));
            ann.expect(&worker, rooms).await;
        }
        world.send("0", [member("ann", "leave")]);
        ann.sync(&worker).await;
        types(&world, "bob", 0..1, 0);
        ann.sync(&worker).await;
        world.send("0", [member("ann", "join")]);
        ann.expect(&worker, 1..90).await;
    }
}

#[tokio::test(start_paused = true)]
async fn typing_that_was_found_to_go_on_ends_with_its_time_though_the_log_cannot_record_that() {
    for (world, worker, mut ann) in Device::of_each_kind() {
        ann.sync(&worker).await;
        types(&world, "bob", 0..1, 20_000);
        types(&world, "bob", 1..4, 60_000);
        ann.expect(&worker, 0..4).await;
        types(&world, "bob", 3..4, 5_000);
        world.lock().refuses_appends = true;
        ann.expect(&worker, 0..4).await;
        for (seconds, rooms) in [(6, 0..3), (15, 1..3), (40, 0..0)] {
            sleep(Duration::from_secs(seconds)).await;
            ann.expect(&worker, rooms).await;
        }
    }
}

/// Two numbers that name rooms with the same hint.
fn alike_rooms() -> [usize; 2] {
    let mut by_hint = HashMap::new();
    let hint = |name: usize| Hint::of(room(&name.to_string()).as_str());
    (ROOMS..).find_map(|name| Some([by_hint.insert(hint(name), name)?, name])).unwrap()
}

#[tokio::test(start_paused = true)]
async fn typing_ends_in_each_of_two_rooms_that_share_a_hint() {
    let [one, other] = alike_rooms();
    let just = |name: usize| name..name + 1;
    for (world, worker, mut ann) in Device::of_each_kind() {
        for name in [one, other] {
            world.send(&name.to_string(), [member("bob", "join"), member("ann", "join")]);
        }
        ann.sync(&worker).await;
        for (stays, ends) in [(one, other), (other, one)] {
            types(&world, "bob", just(stays), 60_000);
            ann.expect(&worker, just(stays)).await;
            world.send(&ends.to_string(), [message("bob", "hello")]);
            ann.expect(&worker, just(stays)).await;
            types(&world, "bob", just(ends), 60_000);
            ann.sync(&worker).await;
            types(&world, "bob", just(ends), 0);
            ann.expect(&worker, just(stays)).await;
            types(&world, "bob", just(stays), 0);
            ann.expect(&worker, 0..0).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn someone_who_is_out_of_the_room_is_not_shown_typing() {
    for (world, worker, mut ann) in Device::of_each_kind() {
        let (idle, fresh) = (world.worker(), ann.client.clone());
        world.send("0", [member("cara", "join")]);
        ann.sync(&worker).await;
        types(&world, "cara", 0..1, 120_000);
        types(&world, "bob", 0..3, 120_000);
        ann.sync(&worker).await;
        world.send("0", [member("cara", "leave")]);
        world.send("2", [member("bob", "ban")]);
        ann.expect(&worker, 0..2).await;

        // His notice was admitted just before the ban, and is ordered after it.
        let notice = TypingRecord::new(room("3"), user("bob"), 120_000);
        let notice = notice.having_seen(&world.lock().frontier);
        world.send("3", [member("bob", "ban")]);
        world.lock().order(Record::Typing(notice));
        ann.expect(&worker, 0..2).await;

        // By now only the store has those commits.
        sleep(Duration::from_secs(60)).await;
        for worker in [&worker, &idle] {
            Device { client: fresh.clone(), shown: BTreeMap::new() }.expect(worker, 0..2).await;
        }
    }
}
