//! What a remote server answers when the homeserver calls.
//!
//! The homeserver's signatures on requests and events are verified, as a real peer would, except
//! in a transaction whose events are all a workload's messages, in rooms that the server listens to.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use anyhow::{Context, Result, bail, ensure};
use axum::{
    Json, Router,
    body::Bytes,
    extract::{DefaultBodyLimit, Query, State},
    response::{IntoResponse, Response},
};
use futures::future::BoxFuture;
use http::{HeaderMap, Method, StatusCode, Uri};
use itertools::Itertools;
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use ruma::{
    CanonicalJsonObject, MilliSecondsSinceUnixEpoch, OwnedEventId,
    api::federation::authentication::XMatrix,
    serde::{Base64, base64::Standard},
    signatures::{PublicKeyMap, sign_event, verify_event, verify_json},
};
use ruma_state_res::Event;
use serde_json::{Value, from_value, json};
use tokio::sync::{mpsc, oneshot};

use super::{Draft, Pdu, RemoteServer, graph::Graph, server::request_json};
use crate::{MEMBER, homeserver::Call, text};

/// How many received PDUs, and as many EDUs, are kept for scripts to look at.
const INBOX_SIZE: usize = 4096;
/// Fifty PDUs and a hundred EDUs of the largest size.
const MAX_TRANSACTION_BYTES: usize = 150 * 65_536;
const KEY_VALIDITY_MS: u64 = 24 * 3600 * 1000;

pub fn router(server: RemoteServer) -> Router {
    let limit = DefaultBodyLimit::max(MAX_TRANSACTION_BYTES);
    Router::new().fallback(handle).layer(limit).with_state(server)
}

async fn handle(
    State(server): State<RemoteServer>,
    Query(query): Query<Vec<(String, String)>>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let answer = server.0.front.lock().as_mut().and_then(|front| front(uri.path(), &body));
    if let Some((status, text)) = answer {
        return (StatusCode::from_u16(status).expect("it is a status"), text).into_response();
    }
    match server.0.diversion.get() {
        Some(divert) if uri.path().starts_with("/_matrix/federation/v1/send/") => {
            divert(body).await
        }
        _ => respond(server, query, method, uri, headers, body).await.into_response(),
    }
}

async fn respond(
    server: RemoteServer,
    query: Vec<(String, String)>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> impl IntoResponse {
    let refuse =
        |status, code, reason: String| (status, Json(json!({"errcode": code, "error": reason})));
    if server.0.offline.load(Relaxed) {
        return refuse(StatusCode::SERVICE_UNAVAILABLE, "M_UNKNOWN", "offline".into());
    }
    let (bytes, status) = *server.0.largest_request.lock();
    if body.len() > bytes {
        return refuse(status, "M_TOO_LARGE", "too large".into());
    }
    if server.listening().note(&body) {
        return (StatusCode::OK, Json(json!({"pdus": {}})));
    }
    let body = serde_json::from_slice(&body).ok();
    let answer = match uri.path().strip_prefix("/_matrix/federation") {
        Some(path) => match server.authenticate(&method, &uri, &headers, body.as_ref()).await {
            Ok(()) => server.route(path, &query, body.unwrap_or_default()).await,
            Err(error) => {
                return refuse(StatusCode::UNAUTHORIZED, "M_UNAUTHORIZED", format!("{error:#}"));
            }
        },
        None if server.0.withholds_keys.load(Relaxed) => Ok(None),
        None if uri.path() == "/_matrix/key/v2/server" => server.keys().map(Some),
        None => Ok(None),
    };
    server.wait_if_held(uri.path()).await;
    match answer {
        Ok(Some(answer)) => (StatusCode::OK, Json(answer)),
        Ok(None) => refuse(StatusCode::NOT_FOUND, "M_NOT_FOUND", "not found".into()),
        Err(error) => refuse(StatusCode::FORBIDDEN, "M_FORBIDDEN", format!("{error:#}")),
    }
}

impl RemoteServer {
    /// While offline, the server answers every request with 503.
    pub fn set_offline(&self, offline: bool) {
        self.0.offline.store(offline, Relaxed);
    }

    /// Leaves every transaction to `answer`, unverified. Only the first call counts.
    pub fn divert_transactions(
        &self,
        answer: impl Fn(Bytes) -> BoxFuture<'static, Response> + Send + Sync + 'static,
    ) {
        self.0.diversion.get_or_init(|| Box::new(answer));
    }

    /// From now on `front` sees each request's path and body first, as a proxy does, and may answer it
    /// with a status and a text.
    pub fn put_behind(
        &self,
        front: impl FnMut(&str, &[u8]) -> Option<(u16, String)> + Send + 'static,
    ) {
        *self.0.front.lock() = Some(Box::new(front));
    }

    /// Meanwhile it answers requests for its keys with 404.
    pub fn withhold_keys(&self, withholds: bool) {
        self.0.withholds_keys.store(withholds, Relaxed);
    }

    /// It answers larger requests with 413, as a proxy does.
    pub fn limit_requests(&self, bytes: usize) {
        self.fail_requests_over(bytes, 413);
    }

    pub fn fail_requests_over(&self, bytes: usize, status: u16) {
        *self.0.largest_request.lock() = (bytes, status.try_into().expect("it is a status"));
    }

    /// Gives a fixed answer at a path relative to `/_matrix/federation`, such as
    /// `/v1/user/keys/query`. One that ends in `?` and a parameter is for requests that start with that.
    pub fn answer(&self, path: &str, body: Value) {
        self.0.canned.lock().insert(path.to_owned(), body);
    }

    /// Answers 403 at such a path from now on.
    pub fn refuse(&self, path: &str) {
        self.answer(path, Value::Null);
    }

    /// Answers 404 at such a path from now on.
    pub fn forget(&self, path: &str) {
        self.answer(path, false.into());
    }

    /// Holds back the next answer at a path that contains `part`. Once it is ready, the receiver
    /// gets a value, and the answer leaves when that is dropped.
    pub fn hold_answer(&self, part: &str) -> oneshot::Receiver<oneshot::Sender<()>> {
        let (hold, ready) = oneshot::channel();
        self.0.holds.lock().push((part.to_owned(), hold));
        ready
    }

    async fn wait_if_held(&self, path: &str) {
        let held = self.0.holds.lock().extract_if(.., |(part, _)| path.contains(&*part)).next();
        if let Some((_, hold)) = held {
            let (release, released) = oneshot::channel();
            _ = hold.send(release);
            _ = released.await;
        }
    }

    /// The latest events that the homeserver sent to this server, oldest first.
    pub fn received_pdus(&self) -> Vec<Arc<Pdu>> {
        self.0.received_pdus.lock().iter().cloned().collect()
    }

    /// Each dummy event that the homeserver sends in this room, once for each server that gets it.
    pub(crate) fn watch_dummy_events(&self, room: &str) -> mpsc::UnboundedReceiver<Arc<Pdu>> {
        let (watcher, events) = mpsc::unbounded_channel();
        self.0.shared.dummy_watchers.lock().insert(room.to_owned(), watcher);
        events
    }

    pub fn received_edus(&self) -> Vec<Value> {
        self.0.received_edus.lock().iter().cloned().collect()
    }

    fn keys(&self) -> Result<Value> {
        let key = &self.0.key;
        let public = Base64::<Standard, _>::new(key.public_key()).encode();
        self.sign(json!({
            "server_name": self.name(),
            "valid_until_ts": u64::from(MilliSecondsSinceUnixEpoch::now().get()) + KEY_VALIDITY_MS,
            "verify_keys": {format!("ed25519:{}", key.version()): {"key": public}},
            "old_verify_keys": {},
        }))
    }

    async fn homeserver_keys(&self) -> Result<&PublicKeyMap> {
        let fetch = || async {
            let homeserver = self.homeserver()?;
            let path = "/_matrix/key/v2/server";
            let call =
                Call { method: Method::GET, path, authorization: None, body: None, route: 0 };
            let published = homeserver.demand(call).await?;
            let keys = published["verify_keys"].as_object().into_iter().flatten();
            let keys = keys.map(|(id, key)| Ok((id.clone(), Base64::parse(text(key, "key")?)?)));
            let keys = [(homeserver.name().to_owned(), keys.collect::<Result<_>>()?)].into();
            verify_json(&keys, &from_value(published)?)?;
            Ok(keys)
        };
        self.0.shared.homeserver_keys.get_or_try_init(fetch).await
    }

    async fn authenticate(
        &self,
        method: &Method,
        uri: &Uri,
        headers: &HeaderMap,
        body: Option<&Value>,
    ) -> Result<()> {
        let XMatrix { origin, key, sig, .. } = XMatrix::extract_from_http_headers(headers)?;
        let mut request =
            request_json(method, &uri.to_string(), origin.as_str(), self.name(), body);
        request["signatures"] = json!({origin.as_str(): {key.as_str(): sig}});
        Ok(verify_json(self.homeserver_keys().await?, &from_value(request)?)?)
    }

    async fn route(
        &self,
        path: &str,
        query: &[(String, String)],
        mut body: Value,
    ) -> Result<Option<Value>> {
        let path = percent_decode_str(path).decode_utf8()?;
        let narrow = query.first().map(|(name, value)| format!("{path}?{name}={value}"));
        let canned = |path: &str| self.0.canned.lock().get(path).cloned();
        if let Some(answer) = narrow.as_deref().and_then(canned).or_else(|| canned(&path)) {
            ensure!(!answer.is_null(), "the script refuses this");
            return Ok(Some(answer).filter(|answer| *answer != false));
        }
        let values = |name| query.iter().filter(move |pair| pair.0 == name).map(|pair| &*pair.1);
        let segments = path.split('/').skip(2).filter(|part| !part.is_empty()).collect_vec();
        let answer = match segments[..] {
            ["send", _] => self.receive(body).await?,
            ["event", id] => {
                let rooms = self.0.shared.rooms.lock().values().cloned().collect_vec();
                let found = rooms.iter().find_map(|graph| graph.lock().served(id).cloned());
                return Ok(found.map(|pdu| self.wrap([&pdu])));
            }
            ["get_missing_events", room] => missing_events(&self.graph(room)?.lock(), body)?,
            ["backfill", room] => {
                let from: Vec<OwnedEventId> = values("v").map(TryInto::try_into).try_collect()?;
                let limit = values("limit").next().context("no limit")?.parse()?;
                self.wrap(self.graph(room)?.lock().walk_back(from, &[], limit).into_iter().rev())
            }
            [form @ ("state" | "state_ids"), room] => {
                let id = values("event_id").next().context("no event_id")?;
                let graph = self.graph(room)?;
                let graph = graph.lock();
                let (state, chain) = state_and_chain(&graph, id)?;
                match form {
                    "state" => json!({"pdus": bodies(state), "auth_chain": bodies(chain)}),
                    _ => json!({"pdu_ids": ids(state), "auth_chain_ids": ids(chain)}),
                }
            }
            ["event_auth", room, id] => {
                let graph = self.graph(room)?;
                let graph = graph.lock();
                json!({"auth_chain": bodies(auth_chain(&graph, [graph.known(id)?]))})
            }
            [verb @ ("make_join" | "make_leave" | "make_knock"), room, user] => {
                let graph = self.graph(room)?;
                let mut graph = graph.lock();
                let draft = Draft::member(user, user, verb.trim_start_matches("make_"));
                json!({"event": graph.template(&draft)?.0, "room_version": graph.version})
            }
            ["send_join" | "send_leave" | "send_knock", room, _] => self.admit(room, body).await?,
            ["invite", room, _] => {
                let rules = Graph::new(room, &text(&body, "room_version")?)?.rules;
                let mut event: CanonicalJsonObject = from_value(body["event"].take())?;
                verify_event(self.homeserver_keys().await?, &event, &rules)?;
                sign_event(self.name(), &self.0.key, &mut event, &rules.redaction)?;
                keep(&self.0.received_pdus, Arc::new(Pdu::new(&event, &rules)?));
                json!({"event": event})
            }
            _ => return Ok(None),
        };
        Ok(Some(answer))
    }

    fn wrap<'a>(&self, pdus: impl IntoIterator<Item = &'a Arc<Pdu>>) -> Value {
        let now = MilliSecondsSinceUnixEpoch::now();
        json!({"origin": self.name(), "origin_server_ts": now, "pdus": bodies(pdus)})
    }

    async fn receive(&self, mut transaction: Value) -> Result<Value> {
        let mut list = |field: &str| from_value::<Vec<Value>>(transaction[field].take());
        let mut verdicts = json!({});
        for event in list("pdus")? {
            let room = text(&event, "room_id")?;
            // A room that we were only invited to has no record.
            let Ok(graph) = self.graph(&room) else { continue };
            if self.listening().has_noted(&room, &event) {
                let rules = graph.lock().rules.clone();
                verify_event(self.homeserver_keys().await?, &from_value(event)?, &rules)?;
                continue;
            }
            let pdu = self.take_in(&graph, event).await?;
            if pdu.is_dummy()
                && let Some(watcher) = self.0.shared.dummy_watchers.lock().get(&room)
            {
                _ = watcher.send(pdu.clone());
            }
            verdicts[pdu.id.as_str()] = json!({});
            keep(&self.0.received_pdus, pdu);
        }
        list("edus").into_iter().flatten().for_each(|edu| keep(&self.0.received_edus, edu));
        Ok(json!({"pdus": verdicts}))
    }

    async fn take_in(&self, graph: &Mutex<Graph>, event: Value) -> Result<Arc<Pdu>> {
        let keys = self.homeserver_keys().await?;
        let event: CanonicalJsonObject = from_value(event)?;
        let rules = graph.lock().rules.clone();
        if let Some(known) = graph.lock().event(Pdu::new(&event, &rules)?.id.as_str()) {
            return Ok(known.clone());
        }
        verify_event(keys, &event, &rules)?;
        let mut graph = graph.lock();
        let pdu = graph.remember(&event)?;
        // Otherwise it is placed when a script builds on it.
        if pdu.prev_events.iter().all(|parent| graph.is_placed(parent.as_str())) {
            graph.place(&pdu)?;
        }
        Ok(pdu)
    }

    /// Answers `send_join`, `send_leave` and `send_knock` alike: each reads the fields it needs.
    async fn admit(&self, room: &str, event: Value) -> Result<Value> {
        let graph = self.graph(room)?;
        let pdu = self.take_in(&graph, event).await?;
        ensure!(!pdu.rejected(), "the auth rules reject this membership");
        let graph = graph.lock();
        let (state, chain) = state_and_chain(&graph, pdu.id.as_str())?;
        let preview = bodies(state.iter().copied().filter(|pdu| pdu.kind != MEMBER.into()));
        let mut answer =
            json!({"origin": self.name(), "event": pdu.json, "knock_room_state": preview});
        // `json!` would copy these, which takes seconds in a huge room.
        (answer["state"], answer["auth_chain"]) = (bodies(state), bodies(chain));
        Ok(answer)
    }
}

fn missing_events(graph: &Graph, mut request: Value) -> Result<Value> {
    let earliest: Vec<OwnedEventId> = from_value(request["earliest_events"].take())?;
    let latest: Vec<String> = from_value(request["latest_events"].take())?;
    let limit = request["limit"].as_u64().unwrap_or(10).try_into()?;
    let parents = latest.iter().filter_map(|id| graph.event(id)).flat_map(|pdu| &pdu.prev_events);
    Ok(json!({"events": bodies(graph.walk_back(parents.cloned(), &earliest, limit))}))
}

type Pdus<'a> = Vec<&'a Arc<Pdu>>;

/// The state before an event, and the auth chain of that state and the event.
fn state_and_chain<'a>(graph: &'a Graph, id: &str) -> Result<(Pdus<'a>, Pdus<'a>)> {
    let Some(event) = graph.event(id) else { bail!("event {id} is unknown") };
    let state = graph.placement(id)?.before.values().collect_vec();
    let chain = auth_chain(graph, state.iter().copied().chain([event]));
    Ok((state, chain))
}

fn auth_chain<'a>(graph: &'a Graph, events: impl IntoIterator<Item = &'a Arc<Pdu>>) -> Pdus<'a> {
    let chain = graph.auth_closure(events.into_iter().flat_map(|pdu| &pdu.auth_events));
    chain.into_iter().filter_map(|id| graph.event(id.as_str())).collect()
}

fn bodies<'a>(pdus: impl IntoIterator<Item = &'a Arc<Pdu>>) -> Value {
    pdus.into_iter().map(|pdu| json!(pdu.json)).collect()
}

fn ids(pdus: Pdus<'_>) -> Value {
    pdus.into_iter().map(|pdu| pdu.id.as_str()).collect()
}

fn keep<T>(inbox: &Mutex<VecDeque<T>>, item: T) {
    let mut inbox = inbox.lock();
    if inbox.len() == INBOX_SIZE {
        inbox.pop_front();
    }
    inbox.push_back(item);
}
