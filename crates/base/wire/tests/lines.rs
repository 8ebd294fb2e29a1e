//! Lines, over real sockets and within one node.

use std::time::Duration;

use halyard_wire::{Dialogue, Line, Listener, Network, WireError};
use tokio::{net::TcpListener, sync::mpsc, time};

const SECRET: [u8; 32] = [7; 32];
const QUEUED_BYTES: usize = 1 << 20;
static TALK: Dialogue<String, String> = Dialogue::new("Talk", QUEUED_BYTES);
static OTHER: Dialogue<String, String> = Dialogue::new("Other", QUEUED_BYTES);

type Heard = mpsc::UnboundedReceiver<Option<String>>;

struct End {
    line: Line<String>,
    heard: Heard,
}

fn listener() -> (Listener<String>, Heard) {
    let (hear, heard) = mpsc::unbounded_channel();
    (Box::new(move |said| drop(hear.send(said))), heard)
}

async fn next(heard: &mut Heard) -> Option<String> {
    let said = time::timeout(Duration::from_secs(30), heard.recv()).await;
    said.expect("nothing came").expect("the listener was dropped without a word")
}

/// With its ends of the lines that are opened to it.
async fn server() -> (Network, mpsc::UnboundedReceiver<End>) {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let network = Network::new(&SECRET, socket.local_addr().unwrap().to_string());
    let (accept, accepted) = mpsc::unbounded_channel();
    network.on_line(&TALK, move |line| {
        let (listener, heard) = listener();
        drop(accept.send(End { line, heard }));
        listener
    });
    tokio::spawn(network.serve(socket));
    (network, accepted)
}

fn caller() -> Network {
    Network::new(&SECRET, "caller")
}

fn open(from: &Network, address: &str, dialogue: &Dialogue<String, String>) -> End {
    let (listener, heard) = listener();
    End { line: from.open_line(address, dialogue, listener).unwrap(), heard }
}

async fn assert_carries(from: &End, to: &mut End, messages: usize) {
    (0..messages).for_each(|n| from.line.say(n.to_string()).unwrap());
    for n in 0..messages {
        assert_eq!(next(&mut to.heard).await, Some(n.to_string()));
    }
}

#[tokio::test]
async fn lines_keep_their_order_and_each_ends_alone_after_its_last_word() {
    let (server, mut accepted) = server().await;
    for from in [caller(), server.clone()] {
        let [mut first, mut second] = [(); 2].map(|()| open(&from, server.address(), &TALK));
        let mut first_served = accepted.recv().await.unwrap();
        let mut second_served = accepted.recv().await.unwrap();
        assert_carries(&first, &mut first_served, 1000).await;
        assert_carries(&first_served, &mut first, 1000).await;

        first.line.say("bye".into()).unwrap();
        drop(first);
        assert_eq!(next(&mut first_served.heard).await, Some("bye".into()));
        assert_eq!(next(&mut first_served.heard).await, None);

        assert_carries(&second, &mut second_served, 1).await;
        second_served.line.say("bye".into()).unwrap();
        drop(second_served);
        assert_eq!(next(&mut second.heard).await, Some("bye".into()));
        assert_eq!(next(&mut second.heard).await, None);
    }
}

#[tokio::test]
async fn a_line_that_nobody_serves_or_that_is_declined_ends() {
    let ((server, accepted), caller) = (server().await, caller());
    assert_eq!(next(&mut open(&caller, server.address(), &OTHER).heard).await, None);
    let local = server.open_line(server.address(), &OTHER, listener().0);
    assert_eq!(local.err(), Some(WireError::Unhandled));
    drop(accepted);
    assert_eq!(next(&mut open(&caller, server.address(), &TALK).heard).await, None);
}

#[tokio::test]
async fn both_ends_hear_when_either_node_stops() {
    for stopping in 0..2 {
        let ((server, mut accepted), caller) = (server().await, caller());
        let mut end = open(&caller, server.address(), &TALK);
        let mut served = accepted.recv().await.unwrap();
        [&server, &caller][stopping].close();
        assert_eq!([next(&mut end.heard).await, next(&mut served.heard).await], [None, None]);
    }
}

#[tokio::test]
async fn a_line_to_a_silent_peer_holds_only_so_much_and_then_ends() {
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut end = open(&caller(), &paused.local_addr().unwrap().to_string(), &TALK);
    let taken = (0..100).take_while(|_| end.line.say("x".repeat(QUEUED_BYTES / 4)).is_ok());
    assert_eq!(taken.count(), 4);
    assert_eq!(next(&mut end.heard).await, None);
}

#[tokio::test]
async fn a_connection_with_a_line_and_no_calls_is_not_idle() {
    let (server, mut accepted) = server().await;
    let mut end = open(&caller(), server.address(), &TALK);
    let mut served = accepted.recv().await.unwrap();
    for _ in 0..8 {
        assert_carries(&end, &mut served, 1).await;
        assert_carries(&served, &mut end, 1).await;
        time::pause();
        time::advance(Duration::from_secs(100)).await;
        time::resume();
    }
}
