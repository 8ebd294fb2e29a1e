//! `device_lists` must follow deltas and key changes, not the events that a response shows.

use anyhow::Result;
use halyard_sim::{Device, Draft};
use serde_json::json;

use crate::{
    story::{BOB, MODERATOR, Story, in_each_version},
    watchers::{Watchers, each},
};

/// <https://github.com/element-hq/synapse/issues/16948>
#[tokio::test]
async fn a_leave_in_a_gap_or_on_a_side_branch_is_listed_in_left() -> Result<()> {
    for on_side_branch in [false, true] {
        let s = Story::once().await?;
        let join = s.remote(Draft::join(BOB), &[&s.base]).await?;
        let mut alice = Watchers::start(&s.alice, 10).await?;

        s.chatter(if on_side_branch { 5 } else { 0 }).await?;
        s.remote(Draft::member(BOB, BOB, "leave"), &[&join]).await?;
        s.chatter(50).await?;

        each(alice.sync().await?, |seen| seen.lists_devices("left", BOB));
    }
    Ok(())
}

/// <https://github.com/matrix-org/synapse/issues/13886>
#[tokio::test]
async fn a_member_whom_resolution_deletes_is_listed_in_left() -> Result<()> {
    in_each_version(async |s: Story| {
        let mut alice = Watchers::start(&s.alice, 10).await?;
        s.remote(Draft::join(BOB), &[&s.base]).await?;
        each(alice.sync().await?, |seen| seen.lists_devices("changed", BOB));

        s.close_room(&s.base).await?;

        each(alice.sync().await?, |seen| {
            seen.lists_devices("left", BOB) && seen.deletes_member(&s.room, BOB)
        });
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_member_whom_resolution_brings_back_is_listed_in_changed() -> Result<()> {
    in_each_version(async |s: Story| {
        let join = s.remote(Draft::join(BOB), &[&s.base]).await?;
        s.remote(Draft::member(MODERATOR, BOB, "leave"), &[&join]).await?;
        let mut alice = Watchers::start(&s.alice, 10).await?;

        s.demote_moderator(&join).await?;

        each(alice.sync().await?, |seen| {
            seen.lists_devices("changed", BOB) && !seen.lists_devices("left", BOB)
        });
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_member_who_still_shares_another_encrypted_room_has_not_left() -> Result<()> {
    let s = Story::once().await?;
    let encryption = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    let other = s.olive.create_room(json!({ "preset": "public_chat" })).await?;
    s.olive.set_state(&other, "m.room.encryption", "", encryption).await?;
    s.alice.join(&other).await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;

    s.olive.leave(&s.room).await?;
    each(alice.sync().await?, |seen| !seen.lists_devices("left", &s.olive.user_id));

    s.olive.leave(&other).await?;
    each(alice.sync().await?, |seen| seen.lists_devices("left", &s.olive.user_id));
    Ok(())
}

async fn upload_device_keys(device: &Device) -> Result<()> {
    let keys = json!({
        "user_id": device.user_id,
        "device_id": device.device_id,
        "algorithms": ["m.olm.v1.curve25519-aes-sha2"],
        "keys": { format!("ed25519:{}", device.device_id): "a2V5" },
        "signatures": {},
    });
    device.post("/keys/upload", json!({ "device_keys": keys })).await.map(drop)
}

#[tokio::test]
async fn a_new_device_here_or_elsewhere_wakes_those_who_share_an_encrypted_room() -> Result<()> {
    let s = Story::on_cluster().await?;
    let laptop = s.server.homeserver.login("olive").await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;
    let before = alice.0[0].since.clone().unwrap();

    let woken = alice.woken_by(upload_device_keys(&laptop)).await?;
    each(woken, |seen| seen.lists_devices("changed", &s.olive.user_id));

    let content = json!({ "user_id": MODERATOR, "device_id": "NEW", "stream_id": 1 });
    let update = json!({ "edu_type": "m.device_list_update", "content": content });
    s.far.transaction(Vec::new(), vec![update]).await?;
    let after = loop {
        if alice.poll(crate::watchers::LONG_POLL).await?[0].lists_devices("changed", MODERATOR) {
            break alice.0[0].since.clone().unwrap();
        }
    };
    let changes = s.alice.get(&format!("/keys/changes?from={before}&to={after}")).await?;
    let mut changed: Vec<String> = serde_json::from_value(changes["changed"].clone())?;
    changed.sort();
    assert_eq!(changed, [MODERATOR, &s.olive.user_id]);
    Ok(())
}
