//! Business with other servers that could not be finished when it came up.
//!
//! A room's partition stores it, and one sync node tries it again until it is done. Unlike a job,
//! an errand may wait for days, and needs a node that talks to other servers.

use std::time::Duration;

use halyard_model::{ClusterMap, Hint, Json};
use halyard_wire::Message;
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    Owned, request,
    rooms::{GraphEvents, ReceiveEvents, Received},
    tasks::{Duty, Slot, TaskId},
};

/// Part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Task {
    /// The items are events that the subject, a server, sent and that we could not judge yet.
    Judge,
    /// The room holds [events that wait for a key](crate::unchecked). It ends this errand itself.
    AwaitKeys,
    /// The items are invites of the subject, a user.
    Invite,
    /// The items are servers that may hold the subject, our user, for joined, knocking or invited.
    Leave,
    /// The items are [`Pending`] memberships of the subject, our user, in a room that we are not in.
    Confirm,
    /// The items are events of the subject, a server, whose history it did not give.
    Refetch,
    /// The items are servers through which we came into the room. A subject, from disk format 4, means nothing.
    Follow,
    /// The items are events that the subject, a server, sent while we were joining the room.
    Enter,
    /// The items stand for history that the room lacks.
    Backfill,
    /// Its one item stands for current state that a purge has emptied.
    Refill,
    /// The items are [`Untold`] users of the subject, a server. From format 8 on.
    Devices,
    /// The items are [`Doubted`] messages of the subject, a server. From format 8 on.
    Ask,
}

impl Task {
    /// Such an errand is a [tray](crate::inbox::Tray), whose items are read a page at a time.
    pub fn is_of_inbox(self) -> bool {
        matches!(self, Self::Judge | Self::Refetch | Self::Enter)
    }

    /// Some errands last as long as we are in the room. One that has not grown for two periods sleeps,
    /// and so costs no node anything, but for [`AWAKE_FOR`] in each period. This is that period.
    pub fn period_at(self, age: Duration) -> Option<Duration> {
        let period = match self {
            Self::Follow | Self::Devices => DAY,
            Self::Backfill => 7 * DAY,
            _ => return None,
        };
        (age >= 2 * period).then_some(period)
    }
}

const DAY: Duration = Duration::from_secs(24 * 3600);
pub const AWAKE_FOR: Duration = Duration::from_secs(3600);

/// What the errands of one task hold, where their subject is a user.
pub trait Item: Serialize {
    const TASK: Task;
}

/// What a user was shown of an invite or a knock, and the servers that know best whether it stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pending {
    pub shown: OwnedEventId,
    pub via: Vec<OwnedServerName>,
}

impl Item for Pending {
    const TASK: Task = Task::Confirm;
}

/// A message that sync hides from a member, although the state that is claimed for it admits them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Doubted {
    pub event: OwnedEventId,
    pub user: OwnedUserId,
}

/// Users whose server may not have told us of their devices, because it took us or them to be out of the room.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Untold {
    /// `None` for all its members.
    pub user: Option<OwnedUserId>,
    /// Knowing of our member is not enough: the server must also have heard what ended a fork.
    pub awaits_merge: bool,
}

/// Has our clients ask again for the devices of those `untold` users that `server` would tell us of by now,
/// and returns the others. It has given a template for the leave of our `member`. From format 8 on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefreshDevices {
    pub room: OwnedRoomId,
    pub server: OwnedServerName,
    pub member: OwnedUserId,
    pub auth_events: Vec<OwnedEventId>,
    pub prev_events: Vec<OwnedEventId>,
    pub untold: Vec<Untold>,
}
request!(Command RefreshDevices by room -> Vec<Untold>);

/// Shows a user the invite or knock among `cited`, which their room says is in force, if we hold it.
/// It does nothing if we are in the room, or their membership has changed since it was `seen`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShowPending {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    pub seen: Option<OwnedEventId>,
    pub cited: Vec<OwnedEventId>,
}
request!(Command ShowPending by room -> ());

/// Part of the disk format.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Errand {
    pub room: OwnedRoomId,
    pub task: Task,
    pub subject: String,
}

impl Errand {
    pub fn new(room: &RoomId, task: Task, subject: impl ToString) -> Self {
        Self { room: room.into(), task, subject: subject.to_string() }
    }

    /// As in [`Task::period_at`]. Each room has its own hour, since a loss starts all their errands at once.
    pub fn sleeps_at(&self, age: Duration) -> bool {
        let shifted = age.as_secs() + u64::from(Hint::of(self.room.as_str()).0);
        let period = self.task.period_at(age);
        // An hour later in each period, since a server may be down at the same time every day.
        period.map(|it| it.as_secs()).is_some_and(|period| {
            let waking = shifted / period * AWAKE_FOR.as_secs() % period;
            !(waking..waking + AWAKE_FOR.as_secs()).contains(&(shifted % period))
        })
    }
}

impl Message for Errand {
    const NAME: &'static str = "errands.Errand";
    type Reply = halyard_model::Result<()>;
}

impl TaskId for Errand {
    const DUTY: Duty = Duty::by_partition("errands");

    fn slot(&self, map: &ClusterMap) -> Slot {
        map.partition_of(self.room.as_str()).0
    }
}

/// Starts the errand, or adds to its items. Refused with 413 if they would be too many.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddErrand {
    pub errand: Errand,
    pub items: Vec<Json>,
}
request!(Command AddErrand by errand -> ());

impl AddErrand {
    pub fn of<I: Item>(room: &RoomId, user: &UserId, items: impl IntoIterator<Item = I>) -> Self {
        let items = items.into_iter().map(|item| Json::of(&item)).collect();
        Self { errand: Errand::new(room, I::TASK, user), items }
    }
}

/// Leaves out those that wait for a commit or their hour to wake them, as [`ReadErrand`] does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListErrands;
request!(Query ListErrands in Bulk -> Vec<Errand>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadErrand {
    pub errand: Errand,
}
request!(Query ReadErrand in Bulk by errand -> Option<Held>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Held {
    pub load: Load,
    /// Since an item was last added, by the store's clock.
    pub age_ms: u64,
    /// A tray that has not grown for a week, in a room that we are neither in nor about to enter.
    pub is_stale: bool,
    /// None of an [inbox](Task::is_of_inbox).
    pub items: Vec<Json>,
}

/// How much an errand holds. Part of the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub last_added_ms: u64,
    pub items: u64,
    pub bytes: u64,
}

impl Load {
    pub fn fits(self) -> bool {
        self.items <= 5000 && self.bytes <= 16 << 20
    }
}

/// Replaces an errand's items by those that are left, and ends it if there are none. It does nothing
/// if they have changed since they were `read`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettleErrand {
    pub errand: Errand,
    pub read: Load,
    pub left: Vec<Json>,
}
request!(Command SettleErrand in Bulk by errand -> ());

/// Takes a local user's join through another server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinRoom {
    pub user: OwnedUserId,
    pub receive: ReceiveEvents,
}
request!(Command JoinRoom in Bulk -> Received);

impl Owned for JoinRoom {
    fn owner(&self) -> &str {
        self.receive.room.as_str()
    }
}

/// Tells an invitee's server that an invite which it has signed is not in the room. That waits while
/// the user is invited. It does nothing if that server is in the room and sees for itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WithdrawInvite {
    pub room: OwnedRoomId,
    pub invite: OwnedEventId,
    pub inviter: OwnedUserId,
    pub invitee: OwnedUserId,
}
request!(Command WithdrawInvite by room -> ());

/// The state that waits for a key here, with its auth chain, for a server that joins through us
/// and may be able to check it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadOmitted {
    pub room: OwnedRoomId,
}
request!(Query ReadOmitted in Bulk by room -> GraphEvents);

/// Of our users who are joined to the room, the one whose member event we got first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLocalMember {
    pub room: OwnedRoomId,
}
request!(Query ReadLocalMember in Bulk by room -> Option<OwnedUserId>);

/// What a message that we set aside for a server reads as now, if it has been redacted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadIfRedacted {
    pub room: OwnedRoomId,
    pub pdu: Json,
}
request!(Query ReadIfRedacted by room -> Option<Json>);

/// An errand's owner is its room.
impl AsRef<str> for Errand {
    fn as_ref(&self) -> &str {
        self.room.as_str()
    }
}

/// Our joined users, up to a limit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLocalMembers {
    pub room: OwnedRoomId,
    pub limit: u8,
}
request!(Query ReadLocalMembers in Bulk by room -> Vec<OwnedUserId>);

/// Our users who are out of a room that has known them, up to a limit. Those whom a merge or someone
/// else put out come first, and then the last to leave.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadFormerMembers {
    pub room: OwnedRoomId,
    pub limit: u8,
}
request!(Query ReadFormerMembers in Bulk by room -> Vec<OwnedUserId>);

/// Whether the room's other servers have just denied that any user of ours is in it. While they do,
/// messages are refused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteUnheard {
    pub room: OwnedRoomId,
    /// The joins that they deny: all of ours, or none.
    pub denied: Vec<OwnedEventId>,
}
request!(Command NoteUnheard by room -> ());

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_errand_is_awake_for_another_hour_in_each_period_for_ever() {
        for (task, days) in [(Task::Follow, 1), (Task::Backfill, 7)] {
            let errand = Errand::new(ruma::room_id!("!room:a.test"), task, "");
            let hours_awake = |start: Duration| {
                let hours = 0..24 * days;
                Vec::from_iter(hours.filter(|hour| !errand.sleeps_at(start + *hour * AWAKE_FOR)))
            };
            let period = days * DAY;
            assert_eq!([0, 1].map(|it| hours_awake(it * period).len() as u32), [24 * days; 2]);
            let shift = u64::from(Hint::of(errand.room.as_str()).0) % period.as_secs();
            for first in [3, 1000] {
                let starts = (first..first + 24 * days).map(|it| it * period);
                let hours = starts.map(|start| hours_awake(start - Duration::from_secs(shift)));
                let mut hours = Vec::from_iter(hours);
                hours.sort();
                assert_eq!(hours, Vec::from_iter((0..24 * days).map(|hour| vec![hour])));
            }
        }
    }
}
