//! The newest stretch of the log, in memory, and the frontier at its end.
//!
//! The log, a relay and a worker each keep one. It is bounded, so a reader that is too far behind
//! is told so and starts again from a frontier.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use halyard_model::{Frontier, MapChange, Passenger, Position, Record};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::{
    Batch, Update,
    calls::{Followed, MapNews, Mark, Run},
};

/// About 20 s of the peak load in `workloads/tern.toml`.
const KEPT_BYTES: usize = 32 << 20;
/// Keeps a reader that is catching up from filling the quick lane.
const REPLY_BYTES: usize = 1 << 20;
/// A source that has had no beat for this long sends its readers elsewhere.
const BEAT_WAIT: Duration = Duration::from_secs(1);
/// At least 15 s of them. A node that has missed more gets the whole map.
const KEPT_MAP_CHANGES: usize = 64;

#[derive(Clone)]
pub struct Tail(watch::Sender<Stretch>);

struct Stretch {
    frontier: Arc<Frontier>,
    runs: VecDeque<Kept>,
    /// Whatever was ordered before this moment has arrived.
    whole_at: Instant,
    bytes: usize,
    beats: u64,
    map_changes: VecDeque<Arc<MapChange>>,
}

struct Kept {
    /// The position just before the run.
    before: Position,
    ordered_after: Instant,
    run: Run,
}

impl Tail {
    pub fn new(frontier: Arc<Frontier>) -> Self {
        Self(watch::Sender::new(Stretch::empty(frontier, 0)))
    }

    pub fn frontier(&self) -> Arc<Frontier> {
        self.0.borrow().frontier.clone()
    }

    /// Jumps to `frontier`, forgetting all records.
    pub fn restart(&self, frontier: Arc<Frontier>) {
        self.0.send_modify(|stretch| {
            *stretch = Stretch::empty(frontier, stretch.beats);
        });
    }

    /// Adds `runs`, which lead from the present frontier to `frontier`.
    pub fn extend(&self, runs: impl IntoIterator<Item = Run>, frontier: Arc<Frontier>) {
        self.0.send_modify(|stretch| {
            let mut before = stretch.frontier.position;
            for run in runs.into_iter().filter(|run| !run.is_empty()) {
                let after = Position(before.0 + run.len() as u64);
                stretch.bytes += bytes_of(&run);
                stretch.note_map_changes(&run);
                stretch.runs.push_back(Kept { before, ordered_after: stretch.whole_at, run });
                before = after;
            }
            assert_eq!(before, frontier.position, "the records do not lead to the frontier");
            stretch.frontier = frontier;
            while stretch.bytes > KEPT_BYTES
                && let Some(oldest) = stretch.runs.pop_front()
            {
                stretch.bytes -= bytes_of(&oldest.run);
            }
        });
    }

    /// Adds a source's reply to a call made at `asked`. No runs are a beat.
    pub(crate) fn take_reply(&self, runs: Vec<Run>, asked: Instant) {
        let is_cut_short = runs.iter().map(bytes_of).sum::<usize>() >= REPLY_BYTES;
        if runs.is_empty() {
            self.beat();
        } else {
            let mut frontier = self.frontier();
            let advancing = Arc::make_mut(&mut frontier);
            runs.iter().flat_map(|run| &run[..]).for_each(|record| advancing.advance(record));
            self.extend(runs, frontier);
        }
        if !is_cut_short {
            self.0.send_if_modified(|stretch| {
                stretch.whole_at = asked;
                false
            });
        }
    }

    /// What a node lacks whose map has `version`.
    pub fn map_news(&self, version: u64) -> MapNews {
        let Stretch { frontier, map_changes, .. } = &*self.0.borrow();
        let missed = map_changes.iter().filter(|change| change.version > version);
        match missed.clone().count() as u64 == frontier.map.version.saturating_sub(version) {
            true => MapNews::Changes(missed.cloned().collect()),
            false => MapNews::Whole(frontier.map.clone()),
        }
    }

    /// Tells waiting readers that a quorum has just confirmed that there is nothing new.
    pub fn beat(&self) {
        self.0.send_modify(|stretch| stretch.beats += 1);
    }

    /// Waits for records after `mark`, or for a beat that comes after this call. `None` means
    /// neither came, so this source may be cut off and must not say "nothing changed".
    pub async fn follow(&self, mark: Mark) -> Option<Followed> {
        let mut watching = self.0.subscribe();
        let beats = watching.borrow().beats;
        let news = watching.wait_for(|stretch| stretch.beats != beats || stretch.is_past(mark));
        let stretch = timeout(BEAT_WAIT, news).await.ok()?.ok()?;
        let Some(runs) = stretch.runs_after(mark) else { return Some(Followed::Trimmed) };
        let mut bytes = 0;
        let fitting = runs.map(|kept| &kept.run).take_while(|run| {
            let fits = bytes < REPLY_BYTES;
            bytes += bytes_of(run);
            fits
        });
        Some(Followed::Runs(fitting.cloned().collect()))
    }

    /// Waits until the tail has moved on from `mark`.
    pub(crate) async fn after(&self, mark: Mark) -> Update {
        let mut watching = self.0.subscribe();
        let moved = watching.wait_for(|stretch| Mark::from(&*stretch.frontier) != mark);
        let stretch = moved.await.expect("this tail holds the sender");
        let frontier_after = stretch.frontier.clone();
        let mut kept = stretch.runs_after(mark).into_iter().flatten().peekable();
        let Some(&&Kept { ordered_after, .. }) = kept.peek() else {
            return Update::Restart(frontier_after);
        };
        let runs = kept.map(|kept| kept.run.clone()).collect();
        Update::Batch(Batch { runs, ordered_after, frontier_after })
    }

    pub(crate) async fn reach(&self, mark: Mark) -> Arc<Frontier> {
        let mut watching = self.0.subscribe();
        let reached = watching.wait_for(|Stretch { frontier, .. }| {
            mark.fits(frontier) && frontier.position >= mark.position
        });
        reached.await.expect("this tail holds the sender").frontier.clone()
    }
}

impl Stretch {
    fn empty(frontier: Arc<Frontier>, beats: u64) -> Self {
        let (runs, map_changes) = Default::default();
        Self { frontier, runs, whole_at: Instant::now(), bytes: 0, beats, map_changes }
    }

    fn note_map_changes(&mut self, run: &Run) {
        for record in &run[..] {
            if let Record::MapChange(change) = record {
                self.map_changes.push_back(change.clone());
            }
        }
        self.map_changes.drain(..self.map_changes.len().saturating_sub(KEPT_MAP_CHANGES));
    }

    fn is_past(&self, mark: Mark) -> bool {
        mark.fits(&self.frontier) && self.frontier.position > mark.position
    }

    fn runs_after(&self, mark: Mark) -> Option<impl Iterator<Item = &Kept>> {
        let first = if self.is_past(mark) {
            self.runs.binary_search_by_key(&mark.position, |kept| kept.before).ok()?
        } else {
            mark.fits(&self.frontier).then_some(self.runs.len())?
        };
        Some(self.runs.range(first..))
    }
}

/// Roughly the memory that a run takes.
fn bytes_of(run: &Run) -> usize {
    let owned = |record: &Record| match record {
        Record::Commit(commit) => {
            size_of_val(&commit.users[..]) + commit.body.as_ref().map_or(0, Passenger::bytes)
        }
        Record::Typing(typing) => typing.room.as_str().len() + typing.user.as_str().len(),
        Record::MapChange(change) => 256 * change.entries(),
        Record::Reign(_) => 0,
    };
    size_of_val(&run[..]) + run.iter().map(owned).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};
    use halyard_model::{ClusterMap, CommitRecord, Epoch, Era, Hint, PartitionId, Placement};

    use super::*;

    fn empty_tail() -> Tail {
        let map = ClusterMap { partitions: vec![Placement::default()], ..ClusterMap::default() };
        Tail::new(Arc::new(Frontier::new(Epoch(1), Arc::new(map))))
    }

    fn mark(position: u64) -> Mark {
        Mark { era: Era(1), position: Position(position) }
    }

    fn push(tail: &Tail, users: usize) -> Run {
        let mut frontier = (*tail.frontier()).clone();
        let recorded = frontier.partitions[0].commit;
        let record = Record::Commit(CommitRecord {
            partition: PartitionId(0),
            commit: recorded.next(),
            recorded,
            room: None,
            users: vec![Hint(0); users],
            outgoing: false,
            body: None,
        });
        frontier.advance(&record);
        let run = Run::from([record]);
        tail.extend([run.clone()], Arc::new(frontier));
        run
    }

    #[test]
    fn a_node_gets_the_changes_that_it_missed_or_else_the_whole_map() {
        let tail = empty_tail();
        let mut changes = Vec::new();
        for _ in 0..=KEPT_MAP_CHANGES {
            let mut frontier = (*tail.frontier()).clone();
            let change = Arc::new(MapChange::between(&frontier.map, &frontier.map));
            let record = Record::MapChange(change.clone());
            frontier.advance(&record);
            tail.extend([Run::from([record])], Arc::new(frontier));
            changes.push(change);
        }
        assert_eq!(tail.map_news(0), MapNews::Whole(tail.frontier().map.clone()));
        assert_eq!(tail.map_news(1), MapNews::Changes(changes[1..].into()));
        assert_eq!(tail.map_news(1000), MapNews::Changes(Vec::new()));
    }

    #[tokio::test]
    async fn only_a_beat_after_the_call_says_that_nothing_is_new() {
        let tail = empty_tail();
        tail.beat();
        let mut following = tail.follow(mark(0)).boxed();
        assert!(poll!(&mut following).is_pending());
        tail.beat();
        assert_eq!(following.await, Some(Followed::Runs(Vec::new())));
        assert_eq!(tail.follow(mark(0)).await, None);
    }

    #[tokio::test]
    async fn a_reader_ahead_of_its_source_gets_only_what_follows_its_mark() {
        let tail = empty_tail();
        let mut following = tail.follow(mark(1)).boxed();
        push(&tail, 0);
        assert!(poll!(&mut following).is_pending());
        let second = push(&tail, 0);
        assert_eq!(following.await, Some(Followed::Runs(vec![second])));
    }

    #[tokio::test]
    async fn a_reader_behind_the_tail_is_told_and_one_within_it_gets_bounded_replies() {
        let tail = empty_tail();
        let runs: Vec<_> = (0..40).map(|_| push(&tail, REPLY_BYTES / size_of::<Hint>())).collect();
        assert_eq!(tail.follow(mark(0)).await, Some(Followed::Trimmed));
        assert!(matches!(tail.after(mark(0)).await, Update::Restart(_)));
        assert!(tail.follow(mark(30)).await == Some(Followed::Runs(vec![runs[30].clone()])));
    }

    #[tokio::test(start_paused = true)]
    async fn records_count_as_no_newer_than_the_last_call_that_left_nothing_behind() {
        let (source, tail, mut asked) = (empty_tail(), empty_tail(), Vec::new());
        for users in [0, REPLY_BYTES / size_of::<Hint>(), 0, 0] {
            tokio::time::advance(Duration::from_secs(1)).await;
            asked.push(Instant::now());
            tail.take_reply(vec![push(&source, users)], Instant::now());
        }
        for (position, call) in [(1, 0), (2, 0), (3, 2)] {
            let Update::Batch(batch) = tail.after(mark(position)).await else { panic!("trimmed") };
            assert_eq!(batch.ordered_after, asked[call]);
        }
    }

    #[tokio::test]
    async fn a_reader_from_another_epoch_must_start_again() {
        let tail = empty_tail();
        push(&tail, 0);
        let mut following = tail.follow(Mark { era: Era(2), ..mark(0) }).boxed();
        assert!(poll!(&mut following).is_pending());
        tail.beat();
        assert_eq!(following.await, Some(Followed::Trimmed));
    }
}
