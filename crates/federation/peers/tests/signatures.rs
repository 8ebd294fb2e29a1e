//! What we accept as signed by another server, as its keys change and it comes and goes.

use std::{collections::HashMap, sync::Arc, time::Duration};

use axum::{
    Router,
    extract::State,
    response::IntoResponse,
    routing::{get, post},
};
use bytes::Bytes;
use futures::future::BoxFuture;
use halyard_identity::Identity;
use halyard_model::{Error, Json, Result};
use halyard_peers::{
    Checked, Clearance, KeyArchive, PeerSettings, Peers, adopt_keys, former_keys, now_ms,
};
use halyard_protocol::{
    notary::{KeyDocument, SaveKeyDocument},
    outgoing::{Payload, SaveServerKeys, ServerKey},
};
use http::StatusCode;
use parking_lot::Mutex;
use ruma::{
    OwnedServerName, api::federation::authentication::XMatrix, room_id,
    room_version_rules::RoomVersionRules, server_name,
};
use serde_json::{Value, json, value::to_raw_value};

const RULES: &RoomVersionRules = &RoomVersionRules::V11;
const HOUR_MS: u64 = 3600 * 1000;

/// The keys, and what reading them fails with.
#[derive(Clone, Default)]
struct Archive(Arc<Mutex<HashMap<OwnedServerName, Vec<ServerKey>>>>, Arc<Mutex<Option<Error>>>);

impl KeyArchive for Archive {
    fn load(&self, server: OwnedServerName) -> BoxFuture<'_, Result<Vec<ServerKey>>> {
        Box::pin(async move {
            let keys = self.0.lock().get(&server).cloned().unwrap_or_default();
            // Lets another reader in before this one can write.
            tokio::task::yield_now().await;
            self.1.lock().clone().map_or(Ok(keys), Err)
        })
    }

    fn save(&self, save: SaveServerKeys) -> BoxFuture<'_, Result<bool>> {
        let mut all = self.0.lock();
        let held = all.entry(save.server).or_default();
        let is_unchanged = *held == save.replaces;
        if is_unchanged {
            *held = save.keys;
        }
        Box::pin(async move { Ok(is_unchanged) })
    }

    fn load_documents(&self, _: OwnedServerName) -> BoxFuture<'_, Result<Vec<KeyDocument>>> {
        Box::pin(async { Ok(Vec::new()) })
    }

    fn save_document(&self, _: SaveKeyDocument) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { Ok(()) })
    }
}

/// `them.test`, under a path prefix. It is down while it has no key document.
#[derive(Clone, Default)]
struct Remote {
    document: Arc<Mutex<Option<Value>>>,
    requests: Arc<Mutex<Vec<http::Request<Bytes>>>>,
    /// What `notary.test` can fetch of it.
    attested: Arc<Mutex<Vec<Value>>>,
    /// What `notary.test` holds already. With any, a fetch never ends.
    cached: Arc<Mutex<Vec<Value>>>,
    is_a_notary: bool,
    archive: Archive,
}

fn key(seed: u8) -> Identity {
    Identity::new(server_name!("them.test").into(), &[seed; 32])
}

fn notary() -> Identity {
    Identity::new(server_name!("notary.test").into(), &[9; 32])
}

fn signed(object: Value, signer: &Identity) -> Value {
    let mut object = serde_json::from_value(object).unwrap();
    signer.sign_json(&mut object).unwrap();
    json!(object)
}

fn document(current: &Identity, signer: &Identity, old: Value) -> Value {
    let document = json!({
        "server_name": current.server_name,
        "valid_until_ts": now_ms() + 1000 * HOUR_MS,
        "verify_keys": { current.key_id(): { "key": current.public_key() } },
        "old_verify_keys": old,
    });
    signed(document, signer)
}

impl Remote {
    /// A fresh node that knows this server, and shares the archive with earlier ones.
    async fn node(&self, name: &str, seed: u8) -> Peers {
        let keys = async |State(remote): State<Remote>| match remote.document.lock().clone() {
            Some(document) => document.to_string().into_response(),
            None => StatusCode::SERVICE_UNAVAILABLE.into_response(),
        };
        let record =
            async |State(remote): State<Remote>, parts: http::request::Parts, body: Bytes| {
                remote.requests.lock().push(http::Request::from_parts(parts, body));
            };
        let routes = Router::new().route("/_matrix/key/v2/server", get(keys)).fallback(record);
        let notary_keys = async || document(&notary(), &notary(), json!({})).to_string();
        // Like Synapse, it fetches no key that it is not asked for by id.
        let query = async |State(remote): State<Remote>, query: String| {
            let cached = remote.cached.lock().clone();
            let documents = match query.contains("ed25519:") {
                false => cached,
                true if cached.is_empty() => remote.attested.lock().clone(),
                true => std::future::pending().await,
            };
            json!({ "server_keys": documents }).to_string()
        };
        let routes = Router::new()
            .nest("/prefix", routes)
            .route("/prefix/notary/_matrix/key/v2/server", get(notary_keys))
            .route("/prefix/notary/_matrix/key/v2/query", post(query))
            .with_state(self.clone());
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/prefix", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, routes).into_future());
        let names = [server_name!("them.test"), server_name!("us.test")];
        let mut settings =
            PeerSettings { notaries: vec![notary().server_name], ..Default::default() };
        settings.notaries.extend(self.is_a_notary.then(|| names[0].into()));
        settings.peers.extend(names.map(|name| (name.into(), url.clone())));
        settings.peers.insert(notary().server_name, format!("{url}/notary"));
        let identity = Identity::new(name.try_into().unwrap(), &[seed; 32]);
        Peers::new(identity, &settings, self.archive.clone()).unwrap()
    }

    async fn us(&self) -> Peers {
        self.node("us.test", 0).await
    }

    fn publish(&self, current: &Identity, signer: &Identity, old: Value) {
        *self.document.lock() = Some(document(current, signer, old));
    }

    async fn request_signed_with(&self, seed: u8) -> http::Request<Bytes> {
        let edu = Payload::Edu(Json::of(&json!({ "content": { "fraction": 0.5 } })));
        let them = self.node("them.test", seed).await;
        them.send_transaction(server_name!("us.test"), 1, &[edu], Clearance::unconditional())
            .await
            .unwrap();
        self.requests.lock().pop().unwrap()
    }
}

fn event(key: &Identity, ts: u64) -> Value {
    let event = json!({
        "type": "m.room.message", "room_id": "!room:them.test", "sender": "@ann:them.test",
        "content": { "body": "hello" }, "origin_server_ts": ts, "depth": 2,
        "prev_events": [], "auth_events": [],
    });
    key.sign_event(serde_json::from_value(event).unwrap(), RULES).unwrap().pdu.parse().unwrap()
}

async fn check(peers: &Peers, events: &[Value]) -> Checked {
    let events = events.iter().map(|event| to_raw_value(event).unwrap()).collect();
    peers.check_events(room_id!("!room:them.test"), RULES, events).await
}

#[tokio::test]
async fn a_bad_event_is_dropped_and_an_altered_one_redacted() {
    let remote = Remote::default();
    remote.publish(&key(1), &key(1), json!({}));
    let altered = |field: &str, value: Value| {
        let mut event = event(&key(1), 1);
        event[field] = value;
        event
    };
    let events = [
        event(&key(1), 1),
        altered("content", json!({ "body": "goodbye" })),
        altered("depth", json!(3)),
        altered("signatures", json!({})),
        altered("room_id", json!("!other:them.test")),
        altered("content", json!({ "body": "x".repeat(70_000) })),
        altered("content", json!({ "fraction": 0.5 })),
        event(&key(2), 1),
        // Whatever a server says, its key is trusted for seven days at most.
        event(&key(1), now_ms() + 200 * HOUR_MS),
    ];
    let checked = check(&remote.us().await, &events).await.settled().unwrap();
    let content = |pdu: &Json| pdu.parse::<Value>().unwrap()["content"].take();
    let contents: Vec<_> = checked.passed.iter().map(|it| content(&it.signed.pdu)).collect();
    assert_eq!(contents, [json!({ "body": "hello" }), json!({})]);
    assert_eq!(checked.dropped.len(), 7);
}

#[tokio::test]
async fn a_large_batch_keeps_its_order() {
    let remote = Remote::default();
    remote.publish(&key(1), &key(1), json!({}));
    let events: Vec<_> = (0..300).map(|ts| event(&key(1), ts)).collect();
    let passed = check(&remote.us().await, &events).await.passed;
    let passed: Vec<Value> = passed.iter().map(|it| it.signed.pdu.parse().unwrap()).collect();
    assert_eq!(passed, events);
}

#[tokio::test]
async fn a_retired_key_vouches_only_for_its_own_time() {
    let (remote, old, new) = (Remote::default(), key(1), key(2));
    remote.publish(&old, &old, json!({}));
    let us = remote.us().await;
    assert!(us.verify_request(&remote.request_signed_with(1).await).await.is_ok());

    remote.publish(
        &new,
        &new,
        json!({ old.key_id(): { "key": old.public_key(), "expired_ts": 100 } }),
    );
    tokio::time::sleep(Duration::from_millis(1100)).await;
    assert!(us.verify_request(&remote.request_signed_with(2).await).await.is_ok());
    assert!(us.verify_request(&remote.request_signed_with(1).await).await.is_err());
    assert_eq!(check(&us, &[event(&old, 100)]).await.passed.len(), 1);
    assert_eq!(check(&us, &[event(&old, 101)]).await.passed.len(), 0);
}

#[tokio::test]
async fn old_room_versions_ignore_a_key_s_expiry() {
    let (remote, old, new) = (Remote::default(), key(1), key(2));
    let expired = json!({ old.key_id(): { "key": old.public_key(), "expired_ts": 100 } });
    remote.publish(&new, &new, expired);
    let us = remote.us().await;
    let cases =
        [(RoomVersionRules::V2, 1, 1), (RoomVersionRules::V4, 1, 1), (RoomVersionRules::V5, 0, 2)];
    for (rules, passed, unchecked) in cases {
        let events = [&old, &key(3)].map(|key| {
            let event = serde_json::from_value(event(key, 101)).unwrap();
            key.sign_event(event, &rules).unwrap().pdu.to_raw()
        });
        let checked = us.check_events(room_id!("!room:them.test"), &rules, events.into()).await;
        assert_eq!((checked.passed.len(), checked.unchecked.len()), (passed, unchecked));
    }
}

#[tokio::test]
async fn no_server_can_use_an_id_that_names_another() {
    let (remote, rules) = (Remote::default(), &RoomVersionRules::V1);
    remote.publish(&key(1), &key(1), json!({}));
    let us = remote.us().await;
    for (id, passed) in [("$one:them.test", 1), ("$one:us.test", 0), ("$one", 0)] {
        let mut event: halyard_identity::Object =
            serde_json::from_value(event(&key(1), 1)).unwrap();
        event.set("event_id", id);
        event.add_content_hash();
        let signed = key(1).countersign(event, rules).map(|it| it.pdu.to_raw());
        let checked = us.check_events(room_id!("!room:them.test"), rules, Vec::from_iter(signed));
        assert_eq!(checked.await.passed.len(), passed);
    }
}

#[tokio::test]
async fn a_key_document_must_be_signed_by_a_key_in_it() {
    let remote = Remote::default();
    remote.publish(&key(1), &key(2), json!({}));
    assert!(check(&remote.us().await, &[event(&key(1), 1)]).await.passed.is_empty());
}

#[tokio::test]
async fn events_wait_for_a_server_that_is_down_unless_another_node_has_its_key() {
    let (remote, events) = (Remote::default(), [event(&key(1), 1)]);
    assert!(matches!(
        check(&remote.us().await, &events).await.settled(),
        Err(Error::Unavailable(_))
    ));

    remote.publish(&key(1), &key(1), json!({}));
    check(&remote.us().await, &events).await;
    *remote.document.lock() = None;
    assert_eq!(check(&remote.us().await, &events).await.settled().unwrap().passed.len(), 1);
}

#[tokio::test]
async fn a_server_whose_key_failed_once_long_ago_is_waited_for_again() {
    let (remote, events) = (Remote::default(), [event(&key(1), 1)]);
    let us = remote.us().await;
    for _ in 0..2 {
        assert!(check(&us, &events).await.settled().is_err());
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(125)).await;
        tokio::time::resume();
    }
}

#[tokio::test]
async fn a_request_is_bound_to_its_body_path_and_destination() {
    let remote = Remote::default();
    remote.publish(&key(1), &key(1), json!({}));
    let (us, request) = (remote.us().await, remote.request_signed_with(1).await);
    let respaced =
        |body: Bytes| format!("{:#}", serde_json::from_slice::<Value>(&body).unwrap()).into();
    assert_eq!(us.verify_request(&request.clone().map(respaced)).await.unwrap(), "them.test");

    let mut moved = request.clone();
    *moved.uri_mut() = "/_matrix/federation/v1/send/2".parse().unwrap();
    let elsewhere = remote.node("other.test", 3).await;
    for (node, request) in
        [(&us, request.clone().map(|_| "{}".into())), (&us, moved), (&elsewhere, request)]
    {
        assert!(matches!(
            node.verify_request(&request).await,
            Err(Error::Refused { status: 401, .. })
        ));
    }
}

#[tokio::test]
async fn ruma_accepts_our_signature() {
    let remote = Remote::default();
    let pdu = Payload::Pdu(Json::of(&event(&key(1), 1)));
    let them = remote.node("them.test", 1).await;
    them.send_transaction(
        server_name!("us.test"),
        1,
        &[pdu.clone(), pdu],
        Clearance::unconditional(),
    )
    .await
    .unwrap();
    let request = remote.requests.lock().pop().unwrap();
    let keys =
        [("them.test".into(), [(key(1).key_id().into(), key(1).public_key())].into())].into();
    let header = XMatrix::extract_from_http_headers(request.headers()).unwrap();
    header.verify_http_request(&request, server_name!("us.test"), &keys).unwrap();
}

/// Synapse parses a request and writes it again, and checks the signature against that.
#[tokio::test]
async fn fractions_are_sent_as_python_writes_them_however_they_were_queued() {
    let remote = Remote::default();
    let fractions = [0.00001, -1.5e-7, 0.0001, 0.5, -0.0, 1e15, 1e16, 1.25e100, 2_f64.powi(-25)];
    let them = remote.node("them.test", 1).await;
    let edu = Payload::Edu(Json::of(&fractions));
    them.send_transaction(server_name!("us.test"), 1, &[edu], Clearance::unconditional())
        .await
        .unwrap();
    let body = remote.requests.lock().pop().unwrap().into_body();
    let wanted = "[1e-05,-1.5e-07,0.0001,0.5,-0.0,1000000000000000.0,1e+16,1.25e+100,\
                  2.9802322387695312e-08]";
    assert!(str::from_utf8(&body).unwrap().contains(wanted), "{body:?}");
}

#[tokio::test]
async fn a_notary_speaks_for_a_server_that_is_down_only_over_its_own_signature() {
    let (remote, events) = (Remote::default(), [event(&key(1), 1), event(&key(2), 1)]);
    let [first, second] = [1, 2].map(|seed| document(&key(seed), &key(seed), json!({})));
    *remote.attested.lock() = vec![first, signed(second, &notary())];
    let passed = check(&remote.us().await, &events).await.passed;
    assert_eq!(
        passed.iter().map(|it| it.signed.pdu.parse().unwrap()).collect::<Vec<Value>>(),
        events[1..]
    );
}

#[tokio::test]
async fn our_own_old_key_is_kept_for_the_events_that_it_signed() {
    let remote = Remote::default();
    remote.node("them.test", 1).await.own_keys().await.unwrap();
    let rotated = remote.node("them.test", 2).await;
    let events = [event(&key(1), 1), event(&key(1), now_ms() + HOUR_MS), event(&key(2), 1)];
    assert_eq!(check(&rotated, &events).await.passed.len(), 2);
    let keys = rotated.own_keys().await.unwrap();
    assert_eq!(keys.iter().map(ServerKey::is_current).collect::<Vec<_>>(), [true, false]);
}

#[tokio::test]
async fn our_keys_are_published_without_the_archive_once_they_are_in_it() {
    let remote = Remote::default();
    let node = remote.node("them.test", 1).await;
    let archived = node.archive_own_key().await.unwrap();
    *remote.archive.1.lock() = Some(Error::unavailable("its partition is down"));
    assert_eq!(*node.own_keys().await.unwrap(), archived);
}

#[tokio::test]
async fn keys_that_are_adopted_while_a_node_starts_are_kept_with_its_own() {
    let (remote, name) = (Remote::default(), server_name!("them.test"));
    let former = serde_json::from_value(document(&key(1), &key(1), json!({}))).unwrap();
    let (former, node) = (former_keys(name, &former).unwrap(), remote.node("them.test", 2).await);
    tokio::try_join!(adopt_keys(&remote.archive, name, &former), node.archive_own_key()).unwrap();
    assert_eq!(remote.archive.0.lock()[name].len(), 2);
}

#[tokio::test]
async fn only_a_document_of_our_present_key_lowers_an_old_keys_expiry() {
    let (remote, name, old) = (Remote::default(), server_name!("them.test"), key(1));
    remote.node("them.test", 1).await.own_keys().await.unwrap();
    let node = remote.node("them.test", 3).await;
    node.own_keys().await.unwrap();
    for (signer, passing) in [(key(2), 2), (key(3), 1)] {
        let expired = json!({ old.key_id(): { "key": old.public_key(), "expired_ts": 100 } });
        let saved = serde_json::from_value(document(&signer, &signer, expired)).unwrap();
        adopt_keys(&remote.archive, name, &former_keys(name, &saved).unwrap()).await.unwrap();
        assert_eq!(check(&node, &[event(&old, 100), event(&old, 101)]).await.passed.len(), passing);
    }
}

#[tokio::test]
async fn the_key_that_a_notary_holds_is_used_although_it_hangs_on_another() {
    let (remote, events) = (Remote::default(), [event(&key(1), 1), event(&key(2), 1)]);
    *remote.cached.lock() = vec![signed(document(&key(1), &key(1), json!({})), &notary())];
    assert_eq!(check(&remote.us().await, &events).await.passed.len(), 1);
}

#[tokio::test]
async fn a_notary_speaks_for_another_that_is_down() {
    let remote = Remote { is_a_notary: true, ..Remote::default() };
    *remote.attested.lock() = vec![signed(document(&key(1), &key(1), json!({})), &notary())];
    assert_eq!(check(&remote.us().await, &[event(&key(1), 1)]).await.passed.len(), 1);
}

#[tokio::test]
async fn a_notary_s_old_copy_does_not_move_the_expiry_that_a_server_published() {
    let (remote, old, new) = (Remote::default(), key(1), key(2));
    let expired = json!({ old.key_id(): { "key": old.public_key(), "expired_ts": 100 } });
    remote.publish(&new, &new, expired);
    *remote.attested.lock() = vec![signed(document(&old, &old, json!({})), &notary())];
    for _ in ["while the server is up", "and when it is down"] {
        let events = [event(&old, 100), event(&old, 101)];
        assert_eq!(check(&remote.us().await, &events).await.passed.len(), 1);
        *remote.document.lock() = None;
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_has_turned_to_another_server_is_no_queue_at_the_gate() {
    use halyard_budget::{Claim, Class, Principal, Resources, admit};
    use ruma::api::federation::discovery::get_server_version::v1::Request;
    use tokio::time::sleep;

    let us = Remote::default().us().await;
    let resources = Resources::default();
    let ask = async |nth: u64| {
        sleep(Duration::from_millis(20 * nth)).await;
        let claim = Claim { principal: Principal::named(nth), class: Class::Write, work: 1 };
        assert_eq!(admit(claim).await, Ok(false), "request {nth} had to wait");
        // The first are quick.
        if nth >= 100 {
            // A private address that is no listed peer's is never dialled.
            us.send(server_name!("127.0.0.1:1"), Request::new()).await.unwrap_err();
            sleep(Duration::from_secs(10)).await;
        }
    };
    futures::future::join_all((0..1500).map(|nth| resources.on_a_tab(ask(nth)))).await;
}
