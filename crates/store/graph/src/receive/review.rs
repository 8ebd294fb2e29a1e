//! Judges the events that have [waited](super::waiting) once their keys have come, and their
//! descendants again, until the room is as if nothing had waited. The same is done when a
//! [loan](crate::loans) ends.
//!
//! A review can pass any number of events, so it is stored with the room and goes on in bounded turns.
//! The room is in use meanwhile. Each pass has two stages:
//!
//! 1. **Deriving.** It visits the events in the order in which they got their places, so parents come
//!    first. One whose parents, auth events or claimed state have changed gets its states and its verdict
//!    by the auth rules anew. Each then [arrives again](super::retrace). Only at the end does the room get
//!    its new tips, so current state changes in one commit, and sync sees ordinary deltas.
//! 2. **Publishing.** Each event that was cleared is listed. Each listed event whose readers have changed
//!    gets its new audience.
//!
//! Events that come meanwhile are later in that order, so the first stage reaches them too. If more keys
//! come for events that it has passed, another pass follows.

use std::sync::Arc;

use halyard_model::Result;
use halyard_protocol::rooms::Source;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{Basis, Footing, Intake, gist};
use crate::{
    Doubt, EventNo, Graph, Node, Outset, Revisit,
    batch::Batch,
    status::Verdict,
    storage::{Ground, State, States},
    trie::Trie,
};

/// What one turn may do. Visiting a small event costs one unit.
const MAX_WORK: usize = 1_000;
const BYTES_A_UNIT: usize = 8 << 10;
const RESOLUTION_WORK_A_UNIT: usize = 50;
/// Of our users whose membership at an event may differ from their present one.
const READERS_A_UNIT: usize = 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Review {
    pass: Pass,
    stage: Stage,
    /// The room as far as it has been retraced, once the pass has met an outset.
    retraced: Option<Outset>,
    /// The events to publish, by their order from 0.
    due: Trie,
    due_count: u32,
    next: Option<Pass>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Pass {
    /// It visits all that came after this event.
    after: EventNo,
    /// Until then it has met only messages, which change no descendant's state.
    has_changed_state: bool,
    /// The set of events whose dependants must be judged again.
    changed: Trie,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Stage {
    /// The next to visit is the event `at`, or the `nth` of the [revisits](Revisit) that follow it.
    Deriving {
        at: EventNo,
        nth: Option<u32>,
    },
    Publishing {
        done: u32,
    },
}

impl Review {
    fn of(pass: Pass) -> Self {
        let stage = Stage::Deriving { at: pass.after, nth: Some(0) };
        Self { pass, stage, retraced: None, due: Trie::EMPTY, due_count: 0, next: None }
    }
}

/// One turn's part of the first stage.
struct Deriving {
    review: Review,
    changed: FxHashSet<EventNo>,
    due: Vec<EventNo>,
    /// Whether one state has other readers than another. Most events share their parent's.
    compared: FxHashMap<(State, State), bool>,
}

impl Graph<'_> {
    /// Has these events, and what depends on them, judged again.
    pub(crate) fn start_review(&mut self, events: &[Arc<Node>]) {
        if events.iter().any(|event| event.is_state()) {
            self.forget_resolutions();
        }
        let review = self.review();
        let is_ahead = |event: &&Arc<Node>| match &review {
            Some(Review { stage: Stage::Deriving { at, .. }, retraced, .. }) => {
                *at < if retraced.is_some() { event.no } else { self.since(event) }
            }
            _ => false,
        };
        let (ahead, passed): (Vec<_>, Vec<_>) = events.iter().partition(is_ahead);
        self.review = Some(match review {
            None => self.widen(None, &passed).map(Review::of),
            Some(review) => Some(Review {
                pass: self.widen(Some(review.pass), &ahead).unwrap_or(review.pass),
                next: self.widen(review.next, &passed),
                ..review
            }),
        });
    }

    fn widen(&mut self, pass: Option<Pass>, events: &[&Arc<Node>]) -> Option<Pass> {
        let after = events.iter().map(|it| self.since(it)).chain(pass.map(|it| it.after)).min()?;
        let state = events.iter().filter(|it| it.is_state() || self.borrows(it));
        let state = Vec::from_iter(state.map(|it| (it.no, 1)));
        let changed = self.forest.with(pass.map_or(Trie::EMPTY, |it| it.changed), state);
        Some(Pass { after, has_changed_state: changed != Trie::EMPTY, changed })
    }

    /// The outset that a review of this event goes back to.
    fn since(&self, event: &Node) -> EventNo {
        let outsets = [event.wait().map(|it| it.since), self.ground(event.no).borrowed_after];
        outsets.into_iter().flatten().min().expect("the event has waited or borrowed")
    }

    /// Does one turn's worth of the room's review. Returns whether any is left.
    pub fn continue_review(&mut self) -> Result<bool> {
        let mut work = 0;
        while let Some(review) = self.review().filter(|_| self.has_time(work)) {
            self.review = Some(match review.stage {
                Stage::Deriving { at, nth } => Some(self.derive(review, at, nth, &mut work)?),
                Stage::Publishing { done } if done < review.due_count => {
                    let done = self.publish(&review, done, &mut work)?;
                    Some(Review { stage: Stage::Publishing { done }, ..review })
                }
                Stage::Publishing { .. } => {
                    // No event is listed and judged again in one commit.
                    work = MAX_WORK;
                    review.next.map(Review::of)
                }
            });
        }
        Ok(self.review().is_some())
    }

    /// However dear it was to resolve the tips, each turn gets somewhere.
    fn has_time(&self, work: usize) -> bool {
        work == 0 || work + self.resolutions.work / RESOLUTION_WORK_A_UNIT < MAX_WORK
    }

    fn derive(
        &mut self,
        review: Review,
        mut at: EventNo,
        mut nth: Option<u32>,
        work: &mut usize,
    ) -> Result<Review> {
        let (batch, real) = (Batch::default(), self.set_aside());
        let mut intake = Intake::new(self, &batch, &Source::Transaction);
        if let Some(retraced) = &review.retraced {
            self.retrace_from(retraced, at, &mut intake)?;
        }
        let (changed, due, compared) = Default::default();
        let mut turn = Deriving { review, changed, due, compared };
        while at <= self.head.last_event && self.has_time(*work) {
            let revisit = nth.map(|nth| self.storage.revisit(at, nth));
            if let Some(None) = revisit {
                (at, nth) = (at + 1, None);
                continue;
            }
            *work += 1 + self.step(at, revisit.flatten(), &mut turn, &mut intake)? / BYTES_A_UNIT;
            nth = Some(nth.map_or(0, |nth| nth + 1));
        }
        let Deriving { mut review, changed, due, .. } = turn;
        review.pass.changed =
            self.forest.with(review.pass.changed, changed.into_iter().map(|no| (no, 1)));
        review.due = self.forest.with(review.due, (review.due_count..).zip(due.iter().copied()));
        review.due_count += due.len() as u32;
        (review.stage, review.retraced) = if at > self.head.last_event {
            self.end_retracing()?;
            (Stage::Publishing { done: 0 }, None)
        } else {
            (Stage::Deriving { at, nth }, self.pause_retracing(real)?)
        };
        Ok(review)
    }

    /// Does again what was done for the event `at`, or a `revisit` that followed. Returns the bytes read.
    fn step(
        &mut self,
        at: EventNo,
        revisit: Option<Revisit>,
        turn: &mut Deriving,
        intake: &mut Intake,
    ) -> Result<usize> {
        use Revisit::*;

        if let Some(retracing) = &mut self.retracing {
            (retracing.at, retracing.has_revisits) = (at, revisit.is_some());
        }
        let no = match revisit {
            None => at,
            Some(Outset) => return self.pass_outset(at, intake).map(|()| 0),
            Some(Placed(no) | GapClosed(no) | Lacking(no) | Adopted(no)) => no,
        };
        if !matches!(revisit, Some(Adopted(_))) {
            self.visit(&self.node(no), revisit, turn)?;
        }
        let event = self.node(no);
        match revisit {
            Some(Adopted(_)) => self.change_again(&event, intake, |graph| graph.adopt(&event))?,
            Some(GapClosed(_)) => {
                self.change_again(&event, intake, |graph| graph.confirm_claims(&[no]))?;
            }
            Some(Lacking(_)) => self.change_again(&event, intake, |_| Ok(()))?,
            _ if self.ground(no).placed_after == revisit.map(|_| at) => {
                turn.due.extend(self.arrive_again(&event, intake)?.then_some(no));
            }
            _ => {}
        }
        Ok(event.bytes())
    }

    fn visit(&mut self, old: &Node, revisit: Option<Revisit>, turn: &mut Deriving) -> Result<()> {
        let mut ground = self.ground(old.no);
        let parents = old.pdu.fields.prev_events.iter().filter_map(|id| self.number(id));
        let has_changed = |no: &EventNo| {
            turn.changed.contains(no) || self.forest.get(turn.review.pass.changed, *no) != 0
        };
        let changed_parents = Vec::from_iter(parents.filter(has_changed));
        self.resolutions.work += ground.lacked.len();
        let is_due = !changed_parents.is_empty()
            || old.wait().is_some_and(|wait| wait.key.is_none())
            || old.verdict == Verdict::Cleared
            || [&old.no].into_iter().chain(&old.auth).chain(&ground.lacked).any(has_changed);
        if !is_due {
            return Ok(());
        }
        // An outlier's place has a visit of its own, after those of its parents.
        let states = old.states.filter(|_| revisit.is_some() || ground.placed_after.is_none());
        let mut new = old.clone();
        let mut failure = self.check_own_auth(old, &self.auth_of(old)).err();
        let Some(states) = states else {
            // What was accepted as an outlier is rejected for nothing but its auth events.
            new.verdict = self.next_verdict(old, failure);
            return self.keep(old, new, turn);
        };
        let closes_gap = matches!(revisit, Some(Revisit::GapClosed(_)));
        if closes_gap && self.caveats(old.id()).is_on_claim {
            return Ok(());
        }
        let claim = ground.claim.take_if(|_| closes_gap);
        let mut before =
            self.derive_state(old, &ground, &changed_parents)?.unwrap_or(states.before);
        let mut is_void = false;
        if failure.is_none() && !self.still_waits(old) {
            (failure, is_void) = self.judge_again(old, &mut ground, &mut before)?;
        }
        if self.forest.diff(states.before, before).is_empty() {
            before = states.before;
        }
        new.verdict = match self.next_verdict(old, failure) {
            Verdict::Cleared if is_void => Verdict::SoftFailed,
            verdict => verdict,
        };
        self.assign_slot(&mut new);
        let after = if is_void { before } else { self.state_with(&new, before) };
        let is_same = self.forest.diff(states.after, after).is_empty();
        new.states = Some(States { before, after: if is_same { states.after } else { after } });

        let closed =
            ground.closed.and_then(|_| self.unchecked_visibility(&old.pdu, &ground.lacked));
        let is_opened = closed != ground.closed;
        turn.review.pass.has_changed_state |= !is_same || is_opened;
        // Even the same state may now resolve otherwise, if a restriction in it has been checked.
        turn.changed.extend(turn.review.pass.has_changed_state.then_some(old.no));
        if (closes_gap || matches!(revisit, Some(Revisit::Lacking(_)))) && !is_same {
            // The claim has hidden something, and its descendants have been passed already.
            let next = turn.review.next;
            let after = next.map_or(old.no - 1, |it| it.after.min(old.no - 1));
            let changed = next.map_or(Trie::EMPTY, |it| it.changed);
            let changed = self.forest.with(changed, [(old.no, 1)]);
            turn.review.next = Some(Pass { after, has_changed_state: true, changed });
            self.grounds.insert(old.no, Ground { closed, ..ground });
        } else if is_opened {
            self.grounds.insert(old.no, Ground { closed, claim: claim.or(ground.claim), ..ground });
        }
        let is_listed =
            matches!(old.verdict, Verdict::Accepted | Verdict::Revoked(_) | Verdict::Overtaken);
        if is_listed
            && (is_opened
                || new.verdict != old.verdict
                || self.doubt(old.id()).is_some_and(Doubt::is_on_loan)
                || self.has_other_readers(states.before, before, turn))
        {
            self.keep_ours_closed(old, states.before, before);
            turn.due.push(old.no);
        } else if new.verdict == Verdict::Cleared
            || old.is_waiting() && new.verdict == Verdict::SoftFailed
        {
            turn.due.push(old.no);
        }
        self.keep(old, new, turn)
    }

    /// Stores an event that has been judged again, unless nothing has come of it.
    fn keep(&mut self, old: &Node, mut new: Node, turn: &mut Deriving) -> Result<()> {
        let standing = |event: &Node| (event.is_waiting(), event.is_rejected());
        if standing(old) != standing(&new) && new.is_state() {
            turn.changed.insert(new.no);
            turn.review.pass.has_changed_state = true;
            self.forget_resolutions();
            // Clients have had it without its content.
            self.redacted.extend(old.stands_in().then_some(new.no));
        }
        if new.verdict != old.verdict || new.states != old.states {
            self.assign_slot(&mut new);
            self.store(new);
        }
        Ok(())
    }

    pub(super) fn still_waits(&self, event: &Node) -> bool {
        event
            .wait()
            .is_some_and(|wait| wait.key.is_some() || self.is_held_up(event, &self.auth_of(event)))
    }

    /// The transitions in [`crate::status`], given why the auth rules now fail an event, if they do.
    fn next_verdict(&self, event: &Node, failure: Option<String>) -> Verdict {
        use Verdict::*;

        match (&event.verdict, failure) {
            (OutOfBand, _) => OutOfBand,
            (waiting, _) if self.still_waits(event) => waiting.clone(),
            (Accepted | Revoked(_) | Overtaken, Some(why)) => Revoked(gist(&why)),
            (_, Some(why)) => Rejected(gist(&why)),
            (Accepted | Revoked(_), None) => Accepted,
            (_, None) if event.states.is_none() => Accepted,
            (Waiting(_) | Rejected(_), None) => Cleared,
            (verdict @ (SoftFailed | Cleared | Overtaken), None) => verdict.clone(),
        }
    }

    /// The state before an event, from what it was first worked out from. `None` if that is unchanged.
    fn derive_state(
        &mut self,
        event: &Node,
        ground: &Ground,
        changed_parents: &[EventNo],
    ) -> Result<Option<State>> {
        if let Some(claim) = &ground.claim {
            return self.state_on_claim(claim, &ground.lacked).map(Some);
        }
        let changed = changed_parents.iter().filter_map(|no| self.node(*no).states);
        let changed = Vec::from_iter(changed.map(|states| states.after));
        if changed.is_empty() {
            return Ok(None);
        }
        if !self.caveats(event.id()).is_on_claim
            && let Some(state) = self.state_from_parents(&event.pdu)?
        {
            return Ok(Some(state));
        }
        // Disk format 4 kept no claim but as a part of the state that it led to.
        self.resolve(changed.into_iter().chain(event.states.map(|it| it.before))).map(Some)
    }

    /// Why the state `before` an event rejects it, and whether it only keeps it out of the state after.
    fn judge_again(
        &mut self,
        event: &Node,
        ground: &mut Ground,
        before: &mut State,
    ) -> Result<(Option<String>, bool)> {
        let mut footing = self.footing_of(event, *before);
        if ground.claim.is_some() {
            footing.basis = Basis::Claim;
        }
        let source = if footing.is_past { Source::Backfill } else { Source::Transaction };
        let failure = self.judge_at_place(event, &mut footing, &source)?;
        *before = footing.before;
        if footing.basis == Basis::Correction {
            ground.is_corrected = true;
            self.grounds.insert(event.no, Ground { is_corrected: true, ..self.ground(event.no) });
        }
        Ok(match failure {
            // A claim rejects nothing.
            Some(_) if footing.basis == Basis::Claim => {
                (None, !matches!(event.verdict, Verdict::Accepted | Verdict::Overtaken))
            }
            Some(_) if ground.placed_after.is_some() => (None, true),
            failure => (failure, false),
        })
    }

    fn footing_of(&self, event: &Node, before: State) -> Footing {
        let basis =
            if self.caveats(event.id()).is_on_claim { Basis::Claim } else { Basis::Parents };
        Footing { before, basis, is_past: self.is_past(event) }
    }

    fn has_other_readers(&self, old: State, new: State, turn: &mut Deriving) -> bool {
        *turn.compared.entry((old, new)).or_insert_with(|| self.differ_in_readers(old, new))
    }

    /// Our users wrote for the readers that they were shown, and another server chooses when its key
    /// comes. So their events get no looser a visibility. A doubt holds the one that they had.
    fn keep_ours_closed(&mut self, event: &Node, old: State, new: State) {
        if self.is_local(&event.pdu.fields.sender) {
            let (doubt, now) = (self.doubt(event.id()), self.visibility(new));
            // As history, it is open to no join that is deeper than it, whatever its timestamp.
            let had = doubt.unwrap_or(Doubt {
                visibility: self.visibility(old),
                is_history: true,
                is_on_loan: Default::default(),
            });
            if doubt.is_some() || now < had.visibility {
                let visibility = now.max(had.visibility);
                self.doubts.insert(event.id().clone(), Doubt { visibility, ..had });
            }
        }
    }

    /// Returns how many of the review's events are then `done`.
    fn publish(&mut self, review: &Review, mut done: u32, work: &mut usize) -> Result<u32> {
        let batch = Batch::default();
        let mut intake = Intake::new(self, &batch, &Source::Transaction);
        let local_users = self.storage.member_slots(&self.server.identity.server_name).len();
        let (first_placement, mut readers) = (self.placed.len(), FxHashMap::default());
        while done < review.due_count && self.has_time(*work) {
            let event = self.node(self.forest.get(review.due, done));
            done += 1;
            let Some(States { before, .. }) = event.states else { continue };
            let differing = || self.forest.diff(before, self.head.current).len().min(local_users);
            *work += 1
                + event.bytes() / BYTES_A_UNIT
                + *readers.entry(before).or_insert_with(differing) / READERS_A_UNIT;
            self.renew_doubt(&event, before);
            match event.verdict {
                Verdict::Cleared | Verdict::SoftFailed => {
                    self.list_cleared(&event, before, &mut intake)
                }
                _ => _ = self.restated.insert(event.no),
            }
        }
        self.end_intake(&mut intake);
        self.sync_late_redactions(first_placement);
        Ok(done)
    }

    fn list_cleared(&mut self, event: &Node, before: State, intake: &mut Intake) {
        // A rejoin has come since, so the stay that it belongs to is over.
        if self.entry().is_some_and(|join| event.no < join.no) && !self.marks(event.id()).late {
            self.set_past(event, true);
        }
        let footing = self.footing_of(event, before);
        let verdict = if event.has_passed() { Verdict::Accepted } else { Verdict::SoftFailed };
        let event = self.store(Node { verdict, ..event.clone() });
        intake.has_replays |= footing.is_past;
        self.show(&event, footing, intake);
        intake.present = self.head.current;
    }
}
