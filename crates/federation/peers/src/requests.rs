//! Signs the requests that we send, and verifies those that we get.

use std::fmt::Display;

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use halyard_budget::contain;
use halyard_identity::{Identity, canonical, canonical_at_any_depth, defused};
use halyard_model::{Error, Json, Result};
use halyard_protocol::outgoing::Payload;
use http::{Method, header::AUTHORIZATION};
use ruma::{
    OwnedServerName, ServerName, SigningKeyAlgorithm,
    api::{
        IncomingResponse, OutgoingBody, OutgoingRequest, federation::authentication::XMatrix,
        path_builder::SinglePath,
    },
    signatures::{KeyPair, verify_canonical_json_bytes},
};
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::{
    Clearance, Limits, Peers,
    answers::{self, Receipt, not_from},
    keys::Need,
    now_ms,
    transport::{read_body, unreached},
};

/// A peer may need a while to fetch the parents of what we sent.
const TRANSACTION: Limits =
    Limits { time: std::time::Duration::from_secs(90), response_bytes: 1 << 20 };
const PARSED_IN_PLACE_BYTES: usize = 128 << 10;
const DOWNLOAD_TIME: std::time::Duration = std::time::Duration::from_secs(120);

pub type Download = http::Response<reqwest::Body>;

impl Peers {
    pub async fn send<R>(&self, server: &ServerName, request: R) -> Result<R::IncomingResponse>
    where
        R: OutgoingRequest<PathBuilder = SinglePath, IncomingResponse: Send + 'static>,
    {
        self.send_within(server, request, Limits::USUAL).await
    }

    pub async fn send_within<R>(
        &self,
        server: &ServerName,
        request: R,
        limits: Limits,
    ) -> Result<R::IncomingResponse>
    where
        R: OutgoingRequest<PathBuilder = SinglePath, IncomingResponse: Send + 'static>,
    {
        let decode = <R::IncomingResponse>::try_from_http_response_inner;
        self.call(server, request, limits, decode).await
    }

    /// For an answer that is decoded otherwise than `ruma` would.
    pub async fn send_for<A: DeserializeOwned + Send + 'static>(
        &self,
        server: &ServerName,
        request: impl OutgoingRequest<PathBuilder = SinglePath>,
    ) -> Result<A> {
        self.call(server, request, Limits::USUAL, |it| serde_json::from_slice(it.body())).await
    }

    async fn call<
        R: OutgoingRequest<PathBuilder = SinglePath>,
        A: Send + 'static,
        E: Display + 'static,
    >(
        &self,
        server: &ServerName,
        request: R,
        limits: Limits,
        decode: fn(http::Response<&[u8]>) -> Result<A, E>,
    ) -> Result<A> {
        let (uri, body) = encode(request)?;
        if !uri.starts_with("/_matrix/key/") {
            self.admit(server).await?;
        }
        if R::METHOD == Method::PUT {
            halyard_cluster::effects::Step::begin().end(true);
        }
        let request = (R::METHOD, uri.as_str(), body);
        self.0
            .resources
            .on_a_tab(async {
                let response = self
                    .transport()
                    .await?
                    .exchange(self.identity(), server, request, limits)
                    .await?;
                let (parts, body) = response.into_parts();
                let decode = by_size(body.len(), move || {
                    contain("answer", || {
                        let body = defused(&body);
                        decode(http::Response::from_parts(parts, &body[..]))
                            .map_err(|it| it.to_string())
                    })
                });
                let decoded = decode.await.map_err(|error| not_from(server, error))?;
                decoded.map_err(|error| not_from(server, error))
            })
            .await
    }

    /// A signed `GET` whose answer is not JSON. The caller bounds how much of the body it reads.
    pub async fn download(&self, server: &ServerName, uri: &str) -> Result<Download> {
        self.admit(server).await?;
        let request = (Method::GET, uri, Bytes::new());
        self.transport()
            .await?
            .begin(self.identity(), server, request, DOWNLOAD_TIME)
            .await
            .map(Into::into)
    }

    /// The same, unsigned, from a URL that `server` gave.
    pub async fn download_from(&self, server: &ServerName, url: &str) -> Result<Download> {
        self.transport().await?.follow(server, url, DOWNLOAD_TIME).await.map(Into::into)
    }

    /// Events are canonical already. An EDU may have been queued with its fractions in any form.
    pub async fn send_transaction(
        &self,
        server: &ServerName,
        id: u128,
        payloads: &[Payload],
        clearance: Clearance<'_>,
    ) -> Result<Receipt> {
        self.admit(server).await?;
        let (mut pdus, mut edus) = (Vec::new(), Vec::new());
        for payload in payloads {
            match payload {
                Payload::Pdu(pdu) => pdus.push(pdu.clone()),
                Payload::Edu(edu) => match canonical(edu.as_str().as_bytes()) {
                    Ok(edu) => edus.push(edu),
                    Err(error) => return Ok(Receipt::Refused(error)),
                },
            }
        }
        let list = |all: &[Json]| all.iter().map(Json::as_str).collect::<Vec<_>>().join(",");
        let body = format!(
            r#"{{"edus":[{}],"origin":"{}","origin_server_ts":{},"pdus":[{}]}}"#,
            list(&edus),
            self.identity().server_name,
            now_ms(),
            list(&pdus),
        );
        let uri = format!("/_matrix/federation/v1/send/{id:x}");
        let check = || {
            async move { (clearance.check_again)().await && self.admit(server).await.is_ok() }
                .boxed()
        };
        let clearance = Clearance { checked_at: clearance.checked_at, check_again: &check };
        self.0
            .resources
            .on_a_tab(async {
                let (transport, request) =
                    (self.transport().await?, (Method::PUT, &*uri, body.as_bytes()));
                let (dialer, request) = transport.signed(self.identity(), server, request).await?;
                let send = |it| dialer.send("transactions", it, TRANSACTION.time);
                let sent = clearance.send(request, body.into(), send);
                let Some(response) = sent.await else { return Ok(Receipt::Withdrawn) };
                let response = response.map_err(|error| unreached(server, &error))?;
                answers::receipt(server, read_body(response, TRANSACTION.response_bytes).await?)
            })
            .await
    }

    /// The server that signed `request`.
    pub async fn verify_request(&self, request: &http::Request<Bytes>) -> Result<OwnedServerName> {
        let header = request.headers().get(AUTHORIZATION);
        let header = header.ok_or_else(|| unauthorized("The request is not signed".into()))?;
        let XMatrix { origin, destination, key, sig, .. } =
            XMatrix::try_from(header).map_err(|error| unauthorized(error.to_string()))?;
        let us = &self.identity().server_name;
        if *us == origin || destination.is_some_and(|destination| destination != *us) {
            return Err(unauthorized(format!("The request is not from another server to {us}")));
        }
        self.admit(&origin).await?;
        let need = Need::Request { key: key.to_string(), at_ms: now_ms() };
        let keys = self.keys(&origin, std::slice::from_ref(&need)).await?;
        let key = keys.iter().find(|key| need.is_met_by(key));
        let key = key.ok_or_else(|| unauthorized(format!("{origin} has no such key in use")))?;
        let (request, public) = (request.clone(), key.public.clone());
        let (from, to) = (origin.clone(), us.clone());
        let verify = by_size(request.body().len(), move || {
            let uri = request.uri().path_and_query().map_or("", |uri| uri.as_str());
            let covers = |body: &[u8]| {
                let signed = signed_bytes(&from, &to, request.method(), uri, body);
                let algorithm = SigningKeyAlgorithm::Ed25519;
                verify_canonical_json_bytes(&algorithm, &public, sig.as_bytes(), &signed).is_ok()
            };
            // Most servers send the very bytes that they signed. One user's event, however deep,
            // must not hold up all that their server has for us.
            let body = request.body();
            let holds = covers(body) || !body.is_empty() && covers(&canonical_at_any_depth(body)?);
            holds
                .then_some(())
                .ok_or_else(|| unauthorized("The request's signature is wrong".into()))
        });
        verify.await?;
        self.note_heard(&origin);
        Ok(origin)
    }
}

fn unauthorized(message: String) -> Error {
    Error::refused(401, "M_UNAUTHORIZED", message)
}

/// Runs `work` on `bytes` of JSON, off the async threads if that is enough to hold them up.
pub async fn by_size<T: Send + 'static>(
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if bytes <= PARSED_IN_PLACE_BYTES {
        return work();
    }
    tokio::task::spawn_blocking(work).await.expect("parsing does not panic")
}

fn encode<R: OutgoingRequest<PathBuilder = SinglePath>>(request: R) -> Result<(String, Bytes)> {
    let request = request.try_into_http_request_inner("", ()).map_err(Error::invalid_param)?;
    let uri = request.uri().to_string();
    let body: BytesMut =
        request.into_body().try_into_buf().map_err(|error| Error::bad_json(error.into()))?;
    Ok((uri, canonical_body(&body)?))
}

fn canonical_body(body: &[u8]) -> Result<Bytes> {
    if body.is_empty() {
        return Ok(Bytes::new());
    }
    Ok(Bytes::copy_from_slice(canonical(body)?.as_str().as_bytes()))
}

/// The value of a request's `Authorization` header.
pub fn authorization(
    identity: &Identity,
    destination: &ServerName,
    method: &Method,
    uri: &str,
    body: &[u8],
) -> String {
    let origin = &identity.server_name;
    let signature = identity.key_pair().sign(&signed_bytes(origin, destination, method, uri, body));
    let (key, sig) = (signature.id(), signature.base64());
    format!(r#"X-Matrix origin="{origin}",destination="{destination}",key="{key}",sig="{sig}""#)
}

/// The canonical JSON that a request's signature covers. `ruma` would parse the body to build it,
/// and refuse a whole transaction for one fraction in one to-device message.
fn signed_bytes(
    origin: &ServerName,
    destination: &ServerName,
    method: &Method,
    uri: &str,
    body: &[u8],
) -> Vec<u8> {
    let rest = json!({
        "destination": destination, "method": method.as_str(), "origin": origin, "uri": uri,
    })
    .to_string();
    if body.is_empty() {
        return rest.into();
    }
    [br#"{"content":"#, body, b",", &rest.as_bytes()[1..]].concat()
}
