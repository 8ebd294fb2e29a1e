//! `halyard admin servers`.

use anyhow::Result;
use halyard_moderation::{read, servers};
use halyard_protocol::server_policy::{ChangePolicy, Pattern, ReadPolicy};

use super::{print_lines, remote::Remote};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print which servers are allowed, and which denied
    List,
    /// Send these servers nothing, and refuse their requests
    Deny(Names),
    /// Take that back
    Undeny(Names),
    /// Deny every server but these. It replaces the last such list
    AllowOnly(Names),
    /// Allow every server that is not denied
    AllowAll,
}

#[derive(clap::Args)]
pub struct Names {
    /// Such as example.org or '*.example.org'
    #[arg(required = true)]
    servers: Vec<Pattern>,
}

pub async fn run(remote: &Remote, command: Command) -> Result<()> {
    let cluster = &remote.visit().await?;
    let change = |change| servers::change(cluster, change);
    match command {
        Command::List => {}
        Command::Deny(names) => change(ChangePolicy::Deny(names.servers)).await?,
        Command::Undeny(names) => change(ChangePolicy::Undeny(names.servers)).await?,
        Command::AllowOnly(names) => change(ChangePolicy::AllowOnly(names.servers)).await?,
        Command::AllowAll => change(ChangePolicy::AllowOnly(Vec::new())).await?,
    }
    let policy = read(cluster, ReadPolicy).await?;
    let allowed =
        policy.allowed.iter().map(Pattern::as_str).chain(policy.allowed.is_empty().then_some("*"));
    print_lines(allowed.map(|name| format!("allowed\t{name}")))?;
    print_lines(policy.denied.iter().map(|name| format!("denied\t{}", name.as_str())))
}
