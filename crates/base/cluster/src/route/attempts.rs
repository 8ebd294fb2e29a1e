//! When one request calls, hedges, rests and gives up. It has no IO and no clock.

use std::{mem::take, time::Duration};

use halyard_model::Error;
use halyard_protocol::Declined;
use halyard_wire::WireError;
use tokio::time::Instant;

use super::{Answer, Search, memory::Memory};
use crate::{
    pauses::{FIRST_PAUSE, jittered, next_pause},
    rounds::{Candidates, Path, Rounds},
};

const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
/// When three relays are slow the log is, and must not be called by every node as well.
const MAX_OPEN_CALLS: usize = 3;
/// A request hedges this often regardless, so that a hung node cannot hold it to the end.
const OVERDUE: Duration = Duration::from_secs(2);

#[derive(Debug, PartialEq)]
pub enum Step {
    /// Make this call, and ask for the next step.
    Call(Path),
    /// No node had the answer, which the group's other requests should know. Ask for the next step.
    RoundFailed,
    /// Wait for a reply, or [wake](Attempts::wake) the request at this time.
    Wait(Instant),
    /// The same, but it is woken only once it also has its permit among the group's requests.
    Rest(Option<Instant>),
    GiveUp(Error),
}

#[derive(Clone, Copy)]
enum State {
    /// Between rounds.
    Resting(Option<Instant>),
    /// Something has happened, which may be a reason for another call.
    Deciding,
    Waiting,
}

pub struct Attempts<'a, C, H> {
    memory: &'a Memory,
    search: Search,
    /// Whether the direct link to a node works.
    is_heard: H,
    rounds: Rounds<'a, C>,
    state: State,
    unsent_probes: Vec<Path>,
    started: Instant,
    round_began: Instant,
    pause: Duration,
    /// A node that gives a reason of its own says nothing about the group's other requests.
    is_refused: bool,
    /// Why an attempt failed that may have been carried out.
    doubt: Option<String>,
}

impl<'a, C: Fn() -> Candidates, H: Fn(&str) -> bool> Attempts<'a, C, H> {
    pub fn new(
        memory: &'a Memory,
        search: Search,
        rounds: Rounds<'a, C>,
        is_heard: H,
        now: Instant,
    ) -> Self {
        memory.hedges.earn();
        Self {
            memory,
            search,
            is_heard,
            rounds,
            state: State::Resting(None),
            unsent_probes: Vec::new(),
            started: now,
            round_began: now,
            pause: FIRST_PAUSE,
            is_refused: false,
            doubt: None,
        }
    }

    pub fn deadline(&self) -> Instant {
        self.started + GIVE_UP_AFTER
    }

    pub fn next(&mut self, now: Instant) -> Step {
        if now >= self.deadline() {
            let cause = self.doubt.as_deref().unwrap_or("no node was ready to answer");
            let what = self.search.what;
            return Step::GiveUp(Error::unavailable(format!("cannot reach {what} ({cause})")));
        }
        loop {
            match (self.unsent_probes.pop(), self.state) {
                (Some(probe), _) => return Step::Call(probe),
                (None, State::Resting(until)) => return Step::Rest(until),
                (None, State::Waiting) => {
                    return Step::Wait(self.deadline().min(now + self.search.hedge_after));
                }
                (None, State::Deciding) => {
                    if let Some(step) = self.decide(now) {
                        return step;
                    }
                }
            }
        }
    }

    fn decide(&mut self, now: Instant) -> Option<Step> {
        self.state = State::Waiting;
        let open = self.rounds.open_calls();
        if open > 0 && !self.may_hedge(open, now) {
            None
        } else if let Some(path) = self.rounds.next() {
            Some(Step::Call(path))
        } else if open > 0 {
            self.begin_round(now);
            None
        } else {
            self.state = State::Resting(Some(now + jittered(self.pause)));
            self.pause = next_pause(self.pause, now - self.started);
            (!take(&mut self.is_refused)).then_some(Step::RoundFailed)
        }
    }

    /// A leader that answers other requests is only working off a queue. No other node could answer,
    /// and a copy of each waiting request would swamp the followers that it needs.
    fn may_hedge(&self, open: usize, now: Instant) -> bool {
        let is_our_leader = |path: &Path| self.search.leader_only && self.rounds.is_under_way(path);
        let stuck_for =
            self.memory.last_answer_by(is_our_leader).map_or(Duration::MAX, |at| now - at);
        stuck_for.min(now - self.round_began) > OVERDUE * open as u32
            || (stuck_for >= self.search.hedge_after
                && open < MAX_OPEN_CALLS
                && self.memory.hedges.spend(now))
    }

    fn begin_round(&mut self, now: Instant) {
        let favourite = self.memory.favourite(self.search, &self.is_heard, now);
        self.unsent_probes = self.rounds.begin(favourite, || self.memory.may_probe(now));
        self.round_began = now;
    }

    pub fn wake(&mut self, now: Instant) {
        if matches!(self.state, State::Resting(_)) {
            self.begin_round(now);
        }
        self.state = State::Deciding;
    }

    /// Returns the request's answer, if this reply ends it.
    pub fn hear<T>(
        &mut self,
        path: Path,
        reply: Result<Result<T, Declined>, WireError>,
        now: Instant,
    ) -> Option<Answer<T>> {
        let has_strays = self.doubt.is_some() || self.rounds.under_way() > 1;
        let is_shed = matches!(reply, Ok(Err(Declined::Shed(_))));
        let end = |reply| Some(Answer { reply, has_strays, is_shed });
        if !matches!(reply, Ok(Ok(_))) {
            self.rounds.finish(&path, reply.as_ref().map(drop));
        }
        match reply {
            Ok(Ok(answer)) => {
                // Otherwise the calls under way when a detour ends would renew it for ever.
                if self.search.leader_only || !self.rounds.was_first(&path) {
                    self.memory.remember(path, now);
                }
                return end(Ok(answer));
            }
            Ok(Err(Declined::Elsewhere { leader })) => self.rounds.suggest(leader),
            Ok(Err(Declined::Failed(Error::Unavailable(why)))) => {
                (self.doubt, self.is_refused) = (Some(why), true)
            }
            // `Overloaded` promises that nothing happened, and another attempt is in doubt. What any
            // replica may answer is a read, to which nothing happens.
            Ok(Err(Declined::Failed(Error::Overloaded { .. }) | Declined::Shed(_)))
                if has_strays && self.search.leader_only =>
            {
                return end(Err(Error::unavailable(format!("{} is overloaded", self.search.what))));
            }
            Ok(Err(Declined::Failed(error) | Declined::Shed(error))) => return end(Err(error)),
            Err(error @ WireError::TooLarge(_)) => return end(Err(Error::too_large(error))),
            Err(error @ WireError::Malformed(_)) => return end(Err(Error::unavailable(error))),
            Err(error) => self.doubt = Some(format!("{}: {error}", path.to)),
        }
        if matches!(self.state, State::Waiting) {
            self.state = State::Deciding;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::{super::memory::DETOUR, *};

    const SLOW: Duration = Duration::from_millis(50);
    const READ: Search = Search { what: "a replica", hedge_after: SLOW, leader_only: false };

    fn to(address: &str) -> Path {
        Path { to: address.into(), via: None }
    }

    fn a_and_b() -> Candidates {
        Candidates::only(vec!["a".into(), "b".into()])
    }

    /// A request that has made its first call, which must be to `first`.
    fn calling<'a>(
        first: &str,
        memory: &'a Memory,
        candidates: fn() -> Candidates,
        now: Instant,
    ) -> Attempts<'a, fn() -> Candidates, impl Fn(&str) -> bool + use<>> {
        let mut request = Attempts::new(memory, READ, Rounds::new("me", candidates), |_| true, now);
        assert_eq!(request.next(now), Step::Rest(None));
        request.wake(now);
        assert_eq!(
            [request.next(now), request.next(now)],
            [Step::Call(to(first)), Step::Wait(now + SLOW)]
        );
        request
    }

    #[test]
    fn the_winner_of_a_hedge_stands_in_for_a_while_and_cannot_renew_that() {
        let (memory, start) = (Memory::default(), Instant::now());
        let (mut hedged, now) = (calling("a", &memory, a_and_b, start), start + SLOW);
        hedged.wake(now);
        assert_eq!(hedged.next(now), Step::Call(to("b")));
        assert!(hedged.hear(to("b"), Ok(Ok(())), now).unwrap().has_strays);

        let mut next = calling("b", &memory, || panic!("one attempt needs no candidates"), now);
        assert!(!next.hear(to("b"), Ok(Ok(())), now + DETOUR).unwrap().has_strays);
        calling("a", &memory, a_and_b, now + DETOUR);
    }

    #[test]
    fn a_write_in_its_leaders_queue_hedges_only_once_that_stops_answering_others() {
        let search = Search::for_leader("the leader");
        for next_leader in [None, Some(to("b"))] {
            let (memory, mut now) = (Memory::default(), Instant::now());
            let mut write =
                Attempts::new(&memory, search, Rounds::new("me", a_and_b), |_| true, now);
            write.wake(now);
            assert_eq!(write.next(now), Step::Call(to("a")));
            for _ in 0..25 {
                now += search.hedge_after;
                memory.remember(to("a"), now - SLOW);
                write.wake(now);
                assert_eq!(write.next(now), Step::Wait(now + search.hedge_after));
            }
            now += search.hedge_after;
            next_leader.into_iter().for_each(|path| memory.remember(path, now));
            write.wake(now);
            assert_eq!(write.next(now), Step::Call(to("b")));
        }
    }

    #[test]
    fn a_hedged_read_passes_on_that_it_was_overloaded() {
        let (memory, start) = (Memory::default(), Instant::now());
        let (mut hedged, now) = (calling("a", &memory, a_and_b, start), start + SLOW);
        hedged.wake(now);
        assert_eq!(hedged.next(now), Step::Call(to("b")));
        let busy = Error::Overloaded { retry_after_ms: 100 };
        let answer = hedged.hear::<()>(to("a"), Ok(Err(Declined::Failed(busy.clone()))), now);
        assert_eq!(answer.unwrap().reply, Err(busy));
    }

    #[test]
    fn a_failed_round_is_followed_by_a_rest_and_in_the_end_by_the_cause() {
        let (memory, now) = (Memory::default(), Instant::now());
        let mut request = calling("a", &memory, a_and_b, now);
        assert!(request.hear::<()>(to("a"), Err(WireError::Silent), now).is_none());
        assert_eq!(request.next(now), Step::Call(to("b")));
        assert!(
            request
                .hear::<()>(to("b"), Ok(Err(Declined::Elsewhere { leader: None })), now)
                .is_none()
        );
        assert_eq!(request.next(now), Step::RoundFailed);
        assert!(matches!(request.next(now), Step::Rest(Some(until)) if until <= now + FIRST_PAUSE));

        request.wake(now);
        let probe = Path { via: Some("b".into()), ..to("a") };
        assert_eq!([request.next(now), request.next(now)], [probe, to("a")].map(Step::Call));
        let cause = format!("cannot reach a replica (a: {})", WireError::Silent);
        assert_eq!(request.next(now + GIVE_UP_AFTER), Step::GiveUp(Error::unavailable(cause)));
    }
}
