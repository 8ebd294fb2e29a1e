//! What the move needs of the service's configuration.

use std::{
    collections::HashMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use percent_encoding::percent_decode_str;
use serde_norway::Value;
use url::Url;

use super::NAME;
use crate::{
    database::postgres,
    settings::{read, text},
};

/// The keys under `database`, each with libpq's name for it.
const DATABASE_KEYS: [(&str, &str); 10] = [
    ("host", "host"),
    ("socket", "host"),
    ("port", "port"),
    ("username", "user"),
    ("password", "password"),
    ("database", "dbname"),
    ("ssl_mode", "sslmode"),
    ("ssl_ca_file", "sslrootcert"),
    ("ssl_certificate_file", "sslcert"),
    ("ssl_key_file", "sslkey"),
];

/// One of Halyard's own.
#[derive(Clone)]
pub struct Provider {
    pub id: String,
    pub issuer: String,
    pub client_id: String,
}

#[derive(Clone)]
pub struct Settings {
    pub(super) database: Arc<postgres::Address>,
    /// By each scheme's version. `None` if the service takes no passwords.
    pub(super) peppers: Option<HashMap<i64, Vec<u8>>>,
    pub(super) providers: Vec<Provider>,
}

impl Settings {
    /// Later files add to earlier ones, and relative paths start at the first.
    pub fn read(files: &[PathBuf], providers: Vec<Provider>) -> Result<Self> {
        let mut all = Value::Null;
        for file in files {
            let more = serde_norway::from_str(&read(file)?).with_context(|| {
                format!("{} is not the configuration of {NAME}", file.display())
            })?;
            merge(&mut all, more);
        }
        let home = files.first().and_then(|it| it.parent()).unwrap_or(Path::new("."));
        Self::of(&all, home, providers).with_context(|| format!("in the configuration of {NAME}"))
    }

    fn of(all: &Value, home: &Path, providers: Vec<Provider>) -> Result<Self> {
        ensure!(
            all.is_mapping() && all["database"].is_mapping() && all["server_name"].is_null(),
            "the service's `database` is missing. Give --mas-config each file that the service is started with"
        );
        let database = postgres::Address::of(&arguments(&all["database"], home)?)?.into();
        let mut peppers = HashMap::new();
        for scheme in all["passwords"]["schemes"].as_sequence().into_iter().flatten() {
            let pepper = match text(&scheme["secret_file"]).map(|it| home.join(it)) {
                Some(file) => {
                    fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?
                }
                None => text(&scheme["secret"]).unwrap_or_default().into(),
            };
            peppers
                .insert(scheme["version"].as_i64().context("a scheme has no `version`")?, pepper);
        }
        if peppers.is_empty() {
            peppers.insert(1, Vec::new());
        }
        let peppers = (all["passwords"]["enabled"] != false).then_some(peppers);
        Ok(Self { database, peppers, providers })
    }
}

/// Sections are joined, and so are lists.
fn merge(all: &mut Value, more: Value) {
    match (all, more) {
        (Value::Mapping(all), Value::Mapping(more)) => {
            more.into_iter().for_each(|(key, it)| merge(all.entry(key).or_insert(Value::Null), it));
        }
        (Value::Sequence(all), Value::Sequence(more)) => all.extend(more),
        (_, Value::Null) => {}
        (all, more) => *all = more,
    }
}

/// As libpq takes them.
fn arguments(database: &Value, home: &Path) -> Result<Value> {
    let mut all = Value::Null;
    if let Some(uri) = text(&database["uri"]) {
        // The error must not quote it, since it may hold the password.
        let uri = Url::parse(&uri).ok().context("the database's `uri` is not valid")?;
        let port = uri.port().map(|it| it.to_string()).unwrap_or_default();
        for (name, value) in [
            ("host", uri.host_str().unwrap_or_default().trim_matches(['[', ']'])),
            ("port", &port),
            ("user", uri.username()),
            ("password", uri.password().unwrap_or_default()),
            ("dbname", uri.path().trim_start_matches('/')),
        ] {
            if !value.is_empty() {
                all[name] = percent_decode_str(value).decode_utf8_lossy().as_ref().into();
            }
        }
        uri.query_pairs().for_each(|(name, value)| all[name.as_ref()] = value.as_ref().into());
    }
    for (theirs, name) in DATABASE_KEYS {
        match text(&database[theirs]) {
            Some(file) if theirs.ends_with("_file") => {
                all[name] = home.join(file).to_string_lossy().as_ref().into()
            }
            Some(value) => all[name] = value.into(),
            None => {}
        }
    }
    if let Some(file) = text(&database["password_file"]) {
        all["password"] = read(&home.join(file))?.trim_end_matches(['\r', '\n']).into();
    }
    Ok(all)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merged(files: &[&str]) -> Value {
        let mut all = Value::Null;
        files.iter().for_each(|it| merge(&mut all, serde_norway::from_str(it).unwrap()));
        all
    }

    #[test]
    fn a_uri_and_separate_keys_name_the_same_database() {
        let of = |yaml| arguments(&merged(&[yaml]), Path::new("/srv")).unwrap();
        assert_eq!(
            of("uri: 'postgresql://m%40s:p%2Fw@[::1]:54/mas?sslmode=require'"),
            of(
                "{host: '::1', port: 54, username: m@s, password: p/w, database: mas, ssl_mode: require}"
            )
        );
    }

    #[test]
    fn later_files_add_schemes_and_can_switch_passwords_off() {
        let first = "{database: {host: a}, passwords: {schemes: [{version: 1, secret: salt}]}}";
        let peppers = |more| {
            Settings::of(&merged(&[first, "", more]), Path::new("/"), Vec::new()).unwrap().peppers
        };
        let both = HashMap::from([(1, b"salt".to_vec()), (2, Vec::new())]);
        assert_eq!(peppers("passwords: {schemes: [{version: 2}]}"), Some(both));
        assert_eq!(peppers("passwords: {enabled: false}"), None);
        for wrong in ["", "text", "[1]", "{server_name: a.test, database: {name: psycopg2}}"] {
            assert!(
                Settings::of(&merged(&[wrong]), Path::new("/"), Vec::new()).is_err(),
                "{wrong}"
            );
        }
    }
}
