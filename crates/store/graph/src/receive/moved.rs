//! Takes over a room from the homeserver that had our name, on that server's word.
//!
//! Its verdicts stand, and so does its state at each event, which is why nobody can read more or less
//! than before. Nothing is judged or resolved until the room is given its tips. Meanwhile it has
//! none, and current state follows what each event changed, so that every user's stays are on record.

use std::{cell::LazyCell, sync::Arc};

use halyard_model::{Error, Json, Result, SignedEvent};
use halyard_protocol::moving::{Fate, HeldEvent, MovedEvent, StateBefore};
use ruma::{EventId, OwnedEventId};
use ruma_state_res::Event;

use crate::{
    EventNo, Graph, Node,
    change::{Placement, Shown},
    graph::CREATE,
    pdu::Pdu,
    status::Verdict,
    storage::State,
};

type Orderings = Vec<(i64, EventNo)>;

impl Node {
    pub fn as_held(&self) -> HeldEvent {
        HeldEvent {
            id: self.id().clone(),
            is_placed: self.states.is_some() && !self.is_rejected(),
            is_state: self.is_state(),
        }
    }

    pub fn has_depth(&self, depth: u64) -> bool {
        self.pdu.fields.depth == depth
    }
}

impl Graph<'_> {
    /// Returns how many of the events are new and how many newly placed, and the orderings of those
    /// that are now listed.
    pub fn move_in(&mut self, events: &[MovedEvent]) -> Result<([i64; 2], Orderings)> {
        let (mut state, mut listed) = (self.head.published, Vec::new());
        let (mut new, mut placed) = (0, 0);
        let storage = self.storage;
        let missing_depth = LazyCell::new(|| storage.missing_depth(None));
        for moved in events {
            let is_new = self.number(&moved.event.id).is_none();
            if !is_new {
                self.fill_blank(&moved.event);
            }
            let held = if is_new { None } else { self.find(&moved.event.id) };
            // The old server has purged it, and then fetched a copy without content.
            if held.as_ref().is_some_and(|it| it.states.is_some() && !it.is_state()) {
                self.cut_down_moved(&moved.event.id, moved.event.pdu.as_str().len());
            }
            let has_all = |held: &Arc<Node>| held.states.is_some() || moved.state_before.is_none();
            if held.as_ref().is_some_and(has_all) || !is_new && moved.fate == Fate::OutOfBand {
                continue;
            }
            new += i64::from(is_new);
            let event = self.place_moved(moved, held)?;
            let marks = self.marks(event.id());
            if !marks.redactions.is_empty() {
                self.apply_earlier_redactions(&event);
            }
            let may_be_shown = self.redact_as_before(&event, moved) && moved.fate == Fate::Accepted;
            if event.states.is_none() {
                continue;
            }
            placed += i64::from(!event.is_rejected());
            let is_past = moved.ordering < 0;
            let is_late = marks.late || is_past && event.pdu.fields.depth < *missing_depth;
            let shown = match (may_be_shown, is_late) {
                (false, _) => Shown::Never,
                (true, true) => Shown::Late(marks.precedes),
                (true, false) => Shown::Live,
            };
            if !is_late && event.verdict == Verdict::Accepted {
                state = self.follow(state, &event);
            }
            if is_past || marks.late {
                self.add_caveat(event.id(), |it| (it.orphans, it.is_past) = (Vec::new(), is_past));
                self.gaps.found.extend(marks.late.then(|| event.id().clone()));
            }
            self.list_moved(&event, shown);
            listed.extend(may_be_shown.then_some((moved.ordering, event.no)));
        }
        self.head.tips.clear();
        self.set_state(state);
        Ok(([new, placed], listed))
    }

    /// Events that we lack are left out.
    pub fn show_moved(&mut self, state: &[OwnedEventId]) {
        let wanted =
            rustc_hash::FxHashSet::from_iter(state.iter().filter_map(|id| self.number(id)));
        let (mut added, mut changes) = (wanted, Vec::new());
        for slot in self.forest.diff(State::EMPTY, self.head.published) {
            changes.extend((!added.remove(&slot.new)).then_some((slot.key, 0)));
        }
        changes.extend(added.into_iter().filter_map(|no| Some((self.node(no).slot?, no))));
        let state = self.forest.with(self.head.published, changes);
        self.head.tips.clear();
        self.set_state(state);
    }

    /// Returns the number of keys that the tips' resolution changes.
    pub fn settle_moved(&mut self, tips: &[OwnedEventId]) -> Result<usize> {
        let tips = tips.iter().filter_map(|id| self.find(id)).filter(|it| it.is_established());
        self.head.tips = tips.filter_map(|tip| Some((tip.no, tip.states?.after))).collect();
        if self.head.has_state() {
            self.forget_resolutions();
            self.settle()?;
        }
        if self.head.has_remote_members() {
            self.entry = self.find_entry();
        }
        let changed = self.forest.diff(self.head.published, self.head.current).len();
        self.set_state(self.head.current);
        Ok(changed)
    }

    pub fn show_outside(&mut self, id: &EventId, stripped_state: Option<Json>) -> Result<()> {
        let event = self.node(self.number(id).ok_or_else(|| absent(id))?);
        let entry = event.slot.map(|slot| (slot, event.no));
        self.head.published = self.forest.with(self.head.published, entry);
        (self.stripped_state, self.is_moving) =
            (stripped_state.map(halyard_model::cut_preview), true);
        Ok(())
    }

    /// Events that we lack are left out.
    pub fn prune_moved(&mut self, events: &[OwnedEventId], cause: Option<&EventId>) -> Result<()> {
        let cause = cause.map(|id| self.find(id).ok_or_else(|| absent(id))).transpose()?;
        for event in Vec::from_iter(events.iter().filter_map(|id| self.find(id))) {
            self.erase(&self.node(event.no), cause.as_ref().unwrap_or(&event));
            if cause.is_none() {
                self.store(Node::clone(&event.purged(&self.rules)));
            }
        }
        self.is_moving = true;
        Ok(())
    }

    /// Erases an event's content, if its text has more than `bytes`.
    pub fn cut_down_moved(&mut self, id: &EventId, bytes: usize) {
        let event = self.find(id).filter(|it| it.slot != Some(CREATE));
        if let Some(event) = event.filter(|it| it.signed().pdu.as_str().len() > bytes) {
            self.erase(&event, &event);
            self.is_moving = true;
        }
    }

    pub fn as_sent(&self, id: &EventId) -> Result<SignedEvent> {
        let event = self.find(id).ok_or_else(|| absent(id))?;
        Ok(self.for_peers(&self.readable(&event)))
    }

    /// As if the turn had begun with it, so that nothing is sealed or laid over it.
    fn set_state(&mut self, state: State) {
        (self.head.current, self.head.published) = (state, state);
        (self.current_at_start, self.known_state, self.is_moving) = (state, state, true);
    }

    fn place_moved(&mut self, moved: &MovedEvent, held: Option<Arc<Node>>) -> Result<Arc<Node>> {
        let mut node = match held {
            Some(outlier) => Node::clone(&outlier),
            None => {
                let unreadable = |error| Error::bad_json(format!("{}: {error}", moved.event.id));
                let pdu = Pdu::parse(moved.event.clone()).map_err(unreadable)?;
                let auth = pdu.fields.auth_events.iter().filter_map(|id| self.find(id));
                let auth = Vec::from_iter(auth.filter(|_| moved.fate != Fate::OutOfBand));
                Self::unstored(Arc::new(pdu), &auth)
            }
        };
        node.verdict = match moved.fate {
            Fate::Accepted | Fate::Unshown => Verdict::Accepted,
            Fate::SoftFailed => Verdict::SoftFailed,
            Fate::Rejected => Verdict::Rejected("the homeserver before us rejected it".into()),
            Fate::OutOfBand => Verdict::OutOfBand,
        };
        let before = moved.state_before.as_ref().map(|given| self.state_of(given)).transpose()?;
        Ok(self.place(node, before))
    }

    fn state_of(&mut self, StateBefore { base, changes }: &StateBefore) -> Result<State> {
        let base = base.as_ref().map(|id| self.state_after(id).ok_or_else(|| absent(id)));
        let changes = Vec::from_iter(changes.iter().filter_map(|(key, id)| {
            let (slot, event) = (self.slot(key)?, id.as_ref().and_then(|id| self.find(id)));
            Some((slot, event.filter(|it| it.slot == Some(slot)).map_or(0, |it| it.no)))
        }));
        Ok(self.forest.with(base.transpose()?.unwrap_or_default(), changes))
    }

    /// Acts on an event if it is a redaction. Returns whether clients may see the event.
    fn redact_as_before(&mut self, event: &Node, moved: &MovedEvent) -> bool {
        let target = event.pdu.redacts(&self.rules).and_then(|id| self.node_if(self.number(&id)?));
        let Some(target) = target.filter(|_| !event.is_rejected()) else {
            let before = event.states.filter(|_| event.verdict == Verdict::Accepted);
            return before.is_some_and(|states| self.apply_redaction(event, states.before));
        };
        let is_own = target.sender().server_name() == event.sender().server_name();
        let counts = (moved.has_power || is_own) && target.slot != Some(CREATE);
        if counts {
            self.erase(&target, event);
        }
        counts
    }

    /// `state`, with what `event` changes on any of its parents' sides. After a gap, that is
    /// whatever is newer in its state: it may lie on an old branch.
    fn follow(&mut self, state: State, event: &Node) -> State {
        let after = event.states.map_or(state, |states| states.after);
        let parents = event.pdu.fields.prev_events.iter().map(|id| self.state_after(id));
        let changes: Vec<_> = match parents.collect::<Option<Vec<_>>>() {
            Some(parents) if parents.contains(&state) => return after,
            Some(parents) if !parents.is_empty() => {
                parents.into_iter().flat_map(|parent| self.forest.diff(parent, after)).collect()
            }
            _ => {
                let depth = |no| self.node_if(no).map(|event| event.pdu.fields.depth);
                let changes = self.forest.diff(state, after).into_iter();
                changes.filter(|slot| depth(slot.new) >= depth(slot.old)).collect()
            }
        };
        let state = self.forest.with(state, changes.into_iter().map(|slot| (slot.key, slot.new)));
        if self.forest.diff(state, after).is_empty() { after } else { state }
    }

    /// A missing parent leaves a hole, as that of a join does.
    fn list_moved(&mut self, event: &Node, shown: Shown) {
        let missing = self.missing_parents(event.id());
        let (gap, precedes) = (!missing.is_empty(), (shown != Shown::Never).then_some(event.no));
        if gap {
            self.await_parents(event);
            for parent in &missing {
                self.mark(parent, |it| (it.late, it.precedes) = (true, it.precedes.or(precedes)));
            }
            self.note_missing(missing, event);
        }
        self.placed.push(Placement { event: event.no, shown, gap, ours: false, transaction: None });
    }
}

fn absent(id: &EventId) -> Error {
    Error::not_found(format!("the room has not got {id}"))
}
