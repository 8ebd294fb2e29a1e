//! A sliding sync client that applies responses as matrix-sdk does. It merges, ignores `initial`,
//! keeps its rooms when its connection starts again, and drops the state of one that it has left.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halyard_model::{MEMBER, Result, StateKey};
use halyard_worker::{SlidingRequest, Worker};
use serde_json::{Value, json};

use crate::{client::*, world::*};

#[derive(Clone)]
pub struct Slider {
    pub client: Client,
    pub rooms: BTreeMap<String, SlidRoom>,
    /// By room and type.
    pub data: BTreeMap<(Option<String>, String), Value>,
}

#[derive(Clone, Debug, Default)]
pub struct SlidRoom {
    pub membership: String,
    /// Event ids.
    pub state: BTreeMap<StateKey, String>,
    /// Since the last gap.
    pub timeline: Vec<String>,
    pub notifications: u64,
    pub typists: BTreeSet<String>,
}

pub fn list(last: usize, limit: usize, state: Value) -> Value {
    json!({"ranges": [[0, last]], "timeline_limit": limit, "required_state": state})
}

pub fn entries(object: &Value) -> impl Iterator<Item = (&String, &Value)> {
    object.as_object().into_iter().flatten()
}

pub fn items(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}

impl Slider {
    pub fn new(world: &World, name: &str) -> Self {
        Self { client: Client::new(world, name), rooms: BTreeMap::new(), data: BTreeMap::new() }
    }

    pub fn asking(&mut self, body: &Value) -> &mut Client {
        let request = SlidingRequest::parse(body.to_string().as_bytes()).unwrap();
        self.client.params.sliding = Some(Arc::new(request));
        &mut self.client
    }

    pub async fn try_sync(&mut self, worker: &Worker<World>, body: &Value) -> Result<Value> {
        let response = parse(&self.asking(body).ask(worker).await?);
        self.apply(&response);
        Ok(response)
    }

    pub async fn sync(&mut self, worker: &Worker<World>, body: &Value) -> Value {
        self.try_sync(worker, body).await.unwrap()
    }

    pub fn apply(&mut self, response: &Value) {
        self.client.params.since = Some(response["pos"].as_str().unwrap().to_owned());
        for (id, entry) in entries(&response["rooms"]) {
            self.rooms.entry(id.clone()).or_default().apply(entry);
        }
        let extensions = &response["extensions"];
        for (id, event) in entries(&extensions["typing"]["rooms"]) {
            let typists = serde_json::from_value(event["content"]["user_ids"].clone());
            self.rooms.entry(id.clone()).or_default().typists = typists.unwrap();
        }
        let of_rooms = entries(&extensions["account_data"]["rooms"]);
        let of_rooms = of_rooms.map(|(id, events)| (Some(id.clone()), events));
        for (room, events) in of_rooms.chain([(None, &extensions["account_data"]["global"])]) {
            for event in items(events) {
                let kind = event["type"].as_str().unwrap().to_owned();
                self.data.insert((room.clone(), kind), event["content"].clone());
            }
        }
    }
}

impl SlidRoom {
    fn apply(&mut self, entry: &Value) {
        // It fetches the members again.
        if entry["initial"] == true && entry["limited"] == true {
            self.state.retain(|key, _| !key.is_member());
        }
        self.membership = "join".to_owned();
        for event in items(&entry["required_state"]).chain(items(&entry["invite_state"])) {
            if event["type"] == MEMBER && event["state_key"] == user("ann").as_str() {
                self.membership = event["content"]["membership"].as_str().unwrap().to_owned();
            }
        }
        for event in items(&entry["required_state"]) {
            let text = |field: &str| event[field].as_str().unwrap();
            let key = StateKey::new(text("type"), text("state_key"));
            match event["unsigned"]["org.halyard.deleted"] == true {
                true => self.state.remove(&key),
                false => self.state.insert(key, text("event_id").to_owned()),
            };
        }
        if entry["limited"] == true {
            self.timeline.clear();
        }
        let new = items(&entry["timeline"]).map(|it| it["event_id"].as_str().unwrap().to_owned());
        let new = Vec::from_iter(new);
        self.timeline.retain(|known| !new.contains(known));
        self.timeline.extend(new);
        self.notifications = entry["notification_count"].as_u64().unwrap_or(0);
        if ["leave", "ban"].contains(&self.membership.as_str()) {
            self.state.clear();
        }
    }
}
