//! A room's whole graph as other servers would make it, with a whole state for each event.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, LazyLock},
};

use halyard_identity::{named, rules_of};
use halyard_model::{Json, MEMBER, SignedEvent, StateKey};
use halyard_protocol::{
    rooms::{Draft, Moment, ReceiveEvents, Received, Source},
    unchecked::{Credit, Unchecked},
};
use ruma::{
    EventId, OwnedEventId, OwnedRoomId, RoomId, RoomVersionId, events::StateEventType,
    room_version_rules::RoomVersionRules,
};
use ruma_state_res::{
    Event, auth_types_for_event, check_state_dependent_auth_rules,
    check_state_independent_auth_rules,
};
use serde_json::{Value, json};

use super::WholeState;
use crate::{Graph, Node, pdu::Pdu, status::Verdict};

pub struct History {
    pub room: OwnedRoomId,
    pub version: RoomVersionId,
    /// Parents before children.
    pub events: Vec<OwnedEventId>,
    pub(super) rules: RoomVersionRules,
    entries: HashMap<OwnedEventId, Entry>,
}

pub(super) struct Entry {
    pub node: Node,
    pub before: WholeState,
    pub after: WholeState,
}

/// Where an event goes.
pub struct Place<'a> {
    pub parents: &'a [OwnedEventId],
    pub auth: &'a [OwnedEventId],
    pub depth: u64,
    pub ts: u64,
}

pub fn draft(sender: &str, kind: &str, state_key: Option<&str>, content: Value) -> Draft {
    let sender = sender.try_into().expect("a user id");
    Draft {
        sender,
        kind: kind.into(),
        state_key: state_key.map(Into::into),
        content: Json::of(&content),
    }
}

pub fn member(sender: &str, target: &str, membership: &str) -> Draft {
    draft(sender, MEMBER, Some(target), json!({ "membership": membership }))
}

/// The graph leaves signatures to its caller, so these events have only a hash.
pub fn unsigned_event(
    rules: &RoomVersionRules,
    room: Option<&RoomId>,
    draft: &Draft,
    Place { parents, auth, depth, ts }: Place,
) -> SignedEvent {
    let content: Value = draft.content.parse().expect("a Json holds valid JSON");
    let redacts = content.get("redacts").filter(|_| !rules.redaction.content_field_redacts);
    let mut event = json!({
        "room_id": room, "sender": draft.sender, "type": draft.kind, "state_key": draft.state_key,
        "content": content, "redacts": redacts, "prev_events": parents, "auth_events": auth,
        "depth": depth, "origin_server_ts": ts, "signatures": {},
    });
    event.as_object_mut().expect("an object").retain(|_, value| !value.is_null());
    if !halyard_identity::ids_are_hashes(rules) {
        for (name, cited) in [("prev_events", parents), ("auth_events", auth)] {
            event[name] = cited.iter().map(|id| json!([id, {}])).collect();
        }
        let hash = blake3::hash(event.to_string().as_bytes());
        event["event_id"] = format!("${hash}:{}", draft.sender.server_name()).into();
    }
    let mut event: halyard_identity::Object = serde_json::from_value(event).expect("an object");
    event.add_content_hash();
    named(&event, rules).expect("a small event")
}

pub fn vouched_by(user: &str) -> Credit {
    Credit::Vouched(user.try_into().expect("a user id"))
}

/// Marks those of a request's events and outliers that `lack` their key.
pub fn without_keys(
    mut request: ReceiveEvents,
    credit: Credit,
    lacks: impl Fn(&OwnedEventId) -> bool,
) -> ReceiveEvents {
    let ids = request.events.iter().chain(&request.outliers).map(|event| event.id.clone());
    let unchecked = ids.filter(lacks).map(|event| Unchecked {
        event,
        key: "key".into(),
        credit: credit.clone(),
    });
    request.unchecked = unchecked.collect();
    request
}

impl History {
    /// A public room that `creator` has made and joined, with the power level 100.
    pub fn new(version: RoomVersionId, creator: &str) -> Self {
        let rules = rules_of(&version).expect("a supported version");
        let content = json!({ "room_version": version, "creator": creator });
        let create = draft(creator, "m.room.create", Some(""), content);
        let room = format!("!room:{}", create.sender.server_name());
        let room = Some(OwnedRoomId::try_from(room).expect("a room id"))
            .filter(|_| !rules.authorization.room_create_event_id_as_room_id);
        let place = Place { parents: &[], auth: &[], depth: 1, ts: 0 };
        let create = unsigned_event(&rules, room.as_deref(), &create, place);
        let room = room.unwrap_or_else(|| {
            create.id.as_str().replacen('$', "!", 1).try_into().expect("a room id")
        });

        let mut history =
            Self { room, version, events: Vec::new(), rules, entries: HashMap::new() };
        history.record(create, WholeState::new());
        history.append(member(creator, creator, "join"));
        history.append(history.power_levels(creator, &[]));
        history.append(draft(
            creator,
            "m.room.join_rules",
            Some(""),
            json!({"join_rule": "public"}),
        ));
        history
    }

    /// Power levels that give these users theirs, and keep the creator's.
    pub fn power_levels(&self, sender: &str, users: &[(&str, u32)]) -> Draft {
        let mut users = HashMap::<_, _>::from_iter(users.iter().copied());
        let creator = self.entry(&self.events[0]).node.sender().as_str();
        match self.rules.authorization.explicitly_privilege_room_creators {
            true => users.remove(creator),
            false => users.insert(creator, 100),
        };
        draft(sender, "m.room.power_levels", Some(""), json!({ "users": users }))
    }

    pub fn last(&self) -> OwnedEventId {
        self.events[self.events.len() - 1].clone()
    }

    /// Adds an event after the last one added.
    pub fn append(&mut self, draft: Draft) -> OwnedEventId {
        self.add(&[&self.last()], draft)
    }

    /// The same, with a depth that need not be the true one.
    pub fn append_at_depth(&mut self, draft: Draft, depth: u64) -> OwnedEventId {
        let (parents, ts) = (&[self.last()], self.events.len() as u64);
        let before = self.resolve(parents);
        let place = Place { parents, auth: &self.auth_events(&draft, &before), depth, ts };
        self.record(unsigned_event(&self.rules, Some(&self.room), &draft, place), before)
    }

    pub fn append_dated(&mut self, draft: Draft, ts: u64) -> OwnedEventId {
        let parents = [self.last()];
        let before = self.resolve(&parents);
        self.record(self.make(&draft, &parents, &self.auth_events(&draft, &before), ts), before)
    }

    pub fn add(&mut self, parents: &[&OwnedEventId], draft: Draft) -> OwnedEventId {
        self.add_claiming(parents, draft, self.resolve(parents.iter().copied()))
    }

    /// The same, with a timestamp other than the count of events so far.
    pub fn add_dated(&mut self, parents: &[&OwnedEventId], draft: Draft, ts: u64) -> OwnedEventId {
        let parents = Vec::from_iter(parents.iter().copied().cloned());
        let before = self.resolve(&parents);
        self.record(self.make(&draft, &parents, &self.auth_events(&draft, &before), ts), before)
    }

    /// Adds an event as if this were the state before it, whatever its parents say.
    pub fn add_claiming(
        &mut self,
        parents: &[&OwnedEventId],
        draft: Draft,
        before: WholeState,
    ) -> OwnedEventId {
        let auth = self.auth_events(&draft, &before);
        let parents = Vec::from_iter(parents.iter().copied().cloned());
        let event = self.make(&draft, &parents, &auth, self.events.len() as u64);
        self.record(event, before)
    }

    pub fn signed(&self, event: &EventId) -> SignedEvent {
        self.entry(event).node.pdu.signed.clone()
    }

    pub fn parents(&self, event: &EventId) -> &[OwnedEventId] {
        &self.entry(event).node.pdu.fields.prev_events
    }

    /// Parents and auth events.
    pub fn references(&self, event: &EventId) -> impl Iterator<Item = &OwnedEventId> {
        self.entry(event).node.pdu.references()
    }

    pub fn is_rejected(&self, event: &EventId) -> bool {
        self.entry(event).node.rejected()
    }

    pub fn state_before(&self, event: &EventId) -> &WholeState {
        &self.entry(event).before
    }

    pub fn is_allowed_by(&self, event: &EventId, state: &WholeState) -> bool {
        self.check(&self.entry(event).node, state).is_ok()
    }

    /// A field of the content of the event that `state` has for `key`.
    pub fn field<T: serde::de::DeserializeOwned>(
        &self,
        state: &WholeState,
        key: &StateKey,
        name: &str,
    ) -> Option<T> {
        self.entry(state.get(key)?).node.pdu.content_field(name)
    }

    /// These events, as a transaction brings them.
    pub fn push(&self, events: &[&OwnedEventId]) -> ReceiveEvents {
        let events = events.iter().map(|event| self.signed(event)).collect();
        ReceiveEvents { events, ..ReceiveEvents::new(self.room.clone(), Source::Transaction) }
    }

    /// Adds the state before `event` to a request, as if its parents could not be fetched.
    pub fn bridge_gap(&self, request: &mut ReceiveEvents, event: &OwnedEventId) {
        let state = self.state_before(event);
        let cited = state.values().chain(&self.entry(event).node.pdu.fields.auth_events);
        request.outliers.extend(self.with_auth_chain(cited).iter().map(|id| self.signed(id)));
        request.state_before.push((event.clone(), state.values().cloned().collect()));
    }

    /// Bridges the gaps that a room's answer names, as a fetch would. Returns whether it names any.
    /// Of the events delivered so far, a room may lack only those that have `failed`.
    pub fn bridge_missing(
        &self,
        request: &mut ReceiveEvents,
        answer: &Received,
        failed: &HashSet<OwnedEventId>,
    ) -> bool {
        let Received::Missing { parents, outliers, .. } = answer else { return false };
        assert!(parents.iter().chain(outliers).all(|id| failed.contains(id)), "{answer:?}");
        // An event is refused unstored if its parent failed a claim in the same batch.
        request.outliers.extend(self.with_auth_chain(outliers).iter().map(|id| self.signed(id)));
        for event in request.events.clone() {
            if self.parents(&event.id).iter().any(|parent| parents.contains(parent)) {
                self.bridge_gap(request, &event.id);
            }
        }
        true
    }

    /// These events, as the room's errand offers them once their keys have come.
    pub fn copies(&self, events: &[&OwnedEventId]) -> ReceiveEvents {
        ReceiveEvents { outliers: self.push(events).events, ..self.push(&[]) }
    }

    pub fn sender(&self, event: &EventId) -> &str {
        self.entry(event).node.sender().as_str()
    }

    /// A local user's join, as the handshake brings it.
    pub fn join(&self, event: &OwnedEventId) -> ReceiveEvents {
        let source = Source::RemoteJoin(self.version.clone());
        let mut request = ReceiveEvents { source, ..self.push(&[event]) };
        self.bridge_gap(&mut request, event);
        request
    }

    pub(super) fn entry(&self, event: &EventId) -> &Entry {
        &self.entries[event]
    }

    pub(super) fn node(&self, event: &EventId) -> Option<&Node> {
        self.entries.get(event).map(|entry| &entry.node)
    }

    pub(super) fn auth_events(&self, draft: &Draft, state: &WholeState) -> Vec<OwnedEventId> {
        let keys = auth_types_for_event(
            &draft.kind.as_str().into(),
            &draft.sender,
            draft.state_key.as_deref(),
            &draft.content.to_raw(),
            &self.rules.authorization,
        );
        let keys = keys.expect("a well-formed draft").into_iter();
        keys.filter_map(|(kind, key)| state.get(&StateKey::new(kind.to_string(), key)).cloned())
            .collect()
    }

    pub(super) fn make(
        &self,
        draft: &Draft,
        parents: &[OwnedEventId],
        auth: &[OwnedEventId],
        ts: u64,
    ) -> SignedEvent {
        let depths = parents.iter().map(|parent| self.entry(parent).node.pdu.fields.depth);
        let depth = (depths.max().unwrap_or(0) + 1).min(Moment::GREATEST_DEPTH);
        unsigned_event(&self.rules, Some(&self.room), draft, Place { parents, auth, depth, ts })
    }

    pub(super) fn judge(&self, event: SignedEvent, before: &WholeState) -> Node {
        let mut node =
            Graph::unstored(Arc::new(Pdu::parse(event).expect("a well-formed event")), &[]);
        let cited = node.auth_events().chain(self.events.first());
        let cited =
            cited.filter_map(|id| Some((self.entry(id).node.pdu.key()?, id.clone()))).collect();
        let checked = check_state_independent_auth_rules(&self.rules.authorization, &node, |id| {
            self.node(id)
        })
        .and_then(|()| self.check(&node, &cited))
        .and_then(|()| self.check(&node, before));
        if let Err(reason) = checked {
            node.verdict = Verdict::Rejected(reason);
        }
        node
    }

    pub(super) fn record(&mut self, event: SignedEvent, before: WholeState) -> OwnedEventId {
        let node = self.judge(event, &before);
        let id = node.id().clone();
        let mut after = before.clone();
        after.extend(node.pdu.key().filter(|_| !node.rejected()).map(|key| (key, id.clone())));
        if self.entries.insert(id.clone(), Entry { node, before, after }).is_none() {
            self.events.push(id.clone());
        }
        id
    }

    fn check(&self, event: &Node, state: &WholeState) -> Result<(), String> {
        // Ruma lets nobody join where there are no join rules, and Synapse goes by invites.
        static BY_INVITE: LazyLock<Node> = LazyLock::new(|| {
            let rule = json!({"join_rule": "invite"});
            let rule = draft("@nobody:a.test", "m.room.join_rules", Some(""), rule);
            let place = Place { parents: &[], auth: &[], depth: 1, ts: 0 };
            let event = unsigned_event(&RoomVersionRules::V11, None, &rule, place);
            Graph::unstored(Arc::new(Pdu::parse(event).expect("a well-formed event")), &[])
        });
        check_state_dependent_auth_rules(&self.rules.authorization, event, |kind, key| match state
            .get(&StateKey::new(kind.to_string(), key))
        {
            Some(id) => self.node(id),
            None => (*kind == StateEventType::RoomJoinRules).then(|| &*BY_INVITE),
        })
    }
}
