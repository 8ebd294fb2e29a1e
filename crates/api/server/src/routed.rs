//! Lends a socket to `hyper` and the router for one request.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use futures::FutureExt;
use halyard_budget::{charged, memory_for};
use halyard_http::{HeadLength, PeerAddress};
use hyper::{Request, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::Notify,
};
use tower::ServiceExt;

use crate::{connection::Server, head::LARGEST_HEAD_BYTES, socket::Socket};

/// Serves the request that the socket's unread bytes start with, and returns whether another may
/// follow. None does unless `length` says where this one ends.
pub async fn serve(
    server: &Server,
    socket: &mut Socket,
    peer: PeerAddress,
    length: Option<u64>,
    head_length: usize,
) -> io::Result<bool> {
    let answered = Notify::new();
    let connection = socket.connection();
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(peer);
        request.extensions_mut().insert(connection);
        request.extensions_mut().insert(HeadLength(head_length));
        let answering =
            halyard_cluster::effects::of_request(server.router.clone().oneshot(request));
        answering.inspect(|_| answered.notify_one())
    });
    let mut lent = Lent { socket, unsent: length.unwrap_or(u64::MAX), wants_next: false };
    let serving = http1::Builder::new()
        .keep_alive(length.is_some())
        // Or `hyper` would read on while the handler runs, to notice a hang-up.
        .half_close(true)
        .header_read_timeout(None)
        .max_buf_size(LARGEST_HEAD_BYTES)
        .serve_connection(TokioIo::new(&mut lent), service);
    // A compressed response has no length yet, but what was read for it does.
    let stored_bytes = || charged() / memory_for(1);
    let overflow = answered.notified().then(|()| server.slow_readers.overflow(stored_bytes));
    tokio::select! {
        biased;
        served = serving => served.map_err(io::Error::other)?,
        error = overflow => return Err(error),
    }
    Ok(lent.wants_next)
}

/// A stream that seems to end after one request.
struct Lent<'a> {
    socket: &'a mut Socket,
    /// How much of the request `hyper` has yet to get.
    unsent: u64,
    /// `hyper` read past the request, which it does only if the connection is fit for another.
    wants_next: bool,
}

impl AsyncRead for Lent<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.wants_next = self.unsent == 0;
        let room = self.unsent.min(buffer.remaining() as u64) as usize;
        if room > 0 && self.socket.unread().is_empty() {
            ready!(self.socket.poll_receive_more(cx, room))?;
        }
        let length = room.min(self.socket.unread().len());
        buffer.put_slice(&self.socket.unread()[..length]);
        self.socket.consume(length);
        self.unsent -= length as u64;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Lent<'_> {
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.socket.poll_write(cx, slices)
    }

    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// Closing is for the socket's owner.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
