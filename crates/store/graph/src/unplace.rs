//! Keeps a failed event from holding a claimed state ready for whoever cites it.
//!
//! Anyone can send an event that fails, and claim any state for it. If it kept that place, an honest
//! server's event on top of it would make the claim ours. So it becomes an outlier again, and the
//! server that cites it is asked for its history.

use std::collections::HashSet;

use crate::{Graph, Node, status::Verdict};

impl Graph<'_> {
    /// Takes back the places that this turn gave on a claim, where nothing accepted stands on them.
    pub(crate) fn unplace_failed_claims(&mut self) {
        if !self.placed.iter().any(|placement| placement.gap) {
            return;
        }
        let events = Vec::from_iter(self.placed.iter().map(|it| (self.node(it.event), it.gap)));
        let mut on_claim = HashSet::new();
        for (event, gap) in &events {
            let inherits = event.pdu.fields.prev_events.iter().any(|id| on_claim.contains(id));
            if event.verdict != Verdict::Accepted
                && (inherits || *gap && self.caveats(event.id()).is_on_claim)
            {
                on_claim.insert(event.id());
            }
        }
        let (mut built_on, mut unplaced) = (HashSet::new(), HashSet::new());
        for (event, _) in events.iter().rev() {
            let id = event.id();
            if !on_claim.contains(id)
                || built_on.contains(id)
                || self.marks(id).late
                || self.marks(id).superseded
            {
                built_on.extend(&event.pdu.fields.prev_events);
                continue;
            }
            let verdict = match &event.verdict {
                Verdict::SoftFailed => Verdict::Accepted,
                rejected => rejected.clone(),
            };
            self.store(Node { verdict, states: None, ..Node::clone(event) });
            self.add_caveat(id, |caveats| (caveats.is_on_claim, caveats.is_past) = (false, false));
            unplaced.insert(event.no);
        }
        self.placed.retain(|placement| !unplaced.contains(&placement.event));
    }
}
