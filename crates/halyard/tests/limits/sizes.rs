//! Size and nesting. What is just within a limit works, and what is over it gets its error.

use anyhow::Result;
use halyard_sim::{Method, escape};
use serde_json::{Map, Value, json};

use crate::{
    outcome,
    raw::{Connection, LOGIN, TRANSACTION, VERSIONS, length},
    serve_under,
};

const TOO_LARGE: &str = "413 M_TOO_LARGE";
const INVALID: &str = "400 M_INVALID_PARAM";
/// Stands for an object's own fields, where a limit counts those too.
const MARGIN: usize = 1000;

fn text(bytes: usize) -> String {
    "x".repeat(bytes)
}

fn nested(levels: usize) -> Value {
    (1..levels).fold(json!({}), |inner, _| json!({ "a": inner }))
}

#[tokio::test]
async fn a_body_that_is_announced_as_too_large_is_refused_before_it_is_sent() -> Result<()> {
    let (server, _remotes) = serve_under(&[]).await?;
    let by_client = "POST /_matrix/client/v3/createRoom";
    for (line, limit) in [(LOGIN, 64 << 10), (by_client, 4 << 20), (TRANSACTION, 10 << 20)] {
        let mut over = Connection::begin(&server, line, &[length(limit + 1)]).await?;
        assert_eq!(over.outcome().await?, TOO_LARGE, "{line}");

        let mut within = Connection::begin(&server, line, &[length(limit)]).await?;
        within.send(text(limit)).await?;
        assert_ne!(within.outcome().await?, TOO_LARGE, "{line}");
    }
    Ok(())
}

#[tokio::test]
async fn a_client_that_sends_too_much_before_reading_still_gets_its_answer() -> Result<()> {
    let (server, _remotes) = serve_under(&[]).await?;
    let chunked = ["transfer-encoding: chunked".to_owned()];
    let mut connection = Connection::begin(&server, LOGIN, &chunked).await?;
    connection.send(format!("{:x}\r\n{}\r\n0\r\n\r\n", 20 << 20, text(20 << 20))).await?;
    assert_eq!(connection.outcome().await?, TOO_LARGE);
    Ok(())
}

#[tokio::test]
async fn a_request_head_is_bounded() -> Result<()> {
    let (server, _remotes) = serve_under(&[]).await?;
    let padding = [format!("x-padding: {}", text((64 << 10) - MARGIN))];
    assert_eq!(Connection::begin(&server, VERSIONS, &padding).await?.outcome().await?, "200");
    let mut endless = Connection::open(&server).await?;
    endless.send(format!("{VERSIONS} HTTP/1.1\r\nx-padding: {}", text(64 << 10))).await?;
    assert_eq!(endless.outcome().await?, "431 M_TOO_LARGE");
    Ok(())
}

#[tokio::test]
async fn each_thing_that_a_client_stores_is_bounded() -> Result<()> {
    let (server, _remotes) = serve_under(&[]).await?;
    let ann = server.homeserver.register("ann").await?;
    let room = format!("/rooms/{}", escape(&ann.create_room(json!({})).await?));
    let (id, user) = (&ann.user_id, format!("/user/{}", escape(&ann.user_id)));
    let put = |path: String, body: Value| (Method::PUT, path, body);
    let post = |path: &str, body: Value| (Method::POST, path.to_owned(), body);
    let content = |bytes: usize| json!({ "a": text(bytes) });
    let to_device = |content: Value| json!({ "messages": { id: { "*": content } } });
    let one_time_keys = |count: usize, bytes: usize| {
        let key = |number| (format!("curve25519:{count}.{bytes}.{number}"), text(bytes).into());
        json!({ "one_time_keys": (0..count).map(key).collect::<Map<_, _>>() })
    };
    let signed_keys = |count: usize| json!({ id: (0..count).map(|number| (number.to_string(), json!({}))).collect::<Map<_, _>>() });

    type Request<'a> = &'a dyn Fn(usize) -> (Method, String, Value);
    #[rustfmt::skip]
    let limits: [(&str, usize, usize, &str, Request); _] = [
        ("event", 65_536, MARGIN, TOO_LARGE, &|n| put(format!("{room}/send/x/{n}"), content(n))),
        ("event type", 255, 0, TOO_LARGE, &|n| put(format!("{room}/send/{}/1", text(n)), json!({}))),
        ("state key", 255, 0, TOO_LARGE, &|n| put(format!("{room}/state/x/{}", text(n)), json!({}))),
        ("nesting", 100, 0, "400 M_BAD_JSON", &|n| put(format!("{user}/account_data/x"), nested(n))),
        ("account data", 1 << 20, MARGIN, TOO_LARGE, &|n| put(format!("{user}/account_data/x"), content(n))),
        ("account data type", 255, 0, TOO_LARGE, &|n| put(format!("{user}/account_data/{}", text(n)), json!({}))),
        ("tag", 255, 0, INVALID, &|n| put(format!("{user}{room}/tags/{}", text(n)), json!({}))),
        ("filter", 65_536, MARGIN, TOO_LARGE, &|n| post(&format!("{user}/filter"), json!({ "event_fields": [text(n)] }))),
        ("to-device message", 65_536, MARGIN, TOO_LARGE, &|n| put(format!("/sendToDevice/x/{n}"), to_device(content(n)))),
        ("to-device type", 255, 0, INVALID, &|n| put(format!("/sendToDevice/{}/1", text(n)), to_device(json!({})))),
        ("display name", 1024, 0, "400 M_PROFILE_TOO_LARGE", &|n| put(format!("/profile/{id}/displayname"), json!({ "displayname": text(n) }))),
        ("device name", 255, 0, INVALID, &|n| put(format!("/devices/{}", ann.device_id), json!({ "display_name": text(n) }))),
        ("password", 512, 0, "400 M_WEAK_PASSWORD", &|n| post("/register", json!({ "username": format!("u{n}"), "password": text(n), "auth": { "type": "m.login.dummy" } }))),
        ("one-time key", 4096, MARGIN, TOO_LARGE, &|n| post("/keys/upload", one_time_keys(1, n))),
        ("one-time keys", 10_000, 1, TOO_LARGE, &|n| post("/keys/upload", one_time_keys(n, 43))),
        ("keys signed", 1000, 0, TOO_LARGE, &|n| post("/keys/signatures/upload", signed_keys(n))),
        ("backup's auth data", 65_536, MARGIN, TOO_LARGE, &|n| post("/room_keys/version", json!({ "algorithm": "x", "auth_data": content(n) }))),
    ];
    let (mut got, mut expected) = (Vec::new(), Vec::new());
    for (what, limit, margin, error, request) in limits {
        for (size, wanted) in [(limit + 1, error), (limit - margin, "200")] {
            let (method, path, body) = request(size);
            let answer = outcome(&ann.request(method, &path, Some(&body)).await?);
            if answer != wanted {
                got.push(format!("{what} of {size}: {answer}"));
                expected.push(format!("{what} of {size}: {wanted}"));
            }
        }
    }
    assert_eq!(got, expected);
    Ok(())
}

#[tokio::test]
async fn a_new_rooms_lists_are_bounded() -> Result<()> {
    let (server, _remotes) = serve_under(&[]).await?;
    let ann = server.homeserver.register("ann").await?;
    let state = json!({ "type": "org.test", "content": {} });
    for (list, entry) in [("initial_state", state), ("invite", json!(ann.user_id))] {
        let over = json!({ list: vec![&entry; 1001] });
        let reply = ann.request(Method::POST, "/createRoom", Some(&over)).await?;
        assert_eq!(outcome(&reply), TOO_LARGE, "{list}");
    }
    Ok(())
}
