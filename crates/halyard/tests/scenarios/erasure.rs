//! What was redacted or acknowledged is in no file a week later, although the server crashes each day,
//! at another step of its erasure.
//!
//! The files' only compression is LZ4, which writes out the first copy in each block of any bytes that
//! resemble nothing before them. So a search for pieces of a random text also finds it compressed.

use std::{collections::BTreeSet, fs, path::Path, process::Command, time::Duration};

use anyhow::{Result, bail, ensure};
use halyard_sim::{Device, Dialect, Draft, Launch, Launched, RemoteServer, Remotes, Topology};
use rand::distr::{Alphabetic, SampleString};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::story::{BOB, list};

/// One for each day.
const CRASHES: [(&str, &str); 5] = [
    ("erasure.rewriting_row", "5*off->panic"),
    ("erasure.rows_merged", "panic"),
    ("erasure.before_purge", "panic"),
    ("erasure.filling_journal", "panic"),
    ("erasure.logs_merged", "panic"),
];
/// In a table, in a file of large values, and as large as an event may be.
const SIZES: [usize; 3] = [0, 2_000, 60_000];
const PIECE: usize = 12;
const PATIENCE: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Each with what it was sent as.
#[derive(Default)]
struct Secrets(Vec<(String, String)>);

impl Secrets {
    fn text(&mut self, what: &str, padding: usize) -> String {
        // The user directory keeps names in lower case.
        let secret = Alphabetic.sample_string(&mut rand::rng(), 4 * PIECE).to_lowercase();
        self.0.push((format!("{}: {what} of {padding} bytes", self.0.len()), secret.clone()));
        secret + &String::from_iter((0..padding).map(|_| rand::random_range('0'..='9')))
    }

    fn content(&mut self, what: &str, padding: usize) -> Value {
        json!({ "msgtype": "m.text", "body": self.text(what, padding) })
    }

    /// What is found, and in which file.
    fn found_in(&self, folder: &Path) -> Result<BTreeSet<(String, String)>> {
        let pieces = self.0.iter().flat_map(|(_, it)| (0..4).map(|n| &it[n * PIECE..][..PIECE]));
        let mut grep = Command::new("grep");
        grep.env("LC_ALL", "C").arg("-raoF").args(pieces.flat_map(|piece| ["-e", piece]));
        let lines = String::from_utf8(grep.arg(folder).output()?.stdout)?;
        let found = lines.lines().filter_map(|line| {
            let (file, piece) = line.rsplit_once(':')?;
            Some((self.0.iter().find(|it| it.1.contains(piece))?.0.clone(), file.to_owned()))
        });
        Ok(found.collect())
    }

    fn are_all_in(&self, folder: &Path) -> Result<bool> {
        let found = self.found_in(folder)?;
        Ok(self.0.iter().all(|(what, _)| found.iter().any(|it| it.0 == *what)))
    }
}

struct Story {
    ann: Device,
    room: String,
    erased: Secrets,
    kept: Secrets,
    acknowledged: Vec<String>,
}

impl Story {
    async fn tell(server: &Launched, remotes: &Remotes) -> Result<Self> {
        let far = remotes.get("far.test")?;
        let ann = server.homeserver.register("ann").await?;
        let room = ann.create_room(json!({ "preset": "public_chat" })).await?;
        far.join(&room, BOB).await?;
        let (erased, kept, acknowledged) = Default::default();
        let mut story = Self { ann, room, erased, kept, acknowledged };
        for size in SIZES {
            story.redact_own(size).await?;
        }
        story.redact_state(far).await?;
        story.redact_in_one_large_commit(far).await?;
        story.redact_what_is_owed(server, remotes.get("gone.test")?).await?;
        story.acknowledge_to_device(far).await?;
        Ok(story)
    }

    async fn redact(&self, event: &str, content: Value) -> Result<String> {
        redact(&self.ann, &self.room, event, content).await
    }

    async fn redact_own(&mut self, size: usize) -> Result<()> {
        let event = self.ann.say(&self.room, &self.erased.text("a message", size)).await?;
        let kept = self.ann.say(&self.room, &self.kept.text("a message", size)).await?;
        let key = self.erased.text("a reaction", 0);
        let relation = json!({ "rel_type": "m.annotation", "event_id": kept, "key": key });
        let reaction =
            self.ann.send(&self.room, "m.reaction", json!({ "m.relates_to": relation })).await?;
        self.redact(&reaction, json!({})).await?;
        let reason = json!({ "reason": self.erased.text("a reason", size) });
        let redaction = self.redact(&event, reason).await?;
        self.redact(&redaction, json!({})).await.map(drop)
    }

    async fn redact_state(&mut self, far: &RemoteServer) -> Result<()> {
        let Self { ann, room, erased, kept, .. } = self;
        let set = async |kind, key, content| ann.set_state(room, kind, key, content).await;
        let named = |name| json!({ "membership": "join", "displayname": name });
        let ban = json!({ "membership": "ban", "reason": erased.text("a ban's reason", 0) });
        let banned = far.user("mallory");
        let events = [
            set("m.room.name", "", json!({ "name": erased.text("a room's name", 0) })).await?,
            set("m.room.topic", "", json!({ "topic": erased.text("a topic", 2_000) })).await?,
            set("m.room.member", &ann.user_id, named(erased.text("a former name", 0))).await?,
            set("m.room.member", &ann.user_id, named(erased.text("a display name", 0))).await?,
            set("m.room.member", &banned, ban).await?,
        ];
        set("m.room.topic", "", json!({ "topic": kept.text("a topic", 0) })).await?;
        for event in events {
            self.redact(&event, json!({})).await?;
        }
        Ok(())
    }

    async fn redact_in_one_large_commit(&mut self, far: &RemoteServer) -> Result<()> {
        let message = |text: String| Draft::message(BOB, &text);
        let content = self.erased.text("a remote message", 0);
        let event = far.send(&self.room, message(content)).await?;
        let redaction = Draft::new(BOB, "m.room.redaction", json!({ "redacts": event }));
        let mut batch = vec![far.build(&self.room, redaction).await?];
        for size in 60_000..60_005 {
            let draft = message(self.kept.text("a remote message", size));
            batch.push(far.build(&self.room, draft.after([batch.last().unwrap()])).await?);
        }
        far.deliver(&self.room, &batch).await.map(drop)
    }

    async fn redact_what_is_owed(&mut self, server: &Launched, gone: &RemoteServer) -> Result<()> {
        let room = self.ann.create_room(json!({ "preset": "public_chat" })).await?;
        gone.join(&room, &gone.user("gus")).await?;
        gone.limit_requests(10_000);
        let aside = self.ann.say(&room, &self.erased.text("a message set aside", 20_000)).await?;
        until_logged(server, "what a server would not take").await?;
        gone.set_offline(true);
        let queued = self.ann.say(&room, &self.erased.text("a queued message", 0)).await?;
        let topic = json!({ "topic": self.erased.text("a queued topic", 0) });
        let topic = self.ann.set_state(&room, "m.room.topic", "", topic).await?;
        for event in [aside, queued, topic] {
            let reason = json!({ "reason": self.erased.text("a queued reason", 0) });
            let redaction = redact(&self.ann, &room, &event, reason).await?;
            redact(&self.ann, &room, &redaction, json!({})).await?;
        }
        Ok(())
    }

    async fn acknowledge_to_device(&mut self, far: &RemoteServer) -> Result<()> {
        let Self { ann, erased, kept, .. } = self;
        let send = async |user: &str, content| {
            let path = format!("/sendToDevice/x.secret/{}", rand::random::<u64>());
            ann.put(&path, json!({ "messages": { user: { "*": content } } })).await
        };
        for size in SIZES {
            send(&ann.user_id, erased.content("a to-device message", size)).await?;
            send(BOB, erased.content("a to-device message for another server", size)).await?;
        }
        let content = erased.content("a to-device message from another server", 0);
        let edu = json!({ "edu_type": "m.direct_to_device", "content": {
            "sender": BOB, "type": "x.secret", "message_id": "1",
            "messages": { &ann.user_id: { "*": content } },
        }});
        far.transaction(Vec::new(), vec![edu]).await?;
        let mut syncer = ann.syncer(Dialect::Classic, false);
        ensure!(list(&syncer.sync().await?["to_device"]["events"]).len() == SIZES.len() + 1);
        syncer.sync().await?;
        send(&ann.user_id, kept.content("a to-device message", 0)).await.map(drop)
    }

    /// The week of a message for another server begins then. Until then, each restart sends it again.
    async fn until_taking_is_stored(
        &self,
        server: &mut Launched,
        far: &RemoteServer,
    ) -> Result<()> {
        let count = |kind: &str| {
            far.received_edus().iter().filter(|edu| edu["content"]["type"] == kind).count()
        };
        while count("x.secret") < SIZES.len() {
            sleep(POLL_INTERVAL).await;
        }
        for round in 1..10 {
            sleep(Duration::from_secs(3 * round)).await;
            server.kill_all();
            let (taken, mark) = (count("x.secret"), format!("x.mark{round}"));
            server.restart().await?;
            server.settle().await?;
            // It follows whatever is sent again.
            let messages = json!({ "messages": { BOB: { "*": {} } } });
            self.ann.put(&format!("/sendToDevice/{mark}/{round}"), messages).await?;
            while count(&mark) == 0 {
                sleep(POLL_INTERVAL).await;
            }
            if count("x.secret") == taken {
                return Ok(());
            }
        }
        bail!("the taking is never stored")
    }

    async fn keep_writing(&mut self) {
        while let Ok(event) = self.ann.say(&self.room, "meanwhile").await {
            self.acknowledged.push(event);
            sleep(POLL_INTERVAL).await;
        }
    }

    /// The room's events, and the to-device messages that wait.
    async fn read(&self) -> Result<(Vec<[Value; 2]>, Value)> {
        let page = self.ann.get(&format!("/rooms/{}/messages?dir=f&limit=100", self.room)).await?;
        let events = list(&page["chunk"]).iter();
        let events = events.map(|event| ["event_id", "content"].map(|it| event[it].clone()));
        let sync = self.ann.syncer(Dialect::Classic, false).sync().await?;
        Ok((events.collect(), sync["to_device"]["events"].clone()))
    }
}

async fn redact(by: &Device, room: &str, event: &str, content: Value) -> Result<String> {
    let path = format!("/rooms/{room}/redact/{event}/{}", rand::random::<u64>());
    Ok(by.put(&path, content).await?["event_id"].as_str().unwrap().into())
}

async fn until_logged(server: &Launched, words: &str) -> Result<()> {
    let logged = async {
        while !server.log().contains(words) {
            sleep(POLL_INTERVAL).await;
        }
    };
    ensure!(timeout(PATIENCE, logged).await.is_ok(), "no \"{words}\": {}", server.log_tail());
    Ok(())
}

/// Holds the failpoints that the server will have when it next starts.
struct Calendar(tempfile::NamedTempFile);

impl Calendar {
    async fn start(topology: Topology, remotes: &Remotes, more: &str) -> Result<(Self, Launched)> {
        let calendar = Self(tempfile::NamedTempFile::new()?);
        calendar.set_day(0, more)?;
        let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), topology);
        let file = calendar.0.path().display().to_string();
        let wrapper = ["sh", "-c", r#"exec env "FAILPOINTS=$(cat "$0")" "$@""#, &file];
        launch.wrapper = wrapper.map(Into::into).into();
        Ok((calendar, launch.start(remotes).await?))
    }

    fn set_day(&self, day: usize, more: &str) -> Result<()> {
        Ok(fs::write(&self.0, format!("erasure.days_ahead=return({day});{more}"))?)
    }
}

/// Leaves the server stopped.
async fn restart_until_gone(server: &mut Launched, erased: &Secrets) -> Result<()> {
    restart_until_gone_from(server, &server.data_dir(), erased).await
}

async fn restart_until_gone_from(
    server: &mut Launched,
    folder: &Path,
    erased: &Secrets,
) -> Result<()> {
    server.kill_all();
    server.restart().await?;
    let gone = async {
        while erased.found_in(folder).is_ok_and(|found| !found.is_empty()) {
            sleep(10 * POLL_INTERVAL).await;
        }
    };
    drop(timeout(PATIENCE, gone).await);
    server.kill_all();
    assert_eq!(erased.found_in(folder)?, BTreeSet::new(), "{}", server.log_tail());
    Ok(())
}

async fn a_week_of_crashes(topology: Topology, is_idle: bool) -> Result<()> {
    let remotes = Remotes::start(&["far.test", "gone.test"]).await?;
    let (calendar, mut server) = Calendar::start(topology, &remotes, "").await?;
    let mut story = Story::tell(&server, &remotes).await?;
    let folder = server.data_dir();
    // An acknowledgement is stored after its sync has been answered.
    while list(&story.read().await?.1).len() > 1 {
        sleep(POLL_INTERVAL).await;
    }
    let (events, mail) = story.read().await?;
    ensure!(story.erased.are_all_in(&folder)?, "the search is blind");
    story.until_taking_is_stored(&mut server, remotes.get("far.test")?).await?;

    for (day, (step, action)) in (1..).zip(CRASHES) {
        server.kill_all();
        calendar.set_day(day, &format!("{step}={action}"))?;
        // It may crash before it serves.
        let writes = server.restart().await.is_ok() && !is_idle;
        let panic = format!("failpoint {step} panic");
        tokio::select! {
            crashed = until_logged(&server, &panic) => crashed?,
            () = story.keep_writing(), if writes => until_logged(&server, &panic).await?,
        }
    }
    calendar.set_day(7, "")?;
    restart_until_gone(&mut server, &story.erased).await?;
    ensure!(story.kept.are_all_in(&folder)?, "the search is blind in the new files");

    server.restart().await?;
    server.settle().await?;
    let (events_now, mail_now) = story.read().await?;
    ensure!(events_now.starts_with(&events) && mail_now == mail);
    for event in &story.acknowledged {
        story.ann.get(&format!("/rooms/{}/event/{event}", story.room)).await?;
    }
    ensure!(!server.log().contains("damaged"), "{}", server.log());
    Ok(())
}

#[tokio::test]
async fn on_one_idle_node() -> Result<()> {
    a_week_of_crashes(Topology::Serve, true).await
}

#[tokio::test]
async fn on_a_cluster_under_writes() -> Result<()> {
    a_week_of_crashes(Topology::Cluster { log: 1, store: 3, relay: 0, sync: 1 }, false).await
}

/// The files are replaced while the `held` step has yet to come, and the clock then stands still.
async fn after_a_long_stop(held: &str) -> Result<()> {
    let remotes = Remotes::start(&["far.test", "gone.test"]).await?;
    let (calendar, mut server) = Calendar::start(Topology::Serve, &remotes, "").await?;
    let mut story = Story::tell(&server, &remotes).await?;
    // The stop may come before their taking is stored. They are then taken anew, and not overdue.
    story.erased.0.retain(|(what, _)| !what.contains("for another server"));
    while list(&story.read().await?.1).len() > 1 {
        sleep(POLL_INTERVAL).await;
    }
    server.kill_all();
    calendar.set_day(30, held)?;
    server.restart().await?;
    until_logged(&server, "rewrote the rows that were due").await?;
    until_logged(&server, "replaced the files of the Raft logs").await?;
    ensure!(!story.erased.found_in(&server.data_dir())?.is_empty(), "the step was not held");
    calendar.set_day(30, "")?;
    restart_until_gone(&mut server, &story.erased).await
}

#[tokio::test]
async fn after_a_long_stop_a_late_sweep_is_followed_by_a_rewrite() -> Result<()> {
    after_a_long_stop("erasure.sweep=return").await
}

#[tokio::test]
async fn after_a_long_stop_a_late_check_of_what_is_set_aside_is_followed_by_a_rewrite() -> Result<()>
{
    after_a_long_stop("Command.RedactMissed=panic").await
}

#[tokio::test]
async fn after_a_long_stop_a_late_purge_is_followed_by_new_files() -> Result<()> {
    after_a_long_stop("erasure.purge=return").await
}

/// Behind relays, release 0.1.0 put bodies into the log's entries. Today only a typist's name is there.
#[tokio::test]
async fn a_node_of_the_log_keeps_no_old_entries() -> Result<()> {
    let (remotes, mut erased) = (Remotes::start(&["far.test"]).await?, Secrets::default());
    let topology = Topology::Cluster { log: 1, store: 1, relay: 0, sync: 1 };
    let (calendar, mut server) = Calendar::start(topology, &remotes, "").await?;
    let ann = server.homeserver.register(&erased.text("a typist's name", 0)).await?;
    let typing = format!("/rooms/{}/typing/{}", ann.create_room(json!({})).await?, ann.user_id);
    ann.put(&typing, json!({ "typing": true, "timeout": 60_000 })).await?;
    ann.put(&typing, json!({ "typing": false })).await?;
    let folder = server.data_dir().join("data/log-1");
    ensure!(erased.are_all_in(&folder)?, "the search is blind");
    calendar.set_day(30, "")?;
    restart_until_gone_from(&mut server, &folder, &erased).await?;
    server.restart().await?;
    server.settle().await?;
    ann.create_room(json!({})).await.map(drop)
}

#[tokio::test]
async fn an_invites_copy_of_state_goes_with_the_invite_or_with_a_redaction() -> Result<()> {
    let remotes = Remotes::start(&["far.test"]).await?;
    let (calendar, mut server) = Calendar::start(Topology::Serve, &remotes, "").await?;
    let (far, ann) = (remotes.get("far.test")?, server.homeserver.register("ann").await?);
    let (ben, mut erased) = (server.homeserver.register("ben").await?, Secrets::default());
    let name = |name| Draft::state(BOB, "m.room.name", "", json!({ "name": name }));
    let mut named_room = async |what| {
        let room = far.create_room(BOB, "11", "public")?;
        far.build(&room, Draft::state(BOB, "m.room.topic", "", json!({ "topic": "kept" }))).await?;
        let named = far.build(&room, name(erased.text(what, 0))).await?;
        anyhow::Ok((room, named))
    };
    let accepted = named_room("the name in an accepted invite").await?;
    let (declined, _) = named_room("the name in a declined invite").await?;
    let (replaced, _) = named_room("the name in a replaced invite").await?;
    let (withdrawn, _) = named_room("the name in a withdrawn invite").await?;
    let open = named_room("the name in an open invite").await?;
    let held = named_room("the name in a held invite").await?;
    let redact = async |room: &str, event: &str| {
        far.send(room, Draft::new(BOB, "m.room.redaction", json!({ "redacts": event }))).await
    };

    let content = json!({ "membership": "invite", "reason": erased.text("an invite's reason", 0) });
    let invite = Draft::state(BOB, "m.room.member", &ann.user_id, content);
    let invite = far.invite_by(&accepted.0, BOB, invite).await?;
    ben.post(&format!("/join/{}?via=far.test", held.0), json!({})).await?;
    for room in [&declined, &replaced, &withdrawn, &open.0] {
        far.invite(room, BOB, &ann.user_id).await?;
    }
    ann.post(&format!("/rooms/{}/join", accepted.0), json!({})).await?;
    ann.post(&format!("/rooms/{declined}/leave"), json!({})).await?;
    far.build(&replaced, name("Another".into())).await?;
    far.invite(&replaced, BOB, &ann.user_id).await?;
    let withdrawal = far.build(&withdrawn, Draft::member(BOB, &ann.user_id, "leave")).await?;
    far.deliver(&withdrawn, &[withdrawal]).await?;
    ben.post(&format!("/join/{}?via=far.test", open.0), json!({})).await?;
    ann.syncer(Dialect::Classic, false).sync().await?;
    // This redaction does not cite the held invite, which therefore never arrives.
    let crossing = Draft::new(BOB, "m.room.redaction", json!({ "redacts": held.1 }));
    let crossing = far.build(&held.0, crossing).await?;
    far.invite(&held.0, BOB, &ann.user_id).await?;
    far.deliver(&held.0, &[crossing]).await?;
    for (room, event) in [(&accepted.0, &accepted.1), (&accepted.0, &invite), (&open.0, &open.1)] {
        redact(room, event).await?;
    }

    let sync = ann.syncer(Dialect::Classic, false).sync().await?;
    let shown = |room: &str| sync["rooms"]["invite"][room]["invite_state"].to_string();
    ensure!(shown(&open.0).contains("kept") && !shown(&open.0).contains("m.room.name"), "{sync}");
    ensure!(shown(&replaced).contains("Another"), "{sync}");
    ensure!(erased.are_all_in(&server.data_dir())?, "the search is blind");
    calendar.set_day(30, "")?;
    restart_until_gone(&mut server, &erased).await
}

#[tokio::test]
async fn an_open_invite_keeps_what_was_redacted_in_a_room_that_we_are_not_in() -> Result<()> {
    let remotes = Remotes::start(&["far.test"]).await?;
    let (_calendar, server) = Calendar::start(Topology::Serve, &remotes, "").await?;
    let (far, ann) = (remotes.get("far.test")?, server.homeserver.register("ann").await?);
    let room = far.create_room(BOB, "11", "invite")?;
    let name = Draft::state(BOB, "m.room.name", "", json!({ "name": "A regret" }));
    let named = far.build(&room, name).await?;
    far.invite(&room, BOB, &ann.user_id).await?;
    // The redaction is owed to the room's servers only.
    far.build(&room, Draft::new(BOB, "m.room.redaction", json!({ "redacts": named }))).await?;
    let sync = ann.syncer(Dialect::Classic, false).sync().await?;
    ensure!(sync["rooms"]["invite"][&room].to_string().contains("A regret"));
    Ok(())
}

#[tokio::test]
async fn a_to_device_message_goes_although_its_acknowledgement_fails_at_first() -> Result<()> {
    let (remotes, loss) = (Remotes::start(&["far.test"]).await?, "Command.AcknowledgeToDevice");
    let (calendar, mut server) =
        Calendar::start(Topology::Serve, &remotes, &format!("{loss}=2*panic")).await?;
    let (ann, mut erased) = (server.homeserver.register("ann").await?, Secrets::default());
    let messages = json!({ &ann.user_id: { "*": erased.content("a to-device message", 0) } });
    ann.put("/sendToDevice/x.secret/1", json!({ "messages": messages })).await?;
    let mut syncer = ann.syncer(Dialect::Classic, false);
    ensure!(list(&syncer.sync().await?["to_device"]["events"]).len() == 1);
    syncer.sync().await?;
    until_logged(&server, "the owed acknowledgements of to-device messages are stored").await?;

    calendar.set_day(30, "")?;
    restart_until_gone(&mut server, &erased).await?;
    server.restart().await?;
    let sync = ann.syncer(Dialect::Classic, false).sync().await?;
    ensure!(list(&sync["to_device"]["events"]).is_empty());
    Ok(())
}
