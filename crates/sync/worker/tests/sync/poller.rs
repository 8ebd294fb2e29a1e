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
        match self.try_look() {
            Look::Answer(body) => Some(parse(&body)),
            Look::Parked => None,
            Look::NeedsAttempt => panic!("it needs a task"),
        }
    }

    fn try_look(&mut self) -> Look {
        let access = AccessToken::parse(&self.client.access_token).unwrap();
        let waker = Waker::from(self.wakes.clone());
        self.worker.look(&mut self.poller, &access, &self.client.params, &waker)
    }

    /// Parks its poll, and returns the answer to a message.
    async fn hear(&mut self, world: &World, text: &str) -> Value {
        assert_eq!(self.look(), None);
        world.send("r", [message("cara", text)]);
        assert_eq!(self.wakes_in_a_second().await, 1);
        self.look().unwrap()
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

#[tokio::test(start_paused = true)]
async fn a_poll_after_a_whole_answer_gets_what_came_between_and_so_does_an_older_token() {
    let list = json!({"lists": {"a": list(9, 9, json!([["m.room.member", "$LAZY"]]))}});
    for sliding in [None, Some(list)] {
        let (world, mut ann) = Connection::new(sliding).await;
        let first = ann.hear(&world, "first").await;
        world.send("r", [message("cara", "between")]);
        ann.wakes_in_a_second().await;
        for _lost_on_its_way in [true, false] {
            ann.poll_after(&first);
            ann.worker.pass_fence().await.unwrap();
            assert!(ann.look().unwrap().to_string().contains("between"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_after_a_whole_answer_does_not_park_on_a_stalled_worker() {
    let (world, mut ann) = Connection::new(None).await;
    let first = ann.hear(&world, "first").await;
    world.lock().stalled = true;
    ann.wakes_in_a_second().await;
    ann.poll_after(&first);
    assert!(matches!(ann.try_look(), Look::NeedsAttempt));
}

#[tokio::test(start_paused = true)]
async fn on_a_busy_worker_a_poll_with_news_waits_for_its_fence_and_is_woken_however_that_ends() {
    for fails in [false, true] {
        let (world, mut ann) = Connection::new(None).await;
        world.lock().has_beats = true;
        let first = ann.hear(&world, "first").await;
        (0..10_000).for_each(|_| _ = ann.worker.count_response());
        world.send("r", [message("cara", "between")]);
        ann.wakes_in_a_second().await;
        ann.poll_after(&first);
        assert_eq!(ann.look(), None);
        world.lock().stalled = fails;
        sleep(Duration::from_millis(20)).await;
        assert!(ann.wakes.0.load(SeqCst) > 0);
        match fails {
            false => assert!(ann.look().unwrap().to_string().contains("between")),
            true => assert!(matches!(ann.try_look(), Look::NeedsAttempt)),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_after_a_whole_answer_gets_typing_that_is_waiting_at_once() {
    let (world, mut ann) = Connection::new(None).await;
    let first = ann.hear(&world, "first").await;
    world.lock().order(Record::Typing(TypingRecord::new(room("r"), user("bob"), 60_000)));
    sleep(Duration::from_millis(100)).await;
    ann.poll_after(&first);
    ann.worker.pass_fence().await.unwrap();
    assert!(ann.look().unwrap().to_string().contains("m.typing"));
}
