//! The responses that go to a socket without passing through `hyper`.

use std::io::Write;

use bytes::Bytes;
use halyard_http::Refusal;
use halyard_worker::Body;
use http::StatusCode;

const HEAD_CAPACITY: usize = 256;

pub struct Response {
    pub status: StatusCode,
    pub retry_after_s: Option<u64>,
    pub body: Body,
    /// The connection ends after it.
    pub closes: bool,
}

impl Response {
    pub fn ok(body: Body, closes: bool) -> Self {
        Self { status: StatusCode::OK, retry_after_s: None, body, closes }
    }

    pub fn refusal(Refusal { status, retry_after_s, body }: Refusal, closes: bool) -> Self {
        let body =
            Body { pieces: [Bytes::from(body.to_string())].into_iter().collect(), gzip: false };
        Self { status, retry_after_s, body, closes }
    }

    pub fn head(&self) -> Vec<u8> {
        let length: usize = self.body.pieces.iter().map(Bytes::len).sum();
        let (mut head, mut digits) = (Vec::with_capacity(HEAD_CAPACITY), itoa::Buffer::new());
        let parts = [
            "HTTP/1.1 ",
            self.status.as_str(),
            " ",
            self.status.canonical_reason().unwrap_or_default(),
            "\r\ncontent-type: application/json\r\naccess-control-allow-origin: *\r\n\
             cache-control: no-store\r\ncontent-length: ",
            digits.format(length),
            if self.body.gzip { "\r\ncontent-encoding: gzip" } else { "" },
            if self.closes { "\r\nconnection: close" } else { "" },
        ];
        parts.iter().for_each(|part| head.extend_from_slice(part.as_bytes()));
        if let Some(wait) = self.retry_after_s {
            write!(head, "\r\nretry-after: {wait}").expect("memory takes every write");
        }
        head.extend_from_slice(b"\r\n\r\n");
        head
    }
}
