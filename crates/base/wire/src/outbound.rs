//! One connection that this node opened, and the calls that wait on it.
//!
//! A slow answer and a dead peer look alike to a timeout. So while calls wait and nothing
//! arrives, the connection pings, and a call fails only when pings go unanswered too. Silence is
//! counted in ticks of our own, so that a pause of this process is not blamed on the peer.
//! A peer that is known to be congested gets longer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::BytesMut;
use halyard_schedule::Schedule;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use serde::Serialize;
use tokio::{
    io::AsyncRead,
    sync::{Notify, oneshot},
    time::{Instant, sleep_until, timeout},
};

use crate::{
    Lane, Terms, WireError,
    frame::{Header, Inbox, Outbox, encode},
    line::{Dialogue, Line, Lines, Listener, Said},
    reply::{self, Replying},
    tls,
};

pub const TICK: Duration = Duration::from_millis(50);
const PING_AFTER: Duration = Duration::from_millis(100);
/// Pings for slow calls get rarer, or a node with a backlog would be swamped by them.
const RAREST_PING: Duration = Duration::from_millis(1600);
/// After this much silence the connection is dropped. TCP's own retries back off for minutes.
pub const SILENCE_LIMIT: Duration = Duration::from_secs(3);
/// A node that has just started may have hundreds to do. Beginning again would only add to them.
pub const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
pub const IDLE_LIMIT: Duration = Duration::from_secs(300);
pub const MAX_CALLS: usize = 32_768;

pub struct Connection {
    next_id: AtomicU64,
    state: Mutex<State>,
    outbox: Arc<Outbox>,
    lines: Arc<Lines>,
    in_use: Notify,
}

#[derive(Default)]
struct State {
    waiting: FxHashMap<u64, Waiter>,
    /// Since the peer was last heard, until it is pinged.
    quiet: Duration,
    /// On top of the usual wait before a ping. It grows while only pongs come.
    ping_backoff: Duration,
    /// Zero unless a ping is unanswered. It counts as if that had left after the usual wait.
    silence: Duration,
    is_shaking_hands: bool,
    is_established: bool,
    closed: Option<WireError>,
}

impl State {
    fn hear(&mut self) {
        (self.quiet, self.silence, self.is_established) = (Duration::ZERO, Duration::ZERO, true);
    }
}

struct Waiter {
    patience: Duration,
    /// What has come of a large reply.
    parts: BytesMut,
    reply: oneshot::Sender<Result<BytesMut, WireError>>,
}

/// A call that has been queued. Dropping it forgets the call, and withdraws a question.
pub struct Pending {
    connection: Arc<Connection>,
    id: u64,
    is_open_question: bool,
    reply: Replying,
}

impl Pending {
    pub async fn encoded_reply(mut self) -> Result<BytesMut, WireError> {
        let reply = (&mut self.reply).await.map_err(|_| reply::stopping())?;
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
    pub fn new(lane: Lane) -> Self {
        let outbox = Arc::new(Outbox::new(lane == Lane::Urgent));
        let (lines, in_use) = (Lines::new(outbox.clone()), Notify::new());
        Self { next_id: AtomicU64::new(0), state: Mutex::default(), outbox, lines, in_use }
    }

    pub fn is_heard(&self) -> bool {
        let state = self.state.lock();
        state.is_established && state.silence.is_zero()
    }

    pub fn round_trip(&self) -> Option<Duration> {
        let is_established = self.state.lock().is_established;
        self.outbox.round_trip().filter(|_| is_established)
    }

    pub fn echoed_at(&self) -> Option<Instant> {
        self.outbox.echoed_at()
    }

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
        let reply = self.expect_reply(id, patience)?;
        let pending = Pending { connection: self, id, is_open_question: is_question, reply };
        pending.connection.outbox.push(&frame)?;
        Ok(pending)
    }

    pub fn open_line<Up: Said, Down: Said>(
        &self,
        dialogue: &Dialogue<Up, Down>,
        listener: Listener<Down>,
    ) -> Result<Line<Up>, WireError> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        // Listening first, so that a connection that closes meanwhile either tells it or refuses.
        self.lines.listen(id, listener);
        let line = self.lines.speak(id, dialogue);
        drop(self.expect_reply(id, SILENCE_LIMIT)?);
        self.outbox.signal(&Header::Open { id, method: dialogue.method() })?;
        Ok(line)
    }

    fn expect_reply(&self, id: u64, patience: Duration) -> Result<Replying, WireError> {
        let state = &mut *self.state.lock();
        if let Some(error) = &state.closed {
            return Err(error.clone());
        } else if !state.silence.is_zero() && state.silence >= patience + self.outbox.slack() {
            return Err(WireError::Silent);
        } else if state.waiting.len() >= MAX_CALLS {
            return Err(WireError::Overloaded);
        } else if state.waiting.is_empty() {
            state.ping_backoff = Duration::ZERO;
            self.in_use.notify_one();
        }
        let (reply, replying) = oneshot::channel();
        state.waiting.insert(id, Waiter { patience, parts: BytesMut::new(), reply });
        Ok(replying)
    }

    /// Carries calls until the connection fails or has long been idle.
    pub async fn run(
        &self,
        address: &str,
        terms: &Terms,
        schedule: &Schedule,
    ) -> Result<(), WireError> {
        let exchange = async {
            let _link = halyard_files::Link::count();
            let reached = || self.state.lock().is_shaking_hands = true;
            let (stream, lapse) = tls::connect(address, terms, reached).await?;
            let (reading, writing) = tokio::io::split(stream);
            self.state.lock().hear();
            tokio::select! {
                biased;
                ended = lapse.wait() => ended,
                ended = self.receive(Inbox::new(reading)) => ended,
                ended = self.outbox.drain_into(writing) => ended,
            }
        };
        tokio::select! {
            biased;
            ended = exchange => ended,
            ended = self.watch_silence(schedule) => ended,
        }
    }

    pub fn close(&self, error: WireError) {
        let mut state = self.state.lock();
        for (_, waiter) in state.waiting.drain() {
            _ = waiter.reply.send(Err(error.clone()));
        }
        state.closed = Some(error);
        drop(state);
        self.lines.end_all();
    }

    async fn receive(&self, mut inbox: Inbox<impl AsyncRead + Unpin>) -> Result<(), WireError> {
        loop {
            inbox.receive_bytes().await?;
            let mut state = self.state.lock();
            state.hear();
            while let Some((header, body)) = inbox.next_frame()? {
                let (id, outcome) = match header {
                    Header::Reply { id } => (id, Ok(body)),
                    Header::Part { id, total } => {
                        let Some(Waiter { parts, .. }) = state.waiting.get_mut(&id) else {
                            continue;
                        };
                        parts.reserve(total.saturating_sub(parts.len()));
                        parts.extend_from_slice(&body);
                        if parts.len() < total {
                            continue;
                        }
                        (id, Ok(std::mem::take(parts)))
                    }
                    Header::Say { id } => {
                        MutexGuard::unlocked(&mut state, || self.lines.hear(id, &body))?;
                        continue;
                    }
                    Header::Close { id } => {
                        MutexGuard::unlocked(&mut state, || self.lines.end(id));
                        continue;
                    }
                    Header::Failure { id, error } => (id, Err(error)),
                    Header::Pong => {
                        state.ping_backoff = RAREST_PING.min(2 * state.ping_backoff + PING_AFTER);
                        continue;
                    }
                    Header::Stamp(stamp) => {
                        self.outbox.hear(stamp);
                        continue;
                    }
                    _ => return Err(WireError::Malformed("a callee sent a call".into())),
                };
                state.ping_backoff = (state.ping_backoff / 2).saturating_sub(TICK);
                if let Some(waiter) = state.waiting.remove(&id) {
                    _ = waiter.reply.send(outcome);
                }
            }
        }
    }

    async fn watch_silence(&self, schedule: &Schedule) -> Result<(), WireError> {
        while timeout(IDLE_LIMIT, self.in_use.notified()).await.is_ok() || self.lines.are_open() {
            loop {
                // All connections tick together, so a node with many wakes no more often.
                let soonest = (Instant::now() + TICK / 2).into_std();
                sleep_until(schedule.next_multiple(TICK, soonest).into()).await;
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
        if state.waiting.is_empty() && state.quiet.is_zero() {
            return Ok(false);
        }
        let slack = self.outbox.slack();
        if state.silence.is_zero() {
            state.quiet += TICK;
            // The call and its reply may each have waited out a gap.
            if state.quiet >= PING_AFTER + state.ping_backoff + 2 * slack {
                state.silence = PING_AFTER;
                self.outbox.signal(&Header::Ping)?;
            }
            return Ok(true);
        }
        state.silence += TICK;
        let silence = state.silence.saturating_sub(slack);
        let is_shaking_hands = state.is_shaking_hands && !state.is_established;
        if silence >= if is_shaking_hands { HANDSHAKE_LIMIT } else { SILENCE_LIMIT } {
            return Err(WireError::Silent);
        }
        for (_, waiter) in state.waiting.extract_if(|_, waiter| waiter.patience <= silence) {
            _ = waiter.reply.send(Err(WireError::Silent));
        }
        Ok(true)
    }
}
