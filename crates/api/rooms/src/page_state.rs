//! The state that comes with a page of the timeline: that of the page's own time.

use std::{collections::BTreeMap, sync::Arc};

use halyard_model::{Event, Membership, Result, StateKey};
use halyard_protocol::{gaps::ReadPastState, history::Entry};

use crate::reader::{Reader, Select};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extent {
    Senders,
    NonMembersAndSenders,
    All,
}

/// A live event's time is its commit. One in a gap has only the state of its own place in the graph.
pub async fn read(reader: &Reader, page: &[Entry], extent: Extent) -> Result<Vec<Arc<Event>>> {
    let mut page = Vec::from_iter(page);
    page.sort_unstable_by_key(|entry| entry.cursor);
    let Some(&newest) = page.last() else { return Ok(Vec::new()) };
    // A user sees their own removal even where its time is hidden from them, so the commit's rules hold for it.
    let removes_reader = |event: &Event| {
        matches!(event.membership, Some(Membership::Leave | Membership::Ban))
            && event.state_key.as_deref() == Some(reader.user.as_str())
    };
    let is_live = |entry: &&Entry| entry.cursor.index >= 0 || removes_reader(&entry.event.event);
    let last_of_each = BTreeMap::from_iter(page.iter().map(|it| (&it.event.event.sender, *it)));
    let (live, past): (Vec<_>, Vec<_>) = last_of_each.into_values().partition(is_live);

    let mut state = Vec::new();
    if is_live(&newest) {
        let senders = live.iter().map(|it| StateKey::member(&it.event.event.sender)).collect();
        let select = match extent {
            Extent::Senders => Select::Keys(senders),
            Extent::NonMembersAndSenders => Select::NonMembersAnd(senders),
            Extent::All => Select::All,
        };
        state = reader.state(Some(newest.cursor.position), select).await?;
        if past.is_empty() || extent == Extent::All {
            return Ok(state);
        }
    }
    let id = |entry: &Entry| entry.event.event.id.clone();
    let query = ReadPastState {
        room: reader.room.clone(),
        senders_of: past.into_iter().map(id).collect(),
        after: (!is_live(&newest) && extent != Extent::Senders).then(|| id(newest)),
        members: extent == Extent::All,
    };
    state.extend(reader.read(query).await?);
    Ok(state)
}
