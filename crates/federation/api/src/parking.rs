//! Puts events into their room's [inbox](halyard_protocol::inbox).

use halyard_http::Services;
use halyard_model::{Error, Json, Result};
use halyard_protocol::{
    errands::PassOver,
    inbox::{Awaits, Park, Tray},
};
use ruma::RoomId;

use crate::{
    branch::Branch,
    fetch::{Fetch, unless_refused},
};

/// A server that is over its quota is put off, and so keeps the events itself.
pub async fn park(services: &Services, park: Park) -> Result<()> {
    if park.events.is_empty() {
        return Ok(());
    }
    services.cluster.write(park).await.map_err(Error::unavailable)
}

/// Stores what waits behind a branch that is about to be committed. Once it is, a repeat fetches nothing,
/// and so would not find those events again.
pub async fn park_ahead(fetch: &Fetch<'_>, branch: &Branch) -> Result<()> {
    let events = branch.waiting().events.into_iter().rev().map(|event| event.pdu).collect();
    let tray = Tray::new(&fetch.room, &fetch.server, Awaits::Answer);
    park(fetch.services, Park { tray, events, is_quiet: true }).await
}

/// Tells the room of the unchecked events that lie just behind a branch, and returns them, oldest first.
pub async fn pass_over(services: &Services, room: &RoomId, branch: &Branch) -> Result<Vec<Json>> {
    let events = branch.waiting().events;
    let pdus = Vec::from_iter(events.iter().rev().map(|event| event.pdu.clone()));
    if !events.is_empty() {
        unless_refused(services.cluster.write(PassOver { room: room.into(), events }).await)?;
    }
    Ok(pdus)
}
