//! HTTP requests to a bridge. Its address is the operator's choice, so it may be a private one.

use std::{fmt, sync::OnceLock, time::Duration};

use halyard_cluster::outlet::Outlet;
use halyard_peers::Clearance;
use halyard_protocol::bridges::Registration;
use reqwest::{Client, Method, RequestBuilder, StatusCode, Url, redirect::Policy};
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
    /// Any status but a success, or a success without JSON, as from a proxy in front of the bridge.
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

fn is_json(body: &[u8]) -> bool {
    serde_json::from_slice::<IgnoredAny>(body).is_ok()
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoUrl => write!(f, "The bridge's registration has no `url`"),
            Self::TimedOut => write!(f, "The bridge did not answer in time"),
            Self::Withdrawn => write!(f, "The request was withdrawn"),
            Self::Unreachable(cause) => write!(f, "The bridge cannot be reached: {cause}"),
            Self::Status(200..300, _) => write!(f, "The bridge's answer is not JSON"),
            Self::Status(status, _) => write!(f, "The bridge answered with status {status}"),
        }
    }
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        match error.is_timeout() {
            true => Self::TimedOut,
            false => {
                Self::Unreachable(anyhow::Error::new(error.without_url()).root_cause().to_string())
            }
        }
    }
}

pub struct Caller {
    outlet: Outlet,
    /// Made on first use, since that reads the system's certificates.
    client: OnceLock<reqwest::Result<Client>>,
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
        Self { outlet, client: OnceLock::new() }
    }

    pub async fn call(&self, bridge: &Registration, call: Call<'_>) -> Result<Vec<u8>, Failure> {
        self.outlet.require_open().await.map_err(|why| Failure::Unreachable(why.to_string()))?;
        let request = self.request(bridge, &call)?;
        let sent = match call.json {
            Some((json, clearance)) => {
                clearance.send(request, json.to_vec().into(), RequestBuilder::send).await
            }
            None => Some(request.send().await),
        };
        let (mut response, mut body) = (sent.ok_or(Failure::Withdrawn)??, Vec::new());
        while body.len() < LARGEST_ANSWER
            && let Some(chunk) = response.chunk().await?
        {
            body.extend(chunk);
        }
        match response.status() {
            // It can have no body, and no proxy makes one up.
            StatusCode::NO_CONTENT => Ok(body),
            status if status.is_success() && is_json(&body) => Ok(body),
            status => Err(Failure::Status(status.as_u16(), String::from_utf8_lossy(&body).into())),
        }
    }

    fn request(&self, bridge: &Registration, call: &Call) -> Result<RequestBuilder, Failure> {
        let mut url =
            bridge.url.as_ref().and_then(|it| Url::parse(it).ok()).ok_or(Failure::NoUrl)?;
        let path = ["_matrix", "app", "v1"].iter().chain(call.path);
        url.path_segments_mut().map_err(|()| Failure::NoUrl)?.pop_if_empty().extend(path);
        let client = self.client.get_or_init(|| {
            let client =
                Client::builder().user_agent(concat!("Halyard/", env!("CARGO_PKG_VERSION")));
            client.connect_timeout(CONNECTED_WITHIN).redirect(Policy::none()).no_proxy().build()
        });
        let client = client.as_ref().map_err(|error| Failure::Unreachable(error.to_string()))?;
        let request = client.request(call.method.clone(), url).query(call.query);
        Ok(request.bearer_auth(&bridge.hs_token).timeout(call.timeout))
    }
}
