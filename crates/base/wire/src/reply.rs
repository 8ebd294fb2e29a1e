//! Replies of any size.
//!
//! A large one is encoded and decoded off the async threads. It travels in parts, at the socket's
//! pace, and other replies pass between them.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::{FutureExt, future::BoxFuture};
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::oneshot;

use crate::{
    Erased, Message, WireError,
    frame::{Header, Outbox, encode_within},
};

const PART_BYTES: usize = 256 << 10;

pub type Replying = oneshot::Receiver<Result<BytesMut, WireError>>;

/// The way back to one call's caller, for a handler that has no task to wait in.
pub struct Replier(Option<Way>);

enum Way {
    Remote { outbox: Arc<Outbox>, id: u64 },
    Local(oneshot::Sender<Result<BytesMut, WireError>>),
}

impl Replier {
    pub(crate) fn remote(outbox: Arc<Outbox>, id: u64) -> Self {
        Self(Some(Way::Remote { outbox, id }))
    }

    pub(crate) fn local() -> (Self, Replying) {
        let (caller, replying) = oneshot::channel();
        (Self(Some(Way::Local(caller))), replying)
    }

    /// `reply` must encode as the message's [`Reply`](Message::Reply) does.
    pub fn send<T: Serialize + Send + 'static>(mut self, reply: T) {
        match self.0.take().expect("only this and `drop` take the way") {
            Way::Local(caller) => {
                let encoded = postcard::to_stdvec(&reply).map(|it| Bytes::from(it).into());
                drop(caller.send(encoded.map_err(Into::into)));
            }
            Way::Remote { outbox, id } => match send_whole(&outbox, id, &reply) {
                Some(sent) => tell_failure(&outbox, id, sent),
                None => send_in_a_task(outbox, id, large(reply)),
            },
        }
    }
}

impl Drop for Replier {
    fn drop(&mut self) {
        if let Some(Way::Remote { outbox, id }) = &self.0 {
            tell_failure(outbox, *id, Err(stopping()));
        }
    }
}

pub fn stopping() -> WireError {
    WireError::Disconnected("this node is stopping".into())
}

pub fn tell_failure(outbox: &Outbox, id: u64, sent: Result<(), WireError>) {
    if let Err(error) = sent {
        _ = outbox.signal(&Header::Failure { id, error });
    }
}

pub async fn send<T: Serialize + Send + 'static>(
    outbox: &Outbox,
    id: u64,
    reply: T,
) -> Result<(), WireError> {
    match send_whole(outbox, id, &reply) {
        Some(sent) => sent,
        None => send_in_parts(outbox, id, large(reply)).await,
    }
}

/// `None` if it is too large for that.
fn send_whole(outbox: &Outbox, id: u64, reply: &impl Serialize) -> Option<Result<(), WireError>> {
    match encode_within(&Header::Reply { id }, reply, PART_BYTES) {
        Err(WireError::TooLarge(_)) => None,
        frame => Some(frame.and_then(|frame| outbox.push(&frame))),
    }
}

/// Encodes a reply, and gives that back too.
type Large = Box<dyn FnOnce() -> Result<(Vec<u8>, Erased), WireError> + Send>;

fn large<T: Serialize + Send + 'static>(reply: T) -> Large {
    Box::new(move || {
        let room = Vec::with_capacity(postcard::experimental::serialized_size(&reply)?);
        Ok((postcard::to_io(&reply, room)?, Erased::new(reply)))
    })
}

fn send_in_parts(outbox: &Outbox, id: u64, reply: Large) -> BoxFuture<'_, Result<(), WireError>> {
    let sending = async move {
        // The reply may hold its share of a memory budget, so it lives until the last part has left.
        let (encoded, _reply) = off_thread(reply).await?;
        for part in encoded.chunks(PART_BYTES) {
            outbox.push_part(&Header::Part { id, total: encoded.len() }, part).await?;
        }
        Ok(())
    };
    sending.boxed()
}

fn send_in_a_task(outbox: Arc<Outbox>, id: u64, reply: Large) {
    tokio::spawn(async move { tell_failure(&outbox, id, send_in_parts(&outbox, id, reply).await) });
}

/// Decodes a value that is followed only by its own length, and gives that too. The value sees the
/// end of the input where it ends.
pub fn decode_before_length<T: DeserializeOwned>(encoded: &[u8]) -> Option<(T, usize)> {
    let is_length = |at: &usize| postcard::take_from_bytes(&encoded[*at..]) == Ok((*at, &[][..]));
    let length = (0..encoded.len()).rev().take(size_of::<usize>()).find(is_length)?;
    Some((postcard::from_bytes(&encoded[..length]).ok()?, length))
}

pub async fn decode<M: Message>(encoded: BytesMut) -> Result<M::Reply, WireError> {
    let is_large = encoded.len() > PART_BYTES;
    let decode = move || {
        Ok(postcard::from_bytes(&encoded)
            .or_else(|error| M::earlier_reply(&encoded).ok_or(error))?)
    };
    if is_large { off_thread(decode).await } else { decode() }
}

async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, WireError> + Send + 'static,
) -> Result<T, WireError> {
    crate::off_thread(work).await.map_err(std::io::Error::from)?
}
