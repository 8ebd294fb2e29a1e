//! What a restore of an earlier moment does with each table, given what the archive has of later times.
//!
//! Every table has a place here, or it does not compile. [`amending`](crate::amending) has the rule
//! by which a witness copies or closes a row.

use super::{TableNo, key::TableName};

/// The first three need no other code. They suit a plain [`Table`](super::Table) that is not shared,
/// and whose keys and values name no commit or position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restored {
    /// A row lets somebody in. It is copied, or dropped if histories disagree on it.
    Right,
    /// A row keeps somebody out. It is copied, or holds if histories disagree on it.
    Restriction,
    /// Later rows are taken over, and none is deleted.
    Added,
    /// Its rows depend on others, so the `amend` of its crate deals with them.
    ByItsCrate,
    /// It is as it was at the restored moment.
    GoesBack,
}

/// The text is what the operator reads in a restore's report.
#[rustfmt::skip]
const LISTED: &[(Restored, &str, &[TableNo])] = {
    use TableNo::*;
    &[
        (Restored::Right, "links to providers", &[
            ExternalIds, AccountsMadeFor,
        ]),
        (Restored::Right, "email addresses", &[
            EmailAddresses, EmailHolders,
        ]),
        (Restored::Restriction, "locks and suspensions", &[
            Locked, Suspended,
        ]),
        (Restored::Added, "details of accounts", &[
            AccountsCreated, Spellings, SpentTickets, Filters, Uploads, UploadedBytes,
        ]),
        (Restored::ByItsCrate, "", &[
            Accounts, ErasedAccounts, Admins, Sessions, Devices, Lives, DeviceLists, Refreshes,
            Backings, RegistrationTokens, TokenTerms, Admitted, Sharers, ServerPolicy,
            BridgeRegistry, BridgeRegistryCopy, BridgeRegistryEdition, FileMarks, BlockedRooms,
            Shutdowns, WholePurges, RedactionTasks, DueLeaves, ServerKeys, DevicesByShard,
            DehydratedDevices,
        ]),
        (Restored::GoesBack, "", &[
            LedgerHead, Commits, PositionRuns, PositionRunStarts, CommandReplies, Jobs,
            DeferredPieces, AdoptedStagings, Undo, Stamps, CommitOutlines, Migrations,
            MigrationCursors, LateSweep, Halves, BarredLicences, MoveSteps, MoveNotes, Events,
            Successors, Timeline, GapDates, Relations, State, Deltas, KeyChanges, NewestTotals,
            ChangedTotals, Standings, Forgotten, JoinedByServer, RoomServers, PresentMembers,
            Heroes, ReadMarks, Mentions, Receipts, ReceiptsByCommit, Lulls, Arrivals,
            DateBlocks,
            AbsenceNumbers, LastUses, SeatsByShard,
            Absences, EndedAbsences, HasStandings, ThreadReplies, StickyEvents, RoomsOnNetworks,
            ListedRooms, ThreadMarks, AlertExceptions, NewestAlerts, Floors, UntalliedAlerts,
            HiddenAlerts, AlertWithdrawals, Holes, ParentBounds, RekeyedByUser, RekeyedByCommit,
            ErasedUsers, ServersAtErasures, Annotations, PeopleByPhrase, PhrasesOfPeople, OpenRooms,
            Alerts, AmendedAlerts, AlertLabels, RepliesRead, RoomWatches, OpenPreviews, RoomHeads,
            MovedOrderings, MovedMemberChanges, WaitingState, GraphNodes, EventNumbers, StatePages,
            EventMarks, StateSlots, Transactions, TransactionsByHash, Purges, LogoutsOfAll, Evicted,
            TimeNotes, EarliestStarts, Caveats, Departures, Doubts, Seals, FailedSticky,
            HeldInvites, AbandonedRooms, LostAliases, Contested, Hosted, Forked, PutOff, Unheard,
            Lapsed, Errands, ErrandItems, Omitted, Incomplete, PassedOver, ErrandPlaces, PassedOn,
            RoomEntries, MissingEvents, OfferedInvites, Causes, KeylessEvents, PresumedAncestors,
            EventGrounds, Revisits, Reviews, AwaitedKeys, WaitingJoins, Outsets, Handshakes,
            EarlyReceipts, ProfileChanges, KeyStreams, KeyCounts, OneTimeKeys, OneTimeKeysSeen,
            FallbackKeys, SigningKeys, SignedMasterKeys, OneTimeKeysReplaced, Inboxes, Acknowledged,
            PastDehydrations,
            MailCounts, Deliveries, DataRevisions, DataContents, DataByCommit, DataKib, Backups,
            BackupKeys, Aliases, AliasesByRoom, CheckingCopies, Pushers, PushKeys, CursorEpochs,
            PushProgress, PushMarks, PushersByShard,
            Retold, Copies, WrittenBytes, FetchedBytes, FollowedUpgrades, AccountWatches,
            Origins, LastBackup,
            DelayedEvents, DelayedContents, PendingDelays, SpentDelays, DelayPrivileges,
            InvitesAside, DoubtedDelays, Unanswered, FailingPushers, Decisions, Reports,
            ReportCount, RecentReports, BridgeFollowers, BridgedAliasesTold, BridgedAliases,
            BridgeQueue, BridgeQueueStarts, BridgeTransactions, BridgeTransactionsAtHome,
            OutgoingQueue, OutgoingCursors, OutgoingScanned, MissedPayloads, KeyDocuments,
            PolicyEdition, PolicyCopies, SpooledItems, Spools, SpoolLoads, SpoolTotals, SpoolTurns,
            SpareRegistries, PushKeySigns, PassedHoles, LateNews, JoinLeases, Rekeyed, SignedUsers,
            Revisions, ProfileFields, DiscardedKeys, ReceiptThreads, ReceiptThreadCounts,
            DeliveryOrder, CommitTimes, Test1, Test2, Test3, Test4, Test5, Test6, Test7, Test8,
        ]),
        #[cfg(next_release)]
        (Restored::GoesBack, "", &[NextReleaseCounts, NextReleaseWorkers]),
    ]
};

static IS_LISTED: [bool; super::owners::NUMBERS] = {
    let (mut all, mut lines) = ([false; _], LISTED);
    while let [line, rest @ ..] = lines {
        let mut tables = line.2;
        while let [table, rest @ ..] = tables {
            assert!(!all[*table as usize], "a table has one rule");
            (all[*table as usize], tables) = (true, rest);
        }
        lines = rest;
    }
    all
};

pub(super) const fn is_listed(table: TableNo) -> bool {
    IS_LISTED[table as usize]
}

/// The lines that need no other code.
pub(crate) fn plain() -> impl Iterator<Item = (Restored, &'static str, Vec<TableName>)> {
    let lines =
        LISTED.iter().filter(|it| !matches!(it.0, Restored::ByItsCrate | Restored::GoesBack));
    lines.map(|(rule, kind, tables)| (*rule, *kind, tables.iter().map(|it| it.name(0)).collect()))
}
