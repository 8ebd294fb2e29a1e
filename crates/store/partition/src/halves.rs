//! Which owners a partition has kept through its [splits](halyard_model::Splits), and how it gets rid
//! of the others' rows.
//!
//! Nothing is sorted at a split. Parent and child both go on from all the rows, with the same commit
//! numbers, positions and replies, and each notes which half it is.
//!
//! | From | The other half's rows are |
//! |---|---|
//! | The split's commit | Frozen. No command is decided for their owners, and a reader as of that commit or a later one does not see them. An earlier reader still does |
//! | A later commit, which *sheds* them | Hidden from everyone. An earlier reader is refused, and asks again as of a newer position |
//! | Each replica's next rewrite of its files | Gone |

use std::sync::Arc;

use halyard_model::{CommitNo, PartitionId, Split, further_bits};
use serde::{Deserialize, Serialize};

use crate::{
    Rows, Table, TableNo, Txn,
    ledger::Target,
    rows::{Stamped, decode, owner_of},
};

const HALVES: Table<(), Halves> = Table::new(TableNo::Halves);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Halves {
    roots: u16,
    /// Oldest first, so each stands at the place of the bit that it goes by.
    taken: Vec<Half>,
    /// No reader may be before this commit, which is a split's.
    pub shed: CommitNo,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Half {
    split: Split,
    is_childs: bool,
    commit: CommitNo,
}

/// What an entry says of the split that its last commit is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Halving {
    pub roots: u16,
    pub split: Split,
    /// For a split that a forced recovery left in the map, and not in the rows. No child is made.
    pub known_side: Option<bool>,
}

impl Halving {
    pub fn apply(self, is_childs: bool, commit: CommitNo, target: &mut impl Target) {
        let mut halves = Halves::stored(|key| target.get(key));
        halves.roots = self.roots;
        halves.taken.push(Half { split: self.split, is_childs, commit });
        target.write(HALVES.change((), Some(&halves)), commit);
    }
}

impl Halves {
    pub fn stored(get: impl FnOnce(&[u8]) -> Option<Stamped>) -> Self {
        HALVES.stamped_with((), get).unwrap_or_default().1
    }

    pub fn upto(mut self, commit: CommitNo) -> Self {
        self.taken.retain(|half| half.commit <= commit);
        self
    }

    pub fn path(&self) -> impl ExactSizeIterator<Item = Split> {
        self.taken.iter().map(|half| half.split)
    }

    pub fn is_whole(&self) -> bool {
        self.taken.is_empty()
    }

    /// Whether no split since the commit `written` has put `owner` in the other half.
    pub fn keeps(&self, owner: &[u8], written: CommitNo) -> bool {
        let since = self.taken.partition_point(|half| half.commit < written);
        since == self.taken.len() || {
            let bits = further_bits(owner, self.roots);
            let mut halves = self.taken.iter().enumerate().skip(since);
            halves.all(|(place, half)| (bits >> place & 1 == 1) == half.is_childs)
        }
    }

    pub fn holds(&self, owner: &str) -> bool {
        self.keeps(owner.as_bytes(), CommitNo(0))
    }

    pub fn holds_key(&self, key: &[u8]) -> bool {
        self.is_whole() || owner_of(key).is_none_or(|owner| self.keeps(&owner, CommitNo(0)))
    }

    /// The partitions that got the halves which are yet to be shed, and by which splits.
    pub fn takers(&self) -> impl Iterator<Item = (PartitionId, Split)> {
        let unshed = self.taken.iter().filter(|half| half.commit > self.shed);
        unshed.map(|it| (if it.is_childs { it.split.parent } else { it.split.child }, it.split))
    }

    /// The commit of the newest split, if the other half is yet to be shed.
    pub fn unshed(&self) -> Option<CommitNo> {
        Some(self.taken.last()?.commit).filter(|commit| *commit > self.shed)
    }
}

/// Turns a copy of a partition into `taker`, if it has yet to shed that one's rows. What it has
/// written since their split is of its own owners, so that counts as made only at `commit`, its last.
pub(crate) fn change_sides(taker: PartitionId, commit: CommitNo, target: &mut impl Target) -> bool {
    let mut halves = Halves::stored(|key| target.get(key));
    let Some((_, split)) = halves.takers().find(|it| it.0 == taker) else { return false };
    halves.taken.retain(|half| half.split.child < split.child);
    halves.taken.push(Half { split, is_childs: taker == split.child, commit });
    target.write(HALVES.change((), Some(&halves)), commit);
    true
}

/// Sheds the other halves of the splits up to `commit`.
pub(crate) fn shed(txn: &mut Txn, commit: CommitNo) {
    let halves = HALVES.get(txn, ()).unwrap_or_default();
    HALVES.put(txn, (), &Halves { shed: commit.max(halves.shed), ..halves });
}

/// Given a key and its value, the owner of a row in one table that is otherwise shared.
pub(crate) type OwnerInValue = Arc<dyn Fn(&[u8], &[u8]) -> Option<String> + Send + Sync>;

impl crate::Builder {
    /// For a table whose keys name no owner. Its readers must ask [`Rows::keeps`] for each row.
    pub fn owners_in_values<K, V: serde::de::DeserializeOwned + 'static>(
        &mut self,
        table: &Table<K, V>,
        owner: fn(&V) -> String,
    ) -> &mut Self {
        let id = table.id();
        let name = id.0;
        self.owners_in_values.push(Arc::new(move |key, value| {
            (crate::rows::table_of(key) == Some(name)).then(|| owner(&decode(value)))
        }));
        self
    }
}

impl Rows {
    /// Whether a row that the commit `written` left is in this half. Of a partition and all its
    /// descendants exactly one says so, whatever `owner` gives.
    pub fn keeps(&self, written: CommitNo, owner: impl FnOnce() -> String) -> bool {
        let halves = self.halves();
        halves.taken.last().is_none_or(|last| last.commit < written)
            || halves.keeps(owner().as_bytes(), written)
    }

    /// How often the partition's owners have been halved, as of the reader's commit. What is kept
    /// about all of them holds only for readers with the same number.
    pub fn halvings(&self) -> usize {
        self.halves().taken.len()
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::{ClusterMap, Error, Position, Result};
    use halyard_protocol::request;
    use ruma::{OwnedRoomId, OwnedUserId, owned_user_id};

    use super::*;
    use crate::{Builder, Job, testing::MemoryPartition};

    const BY_ROOM: Table<OwnedRoomId, String> = Table::new(TableNo::Events);
    const BY_USER: Table<(OwnedUserId, OwnedRoomId), ()> = Table::new(TableNo::Standings);

    #[derive(Clone, Serialize, Deserialize)]
    struct Read(OwnedRoomId);
    request!(Query Read -> Option<String>);

    #[derive(Clone, Serialize, Deserialize)]
    struct Apart(OwnedRoomId);

    impl Job for Apart {
        const NAME: &'static str = "Apart";
        const RUNS_APART: bool = true;
    }

    fn register(builder: &mut Builder) {
        builder.query(|view, Read(room)| Ok(BY_ROOM.get(view, room)));
    }

    fn listed(store: &MemoryPartition, position: Position) -> Vec<OwnedRoomId> {
        let view = store.view_at(position);
        BY_USER.scan(&view, (owned_user_id!("@ann:a"),)).map(|row| row.key.1).collect()
    }

    #[test]
    fn no_half_lists_an_owner_of_the_other_whom_its_own_rows_name_first() {
        const ALIASES: Table<(OwnedRoomId, String), ()> = Table::new(TableNo::AliasesByRoom);
        const MEMBERS: Table<OwnedUserId, ()> = Table::new(TableNo::HasStandings);
        let ids = |sigil| (10..50).map(move |nth| format!("{sigil}{nth}:a"));
        let mut parent = MemoryPartition::new(register);
        for ((room, user), alias) in ids('!').zip(ids('@')).zip(ids('#')) {
            let room = OwnedRoomId::try_from(room).unwrap();
            let user = OwnedUserId::try_from(user).unwrap();
            let join = |txn: &mut Txn| {
                BY_ROOM.put(txn, &room, &String::new());
                BY_USER.put(txn, (&user, &room), &());
                MEMBERS.flag(txn, &user);
                Ok(())
            };
            let name = |txn: &mut Txn| {
                ALIASES.put(txn, (&room, &alias), &());
                Ok(())
            };
            parent.transact(room.as_str(), join).unwrap();
            parent.transact(&alias, name).unwrap();
        }
        let child = parent.split(register);
        let mut map = ClusterMap { partitions: vec![Default::default()], ..Default::default() };
        map.split(PartitionId(0));
        for (id, half) in (0..).map(PartitionId).zip([parent, child]) {
            let view = half.view_at(half.position());
            for sigil in ['!', '@'] {
                let next = |after: Option<&str>| view.next_owner(sigil as u8, after);
                let found = Vec::from_iter(std::iter::successors(next(None), |it| next(Some(it))));
                assert_eq!(
                    found,
                    Vec::from_iter(ids(sigil).filter(|it| map.partition_of(it) == id))
                );
            }
        }
    }

    #[test]
    fn each_half_shows_its_own_owners_and_earlier_readers_all_until_the_rest_is_shed() {
        let rooms = Vec::from_iter(
            (10..50).map(|n| OwnedRoomId::try_from(format!("!{n} of x:a")).unwrap()),
        );
        let mut parent = MemoryPartition::new(register);
        for room in &rooms {
            let fill = |txn: &mut Txn| {
                BY_ROOM.put(txn, room, &format!("text of {room}"));
                BY_USER.put(txn, (owned_user_id!("@ann:a"), room), &());
                txn.enqueue(&Apart(room.clone()));
                Ok(())
            };
            parent.transact(room.as_str(), fill).unwrap();
        }
        let before = parent.position();
        let mut child = parent.split(register);
        let grandchild = child.split(register);
        let mut map = ClusterMap { partitions: vec![Default::default()], ..Default::default() };
        [0, 1].into_iter().for_each(|id| map.split(PartitionId(id)));

        let is_refused = |read: Result<_>| matches!(read, Err(Error::Overloaded { .. }));
        for (id, mut half) in (0..).map(PartitionId).zip([parent, child, grandchild]) {
            let (own, others): (Vec<_>, Vec<_>) =
                rooms.iter().cloned().partition(|it| map.partition_of(it.as_str()) == id);
            assert_eq!(listed(&half, before), rooms);
            assert!(
                others
                    .iter()
                    .all(|room| half.read_at(before, Read(room.clone())).unwrap().is_some())
            );
            for is_shed in [false, true] {
                assert_eq!(listed(&half, half.position()), own);
                assert!(half.jobs::<Apart>().into_iter().map(|job| job.0).eq(own.clone()));
                assert!(own.iter().all(|room| half.read(Read(room.clone())).unwrap().is_some()));
                assert!(others.iter().all(|room| is_refused(half.read(Read(room.clone())))));
                assert!(others.iter().all(|room| half.contains(room.as_str()) != is_shed));
                assert_eq!(is_refused(half.read_at(before, Read(own[0].clone()))), is_shed);
                half.shed();
            }
        }
    }
}
