//! The stream of deltas must be whole, bounded by the token, and in step with the timeline.

use anyhow::Result;
use halyard_sim::{Draft, Section};
use serde_json::json;

use crate::{
    story::{ADMIN, BOB, MEMBER, Story, before_alice_joins, ids, in_each_version, topic},
    watchers::{LONG_POLL, Watchers, each},
};

/// <https://github.com/element-hq/synapse/pull/20171>
#[tokio::test]
async fn no_token_falls_between_a_state_event_and_its_delta() -> Result<()> {
    const ROUNDS: usize = 1000;
    let s = Story::on_cluster().await?;
    let mut alice = Watchers::start(&s.alice, 1000).await?;

    let write = async {
        for round in 0..ROUNDS {
            let key = round.to_string();
            let state = s.olive.set_state(&s.room, "x.call", &key, json!({}));
            futures::try_join!(s.olive.say(&s.room, "hello"), state)?;
        }
        anyhow::Ok(())
    };
    let watch = async {
        let last = (ROUNDS - 1).to_string();
        while alice.0.iter().any(|syncer| syncer.view.get(&s.room, "x.call", &last).is_none()) {
            each(alice.poll(LONG_POLL / 60).await?, |seen| {
                let mut calls = seen.timeline(&s.room).iter().filter(|it| it["type"] == "x.call");
                calls.all(|call| seen.applies(&s.room, call["event_id"].as_str().unwrap()))
            });
        }
        Ok(())
    };
    futures::try_join!(write, watch)?;
    alice.check_state(&s.room).await
}

/// <https://github.com/element-hq/synapse/issues/18793>
#[tokio::test]
async fn the_last_local_member_sees_her_own_leave() -> Result<()> {
    in_each_version(async |s: Story| {
        s.olive.leave(&s.room).await?;
        let mut alice = Watchers::start(&s.alice, 10).await?;

        s.alice.leave(&s.room).await?;

        alice.sync().await?;
        alice.check_section(&s.room, Section::Leave)?;
        alice.check_member(&s.room, &s.alice.user_id, Some("leave"))
    })
    .await
}

/// <https://github.com/element-hq/synapse/pull/20169>
#[tokio::test]
async fn a_name_chosen_after_she_left_is_not_disclosed() -> Result<()> {
    in_each_version(async |s: Story| {
        let join = s.remote(Draft::join(BOB), &[&s.base]).await?;
        let mut alice = Watchers::start(&s.alice, 10).await?;
        let hello = s.remote(Draft::message(BOB, "hello"), &[&join]).await?;
        s.alice.leave(&s.room).await?;
        let leave = s.olive.state_id(&s.room, MEMBER, &s.alice.user_id).await?;

        let renamed = json!({ "membership": "join", "displayname": "New Name" });
        s.remote(Draft::state(BOB, MEMBER, BOB, renamed), &[&leave]).await?;

        each(alice.sync().await?, |seen| {
            ids(seen.timeline(&s.room)) == [&hello, &leave] && !seen.mentions("New Name")
        });
        for read in ["state", "members", "messages?dir=b"] {
            let answer = s.alice.get(&s.path(read)).await?.to_string();
            assert!(answer.contains(BOB) && !answer.contains("New Name"), "{read}: {answer}");
        }
        Ok(())
    })
    .await
}

/// <https://github.com/matrix-org/synapse/issues/13436>
#[tokio::test]
async fn a_repeat_and_a_merge_of_equal_states_report_no_change() -> Result<()> {
    in_each_version(async |s: Story| {
        let mut alice = Watchers::start(&s.alice, 10).await?;
        let once = s.remote(topic(ADMIN, "once"), &[&s.base]).await?;
        each(alice.sync().await?, |seen| ids(seen.timeline(&s.room)) == [&once]);

        s.far.deliver(&s.room, &[&once]).await?;
        each(alice.sync().await?, |seen| seen.room(&s.room).is_null());

        let left = s.remote(Draft::message(ADMIN, "left"), &[&once]).await?;
        let right = s.remote(Draft::message(ADMIN, "right"), &[&once]).await?;
        s.remote(Draft::message(ADMIN, "merge"), &[&left, &right]).await?;
        each(alice.sync().await?, |seen| {
            seen.timeline(&s.room).len() == 3 && (seen.lazy || seen.state(&s.room).is_empty())
        });
        Ok(())
    })
    .await
}

/// <https://github.com/matrix-org/dendrite/issues/1564>
#[tokio::test]
async fn joining_a_large_remote_room_during_churn_gives_its_whole_state() -> Result<()> {
    let mut s = Story::once().await?;
    s.room = s.far.create_room(ADMIN, s.version, "public")?;
    s.join_many(6000, &s.far.tips(&s.room)?[0]).await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;

    alice.woken_by(s.alice.join_via(&s.room, s.far.name())).await?;
    for number in 0..20 {
        let user = s.far.user(&format!("u{number}"));
        let leave = s.far.send(&s.room, Draft::member(&user, &user, "leave"));
        futures::try_join!(leave, alice.sync())?;
    }

    alice.sync().await?;
    assert!(alice.0[0].view.rooms[&s.room].state.len() > 6000);
    alice.check_state(&s.room).await
}

/// <https://github.com/matrix-org/dendrite/issues/2842>
#[tokio::test]
async fn a_newly_joined_room_comes_with_its_whole_state() -> Result<()> {
    before_alice_joins(async |s: Story| {
        s.chatter(20).await?;
        s.olive.moderate(&s.room, "invite", &s.alice.user_id).await?;
        let mut alice = Watchers::start(&s.alice, 10).await?;
        alice.check_section(&s.room, Section::Invite)?;

        s.join(&s.alice).await?;

        let create = s.olive.state_id(&s.room, "m.room.create", "").await?;
        each(alice.sync().await?, |seen| seen.applies(&s.room, &create));
        alice.check_section(&s.room, Section::Join)?;
        alice.check_state(&s.room).await
    })
    .await
}

/// A long side branch arrives whole, and then one event deletes every join on it. Meanwhile a
/// small room is busy.
/// <https://github.com/matrix-org/synapse/pull/6967>
#[tokio::test]
async fn twenty_thousand_memberships_change_at_once_in_both_directions() -> Result<()> {
    const JOINERS: usize = 20_000;
    let s = Story::on_cluster().await?;
    // No member of the large room, whose polls the joiners' departure rightly wakes.
    let sam = s.server.homeserver.register("sam").await?;
    let small = sam.create_room(json!({})).await?;
    let mut bystander = Watchers::start(&sam, 10).await?;
    let mut alice = Watchers::start(&s.alice, 10).await?;
    let members = |alice: &Watchers| -> Vec<usize> {
        let held = alice.0.iter().map(|syncer| syncer.view.rooms[&s.room].state.keys());
        held.map(|keys| keys.filter(|(_, key)| key.starts_with("@u")).count()).collect()
    };
    let last = s.join_many(JOINERS, &s.base).await?;

    let both_merges = async {
        s.far.deliver(&s.room, &[last]).await?;
        alice.sync().await?;
        assert_eq!(members(&alice), [JOINERS; 6]);
        s.close_room(&s.base).await?;
        alice.sync().await?;
        assert_eq!(members(&alice), [0; 6]);
        alice.check_state(&s.room).await
    };
    let small_talk = async {
        loop {
            let said = bystander.woken_by(sam.say(&small, "still here")).await?;
            each(said, |seen| seen.timeline(&small).len() == 1);
        }
    };
    tokio::select! {
        outcome = both_merges => outcome,
        failure = small_talk => failure,
    }
}
