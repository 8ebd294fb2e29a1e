//! Takes the room through its arrivals again, for a [review](super::review).
//!
//! Soft failure, the tips, a rejoin and a seal all go by current state when an event arrives. That state
//! lacked the events that waited, so it may have answered wrongly in either direction:
//!
//! ```text
//! arrival          while the ban waits      retraced
//! Cara is banned   waits                    becomes a tip
//! Cara speaks      waits                    soft-fails
//! ```
//!
//! So a turn that leaves an event waiting stores the room as it found it, its [`Outset`]. A review puts that
//! in the head's place, and hands each later arrival to the ordinary code. The room that results replaces
//! the real one when the last arrival is passed. Between the review's turns, the real one is in use.
//!
//! Invariant: every outset that a review has passed is the room as that review retraced it.

use std::collections::BTreeMap;

use halyard_model::{Result, Visibility};
use rustc_hash::FxHashSet;

use super::{Basis, Footing, Intake, estimate::Estimate, soft_failure::EXACT_WORK};
use crate::{
    EventNo, Graph, Node, Outset, Revisit,
    seal::Span,
    status::Verdict,
    storage::{State, Way},
};

/// How far the room has been retraced, while it is in the head's place.
pub(crate) struct Retracing {
    /// The room's last event then.
    pub at: EventNo,
    /// Whether the outliers that got their places after that event have them.
    pub has_revisits: bool,
    /// Stands for [`crate::Marks::superseded`], which later arrivals have set too.
    pub superseded: FxHashSet<EventNo>,
    /// What has come since a seal was last considered.
    span: Span,
}

/// The real room, while a retraced one is in its place.
pub(super) struct SetAside {
    outset: Outset,
    tips: BTreeMap<EventNo, State>,
    current: State,
    is_unsettled: bool,
}

impl Graph<'_> {
    /// Stores the room as a request found it, for an event of it that waits. Returns the last event then.
    pub(super) fn note_outset(&mut self, intake: &mut Intake) -> EventNo {
        let (after, revisits) = intake.began;
        if let Some(tips) = intake.first_tips.take() {
            self.outsets.insert(after, Outset { tips, ..self.outset() });
            self.revisits.insert(revisits, (after, Revisit::Outset));
        }
        after
    }

    fn outset(&self) -> Outset {
        let (tips, entry) = (self.head.tips.keys().copied().collect(), self.entry());
        Outset { tips, entry: entry.map_or(0, |join| join.no), seal: self.seal() }
    }

    /// Gives the tips the states that they have by now.
    fn return_to(&mut self, outset: &Outset) -> Result<()> {
        let tips = outset.tips.iter().filter_map(|no| Some((*no, self.node(*no).states?.after)));
        self.head.tips = tips.collect();
        self.restore_entry_and_seal(outset);
        self.resolutions.unsettled = true;
        self.settle()
    }

    fn restore_entry_and_seal(&mut self, &Outset { entry, seal, .. }: &Outset) {
        self.entry = Some(entry).filter(|it| *it != self.storage.entry().unwrap_or(0));
        self.seal = Some(seal).filter(|it| *it != self.storage.seal());
    }

    pub(super) fn set_aside(&self) -> SetAside {
        SetAside {
            outset: self.outset(),
            tips: self.head.tips.clone(),
            current: self.head.current,
            is_unsettled: self.resolutions.unsettled,
        }
    }

    pub(super) fn retrace_from(
        &mut self,
        outset: &Outset,
        at: EventNo,
        intake: &mut Intake,
    ) -> Result<()> {
        self.return_to(outset)?;
        intake.present = self.head.current;
        let (superseded, span) = (FxHashSet::default(), Span::from(self.head.current));
        self.retracing = Some(Retracing { at, has_revisits: true, superseded, span });
        Ok(())
    }

    /// Puts the real room back, and returns the retraced one.
    pub(super) fn pause_retracing(&mut self, real: SetAside) -> Result<Option<Outset>> {
        self.end_span()?;
        let retraced = self.retracing.take().map(|_| self.outset());
        self.restore_entry_and_seal(&real.outset);
        (self.head.tips, self.head.current) = (real.tips, real.current);
        (self.resolutions.unsettled, self.head.last_resolved) = (real.is_unsettled, None);
        Ok(retraced)
    }

    /// Makes the retraced room the real one. Its seals have been seen to.
    pub(super) fn end_retracing(&mut self) -> Result<()> {
        self.end_span()?;
        if self.retracing.take().is_none() {
            self.return_to(&self.outset())?;
        }
        self.known_state = self.head.current;
        Ok(())
    }

    /// The first outset that a review meets starts the retracing, which amends the later ones.
    pub(super) fn pass_outset(&mut self, after: EventNo, intake: &mut Intake) -> Result<()> {
        if self.retracing.is_none() {
            let stored = self.outsets.get(&after).cloned();
            let outset = stored.unwrap_or_else(|| self.storage.outset(after));
            return self.retrace_from(&outset, after, intake);
        }
        self.end_span()?;
        intake.present = self.head.current;
        self.outsets.insert(after, self.outset());
        Ok(())
    }

    /// Judges a placed event by current state, and works it into the tips. Returns whether it had
    /// soft-failed and must now be listed.
    pub(super) fn arrive_again(&mut self, event: &Node, intake: &mut Intake) -> Result<bool> {
        let (Some(states), Some(&Retracing { at, has_revisits, .. })) =
            (event.states, self.retracing.as_ref())
        else {
            return Ok(false);
        };
        let (ground, way) = (self.ground(event.no), self.way(event));
        let basis = match ground.claim {
            Some(_) => Basis::Claim,
            None if ground.is_corrected => Basis::Correction,
            None => Basis::Parents,
        };
        let is_past = matches!(way, Way::Replay | Way::Backfill);
        let mut footing = Footing { before: states.before, basis, is_past };
        let (mut verdict, mut last) = (event.verdict.clone(), at - EventNo::from(!has_revisits));
        if let Way::Join { known, is_entry } = way {
            self.end_span()?;
            last = known;
            let ours = self.storage.member_slots(&self.server.identity.server_name);
            if is_entry || !self.has_member(self.head.current, &ours, Visibility::Joined) {
                self.enter_by(event, known)?;
            }
        } else if !event.is_waiting() && !event.is_rejected() {
            let fails = !ground.is_corrected && self.check_against(event, states.before).is_err()
                || way != Way::Backfill && self.soft_fails(event, &mut footing, intake)?;
            verdict = self.verdict_on_arrival(event, fails);
        }
        let is_news = verdict == Verdict::Cleared && event.verdict == Verdict::SoftFailed;
        let mut event = event.clone();
        if verdict != event.verdict {
            event.verdict = verdict;
            self.store(event.clone());
        }
        self.set_past(&event, footing.is_past);
        self.mark(event.id(), |marks| marks.superseded = false);
        let is_join = matches!(way, Way::Join { .. });
        if event.has_passed() {
            self.note_present(&event, footing, intake);
        }
        if is_join || event.has_passed() && !footing.is_past {
            self.become_tip(&event);
        }
        if let Some(Retracing { span, .. }) = &mut self.retracing {
            span.add(event.no, last, is_join);
        }
        // Beyond that much work, arrivals share a seal as those of a batch do.
        if is_join || self.resolutions.work < EXACT_WORK {
            self.end_step(intake)?;
        }
        Ok(is_news)
    }

    /// The transitions in [`crate::status`], for an event that passes the auth rules.
    fn verdict_on_arrival(&self, event: &Node, fails: bool) -> Verdict {
        use Verdict::*;

        // Devices have been sent such a redaction although it had soft-failed.
        let has_erased = || {
            let target = event.pdu.redacts(&self.rules).and_then(|id| self.find(&id));
            target.is_some_and(|it| it.redacted_by == Some(event.no))
        };
        match (&event.verdict, fails) {
            (Accepted | Overtaken, true) => Overtaken,
            (Accepted | Overtaken, false) => Accepted,
            (_, true) => SoftFailed,
            (SoftFailed, false) if has_erased() => Accepted,
            (_, false) => Cleared,
        }
    }

    /// For what changed the tips although no event came: `change` does that again.
    pub(super) fn change_again(
        &mut self,
        event: &Node,
        intake: &mut Intake,
        change: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let Some(Retracing { at, span, .. }) = &mut self.retracing else { return Ok(()) };
        span.add(event.no, *at, false);
        if let Some((tip, states)) = self.head.tips.get_mut(&event.no).zip(event.states) {
            self.resolutions.unsettled |= std::mem::replace(tip, states.after) != states.after;
        }
        change(self)?;
        self.end_step(intake)
    }

    fn end_step(&mut self, intake: &mut Intake) -> Result<()> {
        self.end_span()?;
        (intake.present, intake.estimate) = (self.head.current, Estimate::unknown());
        Ok(())
    }

    fn end_span(&mut self) -> Result<()> {
        if self.retracing.is_some() {
            self.settle()?;
        }
        if let Some(Retracing { span, .. }) = &mut self.retracing {
            let span = std::mem::replace(span, Span::from(self.head.current));
            self.seal_after(&span);
        }
        Ok(())
    }

    /// Whether an event has its place, or had it by the point that has been retraced.
    pub(crate) fn has_place(&self, event: &Node) -> bool {
        let had_come = |now: &Retracing| {
            let placed_after = self.ground(event.no).placed_after;
            placed_after.map_or((event.no, false), |it| (it, true)) <= (now.at, now.has_revisits)
        };
        event.states.is_some() && self.retracing.as_ref().is_none_or(had_come)
    }

    /// Whether the state before an event is a claim, or was by that point.
    pub(crate) fn is_on_claim(&self, event: &Node) -> bool {
        let mut parents = event.pdu.fields.prev_events.iter().map(|id| self.find(id));
        self.caveats(event.id()).is_on_claim
            || self.retracing.is_some()
                && !parents.all(|parent| parent.is_some_and(|it| self.has_place(&it)))
    }

    pub(crate) fn way(&self, event: &Node) -> Way {
        let usual = || if self.caveats(event.id()).is_past { Way::Backfill } else { Way::News };
        self.ground(event.no).way.unwrap_or_else(usual)
    }

    /// Moves an event into or out of the past, and remembers how it came.
    pub(crate) fn set_past(&mut self, event: &Node, is_past: bool) {
        if self.caveats(event.id()).is_past != is_past {
            let way = Some(self.way(event));
            self.grounds.insert(event.no, crate::Ground { way, ..self.ground(event.no) });
            self.add_caveat(event.id(), |caveats| caveats.is_past = is_past);
        }
    }
}
