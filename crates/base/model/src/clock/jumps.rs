//! Notices when the [agreed clock](agreed_ms) jumps while this process runs, by holding it against the
//! monotonic one. Stored dates are never changed, since either setting may be the right one.

use std::{
    collections::VecDeque,
    sync::{LazyLock, Mutex, MutexGuard},
    time::Instant,
};

use super::agreed_ms;

const LEAST_JUMP_MS: i64 = 1000;
const SETTINGS_KEPT: usize = 64;

static BEGAN: LazyLock<Instant> = LazyLock::new(Instant::now);
static SETTINGS: Mutex<Settings> = Mutex::new(Settings(VecDeque::new()));

/// To be called every few seconds, so that the time of a jump is known.
pub fn watch_for_jumps() {
    drop(current());
}

/// By how much less time has passed since `date_ms` than the clock says, as far as this process can tell.
pub fn jumped_ahead_since_ms(date_ms: u64) -> u64 {
    current().jumped_ahead_since(date_ms as i64) as u64
}

fn current() -> MutexGuard<'static, Settings> {
    let mut settings = SETTINGS.lock().expect("nobody panics with it");
    let elapsed = || BEGAN.elapsed().as_millis() as i64;
    let (before, shown, after) = (elapsed(), agreed_ms(), elapsed());
    // A pause between the readings would pass for a jump.
    if after - before < LEAST_JUMP_MS / 10 {
        settings.note(after, shown as i64);
    }
    settings
}

/// The oldest first.
struct Settings(VecDeque<Setting>);

/// Between two jumps. It may have begun or ended at any time between two readings.
struct Setting {
    /// Of the clock from the monotonic one.
    offset: i64,
    earliest_date: i64,
    latest_date: i64,
}

impl Settings {
    fn note(&mut self, elapsed: i64, shown: i64) {
        let (offset, mut earliest_date) = (shown - elapsed, i64::MIN);
        if let Some(last) = self.0.back_mut() {
            earliest_date = last.latest_date - last.offset + offset;
            last.latest_date = elapsed + last.offset;
            if (offset - last.offset).abs() < LEAST_JUMP_MS {
                return;
            }
        }
        if self.0.len() == SETTINGS_KEPT {
            self.0.remove(1);
        }
        self.0.push_back(Setting { offset, earliest_date, latest_date: shown });
    }

    /// Of the settings that may have shown that date, it goes by the slowest.
    fn jumped_ahead_since(&self, date: i64) -> i64 {
        let Some(present) = self.0.back() else { return 0 };
        let shown_by =
            self.0.iter().filter(|it| (it.earliest_date..=it.latest_date).contains(&date));
        shown_by.map(|it| present.offset - it.offset).fold(0, i64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: i64 = 1000;
    const DAY: i64 = 86_400 * SECOND;

    /// The clock is so far off for 100 s each.
    fn after(errors: &[i64]) -> Settings {
        let mut settings = Settings(VecDeque::new());
        for second in 0..100 * errors.len() {
            let elapsed = second as i64 * SECOND;
            settings.note(elapsed, elapsed + errors[second / 100] + second as i64 % 3);
        }
        settings
    }

    #[test]
    fn a_jump_counts_for_the_dates_from_before_it_until_it_is_undone() {
        let jumped = |errors, date| after(errors).jumped_ahead_since(date) / SECOND;
        let (before_start, first, second) = (-DAY, 50 * SECOND, 150 * SECOND);
        assert_eq!([before_start, first].map(|date| jumped(&[0, DAY], date)), [86_400; 2]);
        assert_eq!(jumped(&[0, DAY], second + DAY), 0);
        assert_eq!(jumped(&[0, 5 * SECOND], second), 0);
        for errors in [&[0, 0][..], &[0, DAY, 0], &[0, -DAY, 0], &[0, -DAY], &[DAY, 0], &[-DAY, 0]]
        {
            assert_eq!([-SECOND, first].map(|date| jumped(errors, date)), [0; 2], "{errors:?}");
        }
        assert_eq!(jumped(&[-DAY, 0], first - DAY), 86_400, "it was dated by the slow clock");
    }
}
