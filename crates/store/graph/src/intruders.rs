//! Kicks whoever gets past a door that has been shut.
//!
//! ```text
//! public <- Ann closes the room <------- Bob speaks
//!     ^---- Mal joins <- Mal renames <-'
//! ```
//!
//! Resolution drops Mal's join, but keeps the rename, whose own auth events vouch for it. Every server
//! must follow that, and any member can date such a branch back. So we kick him in the same commit: in the name of
//! the user whose change was got round, or else of our most powerful member. A kick is an event, so all servers agree on it.

use std::{cell::OnceCell, iter::successors, sync::Arc};

use halyard_model::{Error, Json, MEMBER, Membership, Result};
use halyard_protocol::rooms::Draft;
use ruma::{OwnedUserId, UserId};
use ruma_state_res::{Event, events::RoomPowerLevelsIntField};
use serde_json::json;

use crate::{Graph, Node, graph::JOIN_RULES, rules::Room, storage::State};

const REASON: &str = "Removed automatically: joined under rules that no longer applied";

impl Graph<'_> {
    /// To be called once the turn has its seal.
    pub(crate) fn kick_intruders(&mut self, now_ms: u64) -> Result<()> {
        let known = self.current_at_start;
        if known == State::EMPTY || known == self.head.current || self.is_public() {
            return Ok(());
        }
        let strongest = OnceCell::new();
        for slot in self.forest.diff(self.current_at_start, self.head.current) {
            let entry = self.node_if(slot.new).filter(|it| it.is_join() || is_invite(it));
            let Some(entry) = entry else { continue };
            let Some(user) = entry.pdu.member().filter(|it| !self.is_local(it)) else { continue };
            let door = self.door_behind(&entry).filter(|_| !self.is_welcome(&entry));
            let Some(door) = door else { continue };
            let sender = match self.may_kick(door.sender(), user) {
                true => Some(door.sender()),
                false => strongest.get_or_init(|| self.strongest_local_member()).as_deref(),
            };
            let Some(sender) = sender.filter(|it| self.may_kick(it, user)) else {
                self.unkicked.push(user.into());
                continue;
            };
            let kick = Draft {
                sender: sender.into(),
                kind: MEMBER.into(),
                state_key: Some(user.to_string()),
                content: Json::of(&json!({ "membership": "leave", "reason": REASON })),
            };
            match self.send_unshown(&kick, now_ms) {
                Err(Error::Refused { status: 403, .. }) => continue,
                sent => sent?,
            }
            // His server may be honest, and then needs the kick's ancestors to take it.
            if let Some(Some(_)) = self.seal {
                self.departures.insert(user.server_name().into(), self.head.last_event);
            }
        }
        Ok(())
    }

    fn may_kick(&self, sender: &UserId, target: &UserId) -> bool {
        let (sender, is_local) = (sender.as_str(), self.is_local(sender));
        let has_power = |room: &Room| {
            room.may(sender, RoomPowerLevelsIntField::Kick)
                && room.power(sender) > room.power(target.as_str())
        };
        is_local
            && self.membership(sender) == Some(Membership::Join)
            && self.with_powers(self.head.current, has_power) == Some(true)
    }

    fn strongest_local_member(&self) -> Option<OwnedUserId> {
        let members = self.members_of(&self.server.identity.server_name, usize::MAX).into_iter();
        self.with_powers(self.head.current, |room| {
            members.max_by_key(|it| room.power(it.as_str()))
        })?
    }

    fn is_public(&self) -> bool {
        let rules = self.at_slot(self.head.current, JOIN_RULES);
        let rule: Option<String> = rules.and_then(|it| it.pdu.content_field("join_rule"));
        rule.as_deref() == Some("public")
    }

    /// Whether a member event's user was joined or invited before this turn, or some tip holds an invite of
    /// his that we took from a member.
    fn is_welcome(&self, entry: &Node) -> bool {
        let known = self.current_at_start;
        let held = |state| entry.slot.and_then(|slot| self.at_slot(state, slot));
        let is_by_member =
            |it: &Node| self.membership_of(known, it.sender().as_str()) == Some(Membership::Join);
        let mut at_tips = self.head.tips.values().filter_map(|state| held(*state));
        held(known).is_some_and(|it| it.is_join() || is_invite(&it))
            || at_tips.any(|it| is_invite(&it) && self.was_tip(&it) && is_by_member(&it))
    }

    /// The door that the user of a join or an invite has got past, or else his inviter, or that one's.
    fn door_behind(&self, entry: &Arc<Node>) -> Option<Arc<Node>> {
        let inviter = |entry: &Arc<Node>| {
            let invite = self.start_of_stay(entry).1?;
            let mut cited = self.auth_of(&invite).into_iter();
            cited.find(|it| it.is_join() && it.sender() == invite.sender() && !self.is_welcome(it))
        };
        successors(Some(entry.clone()), inviter).find_map(|entry| {
            let (join, invite) = self.start_of_stay(&entry);
            let was_taken = join.iter().chain(&invite).any(|it| self.was_tip(it));
            self.door_passed_by(&*invite.or(join).filter(|_| !was_taken)?, self.head.current)
        })
    }

    /// Its first join, and the invite before that.
    pub(crate) fn start_of_stay(
        &self,
        entry: &Arc<Node>,
    ) -> (Option<Arc<Node>>, Option<Arc<Node>>) {
        let line = || self.memberships_up_to(entry.clone());
        let earlier = line().find(|it| !it.is_join());
        (line().take_while(|it| it.is_join()).last(), earlier.filter(|it| is_invite(it)))
    }

    /// An event of `state` that forbids a way in, and does not follow it.
    pub(crate) fn door_passed_by(&self, way_in: &Node, state: State) -> Option<Arc<Node>> {
        let auth = self.auth_of(way_in);
        let follows = |state| {
            let held = way_in.slot.and_then(|slot| self.at_slot(state, slot));
            held.is_some_and(|it| self.memberships_up_to(it).any(|it| it.no == way_in.no))
        };
        auth.iter().filter_map(|cited| self.at_slot(state, cited.slot?)).find(|door| {
            let with_it = || [std::slice::from_ref(door), &auth].concat();
            door.no != way_in.no
                && door.states.is_some_and(|it| !follows(it.before))
                && self.check_with(way_in, State::EMPTY, &with_it()).is_err()
        })
    }
}

fn is_invite(event: &Node) -> bool {
    event.pdu.membership == Some(Membership::Invite)
}

impl Node {
    pub(crate) fn is_join(&self) -> bool {
        self.pdu.membership == Some(Membership::Join)
    }
}
