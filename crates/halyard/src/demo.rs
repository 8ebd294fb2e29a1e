//! `halyard demo`: a local cluster, a forked room, and what a client sees of it.
//!
//! Every line about the client is read from real `/sync` responses. The demo fails if they do not
//! tell the story.

use std::{
    net::{SocketAddr, TcpListener},
    time::Duration,
};

use anyhow::{Result, ensure};
use halyard_sim::{Device, Dialect, Draft, Homeserver, Launch, Remotes, Syncer, Topology};
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};

const USUAL_ADDRESS: &str = "127.0.0.1:8008";
const REMOTE: &str = "far.test";
const POLL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// Exit after the demonstration, instead of staying up for real clients
    #[arg(long)]
    once: bool,
    /// Where clients connect. By default 127.0.0.1:8008, or any free port if that is taken
    #[arg(long, value_name = "ADDR")]
    listen: Option<SocketAddr>,
}

pub async fn run(args: Args) -> Result<()> {
    let mut terminated = signal(SignalKind::terminate())?;
    // Dropping the demo stops the cluster and deletes its data.
    tokio::select! {
        shown = show(args) => shown,
        interrupted = tokio::signal::ctrl_c() => Ok(interrupted?),
        _ = terminated.recv() => Ok(()),
    }
}

async fn show(args: Args) -> Result<()> {
    println!("Starting a cluster, and a simulated remote server called {REMOTE}...");
    let remotes = Remotes::start(&[REMOTE]).await?;
    let mut launch = Launch::new(std::env::current_exe()?, Topology::CLUSTER);
    launch.listen =
        args.listen.or_else(|| TcpListener::bind(USUAL_ADDRESS).ok()?.local_addr().ok());
    let cluster = launch.start(&remotes).await?;
    let nodes: Vec<_> = cluster.nodes()?.into_iter().map(|node| node.name).collect();
    println!("{} processes are up: {}.", nodes.len(), nodes.join(", "));

    tell_story(&cluster.homeserver, &remotes).await?;
    if args.once {
        return Ok(());
    }
    println!("\nThe cluster stays up. Point any Matrix client at it, or register a new account:\n");
    println!("    homeserver  {}", cluster.homeserver.urls()[0]);
    println!("    user        ann");
    println!("    password    {}", Device::PASSWORD);
    println!("\nCtrl-C stops it and deletes its data.");
    std::future::pending().await
}

async fn tell_story(homeserver: &Homeserver, remotes: &Remotes) -> Result<()> {
    let far = remotes.get(REMOTE)?;
    let (bob, cara) = (&far.user("bob"), &far.user("cara"));
    let ann = homeserver.register("ann").await?;
    let room = &ann.create_room(json!({"preset": "public_chat", "name": "Harbour"})).await?;
    far.join(room, bob).await?;
    let base = &ann.set_power(room, &[(bob, 100)]).await?;
    let mut client = ann.syncer(Dialect::StateAfter, false);
    client.sync().await?;
    println!("\n1. Ann opens a public room. Bob joins from {REMOTE} and is made an admin.\n");
    print_members(&client, room);

    println!(
        "\n2. The history forks. Cara joins on a branch that nothing ever references.\n\n\
         \x20      base <- Cara joins\n\
         \x20        ^---- Bob says hello\n\n\
         \x20  Ann asks for only the latest event, which knows nothing of Cara. She hears anyway:\n"
    );
    far.send(room, Draft::join(cara).after([base])).await?;
    let hello = far.send(room, Draft::message(bob, "hello").after([base])).await?;
    client = client.with_limit(1);
    print_sync(&mut client, room).await?;
    ensure!(client.view.membership(room, cara).as_deref() == Some("join"), "Cara's join was lost");

    println!(
        "\n3. Bob, who has not seen Cara either, makes the room invite-only.\n\n\
         \x20      base <- Cara joins\n\
         \x20        ^---- Bob says hello <- invite only\n\n\
         \x20  State resolution puts his change first, so her join no longer counts. No event says\n\
         \x20  that she left, so Halyard sends a deletion marker, and clients stop encrypting for her:\n"
    );
    far.send(room, Draft::join_rule(bob, "invite").after([hello])).await?;
    print_sync(&mut client, room).await?;
    ensure!(client.view.membership(room, cara).is_none(), "Cara's deletion was lost");

    client.check_state(room).await?;
    println!("\nAnn's client holds exactly the server's current state.");
    Ok(())
}

async fn print_sync(client: &mut Syncer, room: &str) -> Result<()> {
    let response = client.poll(POLL_TIMEOUT).await?;
    for section in ["timeline", "state_after"] {
        let events = response["rooms"]["join"][room][section]["events"].as_array();
        for event in events.into_iter().flatten() {
            println!("       {section:<12} {}", describe(event));
        }
    }
    print_members(client, room);
    Ok(())
}

fn describe(event: &Value) -> String {
    let text = |value: &Value| value.as_str().unwrap_or_default().to_owned();
    let content = &event["content"];
    match event["type"].as_str() {
        Some("m.room.member") if event["unsigned"]["org.halyard.deleted"] == true => {
            format!(
                "{}: leave (a deletion marker, with org.halyard.deleted)",
                text(&event["state_key"])
            )
        }
        Some("m.room.member") => {
            format!("{}: {}", text(&event["state_key"]), text(&content["membership"]))
        }
        Some("m.room.message") => format!("{} says {}", text(&event["sender"]), content["body"]),
        _ => format!("{} {content}", text(&event["type"])),
    }
}

fn print_members(client: &Syncer, room: &str) {
    let keys = client.view.rooms.get(room).into_iter().flat_map(|room| room.state.keys());
    let mut members: Vec<_> =
        keys.filter(|(kind, _)| kind == "m.room.member").map(|(_, user)| user.as_str()).collect();
    members.sort_unstable();
    println!("       {:<12} {}", "Ann's list", members.join(", "));
}
