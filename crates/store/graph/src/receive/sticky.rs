//! Judges soft-failed sticky events again whenever current state changes, as [the spec] asks.
//!
//! One that passes is listed as if it had come just then. It becomes no tip, so it changes no state
//! and no later verdict.
//!
//! [the spec]: https://spec.matrix.org/v1.20/server-server-api/#soft-failure

use halyard_model::now_ms;
use halyard_protocol::rooms::Source;
use itertools::Itertools;
use ruma_state_res::Event;
use serde::{Deserialize, Serialize};

use crate::{EventNo, Graph, Node, change::Shown, contested::is_empty_event, status::Verdict};

/// In one room. A single commit may have to list them all.
const MOST_KEPT: usize = 32;

/// Part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedSticky {
    event: EventNo,
    until_ts: u64,
}

impl Graph<'_> {
    /// Returns those that are left to be judged again, if they have changed.
    pub(crate) fn judge_sticky_again(&mut self) -> Option<Vec<FailedSticky>> {
        let hidden = self.placed.iter().filter(|it| it.shown == Shown::Never);
        let new = Vec::from_iter(hidden.filter_map(|it| self.as_failed_sticky(it.event)));
        let may_pass = self.head.current != self.current_at_start && self.head.has_remote_members();
        if self.is_moving || new.is_empty() && !may_pass {
            return None;
        }
        let (stored, now) = (self.storage.failed_sticky(), now_ms());
        let all = stored.iter().copied().chain(new).unique_by(|it| it.event);
        let mut left = Vec::from_iter(all.filter(|it| it.until_ts > now));
        self.drop_excess(&mut left);
        left.retain(|it| {
            let (event, is_failed) =
                (self.node(it.event), self.as_failed_sticky(it.event).is_some());
            let passes = is_failed && may_pass && self.passes_now(&event);
            if passes {
                self.list_after_all(&event);
            }
            is_failed && !passes
        });
        (left != stored).then_some(left)
    }

    pub(super) fn as_failed_sticky(&self, event: EventNo) -> Option<FailedSticky> {
        let node = Some(self.node(event)).filter(|it| {
            it.verdict == Verdict::SoftFailed && it.is_message() && !is_empty_event(it)
        })?;
        Some(FailedSticky { event, until_ts: self.readable(&node).sticky()?.until_ts })
    }

    /// The server with the most loses its oldest, so a flood pushes out only its own.
    fn drop_excess(&self, all: &mut Vec<FailedSticky>) {
        let server = |it: &FailedSticky| self.node(it.event).sender().server_name().to_owned();
        if all.len() > MOST_KEPT {
            let by_server = all.drain(..).rev().into_group_map_by(server).into_values();
            let ranked = by_server.flat_map(|newest_first| newest_first.into_iter().enumerate());
            let kept = ranked.k_smallest_by_key(MOST_KEPT, |(rank, it)| (*rank, it.event));
            all.extend(kept.map(|(_, it)| it).sorted_by_key(|it| it.event));
        }
    }

    fn passes_now(&self, event: &Node) -> bool {
        self.review().is_none()
            && self.admit(event.sender().server_name()).is_ok()
            && self.check_as_news(event, self.head.current).is_ok()
            && event.states.is_some_and(|states| self.check_against(event, states.before).is_ok())
    }

    fn list_after_all(&mut self, event: &Node) {
        let event = self.store(Node { verdict: Verdict::Overtaken, ..event.clone() });
        let (marks, gap) = (self.marks(event.id()), !self.missing_parents(event.id()).is_empty());
        let is_news = !marks.late && !self.is_past(&event);
        let shown = if is_news { Shown::Live } else { Shown::Late(marks.precedes) };
        self.placed.retain(|placement| placement.event != event.no);
        self.list_from(&Source::Transaction, None, &event, shown, gap);
    }
}
