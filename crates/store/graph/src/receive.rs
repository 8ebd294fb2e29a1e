//! Judges other servers' events: by their auth events, by the state before them, and by current
//! state. Failing one of the first two rejects an event, and failing the last soft-fails it.

use std::sync::Arc;

use halyard_model::{Error, Json, Membership, Result, SignedEvent};
use halyard_protocol::rooms::{ReceiveEvents, Received, Source};
use ruma::{EventId, OwnedEventId};
use ruma_state_res::Event;

use crate::{
    Graph, Node,
    batch::{Arrival, Batch},
    change::{Placement, Shown},
    graph::CREATE,
    pdu::Pdu,
    storage::{EventNo, Marks, State, Verdict},
};

/// Resolving the tips after each event of a long branch would take quadratic time. Once a turn has
/// done this much resolution work, soft failure is judged by the last resolved state with the
/// events accepted since laid over it. The commit's current state is resolved in full regardless.
const EXACT_SOFT_FAILURE_WORK: usize = 5_000;

/// The progress of one request.
struct Intake<'b, 'r> {
    batch: &'b Batch<'r>,
    source: &'r Source,
    /// Current state, or the estimate of it.
    present: State,
}

impl Graph<'_> {
    /// Whether these events only continue an unforked room, so that taking them is quick.
    pub fn is_plain_continuation(&self, request: &ReceiveEvents) -> bool {
        let ([event], [], []) = (&*request.events, &*request.outliers, &*request.state_before)
        else {
            return false;
        };
        let Ok(Pdu { fields, .. }) = Pdu::parse(event.clone()) else { return true };
        let follows_current =
            fields.prev_events.iter().all(|id| self.state_after(id) == Some(self.head.current));
        let forks_state = fields.state_key.is_some() && fields.prev_events != self.tip_ids(2);
        follows_current && !forks_state && !self.head.is_forked()
    }

    /// If the answer is [`Received::Missing`], nothing has changed.
    pub fn receive(&mut self, request: &ReceiveEvents) -> Result<Received> {
        let source = &request.source;
        let is_join = matches!(source, Source::RemoteJoin(_));
        if !is_join && !self.head.has_state() {
            return Err(Error::not_found("this server is not in the room"));
        }
        let batch = Batch::new(self, request);
        // A join brings all that there is to have. What cannot be checked is left out of its state.
        if !is_join && let Some(missing) = batch.missing(self) {
            return Ok(missing);
        }
        let order = batch.in_order().ok_or_else(|| {
            Error::invalid_param("the state given for an event holds one of its descendants")
        })?;
        if is_join && self.head.joined_local == 0 && order.iter().any(|next| !next.is_outlier) {
            // We heard nothing while we were away, so our old tips say nothing about the present.
            self.head.tips.clear();
        }
        self.mark_late_arrivals(&batch);

        let mut rejected = Vec::from_iter(batch.malformed.clone());
        let mut intake = Intake { batch: &batch, source, present: self.head.current };
        for arrival in order {
            if let Verdict::Rejected(reason) = self.take(arrival, &mut intake)? {
                rejected.push((arrival.pdu.id().clone(), reason));
            }
        }
        if is_join || matches!(source, Source::Handshake) {
            request.events.iter().try_for_each(|event| self.require_accepted(event, &rejected))?;
        }
        Ok(Received::Done { rejected })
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
            self.stripped_state = stripped;
        }
        Ok(())
    }

    /// Whether the graph has an event: with its state, if it is to be a parent.
    pub fn holds(&self, id: &EventId, as_parent: bool) -> bool {
        self.find(id).is_some_and(|event| !as_parent || event.states.is_some())
    }

    fn take(&mut self, arrival: &Arrival, intake: &mut Intake) -> Result<Verdict> {
        let Arrival { pdu, is_outlier, given_state } = arrival;
        let auth: Option<Vec<_>> = pdu.fields.auth_events.iter().map(|id| self.find(id)).collect();
        // Such an event is not stored, so that it can be judged if it comes again with the rest.
        let unjudged = || Ok(Verdict::Rejected("it depends on an event that is unusable".into()));
        let Some(auth) = auth else { return unjudged() };
        let held = self.find(pdu.id());
        let mut node =
            held.as_deref().cloned().unwrap_or_else(|| Self::unstored(pdu.clone(), &auth));
        if held.is_none()
            && let Err(reason) = self.check_own_auth(&node, &auth)
        {
            node.verdict = rejection(&reason);
        }
        if *is_outlier {
            let node = self.place(node, None);
            self.apply_earlier_redactions(&node);
            return Ok(node.verdict.clone());
        }

        let parents: Option<Vec<_>> =
            pdu.fields.prev_events.iter().map(|id| self.state_after(id)).collect();
        let gap = parents.is_none();
        let before = match (parents, given_state) {
            (Some(parents), _) => self.resolve(parents)?,
            (None, Some(state)) => self.given_state(state, pdu)?,
            (None, None) => return unjudged(),
        };
        if node.verdict == Verdict::Accepted {
            if let Err(reason) = self.check_against(&node, before) {
                node.verdict = rejection(&reason);
            } else if self.soft_fails(&node, before, gap, intake)? {
                node.verdict = Verdict::SoftFailed;
            }
        }
        let node = self.place(node, Some(before));
        self.apply_earlier_redactions(&node);
        self.link(&node, gap, intake);
        Ok(node.verdict.clone())
    }

    fn given_state(&mut self, ids: &[OwnedEventId], before: &Pdu) -> Result<State> {
        let events = ids.iter().filter(|id| *id != before.id()).filter_map(|id| self.find(id));
        let entries = events
            .filter(|event| !event.rejected())
            .filter_map(|event| Some((event.slot?, event.no)));
        let entries = Vec::from_iter(entries);
        // Built over current state, to share its branches.
        let current = self.head.current;
        let cleared = self.forest.diff(State::EMPTY, current).into_iter().map(|slot| (slot.key, 0));
        let state = self.forest.with(current, cleared.chain(entries));
        match self.at_slot(state, CREATE) {
            Some(_) => Ok(state),
            None => Err(Error::invalid_param("the state given for an event has no create event")),
        }
    }

    fn soft_fails(
        &mut self,
        event: &Node,
        before: State,
        gap: bool,
        intake: &mut Intake,
    ) -> Result<bool> {
        if matches!(intake.source, Source::Backfill(_) | Source::RemoteJoin(_)) {
            return Ok(false);
        }
        let parents = &event.pdu.fields.prev_events;
        let cites = |tip: &u32| parents.contains(self.node(*tip).id());
        if self.head.tips.len() == parents.len() && self.head.tips.keys().all(cites) {
            intake.present = before;
            return Ok(false);
        }
        if gap {
            // Current state knows nothing of what happened in the gap, such as the sender's join.
            let states = Vec::from_iter(self.head.tips.values().copied().chain([before]));
            let with_gap = self.resolve(states)?;
            let fails = self.check_against(event, with_gap).is_err();
            if !fails {
                intake.present = with_gap;
            }
            return Ok(fails);
        }
        if self.resolutions.work < EXACT_SOFT_FAILURE_WORK {
            self.settle()?;
            intake.present = self.head.current;
        }
        Ok(self.check_against(event, intake.present).is_err())
    }

    /// Works a placed event into the tips and the timeline.
    fn link(&mut self, event: &Arc<Node>, gap: bool, intake: &mut Intake) {
        let marks = self.marks(event.id());
        let is_accepted = event.verdict == Verdict::Accepted;
        let is_history = matches!(intake.source, Source::Backfill(_));
        if (is_accepted || marks.superseded) && !is_history {
            let replaced = self.supersede(&event.pdu.fields.prev_events);
            self.advance_tips(event, &replaced, !marks.superseded);
        }
        let mut shown = Shown::Never;
        if is_accepted {
            intake.present = match event.states {
                Some(states) if states.before == intake.present => states.after,
                _ => self.forest.with(intake.present, event.slot.map(|slot| (slot, event.no))),
            };
            self.mark_references_late(&event.pdu, marks.precedes.or(Some(event.no)), intake.batch);
            if self.apply_redaction(event) {
                shown = match (is_history, marks.late) {
                    (true, _) => Shown::InGap,
                    (false, true) => Shown::Late(marks.precedes),
                    (false, false) => Shown::Live,
                };
            }
        }
        let ours = matches!(intake.source, Source::Handshake);
        self.placed.push(Placement { event: event.no, shown, gap, ours, transaction: None });
    }

    /// Finds the arrivals that come after something that references them has been shown. An
    /// outlier that now gets its place is one, since it was fetched for the sake of a later event.
    fn mark_late_arrivals(&mut self, batch: &Batch) {
        for Arrival { pdu, .. } in &batch.arrivals {
            if self.find(pdu.id()).is_some() {
                self.mark(pdu.id(), |marks| marks.late = true);
            }
            if let Marks { late: true, precedes, .. } = self.marks(pdu.id()) {
                self.mark_references_late(pdu, precedes, batch);
            }
        }
    }

    /// Marks all that an event references, through every event that is not in the timeline.
    fn mark_references_late(&mut self, event: &Arc<Pdu>, precedes: Option<EventNo>, batch: &Batch) {
        let note = |marks: &mut Marks| {
            marks.late = true;
            marks.precedes = marks.precedes.into_iter().chain(precedes).min();
        };
        let mut pending = vec![event.clone()];
        while let Some(event) = pending.pop() {
            for id in event.references() {
                let held = self.find(id);
                if !held.as_ref().is_some_and(|held| held.is_established()) && self.mark(id, note) {
                    let arriving = || batch.get(id).map(|arrival| arrival.pdu.clone());
                    pending.extend(held.map(|held| held.pdu.clone()).or_else(arriving));
                }
            }
        }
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

/// Drops the detail after the colon, which may quote content: reasons are logged and shown.
fn rejection(reason: &str) -> Verdict {
    Verdict::Rejected(reason.split_once(": ").map_or(reason, |(gist, _)| gist).to_owned())
}
