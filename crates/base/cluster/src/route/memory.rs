//! What the requests for one group of nodes learn and spend together. No IO happens here.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Search;
use crate::rounds::{Favourite, Path};

/// How long a stand-in or a go-between is used before the first choice is tried again.
pub const DETOUR: Duration = Duration::from_secs(5);
const PROBE_EVERY: Duration = Duration::from_secs(1);
const SAVED_PROBES: u32 = 3;
/// When every node is slow, hedging every request would triple the load just when there is no
/// room for it. Few hedges suffice, since the winner is asked first from then on.
const REQUESTS_PER_HEDGE: u32 = 10;
const SAVED_HEDGES: u32 = 20;
/// A failover is over before this many are spent. Slowness that lasts is overload, here or there.
const HEDGES_IN_A_SPELL: u32 = 60;
const HEDGE_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Memory {
    pub hedges: Arc<HedgeBudget>,
    answered: Mutex<Option<Answered>>,
    probes: Ration,
}

#[derive(Clone)]
struct Answered {
    path: Path,
    since: Instant,
    last: Instant,
}

impl Memory {
    pub fn sibling(&self) -> Self {
        Self { hedges: self.hedges.clone(), ..Self::default() }
    }

    /// A probe costs three nodes their packets, and its target is more often busy than cut off.
    pub fn may_probe(&self, now: Instant) -> bool {
        self.probes.take(now, PROBE_EVERY, SAVED_PROBES)
    }

    pub fn favourite(
        &self,
        search: Search,
        is_heard: impl Fn(&str) -> bool,
        now: Instant,
    ) -> Option<Favourite> {
        let Answered { mut path, since, .. } = self.answered.lock().clone()?;
        path.via.take_if(|_| is_heard(&path.to));
        let is_stale = now - since >= DETOUR;
        (search.leader_only || !is_stale).then_some(Favourite { path, is_stale })
    }

    pub fn remember(&self, path: Path, now: Instant) {
        match &mut *self.answered.lock() {
            Some(known) if known.path == path && now - known.since < DETOUR => known.last = now,
            other => *other = Some(Answered { path, since: now, last: now }),
        }
    }

    /// When the group last answered, if that was by such a path.
    pub fn last_answer_by(&self, is_path: impl Fn(&Path) -> bool) -> Option<Instant> {
        self.answered.lock().as_ref().filter(|it| is_path(&it.path)).map(|it| it.last)
    }

    pub fn last_to_answer(&self, now: Instant) -> Option<String> {
        self.answered
            .lock()
            .as_ref()
            .filter(|it| now < it.last + DETOUR)
            .map(|it| it.path.to.clone())
    }

    pub fn forget(&self) {
        *self.answered.lock() = None;
    }
}

/// When all that has been taken will have been paid for.
#[derive(Default)]
struct Ration(Mutex<Option<Instant>>);

impl Ration {
    fn take(&self, now: Instant, every: Duration, saved: u32) -> bool {
        let mut paid_off = self.0.lock();
        let later = paid_off.map_or(now, |at| at.max(now)) + every;
        let is_allowed = later <= now + saved * every;
        *paid_off = if is_allowed { Some(later) } else { *paid_off };
        is_allowed
    }
}

#[derive(Default)]
pub struct HedgeBudget {
    /// The requests that must still be made to pay for past hedges.
    debt: AtomicU32,
    ration: Ration,
}

impl HedgeBudget {
    pub fn earn(&self) {
        _ = self.debt.try_update(Relaxed, Relaxed, |debt| debt.checked_sub(1));
    }

    pub fn spend(&self, now: Instant) -> bool {
        let limit = SAVED_HEDGES * REQUESTS_PER_HEDGE;
        let borrow = |debt| Some(debt + REQUESTS_PER_HEDGE).filter(|debt| *debt <= limit);
        let allowed = self.debt.try_update(Relaxed, Relaxed, borrow).is_ok()
            && self.ration.take(now, HEDGE_EVERY, HEDGES_IN_A_SPELL);
        metrics::counter!("halyard_cluster_hedges_total").increment(allowed.into());
        allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn when_every_request_is_slow_only_a_few_hedge() {
        assert_eq!(hedges(10, Duration::from_millis(100)), 10);
        let hedged = hedges(1000, Duration::from_millis(100));
        assert!((SAVED_HEDGES..=SAVED_HEDGES + 1000 / REQUESTS_PER_HEDGE).contains(&hedged));
    }

    #[test]
    fn a_busy_node_whose_requests_stay_slow_hedges_twice_a_second() {
        let hedged = hedges(60_000, Duration::from_millis(1));
        assert!((120..=HEDGES_IN_A_SPELL + 120).contains(&hedged), "{hedged}");
    }

    fn hedges(slow_requests: u32, apart: Duration) -> u32 {
        let (budget, start) = (HedgeBudget::default(), Instant::now());
        let requests = (0..slow_requests).inspect(|_| budget.earn());
        requests.filter(|n| budget.spend(start + *n * apart)).count() as u32
    }
}
