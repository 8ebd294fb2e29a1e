//! Has our clients ask again for the devices of members whose own server did not know that they had joined.
//!
//! If the answer to its `send_join` is lost, Synapse takes the join for failed, and tells the room of no
//! device. It finds that user joined when it next comes in through a host, and does not make up for that.

use halyard_http::Services;
use halyard_model::Result;
use halyard_protocol::{forks::ReadJoinedBefore, history::NoteKeyChange};
use ruma::{OwnedEventId, RoomId};

/// For `joins` that a host has taken or passed on, which a server that knows itself in the room does not need.
pub async fn doubt_devices(
    services: &Services,
    room: &RoomId,
    joins: Vec<OwnedEventId>,
) -> Result<()> {
    if joins.is_empty() {
        return Ok(());
    }
    for user in services.read(ReadJoinedBefore { room: room.into(), joins }).await? {
        services.cluster.write(NoteKeyChange { room: room.into(), user }).await?;
    }
    Ok(())
}
