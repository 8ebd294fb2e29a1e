//! Logging in through a browser: the OAuth 2.0 API, OpenID Connect providers, and an LDAP directory.
//!
//! A browser comes with a *purpose*, such as authorising a client or opening the account page. It
//! shows who its user is, by a password, a new account or a provider, and the user then confirms.
//! All of that is one `Flow`, which each page hands to the next under a [seal](halyard_http::Seal).
//!
//! - No worker remembers anything, so each step may go to another one.
//! - Nothing is stored before someone has logged in. A client's id is its sealed registration, and
//!   codes are sealed too. A store is told only that one has been spent.
//! - A flow opens only with the cookie of the browser that began it, so no other site can post one.
//! - Nothing is sent to a client's address before its user has seen that address and agreed.

mod account;
mod clients;
mod code_grant;
mod device_grant;
mod flow;
mod id_token;
mod inquiries;
mod ldap;
mod legacy;
mod mail;
mod oauth;
mod page;
mod providers;
mod refusals;
mod settings;
mod visit;

use std::sync::Arc;

use anyhow::{Context, Result};
use axum::{Router, routing::MethodFilter};
use halyard_email::{LINK_PATH, Post};
use halyard_http::{
    Ctx, Seal,
    sign_on::{Directory, SignOn},
};
pub use inquiries::keep_asking;
pub use ldap::PROVIDER_ID as LDAP;
pub use settings::{Settings, read_secret};

use crate::{
    providers::Provider,
    visit::{Audience, handler},
};

/// Proxies pass everything under `/_matrix`.
const PREFIX: &str = "/_matrix/sign-on";

pub struct Site {
    /// Without a last slash.
    public_url: String,
    has_oauth: bool,
    providers: Vec<Arc<Provider>>,
    post: Option<&'static Post>,
}

/// Reads the secrets. There is no site unless something may need a browser.
pub fn open(
    settings: &Settings,
    public_url: Option<String>,
    seal_of_signing_key: Seal,
    lasting_seal: &'static Seal,
    post: Option<&'static Post>,
) -> Result<(SignOn, Option<Site>)> {
    let is_https = public_url.as_ref().is_some_and(|url| url.starts_with("https:"));
    let has_oauth = settings.oauth.unwrap_or(is_https);
    let site = (has_oauth || is_https || settings.needs_pages() || post.is_some()).then(|| {
        let public_url = public_url.context("[sign_on] needs `public_url`")?;
        let mut site = Site { public_url, has_oauth, providers: Vec::new(), post };
        for provider in &settings.providers {
            let callback = site.url(&format!("callback/{}", provider.id));
            site.providers.push(Provider::open(provider, callback)?.into());
        }
        anyhow::Ok(site)
    });
    let site = site.transpose()?;
    let directory = settings.ldap.as_ref().map(ldap::Ldap::open).transpose()?;
    let sign_on = SignOn {
        seal_of_both_keys: seal_of_signing_key.and(lasting_seal),
        lasting_seal,
        token_lifetime: std::time::Duration::from_secs(settings.token_lifetime_s.get().into()),
        providers: settings.providers.iter().map(|it| (it.id.clone(), it.name.clone())).collect(),
        directory: directory.map(|it| Box::new(it) as Box<dyn Directory>),
        account_page: site.as_ref().filter(|it| it.has_oauth).map(|it| it.url("account")),
    };
    Ok((sign_on, site))
}

impl Site {
    /// Clients of the draft API look for the metadata below it, so a proxy must pass that.
    fn issuer(&self) -> String {
        self.url("")
    }

    fn url(&self, page: &str) -> String {
        format!("{}{PREFIX}/{page}", self.public_url)
    }

    pub fn into_router(self, ctx: Ctx) -> Router {
        let (site, mut router) = (Arc::new(self), Router::new());
        macro_rules! serve {
            ($method:ident $path:literal, $audience:ident, $handle:path) => {
                let shared = (ctx.clone(), site.clone());
                let handler = handler(MethodFilter::$method, shared, Audience::$audience, $handle);
                router = router.route(&format!($path), handler);
            };
        }
        serve!(POST "{PREFIX}/step", Browser, flow::step);
        if site.post.is_some() {
            serve!(GET "{LINK_PATH}", Browser, mail::open_link);
            serve!(POST "{LINK_PATH}", Browser, mail::use_link);
        }
        // Sessions outlast `oauth = false`, and their clients know the issuer.
        serve!(GET "/.well-known/oauth-authorization-server{PREFIX}", Program, oauth::metadata);
        serve!(GET "{PREFIX}/.well-known/openid-configuration", Program, oauth::metadata);
        serve!(GET "{PREFIX}/keys", Program, oauth::keys);
        serve!(POST "{PREFIX}/token", Program, oauth::token);
        serve!(POST "{PREFIX}/revoke", Program, oauth::revoke);
        if site.has_oauth {
            serve!(GET "/_matrix/client/v1/auth_metadata", Program, oauth::metadata);
            serve!(GET "/_matrix/client/unstable/org.matrix.msc2965/auth_metadata", Program, oauth::metadata);
            serve!(POST "{PREFIX}/register", Program, clients::register);
            serve!(POST "{PREFIX}/device", Program, device_grant::begin);
            serve!(GET "{PREFIX}/authorize", Browser, code_grant::begin);
            serve!(GET "{PREFIX}/link", Browser, device_grant::link);
            serve!(GET "{PREFIX}/account", Browser, account::begin);
        }
        for version in ["r0", "v3"].into_iter().filter(|_| !site.providers.is_empty()) {
            let api = format!("/_matrix/client/{version}");
            serve!(GET "{api}/login/sso/redirect", Browser, legacy::begin_login);
            serve!(GET "{api}/login/sso/redirect/{{provider}}", Browser, legacy::begin_login);
            serve!(GET "{api}/auth/m.login.sso/fallback/web", Browser, legacy::begin_confirmation);
        }
        serve!(GET "{PREFIX}/callback/{{provider}}", Browser, providers::callback);
        router
    }
}
