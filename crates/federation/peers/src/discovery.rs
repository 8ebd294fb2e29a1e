//! Finds the host that a server name delegates to, by `/.well-known/matrix/server`.

use std::{io, sync::Arc, time::Duration};

use halyard_budget::Principal;
use http::header::{CACHE_CONTROL, LOCATION};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use reqwest::{Method, Request, Response, Url};
use ruma::{OwnedServerName, ServerName};
use serde::Deserialize;
use tokio::time::Instant;

use crate::{
    Dialer, SERVERS_REMEMBERED,
    address::{Guard, permits},
    back_off, entry,
    transport::read_body,
};

const TIMEOUT: Duration = Duration::from_secs(10);
const MAX_REDIRECTS: usize = 5;
const MAX_BYTES: usize = 50 << 10;
const SHORTEST_LIFE: Duration = Duration::from_secs(30);
const DEFAULT_LIFE: Duration = Duration::from_secs(24 * 3600);
const LONGEST_LIFE: Duration = Duration::from_secs(48 * 3600);

type Question = (OwnedServerName, Option<Principal>);

pub struct Discovery {
    dialer: Dialer,
    guard: Guard,
    answers: Cache<OwnedServerName, Arc<Mutex<Answer>>>,
    /// By asker too, since one who has much under way waits long for a connection.
    asking: Cache<Question, Arc<tokio::sync::Mutex<()>>>,
}

#[derive(Default)]
struct Answer {
    delegate: Option<OwnedServerName>,
    expires: Option<Instant>,
    failing_since: Option<Instant>,
}

impl Answer {
    fn is_due(&self) -> bool {
        self.expires.is_none_or(|expires| expires <= Instant::now())
    }

    fn note(&mut self, found: Option<(OwnedServerName, Duration)>) {
        let life = if let Some((delegate, life)) = found {
            *self = Self { delegate: Some(delegate), ..Self::default() };
            life
        } else {
            // A delegation outlives a short outage of the web server that announces it.
            let failing_for = self.failing_since.get_or_insert_with(Instant::now).elapsed();
            self.delegate.take_if(|_| failing_for > DEFAULT_LIFE);
            back_off(failing_for).max(SHORTEST_LIFE)
        };
        self.expires = Some(Instant::now() + life);
    }
}

impl Discovery {
    pub fn new(dialer: Dialer, guard: Guard) -> Self {
        let (answers, asking) = (Cache::new(SERVERS_REMEMBERED), Cache::new(SERVERS_REMEMBERED));
        Self { dialer, guard, answers, asking }
    }

    /// The name to connect to, which is `server` itself unless it delegates. Fails only if this node
    /// is too busy to find out, which says nothing about the server.
    pub async fn delegate(&self, server: &ServerName) -> io::Result<OwnedServerName> {
        if server.is_ip_literal() || server.port().is_some() {
            return Ok(server.to_owned());
        }
        let answer = entry(&self.answers, server);
        if answer.lock().is_due() {
            let asker = (server.to_owned(), halyard_budget::principal());
            let asking =
                self.asking.get_or_insert_with(&asker, || io::Result::Ok(Arc::default()))?;
            let _alone = asking.lock().await;
            if answer.lock().is_due() {
                let found = match self.fetch(server).await {
                    Ok(response) => read(response).await,
                    Err(error) if error.kind() == io::ErrorKind::ResourceBusy => return Err(error),
                    Err(_) => None,
                };
                answer.lock().note(found);
            }
        }
        Ok(answer.lock().delegate.clone().unwrap_or_else(|| server.to_owned()))
    }

    async fn fetch(&self, server: &ServerName) -> io::Result<Response> {
        let mut next = Url::parse(&format!("https://{server}/.well-known/matrix/server")).ok();
        let deadline = Instant::now() + TIMEOUT;
        for _ in 0..=MAX_REDIRECTS {
            let url = next.filter(|url| url.scheme() == "https" && permits(self.guard, url));
            let url = url.ok_or(io::ErrorKind::PermissionDenied)?;
            let request = Request::new(Method::GET, url.clone());
            let response =
                self.dialer.send("discovery", request, deadline - Instant::now()).await?;
            if !response.status().is_redirection() {
                return Ok(response);
            }
            next = response.headers().get(LOCATION).and_then(|it| url.join(it.to_str().ok()?).ok());
        }
        Err(io::Error::other("it redirects too often"))
    }
}

async fn read(response: Response) -> Option<(OwnedServerName, Duration)> {
    #[derive(Deserialize)]
    struct WellKnown {
        #[serde(rename = "m.server")]
        server: OwnedServerName,
    }

    let response = read_body(response, MAX_BYTES).await.ok()?;
    let found: WellKnown = serde_json::from_slice(response.body()).ok()?;
    let life = max_age(response.headers()).unwrap_or(DEFAULT_LIFE);
    (response.status() == 200).then(|| (found.server, life.clamp(SHORTEST_LIFE, LONGEST_LIFE)))
}

fn max_age(headers: &http::HeaderMap) -> Option<Duration> {
    headers.get(CACHE_CONTROL)?.to_str().ok()?.split(',').find_map(|part| match part.trim() {
        "no-store" | "no-cache" => Some(Duration::ZERO),
        part => part.strip_prefix("max-age=")?.parse().ok().map(Duration::from_secs),
    })
}
