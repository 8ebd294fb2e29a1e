//! Judges other servers' events: by their auth events, by the state before them, and by current
//! state. Failing one of the first two rejects an event, and failing the last soft-fails it.
//! What a server claims or replays is held back further: see `claims` and `past`. What cannot be
//! checked yet is kept without effect: see `waiting`.

mod estimate;
mod format_4;
mod late;
mod moved;
mod originals;
mod pending;
pub(crate) mod retrace;
pub(crate) mod review;
mod soft_failure;
mod sticky;
mod waiting;

use std::{cell::OnceCell, sync::Arc};

use halyard_model::{Error, Json, Membership, Result, SignedEvent};
use halyard_protocol::rooms::{ReceiveEvents, Received, Source};
pub use review::Review;
use ruma::{EventId, OwnedEventId};
pub use sticky::FailedSticky;

use crate::{
    EventNo, Graph, Ground, Node, Revisit,
    batch::{Arrival, Batch},
    change::{Placement, Shown},
    graph::MAX_BRANCH_AUDIENCE_BYTES,
    past::JoinedAt,
    pdu::Pdu,
    status::{Verdict, Wait},
    storage::{State, States, Way},
};

/// The progress of one request.
struct Intake<'b, 'r> {
    batch: &'b Batch<'r>,
    source: &'r Source,
    /// Current state, or the estimate of it.
    present: State,
    joined_at: OnceCell<JoinedAt>,
    has_replays: bool,
    /// Withheld redactions that have turned out to be authorised.
    released: Vec<Arc<Node>>,
    estimate: estimate::Estimate,
    /// The resolution work that has gone into checking the estimate.
    checking_work: usize,
    /// An event has been shown live, and then one has been left to be listed later.
    has_news: bool,
    has_waiting_after_news: bool,
    /// That of the room's deepest hole when the request began.
    missing_depth: OnceCell<u64>,
    /// The room's last event when it began, and how many revisits the turn had.
    began: (EventNo, usize),
    /// The tips then, until they are stored in an outset.
    first_tips: Option<Vec<EventNo>>,
}

impl<'b, 'r> Intake<'b, 'r> {
    fn new(graph: &Graph, batch: &'b Batch<'r>, source: &'r Source) -> Self {
        Self {
            batch,
            source,
            present: graph.head.current,
            joined_at: OnceCell::new(),
            has_replays: false,
            released: Vec::new(),
            estimate: estimate::Estimate::unknown(),
            checking_work: 0,
            has_news: false,
            has_waiting_after_news: false,
            missing_depth: OnceCell::new(),
            began: (graph.head.last_event, graph.revisits.len()),
            first_tips: Some(graph.head.tips.keys().copied().collect()),
        }
    }

    /// A late event can be listed before a commit, but not inside one. So no commit has news on both
    /// sides of an event that waits to be listed: this one, or a child of it that came earlier.
    fn note_listing(&mut self, is_news: bool, waits: bool) -> Result<()> {
        if is_news && self.has_waiting_after_news {
            return Err(Error::too_large("the events must be committed in several parts"));
        }
        self.has_news |= is_news;
        self.has_waiting_after_news |= self.has_news && waits;
        Ok(())
    }
}

/// Where an event goes, and how far that is known.
#[derive(Clone, Copy)]
struct Footing {
    before: State,
    basis: Basis,
    is_past: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Basis {
    Parents,
    /// A parent is missing.
    Claim,
    /// The parents' state came from a claim, and did not allow the event.
    Correction,
}

impl Graph<'_> {
    /// Whether these events only continue an unforked room, so that taking them is quick.
    pub fn is_plain_continuation(&self, request: &ReceiveEvents) -> bool {
        let ([event], [], []) = (&*request.events, &*request.outliers, &*request.state_before)
        else {
            return false;
        };
        let closes_gap = || !self.caveats(&event.id).orphans.is_empty();
        let Ok(Pdu { fields, .. }) = Pdu::parse(event.clone()) else { return true };
        let follows_current =
            fields.prev_events.iter().all(|id| self.state_after(id) == Some(self.head.current));
        let forks_state = fields.state_key.is_some() && fields.prev_events != self.tip_ids(2);
        follows_current
            && !forks_state
            && self.find(&event.id).is_none_or(|held| !held.is_waiting())
            && !self.head.is_forked()
            && (self.head.tips.len() == 1 || !closes_gap())
    }

    /// If the answer is [`Received::Missing`], nothing has changed.
    pub fn receive(&mut self, request: &ReceiveEvents) -> Result<Received> {
        let source = &request.source;
        let is_join = matches!(source, Source::RemoteJoin(_));
        if !is_join && !self.head.has_state() {
            return Err(Error::not_found("this server is not in the room"));
        }
        let impostors = self.unmask(request);
        let batch = Batch::new(self, request);
        // A join brings all that there is to have. What is unsound is left out of its state.
        if !is_join && let Some(missing) = batch.missing(self) {
            return Ok(missing);
        }
        let order = batch.in_order().ok_or_else(|| {
            Error::invalid_param(
                "an event cites one of its descendants, or the state given for it holds one",
            )
        })?;
        if matches!(source, Source::Transaction) && request.events.len() > 1 {
            self.audience_bytes = MAX_BRANCH_AUDIENCE_BYTES;
        }
        let unshown = self.unshown(request);
        // First, since the batch's other events may rest on these.
        let mut due = self.take_copies(&batch, source);
        due.extend(impostors.iter().filter_map(|it| self.disown(it)));
        if !due.is_empty() {
            self.start_review(&due);
            self.continue_review()?;
        }
        if is_join {
            self.clear_for_join(&batch);
        }
        let mut intake = Intake::new(self, &batch, source);
        self.mark_late_arrivals(&batch, &intake.joined_at);

        let mut rejected = Vec::from_iter(batch.refused.clone());
        for arrival in order {
            if let Verdict::Rejected(reason) = self.take(arrival, &mut intake)? {
                rejected.push((arrival.pdu.id().clone(), reason));
            }
            self.list_released(&mut intake, false);
        }
        // Last, since the batch may have redacted an event, and has placed outliers as they were held.
        let copies = request.events.iter().chain(&request.outliers);
        for copy in copies.filter(|copy| batch.unchecked(&copy.id).is_none()) {
            self.restore_original(copy, &mut intake);
        }
        self.end_intake(&mut intake);
        self.hide_shut_out(request, unshown);
        self.show_repeated(request, &batch);
        if is_join || matches!(source, Source::Handshake) {
            request.events.iter().try_for_each(|event| self.require_accepted(event, &rejected))?;
        }
        if matches!(source, Source::Handshake) {
            let is_old = |id| batch.get(id).is_none() || self.caveats(id).is_past;
            let mut old = request.events.iter().map(|event| &*event.id).filter(|id| is_old(id));
            old.try_for_each(|id| self.require_standing(id))?;
        }
        Ok(Received::Done { rejected })
    }

    fn end_intake(&mut self, intake: &mut Intake) {
        self.list_released(intake, true);
        if intake.has_replays {
            self.keep_replays_from_sync(&intake.joined_at);
        }
        self.sync_soft_failed_redactions();
    }

    /// Records a local user's invite, knock or leave in a room whose events do not reach us.
    pub fn record_membership(&mut self, event: &SignedEvent, stripped: Option<Json>) -> Result<()> {
        let pdu = Pdu::check(event, self.room, &self.rules).map_err(Error::bad_json)?;
        if pdu.membership == Some(Membership::Join)
            || !pdu.member().is_some_and(|user| self.is_local(user))
        {
            return Err(Error::invalid_param(
                "the event is not a local user's invite, knock or leave",
            ));
        }
        // While we are in the room, the event comes by the usual way and is checked there.
        if self.head.joined_local == 0 && self.number(&event.id).is_none() {
            let verdict = Verdict::OutOfBand;
            let node = self.place(Node { verdict, ..Self::unstored(Arc::new(pdu), &[]) }, None);
            self.head.published =
                self.forest.with(self.head.published, node.slot.map(|slot| (slot, node.no)));
            self.stripped_state = stripped.map(halyard_model::cut_preview);
        }
        Ok(())
    }

    /// Whether a local user's own knock or leave is out of date: their membership has changed since
    /// it was `seen`, and the event does not follow from the change.
    pub fn is_overtaken(&self, event: &SignedEvent, seen: Option<&EventId>) -> bool {
        let Ok(pdu) = Pdu::parse(event.clone()) else { return false };
        let shown = pdu.key().and_then(|key| self.at_key(self.head.published, &key));
        shown
            .is_some_and(|it| Some(&**it.id()) != seen && !pdu.fields.auth_events.contains(it.id()))
    }

    /// Whether the graph has an event: with its state, if it is to be a parent.
    pub fn holds(&self, id: &EventId, as_parent: bool) -> bool {
        let held = self.number(id).map(|no| self.gist(no));
        held.is_some_and(|event| !event.is_out_of_band && (!as_parent || event.has_place))
    }

    fn take(&mut self, arrival: &Arrival, intake: &mut Intake) -> Result<Verdict> {
        let Arrival { pdu, is_outlier, given_state, borrows } = arrival;
        let auth: Option<Vec<_>> = pdu.fields.auth_events.iter().map(|id| self.find(id)).collect();
        // Such an event is not stored, so that it can be judged if it comes again with the rest.
        let unjudged = || Ok(Verdict::Rejected("it depends on an event that is unusable".into()));
        let Some(auth) = auth else { return unjudged() };
        let held = self.find(pdu.id());
        let mut node =
            held.as_deref().cloned().unwrap_or_else(|| Self::unstored(pdu.clone(), &auth));
        if held.is_none() {
            node.verdict = self.first_verdict(&node, &auth, intake);
            if let Verdict::Waiting(wait) = &mut node.verdict {
                wait.since = self.note_outset(intake);
            }
        }
        if *is_outlier {
            return Ok(self.keep_as_outlier(node, intake));
        }

        let lacked = self.lacked_of(pdu, given_state.unwrap_or_default());
        let placed_after = held.is_some().then_some(self.head.last_event);
        let mut ground = Ground { lacked, placed_after, ..Ground::default() };
        let (before, basis) = match (self.state_from_parents(pdu)?, given_state) {
            (Some(state), _) => (state, Basis::Parents),
            (None, Some(given)) => {
                ground.borrowed_after = borrows.then(|| self.note_outset(intake));
                let is_news = !matches!(intake.source, Source::Backfill);
                let mut claim = self.claim_of(pdu, given, is_news)?;
                // A join's own state stays what other servers have: see `rejoin`.
                if !matches!(intake.source, Source::RemoteJoin(_)) {
                    claim.state = self.without_skips(claim.state)?;
                }
                (self.state_on_claim(ground.claim.insert(claim), &ground.lacked)?, Basis::Claim)
            }
            (None, None) => return unjudged(),
        };
        let is_past = match intake.source {
            Source::Backfill => true,
            Source::Transaction | Source::Handshake => {
                let claim = (basis == Basis::Claim).then_some(before);
                self.is_replay(&node, claim, &intake.joined_at)
            }
            Source::RemoteJoin(_) => false,
        };
        intake.has_replays |= is_past;
        let mut footing = Footing { before, basis, is_past };
        let mut failure = None;
        if node.verdict == Verdict::Accepted {
            failure = self.judge_at_place(&node, &mut footing, intake.source)?;
            if failure.is_none() && self.soft_fails(&node, &mut footing, intake)? {
                node.verdict = Verdict::SoftFailed;
            }
        }
        let is_sent = matches!(intake.source, Source::Transaction | Source::Backfill);
        if (failure.is_some() || node.verdict == Verdict::SoftFailed)
            && is_sent
            && held.is_none()
            && self.review().is_some()
        {
            // The states that fail it may yet get what a review has to put in.
            let wait = Wait { since: self.note_outset(intake), ..Wait::default() };
            (node.verdict, failure) = (Verdict::Waiting(Box::new(wait)), None);
        }
        let node = match failure {
            None => self.place(node, Some(footing.before)),
            // It gets no place, so it is judged afresh when an honest server brings it.
            Some(reason) if basis == Basis::Claim => {
                self.keep_as_outlier(node, intake);
                return Ok(rejection(&reason));
            }
            // Others may rest on an accepted outlier, so it stays a valid auth event.
            Some(_) if held.is_some() => {
                let states = Some(States { before, after: before });
                self.store(Node { verdict: Verdict::SoftFailed, states, ..node })
            }
            Some(reason) => self.place(Node { verdict: rejection(&reason), ..node }, Some(before)),
        };
        intake.released.extend(self.apply_earlier_redactions(&node));
        self.note_ground(&node, ground, footing, intake.source);
        if node.is_waiting() && !self.still_waits(&node) {
            self.start_review(std::slice::from_ref(&node));
        }
        let orphans = self.link(&node, footing, intake)?;
        self.show(&node, footing, intake);
        if !footing.is_past {
            let is_news = self.placed.last().is_some_and(|it| it.shown == Shown::Live);
            let waits = !is_news && self.may_be_listed_later(&node)
                || orphans.iter().any(|no| self.may_be_listed_later(&self.node(*no)));
            intake.note_listing(is_news, waits)?;
        }
        Ok(node.verdict.clone())
    }

    /// Whether an event may be waiting: for a key, for the event that it redacts, or for a state that allows it.
    fn may_be_listed_later(&self, event: &Node) -> bool {
        let is_redaction = !event.is_message() && !event.is_state();
        let lacks_target =
            || event.pdu.redacts(&self.rules).is_none_or(|target| self.find(&target).is_none());
        event.is_waiting()
            || event.verdict == Verdict::Accepted && is_redaction && lacks_target()
            || self.as_failed_sticky(event.no).is_some()
    }

    fn note_ground(&mut self, event: &Node, mut ground: Ground, footing: Footing, source: &Source) {
        ground.is_corrected = footing.basis == Basis::Correction;
        ground.way = match source {
            Source::RemoteJoin(_) => Some(Way::Join {
                known: self.last_event_at_start,
                is_entry: self.head.joined_local == 0,
            }),
            Source::Transaction | Source::Handshake if footing.is_past => Some(Way::Replay),
            _ => None,
        };
        if footing.is_past {
            ground.closed = self.unchecked_visibility(&event.pdu, &ground.lacked);
        }
        if ground.placed_after.is_some() {
            self.revisits.push((self.head.last_event, Revisit::Placed(event.no)));
        }
        if ground != Ground::default() {
            self.grounds.insert(event.no, ground);
        }
    }

    fn keep_as_outlier(&mut self, event: Node, intake: &mut Intake) -> Verdict {
        let event = self.place(event, None);
        intake.released.extend(self.apply_earlier_redactions(&event));
        event.verdict.clone()
    }

    /// Why the state before an event forbids it, if it does even once corrected.
    fn judge_at_place(
        &mut self,
        event: &Node,
        footing: &mut Footing,
        source: &Source,
    ) -> Result<Option<String>> {
        let Err(reason) = self.check_against(event, footing.before) else { return Ok(None) };
        let is_news = matches!(source, Source::Transaction) && !footing.is_past;
        if is_news
            && footing.basis == Basis::Parents
            && let Some(before) = self.state_despite_claim(event, footing.before)?
        {
            *footing = Footing { before, basis: Basis::Correction, ..*footing };
            return Ok(None);
        }
        // Backfill would ask for it too, if it had not come by itself.
        let is_in_gap = matches!(source, Source::Transaction)
            && footing.is_past
            && self.marks(event.id()).precedes.is_some();
        if (is_in_gap || matches!(source, Source::Backfill))
            && footing.basis == Basis::Parents
            && let Some(before) = self.state_with_lacking_auth(event, footing.before)
        {
            *footing = Footing { before, basis: Basis::Correction, ..*footing };
            return Ok(None);
        }
        Ok(Some(reason))
    }

    /// Works a placed event into the tips. Returns the children that have lacked it.
    fn link(&mut self, event: &Node, footing: Footing, intake: &Intake) -> Result<Vec<EventNo>> {
        let mut orphans = Vec::new();
        let is_join = matches!(intake.source, Source::RemoteJoin(_));
        self.has_rejoined |= is_join;
        if is_join && self.head.joined_local == 0 {
            self.enter_by(event, self.last_event_at_start)?;
        }
        self.add_caveat(event.id(), |caveats| {
            orphans = std::mem::take(&mut caveats.orphans);
            // A join's state is the ground for all that follows, so nothing could correct it.
            caveats.is_on_claim = footing.basis == Basis::Claim && !is_join;
            caveats.is_past = footing.is_past;
        });
        if !orphans.is_empty() {
            self.gaps.found.push(event.id().clone());
        }
        if footing.basis == Basis::Claim {
            self.await_parents(event);
        }
        if event.verdict == Verdict::Accepted && !footing.is_past {
            self.become_tip(event);
        } else {
            self.mark(event.id(), |marks| marks.superseded = false);
        }
        for orphan in &orphans {
            let id = self.node(*orphan).id().clone();
            if self.caveats(&id).is_on_claim && self.missing_parents(&id).is_empty() {
                self.revisits.push((self.head.last_event, Revisit::GapClosed(*orphan)));
                self.end_loan(&self.node(*orphan))?;
            }
        }
        self.confirm_claims(&orphans).map(|()| orphans)
    }

    /// Works a placed event into the timeline, and into the estimate of current state.
    fn show(&mut self, event: &Arc<Node>, footing: Footing, intake: &mut Intake) {
        let marks = self.marks(event.id());
        let mut shown = Shown::Never;
        if event.verdict == Verdict::Accepted {
            if footing.is_past
                && !marks.late
                && matches!(intake.source, Source::Transaction)
                && self.precedes_our_join(event, &intake.joined_at)
            {
                self.presumed.push((event.id().clone(), event.pdu.fields.depth));
            }
            self.note_present(event, footing, intake);
            if self.apply_redaction(event, intake.present) {
                let is_late = marks.late || matches!(intake.source, Source::Backfill);
                shown = if is_late { Shown::Late(marks.precedes) } else { Shown::Live };
            }
        } else if event.verdict == Verdict::SoftFailed {
            self.apply_soft_failed_redaction(event);
        }
        self.list(event, shown, footing.basis == Basis::Claim, intake);
    }

    /// The past may tell the estimate of a sender, but replaces nothing in it.
    fn note_present(&mut self, event: &Node, footing: Footing, intake: &mut Intake) {
        let Footing { before, is_past, .. } = footing;
        let slot = event.slot.filter(|it| !is_past || self.forest.get(intake.present, *it) == 0);
        intake.present = match event.states {
            Some(states) if before == intake.present && !is_past => states.after,
            _ => self.forest.with(intake.present, slot.map(|slot| (slot, event.no))),
        };
    }

    /// Until the batch `is_over`, a redaction waits for the parents that it lacks.
    fn list_released(&mut self, intake: &mut Intake, is_over: bool) {
        for redaction in std::mem::take(&mut intake.released) {
            let (marks, missing) =
                (self.marks(redaction.id()), self.missing_parents(redaction.id()));
            let is_news = !marks.late && !self.is_past(&redaction);
            if !is_over && missing.iter().any(|id| !is_news || intake.batch.get(id).is_some()) {
                intake.released.push(redaction);
                continue;
            }
            // A hole may lead to it by now. No device needs it, unless it holds the target.
            let holes = *intake.missing_depth.get_or_init(|| self.storage.missing_depth(None));
            let is_live = is_news
                && (redaction.pdu.fields.depth + 1 >= holes
                    || self.erases_earlier_event(&redaction));
            let shown = if is_live { Shown::Live } else { Shown::Late(marks.precedes) };
            self.list(&redaction, shown, !missing.is_empty(), intake);
        }
    }

    /// Notes how an event is shown, and what that means for its ancestors.
    fn list(&mut self, event: &Node, shown: Shown, gap: bool, intake: &Intake) {
        self.list_from(intake.source, Some(intake.batch), event, shown, gap);
    }

    fn list_from(
        &mut self,
        source: &Source,
        batch: Option<&Batch>,
        event: &Node,
        shown: Shown,
        gap: bool,
    ) {
        let marks = self.marks(event.id());
        if shown != Shown::Never || marks.late || matches!(source, Source::Backfill) {
            let precedes = marks.precedes.or((shown != Shown::Never).then_some(event.no));
            let is_live = shown == Shown::Live;
            let mut missing = self.mark_late(self.ancestors_of(event), precedes, is_live, batch);
            self.passes_gap |= is_live && !missing.is_empty();
            missing.extend(if gap { self.missing_parents(event.id()) } else { Vec::new() });
            self.note_missing(missing, event);
        }
        if marks.late || matches!(source, Source::Backfill) {
            self.mark_past_parents(event);
        }
        if matches!((shown, source), (Shown::Late(_), Source::Transaction))
            && event.is_message()
            && self.entry_after(event).is_none()
        {
            self.late_news.push(event.id().clone());
        }
        let ours = matches!(source, Source::Handshake) && event.is_state();
        self.placed.push(Placement { event: event.no, shown, gap, ours, transaction: None });
    }

    /// Our way into the room, if `event` was written before it.
    fn entry_after(&self, event: &Node) -> Option<Arc<Node>> {
        self.entry().filter(|join| event.pdu.moment().precedes(join.pdu.moment()))
    }

    /// A repeated handshake is answered like the first, so its event must still hold, and a knock
    /// must still be allowed.
    fn require_standing(&self, id: &EventId) -> Result<()> {
        let current = self.head.current;
        let stands = self.find(id).is_some_and(|event| {
            self.is_current(&event)
                && (event.pdu.membership != Some(Membership::Knock)
                    || self.check_against(&event, current).is_ok())
        });
        stands.then_some(()).ok_or_else(|| Error::forbidden("the event is no longer in force"))
    }

    fn require_accepted(
        &self,
        event: &SignedEvent,
        rejected: &[(OwnedEventId, String)],
    ) -> Result<()> {
        if self.find(&event.id).is_some_and(|node| node.is_established()) {
            return Ok(());
        }
        let reason =
            rejected.iter().find(|(id, _)| *id == event.id).map(|(_, reason)| reason.as_str());
        Err(Error::forbidden(reason.unwrap_or("the room's current state does not allow the event")))
    }
}

fn rejection(reason: &str) -> Verdict {
    Verdict::Rejected(gist(reason))
}

/// Drops the detail after the colon, which may quote content: reasons are logged and shown.
fn gist(reason: &str) -> String {
    reason.split_once(": ").map_or(reason, |(gist, _)| gist).to_owned()
}
