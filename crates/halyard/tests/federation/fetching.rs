//! Branches that a server gives in part, or that are too large for one commit.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::Result;
use axum::{
    Router,
    body::Bytes,
    http::{HeaderMap, Method, StatusCode, Uri},
};
use halyard_sim::{Draft, Launch, Remotes, Topology, escape};
use serde_json::json;
use tokio::net::TcpListener;

use crate::{FAY, NED, Stage};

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

/// `old <- {Ned joins <- Bob joins, Alice joins}`, where Bob's join is answered last. He joins again
/// meanwhile, so the state that came with that answer is never committed.
#[tokio::test]
async fn a_joins_parent_that_is_fetched_without_its_content_is_taken_from_that_joins_state()
-> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let bob = s.server.homeserver.register("bob").await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    let invited = json!({ "history_visibility": "invited" });
    s.far.build(&room, Draft::state(FAY, "m.room.history_visibility", "", invited)).await?;
    let content = json!({ "membership": "join", "displayname": "Ned" });

    let [template, answer, parent] =
        ["/make_join/", "/send_join/", "/event/"].map(|it| s.far.hold_answer(it));
    let (alice, via, in_room) = (s.alice.clone(), s.far.name().to_owned(), room.clone());
    let first = tokio::spawn(async move { alice.join_via(&in_room, &via).await });
    let template = template.await?;
    let id = s.near.build(&room, Draft::state(NED, "m.room.member", NED, content.clone())).await?;
    let mut stripped = json!(s.far.pdu(&room, &id).await?.json);
    stripped["content"] = json!({ "membership": "join" });
    let single = json!({ "origin": s.far.name(), "origin_server_ts": 1, "pdus": [stripped] });
    [&s.far, &s.near].iter().for_each(|it| it.answer(&format!("/v1/event/{id}"), single.clone()));
    let overtaking = async {
        let answer = answer.await?;
        drop(template);
        first.await??;
        drop(answer);
        let _parent = parent.await?;
        bob.join(&room).await
    };
    tokio::try_join!(bob.join_via(&room, s.far.name()), overtaking)?;
    let path = format!("/rooms/{}/state/m.room.member/{}", escape(&room), escape(NED));
    assert_eq!(s.alice.get(&path).await?, content);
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

#[tokio::test]
async fn parents_are_fetched_singly_from_a_server_that_fails_to_list_them() -> Result<()> {
    assert!(fetched_singly(usize::MAX, Duration::ZERO).await? >= 2);
    Ok(())
}

/// Each step would take as long, until the walk ran out of time and left a gap.
#[tokio::test]
async fn a_server_that_fails_slowly_has_to_send_again() -> Result<()> {
    assert_eq!(fetched_singly(1, Duration::from_secs(6)).await?, 0);
    Ok(())
}

/// `join <- one <- two <- three`, of which only the last is sent. So many requests for missing events
/// fail, each after `delay`. Returns how many events were asked for by id.
async fn fetched_singly(failures: usize, delay: Duration) -> Result<usize> {
    let [lists, singles] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let asked = singles.clone();
    let (remotes, front) =
        (Remotes::start(&["far.test"]).await?, TcpListener::bind("127.0.0.1:0").await?);
    let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve);
    launch.flags.push(format!("--peer=far.test=http://{}", front.local_addr()?));
    let (client, peer) =
        (reqwest::Client::builder().no_proxy().build()?, remotes.peers().remove(0));
    let pass_on = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
        singles.fetch_add(uri.path().contains("/v1/event/").into(), SeqCst);
        if uri.path().contains("/get_missing_events/") && lists.fetch_add(1, SeqCst) < failures {
            tokio::time::sleep(delay).await;
            return (StatusCode::INTERNAL_SERVER_ERROR, Bytes::new());
        }
        let url = format!("{}{uri}", peer.trim_start_matches("far.test="));
        let answer = client.request(method, url).headers(headers).body(body).send().await.unwrap();
        (answer.status(), answer.bytes().await.unwrap())
    };
    tokio::spawn(axum::serve(front, Router::new().fallback(pass_on)).into_future());
    let server = launch.start(&Remotes::start(&[""; 0]).await?).await?;
    remotes.connect(&server.homeserver);
    let (far, alice) = (remotes.get("far.test")?, server.homeserver.register("alice").await?);
    let room = alice.create_room(json!({ "preset": "public_chat" })).await?;
    let mut tip = far.join(&room, FAY).await?;
    for body in ["one", "two", "three"] {
        tip = far.build(&room, Draft::message(FAY, body).after([&tip])).await?;
    }
    tokio::time::timeout(Duration::from_secs(60), far.deliver(&room, &[&tip])).await??;

    let synced = alice.get("/sync").await?["rooms"]["join"][&room]["timeline"]["events"].take();
    let bodies =
        synced.as_array().into_iter().flatten().filter_map(|it| it["content"]["body"].as_str());
    assert_eq!(Vec::from_iter(bodies), ["one", "two", "three"]);
    Ok(asked.load(SeqCst))
}
