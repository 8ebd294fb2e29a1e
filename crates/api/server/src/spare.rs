//! One buffer for each thread, for bytes on their way from or to a socket.
//!
//! A new buffer would be cold in the processor's caches, and a parked poll must hold none.

use std::cell::Cell;

use bytes::BytesMut;

/// Element X's request with thirty subscriptions is then read with one call.
const LARGEST_KEPT: usize = 48 << 10;

thread_local! {
    static SPARE: Cell<Option<BytesMut>> = const { Cell::new(None) };
}

/// An empty buffer.
pub fn take() -> BytesMut {
    SPARE.take().unwrap_or_default()
}

pub fn give_back(mut buffer: BytesMut) {
    buffer.clear();
    // What has been consumed from its front counts too.
    if !buffer.try_reclaim(LARGEST_KEPT + 1) && buffer.try_reclaim(1) {
        let larger = SPARE.take().filter(|kept| kept.capacity() > buffer.capacity());
        SPARE.set(larger.or(Some(buffer)));
    }
}
