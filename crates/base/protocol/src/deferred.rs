//! Lets an answer be larger than memory.
//!
//! Such an answer is worked out as any other, at one position, but from events whose long contents are
//! *deferred*: each is a small placeholder. The contents are then fetched a page at a time, as the client takes
//! the answer. A placeholder bears the answer's own random tag, which no client sees, so no user's text can pass for one.
//!
//! A room may have any number of keys. So the answer is worked out from the few that bear on it,
//! and the others are [read in pages](ReadStatePage) too.

use halyard_model::{
    CommitNo, Era, Event, Frontier, Json, MEMBER, MOST_PREVIEW_BYTES, Position, StateKey, Unsigned,
};
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId, RoomId};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{
    Owned, Query,
    history::{ReadChanges, ReadState, ReadSticky, ReadTimeline, State},
    request,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deferring<Q> {
    pub tag: u64,
    pub query: Q,
}

pub trait Deferrable: Query + Owned {
    const DEFERRING: &'static str;
}

impl Deferrable for ReadState {
    const DEFERRING: &'static str = "Query.ReadStateDeferring";
}

impl Deferrable for ReadChanges {
    const DEFERRING: &'static str = "Query.ReadChangesDeferring";
}

impl Deferrable for ReadSticky {
    const DEFERRING: &'static str = "Query.ReadStickyDeferring";
}

impl Deferrable for ReadTimeline {
    const DEFERRING: &'static str = "Query.ReadTimelineDeferring";
}

impl<Q: Deferrable> Query for Deferring<Q> {
    const NAME: &'static str = Q::DEFERRING;
    type Reply = Q::Reply;

    fn is_long(&self) -> bool {
        true
    }
}

impl<Q: Deferrable> Owned for Deferring<Q> {
    fn owner(&self) -> &str {
        self.query.owner()
    }
}

/// An event's `content`, or its `prev_content`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Content {
    Own(OwnedEventId),
    Previous(OwnedEventId),
}

/// As JSON, it stands for a content.
#[derive(Serialize, Deserialize)]
pub struct Placeholder {
    /// First, for [`Self::opening`].
    pub tag: u64,
    pub room: OwnedRoomId,
    pub of: Content,
    /// What filters and bundles ask of any content.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub url: Option<bool>,
    #[serde(rename = "m.relates_to", skip_serializing_if = "Option::is_none")]
    pub relation: Option<Value>,
    /// What a sliding list asks of a create event.
    #[serde(rename = "type", skip_serializing_if = "Option::is_none")]
    pub room_type: Option<String>,
}

/// A shorter content is about as small as its placeholder.
pub const SHORTEST_DEFERRED: usize = 256;

/// For a state event that is only passed on, and that a store has not wholly deferred. One that is no member's is
/// passed on stripped.
pub fn shrink(event: &mut Event, room: &RoomId, tag: u64) {
    if event.kind == MEMBER {
        // No placeholder can stand for it, and it has an event of its own.
        event.unsigned.redacted_because.take_if(|it| it.as_str().len() > MOST_PREVIEW_BYTES);
        return;
    }
    event.unsigned = Unsigned::default();
    let text = event.content.as_str();
    if text.len() >= SHORTEST_DEFERRED && !text.starts_with(&Placeholder::opening(tag)) {
        let room_type = event.content.get("type").text().map(String::from);
        let room_type = room_type.filter(|it| it.len() < SHORTEST_DEFERRED);
        let (room, of) = (room.to_owned(), Content::Own(event.id.clone()));
        event.content =
            Json::of(&Placeholder { tag, room, of, url: None, relation: None, room_type });
    }
}

impl Placeholder {
    pub fn opening(tag: u64) -> String {
        format!(r#"{{"tag":{tag},"#)
    }
}

/// As many of the first as fit in a small reply. Like any read, it shows what is redacted or purged by now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadContents {
    pub room: OwnedRoomId,
    pub wanted: Vec<Content>,
}
request!(Query ReadContents by room -> Vec<Json>);

/// Some keys of a room's state, each with its value at `at`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateRange {
    pub room: OwnedRoomId,
    pub at: Position,
    /// These three are as in [`ReadState`].
    pub non_members: bool,
    pub members: bool,
    pub deleted: bool,
    /// Also every key with a delta after this, even if that deleted it.
    pub changed_after: Option<Position>,
}

impl StateRange {
    pub fn changed(room: OwnedRoomId, changed_after: Option<Position>, at: Position) -> Self {
        Self { room, at, non_members: false, members: false, deleted: false, changed_after }
    }
}

impl AsRef<str> for StateRange {
    fn as_ref(&self) -> &str {
        self.room.as_str()
    }
}

/// The position at which an answer was worked out, with that position's era. A [range](StateRange) of the
/// answer may lie in an earlier era, so the two never travel apart.
#[derive(Clone, Copy, Debug)]
pub struct AsOf(Era, Position);

impl AsOf {
    pub fn new(era: Era, position: Position) -> Self {
        Self(era, position)
    }

    /// Whether the log still has that position, and so every earlier one.
    pub fn is_kept_by(self, log: &Frontier) -> bool {
        log.vouches_for(self.0, self.1)
    }
}

impl From<&Frontier> for AsOf {
    fn from(log: &Frontier) -> Self {
        Self(log.era(), log.position)
    }
}

/// Where the next page begins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StateCursor {
    AfterKey(Option<StateKey>),
    /// Among the deltas, which alone tell of a key whose event was rewritten, as by a redaction.
    AfterDeltas(CommitNo, u32),
}

impl StateCursor {
    pub const START: Self = Self::AfterKey(None);
}

/// A page may be empty, although more follow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadStatePage {
    pub range: StateRange,
    pub from: StateCursor,
}
request!(Query ReadStatePage by range -> (State, Option<StateCursor>));

/// Those of `keys` that are in the range, but for any that is so only by a rewrite. Says whether it may have any key at all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadStateAmong {
    pub range: StateRange,
    pub keys: Vec<StateKey>,
    pub tag: Option<u64>,
}
request!(Query ReadStateAmong by range -> (State, bool));

/// A page of those who were joined or invited at some time in the range, and whose member event or keys changed
/// in it. Each comes with whether they still are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadMoves {
    pub range: StateRange,
    pub after: Option<StateKey>,
}
request!(Query ReadMoves by range -> (Vec<(OwnedUserId, bool)>, Option<StateKey>));

/// With one more item of 64 KiB, a page needs no raised [allowance](crate::Allowance).
const PAGE_BYTES: usize = 180 << 10;

/// The first `items`, until they fill a page.
pub fn page_of<T>(items: impl Iterator<Item = T>, bytes: impl Fn(&T) -> usize) -> Vec<T> {
    let mut total = 0;
    let fits = |item: &T| {
        let before = total;
        total += bytes(item);
        before < PAGE_BYTES
    };
    items.take_while(fits).collect()
}
