//! What we owe other servers reaches them, through their outages and ours.

use anyhow::Result;
use halyard_sim::{RemoteServer, Topology};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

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

/// Repeats are allowed, as long as each event first comes in its turn.
async fn gets_in_order(server: &RemoteServer, said: &[String]) -> Result<()> {
    let got = || server.received_pdus().iter().map(|pdu| pdu.id.to_string()).collect::<Vec<_>>();
    eventually("the last event arrives", || got().contains(&said[said.len() - 1])).await?;
    let got = got();
    let turns: Option<Vec<_>> = said.iter().map(|id| got.iter().position(|it| it == id)).collect();
    assert!(turns.is_some_and(|turns| turns.is_sorted()), "{} missed its turn", server.name());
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
