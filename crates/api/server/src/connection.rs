//! One client's connection, in its [row](crate::rows).
//!
//! There it reads a poll that repeats the last one, parks it, and sends short responses. For anything
//! that must wait on more than its client or its user's news, it leaves the row for a [task](crate::chores).

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::Router;
use halyard_http::{Ctx, PeerAddress, Shortcuts, Tally};
use halyard_model::Shard;
use halyard_worker::{Body, Look};
use http::StatusCode;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::{
    alarm::{Alarm, Drain},
    batch::Batch,
    chores::{self, Chore},
    holders::Holders,
    pickup::{Pickup, next_pickup},
    response::Response,
    rows::{Awaits, Row, Visited},
    sliding::Bodies,
    slow::SlowReaders,
    socket::Socket,
    sync::SyncRequest,
};

/// How long a connection may go without a whole request head.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);

/// What all connections share.
pub struct Server {
    pub ctx: Ctx,
    pub router: Router,
    pub shortcuts: Shortcuts,
    pub syncs: Tally,
    /// By dialect.
    pub sliding_syncs: [Tally; 2],
    pub slow_readers: SlowReaders,
    pub drain: Drain,
    pub holders: Mutex<Holders>,
    /// Half of all connections are taken.
    pub is_crowded: AtomicBool,
    pub are_stores_far: AtomicBool,
    pub sliding_bodies: Bodies,
    pub pickup: Arc<Pickup>,
}

impl Server {
    /// `None` while requests are read as they come.
    pub fn next_pickup(&self) -> Option<Instant> {
        let gains = self.ctx.worker.is_in_bursts() && !self.are_stores_far.load(Relaxed);
        let now = gains.then(Instant::now)?;
        let beats = self.ctx.cluster.network().schedule().beats(now.into_std())?;
        next_pickup(now, beats.next.into(), beats.period)
    }

    pub fn tally(&self, request: &SyncRequest) -> &Tally {
        request.sliding.map_or(&self.syncs, |(dialect, _)| &self.sliding_syncs[dialect as usize])
    }

    pub fn closes_after(&self, request: &SyncRequest) -> bool {
        request.closes || self.drain.has_begun()
    }
}

pub struct Connection {
    pub server: Arc<Server>,
    pub socket: Socket,
    pub peer: PeerAddress,
    pub alarm: Alarm,
    pub stage: Stage,
    /// The sync that is being answered, or else the last one, if that may be repeated.
    pub sync: Option<SyncRequest>,
    /// It is open until this is dropped.
    _counted: TaskTrackerToken,
}

pub enum Stage {
    AwaitsRequest,
    /// Its sync arrived then.
    Polls(Instant),
    /// A task has made it.
    Responds(Box<Response>),
    /// Its response is in a batch.
    Sends {
        closes: bool,
    },
}

impl Connection {
    pub fn new(
        server: Arc<Server>,
        socket: Socket,
        peer: PeerAddress,
        counted: TaskTrackerToken,
    ) -> Self {
        if let Some(holder) = server.holder(peer) {
            server.holders.lock().add(holder, socket.connection().0);
        }
        let (alarm, stage) = (Alarm::new(&server.drain, IDLE_TIMEOUT), Stage::AwaitsRequest);
        Self { server, socket, peer, alarm, stage, sync: None, _counted: counted }
    }

    /// `sync` has arrived whole, and is what the unread bytes start with.
    pub fn begin_poll(&mut self, head_length: usize, now: Instant) {
        let (server, Some(sync)) = (&self.server, &mut self.sync) else { return };
        let length = head_length + sync.body_length();
        if let Some((dialect, _)) = sync.sliding {
            let body = &self.socket.unread()[head_length..length];
            server.sliding_bodies.parse_into(sync, dialect, body);
        }
        self.socket.consume(length);
        if let Ok(asked) = &sync.asked {
            server.ctx.worker.begin(&mut sync.poller, &asked.params);
            self.alarm.set(&server.drain, asked.timeout(), now);
        }
        self.stage = Stage::Polls(now);
    }

    /// The response to its sync.
    pub fn answer_with(&mut self, body: Body) -> Response {
        let sync = self.sync.as_ref().expect("it polls");
        self.server.tally(sync).count(StatusCode::OK);
        let response = Response::ok(body, self.server.closes_after(sync));
        self.sync.take_if(|sync| !sync.may_be_repeated());
        response
    }

    /// A response has gone.
    pub fn await_request(&mut self, now: Instant) {
        self.alarm.set(&self.server.drain, IDLE_TIMEOUT, now);
        self.stage = Stage::AwaitsRequest;
    }

    /// Ready once there are unread bytes, and with false if the connection is to end first.
    fn poll_request(&mut self, cx: &mut Context<'_>, now: Instant) -> Poll<io::Result<bool>> {
        if !self.socket.unread().is_empty() || self.socket.poll_receive(cx)?.is_ready() {
            return Poll::Ready(Ok(true));
        }
        self.alarm.poll(cx, &self.server.drain, now).map(|()| Ok(false))
    }

    /// The length of its head, if the request repeats the last sync and is all here.
    fn repeats(&mut self, cx: &mut Context<'_>) -> io::Result<Option<usize>> {
        let Some(sync) = &mut self.sync else { return Ok(None) };
        let Some(head_length) = sync.repeat(self.socket.unread()) else { return Ok(None) };
        let is_whole = self.socket.poll_receive_until(cx, head_length + sync.body_length())?;
        Ok(is_whole.is_ready().then_some(head_length))
    }

    /// A draining node answers at once, so that the device's next poll goes elsewhere.
    fn look(&mut self, cx: &mut Context<'_>, now: Instant) -> Look {
        let Some(SyncRequest { asked: Ok(asked), poller, .. }) = &mut self.sync else {
            return Look::NeedsAttempt;
        };
        let shard = || Shard::of(&asked.access.user);
        if self.alarm.poll_parked(cx, &self.server.drain, shard, now).is_ready() {
            poller.end_patience();
        }
        self.server.ctx.worker.look(poller, &asked.access, &asked.params, cx.waker())
    }

    pub fn count_response(&self) {
        if self.server.ctx.worker.count_response() {
            self.socket.delay_next_ack();
        }
    }

    fn respond(&mut self, response: Response, batch: &mut Batch) -> Poll<Option<Chore>> {
        self.count_response();
        if !response.is_short() {
            return Poll::Ready(Some(Chore::Send(Box::new(response))));
        }
        batch.add(self.socket.connection().0, |out| _ = response.encode(out));
        self.stage = Stage::Sends { closes: response.closes };
        Poll::Pending
    }

    fn advance(
        &mut self,
        cx: &mut Context<'_>,
        batch: &mut Batch,
    ) -> Poll<io::Result<Option<Chore>>> {
        let now = Instant::now();
        if matches!(self.stage, Stage::AwaitsRequest) {
            if !ready!(self.poll_request(cx, now))? {
                return Poll::Ready(Ok(None));
            }
            match self.repeats(cx)? {
                Some(head_length) => self.begin_poll(head_length, now),
                None => return Poll::Ready(Ok(Some(Chore::Read))),
            }
        }
        let response = match std::mem::replace(&mut self.stage, Stage::AwaitsRequest) {
            Stage::Responds(response) => *response,
            Stage::Polls(arrived) => {
                self.stage = Stage::Polls(arrived);
                match self.look(cx, now) {
                    Look::Answer(body) => self.answer_with(body),
                    Look::Parked => return self.socket.poll_hung_up(cx).map(|()| Ok(None)),
                    Look::NeedsAttempt => return Poll::Ready(Ok(Some(Chore::Attempt(arrived)))),
                }
            }
            Stage::AwaitsRequest | Stage::Sends { .. } => unreachable!("it has gone on from those"),
        };
        self.respond(response, batch).map(Ok)
    }

    fn after_sending(
        &mut self,
        cx: &mut Context<'_>,
        unsent: &[u8],
    ) -> Poll<io::Result<Option<Chore>>> {
        let (closes, now) = (matches!(self.stage, Stage::Sends { closes: true }), Instant::now());
        if !unsent.is_empty() {
            return Poll::Ready(Ok(Some(Chore::SendRest { rest: unsent.to_vec(), closes })));
        }
        if closes {
            return Poll::Ready(Ok(None));
        }
        self.socket.leave_to(self.server.next_pickup().map(|_| &self.server.pickup))?;
        self.await_request(now);
        // One request for each visit, or a client that never stops sending would keep the thread.
        if self.poll_request(cx, now)?.is_ready() {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }
}

impl Visited for Connection {
    /// `None` if it ends.
    type Exit = io::Result<Option<Chore>>;

    fn prefetch(&self) {
        self.socket.prefetch();
        if let Some(sync) = &self.sync {
            sync.poller.prefetch();
            if matches!(self.stage, Stage::AwaitsRequest) {
                sync.prefetch();
            }
        }
    }

    fn visit(&mut self, cx: &mut Context<'_>, batch: &mut Batch) -> Poll<Self::Exit> {
        self.advance(cx, batch)
    }

    fn sent(&mut self, cx: &mut Context<'_>, unsent: Option<&[u8]>) -> Poll<Self::Exit> {
        self.after_sending(
            cx,
            unsent.ok_or_else(|| io::Error::other("the kernel refused a batch"))?,
        )
    }

    fn awaits(&self) -> Awaits {
        match (&self.stage, &self.sync) {
            (Stage::Polls(_), _) => Awaits::News,
            (Stage::AwaitsRequest, Some(_)) => Awaits::NextPoll,
            _ => Awaits::Request,
        }
    }

    fn leave(mut self, row: Arc<Row<Self>>, exit: Self::Exit) {
        match exit {
            Ok(Some(chore)) => {
                self.socket.return_spare();
                chores::start(self, row, chore);
            }
            Ok(None) => {}
            Err(error) => tracing::debug!(%error, "a client's connection ended"),
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.server.holders.lock().remove(self.socket.connection().0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_holds_little_while_its_poll_is_parked() {
        assert!(size_of::<Row<Connection>>() <= 760, "{}", size_of::<Row<Connection>>());
    }
}
