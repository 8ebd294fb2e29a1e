//! Turns drafts into events on the tips.

mod former_tips;

use std::{collections::BTreeSet, sync::Arc};

use halyard_identity::{Object, ids_are_hashes};
use halyard_model::{
    Error, Json, MEMBER, Membership, Result, SignedEvent, StateKey, Sticky, Transaction,
    event_time_ms,
};
use halyard_protocol::rooms::Draft;
use halyard_rules::{Levels, allowed_rooms, with_integer_levels};
use ruma::{
    ID_MAX_BYTES, Int, OwnedEventId, OwnedRoomId, OwnedUserId, UserId, events::TimelineEventType,
};
use ruma_state_res::events::RoomPowerLevelsIntField;

use crate::{
    Graph, Node,
    change::{Placement, Shown},
    doubt::MAX_CHANGES_SEARCHED,
    graph::{HISTORY_VISIBILITY, JOIN_RULES},
    pdu::{AUTHORISED_VIA, Pdu},
    storage::State,
};

/// The spec's limit on `prev_events`.
pub(crate) const MAX_PARENTS: usize = 20;
/// Other servers hold back an event that is dated past our key's validity, which is seven days.
const MAX_LEAD_MS: u64 = 2 * 24 * 3_600_000;

/// A draft that has passed the auth rules at its place.
struct Composed {
    node: Node,
    parents: Vec<Arc<Node>>,
    before: State,
}

/// Whether the auth rules passed `earlier` in `state`, and so pass `next`. Of a message they read
/// only the sender and the type.
fn vouches_for(earlier: &Node, next: &Node, state: State) -> bool {
    let (one, other) = (&earlier.pdu.fields, &next.pdu.fields);
    matches!(*one.kind, TimelineEventType::RoomMessage | TimelineEventType::RoomEncrypted)
        && (&one.kind, &one.sender, &one.state_key)
            == (&other.kind, &other.sender, &other.state_key)
        && earlier.is_established()
        && earlier.states.is_some_and(|states| states.before == state)
}

impl Graph<'_> {
    /// Starts a room of our own.
    pub fn create(&mut self, create: &SignedEvent) -> Result<()> {
        let pdu = Pdu::check(create, self.room, &self.rules).map_err(Error::bad_json)?;
        let node = Self::unstored(Arc::new(pdu), &[]);
        self.check_own_auth(&node, &[]).map_err(Error::bad_json)?;
        self.add_local(Composed { node, parents: Vec::new(), before: State::EMPTY }, None)?;
        Ok(())
    }

    /// Adds a local user's event, unless it would only repeat current state. `member_of` lists
    /// rooms that the sender is joined to, for a restricted join.
    pub fn send(
        &mut self,
        draft: &Draft,
        member_of: &[OwnedRoomId],
        transaction: Option<Transaction>,
        now_ms: u64,
    ) -> Result<OwnedEventId> {
        let content = self.content_of(draft, member_of)?;
        if let Some(repeated) = self.repeated_state(draft, &content) {
            return Ok(repeated.id().clone());
        }
        let composed = self.compose(draft, content, None, now_ms)?;
        self.add_local(composed, transaction)
    }

    /// Adds a local user's sticky message.
    pub fn send_sticky(
        &mut self,
        draft: &Draft,
        sticky_ms: u32,
        transaction: Option<Transaction>,
        now_ms: u64,
    ) -> Result<OwnedEventId> {
        let content = self.content_of(draft, &[])?;
        let composed = self.compose(draft, content, Some(sticky_ms), now_ms)?;
        self.add_local(composed, transaction)
    }

    /// Adds an event that its sender did not ask for. If it were shown, it would mark the room as read.
    pub(crate) fn send_unshown(&mut self, draft: &Draft, now_ms: u64) -> Result<()> {
        let content = self.content_of(draft, &[])?;
        let Composed { node, parents, before } = self.compose(draft, content, None, now_ms)?;
        let node = self.place(node, Some(before));
        self.advance_tips(&parents, Some(&node));
        self.settle()?;
        let (event, shown) = (node.no, Shown::Never);
        self.placed.push(Placement { event, shown, gap: false, ours: true, transaction: None });
        Ok(())
    }

    /// Places and checks a draft without adding it. It is signed if its sender is local.
    pub fn prepare(
        &mut self,
        draft: &Draft,
        member_of: &[OwnedRoomId],
        now_ms: u64,
    ) -> Result<Json> {
        if self.head.joined_local == 0 {
            return Err(Error::not_found("this server is not in the room"));
        }
        self.admit(draft.sender.server_name())?;
        let content = self.content_of(draft, member_of)?;
        let composed = self.compose(draft, content, None, now_ms)?;
        Ok(self.for_peers(&composed.node.pdu).pdu)
    }

    /// A user's membership in current state.
    pub fn membership(&self, user: &str) -> Option<Membership> {
        self.membership_of(self.head.current, user)
    }

    /// Whether the user's present stay has one of these joins, whatever their profile has become since.
    pub fn is_joined_by_any(&self, user: &UserId, joins: &[OwnedEventId]) -> bool {
        let last = self.at_key(self.head.current, &StateKey::member(user));
        let stay = last.into_iter().flat_map(|it| self.memberships_up_to(it));
        stay.take(MAX_CHANGES_SEARCHED)
            .take_while(|it| it.is_join())
            .any(|it| joins.contains(it.id()))
    }

    /// The rooms whose members may join this one.
    pub fn allowed_rooms(&self) -> Vec<OwnedRoomId> {
        let event = self.at_slot(self.head.current, JOIN_RULES);
        let allowed =
            |it: Arc<Node>| allowed_rooms(&self.rules.authorization, it.pdu.fields.content.get());
        event.map(allowed).unwrap_or_default()
    }

    fn add_local(
        &mut self,
        Composed { node, parents, before }: Composed,
        transaction: Option<Transaction>,
    ) -> Result<OwnedEventId> {
        let node = self.place(node, Some(before));
        self.advance_tips(&parents, Some(&node));
        self.settle()?;
        self.apply_redaction(&node, self.head.current);
        self.follow_hidden_parents(&node, &parents);
        let shown = Shown::Live;
        self.placed.push(Placement { event: node.no, shown, gap: false, ours: true, transaction });
        Ok(node.id().clone())
    }

    fn content_of(&self, draft: &Draft, member_of: &[OwnedRoomId]) -> Result<Object> {
        if draft.kind.len().max(draft.state_key.as_ref().map_or(0, String::len)) > ID_MAX_BYTES {
            let message =
                format!("an event's type and state key may have {ID_MAX_BYTES} bytes each");
            return Err(Error::too_large(message));
        }
        let content = Object::parse(draft.content.as_str());
        let content = content.and_then(|it| it.check_numbers(&self.rules).map(|()| it));
        let mut content = content.map_err(|cause| {
            Error::bad_json(format!("the content is not a canonical JSON object: {cause}"))
        })?;
        content.check_storable(&self.rules)?;
        let is_own_membership =
            draft.kind == MEMBER && draft.state_key.as_deref() == Some(draft.sender.as_str());
        let is_stale = self.head.joined_local == 0 && self.head.has_remote_members();
        if is_own_membership && (is_stale || !self.head.has_state()) {
            return Err(Error::not_found("this server is not in the room"));
        }
        // The auth rules' reasons would tell an outsider about the room's members.
        if !is_own_membership && self.membership(draft.sender.as_str()) != Some(Membership::Join) {
            return Err(Error::forbidden("you are not in the room"));
        }
        // An old room's levels may be strings or fractions, and a client writes back what it has read.
        // Not every server reads those alike.
        if draft.kind == "m.room.power_levels" && !self.rules.authorization.integer_power_levels {
            let levels = Levels::parse(&self.rules.authorization, draft.content.as_str());
            if let Some(field) = levels.map_err(Error::bad_json)?.unreadable.first() {
                return Err(Error::forbidden(format!(
                    "`{field}` in the power levels is malformed"
                )));
            }
            let levels = with_integer_levels(draft.content.parse().map_err(Error::bad_json)?);
            content = Object::parse(&levels.to_string())?;
        }
        if draft.kind == MEMBER {
            // Our signature vouches for this field, so no client may set it.
            content.remove(AUTHORISED_VIA);
        }
        if is_own_membership
            && content.get("membership") == Some("join")
            && let Some(authoriser) = self.authoriser_for(&draft.sender, member_of)?
        {
            content.set(AUTHORISED_VIA, &authoriser);
        }
        Ok(content)
    }

    /// A local user who can vouch for a restricted join, if the join needs and deserves one.
    fn authoriser_for(
        &self,
        user: &UserId,
        member_of: &[OwnedRoomId],
    ) -> Result<Option<OwnedUserId>> {
        if member_of.is_empty()
            || matches!(self.membership(user.as_str()), Some(Membership::Join | Membership::Invite))
            || !self.allowed_rooms().iter().any(|room| member_of.contains(room))
        {
            return Ok(None);
        }
        let current = self.head.current;
        let slots = self.storage.member_slots(&self.server.identity.server_name);
        let authoriser = slots
            .into_iter()
            .filter_map(|slot| self.at_slot(current, slot))
            .filter(|member| member.pdu.membership == Some(Membership::Join))
            .filter_map(|member| member.pdu.member().map(ToOwned::to_owned))
            .find(|member| self.has_power(current, member, RoomPowerLevelsIntField::Invite));
        authoriser.map(Some).ok_or_else(|| {
            Error::refused(400, "M_UNABLE_TO_GRANT_JOIN", "no user of this server may invite")
        })
    }

    fn repeated_state(&self, draft: &Draft, content: &Object) -> Option<Arc<Node>> {
        let key = StateKey::new(&draft.kind, draft.state_key.as_ref()?);
        let current = self.at_key(self.head.current, &key)?;
        let is_same = current.pdu.fields.sender == draft.sender
            && current.redacted_by.is_none()
            && current.pdu.fields.content.get() == Json::of(content).as_str();
        is_same.then_some(current)
    }

    fn compose(
        &mut self,
        draft: &Draft,
        mut content: Object,
        sticky_ms: Option<u32>,
        now_ms: u64,
    ) -> Result<Composed> {
        let kind = TimelineEventType::from(draft.kind.as_str());
        if kind == TimelineEventType::RoomCreate {
            return Err(Error::forbidden("the room already has a create event"));
        }
        // Only a member event's auth keys depend on its content.
        let relevant = if draft.kind == MEMBER { Json::of(&content) } else { Json::empty_object() };
        let auth_keys = self
            .auth_keys(&kind, &draft.sender, draft.state_key.as_deref(), &relevant.to_raw())
            .map_err(Error::bad_json)?;
        let mut parents = self.choose_parents(&auth_keys);
        self.add_former_tips(&mut parents)?;
        let before =
            self.resolve(Vec::from_iter(parents.iter().map(|tip| self.head.tips[&tip.no])))?;
        let auth = Vec::from_iter(auth_keys.iter().filter_map(|key| self.at_key(before, key)));

        let depth = parents.iter().map(|tip| tip.pdu.fields.depth).max().unwrap_or(0) + 1;
        let integer = |value: u64| Int::try_from(value).unwrap_or(Int::MAX);
        let mut object = Object::default();
        for (name, events) in [("auth_events", &auth), ("prev_events", &parents)] {
            if ids_are_hashes(&self.rules) {
                object.set(name, &Vec::from_iter(events.iter().map(|event| event.id())));
            } else {
                let cited = events.iter().map(|event| event.pdu.object().citation(&self.rules));
                object.set(name, &cited.collect::<Result<Vec<_>>>()?);
            }
        }
        if kind == TimelineEventType::RoomRedaction
            && !self.rules.redaction.content_field_redacts
            && let Some(target) = content.remove("redacts")
        {
            object.set("redacts", &target);
        }
        if let Some(key) = &draft.state_key {
            object.set("state_key", key);
        }
        if let Some(duration_ms) = sticky_ms {
            let sticky = halyard_model::object! { "duration_ms": duration_ms }.to_raw();
            Sticky::NAMES.iter().for_each(|name| object.set(name, &sticky));
        }
        object.set("content", &content);
        object.set("depth", &integer(depth));
        object.set(
            "origin_server_ts",
            &integer(self.timestamp_for(draft, before, event_time_ms(now_ms))),
        );
        object.set("room_id", self.room);
        object.set("sender", &draft.sender);
        object.set("type", &draft.kind);
        // State is signed at once, since a joining server asks for all of it.
        let stays_here = draft.state_key.is_none() && !self.head.has_remote_members();
        let signed = match self.is_local(&draft.sender) {
            true if stays_here => self.server.identity.hash_event(object, &self.rules)?,
            true => self.server.identity.sign_event(object, &self.rules)?,
            false => self.server.identity.template(object, &self.rules)?,
        };

        let node = Self::unstored(Arc::new(Pdu::parse(signed).map_err(Error::bad_json)?), &auth);
        if !parents.iter().any(|parent| vouches_for(parent, &node, before)) {
            self.check_against(&node, before).map_err(Error::forbidden)?;
        }
        if before != self.head.current {
            self.check_against(&node, self.head.current).map_err(Error::forbidden)?;
        }
        if kind == TimelineEventType::RoomRedaction {
            self.check_local_redaction(&node, before)?;
        }
        // Other servers' events may have such keys, but not every server would take ours.
        if kind == TimelineEventType::RoomPowerLevels {
            let levels = node.pdu.levels(&self.rules.authorization).map_err(Error::bad_json)?;
            if levels.users.keys().any(|user| UserId::parse(user).is_err()) {
                return Err(Error::forbidden("`users` has a key that is not a valid user id"));
            }
        }
        Ok(Composed { node, parents, before })
    }

    /// Resolution orders two values of a key by their timestamps, so ours is dated after the one that
    /// it replaces. Another server's time moves no membership or visibility, since those decide who reads.
    fn timestamp_for(&self, draft: &Draft, before: State, now_ms: u64) -> u64 {
        let key = draft.state_key.as_ref().map(|key| StateKey::new(&draft.kind, key));
        key.and_then(|key| self.at_key(before, &key))
            .filter(|replaced| {
                self.is_local(&replaced.pdu.fields.sender)
                    || draft.kind != MEMBER && replaced.slot != Some(HISTORY_VISIBILITY)
            })
            .map(|replaced| u64::from(replaced.pdu.fields.origin_server_ts.get()) + 1)
            .filter(|next| (now_ms..now_ms + MAX_LEAD_MS).contains(next))
            .unwrap_or(now_ms)
    }

    /// All live tips if they fit. Otherwise first those that hold the current auth events and history
    /// visibility, without which the event could be refused at its own place or shown too widely,
    /// and then the newest.
    fn choose_parents(&self, auth_keys: &[StateKey]) -> Vec<Arc<Node>> {
        let tips = || self.live_tips().rev();
        let mut chosen = BTreeSet::new();
        if self.head.tips.len() > MAX_PARENTS {
            for slot in
                auth_keys.iter().filter_map(|key| self.slot(key)).chain([HISTORY_VISIBILITY])
            {
                let current = self.forest.get(self.head.current, slot);
                let holder = tips().find(|(_, state)| self.forest.get(**state, slot) == current);
                chosen.extend(holder.map(|(tip, _)| *tip));
            }
        }
        for (tip, _) in tips() {
            if chosen.len() == MAX_PARENTS {
                break;
            }
            chosen.insert(*tip);
        }
        chosen.into_iter().map(|tip| self.node(tip)).collect()
    }
}
