//! People search, the room directory, summaries, spaces and upgrades.

use halyard_sim::Draft;

use super::*;

async fn add_child(owner: &Device, space: &str, child: &str, mut content: Value) -> Result<String> {
    content["via"] = json!([owner.user_id.split_once(':').unwrap().1]);
    owner.set_state(space, "m.space.child", child, content).await
}

fn space() -> Value {
    json!({ "preset": "public_chat", "creation_content": { "type": "m.space" } })
}

#[tokio::test]
async fn people_in_private_rooms_are_found_only_by_those_who_share_one() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let name = json!({ "displayname": "Émile Zed" });
    bob.put(&format!("/profile/{}/displayname", bob.user_id), name).await?;
    let search = async |term: &str, limit: u32| {
        ann.post("/user_directory/search", json!({ "search_term": term, "limit": limit })).await
    };
    let nobody = json!({ "results": [], "limited": false });
    assert_eq!(search("bob", 10).await?, nobody);
    let rooms = [stage.room().await?, stage.room().await?];
    let found = json!([{ "user_id": bob.user_id, "display_name": "Émile Zed" }]);
    for term in ["@BOB", "émile", "zed", "Zed, Émile", "ze bob"] {
        assert_eq!(search(term, 10).await?["results"], found, "{term}");
    }
    assert_eq!(search("@", 1).await?["limited"], true);
    bob.leave(&rooms[0]).await?;
    ann.set_state(&rooms[1], "m.room.join_rules", "", json!({ "join_rule": "invite" })).await?;
    ann.leave(&rooms[1]).await?;
    assert_eq!(search("bob", 10).await?, nobody);
    Ok(())
}

#[tokio::test]
async fn anyone_finds_the_members_of_public_and_world_readable_rooms() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob, far) = (&stage.ann, &stage.bob, &stage.far);
    let count = async |term: &str| {
        let found =
            ann.post("/user_directory/search", json!({ "search_term": term, "limit": 100 }));
        anyhow::Ok(column(&found.await?["results"], "user_id").len())
    };
    let room = &bob.create_room(json!({})).await?;
    let rename = |name: &str| {
        let content = json!({ "membership": "join", "displayname": name });
        bob.set_state(room, "m.room.member", &bob.user_id, content)
    };
    let show = |to: &str| {
        bob.set_state(room, "m.room.history_visibility", "", json!({ "history_visibility": to }))
    };
    rename("Émile van Zed").await?;
    assert_eq!(count("bob").await?, 0);
    show("world_readable").await?;
    for term in ["bo", "@BOB:halyard.test", "ÉMILE", "van z", "zed", "Zed, Émile"] {
        assert_eq!(count(term).await?, 1, "{term}");
    }
    assert_eq!(count("zed anna").await?, 0);
    rename("Οδυσσέας").await?;
    assert_eq!((count("ΟΔΥΣ").await?, count("ΟΔΥΣΣΈΑΣ").await?), (1, 1));
    rename("Robert").await?;
    assert_eq!((count("zed").await?, count("rob").await?), (0, 1));
    show("shared").await?;
    assert_eq!(count("bob").await?, 0);

    let hall = &far.create_room("@fay:far.test", "11", "public")?;
    for number in 0..60 {
        far.build(hall, Draft::join(&format!("@guest{number}:far.test"))).await?;
    }
    bob.join_via(hall, "far.test").await?;
    eventually("all are indexed", async || Ok(count("guest").await? == 60)).await?;
    bob.leave(hall).await?;
    assert_eq!(count("guest").await?, 0);
    Ok(())
}

#[tokio::test]
async fn the_directory_pages_both_ways_and_only_moderators_change_it() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let listed = |name: &str| ann.create_room(json!({ "visibility": "public", "name": name }));
    let mut small = [listed("Knots").await?, listed("Sails").await?];
    small.sort();
    let big = &stage.room().await?;
    let (path, public) = (format!("/directory/list/room/{big}"), json!({ "visibility": "public" }));
    assert_eq!(attempt(bob, Method::PUT, &path, public.clone()).await?, "403 M_FORBIDDEN");
    assert_eq!(bob.get(&path).await?["visibility"], "private");
    ann.put(&path, public).await?;

    let page =
        async |since: &Value| bob.post("/publicRooms", json!({ "limit": 2, "since": since })).await;
    let first = page(&Value::Null).await?;
    assert_eq!(column(&first["chunk"], "room_id"), [big, &small[0]]);
    let second = page(&first["next_batch"]).await?;
    assert_eq!(column(&second["chunk"], "room_id"), [&small[1]]);
    assert_eq!((first.get("prev_batch"), second.get("next_batch")), (None, None));
    assert_eq!(page(&second["prev_batch"]).await?, first);
    let filter = json!({ "filter": { "generic_search_term": "KNOT" } });
    assert_eq!(column(&bob.post("/publicRooms", filter).await?["chunk"], "name"), ["Knots"]);

    ann.put(&path, json!({ "visibility": "private" })).await?;
    ann.leave(&small[0]).await?;
    let open = stage.open(Method::GET, "/v3/publicRooms", None).await?;
    assert_eq!(column(&open.body["chunk"], "room_id"), [&small[1]]);
    Ok(())
}

#[tokio::test]
async fn summaries_and_spaces_show_only_rooms_that_the_asker_could_enter() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let (top, inner) = (&*ann.create_room(space()).await?, &*ann.create_room(space()).await?);
    let (open, secret) = (&*stage.room().await?, &*ann.create_room(json!({})).await?);
    let allow = json!([{ "type": "m.room_membership", "room_id": top }]);
    let restricted = &*ann.create_room(json!({})).await?;
    let rule = json!({ "join_rule": "restricted", "allow": allow });
    ann.set_state(restricted, "m.room.join_rules", "", rule).await?;
    add_child(ann, top, secret, json!({})).await?;
    add_child(ann, top, open, json!({ "order": "b", "suggested": true })).await?;
    add_child(ann, top, inner, json!({ "order": "a" })).await?;
    add_child(ann, inner, restricted, json!({})).await?;
    add_child(ann, inner, top, json!({})).await?;

    let path = |room: &str| format!("/_matrix/client/v1/rooms/{room}/hierarchy");
    let walk = async |who: &Device, query: &str| who.get(&format!("{}?{query}", path(top))).await;
    let all = [top, inner, restricted, open, secret];
    assert_eq!(column(&walk(ann, "").await?["rooms"], "room_id"), all);
    assert_eq!(column(&walk(bob, "").await?["rooms"], "room_id"), [top, inner, open]);
    assert_eq!(column(&walk(bob, "suggested_only=true").await?["rooms"], "room_id"), [top, open]);
    bob.join(top).await?;
    assert_eq!(column(&walk(bob, "max_depth=1").await?["rooms"], "room_id"), [top, inner, open]);
    let first = walk(bob, "limit=2").await?;
    let rest =
        walk(bob, &format!("limit=2&from={}", first["next_batch"].as_str().unwrap())).await?;
    assert_eq!(column(&rest["rooms"], "room_id"), [restricted, open]);
    assert_eq!(rest.get("next_batch"), None);
    assert_eq!(attempt(bob, Method::GET, &path(secret), Value::Null).await?, "403 M_FORBIDDEN");

    let summary = |room: &str| format!("/v1/room_summary/{room}");
    let public = stage.open(Method::GET, &summary(open), None).await?.body;
    assert_eq!((&public["num_joined_members"], public.get("membership")), (&json!(2), None));
    assert_eq!(
        outcome(&stage.open(Method::GET, &summary(restricted), None).await?),
        "404 M_NOT_FOUND"
    );
    let own = |room| format!("/_matrix/client{}", summary(room));
    assert_eq!(bob.get(&own(restricted)).await?["membership"], "leave");
    assert_eq!(attempt(bob, Method::GET, &own(secret), Value::Null).await?, "404 M_NOT_FOUND");
    Ok(())
}

#[tokio::test]
async fn an_upgrade_carries_state_bans_and_addresses_over_and_closes_the_old_room() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let cara = stage.server.homeserver.register("cara").await?;
    let settings = json!({
        "visibility": "public", "room_version": "10", "name": "Deck", "room_alias_name": "deck",
    });
    let mut old = ann.create_room(settings).await?;
    ann.moderate(&old, "ban", &cara.user_id).await?;
    for version in ["12", "11"] {
        bob.join(&old).await?;
        let (path, to) = (format!("/rooms/{old}/upgrade"), json!({ "new_version": version }));
        assert_eq!(attempt(bob, Method::POST, &path, to.clone()).await?, "403 M_FORBIDDEN");
        let unknown = attempt(ann, Method::POST, &path, json!({ "new_version": "x" })).await?;
        assert_eq!(unknown, "400 M_UNSUPPORTED_ROOM_VERSION");
        let new = ann.post(&path, to).await?["replacement_room"].as_str().unwrap().to_owned();

        let state =
            async |room: &str, kind: &str| ann.get(&format!("/rooms/{room}/state/{kind}")).await;
        assert_eq!(state(&old, "m.room.tombstone").await?["replacement_room"], new);
        let create = state(&new, "m.room.create").await?;
        assert_eq!(create["predecessor"]["room_id"], old);
        assert_eq!(create["room_version"], version);
        let listed = bob.get("/publicRooms").await?["chunk"].take();
        assert_eq!(
            (column(&listed, "room_id"), column(&listed, "name")),
            (vec![&*new], vec!["Deck"])
        );
        let alias = listed[0]["canonical_alias"].as_str().unwrap().replace('#', "%23");
        assert_eq!(bob.get(&format!("/directory/room/{alias}")).await?["room_id"], new);
        assert!(cara.join(&new).await.is_err() && bob.say(&old, "anyone?").await.is_err());
        old = new;
    }
    Ok(())
}

async fn upgrade(device: &Device, room: &str, version: &str) -> Result<String> {
    let path = format!("/rooms/{room}/upgrade");
    let answer = device.post(&path, json!({ "new_version": version }));
    Ok(answer.await?["replacement_room"].as_str().unwrap().to_owned())
}

#[tokio::test]
async fn an_upgrade_gives_nobody_power_and_keeps_encryption_that_was_redacted() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let levels = json!({ "users_default": 50, "events": { "m.room.tombstone": 50, "m.room.power_levels": 100 } });
    let settings = json!({
        "preset": "public_chat", "room_version": "10", "power_level_content_override": levels,
    });
    let first = bob.join(&ann.create_room(settings).await?).await?;
    let megolm = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    let encryption = ann.set_state(&first, "m.room.encryption", "", megolm.clone()).await?;
    ann.put(&format!("/rooms/{first}/redact/{encryption}/1"), json!({})).await?;

    let second = upgrade(bob, &first, "11").await?;
    let state = async |kind: &str| bob.get(&format!("/rooms/{second}/state/m.room.{kind}")).await;
    assert_eq!(state("power_levels").await?["users"], json!({ &ann.user_id: 100 }));
    assert_eq!(state("encryption").await?, megolm);

    let third = upgrade(ann, &ann.join(&second).await?, "12").await?;
    ann.set_power(&bob.join(&third).await?, &[(&bob.user_id, 100)]).await?;
    let (path, again) = (format!("/rooms/{third}/upgrade"), json!({ "new_version": "12" }));
    assert_eq!(attempt(bob, Method::POST, &path, again).await?, "403 M_FORBIDDEN");

    ann.set_power(&third, &[(&bob.user_id, 150)]).await?;
    let fourth = upgrade(bob, &third, "11").await?;
    let levels = bob.get(&format!("/rooms/{fourth}/state/m.room.power_levels")).await?;
    assert_eq!(levels["users"], json!({ &ann.user_id: 150, &bob.user_id: 150 }));
    Ok(())
}

#[tokio::test]
async fn upgrades_that_race_or_repeat_agree_on_one_room() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let settings =
        json!({ "visibility": "public", "room_version": "10", "room_alias_name": "deck" });
    let old = bob.join(&ann.create_room(settings).await?).await?;
    ann.set_power(&old, &[(&bob.user_id, 100)]).await?;
    let before = sync(ann, &Value::Null).await?;
    let (new, his) = futures::try_join!(upgrade(ann, &old, "11"), upgrade(bob, &old, "11"))?;
    assert_eq!([&his, &upgrade(ann, &old, "11").await?], [&new; 2]);
    assert_eq!(ann.get("/directory/room/%23deck:halyard.test").await?["room_id"], new);
    assert_eq!(column(&ann.get("/publicRooms").await?["chunk"], "room_id"), [&new]);
    let events = sync(ann, &before).await?["rooms"]["join"][&old]["timeline"]["events"].take();
    let closing = ["m.room.tombstone", "m.room.canonical_alias", "m.room.power_levels"];
    assert_eq!(column(&events, "type"), closing);
    for device in [ann, bob] {
        let joined = device.get("/joined_rooms").await?["joined_rooms"].take();
        assert!(joined.as_array().unwrap().iter().all(|room| *room == old || *room == new));
    }
    Ok(())
}

#[tokio::test]
async fn only_a_moderator_of_the_new_room_moves_addresses_to_it_by_a_repeat() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob, old) = (&stage.ann, &stage.bob, &stage.room().await?);
    ann.set_power(old, &[(&bob.user_id, 150)]).await?;
    let new = &upgrade(ann, old, "12").await?;
    let alias = "/directory/room/%23late:halyard.test";
    bob.put(alias, json!({ "room_id": old })).await?;
    bob.put(&format!("/directory/list/room/{old}"), json!({ "visibility": "public" })).await?;
    for (upgrader, addressed) in [(bob, old), (ann, new)] {
        assert_eq!(&upgrade(upgrader, old, "12").await?, new);
        assert_eq!(&ann.get(alias).await?["room_id"], addressed);
        assert_eq!(column(&ann.get("/publicRooms").await?["chunk"], "room_id"), [addressed]);
    }
    Ok(())
}

#[tokio::test]
async fn a_search_finds_a_room_by_its_alias_only_while_it_has_it() -> Result<()> {
    let stage = Stage::new().await?;
    let ann = &stage.ann;
    let settings = json!({ "visibility": "public", "room_alias_name": "shed", "name": "Tools" });
    let room = ann.create_room(settings).await?;
    let search = async |term: &str| {
        let filter = json!({ "filter": { "generic_search_term": term } });
        anyhow::Ok(column(&ann.post("/publicRooms", filter).await?["chunk"], "room_id") == [&room])
    };
    assert!(search("shed").await?);
    ann.call(Method::DELETE, "/directory/room/%23shed:halyard.test", None).await?;
    assert_eq!((search("shed").await?, search("tools").await?), (false, true));
    Ok(())
}

#[tokio::test]
async fn the_pages_of_a_large_space_elsewhere_have_each_of_its_rooms_once() -> Result<()> {
    let stage = Stage::new().await?;
    let describe = |room: &str, children: &[String]| {
        let link = |(order, child)| {
            json!({
                "type": "m.space.child", "state_key": child, "sender": "@fay:far.test",
                "origin_server_ts": order, "content": { "via": ["far.test"] },
            })
        };
        let summary = json!({
            "room_id": room, "join_rule": "public", "num_joined_members": 1,
            "room_type": children.first().map(|_| "m.space"),
            "guest_can_join": false, "world_readable": false,
            "children_state": Vec::from_iter(children.iter().enumerate().map(link)),
        });
        let answer = json!({ "room": summary, "children": [], "inaccessible_children": [] });
        stage.far.answer(&format!("/v1/hierarchy/{room}"), answer);
    };
    let named =
        |name: &str, count| Vec::from_iter((0..count).map(|n| format!("!{name}{n}:far.test")));
    let (top, inner) = (named("top", 1), named("inner", 1));
    let (near, deep, unknown) = (named("near", 60), named("deep", 70), named("unknown", 100));
    describe(&top[0], &[&near[..30], &inner, &unknown, &near[30..], &deep[..5]].concat());
    describe(&inner[0], &[&deep[..], &top, &near[..5]].concat());
    near.iter().chain(&deep).for_each(|room| describe(room, &[]));

    for limit in [25, 100] {
        let path = format!("/_matrix/client/v1/rooms/{}/hierarchy?limit={limit}&from=", top[0]);
        let (mut rooms, mut from) = (Vec::new(), Some(String::new()));
        while let Some(token) = from {
            let page = stage.ann.get(&format!("{path}{token}")).await?;
            rooms.extend(column(&page["rooms"], "room_id").into_iter().map(str::to_owned));
            from = page["next_batch"].as_str().map(Into::into);
        }
        assert_eq!(rooms, [&top, &near[..30], &inner, &deep, &near[30..]].concat());
    }
    Ok(())
}

#[tokio::test]
async fn all_that_was_set_before_an_upgrades_tombstone_is_in_the_new_room() -> Result<()> {
    let stage = Stage::new().await?;
    let ann = &stage.ann;
    for (kind, sigil, content) in [
        ("m.room.member", '@', json!({ "membership": "ban" })),
        ("m.space.child", '!', json!({ "via": [] })),
    ] {
        let old = &ann.create_room(json!({})).await?;
        let setting = async {
            for number in 0..12 {
                ann.set_state(
                    old,
                    kind,
                    &format!("{sigil}u{number}:halyard.test"),
                    content.clone(),
                )
                .await?;
            }
            anyhow::Ok(())
        };
        let (new, ()) = futures::try_join!(upgrade(ann, old, "12"), setting)?;
        let page = ann.get(&format!("/rooms/{old}/messages?dir=f&limit=100")).await?;
        let timeline = page["chunk"].as_array().into_iter().flatten();
        let before = timeline.take_while(|event| event["type"] != "m.room.tombstone");
        let carried = ann.state(&new).await?;
        for event in before.filter(|event| event["type"] == kind) {
            assert!(carried.iter().any(|it| it["state_key"] == event["state_key"]), "{event}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn an_upgrade_keeps_encryption_that_a_merge_deleted_and_names_the_last_event() -> Result<()> {
    const FAY: &str = "@fay:far.test";
    let stage = Stage::new().await?;
    let (ann, far) = (&stage.ann, &stage.far);
    let old = &ann.create_room(json!({ "preset": "public_chat" })).await?;
    far.join(old, FAY).await?;
    let fork = ann.set_power(old, &[(FAY, 100), ("@gil:far.test", 101)]).await?;
    let megolm = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    far.send(old, Draft::state(FAY, "m.room.encryption", "", megolm.clone()).after([&fork]))
        .await?;
    let join = far.build(old, Draft::join("@gil:far.test").after([&fork])).await?;
    let ban = far.build(old, Draft::member("@gil:far.test", FAY, "ban").after([&join])).await?;
    far.deliver(old, &[join, ban]).await?;
    let path = |room: &str, kind: &str| format!("/rooms/{room}/state/m.room.{kind}");
    let held = attempt(ann, Method::GET, &path(old, "encryption"), Value::Null).await?;
    assert_eq!(held, "404 M_NOT_FOUND");

    let last = ann.say(old, "moving on").await?;
    let new = &upgrade(ann, old, "12").await?;
    assert_eq!(ann.get(&path(new, "encryption")).await?, megolm);
    let predecessor = ann.get(&path(new, "create")).await?["predecessor"].take();
    assert_eq!(predecessor, json!({ "room_id": old, "event_id": last }));
    Ok(())
}

#[tokio::test]
async fn a_room_that_another_server_has_replaced_is_not_replaced_again() -> Result<()> {
    const FAY: &str = "@fay:far.test";
    let stage = Stage::new().await?;
    let (ann, far, old) = (&stage.ann, &stage.far, &stage.room().await?);
    far.join(old, FAY).await?;
    let promotion = ann.set_power(old, &[(FAY, 150)]).await?;
    let content = json!({ "body": "", "replacement_room": far.create_room(FAY, "12", "public")? });
    far.send(old, Draft::state(FAY, "m.room.tombstone", "", content).after([promotion])).await?;
    let (path, to) = (format!("/rooms/{old}/upgrade"), json!({ "new_version": "12" }));
    assert_eq!(attempt(ann, Method::POST, &path, to).await?, "400 M_BAD_STATE");
    ann.set_state(old, "m.room.tombstone", "", json!({})).await?;
    upgrade(ann, old, "12").await.map(drop)
}

async fn at_date(device: &Device, room: &str, ts: u64, dir: &str) -> Result<String> {
    let path = format!("/_matrix/client/v1/rooms/{room}/timestamp_to_event?ts={ts}&dir={dir}");
    let reply = device.request(Method::GET, &path, None).await?;
    Ok(reply.body["event_id"].as_str().map_or(outcome(&reply), Into::into))
}

#[tokio::test]
async fn a_date_leads_to_the_closest_event_that_the_user_may_see() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob, far) = (&stage.ann, &stage.bob, &stage.far);
    let room = &ann.create_room(json!({ "preset": "public_chat" })).await?;
    let create = ann.state_id(room, "m.room.create", "").await?;
    let hidden = json!({ "history_visibility": "joined" });
    ann.set_state(room, "m.room.history_visibility", "", hidden).await?;
    far.join(room, "@fay:far.test").await?;
    const HOUR: u64 = 3_600_000;
    // After every event that has its true date.
    let (later, mut said) = (halyard_model::now_ms() + HOUR, Vec::new());
    for nth in 0..100 {
        // Every tenth has a wrong date.
        let timestamp = Some(
            [later + 10 * nth, 1, later + HOUR]
                [if nth % 10 == 0 { 1 + nth as usize / 10 % 2 } else { 0 }],
        );
        said.push(
            far.send(room, Draft { timestamp, ..Draft::message("@fay:far.test", "hi") }).await?,
        );
    }
    for nth in (1..100).filter(|nth| nth % 10 != 0) {
        let ts = later + 10 * nth as u64;
        for (ts, dir) in [(ts, "f"), (ts, "b"), (ts - 5, "f"), (ts + 5, "b")] {
            assert_eq!(at_date(ann, room, ts, dir).await?, said[nth], "{nth} {dir}");
        }
    }
    assert_eq!(at_date(ann, room, 2, "f").await?, create);
    assert_eq!(at_date(ann, room, later + 2 * HOUR, "f").await?, "404 M_NOT_FOUND");
    assert_eq!(at_date(bob, room, later, "f").await?, "403 M_FORBIDDEN");
    bob.join(room).await?;
    assert_eq!(at_date(bob, room, later, "f").await?, "404 M_NOT_FOUND");

    let path = format!("/v1/timestamp_to_event/{room}?ts={}&dir=b", later + 555);
    let answer = far.request(Method::GET, &path, None).await?.body;
    assert_eq!(answer, json!({ "event_id": said[55], "origin_server_ts": later + 550 }));
    let stranger = stage._remotes.get("near.test")?;
    assert_eq!(outcome(&stranger.request(Method::GET, &path, None).await?), "403 M_FORBIDDEN");
    Ok(())
}

#[tokio::test]
async fn a_date_before_our_join_is_asked_of_another_server() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, far) = (&stage.ann, &stage.far);
    let (room, mut said) = (&far.create_room("@fay:far.test", "11", "public")?, Vec::new());
    for _ in 0..300 {
        said.push(far.build(room, Draft::message("@fay:far.test", "hi")).await?);
    }
    let ts = far.built(room, &said[5..6])?[0]["origin_server_ts"].as_u64().unwrap();
    let answer = json!({ "event_id": said[5], "origin_server_ts": ts });
    far.answer(&format!("/v1/timestamp_to_event/{room}"), answer);
    ann.join_via(room, far.name()).await?;
    assert_eq!(at_date(ann, room, ts, "f").await?, said[5]);
    ann.get(&format!("/rooms/{room}/context/{}", halyard_sim::escape(&said[5]))).await.map(drop)
}

#[tokio::test]
async fn mutual_rooms_are_those_that_both_are_joined_to() -> Result<()> {
    let stage = Stage::new().await?;
    let (ann, bob) = (&stage.ann, &stage.bob);
    let (both, left) = (stage.room().await?, stage.room().await?);
    bob.leave(&left).await?;
    bob.create_room(json!({ "invite": [ann.user_id] })).await?;
    stage.far.join(&left, "@fay:far.test").await?;
    let path = |user: &str| format!("/_matrix/client/v1/mutual_rooms?user_id={user}");
    assert_eq!(ann.get(&path(&bob.user_id)).await?, json!({ "joined": [both], "count": 1 }));
    assert_eq!(ann.get(&path("@fay:far.test")).await?["joined"], json!([left]));
    assert_eq!(bob.get(&path("@fay:far.test")).await?["count"], 0);
    for bad in [&ann.user_id, "bob", &format!("{}&from=x", bob.user_id)] {
        assert_eq!(
            attempt(ann, Method::GET, &path(bad), Value::Null).await?,
            "400 M_INVALID_PARAM"
        );
    }
    Ok(())
}
