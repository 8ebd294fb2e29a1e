//! A Synapse that leaves logins to Matrix Authentication Service (MAS).
//!
//! Passwords, sessions, addresses and links to providers are then in the service's own database. Synapse may still
//! have those from before it was given the service. Nothing has ended them there, so they are not read.

mod providers;
mod sessions;
pub mod settings;
mod unfinished;

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use anyhow::{Result, ensure};
use halyard_account_api::peppered;
use ruma::{OwnedUserId, ServerName, UserId};

use self::settings::Settings;
use crate::{
    Pass, Report,
    database::{Address, Database, Parameter},
};

pub const NAME: &str = "Matrix Authentication Service";
/// The service names each change of its schema by a date. Before this one, `user_emails` has a column that
/// says whether an address was confirmed.
const OLDEST_SCHEMA: i64 = 20_260_108_120_030;
const NEWEST_SCHEMA: i64 = 20_260_720_134_722;
const RELEASE: &str = "1.31";

const USERS: &str = "SELECT u.username, u.locked_at IS NOT NULL, u.deactivated_at IS NOT NULL,
        u.can_request_admin, p.version, p.hashed_password
    FROM users u LEFT JOIN LATERAL (SELECT version, hashed_password FROM user_passwords
        WHERE user_id = u.user_id ORDER BY created_at DESC LIMIT 1) p ON TRUE
    WHERE u.username = ANY($1)";
const ADDRESSES: &str =
    "SELECT u.username, e.email, CAST(extract(epoch FROM e.created_at) * 1000 AS BIGINT)
    FROM user_emails e JOIN users u USING (user_id) WHERE u.deactivated_at IS NULL";

const LEFT_BEHIND: [(&str, &str); 3] = [
    ("registration tokens of the service", "user_registration_tokens WHERE revoked_at IS NULL"),
    ("personal access tokens", "personal_sessions WHERE revoked_at IS NULL"),
    ("phone numbers", "user_unsupported_third_party_ids"),
];
/// Between them they change with whatever gives or ends access.
const SIGNS_OF_LIFE: [&str; 9] = [
    "count(*) + count(locked_at) + count(deactivated_at) FROM users",
    "count(*) FROM user_passwords",
    "count(*) FROM user_emails",
    "count(user_id) FROM upstream_oauth_links",
    "count(*) + count(finished_at) FROM compat_sessions",
    "count(*) + count(finished_at) FROM oauth2_sessions",
    "count(*) FROM compat_access_tokens",
    "count(*) FROM oauth2_access_tokens",
    "count(consumed_at) FROM oauth2_refresh_tokens",
];

pub struct Service {
    settings: Settings,
    database: Database,
    report: Arc<Report>,
    server_name: ruma::OwnedServerName,
}

/// What the service has on one account.
pub struct Standing {
    pub password_hash: Option<String>,
    pub is_locked: bool,
    pub is_closed: bool,
}

impl Service {
    pub async fn open(
        settings: Settings,
        server_name: &ServerName,
        report: Arc<Report>,
    ) -> Result<Self> {
        let database =
            Database::new(NAME, Address::Postgres(settings.database.clone()), report.clone());
        let schema =
            database.number("SELECT max(version) FROM _sqlx_migrations WHERE success", &[]).await?;
        ensure!(
            schema >= OLDEST_SCHEMA,
            "the database of {NAME} is too old. Upgrade the service to {RELEASE} first"
        );
        if schema > NEWEST_SCHEMA {
            report.changed(format!(
                "{NAME} is newer than {RELEASE}, and whatever it has added since is not read"
            ));
        }
        Ok(Self { settings, database, report, server_name: server_name.into() })
    }

    /// Fails if the service is seen to run. What it returns stays the same while the service does not.
    pub async fn require_rest(&self) -> Result<Vec<i64>> {
        let others = self.database.other_writers("user_passwords").await?;
        ensure!(
            others.is_empty(),
            "the database of {NAME} is in use by {}. Stop the service and its workers before the last pass",
            others.join(", ")
        );
        let mut signs = Vec::new();
        for sign in SIGNS_OF_LIFE {
            signs.push(self.database.number(&format!("SELECT {sign}"), &[]).await?);
        }
        Ok(signs)
    }

    pub async fn list_left_behind(&self, pass: &Pass) -> Result<()> {
        for (what, rows) in LEFT_BEHIND {
            let count = self.database.number(&format!("SELECT count(*) FROM {rows}"), &[]).await?;
            pass.report.left_behind(what, count as usize);
        }
        Ok(())
    }

    /// The service makes an account at Synapse some time after its own, and that can fail.
    pub async fn list_unprovisioned(&self, at_synapse: &[String]) -> Result<()> {
        let known = HashSet::<&str>::from_iter(at_synapse.iter().map(String::as_str));
        let sql = "SELECT username FROM users WHERE deactivated_at IS NULL";
        let rows: Vec<(String,)> = self.database.rows(sql, &[]).await?;
        let users = rows.iter().filter_map(|(name,)| self.user(name));
        for user in users.filter(|it| !known.contains(it.as_str())) {
            self.report
                .changed(format!("{user} is left behind, because Synapse has no such account"));
        }
        Ok(())
    }

    fn user(&self, name: &str) -> Option<OwnedUserId> {
        UserId::parse(format!("@{name}:{}", self.server_name)).ok()
    }

    pub async fn standings(&self, users: &[String]) -> Result<HashMap<OwnedUserId, Standing>> {
        type Row = (String, bool, bool, bool, Option<i64>, Option<String>);
        let mut all = HashMap::new();
        for (name, is_locked, is_closed, may_be_admin, version, hash) in
            self.database.rows::<Row>(USERS, &names_of(users)).await?
        {
            let Some(user) = self.user(&name) else { continue };
            // There the right was a session's, which had to ask for it. Here each of the account's would have it.
            if may_be_admin && !is_closed {
                self.report.changed(format!(
                    "{user} could ask to be an admin, and needs `halyard admin accounts make-admin`"
                ));
            }
            let mut password_hash = None;
            if let Some((peppers, (version, hash))) =
                self.settings.peppers.as_ref().zip(version.zip(hash))
            {
                match peppers.get(&version) {
                    Some(pepper) => password_hash = Some(peppered(hash, pepper)),
                    None => self.report.damaged(
                        &user,
                        format!(
                            "its password has version {version}, which `passwords.schemes` lacks"
                        ),
                    ),
                }
            }
            all.insert(user, Standing { password_hash, is_locked, is_closed });
        }
        Ok(all)
    }

    /// Each with when it was confirmed.
    pub async fn addresses(&self) -> Result<Vec<(OwnedUserId, String, u64)>> {
        let rows: Vec<(String, String, u64)> = self.database.rows(ADDRESSES, &[]).await?;
        Ok(rows
            .into_iter()
            .filter_map(|(name, address, ts)| Some((self.user(&name)?, address, ts)))
            .collect())
    }
}

/// The service knows a user by the name alone.
fn names_of(users: &[String]) -> [Parameter; 1] {
    let names = users.iter().filter_map(|id| Some(id.strip_prefix('@')?.split_once(':')?.0));
    [Parameter::texts(names)]
}
