//! Who each user is at a provider. The service and Halyard name a provider apart, and agree on its issuer.
//! One issuer may know a person by another subject for each client id.

use anyhow::Result;
use ruma::OwnedUserId;

use super::{Service, settings::Provider};
use crate::database::Parameter;

const PROVIDERS: &str =
    "SELECT CAST(p.upstream_oauth_provider_id AS TEXT), p.issuer, p.client_id, p.human_name,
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
        let rows = self
            .database
            .rows::<(String, Text, String, Text, Text, bool, u64)>(PROVIDERS, &[])
            .await?;
        let mut matched = Vec::new();
        for (theirs, issuer, client_id, name, template, is_off, count) in rows {
            let what = format!(
                "{count} links to {}",
                issuer.as_ref().or(name.as_ref()).unwrap_or(&theirs)
            );
            let issuer = issuer.as_ref().map(|it| it.trim_end_matches('/'));
            let is_alike = |ours: &&Provider| issuer == Some(ours.issuer.trim_end_matches('/'));
            let alike = Vec::from_iter(self.settings.providers.iter().filter(is_alike));
            if is_off {
                self.report.left_behind("links to providers that are switched off", count as usize);
            } else if template.is_some_and(|it| it.replace(' ', "") != "{{user.sub}}") {
                self.report
                    .damaged(what, "the service knows its users by another claim than `sub`");
            } else if let Some(ours) = alike.iter().find(|it| it.client_id == client_id) {
                matched.push((theirs, ours.id.clone()));
            } else if let [ours] = alike[..] {
                self.report.changed(format!(
                    "{what} were made under another `client_id`, and hold only if the provider's subjects do not depend on that"
                ));
                matched.push((theirs, ours.id.clone()));
            } else {
                self.report.damaged(
                    what,
                    "none of the cluster's [[sign_on.providers]] has that `issuer` and `client_id`",
                );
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
