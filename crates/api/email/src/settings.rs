//! The `[email]` section of a node's file.

use std::{net::IpAddr, num::NonZeroU16, path::PathBuf};

use anyhow::{Context, Result, ensure};
use lettre::message::Mailbox;
use ruma::ServerName;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub from: String,
    pub host: String,
    /// Unless it is set, it follows `security`.
    pub port: Option<NonZeroU16>,
    #[serde(default)]
    pub security: Security,
    pub user: Option<String>,
    pub password_file: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Security {
    /// Nothing is sent to a server that does not offer it.
    #[default]
    StartTls,
    Tls,
    None,
}

impl Settings {
    pub fn check(&self, has_public_url: bool) -> Result<()> {
        ensure!(
            has_public_url,
            "[email] needs `public_url` under [clients], to which the mails' links lead"
        );
        self.sender()?;
        let ip = self.host.parse::<IpAddr>().ok();
        let is_name = ServerName::parse(&self.host).is_ok() && !self.host.contains([':', '[']);
        ensure!(
            ip.is_some() || is_name,
            "`host` under [email] must be a bare name or address, such as smtp.example.org. `port` has a key of its own"
        );
        ensure!(
            self.user.is_some() == self.password_file.is_some(),
            "`user` and `password_file` under [email] go together"
        );
        let is_loopback = self.host == "localhost" || ip.is_some_and(|it| it.is_loopback());
        ensure!(
            self.user.is_none() || self.security != Security::None || is_loopback,
            "with `security = \"none\"` under [email], the password would cross the network in the clear"
        );
        Ok(())
    }

    pub(crate) fn sender(&self) -> Result<Mailbox> {
        let from = Some(&self.from).filter(|it| !it.contains(char::is_control));
        from.and_then(|it| it.parse().ok()).context(
            "`from` under [email] must be as chat@example.org, or as Example Chat <chat@example.org>",
        )
    }

    pub(crate) fn port(&self) -> u16 {
        let usual = match self.security {
            Security::StartTls => 587,
            Security::Tls => 465,
            Security::None => 25,
        };
        self.port.map_or(usual, NonZeroU16::get)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn check(changes: Value) -> Result<()> {
        let mut all = json!({ "from": "Chät <chat@example.org>", "host": "smtp.example.org" });
        all.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        serde_json::from_value::<Settings>(all)?.check(true)
    }

    #[test]
    fn a_mistake_is_refused_by_the_name_of_its_key() {
        let in_the_clear = json!({ "user": "u", "password_file": "p", "security": "none" });
        for (changes, key) in [
            (json!({ "from": "chat" }), "`from`"),
            (json!({ "from": "a\r\nBcc: b <chat@example.org>" }), "`from`"),
            (json!({ "host": "smtp.example.org:587" }), "`host`"),
            (json!({ "host": "smtps://smtp.example.org" }), "`host`"),
            (json!({ "host": "" }), "`host`"),
            (json!({ "user": "u" }), "`password_file`"),
            (in_the_clear, "`security"),
        ] {
            assert!(check(changes).unwrap_err().to_string().contains(key), "{key}");
        }
        check(json!({})).unwrap();
        check(json!({ "host": "::1", "user": "u", "password_file": "p", "security": "none" }))
            .unwrap();
    }
}
