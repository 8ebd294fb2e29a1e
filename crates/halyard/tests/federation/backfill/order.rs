//! Parents are listed before their children, in whatever order they come.

use anyhow::Result;
use halyard_sim::{Dialect, Draft, Topology, escape};
use serde_json::json;

use super::{
    catch_up, chat, history,
    keyless::{Outage, history_of},
    leave, page_back,
    reading::bodies,
};
use crate::{FAY, NED, Stage};

/// `a <- b <- c`, where `c` also cites `a`. They come in the order `c`, `a`, `b`.
#[tokio::test]
async fn fetched_history_follows_a_parent_that_was_sent_before_it() -> Result<()> {
    for limit in [1, 100] {
        let s = Stage::start(Topology::Serve).await?;
        let a = s.withheld(Draft::message(FAY, "a"), &s.base).await?;
        let b = s.withheld(Draft::message(FAY, "b"), &a).await?;
        [&a, &b].into_iter().try_for_each(|id| s.far.set_hidden(&s.room, id, true))?;
        s.far.send(&s.room, Draft::message(FAY, "c").after([&a, &b])).await?;
        s.far.deliver(&s.room, &[&a]).await?;
        s.far.set_hidden(&s.room, &b, false)?;
        assert_eq!(history(&s.alice, &s.room, limit).await?, ["a", "b", "c"]);
    }
    Ok(())
}

/// `a <- b <- c <- merge`, where the merge also cites `b`. Only those two can be had at first.
#[tokio::test]
async fn a_branch_with_two_holes_is_listed_in_order_and_counts_as_news() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let unread = async || -> Result<_> {
        let answer = s.alice.get("/sync").await?;
        Ok(answer["rooms"]["join"][&s.room]["unread_notifications"]["notification_count"].clone())
    };
    let a = s.withheld(Draft::message(FAY, "a"), &s.base).await?;
    let b = s.withheld(Draft::message(FAY, "b"), &a).await?;
    let c = s.withheld(Draft::message(FAY, "c"), &b).await?;
    [&a, &c].into_iter().try_for_each(|id| s.far.set_hidden(&s.room, id, true))?;
    s.far.send(&s.room, Draft::message(FAY, "merge").after([&c, &b])).await?;
    assert_eq!(unread().await?, 2);
    [&a, &c].into_iter().try_for_each(|id| s.far.set_hidden(&s.room, id, false))?;
    assert_eq!(history(&s.alice, &s.room, 100).await?, ["a", "b", "c", "merge"]);
    Ok(())
}

/// The same, but `b` is Ned's, who has been banned since. It keeps its place only because the merge
/// builds on it, and as a hole it would be fetched and shown.
#[tokio::test]
async fn a_soft_failed_event_between_two_holes_stays_hidden() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let a = s.withheld(Draft::message(FAY, "a"), &s.base).await?;
    let b = s.withheld(Draft::message(NED, "b"), &a).await?;
    let c = s.withheld(Draft::message(FAY, "c"), &b).await?;
    s.alice.post(&format!("/rooms/{}/ban", escape(&s.room)), json!({ "user_id": NED })).await?;
    [&a, &c].into_iter().try_for_each(|id| s.far.set_hidden(&s.room, id, true))?;
    s.far.send(&s.room, Draft::message(FAY, "merge").after([&c, &b])).await?;
    [&a, &c].into_iter().try_for_each(|id| s.far.set_hidden(&s.room, id, false))?;
    assert_eq!(history(&s.alice, &s.room, 100).await?, ["a", "c", "merge"]);
    Ok(())
}

/// `a <- b <- c <- d`, where `c` also cites `a`. Once `d` is shown, `a` and `c` come together.
#[tokio::test]
async fn what_comes_with_a_hole_and_leads_to_it_is_late_although_another_hole_lies_between()
-> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let a = s.withheld(Draft::message(FAY, "a"), &s.base).await?;
    let b = s.withheld(Draft::message(FAY, "b"), &a).await?;
    let c = s.far.build(&s.room, Draft::message(FAY, "c").after([&a, &b])).await?;
    [&a, &b, &c].into_iter().try_for_each(|id| s.far.set_hidden(&s.room, id, true))?;
    s.far.send(&s.room, Draft::message(FAY, "d").after([&c])).await?;
    let e = s.withheld(Draft::message(FAY, "e"), &c).await?;
    s.far.deliver(&s.room, &[&a, &c, &e]).await?;
    s.far.set_hidden(&s.room, &b, false)?;
    assert_eq!(history(&s.alice, &s.room, 100).await?, ["a", "b", "c", "d", "e"]);
    Ok(())
}

/// `early <- {aside, 250 messages <- join <- stay <- leave} <- merged <- rejoin`
#[tokio::test]
async fn a_first_stay_follows_the_history_that_a_long_split_leads_round_it_to() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "12", "public")?;
    let mut said = chat(&s, &room, "early", 1).await?;
    let fork = s.far.tips(&room)?;
    said.push("aside".into());
    said.extend(chat(&s, &room, "long", 250).await?);
    s.alice.join_via(&room, s.far.name()).await?;
    s.far.send(&room, Draft::message(FAY, "stay")).await?;
    leave(&s, &s.alice, &room).await?;
    s.far.build(&room, Draft::message(FAY, "aside").after(fork)).await?;
    s.far.build(&room, Draft::message(FAY, "merged")).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    said.extend(["stay".into(), "merged".into()]);
    assert_eq!(history(&s.alice, &room, 30).await?, said, "while fetching");
    assert_eq!(history(&s.alice, &room, 30).await?, said, "once fetched");
    Ok(())
}

const DAN: &str = "@dan:stranger.test";

/// Dan says more in a row than a page holds, and his key is missing when Alice first pages back.
#[tokio::test]
async fn a_long_run_that_waited_for_its_key_is_listed_in_its_place() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    s.stranger.build(&room, Draft::join(DAN)).await?;
    let mut said = chat(&s, &room, "first", 1).await?;
    for number in 0..150 {
        said.push(number.to_string());
        s.stranger.build(&room, Draft::message(DAN, &number.to_string())).await?;
    }
    said.extend(chat(&s, &room, "last", 1).await?);
    s.stranger.withhold_keys(true);
    s.alice.join_via(&room, s.far.name()).await?;
    assert_eq!(history(&s.alice, &room, 100).await?, ["first0", "last0"]);

    s.stranger.withhold_keys(false);
    assert_eq!(history_of(&s.alice, &room, said.len()).await?, said);
    Ok(())
}

/// The key of `away.test` is missing when Alice first pages back, and that of `gone.test` for good.
#[tokio::test]
async fn turns_with_a_server_that_is_gone_are_listed_in_their_place() -> Result<()> {
    let Outage { alice, remotes, room, _server } = Outage::start().await?;
    let [far, away, gone] = remotes.servers() else { unreachable!() };
    far.build(&room, Draft::message(FAY, "first")).await?;
    for remote in [away, gone] {
        remote.build(&room, Draft::join(&remote.user("u"))).await?;
    }
    for body in ["0", "1", "2"] {
        away.build(&room, Draft::message(&away.user("u"), body)).await?;
        gone.build(&room, Draft::message(&gone.user("u"), "reply")).await?;
    }
    far.build(&room, Draft::message(FAY, "last")).await?;
    alice.join_via(&room, far.name()).await?;
    assert_eq!(history(&alice, &room, 100).await?, ["first", "last"]);

    away.withhold_keys(false);
    assert_eq!(history_of(&alice, &room, 5).await?, ["first", "0", "1", "2", "last"]);
    Ok(())
}

/// `early <- {aside, question <- answer} <- merged`, where the answer's server is gone.
#[tokio::test]
async fn what_precedes_a_dead_servers_event_on_one_side_of_a_fork_follows_the_fork() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    s.stranger.build(&room, Draft::join(DAN)).await?;
    let early = s.far.build(&room, Draft::message(FAY, "early")).await?;
    s.far.build(&room, Draft::message(FAY, "question")).await?;
    s.stranger.build(&room, Draft::message(DAN, "answer")).await?;
    s.far.build(&room, Draft::message(FAY, "aside").after([early])).await?;
    s.far.build(&room, Draft::message(FAY, "merged")).await?;
    s.stranger.withhold_keys(true);
    s.alice.join_via(&room, s.far.name()).await?;
    let mut all = history(&s.alice, &room, 100).await?;
    all[1..3].sort();
    assert_eq!(all, ["early", "aside", "question", "merged"]);
    Ok(())
}

/// `old <- {messages <- join, late} <- merge`, where nobody has paged back when the merge comes. In the
/// second room, all of that has the greatest depth.
#[tokio::test]
async fn an_old_message_is_no_news_when_a_lagging_server_builds_on_it() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    for depth in [None, Some((1 << 53) - 1)] {
        let room = s.far.create_room(FAY, "11", "public")?;
        let say = |body: &str| Draft { depth, ..Draft::message(FAY, body) };
        let (mut said, mut ids) = (Vec::from_iter((0..150).map(|it| it.to_string())), Vec::new());
        for body in &said {
            ids.push(s.far.build(&room, say(body)).await?);
        }
        catch_up(&s.far, &room).await?;
        s.alice.join_via(&room, s.far.name()).await?;
        let mut syncer = s.alice.syncer(Dialect::StateAfter, false);
        syncer.sync().await?;
        s.far.build(&room, say("late").after([&ids[20]])).await?;
        s.far.send(&room, say("merge")).await?;

        let synced = &syncer.sync().await?["rooms"]["join"][&room];
        assert_eq!(bodies(&synced["timeline"]["events"]), ["late", "merge"], "{depth:?}");
        assert_eq!(synced["unread_notifications"]["notification_count"], 2, "{depth:?}");
        said.extend(["late".into(), "merge".into()]);
        assert_eq!(history(&s.alice, &room, 100).await?, said, "{depth:?}");
    }
    Ok(())
}

/// `base <- {one <- two <- three, kick <- messages <- join} <- merge`, where `two` is by the kicked Ned.
/// It is older than our join, so it is listed, but not as news.
#[tokio::test]
async fn a_sync_passes_over_no_late_event_in_the_middle_of_a_commit() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    let base = s.near.build(&room, Draft::join(NED)).await?;
    s.far.build(&room, Draft::member(FAY, NED, "leave")).await?;
    chat(&s, &room, "talk", 5).await?;
    let timestamp = Some(catch_up(&s.far, &room).await?);
    s.alice.join_via(&room, s.far.name()).await?;
    let mut syncer = s.alice.syncer(Dialect::StateAfter, false);
    syncer.sync().await?;
    assert_eq!(history(&s.alice, &room, 100).await?.len(), 5);
    let mut last = base;
    for (server, sender, body) in
        [(&s.far, FAY, "one"), (&s.near, NED, "two"), (&s.far, FAY, "three")]
    {
        let draft = Draft { timestamp, ..Draft::message(sender, body) };
        last = server.build(&room, draft.after([last])).await?;
    }
    s.far.send(&room, Draft::message(FAY, "merge")).await?;

    let timeline = &syncer.sync().await?["rooms"]["join"][&room]["timeline"];
    let from = timeline["prev_batch"].as_str().map(Into::into);
    let held = [page_back(&s.alice, &room, "limit=100", from).await?, bodies(&timeline["events"])];
    assert_eq!(timeline["limited"], true);
    assert_eq!(held.concat()[5..], ["one", "two", "three", "merge"]);
    Ok(())
}

/// `welcome <- {question, aside} <- answer <- last`, where Dan's question and answer wait for his key, and
/// the question comes second. Nobody has `aside`.
#[tokio::test]
async fn messages_that_waited_for_one_key_are_listed_parents_first() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let room = s.far.create_room(FAY, "11", "public")?;
    s.stranger.withhold_keys(true);
    s.stranger.build(&room, Draft::join(DAN)).await?;
    chat(&s, &room, "hello", 1).await?;
    s.alice.join_via(&room, s.far.name()).await?;
    history(&s.alice, &room, 100).await?;
    let welcome = s.far.send(&room, Draft::message(FAY, "welcome")).await?;
    let question = s.stranger.build(&room, Draft::message(DAN, "question")).await?;
    let aside = s.far.build(&room, Draft::message(FAY, "aside").after([welcome])).await?;
    [&question, &aside].into_iter().try_for_each(|id| s.far.set_hidden(&room, id, true))?;
    s.stranger.build(&room, Draft::message(DAN, "answer")).await?;
    s.far.send(&room, Draft::message(FAY, "last")).await?;
    s.far.set_hidden(&room, &question, false)?;
    assert_eq!(history(&s.alice, &room, 100).await?, ["hello0", "welcome", "last"]);

    s.stranger.withhold_keys(false);
    let listed = history_of(&s.alice, &room, 5).await?;
    assert_eq!(listed, ["hello0", "welcome", "question", "answer", "last"]);
    Ok(())
}
