//! Tips may pile up, but sync must not care, and none may be lost or left behind.

use anyhow::{Context, Result};
use halyard_sim::{Dialect, Draft};
use serde_json::json;

use crate::{
    story::{ADMIN, BOB, Story, ids, in_each_version, topic},
    watchers::{Watchers, each},
};

async fn parents_of(s: &Story, event: &str) -> Result<Vec<String>> {
    let pdu = s.far.pdu(&s.room, event).await?;
    let mut parents: Vec<_> = pdu.prev_events.iter().map(ToString::to_string).collect();
    parents.sort();
    Ok(parents)
}

/// `base <- {S1 … S500}`, each with its own state.
/// <https://github.com/matrix-org/synapse/issues/1760>
#[tokio::test]
async fn five_hundred_tips_all_count_and_local_events_merge_them_twenty_at_a_time() -> Result<()> {
    let s = Story::once().await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;
    for number in 0..500 {
        s.remote(Draft::state(ADMIN, "x.tip", &number.to_string(), json!({})), &[&s.base]).await?;
    }
    alice.sync().await?;
    let tips = alice.0[0].view.rooms[&s.room].state.keys().filter(|(kind, _)| kind == "x.tip");
    assert_eq!(tips.count(), 500);

    let mut cited = Vec::new();
    for _ in 0..28 {
        let hello = s.olive.say(&s.room, "hello").await?;
        each(alice.sync().await?, |seen| {
            ids(seen.timeline(&s.room)) == [&hello] && (seen.lazy || seen.state(&s.room).is_empty())
        });
        cited.push(parents_of(&s, &hello).await?.len());
    }
    assert_eq!((&cited[..26], &cited[26..]), (&[20; 26][..], &[6, 1][..]));
    alice.check_state(&s.room).await
}

/// How many queries the worker has made, and how many bodies it has fetched.
async fn count_reads(s: &Story) -> Result<[u64; 2]> {
    let address = halyard::local::configs(&s.server.data_dir())?[0].node.admin_listen;
    let url = format!("http://{}/metrics", address.context("no admin_listen")?);
    let page = reqwest::Client::builder().no_proxy().build()?.get(url).send().await?.text().await?;
    let total = |name: &str| {
        let lines = page.lines().filter_map(|line| line.strip_prefix("halyard_sync_"));
        lines.filter_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok()).sum::<u64>()
    };
    Ok([total("store_reads_total"), total("bodies_fetched_total") + total("bodies_carried_total")])
}

/// The same 500 state events as a chain and as siblings. Then a cold worker serves an initial sync,
/// and another serves an old token, a message and a change of state, none of which merges anything.
///
/// One worker would share reads between the first two or not, depending on how many records the log
/// happens to hold, since it rounds ranges of positions up to powers of two.
#[tokio::test]
async fn sync_reads_as_much_with_five_hundred_tips_as_with_one() -> Result<()> {
    let mut shapes = Vec::new();
    for as_siblings in [false, true] {
        let mut s = Story::once().await?;
        let mut returning = s.alice.syncer(Dialect::StateAfter, true);
        returning.sync().await?;
        let mut last = s.base.clone();
        for number in 0..500 {
            let draft = Draft::state(ADMIN, "x.tip", &number.to_string(), json!({}));
            last = s.remote(draft, &[if as_siblings { &s.base } else { &last }]).await?;
        }
        s.server.restart().await?;
        s.alice.syncer(Dialect::Classic, false).sync().await?;
        let mut counts = vec![count_reads(&s).await?];
        s.server.restart().await?;
        returning.sync().await?;
        counts.push(count_reads(&s).await?);
        for draft in [Draft::message(ADMIN, "hello"), topic(ADMIN, "tips")] {
            last = s.remote(draft, &[&last]).await?;
            returning.sync().await?;
            counts.push(count_reads(&s).await?);
        }
        shapes.push(counts);
        returning.check_state(&s.room).await?;
        let hello = s.olive.say(&s.room, "hello").await?;
        assert_eq!(parents_of(&s, &hello).await?.len(), if as_siblings { 20 } else { 1 });
    }
    let totals = &shapes[0][3];
    assert!(totals.iter().all(|count| *count > 0));
    assert_eq!(shapes[0], shapes[1]);
    Ok(())
}

/// `Bob joins <- {Bob is banned, A <- F <- B}`, where Bob sent F.
/// <https://github.com/matrix-org/synapse/issues/5269>
#[tokio::test]
async fn a_soft_failed_event_is_hidden_and_leaves_no_tip_behind() -> Result<()> {
    in_each_version(async |s: Story| {
        let join = s.remote(Draft::join(BOB), &[&s.base]).await?;
        let ban = s.remote(Draft::member(ADMIN, BOB, "ban"), &[&join]).await?;
        let mut alice = Watchers::start(&s.alice, 10).await?;

        let a = s.remote(Draft::message(ADMIN, "A"), &[&join]).await?;
        let f = s.remote(Draft::message(BOB, "F"), &[&a]).await?;
        let b = s.remote(Draft::message(ADMIN, "B"), &[&f]).await?;

        each(alice.sync().await?, |seen| ids(seen.timeline(&s.room)) == [&a, &b]);
        let mut tips = [ban, b];
        tips.sort();
        assert_eq!(parents_of(&s, &s.olive.say(&s.room, "hello").await?).await?, tips);
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_rejected_event_changes_nothing() -> Result<()> {
    in_each_version(async |s: Story| {
        let mut alice = Watchers::start(&s.alice, 10).await?;

        let by_a_stranger = s.withheld(Draft::join_rule(BOB, "invite"), &[&s.base]).await?;
        let hello = s.remote(Draft::message(ADMIN, "hello"), &[&by_a_stranger]).await?;

        each(alice.sync().await?, |seen| {
            ids(seen.timeline(&s.room)) == [&hello] && !seen.mentions("m.room.join_rules")
        });
        alice.check_state(&s.room).await
    })
    .await
}
