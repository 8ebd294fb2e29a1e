//! The `[sign_on]` section of a node's file.

use std::{
    fs,
    num::NonZeroU32,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use url::{Host, Url};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Unless it is set, OAuth is served wherever it can be: at a `public_url` with HTTPS.
    pub oauth: Option<bool>,
    pub token_lifetime_s: NonZeroU32,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub providers: Vec<Provider>,
    pub ldap: Option<Ldap>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Provider {
    pub id: String,
    pub name: String,
    pub issuer: String,
    pub client_id: String,
    pub client_secret_file: Option<PathBuf>,
    /// Unless it is set, it follows `open_registration`.
    pub creates_accounts: Option<bool>,
    /// Whether a login needs that scope. It must be set: one value can refuse logins, and the other removals.
    pub offline_access: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Ldap {
    pub url: String,
    pub base: String,
    pub bind_dn: Option<String>,
    pub bind_password_file: Option<PathBuf>,
    pub filter: String,
    pub user_attribute: String,
    pub name_attribute: String,
    pub id_attribute: String,
}

impl Default for Settings {
    fn default() -> Self {
        let token_lifetime_s = NonZeroU32::new(3600).expect("it is not zero");
        Self { oauth: None, token_lifetime_s, providers: Vec::new(), ldap: None }
    }
}

impl Default for Ldap {
    fn default() -> Self {
        Self {
            url: String::new(),
            base: String::new(),
            bind_dn: None,
            bind_password_file: None,
            filter: "(objectClass=person)".into(),
            user_attribute: "uid".into(),
            name_attribute: "cn".into(),
            id_attribute: "entryUUID".into(),
        }
    }
}

impl Settings {
    pub(crate) fn needs_pages(&self) -> bool {
        self.oauth == Some(true) || !self.providers.is_empty()
    }

    /// Whether an account without a password may yet be somebody's.
    pub fn has_outside_logins(&self) -> bool {
        self.ldap.is_some() || !self.providers.is_empty()
    }

    pub fn check(&self, has_public_url: bool) -> Result<()> {
        ensure!(
            has_public_url || !self.needs_pages(),
            "`oauth` and `providers` under [sign_on] need `public_url` under [clients], to which browsers are sent"
        );
        for (nth, provider) in self.providers.iter().enumerate() {
            let id = &provider.id;
            let is_new = self.providers[..nth].iter().all(|other| other.id != *id);
            ensure!(is_new, "two of [[sign_on.providers]] have the `id` {id:?}");
            provider.check().with_context(|| format!("in {id:?} of [[sign_on.providers]]"))?;
        }
        self.ldap.iter().try_for_each(Ldap::check).context("in [sign_on.ldap]")
    }

    pub fn paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let of_providers = self.providers.iter_mut().flat_map(|it| &mut it.client_secret_file);
        of_providers.chain(self.ldap.iter_mut().flat_map(|it| &mut it.bind_password_file))
    }
}

fn is_word(text: &str) -> bool {
    text.starts_with(|c: char| c.is_ascii_alphanumeric())
        && text.chars().all(|c| c.is_ascii_alphanumeric() || "-._~".contains(c))
}

impl Provider {
    fn check(&self) -> Result<()> {
        ensure!(is_word(&self.id), "`id` must be letters, digits and -._~");
        ensure!(self.id != crate::LDAP, "that `id` is the directory's");
        ensure!(!self.name.trim().is_empty(), "`name` is empty");
        ensure!(!self.client_id.is_empty(), "`client_id` is empty");
        let is_safe =
            |url: Url| url.scheme() == "https" || url.scheme() == "http" && is_loopback(&url);
        ensure!(Url::parse(&self.issuer).is_ok_and(is_safe), "`issuer` must start with https://");
        ensure!(
            self.offline_access.is_some(),
            "`offline_access` must be set. With `true`, removing someone at the provider ends their sessions, \
             and the provider must grant that scope. With `false`, you lock their account yourself"
        );
        ensure!(!self.issuer.contains("/.well-known/"), "`issuer` must end before /.well-known/");
        Ok(())
    }
}

impl Ldap {
    fn check(&self) -> Result<()> {
        let is_ldap = |url: Url| matches!(url.scheme(), "ldap" | "ldaps") && url.has_host();
        ensure!(
            Url::parse(&self.url).is_ok_and(is_ldap),
            "`url` must be ldaps://HOST or ldap://HOST"
        );
        ensure!(
            self.base.contains('='),
            "`base` must be a name such as ou=people,dc=example,dc=org"
        );
        ensure!(
            self.bind_dn.is_some() == self.bind_password_file.is_some(),
            "`bind_dn` and `bind_password_file` go together"
        );
        ensure!(
            self.filter.starts_with('(') && ldap3::parse_filter(&self.filter).is_ok(),
            "`filter` must be an LDAP filter in brackets, such as (objectClass=person)"
        );
        for (key, value) in [
            ("user", &self.user_attribute),
            ("name", &self.name_attribute),
            ("id", &self.id_attribute),
        ] {
            ensure!(is_word(value), "`{key}_attribute` must be the name of one attribute");
        }
        Ok(())
    }
}

pub fn is_loopback(url: &Url) -> bool {
    // Outside the web's schemes an IPv4 address is left as a name.
    match url.host_str().map(Host::parse) {
        Some(Ok(Host::Domain(name))) => name == "localhost",
        Some(Ok(Host::Ipv4(address))) => address.is_loopback(),
        Some(Ok(Host::Ipv6(address))) => address.is_loopback(),
        _ => false,
    }
}

pub fn read_secret(key: &str, file: Option<&Path>) -> Result<Option<String>> {
    let Some(file) = file else { return Ok(None) };
    let text = fs::read_to_string(file)
        .with_context(|| format!("cannot read `{key}`, {}", file.display()))?;
    let secret = text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']);
    ensure!(!secret.is_empty(), "`{key}`, {}, is empty", file.display());
    Ok(Some(secret.to_owned()))
}
