//! What a bridge is asked while a client waits.

use anyhow::Result;
use halyard_sim::{Bridge, Method, escape};
use serde_json::{Value, json};
use tokio::{join, try_join};

use super::local;
use crate::story::{Story, list, refusal};

#[tokio::test]
async fn a_bridge_makes_the_user_who_is_invited_and_the_room_that_is_joined() -> Result<()> {
    let s = Story::once().await?;
    let bridge = Bridge::add(&s.server, "irc", Value::Null).await?;
    let (user, alias) = (local(&s, "@irc_ned"), local(&s, "#irc_#a/b"));
    let makes =
        bridge.answer(async { bridge.make_user("irc_ned").await.map(|_| (200, json!({}))) });
    let (asked, ()) = try_join!(makes, s.olive.moderate(&s.room, "invite", &user))?;
    assert_eq!(asked, format!("/_matrix/app/v1/users/{user}"));

    let (asked, joined) =
        join!(bridge.answer(async { Ok((404, json!({}))) }), s.alice.join(&alias));
    assert_eq!(
        (asked?, refusal(joined).0),
        (local(&s, "/_matrix/app/v1/rooms/%23irc_%23a%2Fb"), 404)
    );
    let settings = json!({ "preset": "public_chat", "room_alias_name": "irc_#a/b" });
    let makes =
        bridge.answer(async { bridge.bot.create_room(settings).await.map(|_| (200, json!({}))) });
    try_join!(makes, s.alice.join(&alias))?;
    bridge.events_until(&s.alice.user_id).await.map(drop)
}

#[tokio::test]
async fn a_ping_says_why_it_failed() -> Result<()> {
    let s = Story::once().await?;
    let mut bridge = Bridge::add(&s.server, "irc", Value::Null).await?;
    let ping = async |device: &halyard_sim::Device| {
        device
            .request(Method::POST, "/_matrix/client/v1/appservice/irc/ping", Some(&json!({})))
            .await
    };
    let (_, reply) = try_join!(bridge.answer(async { Ok((200, json!({}))) }), ping(&bridge.bot))?;
    assert!(reply.ok()?["duration_ms"].is_u64());
    let (_, reply) = try_join!(bridge.answer(async { Ok((403, json!({}))) }), ping(&bridge.bot))?;
    assert!(
        reply.status == 502
            && reply.body["errcode"] == "M_BAD_STATUS"
            && reply.body["status"] == 403
    );
    assert_eq!(ping(&s.alice).await?.status, 403);
    let closed = json!(format!("http://{}", halyard_sim::free_address()?));
    for (url, code) in [(closed, "M_CONNECTION_FAILED"), (Value::Null, "M_URL_NOT_SET")] {
        bridge.registration["url"] = url;
        bridge.register(&s.server).await?;
        assert_eq!(ping(&bridge.bot).await?.body["errcode"], code);
    }
    Ok(())
}

#[tokio::test]
async fn clients_find_a_bridges_networks_with_their_places_and_rooms() -> Result<()> {
    let s = Story::once().await?;
    let bridge = Bridge::add(&s.server, "irc", json!({ "protocols": ["irc"] })).await?;
    let ask = async |path: &str, answer: &Value| {
        let path = format!("/thirdparty/{path}");
        try_join!(bridge.answer(async { Ok((200, answer.clone())) }), s.alice.get(&path))
    };
    let protocol = json!({ "icon": "mxc://a/b", "instances": [{ "network_id": "net" }] });
    let expected = json!({ "icon": "mxc://a/b", "instances": [{ "network_id": "net", "instance_id": "irc|net" }] });
    assert_eq!(ask("protocols", &protocol).await?.1, json!({ "irc": expected }));
    assert_eq!(ask("protocol/irc", &protocol).await?.1, expected);
    assert_eq!(refusal(s.alice.get("/thirdparty/protocol/xmpp").await).0, 404);
    let found = json!({ "alias": "#a:b", "userid": "@a:b", "protocol": "irc", "fields": {} });
    for path in [
        "location/irc?channel=%23a",
        "user/irc?nick=a",
        "location?alias=%23a%3Ab",
        "user?userid=%40a%3Ab",
    ] {
        let answered = ask(&format!("{path}&access_token=secret"), &json!([found, "junk"])).await?;
        assert_eq!(answered, (format!("/_matrix/app/v1/thirdparty/{path}"), json!([found])));
    }

    let listing = format!("/directory/list/appservice/net/{}", escape(&s.room));
    assert_eq!(refusal(s.olive.put(&listing, json!({ "visibility": "public" })).await).0, 403);
    for (visibility, count) in [("public", 1), ("private", 0)] {
        bridge.bot.put(&listing, json!({ "visibility": visibility })).await?;
        for (filter, count) in [
            (json!({}), 0),
            (json!({ "third_party_instance_id": "irc|other" }), 0),
            (json!({ "third_party_instance_id": "irc|net" }), count),
            (json!({ "include_all_networks": true }), count),
        ] {
            assert_eq!(list(&s.alice.post("/publicRooms", filter).await?["chunk"]).len(), count);
        }
    }
    Ok(())
}
