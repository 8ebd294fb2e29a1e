//! Replaces a state that an event borrowed from us with the one that its parents give.
//!
//! A removal or a leave must count even if its server then gives neither its parents nor its state.
//! So it is lent our current state. That may hold changes which the event does not follow, and its
//! descendants inherit them:
//!
//! ```text
//! Dan joins <- (missing) <- Cat leaves <- Bob speaks      Dan may read this,
//!     ^------- Dan leaves                                 but the loan has him out
//! ```
//!
//! - A loan ends when the last missing parent has its place. A [review](crate::receive::review) then
//!   gives the event and its descendants the states and readers that follow from the parents.
//! - Until then it admits a reader only if our state at the event's date does too: see [`crate::doubt`].
//!   So a date can close an event that is on loan, and never opens one.

use std::sync::Arc;

use halyard_model::Result;

use crate::{
    Doubt, Graph, Ground, Node,
    storage::{Claim, State},
};

impl Graph<'_> {
    pub(crate) fn borrows(&self, event: &Node) -> bool {
        self.ground(event.no).borrowed_after.is_some()
    }

    /// Whether the readers that the state `before` an event gives it may be a loan's. They are not if
    /// a parent that is free of any gives the same.
    pub(crate) fn rests_on_loan(&self, event: &Node, before: State) -> bool {
        let parents = event.pdu.fields.prev_events.iter();
        let (on_loan, free): (Vec<_>, Vec<_>) =
            parents.partition(|id| self.doubt(id).is_some_and(Doubt::is_on_loan));
        let mut free = free.into_iter().filter_map(|id| self.state_after(id));
        self.borrows(event)
            || !on_loan.is_empty() && free.all(|it| self.differ_in_readers(it, before))
    }

    /// For an event whose gap has closed.
    pub(crate) fn end_loan(&mut self, event: &Arc<Node>) -> Result<()> {
        if self.borrows(event)
            && let Some(state) = self.state_from_parents(&event.pdu)?
        {
            self.start_review(std::slice::from_ref(event));
            let claim = Some(Claim { state, parents: Vec::new() });
            let (lacked, ground) = (Vec::new(), self.ground(event.no));
            self.grounds.insert(event.no, Ground { claim, borrowed_after: None, lacked, ..ground });
        }
        Ok(())
    }
}
