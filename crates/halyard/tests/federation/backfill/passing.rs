//! Sync is `limited` if a late event lands where a client may have read past, and not otherwise.

use std::time::Duration;

use anyhow::Result;
use halyard_sim::{Dialect, Draft, Method, Syncer, Topology, escape, kill};
use nix::{sys::signal::Signal, unistd::Pid};
use serde_json::json;

use super::{chat, history, leave, reading::bodies, redaction};
use crate::{FAY, NED, Stage};

async fn is_limited(syncer: &mut Syncer, room: &str) -> Result<bool> {
    Ok(syncer.sync().await?["rooms"]["join"][room]["timeline"]["limited"] == true)
}

/// `base <- early <- lost <- hello`. Returns `lost`, which no server gives.
async fn leave_a_hole(s: &Stage) -> Result<String> {
    let early = s.far.send(&s.room, Draft::message(FAY, "early").after([&s.base])).await?;
    let lost = s.withheld(Draft::message(FAY, "lost"), &early).await?;
    s.far.set_hidden(&s.room, &lost, true)?;
    s.far.send(&s.room, Draft::message(FAY, "hello").after([&lost])).await?;
    Ok(lost)
}

/// Pages of history cut a fork, and part a redaction from its target, both before our join and in an absence.
#[tokio::test]
async fn ordinary_backfill_makes_no_sync_limited() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    s.near.build(&room, Draft::join(NED)).await?;
    for stay in 1..=2 {
        let typo = s.near.build(&room, Draft::message(NED, "typo")).await?;
        let mut tips = [typo.clone(), typo.clone()];
        for number in 0..250 {
            let draft = Draft::message(FAY, "side").after([&tips[number % 2]]);
            tips[number % 2] = s.far.build(&room, draft).await?;
        }
        s.near.build(&room, redaction(NED, &typo)).await?;
        chat(&s, &room, "later", 10).await?;
        s.alice.join_via(&room, s.far.name()).await?;
        let mut syncer = s.alice.syncer(Dialect::StateAfter, false);
        syncer.sync().await?;

        assert_eq!(history(&s.alice, &room, 30).await?.len(), 260 * stay);
        assert!(!is_limited(&mut syncer, &room).await?, "stay {stay}");
        leave(&s, &s.alice, &room).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_hole_that_nobody_has_passed_is_filled_quietly() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let lost = leave_a_hole(&s).await?;
    let mut syncer = s.alice.syncer(Dialect::StateAfter, false);
    syncer.sync().await?;
    s.far.set_hidden(&s.room, &lost, false)?;
    assert_eq!(history(&s.alice, &s.room, 10).await?, ["early", "lost", "hello"]);
    assert!(!is_limited(&mut syncer, &s.room).await?);
    Ok(())
}

#[tokio::test]
async fn a_hole_that_was_passed_wakes_every_dialect_once_when_it_is_filled() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let lost = leave_a_hole(&s).await?;
    assert_eq!(history(&s.alice, &s.room, 10).await?, ["early", "hello"]);
    let dialects = Dialect::ALL.into_iter().chain(Dialect::SLIDING);
    let mut syncers = Vec::from_iter(dialects.map(|dialect| s.alice.syncer(dialect, false)));
    for syncer in &mut syncers {
        syncer.sync().await?;
    }

    let polls = syncers.iter_mut().map(|syncer| syncer.poll(Duration::from_secs(60)));
    let filling = async {
        s.far.set_hidden(&s.room, &lost, false)?;
        history(&s.alice, &s.room, 10).await
    };
    let (answers, _) = tokio::try_join!(futures::future::try_join_all(polls), filling)?;
    for answer in answers {
        assert_eq!(answer["rooms"]["join"][&s.room]["timeline"]["limited"], true);
    }
    s.alice.say(&s.room, "next").await?;
    for syncer in &mut syncers {
        assert!(!is_limited(syncer, &s.room).await?);
    }
    Ok(())
}

/// Two of three stores stand still. The room's newer hole has been passed before, and its older one has not.
#[tokio::test]
async fn a_room_that_takes_no_writes_is_read_as_far_as_its_first_new_hole() -> Result<()> {
    let s = Stage::start(Topology::Cluster { log: 1, store: 3, relay: 0, sync: 1 }).await?;
    let lost = leave_a_hole(&s).await?;
    let newer = s.far.build(&s.room, Draft::message(FAY, "lost too")).await?;
    s.far.set_hidden(&s.room, &newer, true)?;
    s.far.send(&s.room, Draft::message(FAY, "last")).await?;
    let messages = format!("/rooms/{}/messages?dir=b", escape(&s.room));
    let page = async |query: &str| {
        s.alice.request_once(Method::GET, &format!("{messages}&{query}"), None).await
    };
    let bodies = |page: &serde_json::Value| {
        let events = page["chunk"].as_array().into_iter().flatten();
        json!(Vec::from_iter(events.map(|event| &event["content"]["body"])))
    };
    assert_eq!(
        bodies(&s.alice.get(&format!("{messages}&limit=2")).await?),
        json!(["last", "hello"])
    );
    let mut syncer = s.alice.syncer(Dialect::StateAfter, false);
    syncer.sync().await?;
    // So that every replica has had all that came before.
    s.server.settle().await?;

    let mut stores = s.server.nodes()?;
    stores.retain(|node| node.roles == ["store"]);
    let signal = |signal| {
        stores[..2].iter().try_for_each(|node| kill(Pid::from_raw(node.pid.cast_signed()), signal))
    };
    signal(Signal::SIGSTOP)?;
    let paged = async {
        let held = s.alice.get(&format!("{messages}&limit=10")).await?;
        let from = format!("from={}", escape(held["end"].as_str().unwrap_or_default()));
        anyhow::Ok((page(&from).await?.status, held))
    };
    let paged = paged.await;
    signal(Signal::SIGCONT)?;
    let (status, held) = paged?;
    assert_eq!(bodies(&held), json!(["last", "hello"]));
    assert_eq!(status, 503);

    assert_eq!(history(&s.alice, &s.room, 10).await?, ["early", "hello", "last"]);
    s.far.set_hidden(&s.room, &lost, false)?;
    assert_eq!(history(&s.alice, &s.room, 10).await?, ["early", "lost", "hello", "last"]);
    assert!(is_limited(&mut syncer, &s.room).await?);
    Ok(())
}

#[tokio::test]
async fn a_receipt_for_an_event_in_a_gap_reads_all_that_is_listed_before_it() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let lost = leave_a_hole(&s).await?;
    s.far.set_hidden(&s.room, &lost, false)?;
    assert_eq!(history(&s.alice, &s.room, 10).await?, ["early", "lost", "hello"]);
    let unread = async || {
        let mut synced = s.alice.get("/sync").await?;
        anyhow::Ok(synced["rooms"]["join"][&s.room]["unread_notifications"].take())
    };
    assert_eq!(unread().await?["notification_count"], 2);

    let path = format!("/rooms/{}/receipt/m.read/{}", escape(&s.room), escape(&lost));
    s.alice.post(&path, json!({})).await?;
    assert_eq!(unread().await?["notification_count"], 1);
    Ok(())
}

/// Element's export stops only at an empty page, and starts again if it is given no token.
#[tokio::test]
async fn only_an_empty_page_has_no_end() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for dir in ["b", "f"] {
        let path = format!("/rooms/{}/messages?dir={dir}&limit=100", escape(&s.room));
        let all = s.alice.get(&path).await?;
        let end = escape(all["end"].as_str().expect("a page with events has an end"));
        let last = s.alice.get(&format!("{path}&from={end}")).await?;
        assert_eq!((&last["chunk"], last.get("end")), (&json!([]), None));
    }
    Ok(())
}

/// `oops <- redaction <- next`. A device may hold the text whether or not it has passed the hole.
#[tokio::test]
async fn a_redaction_that_fills_a_hole_makes_the_next_sync_limited() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for is_passed in [true, false] {
        let parents = if is_passed { vec![s.base.clone()] } else { Vec::new() };
        let oops = s.far.send(&s.room, Draft::message(FAY, "oops").after(parents)).await?;
        let late = s.withheld(redaction(FAY, &oops), &oops).await?;
        s.far.set_hidden(&s.room, &late, true)?;
        s.far.send(&s.room, Draft::message(FAY, "next").after([&late])).await?;
        if is_passed {
            assert_eq!(history(&s.alice, &s.room, 10).await?, ["oops", "next"]);
        }
        let mut syncer = s.alice.syncer(Dialect::StateAfter, false);
        syncer.sync().await?;
        s.far.deliver(&s.room, &[&late]).await?;
        assert_eq!(s.shown(&oops).await?["content"], json!({}));
        assert!(is_limited(&mut syncer, &s.room).await?, "passed: {is_passed}");
    }
    Ok(())
}

/// `emptied <- missed <- next`, where `next` comes while a page to the end waits for the content of `emptied`.
#[tokio::test]
async fn a_page_that_asks_an_author_passes_no_hole_that_opens_meanwhile() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let emptied = s.withheld(Draft::message(NED, "emptied"), &s.base).await?;
    let missed = s.withheld(Draft::message(FAY, "missed"), &emptied).await?;
    [&emptied, &missed].into_iter().try_for_each(|id| s.far.set_hidden(&s.room, id, true))?;
    let mut copy = s.json(&emptied).await?;
    copy["content"] = json!({});
    s.far.transaction(vec![copy], Vec::new()).await?;
    s.far.set_hidden(&s.room, &emptied, false)?;

    let path = format!("/rooms/{}/messages?dir=f&limit=50", escape(&s.room));
    let asked = s.near.hold_answer("/event/");
    let meanwhile = async {
        let _answer = asked.await?;
        s.far.send(&s.room, Draft::message(FAY, "next").after([&missed])).await
    };
    let (page, _) = tokio::try_join!(s.alice.get(&path), meanwhile)?;
    s.far.set_hidden(&s.room, &missed, false)?;
    let from = escape(page["end"].as_str().unwrap_or_default());
    let rest = s.alice.get(&format!("{path}&from={from}")).await?;
    // On a busy machine the page gives up on the author, and has that message empty.
    let mut read = [bodies(&page["chunk"]), bodies(&rest["chunk"])].concat();
    read.retain(|body| body != "emptied");
    assert_eq!(read, ["missed", "next"]);
    Ok(())
}
