//! A device that keeps up is answered from memory, for however long, in both syncs.
//!
//! Each case outlasts the 30 s for which a worker keeps commits several times over.

use std::{collections::BTreeSet, time::Duration};

use halyard_model::{Record, TypingRecord};
use halyard_worker::{Dialect, Worker};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{client::*, slider::*, world::*};

/// Both dialects of `/sync`, a sliding list of all rooms, and one of the first three.
const KINDS: [(Dialect, Option<usize>); 4] =
    [(STABLE, None), (LEGACY, None), (STABLE, Some(9)), (STABLE, Some(2))];

/// Ann's device, and the worker that it polls. She shares the rooms 0 to 3 with Bob and Cara.
struct Poller {
    world: World,
    worker: Worker<World>,
    client: Client,
    /// In room 0.
    typists: BTreeSet<String>,
}

impl Poller {
    async fn new((dialect, last): (Dialect, Option<usize>)) -> Self {
        let world = World::new();
        let (worker, mut slider) = (world.worker(), Slider::new(&world, "ann"));
        for name in ["3", "2", "1", "0"] {
            world.send(name, ["ann", "bob", "cara"].map(|who| member(who, "join")));
            world.send(name, [event("bob", "m.room.name", Some(""), json!({"name": name}))]);
        }
        slider.client.params.dialect = dialect;
        let client = match last {
            Some(last) => {
                let (list, on) =
                    (list(last, 1, json!([["m.room.member", "$LAZY"]])), json!({"enabled": true}));
                let extensions =
                    json!({"typing": on, "receipts": on, "e2ee": on, "account_data": on});
                slider.asking(&json!({"lists": {"a": list}, "extensions": extensions})).clone()
            }
            None => slider.client.filtered(json!({"room": {"state": {"lazy_load_members": true}}})),
        };
        let mut poller = Self { world, worker, client, typists: BTreeSet::new() };
        poller.sync().await;
        // The first change of state reads whether the room has a name.
        poller.follow_guests(1, &[]).await;
        poller.reads();
        poller
    }

    async fn sync(&mut self) -> Value {
        let response = parse(&self.client.ask(&self.worker).await.unwrap());
        let token = response["pos"].as_str().or(response["next_batch"].as_str());
        self.client.params.since = token.map(str::to_owned);
        let slid = response["extensions"]["typing"]["rooms"].get(room("0").as_str());
        if let Some(list) = slid.or(joined(&response, "0")["ephemeral"]["events"].get(0)) {
            self.typists = serde_json::from_value(list["content"]["user_ids"].clone()).unwrap();
        }
        response
    }

    fn starts_typing(&self, who: &str) {
        let mut world = self.world.lock();
        let notice = TypingRecord::new(room("0"), user(who), 120_000).having_seen(&world.frontier);
        world.order(Record::Typing(notice));
    }

    /// Each second a guest joins room 0, speaks and is kicked. Every answer must leave `typists` shown.
    async fn follow_guests(&mut self, seconds: u32, typists: &[&str]) {
        let typists = BTreeSet::from_iter(typists.iter().map(|name| user(name).to_string()));
        for _ in 0..seconds {
            let guest = &format!("guest{}", self.world.position());
            let kick = event(
                "ann",
                "m.room.member",
                Some(user(guest).as_str()),
                json!({"membership": "leave"}),
            );
            for event in [member(guest, "join"), message(guest, "hi"), kick] {
                self.world.send("0", [event]);
                self.sync().await;
                assert_eq!(self.typists, typists);
            }
            sleep(Duration::from_secs(1)).await;
        }
    }

    fn reads(&self) -> Vec<&'static str> {
        std::mem::take(&mut self.world.lock().reads)
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_notice_costs_no_read_while_members_and_typists_come_and_go() {
    for kind in KINDS {
        let mut ann = Poller::new(kind).await;
        ann.starts_typing("bob");
        ann.starts_typing("cara");
        ann.follow_guests(38, &["bob", "cara"]).await;
        ann.world.send("0", [member("cara", "leave")]);
        ann.follow_guests(38, &["bob"]).await;
        // The list is sent again, long after the worker dropped her leave.
        ann.starts_typing("ann");
        ann.follow_guests(1, &["ann", "bob"]).await;
        ann.world.send("0", [member("cara", "join")]);
        ann.follow_guests(38, &["ann", "bob", "cara"]).await;
        assert_eq!(ann.reads(), [""; 0], "{kind:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_is_new_to_a_room_asks_about_its_typists_once() {
    for kind in KINDS {
        let mut ann = Poller::new(kind).await;
        let idle = ann.world.worker();
        ann.starts_typing("bob");
        ann.starts_typing("cara");
        ann.world.send("0", [member("cara", "leave")]);
        ann.follow_guests(1, &["bob"]).await;
        ann.worker = idle;
        ann.starts_typing("ann");
        ann.follow_guests(1, &["ann", "bob"]).await;
        ann.reads();
        ann.follow_guests(100, &["ann", "bob"]).await;
        assert_eq!(ann.reads(), [""; 0], "{kind:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_typist_whose_leave_the_worker_could_not_fetch_is_not_shown() {
    for kind in KINDS {
        let mut ann = Poller::new(kind).await;
        ann.starts_typing("bob");
        ann.starts_typing("cara");
        ann.follow_guests(1, &["bob", "cara"]).await;
        let partition = ann.world.partition_of(room("0").as_str());
        ann.world.lock().down.insert(partition);
        ann.world.send("0", [member("cara", "leave")]);
        sleep(Duration::from_secs(11)).await;
        ann.world.lock().down.clear();
        ann.follow_guests(1, &["bob"]).await;
        ann.reads();
        ann.starts_typing("ann");
        ann.follow_guests(90, &["ann", "bob"]).await;
        assert_eq!(ann.reads(), [""; 0], "{kind:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_in_a_room_that_was_long_quiet_costs_no_read() {
    for kind in KINDS {
        let mut ann = Poller::new(kind).await;
        for name in ["2", "1", "0"].repeat(3) {
            sleep(Duration::from_secs(40)).await;
            ann.world.send(name, [message("bob", "anyone there?")]);
            assert!(ann.sync().await.to_string().contains("anyone there?"));
        }
        assert_eq!(ann.reads(), [""; 0], "{kind:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_limited_timeline_costs_no_read_unless_one_of_its_events_has_a_bundle() {
    for kind in KINDS {
        let mut ann = Poller::new(kind).await;
        let reply = json!({"m.relates_to": {"rel_type": "m.thread", "event_id": "$older"}});
        for _ in 0..20 {
            ann.world.send("0", [event("bob", "m.room.message", None, reply.clone())]);
        }
        assert!(ann.sync().await.to_string().contains(r#""limited":true"#));
        assert_eq!(ann.reads(), [""; 0], "{kind:?}");
    }
}
