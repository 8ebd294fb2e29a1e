//! Finds the gap of our absence from a room, for events that may lie in it.

use halyard_graph::Server;
use halyard_history::read_event;
use halyard_model::{Position, Result};
use halyard_partition::View;
use halyard_protocol::{forks::ReadAbsence, history::ReadEvent};

use crate::queries::read;

pub fn read_absence(
    server: &Server,
    view: &View,
    ReadAbsence { room, events }: ReadAbsence,
) -> Result<Option<Position>> {
    let rejoin = read(server, view, &room, |graph| Ok(graph.rejoin_that_may_follow(&events)))?;
    let Some(event) = rejoin.flatten() else { return Ok(None) };
    Ok(read_event(view, ReadEvent { room, event })?.map(|listed| listed.cursor.position))
}
