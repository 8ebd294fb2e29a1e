//! [Application services](https://spec.matrix.org/v1.17/application-service-api/), or *bridges*: who
//! they are, and what they are owed. `halyard-bridges` explains the protocol.

use std::sync::Arc;

use halyard_model::{
    Added, ClusterMap, CommitNo, Cursor, Epoch, Era, Event, Hint, Holder, Json, KeyCounts,
    Position, Receipt, Replaced, StateKey,
};
use halyard_wire::Message;
use regex::Regex;
use ruma::{OwnedDeviceId, OwnedRoomAliasId, OwnedRoomId, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    At, Owned,
    accounts::{Login, SigningKeys},
    ordered, request,
    tasks::{Duty, Slot, TaskId},
};

/// The owner of the [`Registry`]. It is spelt as an account, so that workers hear of a change as they
/// hear of a logout.
pub const REGISTRY: &str = "@bridges:halyard.invalid";

/// A regular expression that must match at the start of an id.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Pattern(Regex);

impl TryFrom<String> for Pattern {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        // The earlier lines only draw the pattern.
        let cause =
            |error: regex::Error| error.to_string().lines().last().unwrap_or_default().into();
        Regex::new(&text).map(Self).map_err(cause)
    }
}

impl From<Pattern> for String {
    fn from(pattern: Pattern) -> Self {
        pattern.0.as_str().into()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Namespace {
    pub regex: Pattern,
    pub exclusive: bool,
}

impl Namespace {
    fn holds(&self, id: &str) -> bool {
        self.regex.0.find(id).is_some_and(|found| found.start() == 0)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Namespaces(pub Vec<Namespace>);

impl Namespaces {
    pub fn hold(&self, id: impl AsRef<str>) -> bool {
        self.0.iter().any(|it| it.holds(id.as_ref()))
    }

    pub fn reserve(&self, id: impl AsRef<str>) -> bool {
        self.0.iter().any(|it| it.exclusive && it.holds(id.as_ref()))
    }
}

/// Part of the disk format.
#[derive(Clone, Serialize, Deserialize)]
pub struct Registration {
    pub id: String,
    /// Without a last slash. A bridge that has none is sent nothing.
    pub url: Option<String>,
    pub as_token_hash: [u8; 32],
    pub hs_token: String,
    pub sender: OwnedUserId,
    pub users: Namespaces,
    pub aliases: Namespaces,
    pub rooms: Namespaces,
    pub protocols: Vec<String>,
    pub is_rate_limited: bool,
    /// Typing, receipts and to-device messages.
    pub wants_ephemeral: bool,
    /// Device lists and key counts.
    pub wants_keys: bool,
}

impl Registration {
    pub fn has_user(&self, user: &UserId) -> bool {
        user == self.sender
            || user.server_name() == self.sender.server_name() && self.users.hold(user)
    }

    /// A bridge owns only its bot, since its namespaces may hold an admin.
    pub fn holder_for(&self, user: &UserId) -> Holder {
        if user == self.sender { Holder::Owner } else { Holder::Bridge }
    }

    pub fn reserves_user(&self, user: &UserId) -> bool {
        user == self.sender || self.users.reserve(user)
    }
}

/// Given out in turn, and never twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BridgeNo(pub u32);

impl BridgeNo {
    /// In the record of each commit that adds to its queue.
    pub fn queue_hint(self) -> Hint {
        Hint(Hint::of(REGISTRY).0.wrapping_add(2 * self.0))
    }

    /// The record of each [`BeginTransaction`] names just these. No account's names one hint twice.
    pub fn transaction_hints(self) -> [Hint; 2] {
        [Hint(self.queue_hint().0.wrapping_add(1)); 2]
    }

    /// The owner of its [`Transaction`].
    pub fn owner(self) -> String {
        format!("bridge/{}", self.0)
    }
}

impl Message for BridgeNo {
    const NAME: &'static str = "bridges.BridgeChanged";
    type Reply = halyard_model::Result<()>;
}

impl TaskId for BridgeNo {
    const DUTY: Duty = Duty { name: "bridges", slots: |_| 64 };

    fn slot(&self, map: &ClusterMap) -> Slot {
        self.0 as Slot % (Self::DUTY.slots)(map)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Bridge {
    pub number: BridgeNo,
    /// `None` once it is removed, until its queues are empty.
    pub registration: Option<Arc<Registration>>,
    /// The registry's version at its last change.
    pub changed_in: u32,
    /// In this epoch, that change has reached every partition.
    pub settled_in: Option<Epoch>,
}

/// Part of the disk format.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Registry {
    pub version: u32,
    pub bridges: Vec<Bridge>,
}

impl Registry {
    /// Each change raises the version, and nothing says whom a removed or replaced registration held.
    pub fn has_forgotten(&self) -> bool {
        self.version as usize > self.all().count()
    }

    /// Whether `new` may be added, or replace the one with its id.
    pub fn admit(&self, new: &Registration) -> halyard_model::Result<()> {
        let rival = self.all().find(|it| it.id != new.id && it.as_token_hash == new.as_token_hash);
        rival.map_or(Ok(()), |it| {
            let id = &it.id;
            Err(halyard_model::Error::invalid_param(format!(
                "as_token: the bridge {id:?} has the same"
            )))
        })
    }

    pub fn numbered(&self) -> impl Iterator<Item = (BridgeNo, &Arc<Registration>)> {
        self.bridges.iter().filter_map(|it| Some((it.number, it.registration.as_ref()?)))
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Registration>> {
        self.numbered().map(|(_, registration)| registration)
    }

    pub fn get(&self, number: BridgeNo) -> Option<&Bridge> {
        self.bridges.iter().find(|it| it.number == number)
    }
}

macro_rules! owned_by_registry {
    ($($name:ident),*) => {$(
        impl Owned for $name {
            fn owner(&self) -> &str {
                REGISTRY
            }
        }
    )*};
}
owned_by_registry!(AddBridge, NoteFormerBridges, RemoveBridge, SettleBridge, ReadRegistry);

/// One with the same id is replaced, and keeps its queue.
#[derive(Clone, Serialize, Deserialize)]
pub struct AddBridge(pub Arc<Registration>);
request!(Command AddBridge -> BridgeNo);

#[derive(Clone, Serialize, Deserialize)]
pub struct RemoveBridge(pub String);
request!(Command RemoveBridge -> ());

/// The homeserver before us had bridges. From now on the registry [has forgotten](Registry::has_forgotten) one.
#[derive(Clone, Serialize, Deserialize)]
pub struct NoteFormerBridges;
request!(Command NoteFormerBridges -> ());
crate::ordered!(Adds: NoteFormerBridges);

/// Does nothing if the bridge has changed again. A removed one is forgotten.
#[derive(Clone, Serialize, Deserialize)]
pub struct SettleBridge {
    pub bridge: BridgeNo,
    pub changed_in: u32,
    pub epoch: Epoch,
}
request!(Command SettleBridge -> ());

#[derive(Clone, Serialize, Deserialize)]
pub struct ReadRegistry;
request!(Query ReadRegistry -> Arc<Registry>);

/// The commit that makes a version puts this on its partition's roster.
pub fn sign_of_version(version: u32) -> Hint {
    Hint::of(&format!("version {version} of {REGISTRY}"))
}

/// A registry, and when it was read. It holds for as long as the roster lacks the next version.
pub type SpareRegistry = (Arc<Registry>, Era, Position);

/// With one of the [spool's keepers](crate::spool::keepers), unless that has a later one of its era.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeepSpareRegistry {
    pub keeper: OwnedUserId,
    pub spare: SpareRegistry,
}
request!(Command KeepSpareRegistry in Bulk by keeper -> ());
ordered!(ByState: KeepSpareRegistry);

#[derive(Clone, Serialize, Deserialize)]
pub struct ReadSpareRegistry {
    pub keeper: OwnedUserId,
}
request!(Query ReadSpareRegistry by keeper -> Option<SpareRegistry>);

/// Gives the partition of `queue` its own copy, unless that is newer.
#[derive(Clone, Serialize, Deserialize)]
pub struct CopyRegistry {
    pub queue: String,
    pub epoch: Epoch,
    pub registry: Arc<Registry>,
}
request!(Command CopyRegistry by queue -> ());

/// A partition's aliases whose rooms are yet to be told that they have gained or lost a bridge's.
#[derive(Clone, Serialize, Deserialize)]
pub struct FindBridgedAliases;
request!(Query FindBridgedAliases in Bulk -> Vec<OwnedRoomAliasId>);

#[derive(Clone, Serialize, Deserialize)]
pub struct ReviewBridgedAlias {
    pub alias: OwnedRoomAliasId,
}
request!(Command ReviewBridgedAlias by alias -> () {
    const AWAITS_JOBS: bool = true;
});

/// Tells a room that it has gained or lost such an alias. Part of the disk format.
#[derive(Clone, Serialize, Deserialize)]
pub struct NoteBridgedAlias {
    pub room: OwnedRoomId,
    pub alias: OwnedRoomAliasId,
    pub is_held: bool,
    /// The member who made it. Format 5 let a bridge make one in another's name, so its aliases have none.
    pub sponsor: Added<OwnedUserId, 6>,
}
request!(Command NoteBridgedAlias by room -> ());

/// Whether the bridge follows each of these rooms of one partition.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadFollowed {
    pub bridge: BridgeNo,
    pub rooms: Vec<OwnedRoomId>,
}
request!(Query ReadFollowed -> Vec<bool>);

/// One thing that a bridge is owed. As stored, `E` and `M` only name the event and the message.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item<E = Arc<Event>, M = Json> {
    Event(OwnedRoomId, E),
    /// Resolution has deleted a key of the state.
    Tombstone(OwnedRoomId, StateKey, Replaced),
    Receipt(OwnedRoomId, Receipt),
    /// With the room that tells of it, unless the user's account does.
    KeysChanged(Option<OwnedRoomId>, OwnedUserId),
    ToDevice(OwnedUserId, OwnedDeviceId, M),
    KeyCounts(OwnedUserId, OwnedDeviceId, KeyCounts),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Queued {
    pub cursor: Cursor,
    /// At least its size in a transaction, as it was when queued.
    pub bytes: u32,
    /// `None` if it has since been purged or acknowledged.
    pub item: Option<Item>,
}

/// One partition's items in a range, up to the first with which they exceed `bytes`.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadBridgeQueue {
    pub bridge: BridgeNo,
    pub after: Cursor,
    pub upto: Position,
    pub bytes: u32,
}
request!(Query ReadBridgeQueue -> Vec<Queued>);

/// A partition's commit at `upto`, if the queue has anything up to there.
#[derive(Clone, Serialize, Deserialize)]
pub struct FindQueuedUpTo {
    pub bridge: BridgeNo,
    pub upto: Position,
}
request!(Query FindQueuedUpTo -> Option<CommitNo>);

/// Deletes some of the items up to a commit, and says whether there may be more.
#[derive(Clone, Serialize, Deserialize)]
pub struct TrimBridgeQueue {
    pub queue: String,
    pub bridge: BridgeNo,
    pub upto: CommitNo,
    /// The bridge has them.
    pub are_taken: bool,
}
request!(Command TrimBridgeQueue by queue -> bool);

/// A bridge's current transaction. It has taken all earlier ones. Part of the disk format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    pub id: u64,
    pub epoch: Epoch,
    pub after: Cursor,
    pub typing: Vec<(OwnedRoomId, Vec<OwnedUserId>)>,
    /// Where it ends. Without this it ends at the commit that stores it, or where it is full.
    pub until: Added<Cursor, 6>,
    /// The last one that was finished.
    pub briefing: Added<Briefing, 6>,
    pub marks: Added<Marks, 6>,
    /// Where the following ones are stored.
    pub home: Added<Home, 6>,
    /// Lets it be [found](FindTransactionAt) without the partition of that number.
    pub bridge: Added<BridgeNo, 8>,
}

/// With the bridge's own user, so that the bridge needs no majority of an unrelated partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Home {
    pub account: OwnedUserId,
    /// The id of the last transaction that is stored with [its number](BridgeNo::owner).
    pub after: u64,
}

impl AsRef<str> for Home {
    fn as_ref(&self) -> &str {
        self.account.as_str()
    }
}

/// What has been sent, in terms that outlast positions and partitions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Marks {
    pub epochs_replaced: usize,
    /// The transaction's items, in order.
    pub own: Vec<ItemName>,
    /// Each partition's last item of earlier ones, unless that has been deleted.
    pub earlier: Vec<ItemName>,
}

/// One row of a queue. The hash tells it from another partition's, or another history's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ItemName {
    pub commit: CommitNo,
    pub place: u32,
    pub hash: [u8; 8],
}

/// The same read, with each item's name.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadNamedQueue(pub ReadBridgeQueue);
request!(Query ReadNamedQueue -> Vec<(ItemName, Queued)>);

/// Those of them that a partition has.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadNamedItems {
    pub bridge: BridgeNo,
    pub names: Vec<ItemName>,
}
request!(Query ReadNamedItems -> Vec<(ItemName, Queued)>);

/// Among a page of the items after the first that follows `after`, newest first: those that may be needless,
/// and where to go on.
#[derive(Clone, Serialize, Deserialize)]
pub struct FindNeedless {
    pub bridge: BridgeNo,
    pub after: Cursor,
    pub before: Option<ItemName>,
}
request!(Query FindNeedless in Bulk -> (Vec<(ItemName, Needless)>, Option<ItemName>));

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Needless {
    /// It has been purged or acknowledged.
    Already,
    /// Any later item with this hash of its subject says all that it does.
    IfFollowed(u128),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct DropItems {
    pub queue: String,
    pub bridge: BridgeNo,
    pub names: Vec<ItemName>,
    /// The bridge has them, and so all earlier ones, which go too. The reply says whether more of those may be left.
    pub are_taken: bool,
}
request!(Command DropItems by queue -> bool);
ordered!(ByState: DropItems);

/// An occasion to tell a bridge anew of all the keys that concern it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Briefing {
    pub changed_in: u32,
    pub last_loss: Option<Era>,
}

/// Among a page of a partition's rooms and users, those for a [`BriefBridge`], and where to go on.
#[derive(Clone, Serialize, Deserialize)]
pub struct FindUnbriefed {
    pub bridge: BridgeNo,
    pub after: Option<String>,
}
request!(Query FindUnbriefed in Bulk -> (Vec<String>, Option<String>));

/// Queues a room's members as having changed their keys, or a user's key counts.
#[derive(Clone, Serialize, Deserialize)]
pub struct BriefBridge {
    pub owner: String,
    pub bridge: BridgeNo,
}
request!(Command BriefBridge by owner -> ());
ordered!(Adds: BriefBridge);

/// Deletes just these to-device messages. A bridge may not have been sent earlier ones.
#[derive(Clone, Serialize, Deserialize)]
pub struct DeleteTakenMail {
    pub user: OwnedUserId,
    pub device: OwnedDeviceId,
    pub numbers: Vec<u64>,
}
request!(Command DeleteTakenMail by user -> ());
ordered!(ByState: DeleteTakenMail);

/// Replies false, and does nothing, unless `follows` is the current one's id.
#[derive(Clone, Serialize, Deserialize)]
pub struct BeginTransaction {
    pub owner: String,
    pub bridge: BridgeNo,
    pub follows: Option<u64>,
    pub next: Transaction,
}
request!(Command BeginTransaction by owner -> bool);

/// With the position of the commit that began it.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadTransaction {
    pub owner: String,
}
request!(Query ReadTransaction by owner -> Option<At<Transaction>>);

/// These two do the same at a [`Home`].
#[derive(Clone, Serialize, Deserialize)]
pub struct BeginTransactionAt {
    pub home: Home,
    pub begin: BeginTransaction,
}
request!(Command BeginTransactionAt by home -> bool);
ordered!(ByState: BeginTransactionAt);

#[derive(Clone, Serialize, Deserialize)]
pub struct ReadTransactionAt {
    pub home: Home,
}
request!(Query ReadTransactionAt by home -> Option<At<Transaction>>);

/// The last that was stored with this account and names this bridge.
#[derive(Clone, Serialize, Deserialize)]
pub struct FindTransactionAt {
    pub account: OwnedUserId,
    pub bridge: BridgeNo,
}
request!(Query FindTransactionAt by account -> Option<At<Transaction>>);

impl FindTransactionAt {
    pub const SINCE: halyard_model::Format = halyard_model::Format(8);
}

/// The hash under which a bridge acts as that user and device. Refused if it cannot.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadSessionForBridge {
    pub user: OwnedUserId,
    pub device: Option<OwnedDeviceId>,
}
request!(Query ReadSessionForBridge by user -> BridgedSession);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BridgedSession {
    pub token_hash: [u8; 32],
    pub is_suspended: bool,
}

/// A login without a password. Says whether the device is new. One [without a token] leaves a known
/// device as it is.
///
/// [without a token]: halyard_model::Session::without_token
#[derive(Clone, Serialize, Deserialize)]
pub struct StartSessionForBridge {
    pub user: OwnedUserId,
    pub login: Login,
}
request!(Command StartSessionForBridge by user -> bool);

/// Needs no password, also to replace an identity.
#[derive(Clone, Serialize, Deserialize)]
pub struct UploadSigningKeysForBridge {
    pub user: OwnedUserId,
    pub keys: SigningKeys,
}
request!(Command UploadSigningKeysForBridge by user -> () {
    const AWAITS_JOBS: bool = true;
});
