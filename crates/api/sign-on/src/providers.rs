//! Sends a browser to an OpenID Connect provider, and learns from its return who the user is.

use std::time::Duration;

use anyhow::{Context, ensure};
use axum::response::{IntoResponse, Redirect, Response};
use futures::{FutureExt, future::BoxFuture};
use halyard_account_api::external;
use halyard_http::sign_on::Person;
use halyard_model::{Error, Result};
use halyard_protocol::sign_on::ExternalId;
use maud::{Markup, html};
use openidconnect::{
    AsyncHttpClient, AuthType, AuthorizationCode, ClaimsVerificationError, ClientId, ClientSecret,
    CsrfToken, EndpointMaybeSet, EndpointNotSet, EndpointSet, HttpRequest, HttpResponse, IssuerUrl,
    Nonce, OAuth2TokenResponse, PkceCodeChallenge, PkceCodeVerifier, RedirectUrl, Scope,
    TokenResponse,
    core::{
        CoreAuthPrompt, CoreAuthenticationFlow, CoreClient, CoreClientAuthMethod,
        CoreJwsSigningAlgorithm, CoreProviderMetadata, CoreUserInfoClaims,
    },
};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};

use crate::{
    flow::Flow,
    settings::{self, read_secret},
    visit::{Visit, invalid},
};

const PATIENCE: Duration = Duration::from_secs(15);
/// Short, because it holds the provider's keys.
const METADATA_KEPT: Duration = Duration::from_secs(30);
/// A login at the provider that is older confirms nothing.
const FRESH_FOR_S: i64 = 20 * 60;
const LONGEST_ANSWER_BYTES: usize = 1 << 20;

type Client = CoreClient<
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
    EndpointMaybeSet,
>;

pub struct Provider {
    settings: settings::Provider,
    secret: Option<String>,
    callback: RedirectUrl,
    http: Http,
    metadata: Mutex<Option<(Instant, CoreProviderMetadata)>>,
}

/// The `state` that the provider hands back. It opens only at that provider's own callback.
#[derive(Serialize, Deserialize)]
struct Trip {
    flow: Flow,
    nonce: Nonce,
    verifier: PkceCodeVerifier,
}

pub fn buttons(visit: &Visit) -> Markup {
    html! {
        @for (id, name) in &visit.ctx.sign_on.providers {
            button name="provider" value=(id) { "Continue with " (name) }
        }
    }
}

fn find<'a>(visit: &'a Visit, id: &str) -> Result<&'a Provider> {
    visit.ctx.write_limiter.check_address(visit.address)?;
    let found = visit.site.providers.iter().find(|it| it.settings.id == id);
    found.ok_or_else(|| Error::not_found("There is no such provider"))
}

pub async fn send_to(visit: &Visit, id: &str, flow: Flow) -> Result<Response> {
    let provider = find(visit, id)?;
    let client = provider.client(provider.reporting(provider.metadata(METADATA_KEPT)).await?);
    let ((challenge, verifier), nonce) =
        (PkceCodeChallenge::new_random_sha256(), Nonce::new_random());
    let is_reauthentication = flow.is_reauthentication();
    let state =
        visit.seal(&format!("trip to {id}"), &Trip { flow, nonce: nonce.clone(), verifier });
    let mut request = client
        .authorize_url(
            CoreAuthenticationFlow::AuthorizationCode,
            || CsrfToken::new(state),
            || nonce,
        )
        .add_scope(Scope::new("profile".into()))
        .set_pkce_challenge(challenge);
    if is_reauthentication {
        request = request.add_prompt(CoreAuthPrompt::Login);
    }
    Ok(Redirect::to(request.url().0.as_str()).into_response())
}

pub async fn callback(visit: Visit) -> Result<Response> {
    #[derive(Deserialize)]
    struct Request {
        state: String,
        code: Option<String>,
        error: Option<String>,
    }
    let (id, request) = (visit.provider.as_deref().unwrap_or_default(), visit.query::<Request>()?);
    let provider = find(&visit, id)?;
    let Trip { flow, nonce, verifier } = visit.unseal(&format!("trip to {id}"), &request.state)?;
    flow.check_age()?;
    let settings::Provider { name: place, creates_accounts, .. } = &provider.settings;
    if let Some(error) = request.error.filter(|it| it != "access_denied") {
        tracing::warn!(
            "{id:?} of [[sign_on.providers]] refused a login: {:.100}",
            error.escape_debug().to_string()
        );
    }
    let code = request.code.ok_or_else(|| invalid(format!("{place} has not signed you in")))?;
    let (person, name) = provider
        .reporting(provider.identify(code, nonce, verifier, flow.is_reauthentication()))
        .await?;
    let creates = creates_accounts.unwrap_or(visit.ctx.settings.open_registration);
    match external::recognise(&visit.ctx, &person).await? {
        Some(proof) => flow.go_on_as(&visit, proof).await,
        None if creates && !flow.is_reauthentication() => flow.welcome(&visit, person, name).await,
        None => {
            if !creates && creates_accounts.is_none() {
                tracing::warn!(
                    "{id:?} of [[sign_on.providers]] needs `creates_accounts = true` to let a newcomer in. If 0.4.0 wrote this node's file, apply the plan again"
                );
            }
            Err(Error::forbidden(format!("No account here is linked to yours at {place}")))
        }
    }
}

impl Provider {
    pub fn open(settings: &settings::Provider, callback: String) -> anyhow::Result<Self> {
        let http =
            reqwest::Client::builder().redirect(reqwest::redirect::Policy::none()).build()?;
        let secret = read_secret("client_secret_file", settings.client_secret_file.as_deref())?;
        Ok(Self {
            settings: settings.clone(),
            secret,
            callback: RedirectUrl::new(callback)?,
            http: Http(http),
            metadata: Mutex::default(),
        })
    }

    /// The operator is told the cause, and the user is not.
    async fn reporting<T>(&self, work: impl Future<Output = anyhow::Result<T>>) -> Result<T> {
        timeout(PATIENCE, work).await.context("`issuer` does not answer").flatten().map_err(
            |error| {
                let settings::Provider { id, name, .. } = &self.settings;
                tracing::warn!("{id:?} of [[sign_on.providers]]: {error:#}");
                Error::refused(502, "M_UNKNOWN", format!("Signing in with {name} has failed"))
            },
        )
    }

    async fn metadata(&self, max_age: Duration) -> anyhow::Result<CoreProviderMetadata> {
        let mut kept = self.metadata.lock().await;
        if let Some((_, metadata)) = kept.as_ref().filter(|it| it.0.elapsed() < max_age) {
            return Ok(metadata.clone());
        }
        let issuer = IssuerUrl::new(self.settings.issuer.clone())?;
        let metadata = CoreProviderMetadata::discover_async(issuer, &self.http).await;
        Ok(kept
            .insert((Instant::now(), metadata.context("discovery at `issuer` failed")?))
            .1
            .clone())
    }

    fn client(&self, metadata: CoreProviderMetadata) -> Client {
        let methods = metadata.token_endpoint_auth_methods_supported();
        let takes_basic =
            methods.is_none_or(|it| it.contains(&CoreClientAuthMethod::ClientSecretBasic));
        let id = ClientId::new(self.settings.client_id.clone());
        CoreClient::from_provider_metadata(metadata, id, self.secret.clone().map(ClientSecret::new))
            .set_auth_type(if takes_basic { AuthType::BasicAuth } else { AuthType::RequestBody })
            .set_redirect_uri(self.callback.clone())
    }

    /// With the user name that they go by there.
    async fn identify(
        &self,
        code: String,
        nonce: Nonce,
        verifier: PkceCodeVerifier,
        must_be_fresh: bool,
    ) -> anyhow::Result<(Person, Option<String>)> {
        let metadata = self.metadata(METADATA_KEPT).await?;
        let client = self.client(metadata.clone());
        let exchange =
            client.exchange_code(AuthorizationCode::new(code))?.set_pkce_verifier(verifier);
        let tokens = exchange.request_async(&self.http).await;
        let tokens = tokens.context("the code, `client_id` or `client_secret_file` is refused")?;
        let id_token = tokens.id_token().context("it gave no ID token")?;
        let verify = |metadata: CoreProviderMetadata| {
            let mut algorithms = metadata.id_token_signing_alg_values_supported().clone();
            algorithms.retain(|it| *it != CoreJwsSigningAlgorithm::None);
            let client = self.client(metadata);
            // Some also name the client's project, or its sister clients.
            let verifier = client.id_token_verifier().set_other_audience_verifier_fn(|_| true);
            id_token.claims(&verifier.set_allowed_algs(algorithms), &nonce)
        };
        let claims = match verify(metadata) {
            // It may have a new key. Only the provider itself can send us here.
            Err(ClaimsVerificationError::SignatureVerification(_)) => {
                verify(self.metadata(Duration::ZERO).await?)
            }
            verified => verified,
        }?;
        let age_s =
            claims.auth_time().map_or(0, |it| claims.issue_time().timestamp() - it.timestamp());
        ensure!(!must_be_fresh || age_s <= FRESH_FOR_S, "it has ignored `prompt=login`");
        let is_ours = claims.authorized_party().is_none_or(|it| **it == self.settings.client_id);
        ensure!(is_ours, "its ID token was issued to another `client_id`");
        let (mut name, mut display_name) =
            (claims.preferred_username().cloned(), claims.name().cloned());
        if (name.is_none() || display_name.is_none())
            && let Ok(request) =
                client.user_info(tokens.access_token().clone(), Some(claims.subject().clone()))
        {
            // The names are only wishes, so a login goes on without them.
            match request.request_async(&self.http).await {
                Ok::<CoreUserInfoClaims, _>(more) => {
                    name = name.or(more.preferred_username().cloned());
                    display_name = display_name.or(more.name().cloned());
                }
                Err(error) => tracing::warn!(
                    "{:?} of [[sign_on.providers]] gave no names: {:#}",
                    self.settings.id,
                    anyhow::Error::new(error)
                ),
            }
        }
        let id = ExternalId::new(&self.settings.id, claims.subject());
        let display_name = display_name.and_then(|it| Some(it.get(None)?.to_string()));
        Ok((Person { id, display_name }, name.map(|it| it.to_string())))
    }
}

/// `openidconnect` would bring a second release of `reqwest`.
struct Http(reqwest::Client);

impl Http {
    async fn fetch(&self, request: HttpRequest) -> anyhow::Result<HttpResponse> {
        let mut answer = self.0.execute(request.try_into()?).await?;
        let mut response = HttpResponse::default();
        (*response.status_mut(), *response.headers_mut()) =
            (answer.status(), answer.headers().clone());
        while let Some(chunk) = answer.chunk().await? {
            response.body_mut().extend(chunk);
            ensure!(response.body().len() <= LONGEST_ANSWER_BYTES, "its answer is too long");
        }
        Ok(response)
    }
}

impl<'c> AsyncHttpClient<'c> for Http {
    type Error = std::io::Error;
    type Future = BoxFuture<'c, std::io::Result<HttpResponse>>;

    fn call(&'c self, request: HttpRequest) -> Self::Future {
        self.fetch(request).map(|answer| answer.map_err(std::io::Error::other)).boxed()
    }
}
