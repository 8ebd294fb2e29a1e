//! The service's tokens. It has *compatibility* sessions, which began at `/login`, and OAuth's.

use anyhow::Result;
use ruma::{OwnedDeviceId, OwnedUserId};

use super::{Service, names_of};

/// An OAuth session names its device, and its right to Matrix's API, in its scope.
pub const DEVICE_IN_SCOPE: &str = r"CROSS JOIN LATERAL (SELECT substring(one FROM '^urn:matrix:(?:org\.matrix\.msc2967\.)?client:device:(.+)$') AS device
    FROM unnest(s.scope_list) one) d";
const OAUTH_SESSIONS: &str =
    "JOIN oauth2_sessions s USING (oauth2_session_id) JOIN users u USING (user_id)";
const IS_LIVE_OAUTH: &str =
    "u.username = ANY($1) AND s.finished_at IS NULL AND d.device IS NOT NULL
    AND s.scope_list && ARRAY['urn:matrix:client:api:*', 'urn:matrix:org.matrix.msc2967.client:api:*']";
const COMPAT_SESSIONS: &str =
    "JOIN compat_sessions s USING (compat_session_id) JOIN users u USING (user_id)
    WHERE u.username = ANY($1) AND s.finished_at IS NULL";
const EXPIRY: &str = "CAST(extract(epoch FROM t.expires_at) * 1000 AS BIGINT)";
/// A used one works until there is a sign that its successor arrived.
const IS_UNSPENT: &str = "t.revoked_at IS NULL AND (t.consumed_at IS NULL OR EXISTS (
    SELECT 1 FROM oauth2_refresh_tokens n LEFT JOIN oauth2_access_tokens a USING (oauth2_access_token_id)
    WHERE n.oauth2_refresh_token_id = t.next_oauth2_refresh_token_id
    AND n.consumed_at IS NULL AND n.revoked_at IS NULL AND a.first_used_at IS NULL))";
/// The service gives every app such a token, and takes it only from one that has this grant. Halyard
/// checks no client's secret, so the app must also need none.
const MAY_REFRESH: &str = "EXISTS (SELECT 1 FROM oauth2_clients c
    WHERE c.oauth2_client_id = s.oauth2_client_id AND c.token_endpoint_auth_method = 'none'
    AND c.grant_type_refresh_token)";

pub struct Token {
    pub user: OwnedUserId,
    pub device: Option<OwnedDeviceId>,
    pub text: String,
    pub expires_ts: Option<u64>,
}

impl Service {
    /// Oldest first.
    pub async fn access_tokens(&self, users: &[String]) -> Result<Vec<Token>> {
        let is_live = "(t.expires_at IS NULL OR t.expires_at > now())";
        let sql = format!(
            "SELECT u.username, s.device_id, t.access_token, {EXPIRY}, CAST(t.created_at AT TIME ZONE 'UTC' AS TEXT)
            FROM compat_access_tokens t {COMPAT_SESSIONS} AND {is_live}
            UNION SELECT u.username, d.device, t.access_token, {EXPIRY}, CAST(t.created_at AT TIME ZONE 'UTC' AS TEXT)
            FROM oauth2_access_tokens t {OAUTH_SESSIONS} {DEVICE_IN_SCOPE}
            WHERE {IS_LIVE_OAUTH} AND {is_live} AND t.revoked_at IS NULL ORDER BY 5, 3"
        );
        self.tokens(&sql, users).await
    }

    pub async fn refresh_tokens(&self, users: &[String]) -> Result<Vec<Token>> {
        let sql = format!(
            "SELECT u.username, s.device_id, t.refresh_token, CAST(NULL AS BIGINT)
            FROM compat_refresh_tokens t {COMPAT_SESSIONS} AND t.consumed_at IS NULL
            UNION SELECT u.username, d.device, t.refresh_token, NULL
            FROM oauth2_refresh_tokens t {OAUTH_SESSIONS} {DEVICE_IN_SCOPE}
            WHERE {IS_LIVE_OAUTH} AND {IS_UNSPENT} AND {MAY_REFRESH} ORDER BY 3"
        );
        self.tokens(&sql, users).await
    }

    async fn tokens(&self, sql: &str, users: &[String]) -> Result<Vec<Token>> {
        let rows = self.database.rows::<(String, _, _, _)>(sql, &names_of(users)).await?;
        let token = |(name, device, text, expires_ts): (String, _, _, _)| {
            Some(Token { user: self.user(&name)?, device, text, expires_ts })
        };
        Ok(rows.into_iter().filter_map(token).collect())
    }
}
