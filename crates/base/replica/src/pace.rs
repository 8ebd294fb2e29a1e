//! How a busy group keeps to the cluster's [schedule](halyard_schedule).
//!
//! An entry costs its replicas eight messages and three syncs, however little it holds. So a leader
//! in a busy cluster waits for the next beat, and the news that an entry is committed waits to
//! travel with the next entry. Such entries of all a node's groups share one sync.

mod pulse;

use std::{sync::Arc, time::Duration};

use futures::{Stream, StreamExt, stream};
use halyard_schedule::Beats;
use openraft::raft::AppendEntriesRequest;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

pub use self::pulse::{Pulse, TICK};
use crate::types::Types;

/// How long after its beat an entry is still expected.
const GRACE: Duration = Duration::from_millis(4);

/// When the leader means to propose again, if it has said so.
#[derive(Clone, Default)]
pub struct Pace(Arc<Mutex<Option<NextEntry>>>);

#[derive(Clone, Copy)]
struct NextEntry {
    at: Instant,
    /// `None` unless it waits for a beat.
    beats: Option<Beats>,
}

/// What an append tells a follower about its leader's pace.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Cue {
    schedule: halyard_schedule::Cue,
    is_on_beat: bool,
}

type Request = AppendEntriesRequest<Types>;

impl Pace {
    pub fn keep_to_beat(&self, pulse: &Pulse) {
        let beats = pulse.schedule.beats(Instant::now().into_std());
        *self.0.lock() = beats.map(|it| NextEntry { at: it.next.into(), beats });
    }

    pub fn hold_commit_notices(&self) {
        *self.0.lock() = Some(NextEntry { at: Instant::now() + TICK, beats: None });
    }

    /// `Some` while the group's entries keep to them.
    pub fn beats(&self) -> Option<Beats> {
        self.0.lock().filter(|next| next.at > Instant::now())?.beats
    }

    pub fn cue(&self, pulse: &Pulse) -> Cue {
        let schedule = pulse.schedule.cue(Instant::now().into_std());
        Cue { schedule, is_on_beat: self.beats().is_some() }
    }

    pub fn follow(&self, cue: Cue, pulse: &Pulse) {
        let now = Instant::now().into_std();
        pulse.schedule.hear(cue.schedule, now);
        // This node may lead nothing, and so have heard no period from the log.
        let beats = pulse.schedule.beats_of(cue.schedule, now).filter(|_| cue.is_on_beat);
        *self.0.lock() =
            beats.map(|beats| NextEntry { at: (now + beats.period).into(), beats: Some(beats) });
    }

    /// Leaves out each empty append that the next beat's append replaces.
    pub fn merge_commit_notices(
        self,
        requests: impl Stream<Item = Request> + Unpin,
    ) -> impl Stream<Item = Request> {
        stream::unfold((self, requests.fuse()), |(pace, mut requests)| async move {
            let mut request = requests.next().await?;
            let expected = pace.0.lock().map(|next| next.at + GRACE);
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
    use halyard_schedule::LONGEST_PERIOD;
    use halyard_wire::Network;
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
                let pulse = Pulse::new(&Network::new(&[0; 32], "here"));
                pulse.schedule.set_period(LONGEST_PERIOD);
                pace.keep_to_beat(&pulse);
            }
            let requests = stream::iter([0, 1, 0].map(request)).chain(stream::pending());
            let sent = pace.merge_commit_notices(requests).map(|request| request.entries.len());
            let sent: Vec<_> =
                sent.take_until(tokio::time::sleep(2 * LONGEST_PERIOD)).collect().await;
            assert_eq!(sent, expected);
        }
    }
}
