//! Gives a server redacted copies of what [erased users](halyard_protocol::erased_users) wrote, unless it was
//! in the room when they were erased.

use halyard_http::Services;
use halyard_identity::{pruned, rules_of};
use halyard_model::{Result, SignedEvent};
use halyard_peers::by_size;
use halyard_protocol::{
    erased_users::{ReadErasedUsers, is_removal, subject},
    rooms::{GraphEvents, ReadRoomVersion},
};
use ruma::{OwnedUserId, RoomId, ServerName};
use serde::Deserialize;
use serde_json::Value;

#[derive(Deserialize)]
struct Heading {
    #[serde(rename = "type")]
    kind: String,
    state_key: Option<String>,
    sender: OwnedUserId,
}

pub async fn hide_erased(
    services: &Services,
    room: &RoomId,
    server: &ServerName,
    mut served: GraphEvents,
) -> Result<GraphEvents> {
    let frontier = services.feed.current();
    let query = ReadErasedUsers { room: room.into(), server: server.into() };
    let erased = services.cluster.read(&frontier, query).await?;
    if erased.is_empty() {
        return Ok(served);
    }
    let version = services.cluster.read(&frontier, ReadRoomVersion { room: room.into() }).await?;
    let Some(rules) = version.as_ref().map(rules_of).transpose()? else { return Ok(served) };
    let erased_copy = move |event: &SignedEvent| {
        let Heading { kind, state_key, sender } = event.pdu.parse().ok()?;
        subject(&kind, state_key.as_deref(), &sender).filter(|user| erased.contains(*user))?;
        let membership = event.pdu.parse::<Value>().ok()?["content"]["membership"].take();
        let membership = state_key.as_ref().and(serde_json::from_value(membership).ok());
        if is_removal(membership, state_key.as_deref(), &sender) {
            return None;
        }
        Some(pruned(&event.pdu.parse().ok()?, &rules)?.to_json())
    };
    let bytes =
        served.events.iter().chain(&served.auth_chain).map(|it| it.pdu.as_str().len()).sum();
    let hiding = by_size(bytes, move || {
        for event in served.events.iter_mut().chain(&mut served.auth_chain) {
            if let Some(copy) = erased_copy(event) {
                event.pdu = copy;
            }
        }
        served
    });
    Ok(hiding.await)
}
