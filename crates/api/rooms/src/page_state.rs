//! The state that comes with a page of the timeline: that of the page's own time.

use std::{collections::BTreeMap, sync::Arc};

use halyard_answer::PageToken;
use halyard_model::{Cursor, Error, Event, Membership, Position, Result, StateKey};
use halyard_protocol::{
    gaps::ReadPastState,
    history::{Entry, ReadTimeline},
};

use crate::reader::{Reader, Select};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extent {
    Senders,
    NonMembersAndSenders,
    All,
}

/// A user sees a sticky event, or their own removal, even where its time is hidden from them. Then the
/// commit's rules hold for it.
fn is_live(reader: &Reader, entry: &Entry) -> bool {
    let event = &entry.event.event;
    entry.cursor.index >= 0
        || !reader.viewer().sees_time_of(entry)
        || matches!(event.membership, Some(Membership::Leave | Membership::Ban))
            && event.state_key.as_deref() == Some(reader.user.as_str())
}

/// The position whose state comes with `page`, unless it ends in a gap.
pub fn position(reader: &Reader, page: &[Entry]) -> Option<Position> {
    let newest = page.iter().max_by_key(|entry| entry.cursor)?;
    is_live(reader, newest).then_some(newest.cursor.position)
}

/// A live event's time is its commit. One in a gap has only the state of its own place in the graph.
pub async fn read(reader: &Reader, page: &[Entry], extent: Extent) -> Result<Vec<Arc<Event>>> {
    let mut page = Vec::from_iter(page);
    page.sort_unstable_by_key(|entry| entry.cursor);
    let Some(&newest) = page.last() else { return Ok(Vec::new()) };
    let is_live = |entry: &&Entry| is_live(reader, entry);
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

/// Where the state at a token is to be had.
pub enum Time {
    Position(Position),
    /// That of the event before the token in its gap, or of the next if none has been fetched.
    Beside(Box<Entry>),
}

/// A commit that follows a gap brings all that changed in the gap. So the end of that gap has the commit's
/// state, as any point inside the commit does.
pub async fn time_of(reader: &Reader, token: PageToken) -> Result<Time> {
    let (point, reach) = (token.lower_bound(), reader.reach().await?);
    if point.index >= 0 || point.position > reach {
        return Ok(Time::Position(token.position()));
    }
    let nearest = async |after, before, backwards| {
        let query = ReadTimeline { room: reader.room.clone(), after, before, backwards, limit: 1 };
        Ok::<_, Error>(reader.read(query).await?.entries.pop())
    };
    let last = match point.index < Cursor::END_OF_GAP {
        true => nearest(Cursor::start_of(point.position), token.upper_bound(), true).await?,
        false => None,
    };
    let entry = match last.filter(|it| !it.event.event.is_purged()) {
        Some(last) => Some(last),
        None => nearest(point, Cursor::end_of(point.position), false).await?,
    };
    Ok(match entry {
        Some(entry) if entry.cursor.index < 0 => Time::Beside(entry.into()),
        Some(entry) if entry.gap => Time::Position(point.position),
        _ => Time::Position(token.position()),
    })
}
