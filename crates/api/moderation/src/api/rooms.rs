//! Looking at rooms, and getting into them.

pub mod shutting;

use std::sync::Arc;

use halyard_model::{Error, Event, Json, Membership, Result};
use halyard_protocol::{
    accounts::ReadCredentials,
    history::ReadState,
    oversight::{RankRooms, RoomFact},
};
use ruma::{OwnedRoomId, OwnedUserId, RoomId};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Answer, Call, Direction, RawAnswer, answer, done, event_json, with};

const LISTED: [RoomFact; 15] = {
    use RoomFact::*;
    [
        RoomId,
        Name,
        CanonicalAlias,
        JoinedMembers,
        JoinedLocalMembers,
        Version,
        Creator,
        Encryption,
        Federatable,
        Public,
        JoinRules,
        GuestAccess,
        HistoryVisibility,
        StateEvents,
        RoomType,
    ]
};

pub async fn list(call: Call) -> Answer {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Wanted {
        search_term: String,
        public_rooms: Option<bool>,
        empty_rooms: Option<bool>,
        order_by: RoomFact,
    }
    let Wanted {
        search_term: term,
        public_rooms: is_listed,
        empty_rooms: is_empty,
        order_by: order,
    } = call.query()?;
    let window = call.window(Direction::Forwards)?;
    let query = RankRooms { term, is_listed, is_empty, order, window };
    let (page, total) = crate::find_rooms(call.cluster(), query, &LISTED).await?;
    let rooms = Vec::from_iter(page.iter().map(facts_in));
    let list = json!({"rooms": rooms, "offset": window.from, "total_rooms": total});
    let previous = (window.from > 0).then(|| window.from.saturating_sub(window.limit));
    answer(with(with(list, "next_batch", window.next(total)), "prev_batch", previous))
}

pub async fn get(call: Call) -> Answer {
    let facts = [&LISTED[..], &[RoomFact::Topic, RoomFact::Avatar]].concat();
    let found = crate::room(call.cluster(), &call.argument::<OwnedRoomId>(0)?, &facts).await?;
    answer(facts_in(&found))
}

/// They are a few short texts and numbers.
fn facts_in(room: &Json) -> Value {
    room.parse().expect("all valid JSON reads as a value")
}

async fn known_room(call: &Call) -> Result<OwnedRoomId> {
    let room: OwnedRoomId = call.argument(0)?;
    crate::room(call.cluster(), &room, &[]).await.map(|_| room)
}

async fn current_state(call: &Call, room: &RoomId, non_members: bool) -> Result<Vec<Arc<Event>>> {
    let (log, room, keys) = (call.ctx.feed.fresh().await?, room.into(), Vec::new());
    let query =
        ReadState { room, at: log.position, non_members, members: true, keys, deleted: false };
    Ok(call.cluster().read(&log, query).await?.events)
}

async fn joined(call: &Call, room: &RoomId) -> Result<Vec<OwnedUserId>> {
    let mut members = current_state(call, room, false).await?;
    members.retain(|event| event.membership == Some(Membership::Join));
    Ok(members.iter().filter_map(|event| event.state_key.as_deref()?.try_into().ok()).collect())
}

pub async fn members(call: Call) -> Answer {
    let members = joined(&call, &known_room(&call).await?).await?;
    answer(json!({"members": members, "total": members.len()}))
}

pub async fn state(call: Call) -> RawAnswer {
    #[derive(Deserialize)]
    struct Wanted {
        r#type: Option<String>,
    }
    let (room, wanted): (_, Wanted) = (known_room(&call).await?, call.query()?);
    let mut events = current_state(&call, &room, true).await?;
    events.retain(|event| wanted.r#type.as_ref().is_none_or(|kind| *kind == event.kind));
    Ok(Json::object([("state", Json::array(events.iter().map(|it| event_json(it, &room))))]).into())
}

/// The account that the body names, or else the admin's own.
async fn named_user(call: &Call) -> Result<OwnedUserId> {
    #[derive(Deserialize)]
    struct Body {
        user_id: Option<OwnedUserId>,
    }
    let user = call.require_local(call.body::<Body>()?.user_id.unwrap_or(call.admin.clone()))?;
    match call.read(ReadCredentials { user: user.clone() }).await? {
        Some(credentials) if !credentials.deactivated => Ok(user),
        _ => Err(Error::not_found(format!("{user} has no active account"))),
    }
}

pub async fn join(call: Call) -> Answer {
    let (user, room) = (named_user(&call).await?, call.argument(0)?);
    answer(
        json!({"room_id": halyard_room_api::force_join(&call.ctx, &call.admin, &user, room).await?}),
    )
}

pub async fn make_admin(call: Call) -> Answer {
    let (user, room) = (named_user(&call).await?, call.argument(0)?);
    halyard_room_api::make_room_admin(&call.ctx, &user, room).await.map(done)
}
