//! All that an answer may ask about a room.
//!
//! There is no event graph here, and no tips: state comes from deltas alone. Whether a reply comes
//! from a cache or from the store makes no difference to the answer. Ranges exclude `after` and
//! include `upto`.

use std::{sync::Arc, task::Poll};

use futures::{StreamExt, poll, stream::FuturesOrdered};
use halyard_model::{
    AccountData, CountingRules, Cursor, Event, Membership, Position, Receipt, Result, RoomTotals,
    StateKey, Unread,
};
use halyard_protocol::{
    At,
    deferred::StateRange,
    moving::MemberChanges,
    relations::{Bundle, ReadBundles},
};
use ruma::{EventId, OwnedEventId, OwnedUserId, RoomId};
use smallvec::SmallVec;

use crate::{Placed, Shown, StateList, Step, UserList};

/// Bounds the reads that one cold answer has in flight.
const ROOMS_AT_ONCE: usize = 256;

/// Usually one or two, which then cost no allocation.
pub type Few<T> = SmallVec<[T; 2]>;
/// The same for small things, of which there are often more.
pub type Several<T> = SmallVec<[T; 4]>;

/// The events that name a room and say how to enter it. An invitee is shown these.
pub const OUTLINE: [&str; 7] = [
    "m.room.create",
    "m.room.name",
    "m.room.avatar",
    "m.room.topic",
    "m.room.join_rules",
    "m.room.canonical_alias",
    "m.room.encryption",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Selection {
    All,
    AllButMembers,
    /// Like those two, and with a tombstone for each key that was deleted.
    WithDeleted {
        members: bool,
    },
    /// The [`OUTLINE`] types, with an empty state key.
    Outline,
}

/// A part of a timeline, newest first.
#[derive(Clone, Debug, Default)]
pub struct Stretch {
    pub events: Few<Arc<Placed>>,
    /// Where to go on from, unless the range is known to hold no more.
    pub older: Option<Cursor>,
}

/// One room, as one user reads it.
pub trait RoomSource: Sync {
    fn id(&self) -> &RoomId;

    /// Each change of the user's membership, oldest first.
    fn memberships(&self) -> &[At<Option<Membership>>];

    /// Who sent the user's invites, oldest first. It has at least those that are open.
    fn inviters(&self) -> &[At<OwnedUserId>];

    /// Who is typing, and when that last changed.
    fn typing(&self) -> Option<At<impl Iterator<Item = &OwnedUserId> + Clone>>;

    /// Those of them who are not joined at the position that the answer is for, or at a later one.
    fn absent_typists(&self) -> impl Future<Output = Result<Few<&OwnedUserId>>> + Send;

    /// Steps that cover the range, oldest first.
    fn steps(
        &self,
        after: Position,
        upto: Position,
    ) -> impl Future<Output = Result<Few<Arc<Step>>>> + Send;

    /// At most `limit` of the newest events strictly between the cursors.
    fn timeline(
        &self,
        after: Cursor,
        before: Cursor,
        limit: usize,
    ) -> impl Future<Output = Result<Stretch>> + Send;

    /// As [`SkipLull`](halyard_protocol::history::SkipLull).
    fn skip_lull(&self, before: Cursor) -> impl Future<Output = Result<Cursor>> + Send;

    /// An event that the room has at `at`, or perhaps gains later.
    fn event(
        &self,
        at: Position,
        id: &EventId,
    ) -> impl Future<Output = Result<Option<Arc<Placed>>>> + Send;

    /// It gives the query `most_bytes`.
    fn bundles(
        &self,
        query: ReadBundles,
        most_bytes: usize,
    ) -> impl Future<Output = Result<Vec<(OwnedEventId, Bundle)>>> + Send;

    /// Oldest first.
    fn receipts(
        &self,
        after: Position,
        upto: Position,
    ) -> impl Future<Output = Result<Vec<Receipt>>> + Send;

    /// The events that arrived in the range and are still sticky, oldest first.
    fn sticky(
        &self,
        after: Position,
        upto: Position,
    ) -> impl Future<Output = Result<Vec<Arc<Event>>>> + Send;

    fn totals(&self, at: Position) -> impl Future<Output = Result<RoomTotals>> + Send;

    fn state(
        &self,
        at: Position,
        selection: Selection,
    ) -> impl Future<Output = Result<Arc<StateList>>> + Send;

    /// The answer's state is [read in pages](crate::UnreadState). It then asks for no steps and no whole state.
    fn is_paged(&self) -> bool;

    /// As [`ReadStateAmong`](halyard_protocol::deferred::ReadStateAmong).
    fn among(
        &self,
        range: StateRange,
        keys: Vec<StateKey>,
    ) -> impl Future<Output = Result<(Arc<StateList>, bool)>> + Send;

    /// For an answer that is paged: the values of `keys`, with every long content deferred, and the
    /// tombstones of members.
    fn to_pass_on(
        &self,
        at: Position,
        keys: Vec<StateKey>,
    ) -> impl Future<Output = Result<Arc<StateList>>> + Send;

    /// All pages of [`ReadMoves`](halyard_protocol::deferred::ReadMoves).
    fn moves(
        &self,
        after: Position,
        upto: Position,
    ) -> impl Future<Output = Result<Vec<(OwnedUserId, bool)>>> + Send;

    /// The member event of each of `users` who has one, or the tombstone of one that was deleted.
    fn members(
        &self,
        at: Position,
        users: &[&str],
    ) -> impl Future<Output = Result<Few<Arc<Shown>>>> + Send;

    /// Those at Synapse, if the room was large when it moved in.
    fn member_changes(&self)
    -> impl Future<Output = Result<Arc<Option<At<MemberChanges>>>>> + Send;

    /// Everyone joined or invited.
    fn present(&self, at: Position) -> impl Future<Output = Result<Arc<UserList>>> + Send;

    /// The member events of those whom the room may be named after.
    fn heroes(&self, at: Position) -> impl Future<Output = Result<Arc<Vec<Arc<Shown>>>>> + Send;

    /// As of the position that the answer is for. Unless `by_thread`, it may list too few threads.
    fn unread(
        &self,
        rules: Option<Arc<CountingRules>>,
        by_thread: bool,
    ) -> impl Future<Output = Result<Unread>> + Send;

    /// Whether earlier events came to count otherwise in the range, as by a redaction.
    fn withdraws(
        &self,
        after: Position,
        upto: Position,
    ) -> impl Future<Output = Result<bool>> + Send;

    fn is_forgotten(&self) -> impl Future<Output = Result<bool>> + Send;

    /// All of the user's account data for this room.
    fn account_data(&self) -> impl Future<Output = Result<Vec<AccountData>>> + Send;

    /// The places of `users` who at `at` are present in an encrypted room that the user is joined to
    /// at both of `tokens`.
    fn still_shared(
        &self,
        users: &UserList,
        at: Position,
        tokens: [Position; 2],
    ) -> impl Future<Output = Result<Vec<usize>>> + Send;
}

/// Reads every room, and gives `take` the results in order.
pub(crate) async fn read_each<'a, R, T, Reading: Future<Output = Result<T>>>(
    rooms: &'a [R],
    mut read: impl FnMut(&'a R) -> Reading,
    mut take: impl FnMut(T),
) -> Result<()> {
    // Most answers are about one room.
    if let [room] = rooms {
        return read(room).await.map(take);
    }
    let (mut unread, mut reading) = (rooms.iter(), FuturesOrdered::new());
    loop {
        if reading.len() < ROOMS_AT_ONCE
            && let Some(room) = unread.next()
        {
            reading.push_back(read(room));
            // Taking what is ready at once keeps a warm answer from piling up futures.
            if let Poll::Ready(Some(result)) = poll!(reading.next()) {
                take(result?);
            }
        } else if let Some(result) = reading.next().await {
            take(result?);
        } else {
            return Ok(());
        }
    }
}
