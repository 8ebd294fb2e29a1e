//! When a transaction may start. Each costs a signature and a request, and the node that sends them
//! also serves clients.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::Semaphore,
    task::yield_now,
    time::{Instant, sleep_until},
};

/// A near peer answers too soon for anything to gather meanwhile.
const SHORTEST_REST: Duration = Duration::from_millis(50);
const LONGEST_REST: Duration = Duration::from_millis(500);
/// For each destination that rests, so that all of them start about 2,500 transactions a second.
const REST_FOR_EACH: Duration = Duration::from_micros(400);
const STARTS_AT_ONCE: usize = 16;

pub struct Pace {
    starts: Semaphore,
    /// Each resting destination holds a clone.
    resting: Arc<()>,
}

impl Default for Pace {
    fn default() -> Self {
        Self { starts: Semaphore::new(STARTS_AT_ONCE), resting: Arc::default() }
    }
}

impl Pace {
    /// One event may wake thousands of destinations. Clients' requests get in between them.
    pub async fn take_turn(&self) {
        let _place = self.starts.acquire().await;
        yield_now().await;
    }

    /// Lets more gather after a transaction that was not full.
    pub async fn rest(&self, started: Instant) {
        let resting = self.resting.clone();
        let rest = REST_FOR_EACH * Arc::strong_count(&resting) as u32;
        sleep_until(started + rest.clamp(SHORTEST_REST, LONGEST_REST)).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;

    use super::*;

    /// The fewest that a destination starts in ten seconds, and how many all do.
    async fn transactions(destinations: usize) -> (usize, usize) {
        let (pace, end) = (Arc::new(Pace::default()), Instant::now() + Duration::from_secs(10));
        let all = std::iter::repeat_n(pace, destinations).map(|pace| async move {
            let mut count = 0;
            while Instant::now() < end {
                pace.take_turn().await;
                pace.rest(Instant::now()).await;
                count += 1;
            }
            count
        });
        let counts = JoinSet::from_iter(all).join_all().await;
        (*counts.iter().min().unwrap(), counts.iter().sum())
    }

    #[tokio::test(start_paused = true)]
    async fn many_busy_servers_get_fewer_transactions_each_but_two_a_second() {
        assert_eq!(transactions(39).await.0, 200);
        assert!(transactions(1000).await.1 < 27_000);
        assert_eq!(transactions(3000).await.0, 20);
    }
}
