//! Halyard takes over the name of another homeserver, whose users are in federated rooms.

use std::{
    process::{Command, Output},
    time::Duration,
};

use anyhow::{Context, Result};
use halyard_sim::{Dialect, Draft, Launch, Launched, Method, Remotes, Topology, escape};
use ruma::{
    serde::{Base64, base64::Standard},
    signatures::{Ed25519KeyPair, sign_json},
};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{FAY, eventually};

const HALYARD: &str = env!("CARGO_BIN_EXE_halyard");
const ALICE: &str = "@alice:halyard.test";
const BOB: &str = "@bob:halyard.test";

async fn published(url: &str) -> Result<Value> {
    let client = reqwest::Client::builder().no_proxy().build()?;
    let response = client.get(format!("{url}/_matrix/key/v2/server")).send().await?;
    Ok(serde_json::from_str(&response.text().await?)?)
}

fn adopt(server: &Launched, document: &Value) -> Result<Output> {
    admin_with_file(server, &["adopt-keys"], &document.to_string())
}

fn admin_with_file(server: &Launched, command: &[&str], text: &str) -> Result<Output> {
    let file = server.data_dir().join("former");
    std::fs::write(&file, text)?;
    let mut admin = Command::new(HALYARD);
    Ok(admin.args(["admin", "--dir"]).arg(server.data_dir()).args(command).arg(file).output()?)
}

/// A true document, whose key is new but has the id `id`.
fn with_another_key(id: &str) -> Result<Value> {
    let key = Ed25519KeyPair::from_der(&Ed25519KeyPair::generate(), id.replace("ed25519:", ""))?;
    let mut document = serde_json::from_value(json!({
        "server_name": "halyard.test",
        "valid_until_ts": 1,
        "verify_keys": {id: {"key": Base64::<Standard, _>::new(key.public_key()).encode()}},
    }))?;
    sign_json("halyard.test", &key, &mut document)?;
    Ok(serde_json::to_value(document)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn users_rejoin_their_rooms_once_the_former_servers_keys_are_adopted() -> Result<()> {
    let remotes = Remotes::start(&["far.test", "halyard.test"]).await?;
    let [far, former] = [0, 1].map(|index| remotes.servers()[index].clone());
    let keys = published(&former.url()).await?;
    let made_here = former.create_room(ALICE, "12", "public")?;
    far.build(&made_here, Draft::join(FAY)).await?;
    let private = far.create_room(FAY, "10", "invite")?;
    far.build(&private, Draft::member(FAY, ALICE, "invite")).await?;
    former.build(&private, Draft::join(ALICE)).await?;
    former.build(&made_here, Draft::join(BOB)).await?;
    let rooms = [made_here, private];
    for room in &rooms {
        former.build(room, Draft::message(ALICE, "before")).await?;
    }
    former.set_offline(true);

    let mut server = Launch::new(HALYARD, Topology::Serve).start(&remotes).await?;
    let alice = server.homeserver.register("alice").await?;
    let url = server.homeserver.urls().remove(0);
    let mut forged = keys.clone();
    forged["valid_until_ts"] = 1.into();
    for wrong in [forged, published(&far.url()).await?, json!("ed25519 a_key secret")] {
        let refusal = String::from_utf8(adopt(&server, &wrong)?.stderr)?;
        assert!(refusal.contains("must hold what halyard.test gave at"), "{refusal}");
    }
    assert_eq!(published(&url).await?["old_verify_keys"], json!({}));
    let join = format!("/join/{}?via=far.test", escape(&rooms[0]));
    assert_eq!(alice.request(Method::POST, &join, Some(&json!({}))).await?.status, 502);

    assert!(adopt(&server, &keys)?.status.success());
    let (id, key) = keys["verify_keys"].as_object().unwrap().iter().next().unwrap();
    let clash = adopt(&server, &with_another_key(id)?)?;
    let refusal = String::from_utf8(clash.stderr)?;
    assert!(!clash.status.success());
    assert!(refusal.contains(&format!("{id} is already held with a different key")), "{refusal}");
    assert!(adopt(&server, &keys)?.status.success());
    for room in &rooms {
        alice.join_via(room, far.name()).await?;
        let said = alice.say(room, "after").await?;
        let has_it = || far.received_pdus().iter().any(|pdu| pdu.id == said);
        eventually("the far server hears her", has_it).await?;
        let page = alice.get(&format!("/rooms/{}/messages?dir=b&limit=50", escape(room))).await?;
        let events = page["chunk"].as_array().into_iter().flatten();
        let bodies = Vec::from_iter(events.filter_map(|event| event["content"]["body"].as_str()));
        assert_eq!(bodies, ["after", "before"]);
        assert_eq!(published(&url).await?["old_verify_keys"][id]["key"], key["key"]);
        server.restart().await?;
    }

    // The room's state came with Alice's join, and Bob is in it. So only the operator can give out his name.
    let refusal = server.homeserver.register("bob").await.err().context("a stranger is Bob")?;
    assert!(format!("{refusal:#}").contains("M_USER_IN_USE"), "{refusal:#}");
    let imported =
        String::from_utf8(admin_with_file(&server, &["accounts", "import"], "bob")?.stdout)?;
    let mut bob = alice.clone();
    let fields = Vec::from_iter(imported.split_whitespace().map(String::from));
    [bob.user_id, bob.device_id, bob.access_token] = fields.try_into().expect("one device");
    let mut syncer = bob.syncer(Dialect::StateAfter, false);
    syncer.sync().await?;
    assert!(syncer.view.membership(&rooms[0], BOB).is_some_and(|it| it == "join"));

    let late = former.build(&rooms[1], Draft::message(ALICE, "with the retired key")).await?;
    assert!(far.deliver(&rooms[1], &[late]).await.is_err());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_whom_the_former_server_erased_stays_erased_in_rooms_that_come_back() -> Result<()> {
    let remotes = Remotes::start(&["far.test", "halyard.test"]).await?;
    let [far, former] = [0, 1].map(|index| remotes.servers()[index].clone());
    let keys = published(&former.url()).await?;
    let room = &far.create_room(FAY, "11", "public")?;
    for (user, text) in [(ALICE, "to regret"), (BOB, "to keep")] {
        former.build(room, Draft::join(user)).await?;
        former.build(room, Draft::message(user, text)).await?;
        former.build(room, Draft::member(user, user, "leave")).await?;
    }
    former.set_offline(true);

    let server = Launch::new(HALYARD, Topology::Serve).start(&remotes).await?;
    assert!(adopt(&server, &keys)?.status.success());
    for _ in 0..2 {
        let table = "name,status\nalice,erased\nbob,deactivated";
        assert!(admin_with_file(&server, &["accounts", "import"], table)?.status.success());
    }
    let cara = server.homeserver.register("cara").await?;
    cara.join_via(room, far.name()).await?;
    let path = format!("/rooms/{}/messages?dir=b&limit=50", escape(room));
    let is_erased = async {
        loop {
            let page = cara.get(&path).await?.to_string();
            assert!(page.contains("to keep"), "{page}");
            if !page.contains("to regret") {
                return Ok(());
            }
        }
    };
    timeout(Duration::from_secs(30), is_erased).await.context("Alice's message is shown")?
}
