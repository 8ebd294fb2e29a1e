//! Who each user is at a provider. The service and Halyard name a provider apart, and agree on its issuer.

use anyhow::Result;
use ruma::OwnedUserId;

use super::Service;
use crate::database::Parameter;

const PROVIDERS: &str = "SELECT CAST(p.upstream_oauth_provider_id AS TEXT), p.issuer, p.human_name,
        p.claims_imports -> 'subject' ->> 'template', p.disabled_at IS NOT NULL, count(*)
    FROM upstream_oauth_providers p JOIN upstream_oauth_links l USING (upstream_oauth_provider_id)
    WHERE l.user_id IS NOT NULL GROUP BY p.upstream_oauth_provider_id";
const LINKS: &str =
    "SELECT u.username, l.subject FROM upstream_oauth_links l JOIN users u USING (user_id)
    WHERE l.upstream_oauth_provider_id = CAST($1 AS UUID)";

impl Service {
    /// The service's id and ours, of each provider whose links can come. The others are reported.
    pub async fn providers(&self) -> Result<Vec<(String, String)>> {
        type Text = Option<String>;
        let rows =
            self.database.rows::<(String, Text, Text, Text, bool, u64)>(PROVIDERS, &[]).await?;
        let mut matched = Vec::new();
        for (theirs, issuer, name, template, is_off, count) in rows {
            let what = format!(
                "{count} links to {}",
                issuer.as_ref().or(name.as_ref()).unwrap_or(&theirs)
            );
            let is_ours = |(known, _): &&(String, String)| {
                issuer
                    .as_ref()
                    .is_some_and(|it| it.trim_end_matches('/') == known.trim_end_matches('/'))
            };
            if is_off {
                self.report.left_behind("links to providers that are switched off", count as usize);
            } else if template.is_some_and(|it| it.replace(' ', "") != "{{user.sub}}") {
                self.report
                    .damaged(what, "the service knows its users by another claim than `sub`");
            } else if let Some((_, ours)) = self.settings.providers.iter().find(is_ours) {
                matched.push((theirs, ours.clone()));
            } else {
                self.report
                    .damaged(what, "none of the cluster's [[sign_on.providers]] has that `issuer`");
            }
        }
        Ok(matched)
    }

    /// Each user, with our id of the provider and their subject there.
    pub async fn links(
        &self,
        providers: &[(String, String)],
    ) -> Result<Vec<(OwnedUserId, String, String)>> {
        let mut all = Vec::new();
        for (theirs, ours) in providers {
            let rows: Vec<(String, String)> =
                self.database.rows(LINKS, &[Parameter::text(theirs)]).await?;
            all.extend(
                rows.into_iter()
                    .filter_map(|(name, subject)| Some((self.user(&name)?, ours.clone(), subject))),
            );
        }
        Ok(all)
    }
}
