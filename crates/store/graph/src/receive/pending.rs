//! Our users' invites and knocks in a room whose events do not reach us.

use std::{cmp::Reverse, iter::successors, sync::Arc};

use halyard_model::{Membership, StateKey};
use ruma::{EventId, OwnedEventId, OwnedUserId, UserId};

use crate::{Graph, Node};

fn is_pending(event: &Node) -> bool {
    matches!(event.pdu.membership, Some(Membership::Invite | Membership::Knock))
}

/// An inviter's withdrawal is none: it cites only an invite that never entered the room.
fn is_removal(event: &Node) -> bool {
    let fields = &event.pdu.fields;
    !is_pending(event)
        && (event.pdu.member() == Some(&fields.sender) || fields.auth_events.len() > 1)
}

impl Graph<'_> {
    /// Each with its user and its sender.
    pub fn pending_memberships(&self) -> Vec<(OwnedUserId, OwnedEventId, OwnedUserId)> {
        let slots = self.storage.member_slots(&self.server.identity.server_name).into_iter();
        let shown = slots.filter_map(|slot| self.at_slot(self.head.published, slot));
        let described = |it: Arc<Node>| {
            Some((it.pdu.member()?.to_owned(), it.id().clone(), it.pdu.fields.sender.clone()))
        };
        shown.filter(|it| is_pending(it)).filter_map(described).collect()
    }

    /// Those of `users` who have no membership to end, as in [`halyard_protocol::errands::ReadFormerMembers`].
    pub fn former_members(&self, mut users: Vec<OwnedUserId>) -> Vec<OwnedUserId> {
        let shown = |user: &UserId| self.at_key(self.head.published, &StateKey::member(user));
        users.retain(|user| shown(user).is_none_or(|it| !it.is_join() && !is_pending(&it)));
        users.sort_by_cached_key(|user| shown(user).map(|it| (it.is_from(user), Reverse(it.no))));
        users
    }

    /// As in [`halyard_protocol::errands::ShowPending`]. What a leave, a kick or a ban has ended stays
    /// so, since whoever cites it may only be behind.
    pub fn show_pending(&mut self, user: &UserId, seen: Option<&EventId>, cited: &[OwnedEventId]) {
        let Some(slot) = self.slot(&StateKey::member(user)) else { return };
        let own_among = |ids: &[OwnedEventId]| {
            let mut held = ids.iter().filter_map(|id| self.node_if(self.number(id)?));
            held.find(|it| it.slot == Some(slot) && !it.is_rejected() && !it.is_waiting())
        };
        let shown = self.at_slot(self.head.published, slot);
        let Some(event) = own_among(cited).filter(|it| is_pending(it)) else { return };
        let is_due = self.head.joined_local == 0
            && shown.as_ref().map(|it| &**it.id()) == seen
            && shown.as_ref().is_none_or(|it| it.pdu.membership != event.pdu.membership)
            && successors(shown.filter(|it| is_removal(it)), |it| {
                own_among(&it.pdu.fields.auth_events)
            })
            .all(|earlier| earlier.id() != event.id());
        if is_due {
            self.head.published = self.forest.with(self.head.published, [(slot, event.no)]);
            // A turn that stores no event commits nothing.
            self.store(Node::clone(&event));
        }
    }
}
