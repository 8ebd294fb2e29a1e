//! `GET /sync`. It bypasses the router, so that a parked poll holds next to nothing and its
//! answer goes out as the worker's shared pieces.

use std::{pin::Pin, str::FromStr, time::Duration};

use halyard_budget::{self as budget, Access, Claim, Class, Principal};
use halyard_http::{ApiResult, Client, Ctx, access_token};
use halyard_model::{AccessToken, Error, Result};
use halyard_worker::{Body, Poller, SlidingDialect, SyncParams, prefetch};
use ruma::api::client::keys::get_key_changes::v3 as key_changes;

use crate::{
    head::Headers,
    query::{Parameter, parameters},
    repeat::Pattern,
};

const LONGEST_POLL: Duration = Duration::from_secs(600);
/// What an initial sync claims of the gate, since it reads all of an account's rooms.
const INITIAL_WORK: u32 = 8;
const SHORTEST_SPREAD: Duration = Duration::from_secs(10);

pub struct SyncRequest {
    pub asked: Result<Asked>,
    /// The connection ends after the response.
    pub closes: bool,
    /// The dialect of a sliding sync, and the length of its body.
    pub sliding: Option<(SlidingDialect, u32)>,
    /// Of the body that `asked` was parsed from.
    pub body_hash: u64,
    pattern: Option<Pattern>,
    pub poller: Poller,
}

#[derive(Clone)]
pub struct Asked {
    pub access: AccessToken,
    pub params: SyncParams,
    timeout_ms: u32,
}

impl SyncRequest {
    pub const PATHS: [&str; 2] = ["/_matrix/client/v3/sync", "/_matrix/client/r0/sync"];

    /// `query` is a part of `head`.
    pub fn new(
        head: &[u8],
        query: &str,
        headers: Headers,
        closes: bool,
        sliding: Option<(SlidingDialect, u32)>,
    ) -> Self {
        let authorization = headers.all("authorization").next();
        let (gzip, dialect) = (headers.lists("accept-encoding", "gzip"), sliding.map(|it| it.0));
        let asked = access_token(authorization, query)
            .and_then(|it| Asked::parse(query, it, gzip, dialect));
        let pattern = match token_name(dialect) {
            Some(name) => parameters(query)
                .rfind(|parameter| parameter.name() == name)
                .and_then(|token| Pattern::of(head, token.place_in(head))),
            None => Pattern::of_whole(head),
        };
        Self { asked, closes, sliding, body_hash: 0, pattern, poller: Poller::default() }
    }

    pub fn body_length(&self) -> usize {
        self.sliding.map_or(0, |(_, length)| length as usize)
    }

    pub fn may_be_repeated(&self) -> bool {
        self.pattern.is_some()
    }

    /// What [`Self::repeat`] will read.
    pub fn prefetch(&self) {
        if let (Some(pattern), Ok(Asked { params, .. })) = (&self.pattern, &self.asked) {
            pattern.prefetch();
            params.since.as_deref().inspect(|since| prefetch(*since));
        }
    }

    /// Becomes the request that `received` starts with, if their heads differ only in the token.
    /// Returns the length of that head.
    pub fn repeat(&mut self, received: &[u8]) -> Option<usize> {
        let (token, length) = self.pattern.as_ref()?.find(received)?;
        let params = &mut self.asked.as_mut().ok()?.params;
        if let Some(token) = token {
            token.clone_into(params.since.as_mut()?);
        }
        Some(length)
    }
}

/// `None` if the token is in the body.
fn token_name(sliding: Option<SlidingDialect>) -> Option<&'static str> {
    match sliding {
        None => Some("since"),
        Some(SlidingDialect::Unstable) => Some("pos"),
        Some(SlidingDialect::Stable) => None,
    }
}

impl Asked {
    pub fn parse(
        query: &str,
        access: AccessToken,
        gzip: bool,
        sliding: Option<SlidingDialect>,
    ) -> Result<Self> {
        let (mut params, mut timeout_ms) = (SyncParams { gzip, ..SyncParams::default() }, 0);
        for parameter in parameters(query) {
            match &*parameter.name() {
                // Ignoring it would make each poll an initial sync.
                "pos" if sliding == Some(SlidingDialect::Stable) => {
                    return Err(Error::invalid_param("At this path, pos belongs in the body"));
                }
                "timeout" => timeout_ms = value(parameter)?,
                name if Some(name) == token_name(sliding) => {
                    params.since = Some(parameter.value().into_owned());
                }
                "set_presence" if parameter.value().is_empty() => {}
                "set_presence" => params.set_presence = Some(parameter.value().parse()?),
                _ if sliding.is_some() => {}
                "filter" => params.filter = Some(parameter.shared_value()),
                "full_state" => params.full_state = value(parameter)?,
                "use_state_after" => params.dialect.stable = value(parameter)?,
                "org.matrix.msc4222.use_state_after" => params.dialect.unstable = value(parameter)?,
                _ => {}
            }
        }
        let mut asked = Self { access, params, timeout_ms: 0 };
        asked.set_timeout(timeout_ms);
        Ok(asked)
    }

    pub fn set_timeout(&mut self, asked_ms: u64) {
        self.timeout_ms =
            spread(Duration::from_millis(asked_ms).min(LONGEST_POLL)).as_millis() as u32;
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms.into())
    }

    /// For a sync that does not come by a connection's row.
    pub async fn answer(
        &self,
        ctx: &Ctx,
        patience: Pin<&mut impl Future<Output = ()>>,
    ) -> Result<Body> {
        self.admitted(ctx, ctx.worker.sync(&self.access, &self.params, patience)).await
    }

    /// `None` if there is nothing to say yet.
    pub async fn attempt(&self, ctx: &Ctx, poller: &mut Poller) -> Result<Option<Body>> {
        self.admitted(ctx, ctx.worker.attempt(poller, &self.access, &self.params)).await
    }

    /// Delivering what is committed waits for nothing, but a sync of everything gives way.
    async fn admitted<T>(&self, ctx: &Ctx, answer: impl Future<Output = Result<T>>) -> Result<T> {
        let principal = Principal::named(self.access.user.as_str());
        budget::answer_for(principal);
        if self.params.full_state || self.params.since.as_deref().is_none_or(str::is_empty) {
            let admitting = async {
                let device = Principal::named(self.access.hash);
                budget::admit(Claim { principal: device, class: Class::Read, work: INITIAL_WORK })
                    .await?;
                ctx.worker.authenticate(self.access.clone()).await?;
                budget::take_share(principal, Access::Read).await
            };
            Box::pin(admitting).await?;
        }
        let answer = answer.await;
        budget::leave_gate();
        answer
    }
}

/// Polls that began together, as after a restart, would otherwise all time out together for ever,
/// and hold up every message meanwhile. A client's timeout is only the most that it will wait.
fn spread(timeout: Duration) -> Duration {
    match timeout < SHORTEST_SPREAD {
        true => timeout,
        false => {
            timeout - Duration::from_millis(rand::random_range(0..timeout.as_millis() as u64 / 4))
        }
    }
}

fn value<T: FromStr<Err: std::error::Error>>(parameter: Parameter) -> Result<T> {
    let invalid = |error| format!("The parameter {}: {error}", parameter.name());
    parameter.value().parse().map_err(|error| Error::invalid_param(invalid(error)))
}

/// The `device_lists` that a sync between the two tokens would carry.
pub async fn key_changes(
    ctx: Ctx,
    request: Client<key_changes::Request>,
) -> ApiResult<key_changes::Response> {
    let Client { user, body, .. } = request;
    let (changed, left) = ctx.worker.key_changes(&user, &body.from, &body.to).await?;
    Ok(key_changes::Response::new(changed, left))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_polls_that_begin_together_end_over_the_last_quarter_of_their_time() {
        let timeout = |ms: u64| {
            let query = format!("timeout={ms}&access_token=hly_0_0_QGE6Yg");
            Asked::parse(&query, access_token(None, &query).unwrap(), false, None)
                .unwrap()
                .timeout()
        };
        assert_eq!(timeout(9999), Duration::from_millis(9999));
        let mut by_second = [0; 41];
        (0..10_000).for_each(|_| by_second[timeout(40_000).as_secs() as usize] += 1);
        assert_eq!(by_second[..30], [0; 30]);
        assert!(by_second[30..40].iter().all(|polls| (750..1250).contains(polls)), "{by_second:?}");
    }
}
