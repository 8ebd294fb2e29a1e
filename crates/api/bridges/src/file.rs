//! The YAML file that a bridge writes for its homeserver.

use anyhow::{Context, Result, anyhow, ensure};
use halyard_model::AccessToken;
use halyard_protocol::bridges::{Namespace, Namespaces, Registration};
use reqwest::Url;
use ruma::{ServerName, UserId};
use serde::Deserialize;

#[derive(Deserialize)]
struct File {
    id: String,
    /// It must be there, if only as `null`, so that a misspelt key silences no bridge.
    #[serde(deserialize_with = "Option::deserialize")]
    url: Option<String>,
    as_token: String,
    hs_token: String,
    sender_localpart: String,
    #[serde(deserialize_with = "Option::deserialize")]
    namespaces: Option<Lists>,
    protocols: Option<Vec<String>>,
    rate_limited: Option<bool>,
    receive_ephemeral: Option<bool>,
    #[serde(rename = "de.sorunome.msc2409.push_ephemeral")]
    push_ephemeral: Option<bool>,
    #[serde(rename = "org.matrix.msc3202")]
    msc3202: Option<bool>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Lists {
    users: Option<Vec<Namespace>>,
    aliases: Option<Vec<Namespace>>,
    rooms: Option<Vec<Namespace>>,
}

/// Also returns the keys that mean nothing here. Bridges write some for other servers.
pub fn parse_registration(yaml: &str, ours: &ServerName) -> Result<(Registration, Vec<String>)> {
    let (mut ignored, mut track) = (Vec::new(), serde_path_to_error::Track::new());
    let file = serde_saphyr::with_deserializer_from_str(yaml, |document| {
        let tracked = serde_path_to_error::Deserializer::new(document, &mut track);
        serde_ignored::deserialize(tracked, |key| ignored.push(key.to_string().replace(".?", "")))
    });
    // The lines around a mistake may hold the tokens.
    let file: File = file.map_err(|error| {
        let cause =
            error.without_snippet().render_with_formatter(&serde_saphyr::UserMessageFormatter);
        match track.path().to_string().trim_end_matches(['.', '?']) {
            "" => anyhow!(cause),
            key => anyhow!("{key}: {cause}"),
        }
    })?;

    ensure!(
        !file.id.is_empty() && !file.id.contains('|'),
        "id: it may neither be empty nor hold `|`"
    );
    for (key, token) in [("as_token", &file.as_token), ("hs_token", &file.hs_token)] {
        let is_sendable = !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic());
        ensure!(is_sendable, "{key}: it must be ASCII letters, digits and signs, with no space");
    }
    let is_a_users = ["hly_", "syt_"].iter().any(|start| file.as_token.starts_with(start));
    ensure!(!is_a_users, "as_token: this is a user's access token");
    let sender = UserId::parse(format!("@{}:{ours}", file.sender_localpart)).ok();
    let sender = sender.filter(|it| {
        it.validate_historical().is_ok()
            && it.localpart() == file.sender_localpart.trim_start_matches('@')
    });
    let Lists { users, aliases, rooms } = file.namespaces.unwrap_or_default();
    let [users, aliases, rooms] =
        [users, aliases, rooms].map(|it| Namespaces(it.unwrap_or_default()));
    let url = file.url.filter(|url| !url.is_empty());
    let registration = Registration {
        id: file.id,
        url: url.as_deref().map(base_url).transpose()?,
        as_token_hash: AccessToken::hash(&file.as_token),
        hs_token: file.hs_token,
        sender: sender
            .context("sender_localpart: it must be a user's name, without `@` or the server's")?,
        users,
        aliases,
        rooms,
        protocols: file.protocols.unwrap_or_default(),
        is_rate_limited: file.rate_limited.unwrap_or(true),
        wants_ephemeral: [file.receive_ephemeral, file.push_ephemeral].contains(&Some(true)),
        wants_keys: file.msc3202 == Some(true),
    };
    Ok((registration, ignored))
}

fn base_url(text: &str) -> Result<String> {
    let is_base = |url: &Url| {
        ["http", "https"].contains(&url.scheme()) && url.query().or(url.fragment()).is_none()
    };
    let url = Url::parse(text).ok().filter(is_base);
    let url =
        url.with_context(|| format!("url: {text:?} is not like http://host:port, or null"))?;
    Ok(url.as_str().trim_end_matches('/').into())
}

#[cfg(test)]
mod tests {
    use ruma::{server_name, user_id};

    use super::*;

    const FILE: &str = r"
id: 0123
url: http://127.0.0.1:9898/
as_token: 1e5
hs_token: 'b'
sender_localpart: irc
rate_limited: no
push_ephemeral: true
de.sorunome.msc2409.push_ephemeral: true
namespaces:
  users:
  - regex: '@irc_.*\:hs\.test'
    exclusive: true
  - {regex: 'ann', exclusive: false}
  aliases: []
  rooms:
";

    fn parse(yaml: &str) -> Result<(Registration, Vec<String>)> {
        parse_registration(yaml, server_name!("hs.test"))
    }

    #[test]
    fn a_file_is_read_as_bridges_write_it() {
        let (bridge, ignored) = parse(FILE).unwrap();
        assert_eq!((&*bridge.id, bridge.url.as_deref()), ("0123", Some("http://127.0.0.1:9898")));
        assert_eq!(bridge.as_token_hash, AccessToken::hash("1e5"));
        assert!(bridge.wants_ephemeral && !bridge.wants_keys && !bridge.is_rate_limited);
        assert_eq!(ignored, ["push_ephemeral"]);
        let users = [
            user_id!("@irc:hs.test"),
            user_id!("@irc_a:hs.test"),
            user_id!("@irc_a:hs.test.far"),
            user_id!("@ann:hs.test"),
        ];
        assert_eq!(users.map(|user| bridge.has_user(user)), [true, true, false, false]);
    }

    #[test]
    fn a_wrong_setting_is_named_and_no_token_is_shown() {
        for (right, wrong, key) in [
            ("url: http://", "url: ", "url"),
            ("url:", "uri:", "url"),
            ("id: 0123", "id: a|b", "id"),
            ("hs_token: 'b'", "hs_token: ''", "hs_token"),
            ("hs_token: 'b'", "hs_token:", "hs_token"),
            ("part: irc", "part: '@irc:hs.test'", "sender_localpart"),
            ("part: irc", "part: '@irc'", "sender_localpart"),
            ("limited: no", "limited: seldom", "rate_limited"),
            ("@irc_.*", "@irc_(", "namespaces.users[0].regex"),
            ("    exclusive: true\n", "", "exclusive"),
            ("  users:", "  user:", "user"),
        ] {
            let error = parse(&FILE.replace(right, wrong)).err().expect(wrong).to_string();
            assert!(error.contains(key) && !error.contains("1e5"), "{error}");
        }
    }
}
