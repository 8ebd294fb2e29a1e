//! What the index holds of an event: its words, its place, and enough to tell who may see it.
//!
//! It holds no text and no id. Those are read from the rows, for the few events that are shown.

use std::{hash::BuildHasher, ops::Bound::Included, sync::LazyLock};

use halyard_history::Place;
use halyard_model::{CommitNo, Event, TimelineEvent, Visibility};
use halyard_protocol::search::{Key, Precedence};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::Value;
use tantivy::{
    COLLECT_BLOCK_BUFFER_LEN, DocId, IndexBuilder, IndexSettings, SegmentReader, TantivyDocument,
    TantivyError, Term,
    columnar::{Cardinality, Column},
    query::RangeQuery,
    schema::{
        BytesOptions, FAST, Field, IndexRecordOption, NumericOptions, STORED, Schema,
        TextFieldIndexing, TextOptions,
    },
    tokenizer::TokenizerManager,
};

use crate::words::Words;

/// Raise it with any change of what an event becomes, tokens included. Older indexes are then made again.
pub const VERSION: u32 = 4;
const TOKENIZER: &str = "words";
/// Every document has one value in each. The last is the checksum of the others.
const COLUMNS: [&str; 7] =
    ["room", "commit", "index", "origin_server_ts", "sender", "traits", "sum"];

pub const START: Place = Place { commit: CommitNo(0), index: i64::MIN };
pub const END: Place = Place { commit: CommitNo(u64::MAX - 1), index: i64::MAX };
pub const VISIBILITIES: [Visibility; 4] =
    [Visibility::WorldReadable, Visibility::Shared, Visibility::Invited, Visibility::Joined];

pub struct Fields {
    schema: Schema,
    pub text: Field,
    pub room: Field,
    /// The room and the place, by which it is deleted.
    pub address: Field,
    /// As [`COLUMNS`] names them.
    columns: [Field; COLUMNS.len()],
    /// Each user for whom the event's audience has an exception.
    pub exception: Field,
    /// Only the documents that hold rooms' marks have these.
    pub is_mark: Field,
    pub marked_room: Field,
    pub mark: Field,
}

pub static FIELDS: LazyLock<Fields> = LazyLock::new(|| {
    let words = TextFieldIndexing::default().set_tokenizer(TOKENIZER);
    let words = words.set_index_option(IndexRecordOption::WithFreqsAndPositions);
    let mut schema = Schema::builder();
    // These keep no lengths.
    let sought = || NumericOptions::default().set_indexed();
    Fields {
        text: schema.add_text_field("text", TextOptions::default().set_indexing_options(words)),
        room: schema.add_u64_field("in_room", sought()),
        address: schema.add_bytes_field("address", BytesOptions::default().set_indexed()),
        columns: COLUMNS.map(|name| schema.add_u64_field(name, FAST)),
        exception: schema.add_u64_field("exception", sought()),
        is_mark: schema.add_bool_field("is_mark", sought()),
        marked_room: schema.add_u64_field("marked_room", sought()),
        mark: schema.add_bytes_field("mark", STORED),
        schema: schema.build(),
    }
});

pub fn index_builder() -> IndexBuilder {
    let tokenizers = TokenizerManager::default();
    tokenizers.register(TOKENIZER, Words);
    let settings = IndexSettings { docstore_compress_dedicated_thread: false, ..<_>::default() };
    IndexBuilder::new().schema(FIELDS.schema.clone()).settings(settings).tokenizers(tokenizers)
}

/// Stands for the id of a room or a user. Nobody can choose an id that has another's.
pub fn hash(id: impl AsRef<str>) -> u64 {
    let hash = blake3::hash(id.as_ref().as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Its bytes sort as the places do.
pub fn address(room: u64, Place { commit, index }: Place) -> Vec<u8> {
    [room, commit.0, index.abs_diff(i64::MIN)].map(u64::to_be_bytes).concat()
}

pub fn addressed(address: &[u8]) -> Term {
    Term::from_field_bytes(FIELDS.address, address)
}

/// A room's events from its start up to a place.
pub fn all_upto(room: u64, last: Place) -> RangeQuery {
    let [first, last] = [START, last].map(|place| Included(addressed(&address(room, place))));
    RangeQuery::new(first, last)
}

type Values = [u64; COLUMNS.len() - 1];

fn sum_of([room, commit, index, ts, sender, traits]: Values) -> u64 {
    FxBuildHasher.hash_one((COLUMNS.len(), room, commit, index, ts, sender, traits))
        & u64::from(u32::MAX)
}

fn with_values(values: Values) -> TantivyDocument {
    let mut document = TantivyDocument::new();
    for (column, value) in
        FIELDS.columns.into_iter().zip(values.into_iter().chain([sum_of(values)]))
    {
        document.add_u64(column, value);
    }
    document
}

pub fn document_of_mark(room: u64, mark: &[u8]) -> TantivyDocument {
    // With values for all documents, a column needs no table of those that have one, which no checksum would cover.
    let mut document = with_values([room, 0, 0_i64.abs_diff(i64::MIN), 0, 0, 0]);
    document.add_bool(FIELDS.is_mark, true);
    document.add_u64(FIELDS.marked_room, room);
    document.add_bytes(FIELDS.mark, mark);
    document
}

/// The part of an event that can be searched.
pub struct Text {
    pub words: String,
    key: Key,
    has_url: bool,
}

impl Text {
    pub fn of(event: &Event) -> Option<Self> {
        #[derive(Default, Deserialize)]
        #[serde(default)]
        struct Content {
            body: Value,
            name: Value,
            topic: Value,
            #[serde(rename = "m.topic")]
            rich_topic: Value,
            url: Option<IgnoredAny>,
        }
        // A topic without a state key would be a message that ignoring its sender did not hide.
        let is_true_to_kind = |key: &Key| (*key == Key::Body) == event.state_key.is_none();
        let key =
            Key::of_kind(&event.kind).filter(is_true_to_kind).filter(|_| !event.is_hidden())?;
        let content = event.content.parse::<Content>().ok()?;
        let words = match key {
            Key::Body => content.body.as_str()?.to_owned(),
            Key::Name => content.name.as_str()?.to_owned(),
            Key::Topic => {
                let forms = content.rich_topic["m.text"].as_array().into_iter().flatten();
                let plain =
                    forms.filter(|it| it["mimetype"].as_str().is_none_or(|it| it == "text/plain"));
                let texts = plain.map(|it| &it["body"]).chain([&content.topic]);
                Vec::from_iter(texts.filter_map(Value::as_str)).join("\n")
            }
        };
        (!words.is_empty()).then_some(Self { words, key, has_url: content.url.is_some() })
    }

    pub fn into_document(self, room: u64, place: Place, shown: &TimelineEvent) -> TantivyDocument {
        let (TimelineEvent { event, audience, .. }, Self { words, key, has_url }) = (shown, self);
        let is_sticky = event.sticky().is_some();
        let traits = Traits { key, visibility: audience.visibility, has_url, is_sticky };
        let (index, sender) = (place.index.abs_diff(i64::MIN), hash(&event.sender));
        let mut document = with_values([
            room,
            place.commit.0,
            index,
            event.origin_server_ts,
            sender,
            traits.packed(),
        ]);
        document.add_text(FIELDS.text, words);
        document.add_u64(FIELDS.room, room);
        document.add_bytes(FIELDS.address, &address(room, place));
        for (user, _) in &audience.exceptions {
            document.add_u64(FIELDS.exception, hash(user));
        }
        document
    }
}

#[derive(Clone, Copy)]
pub struct Traits {
    pub key: Key,
    pub visibility: Visibility,
    pub has_url: bool,
    pub is_sticky: bool,
}

impl Traits {
    /// Otherwise it is the room's state, which neither ignoring nor erasing its sender hides.
    pub fn is_message(self) -> bool {
        self.key == Key::Body
    }

    fn packed(self) -> u64 {
        let flags = u64::from(self.has_url) | u64::from(self.is_sticky) << 1;
        self.key as u64 | (self.visibility as u64) << 2 | flags << 4
    }

    fn unpacked(bits: u64) -> Self {
        Self {
            key: Key::ALL[bits as usize & 3],
            visibility: VISIBILITIES[bits as usize >> 2 & 3],
            has_url: bits >> 4 & 1 == 1,
            is_sticky: bits >> 5 & 1 == 1,
        }
    }
}

/// An event as the index describes it.
pub struct Described {
    pub room: u64,
    pub place: Place,
    pub origin_server_ts: u64,
    pub sender: u64,
    pub traits: Traits,
}

impl Described {
    pub fn precedence(&self, rank: u32) -> Precedence {
        let Self { room, place: Place { commit, index }, origin_server_ts, .. } = *self;
        Precedence { rank, origin_server_ts, room, commit, index }
    }
}

/// How many events are described at a time, at most.
pub const BLOCK: usize = COLLECT_BLOCK_BUFFER_LEN;

/// Describes the events of one segment, which must have some.
pub struct Columns {
    columns: Vec<Column<u64>>,
    /// Those of the last block.
    values: [[u64; BLOCK]; COLUMNS.len()],
}

impl Columns {
    pub fn of(segment: &SegmentReader) -> tantivy::Result<Self> {
        let columns = tantivy::Result::<Vec<_>>::from_iter(
            COLUMNS.map(|name| segment.fast_fields().u64(name)),
        )?;
        if columns.iter().any(|it| it.get_cardinality() != Cardinality::Full) {
            return Err(damaged_column());
        }
        Ok(Self { columns, values: [[0; BLOCK]; COLUMNS.len()] })
    }

    /// Reads each column for all of them at once. The disk may have changed any value, so each event's are checked.
    pub fn describe<'a>(
        &'a mut self,
        events: &'a [DocId],
    ) -> impl Iterator<Item = tantivy::Result<Described>> + 'a {
        for (column, values) in self.columns.iter().zip(&mut self.values) {
            column.values.get_vals(events, &mut values[..events.len()]);
        }
        (0..events.len()).map(|nth| {
            let [values @ .., sum] = self.values.each_ref().map(|it| it[nth]);
            if sum != sum_of(values) {
                return Err(damaged_column());
            }
            let [room, commit, index, origin_server_ts, sender, traits] = values;
            let place =
                Place { commit: CommitNo(commit), index: i64::MIN.wrapping_add_unsigned(index) };
            Ok(Described {
                room,
                place,
                origin_server_ts,
                sender,
                traits: Traits::unpacked(traits),
            })
        })
    }
}

#[cold]
fn damaged_column() -> TantivyError {
    TantivyError::InternalError("a column is damaged".into())
}
