//! Whatever happened between a device's two tokens reaches it, and not only changes of state.

use anyhow::Result;
use halyard_sim::{Dialect, Draft};
use serde_json::json;

use crate::{
    story::{BOB, MEMBER, Story, list},
    watchers::{LONG_POLL, Watchers, each},
};

async fn announce_new_device(s: &Story, user: &str) -> Result<()> {
    let content = json!({ "user_id": user, "device_id": "NEW", "stream_id": 1 });
    let update = json!({ "edu_type": "m.device_list_update", "content": content });
    s.far.transaction(Vec::new(), vec![update]).await.map(drop)
}

/// While she is out, her server hears nothing of Bob's devices.
#[tokio::test]
async fn a_leave_and_a_return_list_everyone_as_changed() -> Result<()> {
    let s = Story::once().await?;
    let room = s.far.create_room(BOB, "12", "public")?;
    let encryption = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    s.far.build(&room, Draft::state(BOB, "m.room.encryption", "", encryption)).await?;
    s.alice.join_via(&room, "far.test").await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;
    let from = alice.0[0].since.clone().unwrap();

    s.alice.leave(&room).await?;
    s.alice.join_via(&room, "far.test").await?;

    each(alice.sync().await?, |seen| seen.lists_devices("changed", BOB));
    let to = alice.0[0].since.clone().unwrap();
    let changes = s.alice.get(&format!("/keys/changes?from={from}&to={to}")).await?;
    assert!(list(&changes["changed"]).contains(&json!(BOB)), "{changes}");
    Ok(())
}

#[tokio::test]
async fn a_member_who_changes_keys_and_then_leaves_every_room_has_left() -> Result<()> {
    let s = Story::once().await?;
    let other = s.olive.create_room(json!({ "preset": "public_chat" })).await?;
    let encryption = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    s.olive.set_state(&other, "m.room.encryption", "", encryption).await?;
    s.alice.join(&other).await?;
    for room in [&s.room, &other] {
        s.far.join(room, BOB).await?;
    }
    let mut alice = Watchers::start(&s.alice, 10).await?;
    let mut awake = s.alice.syncer(Dialect::StateAfter, false);
    awake.sync().await?;

    announce_new_device(&s, BOB).await?;
    while awake.poll(LONG_POLL).await?["device_lists"].is_null() {}
    for room in [&s.room, &other] {
        s.olive.moderate(room, "kick", BOB).await?;
    }

    each(alice.sync().await?, |seen| {
        seen.lists_devices("left", BOB) && !seen.lists_devices("changed", BOB)
    });
    Ok(())
}

/// Clients keep a member whom the list merely omits.
#[tokio::test]
async fn the_list_of_members_has_a_tombstone_for_one_whom_resolution_deleted() -> Result<()> {
    let s = Story::once().await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;
    s.remote(Draft::join(BOB), &[&s.base]).await?;
    s.close_room(&s.base).await?;
    let mut tombstone = alice.sync().await?[0].tombstone(&s.room, MEMBER, BOB).unwrap().clone();
    tombstone["room_id"] = s.room.clone().into();

    let at = format!("?at={}", alice.0[0].since.clone().unwrap());
    for (query, is_listed) in
        [("", true), (&at, true), ("?membership=leave", true), ("?not_membership=leave", false)]
    {
        let members = s.alice.get(&s.path(&format!("members{query}"))).await?;
        let bob = list(&members["chunk"]).iter().find(|event| event["state_key"] == BOB);
        assert_eq!(bob, is_listed.then_some(&tombstone), "{query}");
    }
    assert!(s.alice.state(&s.room).await?.iter().all(|event| event["state_key"] != BOB));
    Ok(())
}
