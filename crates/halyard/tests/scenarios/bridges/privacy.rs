//! A bridge is shown no more of a room than a device would be, unless the operator or the room says so.

use anyhow::Result;
use halyard_sim::{Bridge, Device, Draft, Method, escape};
use serde_json::{Value, json};

use super::{local, messages, with_ivy};
use crate::story::{ADMIN, Story, ids, list, refusal, topic};

async fn logger(s: &Story) -> Result<Bridge> {
    let settings =
        json!({ "namespaces": { "aliases": [{ "regex": "#log_", "exclusive": false }] } });
    Bridge::add(&s.server, "logger", settings).await
}

fn alias(s: &Story, name: &str) -> String {
    format!("/directory/room/{}", escape(&local(s, name)))
}

async fn private_room(s: &Story) -> Result<String> {
    s.olive.create_room(json!({ "preset": "private_chat" })).await
}

async fn upgrade(by: &Device, room: &str) -> Result<String> {
    let path = format!("/rooms/{}/upgrade", escape(room));
    let mut reply = by.post(&path, json!({ "new_version": "12" })).await?;
    Ok(serde_json::from_value(reply["replacement_room"].take())?)
}

/// All that it has been owed so far, of other rooms than the one that this makes.
async fn events(bridge: &Bridge) -> Result<Vec<Value>> {
    let own = bridge.bot.create_room(json!({})).await?;
    let mut events = bridge.events_until(&own).await?;
    events.retain(|event| event["room_id"] != own);
    Ok(events)
}

#[tokio::test]
async fn a_bridges_own_alias_does_not_let_it_into_a_private_room() -> Result<()> {
    let s = Story::once().await?;
    let (bridge, room, alias) = (logger(&s).await?, private_room(&s).await?, alias(&s, "#log_a"));
    let name = || bridge.bot.put(&alias, json!({ "room_id": room }));
    s.olive.moderate(&room, "invite", &bridge.bot.user_id).await?;
    assert_eq!(refusal(name().await).0, 403);
    bridge.bot.join(&room).await?;
    name().await?;
    let owed = [s.olive.say(&room, "while it is joined").await?];
    s.olive.moderate(&room, "kick", &bridge.bot.user_id).await?;
    s.olive.say(&room, "a secret").await?;
    s.olive.say(&upgrade(&s.olive, &room).await?, "another").await?;
    assert_eq!(messages(&events(&bridge).await?), owed);
    Ok(())
}

#[tokio::test]
async fn an_alias_shows_a_private_room_while_its_maker_is_joined_or_the_room_publishes_it()
-> Result<()> {
    let s = Story::once().await?;
    let (bridge, room) = (logger(&s).await?, private_room(&s).await?);
    s.olive.moderate(&room, "invite", &s.alice.user_id).await?;
    s.alice.join(&room).await?;
    s.alice.put(&alias(&s, "#log_a"), json!({ "room_id": room })).await?;
    let mut owed = vec![s.olive.say(&room, "while its maker is joined").await?];
    s.olive.moderate(&room, "kick", &s.alice.user_id).await?;
    s.olive.say(&room, "a secret").await?;
    let address = format!("/rooms/{}/state/m.room.canonical_alias", escape(&room));
    s.olive.put(&address, json!({ "alt_aliases": [local(&s, "#log_a")] })).await?;
    owed.push(s.olive.say(&room, "while it is published").await?);
    s.olive.moderate(&room, "ban", &bridge.bot.user_id).await?;
    s.olive.say(&room, "another").await?;
    assert_eq!(messages(&events(&bridge).await?), owed);
    Ok(())
}

#[tokio::test]
async fn an_alias_that_moves_while_there_is_no_bridge_names_only_its_new_room() -> Result<()> {
    let s = Story::once().await?;
    let (bridge, room, alias) = (logger(&s).await?, private_room(&s).await?, alias(&s, "#log_a"));
    s.olive.put(&alias, json!({ "room_id": s.room })).await?;
    s.server.admin(&["bridges", "remove", "logger"]).await?;
    s.olive.call(Method::DELETE, &alias, None).await?;
    s.olive.put(&alias, json!({ "room_id": room })).await?;
    bridge.register(&s.server).await?;
    s.olive.say(&s.room, "in the old room").await?;
    let owed = [s.olive.say(&room, "in the new one").await?];
    assert_eq!(messages(&events(&bridge).await?), owed);
    Ok(())
}

#[tokio::test]
async fn of_a_commit_that_bans_its_last_user_a_bridge_gets_what_came_before_the_ban() -> Result<()>
{
    let s = Story::once().await?;
    let (bridge, _) = with_ivy(&s, Value::Null).await?;
    bridge.bot.join(&s.room).await?;
    let mut chain = vec![s.olive.say(&s.room, "hello").await?];
    for draft in [
        Draft::member(ADMIN, &bridge.bot.user_id, "ban"),
        Draft::message(ADMIN, "Ivy is still here"),
        topic(ADMIN, "open"),
        Draft::member(ADMIN, &local(&s, "@irc_ivy"), "ban"),
        Draft::message(ADMIN, "a secret"),
        topic(ADMIN, "another"),
    ] {
        chain.push(s.withheld(draft, &[&chain[chain.len() - 1]]).await?);
    }
    s.far.deliver(&s.room, &chain[6..]).await?;
    assert_eq!(s.olive.state_id(&s.room, "m.room.topic", "").await?, chain[6]);
    assert_eq!(ids(&events(&bridge).await?)[2..], chain[..5]);
    Ok(())
}

#[tokio::test]
async fn a_bridge_reads_the_joined_members_wherever_one_of_its_users_is() -> Result<()> {
    let s = Story::once().await?;
    let ((bridge, _), ivy) = (with_ivy(&s, Value::Null).await?, local(&s, "@irc_ivy"));
    assert!(bridge.bot.get(&s.path("joined_members")).await?["joined"][&ivy].is_object());
    s.olive.moderate(&s.room, "kick", &ivy).await?;
    assert_eq!(refusal(bridge.bot.get(&s.path("joined_members")).await).0, 403);
    Ok(())
}

#[tokio::test]
async fn a_network_lists_a_room_through_an_upgrade_and_only_while_it_is_open() -> Result<()> {
    let s = Story::once().await?;
    let bridge = logger(&s).await?;
    let listed = async || {
        let page = s.alice.post("/publicRooms", json!({ "include_all_networks": true })).await?;
        anyhow::Ok(Vec::from_iter(list(&page["chunk"]).iter().map(|it| it["room_id"].clone())))
    };
    for room in [&s.room, &private_room(&s).await?] {
        let path = format!("/directory/list/appservice/net/{}", escape(room));
        bridge.bot.put(&path, json!({ "visibility": "public" })).await?;
    }
    assert_eq!(listed().await?, [&*s.room]);
    let new = upgrade(&s.olive, &s.room).await?;
    assert_eq!(listed().await?, [&*new]);
    let rule = format!("/rooms/{}/state/m.room.join_rules", escape(&new));
    s.olive.put(&rule, json!({ "join_rule": "invite" })).await?;
    assert!(listed().await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn a_message_that_comes_after_its_reply_is_sent_to_the_bridges_that_may_see_it() -> Result<()>
{
    let s = Story::once().await?;
    let (early, _) = with_ivy(&s, Value::Null).await?;
    let joined = json!({ "history_visibility": "joined" });
    let set = s.olive.put(&s.path("state/m.room.history_visibility"), joined).await?;
    let base = serde_json::from_value(set["event_id"].clone())?;
    let late = s.withheld(Draft::message(ADMIN, "late"), &[&base]).await?;
    s.far.set_hidden(&s.room, &late, true)?;
    let reply = s.remote(Draft::message(ADMIN, "reply"), &[&late]).await?;
    early.events_until(&reply).await?;
    let newcomer = logger(&s).await?;
    newcomer.bot.join(&s.room).await?;
    s.far.set_hidden(&s.room, &late, false)?;
    s.far.deliver(&s.room, std::slice::from_ref(&late)).await?;
    assert_eq!(messages(&events(&early).await?), [reply, late]);
    assert_eq!(messages(&events(&newcomer).await?), [""; 0]);
    Ok(())
}
