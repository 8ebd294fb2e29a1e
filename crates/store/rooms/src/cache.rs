//! What a leader keeps of a room between commands, so that a message reads no graph rows.
//!
//! It holds only what the rows hold. The partition bounds the total over all rooms.

use std::{cell::RefCell, collections::HashMap, sync::Arc};

use halyard_graph::{
    Caveats, Doubt, EventNo, FailedSticky, Ground, Head, Marks, Node, Outset, Page, Review,
    Revisit, Seal, SlotNo, Storage, Surroundings, Writes,
};
use halyard_history::HistoryMemo;
use halyard_model::{Event, StateKey};
use ruma::{EventId, OwnedEventId, ServerName};
use rustc_hash::FxHashMap;

use crate::{nodes, tables::RoomRows};

/// A room that needs more starts afresh. This fits the conflict between 5,000 tips.
const MAX_BYTES: usize = 48 << 20;
const ENTRY_BYTES: usize = 64;

pub struct RoomCache {
    pub head: Head,
    pub history: HistoryMemo,
    /// It has been seen not to be [unheard](crate::errands::unheard).
    pub is_heard: bool,
    /// As [`crate::contested::lapses`] keeps it.
    pub has_lapsed: Option<bool>,
    entries: RefCell<Entries>,
}

#[derive(Default)]
struct Entries {
    state_events: FxHashMap<EventNo, Arc<Node>>,
    /// Most likely the next event's parent. Older messages are seldom read again.
    last_written: Option<Arc<Node>>,
    pages: FxHashMap<u32, Arc<Page>>,
    slots: HashMap<StateKey, SlotNo>,
    bytes: usize,
}

impl RoomCache {
    pub fn new(head: Head) -> Self {
        Self {
            head,
            history: HistoryMemo::default(),
            is_heard: false,
            has_lapsed: None,
            entries: RefCell::default(),
        }
    }

    pub fn absorb(&mut self, Writes { head, nodes, pages, slots, .. }: Writes) {
        self.head = head;
        let entries = self.entries.get_mut();
        nodes.iter().for_each(|node| entries.keep_node(node));
        entries.last_written = nodes.last().cloned();
        pages.iter().for_each(|(no, page)| entries.keep_page(*no, page));
        slots.into_iter().for_each(|(key, slot)| entries.keep_slot(key, slot));
    }

    pub fn forget_messages(&mut self) {
        self.entries.get_mut().last_written = None;
    }

    pub fn state_event(&self, no: EventNo) -> Option<Arc<Node>> {
        self.entries.borrow().state_events.get(&no).cloned()
    }

    /// Enforces the room's limit, and returns roughly the bytes that remain.
    pub fn trim(&mut self) -> usize {
        let entries = self.entries.get_mut();
        if entries.bytes > MAX_BYTES {
            *entries = Entries::default();
        }
        let last_written = entries.last_written.as_ref().map_or(0, |node| node.bytes());
        let tips = ENTRY_BYTES * self.head.tip_count();
        size_of::<Self>() + tips + entries.bytes + last_written + self.history.bytes()
    }
}

impl Entries {
    fn keep_node(&mut self, node: &Arc<Node>) {
        if node.is_state() && self.state_events.insert(node.no, node.clone()).is_none() {
            self.bytes += ENTRY_BYTES + node.bytes();
        }
    }

    fn keep_page(&mut self, no: u32, page: &Arc<Page>) {
        self.bytes += ENTRY_BYTES + page.bytes();
        self.pages.insert(no, page.clone());
    }

    fn keep_slot(&mut self, key: StateKey, slot: SlotNo) {
        self.bytes += ENTRY_BYTES + key.kind.len() + key.key.len();
        self.slots.insert(key, slot);
    }
}

pub struct CachedRows<'a> {
    pub cache: &'a RoomCache,
    pub rows: RoomRows<'a>,
}

impl Surroundings for CachedRows<'_> {
    fn id_of(&self, no: EventNo) -> OwnedEventId {
        self.cache.state_event(no).map_or_else(|| self.rows.id_of(no), |node| node.id().clone())
    }

    fn shown(&self, id: &EventId) -> Arc<Event> {
        self.rows.shown(id)
    }
}

impl Storage for CachedRows<'_> {
    fn node(&self, no: EventNo) -> Arc<Node> {
        let last_written = self.cache.entries.borrow().last_written.clone();
        let last_written = last_written.filter(|node| node.no == no);
        last_written.or_else(|| self.cache.state_event(no)).unwrap_or_else(|| {
            let node = nodes::get(&self.rows, no, self);
            self.cache.entries.borrow_mut().keep_node(&node);
            node
        })
    }

    fn page(&self, no: u32) -> Arc<Page> {
        let mut entries = self.cache.entries.borrow_mut();
        entries.pages.get(&no).cloned().unwrap_or_else(|| {
            let page = self.rows.page(no);
            entries.keep_page(no, &page);
            page
        })
    }

    fn find(&self, id: &EventId) -> Option<EventNo> {
        let entries = self.cache.entries.borrow();
        let last_written = entries.last_written.as_ref().filter(|node| node.id() == id);
        last_written.map(|node| node.no).or_else(|| self.rows.find(id))
    }

    fn marks(&self, id: &EventId) -> Marks {
        self.rows.marks(id)
    }

    fn caveats(&self, id: &EventId) -> Caveats {
        self.rows.caveats(id)
    }

    fn doubt(&self, id: &EventId) -> Option<Doubt> {
        self.rows.doubt(id)
    }

    fn ground(&self, no: EventNo) -> Ground {
        self.rows.ground(no)
    }

    fn revisit(&self, after: EventNo, nth: u32) -> Option<Revisit> {
        self.rows.revisit(after, nth)
    }

    fn outset(&self, after: EventNo) -> Outset {
        self.rows.outset(after)
    }

    fn review(&self) -> Option<Review> {
        self.rows.review()
    }

    fn failed_sticky(&self) -> Vec<FailedSticky> {
        self.rows.failed_sticky()
    }

    fn is_sticky(&self, id: &EventId) -> bool {
        self.rows.is_sticky(id)
    }

    fn seal(&self) -> Option<Seal> {
        self.rows.seal()
    }

    fn entry(&self) -> Option<EventNo> {
        self.rows.entry()
    }

    fn departure(&self, server: &ServerName) -> EventNo {
        self.rows.departure(server)
    }

    fn cause(&self, server: &ServerName) -> EventNo {
        self.rows.cause(server)
    }

    fn missing_depth(&self, event: Option<&EventId>) -> u64 {
        self.rows.missing_depth(event)
    }

    fn slot(&self, key: &StateKey) -> Option<SlotNo> {
        let mut entries = self.cache.entries.borrow_mut();
        entries.slots.get(key).copied().or_else(|| {
            let slot = self.rows.slot(key)?;
            entries.keep_slot(key.clone(), slot);
            Some(slot)
        })
    }

    fn member_slots(&self, server: &ServerName) -> Vec<SlotNo> {
        self.rows.member_slots(server)
    }
}
