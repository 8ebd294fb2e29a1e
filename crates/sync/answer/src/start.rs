//! What the keys that a timeline changes held where it starts.
//!
//! A client that applies a timeline's state events shows each event in the state before it. Every
//! other key has one value to give, its current one. If the timeline starts at a time whose state is
//! hidden from the user, the values are those at their join.

use std::{collections::BTreeMap, sync::Arc};

use halyard_model::{Cursor, HISTORY_VISIBILITY, MEMBER, Membership, Position, Result, Visibility};

use crate::{
    Few, Merged, Placed, Question, RoomSource, Shown, Stretch,
    paged::{owned, state_about, steps_about},
    source::read_each,
};

/// How far back a commit is searched if the timeline starts inside it. It covers two transactions.
/// Beyond that, the events that the timeline replaces are looked up by their ids.
const MOST_EVENTS_SEARCHED: usize = 100;

/// The values that the device may lack. `timeline` is oldest first, and `held` is a position whose
/// state the device holds and is not being sent again.
pub(crate) async fn state_at_start(
    question: &Question<'_>,
    room: &impl RoomSource,
    timeline: &[&Placed],
    held: Option<Position>,
) -> Result<Merged<Arc<Shown>>> {
    let mut state = Merged::default();
    let Some(first) = timeline.first().map(|first| first.entry.cursor) else { return Ok(state) };
    let before = first.position.previous();
    let events = timeline.iter().map(|placed| &placed.shown.event);
    // Each key's first event here.
    let keys: BTreeMap<_, _> = (timeline.iter().rev())
        .filter_map(|placed| {
            let event = &placed.shown.event;
            Some(((event.kind.as_str(), event.state_key.as_deref()?), *placed))
        })
        .collect();

    if first.index > 0 {
        state = set_earlier_in_commit(question, room, first, &keys).await?;
    }

    let is_owed = |(kind, key): Key| {
        let is_sender = kind == MEMBER && events.clone().any(|event| event.sender == key);
        let had_value = keys[&(kind, key)].shown.event.unsigned.replaces_state.is_some();
        had_value && (held.is_none() || (question.filter.is_lazy() && is_sender))
    };
    let may_lack = |key: &Key| state.get(*key).is_none() && (held.is_some() || is_owed(*key));
    let (mut open, mut hidden) = (Vec::from_iter(keys.keys().copied().filter(may_lack)), vec![]);
    let shown_at = if open.is_empty() { None } else { state_shown(question, room, before).await? };
    if shown_at != Some(before) {
        (open, hidden) = open.into_iter().partition(|key| *key == (MEMBER, question.user.as_str()));
        hidden.retain(|key| shown_at.is_some_and(|at| at < keys[key].entry.cursor.position));
    }
    for (mut keys, at) in [(open, before), (hidden, shown_at.unwrap_or(before))] {
        if let Some(held) = held.filter(|held| *held < at && !keys.is_empty()) {
            let steps = steps_about(room, held, at, || owned(keys.iter().copied())).await?;
            for changed in steps.iter().filter_map(|it| it.state.as_ref()) {
                state.extend(keys.iter().filter_map(|key| changed.get(*key)).cloned());
            }
        }
        keys.retain(|key| state.get(*key).is_none() && is_owed(*key));
        state.extend(values(room, keys, at).await?);
    }
    Ok(state)
}

type Key<'a> = (&'a str, &'a str);

/// The values that the commit of `first` gave `keys` before it.
async fn set_earlier_in_commit(
    question: &Question<'_>,
    room: &impl RoomSource,
    first: Cursor,
    keys: &BTreeMap<Key<'_>, &Placed>,
) -> Result<Merged<Arc<Shown>>> {
    let (start, viewer) = (Cursor::end_of(first.position.previous()), question.viewer(room));
    let Stretch { events: mut earlier, older } =
        room.timeline(start, first, MOST_EVENTS_SEARCHED).await?;
    if let Some(searched_from) = older {
        let replaced =
            keys.values().filter_map(|it| it.shown.event.unsigned.replaces_state.clone());
        let (replaced, mut further) = (Vec::from_iter(replaced), Vec::new());
        read_each(&replaced, |id| room.event(first.position, id), |it| further.extend(it)).await?;
        further.retain(|placed| (start..searched_from).contains(&placed.entry.cursor));
        earlier.extend(further);
    }
    let sets_a_key = |placed: &&Arc<Placed>| {
        let event = &placed.shown.event;
        event.state_key.as_deref().is_some_and(|key| keys.contains_key(&(&event.kind, key)))
            && !placed.entry.event.backfill
            && viewer.can_see(&placed.entry)
    };
    let (earlier, mut state) = (earlier.iter().rev().filter(sets_a_key), Merged::default());
    state.extend(earlier.map(|placed| Shown::new(viewer.copy_of(&placed.entry))));
    Ok(state)
}

/// The first position from `at` on whose state the user may see.
async fn state_shown(
    question: &Question<'_>,
    room: &impl RoomSource,
    at: Position,
) -> Result<Option<Position>> {
    let viewer = question.viewer(room);
    if viewer.membership_at(at) == Some(Membership::Join) {
        return Ok(Some(at));
    }
    let state = state_about(room, at, &[(HISTORY_VISIBILITY, "")]).await?;
    let setting = state.get((HISTORY_VISIBILITY, "")).map(|shown| &*shown.event);
    Ok(viewer.sees_state_from(at, Visibility::set_by(setting)))
}

async fn values(
    room: &impl RoomSource,
    keys: Vec<Key<'_>>,
    at: Position,
) -> Result<Few<Arc<Shown>>> {
    let (members, others): (Vec<_>, Vec<_>) = keys.into_iter().partition(|key| key.0 == MEMBER);
    let users: Few<_> = members.iter().map(|(_, user)| *user).collect();
    let mut values = room.members(at, &users).await?;
    values.retain(|member| !member.is_tombstone());
    if !others.is_empty() {
        let all = state_about(room, at, &others).await?;
        values.extend(others.iter().filter_map(|key| all.get(*key)).cloned());
    }
    Ok(values)
}
