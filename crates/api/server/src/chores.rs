//! What a connection leaves its row for, since it must wait. A task does that, and then puts it back.
//!
//! We read each request's head. A sync or a frequent write is answered here. `hyper` is set up for
//! each other request, because its buffers are many times the size of all else that a parked poll holds.

use std::{io, pin::pin, sync::Arc};

use halyard_budget::{self as budget, Class};
use halyard_http::{ApiError, Arrival, Call, PeerAddress, Refusal, Source};
use halyard_model::{Error, Result};
use http::StatusCode;
use tokio::time::Instant;

use crate::{
    connection::{Connection, Server, Stage},
    head::{self, Head},
    response::{Response, plain},
    routed,
    rows::Row,
    slow::unshared,
    socket::Socket,
    streamed,
    sync::SyncRequest,
};

pub enum Chore {
    /// A request has begun to arrive.
    Read,
    /// Its sync, which arrived then, cannot be answered or parked at once.
    Attempt(Instant),
    /// A long response.
    Send(Box<Response>),
    /// What the kernel did not take of a short one.
    SendRest { rest: Vec<u8>, closes: bool },
}

pub fn start(mut connection: Connection, row: Arc<Row<Connection>>, chore: Chore) {
    tokio::spawn(async move {
        let resources = connection.server.ctx.cluster.network().resources();
        let done = resources.serve(Class::Delivery, pin!(connection.work_off(chore))).await;
        match done {
            Ok(true) => row.put(connection),
            Ok(false) => {}
            Err(error) => tracing::debug!(%error, "a client's connection ended"),
        }
    });
}

/// Each of these returns whether the connection goes on. What is rare is boxed, because a task is
/// as large as its largest state.
impl Connection {
    async fn work_off(&mut self, chore: Chore) -> io::Result<bool> {
        match chore {
            Chore::Read => self.read_request().await,
            Chore::Attempt(arrived) => Box::pin(self.attempt(arrived)).await,
            Chore::Send(response) => Box::pin(self.send_long(*response)).await,
            Chore::SendRest { rest, closes } => {
                Box::pin(self.send(&[&rest], || rest.len(), closes)).await
            }
        }
    }

    async fn read_request(&mut self) -> io::Result<bool> {
        let server = &*self.server.clone();
        let head = tokio::select! {
            biased;
            head = read_head(server, &mut self.socket, self.peer, &mut self.sync) => head?,
            () = self.alarm.rung(&server.drain) => return Ok(false),
        };
        if !matches!(head, Ok(Head::Repeat(_))) {
            server.note_client(&self.socket, self.peer);
        }
        match head {
            Ok(Head::Sync(request, length)) => {
                self.sync = Some(*request);
                self.take_in_sync(length).await
            }
            Ok(Head::Repeat(length)) => self.take_in_sync(length).await,
            Ok(Head::Frequent(call, length)) => {
                self.socket.consume(length);
                self.answer_frequent(server, call).await
            }
            Ok(Head::Other(length, head_length)) => {
                let length = length.filter(|_| !server.drain.has_begun());
                let served = Box::pin(routed::serve(
                    server,
                    &mut self.socket,
                    self.peer,
                    length,
                    head_length,
                ));
                let goes_on = served.await?;
                self.await_request(Instant::now());
                Ok(goes_on)
            }
            Err(error) => Box::pin(self.refuse(error)).await,
        }
    }

    /// For a request that has not been read to its end.
    async fn refuse(&mut self, error: Error) -> io::Result<bool> {
        let refusal = refusal(error, Instant::now(), &mut self.socket).await;
        self.socket.refuse(refusal).await.map(|()| false)
    }

    async fn take_in_sync(&mut self, head_length: usize) -> io::Result<bool> {
        let length = head_length + self.sync.as_ref().map_or(0, SyncRequest::body_length);
        if self.socket.unread().len() < length {
            match Box::pin(self.await_body(head_length, length)).await {
                Ok(received) => received?,
                Err(error) => return Box::pin(self.refuse(error)).await,
            }
        }
        self.begin_poll(head_length, Instant::now());
        Ok(true)
    }

    async fn await_body(&mut self, head_length: usize, length: usize) -> Result<io::Result<()>> {
        let (server, peer) = (&*self.server, self.peer);
        let access = self.sync.as_ref().and_then(|it| it.asked.as_ref().ok()).map(|it| &it.access);
        // What was parsed from the head may be as long as the head.
        let held = |socket: &Socket| {
            let source = Source { token: access.cloned(), address: server.client(socket, peer) };
            (socket.held().max(length) + head_length, source)
        };
        let mut arrival = Arrival::begin(&server.ctx);
        arrival
            .wait(&mut self.socket, |socket, cx| socket.poll_receive_until(cx, length), held)
            .await
    }

    async fn answer_frequent(&mut self, server: &Server, call: Box<Call<'_>>) -> io::Result<bool> {
        let answer =
            call.answer(&server.ctx, self.socket.connection(), self.socket.hung_up()).await;
        let closes = server.drain.has_begun();
        self.respond_with(match answer {
            Ok(body) => Response::ok(plain(body), closes),
            Err(refusal) => Response::refusal(refusal, closes),
        })
        .await
    }

    async fn attempt(&mut self, arrived: Instant) -> io::Result<bool> {
        let SyncRequest { asked, poller, .. } = self.sync.as_mut().expect("it polls");
        let outcome = match asked {
            Ok(asked) => tokio::select! {
                biased;
                outcome = asked.attempt(&self.server.ctx, poller) => outcome,
                () = self.socket.hung_up() => return Ok(false),
            },
            Err(error) => Err(error.clone()),
        };
        match outcome {
            Ok(None) => Ok(true),
            Ok(Some(body)) => {
                let response = self.answer_with(body);
                self.respond_with(response).await
            }
            Err(error) => Box::pin(self.stream_or_refuse(error, arrived)).await,
        }
    }

    async fn stream_or_refuse(&mut self, mut error: Error, arrived: Instant) -> io::Result<bool> {
        let (server, request) = (&*self.server, self.sync.take().expect("it polls"));
        if let Ok(asked) = &request.asked
            && error == budget::must_stream()
        {
            match streamed::answer(&server.ctx, asked).await {
                Ok(pieces) => {
                    server.tally(&request).count(StatusCode::OK);
                    return streamed::send(server, &mut self.socket, pieces).await.map(|()| false);
                }
                Err(again) => error = again,
            }
        }
        let refusal = refusal(error, arrived, &mut self.socket).await;
        server.tally(&request).count(refusal.status);
        self.respond_with(Response::refusal(refusal, server.closes_after(&request))).await
    }

    /// A short response goes with the loop's next batch. A long one stays on this task's tab until it is sent.
    async fn respond_with(&mut self, response: Response) -> io::Result<bool> {
        if response.is_short() {
            self.stage = Stage::Responds(Box::new(response));
            return Ok(true);
        }
        self.count_response();
        Box::pin(self.send_long(response)).await
    }

    async fn send_long(&mut self, response: Response) -> io::Result<bool> {
        let mut head = Default::default();
        let body = response.encode(&mut head);
        let pieces = Vec::from_iter([&head[..]].into_iter().chain(body.iter().map(|it| &it[..])));
        self.send(&pieces, || unshared(body), response.closes).await
    }

    async fn send(
        &mut self,
        pieces: &[&[u8]],
        unshared_bytes: impl Fn() -> usize,
        closes: bool,
    ) -> io::Result<bool> {
        // What was answered in the connection's row has not named its user.
        budget::answer_for(
            budget::principal().unwrap_or_else(|| budget::Principal::named(self.peer.0)),
        );
        tokio::select! {
            biased;
            sent = self.socket.write_all(pieces.iter().copied()) => sent?,
            error = self.server.slow_readers.overflow(unshared_bytes) => return Err(error),
        }
        self.await_request(Instant::now());
        Ok(!closes)
    }
}

async fn read_head<'a>(
    server: &'a Server,
    socket: &mut Socket,
    peer: PeerAddress,
    last: &mut Option<SyncRequest>,
) -> io::Result<Result<Head<'a>>> {
    if let Some(length) = last.as_mut().and_then(|last| last.repeat(socket.unread())) {
        return Ok(Ok(Head::Repeat(length)));
    }
    if let Some(head) = head::parse(socket.unread(), 0, &server.shortcuts).transpose() {
        return Ok(head);
    }
    Box::pin(await_head(server, socket, peer)).await
}

/// It is charged to the peer even if that is a proxy. A proxy passes a head on whole, so none is slow.
async fn await_head<'a>(
    server: &'a Server,
    socket: &mut Socket,
    PeerAddress(address): PeerAddress,
) -> io::Result<Result<Head<'a>>> {
    let mut arrival = Arrival::begin(&server.ctx);
    let held = |socket: &Socket| (socket.held(), Source { token: None, address });
    loop {
        let seen = socket.unread().len();
        match arrival.wait(socket, Socket::poll_receive, held).await {
            Ok(received) => received?,
            Err(error) => return Ok(Err(error)),
        }
        if let Some(head) = head::parse(socket.unread(), seen, &server.shortcuts).transpose() {
            return Ok(head);
        }
    }
}

fn refusal(error: Error, arrived: Instant, socket: &mut Socket) -> impl Future<Output = Refusal> {
    budget::release();
    Box::pin(ApiError::from(error).into_refusal_by(arrived, socket.hung_up()))
}
