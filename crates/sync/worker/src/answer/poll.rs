//! One `/sync` request, as a look or an attempt sees it.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use halyard_answer::{Dialect, SyncToken};
use halyard_model::{AccessToken, Error, Position, Result, Session};
use tokio::time::timeout;

use super::{attempt::Outcome, sliding::Sliding};
use crate::{
    Backend, SlidingRequest,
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
    pub set_presence: Option<halyard_presence::State>,
}

impl SyncParams {
    pub(crate) fn since(&self) -> Option<&str> {
        given(self.since.as_deref())
    }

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
    pub token: &'a Result<Option<SyncToken>>,
    pub sliding: Option<&'a Sliding>,
    /// The poll may wait no longer.
    pub must_answer: bool,
    pub has_parked: bool,
}

impl<B: Backend> Poll<'_, B> {
    /// The token that says which to-device messages the device holds.
    pub fn receipt(&self) -> Option<&SyncToken> {
        match &self.sliding {
            Some(sliding) => sliding.to_device_since.as_ref(),
            None => self.token.as_ref().ok()?.as_ref(),
        }
    }

    pub fn note_sighting(&self, user: &User) {
        self.shared.sightings.see(self.access, || {
            let position = self.shared.published.now().position;
            let device = user.with_account(position, |account| {
                Some((*account.session(&self.access.hash)?.id).to_owned())
            });
            device.now_or_never()?.ok()?
        });
    }

    /// Most attempts end without waiting, and need no timer.
    pub async fn attempt_within_limit(
        &self,
        user: &Arc<User>,
        quiet_upto: Position,
    ) -> Result<Outcome, Halt> {
        let mut attempt = Box::pin(self.attempt_or_stay(user, quiet_upto));
        if let std::task::Poll::Ready(outcome) = futures::poll!(&mut attempt) {
            return outcome;
        }
        let limited = Box::pin(timeout(LONGEST_ATTEMPT, attempt)).await;
        limited.map_err(|_| Error::unavailable("the store is too slow"))?
    }

    async fn attempt_or_stay(
        &self,
        user: &Arc<User>,
        quiet_upto: Position,
    ) -> Result<Outcome, Halt> {
        if !self.has_parked || self.access.check_expiry().is_ok() {
            match self.attempt(user, quiet_upto).await {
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
        let probe = Poll { access: &access, ..*self };
        match probe.attempt(user, quiet_upto).await? {
            Outcome::Answer(_) => Err(AccessToken::expired().into()),
            quiet => Ok(quiet),
        }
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
}
