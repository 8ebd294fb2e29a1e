//! One client's connection.
//!
//! We read each request's head. A sync or a frequent write is answered here. `hyper` is set up for
//! each other request, because its buffers are many times the size of all else that a parked poll holds.

use std::{io, pin::pin, time::Duration};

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
    response::{Response, plain},
    routed,
    sliding::Bodies,
    slow::{SlowReaders, unshared},
    socket::{Sent, Socket},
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
    pub sliding_syncs: Tally,
    pub slow_readers: SlowReaders,
    pub drain: Drain,
    /// Leaves out trusted proxies, whose connections are many clients'.
    pub holders: Mutex<Holders>,
    pub sliding_bodies: Bodies,
}

/// All but a poll is boxed, because a connection's task is as large as its largest state.
pub async fn converse(server: &Server, socket: &mut Socket, peer: PeerAddress) -> io::Result<()> {
    let timer = pin!(sleep(Duration::MAX));
    let mut alarm = Alarm::new(&server.drain, timer).await;
    loop {
        // Borrowed where it lies, since the task would keep room for each place that it moves to.
        let next = next_sync(server, socket, &peer, &mut alarm).await;
        let Ok(Some(request)) = &next else { return next.map(drop) };
        let Some(response) = answer_sync(server, socket, request, &mut alarm).await else {
            return Ok(());
        };
        if !respond(server, socket, response).await? {
            return Ok(());
        }
    }
}

/// Answers any other requests before it. `None` if the connection ends first.
async fn next_sync(
    server: &Server,
    socket: &mut Socket,
    peer: &PeerAddress,
    alarm: &mut Alarm<'_>,
) -> io::Result<Option<SyncRequest>> {
    loop {
        let head = tokio::select! {
            biased;
            head = read_head(socket, &server.shortcuts) => head?,
            () = alarm.after(IDLE_TIMEOUT) => return Ok(None),
        };
        let goes_on = match head {
            Ok(Head::Sync(mut request, length)) => {
                socket.consume(length);
                if request.body_length.is_some() {
                    Box::pin(receive_sliding_body(server, socket, &mut request)).await?;
                }
                return Ok(Some(request));
            }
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
                let refusal = refusal(error, Instant::now()).await;
                Box::pin(socket.refuse(refusal)).await?;
                false
            }
        };
        if !goes_on {
            return Ok(None);
        }
    }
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
    let closes = || request.closes || server.drain.has_begun();
    let slides = request.body_length.is_some();
    let tally = if slides { &server.sliding_syncs } else { &server.syncs };
    let refusing = match &request.asked {
        Ok(asked) => {
            let patience = pin!(alarm.after(asked.timeout));
            tokio::select! {
                biased;
                answer = asked.answer(&server.ctx, patience) => match answer {
                    Ok(body) => {
                        tally.count(StatusCode::OK);
                        return Some(Response::ok(body, closes()));
                    }
                    Err(error) => refusal(error, arrived),
                },
                () = socket.hung_up() => return None,
            }
        }
        Err(error) => refusal(error.clone(), arrived),
    };
    let refusal = refusing.await;
    tally.count(refusal.status);
    Some(Response::refusal(refusal, closes()))
}

/// Returns whether another request may follow.
async fn respond(server: &Server, socket: &mut Socket, response: Response) -> io::Result<bool> {
    let closes = response.closes;
    server.ctx.worker.join_burst().await;
    match socket.send_at_once(&response)? {
        Sent::All => drop(response),
        Sent::Only(bytes) => Box::pin(send_rest(server, socket, response, bytes)).await?,
    }
    budget::release();
    if server.ctx.worker.is_in_bursts() {
        socket.delay_next_ack();
    }
    server.ctx.worker.give_way().await;
    Ok(!closes)
}

/// Returns whether another request may follow.
async fn answer_frequent(
    server: &Server,
    socket: &mut Socket,
    call: Box<Call<'_>>,
) -> io::Result<bool> {
    let answer = call.answer(&server.ctx, socket.connection()).await;
    budget::release();
    let closes = server.drain.has_begun();
    let response = match answer {
        Ok(body) => Response::ok(plain(body), closes),
        Err(refusal) => Response::refusal(refusal, closes),
    };
    server.ctx.worker.join_burst().await;
    socket.send(&response).await?;
    Ok(!closes)
}

async fn receive_sliding_body(
    server: &Server,
    socket: &mut Socket,
    request: &mut SyncRequest,
) -> io::Result<()> {
    let length = request.body_length.unwrap_or_default() as usize;
    let body = timeout(IDLE_TIMEOUT, server.sliding_bodies.receive(socket, length)).await??;
    match (body, &mut request.asked) {
        (Ok(body), Ok(asked)) => asked.params.sliding = Some(body),
        (Err(error), asked @ Ok(_)) => *asked = Err(error),
        (_, Err(_)) => {}
    }
    Ok(())
}

async fn read_head<'a>(
    socket: &mut Socket,
    shortcuts: &'a Shortcuts,
) -> io::Result<Result<Head<'a>>> {
    let mut seen = 0;
    loop {
        if socket.unread().len() == seen {
            socket.receive().await?;
        }
        if let Some(head) = head::parse(socket.unread(), seen, shortcuts).transpose() {
            return Ok(head);
        }
        seen = socket.unread().len();
    }
}

fn refusal(error: Error, arrived: Instant) -> impl Future<Output = Refusal> {
    budget::release();
    Box::pin(ApiError::from(error).into_refusal(arrived))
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
