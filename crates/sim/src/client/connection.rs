//! One device's own HTTP/1.1 connection, driven by the device's own task.
//!
//! There is no pool and no second task, so a poll costs little more than its two system calls.

use std::{io::Read, sync::LazyLock};

use anyhow::Result;
use bytes::Bytes;
use flate2::read::GzDecoder;
use http::{HeaderMap, HeaderValue, Request, header, uri::Authority};
use http_body_util::{BodyExt, Empty};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::{net::TcpStream, runtime::Handle, sync::Semaphore, task::block_in_place};

use crate::clock::{self, Micros};

pub struct Connection {
    sender: http1::SendRequest<Empty<Bytes>>,
    driver: http1::Connection<TokioIo<TcpStream>, Empty<Bytes>>,
    headers: HeaderMap,
}

pub struct Answer {
    pub status: u16,
    pub head_at: Micros,
    pub end_at: Micros,
    pub body: Bytes,
}

impl Connection {
    pub async fn open(address: &Authority, authorization: &str, gzip: bool) -> Result<Box<Self>> {
        let stream = TcpStream::connect((address.host(), address.port_u16().unwrap_or(80))).await?;
        stream.set_nodelay(true)?;
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
        let mut headers = HeaderMap::new();
        headers.insert(header::HOST, address.as_str().try_into()?);
        headers.insert(header::AUTHORIZATION, authorization.try_into()?);
        if gzip {
            headers.insert(header::ACCEPT_ENCODING, HeaderValue::from_static("gzip"));
        }
        Ok(Box::new(Self { sender, driver, headers }))
    }

    /// Gives the connection back if it can be used again.
    pub async fn get(mut self: Box<Self>, path: String) -> Result<(Answer, Option<Box<Self>>)> {
        let request = self.request(path)?;
        let mut exchange = std::pin::pin!(read(self.sender.send_request(request)));
        tokio::select! {
            biased;
            _ = &mut self.driver => {
                drop(self);
                Ok((exchange.await?, None))
            }
            answer = &mut exchange => Ok((answer?, self.sender.is_ready().then_some(self))),
        }
    }

    /// Reads no further than the response's head.
    pub async fn get_head(mut self: Box<Self>, path: String) -> Result<Stalled> {
        let request = self.request(path)?;
        let response = self.sender.send_request(request);
        // The driver reads from the socket only as fast as the body is taken from it.
        tokio::spawn(self.driver);
        Ok(Stalled(response.await?.into_body()))
    }

    fn request(&self, path: String) -> Result<Request<Empty<Bytes>>> {
        let mut request = Request::get(path).body(Empty::new())?;
        *request.headers_mut() = self.headers.clone();
        Ok(request)
    }
}

/// A response whose body is still to be read.
pub struct Stalled(hyper::body::Incoming);

impl Stalled {
    pub async fn read_on(self) -> Result<Bytes> {
        Ok(self.0.collect().await?.to_bytes())
    }
}

/// Moves the thread's other devices elsewhere while it works on a large body, so that they do not
/// count that time against the server.
pub fn working_on<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    const LARGE_BYTES: usize = 256 << 10;
    // More threads than cores would leave those devices too small a share.
    static TURNS: LazyLock<Semaphore> =
        LazyLock::new(|| Semaphore::new(Handle::current().metrics().num_workers()));
    if bytes < LARGE_BYTES {
        return work();
    }
    block_in_place(|| {
        let _turn = Handle::current().block_on(TURNS.acquire());
        work()
    })
}

async fn read(
    response: impl Future<Output = hyper::Result<http::Response<hyper::body::Incoming>>>,
) -> Result<Answer> {
    let (head, body) = response.await?.into_parts();
    let head_at = clock::now();
    let pieces = body.collect().await?;
    let end_at = clock::now();
    let mut body = pieces.to_bytes();
    if head.headers.contains_key(header::CONTENT_ENCODING) {
        // A gzip stream ends with its plain length.
        let length = body.last_chunk().map_or(0, |length| u32::from_le_bytes(*length));
        let mut plain = Vec::with_capacity(length as usize);
        working_on(body.len(), || GzDecoder::new(&*body).read_to_end(&mut plain))?;
        body = plain.into();
    }
    Ok(Answer { status: head.status.as_u16(), head_at, end_at, body })
}
