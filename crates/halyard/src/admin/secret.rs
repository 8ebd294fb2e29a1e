//! Changes the cluster's secret in two steps, between which every node accepts both.
//!
//! Each step rewrites the local `cluster.key`, and the operator copies that to the other machines. A
//! new secret never travels under the old one, which may be in the wrong hands.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use halyard_account_api::import::{Importer, sessions_of};
use halyard_model::Life;
use halyard_protocol::sign_on::{Revoke, SessionOf};
use itertools::Itertools;

use super::{
    accounts::each_page,
    remote::{Remote, Survey},
};
use crate::config::{cluster_key::ClusterKey, secrets};

const LOGOUTS_AT_ONCE: usize = 256;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Put a new secret into cluster.key, beside the present one
    Add,
    /// Take the old secret out of cluster.key, once every running node has the new one, and log out
    /// the devices whose tokens `accounts import` made under it
    DropOld {
        /// Keep those devices logged in, because the old secret has not leaked
        #[arg(long)]
        keep_imported: bool,
    },
    /// Log out each device whose token `accounts import` made under an old secret
    LogOutImported,
}

pub async fn run(remote: &Remote, command: Command) -> Result<()> {
    let path = &remote.config.cluster.secret_file;
    let mut key = ClusterKey::read(path)?;
    let next = match command {
        Command::Add => {
            ensure!(
                key.admitting.len() == 1,
                "a change is under way already. End it with `halyard admin secret drop-old`"
            );
            key.admitting.insert(0, rand::random());
            "Then run `halyard admin secret drop-old`. It logs out the devices that `accounts import` made, \
             unless you add --keep-imported. `halyard admin page` prints the new password."
        }
        Command::DropOld { keep_imported } => {
            ensure!(
                key.admitting.len() > 1,
                "{} holds only one secret. Begin with `halyard admin secret add`",
                path.display()
            );
            let survey = remote.survey().await?;
            require_newest_everywhere(remote, &survey)?;
            let ending =
                log_out_imported(remote, &key, |salt| !keep_imported || salt == Life::default());
            ending.await.context("cannot look for tokens that the old secret would give")?;
            let old = key.admitting.split_off(1).into_iter().filter(|it| *it != key.founding);
            key.retired.splice(..0, old);
            "A node refuses the old secret and password from the moment that it has read the file."
        }
        Command::LogOutImported => {
            ensure!(
                *key.newest() != key.founding,
                "there is no old secret. Begin with `halyard admin secret add`"
            );
            log_out_imported(remote, &key, |_| true).await?;
            println!("No access token is derived from an old secret in {}.", path.display());
            return Ok(());
        }
    };
    secrets::replace(path, &key.to_file())?;
    println!(
        "Copy {} to every machine, and over your safe copy. No node needs a restart.\n{next}",
        path.display()
    );
    Ok(())
}

/// Ends each session that an import began under one of `key`'s old secrets, if its salt `is_known`.
async fn log_out_imported(
    remote: &Remote,
    key: &ClusterKey,
    is_known: impl Fn(Life) -> bool,
) -> Result<()> {
    let old = key.all().skip(1);
    let old = Vec::from_iter(old.map(|it| Importer::new(remote.config.server_name.clone(), it)));
    let cluster = &remote.visit().await?;
    each_page(cluster, async |page| {
        let mut sessions =
            sessions_of(cluster, page.into_iter().map(|it| it.user).collect()).await?;
        sessions.retain(|(user, device), (salt, hash)| {
            is_known(*salt) && old.iter().any(|it| it.token_hash(user, device, *salt) == *hash)
        });
        let logouts = stream::iter(sessions).map(|((user, device), (_, hash))| async move {
            cluster
                .write(Revoke { user: user.clone(), session: SessionOf::Token { hash } })
                .await?;
            println!(
                "{device} of {user} is logged out, because its token was derived from an old \
                 secret."
            );
            Ok(())
        });
        logouts.buffer_unordered(LOGOUTS_AT_ONCE).try_collect().await
    })
    .await
}

fn require_newest_everywhere(remote: &Remote, survey: &Survey) -> Result<()> {
    let newest = remote.network.terms().secrets()[0];
    let lacking = survey.nodes.iter().filter(|(name, node)| match node {
        Ok(node) => !node.secrets.contains(&newest),
        Err(_) => survey.map.nodes[*name].live,
    });
    let lacking = lacking.map(|(name, _)| name).join(", ");
    ensure!(
        lacking.is_empty(),
        "the new secret has not reached {lacking}. Copy cluster.key there, and try again"
    );
    for (name, _) in survey.nodes.iter().filter(|(_, node)| node.is_err()) {
        println!("{name} is down, and cannot return without this file.");
    }
    Ok(())
}

/// The nodes whose secrets are not the operator's.
pub fn problems(remote: &Remote, survey: &Survey) -> Vec<String> {
    let ours = remote.network.terms().secrets();
    let others = survey.answering().filter(|(_, node)| node.secrets != ours);
    others.map(|(name, _)| format!("{name} has another cluster.key than this one")).collect()
}

pub fn pending(remote: &Remote) -> Option<String> {
    let words =
        "The old secret still admits nodes and operators, until `halyard admin secret drop-old`.";
    (remote.network.terms().secrets().len() > 1).then(|| words.into())
}
