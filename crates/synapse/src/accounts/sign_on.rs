//! Refresh tokens, and who each user is at a provider of single sign-on.

use std::collections::HashMap;

use anyhow::Result;
use halyard_model::{AccessToken, now_ms};
use halyard_protocol::sign_on::{ExternalId, Link};
use itertools::Itertools;
use ruma::{OwnedDeviceId, OwnedUserId};

use super::Batch;
use crate::target::unless_refused;

/// Synapse refuses a token once its successor, or that one's access token, has been used.
const REFRESH_TOKENS: &str = "SELECT r.user_id, r.device_id, r.token, r.expiry_ts FROM refresh_tokens r
    WHERE r.user_id = ANY($1)
    AND NOT EXISTS (SELECT 1 FROM refresh_tokens n WHERE n.id = r.next_token_id AND n.next_token_id IS NOT NULL)
    AND NOT EXISTS (SELECT 1 FROM access_tokens a WHERE a.refresh_token_id = r.next_token_id AND a.used)
    ORDER BY r.id";
const EXTERNAL_IDS: &str =
    "SELECT user_id, auth_provider, external_id FROM user_external_ids WHERE user_id = ANY($1)";

impl Batch<'_> {
    pub async fn refresh_tokens(
        &self,
    ) -> Result<HashMap<(OwnedUserId, OwnedDeviceId), Vec<[u8; 32]>>> {
        type Row = (OwnedUserId, OwnedDeviceId, String, Option<u64>);
        let rows = self.pass.database.rows::<Row>(REFRESH_TOKENS, &self.users).await?;
        let live = rows.into_iter().filter(|row| row.3.is_none_or(|expiry| now_ms() < expiry));
        Ok(live
            .map(|(user, device, token, _)| ((user, device), AccessToken::hash(&token)))
            .into_group_map())
    }

    pub async fn link_external_ids(&mut self) -> Result<()> {
        type Row = (OwnedUserId, String, String);
        let pass = self.pass;
        let rows = pass.database.rows::<Row>(EXTERNAL_IDS, &self.users).await?;
        let mut ids =
            rows.into_iter().map(|it| (it.0, ExternalId::new(&it.1, &it.2))).into_group_map();
        let linking = self.accounts.values_mut().map(|account| {
            let (ids, user) = (ids.remove(&account.user).unwrap_or_default(), account.user.clone());
            let link = async move {
                for id in ids {
                    let note = format!("link {}", id.as_ref());
                    if account.notes.get(&note) != Some(&1) {
                        // A name that is somebody else's here refuses even this empty step.
                        let nothing =
                            [(Vec::<halyard_protocol::moving::AccountPart>::new(), Vec::new())];
                        if let Some((_, refusal)) = account.steps.send(&nothing).await? {
                            return Err(refusal.into());
                        }
                        pass.target
                            .write(Link { id, user: account.user.clone(), replaces: true })
                            .await?;
                        account.steps.note(&note, Some(1)).await?;
                        pass.report.brought("single sign-on identities", 1);
                    }
                }
                Ok(())
            };
            async move { unless_refused(pass, &user, link.await) }
        });
        futures::future::try_join_all(Vec::from_iter(linking)).await.map(drop)
    }
}
