//! A room's commits, prepared once for every device that will be sent them.

use std::{collections::BTreeMap, sync::Arc};

use halyard_model::{
    Cursor, Delta, Membership, Position, Receipt, RoomCommit, RoomTotals, TimelineEvent,
};
use halyard_protocol::{Viewer, history::Entry};
use ruma::{OwnedUserId, UserId};

use crate::{Few, List, Merged, Shown, StateList, UserList, list::Item};

pub(crate) const ENCRYPTION: (&str, &str) = ("m.room.encryption", "");

/// The net effect of one commit, or of a run of them, on everything but the timeline and receipts.
#[derive(Debug)]
pub struct Step {
    /// Of the last commit covered.
    pub position: Position,
    /// The last value of each key that changed. A deleted key stays, as a tombstone: leaving it
    /// out would look like "unchanged" to the client.
    pub state: Option<Arc<StateList>>,
    /// Members whose event or keys changed, and who are still there.
    pub(crate) rekeyed: Option<Arc<UserList>>,
    /// Members who went and did not come back.
    pub(crate) departed: Option<Arc<UserList>>,
}

impl Step {
    pub fn new<'a>(
        position: Position,
        deltas: impl Iterator<Item = &'a Delta> + Clone,
        key_changes: impl Iterator<Item = &'a OwnedUserId>,
    ) -> Self {
        let value = |delta: &Delta| match &delta.new {
            Some(event) => Some(Shown::new(event.clone())),
            None => Some(Shown::tombstone(&delta.key, delta.old.as_ref()?)),
        };
        let state = list_of(deltas.clone().filter_map(value));
        let mut present: BTreeMap<&str, bool> =
            key_changes.map(|user| (user.as_str(), true)).collect();
        for delta in deltas.filter(|delta| delta.key.is_member()) {
            let old = delta.old.as_ref().and_then(|old| old.membership);
            let new = delta.new.as_ref().and_then(|new| new.membership);
            // One commit can hold a departure and a return, and keys may change unannounced between.
            if is_present(old) || is_present(new) {
                present.insert(&delta.key.key, is_present(new));
            }
        }
        let those = |wanted: bool| {
            let users = present.iter().filter(|(_, present)| **present == wanted);
            list_of(users.filter_map(|(user, _)| UserId::parse(user).ok()))
        };
        Self { position, state, rekeyed: those(true), departed: those(false) }
    }

    /// `moves` say who is still there.
    pub(crate) fn of_moves(
        position: Position,
        state: Option<Arc<StateList>>,
        moves: &[(OwnedUserId, bool)],
    ) -> Self {
        let those = |stay| list_of(moves.iter().filter(|it| it.1 == stay).map(|it| it.0.clone()));
        Self { position, state, rekeyed: those(true), departed: those(false) }
    }

    /// The last value of each key that `steps` change.
    pub(crate) fn fold(steps: &[Arc<Self>]) -> Merged<Arc<Shown>> {
        Merged::fold(steps.iter().filter_map(|step| step.state.clone()))
    }

    pub fn is_empty(&self) -> bool {
        self.state.is_none() && self.rekeyed.is_none()
    }

    /// Roughly the memory that it takes.
    pub fn weight(&self) -> usize {
        let state = self.state.iter().flat_map(|state| state.items());
        size_of::<Self>() + state.map(|shown| shown.weight()).sum::<usize>()
    }
}

/// Whether others encrypt for a member in this state.
pub fn is_present(membership: Option<Membership>) -> bool {
    matches!(membership, Some(Membership::Join | Membership::Invite))
}

fn list_of<T: Item>(items: impl Iterator<Item = T>) -> Option<Arc<List<T>>> {
    Some(items.collect::<Vec<_>>()).filter(|items| !items.is_empty()).map(List::of_changes)
}

/// An event in its place in the timeline.
#[derive(Debug)]
pub struct Placed {
    pub entry: Entry,
    pub shown: Shown,
}

impl Placed {
    pub fn new(entry: Entry) -> Arc<Self> {
        Arc::new(Self { shown: Shown::of(entry.event.event.clone()), entry })
    }

    /// The copy that a user gets who can see it.
    pub fn for_viewer(self: Arc<Self>, viewer: Viewer) -> Arc<Self> {
        if !viewer.finds_erased(&self.entry) {
            return self;
        }
        let mut entry = self.entry.clone();
        entry.event.event = viewer.copy_of(&entry);
        Self::new(entry)
    }

    /// Roughly the memory that it takes. One commit of many joins gives each a long audience.
    pub fn weight(&self) -> usize {
        let exceptions = self.entry.event.audience.exceptions.iter();
        self.shown.weight() + exceptions.map(|(user, _)| 32 + user.as_str().len()).sum::<usize>()
    }
}

/// One whole commit.
#[derive(Debug)]
pub struct Prepared {
    pub step: Arc<Step>,
    pub totals: RoomTotals,
    pub timeline: Few<Arc<Placed>>,
    /// It makes a sync `limited`, even if it has no timeline.
    pub gap: bool,
    /// The member event of the timeline's sender, if the commit brought it.
    pub sender: Option<Arc<Shown>>,
    pub receipts: Vec<Receipt>,
    /// It makes earlier events count otherwise, as by redacting one.
    pub withdraws: bool,
    /// It may have brought a sticky event that is not in its timeline.
    pub has_late_sticky: bool,
    /// Roughly the memory that it takes.
    pub weight: usize,
}

impl Prepared {
    pub fn new(position: Position, commit: &RoomCommit) -> Self {
        let RoomCommit { deltas, key_changes, totals, .. } = commit;
        let step = Step::new(position, deltas.iter(), key_changes.iter());
        let place = |(index, event): (i64, &TimelineEvent)| {
            let (cursor, gap) = (Cursor { position, index }, commit.gap && index == 0);
            Placed::new(Entry { cursor, event: event.clone(), gap, erased: None })
        };
        let timeline: Few<_> = (0..).zip(&commit.timeline).map(place).collect();
        let events: usize = timeline.iter().map(|placed| placed.weight()).sum();
        let sender = commit.sender.clone().map(Shown::new);
        let events = events + sender.as_ref().map_or(0, |sender| sender.weight());
        let weight = step.weight() + events + 200 * (commit.receipts.len() + 1);
        Self {
            step: Arc::new(step),
            totals: *totals,
            timeline,
            gap: commit.gap,
            sender,
            receipts: commit.receipts.clone(),
            withdraws: commit.unread.amends(),
            has_late_sticky: commit.redacted.iter().any(|event| event.sticky().is_some()),
            weight,
        }
    }
}
