//! Applies the auth rules to the graph's events and states.

use std::sync::Arc;

use halyard_model::StateKey;
use ruma::{UserId, events::TimelineEventType};
use ruma_state_res::{
    Event, auth_types_for_event, check_state_independent_auth_rules,
    events::{RoomCreateEvent, RoomPowerLevelsIntField},
};
use serde_json::value::RawValue;

use crate::{
    Graph, Node,
    rules::{self, Check, Room},
    storage::State,
};

impl Graph<'_> {
    /// The keys from which an event takes its auth events.
    pub(crate) fn auth_keys(
        &self,
        kind: &TimelineEventType,
        sender: &UserId,
        state_key: Option<&str>,
        content: &RawValue,
    ) -> Result<Vec<StateKey>, String> {
        let keys =
            auth_types_for_event(kind, sender, state_key, content, &self.rules.authorization)?;
        Ok(keys.into_iter().map(|(kind, key)| StateKey::new(kind.to_string(), key)).collect())
    }

    /// Judges an event by the auth events that it cites.
    pub(crate) fn check_own_auth(&self, event: &Node, auth: &[Arc<Node>]) -> Check {
        let rules = &self.rules.authorization;
        if *event.event_type() == TimelineEventType::RoomCreate {
            self.check_create(event)?;
        }
        let create = self.head.create.map(|no| self.node(no));
        let cited = || auth.iter().chain(&create);
        check_state_independent_auth_rules(rules, event, |id| {
            cited().find(|node| node.id() == id)
        })?;
        rules::check(rules, event, &self.lookup_among(auth))
    }

    pub(crate) fn check_against(&self, event: &Node, state: State) -> Check {
        rules::check(&self.rules.authorization, event, &self.lookup(state))
    }

    /// The same, where keys that `state` lacks are taken from `more`.
    pub(crate) fn check_with(&self, event: &Node, state: State, more: &[Arc<Node>]) -> Check {
        let (held, more) = (self.lookup(state), self.lookup_among(more));
        let lookup = |kind: &str, key: &str| held(kind, key).or_else(|| more(kind, key));
        rules::check(&self.rules.authorization, event, &lookup)
    }

    /// Judges an event by a state that may be far newer than its place in the graph.
    pub(crate) fn check_as_news(&self, event: &Node, state: State) -> Check {
        rules::check_as_news(&self.rules.authorization, event, &self.lookup(state))
    }

    fn lookup(&self, state: State) -> impl Fn(&str, &str) -> Option<Arc<Node>> {
        move |kind, key| Some(self.in_force(self.at_key(state, &StateKey::new(kind, key))?))
    }

    /// From version 12, an event does not cite the create event.
    fn lookup_among(&self, auth: &[Arc<Node>]) -> impl Fn(&str, &str) -> Option<Arc<Node>> {
        let create = self.head.create.map(|no| self.node(no));
        move |kind, key| {
            let found = auth.iter().chain(&create).find(|node| node.pdu.has_key(kind, key));
            Some(self.in_force(found?.clone()))
        }
    }

    /// New events are judged by what a redaction has left of the state. Only these two types can
    /// lose anything that the rules read.
    fn in_force(&self, event: Arc<Node>) -> Arc<Node> {
        use TimelineEventType::{RoomPowerLevels, RoomThirdPartyInvite};

        match event.event_type() {
            RoomPowerLevels | RoomThirdPartyInvite if event.redacted_by.is_some() => {
                Arc::new(Node { pdu: self.readable(&event), ..Node::clone(&event) })
            }
            _ => event,
        }
    }

    /// The auth rules pass any well-formed create event, but a room has one, of its own version.
    fn check_create(&self, event: &Node) -> Check {
        if self.head.create.is_some_and(|create| create != event.no) {
            Err("the room already has a create event".into())
        } else if event.state_key() != Some("") {
            Err("a create event must have the empty state key".into())
        } else if RoomCreateEvent::new(event).room_version()? != self.head.version {
            Err("the create event names another room version".into())
        } else {
            Ok(())
        }
    }

    /// Whether the auth events that an event cites give its sender the power for `action`.
    pub(crate) fn cites_power(&self, event: &Node, action: RoomPowerLevelsIntField) -> bool {
        let auth = Vec::from_iter(event.auth.iter().map(|no| self.node(*no)));
        self.has_power_among(&auth, event.sender(), action)
    }

    /// The same for any user, by some event's auth events.
    pub(crate) fn has_power_among(
        &self,
        auth: &[Arc<Node>],
        user: &UserId,
        action: RoomPowerLevelsIntField,
    ) -> bool {
        Room::new(&self.rules.authorization, &self.lookup_among(auth))
            .is_ok_and(|room| room.may(user.as_str(), action))
    }

    /// Whether a user's power level reaches the one that `action` needs.
    pub(crate) fn has_power(
        &self,
        state: State,
        user: &UserId,
        action: RoomPowerLevelsIntField,
    ) -> bool {
        self.with_powers(state, |room| room.may(user.as_str(), action)) == Some(true)
    }

    pub(crate) fn with_powers<R>(&self, state: State, read: impl FnOnce(&Room) -> R) -> Option<R> {
        Room::new(&self.rules.authorization, &self.lookup(state)).ok().map(|room| read(&room))
    }
}
