//! Judges an event by current state.
//!
//! Resolving the tips after each event of a long branch would take quadratic time. So once a turn
//! has done enough of that, it goes by an estimate: the last resolved state, with the events accepted
//! since laid over it. The estimate may pass an event, but hides none that a resolution would show.

use halyard_model::{Error, Membership, Result};
use halyard_protocol::rooms::Source;
use ruma_state_res::Event;

use super::{Basis, Footing, Intake};
use crate::{EventNo, Graph, Marks, Node, doubt::MAX_CHANGES_SEARCHED};

/// The resolution work of a turn after which the estimate is used.
const EXACT_WORK: usize = 5_000;
/// The further work that may go into checking it. Then the sender must bring fewer events at once.
const MAX_CHECKING_WORK: usize = 100_000;

impl Graph<'_> {
    pub(super) fn soft_fails(
        &mut self,
        event: &Node,
        place: &mut Footing,
        intake: &mut Intake,
    ) -> Result<bool> {
        if matches!(intake.source, Source::Backfill(_) | Source::RemoteJoin(_)) {
            return Ok(false);
        }
        let (footing, is_exact) = (*place, self.resolutions.work < EXACT_WORK);
        let fails = self.fails_present(event, footing, intake, is_exact)?;
        if fails
            && (self.is_history(event)
                || self.led_to_our_join(event)
                || self.is_overtaken_redaction(event, intake))
        {
            place.is_past = true;
            return Ok(false);
        }
        if !fails || is_exact || self.would_fail_exactly(event, footing, intake) {
            return Ok(fails);
        }
        if intake.checking_work > MAX_CHECKING_WORK {
            return Err(Error::too_large("the events need too many resolutions for one commit"));
        }
        let work = self.resolutions.work;
        let fails = self.fails_present(event, footing, intake, true)?;
        intake.checking_work += self.resolutions.work - work;
        Ok(fails)
    }

    /// Whether a message counts as backfill does, whatever has become of its sender, because it lies in
    /// a gap: before our join, or behind a member's event that was shown before it came. A redaction
    /// needs more, since it can act on what came later: see `overtaken`.
    pub(super) fn is_history(&self, event: &Node) -> bool {
        let Marks { late, precedes, .. } = self.marks(event.id());
        let came_first = |shown: &EventNo| event.states.is_none() || *shown < event.no;
        late && event.is_message()
            && (self.entry_after(event).is_some()
                || precedes.filter(came_first).is_some_and(|shown| self.is_by_member(shown)))
    }

    /// Whether the state before our join has this late event, or one that follows from it. Current state
    /// is then its result, and no judge of it.
    fn led_to_our_join(&self, event: &Node) -> bool {
        let states = self.entry().filter(|_| self.marks(event.id()).late).and_then(|it| it.states);
        let held = states.zip(event.slot).and_then(|(it, slot)| self.at_slot(it.before, slot));
        let line = held.into_iter().flat_map(|it| self.memberships_up_to(it));
        line.take(MAX_CHANGES_SEARCHED).any(|it| it.no == event.no)
    }

    /// The event's own state may be its server's claim. So our state must have the sender joined too,
    /// or have had a member of that server since the event came.
    fn is_by_member(&self, shown: EventNo) -> bool {
        let shown = self.node(shown);
        let sender = shown.sender();
        let is_joined =
            |state| self.membership_of(state, sender.as_str()) == Some(Membership::Join);
        shown.states.is_some_and(|it| is_joined(it.before) || is_joined(it.after))
            && (self.is_local(sender)
                || is_joined(self.head.published)
                || self.storage.departure(sender.server_name()) >= shown.no)
    }

    /// For an event that the estimate fails: whether all that it is judged by is as last resolved.
    fn would_fail_exactly(&self, event: &Node, footing: Footing, intake: &Intake) -> bool {
        let keys =
            self.auth_keys(event.event_type(), event.sender(), event.state_key(), event.content());
        let mut slots = keys.iter().flatten().filter_map(|key| self.slot(key));
        let value = |state, slot| self.forest.get(state, slot);
        footing.basis == Basis::Parents
            && !(intake.has_upheaval || self.follows_past(event))
            && !self.is_by_knocker(event, intake.present)
            && slots.all(|slot| value(intake.present, slot) == value(self.head.current, slot))
    }

    fn fails_present(
        &mut self,
        event: &Node,
        footing: Footing,
        intake: &mut Intake,
        is_exact: bool,
    ) -> Result<bool> {
        let parents = &event.pdu.fields.prev_events;
        let cites = |tip: &u32| parents.contains(self.node(*tip).id());
        let cites_all_tips = footing.basis == Basis::Parents
            && self.head.tips.len() == parents.len()
            && self.head.tips.keys().all(cites);
        if cites_all_tips {
            intake.present = footing.before;
        } else if is_exact {
            self.settle()?;
            (intake.present, intake.has_upheaval) = (self.head.current, false);
        }
        // An event of the past becomes no tip, so it changes nothing, unless it brings a claim.
        if (!footing.is_past || footing.basis == Basis::Claim)
            && self.is_by_knocker(event, intake.present)
            && self.meddles(event, footing.before, intake.present, is_exact)?
        {
            return Ok(true);
        }
        if cites_all_tips {
            return Ok(false);
        }
        let fails = self.check_as_news(event, intake.present).is_err();
        // Current state knows nothing of a gap, nor of a branch of the past.
        if footing.basis != Basis::Parents
            || fails
                && is_exact
                && matches!(intake.source, Source::Transaction)
                && self.follows_past(event)
        {
            let beyond = self.state_beyond_gap(event, footing.before)?;
            intake.present = beyond.filter(|_| !footing.is_past).unwrap_or(intake.present);
            return Ok(beyond.is_none());
        }
        Ok(fails)
    }

    fn follows_past(&self, event: &Node) -> bool {
        event.prev_events().filter_map(|id| self.find(id)).any(|parent| self.is_past(&parent))
    }
}
