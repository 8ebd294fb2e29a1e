//! What we owe other servers reaches them, through their outages and ours.

use anyhow::Result;
use halyard_sim::{Launch, RemoteServer, Remotes, Topology, kill};
use nix::{sys::signal::Signal, unistd::Pid};
use serde_json::{Value, json};

use crate::{Stage, eventually};

impl Stage {
    async fn chatter(&self, count: usize, bytes: usize) -> Result<Vec<String>> {
        let mut said = Vec::new();
        for _ in 0..count {
            said.push(self.alice.say(&self.room, &"x".repeat(bytes)).await?);
        }
        Ok(said)
    }
}

/// Repeats are allowed, as long as each event first comes in its place.
async fn gets_in_order(server: &RemoteServer, said: &[String]) -> Result<()> {
    let got = || server.received_pdus().iter().map(|pdu| pdu.id.to_string()).collect::<Vec<_>>();
    eventually("the last event arrives", || got().contains(&said[said.len() - 1])).await?;
    let got = got();
    let places: Option<Vec<_>> = said.iter().map(|id| got.iter().position(|it| it == id)).collect();
    assert!(places.is_some_and(|places| places.is_sorted()), "{} missed its place", server.name());
    Ok(())
}

#[tokio::test]
async fn a_server_that_is_down_delays_no_other_and_catches_up_after_our_crash() -> Result<()> {
    let mut s = Stage::start(Topology::Serve).await?;
    s.far.set_offline(true);
    // More than a backlog keeps in memory, and more than one transaction holds.
    let mut said = s.chatter(60, 30_000).await?;
    gets_in_order(&s.near, &said).await?;

    s.server.kill_all();
    s.server.restart().await?;
    said.extend(s.chatter(3, 1).await?);
    s.far.set_offline(false);
    gets_in_order(&s.far, &said).await?;
    gets_in_order(&s.near, &said).await?;
    assert!(s.stranger.received_pdus().is_empty());
    Ok(())
}

#[tokio::test]
async fn another_node_takes_over_a_stopped_nodes_destinations() -> Result<()> {
    let s = Stage::start(Topology::Cluster { log: 1, store: 1, relay: 0, sync: 2 }).await?;
    let mut nodes = s.server.nodes()?;
    nodes.retain(|node| node.client_url.is_some());
    // Each in turn, since either may be the owner.
    for (stopped, running) in [(&nodes[0], &nodes[1]), (&nodes[1], &nodes[0])] {
        s.server.homeserver.set_urls(running.client_url.as_slice())?;
        s.far.set_offline(true);
        let said = s.chatter(5, 1).await?;
        let pid = Pid::from_raw(stopped.pid as i32);
        kill(pid, Signal::SIGSTOP)?;
        s.far.set_offline(false);
        let arrived = gets_in_order(&s.far, &said).await;
        kill(pid, Signal::SIGCONT)?;
        arrived?;
    }
    Ok(())
}

#[tokio::test]
async fn only_so_many_failing_strangers_are_retried_and_none_loses_a_message() -> Result<()> {
    let (retried, surplus) = (128, 5);
    let names = Vec::from_iter((0..=retried + surplus).map(|n| format!("s{n}.test")));
    let remotes = Remotes::start(&names).await?;
    let mut server =
        Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve).start(&remotes).await?;
    let alice = server.homeserver.register("alice").await?;
    let (known, strangers) = remotes.servers().split_at(1);
    known[0].transaction(vec![], vec![]).await?;
    remotes.servers().iter().for_each(|remote| remote.set_offline(true));
    let send = async |id: &str, to: &[RemoteServer]| {
        let content = json!({ "*": { "n": id } });
        let messages: Value = to.iter().map(|it| (it.user("ann"), content.clone())).collect();
        alice.put(&format!("/sendToDevice/org.test/{id}"), json!({ "messages": messages })).await
    };
    let logged = |words| server.log().matches(words).count();
    let got = |it: &RemoteServer| {
        let edus = it.received_edus().into_iter();
        edus.map(|edu| edu["content"]["messages"][it.user("ann")]["*"]["n"].clone())
            .collect::<Vec<_>>()
    };

    send("1", strangers).await?;
    eventually("the surplus rests", || logged("what a server would not take") == surplus).await?;
    send("2", known).await?;
    eventually("the rest are kept", || logged("will keep trying") == retried + 1).await?;
    remotes.servers().iter().for_each(|remote| remote.set_offline(false));
    let reached = |all: &[RemoteServer]| all.iter().filter(|it| !got(it).is_empty()).count();
    eventually("they arrive", || reached(known) == 1 && reached(strangers) >= retried).await?;

    // The others get it before our next message, or when a sender looks for what is left.
    if let Some(resting) = strangers.iter().find(|it| got(it).is_empty()) {
        send("3", std::slice::from_ref(resting)).await?;
        eventually("the next arrives", || got(resting).contains(&json!("3"))).await?;
        assert_eq!(got(resting)[0], "1");
    }
    server.kill_all();
    server.restart().await?;
    eventually("all arrive", || reached(strangers) == strangers.len()).await
}

#[tokio::test]
async fn a_server_whose_queue_was_cut_down_is_sent_to_again_when_it_returns() -> Result<()> {
    let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve);
    // The seven days are over at the second failure.
    launch.wrapper = ["env", "FAILPOINTS=sender.expired=1*off->return"].map(Into::into).into();
    let s = Stage::launch(launch).await?;
    gets_in_order(&s.far, &s.chatter(1, 1).await?).await?;
    s.far.set_offline(true);
    let mut said = s.chatter(1, 1).await?;
    eventually("it is set aside", || s.server.log().contains("would not take")).await?;
    s.far.set_offline(false);
    said.extend(s.chatter(1, 1).await?);
    gets_in_order(&s.far, &said).await
}

#[tokio::test]
async fn a_payload_that_a_server_refuses_for_a_while_reaches_it_afterwards() -> Result<()> {
    others_pass_a_payload_that_gets(413, Stage::start(Topology::Serve).await?).await
}

#[tokio::test]
async fn a_payload_on_which_a_server_fails_for_good_holds_up_no_other() -> Result<()> {
    for status in [403, 500, 502] {
        let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve);
        launch.wrapper = ["env", "FAILPOINTS=sender.overdue_at_once=return"].map(Into::into).into();
        others_pass_a_payload_that_gets(status, Stage::launch(launch).await?).await?;
    }
    Ok(())
}

async fn others_pass_a_payload_that_gets(status: u16, s: Stage) -> Result<()> {
    let send = async |text: &str| {
        let messages = json!({ "messages": { s.far.user("fay"): { "*": { "text": text } } } });
        s.alice.put(&format!("/sendToDevice/org.test/{}", text.len()), messages).await
    };
    let has = |text| s.far.received_edus().iter().any(|edu| edu.to_string().contains(text));
    s.far.fail_requests_over(10_000, status);
    send(&"long".repeat(5000)).await?;
    send("short").await?;
    eventually("the short one arrives", || has("short")).await?;
    assert!(!has("long"));
    s.far.limit_requests(usize::MAX);
    eventually("the long one arrives", || has("long")).await
}

/// The simulated server cannot check a signature over a fraction, and answers 401.
#[tokio::test]
async fn a_payload_whose_signature_a_server_cannot_check_holds_up_no_other() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.far.set_offline(true);
    for (id, number) in [("1", json!(1)), ("2", json!(0.5)), ("3", json!(3))] {
        let messages = json!({ "messages": { s.far.user("fay"): { "*": { "n": number } } } });
        s.alice.put(&format!("/sendToDevice/org.test/{id}"), messages).await?;
    }
    s.far.set_offline(false);
    let has = |text| s.far.received_edus().iter().any(|edu| edu.to_string().contains(text));
    eventually("the last one arrives", || has(r#"{"n":3}"#)).await?;
    assert!(has(r#"{"n":1}"#));
    Ok(())
}
