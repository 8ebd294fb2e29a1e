//! What becomes of a shut-out server's messages, which other servers of a room still pass on.
//!
//! They are stored whole and [hidden](halyard_model::Event::is_hidden), so that we change nothing for
//! the users of other servers. State and redactions must act here as they do elsewhere.

use std::collections::BTreeSet;

use halyard_http::Services;
use halyard_identity::rules_of;
use halyard_model::{Added, Result, SignedEvent};
use halyard_peers::by_size;
use halyard_protocol::rooms::{FindHidden, ReadRoomVersion, ReceiveEvents, ShowHidden};
use itertools::Itertools;
use ruma::{
    OwnedEventId, OwnedServerName, OwnedUserId, RoomId, room_version_rules::RoomVersionRules,
};
use serde::{Deserialize, de::IgnoredAny};

use crate::room::not_resident;

/// The server that wrote an event, if that is a message.
pub fn author_of_message(event: &SignedEvent) -> Option<OwnedServerName> {
    #[derive(Deserialize)]
    struct Heading {
        #[serde(rename = "type")]
        kind: String,
        state_key: Option<IgnoredAny>,
        sender: OwnedUserId,
    }

    let Heading { kind, state_key, sender } = event.pdu.parse().ok()?;
    (state_key.is_none() && kind != "m.room.redaction").then(|| sender.server_name().to_owned())
}

/// Every request that may bring a message, or its content, must pass this.
pub async fn mark(services: &Services, request: ReceiveEvents) -> Result<ReceiveEvents> {
    let policy = services.peers.policy().await?;
    if policy.admits_all() {
        return Ok(ReceiveEvents { shut_out: Added::new(BTreeSet::new()), ..request });
    }
    let bytes = request.events.iter().chain(&request.outliers).map(|it| it.pdu.as_str().len());
    let finding = by_size(bytes.sum(), move || {
        let authors = request.events.iter().chain(&request.outliers).filter_map(author_of_message);
        (BTreeSet::from_iter(authors), request)
    });
    let (mut servers, mut request) = finding.await;
    servers.retain(|server| *server != services.server_name && policy.admit(server).is_err());
    request.shut_out = Added::new(servers);
    Ok(request)
}

pub async fn rules(services: &Services, room: &RoomId) -> Result<RoomVersionRules> {
    let version = services.read(ReadRoomVersion { room: room.into() }).await?;
    rules_of(&version.ok_or_else(|| not_resident(room))?)
}

/// Shows those of `events` that are hidden although their servers are admitted again. Returns whether
/// there were any.
pub async fn show_admitted(
    services: &Services,
    room: &RoomId,
    events: Vec<OwnedEventId>,
) -> Result<bool> {
    if events.is_empty() {
        return Ok(false);
    }
    let hidden = services.read(FindHidden { room: room.into(), events }).await?;
    let policy = services.peers.policy().await?;
    let by_server = hidden.into_iter().into_group_map().into_iter();
    let admitted = by_server.filter(|(server, _)| policy.admit(server).is_ok());
    let events = Vec::from_iter(admitted.flat_map(|(_, events)| events));
    if events.is_empty() {
        return Ok(false);
    }
    services.cluster.write(ShowHidden { room: room.into(), events }).await.map(|()| true)
}
