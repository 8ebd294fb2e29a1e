//! The beat on which a busy group makes its entries.
//!
//! An entry costs its replicas eight messages and three syncs, however little it holds. So a leader
//! with several writers waits for the next beat, and the news that an entry is committed waits to
//! travel with the next entry. Beats follow the wall clock, so that the groups of nodes whose clocks
//! agree also share their syncs and packets. Nothing else depends on that.

mod pulse;

use std::{sync::Arc, time::Duration};

use futures::{Stream, StreamExt, stream};
use openraft::raft::AppendEntriesRequest;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use self::pulse::next_multiple;
pub use self::pulse::{Pulse, TICK};
use crate::types::Types;

const BEAT: Duration = Duration::from_millis(8);
/// How long after its beat an entry is still expected.
const GRACE: Duration = Duration::from_millis(2);

/// When the leader means to propose again, if it has said so.
#[derive(Clone, Default)]
pub struct Pace(Arc<Mutex<Option<Instant>>>);

type Request = AppendEntriesRequest<Types>;

impl Pace {
    /// A busy node skips every other beat, which saves it a quarter of its work.
    pub fn keep_to_beat(&self, is_busy: bool) -> Instant {
        *self.0.lock().insert(next_multiple(if is_busy { 2 * BEAT } else { BEAT }))
    }

    pub fn expect_entry_soon(&self) {
        *self.0.lock() = Some(Instant::now() + BEAT);
    }

    /// Leaves out each empty append that the next beat's append replaces.
    pub fn merge_commit_notices(
        self,
        requests: impl Stream<Item = Request> + Unpin,
    ) -> impl Stream<Item = Request> {
        stream::unfold((self, requests.fuse()), |(pace, mut requests)| async move {
            let mut request = requests.next().await?;
            let expected = pace.0.lock().map(|beat| beat + GRACE);
            while request.entries.is_empty()
                && let Some(deadline) = expected.filter(|deadline| *deadline > Instant::now())
                && let Ok(Some(later)) = timeout_at(deadline, requests.next()).await
            {
                request = later;
            }
            Some((request, (pace, requests)))
        })
    }
}

#[cfg(test)]
mod tests {
    use openraft::EntryPayload;

    use super::*;
    use crate::types::{Entry, LogId, Vote};

    fn request(entries: usize) -> Request {
        let entry = Entry { log_id: LogId::new_term_index(1, 0), payload: EntryPayload::Blank };
        let entries = vec![entry; entries];
        Request { vote: Vote::new(1, 1), prev_log_id: None, entries, leader_commit: None }
    }

    #[tokio::test(start_paused = true)]
    async fn an_empty_append_gives_way_only_to_one_that_comes_by_the_beat() {
        for (is_paced, expected) in [(false, vec![0, 1, 0]), (true, vec![1, 0])] {
            let pace = Pace::default();
            if is_paced {
                pace.keep_to_beat(false);
            }
            let requests = stream::iter([0, 1, 0].map(request)).chain(stream::pending());
            let sent = pace.merge_commit_notices(requests).map(|request| request.entries.len());
            let sent: Vec<_> = sent.take_until(tokio::time::sleep(2 * BEAT)).collect().await;
            assert_eq!(sent, expected);
        }
    }
}
