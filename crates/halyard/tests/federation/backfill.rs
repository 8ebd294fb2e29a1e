//! `/messages` fetches what we missed: before we joined, while we were away, and in other gaps.

mod ahead;
mod background;
mod keyless;
mod lies;
mod order;
mod passing;
mod random;
mod reading;

use std::time::Duration;

use anyhow::{Context, Result};
use halyard_model::now_ms;
use halyard_sim::{
    Device, Dialect, Draft, Launch, Method, RemoteServer, Remotes, Topology, escape,
};
use serde_json::json;

use crate::{FAY, NED, Stage};

/// The bodies of all that `device` can page back through, oldest first.
async fn history(device: &Device, room: &str, limit: usize) -> Result<Vec<String>> {
    page_back(device, room, &format!("limit={limit}"), None).await
}

async fn page_back(
    device: &Device,
    room: &str,
    query: &str,
    mut from: Option<String>,
) -> Result<Vec<String>> {
    let mut bodies = Vec::new();
    loop {
        let start = from.map(|from| format!("&from={}", escape(&from))).unwrap_or_default();
        let path = format!("/rooms/{}/messages?dir=b&{query}{start}", escape(room));
        let page = device.get(&path).await?;
        let events = page["chunk"].as_array().into_iter().flatten();
        bodies.extend(events.filter_map(|event| event["content"]["body"].as_str().map(Into::into)));
        from = page["end"].as_str().map(Into::into);
        if from.is_none() {
            bodies.reverse();
            return Ok(bodies);
        }
    }
}

/// [`FAY`] says these in turn, and her server keeps quiet about it.
async fn chat(s: &Stage, room: &str, prefix: &str, count: usize) -> Result<Vec<String>> {
    let bodies = Vec::from_iter((0..count).map(|number| format!("{prefix}{number}")));
    for body in &bodies {
        s.far.build(room, Draft::message(FAY, body)).await?;
    }
    Ok(bodies)
}

/// Waits until the clock has passed the date of the room's only tip, and returns that. The simulator dates
/// each event after the last, and so runs ahead. History that is dated after our join looks like a message
/// that crossed it.
async fn catch_up(remote: &RemoteServer, room: &str) -> Result<u64> {
    let tip = json!(remote.pdu(room, &remote.tips(room)?[0]).await?.json);
    let written_ms = tip["origin_server_ts"].as_u64().context("the tip has no date")?;
    crate::eventually("the clock catches up", || now_ms() > written_ms).await?;
    Ok(written_ms)
}

/// Our server's last member leaves, and the far server has heard of it.
async fn leave(s: &Stage, device: &Device, room: &str) -> Result<()> {
    let before = s.far.tips(room)?;
    device.leave(room).await?;
    crate::eventually("the leave arrives", || s.far.tips(room).is_ok_and(|now| now != before)).await
}

/// `base <- {75 messages, 75 others} <- merge`, which is more than one page of backfill.
#[tokio::test]
async fn backfill_follows_both_sides_of_a_fork_that_a_page_cuts() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "12", "public")?;
    let base = s.far.tips(&room)?.remove(0);
    let mut tips = [base.clone(), base];
    for number in 0..150 {
        let draft = Draft::message(FAY, &number.to_string()).after([&tips[number % 2]]);
        tips[number % 2] = s.far.build(&room, draft).await?;
    }
    s.far.build(&room, Draft::message(FAY, "merge").after(&tips)).await?;
    s.alice.join_via(&room, s.far.name()).await?;

    assert_eq!(history(&s.alice, &room, 30).await?.len(), 151);
    Ok(())
}

/// A gap takes several fetches, and the client's pages may be shorter than one or span all gaps.
#[tokio::test]
async fn what_was_said_during_each_absence_is_fetched_into_its_place() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for limit in [1, 30, 1000] {
        let (room, mut said) = (s.far.create_room(FAY, "12", "public")?, Vec::new());
        for (absence, count) in [("a", 120), ("b", 3), ("c", 250)] {
            if !said.is_empty() {
                leave(&s, &s.alice, &room).await?;
            }
            said.extend(chat(&s, &room, absence, count).await?);
            s.alice.join_via(&room, s.far.name()).await?;
            s.far.send(&room, Draft::message(FAY, "welcome")).await?;
            said.push("welcome".into());
        }
        assert_eq!(history(&s.alice, &room, limit).await?, said, "while fetching");
        assert_eq!(history(&s.alice, &room, limit).await?, said, "once fetched");
    }
    Ok(())
}

/// `base <- early <- lost <- hello`, where `lost` can be had only later.
#[tokio::test]
async fn a_limited_sync_is_made_whole_between_its_two_tokens() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let early = s.far.send(&s.room, Draft::message(FAY, "early").after([&s.base])).await?;
    let mut syncer = s.alice.syncer(Dialect::StateAfter, false);
    let since = s.alice.get("/sync").await?["next_batch"].as_str().map(escape).expect("a token");
    syncer.sync().await?;
    let lost = s.withheld(Draft::message(FAY, "lost"), &early).await?;
    s.far.set_hidden(&s.room, &lost, true)?;
    s.far.send(&s.room, Draft::message(FAY, "hello").after([&lost])).await?;

    let timeline = async || {
        let mut synced = s.alice.get(&format!("/sync?since={since}")).await?;
        let mut timeline = synced["rooms"]["join"][&s.room]["timeline"].take();
        timeline["events"][0]["unsigned"]["age"].take();
        anyhow::Ok(timeline)
    };
    let limited = timeline().await?;
    assert_eq!(limited["limited"], true);
    syncer.sync().await?;
    let from = limited["prev_batch"].as_str().map(String::from);
    let between = async || page_back(&s.alice, &s.room, &format!("to={since}"), from.clone()).await;
    assert_eq!(between().await?, [""; 0]);
    assert_eq!(history(&s.alice, &s.room, 10).await?, ["early", "hello"]);

    s.far.set_hidden(&s.room, &lost, false)?;
    assert_eq!(between().await?, ["lost"]);
    // Sync still shows nothing that is in a gap. But she had passed that hole, so it tells her to page again.
    assert_eq!(timeline().await?, limited);
    let anew = syncer.sync().await?["rooms"]["join"][&s.room]["timeline"].take();
    assert_eq!((&anew["limited"], &anew["events"]), (&json!(true), &json!([])));
    let from = anew["prev_batch"].as_str().map(String::from);
    assert_eq!(
        page_back(&s.alice, &s.room, &format!("to={since}"), from).await?,
        ["lost", "hello"]
    );
    syncer.sync().await?;
    syncer.check_state(&s.room).await
}

/// `base <- early <- first <- second <- hello <- after`, where two are delivered last of all.
#[tokio::test]
async fn an_ancestor_that_is_delivered_late_is_filed_in_the_gap_before_its_child() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let early = s.far.send(&s.room, Draft::message(FAY, "early").after([&s.base])).await?;
    let since = s.alice.get("/sync").await?["next_batch"].as_str().map(escape).expect("a token");
    let first = s.withheld(Draft::message(FAY, "first"), &early).await?;
    let second = s.withheld(Draft::message(FAY, "second"), &first).await?;
    s.far.set_hidden(&s.room, &second, true)?;
    let hello = s.far.send(&s.room, Draft::message(FAY, "hello").after([&second])).await?;
    s.far.send(&s.room, Draft::message(FAY, "after").after([&hello])).await?;
    let synced = s.alice.get(&format!("/sync?since={since}")).await?;
    let timeline = &synced["rooms"]["join"][&s.room]["timeline"];

    s.far.set_hidden(&s.room, &second, false)?;
    s.far.deliver(&s.room, &[&second]).await?;
    let from = timeline["prev_batch"].as_str().map(String::from);
    let between = page_back(&s.alice, &s.room, &format!("to={since}"), from).await?;
    assert_eq!(between, ["first", "second"]);
    let all = history(&s.alice, &s.room, 10).await?;
    assert_eq!(all, ["early", "first", "second", "hello", "after"]);
    Ok(())
}

/// Bob ends our absence and leaves again before anything is fetched. So he is out of the room both
/// at the secret and when it is fetched, but in it at the commit under which it is filed.
#[tokio::test]
async fn history_fetched_into_a_gap_is_shown_by_each_users_membership_at_the_time() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let bob = s.server.homeserver.register("bob").await?;
    for (visibility, bob_sees, alice_sees) in [
        ("joined", &["during0"][..], &[][..]),
        ("shared", &["during0", "away0"], &["during0", "away0"]),
    ] {
        let room = s.far.create_room(FAY, "12", "public")?;
        let content = json!({ "history_visibility": visibility });
        s.far.build(&room, Draft::state(FAY, "m.room.history_visibility", "", content)).await?;
        bob.join_via(&room, s.far.name()).await?;
        s.far.send(&room, Draft::message(FAY, "during0")).await?;
        leave(&s, &bob, &room).await?;
        chat(&s, &room, "away", 1).await?;
        bob.join_via(&room, s.far.name()).await?;
        s.alice.join(&room).await?;
        bob.leave(&room).await?;

        assert_eq!(history(&s.alice, &room, 10).await?, alice_sees, "{visibility}");
        assert_eq!(history(&bob, &room, 10).await?, bob_sees, "{visibility}");
    }
    Ok(())
}

/// `base <- first <- second <- hello`, where `hello` comes across a gap.
#[tokio::test]
async fn our_next_event_does_not_cite_the_tip_before_a_filled_gap() -> Result<()> {
    let s = Stage::start(Topology::Cluster { log: 1, store: 1, relay: 0, sync: 1 }).await?;
    let first = s.withheld(Draft::message(FAY, "first"), &s.base).await?;
    let second = s.withheld(Draft::message(FAY, "second"), &first).await?;
    s.far.set_hidden(&s.room, &second, true)?;
    let hello = s.far.send(&s.room, Draft::message(FAY, "hello").after([&second])).await?;
    s.far.set_hidden(&s.room, &second, false)?;
    assert_eq!(history(&s.alice, &s.room, 10).await?, ["first", "second", "hello"]);

    let next = s.alice.say(&s.room, "next").await?;
    assert_eq!(s.json(&next).await?["prev_events"], json!([hello]));
    Ok(())
}

/// A redaction without power is hidden until its target is known. Here it ends a page, or fills one.
#[tokio::test]
async fn backfill_goes_on_behind_hidden_events() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for (redactions, later) in [(1, 99), (210, 0)] {
        let room = s.far.create_room(FAY, "11", "public")?;
        s.near.build(&room, Draft::join(NED)).await?;
        let typo = s.near.build(&room, Draft::message(NED, "typo")).await?;
        let mut said = chat(&s, &room, "early", 3).await?;
        for _ in 0..redactions {
            s.near.build(&room, redaction(NED, &typo)).await?;
        }
        said.extend(chat(&s, &room, "late", later).await?);
        s.alice.join_via(&room, s.far.name()).await?;
        assert_eq!(history(&s.alice, &room, 30).await?, said);
    }
    Ok(())
}

fn redaction(sender: &str, target: &str) -> Draft {
    Draft::new(sender, "m.room.redaction", json!({ "redacts": target }))
}

/// `base <- {aside, 150 messages} <- 50 messages`, where the page that has the merge lacks `aside`.
#[tokio::test]
async fn backfill_fetches_the_short_side_of_a_fork() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "12", "public")?;
    let base = s.far.tips(&room)?;
    chat(&s, &room, "long", 150).await?;
    let aside = s.far.build(&room, Draft::message(FAY, "aside").after(base)).await?;
    chat(&s, &room, "after", 50).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    s.far.set_hidden(&room, &aside, true)?;
    assert_eq!(history(&s.alice, &room, 100).await?.len(), 200);
    s.far.set_hidden(&room, &aside, false)?;
    assert_eq!(history(&s.alice, &room, 100).await?.len(), 201);
    Ok(())
}

#[tokio::test]
async fn history_is_fetched_although_a_later_join_was_answered_first() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let bob = s.server.homeserver.register("bob").await?;
    let room = s.far.create_room(FAY, "12", "public")?;
    let said = chat(&s, &room, "old", 3).await?;
    let mut between = String::new();
    let held = s.far.hold_answer("send_join");
    let overtaking = async {
        let _answer = held.await?;
        between = s.far.build(&room, Draft::new(FAY, "m.reaction", json!({}))).await?;
        s.alice.join_via(&room, s.far.name()).await
    };
    tokio::try_join!(bob.join_via(&room, s.far.name()), overtaking)?;
    s.far.deliver(&room, &[between]).await?;
    assert_eq!(history(&s.alice, &room, 10).await?, said);
    Ok(())
}

/// `base <- one <- two <- hidden <- last`, where nothing can be fetched when `hidden` comes.
#[tokio::test]
async fn a_gap_behind_a_hidden_event_is_told_and_filled() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for last_is_ours in [false, true] {
        let room = s.far.create_room(FAY, "11", "public")?;
        s.alice.join_via(&room, s.far.name()).await?;
        s.near.send(&room, Draft::join(NED)).await?;
        let since =
            s.alice.get("/sync").await?["next_batch"].as_str().map(escape).expect("a token");
        s.near.build(&room, Draft::message(NED, "one")).await?;
        let two = s.near.build(&room, Draft::message(NED, "two")).await?;
        s.near.set_hidden(&room, &two, true)?;
        s.near.send(&room, redaction(NED, &two)).await?;
        s.near.set_hidden(&room, &two, false)?;
        match last_is_ours {
            true => s.alice.say(&room, "last").await?,
            false => s.near.send(&room, Draft::message(NED, "last")).await?,
        };

        let synced = s.alice.get(&format!("/sync?since={since}")).await?;
        assert_eq!(synced["rooms"]["join"][&room]["timeline"]["limited"], true);
        assert_eq!(history(&s.alice, &room, 10).await?, ["one", "last"]);
    }
    Ok(())
}

/// `old <- {crossing, just before <- join} <- welcome`
#[tokio::test]
async fn a_message_that_crosses_our_join_brings_no_history_as_news() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "12", "public")?;
    let old = |body: &str| Draft { timestamp: Some(1_000), ..Draft::message(FAY, body) };
    let mut fork = String::new();
    for body in ["one", "two"] {
        fork = s.far.build(&room, old(body)).await?;
    }
    s.far.build(&room, old("just before")).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    let since = s.alice.get("/sync").await?["next_batch"].as_str().map(escape).expect("a token");
    s.far.build(&room, old("crossing").after([fork])).await?;
    s.far.send(&room, Draft::message(FAY, "welcome")).await?;

    let synced = s.alice.get(&format!("/sync?since={since}")).await?;
    let news =
        synced["rooms"]["join"][&room]["timeline"]["events"].as_array().into_iter().flatten();
    let news = Vec::from_iter(news.map(|event| &event["content"]["body"]));
    assert_eq!(news, ["crossing", "welcome"]);
    let all = history(&s.alice, &room, 10).await?;
    assert_eq!(all, ["one", "two", "just before", "crossing", "welcome"]);
    Ok(())
}

/// `hello <- change <- {crossing, join}`, where current state would not allow the change again.
#[tokio::test]
async fn the_membership_just_before_a_crossed_join_is_listed() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for change in [Draft::member(FAY, &s.alice.user_id, "invite"), Draft::member(NED, NED, "leave")]
    {
        let room = s.far.create_room(FAY, "11", "public")?;
        s.near.build(&room, Draft::join(NED)).await?;
        s.far.build(&room, Draft::message(FAY, "hello")).await?;
        let author = if change.sender == NED { &s.near } else { &s.far };
        let change = author.build(&room, change).await?;
        s.alice.join_via(&room, s.far.name()).await?;
        s.far.send(&room, Draft::message(FAY, "crossing").after([&change])).await?;

        assert_eq!(history(&s.alice, &room, 10).await?, ["hello", "crossing"]);
        s.alice.get(&format!("/rooms/{}/event/{}", escape(&room), escape(&change))).await?;
    }
    Ok(())
}

/// `typo <- {redaction <- later, just before <- join}`, where the redaction is hidden.
#[tokio::test]
async fn history_behind_a_hidden_event_that_crosses_our_join_goes_before_the_join() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    let old = |draft| Draft { timestamp: Some(1_000), ..draft };
    s.near.build(&room, Draft::join(NED)).await?;
    let typo = s.near.build(&room, Draft::message(NED, "typo")).await?;
    let fork = s.far.build(&room, Draft::message(FAY, "old")).await?;
    s.far.build(&room, Draft::message(FAY, "just before")).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    s.near.build(&room, old(redaction(NED, &typo)).after([fork])).await?;
    s.far.send(&room, Draft::message(FAY, "later")).await?;
    assert_eq!(history(&s.alice, &room, 10).await?, ["old", "just before", "later"]);
    Ok(())
}

/// In a room whose history is for members, Bob joins and leaves. Returns him and those two events.
async fn came_and_went(s: &Stage) -> Result<(Device, String, String)> {
    let closed = json!({ "history_visibility": "joined" });
    s.alice.set_state(&s.room, "m.room.history_visibility", "", closed).await?;
    let bob = s.server.homeserver.register("bob").await?;
    let path = format!("/rooms/{}/state/m.room.member/{}", escape(&s.room), escape(&bob.user_id));
    let member_event = async || {
        let event = s.alice.get(&format!("{path}?format=event")).await?;
        anyhow::Ok(event["event_id"].as_str().expect("an id").to_owned())
    };
    bob.join(&s.room).await?;
    let join = member_event().await?;
    bob.leave(&s.room).await?;
    let leave = member_event().await?;
    Ok((bob, join, leave))
}

/// `join <- {leave <- rejoin, lost <- crossing <- reply}`, where the leave is the oldest by the clock.
#[tokio::test]
async fn a_member_who_is_back_pages_to_what_crossed_his_leave_behind_a_gap() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (bob, join, leave) = came_and_went(&s).await?;
    let timestamp = s.json(&leave).await?["origin_server_ts"].as_u64().map(|left| left + 1);
    let later = |sender, body| Draft { timestamp, ..Draft::message(sender, body) };
    let lost = s.withheld(later(FAY, "lost"), &join).await?;
    let crossing = s.withheld(later(FAY, "crossing"), &lost).await?;
    let reply = s.withheld(later(NED, "reply"), &crossing).await?;
    s.far.set_hidden(&s.room, &lost, true)?;
    s.far.deliver(&s.room, &[&crossing, &reply]).await?;
    bob.join(&s.room).await?;

    s.near.set_offline(true);
    assert_eq!(history(&bob, &s.room, 10).await?, ["crossing"]);
    s.near.set_offline(false);
    assert_eq!(history(&bob, &s.room, 10).await?, ["crossing", "reply"]);
    bob.get(&format!("/rooms/{}/event/{}", escape(&s.room), escape(&reply))).await.map(drop)
}

/// The same, where he is back before they come, and never pages.
#[tokio::test]
async fn a_member_who_only_syncs_is_told_of_what_crossed_his_leave_behind_a_gap() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (bob, join, leave) = came_and_went(&s).await?;
    let timestamp = s.json(&leave).await?["origin_server_ts"].as_u64().map(|left| left + 1);
    let later = |sender, body| Draft { timestamp, ..Draft::message(sender, body) };
    let lost = s.withheld(later(FAY, "lost"), &join).await?;
    let crossing = s.withheld(later(FAY, "crossing"), &lost).await?;
    let reply = s.withheld(later(NED, "reply"), &crossing).await?;
    s.far.set_hidden(&s.room, &lost, true)?;
    bob.join(&s.room).await?;
    s.near.set_offline(true);
    s.far.deliver(&s.room, &[&crossing, &reply]).await?;

    let path = |event| format!("/rooms/{}/event/{}", escape(&s.room), escape(event));
    let has = async |event| bob.get(&path(event)).await.is_ok();
    crate::until(async || Ok(has(&crossing).await)).await?;
    assert!(!has(&reply).await);
    let since = bob.get("/sync").await?["next_batch"].as_str().expect("a token").to_owned();
    s.near.set_offline(false);
    crate::until(async || Ok(has(&reply).await)).await?;
    let answer = bob.get(&format!("/sync?since={}", escape(&since))).await?;
    assert_eq!(answer["rooms"]["join"][&*s.room]["timeline"]["limited"], true);
    Ok(())
}

/// `join <- leave <- lost <- lie <- secret`, where Fay's server claims the state from before the leave.
#[tokio::test]
async fn only_its_author_opens_a_message_to_a_member_who_had_left() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let (bob, _, leave) = came_and_went(&s).await?;
    let timestamp = s.json(&leave).await?["origin_server_ts"].as_u64().map(|left| left + 1);
    let later = |sender, body| Draft { timestamp, ..Draft::message(sender, body) };
    let lost = s.withheld(later(FAY, "lost"), &leave).await?;
    let lie = s.withheld(later(FAY, "lie"), &lost).await?;
    let secret = s.withheld(later(NED, "secret"), &lie).await?;
    let path = format!("/v1/state_ids/{}?event_id={}", escape(&s.room), escape(&leave));
    let stale = s.far.request(Method::GET, &path, None).await?.ok()?;
    s.far.answer(&format!("/v1/state_ids/{}", s.room), stale);
    s.far.set_hidden(&s.room, &lost, true)?;
    s.far.deliver(&s.room, &[&lie, &secret]).await?;
    bob.join(&s.room).await?;

    assert_eq!(history(&s.alice, &s.room, 10).await?, ["lie", "secret"]);
    assert_eq!(history(&bob, &s.room, 10).await?, ["lie"]);
    Ok(())
}

/// One who has been away may not know that it was redacted.
#[tokio::test]
async fn a_message_that_was_fetched_without_its_content_is_asked_of_its_author() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for (changes, read) in [
        (&[][..], &["hello"][..]),
        (&["join"], &["hello"]),
        (&["leave"], &[]),
        (&["leave", "join"], &[]),
    ] {
        let room = s.far.create_room(FAY, "11", "public")?;
        s.near.build(&room, Draft::join(NED)).await?;
        let mut page = vec![s.near.build(&room, Draft::message(NED, "hello")).await?];
        for membership in changes {
            page.push(s.near.build(&room, Draft::member(NED, NED, membership)).await?);
        }
        serve_first_pruned(&s, &room, &page, true).await?;
        s.alice.join_via(&room, s.far.name()).await?;
        assert_eq!(history(&s.alice, &room, 10).await?, read, "{changes:?}");
    }
    Ok(())
}

/// Has the far server give this page of history, and its first event without content.
async fn serve_first_pruned(
    s: &Stage,
    room: &str,
    page: &[String],
    singly_too: bool,
) -> Result<()> {
    let mut pdus = Vec::new();
    for id in page {
        pdus.push(json!(s.far.pdu(room, id).await?.json));
    }
    pdus[0]["content"] = json!({});
    let answer = |pdus| json!({ "origin": s.far.name(), "origin_server_ts": 0, "pdus": pdus });
    s.far.answer(&format!("/v1/backfill/{room}"), answer(&pdus[..]));
    if singly_too {
        s.far.answer(&format!("/v1/event/{}", page[0]), answer(&pdus[..1]));
    }
    Ok(())
}

/// Ned leaves after his event. The far server has been there throughout, and so has his own if
/// Nia was there and never left. A topic is replaced at once.
#[tokio::test]
async fn what_a_leaver_wrote_is_asked_of_a_server_that_has_stayed() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let nia = s.near.user("nia");
    for (is_topic, far_lacks_it, nia_before, nia_after, read) in [
        (false, false, &[][..], &[][..], &["hello"][..]),
        (true, false, &[], &[], &["hello"]),
        (false, true, &["join"], &[], &["hello"]),
        (false, true, &[], &["join"], &[]),
        (false, true, &["join"], &["leave", "join"], &[]),
    ] {
        let room = s.far.create_room(FAY, "11", "public")?;
        let set = |kind, content| s.far.build(&room, Draft::state(FAY, kind, "", content));
        set("m.room.power_levels", json!({ "users": { FAY: 100, NED: 50 } })).await?;
        set("m.room.history_visibility", json!({ "history_visibility": "invited" })).await?;
        s.far.build(&room, Draft::member(FAY, &s.alice.user_id, "invite")).await?;
        for membership in nia_before {
            s.near.build(&room, Draft::member(&nia, &nia, membership)).await?;
        }
        s.near.build(&room, Draft::join(NED)).await?;
        let written = match is_topic {
            true => Draft::state(NED, "m.room.topic", "", json!({ "body": "hello" })),
            false => Draft::message(NED, "hello"),
        };
        let mut page = vec![s.near.build(&room, written).await?];
        page.push(set("m.room.topic", json!({ "topic": "later" })).await?);
        page.push(s.near.build(&room, Draft::member(NED, NED, "leave")).await?);
        for membership in nia_after {
            page.push(s.near.build(&room, Draft::member(&nia, &nia, membership)).await?);
        }
        serve_first_pruned(&s, &room, &page, far_lacks_it).await?;
        s.near.answer(&format!("/v1/backfill/{room}"), json!({}));
        s.alice.join_via(&room, s.far.name()).await?;
        let case = (is_topic, far_lacks_it, nia_before, nia_after);
        assert_eq!(history(&s.alice, &room, 10).await?, read, "{case:?}");
    }
    Ok(())
}

/// `early <- {aside, just before <- join <- stay <- leave} <- merged <- rejoin`. A long stay fills
/// the rejoin's first page.
#[tokio::test]
async fn history_from_before_a_first_stay_is_not_fetched_into_the_gap_after_it() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for length in [1, 110] {
        let room = s.far.create_room(FAY, "12", "public")?;
        let mut said = chat(&s, &room, "early", 2).await?;
        let fork = s.far.tips(&room)?;
        said.extend(chat(&s, &room, "just before", 1).await?);
        s.alice.join_via(&room, s.far.name()).await?;
        said.extend(chat(&s, &room, "stay", length).await?);
        s.far.deliver(&room, &s.far.tips(&room)?).await?;
        leave(&s, &s.alice, &room).await?;
        s.far.build(&room, Draft::message(FAY, "aside").after(fork)).await?;
        s.far.build(&room, Draft::message(FAY, "merged")).await?;
        s.alice.join_via(&room, s.far.name()).await?;
        said.push("merged".into());
        said.insert(2, "aside".into());
        let mut all = history(&s.alice, &room, 30).await?;
        // These two are equally deep.
        all[2..4].sort();
        assert_eq!(all, said);
    }
    Ok(())
}

/// `question <- {three messages <- join, answer <- thanks}`, where the short side comes last. Once
/// history is whole, it is known to be no part of that.
#[tokio::test]
async fn the_other_side_of_a_split_is_listed_where_no_client_has_passed() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for (has_paged, order) in [
        (false, ["question", "answer", "chat0", "thanks", "chat1", "chat2"]),
        (true, ["question", "chat0", "chat1", "chat2", "answer", "thanks"]),
    ] {
        let room = s.far.create_room(FAY, "12", "public")?;
        let mut side = vec![s.far.build(&room, Draft::message(FAY, "question")).await?];
        chat(&s, &room, "chat", 3).await?;
        s.alice.join_via(&room, s.far.name()).await?;
        if has_paged {
            history(&s.alice, &room, 10).await?;
        }
        for body in ["answer", "thanks"] {
            let draft = Draft { timestamp: Some(1_000), ..Draft::message(FAY, body) };
            side.push(s.far.build(&room, draft.after(side.last())).await?);
        }
        s.far.deliver(&room, &side[1..]).await?;
        assert_eq!(history(&s.alice, &room, 2).await?, order);
    }
    Ok(())
}

#[tokio::test]
async fn history_is_fetched_although_most_of_the_rooms_servers_are_gone() -> Result<()> {
    let names = Vec::from_iter((10..22).map(|number| format!("s{number}.test")));
    let remotes = Remotes::start(&names).await?;
    let server =
        Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve).start(&remotes).await?;
    let [founder, .., host] = remotes.servers() else { unreachable!() };
    let room = founder.create_room(&founder.user("old"), "11", "public")?;
    for remote in &remotes.servers()[1..] {
        remote.build(&room, Draft::join(&remote.user("old"))).await?;
    }
    host.build(&room, Draft::message(&host.user("old"), "hello")).await?;
    let alice = server.homeserver.register("alice").await?;
    alice.join_via(&room, host.name()).await?;
    remotes.servers().iter().for_each(|remote| remote.set_offline(remote.name() != host.name()));
    assert_eq!(history(&alice, &room, 10).await?, ["hello"]);
    Ok(())
}

/// Being overtaken in the first room must not cost the founder its turn in the second.
#[tokio::test]
async fn only_a_whole_page_overtakes_that_of_a_slow_founder() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for is_pruned in [false, true] {
        let (room, guest) = (s.far.create_room(FAY, "11", "public")?, s.far.user("guest"));
        s.near.build(&room, Draft::join(NED)).await?;
        s.far.build(&room, Draft::join(&guest)).await?;
        let said = s.far.build(&room, Draft::message(&guest, "hello")).await?;
        let left = s.far.build(&room, Draft::member(&guest, &guest, "leave")).await?;
        let mut pdus = Vec::new();
        for id in [&said, &left] {
            pdus.push(json!(s.far.pdu(&room, id).await?.json));
        }
        if is_pruned {
            pdus[0]["content"] = json!({});
            let answer = json!({ "origin": s.near.name(), "origin_server_ts": 0, "pdus": pdus });
            s.near.answer(&format!("/v1/backfill/{room}"), answer);
        }
        s.alice.join_via(&room, s.far.name()).await?;

        let (slow, quick) = (s.far.hold_answer("/backfill/"), s.near.hold_answer("/backfill/"));
        let founder = async {
            let _held = slow.await;
            drop(quick.await);
            // Time in which to take the wrong page.
            tokio::time::sleep(Duration::from_secs(1)).await;
        };
        let mut read = std::pin::pin!(history(&s.alice, &room, 10));
        let read = tokio::select! {
            read = &mut read => read,
            () = founder => read.await,
        };
        assert_eq!(read?, ["hello"], "pruned: {is_pruned}");
    }
    Ok(())
}

/// `base <- a <- b <- c <- d <- e`, where `b` and `d` can be had only later.
#[tokio::test]
async fn an_event_that_comes_after_its_parent_and_child_is_listed_between_them() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let mut ids = vec![s.base.clone()];
    for body in ["a", "b", "c", "d", "e"] {
        ids.push(s.withheld(Draft::message(FAY, body), &ids[ids.len() - 1]).await?);
    }
    let [_, a, b, c, d, e] = &ids[..] else { unreachable!() };
    [b, d].into_iter().try_for_each(|id| s.far.set_hidden(&s.room, id, true))?;
    s.far.deliver(&s.room, &[a, c, e]).await?;
    s.far.deliver(&s.room, &[b]).await?;
    s.far.deliver(&s.room, &[d]).await?;
    assert_eq!(history(&s.alice, &s.room, 10).await?, ["a", "b", "c", "d", "e"]);
    Ok(())
}

/// A node makes eight fetches at once from one server, and a pruned page waits for up to 20 s.
#[tokio::test]
async fn pages_that_wait_for_a_hung_founder_hold_up_no_other_fetch() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    s.near.build(&room, Draft::join(NED)).await?;
    let said = s.far.build(&room, Draft::message(FAY, "hello")).await?;
    let mut pruned = json!(s.far.pdu(&room, &said).await?.json);
    pruned["content"] = json!({});
    let answer = json!({ "origin": s.near.name(), "origin_server_ts": 0, "pdus": [pruned] });
    s.near.answer(&format!("/v1/backfill/{room}"), answer);
    s.alice.join_via(&room, s.far.name()).await?;
    let parent = s.withheld(Draft::message(NED, "parent"), &s.base).await?;

    let _hung = [(); 8].map(|()| s.far.hold_answer("/backfill/"));
    let given = [(); 8].map(|()| s.near.hold_answer("/backfill/"));
    let paging = futures::future::join_all([(); 8].map(|()| history(&s.alice, &room, 10)));
    let fetching = async {
        for answer in given {
            drop(answer.await?);
        }
        let child = s.near.send(&s.room, Draft::message(NED, "child").after([&parent]));
        tokio::time::timeout(Duration::from_secs(15), child).await?
    };
    tokio::select! {
        _ = paging => anyhow::bail!("the pages did not wait"),
        sent = fetching => sent.map(drop),
    }
}
