//! Small bodies, which travel to workers while the log orders their records. What a commit queues for
//! other servers travels in the same way, to the workers that send it.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Commit, CommitRecord, Hint};

/// A larger body is fetched by those who need it.
const BODY_BYTES_MAX: usize = 32 << 10;

/// A body that is encoded when it first leaves its store's process, and stays so until a worker
/// needs it. A worker in that same process shares the store's copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    pub id: ParcelId,
    contents: Contents,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Bytes", into = "Bytes")]
enum Contents {
    Original(Arc<Original>),
    Encoded(Bytes),
}

#[derive(Debug)]
struct Original {
    body: Commit,
    encoded_bytes: usize,
    encoded: OnceLock<Bytes>,
}

impl From<Bytes> for Contents {
    fn from(encoded: Bytes) -> Self {
        Self::Encoded(encoded)
    }
}

impl From<Contents> for Bytes {
    fn from(contents: Contents) -> Self {
        contents.encoded().clone()
    }
}

impl PartialEq for Contents {
    fn eq(&self, other: &Self) -> bool {
        self.encoded() == other.encoded()
    }
}

impl Eq for Contents {}

impl Contents {
    fn encoded(&self) -> &Bytes {
        match self {
            Self::Encoded(encoded) => encoded,
            Self::Original(original) => original.encoded.get_or_init(|| {
                let room = Vec::with_capacity(original.encoded_bytes);
                postcard::to_extend(&original.body, room).expect("a body can be encoded").into()
            }),
        }
    }
}

/// Random, because a commit's number can be used again after lost history.
///
/// It is stored as a string of bytes, where release 0.1.0 kept a whole body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "&[u8]", into = "IdBytes")]
pub struct ParcelId(pub u64);

#[derive(Serialize)]
struct IdBytes(u8, [u8; 8]);

impl From<ParcelId> for IdBytes {
    fn from(id: ParcelId) -> Self {
        Self(8, id.0.to_le_bytes())
    }
}

impl From<&[u8]> for ParcelId {
    fn from(bytes: &[u8]) -> Self {
        Self(bytes.try_into().map_or(0, u64::from_le_bytes))
    }
}

impl CommitRecord {
    /// That of the commit's row in the queue for other servers. The hash tells it from a lost commit's.
    pub fn outgoing_parcel(&self) -> Option<ParcelId> {
        let place = || u128::from(self.partition.0) << u64::BITS | u128::from(self.commit.0);
        self.outgoing.then(|| ParcelId(xxh3_64_with_seed(&place().to_le_bytes(), self.hash.0)))
    }
}

impl Parcel {
    /// A worker wants this to get every [outgoing parcel](CommitRecord::outgoing_parcel).
    pub const OUTGOING: Hint = Hint(u32::from_le_bytes(*b"outg"));

    /// `None` if the row is large.
    pub fn of_outgoing(record: &CommitRecord, row: Bytes) -> Option<Self> {
        let id = record.outgoing_parcel().filter(|_| row.len() <= BODY_BYTES_MAX)?;
        Some(Self { id, contents: Contents::Encoded(row) })
    }

    pub fn outgoing_row<T: DeserializeOwned>(&self) -> Option<T> {
        postcard::from_bytes(self.contents.encoded()).ok()
    }

    /// `None` if nobody needs the body, or it is large. `least_bytes` spares encoding it to find out.
    pub fn of(body: &Commit, least_bytes: usize, id: ParcelId) -> Option<Self> {
        if matches!(body, Commit::Silent) || least_bytes > BODY_BYTES_MAX {
            return None;
        }
        let encoded_bytes = postcard::serialize_with_flavor(body, Size::default());
        let encoded_bytes = encoded_bytes.expect("a body can be encoded");
        let original = Original { body: body.clone(), encoded_bytes, encoded: OnceLock::new() };
        (encoded_bytes <= BODY_BYTES_MAX)
            .then(|| Self { id, contents: Contents::Original(Arc::new(original)) })
    }

    pub fn body(&self) -> Commit {
        match &self.contents {
            Contents::Original(original) => original.body.clone(),
            Contents::Encoded(encoded) => {
                postcard::from_bytes(encoded).expect("a parcel is an encoded body")
            }
        }
    }

    /// Roughly what it takes in a packet, and in memory once it has travelled.
    pub fn bytes(&self) -> usize {
        let length = match &self.contents {
            Contents::Original(original) => original.encoded_bytes,
            Contents::Encoded(encoded) => encoded.len(),
        };
        2 * size_of::<Self>() + length
    }
}

#[cfg(test)]
mod tests {
    use ruma::owned_user_id;

    use super::*;
    use crate::{AccountChange, AccountCommit};

    #[test]
    fn a_body_is_shared_within_a_process_and_the_same_beyond_it() {
        let changes = vec![AccountChange::KeysChanged];
        let account = Arc::new(AccountCommit { user: owned_user_id!("@ann:a"), changes });
        let body = Commit::Account(account.clone());
        let parcel = Parcel::of(&body, 0, ParcelId(1)).unwrap();
        assert!(matches!(parcel.body(), Commit::Account(same) if Arc::ptr_eq(&same, &account)));

        let sent = postcard::to_stdvec(&parcel).unwrap();
        let received: Parcel = postcard::from_bytes(&sent).unwrap();
        assert_eq!((received.body(), received.bytes()), (body, parcel.bytes()));
        assert_eq!(postcard::to_stdvec(&received).unwrap(), sent);
    }
}
