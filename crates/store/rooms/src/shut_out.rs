//! The [hidden](halyard_model::Event::is_hidden) messages of servers that were shut out.

use halyard_graph::Server;
use halyard_model::Result;
use halyard_partition::{Txn, View};
use halyard_protocol::rooms::{FindHidden, ShowHidden};
use ruma::{OwnedEventId, OwnedServerName};

use crate::{queries::read, turn::Turn};

pub fn find(
    server: &Server,
    view: &View,
    FindHidden { room, events }: FindHidden,
) -> Result<Vec<(OwnedServerName, OwnedEventId)>> {
    let hidden = read(server, view, &room, |graph| {
        Ok(events.into_iter().filter_map(|id| Some((graph.author_if_hidden(&id)?, id))).collect())
    });
    Ok(hidden?.unwrap_or_default())
}

pub fn show(server: &Server, txn: &mut Txn, ShowHidden { room, events }: ShowHidden) -> Result<()> {
    Turn::new(server, txn, &room).run(|graph| {
        graph.show_hidden(&events);
        Ok(())
    })
}
