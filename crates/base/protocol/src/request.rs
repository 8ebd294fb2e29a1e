//! Commands, queries, and the envelopes in which they reach a partition.

use std::{sync::LazyLock, time::Duration};

pub use halyard_budget::Class;
use halyard_budget::{Claim, LONGEST_WAIT, Principal, Share};
use halyard_model::{Commit, CommitNo, Error, Format, Horizon, PartitionId, Position};
use halyard_wire::{Lane, Message};
use ruma::{OwnedUserId, ServerName, UserId, owned_user_id, user_id};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{HasOrder, Stamp, licences::Voucher};

/// The owner of what concerns a whole partition. Such a command goes to a partition that its caller picks.
pub const PARTITION_ITSELF: &str = "the partition";

/// A type that can travel between nodes.
pub trait Portable: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {}
impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> Portable for T {}

/// A request about one room, account, alias or remote server.
pub trait Owned {
    /// The id that picks the partition. One owner's commands are decided in turn.
    fn owner(&self) -> &str;
}

pub trait Command: Owned + HasOrder + Portable {
    const NAME: &'static str;
    const LANE: Lane = Lane::Quick;
    /// At a busy partition. It has that of its request instead, if that is lower.
    const CLASS: Class = Class::Write;
    /// Its reply may wait for jobs that need other partitions, so its time need not be queueing.
    const AWAITS_JOBS: bool = false;
    /// While a partition is down, its reply waits only briefly for those jobs, which follow in their time.
    const JOBS_MAY_FOLLOW: bool = false;
    type Reply: Portable;

    /// Whether the command's own rows make a repeat of a success harmless, and give it the first
    /// reply, however late it comes. The partition then keeps no such reply.
    fn tells_repeats(&self) -> bool {
        false
    }

    /// Whether an access token of its owner's may be allowed less afterwards. It is then acknowledged
    /// only once no worker can [vouch](crate::licences) for that token in ignorance. A repeat commits
    /// nothing and must wait too, so this is said here. Debug builds check it against each commit.
    fn ends_sessions(&self) -> bool {
        false
    }

    /// False if, after this reply, nothing has changed that a user could notice. The request may
    /// then still be refused with 429.
    fn is_effect(_: &Self::Reply) -> bool {
        true
    }

    fn claim(&self, of_request: Class) -> Claim {
        Claim {
            principal: Principal::named(self.owner()),
            class: Self::CLASS.max(of_request),
            work: 1,
        }
    }
}

/// A command that comes in [`Imports`]. Its own rows must make any repeat harmless, however late.
pub trait Import: Owned + Portable {
    const NAME: &'static str;
}

/// A query that is not [`Owned`] is put to the partitions that its caller picks.
pub trait Query: Portable {
    const NAME: &'static str;
    const LANE: Lane = Lane::Quick;
    type Reply: Portable;

    /// Whether it reads a long page of history. Such reads get only a share of a store's cores.
    fn is_long(&self) -> bool {
        false
    }

    /// Whether it is about many users. Every worker sends such queries at the same moments.
    fn is_batch(&self) -> bool {
        false
    }

    /// Of such a query: about how many short reads it stands for, if it can tell.
    fn batch_size(&self) -> usize {
        usize::MAX
    }

    /// For a query whose size depends on what it asks.
    fn lane(&self) -> Lane {
        if self.is_long() { Lane::Bulk } else { Self::LANE }
    }

    /// Many workers can want such reads at once, so all replicas take them, not only the leader.
    fn is_heavy(&self) -> bool {
        self.is_long() || self.lane() == Lane::Bulk
    }
}

/// Declares a [`Command`] or [`Query`]: `request!(Command Send by room -> OwnedEventId)`.
#[macro_export]
macro_rules! request {
    (Import $name:ident by $owner:ident) => {
        impl $crate::Import for $name {
            const NAME: &'static str = concat!("Command.", stringify!($name));
        }
        impl $crate::Owned for $name {
            fn owner(&self) -> &str {
                self.$owner.as_ref()
            }
        }
    };
    ($kind:ident $name:ident $(in $lane:ident)? $(by $owner:ident)? -> $reply:ty $({ $($item:item)* })?) => {
        impl $crate::$kind for $name {
            const NAME: &'static str = concat!(stringify!($kind), ".", stringify!($name));
            $(const LANE: halyard_wire::Lane = halyard_wire::Lane::$lane;)?
            type Reply = $reply;
            $($($item)*)?
        }
        $(impl $crate::Owned for $name {
            fn owner(&self) -> &str {
                self.$owner.as_ref()
            }
        })?
    };
}

/// Why a node gave no answer for a partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Declined {
    /// Ask another replica: this one does not lead, lacks the data or is catching up. It names
    /// the leader's address if it knows it.
    Elsewhere {
        leader: Option<String>,
    },
    Failed(Error),
    /// The partition's gate refused, and nothing happened.
    Shed(Error),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Write<C> {
    pub partition: PartitionId,
    /// Unique, and the same in every attempt, so that a resent command has no second effect.
    pub request: u128,
    /// Keep the reply even if nothing changes, because another attempt may still arrive.
    pub settles: bool,
    pub class: SentClass,
    /// Without one, the command takes its turn whenever it arrives.
    pub stamp: Option<Stamp>,
    pub sender: Sender,
    /// Nothing can follow it, since it may gain fields.
    pub command: C,
}

/// The class of the request that a command serves and, in the higher bits, how much of its wait at
/// gates it has used. Before format 7 this byte was a flag, so its first two values name no class.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SentClass(u8);

impl SentClass {
    const FIRST: u8 = 2;
    const CLASS_BITS: u8 = 3;
    const STEP: Duration = Duration::from_millis(250);

    /// A command always has one step of `patience` left, so that a round's wait does not refuse it.
    pub fn new(class: Class, patience: Duration) -> Self {
        let used = LONGEST_WAIT.saturating_sub(patience.max(Self::STEP));
        let steps = used.div_duration_f64(Self::STEP) as u8;
        Self((steps << Self::CLASS_BITS) | (Self::FIRST + class as u8))
    }

    pub fn get(self) -> Class {
        let nth = (self.0 % (1 << Self::CLASS_BITS)).checked_sub(Self::FIRST);
        nth.and_then(|nth| Class::ALL.get(usize::from(nth))).copied().unwrap_or(Class::Write)
    }

    pub fn patience(self) -> Duration {
        LONGEST_WAIT.saturating_sub(Self::STEP * (self.0 >> Self::CLASS_BITS).into())
    }
}

/// Whose quota it is, and which of theirs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Payer {
    /// An account, or the user `*` of another server.
    pub user: OwnedUserId,
    pub usage: Usage,
}

/// Others choose the size of what is fetched for an account, so that cannot spend its other quotas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Usage {
    Writes,
    /// Of history.
    Fetches,
    LargeJoins,
    SmallJoins,
    /// Held among [`Self::LargeJoins`] while one is committed.
    Deposit,
}

impl Payer {
    pub fn account(user: &UserId, usage: Usage) -> Self {
        Self { user: user.into(), usage }
    }

    pub fn server(name: &ServerName) -> Self {
        let user = UserId::parse(format!("@*:{name}"));
        let user = user.unwrap_or_else(|_| owned_user_id!("@*:too-long.invalid"));
        Self { user, usage: Usage::Writes }
    }

    /// Stands for all that comes from other servers, which must leave the
    /// [reserve](crate::accounts::Space::open_to_others) alone.
    pub fn all_others() -> &'static Self {
        static ALL: LazyLock<Payer> =
            LazyLock::new(|| Payer::account(user_id!("@*:all-servers.invalid"), Usage::Fetches));
        &ALL
    }

    pub fn is_server(&self) -> bool {
        self.user.localpart() == "*"
    }

    /// Whether the bytes come from another server.
    pub fn is_for_others(&self) -> bool {
        self.usage != Usage::Writes || self.is_server()
    }
}

impl AsRef<str> for Payer {
    fn as_ref(&self) -> &str {
        self.user.as_str()
    }
}

/// Whose request a command serves. The first two have the bytes of an `Option<Voucher>`.
#[derive(Clone, Serialize, Deserialize)]
pub enum Sender {
    Unnamed,
    Vouched(Voucher),
    /// What the command and its jobs store counts against this quota.
    Paying(Payer, Option<Voucher>),
}

impl Sender {
    pub fn new(payer: Option<Payer>, voucher: Option<Voucher>) -> Self {
        match payer {
            Some(payer) => Self::Paying(payer, voucher),
            None => voucher.map_or(Self::Unnamed, Self::Vouched),
        }
    }

    /// Present if they were checked without a fence.
    pub fn voucher(&self) -> Option<Voucher> {
        match self {
            Self::Unnamed => None,
            Self::Vouched(voucher) => Some(*voucher),
            Self::Paying(_, voucher) => *voucher,
        }
    }
}

/// The time, then 80 random bits. Recent ids lie together, which makes them cheap to store and find.
pub fn new_request_id() -> u128 {
    let now_ms = u64::from(ruma::MilliSecondsSinceUnixEpoch::now().get());
    u128::from(now_ms) << 80 | rand::random::<u128>() >> 48
}

impl<C: Command> Message for Write<C> {
    const NAME: &'static str = C::NAME;
    const LANE: Lane = C::LANE;
    /// Sent only once every commit that the command made or read has a position.
    type Reply = Result<C::Reply, Declined>;
}

/// Commands of many owners in one call. Each takes its owner's turn, and is a commit of its own.
#[derive(Clone, Serialize, Deserialize)]
pub struct Imports<C> {
    pub partition: PartitionId,
    pub commands: Vec<C>,
}

impl<C: Import> Message for Imports<C> {
    const NAME: &'static str = C::NAME;
    const LANE: Lane = Lane::Bulk;
    /// Each command's success or refusal, once all have positions.
    type Reply = Result<Vec<Result<(), Error>>, Declined>;
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Read<Q> {
    pub partition: PartitionId,
    pub horizon: Horizon,
    pub allowance: Allowance,
    pub query: Q,
}

/// How large a reply the caller is ready for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Allowance {
    pub bytes: usize,
    /// A smaller one did not suffice, so the store too must set memory aside.
    pub is_raised: bool,
    /// No write and no delivery waits for it.
    pub gives_way: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Measured<T> {
    Within {
        reply: T,
        bytes: usize,
        /// The store's memory for it, until it has been sent.
        #[serde(skip)]
        share: Option<Box<Share<'static>>>,
    },
    /// Ask again with an allowance of at least this.
    Needs(usize),
}

impl<Q: Query> Message for Read<Q> {
    const NAME: &'static str = Q::NAME;
    const IS_QUESTION: bool = true;
    type Reply = Result<Measured<Q::Reply>, Declined>;

    /// Its measure stands where the reply has since gained an [`Added`](halyard_model::Added).
    fn earlier_reply(encoded: &[u8]) -> Option<Self::Reply> {
        const OK_AND_WITHIN: &[u8] = &[0, 0];
        let (reply, bytes) =
            halyard_wire::decode_before_length(encoded.strip_prefix(OK_AND_WITHIN)?)?;
        Some(Ok(Measured::Within { reply, bytes, share: None }))
    }

    fn lane(&self) -> Lane {
        if self.allowance.is_raised { Lane::Bulk } else { self.query.lane() }
    }

    fn is_costly(&self) -> bool {
        self.query.is_batch() || self.lane() == Lane::Bulk
    }
}

/// Fetches the bodies of commits that the log has ordered. The replica waits briefly for those
/// that it has not yet applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchBodies {
    pub partition: PartitionId,
    /// A replica of an earlier one may hold other commits under these numbers.
    pub generation: u64,
    pub commits: Vec<CommitNo>,
}

impl Message for FetchBodies {
    const NAME: &'static str = "FetchBodies";
    /// In the order asked for. `None` stands for a body too large for the quick lane.
    type Reply = Result<Vec<Option<Commit>>, Declined>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchLargeBody {
    pub partition: PartitionId,
    pub generation: u64,
    pub commit: CommitNo,
}

impl Message for FetchLargeBody {
    const NAME: &'static str = "FetchLargeBody";
    const LANE: Lane = Lane::Bulk;
    type Reply = Result<Commit, Declined>;
}

/// The same body as relays keep it, compressed. Each top relay asks for it at the same moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchLargeBodyPacked(pub FetchLargeBody);

impl FetchLargeBodyPacked {
    pub const SINCE: Format = Format(8);
}

impl Message for FetchLargeBodyPacked {
    const NAME: &'static str = "FetchLargeBodyPacked";
    const LANE: Lane = Lane::Bulk;
    type Reply = Result<Vec<u8>, Declined>;
}

/// A value, and the position of the commit that wrote it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct At<T> {
    pub position: Position,
    pub value: T,
}
