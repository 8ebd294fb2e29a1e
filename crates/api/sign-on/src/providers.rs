//! Sends a browser to an OpenID Connect provider, and learns from its return who the user is.

use std::{sync::OnceLock, time::Duration};

use anyhow::{Context, ensure};
use axum::response::{IntoResponse, Redirect, Response};
use futures::{FutureExt, future::BoxFuture};
use halyard_account_api::external;
use halyard_files::Turn;
use halyard_http::{Services, sign_on::Person};
use halyard_model::{Error, Result, now_ms};
use halyard_protocol::{backing::Inquiry, sign_on::ExternalId};
use maud::{Markup, html};
use openidconnect::{
    AsyncHttpClient, AuthType, AuthorizationCode, ClientId, ClientSecret, CsrfToken,
    EndpointMaybeSet, EndpointNotSet, EndpointSet, HttpRequest, HttpResponse, IssuerUrl, Nonce,
    OAuth2TokenResponse, PkceCodeChallenge, PkceCodeVerifier, RedirectUrl, RefreshToken, Scope,
    TokenResponse,
    core::{
        CoreAuthPrompt, CoreAuthenticationFlow, CoreClient, CoreClientAuthMethod,
        CoreProviderMetadata, CoreUserInfoClaims,
    },
};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};

use crate::{
    flow::Flow,
    id_token::Signed,
    refusals::{Refusal, Verdicts},
    settings::{self, read_secret},
    visit::{Visit, invalid},
};

const PATIENCE: Duration = Duration::from_secs(15);
/// An answer that we do not wait for may hold the only token that is still good.
pub const PATIENCE_WITH_RENEWAL: Duration = Duration::from_secs(120);
/// Short, because it holds the provider's keys.
const METADATA_KEPT: Duration = Duration::from_secs(30);
/// A login at the provider that is older confirms nothing.
const FRESH_FOR_S: i64 = 20 * 60;
const IDLE_CONNECTIONS: usize = 4;
const LONGEST_ANSWER_BYTES: usize = 1 << 20;
/// The scope for a refresh token that outlasts the user's session in the browser.
const OFFLINE: &str = "offline_access";
/// A provider is asked about a user again when its access token expires, or else after this long.
const LONGEST_TRUST: Duration = Duration::from_secs(3600);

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
    http: reqwest::Client,
    metadata: Mutex<Option<(Instant, CoreProviderMetadata)>>,
    verdicts: Mutex<Verdicts>,
}

/// A provider still knows a user.
pub struct Renewed {
    pub inquiry: Inquiry,
    pub due_ts: u64,
}

impl Renewed {
    /// Also if a clock that ran ahead has set the time.
    pub fn is_due(due_ts: u64) -> bool {
        !(1..=2 * LONGEST_TRUST.as_millis() as u64).contains(&due_ts.saturating_sub(now_ms()))
    }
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
    found.map(|it| &**it).ok_or_else(|| Error::not_found("There is no such provider"))
}

pub async fn send_to(visit: &Visit, id: &str, flow: Flow) -> Result<Response> {
    let provider = find(visit, id)?;
    let metadata = provider.reporting(provider.metadata(METADATA_KEPT)).await?;
    let client = provider.client(metadata);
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
    if provider.needs_offline() {
        // The standard asks for this prompt with that scope.
        request = request.add_scope(Scope::new(OFFLINE.into())).add_prompt(CoreAuthPrompt::Consent);
    }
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
        .reporting(provider.identify(&visit.ctx, code, nonce, verifier, flow.is_reauthentication()))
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
        let http = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        let http = http.pool_max_idle_per_host(IDLE_CONNECTIONS).build()?;
        let secret = read_secret("client_secret_file", settings.client_secret_file.as_deref())?;
        Ok(Self {
            settings: settings.clone(),
            secret,
            callback: RedirectUrl::new(callback)?,
            http,
            metadata: Mutex::default(),
            verdicts: Mutex::default(),
        })
    }

    async fn reporting<T>(&self, work: impl Future<Output = anyhow::Result<T>>) -> Result<T> {
        self.within(PATIENCE, work).await
    }

    /// The operator is told the cause of a failure, and the user is not.
    async fn within<T>(
        &self,
        patience: Duration,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> Result<T> {
        timeout(patience, work).await.context("`issuer` does not answer").flatten().map_err(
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
        let metadata = CoreProviderMetadata::discover_async(issuer, &self.http()).await;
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

    fn http(&self) -> Http {
        Http { client: self.http.clone(), id_token: OnceLock::new(), refusal: OnceLock::new() }
    }

    pub(crate) fn needs_offline(&self) -> bool {
        self.settings.offline_access == Some(true)
    }

    fn inquiry(&self, services: &Services, token: &RefreshToken, surely_lasts: bool) -> Inquiry {
        let purpose = format!("token of {}", self.settings.id);
        let token = services.sign_on.lasting_seal.close(purpose, token.secret());
        Inquiry::Provider { token, surely_lasts }
    }

    /// `None` unless it is this provider's.
    pub fn token_in(&self, services: &Services, inquiry: &Inquiry) -> Option<(String, bool)> {
        let Inquiry::Provider { token, surely_lasts } = inquiry else { return None };
        let purpose = format!("token of {}", self.settings.id);
        Some((services.sign_on.lasting_seal.open(purpose, token)?, *surely_lasts))
    }

    /// So that no token is spent on a provider whose answer would be lost.
    pub async fn require_up(&self) -> Result<()> {
        self.reporting(self.metadata(Duration::from_secs(1))).await.map(drop)
    }

    /// `None` if it has withdrawn that refresh token.
    pub async fn renew(
        &self,
        services: &Services,
        (token, surely_lasts): (String, bool),
    ) -> Result<Option<Renewed>> {
        let asking = async {
            let (client, http) = (self.client(self.metadata(METADATA_KEPT).await?), self.http());
            let token = RefreshToken::new(token);
            let question = self.verdicts.lock().await.begin(Instant::now().into_std());
            let tokens = client.exchange_refresh_token(&token)?.request_async(&http).await;
            let mut verdicts = self.verdicts.lock().await;
            if http
                .refusal
                .get()
                .is_some_and(|it| verdicts.is_withdrawn(question, token.secret(), it))
            {
                return Ok(None);
            }
            let tokens = tokens.context("it does not say whether it still knows a user")?;
            verdicts.note_renewed(question, token.secret());
            let trust = tokens.expires_in().map_or(LONGEST_TRUST, |it| it.min(LONGEST_TRUST));
            Ok(Some(Renewed {
                inquiry: self.inquiry(
                    services,
                    tokens.refresh_token().unwrap_or(&token),
                    surely_lasts,
                ),
                due_ts: now_ms() + trust.as_millis() as u64,
            }))
        };
        self.within(PATIENCE_WITH_RENEWAL, asking).await
    }

    /// With the user name that they go by there.
    async fn identify(
        &self,
        services: &Services,
        code: String,
        nonce: Nonce,
        verifier: PkceCodeVerifier,
        must_be_fresh: bool,
    ) -> anyhow::Result<(Person, Option<String>)> {
        let metadata = self.metadata(METADATA_KEPT).await?;
        let (client, http) = (self.client(metadata.clone()), self.http());
        let exchange =
            client.exchange_code(AuthorizationCode::new(code))?.set_pkce_verifier(verifier);
        let refused = "the code, `client_id`, `client_secret_file` or `offline_access` is refused";
        let tokens = exchange.request_async(&http).await.context(refused)?;
        let (id_token, signed) =
            tokens.id_token().zip(http.id_token.get()).context("it gave no ID token")?;
        if signed.check(&metadata, self.secret.as_deref()).is_err() {
            // It may have a new key. Only the provider itself can send us here.
            signed.check(&self.metadata(Duration::ZERO).await?, self.secret.as_deref())?;
        }
        // Some also name the client's project, or its sister clients.
        let verifier = client.id_token_verifier().set_other_audience_verifier_fn(|_| true);
        let claims = id_token.claims(&verifier.insecure_disable_signature_check(), &nonce)?;
        // Any other refresh token ends with the user's session at the provider.
        let inquiry = if self.needs_offline() {
            let token = tokens.refresh_token().context("it has not granted `offline_access`")?;
            // Some grant that scope, and never name it.
            let is_named = tokens.scopes().is_none_or(|all| all.iter().any(|it| **it == OFFLINE));
            self.inquiry(services, token, is_named)
        } else {
            Inquiry::Impossible
        };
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
            match request.request_async(&http).await {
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
        Ok((Person { id, display_name, inquiry }, name.map(|it| it.to_string())))
    }
}

/// `openidconnect` would bring a second release of `reqwest`. This keeps the first ID token and the
/// first refusal that pass.
struct Http {
    client: reqwest::Client,
    id_token: OnceLock<Signed>,
    refusal: OnceLock<Refusal>,
}

impl Http {
    async fn fetch(&self, request: HttpRequest) -> anyhow::Result<HttpResponse> {
        let mut answer = self.client.execute(request.try_into()?).await?;
        let mut response = HttpResponse::default();
        (*response.status_mut(), *response.headers_mut()) =
            (answer.status(), answer.headers().clone());
        while let Some(chunk) = answer.chunk().await? {
            response.body_mut().extend(chunk);
            ensure!(response.body().len() <= LONGEST_ANSWER_BYTES, "its answer is too long");
        }
        if let Some(refusal) = Refusal::of(response.status().as_u16(), response.body()) {
            self.refusal.get_or_init(|| refusal);
        }
        ensure!(!response.status().is_server_error(), "it answers {}", response.status());
        let mut body = serde_json::from_slice(response.body()).unwrap_or(Value::Null);
        if let Some(Value::String(token)) = body.get_mut("id_token") {
            *token = self.id_token.get_or_init(|| Signed(token.clone())).trimmed()?;
            *response.body_mut() = body.to_string().into();
        }
        Ok(response)
    }
}

impl<'c> AsyncHttpClient<'c> for Http {
    type Error = std::io::Error;
    type Future = BoxFuture<'c, std::io::Result<HttpResponse>>;

    fn call(&'c self, request: HttpRequest) -> Self::Future {
        async move {
            let turn = Turn::take("sign-on", request.uri().host().unwrap_or_default()).await;
            turn.unless_cut(self.fetch(request)).await?.map_err(std::io::Error::other)
        }
        .boxed()
    }
}
