//! Says what a gap in a room's timeline has left unsettled.

pub mod background;
pub mod migration;

use std::sync::Arc;

use halyard_graph::Server;
use halyard_model::{Event, Result};
use halyard_partition::View;
use halyard_protocol::{
    gaps::{IsOwed, ReadIfMissing, ReadPastState},
    rooms::{FindStripped, Moment, Question, ReadQuestions},
};
use ruma::OwnedEventId;

use crate::queries::read;

pub fn read_if_missing(
    server: &Server,
    view: &View,
    query: ReadIfMissing,
) -> Result<Option<Moment>> {
    let end = read(server, view, &query.room, |graph| {
        Ok(graph
            .end_of_missing_history()
            .filter(|end| end.depth > 0 && !graph.holds(&query.event, true)))
    });
    Ok(end?.flatten())
}

pub fn is_owed(server: &Server, view: &View, query: IsOwed) -> Result<bool> {
    let is_owed =
        read(server, view, &query.room, |graph| Ok(graph.owes(&query.server, &query.event)));
    Ok(is_owed? == Some(true))
}

pub fn read_past_state(
    server: &Server,
    view: &View,
    query: ReadPastState,
) -> Result<Vec<Arc<Event>>> {
    let mut state =
        read(server, view, &query.room, |graph| Ok(graph.past_state(&query)))?.unwrap_or_default();
    halyard_history::hide_erased(view, &query.room, &mut state);
    Ok(state)
}

pub fn read_questions(
    server: &Server,
    view: &View,
    ReadQuestions { room, user, events }: ReadQuestions,
) -> Result<Vec<Question>> {
    let questions = read(server, view, &room, |graph| {
        let events = events.iter().take_while(|_| view.has_time());
        Ok(events.filter_map(|event| graph.questions_about(event, &user)).flatten().collect())
    });
    Ok(questions?.unwrap_or_default())
}

pub fn find_stripped(
    server: &Server,
    view: &View,
    FindStripped { room, mut events }: FindStripped,
) -> Result<Vec<OwnedEventId>> {
    let stripped = read(server, view, &room, |graph| {
        events.retain(|id| graph.is_restorable(id));
        Ok(events)
    });
    Ok(stripped?.unwrap_or_default())
}
