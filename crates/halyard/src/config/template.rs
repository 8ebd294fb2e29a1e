//! Writes a configuration as a commented file.

use std::{collections::BTreeMap, fmt::Display};

use serde::Serialize;

use super::{Config, Media};

pub(super) const ORIGIN: &str = "# Written from a plan, and written anew whenever that is applied.";
/// Version 0.4.0 lacks this line, and wrote `creates_accounts = true` where the plan did not say.
pub(super) const NEWCOMERS: &str =
    "# A provider's creates_accounts follows open_registration unless it is set.";
/// In place of a `[media]` section that would say no more. Version 0.1.0 refuses such a section, and
/// must be able to read a folder's files to restore its backup there.
pub(super) const OWN_MEDIA: &str =
    "# Unless a [media] section names another place, uploaded files go to ../media.";
const S3_EXAMPLE: &str = r#"# [media.s3]
# bucket = "halyard-media"
# region = "us-east-1"
# endpoint = "https://s3.example.org"
# access_key_id = "halyard"
# secret_key_file = "s3.key"
"#;
const ARCHIVE_EXAMPLE: &str = r#"# [archive]
# folder = "/mnt/backups/halyard"
# keep_days = 7
"#;
const SIGN_ON_EXAMPLE: &str = "# [sign_on]
# oauth = true
# token_lifetime_s = 3600
";
const CALLS_EXAMPLE: &str = r#"# [calls]
# turn_uris = ["turn:turn.example.org"]
# turn_secret_file = "/etc/halyard/turn.secret"
# livekit_service_urls = ["https://rtc.example.org/livekit/jwt"]
"#;
const EMAIL_EXAMPLE: &str = r#"# [email]
# from = "Example Chat <chat@example.org>"
# host = "smtp.example.org"
# user = "chat@example.org"
# password_file = "/etc/halyard/smtp.secret"
"#;
const RETENTION_EXAMPLE: &str = "# [retention]
# default_days = 365
# min_days = 1
# max_days = 3650
";

impl Config {
    pub fn to_file(&self) -> String {
        match self.media == Media::default().or_in_own_folder() {
            true => self.with_media(&format!("{OWN_MEDIA}\n")),
            false => self.to_toml(),
        }
    }

    /// With every key.
    pub(super) fn to_toml(&self) -> String {
        let Media { folder, largest_file_mib, account_quota_mib, s3 } = &self.media;
        let folder = optional("folder", folder, "\"/var/lib/halyard-media\"");
        let s3 = s3.as_ref().map_or(S3_EXAMPLE.into(), |s3| format!("[media.s3]\n{}", table(s3)));
        self.with_media(&format!(
            "\
[media]
# Where uploaded files go if all sync nodes are on one machine. Otherwise name a bucket below.
# With neither, uploads are refused.
{folder}
largest_file_mib = {largest_file_mib}
account_quota_mib = {account_quota_mib}

{s3}"
        ))
    }

    fn with_media(&self, media: &str) -> String {
        let Self { server_name, node, cluster, clients, federation, .. } = self;
        // What is not set is left out, so that earlier releases can read the file.
        let usual = super::default_replace_after_s();
        let replace_after_s = Some(cluster.replace_after_s).filter(|it| *it != usual);
        let zones = match cluster.zones.is_empty() {
            true => String::new(),
            false => {
                format!("# The zones of those nodes.\n[cluster.zones]\n{}\n", table(&cluster.zones))
            }
        };
        format!(
            "\
# One Halyard node. A variable such as HALYARD__CLIENTS__OPEN_REGISTRATION=true overrides a key.
# Relative paths start from this file's folder.
{ORIGIN}

# The part of a user's id after the colon. It cannot change once there is data.
server_name = {server_name}

[node]
name = {name}
# Any of \"log\", \"store\", \"relay\" and \"sync\".
roles = {roles}
# Nodes that can fail together, as in one data centre or rack, name the same zone.
{zone}
# Where other nodes reach this one. Their traffic is encrypted and authenticated.
address = {address}
# Where to accept their connections, if that differs from `address`.
{listen}
# With the sync role: plain HTTP for clients and other homeservers. Put a TLS proxy in front.
{client_listen}
# Prometheus metrics, and a status page that asks for the admin password.
{admin_listen}
# This node's data. Without the log or store role, at most a note of the folder for media.
data_dir = {data_dir}
# Refuse writes once the data reaches this size, as when the disk is nearly full.
{disk_quota}

[cluster]
# Both files hold 32 random bytes in base64, and are the same on every node.
secret_file = {secret_file}
signing_key_file = {signing_key_file}
# How many partitions the cluster begins with. It splits them as it grows, so never change this.
partitions = {partitions}
# A node that is down for so long has its replicas rebuilt on others. Only log nodes read this.
{replace_after}

# The nodes with the log role.
[cluster.log]
{log}
# The nodes with the relay role. A starting node goes through them, which spares the log.
[cluster.relays]
{relays}
# Where the partitions are put at the cluster's first start. Only log and store nodes read this.
[cluster.first_stores]
{first_stores}
{zones}[clients]
# Whether anyone may register. If not, accounts come from `halyard admin` or registration tokens.
open_registration = {open_registration}
rate_limits = {rate_limits}
# Proxies whose X-Forwarded-For header is believed, as addresses or ranges.
trusted_proxies = {trusted_proxies}
# What /.well-known gives as the server's address, if that is not https:// and its name.
{public_url}
# Whether the search for people finds every account, and not only those who share a room or are in a public one.
{list_everyone}
# Public rooms that each new person is joined to.
{default_rooms}
# Whether those who share a room see who is online, also on other servers.
{presence}
# Whether the server fetches the pages that users link to, so that clients can show a preview.
{link_previews}
# It fetches only from public addresses and from the allowed ranges, and never from the denied ones.
{preview_allowed_ranges}
{preview_denied_ranges}

# The OAuth API is on if public_url is HTTPS.
# Providers go under [[sign_on.providers]], and a directory under [sign_on.ldap].
{NEWCOMERS}
{sign_on}
# The mail server through which users confirm addresses and reset passwords.
{email}
# The servers that carry calls' media.
{calls}
{media}
# Continuous backup, to a folder that all log and store nodes share, or to a bucket under
# [archive.s3], which has the keys of [media.s3].
{archive}
# Deletes messages once they are older than their room asks for, within these bounds.
{retention}
[federation]
# Certificate authorities to trust besides the system's, in PEM.
{ca_file}
# Homeservers that are trusted to give the keys of others that cannot be reached.
notaries = {notaries}
# Whether other servers' users may browse the room directory.
{share_directory}

# Homeservers to reach at a given URL instead of by discovery, as \"name\" = \"url\".
# Only these may have a private address or use plain HTTP.
[federation.peers]
{peers}",
            server_name = value(server_name),
            name = value(&node.name),
            roles = value(&node.roles),
            zone = optional("zone", &node.zone, "\"a\""),
            address = value(&node.address),
            listen = optional("listen", &node.listen, "\"0.0.0.0:7400\""),
            client_listen = optional("client_listen", &node.client_listen, "\"127.0.0.1:8008\""),
            admin_listen = optional("admin_listen", &node.admin_listen, "\"127.0.0.1:9400\""),
            data_dir = value(&node.data_dir),
            disk_quota = optional("disk_quota_mib", &node.disk_quota_mib, "8192"),
            secret_file = value(&cluster.secret_file),
            signing_key_file = value(&cluster.signing_key_file),
            partitions = cluster.partitions,
            replace_after = optional("replace_after_s", &replace_after_s, &usual.to_string()),
            log = table(&cluster.log),
            relays = table(&cluster.relays),
            first_stores = table(&cluster.first_stores),
            open_registration = clients.open_registration,
            rate_limits = clients.rate_limits,
            trusted_proxies = value(&clients.trusted_proxies),
            public_url =
                optional("public_url", &clients.public_url, "\"https://matrix.example.org\""),
            list_everyone = optional("list_everyone", &clients.list_everyone.then_some(true), "true"),
            default_rooms = listed("default_rooms", &clients.default_rooms, "[\"#hall:example.org\"]"),
            presence = optional("presence", &clients.presence.then_some(true), "true"),
            link_previews = optional("link_previews", &clients.link_previews.then_some(true), "true"),
            preview_allowed_ranges =
                listed("preview_allowed_ranges", &clients.preview_allowed_ranges, "[\"10.1.2.0/24\"]"),
            preview_denied_ranges =
                listed("preview_denied_ranges", &clients.preview_denied_ranges, "[\"10.1.2.3/32\"]"),
            sign_on = match self.sign_on == Default::default() {
                true => SIGN_ON_EXAMPLE.into(),
                false => table(&BTreeMap::from([("sign_on", &self.sign_on)])),
            },
            email = self.email.as_ref().map_or(EMAIL_EXAMPLE.into(), |email| {
                table(&BTreeMap::from([("email", email)]))
            }),
            calls = match self.calls == Default::default() {
                true => CALLS_EXAMPLE.into(),
                false => table(&BTreeMap::from([("calls", &self.calls)])),
            },
            archive = self.archive.as_ref().map_or(ARCHIVE_EXAMPLE.into(), |archive| {
                table(&BTreeMap::from([("archive", archive)]))
            }),
            retention = self.retention.map_or(RETENTION_EXAMPLE.into(), |retention| {
                table(&BTreeMap::from([("retention", retention)]))
            }),
            ca_file = optional("ca_file", &federation.ca_file, "\"ca.pem\""),
            share_directory = optional("share_directory", &federation.share_directory.then_some(true), "true"),
            notaries = value(&federation.notaries),
            peers = table(&federation.peers),
        )
    }
}

fn value(value: &impl Serialize) -> impl Display {
    toml::Value::try_from(value).expect("a configured value has a TOML form")
}

fn optional(key: &str, set: &Option<impl Serialize>, example: &str) -> String {
    match set {
        Some(set) => format!("{key} = {}", value(set)),
        None => format!("# {key} = {example}"),
    }
}

fn listed(key: &str, items: &[impl Serialize], example: &str) -> String {
    optional(key, &Some(items).filter(|items| !items.is_empty()), example)
}

fn table(entries: &impl Serialize) -> String {
    toml::to_string(entries).expect("a table of strings has a TOML form")
}
