//! Threads, and the summaries of an event's relations that are bundled with it.

use std::sync::Arc;

use halyard_model::{Added, Cursor, Ignored, Membership, Position};
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{At, Viewer, history::Entry, request};

/// Whom a query is answered for. Events that they may not see count for nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Onlooker {
    user: OwnedUserId,
    memberships: Vec<At<Option<Membership>>>,
}

impl Onlooker {
    pub fn viewer(&self) -> Viewer<'_> {
        Viewer { user: &self.user, memberships: &self.memberships }
    }
}

impl From<Viewer<'_>> for Onlooker {
    fn from(Viewer { user, memberships }: Viewer) -> Self {
        Self { user: user.to_owned(), memberships: memberships.to_vec() }
    }
}

/// What relates to each of `events` up to `at`, as `reader` is to be told. Those to which nothing
/// relates are left out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBundles {
    pub room: OwnedRoomId,
    pub events: Vec<OwnedEventId>,
    pub at: Position,
    pub reader: Onlooker,
    pub ignored: Arc<Ignored>,
    /// The reply ends with the bundle that takes it to so many [bytes](Bundle::bytes).
    pub most_bytes: Added<usize, 6>,
}
request!(Query ReadBundles by room -> Vec<(OwnedEventId, Bundle)>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bundle {
    pub thread: Option<Thread>,
    /// The newest valid edit.
    pub edit: Option<Entry>,
    /// Oldest first. Only their ids count.
    pub references: Vec<Entry>,
}

impl Bundle {
    /// The events that are shown whole, and not only by their ids.
    pub fn shown(&self) -> impl Iterator<Item = &Entry> {
        let thread = self.thread.iter().flat_map(|it| it.latest_edit.iter().chain([&it.latest]));
        thread.chain(&self.edit)
    }

    /// Roughly its length as JSON.
    pub fn bytes(&self) -> usize {
        let whole = self.shown().map(|it| it.event.event.bytes());
        whole.chain(self.references.iter().map(|it| 16 + it.event.event.id.as_str().len())).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Thread {
    pub latest: Entry,
    pub latest_edit: Option<Entry>,
    pub count: u32,
    /// The reader sent the root or a reply.
    pub participated: bool,
}

/// The threads whose last reply up to `at` comes before a cursor, the most recently active first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadThreads {
    pub room: OwnedRoomId,
    pub at: Position,
    pub before: Cursor,
    pub limit: u32,
    pub reader: Onlooker,
}
request!(Query ReadThreads by room -> Threads);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Threads {
    pub roots: Vec<Entry>,
    /// The last reply that was looked at, if there are older ones.
    pub next: Option<Cursor>,
}
