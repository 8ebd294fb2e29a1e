//! The responses that go to a socket without passing through `hyper`.

use std::fmt::Write;

use bytes::{Bytes, BytesMut};
use halyard_http::Refusal;
use halyard_worker::Body;
use http::StatusCode;

pub const JSON_HEADERS: &str = "\r\ncontent-type: application/json\r\n\
    access-control-allow-origin: *\r\ncache-control: no-store\r\n";
const HEAD_CAPACITY: usize = 256;
const LONGEST_COPIED_BODY: usize = 8 << 10;

pub struct Response {
    pub status: StatusCode,
    retry_after_s: Option<u64>,
    pub body: Body,
    /// The connection ends after it.
    pub closes: bool,
}

pub fn plain(json: Bytes) -> Body {
    Body { pieces: [json].into_iter().collect(), gzip: false, gaps: None }
}

impl Response {
    pub fn ok(body: Body, closes: bool) -> Self {
        Self { status: StatusCode::OK, retry_after_s: None, body, closes }
    }

    pub fn refusal(Refusal { status, retry_after_s, body }: Refusal, closes: bool) -> Self {
        Self { status, retry_after_s, body: plain(body.to_string().into()), closes }
    }

    fn length(&self) -> usize {
        self.body.pieces.iter().map(Bytes::len).sum()
    }

    pub fn is_short(&self) -> bool {
        self.length() <= LONGEST_COPIED_BODY
    }

    /// Writes the head and a short body, or writes the head and returns the pieces of a long body.
    pub fn encode(&self, head: &mut BytesMut) -> &[Bytes] {
        let (length, is_short) = (self.length(), self.is_short());
        head.reserve(HEAD_CAPACITY + if is_short { length } else { 0 });
        let mut digits = itoa::Buffer::new();
        let parts = [
            "HTTP/1.1 ",
            self.status.as_str(),
            " ",
            self.status.canonical_reason().unwrap_or_default(),
            JSON_HEADERS,
            "content-length: ",
            digits.format(length),
            if self.body.gzip { "\r\ncontent-encoding: gzip" } else { "" },
            if self.closes { "\r\nconnection: close" } else { "" },
        ];
        parts.iter().for_each(|part| head.extend_from_slice(part.as_bytes()));
        if let Some(wait) = self.retry_after_s {
            write!(head, "\r\nretry-after: {wait}").expect("memory takes every write");
        }
        head.extend_from_slice(b"\r\n\r\n");
        if !is_short {
            return &self.body.pieces;
        }
        self.body.pieces.iter().for_each(|piece| head.extend_from_slice(piece));
        &[]
    }
}
