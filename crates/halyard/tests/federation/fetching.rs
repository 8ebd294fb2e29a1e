//! Branches that a server gives in part, or that are too large for one commit.

use std::time::Duration;

use anyhow::Result;
use halyard_sim::{Draft, Topology, escape};
use serde_json::json;

use crate::{FAY, Stage};

/// A server may strip the content of all that history visibility hides from us, except in `/state`.
#[tokio::test]
async fn state_that_is_fetched_without_its_content_is_fetched_again_as_state() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for is_walked_to in [true, false] {
        let room = s.far.create_room(FAY, "11", "public")?;
        let joined = json!({ "history_visibility": "joined" });
        s.far.build(&room, Draft::state(FAY, "m.room.history_visibility", "", joined)).await?;
        s.alice.join_via(&room, s.far.name()).await?;
        let content = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
        let id = s.far.build(&room, Draft::state(FAY, "m.room.encryption", "", content.clone()));
        let id = id.await?;
        let mut stripped = json!(s.far.pdu(&room, &id).await?.json);
        stripped["content"] = json!({});
        let page = if is_walked_to { json!([stripped]) } else { json!([]) };
        s.far.answer(&format!("/v1/get_missing_events/{room}"), json!({ "events": page }));
        let single = json!({ "origin": s.far.name(), "origin_server_ts": 1, "pdus": [stripped] });
        s.far.answer(&format!("/v1/event/{id}"), single);

        s.far.send(&room, Draft::message(FAY, "hello")).await?;
        let path = format!("/rooms/{}/state/m.room.encryption/", escape(&room));
        assert_eq!(s.alice.get(&path).await?, content, "walked to: {is_walked_to}");
    }
    Ok(())
}

/// `old <- {encryption, join} <- hello`. No state has `encryption` until `hello` follows it.
#[tokio::test]
async fn a_tip_that_is_sent_without_its_content_waits_until_it_is_cited() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    let joined = json!({ "history_visibility": "joined" });
    let old =
        s.far.build(&room, Draft::state(FAY, "m.room.history_visibility", "", joined)).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    let content = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    let draft = Draft::state(FAY, "m.room.encryption", "", content.clone()).after([old]);
    let mut stripped = json!(s.far.pdu(&room, &s.far.build(&room, draft).await?).await?.json);
    stripped["content"] = json!({});
    s.far.transaction(vec![stripped], Vec::new()).await?;

    s.far.send(&room, Draft::message(FAY, "hello")).await?;
    let path = format!("/rooms/{}/state/m.room.encryption/", escape(&room));
    assert_eq!(s.alice.get(&path).await?, content);
    Ok(())
}

/// Each event's audience would name all who are invited after it: over 300 MB in all.
#[tokio::test]
async fn a_branch_that_is_too_large_for_one_commit_is_taken_in_several() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    let invited = json!({ "history_visibility": "invited" });
    s.far.build(&room, Draft::state(FAY, "m.room.history_visibility", "", invited)).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    let user = |number| format!("@{number:0>220}:{}", s.server.homeserver.name());
    for number in 0..1600 {
        s.far.build(&room, Draft::member(FAY, &user(number), "invite")).await?;
    }
    let last = s.far.build(&room, Draft::message(FAY, "last")).await?;
    tokio::time::timeout(Duration::from_secs(120), s.far.deliver(&room, &[&last])).await??;

    let path = format!("/rooms/{}/members?membership=invite", escape(&room));
    assert_eq!(s.alice.get(&path).await?["chunk"].as_array().map(Vec::len), Some(1600));
    let path = format!("/rooms/{}/messages?dir=b&limit=1", escape(&room));
    assert_eq!(s.alice.get(&path).await?["chunk"][0]["event_id"], last);
    Ok(())
}
