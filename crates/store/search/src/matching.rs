//! Answers one search from an index and the backlog of its rooms.

use std::{
    cell::{Cell, OnceCell},
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
};

use halyard_budget::contain;
use halyard_history::Place;
use halyard_model::{Error, Result};
use halyard_partition::View;
use halyard_protocol::search::{Found, Hit, Precedence, SearchRooms, Wanted};
use ruma::{OwnedRoomId, OwnedUserId};
use rustc_hash::{FxHashMap, FxHashSet};
use tantivy::{
    DocId, DocSet, ReloadPolicy, SegmentReader, TERMINATED, TantivyDocument, Term,
    directory::RamDirectory,
    query::{
        Bm25StatisticsProvider, BooleanQuery, EnableScoring, PhraseQuery, Query, Scorer, TermQuery,
        Weight, intersect_scorers,
    },
    schema::{Field, IndexRecordOption},
};

use crate::{
    backlog::{Change, Mark},
    document::{BLOCK, Columns, Described, FIELDS, Text, hash, index_builder},
    index::Snapshot,
    sight::{Searcher, Sight},
    words::{Phrase, Sought},
};

/// Of the events that one search reads from the backlog. That is about 3,000 short messages.
pub const MOST_BACKLOG_BYTES: usize = 1 << 20;
/// From here on, indexing a backlog costs less than reading it for a few more searches.
const LONG_BACKLOG_BYTES: usize = 32 << 10;
/// What it costs to look at any change, however small its event.
const BYTES_A_CHANGE: usize = 32;
/// A few seconds' worth.
const MOST_MATCHES: u64 = 30_000_000;
/// Reading an event from the rows takes as long as judging so many by the index.
const MATCHES_A_READ: u64 = 200;
/// And so does looking a room up in one segment.
const MATCHES_A_ROOM: u64 = 32;
const BACKLOG_INDEX_BYTES: usize = 1 << 20;

pub struct Outcome {
    /// `None` if the backlog is too long.
    pub found: Option<Found>,
    /// The rooms that should be indexed now.
    pub behind: Vec<OwnedRoomId>,
}

/// `index` must be no newer than the rows of `view`, though it may be newer than their horizon. If it
/// cannot be read, it is noted as damaged.
pub fn search(view: &View, index: Option<&Snapshot>, query: &SearchRooms) -> Result<Outcome> {
    let no_word = || Error::invalid_param("`search_term` has no letter, digit or emoji");
    let sought = Sought::parse(&query.wanted.term).ok_or_else(no_word)?;
    let mut backlog = Backlog::default();
    let (mut rooms, mut behind) = (FxHashMap::default(), Vec::new());
    for id in BTreeSet::from_iter(&query.rooms) {
        let Some(searcher) = Searcher::of(view, id, &query.user) else { continue };
        let mark = index.and_then(|it| it.mark_of(id)).unwrap_or_else(|| Mark::new(view));
        let before = backlog.bytes;
        let room = backlog.read(view, &sought, searcher, mark);
        behind.extend((backlog.bytes > before || backlog.is_cut_short).then(|| id.clone()));
        rooms.insert(hash(id), room);
    }
    behind.retain(|_| backlog.bytes >= LONG_BACKLOG_BYTES);
    if backlog.is_cut_short {
        return Ok(Outcome { found: None, behind });
    }

    let mut search = Search::new(&sought, query, &rooms);
    if let Some(index) = index {
        // The engine can also meet a damaged column with a panic.
        let read = contain("reading an index", || search.through(&index.searcher, Source::Index));
        read.and_then(|it| it.map_err(failure)).inspect_err(|_| index.damage.note())?;
    }
    if !backlog.candidates.is_empty() {
        let recent = in_memory(backlog.candidates.into_values()).map_err(failure)?;
        search.through(&recent, Source::Backlog).map_err(failure)?;
    }
    if search.work > MOST_MATCHES {
        return Err(Error::too_large("The search matches too much. Add a word, or choose a room"));
    }
    Ok(Outcome { found: Some(search.finish()), behind })
}

fn failure(error: tantivy::TantivyError) -> Error {
    Error::unavailable(format!("the index for searches cannot be read: {error}"))
}

struct Room<'a> {
    searcher: Searcher<'a>,
    /// Worked out at its first match.
    sight: OnceCell<Sight>,
    floor: Place,
    /// Where the index is wrong.
    outdated: BTreeSet<Place>,
}

#[derive(Default)]
struct Backlog {
    /// The events that may match, by room and place.
    candidates: BTreeMap<(u64, Place), TantivyDocument>,
    bytes: usize,
    is_cut_short: bool,
}

impl Backlog {
    fn read<'a>(
        &mut self,
        view: &View,
        sought: &Sought,
        searcher: Searcher<'a>,
        mut mark: Mark,
    ) -> Room<'a> {
        let (room, bytes) = (hash(searcher.room()), Cell::new(self.bytes));
        let mut outdated = BTreeSet::new();
        let has_time = || bytes.replace(bytes.get() + BYTES_A_CHANGE) < MOST_BACKLOG_BYTES;
        let take = |change| match change {
            Change::Outdated(place) => outdated.extend([place]),
            Change::Listed(place, shown) => {
                bytes.update(|bytes| bytes + shown.event.bytes());
                if let Some(text) = Text::of(&shown.event).filter(|it| sought.may_match(&it.words))
                {
                    self.candidates.insert((room, place), text.into_document(room, place, &shown));
                }
            }
        };
        self.is_cut_short |= !mark.follow(view, searcher.room(), has_time, take);
        self.bytes = bytes.get();
        Room { searcher, sight: OnceCell::new(), floor: mark.floor, outdated }
    }
}

/// So that the same code matches and ranks an event before it is indexed and after.
fn in_memory(
    documents: impl Iterator<Item = TantivyDocument>,
) -> tantivy::Result<tantivy::Searcher> {
    let folder = RamDirectory::create();
    let mut writer = index_builder().single_segment_index_writer(folder, BACKLOG_INDEX_BYTES)?;
    documents.into_iter().try_for_each(|document| writer.add_document(document))?;
    let reader =
        writer.finalize()?.reader_builder().reload_policy(ReloadPolicy::Manual).try_into()?;
    Ok(reader.searcher())
}

/// Ranks by how often a message has each phrase, and by how short it is. The real frequencies of words
/// would tell of rooms that the user is not in, and would differ from one page and replica to the next.
struct EveryWordAlike;

impl Bm25StatisticsProvider for EveryWordAlike {
    fn total_num_tokens(&self, _: Field) -> tantivy::Result<u64> {
        const WORDS_A_MESSAGE: u64 = 16;
        Ok(WORDS_A_MESSAGE * self.total_num_docs()?)
    }

    fn total_num_docs(&self) -> tantivy::Result<u64> {
        Ok(3)
    }

    fn doc_freq(&self, _: &Term) -> tantivy::Result<u64> {
        Ok(1)
    }
}

fn query_of(Phrase { tokens, .. }: &Phrase) -> Box<dyn Query> {
    let terms = tokens.iter().map(|it| (it.position, Term::from_field_text(FIELDS.text, &it.text)));
    match <[_; 1]>::try_from(Vec::from_iter(terms)) {
        Ok([(_, only)]) => Box::new(TermQuery::new(only, IndexRecordOption::WithFreqs)),
        Err(several) => Box::new(PhraseQuery::new_with_offset(several)),
    }
}

/// Moves `set` on, so `document` must not be lower than the last one.
fn reaches(set: &mut (impl DocSet + ?Sized), document: DocId) -> bool {
    set.doc() == document || set.doc() < document && set.seek(document) == document
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Index,
    Backlog,
}

struct Search<'a> {
    sought: &'a Sought,
    wanted: &'a Wanted,
    rooms: &'a FxHashMap<u64, Room<'a>>,
    user: u64,
    senders: Option<FxHashSet<u64>>,
    not_senders: FxHashSet<u64>,
    ignored: FxHashSet<u64>,
    /// The worst of them is on top.
    best: BinaryHeap<Reverse<Precedence>>,
    count: u64,
    /// In matches.
    work: u64,
}

impl<'a> Search<'a> {
    fn new(
        sought: &'a Sought,
        query: &'a SearchRooms,
        rooms: &'a FxHashMap<u64, Room<'a>>,
    ) -> Self {
        let (wanted, hashes) =
            (&query.wanted, |users: &[OwnedUserId]| users.iter().map(hash).collect());
        Self {
            sought,
            wanted,
            rooms,
            user: hash(&query.user),
            senders: wanted.senders.as_deref().map(hashes),
            not_senders: hashes(&wanted.not_senders),
            ignored: hashes(&wanted.ignored),
            best: BinaryHeap::new(),
            count: 0,
            work: 0,
        }
    }

    fn through(&mut self, index: &tantivy::Searcher, source: Source) -> tantivy::Result<()> {
        let phrases = || self.sought.phrases().iter().map(query_of);
        let rooms = self.rooms.keys().map(|room| Term::from_field_u64(FIELDS.room, *room));
        let unscored = EnableScoring::disabled_from_searcher(index);
        let in_rooms = BooleanQuery::new_multiterms_query(rooms.collect()).weight(unscored)?;
        let all = BooleanQuery::intersection(phrases().collect()).weight(unscored)?;
        let scoring = EnableScoring::enabled_from_statistics_provider(&EveryWordAlike, index);
        let ranked = phrases().filter(|_| self.wanted.is_ranked).map(|it| it.weight(scoring));
        let ranked = tantivy::Result::<Vec<_>>::from_iter(ranked)?;
        let mut segments = index.segment_readers().iter();
        segments.try_for_each(|segment| {
            let mut matches = all.scorer(segment, 1.0)?;
            // Matches of other rooms are passed over one by one if they are few, or fewer than our events.
            if matches.cost() > MATCHES_A_ROOM * self.rooms.len() as u64 {
                let ours = in_rooms.scorer(segment, 1.0)?;
                if ours.cost() < u64::from(segment.max_doc() / 2) {
                    matches = intersect_scorers(vec![matches, ours], segment.max_doc());
                }
            }
            self.through_segment(segment, source, matches, &ranked)
        })
    }

    fn through_segment(
        &mut self,
        segment: &SegmentReader,
        source: Source,
        mut matches: Box<dyn Scorer>,
        ranked: &[Box<dyn Weight>],
    ) -> tantivy::Result<()> {
        if matches.doc() == TERMINATED {
            return Ok(());
        }
        let mut columns = Columns::of(segment)?;
        let scorers = ranked.iter().map(|phrase| phrase.scorer(segment, 1.0));
        let mut scorers = tantivy::Result::<Vec<_>>::from_iter(scorers)?;
        let own = Term::from_field_u64(FIELDS.exception, self.user);
        let exceptions = segment.inverted_index(FIELDS.exception)?;
        let mut exceptions = exceptions.read_postings(&own, IndexRecordOption::Basic)?;
        // Rooms are indexed one after another, so most matches are in the room of the one before.
        let (mut block, mut last) = ([0; BLOCK], None);
        while self.work <= MOST_MATCHES
            && let count @ 1.. = matches.fill_buffer(&mut block)
        {
            for (event, &document) in columns.describe(&block[..count]).zip(&block) {
                let event = event?;
                last.take_if(|(id, _)| *id != event.room);
                let (_, room) =
                    *last.get_or_insert_with(|| (event.room, self.rooms.get(&event.room)));
                let Some(room) = room else { continue };
                let is_exception = exceptions.as_mut().is_some_and(|it| reaches(it, document));
                self.work += 1;
                if !segment.is_deleted(document)
                    && self.passes_filter(&event)
                    && self.is_shown(room, &event, source, is_exception)
                {
                    // Whole numbers, so that the sum does not depend on the order.
                    let scores =
                        scorers.iter_mut().map(|it| reaches(it, document).then(|| it.score()));
                    self.keep(
                        event.precedence(scores.flatten().map(|it| (it * 1000.0) as u32).sum()),
                    );
                }
            }
        }
        Ok(())
    }

    fn passes_filter(&self, Described { sender, traits, .. }: &Described) -> bool {
        self.wanted.keys.contains(&traits.key)
            && self.wanted.has_url.is_none_or(|wanted| wanted == traits.has_url)
            && self.senders.as_ref().is_none_or(|only| only.contains(sender))
            && !self.not_senders.contains(sender)
            && !(traits.is_message() && self.ignored.contains(sender))
    }

    fn is_shown(
        &mut self,
        room: &Room,
        event: &Described,
        source: Source,
        is_exception: bool,
    ) -> bool {
        let Room { searcher, sight, floor, outdated } = room;
        if event.place <= *floor || source == Source::Index && outdated.contains(&event.place) {
            return false;
        }
        sight.get_or_init(|| searcher.sight()).includes(event, is_exception).unwrap_or_else(|| {
            self.work += MATCHES_A_READ;
            searcher.read(event.place).is_some()
        })
    }

    fn keep(&mut self, precedence: Precedence) {
        self.count += 1;
        if self.wanted.below.is_some_and(|below| precedence >= below) {
            return;
        }
        if self.best.len() < self.wanted.limit as usize {
            self.best.push(Reverse(precedence));
        } else if let Some(mut worst) = self.best.peek_mut().filter(|it| it.0 < precedence) {
            worst.0 = precedence;
        }
    }

    fn finish(self) -> Found {
        let hit = |Reverse(precedence @ Precedence { room, commit, index, .. })| {
            let searcher = &self.rooms[&room].searcher;
            let event = searcher.read(Place { commit, index })?.event.event;
            let highlights = self.sought.highlights(&Text::of(&event)?.words);
            Some(Hit {
                precedence,
                room: searcher.room().into(),
                event: event.id.clone(),
                highlights,
            })
        };
        let hits = self.best.into_sorted_vec().into_iter().map(hit);
        let hits = hits.inspect(|hit| debug_assert!(hit.is_some(), "the rows deny the index"));
        Found { hits: hits.flatten().collect(), count: self.count }
    }
}
