//! Whose device keys a client must fetch again, and whose it can stop tracking.
//!
//! This follows deltas and key changes in encrypted rooms. It never looks at timeline events or at
//! the filter, so a member who comes or goes by resolution alone counts like any other.

use std::sync::Arc;

use halyard_model::{Membership, Position, Result};
use ruma::{OwnedUserId, ServerName, UserId};

use crate::{
    Few, Merged, RoomSource, Since, Step, Viewer,
    paged::{owned, state_range},
    source::read_each,
    step::ENCRYPTION,
};

/// Whether our clients may meet a user's id outside an event. One from another server must be
/// [of the spec's grammar](https://spec.matrix.org/latest/appendices/#historical-user-ids).
pub fn may_be_named(user: &UserId, ours: &ServerName) -> bool {
    user.validate_historical().is_ok() || user.server_name() == ours
}

/// No user is in both lists.
#[derive(Debug, Default)]
pub struct DeviceLists {
    pub changed: Merged<OwnedUserId>,
    pub left: Merged<OwnedUserId>,
}

/// What happened to keys in a range, and no room has noted.
#[derive(Clone, Copy, Default)]
pub struct KeyNews {
    pub own_changed: bool,
    /// History was lost, and with it perhaps anyone's change.
    pub may_be_lost: bool,
}

impl KeyNews {
    /// The rooms that changed after this position bear on a range that begins after `start`.
    pub fn rooms_after(self, start: Position) -> Position {
        if self.may_be_lost { Position(0) } else { start }
    }
}

impl DeviceLists {
    /// `rooms` must include those that [`KeyNews::rooms_after`] names.
    pub async fn work_out(
        user: &UserId,
        since: Since,
        upto: Position,
        rooms: &[impl RoomSource],
        news: KeyNews,
    ) -> Result<Self> {
        let after = match since {
            Since::Nothing => return Ok(Self::default()),
            Since::Position(position) => position,
            Since::LostEpoch => Position(0),
        };
        let (mut changed, mut left) = (Few::new(), Few::new());
        let read = |room| Self::of_room(room, user, after, upto, news);
        let take = |lists: Self| {
            changed.push(lists.changed);
            left.push(lists.left);
        };
        read_each(rooms, read, take).await?;
        let mut all = Self { changed: Merged::fold(changed), left: Merged::fold(left) };
        if news.own_changed || news.may_be_lost || since == Since::LostEpoch {
            all.changed.extend([user.to_owned()]);
        }
        all.left.subtract(&all.changed);
        all.left.remove((user.as_str(), ""));
        for layer in all.changed.layers().iter_mut().chain(all.left.layers()) {
            let odd = layer.list().odd_items();
            let hidden = odd.filter(|(_, other)| !may_be_named(other, user.server_name()));
            Vec::from_iter(hidden.map(|(place, _)| place))
                .into_iter()
                .for_each(|it| layer.leave_out(it));
        }
        Ok(all)
    }

    /// A user in `changed` is in this room at `upto`, so no other room can rightly say `left`.
    async fn of_room(
        room: &impl RoomSource,
        user: &UserId,
        after: Position,
        upto: Position,
        news: KeyNews,
    ) -> Result<Self> {
        let viewer = Viewer { user, memberships: room.memberships() }.upto(upto);
        let (mut lists, tokens) = (Self::default(), [after, upto]);
        let [was_joined, is_joined] =
            tokens.map(|position| viewer.membership_at(position) == Some(Membership::Join));
        let stay_end = viewer.last_stay_end().filter(|end| *end > after);
        if !is_joined {
            if let Some(end) = stay_end.filter(|_| was_joined)
                && room.totals(after).await?.encrypted
            {
                let users = room.present(after).await?.into();
                lists.left = Box::pin(unshared(room, users, end, tokens)).await?;
            }
            return Ok(lists);
        }

        if !room.totals(upto).await?.encrypted {
            return Ok(lists);
        }
        let steps = match was_joined {
            true if room.is_paged() => Box::pin(as_one_step(room, after, upto)).await?,
            true => room.steps(after, upto).await?,
            false => Few::new(),
        };
        let mut states = steps.iter().filter_map(|step| step.state.as_ref());
        let encryption_changed = states.any(|state| state.get(ENCRYPTION).is_some());
        // Each user stays only in the list of what they did last.
        let moves = steps.iter().flat_map(|step| [&step.rekeyed, &step.departed]);
        lists.changed = Merged::fold(moves.flatten().cloned());
        let mut left = Vec::new();
        for step in &steps {
            if let Some(users) = step.departed.as_ref().map(|users| lists.changed.take(users)) {
                left.push(Box::pin(unshared(room, users, step.position, tokens)).await?);
            }
        }
        lists.left = Merged::fold(left);
        if !was_joined || stay_end.is_some() || encryption_changed || news.may_be_lost {
            // A room may note no change of keys while the user is out, or before it is encrypted.
            lists.changed.overlay(room.present(upto).await?);
        }
        Ok(lists)
    }
}

/// With only what bears on keys.
async fn as_one_step(
    room: &impl RoomSource,
    after: Position,
    upto: Position,
) -> Result<Few<Arc<Step>>> {
    let range = state_range(room, Some(after), upto, None);
    let (state, _) = room.among(range, owned([ENCRYPTION])).await?;
    let step = Step::of_moves(upto, Some(state), &room.moves(after, upto).await?);
    Ok([Arc::new(step)].into_iter().collect())
}

/// Those of `users`, with whom `room` is not shared from `at` on, who share no other.
async fn unshared(
    room: &impl RoomSource,
    mut users: Merged<OwnedUserId>,
    at: Position,
    tokens: [Position; 2],
) -> Result<Merged<OwnedUserId>> {
    for layer in users.layers().iter_mut().filter(|layer| layer.len() > 0) {
        let elsewhere = room.still_shared(layer.list(), at, tokens).await?;
        elsewhere.into_iter().for_each(|place| layer.leave_out(place));
    }
    Ok(users)
}
