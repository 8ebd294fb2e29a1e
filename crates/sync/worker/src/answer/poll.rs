//! One `/sync` request: try for an answer, and park until there may be one.
//!
//! A parked poll holds only its place. Everything that an attempt needs is boxed, and freed before
//! it parks. A device that is known to be up to date parks without an attempt.

use std::{
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::FutureExt;
use halyard_answer::{Body, Dialect, SyncToken};
use halyard_model::{AccessToken, Error, Position, Result, Session};
use metrics::Gauge;
use ruma::OwnedDeviceId;
use tokio::time::timeout;

use super::{attempt::Outcome, sliding::Sliding};
use crate::{
    Backend, IfLocked, SlidingRequest,
    cache::user::{Halt, User},
    published::Ticket,
    shared::Shared,
};

/// Reads that wait on one another could otherwise outlast any one read's own limit.
const LONGEST_ATTEMPT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default)]
pub struct SyncParams {
    /// Or the `pos` of a sliding sync.
    pub since: Option<String>,
    pub sliding: Option<Arc<SlidingRequest>>,
    /// A stored filter's id, or a filter's JSON.
    pub filter: Option<Arc<str>>,
    pub full_state: bool,
    pub dialect: Dialect,
    /// The client accepts gzip.
    pub gzip: bool,
}

impl SyncParams {
    pub(crate) fn filter(&self) -> Option<&str> {
        given(self.filter.as_deref())
    }
}

/// Some clients send a parameter empty instead of leaving it out.
fn given(parameter: Option<&str>) -> Option<&str> {
    parameter.filter(|text| !text.is_empty())
}

pub(crate) struct Poll<'a, B> {
    pub shared: &'a Arc<Shared<B>>,
    pub access: &'a AccessToken,
    pub params: &'a SyncParams,
    pub ticket: Ticket,
    /// A bad one is refused only once the device is known.
    pub token: Result<Option<SyncToken>>,
    pub sliding: Option<Box<Sliding>>,
    /// The poll may wait no longer.
    pub must_answer: bool,
    has_parked: bool,
}

impl<'a, B: Backend> Poll<'a, B> {
    pub fn new(
        shared: &'a Arc<Shared<B>>,
        access: &'a AccessToken,
        params: &'a SyncParams,
    ) -> Self {
        let (tokens, since) = (shared.tokens(), given(params.since.as_deref()));
        let (sliding, token) = match &params.sliding {
            Some(request) => {
                let (sliding, token) = Sliding::new(tokens, request.clone(), since);
                (Some(Box::new(sliding)), token)
            }
            None => (None, since.map(|text| tokens.parse_sync(text)).transpose()),
        };
        let must_answer =
            params.full_state || sliding.as_ref().is_some_and(|it| it.asks_for_more());
        let ticket = shared.published.ticket();
        Self { shared, access, params, ticket, token, sliding, must_answer, has_parked: false }
    }

    /// The token that says which to-device messages the device holds.
    pub fn receipt(&self) -> Option<&SyncToken> {
        match &self.sliding {
            Some(sliding) => sliding.to_device_since.as_ref(),
            None => self.token.as_ref().ok()?.as_ref(),
        }
    }

    #[expect(clippy::manual_async_fn, reason = "an `async fn` would hold the poll twice")]
    pub fn run(
        mut self,
        mut patience: Pin<&mut impl Future<Output = ()>>,
    ) -> impl Future<Output = Result<Body>> {
        async move {
            self.access.check_expiry()?;
            loop {
                let user = match self.shared.known_user(&self.access.user) {
                    Some(user) => user,
                    None => Box::pin(self.shared.admit_for_sync(&self.access.user)).await?,
                };
                match self.answer(&user, patience.as_mut()).await {
                    Ok(body) => {
                        self.shared.sightings.see(self.access, || self.device_at_hand(&user));
                        return Ok(body);
                    }
                    Err(Halt::Failed(error)) => return Err(error),
                    Err(Halt::Reload) => {}
                }
            }
        }
    }

    async fn answer(
        &mut self,
        user: &Arc<User>,
        mut patience: Pin<&mut impl Future<Output = ()>>,
    ) -> Result<Body, Halt> {
        // Attempts have found nothing to say up to here.
        let mut quiet_upto = Position(0);
        loop {
            let rung =
                user.polls.next_wake(self.sliding.as_ref().is_none_or(|it| it.shows_rooms()));
            match self.try_to_answer(user, quiet_upto).await? {
                Outcome::Answer(body) => return Ok(body),
                Outcome::Quiet { upto, may_park } => {
                    quiet_upto = upto;
                    if !may_park {
                        continue;
                    }
                }
            }
            self.shared.published.pass_later(self.ticket);
            let _parked = Parked::new(&self.shared.counters.parked);
            self.must_answer = tokio::select! {
                biased;
                () = patience.as_mut() => true,
                () = rung => false,
            };
            self.has_parked = true;
        }
    }

    fn device_at_hand(&self, user: &User) -> Option<OwnedDeviceId> {
        let position = self.shared.published.now().position;
        let device = user.with_account(position, |account| {
            Some((*account.session(&self.access.hash)?.id).to_owned())
        });
        device.now_or_never()?.ok()?
    }

    fn has_expired(&self) -> bool {
        self.has_parked && self.access.check_expiry().is_err()
    }

    async fn attempt_or_stay(
        &self,
        user: &Arc<User>,
        quiet_upto: Position,
        has_passed: bool,
    ) -> Result<Outcome, Halt> {
        if !self.has_expired() {
            match self.attempt(user, quiet_upto, has_passed).await {
                Err(Halt::Failed(error)) if self.has_parked && error == AccessToken::expired() => {}
                outcome => return outcome,
            }
        }
        Box::pin(self.stay_if_quiet(user, quiet_upto)).await
    }

    /// Its token has expired or been replaced while it was parked. It is refused only when it would be
    /// answered: the refresh itself wakes it, and a client does not refresh twice for one request.
    async fn stay_if_quiet(&self, user: &Arc<User>, quiet_upto: Position) -> Result<Outcome, Halt> {
        let position = self.shared.published.now().position;
        let newest =
            user.with_account(position, |it| Some(it.session(&self.access.hash)?.token_hash));
        let hash = newest.await?.filter(Session::is_open).ok_or_else(AccessToken::expired)?;
        let access = AccessToken { hash, ..self.access.clone() };
        let mut probe = Poll::new(self.shared, &access, self.params);
        (probe.ticket, probe.must_answer) = (self.ticket, self.must_answer);
        let has_passed = self.shared.published.has_passed(self.ticket);
        match probe.attempt(user, quiet_upto, has_passed).await? {
            Outcome::Answer(_) => Err(AccessToken::expired().into()),
            quiet => Ok(quiet),
        }
    }

    async fn try_to_answer(&self, user: &Arc<User>, quiet_upto: Position) -> Result<Outcome, Halt> {
        let has_passed = self.shared.published.has_passed(self.ticket);
        if has_passed
            && !self.has_expired()
            && let Some(outcome) = self.answer_as_usual(user, quiet_upto)
        {
            return Ok(outcome);
        }
        if !self.must_answer && self.is_up_to_date(user, quiet_upto) {
            return Ok(Outcome::Quiet { upto: quiet_upto, may_park: true });
        }
        let outcome =
            within_limit(Box::pin(self.attempt_or_stay(user, quiet_upto, has_passed))).await?;
        if matches!(outcome, Outcome::Quiet { .. }) {
            halyard_budget::release();
        }
        Ok(outcome)
    }

    /// The part of what attempts have found quiet that the next one may skip. A sliding sync's
    /// windows move only with an answer.
    pub fn heeded(&self, quiet_upto: Position) -> Position {
        let has_windows = self.params.sliding.as_ref().is_some_and(|it| it.wants_rooms());
        if has_windows { Position(0) } else { quiet_upto }
    }

    /// `None` if it takes no to-device messages.
    pub fn most_messages(&self) -> Option<usize> {
        self.params.sliding.as_ref().map_or(Some(usize::MAX), |request| request.to_device)
    }

    /// Whether an attempt could only find nothing to say, or else the user's bell is yet to ring.
    fn is_up_to_date(&self, user: &User, quiet_upto: Position) -> bool {
        let (Ok(Some(token)), now) = (&self.token, self.shared.published.now()) else {
            return false;
        };
        let (filter, cursor) = (self.params.filter(), self.receipt().map_or(0, |it| it.to_device));
        now.vouches_for(token.era, token.position)
            && token.position <= now.position
            && !now.has_recorded_loss_after(token.position.max(quiet_upto))
            && !self.shared.is_stalled.load(Relaxed)
            && !user.may_typing_have_ended(&token.typing)
            && user.is_unchanged_since(token.position.max(quiet_upto), |account| {
                account.admit(&self.access.hash, IfLocked::Refuse).is_ok_and(|device| {
                    device.has_all(cursor, filter)
                        && (self.sliding.is_none() || device.tag == token.device)
                })
            })
    }
}

/// Most attempts end without waiting, and need no timer.
async fn within_limit(
    mut attempt: impl Future<Output = Result<Outcome, Halt>> + Unpin,
) -> Result<Outcome, Halt> {
    if let std::task::Poll::Ready(outcome) = futures::poll!(&mut attempt) {
        return outcome;
    }
    let limited = Box::pin(timeout(LONGEST_ATTEMPT, attempt)).await;
    limited.map_err(|_| Error::unavailable("the store is too slow"))?
}

/// Counts a poll for as long as it is parked, even if its client hangs up.
struct Parked<'a>(&'a Gauge);

impl<'a> Parked<'a> {
    fn new(gauge: &'a Gauge) -> Self {
        gauge.increment(1);
        Self(gauge)
    }
}

impl Drop for Parked<'_> {
    fn drop(&mut self) {
        self.0.decrement(1);
    }
}
