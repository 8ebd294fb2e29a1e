//! A shift's queues take turns to be read, so that more partitions make fuller reads and not more.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const BETWEEN_TURNS: Duration = Duration::from_millis(8);
const LONGEST_WAIT: Duration = Duration::from_millis(250);

/// When the next turn is.
#[derive(Default)]
pub struct Turns(Mutex<Option<Instant>>);

impl Turns {
    pub async fn wait(&self) {
        let now = Instant::now();
        let turn = {
            let mut next = self.0.lock();
            let turn = next.unwrap_or(now).clamp(now, now + LONGEST_WAIT);
            *next = Some(turn + BETWEEN_TURNS);
            turn
        };
        if turn > now {
            sleep_until(turn).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lone_queue_is_read_at_once_and_none_of_a_crowd_waits_for_long() {
        let turns = Turns::default();
        let wait_ms = async |_| {
            let began = Instant::now();
            turns.wait().await;
            began.elapsed().as_millis()
        };
        let waits = join_all((0..1000).map(wait_ms)).await;
        assert_eq!([0, 1, 30, 999].map(|nth| waits[nth]), [0, 8, 240, 250]);
        tokio::time::sleep(BETWEEN_TURNS).await;
        assert_eq!(wait_ms(0).await, 0);
    }
}
