//! Which worker does which background work. `halyard-runner` acts on it.

use std::{fmt::Debug, hash::Hash};

use halyard_model::{ClusterMap, Node, Result, Role};
use halyard_wire::Message;

/// A part of a duty, which one worker serves.
pub type Slot = u16;

/// One kind of background work.
#[derive(Clone, Copy)]
pub struct Duty {
    pub name: &'static str,
    /// Into how many slots it is divided.
    pub slots: fn(&ClusterMap) -> Slot,
}

impl Duty {
    /// A slot for each partition, with the partition's number.
    pub const fn by_partition(name: &'static str) -> Self {
        Self { name, slots: |map| map.partitions.len() as Slot }
    }

    pub fn owner(self, map: &ClusterMap, slot: Slot) -> Option<(&str, &Node)> {
        map.owner_among(Role::Sync, &self.key(slot))
    }

    fn key(self, slot: Slot) -> String {
        format!("{}/{slot}", self.name)
    }

    pub fn falls_to(self, node: &str, map: &ClusterMap, slot: Slot) -> bool {
        map.is_owner_among(Role::Sync, &self.key(slot), node)
    }

    pub fn slots_of(self, node: &str, map: &ClusterMap) -> Vec<Slot> {
        (0..(self.slots)(map)).filter(|slot| self.falls_to(node, map, *slot)).collect()
    }
}

/// Names a task that a partition stores. As a message, it tells the slot's owner that the task was
/// added, changed or deleted. Any other node fails that call.
pub trait TaskId: Message<Reply = Result<()>> + Clone + Debug + Eq + Hash + Sync {
    const DUTY: Duty;
    /// Whether its [owners](Self::owner) depend on the deal.
    const FOLLOWS_DEAL: bool = false;

    fn slot(&self, map: &ClusterMap) -> Slot;

    fn owner(map: &ClusterMap, slot: Slot) -> Option<(&str, &Node)> {
        Self::DUTY.owner(map, slot)
    }

    /// All of which `node` is the [owner](Self::owner), in ascending order.
    fn slots_of(node: &str, map: &ClusterMap) -> Vec<Slot> {
        Self::DUTY.slots_of(node, map)
    }
}
