use std::collections::HashSet;

use futures::future::join;
use halyard_sim::Refusal;
use nix::sys::signal::Signal;

use super::{
    keys::{signal, signing_key},
    *,
};

const CARA: &str = "@cara:far.test";

fn message_for(device: &Device, sender: &str, id: &str) -> Value {
    let messages = json!({ &device.user_id: { "*": { "id": id } } });
    let content =
        json!({ "sender": sender, "type": "org.test", "message_id": id, "messages": messages });
    json!({ "edu_type": "m.direct_to_device", "content": content })
}

async fn inbox(device: &Device) -> Result<Vec<Value>> {
    let events = sync(device, &Value::Null).await?["to_device"]["events"].take();
    Ok(events
        .as_array()
        .into_iter()
        .flatten()
        .map(|event| event["content"]["id"].clone())
        .collect())
}

async fn next_edu(far: &RemoteServer, kind: &str) -> Result<Value> {
    let find = || far.received_edus().into_iter().find(|edu| edu["edu_type"] == kind);
    eventually(kind, async || Ok(find().is_some())).await?;
    Ok(find().unwrap_or_default()["content"].take())
}

#[tokio::test]
async fn a_remote_message_arrives_once_and_only_from_its_senders_own_server() -> Result<()> {
    let Stage { ann, bob, far, server: _server, _remotes } = Stage::new().await?;
    for id in ["a", "b", "a"] {
        let edus = vec![message_for(&ann, &bob.user_id, "forged"), message_for(&ann, CARA, id)];
        far.transaction(vec![], edus).await?;
    }
    assert_eq!(inbox(&ann).await?, ["a", "b"]);
    Ok(())
}

/// Together they are too large for one commit.
#[tokio::test]
async fn a_transactions_messages_for_one_device_arrive_once_and_in_order() -> Result<()> {
    let Stage { ann, far, server: _server, _remotes, .. } = Stage::new().await?;
    let ids: Vec<_> = (0..60).map(|number| number.to_string()).collect();
    let edus = ids.iter().chain(&ids[..5]).map(|id| {
        let mut edu = message_for(&ann, CARA, id);
        edu["content"]["messages"][&ann.user_id]["*"]["padding"] = "x".repeat(50_000).into();
        edu
    });
    far.transaction(vec![], edus.collect()).await?;
    assert_eq!(inbox(&ann).await?, ids);
    Ok(())
}

/// <https://github.com/element-hq/synapse/pull/17127>
#[tokio::test]
async fn a_remote_message_is_not_acknowledged_while_storage_is_away() -> Result<()> {
    let topology = Topology::Cluster { log: 1, store: 1, relay: 0, sync: 1 };
    let stage = Stage::launch(Launch::new(env!("CARGO_BIN_EXE_halyard"), topology)).await?;
    let (ann, far) = (&stage.ann, &stage.far);
    far.transaction(vec![], vec![message_for(ann, CARA, "before")]).await?;
    let nodes = stage.server.nodes()?;
    let store = nodes.iter().find(|node| node.roles == ["store"]).expect("there is a store node");

    signal(store, Signal::SIGSTOP)?;
    let sending = async {
        far.transaction(vec![], vec![message_for(ann, CARA, "during")])
            .await
            .map(|_| Instant::now())
    };
    let outage = async {
        tokio::time::sleep(Duration::from_secs(12)).await;
        let ended = Instant::now();
        signal(store, Signal::SIGCONT).map(|()| ended)
    };
    let (acknowledged, ended) = join(sending, outage).await;
    assert!(acknowledged? > ended?);
    assert_eq!(inbox(ann).await?, ["before", "during"]);
    Ok(())
}

#[tokio::test]
async fn a_server_in_the_room_hears_of_new_keys_and_can_fetch_and_claim_them() -> Result<()> {
    let stage = Stage::new().await?;
    let (bob, far) = (&stage.bob, &stage.far);
    far.join(&stage.room().await?, CARA).await?;
    bob.put(&format!("/devices/{}", bob.device_id), json!({ "display_name": "Private" })).await?;
    let keys = upload_identity(bob).await?;
    bob.post("/keys/upload", json!({ "one_time_keys": { format!("{OLM}:1"): "key" } })).await?;

    let update = next_edu(far, "m.device_list_update").await?;
    assert_eq!(update["keys"], keys);
    let path = format!("/v1/user/devices/{}", bob.user_id);
    let listed = far.request(Method::GET, &path, None).await?.ok()?;
    assert_eq!(listed["stream_id"], update["stream_id"]);
    assert_eq!(listed["devices"], json!([{ "device_id": bob.device_id, "keys": keys }]));

    let claim = async || {
        let reply = far.request(Method::POST, "/v1/user/keys/claim", Some(&claim_on(bob))).await?;
        anyhow::Ok(reply.ok()?["one_time_keys"][&bob.user_id][&bob.device_id].take())
    };
    assert_eq!(
        (claim().await?, claim().await?),
        (json!({ format!("{OLM}:1"): "key" }), Value::Null)
    );
    Ok(())
}

#[tokio::test]
async fn a_remote_server_is_believed_about_its_own_users_only() -> Result<()> {
    let Stage { ann, bob, far, server: _server, _remotes } = Stage::new().await?;
    let keys = json!({ "EVIL": { "keys": {} } });
    far.answer("/v1/user/keys/query", json!({ "device_keys": { CARA: keys, &bob.user_id: keys } }));
    let query = json!({ "device_keys": { CARA: [], &bob.user_id: [] } });
    let found = ann.post("/keys/query", query.clone()).await?;
    assert_eq!(found["device_keys"], json!({ CARA: keys, &bob.user_id: {} }));

    far.set_offline(true);
    let found = ann.post("/keys/query", query).await?;
    assert_eq!(found["device_keys"], json!({ &bob.user_id: {} }));
    assert!(found["failures"]["far.test"].is_object());
    Ok(())
}

#[tokio::test]
async fn a_retried_message_to_a_remote_device_keeps_its_message_id() -> Result<()> {
    let Stage { ann, far, server: _server, _remotes, .. } = Stage::new().await?;
    for transaction in ["1", "1", "2"] {
        let messages = json!({ CARA: { "PHONE": { "transaction": transaction } } });
        ann.put(&format!("/sendToDevice/org.test/{transaction}"), json!({ "messages": messages }))
            .await?;
    }
    eventually("all have arrived", async || Ok(far.received_edus().len() == 3)).await?;
    let ids: Vec<_> =
        far.received_edus().iter().map(|edu| edu["content"]["message_id"].clone()).collect();
    assert!(ids[0] == ids[1] && ids[1] != ids[2], "{ids:?}");
    Ok(())
}

#[tokio::test]
async fn a_room_key_for_many_remote_devices_goes_out_in_edus_of_the_usual_size() -> Result<()> {
    let Stage { ann, far, server: _server, _remotes, .. } = Stage::new().await?;
    let devices: Value =
        (0..500).map(|n| (n.to_string(), json!({ "key": "k".repeat(900) }))).collect();
    ann.put("/sendToDevice/org.test/1", json!({ "messages": { CARA: devices } })).await?;

    let count = |edu: &Value| edu["content"]["messages"][CARA].as_object().map_or(0, |to| to.len());
    let arrived = async || Ok(far.received_edus().iter().map(count).sum::<usize>() == 500);
    eventually("all have arrived", arrived).await?;
    let edus = far.received_edus();
    assert!(edus.iter().all(|edu| edu.to_string().len() < 65_536));
    let ids: HashSet<_> = edus.iter().map(|edu| &edu["content"]["message_id"]).collect();
    assert_eq!(ids.len(), edus.len());
    Ok(())
}

#[tokio::test]
async fn a_deactivated_account_rejects_remote_invites_and_gets_no_more() -> Result<()> {
    let Stage { bob, far, server: _server, _remotes, .. } = Stage::new().await?;
    let invite = async || {
        let room = far.create_room(CARA, "11", "invite")?;
        far.invite(&room, CARA, &bob.user_id).await.map(|invite| (room, invite))
    };
    let (room, invited) = invite().await?;
    bob.post("/account/deactivate", json!({ "auth": password_of("bob", Device::PASSWORD) }))
        .await?;

    eventually("the invite is answered", async || Ok(far.tips(&room)? != [&*invited])).await?;
    let answer = json!(far.pdu(&room, &far.tips(&room)?[0]).await?.json);
    assert_eq!(answer["sender"], bob.user_id);
    assert_eq!(answer["content"]["membership"], "leave");
    assert_eq!(invite().await.err().as_ref().and_then(Refusal::status_of), Some(403));
    Ok(())
}

#[tokio::test]
async fn an_invitee_can_fetch_her_invite_and_nothing_else() -> Result<()> {
    let Stage { ann, bob, far, server, _remotes } = Stage::new().await?;
    let cat = server.homeserver.register("cat").await?;
    let ours = ann.create_room(json!({ "invite": [bob.user_id, cat.user_id] })).await?;
    let theirs = far.create_room(CARA, "11", "invite")?;
    let invites = [
        (&ours, ann.state_id(&ours, "m.room.member", &bob.user_id).await?),
        (&theirs, far.invite(&theirs, CARA, &bob.user_id).await?),
    ];
    let path = |room, event: &str| format!("/rooms/{room}/event/{}", halyard_sim::escape(event));
    for (room, invite) in &invites {
        let event = bob.get(&path(room, invite)).await?;
        assert_eq!([&event["event_id"], &event["room_id"]], [invite, room]);
        assert_eq!(event["content"]["membership"], "invite");
        let by_another = attempt(&cat, Method::GET, &path(room, invite), Value::Null).await?;
        assert_eq!(by_another, "404 M_NOT_FOUND");
    }
    let said = path(&&ours, &ann.say(&ours, "before he joins").await?);
    assert_eq!(attempt(&bob, Method::GET, &said, Value::Null).await?, "404 M_NOT_FOUND");
    Ok(())
}

#[tokio::test]
async fn an_invite_to_another_server_shows_as_much_of_its_invitee_as_is_fit() -> Result<()> {
    let Stage { ann, far, server: _server, _remotes, .. } = Stage::new().await?;
    let whole = json!({ "displayname": "Cara", "avatar_url": "mxc://far.test/face" });
    for (answer, mut shown) in [
        (whole.clone(), whole),
        (json!({ "displayname": "x".repeat(70_000), "avatar_url": 7 }), json!({})),
        (json!("no profile"), json!({})),
    ] {
        far.answer("/v1/query/profile", answer);
        let made_with_her = ann.create_room(json!({ "invite": [CARA] })).await?;
        let later = ann.create_room(json!({})).await?;
        ann.post(&format!("/rooms/{later}/invite"), json!({ "user_id": CARA })).await?;
        shown["membership"] = "invite".into();
        for room in [made_with_her, later] {
            assert_eq!(ann.get(&format!("/rooms/{room}/state/m.room.member/{CARA}")).await?, shown);
        }
    }
    Ok(())
}

#[tokio::test]
async fn one_request_cannot_address_any_number_of_servers() -> Result<()> {
    let Stage { ann, server: _server, .. } = Stage::new().await?;
    let messages: Value = (0..1001).map(|n| (format!("@cara:{n}.invalid"), json!({}))).collect();
    let body = json!({ "messages": messages });
    let outcome = attempt(&ann, Method::PUT, "/sendToDevice/org.test/1", body).await?;
    assert_eq!(outcome, "413 M_TOO_LARGE");
    Ok(())
}

#[tokio::test]
async fn a_stranger_cannot_make_us_hold_a_large_remote_profile() -> Result<()> {
    let stage = Stage::new().await?;
    for (bytes, expected) in [(1000, "200"), (1 << 20, "502 M_UNKNOWN")] {
        stage.far.answer("/v1/query/profile", json!({ "displayname": "x".repeat(bytes) }));
        let reply = stage.open(Method::GET, &format!("/v3/profile/{CARA}"), None).await?;
        assert_eq!(outcome(&reply), expected);
    }
    Ok(())
}

/// An update names the one before it, and one that is never sent, so that its list is fetched.
fn fetch_again(id: i32) -> Value {
    if id == 1 { json!([1, [i32::MAX]]) } else { json!([id, [id - 1, i32::MAX]]) }
}

async fn stream_ids(far: &RemoteServer, count: usize) -> Result<Vec<Value>> {
    let updates = || {
        let edus = far.received_edus().into_iter();
        Vec::from_iter(edus.filter(|edu| edu["edu_type"] == "m.device_list_update"))
    };
    eventually("the updates have come", async || Ok(updates().len() >= count)).await?;
    let ids = |edu: &Value| json!([edu["content"]["stream_id"], edu["content"]["prev_id"]]);
    Ok(updates().iter().map(ids).collect())
}

/// The list may have reached it after the update, and then stands.
#[tokio::test]
async fn a_server_that_fetched_a_list_just_before_a_change_is_told_again() -> Result<()> {
    let stage = Stage::new().await?;
    let (bob, far) = (&stage.bob, &stage.far);
    far.join(&stage.room().await?, CARA).await?;
    upload_identity(bob).await?;
    let other = stage.server.homeserver.login("bob").await?;
    far.request(Method::GET, &format!("/v1/user/devices/{}", bob.user_id), None).await?.ok()?;
    upload_identity(&other).await?;
    assert_eq!(stream_ids(far, 3).await?[..3], [1, 2, 2].map(fetch_again));
    Ok(())
}

#[tokio::test]
async fn a_server_that_fetched_a_list_is_told_again_after_a_restart() -> Result<()> {
    let mut stage = Stage::new().await?;
    stage.far.join(&stage.room().await?, CARA).await?;
    let path = format!("/v1/user/devices/{}", stage.bob.user_id);
    upload_identity(&stage.bob).await?;
    let other = stage.server.homeserver.login("bob").await?;
    stage.far.request(Method::GET, &path, None).await?.ok()?;
    stage.server.restart().await?;
    upload_identity(&other).await?;
    eventually("the update has come twice", async || {
        let updates = stream_ids(&stage.far, 1).await?;
        Ok(updates.iter().filter(|ids| ids[0] == 2).count() > 1)
    })
    .await
}

/// Synapse tells its clients only of the devices in a list that it fetches.
#[tokio::test]
async fn a_server_that_fetched_an_empty_list_gets_an_update_that_it_can_apply() -> Result<()> {
    let stage = Stage::new().await?;
    let (bob, far) = (&stage.bob, &stage.far);
    far.join(&stage.room().await?, CARA).await?;
    upload_identity(bob).await?;
    bob.post("/logout", json!({})).await?;
    far.request(Method::GET, &format!("/v1/user/devices/{}", bob.user_id), None).await?.ok()?;
    assert_eq!(stream_ids(far, 3).await?, [fetch_again(1), fetch_again(2), json!([2, [2]])]);
    Ok(())
}

/// An `m.signing_key_update` has no number, so a late one would stand.
#[tokio::test]
async fn a_change_of_cross_signing_keys_has_a_server_fetch_the_list() -> Result<()> {
    let stage = Stage::new().await?;
    let (bob, far) = (&stage.bob, &stage.far);
    far.join(&stage.room().await?, CARA).await?;
    let (master, _) = signing_key(bob, "master")?;
    bob.post("/keys/device_signing/upload", json!({ "master_key": master })).await?;
    assert_eq!(next_edu(far, "m.signing_key_update").await?["master_key"]["keys"], master["keys"]);
    assert_eq!(stream_ids(far, 1).await?, [fetch_again(1)]);
    Ok(())
}
