//! What a move from another homeserver writes.
//!
//! The importer makes several *passes* over the old server's data. In each it sends an owner a row of
//! numbered *steps*, each of which is one commit. With a step it leaves *notes* on what that owner has
//! got, so a later pass, or the same one after a crash, sends only what is new. The cluster keeps the
//! notes and gives them no meaning.
//!
//! A step takes effect once, after those before it, and never once a later pass has begun for its owner.
//! What the old server decided is taken on its word, and nobody is told of it a second time.

use std::collections::BTreeMap;

use halyard_model::{
    AccountData, Added, Cursor, Format, Json, Receipt, SignedEvent, StateKey, Transaction,
};
use ruma::{OwnedDeviceId, OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, RoomVersionId};
use serde::{Deserialize, Serialize};

use crate::{
    At, Import, Owned, Portable,
    accounts::{AccountStatus, Backup, PreKey, Profile, SigningKeys},
    request,
    rooms::Draft,
};

/// That of a move's notes. Those of an earlier one lack what must be taken back.
pub const FORMAT: Format = Format(6);

/// Starts the name of each owner whose notes list what ordinary commands have written.
pub const SHELF: &str = "moved entries ";

pub type Notes = BTreeMap<String, i64>;

/// Notes that a room leaves by itself: how many events it has got, how many of those are
/// [placed](HeldEvent::is_placed), and in how many keys the resolution of
/// its tips differs from the state that it was [shown](RoomStep::Show).
pub const EVENTS_HELD: &str = "events held";
pub const EVENTS_PLACED: &str = "events placed";
pub const KEYS_RESOLVED_ANEW: &str = "keys resolved anew";
/// A room's note of the number by which the old server's tokens name the writer of its events.
pub const WRITER: &str = "writer";

pub trait Step: Portable {
    const NAME: &'static str;
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Move<S> {
    pub owner: String,
    pub pass: u64,
    /// From 0 in each pass.
    pub number: u64,
    pub step: S,
    /// `None` removes one.
    pub notes: Vec<(String, Option<i64>)>,
}

impl<S> Owned for Move<S> {
    fn owner(&self) -> &str {
        &self.owner
    }
}

impl<S: Step> Import for Move<S> {
    const NAME: &'static str = S::NAME;
}

/// It only leaves notes.
impl Step for () {
    const NAME: &'static str = "Command.MoveNotes";
}

/// Its owner, an [`ExternalId`](crate::sign_on::ExternalId), opens no account from now on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Unlink;

impl Step for Unlink {
    const NAME: &'static str = "Command.MoveUnlink";
}

/// Its owner, a [`FileKey`](crate::files::FileKey), loses any mark.
#[derive(Clone, Serialize, Deserialize)]
pub struct Unmark;

impl Step for Unmark {
    const NAME: &'static str = "Command.MoveUnmark";
}

/// Has a name in lower case stand for an old account that has capitals. Nobody can register it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetSpelling {
    pub user: OwnedUserId,
    pub account: Option<OwnedUserId>,
}
crate::ordered!(ByKey: SetSpelling);
request!(Command SetSpelling by user -> ());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSpelling {
    pub user: OwnedUserId,
}
request!(Query ReadSpelling by user -> Option<OwnedUserId>);

/// Each owner's, in the order asked for. All must be on one partition. They may be from after the horizon.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadNotes {
    pub owners: Vec<String>,
}
request!(Query ReadNotes in Bulk -> Vec<Notes>);

/// The next few of one partition's owners that have had a step, of those that start with `prefix`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListMoved {
    pub prefix: String,
    pub after: String,
}
request!(Query ListMoved in Bulk -> Vec<String>);

/// The place that follows a pagination token of the old server's, which names an `ordering`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindMoved {
    pub room: OwnedRoomId,
    pub ordering: i64,
    pub bearing: Added<Bearing, 6>,
}
request!(Query FindMoved by room -> Option<Cursor>);

/// Where a room was forked, events from before and after a token lie among each other here.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bearing {
    /// The ordering of each [`WRITER`] that was further than the token's own.
    pub writers: BTreeMap<i64, i64>,
    /// If the token names one.
    pub depth: Option<u64>,
    /// The reader must miss nothing that precedes the token. Otherwise, nothing that follows it.
    pub is_upper_bound: bool,
}

/// Some of a room's events in the order in which it got them, after the first `skipped`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListHeld {
    pub room: OwnedRoomId,
    pub skipped: u32,
}
request!(Query ListHeld in Bulk by room -> Vec<HeldEvent>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldEvent {
    pub id: OwnedEventId,
    /// It is neither an outlier nor rejected.
    pub is_placed: bool,
    pub is_state: bool,
}

/// The last changes of a room's members at the old server, newest first, each with its ordering.
/// The changes of one transaction share an ordering, and a token may fall inside that transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberChanges(pub Vec<(i64, String)>);

impl MemberChanges {
    /// They are kept for rooms with more members than this.
    pub const SMALL_ROOM: usize = 20;
    pub const MOST_KEPT: usize = 1000;

    /// Whose change a device with a token at `ordering` may lack. `None` if the list is too short to say.
    pub fn missed_at(&self, ordering: i64) -> Option<impl Iterator<Item = &str>> {
        let (begun, _) = self.0.iter().find(|change| change.0 <= ordering)?;
        let seen = self.0.iter().position(|change| change.0 < *begun)?;
        Some(self.0[..seen].iter().map(|(_, user)| user.as_str()))
    }
}

/// With a position at which the room had the old server's last state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadMemberChanges {
    pub room: OwnedRoomId,
}
request!(Query ReadMemberChanges by room -> Option<At<MemberChanges>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RoomStep {
    /// Each after its auth events and the events of its state. Those that are held are skipped.
    /// The room takes no other event from then until it is [settled](Self::Settle).
    Events(RoomVersionId, Vec<MovedEvent>),
    Receipt(Receipt),
    /// Makes these events current state.
    Show(Vec<OwnedEventId>),
    /// Those that led to the state which has just been shown.
    MemberChanges(MemberChanges),
    /// Only those who were joined at an event of this user's can read it.
    Erase(OwnedUserId),
    /// Gives the room its tips, and their resolution as its state. `watchers` have their own push rules.
    Settle {
        tips: Vec<OwnedEventId>,
        is_listed: bool,
        watchers: Vec<OwnedUserId>,
    },
    /// Lays a local user's membership over the state of a room that we are not in.
    Outside {
        event: OwnedEventId,
        stripped_state: Option<Json>,
    },
    Forget(OwnedUserId),
    /// Queues an event for servers that have not got it.
    Owe(OwnedEventId, Vec<OwnedServerName>),
    /// Erases the content of events. Without an event as its cause, they are messages that were purged.
    Prune {
        events: Vec<OwnedEventId>,
        cause: Option<OwnedEventId>,
    },
    /// Erases the content of each that is longer here, since the old server has cut it down in place.
    CutDown(Vec<(OwnedEventId, usize)>),
    /// Takes so many events off the start of the timeline, if that fits in one step of a purge. The
    /// messages among them must have been [pruned](Self::Prune).
    Unlist(usize),
    /// Requests that a client may repeat, each with the event that it made.
    Sent(Vec<(Draft, Transaction, OwnedEventId)>),
}

impl Step for RoomStep {
    const NAME: &'static str = "Command.MoveRoom";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MovedEvent {
    /// As canonical JSON.
    pub event: SignedEvent,
    pub fate: Fate,
    /// `None` for an outlier.
    pub state_before: Option<StateBefore>,
    /// When the old server got it. It is negative for backfill.
    pub ordering: i64,
    /// It is a redaction that may erase another server's event.
    pub has_power: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Accepted,
    /// Accepted, and kept from clients.
    Unshown,
    SoftFailed,
    Rejected,
    /// An invite, knock or leave that came from outside the room, and was not checked.
    OutOfBand,
}

/// The state after `base`, or the empty one, with `changes`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StateBefore {
    pub base: Option<OwnedEventId>,
    pub changes: Vec<(StateKey, Option<OwnedEventId>)>,
}

/// Each replaces what the account has of its kind.
#[derive(Clone, Serialize, Deserialize)]
pub enum AccountPart {
    /// It comes first.
    Identity {
        password_hash: Option<String>,
        status: AccountStatus,
        is_suspended: bool,
        is_admin: bool,
        created_ts: Option<u64>,
        profile: Profile,
        uploaded_bytes: u64,
        /// The last change of keys that other servers may know.
        key_stream: u64,
    },
    Device {
        device: OwnedDeviceId,
        /// `None` if nobody is logged in to it. It may hold [an end](halyard_model::Session::hash_until).
        token_hash: Option<[u8; 32]>,
        display_name: Option<String>,
        last_seen_ts: u64,
        keys: Option<Json>,
    },
    NoDevice(OwnedDeviceId),
    /// Their hashes, as format 5 sends them.
    RefreshTokens(OwnedDeviceId, Vec<[u8; 32]>),
    PreKeys {
        device: OwnedDeviceId,
        one_time: Vec<PreKey>,
        /// Each with whether it has been given out.
        fallback: Vec<(PreKey, bool)>,
    },
    /// Unless it `continues` an earlier part, it empties the inbox first.
    Mail {
        device: OwnedDeviceId,
        continues: bool,
        events: Vec<Json>,
    },
    /// With the master keys of others that the user has signed.
    SigningKeys(SigningKeys, Vec<(OwnedUserId, Json)>),
    Data(AccountData),
    Filter(String, Json),
    /// `None` for a deleted version.
    Backup(u64, Option<Backup>),
    /// By session. Unless it `continues` an earlier part, it deletes the room's keys first.
    BackupKeys {
        version: u64,
        room: OwnedRoomId,
        continues: bool,
        keys: Vec<(String, Json)>,
    },
    /// It follows the device's own part.
    LimitedRefreshTokens(OwnedDeviceId, Vec<MovedRefreshToken>),
    /// They are given out after those of earlier steps.
    LaterOneTimeKeys(OwnedDeviceId, Vec<PreKey>),
    /// Deletes all account data but push rules and these pieces, by room and type.
    NoOtherData(Vec<(Option<OwnedRoomId>, String)>),
    /// All of them. Since format 7.
    ProfileFields(crate::accounts::ProfileFields),
}

/// Part of the disk format.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct MovedRefreshToken {
    pub hash: [u8; 32],
    pub expires_ts: Option<u64>,
    /// No refresh takes the session past it.
    pub session_ends_ts: Option<u64>,
}

impl MovedRefreshToken {
    pub fn is_live_at(&self, ts: u64) -> bool {
        self.expires_ts.into_iter().chain(self.session_ends_ts).all(|end| ts < end)
    }
}

impl Step for Vec<AccountPart> {
    const NAME: &'static str = "Command.MoveAccount";
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_has_missed_later_changes_and_perhaps_those_of_its_own_transaction() {
        let changes = [(40, "e"), (30, "d"), (30, "c"), (20, "b"), (10, "a")];
        let changes = MemberChanges(changes.map(|(at, user)| (at, user.into())).into());
        let missed = [99, 39, 30, 20, 19, 9].map(|at| changes.missed_at(at).map(String::from_iter));
        let expected = [Some("e"), Some("edc"), Some("edc"), Some("edcb"), None, None];
        assert_eq!(missed.each_ref().map(Option::as_deref), expected);
    }
}
