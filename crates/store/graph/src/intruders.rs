//! Kicks whoever gets past a door that one of our users has shut.
//!
//! ```text
//! public <- Ann closes the room <------- Bob speaks
//!     ^---- Mal joins <- Mal renames <-'
//! ```
//!
//! Resolution drops Mal's join, but keeps the rename, whose own auth events vouch for it. Every server
//! must follow that, and any member can date such a branch back. So the server of the user whose change
//! was got round kicks him in her name, in the same commit. A kick is an event, so all servers agree on it.

use std::sync::Arc;

use halyard_model::{Error, Json, MEMBER, Membership, Result};
use halyard_protocol::rooms::Draft;
use ruma_state_res::Event;
use serde_json::json;

use crate::{Graph, Node, storage::State};

const REASON: &str = "Removed automatically: joined under rules that no longer applied";

impl Graph<'_> {
    /// To be called once the turn has its seal.
    pub(crate) fn kick_intruders(&mut self, now_ms: u64) -> Result<()> {
        if self.current_at_start == State::EMPTY {
            return Ok(());
        }
        for slot in self.forest.diff(self.current_at_start, self.head.current) {
            let Some(join) = self.node_if(slot.new).filter(|it| it.is_join()) else { continue };
            if self.is_local(join.sender()) || self.node_if(slot.old).is_some_and(|it| it.is_join())
            {
                continue;
            }
            let Some(door) = self.door_passed_by(&self.way_in(&join)) else { continue };
            let kick = Draft {
                sender: door.sender().into(),
                kind: MEMBER.into(),
                state_key: Some(join.sender().to_string()),
                content: Json::of(&json!({ "membership": "leave", "reason": REASON })),
            };
            match self.send(&kick, &[], None, now_ms) {
                Err(Error::Refused { status: 403, .. }) => continue,
                sent => sent?,
            };
            // His server may be honest, and then needs the kick's ancestors to take it.
            if let Some(Some(_)) = self.seal {
                self.departures.insert(join.sender().server_name().into(), self.head.last_event);
            }
        }
        Ok(())
    }

    /// The invite that a stay began with, or else its first join.
    fn way_in(&self, join: &Arc<Node>) -> Arc<Node> {
        let stay = self.memberships_up_to(join.clone()).take_while(|it| it.is_join());
        let first = stay.last().unwrap_or_else(|| join.clone());
        let earlier = self.replaced_membership(&first);
        earlier.filter(|it| it.pdu.membership == Some(Membership::Invite)).unwrap_or(first)
    }

    /// A current event of ours that forbids a way in, which we never took and which it does not follow.
    fn door_passed_by(&self, way_in: &Node) -> Option<Arc<Node>> {
        if self.was_tip(way_in) {
            return None;
        }
        let auth = self.auth_of(way_in);
        let follows = |state| {
            let held = way_in.slot.and_then(|slot| self.at_slot(state, slot));
            held.is_some_and(|it| self.memberships_up_to(it).any(|it| it.no == way_in.no))
        };
        auth.iter().filter_map(|cited| self.at_slot(self.head.current, cited.slot?)).find(|door| {
            let with_it = || [std::slice::from_ref(door), &auth].concat();
            self.is_local(door.sender())
                && door.states.is_some_and(|it| !follows(it.before))
                && self.check_with(way_in, State::EMPTY, &with_it()).is_err()
        })
    }
}

impl Node {
    pub(crate) fn is_join(&self) -> bool {
        self.pdu.membership == Some(Membership::Join)
    }
}
