//! What workers tell each other of one user.

use std::{cmp::Reverse, str::FromStr, sync::Arc};

use halyard_model::{Error, Hint};
use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{clock::Micros, table::OFFLINE_KEPT};

pub const MOST_MESSAGE_BYTES: usize = 1024;

/// A user with several devices has the highest of their states.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    #[default]
    Offline,
    Unavailable,
    Online,
}

impl FromStr for State {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        match name {
            "offline" => Ok(Self::Offline),
            "unavailable" => Ok(Self::Unavailable),
            "online" => Ok(Self::Online),
            _ => Err(Error::invalid_param("Presence is online, offline or unavailable")),
        }
    }
}

/// All that others are shown of a user.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub state: State,
    pub message: Option<Arc<str>>,
    /// When they last ceased to be online, if that is known.
    pub(crate) active_at: Option<Micros>,
}

impl Status {
    /// Cuts one that is too long.
    pub(crate) fn message(text: Option<&str>) -> Option<Arc<str>> {
        let text = text.filter(|text| !text.is_empty())?;
        Some(text[..text.floor_char_boundary(MOST_MESSAGE_BYTES)].into())
    }

    pub(crate) fn looks_like(&self, other: &Self) -> bool {
        self.state == other.state && self.message == other.message
    }

    pub(crate) fn active_ago_ms(&self, now: Micros) -> Option<u64> {
        match self.state {
            State::Online => Some(0),
            _ => self.active_at.map(|at| now.saturating_sub(at) / 1000),
        }
    }

    /// That of an `m.presence` event.
    pub(crate) fn content(&self, now: Micros) -> Value {
        let mut text = Vec::new();
        self.write_content(&mut text, now);
        serde_json::from_slice(&text).expect("it was written as JSON")
    }

    pub(crate) fn write_content(&self, out: &mut Vec<u8>, now: Micros) {
        #[derive(Serialize)]
        struct Content<'a> {
            presence: State,
            currently_active: bool,
            #[serde(skip_serializing_if = "Option::is_none")]
            last_active_ago: Option<u64>,
            #[serde(skip_serializing_if = "Option::is_none")]
            status_msg: Option<&'a str>,
        }

        let content = Content {
            presence: self.state,
            // Clients keep the last value that they were given.
            currently_active: self.state == State::Online,
            last_active_ago: self.active_ago_ms(now),
            status_msg: self.message.as_deref(),
        };
        serde_json::to_writer(out, &content).expect("it has a JSON form");
    }
}

/// A hash of a worker's name, so it outlasts a restart.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct WorkerId(#[serde(with = "as_bytes")] u64);

impl WorkerId {
    pub fn of(name: &str) -> Self {
        Self(first_number(blake3::hash(name.as_bytes())))
    }
}

/// A hash of a room's id, for [`Rooms`]. A user's own id stands for a room in which they are alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RoomKey(#[serde(with = "as_bytes")] u64);

impl RoomKey {
    pub fn of(secret: &[u8; 32], id: &str) -> Self {
        Self(first_number(blake3::keyed_hash(secret, id.as_bytes())))
    }
}

fn first_number(hash: blake3::Hash) -> u64 {
    u64::from_le_bytes(hash.as_bytes().as_chunks().0[0])
}

/// A hash is random, and so shorter as bytes than as a number.
mod as_bytes {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(hash: &u64, to: S) -> Result<S::Ok, S::Error> {
        hash.to_le_bytes().serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
        Deserialize::deserialize(from).map(u64::from_le_bytes)
    }
}

/// When something was written, and by which process. The higher wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub Micros, pub u32);

/// Which worker answers for a local user who is not offline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    #[default]
    None,
    /// It has a device of theirs.
    By(WorkerId),
    /// It has none, and sets them offline unless another worker takes them in time.
    Vacant(WorkerId),
}

impl Hold {
    pub fn worker(self) -> Option<WorkerId> {
        match self {
            Self::None => None,
            Self::By(worker) | Self::Vacant(worker) => Some(worker),
        }
    }
}

/// When a device last named its state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    #[serde(with = "as_bytes")]
    pub session: u64,
    pub at: Micros,
}

impl Word {
    /// Stands for the session of whoever has set the state by hand.
    pub const BY_HAND: u64 = 0;

    /// At whichever workers the two were said.
    pub fn replaces(self, other: Self) -> bool {
        self.at > other.at && [self.session, Self::BY_HAND].contains(&other.session)
    }
}

/// Why a local user is in their state. With it, a worker can tell whether it knows of something later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounds {
    /// Of the holder's devices that are in that state, by session.
    pub words: Arc<[Word]>,
    /// When the state was last set by hand, and to what. That overrules all earlier words.
    pub by_hand: Option<(Micros, State)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub version: Version,
    pub status: Status,
    pub hold: Hold,
    pub grounds: Grounds,
}

impl Claim {
    pub(crate) fn of_remote(version: Version, status: Status) -> Self {
        Self { version, status, ..Self::default() }
    }
}

/// A user's small rooms, in order. Only workers from before format 8 go by these, so they are written only until
/// then. They have a version of their own, so they travel only when they change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rooms {
    pub version: Version,
    pub keys: Box<[RoomKey]>,
    /// Those that have lately ceased to be among them, in order, each with when.
    pub left: Box<[(RoomKey, Micros)]>,
}

impl Rooms {
    /// Of a user in more, the smallest count.
    pub const MOST: usize = 1000;

    pub(crate) fn then(&self, version: Version, keys: Box<[RoomKey]>) -> Self {
        let earlier = self.left.iter().copied().filter(|(_, at)| at + OFFLINE_KEPT > version.0);
        let all = self.keys.iter().map(|key| (*key, version.0)).chain(earlier);
        let mut left = Vec::from_iter(all.filter(|(key, _)| keys.binary_search(key).is_err()));
        left.sort_unstable_by_key(|(_, at)| Reverse(*at));
        left.truncate(Self::MOST);
        left.sort_unstable();
        Self { version, keys, left: left.into() }
    }

    pub(crate) fn count(&self) -> usize {
        self.keys.len() + self.left.len()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub user: OwnedUserId,
    pub claim: Claim,
    pub rooms: Option<Rooms>,
    /// When it reached the worker that sends it.
    pub stamp: Micros,
}

impl Change {
    pub fn hint(&self) -> Hint {
        Hint::of(self.user.as_str())
    }

    /// Roughly what it takes in a message.
    pub fn bytes(&self) -> usize {
        let rooms = self.rooms.as_ref();
        let rooms = rooms.map_or(0, |it| size_of_val(&*it.keys) + size_of_val(&*it.left));
        64 + self.user.as_str().len()
            + rooms
            + size_of_val(&*self.claim.grounds.words)
            + self.claim.status.message.as_deref().map_or(0, str::len)
    }
}
