//! Reads an answer's body until a deadline, in memory that is charged as it fills.

use bytes::Bytes;
use halyard_budget::Holding;
use halyard_files::Turn;
use halyard_model::Result;
use reqwest::Response;
use tokio::time::{Instant, timeout_at};

use crate::fetch::{failed, too_slow};

/// What the HTTP client may hold of an answer that we have not read.
const BUFFERED_BYTES: usize = 128 << 10;

pub struct Reading {
    /// Until it has ended.
    response: Option<Response>,
    turn: Turn,
    deadline: Instant,
    body: Body,
}

/// Its memory is charged until it is dropped.
pub struct Body {
    bytes: Vec<u8>,
    /// False if it broke off or stalled. As a browser does, we use what came.
    pub is_whole: bool,
    memory: Holding,
}

impl Reading {
    pub fn new(response: Response, turn: Turn, deadline: Instant, memory: Holding) -> Self {
        let body = Body { bytes: Vec::new(), is_whole: true, memory };
        Self { response: Some(response), turn, deadline, body }
    }

    /// It may give more, by the rest of a piece.
    pub async fn up_to(&mut self, length: usize) -> Result<&[u8]> {
        let Body { bytes, is_whole, memory } = &mut self.body;
        while bytes.len() < length
            && let Some(response) = &mut self.response
        {
            memory.raise_to(bytes.len() + BUFFERED_BYTES)?;
            let piece = timeout_at(self.deadline, self.turn.unless_cut(response.chunk())).await;
            let piece = piece.map_err(|_| too_slow()).and_then(|piece| piece.map_err(failed));
            match piece.and_then(|piece| piece.map_err(|_| failed("it is cut short"))) {
                Ok(Some(piece)) => bytes.extend_from_slice(&piece),
                Ok(None) => self.response = None,
                Err(error) if bytes.is_empty() => return Err(error),
                Err(_) => (self.response, *is_whole) = (None, false),
            }
        }
        Ok(bytes)
    }

    pub async fn is_longer_than(&mut self, length: usize) -> Result<bool> {
        let to_come = self.response.as_ref().and_then(Response::content_length);
        Ok(to_come > Some(length as u64) || self.up_to(length + 1).await?.len() > length)
    }

    /// Closes the connection, and charges for the copies that the body's use will make.
    pub fn finish(mut self, copies: usize) -> Result<Body> {
        self.body.memory.raise_to(copies * self.body.bytes.len())?;
        Ok(self.body)
    }
}

impl Body {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn take_bytes(&mut self) -> Bytes {
        std::mem::take(&mut self.bytes).into()
    }

    /// A page that we have not read to its end must not give half a title.
    pub fn end_with_a_tag(&mut self, most_bytes: usize) {
        if !self.is_whole || self.bytes.len() >= most_bytes {
            self.bytes.truncate(most_bytes);
            let last = self.bytes.iter().rposition(|it| *it == b'>');
            self.bytes.truncate(last.map_or(0, |at| at + 1));
        }
    }
}
