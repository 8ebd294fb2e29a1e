//! A connection whose device keeps up is parked and answered by looks alone, and so needs no task.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    task::{Wake, Waker},
    time::Duration,
};

use halyard_model::{AccessToken, Record, TypingRecord};
use halyard_worker::{Look, Poller, Worker};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{client::*, slider::*, world::*};

#[derive(Default)]
struct Wakes(AtomicUsize);

impl Wake for Wakes {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, SeqCst);
    }
}

struct Connection {
    worker: Worker<World>,
    client: Client,
    poller: Poller,
    wakes: Arc<Wakes>,
}

impl Connection {
    /// Ann shares room `r` with Bob and Cara. `sliding` is the body of her requests, if they have one.
    async fn new(sliding: Option<Value>) -> (World, Self) {
        let world = World::new();
        let (worker, mut ann) = (world.worker(), Slider::new(&world, "ann"));
        world.send("r", ["ann", "bob", "cara"].map(|who| member(who, "join")));
        sliding.iter().for_each(|body| _ = ann.asking(body));
        let (poller, wakes) = Default::default();
        let mut connection = Self { worker, client: ann.client, poller, wakes };
        let first = parse(&connection.client.ask(&connection.worker).await.unwrap());
        connection.poll_after(&first);
        (world, connection)
    }

    fn poll_after(&mut self, response: &Value) {
        let token = response["pos"].as_str().or(response["next_batch"].as_str());
        self.client.params.since = token.map(str::to_owned);
        self.worker.begin(&mut self.poller, &self.client.params);
    }

    /// `None` if the poll is parked.
    fn look(&mut self) -> Option<Value> {
        let access = AccessToken::parse(&self.client.access_token).unwrap();
        let waker = Waker::from(self.wakes.clone());
        match self.worker.look(&mut self.poller, &access, &self.client.params, &waker) {
            Look::Answer(body) => Some(parse(&body)),
            Look::Parked => None,
            Look::NeedsAttempt => panic!("it needs a task"),
        }
    }

    async fn wakes_in_a_second(&self) -> usize {
        sleep(Duration::from_secs(1)).await;
        self.wakes.0.swap(0, SeqCst)
    }
}

#[tokio::test(start_paused = true)]
async fn messages_and_typing_wake_a_poll_once_and_are_answered_by_the_next_look() {
    let on = json!({"enabled": true});
    let list = json!({"lists": {"a": list(9, 1, json!([["m.room.member", "$LAZY"]]))}, "extensions": {"typing": on}});
    for sliding in [None, Some(list)] {
        let (world, mut ann) = Connection::new(sliding).await;
        for round in 0..60 {
            assert_eq!(ann.look(), None);
            let timeout_ms = if round % 4 == 1 { 60_000 } else { 0 };
            let typing = TypingRecord::new(room("r"), user("bob"), timeout_ms);
            match round % 2 {
                0 => world.send("r", [message("cara", "hello")]),
                _ => world.lock().order(Record::Typing(typing)),
            }
            assert_eq!(ann.wakes_in_a_second().await, 1);
            let response = ann.look().unwrap();
            assert!(response.to_string().contains(["hello", "m.typing"][round % 2]), "{response}");
            ann.poll_after(&response);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_for_keys_parks_at_once_and_sleeps_however_much_is_said() {
    let on = json!({"enabled": true});
    let body = json!({"extensions": {"e2ee": on, "to_device": on}});
    let (world, mut ann) = Connection::new(Some(body)).await;
    for _ in 0..3 {
        assert_eq!(ann.look(), None);
        world.send("r", [message("cara", "hello")]);
        assert_eq!(ann.wakes_in_a_second().await, 0);
        ann.poller.end_patience();
        let response = ann.look().unwrap();
        world.send("r", [message("cara", "between two polls")]);
        assert_eq!(ann.wakes_in_a_second().await, 0);
        ann.poll_after(&response);
    }
}
