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

#[derive(Default)]
pub struct Memory {
    pub hedges: Arc<HedgeBudget>,
    answered: Mutex<Option<(Path, Instant)>>,
    probes_paid_off: Mutex<Option<Instant>>,
}

impl Memory {
    pub fn sibling(&self) -> Self {
        Self { hedges: self.hedges.clone(), ..Self::default() }
    }

    /// A probe costs three nodes their packets, and its target is more often busy than cut off.
    pub fn may_probe(&self, now: Instant) -> bool {
        let mut paid_off = self.probes_paid_off.lock();
        let later = paid_off.map_or(now, |at| at.max(now)) + PROBE_EVERY;
        let is_allowed = later <= now + SAVED_PROBES * PROBE_EVERY;
        *paid_off = if is_allowed { Some(later) } else { *paid_off };
        is_allowed
    }

    pub fn favourite(
        &self,
        search: Search,
        is_heard: impl Fn(&str) -> bool,
        now: Instant,
    ) -> Option<Favourite> {
        let (mut path, since) = self.answered.lock().clone()?;
        path.via.take_if(|_| is_heard(&path.to));
        let is_stale = now - since >= DETOUR;
        (search.leader_only || !is_stale).then_some(Favourite { path, is_stale })
    }

    pub fn remember(&self, path: Path, now: Instant) {
        let mut answered = self.answered.lock();
        let is_known = |(known, since): &(Path, Instant)| *known == path && now - *since < DETOUR;
        if !answered.as_ref().is_some_and(is_known) {
            *answered = Some((path, now));
        }
    }

    pub fn forget(&self) {
        *self.answered.lock() = None;
    }
}

/// Counts the requests that must still be made to pay for past hedges.
#[derive(Default)]
pub struct HedgeBudget(AtomicU32);

impl HedgeBudget {
    pub fn earn(&self) {
        _ = self.0.try_update(Relaxed, Relaxed, |debt| debt.checked_sub(1));
    }

    pub fn spend(&self) -> bool {
        let limit = SAVED_HEDGES * REQUESTS_PER_HEDGE;
        let borrow = |debt| Some(debt + REQUESTS_PER_HEDGE).filter(|debt| *debt <= limit);
        let allowed = self.0.try_update(Relaxed, Relaxed, borrow).is_ok();
        metrics::counter!("halyard_cluster_hedges_total").increment(allowed.into());
        allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn when_every_request_is_slow_only_a_few_hedge() {
        let budget = HedgeBudget::default();
        let hedged = (0..1000).inspect(|_| budget.earn()).filter(|_| budget.spend()).count() as u32;
        assert!((SAVED_HEDGES..=SAVED_HEDGES + 1000 / REQUESTS_PER_HEDGE).contains(&hedged));
    }
}
