//! Typing and receipts wait for each user, so that they share a response, and never for over a second.

use std::time::Duration;

use halyard_model::{Receipt, Record, TypingRecord};
use halyard_worker::Worker;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use crate::{client::*, world::*};

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// She is in the groups `a` and `b`, of three members each, and in a direct chat with Bob.
async fn ann() -> (World, Worker<World>, Client) {
    let world = World::new();
    let (worker, mut ann) = (world.worker(), Client::new(&world, "ann"));
    for group in ["a", "b"] {
        world.send(group, ["ann", "bob", "cara"].map(|who| member(who, "join")));
    }
    world.send("direct", ["ann", "bob"].map(|who| member(who, "join")));
    ann.sync(&worker).await;
    (world, worker, ann)
}

fn bob_types(world: &World, name: &str) {
    world.lock().order(Record::Typing(TypingRecord::new(room(name), user("bob"), 60_000)));
}

fn bob_reads(world: &World, name: &str) {
    let (user, event) = (user("bob"), message("cara", "hello").id.clone());
    let receipt = Receipt { user, event, private: false, thread: None, ts: 1 };
    world.commit(name, Change::default(), |commit| commit.receipts.push(receipt));
}

fn signals(response: &Value) -> [Vec<&str>; 3] {
    ["a", "b", "direct"].map(|name| pluck(&joined(response, name)["ephemeral"], "/type"))
}

#[track_caller]
fn assert_took(start: Instant, expected_ms: u64) {
    let took = start.elapsed();
    assert!((ms(expected_ms)..=ms(expected_ms + 5)).contains(&took), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn the_signals_of_several_rooms_share_a_response_within_a_second_of_the_first() {
    let (world, worker, mut ann) = ann().await;
    let (poll, start) = (ann.park(&worker).await, Instant::now());
    bob_reads(&world, "a");
    sleep(ms(900)).await;
    bob_types(&world, "b");
    assert_eq!(signals(&ann.woken(poll).await), [vec!["m.receipt"], vec!["m.typing"], vec![]]);
    assert_took(start, 950);
}

#[tokio::test(start_paused = true)]
async fn a_message_in_any_room_takes_signals_along_and_the_next_wait_is_a_whole_one() {
    let (world, worker, mut ann) = ann().await;
    let (poll, start) = (ann.park(&worker).await, Instant::now());
    bob_types(&world, "a");
    sleep(ms(300)).await;
    world.send("b", [message("cara", "hi")]);
    let response = ann.woken(poll).await;
    assert_eq!((bodies(&response, "b"), &signals(&response)[0]), (vec!["hi"], &vec!["m.typing"]));
    assert_took(start, 300);

    let (poll, start) = (ann.park(&worker).await, Instant::now());
    bob_reads(&world, "a");
    assert_eq!(signals(&ann.woken(poll).await)[0], ["m.receipt"]);
    assert_took(start, 950);
}

#[tokio::test(start_paused = true)]
async fn a_direct_chats_signals_never_wait() {
    let (world, worker, mut ann) = ann().await;
    for (signal, kind) in [(bob_types as fn(&World, &str), "m.typing"), (bob_reads, "m.receipt")] {
        let (poll, start) = (ann.park(&worker).await, Instant::now());
        signal(&world, "direct");
        assert_eq!(signals(&ann.woken(poll).await)[2], [kind]);
        assert_took(start, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn the_time_that_a_signal_took_to_reach_the_worker_counts_as_waited() {
    for (late_ms, answered_ms) in [(600, 950), (1200, 1200)] {
        let (world, worker, mut ann) = ann().await;
        let (poll, start) = (ann.park(&worker).await, Instant::now());
        world.lock().withheld = Some(Vec::new());
        bob_types(&world, "a");
        sleep(ms(late_ms)).await;
        world.lock().release();
        assert_eq!(signals(&ann.woken(poll).await)[0], ["m.typing"]);
        assert_took(start, answered_ms);
    }
}

#[tokio::test(start_paused = true)]
async fn a_receipt_whose_body_is_overtaken_is_due_by_its_own_commit() {
    let (world, worker, mut ann) = ann().await;
    let (poll, start) = (ann.park(&worker).await, Instant::now());
    world.lock().delays_ms = vec![700];
    bob_reads(&world, "a");
    sleep(ms(500)).await;
    bob_types(&world, "b");
    assert_eq!(signals(&ann.woken(poll).await), [vec!["m.receipt"], vec!["m.typing"], vec![]]);
    assert_took(start, 950);
}
