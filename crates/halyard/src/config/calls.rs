//! `[calls]`: the servers that carry calls' media.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use axum::http::{Uri, uri::Authority};
use halyard_http::calls::{self, Turn};
use serde::{Deserialize, Serialize};
use serde_json::json;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Calls {
    pub turn_uris: Vec<String>,
    pub turn_secret_file: Option<PathBuf>,
    pub livekit_service_urls: Vec<String>,
}

impl Calls {
    pub fn check(&self) -> Result<()> {
        for uri in &self.turn_uris {
            let example = "turn:turn.example.org:3478?transport=udp";
            ensure!(is_ice_uri(uri), "[calls] turn_uris: {uri:?} is not of the form {example:?}");
        }
        ensure!(
            self.turn_uris.is_empty() == self.turn_secret_file.is_none(),
            "[calls] needs both turn_uris and turn_secret_file, or neither"
        );
        for url in &self.livekit_service_urls {
            let is_http = |it: Uri| matches!(it.scheme_str(), Some("http" | "https"));
            ensure!(
                url.parse().is_ok_and(is_http),
                "[calls] livekit_service_urls: {url:?} is not the https:// URL of a token service"
            );
        }
        Ok(())
    }

    /// Reads the secret, which only workers need.
    pub fn open(&self) -> Result<calls::Calls> {
        let turn = self.turn_secret_file.as_ref().map(|path| {
            let key = format!("[calls] turn_secret_file {}", path.display());
            let secret = fs::read_to_string(path).with_context(|| format!("cannot read {key}"))?;
            let secret = secret.trim_start_matches('\u{feff}').trim();
            ensure!(!secret.is_empty(), "{key} is empty");
            Ok(Turn::new(self.turn_uris.clone(), secret))
        });
        let transport = |url| json!({ "type": "livekit", "livekit_service_url": url });
        let transports =
            self.livekit_service_urls.iter().map(|it| transport(it.trim_end_matches('/')));
        Ok(calls::Calls { turn: turn.transpose()?, transports: transports.collect() })
    }
}

/// A browser that is given one malformed URI makes no call at all.
fn is_ice_uri(uri: &str) -> bool {
    let address = match uri.split_once(':') {
        Some(("stun" | "stuns", address)) => address,
        Some(("turn" | "turns", rest)) => match rest.split_once('?') {
            Some((address, "transport=udp" | "transport=tcp")) => address,
            _ => rest,
        },
        _ => return false,
    };
    address.parse::<Authority>().is_ok_and(|it| {
        let has_good_port = it.host() == address || it.port_u16().is_some();
        has_good_port && !it.host().is_empty() && !address.contains('@')
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uris_are_as_browsers_take_them() {
        for good in ["turn:a.test", "turns:a.test:443?transport=tcp", "stun:[::1]:3478"] {
            assert!(is_ice_uri(good), "{good}");
        }
        for bad in ["a.test:3478", "turn://a.test", "turn:", "turn:a.test:x", "turn:a.test?udp"] {
            assert!(!is_ice_uri(bad), "{bad}");
        }
    }

    #[test]
    fn a_mistake_names_its_key() {
        for (text, key) in [
            ("turn_uris = ['a.test']", "turn_uris"),
            ("turn_uris = ['turn:a.test']", "turn_secret_file"),
            ("turn_uris = ['turn:a.test']\nturn_secret_file = '/dev/null'", "turn_secret_file"),
            ("turn_uris = ['turn:a.test']\nturn_secret_file = 'absent'", "turn_secret_file"),
            ("livekit_service_urls = ['wss://a.test']", "livekit_service_urls"),
        ] {
            let calls: Calls = toml::from_str(text).unwrap();
            let error = calls.check().and_then(|()| calls.open()).unwrap_err();
            assert!(error.to_string().contains(key), "{error}");
        }
    }
}
