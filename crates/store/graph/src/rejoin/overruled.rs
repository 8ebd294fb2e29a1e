//! Tells the values that an honest merge may have dropped while we were away.
//!
//! The history of that time may be too long to fetch, but the event that won is mostly in the auth chain
//! which comes with a rejoin. A dishonest host gains nothing by it: whatever a resolution against that event
//! drops, it could have had dropped by citing an old branch.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use halyard_model::{Membership, Result};

use super::Rejoin;
use crate::{
    EventNo, Graph, Node, SlotNo, doubt::MAX_CHANGES_SEARCHED, graph::JOIN_RULES,
    serve::authorises, storage::State,
};

/// How far back a rejoin looks for a waiting event, or through the values of one key.
const MAX_EVENTS_SEARCHED: usize = 1_000;
/// Those beyond are left to the fetching of history. One rival often accounts for many.
const MAX_VALUES_EXAMINED: usize = 256;
const MAX_RIVALS_A_VALUE: usize = 16;
const MAX_RESOLUTIONS: usize = 128;

/// For each key, the events that have held it according to a rejoin's auth chain.
type Lines = BTreeMap<SlotNo, BTreeSet<EventNo>>;

impl Graph<'_> {
    /// Those of the values which we `knew`, and which a rejoin has `taken_back`, that it may well lack.
    pub(super) fn overruled(
        &mut self,
        rejoin: &Rejoin,
        knew: State,
        taken_back: &[Arc<Node>],
    ) -> Result<Vec<Arc<Node>>> {
        let waiting = LazyCell::new(|| self.waiting_changes(rejoin.known));
        let (mut overruled, mut left): (Vec<_>, Vec<_>) =
            taken_back.iter().cloned().partition(|value| {
                self.may_be_undone(rejoin, value, &waiting)
                    || self.may_have_soft_failed(rejoin, knew, value)
            });
        let slots = taken_back.iter().filter_map(|it| it.slot);
        let theirs = Vec::from_iter(slots.map(|it| (it, self.forest.get(rejoin.state, it))));
        let older = self.forest.with(knew, rejoin.unfounded.older_rights.clone());
        let without = self.forest.with(older, theirs);
        let [ours, without] = self.sides_before_skips(knew, without);
        let (mut lines, mut tried) = (Lines::new(), BTreeSet::new());
        for value in Vec::from_iter(left.iter().take(MAX_VALUES_EXAMINED).cloned()) {
            for (rival, slot) in self.rivals_of(&value, rejoin, knew, &mut lines) {
                let is_open = left.iter().any(|it| it.no == value.no);
                if is_open && tried.len() < MAX_RESOLUTIONS && tried.insert(rival) {
                    let side = self.forest.with(without, [(slot, rival)]);
                    overruled.extend(self.take_losers(&mut left, rejoin, [ours, side])?);
                }
            }
        }
        Ok(overruled)
    }

    /// All our users have left by now. Were such a leave in dispute, it would rank all that its user did
    /// below the other side's changes. So neither side gets it.
    fn sides_before_skips(&mut self, knew: State, theirs: State) -> [State; 2] {
        let before = self.before_skips(knew, theirs);
        let is_own_leave = |it: Arc<Node>| {
            it.pdu.fields.state_key.as_deref() == Some(it.pdu.fields.sender.as_str())
        };
        let leaves = self.forest.diff(theirs, before).into_iter();
        let leaves = leaves.filter(|it| self.at_slot(knew, it.key).is_some_and(is_own_leave));
        let leaves = Vec::from_iter(leaves.map(|it| (it.key, it.new)));
        [self.forest.with(knew, leaves), before]
    }

    /// Removes the values that a merge of two `sides` drops, unless the rejoin lacks their successors too.
    fn take_losers(
        &mut self,
        values: &mut Vec<Arc<Node>>,
        rejoin: &Rejoin,
        sides: [State; 2],
    ) -> Result<Vec<Arc<Node>>> {
        let merged = self.resolve(sides)?;
        let loses = |value: &mut Arc<Node>| {
            let winner = value.slot.and_then(|slot| self.at_slot(merged, slot));
            winner.is_none_or(|it| !self.takes_back(rejoin, &it))
        };
        Ok(values.extract_if(.., loses).collect())
    }

    /// The events of a rejoin's auth chain that forbid `value` or have its key, and that had not counted here, oldest first.
    fn rivals_of(
        &self,
        value: &Node,
        rejoin: &Rejoin,
        knew: State,
        lines: &mut Lines,
    ) -> Vec<(EventNo, SlotNo)> {
        let auth = self.auth_of(value);
        let mut since = BTreeMap::from_iter(value.slot.map(|slot| (slot, 0)));
        since.extend(auth.iter().filter_map(|cited| Some((cited.slot?, cited.no))));
        let mut later = BTreeSet::new();
        for (slot, cited) in since {
            let line = lines.entry(slot).or_insert_with(|| self.line_of(slot, rejoin, knew));
            later.extend(line.range(cited + 1..).map(|no| (*no, slot)));
        }
        let rivals = later.into_iter().filter(|(no, slot)| {
            let event = self.node(*no);
            self.is_news(rejoin, &event)
                && !event.is_waiting()
                && (Some(*slot) == value.slot || self.forbids(&event, value))
        });
        rivals.take(MAX_RIVALS_A_VALUE).collect()
    }

    /// Join rules do not cite their predecessors, so those are found by the member events that cite them.
    fn line_of(&self, slot: SlotNo, rejoin: &Rejoin, knew: State) -> BTreeSet<EventNo> {
        let line = |last: Option<Arc<Node>>| {
            last.into_iter().flat_map(|it| self.memberships_up_to(it)).take(MAX_EVENTS_SEARCHED)
        };
        let mut events =
            BTreeSet::from_iter(line(self.at_slot(rejoin.state, slot)).map(|it| it.no));
        if slot == JOIN_RULES {
            let changes = self.forest.diff(knew, rejoin.state).into_iter();
            let changes = changes.flat_map(|it| line(self.node_if(it.new)));
            let cited = changes.flat_map(|it| self.auth_of(&it));
            events.extend(cited.filter(|it| it.slot == Some(slot)).map(|it| it.no));
        }
        events
    }

    pub(crate) fn forbids(&self, change: &Arc<Node>, event: &Node) -> bool {
        let auth = [vec![change.clone()], self.auth_of(event)].concat();
        self.check_with(event, State::EMPTY, &auth).is_err()
    }

    /// Whether a value crossed one that forbids it, so that a server which got them in the other order
    /// still has the one before it. A claimed state is no proof of that.
    fn may_have_soft_failed(&self, rejoin: &Rejoin, knew: State, value: &Node) -> bool {
        let is_unchanged = value.slot.zip(value.states).is_some_and(|(slot, states)| {
            self.forest.get(states.before, slot) == self.forest.get(rejoin.state, slot)
        });
        let is_proven = |door: Arc<Node>| self.was_tip(&door) && self.doubt(door.id()).is_none();
        is_unchanged && self.door_passed_by(value, knew).is_some_and(is_proven)
    }

    fn waiting_changes(&self, known: EventNo) -> Vec<Arc<Node>> {
        let recent = (1..=known).rev().take(MAX_EVENTS_SEARCHED).map(|no| self.node(no));
        let waiting = recent.filter(|it| it.is_waiting() && it.states.is_some());
        waiting.filter(|it| authorises(it)).take(MAX_CHANGES_SEARCHED).collect()
    }

    /// Whether a value is a way into the room that one of these `waiting` events forbids, and its user is
    /// out. A host gains nothing by a forgery here, since it can as well make up a ban.
    fn may_be_undone(
        &self,
        rejoin: &Rejoin,
        value: &Node,
        waiting: &LazyCell<Vec<Arc<Node>>, impl FnOnce() -> Vec<Arc<Node>>>,
    ) -> bool {
        use Membership::{Invite, Join, Knock};

        let theirs = value.slot.and_then(|slot| self.membership_at(rejoin.state, slot));
        matches!(value.pdu.membership, Some(Join | Invite | Knock))
            && !matches!(theirs, Some(Join | Invite))
            && waiting.iter().any(|change| self.forbids(change, value))
    }
}
