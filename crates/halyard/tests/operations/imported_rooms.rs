//! Rooms that an operator imports, and the simulator's set-up when answers get lost.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use anyhow::Result;
use halyard_sim::Method;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::{
    accounts::{BCRYPT_HASH, admin_listener, closed_site, import, post},
    site::{SERVER, Site, halyard, output},
};

#[tokio::test]
async fn rooms_are_made_with_their_members_or_not_at_all_and_only_once() -> Result<()> {
    let site = closed_site().await?;
    let admin = admin_listener(&site).await?;
    let names = Vec::from_iter((0..40).map(|n| format!("@u{n}:{SERVER}")));
    let accounts = names.iter().map(|name| json!({ "user": name, "password_hash": BCRYPT_HASH }));
    import(&admin, &accounts.collect()).await?;
    let room = |key: &str, settings: Value, members: &[String]| {
        let creator = &names[0];
        json!({ "key": key, "creator": creator, "created_ts": 1, "settings": settings, "members": members })
    };
    let open = |version: &str, alias: &str| json!({ "preset": "public_chat", "room_version": version, "room_alias_name": alias });
    let batch = json!({ "rooms": [
        room("a", open("11", "old"), &names[1..]),
        room("b", open("12", "new"), &names[1..3]),
        room("c", json!({ "preset": "private_chat" }), &names[1..3]),
        room("d", open("12", "d"), &[names[1].clone(), format!("@nobody:{SERVER}")]),
        room("e", open("12", "e"), &["@u1:elsewhere.test".into()]),
        room("f", json!({ "invite": [names[1]] }), &[]),
        room("g", json!({ "preset": 7 }), &[]),
    ]});

    let at_once =
        futures::future::try_join_all((0..4).map(|_| post(&admin, "rooms", batch.clone())));
    let mut answers = at_once.await?;
    answers.push(post(&admin, "rooms", batch.clone()).await?);
    assert!(answers.iter().all(|answer| *answer == answers[0]), "{answers:?}");
    let rooms = answers[0].1["rooms"].as_array().expect("it lists them");
    let codes = Vec::from_iter(rooms.iter().map(|room| room["errcode"].as_str().unwrap_or("made")));
    let param = "M_INVALID_PARAM";
    assert_eq!(codes, ["made", "made", "M_FORBIDDEN", "M_NOT_FOUND", param, param, "M_BAD_JSON"]);

    let taken = json!({ "rooms": [room("h", open("12", "new"), &[])] });
    assert_eq!(post(&admin, "rooms", taken).await?.1["rooms"][0]["errcode"], "M_ROOM_IN_USE");
    let many = json!({ "rooms": vec![room("i", json!({}), &[]); 1001] });
    assert_eq!(post(&admin, "rooms", many).await?.0, 413);
    for user in ["u0", "u1"] {
        let device = site.homeserver.login(user).await?;
        let joined = device.get("/joined_rooms").await?;
        assert_eq!(joined["joined_rooms"].as_array().map(Vec::len), Some(2));
        let old = device.get(&format!("/directory/room/%23old:{SERVER}")).await?;
        assert_eq!(old["room_id"], rooms[0]["room_id"]);
        let state = device.state(old["room_id"].as_str().unwrap_or_default()).await?;
        let own = state.iter().find(|event| event["state_key"] == device.user_id);
        assert_eq!(own.unwrap()["content"], json!({ "membership": "join", "displayname": user }));
        assert_eq!(state.len(), 6 + names.len());
    }

    let (creator, alias) =
        (site.homeserver.login("u0").await?, format!("/directory/room/%23old:{SERVER}"));
    creator.call(Method::DELETE, &alias, None).await?;
    assert_eq!(post(&admin, "rooms", batch).await?, answers[0]);
    assert_eq!(creator.request(Method::GET, &alias, None).await?.status, 404);
    Ok(())
}

#[tokio::test]
async fn a_room_that_was_refused_can_be_corrected_and_keeps_no_alias() -> Result<()> {
    let site = closed_site().await?;
    let admin = admin_listener(&site).await?;
    let [ann, bob] = ["ann", "bob"].map(|name| format!("@{name}:{SERVER}"));
    import(&admin, &json!([{ "user": ann, "password_hash": BCRYPT_HASH }, { "user": bob }]))
        .await?;
    let outcome = async |key: &str, created_ts: u64, settings: Value| {
        let room = json!({ "key": key, "creator": ann, "created_ts": created_ts, "settings": settings, "members": [bob] });
        let answer = post(&admin, "rooms", json!({ "rooms": [room] })).await?.1;
        anyhow::Ok(answer["rooms"][0]["errcode"].as_str().unwrap_or("made").to_owned())
    };
    let (device, open) = (site.homeserver.login("ann").await?, json!({ "preset": "public_chat" }));
    for key in ["taken", "free"] {
        let closed = json!({ "preset": "private_chat", "room_alias_name": key });
        assert_eq!(outcome(key, 1, closed).await?, "M_FORBIDDEN");
    }
    device.create_room(json!({ "room_alias_name": "taken" })).await?;
    for key in ["taken", "free"] {
        assert_eq!(outcome(key, 1, open.clone()).await?, "made");
    }
    let alias = format!("/directory/room/%23free:{SERVER}");
    assert_eq!(device.request(Method::GET, &alias, None).await?.status, 404);

    assert_eq!(outcome("microseconds", 1_700_000_000_000_000, open).await?, "M_INVALID_PARAM");
    let deep = (0..110).fold(json!({}), |inner, _| json!({ "in": inner }));
    let deep = json!({ "preset": "public_chat", "creation_content": deep });
    assert_eq!(outcome("deep", 1, deep).await?, "M_BAD_JSON");
    Ok(())
}

/// Passes requests on, and hangs up in place of every third answer to one that makes something.
async fn losing_answers(url: &str, lost: Arc<AtomicUsize>) -> Result<String> {
    let server = url.trim_start_matches("http://").trim_end_matches('/').to_owned();
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let (url, made) = (format!("http://{}", listener.local_addr()?), Arc::new(AtomicUsize::new(0)));
    let relay = async move |mut client: TcpStream| -> Result<()> {
        let mut server = TcpStream::connect(&server).await?;
        let (mut request, mut answer, mut loses) = (vec![0; 1 << 16], vec![0; 1 << 16], false);
        loop {
            tokio::select! {
                Ok(length @ 1..) = client.read(&mut request) => {
                    let paths = ["/accounts", "/rooms", "/members", "/_matrix/client/v3/createRoom"];
                    let is_to = |path| request[..length].starts_with(format!("POST {path} ").as_bytes());
                    loses |= paths.into_iter().any(is_to) && made.fetch_add(1, Relaxed).is_multiple_of(3);
                    server.write_all(&request[..length]).await?;
                }
                Ok(length @ 1..) = server.read(&mut answer) => match loses {
                    true => break,
                    false => client.write_all(&answer[..length]).await?,
                },
                else => return Ok(()),
            }
        }
        lost.fetch_add(1, Relaxed);
        Ok(())
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let relay = relay.clone();
            tokio::spawn(async move { relay(client).await });
        }
    });
    Ok(url)
}

#[tokio::test]
async fn the_simulator_leaves_no_second_room_when_answers_get_lost() -> Result<()> {
    let mut site = Site::planned(&["node-1"]).await?;
    site.start(&["node-1"])?;
    site.settle().await?;
    let [admin_url, password] = admin_listener(&site).await?;
    let workload = "seed = 1
        duration_s = 0.5
        prompt_s = 25
        target = { start = 'serve' }
        rooms = [{ count = 300, members = 2, messages_per_s = 5 }, { members = 170 }]
        [population]
        accounts = 170
        devices = 85
        passwords = false
        audited = 0.1
        clients = [{ dialect = 'classic' }]";
    for (imports, rooms) in [(true, "count = 300"), (false, "count = 12")] {
        fs::write(site.path("workload.toml"), workload.replace("count = 300", rooms))?;
        let lost = Arc::new(AtomicUsize::new(0));
        let mut sim = halyard();
        sim.args(["sim", "run", "--json", "--server-name", SERVER]).arg(site.path("workload.toml"));
        sim.args(["--url", &losing_answers(&site.homeserver.urls()[0], lost.clone()).await?]);
        if imports {
            sim.args(["--admin", &losing_answers(&admin_url, lost.clone()).await?]);
        }
        let report = output(sim.env("HALYARD_ADMIN_PASSWORD", &password), "").await?;
        assert_eq!(serde_json::from_str::<Value>(&report)?["passed"], true);
        assert!(lost.load(Relaxed) >= 3);
    }
    Ok(())
}

#[tokio::test]
async fn entries_with_one_key_and_another_version_or_type_are_other_rooms() -> Result<()> {
    let site = closed_site().await?;
    let (admin, ann) = (admin_listener(&site).await?, format!("@ann:{SERVER}"));
    import(&admin, &json!([{ "user": ann }])).await?;
    let room = |version: &str, content: Value| {
        let settings = json!({ "room_version": version, "creation_content": content });
        json!({ "key": "staff", "creator": ann, "created_ts": 1, "settings": settings })
    };
    let space = json!({ "type": "m.space" });
    let batch =
        json!({ "rooms": [room("11", json!({})), room("11", space), room("10", json!({}))] });
    let made = post(&admin, "rooms", batch.clone()).await?;
    let ids =
        made.1["rooms"].as_array().into_iter().flatten().filter_map(|it| it["room_id"].as_str());
    assert_eq!(std::collections::BTreeSet::from_iter(ids).len(), 3, "{made:?}");
    assert_eq!(post(&admin, "rooms", batch).await?, made);
    Ok(())
}
