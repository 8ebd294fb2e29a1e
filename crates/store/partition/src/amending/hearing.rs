//! Which part each witness has in a restore of one partition.
//!
//! A restore notes in the partition's rows how far it holds the access of each history that it has
//! heard. The notes travel with the rows, through backups, splits, forcings and further restores. So
//! nobody has to work out from the archive how one history came from another.

use std::{cell::RefCell, collections::BTreeSet, io};

use bytes::Bytes;
use halyard_model::{CommitHash, CommitNo, Epoch, Era, Format, Ordered, Position};
use halyard_protocol::PARTITION_ITSELF;
use xxhash_rust::xxh3::xxh3_64;

use super::{Later, NAMES_CLOSED, Report, last_commit};
use crate::{
    Rows, hashes,
    migration::set_note,
    rows::{Overlay, encode},
};

/// Begins the name of a note that names a [`Point`].
const HOLDS: &str = "holds ";
/// Begins the name of a note that is in a commit with amendments, which its hash does not cover.
const AMENDED: &str = "amended ";

/// A moment of one history.
#[derive(Clone, Copy, Debug)]
pub struct Point {
    history: u64,
    position: Position,
}

impl Point {
    pub fn new(epoch: Epoch, history: Option<Era>, position: Position) -> Self {
        Self { history: xxh3_64(&encode(&(epoch, history))), position }
    }

    fn note(self) -> String {
        format!("{HOLDS}{:x} {}", self.history, self.position.0)
    }

    fn is_covered_by(self, note: &str) -> bool {
        let position = note.strip_prefix(&format!("{HOLDS}{:x} ", self.history));
        position.and_then(|it| it.parse().ok()) >= Some(self.position.0)
    }
}

pub struct Witness<'a> {
    /// How many witnesses are later. They must be heard from the latest to the earliest.
    pub age: usize,
    pub end: Point,
    /// No restore ended its history, so nobody noted why it was left. That may have been an intruder.
    pub was_left: bool,
    /// A later witness [has](has_commit) its last commit.
    pub is_continued: bool,
    /// It parted from the restored rows here or before. That counts only where hashes have expired.
    pub parted_by: CommitNo,
    pub is_of_both: &'a dyn Fn(&str) -> bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    Latest,
    /// No later witness holds all of it.
    Rival,
    Held,
}

/// How a witness stands to the restored rows.
#[derive(Clone, Copy)]
pub(super) struct Parting {
    pub last_common: CommitNo,
    /// The two have the same rows of every commit before this one, amendments included.
    pub first_own: CommitNo,
    /// Whether each has amendments that the other lacks: the restored rows, and then the witness.
    pub are_amended: [bool; 2],
    /// The witness went on from the restored moment's access, or from a later one's.
    pub is_heir: bool,
}

/// One partition, from the moment that its rows are in place until it is [finished](Self::finish).
pub struct Restoring {
    pub(super) original: Rows,
    /// They are written all at once, so a restore that is cut short begins again from the same rows.
    pub(super) amendments: RefCell<Overlay>,
    moment: Point,
    /// The ends and the notes of the witnesses so far, each with that witness's age.
    heard: BTreeSet<(usize, String)>,
}

impl Restoring {
    /// The format is the restored cluster's, which a partition without commits has not noted.
    pub fn new(original: Rows, format: Format, moment: Point) -> Self {
        let (amendments, heard) = Default::default();
        Self {
            original: original.of_format(format.max(Format::OLDEST_WRITTEN)),
            amendments,
            moment,
            heard,
        }
    }

    /// By an earlier run of this restore.
    pub fn is_finished(&self) -> bool {
        self.original.has_note(&self.moment.note())
    }

    /// With the amendments so far.
    pub fn rows(&self) -> Rows {
        self.original.under(self.amendments.borrow().clone())
    }

    /// For a witness that has only what the restored rows have.
    pub fn pass(&mut self, age: usize, end: Point) {
        self.heard.insert((age, end.note()));
    }

    /// Amends the tables that [need no code of their own](crate::Restored), and leaves the others to the caller.
    pub fn hear<'b>(
        &'b mut self,
        rows: Rows,
        Witness { age, end, was_left, is_continued, parted_by, is_of_both }: Witness<'b>,
        report: &'b Report,
    ) -> io::Result<Later<'b>> {
        let notes = [HOLDS, AMENDED].into_iter().flat_map(|kind| rows.notes(kind)).map(|it| it.0);
        let mut notes = BTreeSet::from_iter(notes);
        let newer = Vec::from_iter(self.heard.iter().filter(|it| it.0 < age).map(|it| &it.1));
        let is_held = newer.iter().any(|note| end.is_covered_by(note))
            || (is_continued && notes.iter().all(|note| newer.contains(&note)));
        let role = match (is_held, newer.is_empty() && !was_left) {
            (true, _) => Role::Held,
            (false, true) => Role::Latest,
            (false, false) => Role::Rival,
        };
        notes.insert(end.note());
        let is_heir = notes.iter().any(|note| self.moment.is_covered_by(note));
        self.heard.extend(notes.into_iter().map(|note| (age, note)));
        let parting = Parting::of([&self.original, &rows], parted_by, is_heir);
        let later = Later { rows, restoring: self, parting, role, is_of_both, report };
        later.amend_plain_tables()?;
        later.amend_moves()?;
        Ok(later)
    }

    /// Returns the rows to write, where `None` deletes one. They also close new names, since no restore
    /// can know every account that was made after its moment.
    pub fn finish(self) -> io::Result<Vec<(Bytes, Option<Bytes>)>> {
        let heard = self.heard.iter().map(|it| it.1.clone()).filter(|it| it.starts_with(HOLDS));
        let mut notes = BTreeSet::from_iter(heard.chain([self.moment.note()]));
        if !self.heard.is_empty() {
            notes.insert(format!("{AMENDED}{:x}", xxh3_64(&encode(&notes))));
        }
        notes.insert(NAMES_CLOSED.into());
        self.amend(PARTITION_ITSELF, |txn| {
            notes.iter().try_for_each(|it| set_note(txn, it, true))
        })?;
        Ok(self.amendments.into_inner().into_iter().collect())
    }
}

impl Parting {
    fn of(sides: [&Rows; 2], parted_by: CommitNo, is_heir: bool) -> Self {
        let (mut low, mut high) = (0, parted_by.min(last_commit(sides[1])).0);
        while low < high {
            let middle = low.midpoint(high + 1);
            let [ours, theirs] = sides.map(|it| hashes::of(it, CommitNo(middle)));
            match ours.zip(theirs).is_none_or(|(ours, theirs)| ours == theirs) {
                true => low = middle,
                false => high = middle - 1,
            }
        }
        let [ours, theirs] = sides.map(|rows| BTreeSet::from_iter(rows.notes(AMENDED)));
        let amended = ours.symmetric_difference(&theirs).map(|note| note.1);
        Self {
            last_common: CommitNo(low),
            first_own: amended.fold(CommitNo(low).next(), Ord::min),
            are_amended: [!ours.is_subset(&theirs), !theirs.is_subset(&ours)],
            is_heir,
        }
    }
}

/// Whether the rows can still prove that they have that commit.
pub fn has_commit(rows: &Rows, ordered: &Ordered) -> bool {
    ordered.hash != CommitHash::NONE && hashes::of(rows, ordered.commit) == Some(ordered.hash)
}
