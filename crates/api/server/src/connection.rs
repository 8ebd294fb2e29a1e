//! One client's connection.
//!
//! `hyper` parses every request and answers all but `/sync`. At a `/sync` we take the socket back
//! and drop `hyper`'s buffers, which are many times the size of everything else that a parked poll
//! holds.

use std::{future::poll_fn, io, pin::Pin, task::Poll, time::Duration};

use axum::Router;
use halyard_http::{Ctx, PeerAddress};
use hyper::{Request, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use crate::{
    slow::SlowReaders,
    socket::Socket,
    sync::{self, SyncRequest},
};

/// How long a connection may sit between requests, or take to send a request's head.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
const LARGEST_HEAD_BYTES: usize = 64 << 10;

/// What all connections share.
pub struct Server {
    pub ctx: Ctx,
    pub router: Router,
    pub slow_readers: SlowReaders,
}

pub async fn converse(
    server: &Server,
    mut socket: Socket,
    peer: PeerAddress,
    draining: &CancellationToken,
) -> io::Result<()> {
    loop {
        tokio::select! {
            biased;
            readable = timeout(IDLE_TIMEOUT, socket.readable()) => readable??,
            () = draining.cancelled() => return Ok(()),
        }
        let until_sync = Box::pin(serve_until_sync(server, &mut socket, peer, draining));
        let Some(request) = until_sync.await.map_err(io::Error::other)? else { return Ok(()) };
        let response = tokio::select! {
            biased;
            response = request.answer(&server.ctx, draining) => response,
            () = socket.hung_up() => return Ok(()),
        };
        tokio::select! {
            biased;
            sent = socket.send(&response.pieces) => sent?,
            () = server.slow_readers.overflow(&response.pieces) => {
                return Err(io::Error::other("too many clients are slow to read"));
            }
        }
        if response.closes {
            return Ok(());
        }
    }
}

/// `None` means that the connection ended first.
async fn serve_until_sync(
    server: &Server,
    socket: &mut Socket,
    peer: PeerAddress,
    draining: &CancellationToken,
) -> hyper::Result<Option<SyncRequest>> {
    let found = Mutex::new(None);
    let service = service_fn(|mut request: Request<Incoming>| {
        let routed = if sync::is_sync(&request) {
            *found.lock() = Some(SyncRequest::of(&request));
            None
        } else {
            request.extensions_mut().insert(peer);
            Some(server.router.clone().oneshot(request))
        };
        async {
            match routed {
                Some(routed) => routed.await,
                None => std::future::pending().await,
            }
        }
    });
    let is_flushed = socket.flush_watch();
    let mut connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(LARGEST_HEAD_BYTES)
        .serve_connection(TokioIo::new(&mut *socket), service);

    let mut drain = std::pin::pin!(draining.cancelled());
    let mut is_draining = false;
    let request = poll_fn(|cx| {
        loop {
            if Pin::new(&mut connection).poll(cx)?.is_ready() {
                return Poll::Ready(Ok(None));
            }
            if is_flushed()
                && let Some(request) = found.lock().take()
            {
                return Poll::Ready(hyper::Result::Ok(Some(request)));
            }
            if is_draining || drain.as_mut().poll(cx).is_pending() {
                return Poll::Pending;
            }
            is_draining = true;
            Pin::new(&mut connection).graceful_shutdown();
        }
    });
    let request = request.await?;
    let read_ahead = connection.into_parts().read_buf;
    socket.put_back(&read_ahead);
    Ok(request)
}
