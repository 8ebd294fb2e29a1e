//! The state that is read for a user who is outside a room. Anyone can invite a user, or ban them, in any number
//! of rooms, so an answer that is paged holds none of these contents.

use std::sync::Arc;

use halyard_model::{Position, Result, StateKey};

use crate::{OUTLINE, RoomSource, Selection, Shown, StateList};

/// As [`RoomSource::members`].
pub(crate) async fn member(
    room: &impl RoomSource,
    at: Position,
    user: &str,
) -> Result<Option<Arc<Shown>>> {
    if !room.is_paged() {
        return Ok(room.members(at, &[user]).await?.pop());
    }
    let read = Box::pin(room.to_pass_on(at, vec![StateKey::member(user)])).await?;
    Ok(read.items().first().cloned())
}

pub(crate) async fn outline(room: &impl RoomSource, at: Position) -> Result<Arc<StateList>> {
    match room.is_paged() {
        true => Box::pin(room.to_pass_on(at, OUTLINE.map(|it| StateKey::new(it, "")).into())).await,
        false => room.state(at, Selection::Outline).await,
    }
}
