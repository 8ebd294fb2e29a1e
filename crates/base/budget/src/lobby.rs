//! Where returning devices wait before their users are loaded.
//!
//! One that waits here costs nothing, and leaves nothing to do if it hangs up. A write whose sender
//! must be loaded is then behind one roomful at most. The places halve with each roomful that ends
//! while writes are late or loads are slow, and double with each that does not.

use std::{f32::consts::LN_2, pin::pin, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

const MOST_PLACES: f32 = 256.0;
const FEWEST_PLACES: f32 = 16.0;
/// Are added to the fewest, so that a lasting overload does not keep devices out.
const PLACES_PER_SECOND_WAITED: f32 = 4.0;
/// A huge account, or one that needs a dead partition, goes on without keeping others out.
const LONGEST_IN_PLACE: Duration = Duration::from_secs(1);
/// A load that took longer waited for a partition that was down, and not in a queue.
const LONGEST_QUEUE: Duration = Duration::from_secs(10);

pub struct Lobby {
    free: Semaphore,
    size: Mutex<Size>,
    writes_are_late: fn() -> bool,
}

struct Size {
    /// Its whole part is the number of permits, free or taken.
    places: f32,
    /// How many of the next steps go down, for loads that were slow.
    owed_steps: u8,
}

impl Default for Lobby {
    fn default() -> Self {
        let free = Semaphore::new(MOST_PLACES as usize);
        let size = Mutex::new(Size { places: MOST_PLACES, owed_steps: 0 });
        Self { free, size, writes_are_late: crate::writes_are_late }
    }
}

impl Lobby {
    pub async fn in_turn<T>(&self, load: impl Future<Output = T>) -> T {
        let (came, mut load) = (Instant::now(), pin!(load));
        let place = self.free.acquire().await.expect("it is never closed");
        let fewest = FEWEST_PLACES + PLACES_PER_SECOND_WAITED * came.elapsed().as_secs_f32();
        let done = timeout(LONGEST_IN_PLACE, &mut load).await;
        place.forget();
        self.free.add_permits(self.successors(fewest));
        if let Ok(done) = done {
            return done;
        }
        let (left, done) = (Instant::now(), load.await);
        let owed = &mut self.size.lock().owed_steps;
        *owed = owed.saturating_add(if left.elapsed() < LONGEST_QUEUE { 2 } else { 0 });
        done
    }

    /// How many may follow one that has left its place.
    fn successors(&self, fewest: f32) -> usize {
        let writes_are_late = (self.writes_are_late)();
        let Size { places, owed_steps } = &mut *self.size.lock();
        let (before, shrinks) = (*places as usize, writes_are_late || *owed_steps > 0);
        *owed_steps = owed_steps.saturating_sub(1);
        *places = MOST_PLACES.min(*places + if shrinks && *places > fewest { -LN_2 } else { LN_2 });
        1 + *places as usize - before
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    thread_local!(static IS_LATE: Cell<bool> = const { Cell::new(true) });

    /// How many of a crowd, whose loads take 100 ms, are loaded in each second.
    async fn loaded_by_second(late_for_s: usize) -> Vec<usize> {
        let lobby = Lobby { writes_are_late: || IS_LATE.get(), ..Lobby::default() };
        let began = Instant::now();
        let load = async || {
            sleep(Duration::from_millis(100)).await;
            let second = began.elapsed().as_secs() as usize;
            IS_LATE.set(second < late_for_s);
            second
        };
        let crowd = join_all((0..8000).map(|_| lobby.in_turn(load())));
        let seconds = tokio::task::unconstrained(crowd).await;
        seconds.chunk_by(usize::eq).map(<[_]>::len).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_slows_down_for_as_long_as_writes_are_late_but_is_never_kept_out() {
        let loaded = loaded_by_second(3).await;
        assert!(matches!(loaded[..], [_, ..300, ..300, 1500..2600, 2400..2600, ..]), "{loaded:?}");
        assert!(loaded_by_second(usize::MAX).await.len() < 20);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_store_gets_no_long_queue() {
        let (lobby, store) = (Lobby::default(), Semaphore::new(1));
        let load = async || {
            let (began, _turn) = (Instant::now(), store.acquire().await);
            sleep(Duration::from_millis(8)).await;
            began.elapsed()
        };
        let crowd = join_all((0..3000).map(|_| lobby.in_turn(load())));
        let longest = tokio::task::unconstrained(crowd).await.into_iter().max().unwrap();
        assert!(longest < 4 * LONGEST_IN_PLACE, "{longest:?}");
    }
}
