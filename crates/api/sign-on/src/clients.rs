//! Registers OAuth clients, without storing them: a client's id is its registration, sealed.
//! <https://spec.matrix.org/v1.18/client-server-api/#client-registration>

use axum::{
    Json,
    response::{IntoResponse, Response},
};
use halyard_model::{Error, Result};
use http::StatusCode;
use serde::{Deserialize, Serialize};
use serde_json::json;
use url::Url;

use crate::{
    oauth::{CODE_GRANT, GRANTS, REFRESH_GRANT},
    visit::{Visit, refusal},
};

/// It must fit into a URL with room to spare.
const LONGEST_ID_BYTES: usize = 2000;
const LONGEST_NAME_BYTES: usize = 100;

#[derive(Serialize, Deserialize)]
pub struct Client {
    /// Ties codes and tokens to this registration.
    pub tag: u128,
    /// Anyone can claim any name.
    pub name: String,
    /// Its redirects go only to this host and those below it, or to an app on the user's own machine.
    pub host: String,
    redirects: Vec<String>,
    /// For each of [`GRANTS`].
    grants: [bool; 3],
}

#[derive(Deserialize)]
struct Metadata {
    client_uri: String,
    client_name: Option<String>,
    logo_uri: Option<String>,
    policy_uri: Option<String>,
    tos_uri: Option<String>,
    application_type: Option<String>,
    redirect_uris: Option<Vec<String>>,
    grant_types: Option<Vec<String>>,
}

pub async fn register(visit: Visit) -> Result<Response> {
    let bad = |why: &str| refusal("invalid_client_metadata", why);
    let given: Metadata = serde_json::from_slice(&visit.body).map_err(|it| bad(&it.to_string()))?;
    let host =
        https_host(&given.client_uri).ok_or_else(|| bad("client_uri must be an https URL"))?;
    if ![&given.logo_uri, &given.policy_uri, &given.tos_uri]
        .into_iter()
        .flatten()
        .all(|it| is_under(it, &host))
    {
        return Err(bad(
            "logo_uri, policy_uri and tos_uri must be https URLs on the host of client_uri",
        ));
    }
    let kind = given.application_type.as_deref().unwrap_or("web");
    if !["web", "native"].contains(&kind) {
        return Err(bad("application_type must be web or native"));
    }
    let asked = given.grant_types.unwrap_or_else(|| vec![CODE_GRANT.into()]);
    let granted = Vec::from_iter(GRANTS.into_iter().filter(|it| asked.iter().any(|of| of == it)));
    let redirects = given.redirect_uris.unwrap_or_default();
    let is_allowed = |uri: &String| {
        !uri.contains('#') && (is_under(uri, &host) || kind == "native" && is_of_app(uri, &host))
    };
    if !redirects.iter().all(is_allowed) || redirects.is_empty() && granted.contains(&CODE_GRANT) {
        let why = format!("redirect_uris must be such as a {kind} client of {host} may have");
        return Err(refusal("invalid_redirect_uri", why));
    }
    let mut name = given.client_name.filter(|it| !it.trim().is_empty()).unwrap_or(host.clone());
    name.truncate(name.floor_char_boundary(LONGEST_NAME_BYTES));
    let grants = GRANTS.map(|it| granted.contains(&it));
    let client = Client { tag: rand::random(), name, host, redirects, grants };
    let id = visit.ctx.sign_on.lasting_seal.close("client", &client);
    if id.len() > LONGEST_ID_BYTES {
        return Err(refusal("invalid_redirect_uri", "redirect_uris are too long together"));
    }
    let registered = json!({
        "client_id": id,
        "client_name": client.name,
        "client_uri": given.client_uri,
        "application_type": kind,
        "redirect_uris": client.redirects,
        "grant_types": granted,
        "response_types": ["code"],
        "token_endpoint_auth_method": "none",
    });
    Ok((StatusCode::CREATED, Json(registered)).into_response())
}

fn https_host(uri: &str) -> Option<String> {
    let url = Url::parse(uri).ok()?;
    let is_plain = url.scheme() == "https" && url.username().is_empty() && url.password().is_none();
    url.host_str().filter(|_| is_plain).map(Into::into)
}

fn is_under(uri: &str, host: &str) -> bool {
    https_host(uri).is_some_and(|it| format!(".{it}").ends_with(&format!(".{host}")))
}

fn is_of_app(uri: &str, host: &str) -> bool {
    let Ok(url) = Url::parse(uri) else { return false };
    if url.scheme() == "http" {
        return ["localhost", "127.0.0.1", "[::1]"].contains(&url.authority());
    }
    let reversed: String = host.rsplit('.').flat_map(|label| [label, "."]).collect();
    // Without a dot it could be one of a browser's own, such as `javascript`.
    url.scheme().contains('.')
        && format!("{}.", url.scheme()).starts_with(&reversed)
        && !url.has_authority()
}

impl Client {
    pub fn open(visit: &Visit, id: &str, grant: &str) -> Result<Self> {
        let client: Option<Self> = visit.ctx.sign_on.lasting_seal.open("client", id);
        let client = client.or_else(|| Self::moved(visit, id).filter(|_| grant == REFRESH_GRANT));
        let unknown = || Error::refused(401, "invalid_client", "The app is not registered here");
        let client = client.ok_or_else(unknown)?;
        match GRANTS.iter().position(|it| *it == grant) {
            Some(nth) if client.grants[nth] => Ok(client),
            Some(_) => Err(refusal("unauthorized_client", "The app has not registered this grant")),
            None => Err(refusal("unsupported_grant_type", "There is no such grant")),
        }
    }

    /// One that registered with Matrix Authentication Service, whose ids are ULIDs. It can keep up the
    /// sessions that a move has brought, and registers anew for a login.
    fn moved(visit: &Visit, id: &str) -> Option<Self> {
        (id.len() == 26 && id.bytes().all(|it| it.is_ascii_alphanumeric())).then(|| Self {
            tag: visit.ctx.sign_on.lasting_seal.digest(&format!("moved client {id}")),
            name: String::new(),
            host: String::new(),
            redirects: Vec::new(),
            grants: GRANTS.map(|it| it == REFRESH_GRANT),
        })
    }

    /// An app that listens on loopback may choose any port.
    pub fn may_redirect_to(&self, uri: &str) -> bool {
        let Ok(mut url) = Url::parse(uri) else { return false };
        if url.scheme() == "http" {
            _ = url.set_port(None);
        }
        self.redirects.iter().any(|known| Url::parse(known).as_ref() == Ok(&url))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_redirect_stays_with_the_clients_host_or_on_the_users_machine() {
        let is_allowed = |uri| is_under(uri, "example.com") || is_of_app(uri, "example.com");
        let good = "https://example.com:5173/?a=b https://app.example.com/ com.example.app:/back \
            com.example:back http://localhost/back http://127.0.0.1/ http://[::1]/";
        let bad = "http://example.com/ https://badexample.com/ https://ann@example.com/ \
            https://example.com.evil.test/ example:/back com.example.app://back com.examples:/ \
            https://localhost/ http://localhost:1234/";
        assert_eq!(good.split(' ').find(|uri| !is_allowed(uri)), None);
        assert_eq!(bad.split(' ').find(|uri| is_allowed(uri)), None);
        assert!(!is_of_app("javascript:alert(1)", "javascript"));
    }
}
