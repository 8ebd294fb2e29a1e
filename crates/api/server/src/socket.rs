//! A client's socket. It holds a buffer only while there are bytes in it.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    os::fd::AsRawFd,
    pin::{Pin, pin},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, BytesMut};
use halyard_http::{Connection, Refusal};
use tokio::{
    io::{AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    time::{Sleep, sleep, timeout},
};

use crate::{response::Response, spare};

/// A client that takes no bytes for this long is dropped, with its hold on the response.
const WRITE_PATIENCE: Duration = Duration::from_secs(60);
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(200);
const MOST_PIPELINED_BYTES: usize = 16 << 10;
/// Room for an ordinary request, body included.
const BYTES_PER_READ: usize = 4 << 10;

pub struct Socket {
    stream: TcpStream,
    unread: BytesMut,
    stalled: Option<Pin<Box<Sleep>>>,
}

pub enum Sent {
    All,
    /// This many bytes.
    Only(usize),
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        // It fails only on a connection that has already ended.
        let _ = stream.set_nodelay(true);
        Self { stream, unread: BytesMut::new(), stalled: None }
    }

    pub fn connection(&self) -> Connection {
        Connection(self.stream.as_raw_fd())
    }

    /// The kernel then acknowledges the next poll on its own tick, together with others.
    pub fn delay_next_ack(&self) {
        #[cfg(target_os = "linux")]
        let _ = self.stream.set_quickack(false);
    }

    /// What has been received and not yet consumed.
    pub fn unread(&self) -> &[u8] {
        &self.unread
    }

    pub fn consume(&mut self, bytes: usize) {
        self.unread.advance(bytes);
        if self.unread.is_empty() {
            spare::give_back(std::mem::take(&mut self.unread));
        }
    }

    /// Adds to the unread bytes, and fails if the stream has ended. Safe to cancel.
    pub fn receive(&mut self) -> impl Future<Output = io::Result<()>> {
        poll_fn(|cx| self.poll_receive(cx, BYTES_PER_READ))
    }

    /// Until this many bytes are unread.
    pub async fn receive_until(&mut self, length: usize) -> io::Result<()> {
        while let Some(lacking @ 1..) = length.checked_sub(self.unread.len()) {
            poll_fn(|cx| self.poll_receive(cx, lacking)).await?;
        }
        Ok(())
    }

    pub fn poll_receive(&mut self, cx: &mut Context<'_>, room: usize) -> Poll<io::Result<()>> {
        ready!(self.stream.poll_read_ready(cx))?;
        if self.unread.is_empty() {
            self.unread = spare::take();
        }
        self.unread.reserve(room);
        let read = pin!(self.stream.read_buf(&mut self.unread)).poll(cx);
        self.consume(0);
        let has_ended = ready!(read)? == 0;
        Poll::Ready(if has_ended { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
    }

    /// Sets aside what the client sends meanwhile, because the end of the stream comes after that.
    pub async fn hung_up(&mut self) {
        while self.unread.len() < MOST_PIPELINED_BYTES {
            if self.receive().await.is_err() {
                return;
            }
        }
        std::future::pending().await
    }

    pub async fn send(&mut self, response: &Response) -> io::Result<()> {
        match self.send_at_once(response)? {
            Sent::All => Ok(()),
            Sent::Only(bytes) => Box::pin(self.send_after(response, bytes)).await,
        }
    }

    /// Sends what the kernel takes of a short response without waiting, which is usually all.
    pub fn send_at_once(&mut self, response: &Response) -> io::Result<Sent> {
        let mut start = spare::take();
        let sent = match response.encode(&mut start) {
            [] => match self.stream.try_write(&start) {
                Ok(bytes) if bytes == start.len() => Sent::All,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => Sent::Only(0),
                written => Sent::Only(written?),
            },
            _ => Sent::Only(0),
        };
        spare::give_back(start);
        Ok(sent)
    }

    /// Sends all but the first `sent` bytes.
    pub async fn send_after(&mut self, response: &Response, sent: usize) -> io::Result<()> {
        let mut start = BytesMut::new();
        let rest = response.encode(&mut start);
        let pieces = std::iter::once(&start[sent..]).chain(rest.iter().map(|piece| &piece[..]));
        self.write_all(Vec::from_iter(pieces)).await
    }

    pub async fn write_all(&mut self, pieces: impl IntoIterator<Item = &[u8]>) -> io::Result<()> {
        let mut slices: Vec<_> = pieces.into_iter().map(IoSlice::new).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let written = poll_fn(|cx| self.poll_write(cx, rest)).await?;
            IoSlice::advance_slices(&mut rest, written);
        }
        Ok(())
    }

    /// Reads on after answering, because closing on unread bytes would reset the connection.
    pub async fn refuse(&mut self, refusal: Refusal) -> io::Result<()> {
        let refusing = async {
            self.send(&Response::refusal(refusal, true)).await?;
            self.stream.shutdown().await?;
            tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await.map(drop)
        };
        timeout(REFUSAL_TIMEOUT, refusing).await?
    }

    pub fn poll_write(
        &mut self,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let stream = Pin::new(&mut self.stream);
        let written = match slices {
            // `send` skips the kernel's file layer, which `writev` goes through.
            [bytes] => stream.poll_write(cx, bytes),
            slices => stream.poll_write_vectored(cx, slices),
        };
        if let Poll::Ready(written) = written {
            self.stalled = None;
            return Poll::Ready(written);
        }
        let stalled = self.stalled.get_or_insert_with(|| Box::pin(sleep(WRITE_PATIENCE)));
        ready!(stalled.as_mut().poll(cx));
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
    }
}
