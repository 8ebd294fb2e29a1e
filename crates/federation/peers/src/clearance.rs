//! Keeps a request's body from leaving on the strength of an old check.
//!
//! Whoever sends users' text first checks that it may still go, and above all that it is not redacted.
//! Seconds can pass between that check and the sending: a name is looked up, a handshake is slow, or
//! the whole process is paused. So the body itself looks at the clock when its connection is ready
//! for it, and has the check repeated if that has expired. What a connection has taken cannot be recalled.

use std::time::Duration;

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, ready},
    stream::once,
};
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use reqwest::{Body, Request};
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use crate::transport::JSON;

/// A check holds for as long again as it took, which lets a busy node get its request out, and at least for this.
const LEAST_AFTER_END: Duration = Duration::from_millis(10);
/// From its start. The process may have been paused with the check's answer unread.
const MOST_AFTER_START: Duration = Duration::from_secs(1);

/// Says whether the same body may still go.
pub type Check<'a> = &'a (dyn Fn() -> BoxFuture<'a, bool> + Sync);

#[derive(Clone, Copy)]
pub struct Clearance<'a> {
    /// The first check, which has just ended, took account of all that was acknowledged before this.
    pub checked_at: Instant,
    pub check_again: Check<'a>,
}

impl<'a> Clearance<'a> {
    /// The first check is left until the request is ready.
    pub fn pending(check: Check<'a>) -> Self {
        Self { checked_at: Instant::now() - MOST_AFTER_START, check_again: check }
    }

    /// For a body that nothing can take back.
    pub fn unconditional() -> Self {
        Self { checked_at: Instant::now(), check_again: &|| ready(true).boxed() }
    }

    /// Has `send` make `request`, with `json` as its body. `None` if a check has withdrawn that.
    pub async fn send<Sending: Future>(
        self,
        mut request: Request,
        json: Bytes,
        send: impl FnOnce(Request) -> Sending,
    ) -> Option<Sending::Output> {
        request.headers_mut().extend([(CONTENT_TYPE, JSON), (CONTENT_LENGTH, json.len().into())]);
        let send = |body| {
            *request.body_mut() = Some(Body::wrap_stream(once(body)));
            send(request)
        };
        self.guard(json, send).await
    }

    async fn guard<Sending: Future>(
        self,
        json: Bytes,
        send: impl FnOnce(BoxFuture<'static, Result<Bytes, &'static str>>) -> Sending,
    ) -> Option<Sending::Output> {
        let (mut until, mut lapses) = (holds_until(self.checked_at, 0), 0);
        // So that a request is seldom begun and then broken off.
        while Instant::now() >= until {
            until = self.renew(lapses).await?;
            lapses += u32::from(Instant::now() >= until);
        }
        let (ask, mut asked) = mpsc::unbounded_channel::<oneshot::Sender<Instant>>();
        // The connection's task polls this, and writes what it gives without another wait.
        let body = async move {
            while Instant::now() >= until {
                let (renewal, renewed) = oneshot::channel();
                drop(ask.send(renewal));
                until = renewed.await.map_err(|_| "the body was withdrawn")?;
            }
            Ok(json)
        };
        let sending = send(body.boxed());
        tokio::pin!(sending);
        loop {
            tokio::select! {
                sent = &mut sending => return Some(sent),
                Some(renewal) = asked.recv() => {
                    _ = renewal.send(self.renew(lapses).await?);
                    lapses += 1;
                }
            }
        }
    }

    async fn renew(self, lapses: u32) -> Option<Instant> {
        let began = Instant::now();
        (self.check_again)().await.then(|| holds_until(began, lapses))
    }
}

/// For a check that ends now. Each one that lapsed before the body could use it doubles the bounds, or
/// slow checks would stop all sending.
fn holds_until(began: Instant, lapses: u32) -> Instant {
    let (now, factor) = (Instant::now(), 1 << lapses.min(10));
    (now + (now - began).max(LEAST_AFTER_END * factor)).min(began + MOST_AFTER_START * factor)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tokio::time::sleep;

    use super::*;

    /// Whether the connection got the body, and how many further checks were made.
    async fn play([age_ms, connecting_ms, check_ms]: [u64; 3], may_go: bool) -> (bool, usize) {
        let (checked_at, checks, ms) =
            (Instant::now(), &AtomicUsize::new(0), Duration::from_millis);
        let check = || {
            checks.fetch_add(1, Relaxed);
            sleep(ms(check_ms)).map(move |()| may_go).boxed()
        };
        sleep(ms(age_ms)).await;
        let mut connection = None;
        let sent = Clearance { checked_at, check_again: &check }.guard(Bytes::new(), |body| {
            let (taken, response) = oneshot::channel();
            connection = Some(tokio::spawn(async move {
                sleep(ms(connecting_ms)).await;
                body.await.map(|_| taken.send(())).is_ok()
            }));
            response
        });
        let is_sent = sent.await.is_some();
        let has_body = match connection {
            Some(connection) => connection.await.unwrap(),
            None => false,
        };
        assert_eq!(is_sent, has_body);
        (has_body, checks.load(Relaxed))
    }

    #[tokio::test(start_paused = true)]
    async fn a_recent_check_is_not_repeated() {
        assert_eq!(play([0, 9, 0], false).await, (true, 0));
        assert_eq!(play([40, 39, 0], false).await, (true, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn an_old_check_is_repeated_and_obeyed_wherever_the_time_went() {
        for times in [[1000, 0, 0], [0, 11, 0], [40, 41, 40], [5, 800, 5], [900, 101, 10]] {
            assert_eq!(play(times, false).await, (false, 1));
            assert_eq!(play(times, true).await, (true, 1));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_check_that_outlasts_its_time_counts_for_nothing_but_slow_ones_stop_no_body() {
        assert_eq!(play([0, 1000, 3000], true).await, (true, 3));
        assert_eq!(play([1000, 0, 20_000], true).await, (true, 6));
    }

    #[tokio::test(start_paused = true)]
    async fn a_repeated_check_holds_no_longer_than_the_first() {
        assert_eq!(play([1000, 11, 0], true).await, (true, 2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_was_given_up_does_not_leave_late() {
        let mut kept = None;
        Clearance::unconditional().guard(Bytes::new(), |body| ready(kept.replace(body))).await;
        sleep(LEAST_AFTER_END).await;
        assert!(kept.unwrap().await.is_err());
    }
}
