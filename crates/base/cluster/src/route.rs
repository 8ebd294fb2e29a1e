//! Finds, among several nodes, one that answers a request.
//!
//! The node that answered last is asked first. A node that fails, declines or goes silent is
//! passed over at once. One that is only slow keeps its call while the next is asked as well (a
//! hedge). So a request may be delivered more than once, and must be safe to repeat.
//! A node that cannot be reached is also tried through another, in case only the link is broken.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::Either, stream::FuturesUnordered};
use halyard_model::{Error, Result};
use halyard_protocol::Declined;
use halyard_wire::{Message, Network, WireError};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::{
    pauses::{FIRST_PAUSE, Pauses, jittered, next_pause},
    rounds::{Candidates, Favourite, Path, Rounds},
};

const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
/// A node that answers not even pings for this long is passed over.
pub const SILENCE: Duration = Duration::from_millis(300);
/// How long a stand-in or a go-between is used before the first choice is tried again.
const DETOUR: Duration = Duration::from_secs(5);
const PROBE_EVERY: Duration = Duration::from_secs(1);
const SAVED_PROBES: u32 = 3;
/// When every node is slow, hedging every request would triple the load just when there is no
/// room for it. Few hedges suffice, since the winner is asked first from then on.
const REQUESTS_PER_HEDGE: u32 = 10;
const SAVED_HEDGES: u32 = 20;
/// When three relays are slow the log is, and must not be called by every node as well.
const MAX_OPEN_CALLS: usize = 3;
/// A request hedges this often regardless, so that a hung node cannot hold it to the end.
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

pub struct Answer<T> {
    pub reply: Result<T>,
    /// Another attempt may have been carried out, or may be yet.
    pub has_strays: bool,
}

/// What is remembered about reaching one group of nodes.
#[derive(Default)]
pub struct Route {
    answered: Mutex<Option<(Path, Instant)>>,
    hedges: Arc<HedgeBudget>,
    pauses: Pauses,
    probes_paid_off: Mutex<Option<Instant>>,
}

impl Route {
    /// A route to another group, whose hedges count against the same budget as this one's.
    pub fn sibling(&self) -> Self {
        Self { hedges: self.hedges.clone(), ..Self::default() }
    }

    /// `candidates` is called anew for each round of attempts.
    pub async fn ask<T, M: Repeatable<T>>(
        &self,
        network: &Network,
        search: Search,
        candidates: impl Fn() -> Candidates,
        message: M,
    ) -> Answer<T> {
        let hedge_after = search.hedge_after * if message.is_costly() { 10 } else { 1 };
        let started = Instant::now();
        let deadline = started + GIVE_UP_AFTER;
        self.hedges.earn();
        let mut rounds = Rounds::new(network.address());
        let call = |path: Path| {
            let (to, message) = (&path.to, message.clone());
            let reply = match &path.via {
                None => Either::Left(network.call_unless_silent(to, message, SILENCE)),
                Some(via) => Either::Right(network.call_via(via, to, message, SILENCE)),
            };
            async { (path, reply.await) }
        };
        let begin = |rounds: &mut Rounds| {
            let favourite = self.favourite(search, |to| network.hears(to, message.lane()));
            rounds.begin(favourite, candidates(), || self.may_probe()).into_iter()
        };
        let (mut calls, mut turn) = (FuturesUnordered::new(), None);
        let (mut pause, mut round_began) = (FIRST_PAUSE, started);
        let (mut cause, mut first_asked) = (None, None);
        // A node that gives a reason of its own says nothing about the group's other requests.
        let mut is_refused = false;
        // `Some` between rounds, with the time before which this request sits still.
        let mut resting = Some(started);

        while Instant::now() < deadline {
            let may_hedge = || rounds.open_calls() < MAX_OPEN_CALLS && self.hedges.spend();
            let is_overdue = || round_began.elapsed() > OVERDUE * rounds.open_calls() as u32;
            if resting.is_none() && (rounds.is_idle() || is_overdue() || may_hedge()) {
                if let Some(path) = rounds.next() {
                    first_asked.get_or_insert_with(|| path.clone());
                    calls.push(call(path));
                } else if rounds.is_idle() {
                    if !std::mem::take(&mut is_refused) {
                        self.pauses.note_failed_round();
                    }
                    (turn, resting) = (None, Some(Instant::now() + jittered(pause)));
                    pause = next_pause(pause, started.elapsed());
                } else {
                    calls.extend(begin(&mut rounds).map(call));
                    round_began = Instant::now();
                }
            }

            let waited = timeout_at(deadline, async {
                match resting {
                    Some(until) if until > started => sleep_until(until).await,
                    Some(_) => {}
                    None => return sleep(hedge_after).map(|()| None).await,
                }
                self.pauses.turn().await
            });
            let (path, reply) = tokio::select! {
                biased;
                Some(ended) = calls.next() => ended,
                waited = waited => {
                    // A slow call gives its turn up, since it may hang.
                    turn = waited.ok().flatten();
                    if resting.take().is_some() && Instant::now() < deadline {
                        calls.extend(begin(&mut rounds).map(call));
                        round_began = Instant::now();
                    }
                    continue;
                }
            };
            rounds.finish(&path, reply.as_ref().map(drop));
            let has_strays = cause.is_some() || !calls.is_empty();
            let end = |reply| Answer { reply, has_strays };
            if matches!(reply, Ok(Ok(_) | Err(Declined::Failed(_)))) {
                self.pauses.note_answer();
            }
            match reply {
                Ok(Ok(answer)) => {
                    // Otherwise the calls under way when a detour ends would renew it for ever.
                    if search.leader_only || first_asked.as_ref() != Some(&path) {
                        self.remember(path);
                    }
                    return end(Ok(answer));
                }
                Ok(Err(Declined::Elsewhere { leader })) => rounds.suggest(leader),
                Ok(Err(Declined::Failed(Error::Unavailable(why)))) => {
                    (cause, is_refused) = (Some(why), true)
                }
                // `Overloaded` promises that nothing happened, and another attempt is in doubt.
                Ok(Err(Declined::Failed(Error::Overloaded { .. }))) if has_strays => {
                    return end(Err(Error::unavailable(format!("{} is overloaded", search.what))));
                }
                Ok(Err(Declined::Failed(error))) => return end(Err(error)),
                Err(error @ WireError::TooLarge(_)) => return end(Err(Error::too_large(error))),
                Err(error @ WireError::Malformed(_)) => return end(Err(Error::unavailable(error))),
                Err(error) => cause = Some(format!("{}: {error}", path.to)),
            }
            metrics::counter!("halyard_cluster_failed_attempts_total").increment(1);
        }
        drop(turn);
        let cause = cause.unwrap_or_else(|| "no node was ready to answer".into());
        let reply = Err(Error::unavailable(format!("cannot reach {} ({cause})", search.what)));
        Answer { reply, has_strays: true }
    }

    pub fn forget(&self) {
        *self.answered.lock() = None;
    }

    /// A probe costs three nodes their packets, and its target is more often busy than cut off.
    fn may_probe(&self) -> bool {
        let now = Instant::now();
        let mut paid_off = self.probes_paid_off.lock();
        let later = paid_off.map_or(now, |at| at.max(now)) + PROBE_EVERY;
        let is_allowed = later <= now + SAVED_PROBES * PROBE_EVERY;
        *paid_off = if is_allowed { Some(later) } else { *paid_off };
        is_allowed
    }

    fn favourite(&self, search: Search, is_heard: impl Fn(&str) -> bool) -> Option<Favourite> {
        let (mut path, since) = self.answered.lock().clone()?;
        path.via.take_if(|_| is_heard(&path.to));
        let is_stale = since.elapsed() >= DETOUR;
        (search.leader_only || !is_stale).then_some(Favourite { path, is_stale })
    }

    fn remember(&self, path: Path) {
        let mut answered = self.answered.lock();
        let is_known =
            |(known, since): &(Path, Instant)| *known == path && since.elapsed() < DETOUR;
        if !answered.as_ref().is_some_and(is_known) {
            *answered = Some((path, Instant::now()));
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

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::{net::TcpListener, task::JoinHandle};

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
        let candidates = || Candidates::only(vec!["here".into()]);
        Route::default().ask(&network, search, candidates, Ask).await.reply
    }

    #[tokio::test]
    async fn overload_is_reported_only_if_no_attempt_can_have_taken_effect() {
        let redirected = overloaded_after(Declined::Elsewhere { leader: None }).await;
        assert!(matches!(redirected, Err(Error::Overloaded { .. })), "{redirected:?}");
        let in_doubt = overloaded_after(Declined::Failed(Error::unavailable("deposed"))).await;
        assert!(matches!(in_doubt, Err(Error::Unavailable(_))), "{in_doubt:?}");
    }

    async fn node() -> (Network, JoinHandle<()>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let network = Network::new(&[0; 32], listener.local_addr().unwrap().to_string());
        network.on(|Ask| async { Ok(()) });
        let accepting = tokio::spawn(network.serve(listener));
        (network, accepting)
    }

    #[tokio::test]
    async fn a_group_that_is_out_of_reach_is_asked_through_a_go_between() {
        let ((leader, accepting), (neighbour, _)) = (node().await, node().await);
        neighbour.call(leader.address(), Ask).await.unwrap().unwrap();
        // From here on only the neighbour, which has a connection, reaches the leader.
        accepting.abort();
        accepting.await.unwrap_err();

        let (route, caller) = (Route::default(), Network::new(&[0; 32], "caller"));
        let (to, via) = (leader.address().to_owned(), neighbour.address().to_owned());
        let candidates = || Candidates {
            go_betweens: [via.clone()].into(),
            ..Candidates::only(vec![to.clone()])
        };
        let search = Search::for_leader("the leader");
        assert_eq!(route.ask(&caller, search, candidates, Ask).await.reply, Ok(()));
        assert_eq!(route.favourite(search, |_| false).unwrap().path, Path { to, via: Some(via) });
    }

    #[tokio::test]
    async fn a_stand_in_that_answers_late_does_not_renew_its_detour() {
        let network = Network::new(&[0; 32], "stand-in");
        network.on(|Ask| tokio::time::sleep(DETOUR / 10).map(Ok));
        let since = Instant::now() - DETOUR.mul_f32(0.95);
        let path = Path { to: "stand-in".into(), via: None };
        let route = Route { answered: Mutex::new(Some((path, since))), ..Route::default() };
        let search = Search { what: "the log", hedge_after: GIVE_UP_AFTER, leader_only: false };
        let candidates = || Candidates::only(vec!["stand-in".into()]);
        route.ask(&network, search, candidates, Ask).await.reply.unwrap();
        assert!(route.favourite(search, |_| false).is_none());
    }

    /// When each call came, as `requests` looked for a leader that is there from `elected` on.
    async fn calls_until(elected: Duration, requests: usize) -> Vec<Duration> {
        let (network, asked) = (Network::new(&[0; 32], "here"), Arc::new(Mutex::new(Vec::new())));
        let (started, noted) = (Instant::now(), asked.clone());
        network.on(move |Ask| {
            noted.lock().push(started.elapsed());
            let leads = started.elapsed() >= elected;
            async move { leads.then_some(()).ok_or(Declined::Elsewhere { leader: None }) }
        });
        let (route, search) = (Route::default(), Search::for_leader("the leader"));
        let ask = |_| route.ask(&network, search, || Candidates::only(vec!["here".into()]), Ask);
        join_all((0..requests).map(ask)).await;
        asked.lock().clone()
    }

    #[tokio::test(start_paused = true)]
    async fn rounds_are_close_together_for_a_failover_and_far_apart_after_it() {
        let calls = calls_until(Duration::MAX, 1).await;
        let early = calls.partition_point(|at| at.as_secs() < 1);
        assert!(early >= 20 && calls.len() - early <= 60, "{calls:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_wait_for_one_election_share_their_rounds_and_resume_together() {
        let calls = calls_until(Duration::from_millis(400), 100).await;
        assert!(calls.len() <= 220, "{}", calls.len());
        assert!(calls.last().unwrap().as_millis() <= 510, "{:?}", calls.last());
    }

    #[tokio::test]
    async fn slow_reads_of_many_groups_hedge_no_more_than_those_of_one() {
        let (asked, mut nodes) = (Arc::new(AtomicU32::new(0)), Vec::new());
        for _ in 0..3 {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let network = Network::new(&[0; 32], listener.local_addr().unwrap().to_string());
            let asked = asked.clone();
            network.on(move |Ask| {
                asked.fetch_add(1, Relaxed);
                sleep(SILENCE).map(Ok)
            });
            tokio::spawn(network.serve(listener));
            nodes.push(network.address().to_owned());
        }
        let (first, caller) = (Route::default(), Network::new(&[0; 32], "caller"));
        let routes = Vec::from_iter((0..200).map(|_| first.sibling()));
        let search = Search { what: "a replica", hedge_after: SILENCE / 10, leader_only: false };
        let candidates = || Candidates::only(nodes.clone());
        let asks = routes.iter().map(|route| route.ask(&caller, search, candidates, Ask));
        assert!(futures::future::join_all(asks).await.iter().all(|answer| answer.reply.is_ok()));
        assert!(asked.load(Relaxed) < 400, "each of 200 reads was sent more than once");
    }

    #[test]
    fn when_every_request_is_slow_only_a_few_hedge() {
        let budget = HedgeBudget::default();
        let hedged = (0..1000).inspect(|_| budget.earn()).filter(|_| budget.spend()).count() as u32;
        assert!((SAVED_HEDGES..=SAVED_HEDGES + 1000 / REQUESTS_PER_HEDGE).contains(&hedged));
    }
}
