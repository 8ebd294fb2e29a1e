//! Fetches one link, past the guard and within limits of size and time.
//!
//! The guard sits in the HTTP client's own resolver, so the address that was checked is the address
//! that is dialled, whatever the name's owner answers the next time. Each redirect starts over.

use std::{error::Error as _, fmt, sync::Arc, time::Duration};

use bytes::Bytes;
use halyard_files::Turn;
use halyard_model::{Error, Result};
use halyard_peers::Dns;
use http::header::{ACCEPT, CONTENT_TYPE, LOCATION};
use reqwest::{
    Client, Response,
    dns::{Addrs, Name, Resolve, Resolving},
    redirect::Policy,
};
use tokio::time::timeout;
use url::Url;

use crate::guard::{Guard, out_of_bounds};

pub const LONGEST_TIME: Duration = Duration::from_secs(10);
const MOST_REDIRECTS: usize = 5;
/// The rest of a page is not read. Both count after decompression.
const PAGE_BYTES: usize = 1 << 20;
const PICTURE_BYTES: usize = 10 << 20;
/// Some sites give their description only to what calls itself a bot.
const AGENT: &str = "Halyard (bot; link preview)";

pub struct Fetcher {
    guard: Guard,
    client: Client,
}

pub enum Fetched {
    Page {
        url: Url,
        content_type: String,
        start: Bytes,
    },
    Picture(Bytes),
    /// Of another kind, or too large.
    Other,
}

impl Fetcher {
    pub fn new(guard: Guard, dns: Arc<dyn Dns>) -> Self {
        let client = Client::builder()
            .user_agent(AGENT)
            .redirect(Policy::none())
            // A proxy would resolve names itself, out of the guard's sight.
            .no_proxy()
            .pool_max_idle_per_host(0)
            .dns_resolver(Resolver { guard: guard.clone(), dns });
        Self {
            guard,
            client: client.build().expect("the client for other servers was built alike"),
        }
    }

    pub fn check(&self, url: &Url) -> Result<()> {
        self.guard.check(url)
    }

    pub async fn get(&self, url: Url) -> Result<Fetched> {
        let fetch = async {
            let turn = Turn::take("previews", url.authority()).await;
            let fetch = async { read(self.follow(url).await?).await };
            turn.unless_cut(fetch).await.map_err(failed)?
        };
        timeout(LONGEST_TIME, fetch).await.map_err(|_| failed("its server is too slow"))?
    }

    async fn follow(&self, mut url: Url) -> Result<Response> {
        for _ in 0..=MOST_REDIRECTS {
            self.guard.check(&url)?;
            let request = self.client.get(url.clone()).header(ACCEPT, "text/html, image/*;q=0.9");
            let response = request.send().await.map_err(|error| {
                let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
                match causes.any(|cause| cause.is::<NoAddress>()) {
                    true => out_of_bounds(),
                    false => failed("its server cannot be reached"),
                }
            })?;
            let status = response.status();
            if status.is_success() {
                return Ok(response);
            }
            let next = response.headers().get(LOCATION).filter(|_| status.is_redirection());
            let next = next.and_then(|it| url.join(str::from_utf8(it.as_bytes()).ok()?).ok());
            url = next.ok_or_else(|| failed(format!("its server answers {}", status.as_u16())))?;
        }
        Err(failed("it redirects too often"))
    }
}

async fn read(response: Response) -> Result<Fetched> {
    let content_type = response.headers().get(CONTENT_TYPE).and_then(|it| it.to_str().ok());
    let content_type = content_type.unwrap_or_default().to_ascii_lowercase();
    if ["text/html", "application/xhtml+xml"].iter().any(|it| content_type.starts_with(it)) {
        let url = response.url().clone();
        return Ok(Fetched::Page {
            url,
            content_type,
            start: start_of(response, PAGE_BYTES).await?,
        });
    }
    if !content_type.starts_with("image/") || response.content_length() > Some(PICTURE_BYTES as u64)
    {
        return Ok(Fetched::Other);
    }
    let bytes = start_of(response, PICTURE_BYTES + 1).await?;
    Ok(if bytes.len() > PICTURE_BYTES { Fetched::Other } else { Fetched::Picture(bytes) })
}

async fn start_of(mut response: Response, most_bytes: usize) -> Result<Bytes> {
    let mut bytes = Vec::new();
    while bytes.len() < most_bytes
        && let Some(piece) = response.chunk().await.map_err(|_| failed("it is cut short"))?
    {
        bytes.extend_from_slice(&piece[..piece.len().min(most_bytes - bytes.len())]);
    }
    Ok(bytes.into())
}

fn failed(cause: impl fmt::Display) -> Error {
    Error::refused(502, "M_UNKNOWN", format!("The link has no preview, since {cause}"))
}

struct Resolver {
    guard: Guard,
    dns: Arc<dyn Dns>,
}

#[derive(Debug)]
struct NoAddress;

impl fmt::Display for NoAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the guard admits none of its addresses")
    }
}

impl std::error::Error for NoAddress {}

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let (guard, dns) = (self.guard.clone(), self.dns.clone());
        Box::pin(async move {
            // The client puts the link's port in place of 0.
            let mut addresses = dns.addresses(name.as_str(), 0).await;
            addresses.retain(|address| guard.admits(address.ip()));
            match addresses.is_empty() {
                true => Err(NoAddress.into()),
                false => Ok(Box::new(addresses.into_iter()) as Addrs),
            }
        })
    }
}

#[cfg(test)]
mod tests;
