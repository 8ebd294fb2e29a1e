//! The server under test, as seen from outside: a name and some URLs.
//!
//! A request goes to the URL that its route picks, and moves to another when that one fails.

use std::{fmt, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::BoxFuture;
use http::{Method, Request, Uri, header, uri::Authority};
use http_body_util::{BodyExt, Full};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use parking_lot::{Mutex, RwLock};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::{
    balancer::Balancer,
    client::accounts::Admin,
    clock::{self, Micros},
    fronts::Fronts,
    report::{Counter, Counters},
};

/// How long a request is retried: long enough for a whole cluster to restart on a busy machine.
pub(crate) const PATIENCE: Duration = Duration::from_secs(180);
/// For one request of the set-up that is refused again and again.
pub(crate) const SET_UP_PATIENCE: Duration = Duration::from_secs(900);
const LONGEST_BACK_OFF: Duration = Duration::from_secs(16);
/// Connections kept for each URL, or for all the fronts together.
pub(crate) const MAX_IDLE: usize = 1024;
const LONGEST_IDLE: Duration = Duration::from_secs(20);
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Escapes an id for use in a path or a query.
pub fn escape(text: &str) -> String {
    escaped(text).collect()
}

pub(crate) fn escaped(text: &str) -> impl Iterator<Item = &str> {
    const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');
    utf8_percent_encode(text, RESERVED)
}

#[derive(Debug, Clone)]
pub struct Reply {
    pub status: u16,
    /// A body that is not JSON is given as a string.
    pub body: Value,
}

impl Reply {
    /// The body of a success, or else a [`Refusal`].
    pub fn ok(self) -> Result<Value> {
        if self.status == 200 { Ok(self.body) } else { Err(Refusal(self).into()) }
    }
}

/// The server answered, and said no.
#[derive(Debug)]
pub struct Refusal(pub Reply);

impl Refusal {
    /// The status, if this error is a refusal.
    pub fn status_of(error: &anyhow::Error) -> Option<u16> {
        error.downcast_ref::<Self>().map(|refusal| refusal.0.status)
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "refused with {}: {}", self.0.status, self.0.body)
    }
}

impl std::error::Error for Refusal {}

/// Whether a status asks the caller to try again.
pub(crate) fn is_transient(status: u16) -> bool {
    matches!(status, 429 | 502..=504)
}

pub(crate) struct Call<'a> {
    pub method: Method,
    pub path: &'a str,
    pub authorization: Option<&'a str>,
    pub body: Option<&'a Value>,
    pub route: usize,
}

/// Where a request goes.
pub(crate) struct Way {
    /// An index into the server's URLs.
    pub worker: usize,
    pub is_fronted: bool,
    pub address: Authority,
    /// Cancelled when whoever is at that address is given up, even if that is before the request leaves.
    pub cut: Option<CancellationToken>,
}

impl Way {
    /// A machine that hangs or vanishes closes no connection, so a balancer does.
    pub async fn is_cut(&self) -> anyhow::Error {
        match &self.cut {
            Some(cut) => Box::pin(cut.cancelled()).await,
            None => std::future::pending().await,
        }
        anyhow::anyhow!("{} has stopped answering", self.address)
    }
}

/// What the next attempt at a request keeps clear of.
#[derive(Default)]
pub(crate) struct Failed {
    pub workers: Vec<usize>,
    pub front: bool,
}

#[derive(Clone)]
pub struct Homeserver {
    name: Arc<str>,
    pub(crate) balancer: Arc<RwLock<Balancer>>,
    client: Client<HttpConnector, Full<Bytes>>,
    pub(crate) admin: Option<Arc<Admin>>,
    pub(crate) fronts: Option<Arc<Fronts>>,
    /// What the balancer and the fronts have counted, until it is taken.
    pub(crate) incidents: Arc<Mutex<Counters>>,
    pub(crate) watcher: Option<Arc<dyn Watcher>>,
    /// A 429 is final, unless an earlier attempt may have been taken.
    pub(crate) gives_up: bool,
}

/// Hears how each attempt at a request went, and when that attempt began.
pub(crate) trait Watcher: Send + Sync {
    fn accepted(&self, asked: Micros);
    fn refused(&self, asked: Micros);
    /// Ends when the request may be sent again, after a 429.
    fn wait_out(&self, delay: Duration) -> BoxFuture<'_, ()>;
}

impl Homeserver {
    pub fn new(name: &str, urls: &[impl AsRef<str>]) -> Result<Self> {
        let server = Self {
            name: name.into(),
            balancer: Arc::default(),
            client: new_pool(MAX_IDLE),
            admin: None,
            fronts: None,
            incidents: Arc::default(),
            watcher: None,
            gives_up: false,
        };
        server.set_urls(urls)?;
        Ok(server)
    }

    /// The same server over other connections, for use on another runtime.
    pub(crate) fn with_own_connections(&self) -> Self {
        Self { client: new_pool(MAX_IDLE), ..self.clone() }
    }

    /// An idle connection then holds two files of another slice's, so few are kept.
    pub(crate) fn behind(&self, fronts: Fronts) -> Self {
        let ports_in_use = self.balancer.read().addresses.len().max(fronts.count());
        let client = new_pool(MAX_IDLE.div_ceil(ports_in_use));
        Self { client, fronts: Some(Arc::new(fronts)), ..self.clone() }
    }

    pub(crate) fn count(&self, incident: Counter) {
        *self.incidents.lock().entry(incident).or_default() += 1;
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn urls(&self) -> Vec<String> {
        self.balancer.read().addresses.iter().map(|address| format!("http://{address}")).collect()
    }

    /// Redirects every clone, and so every device and remote server.
    pub fn set_urls(&self, urls: &[impl AsRef<str>]) -> Result<()> {
        ensure!(!urls.is_empty(), "a server needs at least one URL");
        let addresses = urls.iter().map(|url| address_of(url.as_ref()));
        *self.balancer.write() = Balancer::new(addresses.collect::<Result<_>>()?);
        Ok(())
    }

    pub(crate) fn address(&self, route: usize) -> Authority {
        self.pick(route, &Failed::default()).address
    }

    pub(crate) fn pick(&self, route: usize, failed: &Failed) -> Way {
        let balancer = self.balancer.read();
        let worker = balancer.pick(route, &failed.workers);
        let front = self.fronts_for(route, failed).map(|fronts| fronts.way(route, worker));
        front.unwrap_or_else(|| balancer.way_to(worker))
    }

    pub(crate) fn would_pick(&self, way: &Way, route: usize, failed: &Failed) -> bool {
        way.worker == self.balancer.read().pick(route, &failed.workers)
            && way.is_fronted == self.fronts_for(route, failed).is_some()
    }

    fn fronts_for(&self, route: usize, failed: &Failed) -> Option<&Fronts> {
        self.fronts.as_deref().filter(|fronts| !failed.front && fronts.pass_on(route))
    }

    pub(crate) fn note_response(&self, way: &Way, status: u16, at: Micros) {
        if status < 500 {
            self.balancer.read().health.note_response(way.worker, at);
        }
    }

    /// A connection that broke may be the front's doing, so the same worker is tried directly
    /// before it is blamed.
    pub(crate) fn note_failure(&self, way: &Way, has_answered: bool, failed: &mut Failed) {
        let mut balancer = self.balancer.write();
        failed.front = way.is_fronted && !has_answered && balancer.health.is_up(way.worker);
        match failed.front {
            true => self.count(Counter::FrontsBypassed),
            false => balancer.note_failure(way.worker, has_answered, &mut failed.workers),
        }
    }

    /// As [`crate::Device::request`], without credentials. `path` starts at the root.
    pub async fn request(&self, method: Method, path: &str, body: Option<&Value>) -> Result<Reply> {
        self.once_available(&Call { method, path, authorization: None, body, route: 0 }).await
    }

    /// Whether the first URL says that it is healthy.
    pub async fn is_healthy(&self) -> bool {
        let (method, path) = (Method::GET, "/health");
        let call = Call { method, path, authorization: None, body: None, route: 0 };
        self.attempt(&call).await.is_ok_and(|reply| reply.status == 200)
    }

    /// A worker that is starved for a moment refuses everything, before it has looked at it.
    pub(crate) async fn once_available(&self, call: &Call<'_>) -> Result<Reply> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let reply = self.attempt(call).await?;
            let why = reply.body["error"].as_str().unwrap_or_default();
            let is_starved = reply.status == 503 && why.contains("out of touch with the log");
            if !is_starved || Instant::now() >= deadline {
                return Ok(reply);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    pub(crate) async fn attempt(&self, call: &Call<'_>) -> Result<Reply> {
        self.attempt_at(self.address(call.route), call).await
    }

    pub(crate) async fn attempt_at(&self, address: Authority, call: &Call<'_>) -> Result<Reply> {
        let uri = Uri::builder().scheme("http").authority(address);
        let mut request = Request::builder()
            .method(&call.method)
            .uri(uri.path_and_query(call.path).build()?)
            .header(header::CONTENT_TYPE, "application/json");
        if let Some(authorization) = call.authorization {
            request = request.header(header::AUTHORIZATION, authorization);
        }
        let body = call.body.map(serde_json::to_vec).transpose()?.unwrap_or_default();
        let response = self.client.request(request.body(body.into())?).await?;
        let status = response.status().as_u16();
        let bytes = response.into_body().collect().await?.to_bytes();
        let body = serde_json::from_slice(&bytes)
            .unwrap_or_else(|_| String::from_utf8_lossy(&bytes).into());
        Ok(Reply { status, body })
    }

    /// Repeats the very same request until some node gives a definite answer.
    pub(crate) async fn insist(&self, call: Call<'_>) -> Result<Reply> {
        let (mut deadline, latest) = (Instant::now() + PATIENCE, Instant::now() + SET_UP_PATIENCE);
        // No error is made ahead of need: with `RUST_BACKTRACE` set, each takes a global lock.
        let (mut last_failure, mut may_be_taken) = (None, false);
        let (mut failures, mut refusals, mut failed) = (0, 0, Failed::default());
        loop {
            let (asked, way) = (clock::now(), self.pick(call.route, &failed));
            let outcome = tokio::select! {
                biased;
                outcome = timeout_at(deadline, self.attempt_at(way.address.clone(), &call)) => outcome,
                cut = way.is_cut() => {
                    self.count(Counter::CutRequests);
                    Ok(Err(cut))
                }
            };
            let Ok(outcome) = outcome else {
                break;
            };
            let has_answered = outcome.is_ok();
            outcome.iter().for_each(|reply| self.note_response(&way, reply.status, clock::now()));
            last_failure = Some(match outcome {
                Ok(reply) if !is_transient(reply.status) => {
                    self.watcher.iter().for_each(|watcher| watcher.accepted(asked));
                    return Ok(reply);
                }
                // A balancer passes this on to the client, so the next attempt goes the same way.
                Ok(reply) if reply.status == 429 => {
                    self.watcher.iter().for_each(|watcher| watcher.refused(asked));
                    if self.gives_up && !may_be_taken {
                        return Ok(reply);
                    }
                    let delay = reply.body["retry_after_ms"].as_u64().map(Duration::from_millis);
                    match &self.watcher {
                        Some(watcher) => {
                            watcher.wait_out(pause_after_refusal(delay, refusals)).await
                        }
                        // Set-up gives way to everything, and to its own other requests.
                        None => {
                            sleep(pause_after_refusal(delay, 0)).await;
                            deadline = latest.min(Instant::now() + PATIENCE);
                        }
                    }
                    last_failure = Some(Refusal(reply).into());
                    refusals += 1;
                    continue;
                }
                Ok(reply) => Refusal(reply).into(),
                Err(error) => error,
            });
            may_be_taken = true;
            self.note_failure(&way, has_answered, &mut failed);
            if !failed.front {
                sleep(retry_pause(failures)).await;
                failures += 1;
            }
        }
        let last_failure = last_failure.unwrap_or_else(|| anyhow::anyhow!("no answer"));
        Err(last_failure.context(format!("gave up after {PATIENCE:?}")))
    }

    /// As [`Self::insist`], for a request that must succeed.
    pub(crate) async fn demand(&self, call: Call<'_>) -> Result<Value> {
        let (method, path) = (call.method.clone(), call.path);
        self.insist(call).await.and_then(Reply::ok).with_context(|| format!("{method} {path}"))
    }
}

/// None after the first failure, as when a load balancer passes over a dead node.
pub(crate) fn retry_pause(earlier_failures: usize) -> Duration {
    RETRY_PAUSE.mul_f64(earlier_failures.min(10) as f64 * rand::random::<f64>())
}

/// What a 429 asked for, doubled for each of the last few before it, and up to a quarter more, so that
/// those refused together do not return together.
pub(crate) fn pause_after_refusal(delay: Option<Duration>, earlier_refusals: u32) -> Duration {
    let asked_for = delay.unwrap_or(Duration::from_secs(1)).min(PATIENCE);
    let backed_off = (asked_for * (1 << earlier_refusals.min(8))).min(LONGEST_BACK_OFF);
    asked_for.max(backed_off).mul_f64(rand::random_range(1.0..1.25))
}

fn new_pool(idle_per_url: usize) -> Client<HttpConnector, Full<Bytes>> {
    Client::builder(TokioExecutor::new())
        .pool_max_idle_per_host(idle_per_url)
        .pool_idle_timeout(LONGEST_IDLE)
        .pool_timer(TokioTimer::new())
        .build(crate::tcp::connector())
}

pub(crate) fn address_of(url: &str) -> Result<Authority> {
    let uri = url.parse::<Uri>().ok().filter(|uri| uri.scheme_str() == Some("http"));
    uri.and_then(|uri| uri.into_parts().authority)
        .with_context(|| format!("`{url}` is not a URL like http://127.0.0.1:8008"))
}

#[cfg(test)]
mod tests {
    use axum::{Json, Router, routing::get};
    use http::StatusCode;
    use serde_json::json;

    use super::*;

    #[test]
    fn refusals_in_a_row_double_the_pause_up_to_a_limit_but_never_shorten_it() {
        let pause = |ms, earlier| pause_after_refusal(Some(Duration::from_millis(ms)), earlier);
        for (ms, earlier, least) in
            [(500, 0, 500), (500, 2, 2000), (500, 99, 16_000), (60_000, 1, 60_000)]
        {
            assert!((least..=least * 5 / 4).contains(&pause(ms, earlier).as_millis()));
        }
    }

    #[tokio::test]
    async fn a_refused_request_goes_to_the_same_node_again_after_its_delay() -> Result<()> {
        let asked = Arc::new(Mutex::new(Vec::new()));
        let mut urls = Vec::new();
        for node in 0..2 {
            let asked = asked.clone();
            let answer = move || async move {
                let mut asked = asked.lock();
                asked.push((node, Instant::now()));
                let status = [StatusCode::TOO_MANY_REQUESTS, StatusCode::OK][asked.len() - 1];
                (status, Json(json!({"retry_after_ms": 200})))
            };
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
            urls.push(format!("http://{}", listener.local_addr()?));
            tokio::spawn(
                axum::serve(listener, Router::new().route("/", get(answer))).into_future(),
            );
        }
        let call =
            Call { method: Method::GET, path: "/", authorization: None, body: None, route: 0 };
        Homeserver::new("a", &urls)?.demand(call).await?;
        let [(0, first), (0, second)] = asked.lock()[..] else {
            panic!("not twice the first node")
        };
        assert!(second - first >= Duration::from_millis(200));
        Ok(())
    }
}
