//! What an operator can switch on for people who are new: default rooms, and finding people and rooms.

use std::fs;

use anyhow::Result;
use halyard_sim::{Device, Method, Remotes};
use serde_json::{Value, json};

use crate::site::{LOGS, STORES, SYNCS, Site, assert_refused, eventually};

const NODE: [&str; 1] = ["node-1"];

pub async fn configure(site: &mut Site, nodes: &[&str], table: &str, keys: &str) -> Result<()> {
    site.kill(nodes).await?;
    for file in nodes.iter().map(|node| site.config(node)) {
        let config = fs::read_to_string(&file)?;
        fs::write(
            file,
            config.replace(&format!("\n[{table}]\n"), &format!("\n[{table}]\n{keys}\n")),
        )?;
    }
    site.start(nodes)
}

async fn rooms_of(device: &Device) -> Result<Vec<String>> {
    let joined = device.get("/joined_rooms").await?["joined_rooms"].take();
    let mut rooms: Vec<String> = serde_json::from_value(joined)?;
    rooms.sort();
    Ok(rooms)
}

#[tokio::test]
async fn a_newcomer_joins_each_default_room_that_admits_them_though_stores_die() -> Result<()> {
    let nodes = [&LOGS[..1], &STORES, &SYNCS[..1]].concat();
    let mut site = Site::of(&nodes).await?;
    let ann = site.homeserver.register("ann").await?;
    let hall = ann.create_room(json!({"preset": "public_chat", "room_alias_name": "hall"})).await?;
    let news = ann.create_room(json!({"preset": "public_chat"})).await?;
    let private = ann.create_room(json!({})).await?;
    let named = ["#none:halyard.test", &private, "#hall:halyard.test", &news];
    configure(&mut site, &nodes, "clients", &format!("default_rooms = {named:?}")).await?;
    site.settle().await?;
    let mut both = [hall.clone(), news.clone()];
    both.sort();

    let bob = site.homeserver.register("bob").await?;
    site.kill(&STORES).await?;
    site.start(&STORES)?;
    eventually("Bob is in both", async || Ok(rooms_of(&bob).await? == both)).await?;
    let member = ann.get(&format!("/rooms/{hall}/state/m.room.member/{}", bob.user_id)).await?;
    assert_eq!(member, json!({"membership": "join", "displayname": "bob"}));
    assert!(fs::read_to_string(site.path("log"))?.contains("could not join a default room"));

    bob.leave(&hall).await?;
    site.kill(&STORES).await?;
    site.start(&STORES)?;
    site.settle().await?;
    site.admin_with_input("accounts create cara", Device::PASSWORD).await?;
    let cara = site.homeserver.login("cara").await?;
    eventually("Cara is in both", async || Ok(rooms_of(&cara).await? == both)).await?;
    assert_eq!(rooms_of(&bob).await?, [news]);

    for file in nodes.iter().map(|node| site.config(node)) {
        fs::write(
            &file,
            fs::read_to_string(&file)?.replace("#none:halyard.test", "#far:away.test"),
        )?;
    }
    assert_refused(site.admin("status").await, "another server's alias");
    Ok(())
}

#[tokio::test]
async fn everyone_is_found_only_if_the_operator_lists_them() -> Result<()> {
    let mut site = Site::of(&NODE).await?;
    let (ann, bob) =
        (site.homeserver.register("ann").await?, site.homeserver.register("bob").await?);
    site.homeserver.register("aileen").await?;
    let name = json!({"displayname": "Lee, Robert"});
    bob.put(&format!("/profile/{}/displayname", bob.user_id), name).await?;
    let find = async |term: &str| {
        let found = ann.post("/user_directory/search", json!({"search_term": term})).await?;
        let people = found["results"].as_array().into_iter().flatten();
        anyhow::Ok(Vec::<Value>::from_iter(people.map(|it| it["display_name"].clone())))
    };
    assert_eq!(find("lee").await?, [""; 0]);

    configure(&mut site, &NODE, "clients", "list_everyone = true").await?;
    site.settle().await?;
    assert_eq!(find("Robert Lee").await?, ["Lee, Robert"]);
    assert_eq!(find("lee").await?, ["Lee, Robert", "aileen"]);
    site.admin("accounts lock bob").await?;
    assert_eq!(find("lee").await?, ["aileen"]);
    site.homeserver.register("leela").await?;
    eventually("a new account is found", async || Ok(find("lee").await? == ["leela", "aileen"]))
        .await
}

#[tokio::test]
async fn other_servers_read_the_room_directory_only_if_it_is_shared() -> Result<()> {
    let remotes = Remotes::start(&["far.test"]).await?;
    let (mut site, far) = (Site::among(&NODE, &remotes).await?, remotes.get("far.test")?);
    let ann = site.homeserver.register("ann").await?;
    for (name, visibility) in [("Knots", "public"), ("Sails", "public"), ("Secrets", "private")] {
        ann.create_room(json!({"name": name, "visibility": visibility})).await?;
    }
    let path = "/v1/publicRooms";
    assert_eq!(far.request(Method::GET, path, None).await?.status, 403);

    configure(&mut site, &NODE, "federation", "share_directory = true").await?;
    site.settle().await?;
    let first = far.request(Method::GET, &format!("{path}?limit=1"), None).await?.body;
    let next = json!({"since": first["next_batch"]});
    let second = far.request(Method::POST, path, Some(&next)).await?.body;
    let mut names = [&first, &second].map(|page| page["chunk"][0]["name"].as_str());
    names.sort();
    assert_eq!((names, &second["chunk"][1]), ([Some("Knots"), Some("Sails")], &Value::Null));
    let filter = json!({"filter": {"generic_search_term": "sail"}});
    assert_eq!(
        far.request(Method::POST, path, Some(&filter)).await?.body["chunk"][0]["name"],
        "Sails"
    );
    Ok(())
}
