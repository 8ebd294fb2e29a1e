//! A call that one node makes for another, whose own link to the callee is broken.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer, ser::SerializeTuple};

use crate::{Lane, Message, WireError, handlers::method_of};

#[derive(Serialize, Deserialize)]
pub struct Forward {
    pub address: String,
    pub lane: Lane,
    pub patience: Duration,
    pub method: u64,
    pub body: Bytes,
}

impl Forward {
    pub fn of<M: Message>(
        address: &str,
        message: &M,
        patience: Duration,
    ) -> Result<Self, WireError> {
        let body = postcard::to_stdvec(message)?.into();
        let (address, lane) = (address.to_owned(), message.lane());
        Ok(Self { address, lane, patience, method: method_of::<M>(), body })
    }
}

impl Message for Forward {
    const NAME: &'static str = "wire.Forward";
    /// The callee's reply, still encoded.
    type Reply = Result<Bytes, WireError>;

    fn lane(&self) -> Lane {
        self.lane
    }
}

/// Bytes that are already a message's encoding, and go into a frame as they are.
pub struct Verbatim<B>(pub B);

impl<B: AsRef<[u8]>> Serialize for Verbatim<B> {
    /// As a tuple, before which `postcard` writes no length.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.as_ref().len())?;
        self.0.as_ref().iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}
