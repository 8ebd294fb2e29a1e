//! A device's polls on one connection: each is looked at, and parks until there may be an answer.
//!
//! [`Worker::look`] never waits, and answers or parks nearly every poll. So a parked poll is only a
//! [`Poller`], and needs no task. Where something must be waited for or read, [`Worker::attempt`] does that.
//!
//! The poll that follows a whole answer parks with no look at its user, unless they have been woken since.

use std::{
    future::poll_fn,
    num::NonZeroU64,
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{self, Waker},
};

use halyard_answer::{Body, SyncToken};
use halyard_model::{AccessToken, Position, Result};
use halyard_presence::Stay;
use metrics::Gauge;
use tokio::time::Instant;

use super::{attempt::Outcome, poll::Poll, sliding::Sliding, usual::Usual};
use crate::{
    Backend, SyncParams, Worker,
    cache::{
        polls::Listener,
        prefetch::prefetch,
        user::{Halt, User},
    },
    published::Ticket,
};

/// Each call about one poll must name the same access token and parameters. The next poll may differ
/// only in its `since` and its `sliding`.
pub struct Poller {
    /// Kept for the next poll.
    listener: Option<Listener>,
    ticket: Ticket,
    /// After a whole answer, that answer's.
    token: Result<Option<SyncToken>>,
    sliding: Option<Sliding>,
    shows_rooms: bool,
    must_answer: bool,
    has_awaited_fence: bool,
    /// There has been nothing to say up to here.
    quiet_upto: Position,
    /// The user's count of wake-ups just before that was last found.
    quiet_at: Option<NonZeroU64>,
    parked: Option<Parked>,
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
            has_awaited_fence: false,
            quiet_upto: Position(0),
            quiet_at: None,
            parked: None,
        }
    }
}

impl Poller {
    /// What the next look will read first.
    pub fn prefetch(&self) {
        self.listener.iter().for_each(|listener| prefetch::<User>(&listener.user));
        self.sliding.iter().for_each(Sliding::prefetch);
    }

    /// The poll may wait no longer.
    pub fn end_patience(&mut self) {
        self.must_answer = true;
    }

    /// Counted from one, so that a parked poll keeps it in a word.
    fn wakes(&self, user: &User) -> NonZeroU64 {
        NonZeroU64::MIN.saturating_add(user.polls.wakes(self.shows_rooms))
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
        let (sliding, token) = match &params.sliding {
            Some(request) => {
                let (sliding, token) = Sliding::new(tokens, request.clone(), since);
                (Some(sliding), token)
            }
            None => (None, since.map(|text| tokens.parse_sync(text)).transpose()),
        };
        let request = |it: &Option<Sliding>| it.as_ref().map(|it| Arc::as_ptr(&it.request));
        let follows_answer = poller.parked.is_none()
            && token == poller.token
            && request(&sliding) == request(&poller.sliding);
        if !(follows_answer && poller.quiet_at.is_some()) {
            (poller.quiet_upto, poller.quiet_at) = (Position(0), None);
        }
        poller.shows_rooms = sliding.as_ref().is_none_or(Sliding::shows_rooms);
        poller.must_answer =
            params.full_state || sliding.as_ref().is_some_and(Sliding::asks_for_more);
        (poller.sliding, poller.token, poller.ticket) = (sliding, token, self.0.published.ticket());
        (poller.parked, poller.has_awaited_fence) = (None, false);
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
        let may_park = || {
            access.check_expiry().is_ok()
                && !(self.0.is_stalled.load(Relaxed) || user.polls.are_owed_signals())
        };
        if poller.quiet_at.take() == Some(wakes)
            && !poller.must_answer
            && (poller.parked.is_some() || may_park())
        {
            self.park(poller, access, params, poller.quiet_upto, wakes);
            return Look::Parked;
        }
        let poll = self.poll(poller, access, params);
        match access.check_expiry().ok().and_then(|()| poll.as_usual(user, poller.quiet_upto)) {
            Some(Usual { outcome: Outcome::Answer(body), caught_up }) => {
                poll.note_sighting(user);
                poll.note_presence(user);
                poller.parked = None;
                if let Some(token) = caught_up {
                    (poller.quiet_upto, poller.quiet_at) = (token.position, Some(wakes));
                    poller.token = Ok(Some(token));
                }
                Look::Answer(body)
            }
            Some(Usual { outcome: Outcome::Quiet { upto, .. }, .. }) => {
                self.park(poller, access, params, upto, wakes);
                Look::Parked
            }
            None if self.awaits_fence(poller, waker) => Look::Parked,
            None => Look::NeedsAttempt,
        }
    }

    /// An attempt would begin by waiting for the fence, after which most polls need none. On a busy
    /// worker that fence leaves on the beat however it is asked for, so the poll waits for it without a task.
    fn awaits_fence(&self, poller: &mut Poller, waker: &Waker) -> bool {
        matches!(poller.token, Ok(Some(_)))
            && !std::mem::replace(&mut poller.has_awaited_fence, true)
            && self.is_in_bursts()
            && self.0.backend.has_beats()
            && self.0.published.wake_when_passed(poller.ticket, waker)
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
        let is_cold = || self.0.known_user(&access.user).is_none_or(|it| it.loaded_at().is_none());
        // The access token cannot be checked before its user is loaded, and anyone can make up Synapse's `since`.
        let mut returning = match &poller.token {
            Ok(Some(token)) if !has_parked && !token.is_of_synapse() && is_cold() => {
                self.0.crowd.join(Instant::now(), &access.user, token.device)
            }
            _ => None,
        };
        loop {
            let user = match &poller.listener {
                Some(listener) => listener.user.clone(),
                None => match self.0.known_user(&access.user) {
                    Some(user) => user,
                    None => {
                        let is_handover = self.poll(poller, access, params).is_handover();
                        Box::pin(self.0.admit_for_sync(&access.user, is_handover)).await?
                    }
                },
            };
            let wakes = poller.wakes(&user);
            let poll = Poll { has_parked, ..self.poll(poller, access, params) };
            let outcome = poll.attempt_within_limit(&user, poller.quiet_upto).await;
            if let Some(served) = returning.take_if(|_| outcome.is_ok()) {
                served.note_served(Instant::now());
            }
            if matches!(outcome, Ok(Outcome::Answer(_))) {
                poll.note_sighting(&user);
                poll.note_presence(&user);
            }
            poller.listener.get_or_insert_with(|| Listener::new(user));
            match outcome {
                Ok(Outcome::Answer(body)) => return Ok(Some(body)),
                Ok(Outcome::Quiet { upto, may_park }) => {
                    halyard_budget::release();
                    poller.quiet_upto = upto;
                    if may_park {
                        self.park(poller, access, params, upto, wakes);
                        return Ok(None);
                    }
                }
                Err(Halt::Reload) => (poller.listener, poller.quiet_upto) = (None, Position(0)),
                Err(Halt::Failed(error)) => return Err(error),
            }
        }
    }

    fn park(
        &self,
        poller: &mut Poller,
        access: &AccessToken,
        params: &SyncParams,
        quiet_upto: Position,
        wakes: NonZeroU64,
    ) {
        (poller.quiet_upto, poller.quiet_at) = (quiet_upto, Some(wakes));
        if poller.parked.is_none() {
            let user = poller.listener.as_ref().map(|listener| &listener.user);
            let stay = user.and_then(|user| self.poll(poller, access, params).stay_present(user));
            poller.parked = Some(Parked::new(&self.0.counters.parked, stay));
        }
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

/// Counts a poll, and keeps its device present, for as long as it is parked, even if its client hangs up.
struct Parked {
    gauge: Gauge,
    _stay: Option<Stay>,
}

impl Parked {
    fn new(gauge: &Gauge, stay: Option<Stay>) -> Self {
        gauge.increment(1);
        Self { gauge: gauge.clone(), _stay: stay }
    }
}

impl Drop for Parked {
    fn drop(&mut self) {
        self.gauge.decrement(1);
    }
}
