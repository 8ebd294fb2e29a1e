//! Whom a bridge may act as, and which names are its own.

use anyhow::Result;
use halyard_sim::{Bridge, Method, escape};
use serde_json::{Value, json};

use super::{local, with_ivy};
use crate::story::{Story, ids, list, refusal};

fn refused(status: u16, code: &str) -> (u16, String) {
    (status, code.into())
}

#[tokio::test]
async fn a_bridge_acts_only_as_its_own_users_and_keeps_their_names() -> Result<()> {
    let s = Story::once().await?;
    let (bridge, ivy) = with_ivy(&s, Value::Null).await?;
    let who = async |query: &str| bridge.bot.get(&format!("/account/whoami?{query}")).await;
    assert_eq!(who("").await?, json!({ "user_id": bridge.bot.user_id }));
    assert_eq!(
        who(&bridge.make_user("irc_Ned[m]").await?).await?["user_id"],
        local(&s, "@irc_Ned[m]")
    );
    for user in [&s.alice.user_id, &local(&s, "@irc_unmade"), "@irc_ivy:far.test"] {
        assert_eq!(refusal(who(&format!("user_id={user}")).await), refused(403, "M_FORBIDDEN"));
    }
    assert_eq!(refusal(who(&format!("{ivy}&device_id=A")).await), refused(400, "M_UNKNOWN_DEVICE"));
    assert_eq!(s.alice.get(&format!("/account/whoami?{ivy}")).await?["user_id"], s.alice.user_id);

    let exclusive = refused(400, "M_EXCLUSIVE");
    assert_eq!(refusal(bridge.make_user("ned").await), exclusive);
    assert_eq!(refusal(bridge.make_user("irc_ivy").await), refused(400, "M_USER_IN_USE"));
    assert_eq!(refusal(s.server.homeserver.register("irc_mine").await.map(drop)), exclusive);
    let alias = |name| format!("/directory/room/{}", escape(&local(&s, name)));
    let room = json!({ "room_id": s.room });
    assert_eq!(refusal(s.olive.put(&alias("#irc_a"), room.clone()).await), exclusive);
    assert_eq!(
        refusal(s.olive.create_room(json!({ "room_alias_name": "irc_a" })).await),
        exclusive
    );
    assert_eq!(refusal(bridge.bot.put(&alias("#a"), room.clone()).await), exclusive);
    bridge.bot.put(&alias("#irc_a"), room).await?;
    assert_eq!(refusal(s.olive.call(Method::DELETE, &alias("#irc_a"), None).await), exclusive);
    bridge.bot.call(Method::DELETE, &alias("#irc_a"), None).await?;

    let login = |user| json!({ "type": "m.login.application_service", "identifier": { "type": "m.id.user", "user": user } });
    assert_eq!(
        refusal(bridge.bot.post("/login", login("alice")).await),
        refused(403, "M_EXCLUSIVE")
    );
    assert_eq!(
        refusal(s.alice.post("/login", login("irc_ivy")).await),
        refused(401, "M_UNKNOWN_TOKEN")
    );
    let (mut device, session) =
        (s.alice.clone(), bridge.bot.post("/login", login("irc_ivy")).await?);
    device.access_token = session["access_token"].as_str().unwrap_or_default().into();
    assert_eq!(device.get("/account/whoami").await?["device_id"], session["device_id"]);
    Ok(())
}

#[tokio::test]
async fn a_bridge_dates_events_retries_them_syncs_and_uploads() -> Result<()> {
    let s = Story::once().await?;
    let (bridge, ivy) = with_ivy(&s, Value::Null).await?;
    let since = bridge.bot.get(&format!("/sync?{ivy}")).await?["next_batch"].take();
    let member = format!("state/m.room.member/{}", escape(&local(&s, "@irc_ivy")));
    let (mut sent, send) = (Vec::new(), "send/m.room.message/1");
    for (device, path) in
        [(&bridge.bot, send), (&bridge.bot, send), (&bridge.bot, &member), (&s.alice, send)]
    {
        let content = json!({ "membership": "join", "displayname": "Ivy" });
        sent.push(device.put(&s.path(&format!("{path}?{ivy}&ts=1234")), content).await?);
    }
    let synced = bridge.bot.get(&format!("/sync?{ivy}&since={}", since.as_str().unwrap())).await?;
    let events = list(&synced["rooms"]["join"][&s.room]["timeline"]["events"]);
    assert_eq!(ids(events), ids(&sent[1..]));
    assert!(events.iter().map(|event| event["origin_server_ts"] == 1234).eq([true, true, false]));
    assert_eq!(events[0]["unsigned"]["transaction_id"], "1");
    let uploaded =
        bridge.bot.post(&format!("/_matrix/media/v3/upload?{ivy}"), json!("a file")).await?;
    assert!(uploaded["content_uri"].is_string());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_worker_heeds_an_operators_change_at_once() -> Result<()> {
    let s = Story::on_cluster().await?;
    let (mut bridge, ivy) = with_ivy(&s, Value::Null).await?;
    let mut bot = bridge.bot.clone();
    let statuses = async |bot: &halyard_sim::Device, query: &str| {
        let (path, workers) = (format!("/account/whoami?{query}"), [bot.via(0), bot.via(1)]);
        let ask = |nth: usize| workers[nth].request(Method::GET, &path, None);
        anyhow::Ok([ask(0).await?.status, ask(1).await?.status])
    };
    assert_eq!(statuses(&bot, &ivy).await?, [200; 2]);
    for (order, status) in
        [(&["lock"][..], 401), (&["unlock"], 200), (&["deactivate", "--for-good"], 403)]
    {
        s.server.admin(&[&["accounts"], order, &["irc_ivy"]].concat()).await?;
        assert_eq!(statuses(&bot, &ivy).await?, [status; 2]);
    }

    let twin = Bridge::add(&s.server, "twin", json!({ "as_token": bot.access_token })).await;
    assert!(twin.is_err_and(|error| error.to_string().contains("as_token")));
    bridge.behave(halyard_sim::Manner::Fails);
    let room = bot.create_room(json!({})).await?;
    bridge.events_until(&room).await?;
    let waiting = bot.say(&room, "it waits").await?;
    bridge.registration["as_token"] = "new".into();
    bridge.register(&s.server).await?;
    assert_eq!(statuses(&bot, "").await?, [401; 2]);
    bot.access_token = "new".into();
    assert_eq!(statuses(&bot, "").await?, [200; 2]);
    bridge.behave(halyard_sim::Manner::Accepts);
    bridge.events_until(&waiting).await?;

    s.server.admin(&["bridges", "remove", "irc"]).await?;
    assert_eq!(statuses(&bot, "").await?, [401; 2]);
    assert_eq!(s.server.admin(&["bridges", "list"]).await?, "");
    Ok(())
}

#[tokio::test]
async fn a_bridge_gets_no_admins_rights_from_its_users_and_is_bound_by_their_suspension()
-> Result<()> {
    let s = Story::once().await?;
    let (bridge, ivy) = with_ivy(&s, Value::Null).await?;
    let operate = |command: [&str; 2]| {
        let mut admin = std::process::Command::new(env!("CARGO_BIN_EXE_halyard"));
        admin.args(["admin", "--dir"]).arg(s.server.data_dir()).arg("accounts").args(command);
        assert!(admin.status().unwrap().success());
    };
    let look = format!("/_matrix/client/v1/admin/suspend/{}", escape(&s.alice.user_id));
    let login = |user: &str| json!({ "type": "m.login.application_service", "user": user });
    let mut puppet = bridge.bot.clone();
    let earlier = bridge.bot.post("/login", login("irc_ivy")).await?;
    puppet.access_token = earlier["access_token"].as_str().expect("a token").into();
    operate(["make-admin", "irc_ivy"]);
    assert_eq!(refusal(puppet.get(&look).await), refused(403, "M_FORBIDDEN"));
    puppet.get("/account/whoami").await?;
    operate(["make-admin", &bridge.bot.user_id]);
    assert_eq!(
        refusal(bridge.bot.get(&format!("{look}?{ivy}")).await),
        refused(403, "M_FORBIDDEN")
    );
    assert_eq!(bridge.bot.get(&look).await?["suspended"], false);
    let as_ivy = bridge.bot.post("/login", login("irc_ivy")).await;
    assert_eq!(refusal(as_ivy), refused(403, "M_FORBIDDEN"));
    bridge.bot.post("/login", login(&bridge.bot.user_id)).await?;

    let send = s.path(&format!("send/m.room.message/1?{ivy}"));
    operate(["suspend", "irc_ivy"]);
    assert_eq!(refusal(bridge.bot.put(&send, json!({})).await), refused(403, "M_USER_SUSPENDED"));
    operate(["unsuspend", "irc_ivy"]);
    bridge.bot.put(&send, json!({})).await.map(drop)
}
