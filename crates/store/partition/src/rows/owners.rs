//! Whose each row is, which says where it goes when its partition is [split](crate::halves).
//!
//! A row belongs to the owner whose commands write it. Usually that is the room or user with which
//! its key starts. Every other table has a line here, or it does not compile.

use super::{
    TableNo,
    key::{KeyBytes, TableName, table_of, text_part},
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Whose {
    /// The part of the key in this place, counted from 0. It is text, as are those before it.
    Part(u8),
    /// The first part names a queue of jobs.
    Queue,
    /// Both halves keep the whole table, unless it [names owners in its values](crate::Builder::owners_in_values).
    Shared,
}

const LISTED: &[(Whose, &[TableNo])] = {
    use TableNo::*;
    &[
        (
            Whose::Part(0),
            &[
                Stamps,
                MoveSteps,
                MoveNotes,
                ListedRooms,
                RoomsOnNetworks,
                BridgeRegistry,
                BridgedAliasesTold,
                BridgeTransactions,
                Errands,
                ErrandItems,
                ErrandPlaces,
                Aliases,
                RegistrationTokens,
                Admitted,
                Sharers,
                TokenTerms,
                FileMarks,
                Reports,
                ReportCount,
                RecentReports,
                ServerPolicy,
                ExternalIds,
                EmailHolders,
                LastBackup,
                Decisions,
                ServerKeys,
                MissedPayloads,
                KeyDocuments,
                PolicyEdition,
                PolicyCopies,
                SpooledItems,
                Spools,
                SpoolLoads,
                SpoolTotals,
                SpoolTurns,
                SpareRegistries,
                PushKeySigns,
            ],
        ),
        (
            Whose::Part(1),
            &[
                MigrationCursors,
                Standings,
                Forgotten,
                Mentions,
                EventNumbers,
                AliasesByRoom,
                PendingDelays,
                RedactionTasks,
                DevicesByShard,
                PushersByShard,
            ],
        ),
        (Whose::Part(2), &[PeopleByPhrase, PushKeys, SeatsByShard]),
        (Whose::Queue, &[Jobs]),
        (
            Whose::Shared,
            &[
                LedgerHead,
                Commits,
                PositionRuns,
                PositionRunStarts,
                CommandReplies,
                DeferredPieces,
                AdoptedStagings,
                Undo,
                CommitOutlines,
                Migrations,
                Halves,
                BarredLicences,
                LateSweep,
                CommitTimes,
                TimeNotes,
                EarliestStarts,
                HasStandings,
                AbsenceNumbers,
                EndedAbsences,
                Retold,
                PushMarks,
                BridgeRegistryCopy,
                BridgeRegistryEdition,
                BridgeQueue,
                BridgeQueueStarts,
                OutgoingQueue,
                OutgoingCursors,
                OutgoingScanned,
            ],
        ),
        (Whose::Shared, &[Test1, Test2, Test3, Test4, Test5, Test6, Test7, Test8]),
    ]
};

pub(super) const NUMBERS: usize = 1 << 14;

static BY_NUMBER: [Option<Whose>; NUMBERS] = {
    let (mut all, mut line) = ([None; NUMBERS], 0);
    while line < LISTED.len() {
        let (whose, mut tables) = LISTED[line];
        while let [table, rest @ ..] = tables {
            (all[*table as usize], tables) = (Some(whose), rest);
        }
        line += 1;
    }
    all
};

pub(super) const fn is_listed(table: TableNo) -> bool {
    BY_NUMBER[table as usize].is_some()
}

fn whose(table: TableName) -> Whose {
    BY_NUMBER[usize::from(TableNo::number_in(table))].unwrap_or(Whose::Part(0))
}

/// `None` for a shared table, and for a prefix that is too short to tell.
pub(crate) fn owner_of(key: &[u8]) -> Option<KeyBytes> {
    match whose(table_of(key)?) {
        Whose::Part(place) => text_part(key, place),
        Whose::Queue => text_part(key, 0).map(|queue| owner_of_queue(&queue).into()),
        Whose::Shared => None,
    }
}

/// Whether the keys from `start` to `end` may be of more than one owner.
pub(super) fn spans_owners(start: &[u8], end: &[u8]) -> bool {
    let tables = [start, end].map(table_of);
    let [Some(table), Some(_)] = tables else { return true };
    // The end of a scan of one table may already bear the next name.
    let is_one_table = tables[1].is_some_and(|last| last[0] == table[0]);
    match whose(table) {
        _ if !is_one_table => true,
        Whose::Shared => false,
        Whose::Part(1..) => true,
        Whose::Part(0) | Whose::Queue => {
            text_part(start, 0).is_none_or(|first| Some(first) != text_part(end, 0))
        }
    }
}

pub(crate) fn queue_apart(job: &str, owner: &str) -> String {
    format!("{job} of {owner}")
}

/// Undoes [`queue_apart`]. A job's name has only letters and digits, and no owner begins as that does.
fn owner_of_queue(queue: &[u8]) -> &[u8] {
    let name = queue.iter().take_while(|byte| byte.is_ascii_alphanumeric()).count();
    queue[name..].strip_prefix(b" of ").unwrap_or(queue)
}
