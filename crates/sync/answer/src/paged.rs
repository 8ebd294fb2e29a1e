//! The state sections of an answer that is too large to be built whole.
//!
//! Such an answer is worked out as any other, but reads only the keys that bear on the rest of it, such as those of
//! its timeline. Each state section then ends in a gap, which is filled a page at a time as the client takes it.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use halyard_model::{Era, Position, Result, StateKey, agreed_ms};
use halyard_protocol::{
    deferred::{AsOf, StateRange},
    history::State,
};
use ruma::{OwnedDeviceId, OwnedUserId};

use crate::{
    Few, Filter, Merged, Question, Reading, RoomSource, Selection, Shown, StateList, Step,
    classic::write_filtered,
    list::Item,
    sliding::{Wants, stub},
};

/// The part of a state section that is yet to be read.
#[derive(Clone, Debug)]
pub struct UnreadState {
    pub range: StateRange,
    /// The keys that the answer has already dealt with.
    settled: BTreeSet<StateKey>,
    /// Of a sliding sync, where a key must be wanted by one of them.
    pub(crate) wants: Option<Vec<Wants>>,
    pub(crate) has_stubs: bool,
    /// No event precedes the next in its array.
    pub(crate) is_first: bool,
}

impl UnreadState {
    pub(crate) fn new(range: StateRange) -> Box<Self> {
        let settled = BTreeSet::new();
        Box::new(Self { range, settled, wants: None, has_stubs: false, is_first: true })
    }

    pub(crate) fn settle(&mut self, state: &Merged<Arc<Shown>>) {
        self.settled.extend(state.iter().filter_map(|shown| shown.event.slot()));
    }
}

/// What a response still lacks.
#[derive(Debug)]
pub struct Gaps {
    /// Each with the number of pieces that precede it.
    pub unread: Vec<(usize, UnreadState)>,
    pub reader: PageReader,
}

#[derive(Debug)]
pub struct PageReader {
    pub as_of: AsOf,
    user: OwnedUserId,
    device: OwnedDeviceId,
    filter: Filter,
}

impl PageReader {
    /// `era` is that of the position up to which the question asks.
    pub(crate) fn new(question: &Question, era: Era) -> Self {
        let (user, device) = (question.user.to_owned(), question.device.to_owned());
        Self { as_of: AsOf::new(era, question.upto), user, device, filter: question.filter.clone() }
    }

    /// The next page of `unread`, as it continues the response.
    pub async fn render(&self, unread: &mut UnreadState, page: State) -> Bytes {
        let (room, mut sieve, mut out) =
            (&unread.range.room, self.filter.state.sieve(), Vec::new());
        let now_ms = agreed_ms();
        for shown in Shown::all_of(page) {
            let is_wanted = |wants: &Wants| wants.allows_with_own(shown.key(), &self.user);
            if shown.event.slot().is_some_and(|key| unread.settled.contains(&key))
                || unread.wants.as_ref().is_some_and(|all| !all.iter().any(is_wanted))
                || !sieve.allows(room, &shown.event).await
            {
                continue;
            }
            out.extend((!std::mem::take(&mut unread.is_first)).then_some(b','));
            let reading = Reading::new(&shown.event, &self.user, Some(&self.device), now_ms);
            match unread.has_stubs && shown.is_tombstone() {
                true => stub(&mut out, &shown),
                false => write_filtered(&mut out, &self.filter, room, &shown, Some(reading)),
            }
        }
        out.into()
    }
}

/// The keys that changed after `after`, and those of `whole`.
pub(crate) fn state_range(
    room: &impl RoomSource,
    after: Option<Position>,
    at: Position,
    whole: Option<Selection>,
) -> StateRange {
    StateRange {
        non_members: whole.is_some(),
        members: matches!(whole, Some(Selection::All | Selection::WithDeleted { members: true })),
        deleted: matches!(whole, Some(Selection::WithDeleted { .. })),
        ..StateRange::changed(room.id().to_owned(), after, at)
    }
}

type Key<'a> = (&'a str, &'a str);

pub(crate) fn owned<'a>(keys: impl IntoIterator<Item = Key<'a>>) -> Vec<StateKey> {
    keys.into_iter().map(|(kind, key)| StateKey::new(kind, key)).collect()
}

/// Steps whose state is right at least for `keys`.
pub(crate) async fn steps_about(
    room: &impl RoomSource,
    after: Position,
    upto: Position,
    keys: impl FnOnce() -> Vec<StateKey>,
) -> Result<Few<Arc<Step>>> {
    if !room.is_paged() {
        return room.steps(after, upto).await;
    }
    let (state, _) =
        Box::pin(room.among(state_range(room, Some(after), upto, None), keys())).await?;
    Ok([Arc::new(Step::of_moves(upto, Some(state), &[]))].into_iter().collect())
}

/// The same for the state that is not of members.
pub(crate) async fn state_about(
    room: &impl RoomSource,
    at: Position,
    keys: &[Key<'_>],
) -> Result<Arc<StateList>> {
    if !room.is_paged() {
        return room.state(at, Selection::AllButMembers).await;
    }
    let range = state_range(room, None, at, Some(Selection::AllButMembers));
    Ok(room.among(range, owned(keys.iter().copied())).await?.0)
}
