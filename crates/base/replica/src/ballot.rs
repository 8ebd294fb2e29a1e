//! Keeps a replica from undoing an election that is waiting for a disk.
//!
//! Raft's timeouts are fixed, and run while a vote is being synced. On a slow disk they are over
//! before the vote has left. Every campaign begins with a pre-vote, so a replica neither asks for
//! one nor answers one until its own vote is on disk and the winner has had time to speak.

use std::time::Duration;

use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};

use crate::pace::TICK;

/// A disk that takes longer over a vote loses an election to the timeouts of quicker ones.
pub const SLOW_SYNC: Duration = Duration::from_millis(150);

#[derive(Clone, Default)]
pub struct Ballot(watch::Sender<Stage>);

#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Open,
    Syncing,
    /// The grace is about nothing on a quick disk, so that its elections are not slowed.
    Closed {
        until: Instant,
        grace: Duration,
    },
}

/// Closes the ballot also if the call that asked for the vote is dropped.
struct Casting<'a> {
    ballot: &'a Ballot,
    began: Instant,
}

impl Drop for Casting<'_> {
    fn drop(&mut self) {
        let grace = self.began.elapsed().min(TICK);
        self.ballot.0.send_replace(Stage::Closed { until: Instant::now() + grace, grace });
    }
}

impl Ballot {
    /// Runs the write of a vote.
    pub async fn cast<T>(&self, sync: impl Future<Output = T>) -> T {
        self.0.send_replace(Stage::Syncing);
        let _closes = Casting { ballot: self, began: Instant::now() };
        sync.await
    }

    /// Leaves another replica this long to ask for our vote.
    pub fn give_way(&self, time: Duration) {
        let until = Instant::now() + time;
        self.0.send_modify(|stage| {
            if !matches!(stage, Stage::Syncing) {
                *stage = Stage::Closed { until, grace: Duration::ZERO };
            }
        });
    }

    pub async fn until_free_to_answer(&self) {
        self.until_free().await;
    }

    /// After a split vote both candidates are overdue, and must not begin together again.
    pub async fn until_free_to_ask(&self) {
        while let Some(grace) = self.until_free().await {
            sleep(grace.mul_f32(2.0 * rand::random::<f32>())).await;
        }
    }

    /// If it had to wait, returns the grace.
    async fn until_free(&self) -> Option<Duration> {
        let (mut stages, mut waited) = (self.0.subscribe(), None);
        loop {
            let stage = *stages.borrow_and_update();
            match stage {
                Stage::Syncing => drop(stages.changed().await),
                Stage::Closed { until, grace } if until > Instant::now() => {
                    waited = Some(grace);
                    tokio::select! {
                        () = sleep_until(until) => {}
                        _ = stages.changed() => {}
                    }
                }
                _ => return waited,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a pre-vote that is due as a sync begins is answered, and asked for.
    async fn free_after(ballot: &Ballot, sync_ms: u64) -> (u128, u128) {
        let began = Instant::now();
        let ((), answered, asked) = tokio::join!(
            biased;
            ballot.cast(sleep(Duration::from_millis(sync_ms))),
            async { (ballot.until_free_to_answer().await, began.elapsed().as_millis()).1 },
            async { (ballot.until_free_to_ask().await, began.elapsed().as_millis()).1 },
        );
        (answered, asked)
    }

    #[tokio::test(start_paused = true)]
    async fn pre_votes_wait_for_the_disk_and_little_more() {
        for (sync_ms, free) in [(2, 4), (800, 900)] {
            let (answered, asked) = free_after(&Ballot::default(), sync_ms).await;
            assert_eq!(answered, free);
            assert!((free..=free + 1 + 2 * u128::from(sync_ms).min(100)).contains(&asked));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn giving_way_ends_with_the_vote_for_the_successor() {
        let ballot = Ballot::default();
        ballot.give_way(Duration::from_secs(2));
        assert_eq!(free_after(&ballot, 2).await.0, 4);
    }
}
