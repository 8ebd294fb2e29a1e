//! What a commit does to rows: first change by change, and then packed for the log and the disk.
//!
//! A stored row is its commit's number and then its value. The leader packs a commit's rows in that
//! form, so every replica applies them as slices of one buffer, and allocates nothing for each.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use halyard_model::CommitNo;
use serde::{Deserialize, Serialize};

use super::{Stamped, key::Encoded};

const STAMP_BYTES: usize = size_of::<u64>();
/// The lengths of a key and of its row.
const HEADER_BYTES: usize = size_of::<u16>() + size_of::<u32>();

/// A row as it is stored, where `None` is a deletion.
pub(crate) type Written = Option<Bytes>;

pub(crate) fn unstamp(mut row: Bytes) -> Stamped {
    (CommitNo(row.get_u64()), row)
}

/// One row put or deleted by a commit that may not have a number yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Change {
    pub key: Bytes,
    /// Where in the key the commit's number goes.
    pub blank: Option<u16>,
    pub value: Option<Bytes>,
    /// See [`Table::flag`](super::Table::flag).
    pub is_flag: bool,
}

impl Change {
    /// The key and the value are cut from `arena`.
    pub(super) fn new(arena: &mut BytesMut, key: Encoded, value: Option<&impl Serialize>) -> Self {
        arena.extend_from_slice(&key.bytes);
        if let Some(value) = value {
            postcard::to_io(value, arena.writer()).expect("stored types have a binary form");
        }
        let mut rest = arena.split().freeze();
        let (key, blank) = (rest.split_to(key.bytes.len()), key.blank);
        Self { key, blank, value: value.map(|_| rest), is_flag: false }
    }

    /// The bytes that it takes when packed.
    pub fn size(&self) -> usize {
        HEADER_BYTES + self.key.len() + self.row_bytes()
    }

    /// The size that it would have with this value.
    pub fn size_with(&self, value: &[u8]) -> usize {
        HEADER_BYTES + self.key.len() + STAMP_BYTES + value.len()
    }

    fn row_bytes(&self) -> usize {
        self.value.as_ref().map_or(0, |value| STAMP_BYTES + value.len())
    }
}

/// One commit's rows, with its number filled in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Packed(Bytes);

impl Packed {
    pub fn new(changes: &[Change], commit: CommitNo) -> Self {
        let mut packed = Vec::with_capacity(changes.iter().map(Change::size).sum());
        for change in changes {
            packed.put_u16(change.key.len().try_into().expect("a long key is refused"));
            packed.put_u32(change.row_bytes().try_into().expect("a row fits in a frame"));
            let key_start = packed.len();
            packed.put_slice(&change.key);
            if let Some(blank) = change.blank {
                (&mut packed[key_start + usize::from(blank)..]).put_u64(commit.0);
            }
            if let Some(value) = &change.value {
                packed.put_u64(commit.0);
                packed.put_slice(value);
            }
        }
        Self(packed.into())
    }

    pub fn size(&self) -> usize {
        self.0.len()
    }

    pub fn rows(&self) -> impl Iterator<Item = (Bytes, Written)> + use<> {
        let mut rest = self.0.clone();
        std::iter::from_fn(move || {
            let (key_bytes, row_bytes) = (rest.try_get_u16().ok()?, rest.get_u32());
            let key = rest.split_to(key_bytes.into());
            Some((key, (row_bytes > 0).then(|| rest.split_to(row_bytes as usize))))
        })
    }
}
