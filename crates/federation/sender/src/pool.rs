//! Keeps one copy of a payload, and parses it at most once, however many servers are owed it.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock, Weak},
};

use halyard_model::{CommitNo, Hint};
use halyard_protocol::outgoing::{Parcel, Payload};
use itertools::Itertools;
use quick_cache::sync::Cache;
use ruma::OwnedServerName;
use serde_json::Value;

const PAYLOADS_REMEMBERED: usize = 1 << 16;

/// Rows of one queue, as far as they are for one server.
pub type Rows = Vec<(CommitNo, Vec<Owed>)>;

#[derive(Clone)]
pub struct Owed {
    pub shared: Arc<Shared>,
    pub queued_at_ms: u64,
}

pub struct Shared {
    pub payload: Payload,
    /// Needed only once a server is behind, or an event is redacted.
    parsed: OnceLock<Parsed>,
}

struct Parsed {
    room: Option<Hint>,
    signatures: Option<String>,
}

impl Shared {
    pub fn new(payload: Payload) -> Arc<Self> {
        Arc::new(Self { payload, parsed: OnceLock::new() })
    }

    pub fn bytes(&self) -> usize {
        self.payload.json().as_str().len()
    }

    /// Of an event or a receipt.
    pub fn room(&self) -> Option<Hint> {
        self.parsed().room
    }

    /// Of an event. They name it, whether or not it is redacted.
    pub fn signatures(&self) -> Option<&str> {
        self.parsed().signatures.as_deref()
    }

    fn parsed(&self) -> &Parsed {
        self.parsed.get_or_init(|| {
            let json: Value = self.payload.json().parse().unwrap_or_default();
            let room = match json["edu_type"].as_str() {
                Some("m.receipt") => {
                    json["content"].as_object().and_then(|it| it.keys().next()).map(String::as_str)
                }
                _ => json["room_id"].as_str(),
            };
            let signatures = json.get("signatures").map(Value::to_string);
            Parsed { room: room.map(Hint::of), signatures }
        })
    }
}

/// Finds the payloads that some backlog holds. It keeps none alive.
pub struct Pool(Cache<Hint, Weak<Shared>>);

impl Default for Pool {
    fn default() -> Self {
        Self(Cache::new(PAYLOADS_REMEMBERED))
    }
}

impl Pool {
    pub fn share(&self, payload: Payload) -> Arc<Shared> {
        let hint = Hint::of(payload.json().as_str());
        let held = self.0.get(&hint).and_then(|it| it.upgrade());
        held.filter(|held| held.payload == payload).unwrap_or_else(|| {
            let shared = Shared::new(payload);
            self.0.insert(hint, Arc::downgrade(&shared));
            shared
        })
    }

    /// Splits rows among the servers that they name.
    pub fn by_destination(
        &self,
        rows: Vec<(CommitNo, Vec<Parcel>)>,
    ) -> HashMap<OwnedServerName, Rows> {
        let mut all = HashMap::<_, Rows>::new();
        for (commit, parcels) in &rows {
            for &Parcel { ref destinations, ref payloads, queued_at_ms } in parcels {
                let shared = payloads.iter().map(|payload| self.share(payload.clone()));
                let owed = shared.map(|shared| Owed { shared, queued_at_ms }).collect_vec();
                for server in destinations.iter().unique() {
                    let rows = all.entry(server).or_default();
                    match rows.last_mut() {
                        Some((last, row)) if last == commit => row.extend_from_slice(&owed),
                        _ => rows.push((*commit, owed.clone())),
                    }
                }
            }
        }
        all.into_iter().map(|(server, rows)| (server.clone(), rows)).collect()
    }
}
