//! The events that have notified a user, found again from their rooms' [alerts](halyard_model::Alert).

use std::sync::Arc;

use halyard_model::{CountingRules, Cursor};
use ruma::{OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{history::Entry, request};

/// The newest of one partition's rooms, newest first. A room counts from the user's last join.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListNotifications {
    pub user: OwnedUserId,
    /// Grouped by the rules that apply in them. `None` stands for the default ones.
    pub rooms: Vec<(Option<Arc<CountingRules>>, Vec<OwnedRoomId>)>,
    pub before: Cursor,
    pub only_highlights: bool,
    pub limit: u32,
}
request!(Query ListNotifications in Bulk -> Vec<Notified>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notified {
    pub room: OwnedRoomId,
    pub entry: Entry,
    /// How many members the room had then.
    pub joined: u32,
    pub is_highlight: bool,
    pub is_read: bool,
}
