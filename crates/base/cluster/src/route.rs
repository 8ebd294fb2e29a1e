//! Finds, among several nodes, one that answers a request.
//!
//! The node that answered last is asked first. A node that fails, declines or goes silent is
//! passed over at once. One that is only slow keeps its call while the next is asked as well (a
//! hedge). So a request may be delivered more than once, and must be safe to repeat.
//! A node that cannot be reached is also tried through another, in case only the link is broken.

mod attempts;
mod memory;

use std::time::Duration;

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use halyard_model::Result;
use halyard_protocol::Declined;
use halyard_wire::{Erased, Lane, Message, Network, WireError};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep_until, timeout_at};

use self::{
    attempts::{Attempts, Step},
    memory::Memory,
};
use crate::{
    pauses::Pauses,
    reach::request_is_cut_off,
    rounds::{Candidates, Path, Rounds},
};

/// A node that answers not even pings for this long is passed over.
pub const SILENCE: Duration = Duration::from_millis(300);

/// A call that a node may decline, and that is safe to send again.
pub trait Repeatable<T>: Message<Reply = Result<T, Declined>> + Clone + Sync {}
impl<T, M: Message<Reply = Result<T, Declined>> + Clone + Sync> Repeatable<T> for M {}

/// Makes one attempt, and gives its path back with the outcome.
type Call<'a> = dyn Fn(Path) -> BoxFuture<'static, (Path, Outcome)> + Sync + 'a;
type Outcome = Result<Result<Erased, Declined>, WireError>;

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
    /// The partition has more writes than it can take.
    pub is_shed: bool,
}

/// What is remembered about reaching one group of nodes.
#[derive(Default)]
pub struct Route {
    memory: Memory,
    pauses: Pauses,
}

impl Route {
    /// A route to another group, whose hedges count against the same budget as this one's.
    pub fn sibling(&self) -> Self {
        Self { memory: self.memory.sibling(), pauses: Pauses::default() }
    }

    /// `candidates` is called anew for each round of attempts that needs them.
    pub async fn ask<T: Send + 'static>(
        &self,
        network: &Network,
        mut search: Search,
        candidates: impl Fn() -> Candidates + Sync,
        message: impl Repeatable<T>,
    ) -> Answer<T> {
        search.hedge_after *= if message.is_costly() { 10 } else { 1 };
        let call = |path: Path| {
            let reply = network.call_by(path.via.as_deref(), &path.to, message.clone(), SILENCE);
            async { (path, reply.await.map(|reply| reply.map(Erased::new))) }.boxed()
        };
        let searching = self.start(network, search, &candidates, message.lane(), &call);
        let Answer { reply, has_strays, is_shed } = searching.await;
        Answer { reply: reply.map(Erased::take), has_strays, is_shed }
    }

    /// Boxed, so that the search is compiled once, and not with each type of message.
    #[inline(never)]
    fn start<'a>(
        &'a self,
        network: &'a Network,
        search: Search,
        candidates: &'a (dyn Fn() -> Candidates + Sync),
        lane: Lane,
        call: &'a Call<'a>,
    ) -> BoxFuture<'a, Answer<Erased>> {
        self.search(network, search, candidates, lane, call).boxed()
    }

    async fn search(
        &self,
        network: &Network,
        search: Search,
        candidates: &(dyn Fn() -> Candidates + Sync),
        lane: Lane,
        call: &Call<'_>,
    ) -> Answer<Erased> {
        let rounds = Rounds::new(network.address(), candidates);
        let is_heard = |to: &str| network.hears(to, lane);
        let mut now = Instant::now();
        let began = now;
        let mut attempts = Attempts::new(&self.memory, search, rounds, is_heard, now);
        let (mut calls, mut _permit) = (FuturesUnordered::new(), None);
        loop {
            let (until, needs_permit) = match attempts.next(now) {
                Step::Call(path) => {
                    calls.push(call(path));
                    continue;
                }
                Step::RoundFailed => {
                    self.pauses.note_failed_round();
                    continue;
                }
                Step::GiveUp(error) => {
                    return Answer { reply: Err(error), has_strays: true, is_shed: false };
                }
                Step::Wait(until) => (Some(until), false),
                Step::Rest(until) => (until, true),
            };
            _permit.take_if(|_| needs_permit);
            let deadline = attempts.deadline();
            let waiting = async {
                if let Some(until) = until {
                    sleep_until(until.min(deadline)).await;
                }
                // A slow call gives its permit up, since it may hang.
                needs_permit.then_some(())?;
                timeout_at(deadline, self.pauses.permit()).await.ok()?
            };
            let ended = tokio::select! {
                biased;
                Some(ended) = calls.next() => Some(ended),
                given = waiting => { _permit = given; None }
                error = request_is_cut_off(network), if needs_permit || now - began >= SILENCE => {
                    return Answer { reply: Err(error), has_strays: true, is_shed: false };
                }
            };
            now = Instant::now();
            let Some((path, reply)) = ended else {
                attempts.wake(now);
                continue;
            };
            if matches!(reply, Ok(Ok(_) | Err(Declined::Failed(_) | Declined::Shed(_)))) {
                self.pauses.note_answer();
            }
            match attempts.hear(path, reply, now) {
                Some(answer) => return answer,
                None => metrics::counter!("halyard_cluster_failed_attempts_total").increment(1),
            }
        }
    }

    /// The node that is asked first has answered, but slowly. Another of `addresses`, of which the first is the
    /// usual choice, stands in for a while. It is drawn, since the next in order may be dead.
    pub fn leave_slow_node(&self, search: Search, addresses: Vec<String>) {
        let now = Instant::now();
        let favourite = self.memory.favourite(search, |_| true, now).map(|it| it.path.to);
        let slow = favourite.or_else(|| addresses.first().cloned());
        let others = addresses.into_iter().filter(|to| Some(to) != slow.as_ref());
        if let Some(to) = others.choose(&mut rand::rng()) {
            self.memory.remember(Path { to, via: None }, now);
        }
    }

    /// The node that has lately answered.
    pub fn last_to_answer(&self) -> Option<String> {
        self.memory.last_to_answer(Instant::now())
    }

    pub fn sought_for(&self) -> Duration {
        self.pauses.length_of_outage()
    }

    pub fn forget(&self) {
        self.memory.forget();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    };

    use futures::future::join_all;
    use halyard_budget::{Claim, Class, Principal, Resources, admit};
    use halyard_model::Error;
    use parking_lot::Mutex;
    use tokio::{net::TcpListener, task::JoinHandle, time::sleep};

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
        let favourite = route.memory.favourite(search, |_| false, Instant::now());
        assert_eq!(favourite.unwrap().path, Path { to, via: Some(via) });
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_has_answered_slowly_is_not_asked_first_for_a_while() {
        let (route, addresses) = (Route::default(), ["a", "b"].map(String::from));
        let search = Search { what: "a replica", hedge_after: SILENCE, leader_only: false };
        let first =
            || route.memory.favourite(search, |_| true, Instant::now()).map(|it| it.path.to);
        for stand_in in ["b", "a", "b"] {
            route.leave_slow_node(search, addresses.to_vec());
            assert_eq!(first().as_deref(), Some(stand_in));
        }
        sleep(memory::DETOUR).await;
        assert_eq!(first(), None);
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
    async fn requests_that_wait_for_a_dead_group_keep_nobody_at_the_gate() {
        let network = Network::new(&[0; 32], "here");
        network.on(|Ask| async { Err(Declined::Elsewhere { leader: None }) });
        let (route, search) = (Route::default(), Search::for_leader("the leader"));
        let ask = || route.ask(&network, search, || Candidates::only(vec!["here".into()]), Ask);
        let resources = Resources::default();
        let has_waited = async |nth: u64| {
            sleep(Duration::from_millis(20 * nth)).await;
            let claim = Claim { principal: Principal::named(nth), class: Class::Write, work: 1 };
            let has_waited = admit(claim).await.unwrap_or(true);
            // The first are quick.
            if nth >= 100 {
                ask().await.reply.unwrap_err();
            }
            has_waited
        };
        let requests = join_all((0..1500).map(|nth| resources.on_a_tab(has_waited(nth)))).await;
        assert!(!requests.contains(&true));
    }

    #[tokio::test(start_paused = true)]
    async fn nor_do_those_for_which_another_task_waits() {
        let network = Network::new(&[0; 32], "here");
        network.on(|Ask| async { Err(Declined::Elsewhere { leader: None }) });
        tokio::spawn(async move {
            let (route, search) = (Route::default(), Search::for_leader("the leader"));
            loop {
                route.ask(&network, search, || Candidates::only(vec!["here".into()]), Ask).await;
            }
        });
        let resources = Resources::default();
        let has_waited = async |nth: u64| {
            sleep(Duration::from_millis(20 * nth)).await;
            let claim = Claim { principal: Principal::named(nth), class: Class::Write, work: 1 };
            let has_waited = admit(claim).await.unwrap_or(true);
            if nth >= 100 {
                sleep(Duration::from_secs(25)).await;
            }
            has_waited
        };
        let requests = join_all((0..3000).map(|nth| resources.on_a_tab(has_waited(nth)))).await;
        assert!(!requests.contains(&true));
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
}
