//! Counts requests by endpoint and status, and times them.

use std::{sync::OnceLock, time::Duration};

use axum::{extract::MatchedPath, response::Response};
use http::{Method, StatusCode};
use metrics::{Counter, Histogram};

/// A busy endpoint's counts. Those of its usual statuses are looked up once.
pub struct Tally {
    endpoint: String,
    ok: OnceLock<Counter>,
    refused: OnceLock<Counter>,
    times: OnceLock<Histogram>,
}

impl Tally {
    /// `path` is a route's pattern, never what a client sent.
    pub fn new(method: &Method, path: &str) -> Self {
        let (ok, refused, times) = Default::default();
        Self { endpoint: format!("{method} {path}"), ok, refused, times }
    }

    /// Not for a long poll, whose time says only how long nothing happened.
    pub(crate) fn time(&self, taken: Duration) {
        let look_up =
            || metrics::histogram!("halyard_request_seconds", "endpoint" => self.endpoint.clone());
        self.times.get_or_init(look_up).record(taken);
    }

    pub fn count(&self, status: StatusCode) {
        let look_up = || counter(self.endpoint.clone(), status);
        match status {
            StatusCode::OK => self.ok.get_or_init(look_up).increment(1),
            StatusCode::TOO_MANY_REQUESTS => self.refused.get_or_init(look_up).increment(1),
            _ => look_up().increment(1),
        }
    }
}

fn counter(endpoint: String, status: StatusCode) -> Counter {
    let status = status.as_str().to_owned();
    metrics::counter!("halyard_requests_total", "endpoint" => endpoint, "status" => status)
}

/// The router's layer. Clients can make up paths and methods, so all that are not served count as one.
pub async fn count_routed(method: Method, path: Option<MatchedPath>, reply: Response) -> Response {
    let path = path.filter(|_| reply.status() != StatusCode::METHOD_NOT_ALLOWED);
    let endpoint = path.map_or("unknown".into(), |path| format!("{method} {}", path.as_str()));
    counter(endpoint, reply.status()).increment(1);
    reply
}
