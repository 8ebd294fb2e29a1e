//! One room's graph on rows in memory.

use std::{cell::Cell, collections::HashMap, sync::Arc};

use halyard_model::{Result, StateKey};
use ruma::{EventId, OwnedEventId, OwnedRoomId, OwnedServerName, RoomVersionId, ServerName};

use super::WholeState;
use crate::{
    Caveats, Change, Doubt, EventNo, FailedSticky, Graph, Ground, Head, Marks, Node, Outset, Page,
    Review, Revisit, Seal, Server, SlotNo, Storage, storage::State,
};

#[derive(Clone)]
pub struct MemoryRoom {
    server: Server,
    room: OwnedRoomId,
    pub head: Head,
    nodes: HashMap<EventNo, Arc<Node>>,
    pages: HashMap<u32, Arc<Page>>,
    numbers: HashMap<OwnedEventId, EventNo>,
    marks: HashMap<OwnedEventId, Marks>,
    caveats: HashMap<OwnedEventId, Caveats>,
    doubts: HashMap<OwnedEventId, Doubt>,
    grounds: HashMap<EventNo, Ground>,
    revisits: HashMap<EventNo, Vec<Revisit>>,
    outsets: HashMap<EventNo, Outset>,
    review: Option<Review>,
    seal: Option<Seal>,
    failed_sticky: Vec<FailedSticky>,
    entry: Option<EventNo>,
    departures: HashMap<OwnedServerName, EventNo>,
    causes: HashMap<OwnedServerName, EventNo>,
    slots: HashMap<StateKey, SlotNo>,
    /// How many events and pages have been read.
    pub reads: Cell<usize>,
}

impl MemoryRoom {
    pub fn new(server: Server, room: OwnedRoomId, version: RoomVersionId) -> Self {
        Self {
            server,
            room,
            head: Head::new(version),
            nodes: HashMap::new(),
            pages: HashMap::new(),
            numbers: HashMap::new(),
            marks: HashMap::new(),
            caveats: HashMap::new(),
            doubts: HashMap::new(),
            grounds: HashMap::new(),
            revisits: HashMap::new(),
            outsets: HashMap::new(),
            review: None,
            seal: None,
            failed_sticky: Vec::new(),
            entry: None,
            departures: HashMap::new(),
            causes: HashMap::new(),
            slots: HashMap::new(),
            reads: Cell::new(0),
        }
    }

    /// Runs `work`, and keeps what it added unless it fails.
    pub fn turn<R>(&mut self, work: impl FnOnce(&mut Graph) -> Result<R>) -> Result<(R, Change)> {
        let mut graph = self.graph();
        let reply = work(&mut graph)?;
        let Some((writes, change)) = graph.finish()? else { return Ok((reply, Change::default())) };
        self.head = writes.head;
        self.numbers.extend(writes.nodes.iter().map(|node| (node.id().clone(), node.no)));
        self.nodes.extend(writes.nodes.into_iter().map(|node| (node.no, node)));
        self.pages.extend(writes.pages);
        self.marks.extend(writes.marks);
        self.caveats.extend(writes.caveats);
        self.doubts.extend(writes.doubts);
        writes.lifted_doubts.iter().for_each(|id| _ = self.doubts.remove(id));
        self.grounds.extend(writes.grounds);
        for (after, revisit) in writes.revisits {
            self.revisits.entry(after).or_default().push(revisit);
        }
        self.outsets.extend(writes.outsets);
        self.review = writes.review.unwrap_or(self.review.take());
        writes.failed_sticky.into_iter().for_each(|left| self.failed_sticky = left);
        self.seal = writes.seal.unwrap_or(self.seal);
        self.entry = writes.entry.or(self.entry);
        self.departures.extend(writes.departures);
        self.causes.extend(writes.causes);
        self.slots.extend(writes.slots);
        Ok((reply, change))
    }

    /// The same, as if the turn had done so much resolving that it prefers its estimate of current state.
    pub fn late_in_a_turn<R>(
        &mut self,
        work: impl FnOnce(&mut Graph) -> Result<R>,
    ) -> Result<(R, Change)> {
        self.turn(|graph| {
            graph.resolutions.work = u32::MAX as usize;
            work(graph)
        })
    }

    pub fn graph(&self) -> Graph<'_> {
        Graph::open(&self.server, &self.room, self.head.clone(), self).expect("a supported version")
    }

    pub fn tips(&self) -> Vec<OwnedEventId> {
        self.graph().tip_ids(usize::MAX)
    }

    pub fn current_state(&self) -> WholeState {
        self.whole(self.head.current)
    }

    pub fn state_before(&self, event: &EventId) -> Option<WholeState> {
        Some(self.whole(self.graph().find(event)?.states?.before))
    }

    /// `None` unless the event has been judged.
    pub fn is_rejected(&self, event: &EventId) -> Option<bool> {
        self.graph().find(event).filter(|it| !it.is_waiting()).map(|it| it.is_rejected())
    }

    /// What its resolver makes of states whose events it holds.
    pub fn resolve(&self, states: &[WholeState]) -> WholeState {
        let mut graph = self.graph();
        let entry = |id| self.nodes[&self.numbers[id]].slot.zip(self.numbers.get(id).copied());
        let states = states.iter().map(|state| state.values().filter_map(entry));
        let states = Vec::from_iter(states.map(|it| graph.forest.with(State::EMPTY, it)));
        let resolved = graph.resolve(states).expect("every event is at hand");
        self.named(graph.forest.values(resolved))
    }

    fn whole(&self, state: State) -> WholeState {
        self.named(self.graph().forest.values(state))
    }

    fn named(&self, events: impl Iterator<Item = EventNo>) -> WholeState {
        let events = events.map(|no| &self.nodes[&no]);
        events.map(|event| (event.pdu.key().expect("a state event"), event.id().clone())).collect()
    }
}

impl Storage for MemoryRoom {
    fn node(&self, no: EventNo) -> Arc<Node> {
        self.reads.update(|reads| reads + 1);
        self.nodes[&no].clone()
    }

    fn page(&self, no: u32) -> Arc<Page> {
        self.reads.update(|reads| reads + 1);
        self.pages[&no].clone()
    }

    fn find(&self, id: &EventId) -> Option<EventNo> {
        self.numbers.get(id).copied()
    }

    fn marks(&self, id: &EventId) -> Marks {
        self.marks.get(id).cloned().unwrap_or_default()
    }

    fn caveats(&self, id: &EventId) -> Caveats {
        self.caveats.get(id).cloned().unwrap_or_default()
    }

    fn doubt(&self, id: &EventId) -> Option<Doubt> {
        self.doubts.get(id).copied()
    }

    fn ground(&self, no: EventNo) -> Ground {
        self.grounds.get(&no).cloned().unwrap_or_default()
    }

    fn revisit(&self, after: EventNo, nth: u32) -> Option<Revisit> {
        self.revisits.get(&after)?.get(nth as usize).copied()
    }

    fn outset(&self, after: EventNo) -> Outset {
        self.outsets[&after].clone()
    }

    fn review(&self) -> Option<Review> {
        self.review.clone()
    }

    fn failed_sticky(&self) -> Vec<FailedSticky> {
        self.failed_sticky.clone()
    }

    fn is_sticky(&self, _: &EventId) -> bool {
        false
    }

    fn seal(&self) -> Option<Seal> {
        self.seal
    }

    fn entry(&self) -> Option<EventNo> {
        self.entry
    }

    fn departure(&self, server: &ServerName) -> EventNo {
        self.departures.get(server).copied().unwrap_or_default()
    }

    fn cause(&self, server: &ServerName) -> EventNo {
        self.causes.get(server).copied().unwrap_or_default()
    }

    /// It keeps no timeline, so anything may be missing.
    fn missing_depth(&self, _: Option<&EventId>) -> u64 {
        u64::MAX
    }

    fn slot(&self, key: &StateKey) -> Option<SlotNo> {
        self.slots.get(key).copied()
    }

    fn member_slots(&self, server: &ServerName) -> Vec<SlotNo> {
        let suffix = format!(":{server}");
        let members =
            self.slots.iter().filter(|(key, _)| key.is_member() && key.key.ends_with(&suffix));
        members.map(|(_, slot)| *slot).collect()
    }
}
