//! Finds the servers that a commit brings into a room or puts out of it.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use halyard_model::{Delta, Event, Membership};
use ruma::{OwnedEventId, OwnedServerName, UserId};

#[derive(Default)]
pub struct Traffic {
    /// Each with its users' earliest join.
    pub came: BTreeMap<OwnedServerName, Arc<Event>>,
    /// Each with the events that removed its users, where any did.
    pub went: BTreeMap<OwnedServerName, Vec<OwnedEventId>>,
}

impl Traffic {
    /// Every server of which a user joins or ceases to be joined.
    pub fn of(deltas: &[Delta]) -> Self {
        const JOINED: Option<Membership> = Some(Membership::Join);
        let mut traffic = Self::default();
        for Delta { key, old, new } in deltas {
            let Ok(user) = <&UserId>::try_from(&*key.key) else { continue };
            let was_joined = old.as_ref().is_some_and(|old| old.membership == JOINED);
            match (was_joined, new.as_ref().filter(|new| new.membership == JOINED)) {
                (false, Some(new)) => {
                    let earliest =
                        traffic.came.entry(user.server_name().into()).or_insert(new.clone());
                    if new.origin_server_ts < earliest.origin_server_ts {
                        *earliest = new.clone();
                    }
                }
                (true, None) => {
                    let removals = traffic.went.entry(user.server_name().into()).or_default();
                    removals.extend(new.iter().map(|new| new.id.clone()));
                }
                _ => {}
            }
        }
        traffic
    }

    /// Leaves out those that were in the room before the commit.
    pub fn except_staying(&mut self, before: impl FnOnce() -> Vec<OwnedServerName>) {
        if !self.came.is_empty() {
            let before: HashSet<_> = before().into_iter().collect();
            self.came.retain(|server, _| !before.contains(server));
        }
    }

    /// Leaves out those that are still in it afterwards.
    pub fn except_remaining(&mut self, after: impl FnOnce() -> Vec<OwnedServerName>) {
        if !self.went.is_empty() {
            let after: HashSet<_> = after().into_iter().collect();
            self.went.retain(|server, _| !after.contains(server));
        }
    }
}
