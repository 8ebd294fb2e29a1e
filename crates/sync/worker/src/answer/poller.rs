//! A device's polls on one connection: each is looked at, and parks until there may be an answer.
//!
//! [`Worker::look`] never waits, and answers or parks nearly every poll. So a parked poll is only a
//! [`Poller`], and needs no task. Where something must be waited for or read, [`Worker::attempt`] does that.

use std::{
    future::poll_fn,
    pin::Pin,
    task::{self, Waker},
};

use halyard_answer::{Body, SyncToken};
use halyard_model::{AccessToken, Position, Result};
use metrics::Gauge;

use super::{attempt::Outcome, poll::Poll, sliding::Sliding};
use crate::{
    Backend, SyncParams, Worker,
    cache::{
        polls::Listener,
        prefetch::prefetch,
        user::{Halt, User},
    },
    published::Ticket,
};

/// Each call about one poll must name the same access token and parameters.
pub struct Poller {
    /// Kept for the next poll, which must be of the same user.
    listener: Option<Listener>,
    ticket: Ticket,
    token: Result<Option<SyncToken>>,
    sliding: Option<Sliding>,
    shows_rooms: bool,
    must_answer: bool,
    /// There has been nothing to say up to here.
    quiet_upto: Position,
    /// The user's count of wake-ups just before that was last found.
    quiet_at: Option<u64>,
    parked: Option<Parked>,
    has_awaited_fence: bool,
    /// Answers since the last sighting.
    unsighted: u8,
}

/// What a look at a poll comes to.
pub enum Look {
    Answer(Body),
    /// Look again when woken, or when its time is up.
    Parked,
    NeedsAttempt,
}

impl Default for Poller {
    fn default() -> Self {
        Self {
            listener: None,
            ticket: Ticket::default(),
            token: Ok(None),
            sliding: None,
            shows_rooms: true,
            must_answer: false,
            quiet_upto: Position(0),
            quiet_at: None,
            parked: None,
            has_awaited_fence: false,
            unsighted: 0,
        }
    }
}

impl Poller {
    /// What the next look will read first.
    pub fn prefetch(&self) {
        self.listener.iter().for_each(|listener| prefetch::<User>(&listener.user));
        self.sliding.iter().for_each(Sliding::prefetch);
    }

    /// What that leads to, so many steps further on.
    pub fn prefetch_beyond(&self, depth: usize) {
        self.listener.iter().for_each(|listener| listener.user.prefetch(depth));
        self.sliding.iter().filter(|_| depth == 1).for_each(|it| {
            prefetch(&it.request.lists[..]);
            prefetch(it.connection.lists());
        });
    }

    /// The poll may wait no longer.
    pub fn end_patience(&mut self) {
        self.must_answer = true;
    }

    fn wakes(&self, user: &User) -> u64 {
        user.polls.wakes(self.shows_rooms)
    }
}

impl<B: Backend> Worker<B> {
    /// Answers `/sync`, waiting for something to say until `patience` ends.
    pub fn sync<'a>(
        &'a self,
        access: &'a AccessToken,
        params: &'a SyncParams,
        mut patience: Pin<&'a mut impl Future<Output = ()>>,
    ) -> impl Future<Output = Result<Body>> {
        let mut poller = Poller::default();
        self.begin(&mut poller, params);
        async move {
            loop {
                let answer = poll_fn(|cx| {
                    if !poller.must_answer && patience.as_mut().poll(cx).is_ready() {
                        poller.end_patience();
                    }
                    match self.look(&mut poller, access, params, cx.waker()) {
                        Look::Answer(body) => task::Poll::Ready(Some(body)),
                        Look::Parked => task::Poll::Pending,
                        Look::NeedsAttempt => task::Poll::Ready(None),
                    }
                });
                let answer = match answer.await {
                    None => Box::pin(self.attempt(&mut poller, access, params)).await?,
                    answer => answer,
                };
                if let Some(body) = answer {
                    return Ok(body);
                }
            }
        }
    }

    /// A request has arrived.
    pub fn begin(&self, poller: &mut Poller, params: &SyncParams) {
        let (tokens, since) = (self.tokens(), params.since());
        let last = (poller.sliding.take(), std::mem::replace(&mut poller.token, Ok(None)));
        let was_whole = poller.quiet_at.filter(|_| poller.parked.is_none() && crate::lab::on(6));
        poller.has_awaited_fence = false;
        (poller.sliding, poller.token) = match &params.sliding {
            Some(request) => {
                let (sliding, token) = Sliding::new(tokens, request.clone(), since);
                (Some(sliding), token)
            }
            None => (None, since.map(|text| tokens.parse_sync(text)).transpose()),
        };
        let sliding = poller.sliding.as_ref();
        poller.shows_rooms = sliding.is_none_or(Sliding::shows_rooms);
        poller.must_answer = params.full_state || sliding.is_some_and(Sliding::asks_for_more);
        poller.ticket = self.0.published.ticket();
        (poller.quiet_upto, poller.quiet_at, poller.parked) = (Position(0), None, None);
        if let Some(wakes) = was_whole
            && let (Ok(Some(token)), Ok(Some(issued))) = (&poller.token, &last.1)
            && token == issued
            && last.0.map(|it| std::sync::Arc::as_ptr(&it.request)) == params.sliding.as_ref().map(std::sync::Arc::as_ptr)
            && !self.0.is_stalled.load(std::sync::atomic::Ordering::Relaxed)
        {
            self.park(poller, token.position, wakes);
        }
    }

    /// Once the poll is parked, `waker` is woken whenever there may be something to say.
    pub fn look(
        &self,
        poller: &mut Poller,
        access: &AccessToken,
        params: &SyncParams,
        waker: &Waker,
    ) -> Look {
        if poller.listener.is_none() {
            poller.listener = self.0.known_user(&access.user).map(Listener::new);
        }
        let Some(listener) = &mut poller.listener else { return Look::NeedsAttempt };
        listener.listen(waker, poller.shows_rooms);
        let user = &*poller.listener.as_ref().expect("it has just been used").user;
        let wakes = poller.wakes(user);
        if poller.quiet_at == Some(wakes) && !poller.must_answer {
            return Look::Parked;
        }
        let poll = self.poll(poller, access, params);
        let outcome =
            access.check_expiry().ok().and_then(|()| poll.at_once(user, poller.quiet_upto));
        match outcome {
            Some(Outcome::Answer(body)) => {
                poll.note_sighting(user);
                (poller.parked, poller.quiet_at) = (None, None);
                Look::Answer(body)
            }
            Some(Outcome::Whole(body, token)) => {
                if poller.unsighted == 0 || !crate::lab::on(7) {
                    poll.note_sighting(user);
                }
                poller.unsighted = (poller.unsighted + 1) % 8;
                (poller.parked, poller.quiet_at, poller.token) = (None, Some(wakes), Ok(Some(token)));
                Look::Answer(body)
            }
            Some(Outcome::Quiet { upto, .. }) => {
                self.park(poller, upto, wakes);
                Look::Parked
            }
            None if crate::lab::on(8)
                && matches!(poller.token, Ok(Some(_)))
                && !std::mem::replace(&mut poller.has_awaited_fence, true)
                && self.is_in_bursts()
                && self.0.backend.has_beats()
                && self.0.published.wake_when_passed(poller.ticket, waker) =>
            {
                poller.quiet_at = None;
                Look::Parked
            }
            None => {
                crate::lab::count(1);
                poller.quiet_at = None;
                Look::NeedsAttempt
            }
        }
    }

    /// `None` if there is nothing to say yet. The poll must then be [looked at](Self::look) again.
    pub async fn attempt(
        &self,
        poller: &mut Poller,
        access: &AccessToken,
        params: &SyncParams,
    ) -> Result<Option<Body>> {
        let has_parked = poller.parked.take().is_some();
        if !has_parked {
            access.check_expiry()?;
            // The user may have been dropped since the last poll, for a reason that is past.
            poller.listener = None;
        }
        loop {
            let user = match &poller.listener {
                Some(listener) => listener.user.clone(),
                None => match self.0.known_user(&access.user) {
                    Some(user) => user,
                    None => Box::pin(self.0.admit_for_sync(&access.user)).await?,
                },
            };
            let wakes = poller.wakes(&user);
            let poll = Poll { has_parked, ..self.poll(poller, access, params) };
            let outcome = poll.attempt_within_limit(&user, poller.quiet_upto).await;
            if matches!(outcome, Ok(Outcome::Answer(_))) {
                poll.note_sighting(&user);
            }
            poller.listener.get_or_insert_with(|| Listener::new(user));
            match outcome {
                Ok(Outcome::Answer(body) | Outcome::Whole(body, _)) => return Ok(Some(body)),
                Ok(Outcome::Quiet { upto, may_park }) => {
                    halyard_budget::release();
                    poller.quiet_upto = upto;
                    if may_park {
                        self.park(poller, upto, wakes);
                        return Ok(None);
                    }
                }
                Err(Halt::Reload) => (poller.listener, poller.quiet_upto) = (None, Position(0)),
                Err(Halt::Failed(error)) => return Err(error),
            }
        }
    }

    fn park(&self, poller: &mut Poller, quiet_upto: Position, wakes: u64) {
        (poller.quiet_upto, poller.quiet_at) = (quiet_upto, Some(wakes));
        poller.parked.get_or_insert_with(|| Parked::new(&self.0.counters.parked));
        self.0.published.pass_later(poller.ticket);
    }

    fn poll<'a>(
        &'a self,
        poller: &'a Poller,
        access: &'a AccessToken,
        params: &'a SyncParams,
    ) -> Poll<'a, B> {
        Poll {
            shared: &self.0,
            access,
            params,
            ticket: poller.ticket,
            token: &poller.token,
            sliding: poller.sliding.as_ref(),
            must_answer: poller.must_answer,
            has_parked: poller.parked.is_some(),
        }
    }
}

/// Counts a poll for as long as it is parked, even if its client hangs up.
struct Parked(Gauge);

impl Parked {
    fn new(gauge: &Gauge) -> Self {
        gauge.increment(1);
        Self(gauge.clone())
    }
}

impl Drop for Parked {
    fn drop(&mut self) {
        self.0.decrement(1);
    }
}
