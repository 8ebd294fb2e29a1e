//! What a bridge is sent, while histories fork and nodes die.

mod acting;
mod encryption;
mod lookups;
mod privacy;
mod sizes;

use std::{collections::BTreeMap, process::Stdio, time::Duration};

use anyhow::{Context, Result};
use halyard_sim::{Bridge, Draft, Manner, Node, escape, kill};
use nix::{sys::signal::Signal, unistd::Pid};
use serde_json::{Value, json};
use tokio::process::{Child, Command};

use crate::story::{ADMIN, BOB, CAROL, MEMBER, MODERATOR, Story, ids, list};

/// With the parameter of its user `irc_ivy`, who has joined the room.
async fn with_ivy(s: &Story, settings: Value) -> Result<(Bridge, String)> {
    let bridge = Bridge::add(&s.server, "irc", settings).await?;
    let ivy = bridge.make_user("irc_ivy").await?;
    bridge.bot.post(&s.path(&format!("join?{ivy}")), json!({})).await?;
    Ok((bridge, ivy))
}

fn local(s: &Story, name: &str) -> String {
    format!("{name}:{}", s.server.homeserver.name())
}

/// The id of each member's event, for whoever applies these in turn.
fn members<'a>(events: impl IntoIterator<Item = &'a Value>) -> BTreeMap<String, &'a Value> {
    let mut members = BTreeMap::new();
    for event in events.into_iter().filter(|event| event["type"] == MEMBER) {
        match event["unsigned"]["org.halyard.deleted"] == true {
            true => members.remove(&event["state_key"].to_string()),
            false => members.insert(event["state_key"].to_string(), &event["event_id"]),
        };
    }
    members
}

fn messages(events: &[Value]) -> Vec<&str> {
    let messages = events.iter().filter(|event| event["type"] == "m.room.message");
    messages.filter_map(|event| event["event_id"].as_str()).collect()
}

/// Each is a fork of `base`. Ivy is the bridge's only user in the room.
async fn fork(s: &Story, kind: usize, base: &String) -> Result<()> {
    let (ivy, stranger) = (local(s, "@irc_ivy"), s.far.user(&format!("stranger{kind}")));
    let hello = || Draft::new(ADMIN, "org.example.hello", json!({}));
    let tips = match kind {
        // A join on a side branch.
        0 => [s.remote(Draft::join(BOB), &[base]).await?, s.remote(hello(), &[base]).await?],
        // Joins that come to light only in the merge.
        1 => [s.join_many(30, base).await?, s.remote(Draft::join(CAROL), &[base]).await?],
        // A join that is deleted.
        2 => [s.remote(Draft::join(&stranger), &[base]).await?, s.close_room(base).await?],
        // A new name that loses at once, to a ban.
        3 => {
            let renamed = json!({ "membership": "join", "displayname": "Robert" });
            let ban = s.remote(Draft::member(ADMIN, BOB, "ban"), &[base]).await?;
            [ban, s.remote(Draft::state(BOB, MEMBER, BOB, renamed), &[base]).await?]
        }
        // Both values of one key come in one commit.
        4 => {
            let user = s.far.user("u0");
            let leave = s.withheld(Draft::member(&user, &user, "leave"), &[base]).await?;
            [leave, s.withheld(Draft::member(ADMIN, &user, "ban"), &[base]).await?]
        }
        // A kick and a ban are undone, by which the bridge comes back.
        5 => {
            let kick = s.remote(Draft::member(MODERATOR, CAROL, "leave"), &[base]).await?;
            let ban = s.remote(Draft::member(MODERATOR, &ivy, "ban"), &[&kick]).await?;
            [ban, s.demote_moderator(base).await?]
        }
        _ => return Ok(()),
    };
    s.remote(hello(), &[&tips[0], &tips[1]]).await.map(drop)
}

async fn end(node: &Node) -> Result<()> {
    let pid = Pid::from_raw(node.pid.cast_signed());
    kill(pid, Signal::SIGKILL)?;
    while kill(pid, None).is_ok() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

fn start(node: &Node) -> Result<Child> {
    let mut command = Command::new(&node.command[0]);
    Ok(command.args(&node.command[1..]).stdout(Stdio::null()).kill_on_drop(true).spawn()?)
}

/// Each node in turn dies while the bridge holds a transaction unanswered, so one of them is its
/// courier, and others lead the log and its partitions.
#[tokio::test(flavor = "multi_thread")]
async fn a_bridge_misses_nothing_and_knows_the_members_through_forks_kills_and_splits() -> Result<()>
{
    let s = Story::on_cluster().await?;
    let (bridge, _) = with_ivy(&s, Value::Null).await?;
    let (at_first, mut rooms) = (s.olive.state(&s.room).await?, Vec::new());
    for _ in 0..8 {
        let room = bridge.bot.create_room(json!({ "preset": "public_chat" })).await?;
        rooms.push(s.olive.join(&room).await?);
    }
    rooms.push(s.room.clone());
    let (mut sent, mut restarted) = (Vec::new(), Vec::new());
    let mut talk = async || {
        for room in &rooms {
            sent.push(s.olive.say(room, "hello").await?);
        }
        anyhow::Ok((sent[sent.len() - 1].clone(), sent.clone()))
    };
    bridge.events_until(&talk().await?.0).await?;
    for (round, node) in s.server.nodes()?.iter().rev().enumerate() {
        bridge.behave(Manner::Hangs);
        let (base, sent) = talk().await?;
        bridge.events_until(&sent[sent.len() - rooms.len()]).await?;
        if round == 1 {
            s.server.admin(&["split", "--to", "20"]).await?;
            s.server.settle().await?;
        }
        end(node).await?;
        bridge.behave(Manner::Accepts);
        fork(&s, round, &base).await.with_context(|| format!("fork {round}"))?;

        let (last, sent) = talk().await?;
        let (events, state) = (bridge.events_until(&last).await?, s.olive.state(&s.room).await?);
        assert_eq!(messages(&events), sent, "without {}", node.name);
        let here = events.iter().filter(|event| event["room_id"] == s.room);
        assert_eq!(members(at_first.iter().chain(here)), members(&state), "fork {round}");
        restarted.push(start(node)?);
        s.server.settle().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_transaction_that_met_a_proxys_web_page_is_sent_again() -> Result<()> {
    let s = Story::once().await?;
    let (bridge, _) = with_ivy(&s, Value::Null).await?;
    s.olive.say(&s.room, "before").await?;
    bridge.events_until("before").await?;
    let taken = bridge.attempts_after(0).await?.len();
    bridge.behave(Manner::ShowsWebPage);
    s.olive.say(&s.room, "meanwhile").await?;
    let lost = bridge.attempts_after(taken).await?.remove(0);
    s.olive.say(&s.room, "afterwards").await?;
    assert_eq!(bridge.attempts_after(taken + 1).await?[0].id, lost.id);
    bridge.behave(Manner::Accepts);
    bridge.events_until("afterwards").await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failing_bridge_holds_up_nobody_and_later_gets_all_but_what_was_redacted() -> Result<()> {
    let mut s = Story::once().await?;
    let (failing, _) = with_ivy(&s, Value::Null).await?;
    let all_rooms = json!({ "namespaces": { "rooms": [{ "regex": "!.*", "exclusive": false }] } });
    let healthy = Bridge::add(&s.server, "logger", all_rooms).await?;
    failing.behave(Manner::Fails);
    let mut sent = Vec::new();
    for _ in 0..50 {
        sent.push(s.olive.say(&s.room, &"long".repeat(15_000)).await?);
    }
    sent.push(s.olive.say(&s.room, "a secret").await?);
    s.olive.put(&s.path(&format!("redact/{}/1", escape(&sent[50]))), json!({})).await?;
    sent.push(s.olive.say(&s.room, "the last").await?);
    assert_eq!(messages(&healthy.events_until("the last").await?), sent);

    s.server.restart().await?;
    failing.behave(Manner::Accepts);
    let events = failing.events_until("the last").await?;
    assert_eq!(messages(&events), sent);
    assert!(!json!(events).to_string().contains("a secret"));
    Ok(())
}

#[tokio::test]
async fn a_bridge_hears_only_of_its_users_and_of_the_rooms_that_it_follows() -> Result<()> {
    let s = Story::once().await?;
    let (alias, ivy) =
        (format!("/directory/room/{}", escape(&local(&s, "#log_a"))), local(&s, "@irc_ivy"));
    s.olive.put(&alias, json!({ "room_id": s.room })).await?;
    let by_alias =
        json!({ "namespaces": { "aliases": [{ "regex": "#log_", "exclusive": false }] } });
    let logger = Bridge::add(&s.server, "logger", by_alias).await?;
    let bridge = Bridge::add(&s.server, "irc", Value::Null).await?;
    let as_ivy = bridge.make_user("irc_ivy").await?;

    let mut named = vec![s.olive.say(&s.room, "with an alias").await?];
    s.olive.call(halyard_sim::Method::DELETE, &alias, None).await?;
    s.far.join(&s.room, "@irc_impostor:far.test").await?;
    let own = async || s.olive.state_id(&s.room, MEMBER, &ivy).await;
    s.olive.moderate(&s.room, "invite", &ivy).await?;
    let mut owed = vec![own().await?];
    s.olive.say(&s.room, "while invited").await?;
    bridge.bot.post(&s.path(&format!("join?{as_ivy}")), json!({})).await?;
    owed.extend([own().await?, s.olive.say(&s.room, "while joined").await?]);
    s.olive.moderate(&s.room, "kick", &ivy).await?;
    owed.push(own().await?);
    s.olive.say(&s.room, "after the kick").await?;
    let elsewhere = s.far.create_room(ADMIN, "11", "invite")?;
    owed.push(s.far.invite(&elsewhere, ADMIN, &ivy).await?);
    let events = bridge.events_until(&owed[4]).await?;
    assert_eq!(ids(&events), owed);
    assert!(!list(&events[4]["unsigned"]["invite_room_state"]).is_empty());

    let new = s.olive.create_room(json!({ "room_alias_name": "log_b" })).await?;
    named.push(s.olive.say(&new, "in a new room").await?);
    let events = logger.events_until(&named[1]).await?;
    assert_eq!(messages(&events), named);
    assert_eq!(events[1]["type"], "m.room.create");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_brings_back_a_bridge_with_what_it_was_owed() -> Result<()> {
    let (mut s, folder) = (Story::once().await?, tempfile::tempdir()?);
    let (bridge, ivy) = with_ivy(&s, Value::Null).await?;
    bridge.behave(Manner::Fails);
    let mut sent = vec![s.olive.say(&s.room, "first").await?];
    sent.push(s.olive.say(&s.room, "second").await?);
    let backup = folder.path().join("backup").display().to_string();
    s.server.admin(&["backup", &backup]).await?;
    s.chatter(10).await?;
    s.server.kill_all();
    std::fs::remove_dir_all(s.server.data_dir().join("data"))?;
    s.server.admin(&["restore", &backup]).await?;
    s.server.restart().await?;

    bridge.behave(Manner::Accepts);
    bridge.bot.get(&format!("/account/whoami?{ivy}")).await?;
    sent.push(s.olive.say(&s.room, "third").await?);
    assert_eq!(messages(&bridge.events_until(&sent[2]).await?), sent);
    Ok(())
}
