//! Discovery, scopes, and the endpoints that give and revoke tokens.
//! <https://spec.matrix.org/v1.18/client-server-api/#oauth-20-api>

use axum::response::Response;
use halyard_account_api::{
    Warrant,
    proofs::Ticket,
    refreshing::{self, Tokens},
    start_session,
};
use halyard_model::{Error, Result};
use halyard_protocol::sign_on::spent_ticket;
use ruma::OwnedDeviceId;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    account,
    clients::Client,
    code_grant, device_grant,
    visit::{Visit, answer, refusal},
};

pub const CODE_GRANT: &str = "authorization_code";
pub const DEVICE_GRANT: &str = "urn:ietf:params:oauth:grant-type:device_code";
pub const REFRESH_GRANT: &str = "refresh_token";
pub const GRANTS: [&str; 3] = [CODE_GRANT, DEVICE_GRANT, REFRESH_GRANT];
/// Released clients still use the second.
const SCOPE_PREFIXES: [&str; 2] = ["urn:matrix:client:", "urn:matrix:org.matrix.msc2967.client:"];

/// The whole API, as one device.
#[derive(Clone, Serialize, Deserialize)]
pub struct Scope {
    prefix: String,
    device: OwnedDeviceId,
}

impl Scope {
    /// Whatever else is asked for is not granted.
    pub fn parse(text: &str) -> Result<Self> {
        let parts = text.split(' ').filter_map(|token| {
            SCOPE_PREFIXES.into_iter().find_map(|it| Some((it, token.strip_prefix(it)?)))
        });
        let devices =
            parts.clone().filter_map(|(it, rest)| Some((it, rest.strip_prefix("device:")?)));
        let is_id =
            |id: &str| (1..=255).contains(&id.len()) && id.bytes().all(|it| it.is_ascii_graphic());
        match Vec::from_iter(devices)[..] {
            [(prefix, id)] if is_id(id) && parts.clone().any(|(_, rest)| rest == "api:*") => {
                Ok(Self { prefix: prefix.into(), device: id.into() })
            }
            _ => Err(refusal("invalid_scope", "The scope must name the whole API and one device")),
        }
    }
}

pub async fn metadata(Visit { site, .. }: Visit) -> Result<Response> {
    answer(json!({
        "issuer": site.issuer(),
        "authorization_endpoint": site.url("authorize"),
        "device_authorization_endpoint": site.url("device"),
        "jwks_uri": site.url("keys"),
        "registration_endpoint": site.url("register"),
        "revocation_endpoint": site.url("revoke"),
        "token_endpoint": site.url("token"),
        "account_management_uri": site.url("account"),
        "account_management_actions_supported": account::ACTIONS,
        "code_challenge_methods_supported": ["S256"],
        "grant_types_supported": GRANTS,
        "prompt_values_supported": ["create", "login", "consent"],
        "response_modes_supported": ["query", "fragment"],
        "response_types_supported": ["code"],
        "token_endpoint_auth_methods_supported": ["none"],
        "revocation_endpoint_auth_methods_supported": ["none"],
    }))
}

/// Clients of the draft API take metadata without this for broken.
pub async fn keys(_: Visit) -> Result<Response> {
    answer(json!({ "keys": [] }))
}

pub async fn token(visit: Visit) -> Result<Response> {
    #[derive(Deserialize)]
    struct Request {
        grant_type: String,
        client_id: String,
        #[serde(default)]
        refresh_token: String,
    }
    let request: Request = visit.form()?;
    let client = Client::open(&visit, &request.client_id, &request.grant_type)?;
    let mut body = json!({ "token_type": "Bearer" });
    let granted = match request.grant_type.as_str() {
        CODE_GRANT => Some(code_grant::redeem(&visit, &client, &mut body)?),
        DEVICE_GRANT => Some(device_grant::redeem(&visit, &client).await?),
        _ => None,
    };
    let tokens = match granted {
        Some((ticket, Scope { prefix, device })) => {
            body["scope"] = format!("{prefix}api:* {prefix}device:{device}").into();
            let revoke = ticket.revocation();
            match log_in(&visit, client, ticket, device).await {
                // A device's polls may overlap.
                Err(error)
                    if [spent_ticket(), Ticket::expired()].contains(&error)
                        && request.grant_type == CODE_GRANT =>
                {
                    refreshing::end_replayed(&visit.ctx, revoke, visit.connection())
                        .await
                        .and(Err(error))
                }
                tokens => tokens,
            }
        }
        None => {
            refreshing::refresh(
                &visit.ctx,
                visit.address,
                &request.refresh_token,
                Some(client.tag),
                visit.connection(),
            )
            .await
        }
    };
    let tokens = tokens.map_err(|error| match error {
        // After a 4xx the client would delete its keys, although a lock can be taken back.
        _ if error == Error::locked() => Error::unavailable("the account is locked"),
        Error::Refused { status: 400..500, message, .. } => refusal("invalid_grant", message),
        other => other.in_doubt(),
    })?;
    body["access_token"] = tokens.access.into();
    body["refresh_token"] = tokens.refresh.into();
    body["expires_in"] = tokens.expires_in.map(|it| it.as_secs()).into();
    answer(body)
}

async fn log_in(
    visit: &Visit,
    client: Client,
    ticket: Ticket,
    device: OwnedDeviceId,
) -> Result<Tokens> {
    let (ctx, warrant) = (&visit.ctx, Warrant::Ticket(ticket));
    ctx.write_limiter.check_address(visit.address)?;
    Ok(start_session(ctx, warrant, Some(device), Some(client.name), Some(Some(client.tag)))
        .await?
        .1)
}

pub async fn revoke(visit: Visit) -> Result<Response> {
    #[derive(Deserialize)]
    struct Request {
        token: String,
    }
    visit.ctx.write_limiter.check_address(visit.address)?;
    refreshing::revoke(&visit.ctx, visit.address, &visit.form::<Request>()?.token).await?;
    answer(json!({}))
}
