//! One replica's share of the disk: its id, its log and its rows.

pub mod forking;
mod founding;
mod landmarks;
mod log;
mod rows;
mod spans;
mod state_machine;
#[cfg(test)]
mod tests;

use std::{io, ops::Range};

use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader, storage::RaftLogStorage};

pub use self::{
    forking::Births,
    founding::{Founding, SEED_KEY},
    log::Log,
    rows::{Applied, Pause, Piece, Pieces, Rows},
    spans::{HELD_BYTES, KEPT_BYTES},
    state_machine::{Apply, MachineSlot, SnapshotRows, StateMachine},
};
use crate::{
    disk::{Disk, Kind, Tree, View, blocking},
    generation::{Generation, Lineage},
    recovery::{
        History,
        rivals::{Digests, Fingerprint, hash},
    },
    types::{
        Entry, GroupId, LogId, Membership, NOBODY, Proposal, ReplicaId, StoredMembership, Vote,
        encode,
    },
};

#[derive(Clone)]
pub struct Storage {
    pub id: ReplicaId,
    pub log: Log,
    pub rows: Rows,
    disk: Disk,
    group: GroupId,
}

impl Storage {
    pub fn load(disk: &Disk, group: GroupId) -> io::Result<Option<Self>> {
        let id = disk.raft_view().decoded(&Kind::ReplicaId.key(group))?;
        let Some((id, tree)) = id.zip(disk.tree(Kind::Rows, group)?) else {
            return Ok(None);
        };
        let rows = Rows::new(disk.clone(), group, tree);
        let log = Log::load(disk.clone(), group, rows.clone())?;
        Ok(Some(Self { id, log, rows, disk: disk.clone(), group }))
    }

    pub async fn load_or_create(disk: &Disk, group: GroupId) -> io::Result<Self> {
        let mut opened = disk.births().opened.lock().await;
        opened.insert(group);
        if let Some(storage) = Self::load(disk, group)? {
            return Ok(storage);
        }
        let drafting = disk.clone();
        let rows = blocking(move || drafting.forest().draft(group)).await?;
        disk.forest().keep(&rows);
        let id: ReplicaId = rand::random_range(NOBODY + 1..=ReplicaId::MAX);
        let mut batch = disk.batch();
        batch.insert(disk.raft(), Kind::ReplicaId.key(group), encode(&id));
        batch.insert(disk.raft(), Kind::Rows.key(group), encode(&rows.name()));
        // A deleted replica's last apply may have finished after its deletion.
        batch.remove(disk.raft(), Kind::Applied.key(group));
        disk.write(batch).await?;
        Ok(Self::load(disk, group)?.expect("it was just written"))
    }

    /// `None` until the replica has taken part in anything. Includes what is not yet synced: a
    /// leader may already have sent that to others, and may yet count their acknowledgements.
    pub fn history(&self) -> io::Result<Option<History>> {
        let term = self.log.vote().map(|vote| vote.leader_id.term);
        // The log first: it forgets a membership only after the rows have taken it in.
        let (last, logged) = (self.log.last(), self.log.membership());
        let Applied { last: applied, membership, .. } = Applied::of(&self.rows.view())?;
        let is_unapplied = |it: &StoredMembership| it.log_id().next_index() > applied.next_index();
        let membership = logged.filter(is_unapplied).unwrap_or(membership);
        let last = last.max(applied);
        let applied_count = applied.next_index().max(self.rows.lost()?.end);
        Ok((term.is_some() || last.is_some()).then(|| History {
            term: term.max(last.map(|last| last.leader_id.term)).unwrap_or_default(),
            last,
            applied,
            applied_count,
            membership,
        }))
    }

    pub async fn fingerprint(&self, index: u64) -> io::Result<Fingerprint> {
        let entries = self.log.clone().try_get_log_entries(index..=index).await?;
        let view = self.rows.view();
        blocking(move || {
            let landmark = landmarks::last_upto(&view, index)?;
            Ok(Fingerprint { entry: entries.first().map(hash), landmark })
        })
        .await
    }

    /// Of those entries that the log still has.
    pub async fn digests(&self, range: Range<u64>) -> io::Result<Digests> {
        let entries = self.log.clone().try_get_log_entries(range).await?;
        blocking(move || Ok(entries.iter().map(|it| (it.log_id, hash(it))).collect())).await
    }

    /// The rows, and the proposals that follow them in the log, committed or not.
    pub async fn view_and_unapplied(&self) -> io::Result<(View, Vec<Proposal>)> {
        let view = self.rows.view();
        let first = Applied::of(&view)?.last.next_index();
        let entries = self.log.clone().try_get_log_entries(first..).await?;
        let proposed = entries.into_iter().filter_map(|entry| match entry.payload {
            EntryPayload::Normal(proposal) if !proposal.is_opening() => Some(proposal),
            _ => None,
        });
        Ok((view, proposed.collect()))
    }

    pub fn lineage(&self) -> io::Result<Option<Lineage>> {
        self.disk.raft_view().decoded(&Kind::Lineage.key(self.group))
    }

    pub async fn note_lineage(&self, lineage: &Lineage) -> io::Result<()> {
        let _no_fork_meanwhile = self.disk.births().opened.lock().await;
        let mut batch = self.disk.batch();
        for group in self.own_forks()?.into_iter().chain([self.group]) {
            batch.insert(self.disk.raft(), Kind::Lineage.key(group), encode(lineage));
        }
        self.disk.write(batch).await
    }

    pub fn term(&self) -> u64 {
        self.log.vote().map_or(0, |vote| vote.leader_id.term)
    }

    /// Refuses leaders of earlier terms from now on, and votes for no one in this one.
    pub async fn adopt_term(&self, term: u64) -> io::Result<()> {
        if self.log.vote().is_none_or(|vote| vote.leader_id.term < term) {
            self.log.clone().save_vote(&Vote::new(term, NOBODY)).await?;
        }
        Ok(())
    }

    pub fn has_seed(&self) -> io::Result<bool> {
        Ok(self.disk.raft_view().get(&Kind::Seed.key(self.group))?.is_some())
    }

    /// Starts the group's history, from the imported rows if there are any. Those begin in the
    /// generation after their backup's, or in `least`.
    pub async fn found(&self, membership: Membership, least: Generation) -> io::Result<()> {
        let Some(seed) = self.seed()? else {
            let log_id = LogId::new_term_index(0, 0);
            let entry = Entry { log_id, payload: EntryPayload::Membership(membership) };
            return self.log.append_synced(entry).await;
        };
        let superseded = self.disk.raft_view().decoded(&[Kind::Superseded as u8])?;
        let term = Generation::next(superseded.unwrap_or_default()).max(least).first_term();
        let founding = Founding::new(&seed.view(), term, membership)?;
        self.begin_as(seed, founding).await
    }

    pub fn seed(&self) -> io::Result<Option<Tree>> {
        self.disk.tree(Kind::Seed, self.group)
    }

    pub async fn begin_as(&self, seed: Tree, founding: Founding) -> io::Result<()> {
        seed.write(founding.rows().map(|(key, value)| (key.into(), Some(value.into()))), 1).await?;
        self.rows.replace(seed).await?;
        // Only now: a peer that saw neither seed nor history here would found the group as well.
        self.drop_seed().await?;
        self.adopt_term(founding.term()).await
    }

    /// Forgets imported rows, and deletes them unless the group was founded from them.
    pub async fn drop_seed(&self) -> io::Result<()> {
        let Some(seed) = self.seed()? else { return Ok(()) };
        let mut batch = self.disk.batch();
        batch.remove(self.disk.raft(), Kind::Seed.key(self.group));
        self.disk.write(batch).await?;
        if seed.name() != self.rows.tree().name() {
            self.disk.forest().discard(&seed);
        }
        Ok(())
    }

    pub async fn delete(&self) -> io::Result<()> {
        let mut batch = self.disk.batch();
        let kinds = [
            Kind::ReplicaId,
            Kind::Rows,
            Kind::Seed,
            Kind::Vote,
            Kind::Purged,
            Kind::Applied,
            Kind::Lineage,
            Kind::EntryAges,
            Kind::RowsRewritten,
        ];
        for kind in kinds {
            batch.remove(self.disk.raft(), kind.key(self.group));
        }
        self.log.remove_all(&mut batch);
        self.disk.write(batch).await?;
        self.disk.forest().discard(&self.rows.tree());
        let intake = self.disk.intake(self.group);
        blocking(move || intake.clear()).await
    }
}
