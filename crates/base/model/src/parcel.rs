//! Small bodies, which travel to workers while the log orders their records.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Commit;

/// A larger body is fetched by those who need it.
const BODY_BYTES_MAX: usize = 32 << 10;

/// A body, which stays encoded until a worker needs it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    pub id: ParcelId,
    encoded: Bytes,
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

impl Parcel {
    /// `None` if nobody needs the body, or it is large. `least_bytes` spares encoding it to find out.
    pub fn of(body: &Commit, least_bytes: usize, id: ParcelId) -> Option<Self> {
        if matches!(body, Commit::Silent) || least_bytes > BODY_BYTES_MAX {
            return None;
        }
        let encoded = postcard::to_extend(body, Vec::with_capacity(2 * least_bytes));
        let encoded = encoded.expect("a body can be encoded");
        (encoded.len() <= BODY_BYTES_MAX).then(|| Self { id, encoded: encoded.into() })
    }

    pub fn body(&self) -> Commit {
        postcard::from_bytes(&self.encoded).expect("a parcel is an encoded body")
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        2 * size_of::<Self>() + self.encoded.len()
    }
}
