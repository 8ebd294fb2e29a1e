//! A client that loses replies, moves between workers, and retries until it is acknowledged.

use std::{iter::repeat, time::Duration};

use anyhow::{Result, bail};
use futures::{FutureExt, future::BoxFuture};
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
    /// How likely it is to go to another worker after a success. With zero, it never goes.
    pub restlessness: f64,
    /// It hangs up on its first few attempts at a request, each time later.
    pub is_impatient: bool,
    worker: usize,
}

type Sending = BoxFuture<'static, Result<Reply>>;

pub struct Request {
    pub name: String,
    /// Makes one attempt, at the node of this number.
    pub send: Box<dyn Fn(usize) -> Sending + Send + Sync>,
}

impl Request {
    pub fn new(device: &Device, method: Method, path: &str, body: Option<&Value>) -> Self {
        let name = format!("{method} {path}");
        let parts = (device.clone(), method, path.to_owned(), body.cloned());
        let send = move |worker| {
            let (device, method, path, body) = parts.clone();
            async move { device.via(worker).request_once(method, &path, body.as_ref()).await }
                .boxed()
        };
        Self { name, send: Box::new(send) }
    }
}

pub enum Attempt {
    Answered(Reply),
    NotSent,
    Unanswered,
}

pub struct Written {
    pub span: Span,
    /// Every acknowledgement, the "lost" ones included.
    pub replies: Vec<Reply>,
    /// How many attempts may still take effect, at any later time.
    pub doubtful: usize,
}

impl Caller {
    pub fn new(device: &Device, run: &Run, seed: u64) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let worker = rng.random_range(0..1 << 16);
        Self {
            device: device.clone(),
            run: run.clone(),
            restlessness: 0.1,
            is_impatient: false,
            worker,
            rng,
        }
    }

    /// A caller for requests alongside this one's.
    pub fn another(&mut self) -> Self {
        Self::new(&self.device, &self.run, self.rng.random())
    }

    /// The same, on this one's worker.
    pub fn beside(&mut self) -> Self {
        Self { worker: self.worker, restlessness: self.restlessness, ..self.another() }
    }

    /// Starts at the first worker, and hardly ever leaves one that serves it.
    pub fn at_first_worker(self) -> Self {
        Self { worker: 0, restlessness: 0.001, ..self }
    }

    /// Waits for about this long. Returns whether the writers are to go on.
    pub async fn pause(&mut self, millis: u64) -> bool {
        sleep(Duration::from_millis(self.rng.random_range(millis / 2..=millis * 3 / 2))).await;
        self.run.is_writing()
    }

    /// How long it gives each attempt at one request.
    pub fn waits(&self) -> impl Iterator<Item = Duration> + use<> {
        let brief = self.is_impatient.then_some([16, 8, 4, 2].map(|part| SILENCE / part));
        brief.into_iter().flatten().chain(repeat(SILENCE))
    }

    /// With a wait shorter than [`SILENCE`], it hangs up when that is over.
    pub async fn attempt(&mut self, request: &Request, wait: Duration) -> Attempt {
        let sending = (request.send)(self.worker);
        let outcome = if wait < SILENCE {
            timeout(wait, sending).await.ok()
        } else {
            self.run.wait_or_watch(&request.name, wait, sending).await
        };
        let is_connect = hyper_util::client::legacy::Error::is_connect;
        let attempt = match outcome {
            // A proxy's own page says that it lost the connection to the worker.
            Some(Ok(Reply { status: 502, body: Value::String(_) })) => Attempt::Unanswered,
            Some(Ok(reply)) => Attempt::Answered(reply),
            Some(Err(error)) if error.downcast_ref().is_some_and(is_connect) => Attempt::NotSent,
            _ => Attempt::Unanswered,
        };
        let served = matches!(&attempt, Attempt::Answered(reply) if reply.status == 200);
        let is_patient = self.restlessness == 0.0;
        self.worker +=
            usize::from(!served && !is_patient || self.rng.random_bool(self.restlessness));
        attempt
    }

    pub async fn write(&mut self, method: Method, path: &str, body: &Value) -> Written {
        self.demand(&Request::new(&self.device, method, path, Some(body)), &[200]).await
    }

    /// Repeats a request until it gets one of these statuses. One that fails for good is reported
    /// as a breakdown, and its span never ends.
    pub async fn demand(&mut self, request: &Request, statuses: &[u16]) -> Written {
        let span = Span { start: self.run.now(), end: NEVER };
        let mut written = Written { span, replies: Vec::new(), doubtful: 0 };
        match self.insist(request, statuses, &mut written).await {
            Ok(()) => written.span.end = self.run.now(),
            Err(error) => {
                self.run.break_down(format!("{} at {}: {error}", request.name, span.start))
            }
        }
        written
    }

    async fn insist(
        &mut self,
        request: &Request,
        statuses: &[u16],
        written: &mut Written,
    ) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        // Some writes hang up in mid-request, and some throw their first acknowledgement away.
        let hang_up = Duration::from_micros(self.rng.random_range(0..10_000));
        let mut waits =
            self.rng.random_bool(0.02).then_some(hang_up).into_iter().chain(self.waits());
        let replies_wanted = 1 + usize::from(self.rng.random_bool(0.05));
        while written.replies.len() < replies_wanted {
            let wait = waits.next().unwrap_or(SILENCE);
            let failure = match self.attempt(request, wait).await {
                Attempt::Answered(reply) if statuses.contains(&reply.status) => {
                    written.replies.push(reply);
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
            // A run that has failed already is not worth waiting for.
            if Instant::now() > deadline || self.run.has_broken_down() {
                bail!("gave up, last with {failure}");
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }
}
