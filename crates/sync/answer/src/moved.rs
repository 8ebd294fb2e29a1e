//! The state of a large room for a device that comes with Synapse's token.
//!
//! Another reset has every member, as nothing is known of what its client holds. After a move all of a
//! room's members come at once, so that would cost the square of their number. But Synapse's token
//! says how far its device had come, so a lazy one is sent only the members who have changed since.

use std::sync::Arc;

use halyard_model::{Position, Result};
use halyard_protocol::{At, moving::MemberChanges};

use crate::{Merged, Question, RoomSource, Selection, Shown, Step};

/// As of `at`. `None` if the device needs all that any reset has.
pub(crate) async fn state_after_move(
    question: &Question<'_>,
    room: &impl RoomSource,
    ordering: i64,
    at: Position,
) -> Result<Option<Merged<Arc<Shown>>>> {
    if room.totals(question.upto).await?.joined as usize <= MemberChanges::SMALL_ROOM {
        return Ok(None);
    }
    let changes = room.member_changes().await?;
    let Some(At { position: cut, value: changes }) = &*changes else { return Ok(None) };
    let Some(mut missed) = changes.missed_at(ordering).map(Vec::from_iter) else { return Ok(None) };
    // If its user was out at the token, what it holds is from an earlier stay.
    let has_moved = question.viewer(room).memberships.last().is_some_and(|own| own.position > *cut);
    if has_moved || missed.contains(&question.user.as_str()) {
        return Ok(None);
    }
    let (mut state, is_lazy) = (Merged::default(), question.filter.is_lazy());
    if is_lazy {
        if *cut < at {
            state = Step::fold(&room.steps(*cut, at).await?);
        }
        missed.sort_unstable();
        missed.dedup();
        state.extend(room.members(at, &missed).await?);
    }
    state.overlay(room.state(at, Selection::WithDeleted { members: !is_lazy }).await?);
    Ok(Some(state))
}
