//! What operators ask about a running server: who connects from where, what takes the disk, how many accounts
//! are in use, when the last backup was made, and how other servers are doing.

use std::net::IpAddr;

use halyard_wire::{Lane, Message};
use ruma::{OwnedDeviceId, OwnedRoomId, OwnedServerName, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{Class, Owned, ordered, request};

/// Where a device's requests have come from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub device: OwnedDeviceId,
    pub address: IpAddr,
    pub user_agent: String,
    pub last_seen_ms: u64,
}

impl Origin {
    /// For one account.
    pub const MOST_KEPT: usize = 32;

    /// Keeps the latest of each device at each address, newest first.
    pub fn merge(known: &mut Vec<Self>, more: impl IntoIterator<Item = Self>) {
        known.extend(more);
        known.sort_by_key(|it| std::cmp::Reverse(it.last_seen_ms));
        let mut seen = std::collections::BTreeSet::new();
        known.retain(|it| seen.insert((it.device.clone(), it.address)));
        known.truncate(Self::MOST_KEPT);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteOrigins {
    pub user: OwnedUserId,
    pub origins: Vec<Origin>,
}
request!(Command NoteOrigins by user -> () {
    const CLASS: Class = Class::Background;
});

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListOrigins {
    pub user: OwnedUserId,
}
request!(Query ListOrigins by user -> Vec<Origin>);

/// From a worker that stops to another, which replies false if it is stopping too.
#[derive(Clone, Serialize, Deserialize)]
pub struct HandOverOrigins(pub Vec<NoteOrigins>);

impl Message for HandOverOrigins {
    const NAME: &'static str = "worker.HandOverOrigins";
    type Reply = bool;
}

/// Asks a worker for those that it has yet to note.
#[derive(Clone, Serialize, Deserialize)]
pub struct RecallOrigins(pub OwnedUserId);

impl Message for RecallOrigins {
    const NAME: &'static str = "worker.RecallOrigins";
    type Reply = Vec<Origin>;
}

/// The next few of one partition's rooms.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MeasureRooms {
    pub after: Option<OwnedRoomId>,
}
request!(Query MeasureRooms -> Measures {
    fn is_long(&self) -> bool {
        true
    }
});

/// Estimates of what events take before compression, from a sample of each room's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measures {
    /// In order. It is empty after the last.
    pub rooms: Vec<(OwnedRoomId, u64)>,
    /// The same bytes, by whose events they are.
    pub senders: Vec<(OwnedUserId, u64)>,
}

/// The next few of one partition's accounts. The reply has the last of them, unless there was none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountAccounts {
    pub after: Option<OwnedUserId>,
    pub now_ms: u64,
}
request!(Query CountAccounts -> (Census, Option<OwnedUserId>) {
    fn is_long(&self) -> bool {
        true
    }
});

/// Of the accounts that are not deactivated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    pub accounts: u64,
    /// Those with a device that was in use within each of [`Self::DAYS`].
    pub active: [u64; 2],
}

impl Census {
    /// A store hears of a device's use up to a day late, so no shorter time would be right.
    pub const DAYS: [u64; 2] = [7, 30];

    pub fn add(&mut self, more: Self) {
        self.accounts += more.accounts;
        self.active.iter_mut().zip(more.active).for_each(|(own, more)| *own += more);
    }
}

const BACKUPS: &str = "the backups";

/// `halyard admin backup` has completed one that holds everything up to this time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteBackup(pub u64);
request!(Command NoteBackup -> ());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLastBackup;
request!(Query ReadLastBackup -> Option<u64>);

impl Owned for NoteBackup {
    fn owner(&self) -> &str {
        BACKUPS
    }
}

impl Owned for ReadLastBackup {
    fn owner(&self) -> &str {
        BACKUPS
    }
}

ordered!(ByState: NoteOrigins, NoteBackup);

/// How sending to one server has gone, as far as a worker has seen since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reachability {
    pub last_attempt_ms: u64,
    pub last_success_ms: Option<u64>,
    /// Present if the last attempt failed.
    pub failure: Option<Failure>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    pub since_ms: u64,
    /// When the oldest of what it has not taken was queued. That outlasts a restart.
    pub owed_since_ms: Option<u64>,
    pub cause: String,
}

/// Asks a worker.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListReachabilities;

impl Message for ListReachabilities {
    const NAME: &'static str = "sender.ListReachabilities";
    const LANE: Lane = Lane::Bulk;
    type Reply = Vec<(OwnedServerName, Reachability)>;
}

/// Has a worker send a server notice. A repeat with the same `id` sends nothing.
#[derive(Clone, Serialize, Deserialize)]
pub struct SendNotice {
    pub user: OwnedUserId,
    pub id: String,
    pub kind: String,
    pub state_key: Option<String>,
    pub content: halyard_model::Json,
}

impl Message for SendNotice {
    const NAME: &'static str = "worker.SendNotice";
    type Reply = halyard_model::Result<ruma::OwnedEventId>;
}

/// Whether one partition can prove that its history has this commit. Since format 8.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HasCommit(pub halyard_model::CommitNo, pub halyard_model::CommitHash);
crate::request!(Query HasCommit -> bool);
