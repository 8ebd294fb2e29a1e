//! Tags, direct chats and push rules follow a room's upgrade.

use halyard_sim::Draft;

use super::*;

const FAY: &str = "@fay:far.test";

fn tags(user: &Device, room: &str) -> String {
    format!("/user/{}/rooms/{room}/tags", user.user_id)
}

fn direct_chats(user: &Device) -> String {
    format!("/user/{}/account_data/m.direct", user.user_id)
}

fn only_in(room: &str) -> Value {
    json!([{ "kind": "event_match", "key": "room_id", "pattern": room }])
}

async fn settle_in(user: &Device, room: &str) -> Result<()> {
    user.put(&format!("{}/m.favourite", tags(user, room)), json!({ "order": 0.5 })).await?;
    user.put(&direct_chats(user), json!({ FAY: [room] })).await?;
    user.put(&format!("/pushrules/global/room/{room}"), json!({ "actions": [] })).await?;
    let mute = json!({ "actions": [], "conditions": only_in(room) });
    user.put(&format!("/pushrules/global/override/{room}"), mute).await.map(drop)
}

async fn expect_settings(user: &Device, old: &str, new: &str) -> Result<()> {
    let favourite = json!({ "tags": { "m.favourite": { "order": 0.5 } } });
    eventually("the tag follows", async || Ok(user.get(&tags(user, new)).await? == favourite))
        .await?;
    assert_eq!(user.get(&direct_chats(user)).await?, json!({ FAY: [old, new] }));
    for room in [old, new] {
        assert_eq!(
            user.get(&format!("/pushrules/global/room/{room}")).await?["actions"],
            json!([])
        );
        let mute = user.get(&format!("/pushrules/global/override/{room}")).await?;
        assert_eq!(mute["conditions"], only_in(room));
    }
    Ok(())
}

#[tokio::test]
async fn they_follow_the_upgrader_and_each_joiner_once() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob, old) = (&stage.ann, &stage.bob, &stage.room().await?);
    let cara = &stage.server.homeserver.register("cara").await?;
    futures::future::try_join_all([ann, bob, cara].map(|user| settle_in(user, old))).await?;
    let upgraded =
        ann.post(&format!("/rooms/{old}/upgrade"), json!({ "new_version": "12" })).await?;
    let new = upgraded["replacement_room"].as_str().unwrap();
    expect_settings(ann, old, new).await?;
    assert_eq!(bob.get(&tags(bob, new)).await?["tags"], json!({}));
    expect_settings(bob, old, &bob.join(new).await?).await?;

    bob.call(Method::DELETE, &format!("{}/m.favourite", tags(bob, new)), None).await?;
    bob.leave(new).await?;
    bob.join(new).await?;
    // The room's jobs run in turn, so his has run once hers has.
    expect_settings(cara, old, &cara.join(new).await?).await?;
    assert_eq!(bob.get(&tags(bob, new)).await?["tags"], json!({}));
    Ok(())
}

#[tokio::test]
async fn they_follow_another_servers_upgrade_but_not_a_room_that_only_claims_to_be_one()
-> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob, far) = (&stage.ann, &stage.bob, &stage.far);
    let old = &far.create_room(FAY, "11", "public")?;
    let successor =
        || far.create_room_from(FAY, "12", "public", json!({ "predecessor": { "room_id": old } }));
    let (pretender, new) = (&successor()?, &successor()?);
    for user in [ann, bob] {
        settle_in(user, &user.join_via(old, "far.test").await?).await?;
    }
    ann.join_via(new, "far.test").await?;
    let tombstone = json!({ "body": "", "replacement_room": new });
    far.send(old, Draft::state(FAY, "m.room.tombstone", "", tombstone)).await?;
    bob.join_via(pretender, "far.test").await?;
    expect_settings(ann, old, new).await?;
    ann.leave(new).await?;
    expect_settings(bob, old, &bob.join_via(new, "far.test").await?).await
}
