//! Fetches one link, past the guard and within limits of size and time.
//!
//! The guard sits in the HTTP client's own resolver, so the address that was checked is the address
//! that is dialled, whatever the name's owner answers the next time. Each redirect starts over.

use std::{error::Error as _, fmt, sync::Arc, time::Duration};

use data_url::mime::Mime;
use halyard_budget::{Places, Principal};
use halyard_files::Turn;
use halyard_media::is_picture;
use halyard_model::{Error, Result};
use halyard_peers::Dns;
use http::header::{ACCEPT, CONTENT_TYPE, LOCATION};
use percent_encoding::{CONTROLS, percent_encode};
use reqwest::{
    Client, Response,
    dns::{Addrs, Name, Resolve, Resolving},
    redirect::Policy,
};
use tokio::time::{Instant, timeout_at};
use url::Url;

use crate::{
    body::{Body, Reading},
    encoding::label_among,
    guard::{Guard, is_web_link, out_of_bounds},
    page::syntax_of,
};

pub const LONGEST_TIME: Duration = Duration::from_secs(10);
const MOST_REDIRECTS: usize = 5;
/// The rest of a page is not read. Both count after decompression.
const PAGE_BYTES: usize = 1 << 20;
const PICTURE_BYTES: usize = 10 << 20;
/// Enough to tell a picture by.
const SIGNATURE_BYTES: usize = 32;
/// For all fetches under way.
const MEMORY_BYTES: usize = 256 << 20;
/// A page is held as it came, as text, and token by token.
const COPIES_OF_A_PAGE: usize = 8;
const MOST_HEADERS: usize = 1000;
const PAGES_FIRST: &str = "text/html, application/xhtml+xml, image/*;q=0.9, */*;q=0.8";
const PICTURES_FIRST: &str = "image/webp, image/png, image/jpeg, image/gif, */*;q=0.1";
/// Some sites give their description only to what calls itself a bot.
const AGENT: &str = "Halyard (bot; link preview)";

pub struct Fetcher {
    guard: Guard,
    client: Client,
    memory: Places,
}

pub enum Fetched {
    Page {
        url: Url,
        label: Option<Mime>,
        start: Body,
    },
    /// Where the redirects ended. Only its first bytes were read.
    Picture(Url),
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
            // Browsers take such answers.
            .http1_allow_obsolete_multiline_headers_in_responses(true)
            .http1_allow_spaces_after_header_name_in_responses(true)
            .http1_ignore_invalid_headers_in_responses(true)
            .http1_max_headers(MOST_HEADERS)
            .dns_resolver(Resolver { guard: guard.clone(), dns });
        Self {
            guard,
            client: client.build().expect("the client for other servers was built alike"),
            memory: Places::new(MEMORY_BYTES),
        }
    }

    pub fn check(&self, url: &Url) -> Result<()> {
        self.guard.check(url)
    }

    /// A picture is told by its bytes, whatever its type.
    pub async fn link(&self, asker: Principal, url: Url) -> Result<Fetched> {
        let (mut reading, url, label) = self.open(asker, url, PAGES_FIRST).await?;
        if is_picture(reading.up_to(SIGNATURE_BYTES).await?) {
            return Ok(Fetched::Picture(url));
        }
        if syntax_of(label.as_ref()).is_none() {
            return Ok(Fetched::Other);
        }
        reading.up_to(PAGE_BYTES).await?;
        let mut start = reading.finish(COPIES_OF_A_PAGE)?;
        start.end_with_a_tag(PAGE_BYTES);
        Ok(Fetched::Page { url, label, start })
    }

    pub async fn picture(&self, asker: Principal, url: Url) -> Result<Body> {
        let (mut reading, ..) = self.open(asker, url, PICTURES_FIRST).await?;
        if !is_picture(reading.up_to(SIGNATURE_BYTES).await?) {
            return Err(failed("it is no picture"));
        }
        if reading.is_longer_than(PICTURE_BYTES).await? {
            return Err(failed("its picture is too large"));
        }
        reading.finish(1)
    }

    async fn open(
        &self,
        asker: Principal,
        url: Url,
        accept: &str,
    ) -> Result<(Reading, Url, Option<Mime>)> {
        let deadline = Instant::now() + LONGEST_TIME;
        let open = async {
            let turn = Turn::take("previews", url.authority()).await;
            let response = turn.unless_cut(self.follow(url, accept)).await.map_err(failed)??;
            Ok::<_, Error>((turn, response))
        };
        let (turn, response) = timeout_at(deadline, open).await.map_err(|_| too_slow())??;
        let labels = response.headers().get_all(CONTENT_TYPE).iter();
        let label = label_among(
            labels.filter_map(|it| String::from_utf8_lossy(it.as_bytes()).parse().ok()),
        );
        let (url, memory) = (response.url().clone(), self.memory.take(asker, 0)?);
        Ok((Reading::new(response, turn, deadline, memory), url, label))
    }

    async fn follow(&self, mut url: Url, accept: &str) -> Result<Response> {
        for _ in 0..=MOST_REDIRECTS {
            self.guard.check(&url)?;
            let request = self.client.get(url.clone()).header(ACCEPT, accept);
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
            let next = next.map(|it| percent_encode(it.as_bytes(), CONTROLS).to_string());
            let next = next.and_then(|it| url.join(&it).ok()).filter(is_web_link);
            url = next.ok_or_else(|| failed(format!("its server answers {}", status.as_u16())))?;
        }
        Err(failed("it redirects too often"))
    }
}

pub fn too_slow() -> Error {
    failed("its server is too slow")
}

pub fn failed(cause: impl fmt::Display) -> Error {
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
