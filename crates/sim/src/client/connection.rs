//! One device's own HTTP/1.1 connection, driven by the device's own task.
//!
//! A poll costs two system calls and one allocation, and a parked one holds no buffer. `hyper` costs
//! more, because its channels and buffers are cold each time.

use std::{
    cell::RefCell,
    future::poll_fn,
    io::{self, Read},
    pin::Pin,
    sync::LazyLock,
    task::{Poll, ready},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::{Buf, Bytes, BytesMut};
use flate2::bufread::GzDecoder;
use http::uri::Authority;
use httparse::Status;
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWriteExt, ReadBuf},
    net::TcpStream,
    runtime::Handle,
    sync::Semaphore,
    task::block_in_place,
};

use crate::clock::{self, Micros};

const READ_BYTES: usize = 64 << 10;
const MOST_HEADERS: usize = 32;
const LARGEST_BODY_BYTES: usize = 1 << 30;

pub struct Connection {
    stream: TcpStream,
    /// What follows the path in each request, up to the last header.
    after_path: Box<str>,
}

pub struct Answer {
    pub status: u16,
    pub retry_after: Option<Duration>,
    pub head_at: Micros,
    pub end_at: Micros,
    /// The size of the body before it was decompressed.
    pub wire_bytes: usize,
    pub body: Bytes,
    is_compressed: bool,
}

impl Answer {
    /// The body, decompressed as far as it is read.
    pub fn plain(&self) -> Box<dyn Read + '_> {
        if self.is_compressed {
            Box::new(GzDecoder::new(&*self.body))
        } else {
            Box::new(&*self.body)
        }
    }
}

#[derive(Default)]
struct Head {
    status: u16,
    length: Option<usize>,
    is_chunked: bool,
    is_compressed: bool,
    is_last: bool,
    retry_after: Option<Duration>,
}

/// A response whose body is still to be read.
pub struct Stalled {
    connection: Connection,
    head: Head,
    head_at: Micros,
    unread: BytesMut,
}

impl Connection {
    pub async fn open(address: &Authority, authorization: &str, gzip: bool) -> Result<Self> {
        let stream = crate::tcp::begin_connecting(address).await?;
        let encoding = if gzip { "accept-encoding: gzip\r\n" } else { "" };
        let headers = format!("host: {address}\r\nauthorization: {authorization}\r\n{encoding}");
        Ok(Self { stream, after_path: format!(" HTTP/1.1\r\n{headers}").into() })
    }

    /// Dropping it then leaves no port waiting. Thousands of those towards one worker make each
    /// further `connect` search for a free one.
    pub fn ending_with_a_reset(self) -> Result<Self> {
        self.stream.set_zero_linger()?;
        Ok(self)
    }

    /// Takes the path in parts. Gives the connection back if it can be used again.
    pub async fn get(self, path: &[&str]) -> Result<(Answer, Option<Self>)> {
        self.get_head(path).await?.read_on().await
    }

    /// Reads little further than the response's head.
    pub async fn get_head(self, path: &[&str]) -> Result<Stalled> {
        let mut request = String::with_capacity(1024);
        request.extend(["GET "].iter().chain(path).copied().chain([&*self.after_path, "\r\n"]));
        self.ask(request).await
    }

    /// Takes a path and a body.
    pub async fn post(self, request: (String, impl AsRef<str>)) -> Result<(Answer, Option<Self>)> {
        self.send("POST", request).await
    }

    pub async fn send(
        self,
        method: &str,
        request: (String, impl AsRef<str>),
    ) -> Result<(Answer, Option<Self>)> {
        self.send_for_head(method, request).await?.read_on().await
    }

    pub async fn send_for_head(
        self,
        method: &str,
        (path, body): (String, impl AsRef<str>),
    ) -> Result<Stalled> {
        let (headers, text) = (&self.after_path, body.as_ref());
        let request =
            format!("{method} {path}{headers}content-length: {}\r\n\r\n{text}", text.len());
        drop((path, body));
        self.ask(request).await
    }

    async fn ask(mut self, request: String) -> Result<Stalled> {
        // The runtime would first wait to hear that a new connection is writable.
        let sent = match SockRef::from(&self.stream).send(request.as_bytes()) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            sent => sent?,
        };
        self.stream.write_all(&request.as_bytes()[sent..]).await?;
        drop(request);
        let mut unread = BytesMut::new();
        loop {
            self.read_more(&mut unread).await?;
            if let Some(head) = Head::take_from(&mut unread)? {
                return Ok(Stalled { connection: self, head, head_at: clock::now(), unread });
            }
        }
    }

    async fn read_more(&mut self, unread: &mut BytesMut) -> io::Result<()> {
        thread_local!(static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]));
        poll_fn(|cx| {
            SCRATCH.with_borrow_mut(|scratch| {
                let mut read = ReadBuf::new(scratch);
                ready!(Pin::new(&mut self.stream).poll_read(cx, &mut read))?;
                unread.extend_from_slice(read.filled());
                Poll::Ready(match read.filled() {
                    [] => Err(io::ErrorKind::UnexpectedEof.into()),
                    _ if unread.len() > LARGEST_BODY_BYTES => {
                        Err(io::ErrorKind::OutOfMemory.into())
                    }
                    _ => Ok(()),
                })
            })
        })
        .await
    }
}

impl Head {
    fn take_from(unread: &mut BytesMut) -> Result<Option<Self>> {
        let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
        let mut response = httparse::Response::new(&mut headers);
        let Status::Complete(size) = response.parse(unread)? else { return Ok(None) };
        let mut head = Self { status: response.code.unwrap_or_default(), ..Self::default() };
        for httparse::Header { name, value } in response.headers {
            let number = || str::from_utf8(value).ok()?.parse::<usize>().ok();
            let is = |wanted| name.eq_ignore_ascii_case(wanted);
            if is("content-length") {
                head.length = number();
            } else if is("retry-after") {
                head.retry_after = number().map(|seconds| Duration::from_secs(seconds as u64));
            }
            head.is_chunked |= is("transfer-encoding");
            head.is_compressed |= is("content-encoding");
            head.is_last |= is("connection") && value.eq_ignore_ascii_case(b"close");
        }
        unread.advance(size);
        Ok(Some(head))
    }
}

impl Stalled {
    pub async fn read_on(self) -> Result<(Answer, Option<Connection>)> {
        let (mut answer, connection) = self.read_as_sent().await?;
        if answer.is_compressed {
            // A gzip stream ends with its plain length.
            let length = answer.body.last_chunk().map_or(0, |length| u32::from_le_bytes(*length));
            let mut plain = Vec::with_capacity(length as usize);
            working_on(answer.wire_bytes, || answer.plain().read_to_end(&mut plain)).await?;
            (answer.body, answer.is_compressed) = (plain.into(), false);
        }
        Ok((answer, connection))
    }

    /// Leaves the body compressed.
    pub async fn read_as_sent(mut self) -> Result<(Answer, Option<Connection>)> {
        let body = match self.head.is_chunked {
            true => Box::pin(self.take_chunks()).await?,
            false => self.take(self.head.length.context("a response has no length")?).await?,
        };
        let Self { connection, head, head_at, unread } = self;
        ensure!(unread.is_empty(), "a response is longer than it says");
        let (end_at, wire_bytes) = (clock::now(), body.len());
        let Head { status, retry_after, is_last, is_compressed, .. } = head;
        let answer =
            Answer { status, retry_after, head_at, end_at, wire_bytes, body, is_compressed };
        Ok((answer, (!is_last).then_some(connection)))
    }

    async fn take(&mut self, bytes: usize) -> io::Result<Bytes> {
        while self.unread.len() < bytes {
            self.connection.read_more(&mut self.unread).await?;
        }
        let is_all = self.unread.len() == bytes;
        Ok(if is_all { std::mem::take(&mut self.unread) } else { self.unread.split_to(bytes) }
            .into())
    }

    async fn take_chunks(&mut self) -> Result<Bytes> {
        let mut body = Vec::new();
        loop {
            let line = httparse::parse_chunk_size(&self.unread).map_err(|it| anyhow!("{it}"))?;
            let Status::Complete((line, size)) = line else {
                self.connection.read_more(&mut self.unread).await?;
                continue;
            };
            let size = usize::try_from(size).unwrap_or(usize::MAX);
            ensure!(size < LARGEST_BODY_BYTES - body.len(), "a response is too large");
            let chunk = self.take(line + size + "\r\n".len()).await?;
            if size == 0 {
                return Ok(body.into());
            }
            body.extend_from_slice(&chunk[line..][..size]);
        }
    }
}

/// Moves the thread's other devices elsewhere while it works on a large body, so that they do not
/// count that time against the server.
pub async fn working_on<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    const LARGE_BYTES: usize = 256 << 10;
    // More threads than cores would leave those devices too small a share.
    static PERMITS: LazyLock<Semaphore> =
        LazyLock::new(|| Semaphore::new(Handle::current().metrics().num_workers()));
    if bytes < LARGE_BYTES {
        return work();
    }
    // First, or each of a crowd would move those devices to yet another thread before any ran.
    let _permit = Box::pin(PERMITS.acquire()).await;
    block_in_place(work)
}

#[cfg(test)]
mod tests {
    use tokio::{io::AsyncReadExt, net::TcpListener};

    use super::*;

    /// From a server that sends a byte at a time, and then hangs up.
    async fn get(response: &'static str) -> Result<(Bytes, bool)> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?.to_string().parse()?;
        tokio::spawn(async move {
            let (mut stream, _) = listener.accept().await?;
            stream.set_nodelay(true)?;
            let _request = stream.read(&mut [0; 1024]).await?;
            for byte in response.bytes() {
                stream.write_u8(byte).await?;
                tokio::task::yield_now().await;
            }
            io::Result::Ok(())
        });
        let (answer, kept) = Connection::open(&address, "", false).await?.get(&["/"]).await?;
        Ok((answer.body, kept.is_some()))
    }

    #[tokio::test]
    async fn a_body_is_read_whole_or_not_at_all() {
        let sized = "HTTP/1.1 200 OK\r\nContent-Length: 3\r\nConnection: close\r\n\r\nabc";
        assert_eq!(get(sized).await.unwrap(), ("abc".into(), false));
        let chunked =
            "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n";
        assert_eq!(get(chunked).await.unwrap(), ("abc".into(), true));
        for whole in [sized, chunked] {
            assert!(get(&whole[..whole.len() - 1]).await.is_err());
        }
    }
}
