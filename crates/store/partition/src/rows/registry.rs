//! The number of every table, in one list, so that the compiler refuses to give one out twice.
//!
//! To add a table, add a line under its crate with an unused number, and declare the table where it
//! is used: `const LOCKED: Table<User, ()> = Table::new(TableNo::Locked)`.
//!
//! If its key does not start with the room or user whose commands write it, list it in
//! [`owners`](super::owners) too.
//!
//! The number is in each stored key, so a released one never changes. A table that is no longer
//! used keeps its line, since old folders and backups may still hold its rows.

use super::TableName;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u16)]
pub enum TableNo {
    // store/partition
    LedgerHead = 0,
    Commits = 1,
    PositionRuns = 2,
    PositionRunStarts = 3,
    CommandReplies = 4,
    Jobs = 5,
    DeferredPieces = 6,
    AdoptedStagings = 7,
    Undo = 8,
    Stamps = 9,
    CommitOutlines = 10,
    Migrations = 11,
    MigrationCursors = 12,
    LateSweep = 520,
    Halves = 540,
    BarredLicences = 565,
    MoveSteps = 610,
    MoveNotes = 611,

    // store/history
    Events = 16,
    Successors = 17,
    Timeline = 18,
    GapDates = 510,
    Relations = 19,
    State = 20,
    Deltas = 21,
    KeyChanges = 22,
    NewestTotals = 23,
    ChangedTotals = 24,
    Standings = 25,
    Forgotten = 26,
    JoinedByServer = 27,
    RoomServers = 28,
    PresentMembers = 29,
    Heroes = 30,
    ReadMarks = 31,
    Mentions = 32,
    Receipts = 33,
    ReceiptsByCommit = 34,
    Arrivals = 35,
    HasStandings = 36,
    ThreadReplies = 37,
    RoomsOnNetworks = 679,
    ListedRooms = 38,
    ThreadMarks = 48,
    AlertExceptions = 49,
    NewestAlerts = 50,
    Floors = 655,
    UntalliedAlerts = 55,
    HiddenAlerts = 58,
    AlertWithdrawals = 59,
    Holes = 300,
    ParentBounds = 301,
    RekeyedByUser = 342,
    RekeyedByCommit = 343,
    ErasedUsers = 420,
    ServersAtErasures = 421,
    Annotations = 422,
    PeopleByPhrase = 423,
    PhrasesOfPeople = 424,
    OpenRooms = 425,
    Alerts = 380,
    AmendedAlerts = 381,
    AlertLabels = 382,
    RepliesRead = 383,
    RoomWatches = 384,
    OpenPreviews = 521,

    // store/rooms
    RoomHeads = 64,
    MovedOrderings = 612,
    MovedMemberChanges = 740,
    WaitingState = 511,
    GraphNodes = 65,
    EventNumbers = 66,
    StatePages = 67,
    EventMarks = 68,
    StateSlots = 69,
    Transactions = 70,
    TransactionsByHash = 570,
    Purges = 656,
    BlockedRooms = 657,
    Shutdowns = 770,
    Evicted = 771,
    RedactionTasks = 772,
    CommitTimes = 658,
    Caveats = 75,
    Departures = 76,
    Doubts = 77,
    Seals = 78,
    HeldInvites = 79,
    AbandonedRooms = 100,
    LostAliases = 101,
    Contested = 106,
    Hosted = 107,
    Forked = 108,
    Errands = 181,
    ErrandItems = 182,
    Omitted = 183,
    Incomplete = 184,
    PassedOver = 187,
    ErrandPlaces = 188,
    PassedOn = 189,
    RoomEntries = 190,
    MissingEvents = 191,
    OfferedInvites = 195,
    Causes = 197,
    KeylessEvents = 213,
    PresumedAncestors = 302,
    EventGrounds = 321,
    Revisits = 322,
    Reviews = 323,
    AwaitedKeys = 324,
    WaitingJoins = 325,
    Outsets = 500,
    Handshakes = 340,
    EarlyReceipts = 341,

    // store/accounts
    Accounts = 112,
    Sessions = 113,
    Devices = 114,
    ProfileChanges = 115,
    Locked = 116,
    UploadedBytes = 117,
    DeviceLists = 119,
    KeyStreams = 120,
    KeyCounts = 121,
    OneTimeKeys = 122,
    OneTimeKeysSeen = 123,
    FallbackKeys = 124,
    SigningKeys = 125,
    SignedMasterKeys = 127,
    OneTimeKeysReplaced = 128,
    Lives = 129,
    Inboxes = 130,
    Acknowledged = 131,
    MailCounts = 132,
    Deliveries = 133,
    DataRevisions = 140,
    DataContents = 141,
    DataByCommit = 142,
    Filters = 143,
    DataKib = 144,
    Backups = 150,
    BackupKeys = 151,
    Aliases = 160,
    AliasesByRoom = 161,
    RegistrationTokens = 162,
    Admitted = 163,
    Sharers = 164,
    CheckingCopies = 169,
    Pushers = 170,
    PushKeys = 171,
    CursorEpochs = 172,
    Retold = 173,
    Copies = 175,
    ErasedAccounts = 426,
    WrittenBytes = 659,
    FollowedUpgrades = 427,
    AccountWatches = 385,
    DelayedEvents = 705,
    DelayedContents = 706,
    PendingDelays = 707,
    FailingPushers = 386,
    Refreshes = 680,
    SpentTickets = 681,
    ExternalIds = 682,
    AccountsMadeFor = 683,
    Decisions = 684,
    Suspended = 760,
    Admins = 761,
    AccountsCreated = 762,
    Uploads = 763,
    FileMarks = 764,
    TokenTerms = 765,
    Reports = 766,
    ReportCount = 767,
    RecentReports = 768,
    ServerPolicy = 769,

    // store/bridges
    BridgeRegistry = 670,
    BridgeRegistryCopy = 671,
    BridgeRegistryEdition = 672,
    BridgeFollowers = 673,
    BridgedAliasesTold = 674,
    BridgedAliases = 675,
    BridgeQueue = 676,
    BridgeQueueStarts = 677,
    BridgeTransactions = 678,

    // store/outgoing
    OutgoingQueue = 176,
    OutgoingCursors = 177,
    OutgoingScanned = 178,
    ServerKeys = 179,
    MissedPayloads = 186,
    KeyDocuments = 320,

    // No longer used
    JoinLeases = 180,
    Rekeyed = 185,
    SignedUsers = 126,
    DeliveryOrder = 134,

    // For tests
    Test1 = 240,
    Test2 = 241,
    Test3 = 242,
    Test4 = 250,
    Test5 = 251,
    Test6 = 252,
    Test7 = 253,
    Test8 = 254,
    #[cfg(next_release)]
    NextReleaseCounts = 560,
    #[cfg(next_release)]
    NextReleaseWorkers = 561,
}

/// Each kind of table has parts of its own. A [`Versioned`](super::Versioned) one has two.
const PARTS: u8 = 4;

impl TableNo {
    /// The two bytes in a stored key. The second is below 255, so that every key has a successor.
    pub(super) const fn name(self, part: u8) -> TableName {
        let [high, low] = (self as u16).to_be_bytes();
        assert!(part < PARTS && high < u8::MAX / PARTS);
        [low, high * PARTS + part]
    }

    pub(super) fn number_in([low, rest]: TableName) -> u16 {
        u16::from_be_bytes([rest / PARTS, low])
    }
}
