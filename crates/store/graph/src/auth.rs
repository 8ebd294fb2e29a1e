//! Applies ruma's auth rules to the graph's events and states.

use std::sync::Arc;

use halyard_model::StateKey;
use ruma::{Int, UserId, events::TimelineEventType};
use ruma_state_res::{
    Event, auth_types_for_event, check_state_dependent_auth_rules,
    check_state_independent_auth_rules,
    events::{RoomCreateEvent, RoomPowerLevelsEvent, RoomPowerLevelsIntField},
};
use serde_json::value::RawValue;

use crate::{
    Graph, Node,
    graph::{CREATE, POWER_LEVELS},
    storage::State,
};

/// The error is the reason for refusing.
pub(crate) type Check = Result<(), String>;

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
        check_state_dependent_auth_rules(rules, event, |kind, key| {
            let kind = TimelineEventType::from(kind.clone());
            cited().find(|node| *node.event_type() == kind && node.state_key() == Some(key))
        })
    }

    pub(crate) fn check_against(&self, event: &Node, state: State) -> Check {
        check_state_dependent_auth_rules(&self.rules.authorization, event, |kind, key| {
            self.at_key(state, &StateKey::new(kind.to_string(), key))
        })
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

    /// Whether a user's power level reaches the one that `action` needs.
    pub(crate) fn has_power(
        &self,
        state: State,
        user: &UserId,
        action: RoomPowerLevelsIntField,
    ) -> bool {
        let rules = &self.rules.authorization;
        let creators =
            self.at_slot(state, CREATE).map(|event| RoomCreateEvent::new(event).creators(rules));
        let is_creator = matches!(creators, Some(Ok(creators)) if creators.contains(user));
        match self.at_slot(state, POWER_LEVELS).map(RoomPowerLevelsEvent::new) {
            None => is_creator || action.default_value() <= Int::from(0),
            Some(_) if is_creator && rules.explicitly_privilege_room_creators => true,
            Some(levels) => matches!(
                (levels.user_power_level(user, rules), levels.get_as_int_or_default(action, rules)),
                (Ok(held), Ok(needed)) if held >= needed
            ),
        }
    }
}

impl crate::Head {
    pub fn has_local_members(&self) -> bool {
        self.joined_local > 0
    }
}
