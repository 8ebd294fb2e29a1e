//! One turn's view of a room: its stored rows, overlaid with what the turn has added.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::Arc,
};

use halyard_identity::{Identity, rules_of};
use halyard_model::{GapChanges, Json, MEMBER, Membership, Result, StateKey, Visibility};
use ruma::{
    EventId, OwnedEventId, OwnedServerName, OwnedUserId, RoomId, UserId,
    room_version_rules::RoomVersionRules,
};
use rustc_hash::FxHashMap;

use crate::{
    AwaitedKey, Change, Ground, Outset, Resolver, Review, Revisit, Seal, StandardResolver,
    change::Placement,
    pdu::Pdu,
    receive::retrace::Retracing,
    status::Verdict,
    storage::{Caveats, Doubt, EventNo, Head, Marks, Node, SlotNo, State, Storage, Writes},
    tips::Resolutions,
    trie::Forest,
};

/// Every room gives these types, with the empty state key, the first slots. They need no lookup.
const FIXED_SLOTS: [&str; 5] = [
    "m.room.create",
    "m.room.power_levels",
    "m.room.join_rules",
    "m.room.history_visibility",
    "m.room.server_acl",
];
pub(crate) const CREATE: SlotNo = 0;
pub(crate) const POWER_LEVELS: SlotNo = 1;
pub(crate) const JOIN_RULES: SlotNo = 2;
pub(crate) const HISTORY_VISIBILITY: SlotNo = 3;
pub(crate) const SERVER_ACL: SlotNo = 4;

const MAX_AUDIENCE_BYTES: usize = 256 << 20;
/// For events that their sender can bring again in several commits.
pub(crate) const MAX_BRANCH_AUDIENCE_BYTES: usize = 32 << 20;

/// What is the same for all of a homeserver's rooms.
#[derive(Clone)]
pub struct Server {
    pub identity: Identity,
    pub resolver: Arc<dyn Resolver>,
}

impl Server {
    pub fn new(identity: Identity) -> Self {
        Self { identity, resolver: Arc::new(StandardResolver) }
    }
}

/// After an error, drop it: it may hold half of the failed step.
pub struct Graph<'a> {
    pub(crate) server: &'a Server,
    pub(crate) room: &'a RoomId,
    pub(crate) rules: RoomVersionRules,
    pub(crate) storage: &'a dyn Storage,
    pub(crate) head: Head,
    pub(crate) forest: Forest<'a>,
    pub(crate) resolutions: Resolutions,
    /// The events given a place in this turn, parents first.
    pub(crate) placed: Vec<Placement>,
    /// The events that were redacted in this turn, or got their content back.
    pub(crate) redacted: Vec<EventNo>,
    /// The listed events whose readers a review has changed.
    pub(crate) restated: BTreeSet<EventNo>,
    /// What came with this turn's out-of-band membership.
    pub(crate) stripped_state: Option<Json>,
    pub(crate) current_at_start: State,
    /// What a seal would be measured from: the same, unless a review has retraced the room since.
    pub(crate) known_state: State,
    pub(crate) retracing: Option<Retracing>,
    pub(crate) published_at_start: State,
    pub(crate) last_event_at_start: EventNo,
    /// As in [`Storage::departure`].
    pub(crate) departures: BTreeMap<OwnedServerName, EventNo>,
    /// As in [`Storage::cause`], for the servers whose cause has been looked for.
    pub(crate) causes: BTreeMap<OwnedServerName, EventNo>,
    pub(crate) doubts: HashMap<OwnedEventId, Doubt>,
    /// As in [`Writes`].
    pub(crate) lifted_doubts: HashSet<OwnedEventId>,
    pub(crate) has_rejoined: bool,
    /// A step of a move may have changed the head alone.
    pub(crate) is_moving: bool,
    /// As in [`Writes`].
    pub(crate) entry: Option<EventNo>,
    pub(crate) grounds: BTreeMap<EventNo, Ground>,
    pub(crate) revisits: Vec<(EventNo, Revisit)>,
    pub(crate) outsets: BTreeMap<EventNo, Outset>,
    pub(crate) review: Option<Option<Review>>,
    pub(crate) seal: Option<Option<Seal>>,
    pub(crate) keys_no_longer_awaited: Vec<AwaitedKey>,
    pub(crate) may_have_key: bool,
    /// As in [`Change`], but for the late events, which `placed` has.
    pub(crate) gaps: GapChanges,
    pub(crate) presumed: Vec<(OwnedEventId, u64)>,
    /// The events of the past that have become tips in this turn.
    pub adopted: BTreeSet<EventNo>,
    /// A live event follows a gap that only hidden events had shown.
    pub(crate) passes_gap: bool,
    /// As in [`Change`].
    pub(crate) late_news: Vec<OwnedEventId>,
    /// As in [`Change`].
    pub(crate) has_sent_originals: bool,
    /// As in [`Change`].
    pub(crate) unkicked: Vec<OwnedUserId>,
    /// How much the audiences of this turn's events may take.
    pub(crate) audience_bytes: usize,
    nodes: RefCell<FxHashMap<EventNo, Arc<Node>>>,
    numbers: RefCell<HashMap<OwnedEventId, EventNo>>,
    written_nodes: BTreeSet<EventNo>,
    written_marks: HashMap<OwnedEventId, Marks>,
    written_caveats: HashMap<OwnedEventId, Caveats>,
    written_slots: HashMap<StateKey, SlotNo>,
}

impl<'a> Graph<'a> {
    pub fn open(
        server: &'a Server,
        room: &'a RoomId,
        head: Head,
        storage: &'a dyn Storage,
    ) -> Result<Self> {
        Ok(Self {
            server,
            room,
            rules: rules_of(&head.version)?,
            storage,
            forest: Forest::new(storage, head.pages),
            resolutions: Resolutions::default(),
            placed: Vec::new(),
            redacted: Vec::new(),
            restated: BTreeSet::new(),
            stripped_state: None,
            current_at_start: head.current,
            known_state: head.current,
            retracing: None,
            published_at_start: head.published,
            last_event_at_start: head.last_event,
            departures: BTreeMap::new(),
            causes: BTreeMap::new(),
            doubts: HashMap::new(),
            lifted_doubts: HashSet::new(),
            has_rejoined: false,
            is_moving: false,
            entry: None,
            grounds: BTreeMap::new(),
            revisits: Vec::new(),
            outsets: BTreeMap::new(),
            review: None,
            seal: None,
            keys_no_longer_awaited: Vec::new(),
            may_have_key: false,
            gaps: GapChanges::default(),
            presumed: Vec::new(),
            adopted: BTreeSet::new(),
            passes_gap: false,
            late_news: Vec::new(),
            has_sent_originals: false,
            unkicked: Vec::new(),
            audience_bytes: MAX_AUDIENCE_BYTES,
            head,
            nodes: RefCell::default(),
            numbers: RefCell::default(),
            written_nodes: BTreeSet::new(),
            written_marks: HashMap::new(),
            written_caveats: HashMap::new(),
            written_slots: HashMap::new(),
        })
    }

    /// Ends the turn. `None` means that it changed nothing.
    pub fn finish(self) -> Result<Option<(Writes, Change)>> {
        self.finish_with(|_| Ok(()))
    }

    /// The same, with the events of our own that its change of state calls for.
    pub fn react_and_finish(self, now_ms: u64) -> Result<Option<(Writes, Change)>> {
        self.finish_with(|graph| {
            graph.kick_intruders(now_ms)?;
            graph.speak_for_doubtful_causes(now_ms)
        })
    }

    fn finish_with(
        mut self,
        react: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<Option<(Writes, Change)>> {
        if self.written_nodes.is_empty() && self.review.is_none() && !self.is_moving {
            return Ok(None);
        }
        self.unplace_failed_claims();
        self.settle()?;
        self.keep_chain_near_current();
        let failed_sticky = self.judge_sticky_again();
        self.put_parents_first();
        self.keep_news_behind_holes();
        self.note_doubts();
        self.seal_turn();
        let is_ours = self.placed.iter().any(|it| it.ours);
        react(&mut self)?;
        self.uphold_visibility();
        let change = Change { is_ours, ..self.describe_change()? };
        self.causes.retain(|_, cause| *cause != 0);
        let nodes = self.written_nodes.iter().map(|no| self.node(*no)).collect();
        let pages = self.forest.into_pages();
        self.head.pages += pages.len() as u32;
        let marks = self.written_marks.into_iter().collect();
        let slots = self.written_slots.into_iter().collect();
        let caveats = self.written_caveats.into_iter().collect();
        let doubts = self.doubts.into_iter().collect();
        let Self { head, departures, causes, entry, .. } = self;
        Ok(Some((
            Writes {
                head,
                entry,
                grounds: self.grounds,
                revisits: self.revisits,
                outsets: self.outsets,
                review: self.review,
                keys_no_longer_awaited: self.keys_no_longer_awaited,
                may_have_key: self.may_have_key,
                nodes,
                pages,
                marks,
                caveats,
                doubts,
                lifted_doubts: self.lifted_doubts.into_iter().collect(),
                seal: self.seal,
                failed_sticky,
                departures,
                causes,
                slots,
            },
            change,
        )))
    }

    pub(crate) fn node(&self, no: EventNo) -> Arc<Node> {
        self.nodes.borrow_mut().entry(no).or_insert_with(|| self.storage.node(no)).clone()
    }

    pub(crate) fn gist(&self, no: EventNo) -> crate::Gist {
        let held = self.nodes.borrow().get(&no).map(|node| node.gist());
        held.unwrap_or_else(|| self.storage.gist(no))
    }

    /// `None` for the number 0, which is how tries say "absent".
    pub(crate) fn node_if(&self, no: EventNo) -> Option<Arc<Node>> {
        (no != 0).then(|| self.node(no))
    }

    /// Any event that we hold, even out of band.
    pub(crate) fn number(&self, id: &EventId) -> Option<EventNo> {
        if let Some(no) = self.numbers.borrow().get(id) {
            return Some(*no).filter(|no| *no != 0);
        }
        // A query's rows may be newer than its head.
        let no = self.storage.find(id).filter(|no| *no <= self.head.last_event)?;
        self.numbers.borrow_mut().insert(id.to_owned(), no);
        Some(no)
    }

    /// For the rest of the turn, or until another event takes the id.
    pub(crate) fn free_id(&mut self, id: &EventId) {
        self.numbers.get_mut().insert(id.to_owned(), 0);
    }

    pub(crate) fn find(&self, id: &EventId) -> Option<Arc<Node>> {
        Some(self.node(self.number(id)?)).filter(|node| node.verdict != Verdict::OutOfBand)
    }

    /// The state after an event, unless it is absent or an outlier.
    pub(crate) fn state_after(&self, id: &EventId) -> Option<State> {
        Some(self.find(id)?.states?.after)
    }

    /// An outlier that has no number yet, for the caller to judge and [`Self::store`].
    pub(crate) fn unstored(pdu: Arc<Pdu>, auth: &[Arc<Node>]) -> Node {
        let auth = auth.iter().map(|node| node.no).collect();
        let verdict = Verdict::Accepted;
        Node { no: 0, pdu, auth, slot: None, verdict, states: None, redacted_by: None }
    }

    /// Gives a new event its number, and its slot if it may ever fill one.
    pub(crate) fn assign_number(&mut self, node: &mut Node) {
        // No redaction would find the first node of an event that came out of band.
        if node.pdu.membership != Some(Membership::Join)
            && node.pdu.member().is_some_and(|user| self.is_local(user))
            && let Some(first) = self.number(node.id())
        {
            self.keep_only_remains(first);
        }
        self.head.last_event += 1;
        node.no = self.head.last_event;
        self.numbers.get_mut().insert(node.id().clone(), node.no);
        self.assign_slot(node);
    }

    pub(crate) fn assign_slot(&mut self, node: &mut Node) {
        if node.slot.is_none() && !node.is_rejected() {
            node.slot =
                node.pdu.key().map(|key| self.slot(&key).unwrap_or_else(|| self.add_slot(key)));
        }
    }

    pub(crate) fn store(&mut self, node: Node) -> Arc<Node> {
        let node = Arc::new(node);
        self.written_nodes.insert(node.no);
        self.nodes.get_mut().insert(node.no, node.clone());
        node
    }

    pub(crate) fn marks(&self, id: &EventId) -> Marks {
        self.written_marks.get(id).cloned().unwrap_or_else(|| self.storage.marks(id))
    }

    /// Returns whether `change` changed anything.
    pub(crate) fn mark(&mut self, id: &EventId, change: impl FnOnce(&mut Marks)) -> bool {
        amend(id, self.marks(id), change, &mut self.written_marks)
    }

    pub(crate) fn caveats(&self, id: &EventId) -> Caveats {
        self.written_caveats.get(id).cloned().unwrap_or_else(|| self.storage.caveats(id))
    }

    pub(crate) fn add_caveat(&mut self, id: &EventId, change: impl FnOnce(&mut Caveats)) {
        amend(id, self.caveats(id), change, &mut self.written_caveats);
    }

    pub(crate) fn ground(&self, no: EventNo) -> Ground {
        self.grounds.get(&no).cloned().unwrap_or_else(|| self.storage.ground(no))
    }

    pub(crate) fn review(&self) -> Option<Review> {
        self.review.clone().unwrap_or_else(|| self.storage.review())
    }

    pub(crate) fn seal(&self) -> Option<Seal> {
        self.seal.unwrap_or_else(|| self.storage.seal())
    }

    pub(crate) fn slot(&self, key: &StateKey) -> Option<SlotNo> {
        match FIXED_SLOTS.iter().position(|kind| key.key.is_empty() && key.kind == *kind) {
            Some(fixed) => Some(fixed as SlotNo),
            None => self.written_slots.get(key).copied().or_else(|| self.storage.slot(key)),
        }
    }

    /// As [`Storage::member_slots`] for our own server, with those that this turn has added.
    pub(crate) fn local_member_slots(&self) -> Vec<SlotNo> {
        let is_ours = |key: &StateKey| {
            key.kind == MEMBER && <&UserId>::try_from(&*key.key).is_ok_and(|it| self.is_local(it))
        };
        let mut slots = self.storage.member_slots(&self.server.identity.server_name);
        slots.extend(self.written_slots.iter().filter(|(key, _)| is_ours(key)).map(|(_, it)| it));
        slots
    }

    fn add_slot(&mut self, key: StateKey) -> SlotNo {
        let slot = FIXED_SLOTS.len() as SlotNo + self.head.slots;
        self.head.slots += 1;
        self.written_slots.insert(key, slot);
        slot
    }

    pub(crate) fn at_slot(&self, state: State, slot: SlotNo) -> Option<Arc<Node>> {
        self.node_if(self.forest.get(state, slot))
    }

    pub(crate) fn at_key(&self, state: State, key: &StateKey) -> Option<Arc<Node>> {
        self.at_slot(state, self.slot(key)?)
    }

    pub(crate) fn membership_at(&self, state: State, slot: SlotNo) -> Option<Membership> {
        self.at_slot(state, slot)?.pdu.membership
    }

    pub(crate) fn membership_of(&self, state: State, user: &str) -> Option<Membership> {
        self.membership_at(state, self.slot(&StateKey::member(user))?)
    }

    pub(crate) fn visibility(&self, state: State) -> Visibility {
        Self::visibility_set_by(self.at_slot(state, HISTORY_VISIBILITY))
    }

    pub(crate) fn visibility_set_by(event: Option<Arc<Node>>) -> Visibility {
        event.map(|event| event.pdu.visibility()).unwrap_or_default()
    }

    pub(crate) fn is_local(&self, user: &UserId) -> bool {
        self.server.identity.is_ours(user.server_name())
    }
}

/// Writes an event's row if `change` changes it, and returns whether it did.
fn amend<Row: Clone + PartialEq>(
    id: &EventId,
    old: Row,
    change: impl FnOnce(&mut Row),
    written: &mut HashMap<OwnedEventId, Row>,
) -> bool {
    let mut new = old.clone();
    change(&mut new);
    // No event has a longer id, and a row under one would fail the whole commit.
    let changed = new != old && id.as_str().len() <= ruma::ID_MAX_BYTES;
    if changed {
        written.insert(id.to_owned(), new);
    }
    changed
}
