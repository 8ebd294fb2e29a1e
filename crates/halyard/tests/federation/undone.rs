//! Joins that a merge undoes, with no event that names their user.

use anyhow::Result;
use halyard_sim::{Draft, Method, Topology, escape};
use serde_json::json;

use crate::{FAY, NED, Stage, removals::section};

/// Synapse rejects an event that it is sent unless it can fetch its parents.
#[tokio::test]
async fn a_server_whose_join_is_undone_may_fetch_what_lies_behind_the_cause() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let fork = s.alice.set_power(&s.room, &[(FAY, 50)]).await?;
    s.stranger.join(&s.room, &s.stranger.user("sam")).await?;
    let earlier = s.withheld(Draft::message(FAY, "earlier"), &fork).await?;
    let closing = s.withheld(Draft::join_rule(FAY, "invite"), &earlier).await?;
    let later = s.withheld(Draft::message(FAY, "later"), &closing).await?;
    s.far.deliver(&s.room, &[&earlier, &closing, &later]).await?;

    let room = escape(&s.room);
    let behind = async |event: &str| {
        let body = json!({ "earliest_events": [fork], "latest_events": [event] });
        let path = format!("/v1/get_missing_events/{room}");
        s.stranger.request(Method::POST, &path, Some(&body)).await
    };
    assert_eq!(behind(&closing).await?.ok()?["events"], json!([s.json(&earlier).await?]));
    assert_eq!(behind(&later).await?.status, 403);
    let path = format!("/v1/state_ids/{room}?event_id={}", escape(&fork));
    s.stranger.request(Method::GET, &path, None).await?.ok().map(drop)
}

/// A known issue. This fails once it is fixed.
#[tokio::test]
async fn a_side_of_shallow_messages_undoes_our_join_only_once_an_event_cites_it() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    let fork = s.near.build(&room, Draft::join(NED)).await?;
    for _ in 0..3 {
        s.far.build(&room, Draft::message(FAY, "chat")).await?;
    }
    s.alice.join_via(&room, s.far.name()).await?;
    s.far.send(&room, Draft::join_rule(FAY, "invite")).await?;
    s.near.send(&room, Draft::message(NED, "the other side").after([fork])).await?;
    assert_eq!(section(&s.alice, &room).await?, "join");

    s.far.send(&room, Draft::message(FAY, "the merge")).await?;
    assert_ne!(section(&s.alice, &room).await?, "join");
    Ok(())
}
