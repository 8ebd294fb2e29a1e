//! One partition's index in its folder.
//!
//! Events, marks and the index's [`Label`] change in one commit of the index, so a crash leaves them
//! in agreement. Anything that is wrong with the folder is cured by deleting it.

use std::{
    cell::Cell,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use halyard_history::searching;
use halyard_model::{CommitNo, Epoch, Era, Frontier, Position};
use halyard_partition::View;
use halyard_replica::{DAY, WallTime};
use ruma::{OwnedRoomId, RoomId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tantivy::{
    IndexReader, IndexWriter, ReloadPolicy, TantivyDocument, Term,
    collector::DocSetCollector,
    indexer::{LogMergePolicy, NoMergePolicy},
    query::TermQuery,
    schema::{IndexRecordOption, Value},
};

use crate::{
    backlog::{Change, Mark},
    document::{
        END, FIELDS, Text, VERSION, address, addressed, all_upto, document_of_mark, hash,
        index_builder,
    },
    folder::{Damage, Folder},
};

pub const WRITER_BYTES: usize = 32 << 20;
/// A merge holds up all of a store's other indexing, so larger segments stay as they are.
const MOST_EVENTS_MERGED: usize = 250_000;
/// Reading rows is quick, but their words are cut on another thread, for which a commit waits. So one room
/// gets only so much text into an update, and less once all rooms have had their share.
const TEXT_BYTES_A_ROOM: usize = 2 << 20;
const TEXT_BYTES_AN_UPDATE: usize = 8 << 20;
const TEXT_BYTES_A_LATE_ROOM: usize = 16 << 10;
/// As often as a replica rewrites its rows.
pub const SCRUB_PERIOD: Duration = DAY.saturating_mul(4);

type Marks = FxHashMap<OwnedRoomId, Mark>;

/// The index as one of its commits left it.
#[derive(Clone)]
pub struct Snapshot {
    pub searcher: tantivy::Searcher,
    pub damage: Damage,
    marks: Arc<Marks>,
}

impl Snapshot {
    pub fn mark_of(&self, room: &RoomId) -> Option<Mark> {
        self.marks.get(room).copied()
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Label {
    version: u32,
    /// The history that it was made from, in the terms of a sync token.
    epoch: Epoch,
    era: Era,
    position: Position,
    /// When deleted events last left its files.
    scrubbed: WallTime,
}

pub struct Index {
    folder: PathBuf,
    index: tantivy::Index,
    reader: IndexReader,
    damage: Damage,
    marks: Arc<Marks>,
    label: Label,
}

impl Index {
    /// The one in `folder` if that is whole and of this log's history, or else a new one.
    pub fn open(folder: &Path, log: &Frontier) -> Result<Self> {
        let kept = folder.exists().then(|| Self::reopen(folder, log)).transpose();
        let tell = |error: &_| tracing::info!(?folder, %error, "making a search index again");
        if let Ok(Some(kept)) = kept.inspect_err(tell) {
            return Ok(kept);
        }
        delete(folder)?;
        fs::create_dir_all(folder)?;
        let (epoch, era, position) = (log.epoch, log.era(), log.position);
        let label = Label { version: VERSION, epoch, era, position, scrubbed: WallTime::now() };
        let files = Folder::open(folder)?;
        Self::new(folder, &files, index_builder().open_or_create(files.clone())?, label)
    }

    fn new(folder: &Path, files: &Folder, index: tantivy::Index, label: Label) -> Result<Self> {
        let (searched, damage) =
            (index_builder().open_or_create(files.for_searches())?, files.damage.clone());
        let reader = searched.reader_builder().reload_policy(ReloadPolicy::Manual).try_into()?;
        Ok(Self { folder: folder.into(), index, reader, damage, marks: Arc::default(), label })
    }

    fn reopen(folder: &Path, log: &Frontier) -> Result<Self> {
        let files = Folder::open(folder)?;
        let index = index_builder().open_or_create(files.clone())?;
        let label = index.load_metas()?.payload.context("it is empty")?;
        let label: Label = serde_json::from_str(&label)?;
        ensure!(label.version == VERSION, "it is of another release");
        ensure!(index.validate_checksum()?.is_empty(), "it is damaged");
        let mut opened = Self::new(folder, &files, index, label)?;
        ensure!(opened.is_of(log), "it is of another history");

        let (searcher, marks) = (opened.reader.searcher(), Arc::make_mut(&mut opened.marks));
        let all =
            TermQuery::new(Term::from_field_bool(FIELDS.is_mark, true), IndexRecordOption::Basic);
        let mut places = Vec::from_iter(searcher.search(&all, &DocSetCollector)?);
        places.sort_unstable();
        for place in places {
            let document = searcher.doc::<TantivyDocument>(place)?;
            let mark = document.get_first(FIELDS.mark).and_then(|it| it.as_bytes());
            marks.extend([postcard::from_bytes::<(_, _)>(mark.context("a mark is empty")?)?]);
        }
        Ok(opened)
    }

    /// A restore may change rows without a commit, so only its own epoch will do.
    pub fn is_of(&self, log: &Frontier) -> bool {
        let Label { epoch, era, position, .. } = self.label;
        epoch == log.epoch && position <= log.position && log.vouches_for(era, position)
    }

    pub fn is_damaged(&self) -> bool {
        self.damage.is_known()
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot {
            searcher: self.reader.searcher(),
            damage: self.damage.clone(),
            marks: self.marks.clone(),
        }
    }

    pub fn rooms(&self) -> usize {
        self.marks.len()
    }

    pub fn bytes(&self) -> u64 {
        let files = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        files.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
    }

    /// `view` must be of a log that the index [is of](Self::is_of).
    pub fn update<'a>(&'a mut self, view: &'a View) -> Update<'a> {
        Update { index: self, view, writer: None, marks: Vec::new(), text_bytes: 0 }
    }

    fn writer(&self) -> Result<IndexWriter> {
        let writer = self.index.writer_with_num_threads(1, WRITER_BYTES)?;
        let mut merging = LogMergePolicy::default();
        merging.set_max_docs_before_merge(MOST_EVENTS_MERGED);
        merging.set_del_docs_ratio_before_merge(0.25);
        writer.set_merge_policy(Box::new(merging));
        Ok(writer)
    }

    fn commit(&mut self, mut writer: IndexWriter) -> Result<()> {
        let mut commit = writer.prepare_commit()?;
        commit.set_payload(&serde_json::to_string(&self.label)?);
        commit.commit()?;
        writer.wait_merging_threads()?;
        Ok(self.reader.reload()?)
    }

    /// Whether the files have gone unscrubbed for as long as they may.
    pub fn may_be_scrubbed(&self) -> bool {
        self.label.scrubbed.is_older_than(SCRUB_PERIOD)
    }

    /// Whether the words of deleted events may be in the files.
    pub fn has_deletions(&self) -> bool {
        self.reader.searcher().segment_readers().iter().any(|segment| segment.has_deletes())
    }

    /// A deleted event is only marked as such. This writes one segment again without any, and says
    /// whether more remain.
    pub fn scrub(&mut self) -> Result<bool> {
        let mut writer = self.writer()?;
        writer.set_merge_policy(Box::new(NoMergePolicy));
        let segments = self.index.searchable_segment_metas()?.into_iter();
        let soiled = Vec::from_iter(segments.filter(|it| it.has_deletes()).map(|it| it.id()));
        if let Some(first) = soiled.first() {
            writer.merge(&[*first]).wait()?;
        }
        if soiled.len() <= 1 {
            self.label.scrubbed = WallTime::now();
        }
        self.commit(writer)?;
        // Only now does no reader of ours hold the old segment.
        self.writer()?.garbage_collect_files().wait()?;
        Ok(soiled.len() > 1)
    }
}

pub fn delete(folder: &Path) -> std::io::Result<()> {
    match folder.symlink_metadata() {
        Ok(found) if found.is_dir() => fs::remove_dir_all(folder),
        Ok(_) => fs::remove_file(folder),
        Err(_) => Ok(()),
    }
}

/// Changes that take effect together, or not at all.
pub struct Update<'a> {
    index: &'a mut Index,
    view: &'a View,
    /// Its threads and memory are taken only once there is something to write.
    writer: Option<IndexWriter>,
    marks: Vec<(OwnedRoomId, Option<Mark>)>,
    text_bytes: usize,
}

impl Update<'_> {
    fn writer(&mut self) -> Result<&IndexWriter> {
        let writer = self.writer.take().map_or_else(|| self.index.writer(), Ok)?;
        Ok(self.writer.insert(writer))
    }

    fn has_left(&self, room: &RoomId) -> bool {
        !self.view.keeps(CommitNo(0), || room.to_string())
    }

    /// Indexes a room's backlog while `has_time`, and says whether that was all of it. Call it at most
    /// once for a room.
    pub fn follow(&mut self, id: &RoomId, has_time: impl Fn() -> bool) -> Result<bool> {
        let (view, room, known) = (self.view, hash(id), self.index.marks.get(id).copied());
        if self.has_left(id) || searching::is_encrypted(view, id) {
            return known.map_or(Ok(()), |_| self.forget(id)).map(|()| true);
        }
        let before = known.unwrap_or_else(|| Mark::new(view));
        let (mut mark, mut outcome) = (before, Ok(()));
        let is_late = self.text_bytes >= TEXT_BYTES_AN_UPDATE;
        let limit =
            self.text_bytes + if is_late { TEXT_BYTES_A_LATE_ROOM } else { TEXT_BYTES_A_ROOM };
        let has_space = Cell::new(true);
        let is_whole = mark.follow(
            view,
            id,
            || has_space.get() && has_time(),
            |change| {
                if outcome.is_ok() {
                    outcome = self.apply(room, change);
                }
                has_space.set(self.text_bytes < limit);
            },
        );
        outcome?;
        if known.is_some() && mark.floor > before.floor {
            self.writer()?.delete_query(Box::new(all_upto(room, mark.floor)))?;
        }
        if mark != before {
            self.set_mark(id, Some(mark))?;
        }
        Ok(is_whole)
    }

    fn apply(&mut self, room: u64, change: Change) -> Result<()> {
        match change {
            Change::Outdated(place) => {
                self.writer()?.delete_term(addressed(&address(room, place)));
            }
            Change::Listed(place, shown) => {
                if let Some(text) = Text::of(&shown.event) {
                    self.text_bytes += text.words.len();
                    self.writer()?.add_document(text.into_document(room, place, &shown))?;
                    metrics::counter!("halyard_search_events_indexed_total").increment(1);
                }
            }
        }
        Ok(())
    }

    /// Those that a split has given to the other half.
    pub fn forget_moved_rooms(&mut self) -> Result<()> {
        let marks = self.index.marks.clone();
        let moved = Vec::from_iter(marks.keys().filter(|room| self.has_left(room)));
        moved.into_iter().try_for_each(|room| self.forget(room))
    }

    fn forget(&mut self, room: &RoomId) -> Result<()> {
        self.writer()?.delete_query(Box::new(all_upto(hash(room), END)))?;
        self.set_mark(room, None)
    }

    fn set_mark(&mut self, room: &RoomId, mark: Option<Mark>) -> Result<()> {
        let writer = self.writer()?;
        writer.delete_term(Term::from_field_u64(FIELDS.marked_room, hash(room)));
        if let Some(mark) = mark {
            writer
                .add_document(document_of_mark(hash(room), &postcard::to_stdvec(&(room, mark))?))?;
        }
        self.marks.push((room.into(), mark));
        Ok(())
    }

    pub fn commit(self) -> Result<()> {
        let Self { index, view, writer: Some(writer), marks, .. } = self else { return Ok(()) };
        view.require_exact()?;
        (index.label.era, index.label.position) = (view.horizon.era, view.horizon.position);
        index.commit(writer)?;
        let known = Arc::make_mut(&mut index.marks);
        for (room, mark) in marks {
            match mark {
                Some(mark) => known.insert(room, mark),
                None => known.remove(&room),
            };
        }
        Ok(())
    }
}
