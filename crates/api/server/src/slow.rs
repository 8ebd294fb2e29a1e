//! Bounds the memory that slow readers hold, all together.

use std::{io, time::Duration};

use bytes::Bytes;
use tokio::sync::Semaphore;

/// A response that is taken within this time counts for nothing, so slow readers cannot keep
/// others out.
const GRACE: Duration = Duration::from_secs(5);

pub struct SlowReaders {
    most_bytes: u32,
    bytes: Semaphore,
}

impl SlowReaders {
    pub fn new(most_bytes: u32) -> Self {
        Self { most_bytes, bytes: Semaphore::new(most_bytes as usize) }
    }

    /// Runs beside the sending of a response, and ends only if there is no room to wait for its
    /// reader. One response always fits. It stops counting as an answer that is being built.
    pub async fn overflow(&self, bytes: impl FnOnce() -> usize) -> io::Error {
        tokio::time::sleep(GRACE).await;
        let Ok(_held) = self.bytes.try_acquire_many(bytes().min(self.most_bytes as usize) as u32)
        else {
            return io::Error::other("too many clients are slow to read");
        };
        halyard_budget::release();
        std::future::pending().await
    }
}

/// Pieces that responses share are not counted.
pub fn unshared(pieces: &[Bytes]) -> usize {
    pieces.iter().filter(|piece| piece.is_unique()).map(Bytes::len).sum()
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_unshared_bytes_beyond_the_limit_cost_a_reader_its_connection() {
        let readers = SlowReaders::new(100);
        let own = |length| [Bytes::from(vec![0; length])];
        let (huge, small, block) = (own(1000), own(10), own(1000));
        let copy = block.clone();
        let mut first = Box::pin(readers.overflow(|| unshared(&huge)));
        assert!(timeout(2 * GRACE, &mut first).await.is_err(), "one response always fits");
        assert!(
            timeout(GRACE / 2, readers.overflow(|| unshared(&small))).await.is_err(),
            "quick enough"
        );
        assert!(timeout(2 * GRACE, readers.overflow(|| unshared(&copy))).await.is_err(), "shared");
        assert!(timeout(2 * GRACE, readers.overflow(|| unshared(&small))).await.is_ok());
        drop(first);
        assert!(timeout(2 * GRACE, readers.overflow(|| unshared(&small))).await.is_err());
    }
}
