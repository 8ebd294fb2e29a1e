//! Turns a failure into the response that Matrix clients expect.

use std::{future::pending, time::Duration};

use axum::response::{IntoResponse, Response};
use halyard_model::Error;
use http::{StatusCode, header::RETRY_AFTER};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

/// Some clients retry a 503 without pause, so none is sent sooner than this.
const UNAVAILABLE_HOLD: Duration = Duration::from_secs(1);

pub type ApiResult<T> = Result<T, ApiError>;

#[derive(Debug)]
pub enum ApiError {
    Standard(Error),
    /// A refusal with more in its body than a code and a message, such as an authentication
    /// challenge.
    Detailed(StatusCode, Value),
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        Self::Standard(error)
    }
}

/// A failure as the client is told it.
pub struct Refusal {
    pub status: StatusCode,
    pub retry_after_s: Option<u64>,
    pub body: Value,
}

impl ApiError {
    pub async fn into_refusal(self, request_arrived: Instant) -> Refusal {
        self.into_refusal_by(request_arrived, pending()).await
    }

    /// A 503 is held only until `hung_up`, or dead connections would fill the listener.
    pub async fn into_refusal_by(
        self,
        request_arrived: Instant,
        hung_up: impl Future<Output = ()>,
    ) -> Refusal {
        let is_soft_logout = matches!(&self, Self::Standard(error) if error.is_soft_logout());
        let told = match self {
            Self::Standard(error) => halyard_cluster::effects::as_told(error).into(),
            detailed => detailed,
        };
        let refusal = match told {
            Self::Detailed(status, body) => Refusal { status, retry_after_s: None, body },
            Self::Standard(Error::Refused { status, code, message }) => Refusal {
                status: StatusCode::from_u16(status).unwrap_or(StatusCode::BAD_REQUEST),
                retry_after_s: None,
                body: match is_soft_logout {
                    true => json!({ "errcode": code, "error": message, "soft_logout": true }),
                    false => json!({ "errcode": code, "error": message }),
                },
            },
            Self::Standard(ref error @ Error::IncompatibleVersion(ref version)) => Refusal {
                status: StatusCode::BAD_REQUEST,
                retry_after_s: None,
                body: json!({
                    "errcode": "M_INCOMPATIBLE_ROOM_VERSION",
                    "error": error.to_string(),
                    "room_version": version,
                }),
            },
            Self::Standard(Error::Overloaded { retry_after_ms }) => {
                let body = json!({
                    "errcode": "M_LIMIT_EXCEEDED",
                    "error": "Too many requests",
                    "retry_after_ms": retry_after_ms,
                });
                retry_later(StatusCode::TOO_MANY_REQUESTS, retry_after_ms.div_ceil(1000), body)
            }
            Self::Standard(Error::Unavailable(cause)) => {
                tracing::debug!(cause, "cannot answer yet");
                _ = timeout_at(request_arrived + UNAVAILABLE_HOLD, hung_up).await;
                let message = format!("The server cannot answer yet: {cause}");
                let body = json!({ "errcode": "M_UNKNOWN", "error": message });
                retry_later(StatusCode::SERVICE_UNAVAILABLE, 1, body)
            }
        };
        if matches!(refusal.status.as_u16(), 408 | 413 | 429 | 431 | 503) {
            let status = refusal.status.as_str().to_owned();
            metrics::counter!("halyard_refusals_total", "status" => status).increment(1);
        }
        refusal
    }
}

fn retry_later(status: StatusCode, seconds: u64, body: Value) -> Refusal {
    Refusal { status, retry_after_s: Some(seconds), body }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let retry = self.retry_after_s.map(|seconds| [(RETRY_AFTER, seconds)]);
        (self.status, retry, axum::Json(self.body)).into_response()
    }
}
