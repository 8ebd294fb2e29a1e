//! Bounds the memory that slow readers hold, all together, and shares it out among them.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    time::Duration,
};

use bytes::Bytes;
use halyard_budget::Principal;
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A response that is taken within this time counts against nobody else's, so slow readers cannot keep
/// others out.
const GRACE: Duration = Duration::from_secs(5);
/// The budget for answers covers a response meanwhile, but for its first bytes. A reader may hold so many of those.
const FIRST_BYTES: usize = 256 << 10;
const MOST_FIRST_BYTES: usize = 128 << 20;

pub struct SlowReaders {
    most_bytes: usize,
    held: Mutex<Held>,
    in_grace: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    bytes: usize,
    readers: HashMap<Principal, Responses>,
    serial: u64,
}

#[derive(Default)]
struct Responses {
    bytes: usize,
    /// Each one's bytes, oldest first. It is cut off when its sender is dropped.
    each: BTreeMap<u64, (usize, oneshot::Sender<()>)>,
}

impl Held {
    /// Whoever holds the most loses their newest response, which may be this one, until the rest fit.
    fn add(
        &mut self,
        reader: Principal,
        bytes: usize,
        most: usize,
    ) -> (u64, oneshot::Receiver<()>) {
        let ((sender, cut), own) = (oneshot::channel(), self.readers.entry(reader).or_default());
        self.serial += 1;
        own.each.insert(self.serial, (bytes, sender));
        own.bytes += bytes;
        self.bytes += bytes;
        while self.bytes > most
            && let Some((greedy, all)) =
                self.readers.iter().max_by_key(|(it, all)| (all.bytes, **it == reader))
            && let Some(newest) = all.each.keys().next_back()
        {
            self.remove(*greedy, *newest);
        }
        (self.serial, cut)
    }

    fn remove(&mut self, reader: Principal, serial: u64) {
        let Some(own) = self.readers.get_mut(&reader) else { return };
        let bytes = own.each.remove(&serial).map_or(0, |(bytes, _)| bytes);
        own.bytes -= bytes;
        self.bytes -= bytes;
        if own.each.is_empty() {
            self.readers.remove(&reader);
        }
    }
}

struct Holding<'a>(&'a Mutex<Held>, Principal, u64);

impl Drop for Holding<'_> {
    fn drop(&mut self) {
        self.0.lock().remove(self.1, self.2);
    }
}

impl SlowReaders {
    pub fn new(most_bytes: u32) -> Self {
        Self { most_bytes: most_bytes as usize, held: Mutex::default(), in_grace: Mutex::default() }
    }

    /// Runs beside the sending of a response, and ends only if there is no room to wait for its
    /// reader. One response always fits. It stops counting as an answer that is being built.
    pub async fn overflow(&self, bytes: impl Fn() -> usize) -> io::Error {
        let reader = halyard_budget::principal().unwrap_or_else(|| Principal::named("anyone"));
        let Some(first) = self.hold_first(reader, bytes().min(FIRST_BYTES)) else {
            return io::Error::other("the client has too many responses to read");
        };
        tokio::time::sleep(GRACE).await;
        drop(first);
        let bytes = bytes().min(self.most_bytes);
        halyard_budget::release();
        if bytes == 0 {
            return std::future::pending().await;
        }
        let (serial, cut) = self.held.lock().add(reader, bytes, self.most_bytes);
        let _holding = Holding(&self.held, reader, serial);
        _ = cut.await;
        io::Error::other("too many clients are slow to read")
    }

    fn hold_first(&self, reader: Principal, bytes: usize) -> Option<Holding<'_>> {
        let mut held = self.in_grace.lock();
        let fits = held.readers.get(&reader).map_or(0, |own| own.bytes) + bytes <= MOST_FIRST_BYTES;
        fits.then(|| Holding(&self.in_grace, reader, held.add(reader, bytes, usize::MAX).0))
    }
}

/// Pieces that responses share are not counted.
pub fn unshared(pieces: &[Bytes]) -> usize {
    pieces.iter().filter(|piece| piece.is_unique()).map(Bytes::len).sum()
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::timeout;

    use super::*;

    async fn response(readers: &SlowReaders, user: &str, bytes: usize) -> io::Error {
        let sending = async {
            halyard_budget::answer_for(Principal::named(user));
            readers.overflow(|| bytes).await
        };
        halyard_budget::Resources::default().on_a_tab(sending).await
    }

    #[tokio::test(start_paused = true)]
    async fn whoever_holds_the_most_gives_way_with_their_newest_response() {
        let readers = SlowReaders::new(100);
        let mut eves = [(); 10].map(|()| Box::pin(response(&readers, "eve", 10)));
        for eves in &mut eves {
            assert!(timeout(2 * GRACE, eves).await.is_err());
        }
        let mut anns = Box::pin(response(&readers, "ann", 15));
        assert!(timeout(2 * GRACE, &mut anns).await.is_err());
        for (place, eves) in eves.iter_mut().enumerate() {
            assert_eq!(timeout(GRACE, eves).await.is_ok(), place >= 8);
        }
        assert!(timeout(2 * GRACE, response(&readers, "eve", 10)).await.is_ok());
        assert!(timeout(2 * GRACE, &mut anns).await.is_err());
        drop((eves, anns));
        let held = readers.held.lock();
        assert_eq!((held.bytes, held.readers.len()), (0, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_cannot_pile_up_small_responses_within_their_grace() {
        let readers = SlowReaders::new(u32::MAX);
        let eves = || Box::pin(response(&readers, "eve", FIRST_BYTES));
        let mut held = Vec::from_iter((0..MOST_FIRST_BYTES / FIRST_BYTES).map(|_| eves()));
        assert!(held.iter_mut().all(|it| it.now_or_never().is_none()));
        assert!(eves().now_or_never().is_some());
        assert!(response(&readers, "ann", FIRST_BYTES).now_or_never().is_none());
        held.pop();
        assert!(eves().now_or_never().is_none());
    }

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
