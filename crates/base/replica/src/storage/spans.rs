//! Tells when a log has grown too large in bytes. Raft counts only its entries.

use std::collections::VecDeque;

/// The log is purged down to about this, however few entries that leaves.
const KEPT_BYTES: usize = 128 << 20;
const SPAN_BYTES: usize = KEPT_BYTES / 16;

/// Cuts the entries that were appended since the start into spans of [`SPAN_BYTES`].
#[derive(Default)]
pub struct Spans {
    /// The last index of each, oldest first.
    ends: VecDeque<u64>,
    open_bytes: usize,
    /// The end of the newest span that is beyond [`KEPT_BYTES`].
    pub excess: Option<u64>,
}

impl Spans {
    pub fn add(&mut self, index: u64, bytes: usize) {
        self.open_bytes += bytes;
        if self.open_bytes >= SPAN_BYTES {
            self.open_bytes = 0;
            self.ends.push_back(index);
        }
        if self.ends.len() * SPAN_BYTES > KEPT_BYTES {
            self.excess = self.ends.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_follows_the_excess_stays_near_the_limit() {
        const ENTRY_BYTES: usize = 1 << 20;
        let mut spans = Spans::default();
        for index in 0..1000 {
            spans.add(index, ENTRY_BYTES);
            let kept =
                spans.excess.map_or(index + 1, |excess| index - excess) as usize * ENTRY_BYTES;
            assert!(kept < KEPT_BYTES + SPAN_BYTES);
            assert!(kept >= KEPT_BYTES || spans.excess.is_none());
        }
    }
}
