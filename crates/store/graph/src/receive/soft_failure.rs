//! Judges an event by current state: the spec's [soft failure].
//!
//! An event of a batch gets the verdict that it would get if the batch came one by one. Once a turn has
//! done much resolving, it goes by the `estimate` wherever that must agree with a resolution.
//!
//! [soft failure]: https://spec.matrix.org/latest/server-server-api/#soft-failure

use halyard_model::{Error, Membership, Result};
use halyard_protocol::rooms::Source;
use ruma_state_res::Event;

use super::{Basis, Footing, Intake};
use crate::{EventNo, Graph, Marks, Node, doubt::MAX_CHANGES_SEARCHED, rules::ALIASES};

/// The resolution work of a turn after which the estimate is used.
pub(super) const EXACT_WORK: usize = 5_000;
/// The further work for events that it does not decide. Then the sender must bring fewer events at once.
const MAX_CHECKING_WORK: usize = 100_000;

impl Graph<'_> {
    pub(super) fn soft_fails(
        &mut self,
        event: &Node,
        place: &mut Footing,
        intake: &mut Intake,
    ) -> Result<bool> {
        if matches!(intake.source, Source::Backfill | Source::RemoteJoin(_)) {
            return Ok(false);
        }
        let (footing, work) = (*place, self.resolutions.work);
        let is_thrifty = work >= EXACT_WORK;
        let is_exact = !is_thrifty || !self.estimate_decides(event, footing, intake);
        if is_exact && intake.checking_work > MAX_CHECKING_WORK {
            return Err(Error::too_large("the events need too many resolutions for one commit"));
        }
        let mut fails = self.fails_present(event, footing, intake, is_exact)?;
        if fails && self.lies_in_a_gap(event) {
            (place.is_past, fails) = (true, false);
        }
        if !is_thrifty {
            intake.estimate.is_stale = true;
        } else {
            intake.checking_work += self.resolutions.work - work;
            if !fails {
                self.note_for_estimate(event, *place, intake);
            }
        }
        Ok(fails)
    }

    /// Whether current state is no judge of an event, because it is known to have come later.
    pub(super) fn lies_in_a_gap(&self, event: &Node) -> bool {
        self.is_history(event)
            || self.led_to_our_join(event)
            || !event.is_state() && self.is_behind_a_member(event)
    }

    /// Whether a message counts as backfill does, whatever has become of its sender, because it lies in
    /// a gap. A redaction can act on what came later, so for one it is not enough to precede our join.
    pub(super) fn is_history(&self, event: &Node) -> bool {
        event.is_message()
            && self.marks(event.id()).late
            && (self.entry_after(event).is_some() || self.is_behind_a_member(event))
    }

    /// Whether a member's event that descends from it was shown before it came.
    fn is_behind_a_member(&self, event: &Node) -> bool {
        let Marks { late, precedes, .. } = self.marks(event.id());
        let came_first = |shown: &EventNo| event.states.is_none() || *shown < event.no;
        late && precedes.filter(came_first).is_some_and(|shown| self.is_by_member(shown))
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
            && self.head.tips.keys().all(cites)
            && !self.needs_former_tips();
        if cites_all_tips {
            intake.present = footing.before;
        } else if is_exact {
            self.settle()?;
            (intake.present, intake.estimate.is_stale) = (self.head.current, false);
        }
        // An event of the past becomes no tip, so it changes nothing, unless it brings a claim.
        if (!footing.is_past || footing.basis == Basis::Claim)
            && self.is_by_knocker(event, intake.present)
            && self.meddles(event, footing.before, intake.present, is_exact)?
        {
            return Ok(true);
        }
        // Old room versions let anyone set aliases, in any state.
        if cites_all_tips && event.pdu.fields.kind.as_str() != ALIASES {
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

    /// A claim that only waiting events have stood on so far is as unknown to current state as the past.
    pub(super) fn follows_past(&self, event: &Node) -> bool {
        let mut parents = event.prev_events().filter_map(|id| self.find(id));
        parents.any(|it| self.is_past(&it) || it.is_waiting() && self.descends_from_claim(event))
    }
}
