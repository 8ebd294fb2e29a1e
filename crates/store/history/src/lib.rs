//! Each room's timeline and deltas, indexed by position.

use std::sync::Arc;

use halyard_model::{Delta, Event, TimelineEvent};
use halyard_partition::{Builder, Rows, Txn};
use ruma::{OwnedServerName, RoomId, ServerName};

/// What one commit does to a room.
#[derive(Clone, Debug, Default)]
pub struct RoomChange {
    pub timeline: Vec<TimelineEvent>,
    pub gap: bool,
    pub deltas: Vec<Delta>,
    pub redacted: Vec<Arc<Event>>,
    pub earlier: Vec<TimelineEvent>,
}

pub fn register(_builder: &mut Builder, _server_name: &ServerName) {}

pub fn commit(_txn: &mut Txn, _server_name: &ServerName, _room: &RoomId, _change: RoomChange) {}

pub fn servers(_rows: &Rows, _room: &RoomId) -> Vec<OwnedServerName> {
    Vec::new()
}
