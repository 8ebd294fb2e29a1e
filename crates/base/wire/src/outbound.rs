//! One connection that this node opened, and the calls that wait on it.
//!
//! A slow answer and a dead peer look alike to a timeout. So while calls wait and nothing
//! arrives, the connection pings, and a call fails only when pings go unanswered too. Silence is
//! counted in ticks of our own, so that a pause of this process is not blamed on the peer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::BytesMut;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::Serialize;
use tokio::{
    io::AsyncRead,
    sync::{Notify, oneshot},
    time::{sleep, timeout},
};

use crate::{
    Message, WireError,
    frame::{Header, Inbox, Outbox, encode},
    tls::Tls,
};

pub const TICK: Duration = Duration::from_millis(50);
const PING_AFTER: Duration = Duration::from_millis(100);
/// After this much silence the connection is dropped. TCP's own retries back off for minutes.
pub const SILENCE_LIMIT: Duration = Duration::from_secs(3);
pub const IDLE_LIMIT: Duration = Duration::from_secs(300);
pub const MAX_CALLS: usize = 32_768;

#[derive(Default)]
pub struct Connection {
    next_id: AtomicU64,
    state: Mutex<State>,
    outbox: Outbox,
    in_use: Notify,
}

#[derive(Default)]
struct State {
    waiting: FxHashMap<u64, Waiter>,
    silence: Duration,
    closed: Option<WireError>,
}

struct Waiter {
    patience: Duration,
    reply: oneshot::Sender<Result<BytesMut, WireError>>,
}

/// A call that has been queued. Dropping it forgets the call, and withdraws a question.
pub struct Pending {
    connection: Arc<Connection>,
    id: u64,
    is_open_question: bool,
    reply: oneshot::Receiver<Result<BytesMut, WireError>>,
}

impl Pending {
    pub async fn reply<M: Message>(self) -> Result<M::Reply, WireError> {
        Ok(postcard::from_bytes(&self.encoded_reply().await?)?)
    }

    pub async fn encoded_reply(mut self) -> Result<BytesMut, WireError> {
        let stopped = |_| WireError::Disconnected("this node is stopping".into());
        let reply = (&mut self.reply).await.map_err(stopped)?;
        self.is_open_question &= matches!(reply, Err(WireError::Silent));
        reply
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        self.connection.state.lock().waiting.remove(&self.id);
        if self.is_open_question {
            _ = self.connection.outbox.signal(&Header::Withdraw { id: self.id });
        }
    }
}

impl Connection {
    pub fn send(
        self: Arc<Self>,
        method: u64,
        is_question: bool,
        message: &impl Serialize,
        patience: Duration,
    ) -> Result<Pending, WireError> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let header =
            if is_question { Header::Question { id, method } } else { Header::Call { id, method } };
        let frame = encode(&header, message)?;
        let (sender, reply) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if let Some(error) = &state.closed {
                return Err(error.clone());
            } else if state.silence >= patience {
                return Err(WireError::Silent);
            } else if state.waiting.len() >= MAX_CALLS {
                return Err(WireError::Overloaded);
            } else if state.waiting.is_empty() {
                self.in_use.notify_one();
            }
            state.waiting.insert(id, Waiter { patience, reply: sender });
        }
        let pending = Pending { connection: self, id, is_open_question: is_question, reply };
        pending.connection.outbox.push(&frame)?;
        Ok(pending)
    }

    /// Carries calls until the connection fails or has long been idle.
    pub async fn run(&self, address: &str, tls: &Tls) -> Result<(), WireError> {
        let exchange = async {
            let (reading, writing) = tokio::io::split(tls.connect(address).await?);
            self.state.lock().silence = Duration::ZERO;
            tokio::select! {
                biased;
                ended = self.receive(Inbox::new(reading)) => ended,
                ended = self.outbox.drain_into(writing) => ended,
            }
        };
        tokio::select! {
            biased;
            ended = exchange => ended,
            ended = self.watch_silence() => ended,
        }
    }

    pub fn close(&self, error: WireError) {
        let mut state = self.state.lock();
        for (_, waiter) in state.waiting.drain() {
            _ = waiter.reply.send(Err(error.clone()));
        }
        state.closed = Some(error);
    }

    async fn receive(&self, mut inbox: Inbox<impl AsyncRead + Unpin>) -> Result<(), WireError> {
        loop {
            inbox.receive_bytes().await?;
            let mut state = self.state.lock();
            state.silence = Duration::ZERO;
            while let Some((header, body)) = inbox.next_frame()? {
                let (id, outcome) = match header {
                    Header::Reply { id } => (id, Ok(body)),
                    Header::Failure { id, error } => (id, Err(error)),
                    Header::Pong => continue,
                    _ => return Err(WireError::Malformed("a callee sent a call".into())),
                };
                if let Some(waiter) = state.waiting.remove(&id) {
                    _ = waiter.reply.send(outcome);
                }
            }
        }
    }

    async fn watch_silence(&self) -> Result<(), WireError> {
        while timeout(IDLE_LIMIT, self.in_use.notified()).await.is_ok() {
            loop {
                sleep(TICK).await;
                if !self.count_silence()? {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Returns whether anything is still expected from the peer.
    fn count_silence(&self) -> Result<bool, WireError> {
        let mut state = self.state.lock();
        if state.waiting.is_empty() && state.silence.is_zero() {
            return Ok(false);
        }
        state.silence += TICK;
        let silence = state.silence;
        if silence >= SILENCE_LIMIT {
            return Err(WireError::Silent);
        } else if silence == PING_AFTER {
            self.outbox.signal(&Header::Ping)?;
        } else if silence > PING_AFTER {
            for (_, waiter) in state.waiting.extract_if(|_, waiter| waiter.patience <= silence) {
                _ = waiter.reply.send(Err(WireError::Silent));
            }
        }
        Ok(true)
    }
}
