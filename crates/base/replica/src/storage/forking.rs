//! Lets an entry begin a second group, with all that the first has up to there.
//!
//! Each member that applies the entry first copies itself: its id, its rows from before that batch, and
//! the batch's entries. The rows' files never change, so they are linked and not copied. The new group
//! thus has the same members, terms and history, and needs no founding. Its machine applies the entry
//! too, and must not fork again.
//!
//! # Invariants
//!
//! 1. **The copy is on the disk before the rows show the entry.** After a crash the entry is applied
//!    again, and finds the copy or makes it. Only a snapshot takes a replica past it without one, and
//!    that node [takes its place](Host::inherit_id) in the new group with no entries.
//! 2. **A copy votes without [asking its peers](crate::recovery) only if it has nothing to forget.** A
//!    replica that was ready when it applied the entry had no earlier life in which the new group ran.
//!    So that group starts even while a node is dead.
//! 3. **A copy passes into a new epoch with its parent,** if it was made in the generation with which
//!    that does. It may have to wait for a grant, which only a replica of the log's epoch gets.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Bound,
};

use parking_lot::Mutex;

use super::{Applied, Rows, SEED_KEY, Storage, log::entry_key};
use crate::{
    disk::{Kind, RESERVED, Tree, View, blocking},
    generation::Generation,
    host::Host,
    machine::Batch,
    replica::Phase,
    types::{Entry, GroupId, Membership, NOBODY, ReplicaId, Vote, encode},
};

/// How a node's replicas have come to be, since it started.
#[derive(Default)]
pub struct Births {
    /// Held while one is made. The groups that have been opened, and so may be in use.
    pub(super) opened: tokio::sync::Mutex<BTreeSet<GroupId>>,
    /// The forks that have not yet started, and whether each may do so without asking.
    newborn: Mutex<BTreeMap<GroupId, bool>>,
    /// The parent of each fork, and the generation of the entry that made it.
    parents: Mutex<BTreeMap<GroupId, (GroupId, Generation)>>,
}

impl Storage {
    fn has_entries(&self) -> io::Result<bool> {
        Ok(self.history()?.is_some_and(|it| it.last.is_some()))
    }

    /// Those that this replica has made in its present generation, and that are still in it.
    pub(super) fn own_forks(&self) -> io::Result<Vec<GroupId>> {
        let own = (self.group, Generation::of(self.term()));
        let mut forks = Vec::new();
        for (child, birth) in self.disk.births().parents.lock().clone() {
            let vote = self.disk.raft_view().decoded::<Vote>(&Kind::Vote.key(child))?;
            if birth == own && vote.is_some_and(|it| Generation::of(it.leader_id.term) == own.1) {
                forks.push(child);
            }
        }
        Ok(forks)
    }

    /// Whether it may start without asking, which it may only once.
    pub fn take_birthright(&self) -> bool {
        self.disk.births().newborn.lock().remove(&self.group).unwrap_or(false)
    }
}

impl Host {
    /// Call before opening `child`. Unless it has a past here, it gets the id of the first of its
    /// `ancestors` that this node holds, as a fork would have given it. To its peers it is then a
    /// member on an old disk, which must catch up and can complete a majority, and not a stranger.
    pub async fn inherit_id(&self, child: GroupId, ancestors: &[GroupId]) -> io::Result<()> {
        let disk = self.disk();
        let id_of = |group| disk.raft_view().decoded(&Kind::ReplicaId.key(group)).transpose();
        let id: Option<ReplicaId> = ancestors.iter().copied().find_map(id_of).transpose()?;
        let Some(id) = id else { return Ok(()) };
        let storage = Storage::load_or_create(disk, child).await?;
        if storage.id == id || storage.history()?.is_some() || storage.has_seed()? {
            return Ok(());
        }
        disk.put(&Kind::ReplicaId.key(child), &id).await
    }

    /// Gives this node's blank replica of `group` rows to found it from: those of its replica of `from`,
    /// with what `change` writes. That may refuse them.
    pub async fn seed_from(
        &self,
        from: GroupId,
        group: GroupId,
        change: impl FnOnce(View, &mut Batch) -> bool,
    ) -> io::Result<()> {
        let disk = self.disk();
        let unfit = || io::Error::other(format!("{group} cannot be founded from {from} here"));
        let seed = Storage::load(disk, from)?.ok_or_else(unfit)?.rows.linked_as(group).await?;
        let mut batch = Batch::new(seed.view());
        if !change(seed.view(), &mut batch) {
            return Err(unfit());
        }
        // Their place in the other group's log, and its members.
        let reserved = seed.view().scan(Bound::Included(RESERVED), Bound::Unbounded);
        let deletions: io::Result<Vec<_>> = reserved.map(|row| Ok((row?.0, None))).collect();
        seed.write(deletions?, 0).await?;
        batch.put_reserved(SEED_KEY.into(), encode(&rand::random::<u128>()));
        seed.write(batch.into_writes(), 0).await?;
        let seed = blocking(move || seed.flush().map(|()| seed)).await?;
        if Storage::load_or_create(disk, group).await?.has_entries()? {
            return Err(unfit());
        }
        disk.forest().keep(&seed);
        disk.put(&Kind::Seed.key(group), &seed.name()).await
    }

    /// Saves a copy of a replica's rows for the operator.
    pub async fn save_rows(&self, group: GroupId) -> io::Result<std::path::PathBuf> {
        let storage = Storage::load(self.disk(), group)?.ok_or(io::ErrorKind::NotFound)?;
        storage.save_for_operator(self.disk(), group).await
    }

    /// Saves the rows of a closed replica for the operator, and deletes it to make way for a later
    /// fork. One that has only just been forked stays, as does one whose rows find no room.
    pub async fn give_up_fork(&self, child: GroupId) -> io::Result<()> {
        let (disk, births) = (self.disk(), self.disk().births());
        let _opened = births.opened.lock().await;
        if self.0.get(child).is_some_and(|it| *it.phase.borrow() != Phase::Stopped) {
            return Err(io::Error::other(format!("{child} is still open")));
        }
        let is_new = births.newborn.lock().contains_key(&child);
        let Some(storage) = Storage::load(disk, child)?.filter(|_| !is_new) else { return Ok(()) };
        match storage.save_for_operator(disk, child).await {
            Ok(path) => tracing::warn!("{child} was given up. Its rows are in {}", path.display()),
            Err(error) if error.kind() == io::ErrorKind::StorageFull => return Ok(()),
            Err(error) => return Err(error),
        }
        storage.delete().await
    }
}

impl Rows {
    async fn linked_as(&self, group: GroupId) -> io::Result<Tree> {
        let (files, disk) = (self.files().await?, self.disk.clone());
        blocking(move || disk.forest().draft_from(group, |dir| files.link_into(dir))).await
    }

    /// `entries` follow the rows, and the last of them is the one that forks.
    pub async fn fork(
        &self,
        child: GroupId,
        entries: &[Entry],
        members: &Membership,
        is_ready: bool,
    ) -> io::Result<()> {
        fail::fail_point!("fork.lost", |_| Ok(()));
        let (disk, last) = (&self.disk, entries.last().expect("one forks").log_id);
        let opened = disk.births().opened.lock().await;
        // One that has joined since is no member of the new group.
        let parent =
            Storage::load(disk, self.group)?.filter(|it| members.get_node(&it.id).is_some());
        let Some(parent) = parent else { return Ok(()) };
        if let Some(held) = Storage::load(disk, child)? {
            if held.has_entries()? || opened.contains(&child) {
                return Ok(());
            }
            held.delete().await?;
        }

        let rows = self.linked_as(child).await?;
        fail::fail_point!("fork.linked");
        let mut batch = disk.batch();
        let mut put = |kind: Kind, value| batch.insert(disk.raft(), kind.key(child), value);
        put(Kind::ReplicaId, encode(&parent.id));
        put(Kind::Rows, encode(&rows.name()));
        put(Kind::Vote, encode(&Vote::new(last.leader_id.term, NOBODY)));
        put(Kind::Applied, encode(&(last.index + 1)));
        Applied::of(&rows.view())?.last.inspect(|before| put(Kind::Purged, encode(before)));
        parent.lineage()?.inspect(|lineage| put(Kind::Lineage, encode(lineage)));
        // Its files are as old as the parent's.
        disk.raft_view()
            .get(&Kind::RowsRewritten.key(self.group))?
            .inspect(|it| put(Kind::RowsRewritten, it.to_vec()));
        for entry in entries {
            batch.insert(disk.raft(), entry_key(child, entry.log_id.index), encode(entry));
        }
        disk.forest().keep(&rows);
        disk.births().newborn.lock().insert(child, is_ready);
        disk.births()
            .parents
            .lock()
            .insert(child, (self.group, Generation::of(last.leader_id.term)));
        disk.write(batch).await?;
        fail::fail_point!("fork.listed");
        Ok(())
    }
}
