//! One client's connection.
//!
//! We read each request's head. A sync or a frequent write is answered here. `hyper` is set up for
//! each other request, because its buffers are many times the size of all else that a parked poll holds.

use std::{
    future::poll_fn,
    io,
    pin::pin,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use axum::Router;
use halyard_budget as budget;
use halyard_http::{ApiError, Call, Ctx, PeerAddress, Refusal, Shortcuts, Tally};
use halyard_model::{Error, Result};
use http::StatusCode;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    alarm::{Alarm, Drain},
    head::{self, Head},
    holders::Holders,
    pickup::{Pickup, next_pickup},
    response::{Response, plain},
    routed,
    sliding::Bodies,
    slow::{SlowReaders, unshared},
    socket::{Sent, Socket},
    streamed,
    sync::SyncRequest,
};

/// How long a connection may sit between requests, or take to send a request's head.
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
    pub sliding_bodies: Bodies,
    pub pickup: Arc<Pickup>,
}

impl Server {
    /// `None` while requests are read as they come.
    pub fn next_pickup(&self) -> Option<Instant> {
        let now = self.ctx.worker.is_in_bursts().then(Instant::now)?;
        let beats = self.ctx.cluster.network().schedule().beats(now.into_std())?;
        next_pickup(now, beats.next.into(), beats.period)
    }

    fn tally(&self, request: &SyncRequest) -> &Tally {
        request.sliding.map_or(&self.syncs, |(dialect, _)| &self.sliding_syncs[dialect as usize])
    }

    fn closes_after(&self, request: &SyncRequest) -> bool {
        request.closes || self.drain.has_begun()
    }
}

/// All but a poll is boxed, because a connection's task is as large as its largest state.
pub async fn converse(server: &Server, socket: &mut Socket, peer: PeerAddress) -> io::Result<()> {
    let timer = pin!(sleep(Duration::MAX));
    let mut alarm = Alarm::new(&server.drain, timer).await;
    // Filled in where it lies, since the task would keep room for each place that it moves to.
    let mut last = None;
    loop {
        next_sync(server, socket, &peer, &mut alarm, &mut last).await?;
        let Some(request) = &last else { return Ok(()) };
        // A block, or the task would keep room for the response while the poll is parked.
        {
            let Some(response) = answer_sync(server, socket, request, &mut alarm).await else {
                return Ok(());
            };
            last.take_if(|last| !(response.status.is_success() && last.may_be_repeated()));
            if !respond(server, socket, response).await? {
                return Ok(());
            }
        }
        server.ctx.worker.give_way().await;
    }
}

/// Makes `last` the next sync, or `None` if the connection ends first. Answers any other requests
/// before it.
async fn next_sync(
    server: &Server,
    socket: &mut Socket,
    peer: &PeerAddress,
    alarm: &mut Alarm<'_>,
    last: &mut Option<SyncRequest>,
) -> io::Result<()> {
    loop {
        let head = tokio::select! {
            biased;
            head = read_head(socket, &server.shortcuts, last) => head?,
            () = alarm.after(IDLE_TIMEOUT) => break,
        };
        if !matches!(head, Ok(Head::Repeat(_))) {
            server.note_client(socket, *peer);
        }
        let goes_on = match head {
            Ok(Head::Sync(request, length)) => {
                *last = Some(request);
                return take_in_sync(server, socket, last, length).await;
            }
            Ok(Head::Repeat(length)) => return take_in_sync(server, socket, last, length).await,
            Ok(Head::Frequent(call, length)) => {
                socket.consume(length);
                Box::pin(answer_frequent(server, socket, call)).await?
            }
            Ok(Head::Other(length)) => {
                let length = length.filter(|_| !server.drain.has_begun());
                let goes_on = Box::pin(routed::serve(server, socket, *peer, length)).await?;
                budget::release();
                goes_on
            }
            Err(error) => {
                let refusal = refusal(error, Instant::now(), socket).await;
                Box::pin(socket.refuse(refusal)).await?;
                false
            }
        };
        if !goes_on {
            break;
        }
    }
    *last = None;
    Ok(())
}

/// `None` if the client hangs up. A draining node answers at once, so that the device's next poll
/// goes elsewhere.
async fn answer_sync(
    server: &Server,
    socket: &mut Socket,
    request: &SyncRequest,
    alarm: &mut Alarm<'_>,
) -> Option<Response> {
    let arrived = Instant::now();
    let error = match &request.asked {
        Ok(asked) => {
            let patience = pin!(alarm.after(asked.timeout()));
            tokio::select! {
                biased;
                answer = asked.answer(&server.ctx, patience) => match answer {
                    Ok(body) => {
                        server.tally(request).count(StatusCode::OK);
                        return Some(Response::ok(body, server.closes_after(request)));
                    }
                    Err(error) => error,
                },
                () = socket.hung_up() => return None,
            }
        }
        Err(error) => error.clone(),
    };
    Box::pin(stream_or_refuse(server, socket, request, error, arrived)).await
}

/// `None` if the connection is to end.
async fn stream_or_refuse(
    server: &Server,
    socket: &mut Socket,
    request: &SyncRequest,
    mut error: Error,
    arrived: Instant,
) -> Option<Response> {
    if let Ok(asked) = &request.asked
        && error == budget::must_stream()
    {
        match streamed::answer(&server.ctx, asked).await {
            Ok(pieces) => {
                server.tally(request).count(StatusCode::OK);
                if let Err(error) = streamed::send(server, socket, pieces).await {
                    tracing::debug!(%error, "a streamed sync was cut short");
                }
                return None;
            }
            Err(again) => error = again,
        }
    }
    let refusal = refusal(error, arrived, socket).await;
    server.tally(request).count(refusal.status);
    Some(Response::refusal(refusal, server.closes_after(request)))
}

/// Returns whether another request may follow.
async fn respond(server: &Server, socket: &mut Socket, response: Response) -> io::Result<bool> {
    let closes = response.closes;
    let sent = match server.ctx.worker.count_response() {
        true => socket.send_in_batch(&response).await?,
        false => socket.send_at_once(&response)?,
    };
    match sent {
        Sent::All => drop(response),
        Sent::Only(bytes) => Box::pin(send_rest(server, socket, response, bytes)).await?,
    }
    budget::release();
    socket.leave_to(server.next_pickup().map(|_| &server.pickup))?;
    Ok(!closes)
}

/// Returns whether another request may follow.
async fn answer_frequent(
    server: &Server,
    socket: &mut Socket,
    call: Box<Call<'_>>,
) -> io::Result<bool> {
    let answer = call.answer(&server.ctx, socket.connection(), socket.hung_up()).await;
    budget::release();
    let closes = server.drain.has_begun();
    let response = match answer {
        Ok(body) => Response::ok(plain(body), closes),
        Err(refusal) => Response::refusal(refusal, closes),
    };
    respond(server, socket, response).await
}

/// Consumes the request's head, and any body that it has.
async fn take_in_sync(
    server: &Server,
    socket: &mut Socket,
    request: &mut Option<SyncRequest>,
    head_length: usize,
) -> io::Result<()> {
    socket.consume(head_length);
    if let Some(request) = request
        && let Some((dialect, length)) = request.sliding
    {
        let length = length as usize;
        if socket.unread().len() < length {
            Box::pin(timeout(IDLE_TIMEOUT, socket.receive_until(length))).await??;
        }
        server.sliding_bodies.parse_into(request, dialect, &socket.unread()[..length]);
        socket.consume(length);
    }
    Ok(())
}

async fn read_head<'a>(
    socket: &mut Socket,
    shortcuts: &'a Shortcuts,
    last: &mut Option<SyncRequest>,
) -> io::Result<Result<Head<'a>>> {
    let mut seen = 0;
    loop {
        if socket.unread().len() == seen {
            poll_fn(|cx| {
                last.iter().for_each(SyncRequest::prefetch);
                socket.poll_receive(cx)
            })
            .await?;
        }
        if seen == 0
            && let Some(length) = last.as_mut().and_then(|last| last.repeat(socket.unread()))
        {
            return Ok(Ok(Head::Repeat(length)));
        }
        if let Some(head) = head::parse(socket.unread(), seen, shortcuts).transpose() {
            return Ok(head);
        }
        seen = socket.unread().len();
    }
}

fn refusal(error: Error, arrived: Instant, socket: &mut Socket) -> impl Future<Output = Refusal> {
    budget::release();
    Box::pin(ApiError::from(error).into_refusal_by(arrived, socket.hung_up()))
}

async fn send_rest(
    server: &Server,
    socket: &mut Socket,
    response: Response,
    sent: usize,
) -> io::Result<()> {
    tokio::select! {
        biased;
        sent = socket.send_after(&response, sent) => sent,
        error = server.slow_readers.overflow(|| unshared(&response.body.pieces)) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_holds_little_while_its_poll_is_parked() {
        fn bytes<A, B, C, Task>(_: impl FnOnce(A, B, C) -> Task) -> usize {
            size_of::<Task>()
        }
        // With the socket and the runtime's part, it then fits a block of 1,280 bytes.
        assert!(bytes(converse) <= 980, "{}", bytes(converse));
    }
}
