//! Carries one signed request to a server name, within limits of time and size.

mod gateways;

use std::{collections::HashMap, io, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use halyard_budget as budget;
use halyard_identity::Identity;
use halyard_model::{Error, Result};
use http::{
    HeaderValue, Method,
    header::{AUTHORIZATION, CONTENT_TYPE},
};
use http_body_util::BodyExt;
use reqwest::{Request, Url};
use ruma::{OwnedServerName, ServerName};
use rustls::pki_types::{CertificateDer, pem::PemObject};

use crate::{
    Dialer, PeerSettings, SetupError, Trust,
    address::{Guard, permits},
    answers::{self, bad_answer, begins_as_object, not_from},
    discovery::Discovery,
    dns::{Dns, FEDERATION_PORT, OperatorsNames, Resolver},
    requests::authorization,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const REFUSAL_BYTES: usize = 1 << 20;
pub const JSON: HeaderValue = HeaderValue::from_static("application/json");

/// What one exchange may cost.
#[derive(Clone, Copy)]
pub struct Limits {
    pub time: Duration,
    pub response_bytes: usize,
}

impl Limits {
    pub const USUAL: Self = Self { time: Duration::from_secs(30), response_bytes: 16 << 20 };
    /// For a room's whole state.
    pub const BULK: Self = Self { time: Duration::from_secs(180), response_bytes: 256 << 20 };
}

pub struct Transport {
    listed: HashMap<OwnedServerName, Url>,
    /// For the operator's URLs, which the guard does not apply to.
    trusting: Dialer,
    by_port: Dialer,
    by_service: Dialer,
    discovery: Discovery,
    guard: Guard,
}

impl Transport {
    pub fn new(
        settings: &PeerSettings,
        dns: Arc<dyn Dns>,
        guard: Guard,
    ) -> Result<Self, SetupError> {
        let authorities = settings.private_ca.as_deref().map(read_authorities).transpose()?;
        let trust = Trust::new(authorities.unwrap_or_default())?;
        let guarded = |by_service| {
            let resolver = Resolver { dns: dns.clone(), guard, by_service };
            Dialer::new(trust.clone(), resolver, CONNECT_TIMEOUT)
        };
        let listed = settings.peers.iter().map(|(name, url)| {
            let url = Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
            Ok((name.clone(), url.ok_or_else(|| SetupError::PeerUrl(name.clone()))?))
        });
        Ok(Self {
            listed: listed.collect::<Result<_, SetupError>>()?,
            trusting: Dialer::new(trust.clone(), OperatorsNames, CONNECT_TIMEOUT),
            by_port: guarded(false),
            by_service: guarded(true),
            discovery: Discovery::new(guarded(false), guard),
            guard,
        })
    }

    async fn route(&self, server: &ServerName) -> Result<(&Dialer, Url)> {
        if let Some(url) = self.listed.get(server) {
            return Ok((&self.trusting, url.clone()));
        }
        let host = self.discovery.delegate(server).await.map_err(|it| unreached(server, &it))?;
        let (dialer, url) = match host.port() {
            Some(_) => (&self.by_port, format!("https://{host}")),
            None if host.is_ip_literal() => {
                (&self.by_port, format!("https://{host}:{FEDERATION_PORT}"))
            }
            None => (&self.by_service, format!("https://{host}")),
        };
        let url = Url::parse(&url).ok().filter(|url| permits(self.guard, url));
        let unlisted = || Error::forbidden(format!("{server} has no public address"));
        Ok((dialer, url.ok_or_else(unlisted)?))
    }

    /// `body` is canonical JSON, or empty. Only a success that is a JSON object is returned.
    pub async fn exchange(
        &self,
        identity: &Identity,
        server: &ServerName,
        (method, uri, body): (Method, &str, Bytes),
        limits: Limits,
    ) -> Result<http::Response<Bytes>> {
        let response = self.begin(identity, server, (method, uri, body), limits.time).await;
        // Of anything but a file, that is an outage like any 504.
        let response = response.map_err(|error| match error == answers::not_yet_uploaded() {
            true => Error::unavailable(format!("{server} answered 504")),
            false => error,
        })?;
        answers::success(server, read_body(response, limits.response_bytes).await?)
    }

    /// As [`Self::exchange`], but leaves the body of a success unread.
    pub async fn begin(
        &self,
        identity: &Identity,
        server: &ServerName,
        (method, uri, body): (Method, &str, Bytes),
        time: Duration,
    ) -> Result<reqwest::Response> {
        let (dialer, mut request) = self.signed(identity, server, (method, uri, &body)).await?;
        if !body.is_empty() {
            request.headers_mut().insert(CONTENT_TYPE, JSON);
            *request.body_mut() = Some(body.into());
        }
        successful(server, dialer.send("questions", request, time).await).await
    }

    /// The request that is signed for `body`, and does not have it yet.
    pub async fn signed(
        &self,
        identity: &Identity,
        server: &ServerName,
        (method, uri, body): (Method, &str, &[u8]),
    ) -> Result<(&Dialer, Request)> {
        let (dialer, base) = self.route(server).await?;
        let url = Url::parse(&format!("{}{uri}", base.as_str().trim_end_matches('/')))
            .map_err(Error::invalid_param)?;
        // Sign the path as the URL parser spells it, less the prefix that a proxy takes off.
        let uri = url[url::Position::BeforePath..].strip_prefix(base.path().trim_end_matches('/'));
        let uri = uri.ok_or_else(|| Error::invalid_param("an id may not be a relative path"))?;
        let signature = authorization(identity, server, &method, uri, body);
        let mut request = Request::new(method, url);
        request
            .headers_mut()
            .insert(AUTHORIZATION, signature.try_into().map_err(Error::invalid_param)?);
        Ok((dialer, request))
    }

    /// Follows a URL that `server` gave, if that is HTTPS at a public address.
    pub async fn follow(
        &self,
        server: &ServerName,
        url: &str,
        time: Duration,
    ) -> Result<reqwest::Response> {
        let url =
            Url::parse(url).ok().filter(|url| url.scheme() == "https" && permits(self.guard, url));
        let url =
            url.ok_or_else(|| bad_answer(format!("{server} points to no public HTTPS address")))?;
        successful(
            server,
            self.by_port.send("questions", Request::new(Method::GET, url), time).await,
        )
        .await
    }
}

pub fn unreached(server: &ServerName, error: &io::Error) -> Error {
    Error::unavailable(format!("cannot reach {server}: {}", Dialer::cause(error)))
}

async fn successful(
    server: &ServerName,
    response: io::Result<reqwest::Response>,
) -> Result<reqwest::Response> {
    let response = response.map_err(|error| unreached(server, &error))?;
    if response.status().is_success() {
        return Ok(response);
    }
    Err(answers::failed_download(server, &read_body(response, REFUSAL_BYTES).await?))
}

fn read_authorities(path: &Path) -> Result<Vec<CertificateDer<'static>>, SetupError> {
    let failed = |cause: String| SetupError::PrivateCa(path.to_owned(), cause);
    let pem = std::fs::read(path).map_err(|error| failed(error.to_string()))?;
    let found = CertificateDer::pem_slice_iter(&pem).collect::<Result<Vec<_>, _>>();
    let found = found.ok().filter(|found| !found.is_empty());
    found.ok_or_else(|| failed("it holds no PEM certificate".into()))
}

/// Reads no further than the memory budget lets the answer be parsed.
pub async fn read_body(response: reqwest::Response, limit: usize) -> Result<http::Response<Bytes>> {
    let (parts, mut body) = http::Response::from(response).into_parts();
    let (mut bytes, mut charged) = (Vec::new(), 0);
    let read = async {
        while let Some(frame) = body.frame().await {
            let cut_short = |_| Error::unavailable("a remote server's answer was cut short");
            let data = frame.map_err(cut_short)?.into_data().unwrap_or_default();
            if bytes.len() + data.len() > limit {
                let message = format!("a remote server's answer is over {limit} bytes");
                // A proxy's web page can be as large, and says nothing about the answer's size.
                let is_answer = parts.status.is_success()
                    && begins_as_object(if bytes.is_empty() { &data } else { &bytes });
                return Err(if is_answer {
                    bad_answer(message)
                } else {
                    not_from("a remote server", "its reply is too long, and is no JSON object")
                });
            }
            let parsed = budget::parsed_size(&data);
            charged += parsed;
            budget::charge(parsed).await?;
            bytes.extend_from_slice(&data);
        }
        Ok(())
    };
    read.await.inspect_err(|_| budget::refund(charged))?;
    Ok(http::Response::from_parts(parts, bytes.into()))
}

#[cfg(test)]
mod tests;
