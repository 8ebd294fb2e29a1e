//! A client's socket, which `hyper` and a parked poll use in turns.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, Bytes};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    net::TcpStream,
    time::{Sleep, sleep},
};

/// A client that takes no bytes for this long is dropped, with its hold on the response.
const WRITE_PATIENCE: Duration = Duration::from_secs(60);
const MOST_PIPELINED_BYTES: usize = 16 << 10;
const PIPELINED_BYTES_PER_READ: usize = 1 << 10;

pub struct Socket {
    stream: TcpStream,
    /// What was read past the request that `hyper` last gave up.
    unread: Bytes,
    /// `hyper` may still hold part of a response.
    unflushed: Arc<AtomicBool>,
    stalled: Option<Pin<Box<Sleep>>>,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        // It fails only on a connection that has already ended.
        let _ = stream.set_nodelay(true);
        Self { stream, unread: Bytes::new(), unflushed: Arc::default(), stalled: None }
    }

    /// Says, while `hyper` has the socket, whether it has written all that it was given.
    pub fn flush_watch(&self) -> impl Fn() -> bool + use<> {
        let unflushed = self.unflushed.clone();
        move || !unflushed.load(Relaxed)
    }

    pub fn put_back(&mut self, read: &[u8]) {
        if !read.is_empty() {
            self.unread = [read, &self.unread].concat().into();
        }
    }

    /// Waits, holding no buffer, until the client may have sent something.
    pub async fn readable(&self) -> io::Result<()> {
        if self.unread.is_empty() { self.stream.readable().await } else { Ok(()) }
    }

    /// Sets aside what the client sends meanwhile, because the end of the stream comes after that.
    pub async fn hung_up(&mut self) {
        while self.unread.len() < MOST_PIPELINED_BYTES {
            let mut read = Vec::new();
            let outcome = self.stream.readable().await.and_then(|()| {
                read.reserve(PIPELINED_BYTES_PER_READ);
                self.stream.try_read_buf(&mut read)
            });
            match outcome {
                Ok(1..) => self.unread = [&self.unread, &read[..]].concat().into(),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Ok(0) | Err(_) => return,
            }
        }
        std::future::pending().await
    }

    pub async fn send(&mut self, pieces: &[Bytes]) -> io::Result<()> {
        let mut slices: Vec<_> = pieces.iter().map(|piece| IoSlice::new(piece)).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let written = self.write_vectored(rest).await?;
            IoSlice::advance_slices(&mut rest, written);
        }
        self.flush().await
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            return Pin::new(&mut self.stream).poll_read(cx, buffer);
        }
        let length = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread[..length]);
        self.unread.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.unflushed.store(true, Relaxed);
        if let Poll::Ready(written) = Pin::new(&mut self.stream).poll_write_vectored(cx, slices) {
            self.stalled = None;
            return Poll::Ready(written);
        }
        ready!(
            self.stalled.get_or_insert_with(|| Box::pin(sleep(WRITE_PATIENCE))).as_mut().poll(cx)
        );
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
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

    /// TCP has nothing to flush, but `hyper` calls this only once it has written all that it holds.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.unflushed.store(false, Relaxed);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
