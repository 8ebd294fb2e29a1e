//! Which tables can hold an event's text or offer a room to the public, and so what a removal must reach.
//!
//! There is no default, so a new table does not compile until it has a place here. If that is not
//! [`Holds::NoText`], it also needs one in `docs/erasure.md`, and its way in belongs in
//! `tests/known_issues/fixed/moderation/removed_text_stays_somewhere.py`.

use super::TableNo;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holds {
    /// The event itself. A redaction or a purge rewrites it.
    Event,
    /// Something made from events, which follows them in the same commit.
    Derived,
    /// What waits for another server. It is judged again as it leaves.
    Owed,
    /// An event that has yet to enter its room, where a removal then finds it.
    Arriving,
    /// The copies that a commit leaves for a while. They are swept.
    Passing,
    /// A way to find a room, which goes when the room is shut.
    RoomName,
    /// Ids and numbers, or what is no part of a room.
    NoText,
}

impl TableNo {
    #[rustfmt::skip]
    pub const fn holds(self) -> Holds {
        use TableNo::*;
        match self {
            Events | GraphNodes => Holds::Event,
            PeopleByPhrase | PhrasesOfPeople | HeldInvites => Holds::Derived,
            OutgoingQueue | MissedPayloads => Holds::Owed,
            ErrandItems | SpooledItems | DelayedContents => Holds::Arriving,
            Undo | DeferredPieces | CommitOutlines | CommandReplies | Jobs => Holds::Passing,
            ListedRooms | RoomsOnNetworks | Aliases | AliasesByRoom | BridgedAliases |
            BridgedAliasesTold => Holds::RoomName,
            LedgerHead | Commits | PositionRuns | PositionRunStarts | AdoptedStagings | Stamps |
            Migrations | MigrationCursors | LateSweep | Halves | BarredLicences | MoveSteps |
            MoveNotes | Successors | Timeline | GapDates | Relations | State | Deltas | KeyChanges |
            NewestTotals | ChangedTotals | Standings | Forgotten | JoinedByServer | RoomServers |
            PresentMembers | Heroes | ReadMarks | Mentions | Receipts | ReceiptsByCommit | Arrivals
            | Lulls
            | DateBlocks
            | HasStandings | ThreadReplies | StickyEvents | ThreadMarks | AlertExceptions |
            NewestAlerts | Floors | UntalliedAlerts | HiddenAlerts | AlertWithdrawals | Holes |
            ParentBounds | LateNews | RekeyedByUser | RekeyedByCommit | ErasedUsers | ServersAtErasures |
            Revisions | ProfileFields | DiscardedKeys | ReceiptThreads | ReceiptThreadCounts |
            Annotations | OpenRooms | Alerts | AmendedAlerts | AlertLabels | RepliesRead |
            RoomWatches | OpenPreviews | RoomHeads | MovedOrderings | MovedMemberChanges |
            WaitingState | EventNumbers | StatePages | EventMarks | StateSlots | Transactions |
            TransactionsByHash | Purges | BlockedRooms | Shutdowns | Evicted | RedactionTasks |
            WholePurges | DueLeaves | LogoutsOfAll | LastUses | SeatsByShard | DevicesByShard |
            TimeNotes | EarliestStarts | Caveats | Departures | Doubts | Seals | FailedSticky |
            AbandonedRooms | LostAliases | Contested | Hosted | Forked | PutOff | Unheard
            | Lapsed | Errands | Omitted | Incomplete | PassedOver | ErrandPlaces | PassedOn |
            RoomEntries | MissingEvents | PassedHoles | OfferedInvites | Causes | KeylessEvents |
            PresumedAncestors | EventGrounds | Revisits | Reviews | AwaitedKeys | WaitingJoins |
            Outsets | Handshakes | EarlyReceipts | Accounts | Sessions | Devices | ProfileChanges |
            Locked | UploadedBytes | DeviceLists | KeyStreams | KeyCounts | OneTimeKeys |
            OneTimeKeysSeen | FallbackKeys | SigningKeys | SignedMasterKeys | OneTimeKeysReplaced |
            Lives | Spellings | Inboxes | Acknowledged | MailCounts | Deliveries | DataRevisions |
            DataContents | DataByCommit | Filters | DataKib | Backups | BackupKeys |
            RegistrationTokens | Admitted | Sharers | CheckingCopies | Pushers | PushKeys |
            PushProgress | PushMarks | PushersByShard | DehydratedDevices | PastDehydrations |
            CursorEpochs | Retold | Copies | ErasedAccounts | WrittenBytes | FollowedUpgrades |
            FetchedBytes |
            AccountWatches | DelayedEvents | PendingDelays | SpentDelays | DelayPrivileges |
            InvitesAside | DoubtedDelays | Unanswered | FailingPushers | Refreshes | SpentTickets |
            EmailAddresses | EmailHolders | Origins | LastBackup |
            ExternalIds | AccountsMadeFor | Decisions | Backings | Suspended | Admins |
            AccountsCreated | Uploads | FileMarks | TokenTerms | Reports | ReportCount |
            RecentReports | ServerPolicy | BridgeRegistry | BridgeRegistryCopy |
            BridgeRegistryEdition | BridgeFollowers | BridgeQueue | BridgeQueueStarts |
            BridgeTransactions | BridgeTransactionsAtHome | OutgoingCursors | OutgoingScanned |
            PolicyEdition | PolicyCopies | SpoolTurns | SpareRegistries | PushKeySigns |
            Spools | SpoolLoads | SpoolTotals | AbsenceNumbers | Absences | EndedAbsences |
            ServerKeys | KeyDocuments | JoinLeases | Rekeyed |
            SignedUsers | DeliveryOrder | CommitTimes | Test1 | Test2 | Test3 | Test4 | Test5 |
            Test6 | Test7 | Test8 => Holds::NoText,
            #[cfg(next_release)]
            NextReleaseCounts | NextReleaseWorkers => Holds::NoText,
        }
    }
}
