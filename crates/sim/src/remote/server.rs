//! What one remote server does of its own accord: build events, deliver them, join and invite.

use std::{
    collections::{HashMap, VecDeque},
    net::SocketAddr,
    sync::{Arc, OnceLock, atomic::AtomicBool},
};

use anyhow::{Context, Result, bail, ensure};
use axum::{body::Bytes, response::Response};
use futures::future::BoxFuture;
use http::{Method, StatusCode};
use itertools::Itertools;
use parking_lot::Mutex;
use ruma::{
    CanonicalJsonObject, MilliSecondsSinceUnixEpoch, OwnedServerName,
    signatures::{Ed25519KeyPair, hash_and_sign_event, sign_json},
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, from_value, json};

use super::{
    Draft, Pdu, Shared,
    graph::{Graph, SavedGraph, state_of},
    listening::Listening,
};
use crate::{Homeserver, MEMBER, Reply, escape, homeserver::Call, text};

/// Events and rooms are named by their ids, and users by their full ids.
#[derive(Clone)]
pub struct RemoteServer(pub(super) Arc<Inner>);

pub(super) struct Inner {
    name: OwnedServerName,
    address: SocketAddr,
    pub key: Ed25519KeyPair,
    pub shared: Arc<Shared>,
    pub offline: AtomicBool,
    pub withholds_keys: AtomicBool,
    /// In bytes, with the status that a larger one gets.
    pub largest_request: Mutex<(usize, StatusCode)>,
    listening: Listening,
    pub received_pdus: Mutex<VecDeque<Arc<Pdu>>>,
    pub received_edus: Mutex<VecDeque<Value>>,
    pub canned: Mutex<HashMap<String, Value>>,
    pub holds: Mutex<Vec<(String, Hold)>>,
    pub diversion: OnceLock<Diversion>,
    pub front: Mutex<Option<Front>>,
}

/// Answers a transaction, given its body.
type Front = Box<dyn FnMut(&str, &[u8]) -> Option<(u16, String)> + Send>;
type Diversion = Box<dyn Fn(Bytes) -> BoxFuture<'static, Response> + Send + Sync>;

/// Is handed what an answer waits for.
pub(super) type Hold = tokio::sync::oneshot::Sender<tokio::sync::oneshot::Sender<()>>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SigningKey {
    id: String,
    der: Vec<u8>,
}

impl SigningKey {
    /// With a new id each time, in case the homeserver remembers an earlier run's key.
    pub fn generate() -> Self {
        Self {
            id: format!("{:x}", rand::random::<u32>()),
            der: Ed25519KeyPair::generate().to_vec(),
        }
    }
}

impl RemoteServer {
    pub(super) fn new(
        name: &str,
        address: SocketAddr,
        key: &SigningKey,
        shared: Arc<Shared>,
    ) -> Result<Self> {
        Ok(Self(Arc::new(Inner {
            name: name.try_into().with_context(|| format!("`{name}` is not a server name"))?,
            address,
            key: Ed25519KeyPair::from_der(&key.der, key.id.clone())?,
            shared,
            offline: AtomicBool::new(false),
            withholds_keys: AtomicBool::new(false),
            largest_request: Mutex::new((usize::MAX, StatusCode::PAYLOAD_TOO_LARGE)),
            listening: Listening::default(),
            received_pdus: Mutex::default(),
            received_edus: Mutex::default(),
            canned: Mutex::default(),
            holds: Mutex::default(),
            diversion: OnceLock::new(),
            front: Mutex::default(),
        })))
    }

    pub fn name(&self) -> &str {
        self.0.name.as_str()
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.0.address)
    }

    /// The full id of a user of this server.
    pub fn user(&self, localpart: &str) -> String {
        format!("@{localpart}:{}", self.name())
    }

    pub(super) fn homeserver(&self) -> Result<&Homeserver> {
        self.0.shared.homeserver.get().context("the remote servers are not connected yet")
    }

    pub(crate) fn listening(&self) -> &Listening {
        &self.0.listening
    }

    pub(crate) fn graph(&self, room: &str) -> Result<Arc<Mutex<Graph>>> {
        let graph = self.0.shared.rooms.lock().get(room).cloned();
        graph.with_context(|| format!("no remote server has joined {room}"))
    }

    /// For all the remote servers.
    pub(crate) fn restore(&self, saved: SavedGraph) -> Result<()> {
        let graph = Graph::restore(saved)?;
        self.0.shared.rooms.lock().insert(graph.room_id.clone(), Arc::new(Mutex::new(graph)));
        Ok(())
    }

    /// Adds this server's signature to a JSON object.
    pub fn sign(&self, object: Value) -> Result<Value> {
        let mut object: CanonicalJsonObject = from_value(object)?;
        sign_json(self.name(), &self.0.key, &mut object)?;
        Ok(serde_json::to_value(object)?)
    }

    pub(crate) fn sign_event(
        &self,
        graph: &mut Graph,
        mut event: CanonicalJsonObject,
    ) -> Result<Arc<Pdu>> {
        hash_and_sign_event(self.name(), &self.0.key, &mut event, &graph.rules.redaction)?;
        graph.remember(&event)
    }

    /// Hashes and signs an event that a script has altered.
    pub fn sign_again(&self, room: &str, event: Value) -> Result<Value> {
        Ok(json!(self.sign_event(&mut self.graph(room)?.lock(), from_value(event)?)?.json))
    }

    /// The `Authorization` header of a request. `path` starts at the root.
    pub fn authorization(
        &self,
        method: &Method,
        path: &str,
        body: Option<&Value>,
    ) -> Result<String> {
        let homeserver = self.homeserver()?;
        let (origin, destination) = (self.name(), homeserver.name());
        let signed = self.sign(request_json(method, path, origin, destination, body))?;
        let key = format!("ed25519:{}", self.0.key.version());
        let sig = text(&signed["signatures"][origin], &key)?;
        Ok(format!(
            r#"X-Matrix origin="{origin}",destination="{destination}",key="{key}",sig="{sig}""#
        ))
    }

    /// A signed request, retried until it gets a definite answer. `path` is relative to
    /// `/_matrix/federation`.
    pub async fn request(&self, method: Method, path: &str, body: Option<&Value>) -> Result<Reply> {
        let path = &format!("/_matrix/federation{path}");
        let authorization = Some(&*self.authorization(&method, path, body)?);
        let route = self.0.address.port().into();
        self.homeserver()?.insist(Call { method, path, authorization, body, route }).await
    }

    async fn demand(&self, method: Method, path: &str, body: Option<&Value>) -> Result<Value> {
        let reply = self.request(method, path, body).await;
        reply.and_then(Reply::ok).with_context(|| format!("{} asking for {path}", self.name()))
    }

    /// Signs the homeserver's template for a `join` or a `knock`, and sends it to `endpoint`.
    async fn shake_hands(
        &self,
        room: &str,
        user: &str,
        membership: &str,
        (endpoint, query): (&str, &str),
    ) -> Result<(Arc<Pdu>, Value)> {
        let (in_path, versions) = (escape(room), "ver=6&ver=9&ver=10&ver=11&ver=12");
        let path = format!("/v1/make_{membership}/{in_path}/{}?{versions}", escape(user));
        let offer = self.demand(Method::GET, &path, None).await?;
        let fresh = Arc::new(Mutex::new(Graph::new(room, &text(&offer, "room_version")?)?));
        let graph = self.0.shared.rooms.lock().entry(room.to_owned()).or_insert(fresh).clone();
        let mut event = offer["event"].clone();
        event["origin_server_ts"] = json!(MilliSecondsSinceUnixEpoch::now());
        let event = self.sign_event(&mut graph.lock(), from_value(event)?)?;

        let path = format!("{endpoint}/{in_path}/{}{query}", escape(event.id.as_str()));
        let answer = self.demand(Method::PUT, &path, Some(&json!(event.json))).await?;
        Ok((event, answer))
    }

    /// Knocks on a room of the homeserver's by `make_knock` and `send_knock`. Returns the event's id.
    pub async fn knock(&self, room: &str, user: &str) -> Result<String> {
        Ok(self.shake_hands(room, user, "knock", ("/v1/send_knock", "")).await?.0.id.to_string())
    }

    /// Joins a room of the homeserver's by `make_join` and `send_join`. Returns the join's id.
    pub async fn join(&self, room: &str, user: &str) -> Result<String> {
        let (join, mut answer) =
            self.shake_hands(room, user, "join", ("/v2/send_join", "")).await?;
        let graph = self.graph(room)?;
        let mut graph = graph.lock();
        let mut remember_all = |field: &str| -> Result<Vec<Arc<Pdu>>> {
            let events: Vec<CanonicalJsonObject> = from_value(answer[field].take())?;
            let events: Vec<_> = events.iter().map(|event| graph.remember(event)).try_collect()?;
            ensure!(events.iter().map(|event| &event.id).all_unique(), "{field} repeats an event");
            Ok(events)
        };
        remember_all("auth_chain")?;
        let state = remember_all("state")?;
        if join.prev_events.iter().all(|parent| graph.is_placed(parent.as_str())) {
            graph.place(&join)?;
        } else {
            graph.place_on(&join, state_of(state));
        }
        Ok(join.id.to_string())
    }

    /// Joins without learning the room's state, on which nothing can then be built.
    pub(crate) async fn join_to_listen(&self, room: &str, user: &str) -> Result<()> {
        self.shake_hands(room, user, "join", ("/v2/send_join", "?omit_members=true"))
            .await
            .map(drop)
    }

    /// An event in federation format. Fetches it and its ancestors from the homeserver if need be.
    pub async fn pdu(&self, room: &str, id: &str) -> Result<Arc<Pdu>> {
        let graph = self.graph(room)?;
        let mut pending = vec![id.to_owned()];
        while let Some(id) = pending.last() {
            let pdu = self.known_or_fetched(&graph, id).await?;
            let unplaced = {
                let graph = graph.lock();
                let parents = pdu.prev_events.iter().map(ToString::to_string);
                let mut unplaced = parents.filter(|parent| !graph.is_placed(parent));
                unplaced.next().filter(|_| !graph.is_placed(id))
            };
            if let Some(parent) = unplaced {
                pending.push(parent);
            } else {
                graph.lock().place(&pdu)?;
                pending.pop();
            }
        }
        graph.lock().known(id).cloned()
    }

    async fn known_or_fetched(&self, graph: &Mutex<Graph>, id: &str) -> Result<Arc<Pdu>> {
        if let Some(pdu) = graph.lock().event(id) {
            return Ok(pdu.clone());
        }
        let mut found =
            self.demand(Method::GET, &format!("/v1/event/{}", escape(id)), None).await?;
        let mut graph = graph.lock();
        graph.remember(&from_value(found["pdus"][0].take())?)?;
        graph.known(id).cloned().context("the homeserver sent another event than was asked for")
    }

    /// Builds and signs an event without telling the homeserver, which can still fetch it.
    /// Its auth events come from the state at its parents. It need not pass the auth rules.
    pub async fn build(&self, room: &str, draft: Draft) -> Result<String> {
        for parent in &draft.parents {
            self.pdu(room, parent).await?;
        }
        Ok(self.build_in(&mut self.graph(room)?.lock(), &draft)?.id.to_string())
    }

    pub(crate) fn build_in(&self, graph: &mut Graph, draft: &Draft) -> Result<Arc<Pdu>> {
        let (event, before) = graph.template(draft)?;
        let pdu = self.sign_event(graph, event)?;
        graph.place_on(&pdu, before);
        Ok(pdu)
    }

    /// Builds an event and delivers it. Returns its id.
    pub async fn send(&self, room: &str, draft: Draft) -> Result<String> {
        let id = self.build(room, draft).await?;
        self.deliver(room, &[&id]).await?;
        Ok(id)
    }

    /// Sends built events in one transaction, and fails if the homeserver refuses any.
    pub async fn deliver(&self, room: &str, ids: &[impl AsRef<str>]) -> Result<()> {
        self.deliver_json(self.built(room, ids)?).await
    }

    /// Built events, as a transaction carries them.
    pub fn built(&self, room: &str, ids: &[impl AsRef<str>]) -> Result<Vec<Value>> {
        let graph = self.graph(room)?;
        let graph = graph.lock();
        ids.iter().map(|id| Ok(json!(graph.known(id.as_ref())?.json))).collect()
    }

    pub(crate) async fn deliver_json(&self, pdus: Vec<Value>) -> Result<()> {
        Self::ensure_none_is_refused(&self.transaction(pdus, Vec::new()).await?)
    }

    pub fn ensure_none_is_refused(answer: &Value) -> Result<()> {
        let mut verdicts = answer["pdus"].as_object().into_iter().flatten();
        match verdicts.find(|(_, verdict)| !verdict["error"].is_null()) {
            Some((id, verdict)) => bail!("the homeserver refused {id}: {}", verdict["error"]),
            None => Ok(()),
        }
    }

    /// Sends any PDUs and EDUs, and returns the homeserver's answer.
    pub async fn transaction(&self, pdus: Vec<Value>, edus: Vec<Value>) -> Result<Value> {
        let id = rand::random();
        // By the spec, only 200 acknowledges a transaction.
        for _ in 0..600 {
            if let Some(answer) = self.offer(id, &pdus, &edus).await? {
                return Ok(answer);
            }
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
        bail!("a transaction of {} keeps getting 202", self.name())
    }

    /// The same, but it returns nothing if the answer is 202.
    pub async fn offer(&self, id: u64, pdus: &[Value], edus: &[Value]) -> Result<Option<Value>> {
        let now = MilliSecondsSinceUnixEpoch::now();
        let body =
            json!({"origin": self.name(), "origin_server_ts": now, "pdus": pdus, "edus": edus});
        match self.demand(Method::PUT, &format!("/v1/send/{id:x}"), Some(&body)).await {
            Err(error) if crate::homeserver::Refusal::status_of(&error) == Some(202) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Makes every remote server deny having this event, or admit to it again.
    pub fn set_hidden(&self, room: &str, id: &str, hidden: bool) -> Result<()> {
        let graph = self.graph(room)?;
        let events = &mut graph.lock().hidden;
        if hidden {
            events.insert(id.to_owned());
        } else {
            events.remove(id);
        }
        Ok(())
    }

    /// The events that nothing in the remote servers' record cites.
    pub fn tips(&self, room: &str) -> Result<Vec<String>> {
        Ok(self.graph(room)?.lock().tips())
    }

    /// Makes a room that the homeserver knows nothing of. Returns its id.
    pub fn create_room(&self, creator: &str, version: &str, join_rule: &str) -> Result<String> {
        self.create_room_from(creator, version, join_rule, json!({}))
    }

    /// The same, with further content for the create event.
    pub fn create_room_from(
        &self,
        creator: &str,
        version: &str,
        join_rule: &str,
        mut create: Value,
    ) -> Result<String> {
        let mut graph = Graph::new("", version)?;
        let rules = graph.rules.authorization.clone();
        create["room_version"] = version.into();
        let mut power = json!({"users": {}});
        let nonce = format!("{:x}", rand::random::<u64>());
        if rules.room_create_event_id_as_room_id {
            // Otherwise two rooms of one millisecond would share an id.
            create["nonce"] = nonce.into();
        } else {
            graph.room_id = format!("!{nonce}:{}", self.name());
        }
        if !rules.use_room_create_sender {
            create["creator"] = creator.into();
        }
        if !rules.explicitly_privilege_room_creators {
            power["users"][creator] = 100.into();
        }
        let create =
            self.build_in(&mut graph, &Draft::state(creator, "m.room.create", "", create))?;
        if rules.room_create_event_id_as_room_id {
            graph.room_id = create.id.as_str().replacen('$', "!", 1);
        }
        let power = Draft::state(creator, "m.room.power_levels", "", power);
        for draft in [Draft::join(creator), power, Draft::join_rule(creator, join_rule)] {
            self.build_in(&mut graph, &draft)?;
        }
        let room = graph.room_id.clone();
        self.0.shared.rooms.lock().insert(room.clone(), Arc::new(Mutex::new(graph)));
        Ok(room)
    }

    /// Invites a user of the homeserver by `/invite`. Returns the invitation's id.
    pub async fn invite(&self, room: &str, sender: &str, invitee: &str) -> Result<String> {
        self.invite_by(room, sender, Draft::member(sender, invitee, "invite")).await
    }

    /// The same, with an invite of the caller's making.
    pub async fn invite_by(&self, room: &str, sender: &str, invite: Draft) -> Result<String> {
        let graph = self.graph(room)?;
        let id = self.build(room, invite).await?;
        let body = {
            let graph = graph.lock();
            let shown = graph.placement(&id)?.before.iter();
            let shown = shown.filter(|(key, _)| key.0 != MEMBER || key.1 == sender);
            json!({
                "room_version": graph.version,
                "event": graph.known(&id)?.json,
                "invite_room_state": shown.map(|(_, pdu)| &pdu.json).collect::<Vec<_>>(),
            })
        };
        let path = format!("/v2/invite/{}/{}", escape(room), escape(&id));
        self.demand(Method::PUT, &path, Some(&body)).await?;
        Ok(id)
    }
}

/// What a request's `X-Matrix` signature covers.
pub(super) fn request_json(
    method: &Method,
    uri: &str,
    origin: &str,
    destination: &str,
    body: Option<&Value>,
) -> Value {
    let mut request = json!({"method": method.as_str(), "uri": uri, "origin": origin, "destination": destination});
    if let Some(body) = body {
        request["content"] = body.clone();
    }
    request
}
