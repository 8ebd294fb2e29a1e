//! Takedowns by `halyard admin`, and users' blocks on invites. `tests/clients` has those by `synadm`.

use std::fs;

use anyhow::Result;
use halyard_sim::{Device, Draft, Launch, Method, Topology, escape};
use serde_json::{Value, json};

use crate::{Stage, attempt, eventually, sync};

const FAY: &str = "@fay:far.test";
const SUSPENDED: &str = "403 M_USER_SUSPENDED";

async fn with_two_workers() -> Result<Stage> {
    let topology = Topology::Cluster { log: 1, store: 1, relay: 0, sync: 2 };
    Stage::launch(Launch::new(env!("CARGO_BIN_EXE_halyard"), topology)).await
}

async fn content(reader: &Device, room: &str, event: &str) -> Result<Value> {
    Ok(reader.get(&format!("/rooms/{room}/event/{}", escape(event))).await?["content"].take())
}

#[tokio::test]
async fn a_suspended_account_reads_and_leaves_but_says_nothing() -> Result<()> {
    let mut stage = Stage::new().await?;
    let (room, ann, bob) = (stage.room().await?, stage.ann.clone(), stage.bob.clone());
    let (own, his) = (ann.say(&room, "mine").await?, bob.say(&room, "his").await?);
    let later = json!({ "delay_ms": 3_600_000, "content": {} });
    let delayed = ann.put(&format!("/rooms/{room}/delayed_event/late/1"), later.clone()).await?;
    let (id, here) = (&ann.user_id, |rest: &str| format!("/rooms/{room}/{rest}"));
    let soon =
        ann.put(&here("delayed_event/soon/1"), json!({ "delay_ms": 8000, "content": {} })).await?;
    let soon = format!("/_matrix/client/v1/delayed_events/{}", soon["delay_id"].as_str().unwrap());
    // She puts it off for as long as the suspension takes.
    let restart = format!("{soon}/restart");
    let put_off =
        eventually("she is suspended", async || ann.post(&restart, json!({})).await.map(|_| false));
    let put_off = async {
        _ = put_off.await;
        std::future::pending().await
    };
    tokio::select! {
        suspended = stage.operate("suspend ann") => drop(suspended?),
        () = put_off => {}
    }

    for _ in ["as the worker heard of it", "as the worker loads it"] {
        for (method, path, body) in [
            (Method::PUT, here("send/m.room.message/1"), json!({})),
            (Method::PUT, here("send/m.room.redaction/1"), json!({ "redacts": his })),
            (
                Method::PUT,
                here("send/m.room.redaction/2?org.matrix.msc4140.delay=1"),
                json!({ "redacts": own }),
            ),
            (Method::PUT, here("state/m.room.redaction"), json!({ "redacts": own })),
            (Method::PUT, here("state/m.room.topic"), json!({})),
            (Method::PUT, here("delayed_event/late/2"), later.clone()),
            (Method::PUT, here(&format!("typing/{id}")), json!({ "typing": true })),
            (Method::PUT, here(&format!("redact/{}/1", escape(&his))), json!({})),
            (Method::POST, here("invite"), json!({ "user_id": FAY })),
            (Method::POST, here("kick"), json!({ "user_id": bob.user_id })),
            (Method::POST, here("join"), json!({})),
            (Method::POST, here("upgrade"), json!({ "new_version": "12" })),
            (Method::POST, format!("/knock/{room}"), json!({})),
            (Method::POST, "/createRoom".into(), json!({})),
            (Method::PUT, format!("/directory/list/room/{room}"), json!({})),
            (Method::PUT, format!("/profile/{id}/displayname"), json!({ "displayname": "x" })),
        ] {
            assert_eq!(attempt(&ann, method, &path, body).await?, SUSPENDED, "{path}");
        }
        assert_eq!(stage.offer(&ann, "text/plain", b"spam").await?.status(), 403);
        assert!(sync(&ann, &Value::Null).await?.to_string().contains(&his));
        stage.server.kill_all();
        stage.server.restart().await?;
    }
    let delayed =
        format!("/_matrix/client/v1/delayed_events/{}", delayed["delay_id"].as_str().unwrap());
    assert_eq!(
        attempt(&ann, Method::POST, &format!("{delayed}/send"), json!({})).await?,
        SUSPENDED
    );
    assert_eq!(ann.get(&delayed).await?["finalised"], Value::Null);
    eventually("it falls due", async || Ok(!ann.get(&soon).await?["finalised"].is_null())).await?;
    assert_eq!(ann.get(&soon).await?["finalised"]["error"]["errcode"], "M_USER_SUSPENDED");
    assert!(!sync(&bob, &Value::Null).await?.to_string().contains(r#""soon""#));
    assert!(stage.operate("list").await?.contains("\tactive,suspended\t"));

    let (ann, reason) =
        (stage.server.homeserver.login("ann").await?, json!({ "reason": "a last word" }));
    crate::upload_identity(&ann).await?;
    ann.put(&here(&format!("redact/{}/2", escape(&own))), reason.clone()).await?;
    ann.put(&here("send/m.room.redaction/3"), json!({ "redacts": own, "body": "a last word" }))
        .await?;
    ann.post(&here("leave"), reason).await?;
    assert_eq!(content(&bob, &room, &own).await?, json!({}));
    assert!(!sync(&bob, &Value::Null).await?.to_string().contains("a last word"));
    stage.operate("unsuspend ann").await?;
    ann.say(&ann.join(&room).await?, "back").await.map(drop)
}

#[tokio::test]
async fn all_that_a_user_sent_is_redacted_and_nothing_else_whatever_crashes() -> Result<()> {
    let mut stage = Stage::new().await?;
    let (room, ann, bob) = (stage.room().await?, stage.ann.clone(), stage.bob.clone());
    let mut spam = vec![ann.set_state(&room, "m.room.topic", "", json!({ "topic": "x" })).await?];
    let mut honest = vec![ann.state_id(&room, "m.room.encryption", "").await?];
    for number in 0..200 {
        spam.push(ann.say(&room, "spam").await?);
        // Enough for a step to end with none of Ann's events.
        for _ in 0..if number == 100 { 20 } else { 0 } {
            honest.push(bob.say(&room, &"honest".repeat(10_000)).await?);
        }
    }
    let is_gone = async |event: &str| {
        let left = content(&bob, &room, event).await?;
        Ok([json!({}), json!({ "membership": "join" })].contains(&left))
    };
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_halyard"));
    command.args(["admin", "redact", "ann", "--for-good", "--dir"]).arg(stage.server.data_dir());
    let mut command = command.kill_on_drop(true).spawn()?;
    eventually("it has begun", async || is_gone(&spam[200]).await).await?;
    stage.server.kill_all();
    command.kill().await?;
    stage.server.restart().await?;

    spam.insert(0, ann.state_id(&room, "m.room.member", &ann.user_id).await?);
    eventually("it has ended", async || is_gone(&spam[0]).await).await?;
    for event in spam.iter().chain(&honest) {
        assert_eq!(is_gone(event).await?, spam.contains(event));
    }
    assert_eq!(stage.admin("redact ann --for-good").await?, "Redacted 0 events.\n");

    stage.far.join(&room, FAY).await?;
    let remote = stage.far.send(&room, Draft::message(FAY, "spam")).await?;
    let powerless = stage.admin(&format!("redact {FAY} --as bob --for-good")).await.unwrap_err();
    assert!(powerless.to_string().contains(&remote) && !is_gone(&remote).await?, "{powerless}");
    stage.admin(&format!("redact {FAY} --as ann --for-good")).await?;
    assert!(is_gone(&remote).await?);
    let was_told = || {
        stage.far.received_pdus().iter().any(|it| json!(it.json)["content"]["redacts"] == remote)
    };
    eventually("her server has the redaction", async || Ok(was_told())).await
}

#[tokio::test]
async fn words_in_the_reason_of_a_redaction_are_redacted_too() -> Result<()> {
    let stage = Stage::new().await?;
    let Stage { ann, bob, .. } = &stage;
    for version in ["10", "12"] {
        let settings = json!({ "preset": "public_chat", "room_version": version });
        let room = ann.join(&bob.create_room(settings).await?).await?;
        let path = format!("/rooms/{room}/redact/{}/1", escape(&ann.say(&room, "bait").await?));
        ann.put(&path, json!({ "reason": "buy pills" })).await?;
        let history = format!("/rooms/{room}/messages?dir=b&limit=50");
        assert!(bob.get(&history).await?.to_string().contains("buy pills"));
        for count in [2, 0] {
            let printed = stage.admin("redact ann --reason spam --for-good").await?;
            assert_eq!(printed, format!("Redacted {count} events.\n"));
        }
        assert!(!bob.get(&history).await?.to_string().contains("buy pills"));
    }
    Ok(())
}

#[tokio::test]
async fn a_denied_server_is_refused_by_every_worker_and_gets_what_it_missed_afterwards()
-> Result<()> {
    let stage = with_two_workers().await?;
    let (room, Stage { ann, far, .. }) = (stage.room().await?, &stage);
    far.join(&room, FAY).await?;
    let theirs = far.create_room(FAY, "12", "public")?;
    let statuses = async || {
        let path = format!("/_matrix/federation/v1/query/profile?user_id={}", escape(&ann.user_id));
        let (signature, mut statuses) = (far.authorization(&Method::GET, &path, None)?, Vec::new());
        for worker in 0..2 {
            let request =
                stage.raw(worker, Method::GET, &path)?.header("authorization", &signature);
            statuses.push(request.send().await?.status().as_u16());
        }
        anyhow::Ok(statuses)
    };
    for (command, status) in [
        ("allow-only other.test", 403),
        ("allow-only other.test *.test", 200),
        ("deny FAR.test", 403),
        ("allow-all", 403),
    ] {
        stage.admin(&format!("servers {command}")).await?;
        assert_eq!(statuses().await?, [status; 2], "{command}");
    }
    assert_eq!(stage.admin("servers list").await?, "allowed\t*\ndenied\tfar.test\n");
    let missed = ann.say(&room, "not for now").await?;
    assert!(far.transaction(Vec::new(), Vec::new()).await.is_err());
    assert!(ann.join_via(&theirs, "far.test").await.is_err());
    assert_eq!(stage.fetch("download/far.test/file").await?.status(), 403);
    assert!(stage.admin("servers undeny other.test").await.is_err());
    let has_arrived = || far.received_pdus().iter().any(|it| it.id == missed);
    assert!(!has_arrived());

    stage.admin("servers undeny far.test").await?;
    assert_eq!(statuses().await?, [200; 2]);
    ann.join_via(&theirs, "far.test").await?;
    eventually("it gets what it missed", async || Ok(has_arrived())).await
}

#[tokio::test]
async fn a_blocked_room_lets_nobody_in_and_goes_on_for_its_members() -> Result<()> {
    let stage = Stage::new().await?;
    let Stage { ann, bob, far, .. } = &stage;
    let [shared, foreign] = [(); 2].map(|()| far.create_room(FAY, "11", "public").unwrap());
    ann.join_via(&shared, "far.test").await?;
    for room in [&shared, &foreign] {
        stage.admin(&format!("rooms block {room}")).await?;
        let (tips, join) = (far.tips(room)?, format!("/join/{room}?via=far.test"));
        assert_eq!(attempt(bob, Method::POST, &join, json!({})).await?, "403 M_FORBIDDEN");
        assert_eq!(far.tips(room)?, tips);
        assert!(far.invite(room, FAY, &bob.user_id).await.is_err());
    }
    // An invite that comes without its handshake must not stop the room.
    let invite =
        Draft::state(FAY, "m.room.member", &bob.user_id, json!({ "membership": "invite" }));
    far.send(&shared, invite).await?;
    let after = far.send(&shared, Draft::message(FAY, "after")).await?;
    assert_eq!(content(ann, &shared, &after).await?["body"], "after");
    assert!(bob.join(&shared).await.is_err());

    stage.admin(&format!("rooms purge-history {shared} --keep-days 0 --for-good")).await?;
    let renamed = json!({ "membership": "join", "displayname": "Still here" });
    ann.set_state(&shared, "m.room.member", &ann.user_id, renamed).await?;
    let listed: Value = serde_json::from_str(&stage.admin("rooms list").await?)?;
    assert_eq!((&listed["room_id"], &listed["joined_members"]), (&json!(shared), &json!(2)));
    stage.admin(&format!("rooms unblock {shared}")).await?;
    bob.join(&shared).await.map(drop)
}

#[tokio::test]
async fn no_upgrade_opens_a_blocked_rooms_alias() -> Result<()> {
    let stage = Stage::new().await?;
    let Stage { ann, bob, .. } = &stage;
    let settings = json!({ "preset": "public_chat", "room_alias_name": "den" });
    let upgrade = format!("/rooms/{}/upgrade", ann.create_room(settings).await?);
    let (newer, join) = (json!({ "new_version": "12" }), "/join/%23den:halyard.test");
    stage.admin("rooms block #den:halyard.test").await?;
    assert_eq!(attempt(ann, Method::POST, &upgrade, newer.clone()).await?, "403 M_FORBIDDEN");
    assert_eq!(attempt(bob, Method::POST, join, json!({})).await?, "403 M_FORBIDDEN");
    stage.admin("rooms unblock #den:halyard.test").await?;
    let new = ann.post(&upgrade, newer).await?;
    assert_eq!(bob.post(join, json!({})).await?["room_id"], new["replacement_room"]);
    Ok(())
}

#[tokio::test]
async fn a_user_who_blocks_invites_gets_none_and_is_shown_none() -> Result<()> {
    let stage = Stage::new().await?;
    let Stage { ann, bob, far, .. } = &stage;
    let served = stage.open(Method::GET, "/versions", None).await?.body;
    assert_eq!(served["unstable_features"]["org.matrix.msc4380.stable"], true);
    let earlier = ann.create_room(json!({ "invite": [bob.user_id] })).await?;
    let setting = format!("/user/{}/account_data/m.invite_permission_config", bob.user_id);
    bob.put(&setting, json!({ "default_action": "block" })).await?;

    let room = ann.create_room(json!({})).await?;
    for (method, path, body) in [
        (Method::POST, format!("/rooms/{room}/invite"), json!({ "user_id": bob.user_id })),
        (Method::POST, "/createRoom".into(), json!({ "invite": [bob.user_id] })),
        (
            Method::PUT,
            format!("/rooms/{room}/state/m.room.member/{}", bob.user_id),
            json!({ "membership": "invite" }),
        ),
    ] {
        assert_eq!(attempt(ann, method, &path, body).await?, "403 M_INVITE_BLOCKED");
    }
    let refusal = far.invite(&far.create_room(FAY, "12", "invite")?, FAY, &bob.user_id).await;
    assert!(format!("{refusal:?}").contains("M_INVITE_BLOCKED"), "{refusal:?}");

    let slides_in = async || {
        let lists = json!({ "lists": { "all": { "ranges": [[0, 9]], "timeline_limit": 1, "required_state": [] } } });
        let answer =
            bob.post("/_matrix/client/unstable/org.matrix.simplified_msc3575/sync", lists).await?;
        anyhow::Ok(answer["rooms"][&earlier].is_object())
    };
    let blocked = sync(bob, &Value::Null).await?;
    assert!(blocked["rooms"]["invite"][&earlier].is_null() && !slides_in().await?);
    bob.put(&setting, json!({})).await?;
    assert!(
        sync(bob, &blocked).await?["rooms"]["invite"][&earlier].is_object() && slides_in().await?
    );
    ann.moderate(&room, "invite", &bob.user_id).await
}

#[tokio::test]
async fn an_operator_handles_reports_files_and_tokens_and_exports_only_one_users_data() -> Result<()>
{
    let stage = with_two_workers().await?;
    let (room, Stage { ann, bob, .. }) = (stage.room().await?, &stage);
    let (said, _) = (ann.say(&room, "her words").await?, bob.say(&room, "his words").await?);
    let (kept, bad) =
        (stage.upload("text/plain", b"kept").await?, stage.upload("text/plain", b"bad").await?);
    ann.put(&format!("/user/{}/account_data/colour", ann.user_id), json!({ "is": "teal" })).await?;
    ann.post(&format!("/users/{}/report", bob.user_id), json!({ "reason": "her report" })).await?;
    bob.post(&format!("/rooms/{room}/report/{}", escape(&said)), json!({ "reason": "his report" }))
        .await?;
    stage.admin(&format!("files quarantine mxc://{bad}")).await?;
    let token = stage.operate("registration-token").await?;

    let listed: Value = serde_json::from_str(&stage.operate("registration-tokens").await?)?;
    assert_ne!(listed["token"], token.trim());
    for name in [listed["token"].as_str().unwrap(), &stage.operate("registration-token").await?] {
        stage.operate(&format!("revoke-token {}", name.trim())).await?;
    }
    assert_eq!(stage.operate("registration-tokens").await?, "");
    assert_eq!(stage.fetch(&format!("download/{bad}")).await?.status(), 404);

    let parent = tempfile::tempdir()?;
    let folder = parent.path().join("ann");
    let export = format!("export ann {}", folder.display());
    stage.operate(&export).await?;
    assert!(stage.operate(&export).await.is_err());
    let file = |address: &str| fs::read(folder.join(address.replace("halyard.test", "files"))).ok();
    assert_eq!((file(&kept), file(&bad)), (Some(b"kept".into()), None));
    for (name, text) in [
        ("account", &*ann.user_id),
        ("account_data", "teal"),
        ("devices", &ann.device_id),
        ("events", "her words"),
        ("reports", "her report"),
        ("rooms", &room),
    ] {
        let lines = fs::read_to_string(folder.join(format!("{name}.jsonl")))?;
        assert!(lines.contains(text) && !lines.contains("his "), "{lines}");
        lines.lines().try_for_each(|line| serde_json::from_str::<Value>(line).map(drop))?;
    }

    stage.admin("reports close 1").await?;
    let open: Value = serde_json::from_str(&stage.admin("reports list").await?)?;
    assert_eq!(
        (&open["id"], &open["event"], &open["user"]),
        (&json!(2), &json!(said), &json!(ann.user_id))
    );
    stage.admin(&format!("files unquarantine mxc://{bad}")).await?;
    assert_eq!(stage.fetch(&format!("download/{bad}")).await?.status(), 200);
    stage.admin(&format!("files delete mxc://{bad} --for-good")).await?;
    assert_eq!(stage.admin("files list --user ann").await?, format!("mxc://{kept}\n"));
    Ok(())
}
