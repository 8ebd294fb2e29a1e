//! Finds the host that a server name delegates to, by `/.well-known/matrix/server`.

use std::{sync::Arc, time::Duration};

use http::header::CACHE_CONTROL;
use quick_cache::sync::Cache;
use reqwest::{Client, Url};
use ruma::{OwnedServerName, ServerName};
use serde::Deserialize;
use tokio::{sync::Mutex, time::Instant};

use crate::{
    SERVERS_REMEMBERED,
    address::{Guard, permits},
    back_off, entry,
    transport::read_body,
};

const TIMEOUT: Duration = Duration::from_secs(10);
const MAX_BYTES: usize = 50 << 10;
const SHORTEST_LIFE: Duration = Duration::from_secs(30);
const DEFAULT_LIFE: Duration = Duration::from_secs(24 * 3600);
const LONGEST_LIFE: Duration = Duration::from_secs(48 * 3600);

pub struct Discovery {
    client: Client,
    guard: Guard,
    answers: Cache<OwnedServerName, Arc<Mutex<Answer>>>,
}

#[derive(Default)]
struct Answer {
    delegate: Option<OwnedServerName>,
    expires: Option<Instant>,
    failing_since: Option<Instant>,
}

impl Discovery {
    pub fn new(client: Client, guard: Guard) -> Self {
        Self { client, guard, answers: Cache::new(SERVERS_REMEMBERED) }
    }

    /// The name to connect to, which is `server` itself unless it delegates.
    pub async fn delegate(&self, server: &ServerName) -> OwnedServerName {
        if server.is_ip_literal() || server.port().is_some() {
            return server.to_owned();
        }
        let answer = entry(&self.answers, server);
        let mut answer = answer.lock().await;
        if answer.expires.is_none_or(|expires| expires <= Instant::now()) {
            let life = if let Some((delegate, life)) = self.ask(server).await {
                *answer = Answer { delegate: Some(delegate), ..Answer::default() };
                life
            } else {
                // A delegation outlives a short outage of the web server that announces it.
                let failing_for = answer.failing_since.get_or_insert_with(Instant::now).elapsed();
                answer.delegate.take_if(|_| failing_for > DEFAULT_LIFE);
                back_off(failing_for).max(SHORTEST_LIFE)
            };
            answer.expires = Some(Instant::now() + life);
        }
        answer.delegate.clone().unwrap_or_else(|| server.to_owned())
    }

    async fn ask(&self, server: &ServerName) -> Option<(OwnedServerName, Duration)> {
        #[derive(Deserialize)]
        struct WellKnown {
            #[serde(rename = "m.server")]
            server: OwnedServerName,
        }

        let url = Url::parse(&format!("https://{server}/.well-known/matrix/server")).ok();
        let url = url.filter(|url| permits(self.guard, url))?;
        let response = self.client.get(url).timeout(TIMEOUT).send().await.ok()?;
        let response = read_body(response, MAX_BYTES).await.ok()?;
        let found: WellKnown = serde_json::from_slice(response.body()).ok()?;
        let life = max_age(response.headers()).unwrap_or(DEFAULT_LIFE);
        (response.status() == 200).then(|| (found.server, life.clamp(SHORTEST_LIFE, LONGEST_LIFE)))
    }
}

fn max_age(headers: &http::HeaderMap) -> Option<Duration> {
    headers.get(CACHE_CONTROL)?.to_str().ok()?.split(',').find_map(|part| match part.trim() {
        "no-store" | "no-cache" => Some(Duration::ZERO),
        part => part.strip_prefix("max-age=")?.parse().ok().map(Duration::from_secs),
    })
}
