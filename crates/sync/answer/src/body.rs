//! A response as a few bytes of its own between blocks that many responses share.
//!
//! Each block is deflated once, up to a byte boundary and with no reference to what precedes it.
//! Such blocks can be spliced into one gzip stream, where concatenated gzip members would be
//! truncated or refused by common clients.

use std::{
    cell::RefCell,
    io::Write,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use crc32fast::Hasher;
use flate2::{Compression, write::DeflateEncoder};
use halyard_model::{Era, agreed_ms};

use crate::{Few, Gaps, PageReader, Question, UnreadState, json::JsonText};

const GZIP_HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
const LAST_EMPTY_BLOCK: [u8; 2] = [3, 0];
/// Setting up a compressor costs more than sending this much as it is.
const WORTH_DEFLATING: usize = 8 << 10;
/// One buffer of megabytes would be copied as it grows, and come as fresh pages from the kernel.
const PIECE_BYTES: usize = 48 << 10;
const PIECE_CAPACITY: usize = 80 << 10;

/// The pieces of a response, to be sent one after the other.
#[derive(Debug)]
pub struct Body {
    pub pieces: Few<Bytes>,
    /// The pieces make a gzip stream, and otherwise plain JSON.
    pub gzip: bool,
    /// Only a streamed response has any.
    pub gaps: Option<Box<Gaps>>,
}

#[derive(Debug)]
pub(crate) struct Block {
    pub text: Bytes,
    /// With the text's checksum.
    deflated: OnceLock<(Bytes, u32)>,
}

impl Block {
    /// It is deflated when a response first needs that.
    pub fn shared(text: Bytes) -> Arc<Self> {
        Arc::new(Self { text, deflated: OnceLock::new() })
    }

    pub fn deflated(&self) -> &(Bytes, u32) {
        self.deflated
            .get_or_init(|| (deflate(&self.text, Effort::ForMany), crc32fast::hash(&self.text)))
    }
}

/// A response's own text as deflate blocks.
fn pack(text: &[u8]) -> Bytes {
    if text.len() >= WORTH_DEFLATING {
        return deflate(text, Effort::ForOne);
    }
    let length = text.len() as u16;
    [&[0][..], &length.to_le_bytes(), &(!length).to_le_bytes(), text].concat().into()
}

#[derive(Clone, Copy)]
enum Effort {
    ForOne,
    ForMany,
}

fn deflate(text: &[u8], effort: Effort) -> Bytes {
    thread_local! {
        /// By effort. A new one takes hundreds of kilobytes, which often come as fresh pages from the kernel.
        static ENCODERS: RefCell<[Option<DeflateEncoder<Vec<u8>>>; 2]> = RefCell::default();
    }
    let level = match effort {
        Effort::ForOne => Compression::fast(),
        Effort::ForMany => Compression::new(4),
    };
    ENCODERS.with_borrow_mut(|all| {
        let encoder =
            all[effort as usize].get_or_insert_with(|| DeflateEncoder::new(Vec::new(), level));
        encoder.write_all(text).and_then(|()| encoder.flush()).expect("memory takes every write");
        let blocks = Bytes::copy_from_slice(encoder.get_ref());
        encoder.reset(Vec::new()).expect("memory takes every write");
        blocks
    })
}

pub(crate) struct Writer {
    /// Each piece of the response's own text, with any shared block that follows it.
    spliced: Vec<(Vec<u8>, Option<Arc<Block>>)>,
    text: Vec<u8>,
    gaps: Vec<(usize, UnreadState)>,
    /// How much of `spliced` precedes the last gap.
    counted: usize,
    now_ms: Option<u64>,
}

impl JsonText for Writer {
    fn text(&mut self) -> &mut Vec<u8> {
        &mut self.text
    }
}

impl Writer {
    pub fn with_capacity(bytes: usize) -> Self {
        let text = Vec::with_capacity(bytes.min(PIECE_CAPACITY));
        Self { spliced: Vec::new(), text, gaps: Vec::new(), counted: 0, now_ms: None }
    }

    /// The time at which the response gives its events' ages. The clock is read once, if there are any.
    #[inline]
    pub fn now_ms(&mut self) -> u64 {
        *self.now_ms.get_or_insert_with(agreed_ms)
    }

    pub fn splice(&mut self, block: &Arc<Block>) {
        self.spliced.push((self.text.clone(), Some(block.clone())));
        self.text.clear();
    }

    /// Starts a new piece if this one is long.
    pub fn break_if_long(&mut self) {
        if self.text.len() >= PIECE_BYTES && !self.is_at_start() {
            let next = Vec::with_capacity(PIECE_CAPACITY);
            self.spliced.push((std::mem::replace(&mut self.text, next), None));
        }
    }

    /// At the end of the array that was just written.
    pub fn leave_gap(&mut self, mut unread: UnreadState) {
        let end = self.text.split_off(self.text.len() - 1);
        unread.is_first = self.is_at_start();
        self.spliced.push((std::mem::replace(&mut self.text, end), None));
        let new = &self.spliced[std::mem::replace(&mut self.counted, self.spliced.len())..];
        let pieces = new.iter().map(|it| usize::from(!it.0.is_empty()) + it.1.iter().len());
        let earlier = self.gaps.last().map_or(0, |last| last.0);
        self.gaps.push((earlier + pieces.sum::<usize>(), unread));
    }

    pub fn finish_for(mut self, question: &Question, era: Era, accepts_gzip: bool) -> Body {
        if self.gaps.is_empty() {
            return self.finish(accepts_gzip);
        }
        let (unread, reader) = (std::mem::take(&mut self.gaps), PageReader::new(question, era));
        Body { gaps: Some(Box::new(Gaps { unread, reader })), ..self.finish(false) }
    }

    fn finish(self, accepts_gzip: bool) -> Body {
        let length_of = |(own, block): &(Vec<u8>, Option<Arc<Block>>)| {
            own.len() + block.as_ref().map_or(0, |block| block.text.len())
        };
        let length = self.spliced.iter().map(length_of).sum::<usize>() + self.text.len();
        let gzip = accepts_gzip && length >= WORTH_DEFLATING;
        let mut pieces = Few::with_capacity(self.spliced.len() + 1);
        if !gzip && self.spliced.is_empty() {
            pieces.push(self.text.into());
            return Body { pieces, gzip, gaps: None };
        }
        let mut crc = Hasher::new();
        if gzip {
            pieces.push(Bytes::from_static(&GZIP_HEADER));
        }
        for (own, block) in self.spliced.into_iter().chain([(self.text, None)]) {
            let own = Some(own).filter(|own| !own.is_empty());
            if !gzip {
                pieces.extend(
                    own.map(Bytes::from).into_iter().chain(block.map(|block| block.text.clone())),
                );
                continue;
            }
            if let Some(own) = own {
                crc.update(&own);
                pieces.push(pack(&own));
            }
            if let Some(block) = block {
                let (deflated, checksum) = block.deflated();
                crc.combine(&Hasher::new_with_initial_len(*checksum, block.text.len() as u64));
                pieces.push(deflated.clone());
            }
        }
        if gzip {
            let (crc, length) = (crc.finalize().to_le_bytes(), (length as u32).to_le_bytes());
            pieces.push([&LAST_EMPTY_BLOCK[..], &crc, &length].concat().into());
        }
        Body { pieces, gzip, gaps: None }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use flate2::read::DeflateDecoder;

    use super::*;

    #[test]
    fn a_block_stands_alone_whatever_its_thread_has_deflated_before() {
        for effort in [Effort::ForOne, Effort::ForMany].repeat(2) {
            for count in [100_000, 3, 4000, 4000] {
                let text = String::from_iter((0..count).map(|nth| format!("secret {nth} ")));
                let stream = [&deflate(text.as_bytes(), effort)[..], &LAST_EMPTY_BLOCK].concat();
                let mut plain = String::new();
                DeflateDecoder::new(&stream[..]).read_to_string(&mut plain).unwrap();
                assert!(plain == text);
            }
        }
    }
}
