//! A device gets nothing that its membership, history visibility or filter excludes.

use anyhow::Result;
use halyard_sim::{Draft, Section};
use serde_json::json;

use crate::{
    story::{ADMIN, BOB, Story, before_alice_joins, ids, in_each_version, list, refusal, topic},
    watchers::{Watchers, each},
};

async fn set_visibility(s: &Story, visibility: &str) -> Result<String> {
    let content = json!({ "history_visibility": visibility });
    s.olive.set_state(&s.room, "m.room.history_visibility", "", content).await
}

/// `visibility: joined <- {Alice joins, a message}`. She is a member when the message arrives, but
/// not in its own state.
#[tokio::test]
async fn visibility_follows_the_state_of_the_event_not_of_the_room() -> Result<()> {
    before_alice_joins(async |s: Story| {
        let closed = set_visibility(&s, "joined").await?;
        let earlier = s.olive.say(&s.room, "secret from before").await?;
        let join = s.join(&s.alice).await?;
        let mut alice = Watchers::new(&s.alice, 50);
        each(alice.sync().await?, |seen| !seen.mentions("secret"));

        let aside = s.remote(Draft::message(ADMIN, "secret aside"), &[&closed]).await?;
        let merge = s.remote(Draft::message(ADMIN, "hello"), &[&aside, &join]).await?;

        each(alice.sync().await?, |seen| ids(seen.timeline(&s.room)) == [&merge]);
        assert!(
            !s.alice.get(&s.path("messages?dir=b&limit=50")).await?.to_string().contains("secret")
        );
        for event in [earlier, aside] {
            for read in ["event", "context"] {
                assert_eq!(refusal(s.alice.get(&s.path(&format!("{read}/{event}"))).await).0, 404);
            }
        }
        Ok(())
    })
    .await
}

#[tokio::test]
async fn an_old_token_shows_no_members_from_a_time_that_is_hidden_from_her() -> Result<()> {
    before_alice_joins(async |s: Story| {
        let rename = async |name: &str| {
            let content = json!({ "membership": "join", "displayname": name });
            s.olive.set_state(&s.room, "m.room.member", &s.olive.user_id, content).await?;
            anyhow::Ok(s.alice.get("/sync").await?["next_batch"].as_str().unwrap().to_owned())
        };
        let shared = rename("open name").await?;
        set_visibility(&s, "joined").await?;
        let hidden = rename("secret name").await?;
        rename("passing name").await?;
        rename("present name").await?;
        s.join(&s.alice).await?;

        for (token, name) in [(shared, "open name"), (hidden, "present name")] {
            let members = s.alice.get(&s.path(&format!("members?at={token}"))).await?.to_string();
            assert!(members.contains(name) && !members.contains("secret"), "{members}");
        }
        Ok(())
    })
    .await
}

#[tokio::test]
async fn her_own_decline_opens_no_state_of_a_time_that_is_hidden_from_her() -> Result<()> {
    before_alice_joins(async |s: Story| {
        let set_topic = async |text| {
            s.olive.set_state(&s.room, "m.room.topic", "", json!({"topic": text})).await
        };
        set_visibility(&s, "joined").await?;
        set_topic("secret").await?;
        s.olive.post(&s.path("invite"), json!({ "user_id": s.alice.user_id })).await?;
        s.alice.leave(&s.room).await?;
        let decline = s.olive.state_id(&s.room, "m.room.member", &s.alice.user_id).await?;
        set_topic("passing").await?;
        set_topic("present").await?;
        s.join(&s.alice).await?;
        set_topic("next").await?;

        each(Watchers::new(&s.alice, 3).sync().await?, |seen| !seen.mentions("secret"));
        let context =
            s.alice.get(&s.path(&format!("context/{decline}?limit=0"))).await?.to_string();
        assert!(context.contains("present") && !context.contains("secret"), "{context}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn state_does_not_repeat_a_value_that_is_hidden_from_her() -> Result<()> {
    before_alice_joins(async |s: Story| {
        let set =
            async |kind, text| s.olive.set_state(&s.room, kind, "", json!({"text": text})).await;
        set("x.open", "shared").await?;
        set("x.open", "present").await?;
        set_visibility(&s, "joined").await?;
        set("x.closed", "secret").await?;
        set("x.closed", "present").await?;
        s.join(&s.alice).await?;

        let mut alice = Watchers::new(&s.alice, 1);
        each(alice.sync().await?, |seen| !seen.mentions("secret"));
        let state = s.alice.get(&s.path("state")).await?.to_string();
        assert!(state.contains(r#"{"text":"shared"}"#) && !state.contains("secret"), "{state}");
        set("x.closed", "next").await?;
        each(alice.sync().await?, |seen| {
            seen.timeline(&s.room)[0]["unsigned"]["prev_content"]["text"] == "present"
        });
        Ok(())
    })
    .await
}

/// `base <- Alice is banned <- a topic <- a message`, all in one commit.
#[tokio::test]
async fn the_commit_that_removes_her_shows_nothing_from_after_the_removal() -> Result<()> {
    in_each_version(async |s: Story| {
        let mut alice = Watchers::start(&s.alice, 10).await?;
        let ban = s.withheld(Draft::member(ADMIN, &s.alice.user_id, "ban"), &[&s.base]).await?;
        let renamed = s.withheld(topic(ADMIN, "secret topic"), &[&ban]).await?;
        s.remote(Draft::message(ADMIN, "secret message"), &[&renamed]).await?;

        each(alice.sync().await?, |seen| seen.applies(&s.room, &ban) && !seen.mentions("secret"));
        alice.check_section(&s.room, Section::Leave)?;
        for read in ["state", "messages?dir=b", &format!("context/{ban}")] {
            assert!(!s.alice.get(&s.path(read)).await?.to_string().contains("secret"), "{read}");
        }
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_stranger_reads_a_room_only_if_it_is_world_readable() -> Result<()> {
    let s = Story::once().await?;
    let stranger = s.server.homeserver.register("stranger").await?;
    s.olive.say(&s.room, "secret").await?;
    for read in ["state", "members", "joined_members", "messages?dir=b", "state/m.room.create"] {
        assert_eq!(refusal(stranger.get(&s.path(read)).await).0, 403, "{read}");
    }

    set_visibility(&s, "world_readable").await?;
    s.olive.say(&s.room, "for everyone").await?;

    let history = stranger.get(&s.path("messages?dir=b")).await?.to_string();
    assert!(history.contains("for everyone") && !history.contains("secret"));
    Ok(())
}

#[tokio::test]
async fn timeline_filters_select_by_type_and_sender() -> Result<()> {
    let s = Story::once().await?;
    let mut alice = Watchers::new(&s.alice, 10).with_filter(|filter| {
        filter["timeline"]["types"] = json!(["m.room.mess*"]);
        filter["timeline"]["not_senders"] = json!([BOB]);
    });
    alice.sync().await?;

    let join = s.remote(Draft::join(BOB), &[&s.base]).await?;
    s.remote(Draft::message(BOB, "filtered by sender"), &[&join]).await?;
    s.olive.send(&s.room, "x.other", json!({ "body": "filtered by type" })).await?;
    let hello = s.olive.say(&s.room, "hello").await?;

    each(alice.sync().await?, |seen| ids(seen.timeline(&s.room)) == [&hello]);
    alice.check_state(&s.room).await
}

#[tokio::test]
async fn a_room_that_she_left_is_in_an_initial_sync_on_request_until_she_forgets_it() -> Result<()>
{
    let s = Story::once().await?;
    s.alice.leave(&s.room).await?;
    let asking = || Watchers::new(&s.alice, 10).with_filter(|it| it["include_leave"] = true.into());

    each(Watchers::new(&s.alice, 10).sync().await?, |seen| seen.room(&s.room).is_null());
    each(asking().sync().await?, |seen| seen.body["rooms"]["leave"][&s.room].is_object());

    s.alice.post(&s.path("forget"), json!({})).await?;
    each(asking().sync().await?, |seen| seen.room(&s.room).is_null());
    assert_eq!(refusal(s.alice.get(&s.path("messages?dir=b")).await).0, 403);
    Ok(())
}

#[tokio::test]
async fn a_redaction_reaches_responses_that_were_already_cached() -> Result<()> {
    in_each_version(async |s: Story| {
        let mut alice = Watchers::start(&s.alice, 10).await?;
        let mut replay = Watchers(alice.0.clone());
        let oops = s.olive.say(&s.room, "secret").await?;
        each(alice.sync().await?, |seen| seen.mentions("secret"));

        s.olive.put(&s.path(&format!("redact/{oops}/1")), json!({})).await?;

        each(replay.sync().await?, |seen| {
            !seen.mentions("secret")
                && seen.timeline(&s.room)[0]["unsigned"]["redacted_because"].is_object()
        });
        each(Watchers::new(&s.alice, 10).sync().await?, |seen| !seen.mentions("secret"));
        let history = s.alice.get(&s.path("messages?dir=b")).await?;
        assert_eq!(list(&history["chunk"])[1]["content"], json!({}));
        Ok(())
    })
    .await
}
