//! Tells a server that is briefly out of reach from one that is gone. No IO happens here.

use std::time::Duration;

use tokio::time::Instant;

use crate::back_off;

/// Whoever is put off may try again so seldom that every failure looks like a new outage.
const FRESH_STARTS: u8 = 2;

/// Failures in a row. A success ends it.
#[derive(Clone, Copy)]
pub struct Outage {
    since: Instant,
    pub next_try: Instant,
    fresh_starts: u8,
}

impl Outage {
    /// While a server has been out of reach for less than this, whatever needs it is put off. After that
    /// it is taken for dead, so that it holds up nobody else.
    pub const PATIENCE: Duration = Duration::from_secs(120);

    /// If nobody has tried for long, the server may have been up for all that time.
    pub fn after_failure(earlier: Option<Self>, now: Instant) -> Self {
        let (since, fresh_starts) = match earlier {
            None => (now, 0),
            Some(it)
                if now > it.next_try + Self::PATIENCE / 2 && it.fresh_starts < FRESH_STARTS =>
            {
                (now, it.fresh_starts + 1)
            }
            Some(it) => (it.since, it.fresh_starts),
        };
        Self { since, next_try: now + back_off(now - since), fresh_starts }
    }

    pub fn may_soon_end(&self, now: Instant) -> bool {
        now < self.since + Self::PATIENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second of the first failure after which the server counts as dead.
    fn dead_at(failures: impl IntoIterator<Item = u64>) -> Option<u64> {
        let (start, mut outage) = (Instant::now(), None);
        failures.into_iter().find(|second| {
            let now = start + Duration::from_secs(*second);
            !outage.insert(Outage::after_failure(outage, now)).may_soon_end(now)
        })
    }

    #[test]
    fn two_short_outages_are_not_one_long_one() {
        assert_eq!(dead_at([0, 1, 2, 125, 126, 200]), None);
    }

    #[test]
    fn a_server_that_always_fails_is_dead_however_seldom_it_is_tried() {
        assert_eq!(dead_at(0..1000), Some(120));
        assert_eq!(dead_at((0..10_000).step_by(600)), Some(1800));
    }
}
