//! Pushers. Each is kept with its account, and served by the sync node that has the user's slot.
//! What a room is told of its members' push rules is here too.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use halyard_model::{
    AccountWatch, ClusterMap, CountingRules, Epoch, Era, Event, Hint, Json, Node, Position, Shard,
    ShardSet, Watch,
};
use halyard_wire::Message;
use ruma::{OwnedDeviceId, OwnedRoomId, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    At, PARTITION_ITSELF,
    accounts::Likeness,
    history::{Page, ReadTimeline},
    request,
    tasks::{Duty, Slot, TaskId},
};

/// The slots of a cluster without a deal. Those of the shards follow them.
const HASHED_SLOTS: Slot = 256;

/// The user's slot without a deal, and with one.
pub fn push_slots(user: &UserId) -> [Slot; 2] {
    let hint = Hint::of(user.as_str());
    [(hint.0 as u8).into(), HASHED_SLOTS + hint.shard().0]
}

/// `None` for a slot of a cluster without a deal.
pub fn shard_of_slot(slot: Slot) -> Option<Shard> {
    slot.checked_sub(HASHED_SLOTS).map(Shard)
}

/// Part of the disk format.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PusherId {
    pub user: OwnedUserId,
    pub app: String,
    pub key: String,
}

/// Part of the disk format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pusher {
    /// The pusher ends with this device's session.
    pub device: OwnedDeviceId,
    /// As `GET /pushers` lists it.
    pub settings: Json,
    pub set_ts: u64,
    /// When it was first set. It tells a pusher from a deleted one with the same id.
    pub since: Position,
    /// Everything up to here has been pushed. [`ReadPusher`] gives it with all of [`AdvancePushers`].
    pub cursor: Position,
}

macro_rules! owned_by_user {
    ($($name:ident),*) => {$(
        impl crate::Owned for $name {
            fn owner(&self) -> &str {
                self.id.user.as_str()
            }
        }
    )*};
}
owned_by_user!(SetPusher, NotePushFailing, DropPusher, ReadPusher);

/// `None` deletes it. One that is set again keeps its cursor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetPusher {
    pub id: PusherId,
    /// With the epoch of its cursor.
    pub pusher: Option<(Pusher, Epoch)>,
}
request!(Command SetPusher -> ());

/// Is on the roster of each partition that ever had a pusher with that key.
pub fn sign_of_key(app: &str, key: &str) -> Hint {
    Hint::of(&format!("pusher {key} of {app}"))
}

/// Puts that [sign](sign_of_key) there, ahead of the pusher, whose own commit has a body and so cannot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignPushKey {
    pub user: OwnedUserId,
    pub sign: Hint,
}
request!(Command SignPushKey by user -> () {
    fn is_effect(_: &()) -> bool {
        false
    }
});
crate::ordered!(Adds: SignPushKey);

/// Names one position that stands for the cursors of many pushers: those of one partition that one
/// worker serves, and that keep up. It is random, so a worker vouches only for those that it has added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkId(pub u64);

/// Moves some cursors of a partition's pushers, and then a mark. The reply has the places of the moves
/// that were passed over, since their pusher is gone or another worker has taken it further.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdvancePushers {
    pub mark: MarkId,
    /// Of every position here.
    pub epoch: Epoch,
    pub era: Era,
    pub moves: Vec<CursorMove>,
    /// Everyone who then follows the mark has been pushed all up to here.
    pub upto: Option<Position>,
}
request!(Command AdvancePushers -> Vec<u32> {
    const CLASS: crate::Class = crate::Class::External;
});
crate::ordered!(ByState: AdvancePushers);

impl crate::Owned for AdvancePushers {
    fn owner(&self) -> &str {
        PARTITION_ITSELF
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CursorMove {
    pub id: PusherId,
    /// See [`Pusher::since`].
    pub since: Position,
    pub cursor: Position,
    /// The mark, from now on. Otherwise the cursor stays here.
    pub follows: bool,
}

/// For how long a gateway has failed since it last took a notification, as the pauses between
/// attempts add up. Does nothing unless the pusher is still the one from `since`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NotePushFailing {
    pub id: PusherId,
    pub since: Position,
    pub failing_for: Duration,
}
request!(Command NotePushFailing -> () {
    const CLASS: crate::Class = crate::Class::External;
});

/// Deletes a pusher that its gateway has rejected, unless it has been set again since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DropPusher {
    pub id: PusherId,
    pub rejected: Pusher,
}
request!(Command DropPusher -> ());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPusher {
    pub id: PusherId,
}
request!(Query ReadPusher -> Option<StoredPusher>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredPusher {
    pub pusher: Pusher,
    /// Of its cursor, unless that was stored before disk format 4.
    pub epoch: Option<Epoch>,
    /// Its account is.
    pub is_locked: bool,
    /// See [`NotePushFailing`].
    pub failing_for: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPushers {
    pub user: OwnedUserId,
}
request!(Query ListPushers by user -> Vec<Pusher>);

/// One partition's pushers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FindPushers {
    /// In ascending order.
    InSlots(Vec<Slot>),
    WithKey {
        app: String,
        key: String,
    },
}
request!(Query FindPushers -> Vec<PusherId>);

impl Message for PusherId {
    const NAME: &'static str = "push.PusherChanged";
    type Reply = halyard_model::Result<()>;
}

impl TaskId for PusherId {
    const DUTY: Duty = Duty { name: "push", slots: |_| HASHED_SLOTS };
    const FOLLOWS_DEAL: bool = true;

    fn slot(&self, map: &ClusterMap) -> Slot {
        push_slots(&self.user)[usize::from(map.deal().is_some())]
    }

    /// The worker that the user's devices poll, whose cache has them anyway.
    fn owner(map: &ClusterMap, slot: Slot) -> Option<(&str, &Node)> {
        let holder = map.deal().zip(shard_of_slot(slot)).and_then(|(deal, shard)| {
            let live = deal.holders(shard).filter(|(name, _)| is_live(map, name));
            live.max_by_key(|(_, it)| (it.owned.contains(shard), it.is_warm(shard)))
        });
        let holder = holder.and_then(|(name, _)| Some((name, map.nodes.get(name)?)));
        holder.or_else(|| Self::DUTY.owner(map, slot))
    }

    fn slots_of(node: &str, map: &ClusterMap) -> Vec<Slot> {
        let Some(deal) = map.deal() else { return Self::DUTY.slots_of(node, map) };
        let others = deal.holdings.iter().filter(|(name, _)| *name != node && is_live(map, name));
        let open = others.fold(ShardSet::all(), |open, (_, holding)| &open - &holding.owned);
        let slots = open.iter().map(|shard| HASHED_SLOTS + shard.0);
        slots.filter(|slot| Self::owner(map, *slot).is_some_and(|it| it.0 == node)).collect()
    }
}

fn is_live(map: &ClusterMap, worker: &str) -> bool {
    map.nodes.get(worker).is_some_and(|node| node.live)
}

/// A page of a timeline, and the surroundings of each of its events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadToPush(pub ReadTimeline);
request!(Query ReadToPush -> (Page, Vec<Surroundings>));

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSurroundings {
    pub room: OwnedRoomId,
    pub at: Position,
    pub sender: OwnedUserId,
}
request!(Query ReadSurroundings -> Surroundings);

/// What rules and notifications need of an event's room, as it was then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Surroundings {
    pub joined: u32,
    /// Its creation, power levels, name and alias, and the sender's member event.
    pub state: Vec<Arc<Event>>,
}

/// A room's share of the `counts` in a member's notifications.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountBadge {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    /// `None` for the default ones.
    pub rules: Option<Arc<CountingRules>>,
}
request!(Query CountBadge by room -> Badge);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Badge {
    pub unread: u64,
    /// Those of them that are invitations to calls.
    pub missed_calls: u64,
}

/// Replaces what a room watches for on a local member's behalf.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetWatches {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    pub watches: Vec<Watch>,
    /// The user has just joined, and they also apply to what has come since.
    pub since_join: bool,
}
request!(Command SetWatches by room -> () {
    const CLASS: crate::Class = crate::Class::External;
});

/// In the order asked for, with `None` for a user who has no account.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadForRooms {
    pub users: Vec<OwnedUserId>,
}
request!(Query ReadForRooms -> Vec<Option<ForRooms>>);

/// All of an account that its rooms must agree with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForRooms {
    pub likeness: Likeness,
    /// With when they last changed.
    pub watches: Option<At<BTreeSet<AccountWatch>>>,
}
