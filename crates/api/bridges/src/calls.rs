//! HTTP requests to a bridge. Its address is the operator's choice, so it may be a private one.

use std::{
    fmt, io,
    sync::OnceLock,
    time::{Duration, Instant},
};

use halyard_cluster::outlet::Outlet;
use halyard_peers::{Clearance, Dialer, Habits, OperatorsNames, Trust};
use halyard_protocol::bridges::Registration;
use reqwest::{Method, Request, StatusCode, Url, header::AUTHORIZATION};
use serde::de::IgnoredAny;

const CONNECTED_WITHIN: Duration = Duration::from_secs(5);
const LARGEST_ANSWER: usize = 1 << 20;

#[derive(Debug)]
pub enum Failure {
    NoUrl,
    TimedOut,
    /// The body's clearance had expired, and was not renewed.
    Withdrawn,
    Unreachable(String),
    /// Any status but a success, or one that is not in the bridge's form, as from a proxy in front of the bridge.
    Status(u16, String),
}

impl Failure {
    /// Whether the bridge may answer otherwise once it is back. A 404 is its word in any form, since
    /// one that serves no lookups leaves them to its web framework.
    pub fn is_outage(&self) -> bool {
        match self {
            Self::NoUrl | Self::Withdrawn | Self::Status(404, _) => false,
            Self::TimedOut | Self::Unreachable(_) => true,
            Self::Status(_, body) => !is_json(body.as_bytes()),
        }
    }
}

/// No answer of a bridge's is a bare string or number.
fn is_json(body: &[u8]) -> bool {
    matches!(body.trim_ascii_start(), [b'{' | b'[', ..])
        && serde_json::from_slice::<IgnoredAny>(body).is_ok()
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoUrl => write!(f, "The bridge's registration has no `url`"),
            Self::TimedOut => write!(f, "The bridge did not answer in time"),
            Self::Withdrawn => write!(f, "The request was withdrawn"),
            Self::Unreachable(cause) => write!(f, "The bridge cannot be reached: {cause}"),
            Self::Status(200..300, body) if is_json(body.as_bytes()) => {
                write!(f, "The answer is not like the bridge's, and may be a proxy's")
            }
            Self::Status(200..300, _) => write!(f, "The bridge's answer is not JSON"),
            Self::Status(status, _) => write!(f, "The bridge answered with status {status}"),
        }
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::TimedOut => Self::TimedOut,
            _ => Self::Unreachable(Dialer::cause(&error)),
        }
    }
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        if error.is_timeout() { Self::TimedOut } else { Self::Unreachable(Dialer::cause(&error)) }
    }
}

pub struct Caller {
    outlet: Outlet,
    /// Made on first use, since that reads the system's certificates.
    dialer: OnceLock<Result<Dialer, String>>,
    habits: Habits,
}

pub struct Call<'a> {
    pub method: Method,
    /// What follows `/_matrix/app/v1`.
    pub path: &'a [&'a str],
    pub query: &'a [(String, String)],
    pub json: Option<(&'a [u8], Clearance<'a>)>,
    pub timeout: Duration,
}

impl Caller {
    pub fn new(outlet: Outlet) -> Self {
        Self { outlet, dialer: OnceLock::new(), habits: Habits::default() }
    }

    pub async fn call(&self, bridge: &Registration, call: Call<'_>) -> Result<Vec<u8>, Failure> {
        self.outlet.require_open().await.map_err(|why| Failure::Unreachable(why.to_string()))?;
        let (request, dialer) = (request(bridge, &call)?, self.dialer()?);
        let send = |request| dialer.send("bridges", request, call.timeout);
        let sent = match call.json {
            Some((json, clearance)) => clearance.send(request, json.to_vec().into(), send).await,
            None => Some(send(request).await),
        };
        let (mut response, mut body) = (sent.ok_or(Failure::Withdrawn)??, Vec::new());
        while body.len() < LARGEST_ANSWER
            && let Some(chunk) = response.chunk().await?
        {
            body.extend(chunk);
        }
        let is_own = || {
            let (url, is_transaction) = (bridge.url.as_deref(), call.method == Method::PUT);
            !is_transaction || self.habits.confirm(url.unwrap_or_default(), &body, Instant::now())
        };
        match response.status() {
            // It can have no body, and no proxy makes one up.
            StatusCode::NO_CONTENT if is_own() => Ok(body),
            status if status.is_success() && is_json(&body) && is_own() => Ok(body),
            status => Err(Failure::Status(status.as_u16(), String::from_utf8_lossy(&body).into())),
        }
    }

    fn dialer(&self) -> Result<&Dialer, Failure> {
        let dialer = self.dialer.get_or_init(|| {
            let trust = Trust::new(Vec::new()).map_err(|error| error.to_string())?;
            Ok(Dialer::new(trust, OperatorsNames, CONNECTED_WITHIN))
        });
        dialer.as_ref().map_err(|cause| Failure::Unreachable(cause.clone()))
    }
}

fn request(bridge: &Registration, call: &Call) -> Result<Request, Failure> {
    let mut url = bridge.url.as_ref().and_then(|it| Url::parse(it).ok()).ok_or(Failure::NoUrl)?;
    let path = ["_matrix", "app", "v1"].iter().chain(call.path);
    url.path_segments_mut().map_err(|()| Failure::NoUrl)?.pop_if_empty().extend(path);
    if !call.query.is_empty() {
        url.query_pairs_mut().extend_pairs(call.query);
    }
    let mut request = Request::new(call.method.clone(), url);
    let token = format!("Bearer {}", bridge.hs_token).try_into();
    let unusable = |_| Failure::Unreachable("its `hs_token` cannot be sent in a header".into());
    request.headers_mut().insert(AUTHORIZATION, token.map_err(unusable)?);
    Ok(request)
}
