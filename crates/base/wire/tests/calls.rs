//! Calls over real sockets.

use std::time::Duration;

use halyard_wire::{Message, Network, WireError};
use serde::{Deserialize, Serialize};
use tokio::{
    net::TcpListener,
    sync::{mpsc, oneshot},
};

const SECRET: [u8; 32] = [7; 32];
const PATIENCE: Duration = Duration::from_millis(300);

#[derive(Serialize, Deserialize)]
struct Echo {
    text: String,
    delay_ms: u64,
}

impl Message for Echo {
    const NAME: &'static str = "Echo";
    type Reply = String;
}

fn echo(text: impl ToString) -> Echo {
    Echo { text: text.to_string(), delay_ms: 0 }
}

async fn echo_server(address: &str) -> Network {
    let listener = TcpListener::bind(address).await.unwrap();
    let network = Network::new(&SECRET, listener.local_addr().unwrap().to_string());
    network.on::<Echo>(|echo| async move {
        tokio::time::sleep(Duration::from_millis(echo.delay_ms)).await;
        echo.text
    });
    tokio::spawn(network.serve(listener));
    network
}

fn caller() -> Network {
    Network::new(&SECRET, "caller")
}

#[tokio::test]
async fn concurrent_calls_each_get_their_own_reply() {
    let (server, caller) = (echo_server("127.0.0.1:0").await, caller());
    let calls = (0..5_000_u64)
        .map(|n| caller.call(server.address(), Echo { text: n.to_string(), delay_ms: n % 7 }));
    for (n, reply) in futures::future::join_all(calls).await.into_iter().enumerate() {
        assert_eq!(reply, Ok(n.to_string()));
    }
}

#[tokio::test]
async fn a_handler_without_a_task_answers_later_at_any_size_and_a_dropped_call_fails() {
    let (server, (passed_on, mut calls)) =
        (echo_server("127.0.0.1:0").await, mpsc::unbounded_channel());
    server.on_directly(move |Fill(bytes), replier| drop(passed_on.send((bytes, replier))));
    for caller in [caller(), server.clone()] {
        let replies = [0, 5, 1 << 20].map(|bytes| caller.call(server.address(), Fill(bytes)));
        drop(calls.recv().await);
        for _ in 1..replies.len() {
            let (bytes, replier) = calls.recv().await.unwrap();
            replier.send("x".repeat(bytes));
        }
        let replies = futures::future::join_all(replies).await;
        let lengths = replies.iter().map(|reply| reply.as_ref().ok().map(String::len));
        assert_eq!(Vec::from_iter(lengths), [None, Some(5), Some(1 << 20)]);
    }
}

#[tokio::test]
async fn a_large_message_arrives_whole() {
    let server = echo_server("127.0.0.1:0").await;
    let text = "x".repeat(10 << 20);
    assert!(caller().call(server.address(), echo(&text)).await == Ok(text));
}

#[derive(Serialize, Deserialize)]
struct Fill(usize);

impl Message for Fill {
    const NAME: &'static str = "Fill";
    type Reply = String;
}

#[tokio::test]
async fn a_reply_of_any_size_arrives_and_lets_small_ones_pass() {
    let (server, caller) = (echo_server("127.0.0.1:0").await, caller());
    server.on(|Fill(bytes)| async move { "x".repeat(bytes) });
    let large = tokio::spawn(caller.call(server.address(), Fill(140 << 20)));
    let mut passed = 0;
    while !large.is_finished() {
        assert_eq!(caller.call(server.address(), echo("hi")).await, Ok("hi".into()));
        passed += 1;
    }
    assert_eq!(large.await.unwrap().map(|text| text.len()), Ok(140 << 20));
    assert!(passed >= 5, "{passed}");
}

#[tokio::test]
async fn a_call_to_oneself_needs_no_listener() {
    let network = caller();
    assert_eq!(network.call("caller", echo("hi")).await, Err(WireError::Unhandled));
    network.on::<Echo>(|echo| async { echo.text });
    assert_eq!(network.call("caller", echo("hi")).await, Ok("hi".into()));
}

#[tokio::test]
async fn another_cluster_is_refused() {
    let server = echo_server("127.0.0.1:0").await;
    let stranger = Network::new(&[8; 32], "stranger");
    let error = stranger.call(server.address(), echo("hi")).await.unwrap_err();
    assert!(error.to_string().contains("not a node of this cluster"), "{error}");
}

#[tokio::test]
async fn a_slow_answer_from_a_live_peer_is_waited_for() {
    let (server, caller) = (echo_server("127.0.0.1:0").await, caller());
    caller.call(server.address(), echo("connect")).await.unwrap();
    let slow = Echo { text: "late".into(), delay_ms: 1_000 };
    let reply = caller.call_unless_silent(server.address(), slow, PATIENCE).await;
    assert_eq!(reply, Ok("late".into()));
}

#[tokio::test]
async fn a_peer_that_accepts_and_says_nothing_is_given_up_on() {
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = paused.local_addr().unwrap().to_string();
    let reply = caller().call_unless_silent(&address, echo("hi"), PATIENCE).await;
    assert_eq!(reply, Err(WireError::Silent));
}

#[tokio::test]
async fn calls_fail_when_the_peer_stops_and_work_when_it_returns() {
    let (server, caller) = (echo_server("127.0.0.1:0").await, caller());
    let stuck = caller.call(server.address(), Echo { text: String::new(), delay_ms: 600_000 });
    caller.call(server.address(), echo("connected")).await.unwrap();
    server.close();
    assert!(matches!(stuck.await, Err(WireError::Disconnected(_))));

    let server = echo_server(server.address()).await;
    assert_eq!(caller.call(server.address(), echo("back")).await, Ok("back".into()));
}

#[derive(Serialize, Deserialize)]
struct Ponder<const IS_QUESTION: bool>;

impl<const IS_QUESTION: bool> Message for Ponder<IS_QUESTION> {
    const NAME: &'static str = if IS_QUESTION { "Question" } else { "Order" };
    const IS_QUESTION: bool = IS_QUESTION;
    type Reply = ();
}

/// Serves `M` by never answering. Each call gives a receiver, which ends when work on it does.
fn never_answer<M: Message>(server: &Network) -> mpsc::UnboundedReceiver<oneshot::Receiver<()>> {
    let (begun, calls) = mpsc::unbounded_channel();
    server.on(move |_: M| {
        let (working, ended) = oneshot::channel();
        begun.send(ended).unwrap();
        async move {
            let _working = working;
            std::future::pending().await
        }
    });
    calls
}

#[tokio::test]
async fn work_on_a_question_stops_when_its_caller_has_gone_and_other_work_does_not() {
    let (server, caller) = (echo_server("127.0.0.1:0").await, caller());
    let mut orders = never_answer::<Ponder<false>>(&server);
    let mut questions = never_answer::<Ponder<true>>(&server);
    let given_up = (
        caller.call(server.address(), Ponder::<false>),
        caller.call(server.address(), Ponder::<true>),
    );
    let _cut_off = caller.call(server.address(), Ponder::<true>);
    let (mut order, first) = (orders.recv().await.unwrap(), questions.recv().await.unwrap());
    let mut second = questions.recv().await.unwrap();

    drop(given_up);
    first.await.unwrap_err();
    assert_eq!(second.try_recv(), Err(oneshot::error::TryRecvError::Empty));
    caller.close();
    second.await.unwrap_err();
    assert_eq!(order.try_recv(), Err(oneshot::error::TryRecvError::Empty));
}

#[derive(Serialize, Deserialize)]
enum Order {
    Known,
}

#[derive(Serialize, Deserialize)]
enum LaterOrder {
    Known,
    New,
}

impl Message for Order {
    const NAME: &'static str = "Order";
    type Reply = ();
}

impl Message for LaterOrder {
    const NAME: &'static str = Order::NAME;
    type Reply = ();
}

#[tokio::test]
async fn a_call_or_variant_of_a_later_release_fails_alone() {
    let (server, caller) = (echo_server("127.0.0.1:0").await, caller());
    let (release, held) = tokio::sync::watch::channel(false);
    server.on(move |Order::Known| {
        let mut held = held.clone();
        async move { drop(held.wait_for(|is_released| *is_released).await) }
    });
    let under_way = caller.call(server.address(), LaterOrder::Known);
    assert_eq!(caller.call(server.address(), Fill(1)).await, Err(WireError::Unhandled));
    let unknown = caller.call(server.address(), LaterOrder::New).await;
    assert!(matches!(unknown, Err(WireError::Malformed(_))), "{unknown:?}");
    release.send_replace(true);
    assert_eq!(under_way.await, Ok(()));
}

#[tokio::test]
async fn nodes_talk_exactly_while_they_share_a_secret() {
    let (old, new) = (SECRET, [8; 32]);
    let stages: [&[[u8; 32]]; 3] = [&[old], &[new, old], &[new]];
    for (ours, theirs) in stages.iter().flat_map(|ours| stages.map(|theirs| (ours, theirs))) {
        let (server, caller) = (echo_server("127.0.0.1:0").await, caller());
        caller.call(server.address(), echo("under the old one")).await.unwrap();
        caller.terms().set_secrets(ours);
        server.terms().set_secrets(theirs);
        // The first may meet the connection as it ends.
        let first = caller.call(server.address(), echo("hi")).await;
        let second = caller.call(server.address(), echo("hi")).await;
        let share = ours.iter().any(|secret| theirs.contains(secret));
        assert_eq!(first.is_ok() || second.is_ok(), share, "{first:?}, {second:?}");
    }
}
