//! The bytes on a connection.
//!
//! After the [greeting](crate::greeting) come frames: a big-endian `u32` length, a
//! `postcard` header and a `postcard` body. Frames that gather during one write leave together
//! in the next, so a busy connection makes few system calls and an idle one adds no delay.

use std::{
    cell::Cell,
    ops::Deref,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{Notify, Semaphore},
    time::{Instant, timeout_at},
};
use tokio_util::codec::{Decoder, LengthDelimitedCodec};

use crate::{
    WireError,
    congestion::{Congestion, Stamp},
};

/// A call is one frame. This is above all that a request or another server's answer can hold.
const MAX_FRAME_BYTES: usize = 512 << 20;
/// How many parts of large replies may wait to be written, in front of any small reply.
const QUEUED_PARTS: usize = 4;
/// A connection takes no further call or reply while this much waits to be written.
const MAX_QUEUED_BYTES: usize = 64 << 20;
pub const BUFFER_BYTES: usize = 32 << 10;
const LENGTH_BYTES: usize = size_of::<u32>();

#[derive(Serialize, Deserialize)]
pub enum Header {
    Call {
        id: u64,
        method: u64,
    },
    Reply {
        id: u64,
    },
    Failure {
        id: u64,
        error: WireError,
    },
    Ping,
    Pong,
    /// A call that stops when it is withdrawn, or its connection ends.
    Question {
        id: u64,
        method: u64,
    },
    Withdraw {
        id: u64,
    },
    /// Begins each write.
    Stamp(Stamp),
    /// The next bytes of a reply that has `total` of them.
    Part {
        id: u64,
        total: usize,
    },
    /// Begins a line. It is answered like a call, so that a broken connection is noticed.
    Open {
        id: u64,
        method: u64,
    },
    Say {
        id: u64,
    },
    Close {
        id: u64,
    },
}

/// One encoded frame. Its buffer serves the thread's next, which so need not grow step by step.
pub struct Frame(Vec<u8>);

thread_local!(static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });

impl Deref for Frame {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        if self.0.capacity() <= 4 * BUFFER_BYTES {
            _ = SPARE_BUFFER.try_with(|spare| spare.set(std::mem::take(&mut self.0)));
        }
    }
}

pub fn encode(header: &Header, body: &impl Serialize) -> Result<Frame, WireError> {
    encode_within(header, body, MAX_FRAME_BYTES)
}

/// Gives up as soon as the frame is over `limit`.
pub fn encode_within(
    header: &Header,
    body: &impl Serialize,
    limit: usize,
) -> Result<Frame, WireError> {
    let mut frame = SPARE_BUFFER.try_with(Cell::take).unwrap_or_default();
    frame.resize(LENGTH_BYTES, 0);
    let capped = Capped { bytes: frame, most: limit.saturating_add(LENGTH_BYTES) };
    let mut frame =
        postcard::serialize_with_flavor(&(header, body), capped).map_err(|error| match error {
            postcard::Error::SerializeBufferFull => WireError::TooLarge(limit),
            other => other.into(),
        })?;
    let length = (frame.len() - LENGTH_BYTES) as u32;
    frame[..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
    Ok(Frame(frame))
}

struct Capped {
    bytes: Vec<u8>,
    most: usize,
}

impl Flavor for Capped {
    type Output = Vec<u8>;

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if self.bytes.len() + bytes.len() > self.most {
            return Err(postcard::Error::SerializeBufferFull);
        }
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.bytes)
    }
}

/// Frames that wait for the socket.
pub struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
    released: Notify,
    room_for_parts: Semaphore,
}

struct Queue {
    frames: Vec<u8>,
    /// How many of them are parts.
    parts: usize,
    congestion: Congestion,
    /// A ping, a pong or a line's message is among the frames.
    is_hurried: bool,
    /// A ping is unanswered, so a further packet would only queue behind it.
    awaits_pong: bool,
}

impl Queue {
    /// How long after the last write the next is due. `None` until the peer is heard again.
    fn gap(&self) -> Option<Duration> {
        if self.is_hurried || self.congestion.is_urgent {
            return Some(Duration::ZERO);
        }
        let is_full = self.frames.len() >= 2 * BUFFER_BYTES;
        (!self.awaits_pong).then(|| if is_full { Duration::ZERO } else { self.congestion.gap() })
    }
}

impl Default for Outbox {
    fn default() -> Self {
        Self::new(false)
    }
}

impl Outbox {
    pub fn new(is_urgent: bool) -> Self {
        let congestion = Congestion::new(is_urgent);
        let queue = Queue {
            frames: Vec::new(),
            parts: 0,
            congestion,
            is_hurried: false,
            awaits_pong: false,
        };
        let (filled, released) = (Notify::new(), Notify::new());
        Self {
            queue: Mutex::new(queue),
            filled,
            released,
            room_for_parts: Semaphore::new(QUEUED_PARTS),
        }
    }

    pub fn push(&self, frame: &[u8]) -> Result<(), WireError> {
        self.push_within(frame, MAX_QUEUED_BYTES)
    }

    /// Waits until the socket has taken most earlier parts.
    pub async fn push_part(&self, header: &Header, part: &[u8]) -> Result<(), WireError> {
        let ended = |_| WireError::Disconnected("the connection has ended".into());
        self.room_for_parts.acquire().await.map_err(ended)?.forget();
        let head = postcard::to_stdvec(header)?;
        let mut queue = self.queue.lock();
        if queue.frames.is_empty() {
            self.filled.notify_one();
        }
        queue
            .frames
            .extend(((head.len() + part.len()) as u32).to_be_bytes().into_iter().chain(head));
        queue.frames.extend_from_slice(part);
        queue.parts += 1;
        Ok(())
    }

    /// Fails the parts that wait for room.
    pub fn close(&self) {
        self.room_for_parts.close();
    }

    /// Sends a frame with no body. These have room beyond the bound, to say that it was reached.
    pub fn signal(&self, header: &Header) -> Result<(), WireError> {
        self.push_within(&encode(header, &())?, 2 * MAX_QUEUED_BYTES + MAX_FRAME_BYTES)?;
        if matches!(header, Header::Ping | Header::Pong) {
            self.queue.lock().awaits_pong = matches!(header, Header::Ping);
            self.hurry();
        }
        Ok(())
    }

    /// Has the frames leave ahead of other work, since their sender has gathered them already.
    pub fn hurry(&self) {
        let mut queue = self.queue.lock();
        queue.is_hurried = !queue.frames.is_empty();
        self.released.notify_one();
    }

    /// Takes in the stamp of a packet from the other end.
    pub fn hear(&self, stamp: Stamp) {
        let mut queue = self.queue.lock();
        queue.congestion.hear(stamp);
        queue.awaits_pong = false;
        if !queue.frames.is_empty() {
            self.released.notify_one();
        }
    }

    /// How much longer than usual the other end may take to be heard.
    pub fn slack(&self) -> Duration {
        self.queue.lock().congestion.slack()
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.queue.lock().congestion.round_trip()
    }

    pub fn echoed_at(&self) -> Option<Instant> {
        self.queue.lock().congestion.echoed_at()
    }

    pub fn push_within(&self, frame: &[u8], bound: usize) -> Result<(), WireError> {
        let queued = &mut self.queue.lock().frames;
        if queued.len() > bound {
            return Err(WireError::Overloaded);
        }
        if queued.is_empty() {
            self.filled.notify_one();
        }
        queued.extend_from_slice(frame);
        Ok(())
    }

    /// Returns only when the socket fails.
    pub async fn drain_into(&self, mut socket: impl AsyncWrite + Unpin) -> Result<(), WireError> {
        static CONNECTIONS: LazyLock<Arc<()>> = LazyLock::new(Arc::default);
        let connections = CONNECTIONS.clone();
        let sent = metrics::counter!("halyard_wire_sent_bytes_total");
        let packets = metrics::counter!("halyard_wire_sent_packets_total");
        let (mut writing, mut written) = (Vec::new(), Instant::now());
        loop {
            self.filled.notified().await;
            self.wait_out_gap(written).await;
            // Tasks that are ready to run get to add their frames to this write.
            if !self.queue.lock().is_hurried {
                tokio::task::yield_now().await;
            }
            let (stamp, parts) = {
                let mut queue = self.queue.lock();
                std::mem::swap(&mut writing, &mut queue.frames);
                queue.is_hurried = false;
                let open = Arc::strong_count(&connections) as u32;
                (queue.congestion.stamp(open), std::mem::take(&mut queue.parts))
            };
            let stamp = encode(&Header::Stamp(stamp), &())?;
            socket.write_all_buf(&mut Buf::chain(&stamp[..], &writing[..])).await?;
            socket.flush().await?;
            written = Instant::now();
            self.room_for_parts.add_permits(parts);
            sent.increment((stamp.len() + writing.len()) as u64);
            packets.increment(1);
            writing.clear();
            writing.shrink_to(4 * BUFFER_BYTES);
        }
    }

    async fn wait_out_gap(&self, written: Instant) {
        loop {
            let gap = self.queue.lock().gap();
            match gap {
                None => self.released.notified().await,
                Some(gap) if written.elapsed() >= gap => return,
                Some(gap) => {
                    if timeout_at(written + gap, self.released.notified()).await.is_err() {
                        metrics::counter!("halyard_wire_held_packets_total").increment(1);
                    }
                }
            }
        }
    }
}

/// Splits what a socket receives into frames. Unlike `FramedRead`, it lets its user see that
/// bytes are arriving while a large frame is incomplete, which tells a slow peer from a dead one.
pub struct Inbox<R> {
    socket: R,
    buffer: BytesMut,
    codec: LengthDelimitedCodec,
}

impl<R: AsyncRead + Unpin> Inbox<R> {
    pub fn new(socket: R) -> Self {
        let codec = LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_codec();
        Self { socket, buffer: BytesMut::with_capacity(BUFFER_BYTES), codec }
    }

    pub async fn receive_bytes(&mut self) -> Result<(), WireError> {
        if self.buffer.capacity() == self.buffer.len() {
            self.buffer.reserve(BUFFER_BYTES);
        }
        match self.socket.read_buf(&mut self.buffer).await? {
            0 => Err(WireError::Disconnected("closed by the peer".into())),
            _ => Ok(()),
        }
    }

    pub fn next_frame(&mut self) -> Result<Option<(Header, BytesMut)>, WireError> {
        let Some(mut frame) = self.codec.decode(&mut self.buffer)? else { return Ok(None) };
        if frame.len() > 16 * BUFFER_BYTES {
            // Otherwise the connection would keep the large frame's allocation for good.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        let (header, body) = postcard::take_from_bytes(&frame)?;
        frame.advance(frame.len() - body.len());
        Ok(Some((header, frame)))
    }

    pub fn is_within_frame(&self) -> bool {
        !self.buffer.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_oversized_frame_is_refused_before_it_is_read() {
        let length = (MAX_FRAME_BYTES as u32 + 1).to_be_bytes();
        let mut inbox = Inbox::new(&length[..]);
        inbox.receive_bytes().await.unwrap();
        assert!(inbox.next_frame().is_err());
    }

    #[test]
    fn a_full_outbox_refuses_frames_but_can_still_say_so() {
        let outbox = Outbox::default();
        outbox.push(&vec![0; MAX_QUEUED_BYTES + 1]).unwrap();
        assert_eq!(outbox.push(&[0]), Err(WireError::Overloaded));
        assert_eq!(outbox.signal(&Header::Failure { id: 1, error: WireError::Overloaded }), Ok(()));
    }
}
