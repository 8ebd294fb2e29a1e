//! One client's connection.
//!
//! We read each request's head. A sync or a frequent write is answered here. `hyper` is set up for
//! each other request, because its buffers are many times the size of all else that a parked poll holds.

use std::{io, pin::pin, time::Duration};

use axum::Router;
use halyard_budget as budget;
use halyard_http::{ApiError, Ctx, PeerAddress, Refusal, Shortcuts, Tally};
use halyard_model::{Error, Result};
use halyard_worker::Body;
use tokio::time::{Instant, timeout};

use crate::{
    alarm::{Alarm, Drain},
    head::{self, Head},
    response::{Response, plain},
    routed,
    sliding::Bodies,
    slow::{SlowReaders, unshared},
    socket::Socket,
    sync::Asked,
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
    pub sliding_bodies: Bodies,
}

pub async fn converse(server: &Server, mut socket: Socket, peer: PeerAddress) -> io::Result<()> {
    let mut alarm = Alarm::new(&server.drain).await;
    loop {
        let head = tokio::select! {
            biased;
            head = read_head(&mut socket, &server.shortcuts) => head?,
            () = alarm.after(IDLE_TIMEOUT) => return Ok(()),
        };
        let goes_on = match head {
            Ok(Head::Sync(mut request, length)) => {
                socket.consume(length);
                if let Some(length) = request.body_length {
                    let receiving = server.sliding_bodies.receive(&mut socket, length as usize);
                    let body = Some(Box::pin(timeout(IDLE_TIMEOUT, receiving)).await??);
                    request.asked = request.asked.and_then(|mut asked| {
                        asked.params.sliding = body.transpose()?;
                        Ok(asked)
                    });
                }
                let arrived = Instant::now();
                let answer = tokio::select! {
                    biased;
                    answer = sync(&server.ctx, &request.asked, &mut alarm) => answer,
                    () = socket.hung_up() => return Ok(()),
                };
                let closes = request.closes || server.drain.has_begun();
                let response = match answer {
                    Ok(body) => Response::ok(body, closes),
                    Err(error) => Response::refusal(refusal(error, arrived).await, closes),
                };
                let slides = request.body_length.is_some();
                (if slides { &server.sliding_syncs } else { &server.syncs }).count(response.status);
                send(server, &mut socket, &response).await?;
                drop(response);
                budget::release();
                server.ctx.worker.give_way().await;
                !closes
            }
            Ok(Head::Frequent(call, length)) => {
                socket.consume(length);
                let answer = call.answer(&server.ctx, socket.connection()).await;
                budget::release();
                let closes = server.drain.has_begun();
                let response = match answer {
                    Ok(body) => Response::ok(plain(body), closes),
                    Err(refusal) => Response::refusal(refusal, closes),
                };
                socket.send(&response).await?;
                !closes
            }
            Ok(Head::Other(length)) => {
                let length = length.filter(|_| !server.drain.has_begun());
                let goes_on = Box::pin(routed::serve(server, &mut socket, peer, length)).await?;
                budget::release();
                goes_on
            }
            Err(error) => {
                return Box::pin(socket.turn_away(refusal(error, Instant::now()).await)).await;
            }
        };
        if !goes_on {
            return Ok(());
        }
    }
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

/// A draining node answers at once, so that the device's next poll goes elsewhere.
async fn sync(ctx: &Ctx, asked: &Result<Asked>, alarm: &mut Alarm<'_>) -> Result<Body> {
    let asked = asked.as_ref().map_err(Error::clone)?;
    asked.answer(ctx, pin!(alarm.after(asked.timeout))).await
}

/// Boxed, as is all that is rare, because a connection's task is as large as its largest state.
fn refusal(error: Error, arrived: Instant) -> impl Future<Output = Refusal> {
    budget::release();
    Box::pin(ApiError::from(error).into_refusal(arrived))
}

async fn send(server: &Server, socket: &mut Socket, response: &Response) -> io::Result<()> {
    tokio::select! {
        biased;
        sent = socket.send(response) => sent,
        error = server.slow_readers.overflow(|| unshared(&response.body.pieces)) => Err(error),
    }
}
