//! Rooms of versions 1 to 9, as their members' clients see them.

use anyhow::Result;
use halyard_sim::{Draft, Topology, escape};
use serde_json::json;

use crate::{FAY, Stage};

const SLIDING: &str = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync";

#[tokio::test]
async fn every_announced_version_has_both_syncs_unread_counts_and_an_upgrade() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let bob = s.server.homeserver.register("bob").await?;
    let announced = &s.alice.get("/capabilities").await?["capabilities"]["m.room_versions"];
    assert_eq!(announced["available"].as_object().map(|all| all.len()), Some(12));
    for version in (1..=12).map(|number| number.to_string()) {
        let settings = json!({ "preset": "public_chat", "room_version": version });
        let room = s.alice.create_room(settings).await?;
        bob.join(&room).await?;
        let path = format!("/rooms/{}", escape(&room));
        let call = json!({ "msgtype": "m.text", "body": "all", "m.mentions": { "room": true } });
        let sent = s.alice.put(&format!("{path}/send/m.room.message/{version}"), call).await?;
        let id = sent["event_id"].as_str().unwrap();

        let synced = bob.get("/sync").await?["rooms"]["join"][&room].take();
        assert_eq!(synced["unread_notifications"]["highlight_count"], 1, "in version {version}");
        let wanted = json!({ &room: { "timeline_limit": 1, "required_state": [] } });
        let slid = bob.post(SLIDING, json!({ "room_subscriptions": wanted })).await?;
        assert_eq!(slid["rooms"][&room]["timeline"][0]["event_id"], id);
        bob.post(&format!("{path}/receipt/m.read/{}", escape(id)), json!({})).await?;
        let synced = bob.get("/sync").await?["rooms"]["join"][&room].take();
        assert_eq!(synced["unread_notifications"]["highlight_count"], 0, "in version {version}");

        s.alice.put(&format!("{path}/redact/{}/r{version}", escape(id)), json!({})).await?;
        assert_eq!(bob.get(&format!("{path}/event/{}", escape(id))).await?["content"], json!({}));
        let new = s.alice.post(&format!("{path}/upgrade"), json!({ "new_version": "12" })).await?;
        bob.join(new["replacement_room"].as_str().unwrap()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn an_upgrade_carries_what_old_settings_meant() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "6", "public")?;
    s.alice.join_via(&room, s.far.name()).await?;
    let levels =
        json!({ "users": { FAY: "100", &s.alice.user_id: " 100" }, "users_default": "60" });
    s.far.send(&room, Draft::state(FAY, "m.room.power_levels", "", levels)).await?;
    let too_new = json!({ "join_rule": "knock" });
    s.far.send(&room, Draft::state(FAY, "m.room.join_rules", "", too_new)).await?;

    let upgrade = format!("/rooms/{}/upgrade", escape(&room));
    let new = s.alice.post(&upgrade, json!({ "new_version": "11" })).await?;
    let new = new["replacement_room"].as_str().unwrap();
    let state = async |room: &str, kind: &str| {
        s.alice.get(&format!("/rooms/{}/state/m.room.{kind}/", escape(room))).await
    };
    let carried = json!({ "users": { FAY: 100, &s.alice.user_id: 100 }, "users_default": 60 });
    assert_eq!(state(new, "power_levels").await?, carried);
    assert_eq!(state(new, "join_rules").await?["join_rule"], "invite");
    assert_eq!(state(&room, "power_levels").await?["events_default"], 61);
    Ok(())
}
