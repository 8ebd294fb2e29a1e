//! Keeps a state that another server gives from doing what no branch of the room could.
//!
//! ```text
//! fork <- Ann bans Bob <- Ann leaves
//! ```
//!
//! No branch has the leave without the ban, but a given state can *skip* the ban. A resolution then finds the
//! leave undisputed, judges the ban by it, and drops it. So such a state gets no more than the branch from
//! before the skip would.

use std::collections::BTreeMap;

use halyard_model::Result;
use itertools::Itertools;

use crate::{EventNo, Graph, Node, SlotNo, storage::State};

/// Going back behind a removal can uncover another, by someone who was removed in turn.
const MAX_ROUNDS: usize = 16;

impl Graph<'_> {
    /// A `claimed` state, with those of our values put back which only its skips would drop.
    pub(crate) fn without_skips(&mut self, claimed: State) -> Result<State> {
        self.settle()?;
        let current = self.head.current;
        if self.skips(current, claimed).is_empty() {
            return Ok(claimed);
        }
        let claimed = self.put_back(current, claimed)?;
        // The leave may be new to us, and is then undisputed from the second resolution on.
        let next = self.resolve([current, claimed])?;
        self.put_back(next, claimed)
    }

    /// `given`, as it was before it skipped anything that we `knew`.
    pub(crate) fn before_skips(&mut self, knew: State, mut given: State) -> State {
        for _ in 0..MAX_ROUNDS {
            let mut skips = self.skips(knew, given);
            skips.retain(|slot, _| {
                self.at_slot(given, *slot).is_some_and(|later| self.has_or_follows(knew, &later))
            });
            if skips.is_empty() {
                break;
            }
            given = self.forest.with(given, skips);
        }
        given
    }

    /// Whether a state has this event, or a membership or power levels that have followed from it.
    pub(crate) fn has_or_follows(&self, state: State, event: &Node) -> bool {
        let held = event.slot.and_then(|slot| self.at_slot(state, slot));
        let line = held.into_iter().flat_map(|it| self.memberships_up_to(it));
        line.take_while(|it| it.no >= event.no).any(|it| it.no == event.no)
    }

    fn put_back(&mut self, knew: State, mut claimed: State) -> Result<State> {
        let branch = self.before_skips(knew, claimed);
        if branch == claimed {
            return Ok(claimed);
        }
        let fair = self.resolve([knew, branch])?;
        // What is put back is undisputed too, and may forbid more.
        loop {
            let resolved = self.resolve([knew, claimed])?;
            let dropped = self.forest.diff(fair, resolved).into_iter().filter(|slot| {
                self.forest.get(knew, slot.key) == slot.old
                    && self.forest.get(claimed, slot.key) != slot.old
                    && !self.is_replaced(slot.old, claimed, fair)
            });
            let dropped = dropped.map(|slot| (slot.key, slot.old)).collect_vec();
            if dropped.is_empty() {
                return Ok(claimed);
            }
            claimed = self.forest.with(claimed, dropped);
        }
    }

    /// Whether a `claimed` state has a later value in place of this one, whose sender may still set it. A resolution
    /// can prefer the earlier of two, as it can on any branch.
    fn is_replaced(&self, value: EventNo, claimed: State, rights: State) -> bool {
        self.node_if(value).is_some_and(|value| {
            value.slot.and_then(|slot| self.at_slot(claimed, slot)).is_some_and(|later| {
                later.pdu.fields.depth > value.pdu.fields.depth
                    && self.check_as_news(&later, rights).is_ok()
            })
        })
    }

    /// The keys whose `given` value forbids an event that it has skipped, each with the oldest value that such
    /// an event cites. Those events are the values that we `knew` and it disputes, and their auth chains.
    pub(crate) fn skips(&mut self, knew: State, given: State) -> BTreeMap<SlotNo, EventNo> {
        let mut answers = BTreeMap::new();
        let mut is_given = |event: &Node| {
            *answers.entry(event.no).or_insert_with(|| self.has_or_follows(given, event))
        };
        let values =
            self.forest.diff(given, knew).into_iter().filter_map(|it| self.node_if(it.new));
        let mut lacking = BTreeMap::from_iter(values.map(|it| (it.no, it)));
        let mut skips = BTreeMap::<SlotNo, EventNo>::new();
        while let Some((_, event)) = lacking.pop_last() {
            for cited in self.auth_of(&event) {
                if !is_given(&cited) {
                    lacking.insert(cited.no, cited);
                } else if let Some(slot) = cited.slot.filter(|_| cited.slot != event.slot)
                    && let Some(later) = self.at_slot(given, slot).filter(|it| it.no != cited.no)
                    && self.forbids(&later, &event)
                    && self
                        .memberships_up_to(later)
                        .take_while(|it| it.no > cited.no)
                        .any(|it| self.came_after(&it, &event))
                {
                    skips.entry(slot).and_modify(|it| *it = cited.no.min(*it)).or_insert(cited.no);
                }
            }
        }
        self.resolutions.work += answers.len();
        skips
    }

    /// For an event that has replaced one which `earlier` cites. Otherwise the two may have crossed.
    fn came_after(&self, later: &Node, earlier: &Node) -> bool {
        later.pdu.fields.sender == earlier.pdu.fields.sender
            || later.auth.contains(&earlier.no)
            || later.states.is_some_and(|it| self.has_or_follows(it.before, earlier))
    }
}
