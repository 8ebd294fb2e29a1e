//! A device that applies responses as stock clients do: it merges, and never forgets a room's state.

use std::{collections::BTreeMap, io::Read, pin::pin, time::Duration};

use halyard_model::{AccessToken, Result, StateKey};
use halyard_worker::{Body, Dialect, SyncParams, Worker};
use serde_json::Value;
use tokio::task::JoinHandle;

use crate::world::{World, room};

pub const LEGACY: Dialect = Dialect { stable: false, unstable: false };
pub const STABLE: Dialect = Dialect { stable: true, unstable: false };
pub const UNSTABLE: Dialect = Dialect { stable: false, unstable: true };
pub const POLL: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Client {
    pub access_token: String,
    pub params: SyncParams,
    pub timeout: Duration,
    pub rooms: BTreeMap<String, Held>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Held {
    pub section: String,
    /// Event ids.
    pub state: BTreeMap<StateKey, String>,
}

impl Client {
    pub fn new(world: &World, name: &str) -> Self {
        let params = SyncParams { dialect: STABLE, ..SyncParams::default() };
        Self {
            access_token: world.log_in(name, name),
            params,
            timeout: Duration::ZERO,
            rooms: BTreeMap::new(),
        }
    }

    pub fn filtered(mut self, filter: Value) -> Self {
        self.params.filter = Some(filter.to_string().into());
        self
    }

    /// Leaves the client as it was.
    pub async fn ask(&self, worker: &Worker<World>) -> Result<Body> {
        let access = AccessToken::parse(&self.access_token)?;
        worker.sync(&access, &self.params, pin!(tokio::time::sleep(self.timeout))).await
    }

    pub async fn try_sync(&mut self, worker: &Worker<World>) -> Result<Value> {
        let response = parse(&self.ask(worker).await?);
        self.apply(&response);
        Ok(response)
    }

    pub async fn sync(&mut self, worker: &Worker<World>) -> Value {
        self.try_sync(worker).await.unwrap()
    }

    /// Starts a long poll from the current token, and returns once it is parked.
    pub async fn park(&self, worker: &Worker<World>) -> JoinHandle<Result<Body>> {
        let (worker, client) = (worker.clone(), Self { timeout: POLL, ..self.clone() });
        let poll = tokio::spawn(async move { client.ask(&worker).await });
        tokio::time::sleep(Duration::from_millis(1)).await;
        assert!(!poll.is_finished(), "the poll had nothing to say, and should have parked");
        poll
    }

    /// The answer to a parked poll, which must come long before its timeout.
    pub async fn woken(&mut self, poll: JoinHandle<Result<Body>>) -> Value {
        let answer =
            tokio::time::timeout(Duration::from_secs(2), poll).await.expect("the poll is woken");
        let response = parse(&answer.unwrap().unwrap());
        self.apply(&response);
        response
    }

    pub fn apply(&mut self, response: &Value) {
        self.params.since = Some(response["next_batch"].as_str().unwrap().to_owned());
        for (section, rooms) in response["rooms"].as_object().into_iter().flatten() {
            for (id, update) in rooms.as_object().unwrap() {
                let held = self.rooms.entry(id.clone()).or_default();
                held.section = section.clone();
                let names = match self.params.dialect {
                    _ if section == "invite" || section == "knock" => &[][..],
                    LEGACY => &["state", "timeline"],
                    STABLE => &["state_after"],
                    _ => &["org.matrix.msc4222.state_after"],
                };
                for event in
                    names.iter().flat_map(|name| update[name]["events"].as_array().unwrap())
                {
                    let Some(key) = event["state_key"].as_str() else { continue };
                    let key = StateKey::new(event["type"].as_str().unwrap(), key);
                    if event["unsigned"]["org.halyard.deleted"] == true {
                        held.state.remove(&key);
                    } else {
                        held.state.insert(key, event["event_id"].as_str().unwrap().to_owned());
                    }
                }
            }
        }
    }
}

/// Without events' ages, in which two answers to one question differ.
pub fn parse(body: &Body) -> Value {
    fn drop_ages(value: &mut Value) {
        value.get_mut("unsigned").and_then(Value::as_object_mut).map(|it| it.remove("age"));
        match value {
            Value::Object(members) => members.values_mut().for_each(drop_ages),
            Value::Array(elements) => elements.iter_mut().for_each(drop_ages),
            _ => {}
        }
    }
    let mut response = parse_with_ages(body);
    drop_ages(&mut response);
    response
}

pub fn parse_with_ages(body: &Body) -> Value {
    let mut text = body.pieces.concat();
    if body.gzip {
        let packed = std::mem::take(&mut text);
        flate2::read::GzDecoder::new(&packed[..]).read_to_end(&mut text).unwrap();
    }
    serde_json::from_slice(&text).unwrap()
}

pub fn joined<'a>(response: &'a Value, name: &str) -> &'a Value {
    &response["rooms"]["join"][room(name).as_str()]
}

/// One text from each of a section's events, of those that have it.
pub fn pluck<'a>(section: &'a Value, pointer: &str) -> Vec<&'a str> {
    let events = section["events"].as_array().into_iter().flatten();
    events.filter_map(|event| event.pointer(pointer)?.as_str()).collect()
}

pub fn bodies<'a>(response: &'a Value, name: &str) -> Vec<&'a str> {
    pluck(&joined(response, name)["timeline"], "/content/body")
}
