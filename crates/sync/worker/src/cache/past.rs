//! Lets devices with different old tokens share reads of the store, and what is rendered from them.
//!
//! A range is widened to one of a few that end at the same position. The reply carries positions,
//! so each reader cuts off what its token already covers.

use halyard_answer::{Few, ITEMS_PER_BLOCK, Step};
use halyard_model::{Position, RoomTotals};
use halyard_protocol::{At, history::Changes};

/// Roughly the memory that a delta takes, besides its event.
const DELTA_WEIGHT: usize = 400;

/// The start of a range that ends at `upto` and is less than twice as long as the one given.
pub fn widen(after: Position, upto: Position) -> Position {
    Position(upto.0.saturating_sub((upto.0 - after.0).next_power_of_two()))
}

/// What changed in a room over a range.
pub struct Past {
    changes: Changes,
    /// Where steps end, oldest first. These are the same for every reader, so only the step in
    /// which a token falls is made for it alone. A long commit is a step, whatever range it is in.
    cuts: Vec<Position>,
}

/// A run of commits, named by the first and last that changed anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Span {
    first: Position,
    last: Position,
    /// A read that ends later has folded away more of the same commits, and so makes another step.
    changes: usize,
}

impl Past {
    pub fn new(changes: Changes) -> Self {
        let (mut cuts, mut since_cut) = (Vec::new(), 0);
        for commit in changes.deltas.chunk_by(|a, b| a.position == b.position).rev() {
            let position = commit[0].position;
            cuts.extend((commit.len() >= ITEMS_PER_BLOCK).then_some(position));
            since_cut += commit.len();
            if since_cut >= ITEMS_PER_BLOCK {
                cuts.push(position.previous());
                since_cut = 0;
            }
        }
        cuts.reverse();
        Self { changes, cuts }
    }

    /// At the range's end.
    pub fn totals(&self) -> RoomTotals {
        self.changes.totals
    }

    pub fn withdraws_after(&self, after: Position) -> bool {
        self.changes.withdrawal > Some(after)
    }

    pub fn weight(&self) -> usize {
        let Changes { deltas, key_changes, .. } = &self.changes;
        let events = deltas.iter().filter_map(|delta| delta.value.new.as_ref());
        let contents: usize = events.map(|event| event.bytes()).sum();
        contents + DELTA_WEIGHT * (deltas.len() + key_changes.len())
    }

    /// Spans that cover every change after `after`, oldest first.
    pub fn spans_after(&self, mut after: Position) -> Few<Span> {
        let ends = self.cuts[self.cuts.partition_point(|cut| *cut <= after)..].iter().copied();
        let span = |upto| self.span(std::mem::replace(&mut after, upto), upto);
        ends.chain([Position(u64::MAX)]).filter_map(span).collect()
    }

    pub fn count_deltas(&self, span: Span) -> usize {
        within(&self.changes.deltas, span.first.previous(), span.last).len()
    }

    pub fn step(&self, Span { first, last, .. }: Span) -> Step {
        let deltas = within(&self.changes.deltas, first.previous(), last);
        let rekeyed = within(&self.changes.key_changes, first.previous(), last);
        let deltas = deltas.iter().map(|delta| &delta.value);
        Step::new(last, deltas, rekeyed.iter().map(|user| &user.value))
    }

    fn span(&self, after: Position, upto: Position) -> Option<Span> {
        let Changes { deltas, key_changes, .. } = &self.changes;
        let (deltas, rekeyed) = (within(deltas, after, upto), within(key_changes, after, upto));
        let (ends, changes) = (ends(deltas).chain(ends(rekeyed)), deltas.len() + rekeyed.len());
        Some(Span { first: ends.clone().min()?, last: ends.max()?, changes })
    }
}

fn within<T>(ordered: &[At<T>], after: Position, upto: Position) -> &[At<T>] {
    let count_upto = |position| ordered.partition_point(|item| item.position <= position);
    &ordered[count_upto(after)..count_upto(upto)]
}

fn ends<T>(items: &[At<T>]) -> impl Iterator<Item = Position> + Clone {
    [items.first(), items.last()].map(|end| end.map(|item| item.position)).into_iter().flatten()
}
