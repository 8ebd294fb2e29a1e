//! Whose device keys a client must fetch again, and whose it can stop tracking.
//!
//! This follows deltas and key changes in encrypted rooms. It never looks at timeline events or at
//! the filter, so a member who comes or goes by resolution alone counts like any other.

use std::sync::Arc;

use halyard_model::{Membership, Position, Result};
use ruma::{OwnedUserId, UserId};

use crate::{
    Few, Merged, RoomSource, Since, UserList, Viewer, list::Item, source::read_each,
    step::ENCRYPTION,
};

/// No user is in both lists.
#[derive(Debug, Default)]
pub struct DeviceLists {
    pub changed: Merged<OwnedUserId>,
    pub left: Merged<OwnedUserId>,
}

impl DeviceLists {
    /// `rooms` must include every room in which anything changed in the range.
    pub async fn work_out(
        user: &UserId,
        since: Since,
        upto: Position,
        rooms: &[impl RoomSource],
        own_keys_changed: bool,
    ) -> Result<Self> {
        let mut all = Self::default();
        let after = match since {
            Since::Nothing => return Ok(all),
            Since::Position(position) => position,
            Since::LostEpoch => Position(0),
        };
        let read = |room| Self::of_room(room, user, after, upto);
        let take = |lists: Self| {
            all.changed.overlay(lists.changed);
            all.left.overlay(lists.left);
        };
        read_each(rooms, read, take).await?;
        if own_keys_changed || since == Since::LostEpoch {
            all.changed.extend([user.to_owned()]);
        }
        all.left.subtract(&all.changed);
        all.left.remove((user.as_str(), ""));
        Ok(all)
    }

    /// A user in `changed` is in this room at `upto`, so no other room can rightly say `left`.
    async fn of_room(
        room: &impl RoomSource,
        user: &UserId,
        after: Position,
        upto: Position,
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
                Box::pin(lists.part_from(room, room.present(after).await?, end, tokens)).await?;
            }
            return Ok(lists);
        }

        if !room.totals(upto).await?.encrypted {
            return Ok(lists);
        }
        let steps = if was_joined { room.steps(after, upto).await? } else { Few::new() };
        let mut states = steps.iter().filter_map(|step| step.state.as_ref());
        let encryption_changed = states.any(|state| state.get(ENCRYPTION).is_some());
        for step in &steps {
            if let Some(users) = &step.rekeyed {
                lists.left.subtract(&users.clone().into());
                lists.changed.overlay(users.clone());
            }
            if let Some(users) = &step.departed {
                Box::pin(lists.part_from(room, users.clone(), step.position, tokens)).await?;
            }
        }
        if !was_joined || stay_end.is_some() || encryption_changed {
            // A room may note no change of keys while the user is out, or before it is encrypted.
            lists.changed.overlay(room.present(upto).await?);
        }
        Ok(lists)
    }

    /// Notes that from `at` on, `room` is no longer shared with `users`.
    async fn part_from(
        &mut self,
        room: &impl RoomSource,
        users: Arc<UserList>,
        at: Position,
        tokens: [Position; 2],
    ) -> Result<()> {
        let elsewhere = room.still_shared(&users, at, tokens).await?;
        let mut gone = Merged::from(users);
        self.changed.subtract(&gone);
        elsewhere.iter().for_each(|user| gone.remove(user.key()));
        self.left.overlay(gone);
        Ok(())
    }
}
