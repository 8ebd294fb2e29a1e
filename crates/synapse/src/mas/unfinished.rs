//! What the service has decided, and left to a job that Synapse may not have seen.

use std::collections::HashSet;

use anyhow::{Context, Result};
use ruma::{OwnedDeviceId, OwnedUserId};

use super::{Service, names_of, sessions::DEVICE_IN_SCOPE};
use crate::database::Parameter;

const HAS_JOBS: &str = "SELECT count(to_regclass('queue_jobs'))";
/// A job names its user by a ULID, and the user's row has the same number as a UUID.
const ERASURES: &str = "SELECT payload ->> 'user_id' FROM queue_jobs
    WHERE queue_name = 'deactivate-user' AND payload ->> 'hs_erase' = 'true'";
const NAMES: &str =
    "SELECT username FROM users WHERE replace(CAST(user_id AS TEXT), '-', '') = ANY($1)";

impl Service {
    /// The devices whose sessions have all ended.
    pub async fn logged_out(
        &self,
        users: &[String],
    ) -> Result<HashSet<(OwnedUserId, OwnedDeviceId)>> {
        let sql = format!(
            "SELECT u.username, s.device FROM users u JOIN (
                SELECT user_id, device_id AS device, finished_at FROM compat_sessions
                UNION ALL SELECT s.user_id, d.device, s.finished_at FROM oauth2_sessions s {DEVICE_IN_SCOPE}
            ) s USING (user_id) WHERE u.username = ANY($1) AND s.device IS NOT NULL
            GROUP BY 1, 2 HAVING count(s.finished_at) = count(*)"
        );
        let rows: Vec<(String, OwnedDeviceId)> = self.database.rows(&sql, &names_of(users)).await?;
        Ok(rows.into_iter().filter_map(|(name, it)| Some((self.user(&name)?, it))).collect())
    }

    /// Those who asked for an erasure as they closed their accounts.
    pub async fn to_be_erased(&self) -> Result<HashSet<OwnedUserId>> {
        if self.database.number(HAS_JOBS, &[]).await? == 0 {
            return Ok(HashSet::new());
        }
        let jobs: Vec<(String,)> = self.database.rows(ERASURES, &[]).await?;
        let ids =
            jobs.iter().filter_map(|(id,)| self.report.sound("a job to erase a user", hex_of(id)));
        let ids = Vec::from_iter(ids);
        let rows: Vec<(String,)> = self.database.rows(NAMES, &[Parameter::texts(&ids)]).await?;
        Ok(rows.iter().filter_map(|(name,)| self.user(name)).collect())
    }
}

fn hex_of(ulid: &str) -> Result<String> {
    let digit = |it| "0123456789ABCDEFGHJKMNPQRSTVWXYZ".find(it);
    let number = ulid.chars().try_fold(0, |all: u128, it| Some(all << 5 | digit(it)? as u128));
    Ok(format!("{:032x}", number.context("it names its user by no ULID")?))
}
