//! What a proxy answers while its server is away is an outage, whatever its status.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use super::*;

const PAGE: &str = "<html>We will be back soon</html>";
const ANSWERS: [(u16, &str); 8] = [
    (200, PAGE),
    (200, ""),
    (200, r#"{"status":"maintenance"}"#),
    (302, ""),
    (400, PAGE),
    (403, r#"{"message":"Forbidden"}"#),
    (404, "404 page not found\n"),
    (405, PAGE),
];

/// The next requests whose path holds `part` get each of [`ANSWERS`] in turn. Counts those requests.
fn stand_in(server: &RemoteServer, part: &'static str) -> Arc<AtomicUsize> {
    let count = Arc::new(AtomicUsize::new(0));
    let counted = count.clone();
    server.put_behind(move |path, _| {
        let (status, text) =
            ANSWERS.get(path.contains(part).then(|| counted.fetch_add(1, SeqCst))?)?;
        Some((*status, text.to_string()))
    });
    count
}

#[tokio::test]
async fn a_to_device_message_outlasts_it() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.join().await?;
    stand_in(&s.host, "/send/");
    let messages = json!({ "messages": { MOD: { "PHONE": { "key": "k" } } } });
    s.ann.put("/sendToDevice/m.room.encrypted/1", messages).await?;
    let is_mail = |edu: &Value| edu["edu_type"] == "m.direct_to_device";
    until("the key", async || Ok(s.host.received_edus().iter().any(is_mail))).await
}

#[tokio::test]
async fn a_new_rooms_invite_outlasts_it() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    stand_in(&s.third, "/invite/");
    let room = s.ann.create_room(json!({ "invite": [CAROL] })).await?;
    until("the invite", async || Ok(s.membership(&room, CAROL).await? == "invite")).await
}

#[tokio::test]
async fn the_leave_that_declines_an_invite_outlasts_it() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.host.invite(&s.room, MOD, "@ann:halyard.test").await?;
    stand_in(&s.host, "/make_leave/");
    s.ann.leave(&s.room).await?;
    s.until_host_has_ann_as("leave").await
}

#[tokio::test]
async fn it_leaves_no_gap_where_parents_are_fetched() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.join().await?;
    let first = s.host.build(&s.room, Draft::message(MOD, "first")).await?;
    let second = s.host.build(&s.room, Draft::message(MOD, "second")).await?;
    let asked = stand_in(&s.host, "/_matrix/federation/");
    // The simulated server repeats its transaction after each 503.
    s.host.deliver(&s.room, &[second]).await?;
    assert!(asked.load(SeqCst) > ANSWERS.len());
    s.ann.get(&format!("/rooms/{}/event/{}", escape(&s.room), escape(&first))).await.map(drop)
}

#[tokio::test]
async fn a_web_page_in_place_of_a_servers_keys_holds_up_no_other_server() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.join().await?;
    s.third.put_behind(|_, _| Some((200, PAGE.repeat(10_000))));
    let join = s.third.build(&s.room, Draft::join(CAROL)).await?;
    let said = s.host.build(&s.room, Draft::message(MOD, "welcome")).await?;
    let events = s.host.built(&s.room, &[join, said])?;
    let transaction = json!({ "origin": "host.test", "origin_server_ts": 0, "pdus": events });
    s.host.request(Method::PUT, "/v1/send/once", Some(&transaction)).await?.ok()?;
    s.third.put_behind(|_, _| None);
    s.until_joined(CAROL).await
}

/// A known issue. This fails once it is fixed.
#[tokio::test]
async fn an_event_waits_for_as_long_as_its_parents_are_answered_with_a_web_page() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.join().await?;
    s.host.build(&s.room, Draft::message(MOD, "first")).await?;
    let second = s.host.build(&s.room, Draft::message(MOD, "second")).await?;
    let asked = Arc::new(AtomicUsize::new(0));
    let counted = asked.clone();
    s.host.put_behind(move |path, _| {
        counted.fetch_add(path.contains("/get_missing_events/").into(), SeqCst);
        (path.contains("/get_missing_events/") || path.contains("/event/"))
            .then(|| (200, PAGE.into()))
    });
    let path = format!("/rooms/{}/event/{}", escape(&s.room), escape(&second));
    let watch = async {
        until("many fetches", async || Ok(asked.load(SeqCst) > 5)).await?;
        assert!(s.ann.get(&path).await.is_err());
        s.host.put_behind(|_, _| None);
        until("the message", async || Ok(s.ann.get(&path).await.is_ok())).await
    };
    tokio::try_join!(s.host.deliver(&s.room, std::slice::from_ref(&second)), watch).map(drop)
}
