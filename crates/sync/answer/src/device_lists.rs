//! Whose device keys a client must fetch again, and whose it can stop tracking.
//!
//! This follows deltas and key changes in encrypted rooms. It never looks at timeline events or at
//! the filter, so a member who comes or goes by resolution alone counts like any other.

use std::sync::Arc;

use halyard_model::{Membership, Position, Result};
use ruma::{OwnedUserId, UserId};

use crate::{
    Merged, RoomSource, Since, UserList, Viewer, list::Item, source::read_each, step::ENCRYPTION,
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

    async fn of_room(
        room: &impl RoomSource,
        user: &UserId,
        after: Position,
        upto: Position,
    ) -> Result<Self> {
        let viewer = Viewer { user, memberships: room.memberships() }.upto(upto);
        let mut lists = Self::default();
        let joined_at = |position| viewer.membership_at(position) == Some(Membership::Join);
        let meets_everyone = match (joined_at(after), joined_at(upto), viewer.last_stay_end()) {
            (true, true, _) => {
                let mut encryption_changed = false;
                for step in room.steps(after, upto).await? {
                    let state = step.state.as_ref();
                    encryption_changed |=
                        state.is_some_and(|state| state.get(ENCRYPTION).is_some());
                    if let Some(users) = &step.rekeyed {
                        lists.left.subtract(&users.clone().into());
                        lists.changed.overlay(users.clone());
                    }
                    if let Some(users) = &step.departed {
                        Box::pin(lists.part_from(
                            room,
                            users.clone(),
                            step.position,
                            [after, upto],
                        ))
                        .await?;
                    }
                }
                encryption_changed
            }
            (true, false, Some(end)) => {
                if room.totals(after).await?.encrypted {
                    Box::pin(lists.part_from(room, room.present(after).await?, end, [after, upto]))
                        .await?;
                }
                false
            }
            (_, joined, _) => joined,
        };
        if meets_everyone && room.totals(upto).await?.encrypted {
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
        elsewhere.iter().for_each(|user| gone.remove(user.key()));
        self.changed.subtract(&gone);
        self.left.overlay(gone);
        Ok(())
    }
}
