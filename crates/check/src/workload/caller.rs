//! A client that loses replies, moves between workers, and retries until it is acknowledged.

use std::time::Duration;

use anyhow::{Result, bail};
use halyard_sim::{Device, Method, Reply};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use super::{PATIENCE, Run};
use crate::record::{NEVER, Span};

/// How long a worker may stay silent, beyond a poll's own timeout, before the client moves on.
pub const SILENCE: Duration = Duration::from_secs(4);
pub const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub struct Caller {
    pub device: Device,
    pub rng: Xoshiro256PlusPlus,
    pub run: Run,
    worker: usize,
}

pub enum Attempt {
    Answered(Reply),
    NotSent,
    Unanswered,
}

pub struct Written {
    pub span: Span,
    /// Every acknowledgement, the "lost" ones included.
    pub replies: Vec<Value>,
    /// How many attempts may still take effect, at any later time.
    pub doubtful: usize,
}

impl Caller {
    pub fn new(device: &Device, run: &Run, seed: u64) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self { device: device.clone(), run: run.clone(), worker: rng.random_range(0..1 << 16), rng }
    }

    /// Waits for about this long. Returns whether the writers are to go on.
    pub async fn pause(&mut self, millis: u64) -> bool {
        sleep(Duration::from_millis(self.rng.random_range(millis / 2..=millis * 3 / 2))).await;
        self.run.is_writing()
    }

    pub async fn attempt(
        &mut self,
        method: Method,
        path: &str,
        body: Option<&Value>,
        wait: Duration,
    ) -> Attempt {
        let device = self.device.via(self.worker);
        let is_connect = hyper_util::client::legacy::Error::is_connect;
        let attempt = match timeout(wait, device.request_once(method, path, body)).await {
            Ok(Ok(reply)) => Attempt::Answered(reply),
            Ok(Err(error)) if error.downcast_ref().is_some_and(is_connect) => Attempt::NotSent,
            _ => Attempt::Unanswered,
        };
        let served = matches!(&attempt, Attempt::Answered(reply) if reply.status == 200);
        self.worker += usize::from(!served || self.rng.random_bool(0.1));
        attempt
    }

    /// A write that fails for good is reported as a breakdown, and its span never ends.
    pub async fn write(&mut self, method: Method, path: &str, body: &Value) -> Written {
        let span = Span { start: self.run.now(), end: NEVER };
        let mut written = Written { span, replies: Vec::new(), doubtful: 0 };
        match self.insist(&method, path, body, &mut written).await {
            Ok(()) => written.span.end = self.run.now(),
            Err(error) => {
                self.run.break_down(format!("{method} {path} at {}: {error}", span.start))
            }
        }
        written
    }

    async fn insist(
        &mut self,
        method: &Method,
        path: &str,
        body: &Value,
        written: &mut Written,
    ) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        // Some writes hang up in mid-request, and some throw their first acknowledgement away.
        let hang_up = Duration::from_micros(self.rng.random_range(0..10_000));
        let mut waits = self.rng.random_bool(0.02).then_some(hang_up).into_iter();
        let replies_wanted = 1 + usize::from(self.rng.random_bool(0.05));
        while written.replies.len() < replies_wanted {
            let wait = waits.next().unwrap_or(SILENCE);
            let failure = match self.attempt(method.clone(), path, Some(body), wait).await {
                Attempt::Answered(reply) if reply.status == 200 => {
                    written.replies.push(reply.body);
                    continue;
                }
                Attempt::Answered(reply) if ![429, 503, 507].contains(&reply.status) => {
                    bail!("{reply:?}")
                }
                Attempt::NotSent => "no connection".to_owned(),
                Attempt::Answered(reply) => {
                    written.doubtful += 1;
                    format!("{reply:?}")
                }
                Attempt::Unanswered => {
                    written.doubtful += 1;
                    "no answer".to_owned()
                }
            };
            if Instant::now() > deadline {
                bail!("gave up after {PATIENCE:?}, last with {failure}");
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }
}
