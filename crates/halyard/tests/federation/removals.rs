//! Our users' memberships follow what the events cite, however these are batched and whenever they
//! arrive.

use anyhow::Result;
use halyard_sim::{Device, Draft, Topology, escape};
use serde_json::json;

use crate::{FAY, Stage};

/// Where a first sync lists the room.
async fn section(device: &Device, room: &str) -> Result<&'static str> {
    let filter = escape(r#"{"room":{"include_leave":true}}"#);
    let rooms = device.get(&format!("/sync?filter={filter}")).await?["rooms"].take();
    let mut sections = ["join", "invite", "knock", "leave"].into_iter();
    Ok(sections.find(|name| rooms[name][room].is_object()).unwrap_or("none"))
}

/// `old <- {racing, join} <- warning <- ban`. The host answers a banned server nothing.
#[tokio::test]
async fn a_ban_is_heard_although_someone_spoke_during_the_join() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let levels = json!({ "users": { FAY: 100 }, "kick": 1 });
    for racing in [Draft::message(FAY, "hi"), Draft::state(FAY, "m.room.power_levels", "", levels)]
    {
        let room = s.far.create_room(FAY, "11", "public")?;
        let old = s.far.build(&room, Draft::message(FAY, "old")).await?;
        s.alice.join_via(&room, s.far.name()).await?;
        let join = s.far.tips(&room)?.remove(0);
        let racing = s.far.build(&room, racing.after([&old])).await?;
        let warning = s.far.build(&room, Draft::message(FAY, "go away")).await?;
        let ban = s.far.build(&room, Draft::member(FAY, &s.alice.user_id, "ban")).await?;
        for endpoint in ["get_missing_events", "state_ids", "state"] {
            s.far.refuse(&format!("/v1/{endpoint}/{room}"));
        }
        s.far.refuse(&format!("/v1/event/{racing}"));

        let mut events = Vec::new();
        for id in [&join, &racing, &warning, &ban] {
            events.push(json!(s.far.pdu(&room, id).await?.json));
        }
        s.far.transaction(events, Vec::new()).await?;
        assert_eq!(section(&s.alice, &room).await?, "leave");
        s.alice.get(&format!("/rooms/{}/event/{}", escape(&room), escape(&warning))).await?;
    }
    Ok(())
}
