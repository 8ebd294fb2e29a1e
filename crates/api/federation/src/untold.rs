//! Waits until a server knows that we are in a room, and then has our clients ask for its users' devices again.
//!
//! Synapse tells only the servers that it has in the room of a change of devices, and never makes up for that. It may
//! write nothing that would show when it knows better, so we [ask](crate::standing).

use halyard_http::Services;
use halyard_model::Result;
use halyard_protocol::errands::{ReadLocalMember, RefreshDevices, Untold};
use ruma::{OwnedServerName, RoomId};

use crate::{
    room::servers,
    standing::{Answer, Question, Template},
};

/// Returns the items that are left.
pub async fn refresh_devices(
    services: &Services,
    room: &RoomId,
    server: OwnedServerName,
    untold: Vec<Untold>,
) -> Result<Vec<Untold>> {
    let member = services.read(ReadLocalMember { room: room.into() }).await?;
    let is_there = servers(services, room).await?.contains(&server);
    let Some(member) = member.filter(|_| is_there) else { return Ok(Vec::new()) };
    let answer = Question { services, room, user: &member }.ask(&server).await;
    let Ok(Answer::Template(Template { auth_events, prev_events })) = answer else {
        return Ok(untold);
    };
    let room = room.into();
    let refresh = RefreshDevices { room, server, member, auth_events, prev_events, untold };
    services.cluster.write(refresh).await
}
