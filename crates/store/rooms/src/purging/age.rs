//! Says which events are old.
//!
//! A purge cannot be undone, any clock may be wrong, and an event's date is only its author's word.
//! So a partition counts its *running time*: the sum of the waits that a worker measured between
//! its notes. That never runs faster than real time, and stands still while the partition does.

use halyard_history::Place;
use halyard_model::{CommitNo, Result};
use halyard_partition::{Rows, Table, TableNo, Txn};
use halyard_protocol::purging::CountTime;

/// A row's commit was made at the running time in its key. Its value is the latest date that the
/// clock had shown at any note by then.
const NOTES: Table<(u64,), u64> = Table::new(TableNo::TimeNotes);
/// Each note's date less its running time is a *start*, at which the count may have begun. The first
/// row from a running time on has the earliest start of the notes from then on.
const STARTS: Table<(u64,), u64> = Table::new(TableNo::EarliestStarts);

const HOUR_MS: u64 = 3600 * 1000;
const DAY_MS: u64 = 24 * HOUR_MS;

/// Of an event with this arrival and date. `None` is for one that goes with the next.
pub trait IsOld: Fn(Place, u64) -> Option<bool> + Copy {}
impl<F: Fn(Place, u64) -> Option<bool> + Copy> IsOld for F {}

/// What one purge deletes.
#[derive(Clone, Copy)]
pub struct Age<F> {
    pub is_old: F,
    /// An event that arrives later is old if it is dated before this.
    pub before_ms: u64,
}

fn running_ms(rows: &Rows) -> Option<u64> {
    Some(NOTES.scan(rows, ()).next_back()?.key.0)
}

pub fn count_time(txn: &mut Txn, count: CountTime, now_ms: u64) -> Result<u64> {
    let last = NOTES.scan(txn, ()).next_back();
    let (last_ms, latest_ms) = last.map_or((0, 0), |row| (row.key.0, row.value));
    // A wait that began before another's note would be counted twice.
    let waited_ms = if count.after_ms == last_ms { count.waited_ms } else { 0 };
    let running_ms = last_ms + waited_ms.max(1);
    NOTES.put(txn, (running_ms,), &latest_ms.max(now_ms));

    let start_ms = now_ms.saturating_sub(running_ms);
    let later = STARTS.scan(txn, ()).rev().take_while(|row| row.value >= start_ms);
    Vec::from_iter(later).into_iter().for_each(|row| STARTS.delete(txn, row.key));
    STARTS.put(txn, (running_ms,), &start_ms);
    Ok(running_ms)
}

/// The running time and the commit of the last note that is so old.
fn note_before(rows: &Rows, age_ms: u64) -> Option<(u64, CommitNo)> {
    let then = NOTES.range(rows, ..=(running_ms(rows)?.saturating_sub(age_ms),)).next_back()?;
    Some((then.key.0, then.commit))
}

/// Whether the partition has run for so long since that commit.
pub fn has_run_for(rows: &Rows, time_ms: u64, since: CommitNo) -> bool {
    note_before(rows, time_ms).is_some_and(|(_, noted)| since <= noted)
}

/// The earliest date that any note of the last `over_ms` gives the newest one.
pub fn counted_ms(rows: &Rows, over_ms: u64) -> Option<u64> {
    let noted_ms = note_before(rows, over_ms).map_or(0, |(noted_ms, _)| noted_ms);
    Some(STARTS.range(rows, (noted_ms,)..).next()?.value + running_ms(rows)?)
}

/// An event has outlived a lifetime once it has been here for so much running time.
///
/// Some are older than that shows: fetched history, what a move brought by the commit `moved`, and
/// what came before the first note. Their dates count too, if every note of the last lifetime agrees.
pub fn has_outlived(
    rows: &Rows,
    lifetime_ms: u64,
    moved: Option<CommitNo>,
) -> Option<Age<impl IsOld + use<>>> {
    let now_ms = counted_ms(rows, lifetime_ms)?;
    let before_ms = now_ms.saturating_sub(lifetime_ms);
    let came_by = note_before(rows, lifetime_ms).map(|(_, commit)| commit);
    let uncounted = NOTES.scan(rows, ()).next().map(|row| row.commit).max(moved);
    let is_old = move |place: Place, written_ms: u64| {
        let is_dated = place.index < 0 || Some(place.commit) <= uncounted;
        let is_old = Some(place.commit) <= came_by || (is_dated && written_ms < before_ms);
        // Fetched history that is dated far ahead must not give all after it another lifetime.
        (is_old || place.index >= 0 || written_ms < now_ms + DAY_MS).then_some(is_old)
    };
    Some(Age { is_old, before_ms })
}

/// Whether an event was written, or had reached us, before a date that an operator named. History is
/// purged in order, so one that is dated over a day ahead must not keep all later ones.
pub fn is_before(rows: &Rows, time_ms: u64, now_ms: u64) -> Age<impl IsOld + use<>> {
    // A note must be that old by its date and by the count, which is up to an hour behind.
    let ago_ms = (now_ms + 1).checked_sub(time_ms).map(|it| it.saturating_sub(HOUR_MS));
    let then_ms = running_ms(rows).zip(ago_ms).map_or(0, |(now, ago)| now.saturating_sub(ago));
    let then = NOTES.range(rows, ..=(then_ms,)).rfind(|row| row.value < time_ms);
    let came_by = then.map(|row| row.commit);
    let is_old = move |place: Place, written_ms: u64| {
        let is_old = Some(place.commit) <= came_by || written_ms < time_ms;
        (is_old || written_ms < now_ms + DAY_MS).then_some(is_old)
    };
    Age { is_old, before_ms: time_ms.min(now_ms + 1) }
}

#[cfg(test)]
mod tests {
    use halyard_partition::testing::MemoryPartition;
    use halyard_protocol::PARTITION_ITSELF;

    use super::*;

    const BEGAN: i64 = 20_000;
    const LIFETIME: i64 = 5;

    fn ms(days: i64) -> u64 {
        u64::try_from(days).unwrap() * DAY_MS
    }

    fn partition() -> MemoryPartition {
        MemoryPartition::new(|_| {})
    }

    /// Returns the running time, and the note's commit.
    fn note(partition: &mut MemoryPartition, count: CountTime, day: i64) -> (u64, CommitNo) {
        let note = |txn: &mut Txn| count_time(txn, count.clone(), ms(BEGAN + day));
        let running_ms = partition.transact(PARTITION_ITSELF, note).unwrap();
        let view = partition.view_at(partition.position());
        (running_ms, NOTES.stamped(&view, (running_ms,)).unwrap().0)
    }

    /// The day on which an event goes that comes just before the third day's note. The clock is so
    /// many days `off` on the days `during`.
    fn day_of_purge(
        index: i64,
        written: i64,
        off: i64,
        during: std::ops::Range<i64>,
    ) -> Option<i64> {
        let (mut partition, mut count, mut place) = (partition(), CountTime::default(), None);
        (0..20).find(|day| {
            let shown = day + off * i64::from(during.contains(day));
            let (after_ms, commit) = note(&mut partition, count.clone(), shown);
            count = CountTime { after_ms, waited_ms: DAY_MS };
            place = place.or((*day == 3).then_some(Place { commit, index }));
            let view = partition.view_at(partition.position());
            let is_old = has_outlived(&view, ms(LIFETIME), None).unwrap().is_old;
            place.is_some_and(|place| is_old(place, ms(BEGAN + written) - 1) == Some(true))
        })
    }

    #[test]
    fn no_clock_shortens_a_life_or_lengthens_it_past_a_lifetime_here() {
        for off in [-3650, -2, -1, 1, 2, 3650] {
            for during in [1..20, 2..4, 4..5, 4..20] {
                for written in [3, 3 + off] {
                    assert_eq!(day_of_purge(0, written, off, during.clone()), Some(3 + LIFETIME));
                }
                let fetched = day_of_purge(-1, 1, off, during).unwrap();
                assert!((1 + LIFETIME..=3 + LIFETIME).contains(&fetched), "{off}: {fetched}");
            }
        }
        assert_eq!(day_of_purge(-1, 1, 0, 0..0), Some(1 + LIFETIME));
    }

    #[test]
    fn two_workers_do_not_count_one_day_twice() {
        let mut partition = partition();
        let lasts = [(); 2].map(|()| note(&mut partition, CountTime::default(), 0).0);
        let [_, running_ms] = [lasts[1], lasts[0]]
            .map(|after_ms| note(&mut partition, CountTime { after_ms, waited_ms: DAY_MS }, 1).0);
        assert_eq!(running_ms / DAY_MS, 1);
    }

    #[test]
    fn a_slow_clock_makes_nothing_older_than_an_operators_date() {
        let mut partition = partition();
        let (_, commit) = note(&mut partition, CountTime::default(), 0);
        note(&mut partition, CountTime::default(), -3650);
        let view = partition.view_at(partition.position());
        for (date, now) in [(-30, 0), (-30, -3650), (-3680, -3650)] {
            let is_old = is_before(&view, ms(BEGAN + date), ms(BEGAN + now)).is_old;
            assert_ne!(is_old(Place { commit, index: 0 }, ms(BEGAN)), Some(true));
        }
    }
}
