//! State must come from current state, not from the timeline.

use anyhow::Result;
use halyard_sim::{Dialect, Draft};
use serde_json::json;

use crate::{
    story::{ADMIN, BOB, MODERATOR, Story, ids, in_each_version, list, topic},
    watchers::{Watchers, each},
};

/// `base <- {Bob joins, hello}`, never merged.
/// <https://github.com/element-hq/synapse/issues/16940>
#[tokio::test]
async fn an_initial_sync_has_a_join_that_nothing_cites() -> Result<()> {
    in_each_version(async |s: Story| {
        let join = s.remote(Draft::join(BOB), &[&s.base]).await?;
        let hello = s.remote(Draft::message(ADMIN, "hello"), &[&s.base]).await?;

        let mut alice = Watchers::new(&s.alice, 1);
        each(alice.sync().await?, |seen| {
            ids(seen.timeline(&s.room)) == [&hello] && (seen.lazy || seen.applies(&s.room, &join))
        });
        alice.check_state(&s.room).await
    })
    .await
}

/// `base <- {Bob joins, hello <- again} <- merge`. Bob never speaks, and his join comes to light
/// only through the merge.
/// <https://github.com/element-hq/synapse/issues/16941>
/// <https://github.com/element-hq/synapse/issues/17050>
#[tokio::test]
async fn a_merge_delivers_the_side_branch_even_to_lazy_clients() -> Result<()> {
    in_each_version(async |s: Story| {
        let join = s.withheld(Draft::join(BOB), &[&s.base]).await?;
        let hello = s.remote(Draft::message(ADMIN, "hello"), &[&s.base]).await?;
        let mut alice = Watchers::start(&s.alice, 10).await?;
        let members_then = s.path(&format!("members?at={}", alice.0[0].since.as_ref().unwrap()));

        let again = s.remote(Draft::message(ADMIN, "again"), &[&hello]).await?;
        let merge = s.remote(Draft::message(ADMIN, "merge"), &[&again, &join]).await?;

        each(alice.sync().await?, |seen| {
            ids(seen.timeline(&s.room)) == [&again, &join, &merge] && !seen.is_limited(&s.room)
        });
        let members_then = s.alice.get(&members_then).await?;
        assert!(!ids(list(&members_then["chunk"])).contains(&&*join));
        alice.check_member(&s.room, BOB, Some("join"))?;
        alice.check_state(&s.room).await
    })
    .await
}

/// `first topic <- {the moderator sets another, the admin kicks the moderator}`.
/// <https://github.com/matrix-org/matrix-spec/issues/1209>
#[tokio::test]
async fn a_topic_that_resolution_undoes_reverts() -> Result<()> {
    in_each_version(async |s: Story| {
        let first = s.remote(topic(ADMIN, "first"), &[&s.base]).await?;
        let mut alice = Watchers::start(&s.alice, 10).await?;
        let second = s.remote(topic(MODERATOR, "second"), &[&first]).await?;
        each(alice.sync().await?, |seen| seen.applies(&s.room, &second));

        s.remote(Draft::member(ADMIN, MODERATOR, "leave"), &[&first]).await?;

        each(alice.sync().await?, |seen| ids(seen.state(&s.room)).contains(&&*first));
        alice.check_state(&s.room).await
    })
    .await
}

/// The same with no first topic, so resolution deletes the key.
#[tokio::test]
async fn a_topic_that_resolution_deletes_gets_a_tombstone() -> Result<()> {
    in_each_version(async |s: Story| {
        s.remote(topic(MODERATOR, "doomed"), &[&s.base]).await?;
        let mut alice = Watchers::start(&s.alice, 10).await?;

        s.remote(Draft::member(ADMIN, MODERATOR, "leave"), &[&s.base]).await?;

        let responses = alice.sync().await?;
        let tombstone = responses[0].tombstone(&s.room, "m.room.topic", "").cloned().unwrap();
        assert_eq!(tombstone["content"], json!({}));
        each(responses, |seen| seen.tombstone(&s.room, "m.room.topic", "") == Some(&tombstone));
        alice.check_state(&s.room).await
    })
    .await
}

/// `base <- {the admin kicks the moderator, the moderator sets a topic}`, in one transaction. The
/// topic is in the timeline and loses, so a client that applies timelines must not get it.
#[tokio::test]
async fn a_state_event_that_lost_stays_out_of_a_classic_timeline() -> Result<()> {
    in_each_version(async |s: Story| {
        let first = s.remote(topic(ADMIN, "first"), &[&s.base]).await?;
        let mut alice = Watchers::start(&s.alice, 10).await?;

        let loser = s.remote(topic(MODERATOR, "loser"), &[&first]).await?;
        let hello = s.remote(Draft::message(ADMIN, "hello"), &[&loser]).await?;
        s.remote(Draft::member(ADMIN, MODERATOR, "leave"), &[&first]).await?;

        each(alice.sync().await?, |seen| {
            let timeline = ids(seen.timeline(&s.room));
            timeline.contains(&&*loser) == (seen.dialect != Dialect::Classic)
                && timeline.contains(&&*hello)
                && !seen.is_limited(&s.room)
        });
        let history = s.alice.get(&s.path("messages?dir=b")).await?;
        assert!(ids(list(&history["chunk"])).contains(&&*loser));
        alice.check_state(&s.room).await
    })
    .await
}

/// <https://github.com/element-hq/synapse/pull/16930>
#[tokio::test]
async fn state_that_the_timeline_filter_hides_still_arrives_and_wakes_the_poll() -> Result<()> {
    in_each_version(async |s: Story| {
        let mut alice = Watchers::new(&s.alice, 10)
            .with_filter(|filter| filter["timeline"]["not_types"] = json!(["x.state"]));
        alice.sync().await?;

        let hello = s.olive.say(&s.room, "hello").await?;
        let hidden = s.olive.set_state(&s.room, "x.state", "", json!({ "n": 1 })).await?;
        each(alice.sync().await?, |seen| {
            ids(seen.timeline(&s.room)) == [&hello] && ids(seen.state(&s.room)).contains(&&*hidden)
        });

        let alone = s.olive.set_state(&s.room, "x.state", "", json!({ "n": 2 }));
        each(alice.woken_by(alone).await?, |seen| {
            seen.timeline(&s.room).is_empty() && seen.state(&s.room)[0]["content"]["n"] == 2
        });
        alice.check_state(&s.room).await
    })
    .await
}

/// `Bob joins <- {the moderator kicks Bob, the admin demotes the moderator}`.
/// <https://github.com/element-hq/synapse/issues/18782>
#[tokio::test]
async fn a_kick_that_resolution_undoes_brings_back_the_original_join() -> Result<()> {
    in_each_version(async |s: Story| {
        let join = s.remote(Draft::join(BOB), &[&s.base]).await?;
        let mut alice = Watchers::start(&s.alice, 10).await?;
        s.remote(Draft::member(MODERATOR, BOB, "leave"), &[&join]).await?;
        alice.sync().await?;
        alice.check_member(&s.room, BOB, Some("leave"))?;

        s.demote_moderator(&join).await?;

        each(alice.sync().await?, |seen| ids(seen.state(&s.room)).contains(&&*join));
        alice.check_member(&s.room, BOB, Some("join"))?;
        alice.check_state(&s.room).await
    })
    .await
}

/// `base <- secret <- hello`, where nobody will hand over `secret`.
#[tokio::test]
async fn history_that_cannot_be_fetched_is_a_limited_timeline_with_exact_state() -> Result<()> {
    in_each_version(async |s: Story| {
        let mut alice = Watchers::start(&s.alice, 10).await?;
        let join = s.withheld(Draft::join(BOB), &[&s.base]).await?;
        let secret = s.withheld(Draft::message(ADMIN, "secret"), &[&join]).await?;
        s.far.set_hidden(&s.room, &secret, true)?;

        let hello = s.remote(Draft::message(ADMIN, "hello"), &[&secret]).await?;

        each(alice.sync().await?, |seen| {
            seen.is_limited(&s.room) && ids(seen.timeline(&s.room)).last() == Some(&&*hello)
        });
        alice.check_member(&s.room, BOB, Some("join"))?;
        alice.check_state(&s.room).await
    })
    .await
}
