//! Which lists and which subscription want one room, and how much of it each has been sent.

use halyard_model::Position;

use super::{Wants, wants::RoomExtensions};
use crate::{Few, Terms, filter::MAX_TIMELINE_LIMIT};

/// A list or a subscription wants a room, which it was sent up to `base`.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    pub wants: &'a Wants,
    pub base: Option<Position>,
}

/// Some of a request's lists, by their places in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ListSet(u128);

impl ListSet {
    pub fn insert(&mut self, place: usize) {
        self.0 |= 1 << place;
    }

    pub fn has(self, place: usize) -> bool {
        self.0 >> place & 1 == 1
    }
}

/// All the claims on one room.
#[derive(Clone, Default)]
pub struct Claims<'a> {
    all: Few<Claim<'a>>,
    /// Those that have it in range. Another may claim it only to tell why it has gone.
    pub lists: ListSet,
    /// One of those did not have it in range at the last answer.
    pub has_entered: bool,
    /// The newest base of a list that has it out of range now.
    dormant: Option<Position>,
}

impl<'a> Claims<'a> {
    pub fn add_list(&mut self, claim: Claim<'a>) {
        self.all.push(claim);
    }

    /// It replaces the lists that it keeps up to date anyway.
    pub fn add_subscription(&mut self, claim: Claim<'a>) {
        self.all.retain(|list| list.base >= claim.base || !claim.wants.covers(list.wants));
        self.all.push(claim);
    }

    /// A list will go on from `base` when the room comes back into its range.
    pub fn add_dormant(&mut self, base: Position) {
        self.dormant = self.dormant.max(Some(base));
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// `None` if the room must be sent whole.
    pub fn base(&self) -> Option<Position> {
        self.all.iter().map(|claim| claim.base).min().flatten()
    }

    /// The oldest position at which the client holds some of the room.
    pub fn held(&self) -> Option<Position> {
        self.all.iter().filter_map(|claim| claim.base).min()
    }

    /// The same for its receipts.
    pub(super) fn receipts_held(&self) -> Option<Position> {
        let wanting = self.all.iter().filter(|claim| claim.wants.extensions.receipts);
        wanting.filter_map(|claim| claim.base).min()
    }

    /// The newest, also for a dormant list.
    pub(super) fn last_held(&self) -> Option<Position> {
        self.all.iter().map(|claim| claim.base).fold(self.dormant, Option::max)
    }

    /// Whether its typing is wanted, and was not at `last`. A stable client has dropped it meanwhile.
    pub fn resumes_typing(&self, last: Option<Position>) -> bool {
        let wanting = self.all.iter().filter(|claim| claim.wants.extensions.typing);
        wanting.map(|claim| claim.base).max().is_some_and(|newest| newest < last)
    }

    pub fn extensions(&self) -> RoomExtensions {
        RoomExtensions {
            account_data: self.wants().any(|wants| wants.extensions.account_data),
            receipts: self.wants().any(|wants| wants.extensions.receipts),
            sticky: self.wants().any(|wants| wants.extensions.sticky),
            typing: self.wants().any(|wants| wants.extensions.typing),
        }
    }

    pub(super) fn wants(&self) -> impl Iterator<Item = &'a Wants> {
        self.all.iter().map(|claim| claim.wants)
    }

    pub(super) fn has_lazy_members(&self) -> bool {
        self.wants().any(|wants| wants.state.lazy_members)
    }

    /// `None` if the senders' member events would have to be sifted.
    pub fn terms(&self) -> Option<Terms> {
        let terms = self.widest_terms();
        (!terms.is_lazy || self.has_lazy_members()).then_some(terms)
    }

    pub(super) fn widest_terms(&self) -> Terms {
        let limit = self.wants().map(|wants| wants.timeline_limit).max().unwrap_or(0);
        let RoomExtensions { typing, receipts, .. } = self.extensions();
        let is_lazy = !self.wants().any(|wants| wants.state.all_members);
        Terms { limit: limit.min(MAX_TIMELINE_LIMIT), is_lazy, typing, receipts, by_thread: false }
    }
}
