//! Cites a [former tip](crate::rejoin) where the host of our rejoin merely lagged behind.
//!
//! ```text
//! fork <- Bob is banned <- we leave <- - - - - .
//!    ^--- we rejoin <---------------------- secret
//! ```
//!
//! Other servers pick an event's readers by its own state, so without the dashed link Bob could read the
//! secret. Two things make that link safe:
//!
//! - The rejoin is known not to descend from the tip, so this is an ordinary merge on every server.
//! - The merge leaves current state as it is, so it gives a dishonest host nothing.

use std::{collections::HashSet, sync::Arc};

use halyard_model::Result;
use halyard_protocol::rooms::Moment;

use super::MAX_PARENTS;
use crate::{Graph, Node};

/// Each event of ours searches anew, for as long as a former tip stays.
const MAX_ABSENCE_SEARCHED: usize = 500;

impl Graph<'_> {
    pub(super) fn add_former_tips(&mut self, parents: &mut Vec<Arc<Node>>) -> Result<()> {
        let Some(rejoin) = self.node_if(self.first_live_tip()) else { return Ok(()) };
        let former = self.head.tips.range(..rejoin.no).rev().take(MAX_PARENTS - parents.len());
        let former = former.map(|(tip, _)| self.node(*tip));
        let beside = former.filter(|tip| !self.may_descend_from(&rejoin, tip));
        let all = Vec::from_iter(beside.chain(parents.iter().cloned()));
        if all.len() > parents.len() {
            let states = Vec::from_iter(all.iter().map(|tip| self.head.tips[&tip.no]));
            let merged = self.resolve(states)?;
            if self.forest.diff(merged, self.head.current).is_empty() {
                *parents = all;
            }
        }
        Ok(())
    }

    /// False only if we hold all ancestors of `event` that are deeper than `tip`, and none cites it.
    fn may_descend_from(&self, event: &Arc<Node>, tip: &Node) -> bool {
        let above = |event: &Node| Moment::above_ancestors(event.pdu.fields.depth);
        let (mut pending, mut seen) = (vec![event.clone()], HashSet::new());
        while let Some(event) = pending.pop() {
            for id in &event.pdu.fields.prev_events {
                match self.find(id) {
                    Some(parent) if parent.no == tip.no => return true,
                    Some(parent) => {
                        let is_new =
                            above(&parent) > tip.pdu.fields.depth && seen.insert(parent.no);
                        pending.extend(is_new.then_some(parent));
                    }
                    None if above(&event) > tip.pdu.fields.depth.saturating_add(1) => return true,
                    None => {}
                }
            }
            if seen.len() > MAX_ABSENCE_SEARCHED {
                return true;
            }
        }
        false
    }
}
