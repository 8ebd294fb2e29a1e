//! The joins, knocks and leaves that our users are making through other servers.
//!
//! Each is a numbered row of its room, and names the worker that runs it. The row holds no time.
//! Whoever needs it to end [asks that worker](IsRunning), and [takes it over](TakeOverHandshake) if
//! the worker disowns it or is silent. A worker that was only paused can then [commit](Fenced) nothing.

use halyard_model::SignedEvent;
use halyard_wire::Message;
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, RoomVersionId};
use serde::{Deserialize, Serialize};

use crate::{
    Stamp,
    errands::{AddErrand, Item, JoinRoom, Task},
    request,
    rooms::RecordOwnMembership,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandshakeId {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    /// Drawn at random, since a restore would make a counter repeat itself.
    pub number: u64,
}

/// A handshake's owner is its room.
impl AsRef<str> for HandshakeId {
    fn as_ref(&self) -> &str {
        self.room.as_str()
    }
}

/// Part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// The user has asked for it. Any number of these run at once, and their stamps order them.
    Request,
    /// It is a leave that we make by ourselves, later. It must cross no request.
    Errand,
}

/// Part of the disk format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandshakeState {
    Running {
        cause: Cause,
        worker: String,
    },
    /// Its host may have its event, and its user was told nothing. The row stays until the user's
    /// [`Task::Leave`] has finished or undone it.
    Abandoned,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginHandshake {
    pub id: HandshakeId,
    pub cause: Cause,
    pub worker: String,
}
request!(Command BeginHandshake by id -> Begun {
    fn is_effect(_: &Begun) -> bool {
        false
    }
});

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Begun {
    Yes,
    /// This one, of the other [`Cause`], must end first.
    Behind {
        id: HandshakeId,
        worker: String,
    },
}

/// By the worker that ran it, however it went.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndHandshake {
    pub id: HandshakeId,
}
request!(Command EndHandshake by id -> () {
    fn is_effect(_: &()) -> bool {
        false
    }
});

/// By anyone else.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeOverHandshake {
    pub id: HandshakeId,
}
request!(Command TakeOverHandshake by id -> () {
    fn is_effect(_: &()) -> bool {
        false
    }
});

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadHandshakes {
    pub room: OwnedRoomId,
}
request!(Query ReadHandshakes by room -> Vec<(HandshakeId, HandshakeState)>);

/// Asks a worker whether it is still at the handshake with this number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsRunning(pub u64);

impl Message for IsRunning {
    const NAME: &'static str = "handshakes.IsRunning";
    type Reply = bool;
}

/// A command that takes effect only while its handshake is running.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fenced<C> {
    pub id: HandshakeId,
    pub command: C,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fence {
    Passed,
    TakenOver,
}

/// Stores an [`OwedLeave`], before the host is given the event.
pub type PrepareUndoing = Fenced<AddErrand>;
request!(Command PrepareUndoing by id -> Fence);

/// It is refused, and changes nothing, unless the room takes the join.
pub type CommitJoin = Fenced<JoinRoom>;
request!(Command CommitJoin in Bulk by id -> Fence);

pub type CommitMembership = Fenced<RecordOwnMembership>;
request!(Command CommitMembership by id -> Fence);

/// A server that may hold our user for joined, knocking or invited.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwedLeave {
    pub server: OwnedServerName,
    /// The invite or knock that the user has ended here. A neighbour's join can bring it back.
    pub ended: Option<OwnedEventId>,
    pub join: Option<SentJoin>,
}

impl Item for OwedLeave {
    const TASK: Task = Task::Leave;
}

/// A join that a server was given, and whose answer may not have come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SentJoin {
    pub version: RoomVersionId,
    pub event: SignedEvent,
    pub stamp: Option<Stamp>,
}
