//! Brings the rows of earlier releases up to date, once. No IO happens here.
//!
//! A migration visits a partition's rooms or users in order, a page at a time. For each it runs a
//! *step* in that owner's turn, like a command, until the step has no more to do:
//!
//! ```text
//! turn the page ─► step(!a) ─► step(!a, cursor) ─► turn the page ─► … ─► done
//!               └► step(!b) ──────────────────────┘
//! ```
//!
//! A page begins at the next owner who has something to do, which trial runs of the step show.
//!
//! All progress is in rows, and is committed with the writes that it stands for. So a step that wrote
//! something never runs again, whatever crashes, and a backup says what it still needs. A partition
//! that this build founds gets [`Progress::NotNeeded`] with its first commit.
//!
//! A partition serves nothing until its migrations are done, and afterwards nothing as of an earlier
//! position. The exception is those that run [in the background](Migration::in_background).

use std::{fmt::Debug, sync::Arc};

use bytes::Bytes;
use halyard_budget::contain;
use halyard_model::{CommitNo, Format, Result};
use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Builder, Rows, Table, TableNo, Txn,
    ledger::{HEAD, REPLIES},
    memo::Memo,
    rows::{Change, decode, encode},
    txn::{Pace, Verdict},
};

/// By the migration's name. One that has not begun has no row.
const PROGRESS: Table<String, Progress> = Table::new(TableNo::Migrations);
/// By migration and owner, within the present page: the next step's cursor, or `None` after the last.
const CURSORS: Table<(String, String), Option<Bytes>> = Table::new(TableNo::MigrationCursors);

const OWNERS_PER_PAGE: usize = 256;
const REPLIES_A_STEP: usize = 4096;
/// Before one page, so that progress is still saved and shown.
const IDLE_OWNERS_MAX: usize = 16 * OWNERS_PER_PAGE;
/// In whose turn pages are turned, and [`Migration::of_partition`] runs.
pub(crate) use halyard_protocol::PARTITION_ITSELF;

type NextOwner = dyn Fn(&Rows, Option<&str>) -> Option<String> + Send + Sync;
type Step = dyn Fn(&mut Txn, &str, Option<Bytes>) -> Result<Option<Bytes>> + Send + Sync;

/// Each step is one commit, off the async threads, and should write a few thousand rows at most. It
/// is given the cursor that its owner's last step returned, and returns `None` when the owner is
/// done. One that fails is tried again, and the migration waits for it. It may also be run on trial,
/// so it must have no effect outside its [`Txn`].
#[derive(Clone)]
pub struct Migration {
    pub(crate) name: &'static str,
    /// For one in the background, the format that the cluster must have first.
    pub(crate) background_since: Option<Format>,
    next_owner: Arc<NextOwner>,
    step: Arc<Step>,
}

#[derive(Serialize, Deserialize)]
enum Progress {
    NotNeeded,
    /// Every owner up to and including `last` is done.
    Running {
        last: String,
        count: Count,
    },
    Done,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    pub done: u64,
    pub owners: u64,
}

/// The owners that come next. None is left if it is empty.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Page {
    pub owners: Vec<String>,
    pub before: Count,
}

impl Migration {
    /// Visits each room that has a row in the partition, of any table whose key starts with a room.
    /// `name` is unique among migrations, and part of the disk format.
    pub fn of_rooms<C: Serialize + DeserializeOwned>(
        name: &'static str,
        step: impl Fn(&mut Txn, &RoomId, Option<C>) -> Result<Option<C>> + Send + Sync + 'static,
    ) -> Self {
        let next = |rows: &Rows, after: Option<&str>| rows.next_owner(b'!', after);
        Self::of_owners(name, next, move |txn, room, at| step(txn, &id::<OwnedRoomId>(room), at))
    }

    /// The same for users.
    pub fn of_users<C: Serialize + DeserializeOwned>(
        name: &'static str,
        step: impl Fn(&mut Txn, &UserId, Option<C>) -> Result<Option<C>> + Send + Sync + 'static,
    ) -> Self {
        let next = |rows: &Rows, after: Option<&str>| rows.next_owner(b'@', after);
        Self::of_owners(name, next, move |txn, user, at| step(txn, &id::<OwnedUserId>(user), at))
    }

    /// For a table whose keys start with neither. Its steps run in no room's or user's turn.
    pub fn of_partition<C: Serialize + DeserializeOwned>(
        name: &'static str,
        step: impl Fn(&mut Txn, Option<C>) -> Result<Option<C>> + Send + Sync + 'static,
    ) -> Self {
        let once = |_: &Rows, after: Option<&str>| after.is_none().then(|| PARTITION_ITSELF.into());
        Self::of_owners(name, once, move |txn, _, cursor| step(txn, cursor))
    }

    /// Deletes the kept replies that read as an `R` and are `unwanted`. Their command must tell repeats.
    pub fn of_replies<R: DeserializeOwned + 'static>(
        name: &'static str,
        unwanted: fn(R) -> bool,
    ) -> Self {
        Self::of_partition(name, move |txn, last: Option<u128>| {
            let rows = Vec::from_iter(REPLIES.scan_after(txn, (), last).take(REPLIES_A_STEP));
            for row in &rows {
                if let Ok(reply) = &row.value
                    && let Ok((reply, [])) = postcard::take_from_bytes(&reply.encoded)
                    && unwanted(reply)
                {
                    REPLIES.delete(txn, row.key);
                }
            }
            Ok(rows.get(REPLIES_A_STEP - 1).map(|row| row.key))
        })
    }

    fn of_owners<C: Serialize + DeserializeOwned>(
        name: &'static str,
        next_owner: impl Fn(&Rows, Option<&str>) -> Option<String> + Send + Sync + 'static,
        step: impl Fn(&mut Txn, &str, Option<C>) -> Result<Option<C>> + Send + Sync + 'static,
    ) -> Self {
        let step = move |txn: &mut Txn, owner: &str, cursor: Option<Bytes>| {
            Ok(step(txn, owner, cursor.as_deref().map(decode))?.as_ref().map(encode))
        };
        Self {
            name,
            background_since: None,
            next_owner: Arc::new(next_owner),
            step: Arc::new(step),
        }
    }

    /// Lets the partition serve meanwhile, and begins only once the cluster has `format`.
    ///
    /// So every answer must be right before, between and after its steps. They may meet rows that are
    /// up to date already, and write only those that their owner's commands may.
    pub fn in_background(self, format: Format) -> Self {
        Self { background_since: Some(format), ..self }
    }

    /// The first commit as of which it is done.
    pub(crate) fn done_at(&self, rows: &Rows) -> Option<CommitNo> {
        match PROGRESS.stamped(rows, self.name) {
            Some((commit, Progress::Done)) => Some(commit),
            Some((_, Progress::NotNeeded)) => Some(CommitNo(0)),
            Some((_, Progress::Running { .. })) => None,
            None => Some(HEAD.get(rows, ()).unwrap_or_default().commit).filter(|it| it.0 == 0),
        }
    }

    /// Notes that the `finished` page is done, and lists the next.
    pub(crate) fn turn_page(&self, txn: &mut Txn, finished: Option<&Page>) -> Result<Page> {
        txn.need_time()?;
        if let Some(Page { owners, before }) = finished
            && let Some(last) = owners.last().cloned()
        {
            let passed = CURSORS.range(txn, (self.name, "")..=(self.name, &*last));
            Vec::from_iter(passed).into_iter().for_each(|row| CURSORS.delete(txn, row.key));
            let done = before.done + owners.len() as u64;
            let count = Count { done, owners: before.owners.max(done) };
            PROGRESS.put(txn, self.name, &Progress::Running { last, count });
        }
        let (last, mut before) = match PROGRESS.get(txn, self.name) {
            None => (None, Count { done: 0, owners: self.owners(txn, None).count() as u64 }),
            Some(Progress::Running { last, count }) => (Some(last), count),
            Some(_) => return Ok(Page { owners: Vec::new(), before: Count::default() }),
        };
        let mut passed_over = 0;
        let left = self.owners(txn, last.as_deref()).skip_while(|owner| {
            let passes = passed_over < IDLE_OWNERS_MAX && self.is_idle(txn, owner);
            passed_over += usize::from(passes);
            passes
        });
        let owners = Vec::from_iter(left.take(OWNERS_PER_PAGE));
        before.done += passed_over as u64;
        if owners.is_empty() {
            PROGRESS.put(txn, self.name, &Progress::Done);
        }
        Ok(Page { owners, before })
    }

    fn owners(&self, rows: &Rows, after: Option<&str>) -> impl Iterator<Item = String> {
        let first = (self.next_owner)(rows, after);
        std::iter::successors(first, move |last| (self.next_owner)(rows, Some(last)))
    }

    /// Whether the first step would also be the last, and write nothing. Finding that out costs
    /// far less than a turn, a thread and a place in an entry.
    fn is_idle(&self, rows: &Rows, owner: &str) -> bool {
        let step = |txn: &mut Txn| (self.step)(txn, owner, None);
        let trial = || Txn::run(rows.afresh(), owner.into(), Pace::Slow, Memo::default(), step).0;
        !CURSORS.contains(rows, (self.name, owner))
            && matches!(contain(self.name, trial), Ok(Verdict::Reply(Ok(None))))
    }

    /// Runs the next step of the owner whose turn it is. Returns whether another must follow.
    pub(crate) fn step(&self, txn: &mut Txn) -> Result<bool> {
        txn.need_time()?;
        let owner = txn.owner.clone();
        let cursor = CURSORS.get(txn, (self.name, &*owner));
        if cursor == Some(None) {
            return Ok(false);
        }
        let next = (self.step)(txn, &owner, cursor.flatten())?;
        if txn.wrote() || next.is_some() {
            CURSORS.put(txn, (self.name, &*owner), &next);
            // Whatever its type, it may stand for rows that have changed.
            txn.take_memo::<()>();
            fail::fail_point!("partition.migration_step");
        }
        Ok(next.is_some())
    }

    /// Leaves the partition as if an earlier release had founded it.
    pub(crate) fn forget(&self, txn: &mut Txn) {
        PROGRESS.delete(txn, self.name);
    }
}

fn id<'a, T: TryFrom<&'a str, Error: Debug>>(owner: &'a str) -> T {
    owner.try_into().expect("a key holds a valid id")
}

/// In the order in which they run.
#[derive(Clone, Default)]
pub(crate) struct Migrations(pub Vec<Migration>);

impl Builder {
    /// Migrations run one after another, in the order of these calls, with the background's last.
    pub fn migration(&mut self, migration: Migration) -> &mut Self {
        let (Migrations(all), name) = (&mut self.migrations, migration.name);
        assert!(all.iter().all(|it| it.name != name), "{name} is registered twice");
        all.push(migration);
        all.sort_by_key(|it| it.background_since);
        self
    }
}

impl Rows {
    /// The latest format of which a command may write anything.
    ///
    /// It follows the cluster's format in a commit of its own, so it never falls, whoever leads. Every
    /// command that saw the earlier one is over before a migration of the later one begins.
    pub fn format(&self) -> Format {
        let mut later = (self.least_format.0..Format::NEWEST.0).map(|it| Format(it + 1));
        let reached = later.rfind(|format| PROGRESS.get(self, &*row_of(*format)).is_some());
        reached.unwrap_or(self.least_format)
    }

    /// Whether the reader sees all steps of the migration with this name.
    pub fn has_migrated(&self, name: &str) -> bool {
        match PROGRESS.stamped(self, name) {
            Some((commit, Progress::Done)) => commit <= self.upto(),
            Some((_, Progress::NotNeeded)) => true,
            Some((_, Progress::Running { .. })) | None => false,
        }
    }

    /// Those whose names start with `kind`, each with the commit that set it.
    pub(crate) fn notes(&self, kind: &str) -> impl Iterator<Item = (String, CommitNo)> {
        let all = PROGRESS.scan(self, ()).map(|row| (row.key, row.commit));
        all.filter(move |(name, _)| name.starts_with(kind))
    }

    pub(crate) fn has_note(&self, name: &str) -> bool {
        PROGRESS.contains(self, name)
    }
}

/// A fact about the whole partition. Every release passes over a name that it does not know.
pub(crate) fn set_note(txn: &mut Txn, name: &str, is_set: bool) -> Result<()> {
    match (txn.has_note(name), is_set) {
        (false, true) => PROGRESS.put(txn, name, &Progress::Done),
        (true, false) => PROGRESS.delete(txn, name),
        _ => {}
    }
    Ok(())
}

fn row_of(format: Format) -> String {
    format!("format {format}")
}

pub(crate) fn raise_format(txn: &mut Txn, format: Format) {
    PROGRESS.put(txn, &*row_of(format), &Progress::Done);
}

impl Migrations {
    /// The first commit as of which the partition may be read.
    pub fn serves_from(&self, rows: &Rows) -> Option<CommitNo> {
        let mut awaited = self.0.iter().filter(|it| it.background_since.is_none());
        awaited.try_fold(CommitNo(0), |latest, it| Some(latest.max(it.done_at(rows)?)))
    }

    /// Those that are not done, and that a cluster of this format may run.
    pub fn due(&self, rows: &Rows, cluster: Format) -> impl Iterator<Item = &Migration> {
        self.allowed(cluster).filter(|it| it.done_at(rows).is_none())
    }

    fn allowed(&self, cluster: Format) -> impl Iterator<Item = &Migration> {
        self.0.iter().filter(move |it| it.background_since <= Some(cluster))
    }

    /// What a partition's first commit carries. Its command saw this format.
    pub fn founding_rows(&self, format: Format) -> Vec<Change> {
        let reached = PROGRESS.change(&*row_of(format), Some(&Progress::Done));
        self.allowed(format)
            .map(|it| PROGRESS.change(it.name, Some(&Progress::NotNeeded)))
            .chain([reached])
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::MemoryPartition;

    const OF_ROOMS: Table<(OwnedRoomId, u8), ()> = Table::new(TableNo::Test1);
    const OF_USERS: Table<OwnedUserId, ()> = Table::new(TableNo::Test2);
    const VISITS: Table<String, u8> = Table::new(TableNo::Test3);

    fn visit(txn: &mut Txn, owner: &str) -> Result<Option<()>> {
        VISITS.put(txn, owner, &(VISITS.get(txn, owner).unwrap_or(0) + 1));
        Ok(None)
    }

    #[test]
    fn each_owner_of_a_kind_is_visited_once_even_if_its_id_begins_another() {
        let mut partition = MemoryPartition::new(|builder| {
            builder.migration(Migration::of_rooms("rooms", |txn, id, _| visit(txn, id.as_str())));
            builder.migration(Migration::of_users("users", |txn, id, _| visit(txn, id.as_str())));
        });
        let ids = |sigil| (0..2 * OWNERS_PER_PAGE).map(move |nth| format!("{sigil}a:b{nth}"));
        let fill = |txn: &mut Txn| {
            for (room, user) in ids('!').zip(ids('@')) {
                (0..3_u8).for_each(|nth| OF_ROOMS.put(txn, (id::<OwnedRoomId>(&room), nth), &()));
                OF_USERS.put(txn, id::<OwnedUserId>(&user), &());
            }
            Ok(())
        };
        partition.transact("anyone", fill).unwrap();
        let mut expected = std::collections::BTreeMap::new();
        for (name, sigil) in [("rooms", '!'), ("users", '@')] {
            partition.migrate(name).unwrap();
            expected.extend(ids(sigil).map(|id| (id, 1)));
            let view = partition.view_at(partition.position());
            assert!(VISITS.scan(&view, ()).map(|row| (row.key, row.value)).eq(expected.clone()));
        }
    }

    #[test]
    fn a_page_passes_over_idle_owners_but_none_whose_steps_have_begun() {
        let user = |nth: usize| format!("@{nth:04}:b");
        let busy = user(300);
        // Its first step finds nothing to do once it has run.
        let migration = Migration::of_users("sparse", move |txn, id, cursor| {
            if id != user(300).as_str() || cursor.is_none() && VISITS.contains(txn, id.as_str()) {
                return Ok(None);
            }
            visit(txn, id.as_str()).map(|_| cursor.xor(Some(())))
        });
        let mut partition = MemoryPartition::new(|_| {});
        let fill = |txn: &mut Txn| {
            (0..1000).for_each(|nth| OF_USERS.put(txn, id::<OwnedUserId>(&user(nth)), &()));
            Ok(())
        };
        partition.transact("anyone", fill).unwrap();
        let turn = |partition: &mut MemoryPartition, finished: Option<&Page>| {
            partition.transact(PARTITION_ITSELF, |txn| migration.turn_page(txn, finished)).unwrap()
        };
        // Each step has a new leader, which lists the page again.
        let [_, page] = [true, false].map(|has_more| {
            let page = turn(&mut partition, None);
            assert_eq!((&page.owners[0], page.before.done), (&busy, 300));
            assert_eq!(partition.transact(&busy, |txn| migration.step(txn)).unwrap(), has_more);
            page
        });
        let last = turn(&mut partition, Some(&page));
        assert_eq!((last.owners.len(), last.before), (0, Count { done: 1000, owners: 1000 }));
    }

    #[test]
    fn one_of_a_later_format_is_neither_run_nor_waived_before_the_cluster_has_that() {
        let (mut builder, mut partition) = (Builder::default(), MemoryPartition::new(|_| {}));
        let nothing = |name| Migration::of_partition(name, |_, _| Ok(None::<()>));
        builder.migration(nothing("later").in_background(Format(7))).migration(nothing("first"));
        partition.transact("anyone", |txn| visit(txn, "anyone")).unwrap();
        let (rows, migrations) = (partition.view_at(partition.position()), builder.migrations);
        for (cluster, due) in [(Format(6), &["first"][..]), (Format(7), &["first", "later"])] {
            assert_eq!(Vec::from_iter(migrations.due(&rows, cluster).map(|it| it.name)), due);
            assert_eq!(migrations.founding_rows(cluster).len(), due.len() + 1);
        }
    }
}
