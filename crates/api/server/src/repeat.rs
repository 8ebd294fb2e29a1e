//! Recognises a device's next poll, which differs from its last in nothing but the token. No IO.
//!
//! All else in the head is compared byte for byte, the access token included, so what was parsed
//! from the last one holds. The worker still checks the session at each answer.

use std::ops::Range;

/// A parked poll holds its head, and a longer one is no usual client's.
const LONGEST_HEAD_BYTES: usize = 2 << 10;

/// A request's head without its token, after two bytes that say where that was, or are 0 if it
/// has none.
pub struct Pattern(Box<[u8]>);

/// None of these means anything to HTTP or in a query.
fn is_of_token(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_' | b'.')
}

impl Pattern {
    /// `token` is the place of a parameter's whole value.
    pub fn of(head: &[u8], token: Range<usize>) -> Option<Self> {
        let (before, after) = (&head[..token.start], &head[token.end..]);
        let is_usual = !token.is_empty() && head.len() <= LONGEST_HEAD_BYTES;
        is_usual
            .then(|| Self([&(before.len() as u16).to_le_bytes(), before, after].concat().into()))
    }

    /// For a request whose token is in its body.
    pub fn of_whole(head: &[u8]) -> Option<Self> {
        (head.len() <= LONGEST_HEAD_BYTES).then(|| Self([&[0, 0], head].concat().into()))
    }

    pub fn prefetch(&self) {
        halyard_worker::prefetch(&*self.0);
    }

    /// If `received` starts with such a head: its token, and its length.
    pub fn find<'a>(&self, received: &'a [u8]) -> Option<(Option<&'a str>, usize)> {
        let (gap, head) = self.0.split_first_chunk()?;
        if *gap == [0, 0] {
            return received.starts_with(head).then_some((None, head.len()));
        }
        let (before, after) = head.split_at(u16::from_le_bytes(*gap).into());
        let rest = received.strip_prefix(before)?;
        let length = rest.iter().take(LONGEST_HEAD_BYTES).position(|byte| !is_of_token(byte))?;
        let (token, rest) = rest.split_at(length);
        let token = str::from_utf8(token).ok().filter(|_| length > 0 && rest.starts_with(after))?;
        Some((Some(token), head.len() + length))
    }
}
