//! A sliding sync client that applies responses as matrix-sdk does. It merges, ignores `initial`,
//! keeps its rooms when its connection starts again, and drops the state of one that it has left.
//!
//! Tests spell requests in the unstable dialect, and a client of the stable one respells them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halyard_model::{MEMBER, Result, StateKey};
use halyard_worker::{SlidingDialect, SlidingRequest, Worker};
use serde_json::{Value, json};

use crate::{client::*, world::*};

#[derive(Clone)]
pub struct Slider {
    pub client: Client,
    pub dialect: SlidingDialect,
    /// It drops what it held of an `initial` room, as the stable dialect allows.
    pub replaces: bool,
    pub rooms: BTreeMap<String, SlidRoom>,
    /// By room and type.
    pub data: BTreeMap<(Option<String>, String), Value>,
}

#[derive(Clone, Debug, Default)]
pub struct SlidRoom {
    pub membership: String,
    /// Event ids.
    pub state: BTreeMap<StateKey, String>,
    /// The members that have not come since the last gap, in the stable dialect. A lazy client
    /// fetches those again.
    pub doubted: BTreeSet<StateKey>,
    pub is_dm: bool,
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

fn respelt(mut body: Value) -> Value {
    for part in ["lists", "room_subscriptions"] {
        let selections = body.get_mut(part).and_then(Value::as_object_mut).into_iter().flatten();
        for selection in selections.filter_map(|(_, selection)| selection.as_object_mut()) {
            if let Some(ranges) = selection.remove("ranges") {
                selection.insert("range".into(), ranges[0].clone());
            }
            if let Some(Value::Object(filters)) = selection.get_mut("filters")
                && let Some(wanted) = filters.remove("is_invite")
            {
                filters.insert("is_invited".into(), wanted);
            }
            if let Some(state) = selection.get_mut("required_state").filter(|it| it.is_array()) {
                let part = |part: &Value| match part.as_str() {
                    Some("*") => Value::Null,
                    Some("$ME") => json!(user("ann")),
                    _ => part.clone(),
                };
                let (lazy, pairs): (Vec<_>, Vec<_>) = items(state).partition(|it| it[1] == "$LAZY");
                let include =
                    pairs.iter().map(|it| json!({"type": part(&it[0]), "state_key": part(&it[1])}));
                *state =
                    json!({"include": Vec::from_iter(include), "lazy_members": !lazy.is_empty()});
            }
        }
    }
    body
}

impl Slider {
    pub fn new(world: &World, name: &str) -> Self {
        let (rooms, data) = Default::default();
        let (client, dialect) = (Client::new(world, name), SlidingDialect::Unstable);
        Self { client, dialect, replaces: false, rooms, data }
    }

    pub fn stable(self) -> Self {
        Self { dialect: SlidingDialect::Stable, ..self }
    }

    pub fn asking(&mut self, body: &Value) -> &mut Client {
        let body = if self.dialect.is_stable() { &respelt(body.clone()) } else { body };
        let request =
            SlidingRequest::parse(self.dialect, body.to_string().as_bytes(), &Default::default())
                .unwrap();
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
            let room = self.rooms.entry(id.clone()).or_default();
            if self.replaces && entry["initial"] == true {
                *room = SlidRoom::default();
            }
            match self.dialect {
                SlidingDialect::Unstable => room.begin_unstable(entry),
                SlidingDialect::Stable => room.begin_stable(entry),
            }
            room.apply(entry, self.dialect);
        }
        let extensions = &response["extensions"];
        for (id, event) in entries(&extensions["typing"]["rooms"]) {
            let content = if self.dialect.is_stable() { event } else { &event["content"] };
            let typists = serde_json::from_value(content["user_ids"].clone());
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
    fn begin_unstable(&mut self, entry: &Value) {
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
    }

    fn begin_stable(&mut self, entry: &Value) {
        if entry["limited"] == true {
            self.doubted = self.state.keys().filter(|key| key.is_member()).cloned().collect();
        }
        self.membership = entry["membership"].as_str().unwrap().to_owned();
        self.is_dm = entry["is_dm"].as_bool().unwrap_or(self.is_dm);
    }

    fn apply(&mut self, entry: &Value, dialect: SlidingDialect) {
        for event in items(&entry["required_state"]) {
            let text = |field: &str| event[field].as_str().unwrap();
            let key = StateKey::new(text("type"), text("state_key"));
            let is_deleted = match dialect {
                SlidingDialect::Unstable => event["unsigned"]["org.halyard.deleted"] == true,
                SlidingDialect::Stable => event.get("content").is_none(),
            };
            self.doubted.remove(&key);
            match is_deleted {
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
