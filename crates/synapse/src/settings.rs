//! What the move needs of Synapse's configuration.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use halyard_identity::Identity;
use halyard_model::now_ms;
use halyard_protocol::outgoing::{KeyStanding, ServerKey};
use itertools::Itertools;
use ruma::{OwnedServerName, OwnedUserId, ServerName, UserId, serde::Base64};
use serde_norway::Value;

use crate::{
    MasSettings,
    database::{Address, postgres},
};

/// Users would miss what these turn on, so the report names each that is set.
const FEATURES: [&str; 21] = [
    "account_validity",
    "app_service_config_files",
    "auto_join_rooms",
    "cas_config",
    "enable_ephemeral_messages",
    "federation_domain_whitelist",
    "jwt_config",
    "matrix_rtc",
    "modules",
    "nonrefreshable_access_token_lifetime",
    "oidc_config",
    "oidc_providers",
    "password_providers",
    "refresh_token_lifetime",
    "retention",
    "saml2_config",
    "server_notices",
    "session_lifetime",
    "turn_uris",
    "url_preview_enabled",
    "user_consent",
];

pub struct Settings {
    pub server_name: OwnedServerName,
    pub(crate) database: Address,
    /// Present if Synapse leaves logins to Matrix Authentication Service.
    pub(crate) mas: Option<MasSettings>,
    pub(crate) media_folder: PathBuf,
    /// The public halves, in force until now or until they expired.
    pub(crate) keys: Vec<ServerKey>,
    /// What it appends to a password. `None` if it checks none against its own hashes.
    pub(crate) pepper: Option<String>,
    pub(crate) takes_registration_tokens: bool,
    pub(crate) accounts_expire: bool,
    pub(crate) messages_expire: bool,
    pub(crate) features: Vec<&'static str>,
    /// Each bridge's own user, for whom Synapse may have no account.
    pub(crate) bots: Vec<OwnedUserId>,
    /// The bridges' files from which none could be read.
    pub(crate) unread_bridges: Vec<PathBuf>,
}

impl Settings {
    /// Each path is a file, or a folder of `.yaml` files. A later file's setting replaces an earlier one's.
    pub fn read(paths: &[PathBuf], mas: Option<MasSettings>) -> Result<Self> {
        let files: Vec<_> = paths.iter().map(|path| files_at(path)).flatten_ok().try_collect()?;
        let mut all = Value::Null;
        for file in &files {
            let settings: Option<BTreeMap<String, Value>> = serde_norway::from_str(&read(file)?)
                .with_context(|| format!("{} is not Synapse's configuration", file.display()))?;
            settings.into_iter().flatten().for_each(|(name, value)| all[name] = value);
        }
        all.apply_merge()?;
        let first = files.first().context("there is no .yaml file in that folder")?;
        Self::of(&all, first.parent().unwrap_or(Path::new(".")), mas)
            .with_context(|| format!("in {}", paths.iter().map(|it| it.display()).format(" and ")))
    }

    /// Relative paths start at `home`.
    fn of(all: &Value, home: &Path, mas: Option<MasSettings>) -> Result<Self> {
        let delegations =
            [&all["matrix_authentication_service"], &all["experimental_features"]["msc3861"]];
        let delegates = delegations.iter().any(|it| switch(&it["enabled"]) == Some(true));
        ensure!(
            mas.is_some() || !delegates,
            "this Synapse keeps its passwords and sessions in Matrix Authentication Service. Give \
             that service's configuration with --mas-config"
        );
        ensure!(
            mas.is_none() || delegates,
            "this Synapse does not use Matrix Authentication Service, so leave --mas-config out"
        );
        ensure!(
            all["databases"].is_null(),
            "`databases` spreads the data, and only one `database` can be read"
        );
        let name = text(&all["server_name"]).context(
            "there is no `server_name`. Name every file and folder that Synapse is started with",
        )?;
        let server_name = ServerName::parse(&name).context("`server_name` is not valid")?;
        let path = |value, default: &str| home.join(text(value).as_deref().unwrap_or(default));
        let arguments = &all["database"]["args"];
        let database = match all["database"]["name"].as_str() {
            Some("psycopg2") => Address::Postgres(postgres::Address::of(arguments)?.into()),
            Some("sqlite3") | None => {
                Address::Sqlite(path(&arguments["database"], "homeserver.db"))
            }
            Some(other) => bail!("the database is `{other}`, and not `psycopg2` or `sqlite3`"),
        };
        let secret_keys = match text(&all["signing_key"]) {
            Some(keys) => keys,
            None => read(&path(&all["signing_key_path"], &format!("{name}.signing.key")))?,
        };
        let current = secret_keys.lines().filter(|line| !line.trim().is_empty()).map(|line| {
            current_key(&server_name, line).context("a signing key is not `ed25519 NAME BASE64`")
        });
        let old = all["old_signing_keys"].as_mapping().into_iter().flatten().map(|(id, key)| {
            old_key(id, key).context("each of `old_signing_keys` needs `key` and `expired_ts`")
        });
        let passwords = &all["password_config"];
        let has_passwords = passwords["enabled"] != "only_for_reauth"
            && ["enabled", "localdb_enabled"]
                .iter()
                .all(|it| switch(&passwords[it]) != Some(false));
        let bridges = all["app_service_config_files"].as_sequence().into_iter().flatten();
        let (bots, unread_bridges) = bridges
            .map(|file| path(file, ""))
            .map(|file| bot_in(&file, &server_name).ok_or(file))
            .partition_result();
        let is_set = |name: &str| switch(&all[name]);
        let is_open =
            is_set("disable_registration").map(|it| !it).or(is_set("enable_registration"));
        let asks_for_tokens =
            ["registration_requires_token", "enable_registration_token_3pid_bypass"]
                .iter()
                .any(|name| is_set(name) == Some(true));
        Ok(Self {
            takes_registration_tokens: is_open == Some(true) && asks_for_tokens && !delegates,
            bots,
            unread_bridges,
            database,
            mas,
            media_folder: path(&all["media_store_path"], "media_store"),
            keys: current.chain(old).try_collect()?,
            pepper: has_passwords.then(|| text(&passwords["pepper"]).unwrap_or_default()),
            accounts_expire: switch(&all["account_validity"]["enabled"]) == Some(true),
            messages_expire: switch(&all["enable_ephemeral_messages"]) == Some(true),
            features: FEATURES.into_iter().filter(|name| is_on(name, &all[name])).collect(),
            server_name,
        })
    }
}

fn bot_in(registration: &Path, server_name: &ServerName) -> Option<OwnedUserId> {
    let all: Value = serde_norway::from_str(&read(registration).ok()?).ok()?;
    UserId::parse(format!("@{}:{server_name}", text(&all["sender_localpart"])?)).ok()
}

fn is_on(name: &str, value: &Value) -> bool {
    match value {
        // An empty one allows no server.
        Value::Sequence(list) => !list.is_empty() || name == "federation_domain_whitelist",
        // Old sample files have these sections with nothing set in them.
        Value::Mapping(all) => {
            switch(&value["enabled"]).unwrap_or_else(|| all.values().any(|it| is_on("", it)))
        }
        _ => switch(value).unwrap_or(!value.is_null()),
    }
}

pub(crate) fn read(file: &Path) -> Result<String> {
    fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))
}

fn files_at(path: &Path) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.into()]);
    }
    let entries = fs::read_dir(path).with_context(|| format!("cannot read {}", path.display()))?;
    let files: Vec<_> = entries.map_ok(|entry| entry.path()).try_collect()?;
    Ok(files
        .into_iter()
        .filter(|it| it.extension().is_some_and(|it| it == "yaml"))
        .sorted()
        .collect())
}

/// A password or a port may be written as a number.
pub(crate) fn text(value: &Value) -> Option<String> {
    value.as_str().map(Into::into).or_else(|| Some(value.as_i64()?.to_string()))
}

/// Synapse reads YAML 1.1, which has more words for these.
fn switch(value: &Value) -> Option<bool> {
    value.as_bool().or_else(|| match text(value)?.to_lowercase().as_str() {
        "yes" | "on" | "1" => Some(true),
        "no" | "off" | "0" => Some(false),
        _ => None,
    })
}

fn current_key(server_name: &ServerName, line: &str) -> Option<ServerKey> {
    let ["ed25519", name, seed] = line.split_whitespace().collect_array()? else { return None };
    let seed = <Base64>::parse(seed).ok()?.into_inner().try_into().ok()?;
    Some(ServerKey {
        id: format!("ed25519:{name}"),
        public: Identity::new(server_name.into(), &seed).public_key().into_inner(),
        valid_until_ms: now_ms(),
        standing: KeyStanding::Retired,
    })
}

fn old_key(id: &Value, key: &Value) -> Option<ServerKey> {
    Some(ServerKey {
        id: text(id)?,
        public: <Base64>::parse(key["key"].as_str()?).ok()?.into_inner(),
        valid_until_ms: key["expired_ts"].as_u64()?,
        standing: KeyStanding::Expired,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(more: &str) -> Result<Settings> {
        let key = "ed25519 a_1 YJDBA9Xnr2sVqXD9Vj7XVUnmFZcZrlw8Md7kMW+3XA1";
        let yaml = format!("server_name: a.test\nsigning_key: {key}\n{more}");
        Settings::of(&serde_norway::from_str(&yaml)?, Path::new("/srv"), None)
    }

    #[test]
    fn only_the_public_half_of_a_key_is_kept() {
        let [key] = &with("").unwrap().keys[..] else { panic!("there is one key") };
        let public = <Base64>::new(key.public.clone()).encode();
        assert_eq!(
            (&*key.id, &*public),
            ("ed25519:a_1", "XGX0JRS2Af3be3knz2fBiRbApjm2Dh61gXDJA8kcJNI")
        );
    }

    #[test]
    fn passwords_that_synapse_does_not_take_stay_behind() {
        for (passwords, pepper) in [
            ("{}", Some("")),
            ("{pepper: 12}", Some("12")),
            ("{enabled: no}", None),
            ("{enabled: only_for_reauth}", None),
            ("{localdb_enabled: False}", None),
        ] {
            assert_eq!(
                with(&format!("password_config: {passwords}")).unwrap().pepper.as_deref(),
                pepper
            );
        }
    }

    #[test]
    fn registration_tokens_count_only_where_synapse_takes_them() {
        for (yaml, takes) in [
            ("enable_registration: true\nregistration_requires_token: true", true),
            ("disable_registration: no\nenable_registration_token_3pid_bypass: yes", true),
            ("registration_requires_token: true", false),
            ("enable_registration: true", false),
            (
                "enable_registration: on\ndisable_registration: on\nregistration_requires_token: on",
                false,
            ),
        ] {
            assert_eq!(with(yaml).unwrap().takes_registration_tokens, takes, "{yaml}");
        }
    }

    #[test]
    fn the_features_that_are_on_are_named() {
        let yaml = "turn_uris: ['turn:a.test']\nmodules: []\nfederation_domain_whitelist: []\n\
            saml2_config: {sp_config: , user_mapping_provider: {config: }}\nurl_preview_enabled: no\n\
            retention: {enabled: false, default_policy: {max_lifetime: 1y}}\ncas_config: {server_url: a}";
        assert_eq!(
            with(yaml).unwrap().features,
            ["cas_config", "federation_domain_whitelist", "turn_uris"]
        );
    }

    #[test]
    fn accounts_that_are_kept_elsewhere_are_refused_with_the_reason() {
        for delegation in [
            "matrix_authentication_service: {enabled: true}",
            "experimental_features: {msc3861: {enabled: yes}}",
        ] {
            let refusal = with(delegation).err().unwrap().to_string();
            assert!(refusal.contains("Matrix Authentication Service"), "{refusal}");
        }
    }
}
