//! The auth rules that read a room's state, for every room version.
//!
//! Where the spec can be read in two ways, these read it as Synapse does. Ruma's read it otherwise,
//! and one event that we alone reject takes with it all that it authorises.

use std::sync::Arc;

use halyard_model::{MEMBER, Membership};
use halyard_rules::{Entry, Powers};
use ruma::{
    events::{TimelineEventType, room::power_levels::UserPowerLevel},
    room_version_rules::AuthorizationRules,
};
use ruma_state_res::{
    Event, check_state_dependent_auth_rules, events::RoomPowerLevelsIntField as Level,
};
use serde_json::Value;

use crate::{Node, levels, pdu::AUTHORISED_VIA};

pub(crate) const ALIASES: &str = "m.room.aliases";

/// The error is the reason for refusing.
pub(crate) type Check = Result<(), String>;

/// Finds the event of a type and a state key.
pub(crate) type Lookup<'a> = &'a dyn Fn(&str, &str) -> Option<Arc<Node>>;

pub(crate) fn require(holds: bool, otherwise: &str) -> Check {
    if holds { Ok(()) } else { Err(otherwise.to_owned()) }
}

pub(crate) fn check(rules: &AuthorizationRules, event: &Node, state: Lookup) -> Check {
    check_with(rules, event, state, true)
}

/// As [`check`], in a state that is not the event's own. The creator's first join needs no right
/// to join and no particular sender, so anyone can write one, and it must earn nothing there.
/// Nor may an outsider's aliases, with which they could cite any old state.
pub(crate) fn check_as_news(rules: &AuthorizationRules, event: &Node, state: Lookup) -> Check {
    check_with(rules, event, state, false)
}

fn check_with(
    rules: &AuthorizationRules,
    event: &Node,
    state: Lookup,
    is_own_state: bool,
) -> Check {
    if *event.event_type() == TimelineEventType::RoomCreate {
        return Ok(());
    }
    let room = Room::new(rules, state)?;
    room.check_federation(event.sender().server_name().as_str())?;
    match event.event_type() {
        TimelineEventType::RoomMember => room.check_member(event, is_own_state),
        _ if rules.special_case_room_aliases && event.pdu.fields.kind.as_str() == ALIASES => {
            let server = event.sender().server_name().as_str();
            require(event.state_key() == Some(server), "the state key is not the sender's server")?;
            if is_own_state { Ok(()) } else { room.require_joined(event.sender().as_str()) }
        }
        _ => room.check_other(event),
    }
}

/// The user whose first join needs no right.
pub(crate) fn creator(rules: &AuthorizationRules, create: &Node) -> Option<String> {
    match rules.use_room_create_sender {
        true => Some(create.sender().to_string()),
        false => create.pdu.content_field("creator"),
    }
}

/// A room in one state, as the rules see it.
pub(crate) struct Room<'a> {
    rules: &'a AuthorizationRules,
    state: Lookup<'a>,
    create: Arc<Node>,
    powers: Powers,
}

impl<'a> Room<'a> {
    pub fn new(rules: &'a AuthorizationRules, state: Lookup<'a>) -> Result<Self, String> {
        let create = state("m.room.create", "").ok_or("the state has no create event")?;
        let levels =
            state("m.room.power_levels", "").map(|event| event.pdu.levels(rules)).transpose()?;
        let powers = create.pdu.powers(rules)?.under(levels);
        Ok(Self { rules, state, create, powers })
    }

    pub fn power(&self, user: &str) -> UserPowerLevel {
        self.powers.of(user)
    }

    pub fn may(&self, user: &str, action: Level) -> bool {
        self.powers.may(user, action.as_str())
    }

    fn membership(&self, user: &str) -> Membership {
        let event = (self.state)(MEMBER, user);
        event.and_then(|event| event.pdu.membership).unwrap_or(Membership::Leave)
    }

    fn require_joined(&self, user: &str) -> Check {
        require(self.membership(user) == Membership::Join, "the sender is not in the room")
    }

    fn entry(&self) -> Entry {
        let event = (self.state)("m.room.join_rules", "");
        Entry::of(self.rules, event.as_ref().map(|event| event.content().get()))
    }

    fn check_federation(&self, server: &str) -> Check {
        let federates =
            || self.create.pdu.content_field::<Value>("m.federate").is_none_or(|said| said == true);
        require(
            self.create.sender().server_name() == server || federates(),
            "the room is closed to other servers",
        )
    }

    fn check_other(&self, event: &Node) -> Check {
        let sender = event.sender().as_str();
        self.require_joined(sender)?;
        if *event.event_type() == TimelineEventType::RoomThirdPartyInvite {
            return require(
                self.may(sender, Level::Invite),
                "the sender lacks the power to invite",
            );
        }
        require(
            self.powers.may_send(sender, event.pdu.fields.kind.as_str(), event.is_state()),
            "the sender lacks the power to send this type of event",
        )?;
        require(
            event.state_key().is_none_or(|key| !key.starts_with('@') || key == sender),
            "the state key names another user",
        )?;
        match event.event_type() {
            TimelineEventType::RoomPowerLevels => self.check_levels(event),
            TimelineEventType::RoomRedaction if self.rules.special_case_room_redaction => {
                self.check_redaction(event)
            }
            _ => Ok(()),
        }
    }

    /// In room versions 1 and 2, whose ids say where an event is from.
    fn check_redaction(&self, event: &Node) -> Check {
        let target = event.pdu.object().get::<String>("redacts");
        let server = |id: &str| id.split_once(':').map(|(_, server)| server.to_owned());
        require(
            self.may(event.sender().as_str(), Level::Redact)
                || target.is_none_or(|target| server(&target) == server(event.id().as_str())),
            "the sender lacks the power to redact another server's event",
        )
    }

    fn check_levels(&self, event: &Node) -> Check {
        let key = event.state_key().ok_or("power levels need a state key")?;
        let new = event.pdu.levels(self.rules)?;
        require(!new.unreadable.contains(&"users"), "`users` in the power levels is malformed")?;
        // Looser than the grammar of user ids, since Synapse's users can write such keys.
        require(
            new.users.keys().all(|user| user.starts_with('@') && user.contains(':')),
            "`users` in the power levels has a key that is no user id",
        )?;
        require(
            !self.rules.explicitly_privilege_room_creators
                || self
                    .powers
                    .creators()
                    .iter()
                    .all(|creator| !new.users.contains_key(creator.as_str())),
            "the power levels list a creator of the room",
        )?;
        // Under another state key, the event sets nobody's power.
        match self.powers.levels().filter(|_| key.is_empty()) {
            Some(old) => levels::check_change(
                self.rules,
                old,
                &new,
                event.sender(),
                self.power(event.sender().as_str()),
            ),
            None => Ok(()),
        }
    }

    fn check_member(&self, event: &Node, may_found: bool) -> Check {
        use Membership::*;

        let sender = event.sender().as_str();
        let target = event.state_key().ok_or("a member event needs a state key")?;
        let (_, server) = target.split_once(':').ok_or("the state key is no user id")?;
        self.check_federation(server)?;
        let was = self.membership(target);
        let overrules = |action, lacking| {
            self.require_joined(sender)?;
            require(self.may(sender, action) && self.power(sender) > self.power(target), lacking)
        };
        match event.pdu.membership.ok_or("the membership is unknown")? {
            Join if may_found && self.is_founding_join(event) => Ok(()),
            Join | Knock if sender != target => Err("users join and knock for themselves".into()),
            Join | Knock | Invite if was == Ban => Err("the user is banned".into()),
            Join => self.check_join(event, was),
            Knock => {
                require(
                    self.entry().takes_knocks(),
                    "the room's join rule does not allow knocking",
                )?;
                require(!matches!(was, Join | Invite), "the user is already joined or invited")
            }
            Invite => match event.pdu.content_field::<Value>("third_party_invite") {
                Some(proof) => self.check_third_party_invite(event, &proof),
                None => {
                    self.require_joined(sender)?;
                    require(was != Join, "the user is already in the room")?;
                    require(self.may(sender, Level::Invite), "the sender lacks the power to invite")
                }
            },
            Leave if sender == target => {
                require(matches!(was, Join | Invite | Knock), "the user has nothing to leave")
            }
            Leave => {
                overrules(Level::Kick, "the sender lacks the power to kick this user")?;
                let may_unban = was != Ban || self.may(sender, Level::Ban);
                require(may_unban, "the sender lacks the power to unban")
            }
            Ban => overrules(Level::Ban, "the sender lacks the power to ban this user"),
        }
    }

    fn is_founding_join(&self, event: &Node) -> bool {
        event.prev_events().eq([self.create.id()])
            && creator(self.rules, &self.create).as_deref() == event.state_key()
    }

    fn check_join(&self, event: &Node, was: Membership) -> Check {
        let is_admitted = matches!(was, Membership::Join | Membership::Invite);
        match self.entry() {
            Entry::Public => Ok(()),
            Entry::Invite | Entry::Knock => require(is_admitted, "the room needs an invite"),
            Entry::Restricted | Entry::KnockRestricted => {
                let vouches = |user: String| {
                    self.membership(&user) == Membership::Join && self.may(&user, Level::Invite)
                };
                require(
                    is_admitted || event.pdu.content_field(AUTHORISED_VIA).is_some_and(vouches),
                    "no member who may invite vouches for the join",
                )
            }
            Entry::Closed => Err("the room's join rule lets nobody join".into()),
        }
    }

    fn check_third_party_invite(&self, event: &Node, proof: &Value) -> Check {
        require(proof.is_object(), "the third-party invite is malformed")?;
        check_state_dependent_auth_rules(self.rules, event, |kind, key| {
            (self.state)(&kind.to_string(), key)
        })
    }
}
