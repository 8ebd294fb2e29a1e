//! Finds, among several nodes, one that answers a request.
//!
//! The node that answered last is asked first. A node that fails, declines or goes silent is
//! passed over at once. One that is only slow keeps its call while the next is asked as well (a
//! hedge). So a request may be delivered more than once, and must be safe to repeat.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use halyard_model::{Error, Result};
use halyard_protocol::Declined;
use halyard_wire::{Lane, Message, Network, WireError};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
/// A node that answers not even pings for this long is passed over.
pub const SILENCE: Duration = Duration::from_millis(300);
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(50);
/// How long readers stay with a stand-in before they try their own first choice again.
const DETOUR: Duration = Duration::from_secs(5);
/// When every node is slow, hedging every request would triple the load just when there is no
/// room for it. Few hedges suffice, since the winner is asked first from then on.
const REQUESTS_PER_HEDGE: u32 = 10;
const SAVED_HEDGES: u32 = 20;
/// A request this old hedges regardless, so that a hung node cannot hold it to the end.
const OVERDUE: Duration = Duration::from_secs(2);

/// A call that a node may decline, and that is safe to send again.
pub trait Repeatable<T>: Message<Reply = Result<T, Declined>> + Clone {}
impl<T, M: Message<Reply = Result<T, Declined>> + Clone> Repeatable<T> for M {}

#[derive(Clone, Copy)]
pub struct Search {
    /// What is looked for, as an error would name it.
    pub what: &'static str,
    pub hedge_after: Duration,
    /// Only one node can answer, so there is no first choice to return to.
    pub leader_only: bool,
}

impl Search {
    pub fn for_leader(what: &'static str) -> Self {
        Self { what, hedge_after: SILENCE, leader_only: true }
    }
}

/// What is remembered about reaching one group of nodes.
#[derive(Default)]
pub struct Route {
    answered: Mutex<Option<(String, Instant)>>,
    hedges: HedgeBudget,
}

impl Route {
    /// `candidates` gives addresses, best first. It is called anew for each round of attempts.
    pub async fn ask<T, M: Repeatable<T>>(
        &self,
        network: &Network,
        search: Search,
        candidates: impl Fn() -> Vec<String>,
        message: M,
    ) -> Result<T> {
        let hedge_after = search.hedge_after * if message.lane() == Lane::Bulk { 10 } else { 1 };
        let started = Instant::now();
        let deadline = started + GIVE_UP_AFTER;
        self.hedges.earn();
        let mut round = Round::default();
        round.begin(self.favourite(search), candidates());
        let mut calls = FuturesUnordered::new();
        let mut pause = FIRST_PAUSE;
        let mut cause = None;

        while Instant::now() < deadline {
            if calls.is_empty() || started.elapsed() > OVERDUE || self.hedges.spend() {
                if let Some(address) = round.next() {
                    let call = network.call_unless_silent(&address, message.clone(), SILENCE);
                    calls.push(async { (address, call.await) });
                } else {
                    if calls.is_empty() {
                        tokio::time::sleep(pause.mul_f32(rand::random_range(0.5..1.0))).await;
                        pause = LONGEST_PAUSE.min(2 * pause);
                    }
                    round.begin(self.favourite(search), candidates());
                }
            }

            let until = deadline.min(Instant::now() + hedge_after);
            let Ok(Some((address, reply))) = timeout_at(until, calls.next()).await else {
                continue;
            };
            round.finish(&address);
            match reply {
                Ok(Ok(answer)) => {
                    self.remember(address, search);
                    return Ok(answer);
                }
                Ok(Err(Declined::Elsewhere { leader })) => round.suggest(leader),
                Ok(Err(Declined::Failed(Error::Unavailable(why)))) => cause = Some(why),
                // `Overloaded` promises that nothing happened, and another attempt is in doubt.
                Ok(Err(Declined::Failed(Error::Overloaded { .. })))
                    if cause.is_some() || !calls.is_empty() =>
                {
                    return Err(Error::unavailable(format!("{} is overloaded", search.what)));
                }
                Ok(Err(Declined::Failed(error))) => return Err(error),
                Err(error @ WireError::TooLarge(_)) => return Err(Error::too_large(error)),
                Err(error @ WireError::Malformed(_)) => return Err(Error::unavailable(error)),
                Err(error) => cause = Some(format!("{address}: {error}")),
            }
            metrics::counter!("halyard_cluster_failed_attempts_total").increment(1);
        }
        let cause = cause.unwrap_or_else(|| "no node was ready to answer".into());
        Err(Error::unavailable(format!("cannot reach {} ({cause})", search.what)))
    }

    pub fn forget(&self) {
        *self.answered.lock() = None;
    }

    fn favourite(&self, search: Search) -> Option<String> {
        let answered = self.answered.lock();
        let (address, since) = answered.as_ref()?;
        (search.leader_only || since.elapsed() < DETOUR).then(|| address.clone())
    }

    fn remember(&self, address: String, search: Search) {
        let mut answered = self.answered.lock();
        let known = answered.as_ref().is_some_and(|(known, since)| {
            *known == address && (search.leader_only || since.elapsed() < DETOUR)
        });
        if !known {
            *answered = Some((address, Instant::now()));
        }
    }
}

/// Counts the requests that must still be made to pay for past hedges.
#[derive(Default)]
struct HedgeBudget(AtomicU32);

impl HedgeBudget {
    fn earn(&self) {
        _ = self.0.try_update(Relaxed, Relaxed, |debt| debt.checked_sub(1));
    }

    fn spend(&self) -> bool {
        let limit = SAVED_HEDGES * REQUESTS_PER_HEDGE;
        let borrow = |debt| Some(debt + REQUESTS_PER_HEDGE).filter(|debt| *debt <= limit);
        let allowed = self.0.try_update(Relaxed, Relaxed, borrow).is_ok();
        metrics::counter!("halyard_cluster_hedges_total").increment(allowed.into());
        allowed
    }
}

/// One pass over the candidates, in which each is asked at most once.
#[derive(Default)]
struct Round {
    /// The next to ask is last.
    unasked: Vec<String>,
    asked: Vec<String>,
    /// Calls under way, from this round or an earlier one.
    open: Vec<String>,
}

impl Round {
    fn begin(&mut self, favourite: Option<String>, candidates: Vec<String>) {
        self.asked.clear();
        self.unasked = candidates;
        self.unasked.reverse();
        self.suggest(favourite);
    }

    fn suggest(&mut self, address: Option<String>) {
        self.unasked.extend(address);
    }

    fn next(&mut self) -> Option<String> {
        let address = std::iter::from_fn(|| self.unasked.pop())
            .find(|address| !self.asked.contains(address) && !self.open.contains(address))?;
        self.open.push(address.clone());
        Some(address)
    }

    fn finish(&mut self, address: &str) {
        self.asked.extend(self.open.extract_if(.., |open| open == address));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, serde::Serialize, serde::Deserialize)]
    struct Ask;

    impl Message for Ask {
        const NAME: &'static str = "Ask";
        type Reply = Result<(), Declined>;
    }

    async fn overloaded_after(first: Declined) -> Result<()> {
        let (network, first) = (Network::new(&[0; 32], "here"), Mutex::new(Some(first)));
        network.on(move |Ask| {
            let overloaded = Declined::Failed(Error::Overloaded { retry_after_ms: 1 });
            std::future::ready(Err(first.lock().take().unwrap_or(overloaded)))
        });
        let search = Search::for_leader("the leader");
        Route::default().ask(&network, search, || vec!["here".into()], Ask).await
    }

    #[tokio::test]
    async fn overload_is_reported_only_if_no_attempt_can_have_taken_effect() {
        let redirected = overloaded_after(Declined::Elsewhere { leader: None }).await;
        assert!(matches!(redirected, Err(Error::Overloaded { .. })), "{redirected:?}");
        let in_doubt = overloaded_after(Declined::Failed(Error::unavailable("deposed"))).await;
        assert!(matches!(in_doubt, Err(Error::Unavailable(_))), "{in_doubt:?}");
    }

    #[test]
    fn when_every_request_is_slow_only_a_few_hedge() {
        let budget = HedgeBudget::default();
        let hedged = (0..1000).inspect(|_| budget.earn()).filter(|_| budget.spend()).count() as u32;
        assert!((SAVED_HEDGES..=SAVED_HEDGES + 1000 / REQUESTS_PER_HEDGE).contains(&hedged));
    }
}
