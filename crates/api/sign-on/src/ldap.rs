//! Checks a password by finding its user's entry in an LDAP directory, and binding as that.

use std::time::Duration;

use anyhow::Context;
use base64::{Engine, engine::general_purpose::STANDARD};
use futures::{FutureExt, future::BoxFuture};
use halyard_budget::{Principal, principal};
use halyard_files::Turn;
use halyard_http::sign_on::{Directory, Person};
use halyard_model::{Error, Result};
use halyard_protocol::{backing::Inquiry, sign_on::ExternalId};
use halyard_runner::{Bounds, Places};
use ldap3::{LdapConnAsync, LdapConnSettings, Scope, SearchEntry, ldap_escape};
use tokio::time::timeout;
use url::Url;

use crate::settings::{self, is_loopback, read_secret};

/// Stands for the directory where a provider's id would.
pub const PROVIDER_ID: &str = "ldap";
const PATIENCE: Duration = Duration::from_secs(10);
const CONNECTIONS: Bounds = Bounds { all: 32, each: 16, spare: 0 };
/// A wrong password, and how some directories refuse an entry that is locked or disabled.
const REFUSALS: [u32; 3] = [49, 19, 53];

/// Each attribute by which a directory says that an operator has disabled an entry, with the test of its
/// value. A lockout after wrong passwords is not among them, since anyone can cause that.
const DISABLED: [(&str, IsSet); 4] = [
    // OpenLDAP's password policy.
    ("pwdAccountLockedTime", |it| it == "000001010000Z"),
    // Active Directory and Samba.
    ("userAccountControl", |it| it.parse::<u64>().is_ok_and(|flags| flags & 2 != 0)),
    // 389 Directory Server and FreeIPA.
    ("nsAccountLock", |it| it.eq_ignore_ascii_case("true")),
    // OpenDJ.
    ("ds-pwp-account-disabled", |it| it.eq_ignore_ascii_case("true")),
];

type IsSet = fn(&str) -> bool;

pub struct Ldap {
    settings: settings::Ldap,
    url: Url,
    bind_password: Option<String>,
    /// By the user or address that asks.
    connections: Places<Option<Principal>>,
}

impl Ldap {
    pub fn open(settings: &settings::Ldap) -> anyhow::Result<Self> {
        Ok(Self {
            settings: settings.clone(),
            url: settings.url.parse()?,
            bind_password: read_secret(
                "bind_password_file",
                settings.bind_password_file.as_deref(),
            )?,
            connections: Places::new(CONNECTIONS),
        })
    }

    /// The entries of these names that pass the filter and are not disabled, and the connection.
    async fn search(&self, names: &[&str]) -> anyhow::Result<(Vec<SearchEntry>, ldap3::Ldap)> {
        let settings::Ldap {
            base,
            bind_dn,
            filter,
            user_attribute,
            name_attribute,
            id_attribute,
            ..
        } = &self.settings;
        let starts_tls = self.url.scheme() == "ldap" && !is_loopback(&self.url);
        let options = LdapConnSettings::new().set_starttls(starts_tls);
        let connecting = LdapConnAsync::from_url_with_settings(options, &self.url);
        let (connection, mut ldap) = connecting.await.context("cannot connect to `url`")?;
        tokio::spawn(timeout(PATIENCE, connection.drive()));
        if let Some((dn, password)) = bind_dn.as_ref().zip(self.bind_password.as_ref()) {
            let bound = ldap.simple_bind(dn, password).await?;
            bound.success().context("`bind_dn` or `bind_password_file` is refused")?;
        }
        let names = names.iter().map(|name| format!("({user_attribute}={})", ldap_escape(*name)));
        let filter = match Vec::from_iter(names).as_slice() {
            [one] => format!("(&{filter}{one})"),
            several => format!("(&{filter}(|{}))", several.concat()),
        };
        let wanted =
            [&[id_attribute.as_str(), name_attribute][..], &DISABLED.map(|it| it.0)].concat();
        let found = ldap.search(base, Scope::Subtree, &filter, wanted).await?;
        let (mut entries, _) = found.success().context("cannot search `base`")?;
        entries.retain(|entry| !entry.is_ref() && !entry.is_intermediate());
        let decode =
            || Vec::from_iter(entries.into_iter().map(SearchEntry::construct).filter(is_enabled));
        Ok((halyard_budget::contain("directory", decode)?, ldap))
    }

    fn id_of(&self, entry: &SearchEntry) -> anyhow::Result<ExternalId> {
        let id = value_of(entry, &self.settings.id_attribute);
        Ok(ExternalId::new(PROVIDER_ID, &id.context("an entry lacks `id_attribute`")?))
    }

    /// The operator is told the cause, and the user is not.
    async fn reporting<T>(&self, work: impl Future<Output = anyhow::Result<T>>) -> Result<T> {
        let in_turn = async {
            let _connection = self.connections.take(principal()).await;
            Turn::take("sign-on", self.url.as_str()).await.unless_cut(work).await?
        };
        timeout(PATIENCE, in_turn).await.context("`url` does not answer").flatten().map_err(
            |error| {
                tracing::warn!("[sign_on.ldap]: {error:#}");
                Error::unavailable("the directory cannot be asked")
            },
        )
    }

    async fn ask(&self, name: &str, password: &str) -> anyhow::Result<Option<Person>> {
        let (entries, mut ldap) = self.search(&[name]).await?;
        let Ok([entry]) = <[_; 1]>::try_from(entries) else { return Ok(None) };
        let bound = ldap.simple_bind(&entry.dn, password).await?;
        drop(ldap.unbind().await);
        if REFUSALS.contains(&bound.rc) {
            return Ok(None);
        }
        bound.success()?;
        Ok(Some(Person {
            id: self.id_of(&entry)?,
            display_name: value_of(&entry, &self.settings.name_attribute),
            inquiry: Inquiry::Directory,
        }))
    }
}

/// No filter can ask this, since one that names an attribute which a directory lacks matches nothing.
fn is_enabled(entry: &SearchEntry) -> bool {
    !DISABLED.iter().any(|(name, is_set)| value_of(entry, name).is_some_and(|it| is_set(&it)))
}

/// What is no text is given in Base64, as `ldapsearch` prints it.
fn value_of(entry: &SearchEntry, attribute: &str) -> Option<String> {
    let text = entry.attrs.iter().find(|(name, _)| name.eq_ignore_ascii_case(attribute));
    let bytes = entry.bin_attrs.iter().find(|(name, _)| name.eq_ignore_ascii_case(attribute));
    text.and_then(|it| it.1.first().cloned()).or_else(|| Some(STANDARD.encode(bytes?.1.first()?)))
}

impl Directory for Ldap {
    fn check<'a>(
        &'a self,
        name: &'a str,
        password: &'a str,
    ) -> BoxFuture<'a, Result<Option<Person>>> {
        async move {
            // A bind without a password succeeds, as nobody.
            if password.is_empty() {
                return Ok(None);
            }
            self.reporting(self.ask(name, password)).await
        }
        .boxed()
    }

    fn find<'a>(&'a self, names: Vec<&'a str>) -> BoxFuture<'a, Result<Vec<ExternalId>>> {
        let finding = async move {
            let (entries, mut ldap) = self.search(&names).await?;
            drop(ldap.unbind().await);
            entries.iter().map(|entry| self.id_of(entry)).collect()
        };
        self.reporting(finding).boxed()
    }
}
