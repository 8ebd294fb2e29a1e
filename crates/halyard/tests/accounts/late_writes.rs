//! Neither a write that was given up on, nor a job that runs again, lands over a later write.

use anyhow::Context;
use futures::future::try_join_all;
use halyard_sim::kill;
use nix::{sys::signal::Signal, unistd::Pid};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};

use super::*;

const BACKUP: &str = "m.megolm_backup.v1.curve25519-aes-sha2";

async fn cluster() -> Result<Stage> {
    Stage::launch(Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::CLUSTER)).await
}

/// Processes that stand still until this is dropped.
struct Paused(Vec<Pid>);

impl Paused {
    fn new(s: &Stage, role: &str, which: std::ops::Range<usize>) -> Result<Self> {
        let mut nodes = s.server.nodes()?;
        nodes.retain(|node| node.roles == [role]);
        let pids = nodes[which].iter().map(|node| Pid::from_raw(node.pid.cast_signed()));
        let paused = Self(pids.collect());
        paused.0.iter().try_for_each(|pid| kill(*pid, Signal::SIGSTOP))?;
        Ok(paused)
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        self.0.iter().for_each(|pid| _ = kill(*pid, Signal::SIGCONT));
    }
}

/// A path that takes a value by `PUT` and gives it back by `GET`.
struct Setting {
    path: String,
    pointer: &'static str,
    body: Value,
}

impl Setting {
    async fn of_each_kind(s: &Stage) -> Result<Vec<Self>> {
        let (user, room) = (&s.ann.user_id, s.room().await?);
        let backup = json!({ "algorithm": BACKUP, "auth_data": { "v": "" } });
        let made = s.ann.post("/room_keys/version", backup.clone()).await?;
        let version = made["version"].as_str().expect("a version");
        let mut all = vec![
            (format!("/profile/{user}/displayname"), "/displayname", json!({ "displayname": "" })),
            (
                format!("/devices/{}", s.ann.device_id),
                "/display_name",
                json!({ "display_name": "" }),
            ),
            (
                "/pushrules/global/content/a".into(),
                "/pattern",
                json!({ "pattern": "", "actions": [] }),
            ),
            (format!("/room_keys/version/{version}"), "/auth_data/v", backup),
        ];
        for n in 0..4 {
            let paths =
                [format!("/user/{user}/account_data/{n}"), format!("/rooms/{room}/state/a/{n}")];
            all.extend(paths.map(|path| (path, "/v", json!({ "v": "" }))));
        }
        Ok(all.into_iter().map(|(path, pointer, body)| Self { path, pointer, body }).collect())
    }

    fn with(&self, value: &str) -> Value {
        let mut body = self.body.clone();
        *body.pointer_mut(self.pointer).expect("the body has a place for it") = value.into();
        body
    }

    async fn begin(&self, s: &Stage, value: &str) -> Result<TcpStream> {
        begin(s, Method::PUT, &self.path, &self.with(value)).await
    }
}

/// Sends a request of Ann's to the first worker, and leaves the connection for the caller to end.
async fn begin(s: &Stage, method: Method, path: &str, body: &Value) -> Result<TcpStream> {
    let (url, body) = (s.server.homeserver.urls().remove(0), body.to_string());
    let mut stream = TcpStream::connect(url.strip_prefix("http://").context("a URL")?).await?;
    let request = format!(
        "{method} /_matrix/client/v3{path} HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\
         Authorization: Bearer {}\r\nContent-Length: {}\r\n\r\n{body}",
        s.ann.access_token,
        body.len(),
    );
    stream.write_all(request.as_bytes()).await?;
    Ok(stream)
}

async fn set_all(s: &Stage, settings: &[Setting], value: &str) -> Result<()> {
    let ann = s.ann.via(1);
    try_join_all(settings.iter().map(|it| ann.put(&it.path, it.with(value)))).await.map(drop)
}

/// Waits until the first worker is done with the early writes.
async fn expect_all(
    s: &Stage,
    settings: &[Setting],
    early: Vec<TcpStream>,
    due: &str,
) -> Result<()> {
    for mut stream in early {
        stream.read_to_end(&mut Vec::new()).await?;
    }
    for Setting { path, pointer, .. } in settings {
        assert_eq!(s.ann.get(path).await?.pointer(pointer), Some(&json!(due)), "{path}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_was_given_up_on_never_lands_over_a_later_one() -> Result<()> {
    let s = cluster().await?;
    let settings = Setting::of_each_kind(&s).await?;
    let begin_all = || try_join_all(settings.iter().map(|it| it.begin(&s, "given up on")));

    // The stores come back as the client gives up, once by hanging up and once without a sign.
    for hangs_up in [true, false] {
        let paused = Paused::new(&s, "store", 0..2)?;
        let mut early = begin_all().await?;
        sleep(Duration::from_secs(3)).await;
        try_join_all(early.iter_mut().filter(|_| hangs_up).map(TcpStream::shutdown)).await?;
        let value = format!("later, {hangs_up}");
        let resume = async {
            sleep(Duration::from_millis(300)).await;
            drop(paused);
            Ok(())
        };
        futures::try_join!(set_all(&s, &settings, &value), resume)?;
        expect_all(&s, &settings, early, &value).await?;
    }

    // The worker reads the early writes only afterwards, and the later ones changed nothing.
    let paused = Paused::new(&s, "sync", 0..1)?;
    let mut early = begin_all().await?;
    try_join_all(early.iter_mut().map(TcpStream::shutdown)).await?;
    set_all(&s, &settings, "later, false").await?;
    drop(paused);
    expect_all(&s, &settings, early, "later, false").await
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_lay_unread_in_an_open_connection_never_lands_late() -> Result<()> {
    let s = cluster().await?;
    let settings = Setting::of_each_kind(&s).await?;
    let worker = Paused::new(&s, "sync", 0..1)?;
    let early = try_join_all(settings.iter().map(|it| it.begin(&s, "given up on"))).await?;
    sleep(Duration::from_secs(3)).await;
    set_all(&s, &settings, "later").await?;
    drop(worker);
    expect_all(&s, &settings, early, "later").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_whose_hang_up_is_stuck_behind_a_full_socket_never_lands_late() -> Result<()> {
    let s = cluster().await?;
    let path = format!("/user/{}/account_data/piped", s.ann.user_id);
    let settings = [Setting { path, pointer: "/v", body: json!({ "v": "" }) }];
    let worker = Paused::new(&s, "sync", 0..1)?;
    let mut early = settings[0].begin(&s, "given up on").await?;
    while early.try_write(&[b' '; 1 << 16]).is_ok() {}
    early.shutdown().await?;
    set_all(&s, &settings, "later").await?;
    drop(worker);
    // The worker closes on unread bytes, so its answer may be lost to a reset.
    _ = early.read_to_end(&mut Vec::new()).await;
    expect_all(&s, &settings, Vec::new(), "later").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_waited_long_for_its_stamp_never_lands_over_a_later_one() -> Result<()> {
    let s = cluster().await?;
    let path = format!("/user/{}/account_data/slow", s.ann.user_id);
    let settings = [Setting { path, pointer: "/v", body: json!({ "v": "" }) }];

    // The first worker has yet to look up Ann's session, and the connection stays open.
    let stores = Paused::new(&s, "store", 0..3)?;
    let early = settings[0].begin(&s, "given up on").await?;
    sleep(Duration::from_secs(3)).await;
    let worker = Paused::new(&s, "sync", 0..1)?;
    drop(stores);
    set_all(&s, &settings, "later").await?;
    drop(worker);
    expect_all(&s, &settings, vec![early], "later").await
}

#[tokio::test(flavor = "multi_thread")]
async fn one_time_keys_that_were_given_up_on_never_join_a_new_identity() -> Result<()> {
    let s = cluster().await?;
    upload_identity(&s.ann).await?;
    let paused = Paused::new(&s, "sync", 0..1)?;
    let stale = json!({ "one_time_keys": { format!("{OLM}:old"): { "key": "old" } } });
    let mut early = begin(&s, Method::POST, "/keys/upload", &stale).await?;
    early.shutdown().await?;
    let mut identity = upload_identity(&s.ann.via(1)).await?;
    identity["keys"] = json!({ format!("ed25519:{}", s.ann.device_id): "new" });
    s.ann.via(1).post("/keys/upload", json!({ "device_keys": identity })).await?;
    drop(paused);
    early.read_to_end(&mut Vec::new()).await?;
    let counts = s.ann.post("/keys/upload", json!({})).await?;
    assert_eq!(counts["one_time_key_counts"][OLM], 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_that_race_for_one_key_are_all_taken() -> Result<()> {
    let s = cluster().await?;
    for setting in Setting::of_each_kind(&s).await?.iter().take(6) {
        let write =
            async |n: usize| s.ann.via(n).put(&setting.path, setting.with(&n.to_string())).await;
        try_join_all((0..8).map(write)).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_name_never_returns_to_a_room() -> Result<()> {
    let s = cluster().await?;
    let (ann, user) = (&s.ann, &s.ann.user_id);
    let rooms = try_join_all((0..40).map(|_| ann.create_room(json!({})))).await?;
    let path = |room| format!("/rooms/{room}/state/m.room.member/{user}");
    let profile = format!("/profile/{user}/displayname");
    let rename = |name: &str| ann.put(&profile, json!({ "displayname": name }));
    let expect = async |rooms: &[String], due: &str| {
        for room in rooms {
            assert_eq!(ann.get(&path(room.clone())).await?["displayname"], due, "in {room}");
        }
        anyhow::Ok(())
    };
    let await_rename = async |rooms: &[String], due: &str| {
        for room in rooms {
            let shows = async || Ok(ann.get(&path(room.clone())).await?["displayname"] == due);
            eventually("the rename to reach every room", shows).await?;
        }
        anyhow::Ok(())
    };

    // One of the stores leads the account, and is paused with its job under way.
    for store in 0..3 {
        let (nicknamed, others) = rooms.split_at(10);
        let [first, second] = ["first", "second"].map(|name| format!("{name} {store}"));
        rename(&first).await?;
        let paused = Paused::new(&s, "store", store..store + 1)?;
        rename(&second).await?;
        let nickname = json!({ "membership": "join", "displayname": "nickname" });
        let name = async |room: &String| ann.put(&path(room.clone()), nickname.clone()).await;
        try_join_all(nicknamed.iter().map(name)).await?;
        await_rename(others, &second).await?;
        drop(paused);
        s.server.settle().await?;
        expect(others, &second).await?;
        expect(nicknamed, "nickname").await?;
    }
    Ok(())
}

#[tokio::test]
async fn read_markers_that_are_refused_set_none_of_them() -> Result<()> {
    let s = Stage::new().await?;
    let room = s.room().await?;
    let (said, before) = (s.bob.say(&room, "hello").await?, sync(&s.ann, &Value::Null).await?);
    let marks = json!({ "m.fully_read": said, "m.read": said, "m.read.private": "$unknown" });
    let path = format!("/rooms/{room}/read_markers");
    assert_eq!(attempt(&s.ann, Method::POST, &path, marks).await?, "404 M_NOT_FOUND");
    let after = sync(&s.ann, &before).await?;
    assert_eq!(after["rooms"]["join"][&room], Value::Null);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn typing_and_forgetting_that_were_given_up_on_do_not_undo_what_followed() -> Result<()> {
    let s = cluster().await?;
    let (ann, bob, room) = (s.ann.via(1), s.bob.via(1), s.room().await?);
    let left = bob.create_room(json!({ "preset": "public_chat" })).await?;
    let visit = async || {
        ann.join(&left).await?;
        ann.post(&format!("/rooms/{left}/leave"), json!({})).await
    };
    visit().await?;
    let typing = format!("/rooms/{room}/typing/{}", ann.user_id);

    let paused = Paused::new(&s, "sync", 0..1)?;
    let mut early = [
        begin(&s, Method::POST, &format!("/rooms/{left}/forget"), &json!({})).await?,
        begin(&s, Method::PUT, &typing, &json!({ "typing": false })).await?,
    ];
    try_join_all(early.iter_mut().map(TcpStream::shutdown)).await?;
    visit().await?;
    ann.put(&typing, json!({ "typing": true, "timeout": 120_000 })).await?;
    drop(paused);
    for stream in &mut early {
        stream.read_to_end(&mut Vec::new()).await?;
    }

    let filter = halyard_sim::escape(r#"{"room":{"include_leave":true}}"#);
    let rooms = ann.get(&format!("/sync?filter={filter}")).await?["rooms"].take();
    let typists = &rooms["join"][&room]["ephemeral"]["events"][0]["content"]["user_ids"];
    assert_eq!((typists, rooms["leave"][&left].is_object()), (&json!([ann.user_id]), true));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn typing_that_is_held_up_for_long_never_lands_over_a_later_notice() -> Result<()> {
    let s = cluster().await?;
    let (ann, bob) = (s.ann.via(1), s.bob.via(1));
    let room = bob.create_room(json!({ "preset": "public_chat" })).await?;
    ann.join(&room).await?;
    let path = format!("/rooms/{room}/typing/{}", ann.user_id);

    // The connection stays open, so nothing tells the first worker that she has moved on.
    let stores = Paused::new(&s, "store", 0..3)?;
    let mut early = begin(&s, Method::PUT, &path, &json!({ "typing": false })).await?;
    sleep(Duration::from_secs(3)).await;
    let worker = Paused::new(&s, "sync", 0..1)?;
    drop(stores);
    ann.put(&path, json!({ "typing": true, "timeout": 120_000 })).await?;
    drop(worker);
    early.read_to_end(&mut Vec::new()).await?;
    let ephemeral = &sync(&bob, &Value::Null).await?["rooms"]["join"][&room]["ephemeral"];
    assert_eq!(ephemeral["events"][0]["content"]["user_ids"], json!([ann.user_id]));

    // Notices whose clients wait are all taken, also when they race.
    let race = async |n: usize| s.ann.via(n).put(&path, json!({ "typing": n % 4 < 2 })).await;
    try_join_all((0..8).map(race)).await.map(drop)
}

/// Ann posts the `early` step, whose answer from the other server is held at `verb` until she has
/// posted the `later` ones. Returns the early step's status.
async fn overtake(s: &Stage, verb: &str, early: &str, later: &[&str], body: Value) -> Result<u16> {
    let held = s.far.hold_answer(verb);
    let go_on = async {
        let _held = held.await?;
        // By now she may have given up without a sign.
        sleep(Duration::from_millis(2100)).await;
        for path in later {
            s.ann.post(path, body.clone()).await?;
        }
        Ok(())
    };
    Ok(futures::try_join!(s.ann.request_once(Method::POST, early, Some(&body)), go_on)?.0.status)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_membership_made_with_another_server_never_lands_over_a_later_one() -> Result<()> {
    let s = Stage::new().await?;
    let (ann, fay) = (&s.ann.user_id, s.far.user("fay"));

    // The second leave changes nothing, and must count all the same.
    let room = s.far.create_room(&fay, "11", "public")?;
    s.far.invite(&room, &fay, ann).await?;
    let [join, leave] = ["join", "leave"].map(|step| format!("/rooms/{room}/{step}"));
    let tips = async |verb| {
        assert_eq!(overtake(&s, verb, &join, &[&leave], json!({})).await?, 503, "at {verb}");
        assert_eq!(s.ann.get("/joined_rooms").await?["joined_rooms"], json!([]), "at {verb}");
        s.far.tips(&room)
    };
    let after_leaving = tips("/make_join/").await?;
    assert_eq!(tips("/make_join/").await?, after_leaving, "the other server was told");
    tips("/send_join/").await?;

    let room = s.far.create_room(&fay, "11", "knock")?;
    let (knock, leave) = (format!("/knock/{room}"), format!("/rooms/{room}/leave"));
    s.ann.post(&knock, json!({})).await?;
    // The first room is still owed a leave, which must not be held in this one's place.
    let send_leave = format!("/send_leave/{room}");
    assert_eq!(overtake(&s, &send_leave, &leave, &[&knock], json!({})).await?, 503);
    assert!(sync(&s.ann, &Value::Null).await?["rooms"]["knock"][&room].is_object());
    assert_eq!(overtake(&s, "/send_knock/", &knock, &[&leave], json!({})).await?, 503);
    assert!(sync(&s.ann, &Value::Null).await?["rooms"]["knock"][&room].is_null());

    let room = s.ann.create_room(json!({})).await?;
    let [invite, ban, unban] = ["invite", "ban", "unban"].map(|it| format!("/rooms/{room}/{it}"));
    let whom = json!({ "user_id": fay });
    assert_eq!(overtake(&s, "/invite/", &invite, &[&ban, &unban], whom).await?, 503);
    let member = s.ann.get(&format!("/rooms/{room}/state/m.room.member/{fay}")).await?;
    assert_eq!(member["membership"], "leave");
    Ok(())
}
