//! A room in which the members of one that was shut are told why, and cannot speak.

use halyard_http::Services;
use halyard_model::{Json, Membership, Result};
use halyard_protocol::{
    accounts::{Likeness, ReadLikenesses},
    rooms::{CreateRoom, Draft, SendEvent, SendEvents},
};
use ruma::{
    OwnedRoomId, OwnedUserId, RoomId, UserId,
    api::client::room::create_room::v3::{Request, RoomPreset},
};
use serde_json::json;

use crate::{create::create_event, membership::MemberChange, new_room::NewRoom};

const JOINS_A_COMMIT: usize = 256;

pub async fn create_notice_room(
    services: &Services,
    creator: &UserId,
    name: String,
    message: String,
) -> Result<OwnedRoomId> {
    let mut request = Request::new();
    (request.name, request.preset) = (Some(name), Some(RoomPreset::PublicChat));
    request.power_level_content_override = Some((&Json::of(&json!({"users_default": -10}))).into());
    let new_room = NewRoom::new(&request, creator)?;
    let (room, create) = create_event(services, &new_room)?;
    let join = MemberChange::own(creator, Membership::Join, None).draft(services).await?;
    let (drafts, version) = (new_room.drafts(join.content, None)?, new_room.version);
    services.cluster.write(CreateRoom { room: room.clone(), version, create, drafts }).await?;

    let content = Json::of(&json!({"msgtype": "m.text", "body": message}));
    let (sender, kind) = (creator.into(), "m.room.message".into());
    let draft = Draft { sender, kind, state_key: None, content };
    services.cluster.write(SendEvent::new(room.clone(), draft)).await?;
    Ok(room)
}

/// Joins local users to such a room.
pub async fn gather_in(services: &Services, room: &RoomId, users: &[OwnedUserId]) -> Result<()> {
    for some in users.chunks(JOINS_A_COMMIT) {
        let (cluster, log) = (&services.cluster, services.feed.current());
        let likenesses = cluster.read_each(&log, some.into(), |users| ReadLikenesses { users });
        let joins = some.iter().zip(likenesses.await?).filter_map(|(user, likeness)| {
            let Likeness::Profile(profile) = likeness? else { return None };
            Some(MemberChange::own(user, Membership::Join, None).draft_with(profile.value))
        });
        let joins = SendEvents::new(room.into(), joins.collect());
        cluster.write(joins).await?;
    }
    Ok(())
}
