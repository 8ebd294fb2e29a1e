//! What the keys that a timeline changes held where it starts.
//!
//! A client that applies a timeline's state events shows each event in the state before it. Every
//! other key has one value to give, its current one.

use std::{collections::BTreeMap, sync::Arc};

use halyard_model::{Cursor, MEMBER, Position, Result};

use crate::{Few, Merged, Placed, Question, RoomSource, Selection, Shown};

/// How far back a commit is searched if the timeline starts inside it. It covers two transactions.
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
    // Each key, and whether its first event here replaced anything.
    let keys: BTreeMap<_, _> = (events.clone().rev())
        .filter_map(|event| {
            let key = (event.kind.as_str(), event.state_key.as_deref()?);
            Some((key, event.unsigned.replaces_state.is_some()))
        })
        .collect();

    if let Some(held) = held.filter(|held| *held < before) {
        for changed in room.steps(held, before).await?.iter().filter_map(|it| it.state.as_ref()) {
            state.extend(keys.keys().filter_map(|key| changed.get(*key)).cloned());
        }
    }
    if first.index > 0 {
        let earlier = room.timeline(Cursor::end_of(before), first, MOST_EVENTS_SEARCHED).await?;
        let viewer = question.viewer(room);
        let sets_a_key = |placed: &&Arc<Placed>| {
            let event = &placed.shown.event;
            event.state_key.as_deref().is_some_and(|key| keys.contains_key(&(&event.kind, key)))
                && !placed.entry.event.backfill
                && viewer.can_see(&placed.entry)
        };
        let earlier = earlier.events.iter().rev().filter(sets_a_key);
        state.extend(earlier.map(|placed| Shown::new(placed.shown.event.clone())));
    }

    let is_owed = |(kind, key): (&str, &str)| {
        let is_sender = kind == MEMBER && events.clone().any(|event| event.sender == key);
        held.is_none() || (question.filter.is_lazy() && is_sender)
    };
    let lacking = keys.iter().filter(|(key, had_value)| **had_value && state.get(**key).is_none());
    let (members, others): (Vec<_>, Vec<_>) =
        lacking.map(|(key, _)| *key).filter(|key| is_owed(*key)).partition(|key| key.0 == MEMBER);
    let users: Few<_> = members.iter().map(|(_, user)| *user).collect();
    let members = room.members(before, &users).await?;
    state.extend(members.into_iter().filter(|member| !member.is_tombstone()));
    if !others.is_empty() {
        let all = room.state(before, Selection::AllButMembers).await?;
        state.extend(others.iter().filter_map(|key| all.get(*key)).cloned());
    }
    Ok(state)
}
