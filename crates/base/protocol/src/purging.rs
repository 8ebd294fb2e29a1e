//! Deleting old history, by an operator's word or by a policy. `halyard_history` says how.

use std::time::Duration;

use halyard_model::{Added, Error, Event};
use ruma::{OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{Owned, PARTITION_ITSELF, ordered, request};

/// Purges a room's timeline up to its first event from `before_ms` or later. The room goes on with
/// that by itself, whatever crashes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PurgeHistory {
    pub room: OwnedRoomId,
    pub before_ms: u64,
}
request!(Command PurgeHistory by room -> () {
    const CLASS: crate::Class = crate::Class::Background;
});

/// Has our users leave a room, deletes its aliases and takes it out of the directory. The reply waits
/// for the last two, but not for aliases while a partition is down. Nobody of ours can enter until the
/// rest is done.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShutRoom {
    pub room: OwnedRoomId,
    /// Without one, the room must be known.
    pub block: Option<Block>,
    /// All of its history.
    pub purges: bool,
    /// The room in which its members are told why.
    pub notice: Option<OwnedRoomId>,
}
request!(Command ShutRoom by room -> () {
    const AWAITS_JOBS: bool = true;
    const JOBS_MAY_FOLLOW: bool = true;
});

impl ShutRoom {
    pub fn for_good(room: OwnedRoomId) -> Self {
        Self { room, block: Some(Block::default()), purges: true, notice: None }
    }
}

/// What the room's last [`ShutRoom`] has done so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadShutdown {
    pub room: OwnedRoomId,
}
request!(Query ReadShutdown in Bulk by room -> Option<Shutdown>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shutdown {
    pub is_under_way: bool,
    pub evicted: Vec<OwnedUserId>,
    pub notice: Option<OwnedRoomId>,
}

/// None of our users may join the room, knock or be invited. Those who are in it stay. Part of the disk format.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Block {
    pub by: Option<OwnedUserId>,
}

impl Block {
    pub fn refusal() -> Error {
        Error::forbidden("The server's operator has blocked this room")
    }
}

/// The room may be unknown.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetBlock {
    pub room: OwnedRoomId,
    pub block: Option<Block>,
}
request!(Command SetBlock by room -> ());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBlock {
    pub room: OwnedRoomId,
}
request!(Query ReadBlock by room -> Option<Block>);

/// The next step of the room's purge, if one is under way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ContinuePurge {
    pub room: OwnedRoomId,
}
request!(Command ContinuePurge by room -> () {
    const CLASS: crate::Class = crate::Class::Background;
});

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPurge {
    pub room: OwnedRoomId,
}
request!(Query ReadPurge by room -> Progress);

/// What all of a room's purges have deleted so far. Part of the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub is_under_way: bool,
    pub messages: u64,
    /// Of their content.
    pub bytes: u64,
}

/// Has a partition note that its commits so far were made by now, and answers with its *running
/// time*. That tells the age of their events, whatever their authors or any clock may claim.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CountTime {
    /// The last answer that the sender got, and for how long at least it has waited since.
    pub after_ms: u64,
    pub waited_ms: u64,
}
request!(Command CountTime -> u64 {
    const CLASS: crate::Class = crate::Class::Background;
});

ordered!(ByState: CountTime, ExpireHistory);

impl Owned for CountTime {
    fn owner(&self) -> &str {
        PARTITION_ITSELF
    }
}

/// The time by the room's partition's count, on the slowest clock that it has seen over the last
/// `over_ms`. `None` before the count has begun.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCountedTime {
    pub room: OwnedRoomId,
    pub over_ms: u64,
}
request!(Query ReadCountedTime by room -> Option<u64>);

/// Looks at a page of a partition's rooms, for history that has outlived its lifetime.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindExpired {
    pub policy: Policy,
    pub after: Option<OwnedRoomId>,
}
request!(Query FindExpired -> Expired {
    fn is_long(&self) -> bool {
        true
    }
});

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Expired {
    /// Unused since format 6.
    pub purges: Vec<PurgeHistory>,
    /// Where to go on, unless the page was the last.
    pub next: Option<OwnedRoomId>,
    pub rooms: Added<Vec<OwnedRoomId>, 6>,
}

/// Purges a little of what has outlived its lifetime, and answers whether more has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpireHistory {
    pub room: OwnedRoomId,
    pub policy: Policy,
}
request!(Command ExpireHistory by room -> bool {
    const CLASS: crate::Class = crate::Class::Background;
});

/// Between two steps of a purge.
pub const REST: Duration = Duration::from_millis(20);

pub const RETENTION: &str = "m.room.retention";

/// How long the operator lets messages live.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Policy {
    pub default_ms: Option<u64>,
    pub min_ms: u64,
    pub max_ms: Option<u64>,
}

impl Policy {
    /// In a room with this [`RETENTION`] event, as [MSC1763] has it. `None` is for ever.
    ///
    /// [MSC1763]: https://github.com/matrix-org/matrix-spec-proposals/pull/1763
    pub fn lifetime_ms(&self, setting: Option<&Event>) -> Option<u64> {
        let content: Value = setting.and_then(|it| it.content.parse().ok()).unwrap_or_default();
        let [least, most] = ["min_lifetime", "max_lifetime"].map(|key| content[key].as_u64());
        let wanted = most.or(self.default_ms).map(|it| it.max(least.unwrap_or(0)).max(self.min_ms));
        wanted.into_iter().chain(self.max_ms).min()
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::{Json, TimelineEvent};
    use serde_json::json;

    use super::*;

    #[test]
    fn a_room_chooses_within_the_policy_and_nonsense_deletes_nothing_sooner() {
        let open = Policy { default_ms: None, min_ms: 10, max_ms: None };
        let bounded = Policy { default_ms: Some(50), max_ms: Some(100), ..open };
        for (content, lifetimes) in [
            (json!({}), [None, Some(50)]),
            (json!({"max_lifetime": 20}), [Some(20), Some(20)]),
            (json!({"max_lifetime": 0}), [Some(10), Some(10)]),
            (json!({"max_lifetime": 500}), [Some(500), Some(100)]),
            (json!({"min_lifetime": 70}), [None, Some(70)]),
            (json!({"min_lifetime": 30, "max_lifetime": 20}), [Some(30), Some(30)]),
            (json!({"max_lifetime": "20"}), [None, Some(50)]),
            (json!({"max_lifetime": -1}), [None, Some(50)]),
        ] {
            let event =
                Event { content: Json::of(&content), ..Event::clone(&TimelineEvent::stub().event) };
            assert_eq!(
                [open, bounded].map(|it| it.lifetime_ms(Some(&event))),
                lifetimes,
                "{content}"
            );
        }
        assert_eq!(Policy { default_ms: None, ..bounded }.lifetime_ms(None), Some(100));
    }
}
