//! Refresh tokens, and who each user is at a provider of single sign-on.

use std::{collections::HashMap, sync::Arc};

use anyhow::Result;
use halyard_http::moved_tokens;
use halyard_model::{AccessToken, now_ms};
use halyard_protocol::{
    bridges::NoteFormerBridges,
    moving::MovedRefreshToken,
    sign_on::{ExternalId, Link},
};
use itertools::Itertools;
use ruma::{OwnedDeviceId, OwnedUserId};

use super::{Batch, Taken};
use crate::{
    Pass,
    entries::{self, Entry},
};

/// Synapse refuses a token once its successor, or that one's access token, has been used.
const REFRESH_TOKENS: &str = "SELECT r.user_id, r.device_id, r.token, r.expiry_ts, r.ultimate_session_expiry_ts
    FROM refresh_tokens r WHERE r.user_id = ANY($1)
    AND NOT EXISTS (SELECT 1 FROM refresh_tokens n WHERE n.id = r.next_token_id AND n.next_token_id IS NOT NULL)
    AND NOT EXISTS (SELECT 1 FROM access_tokens a WHERE a.refresh_token_id = r.next_token_id AND a.used)
    ORDER BY r.id";

impl Batch<'_> {
    pub async fn refresh_tokens(
        &mut self,
    ) -> Result<HashMap<(OwnedUserId, OwnedDeviceId), Vec<MovedRefreshToken>>> {
        type Row = (OwnedUserId, OwnedDeviceId, String, Option<u64>, Option<u64>);
        let rows: Vec<Row> = match &self.pass.mas {
            Some(mas) => {
                let all = mas.refresh_tokens(&self.names).await?;
                let nameless = all.iter().filter(|it| moved_tokens::is_nameless(&it.text));
                self.nameless_tokens.extend(nameless.map(|it| (it.user.clone(), it.text.clone())));
                all.into_iter()
                    .filter_map(|it| Some((it.user, it.device?, it.text, None, None)))
                    .collect()
            }
            None => self.pass.database.rows(REFRESH_TOKENS, &self.users).await?,
        };
        let tokens = rows.into_iter().map(|(user, device, token, expires_ts, session_ends_ts)| {
            let hash = AccessToken::hash(&token);
            ((user, device), MovedRefreshToken { hash, expires_ts, session_ends_ts })
        });
        Ok(tokens.filter(|(_, token)| token.is_live_at(now_ms())).into_group_map())
    }
}

/// `providers` are those of Matrix Authentication Service.
pub async fn copy_links(
    pass: &Arc<Pass>,
    providers: &[(String, String)],
    taken: &Taken,
) -> Result<()> {
    let sql = "SELECT user_id, auth_provider, external_id FROM user_external_ids
        WHERE user_id IN (SELECT name FROM users)";
    let mut rows: Vec<(OwnedUserId, String, String)> = match &pass.mas {
        Some(mas) => mas.links(providers).await?,
        None => pass.database.rows(sql, &[]).await?,
    };
    rows.retain(|(user, ..)| taken.contains_key(user));
    pass.report.brought("single sign-on identities", rows.len());
    let people = rows
        .into_iter()
        .map(|(user, provider, subject)| (user, ExternalId::new(&provider, &subject)));
    let mut tokens = std::mem::take(&mut *pass.nameless_tokens.lock());
    tokens.retain(|(user, _)| taken.get(user) == Some(&true));
    let tokens = tokens.into_iter().map(|(user, text)| (user, moved_tokens::link_of(&text)));
    let links = people
        .chain(tokens)
        .map(|(user, id)| (Entry::Link(id.clone()), Link { id, user, replaces: true }));
    entries::write(pass, links.collect()).await
}

/// Synapse's tokens do not say whether a bridge got them. If it had any, none is to be an admin's.
pub async fn note_bridges(pass: &Pass) -> Result<()> {
    let sql = "SELECT as_id FROM application_services_state
        UNION SELECT appservice_id FROM users WHERE appservice_id IS NOT NULL";
    if pass.settings.features.contains(&"app_service_config_files")
        || !pass.database.rows::<(String,)>(sql, &[]).await?.is_empty()
    {
        pass.target.call(|cluster| async move { cluster.write(NoteFormerBridges).await }).await?;
    }
    Ok(())
}
