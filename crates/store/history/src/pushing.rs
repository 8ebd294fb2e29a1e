//! All that push rules need of a room's next events, in one read.

use halyard_model::{Result, StateKey};
use halyard_partition::View;
use halyard_protocol::{
    history::Page,
    push::{ReadSurroundings, ReadToPush, Surroundings},
};

use crate::{hide_erased, late, state, timeline, totals};

const KINDS: [&str; 4] =
    ["m.room.create", "m.room.power_levels", "m.room.name", "m.room.canonical_alias"];

pub fn read(view: &View, ReadToPush(query): ReadToPush) -> Result<(Page, Vec<Surroundings>)> {
    let room = query.room.clone();
    let mut page = timeline::read_timeline(view, query.clone())?;
    late::add_notices(view, &query, &mut page);
    let around = page.entries.iter().take_while(|_| view.has_time()).map(|entry| {
        let (at, sender) = (entry.cursor.position, entry.event.event.sender.clone());
        read_surroundings(view, ReadSurroundings { room: room.clone(), at, sender })
    });
    let around = around.collect::<Result<_>>()?;
    Ok((page, around))
}

pub fn read_surroundings(view: &View, query: ReadSurroundings) -> Result<Surroundings> {
    let (room, at) = (&query.room, view.commit_at(query.at));
    let keys = KINDS.map(|kind| StateKey::new(kind, "")).into_iter();
    let keys = keys.chain([StateKey::member(&query.sender)]);
    let mut state = Vec::from_iter(keys.filter_map(|key| state::event_at(view, room, &key, at)));
    hide_erased(view, room, &mut state);
    Ok(Surroundings { joined: totals::at(view, room, at).joined, state })
}
