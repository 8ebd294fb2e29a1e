//! Remote servers that outlast a process, for a story that goes on after an upgrade.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::{Graph, Remotes, SavedGraph, SigningKey};

/// Their keys and rooms. What a script has told them to hide or withhold is not kept.
#[derive(Serialize, Deserialize)]
pub struct SavedRemotes {
    keys: Vec<(String, SigningKey)>,
    rooms: BTreeMap<String, SavedGraph>,
}

impl Remotes {
    pub fn save(&self) -> SavedRemotes {
        let rooms = self.shared.rooms.lock().clone().into_iter();
        let rooms = rooms.map(|(id, graph)| (id, graph.lock().saved())).collect();
        SavedRemotes { keys: self.keys.clone(), rooms }
    }

    /// Starts them again, on free loopback ports.
    pub async fn resume(saved: SavedRemotes) -> Result<Self> {
        let mut remotes = Self::default();
        for (name, key) in &saved.keys {
            remotes.add_with_key(name, ([127, 0, 0, 1], 0).into(), key).await?;
        }
        for (id, graph) in saved.rooms {
            remotes.shared.rooms.lock().insert(id, Arc::new(Graph::restore(graph)?.into()));
        }
        Ok(remotes)
    }
}
