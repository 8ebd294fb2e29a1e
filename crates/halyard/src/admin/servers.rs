//! `halyard admin servers`.

use std::io::{self, Write};

use anyhow::Result;
use halyard_cluster::Cluster;
use halyard_model::now_ms;
use halyard_moderation::{destinations, read, servers};
use halyard_protocol::server_policy::{ChangePolicy, Pattern, ReadPolicy};
use itertools::Itertools;
use tabwriter::TabWriter;

use super::{print_lines, remote::Remote, supplies::age};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print which servers are allowed, and which denied
    List,
    /// Print how sending to each server goes, with those that fail first
    Health,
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
        Command::Health => return health(cluster).await,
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

async fn health(cluster: &Cluster) -> Result<()> {
    let ago = |ms: Option<u64>| {
        ms.map_or("-".into(), |ms| format!("{} ago", age(now_ms().saturating_sub(ms))))
    };
    let lines = destinations::all(cluster).await?.into_iter().map(|(server, it)| {
        let last_success = ago(it.reachability.as_ref().and_then(|it| it.last_success_ms));
        let (state, owed, cause) = match it.reachability.map(|it| it.failure) {
            Some(Some(failure)) => ("failing", failure.owed_since_ms, failure.cause),
            Some(None) => ("ok", None, String::new()),
            None => ("idle", None, String::new()),
        };
        let aside = if it.has_set_aside { "yes" } else { "no" };
        (state, format!("{server}\t{state}\t{last_success}\t{}\t{aside}\t{cause}", ago(owed)))
    });
    let mut out = TabWriter::new(io::stdout());
    writeln!(out, "SERVER\tSTATE\tLAST SUCCESS\tOLDEST OWED\tSET ASIDE\tCAUSE")?;
    lines.sorted().try_for_each(|(_, line)| writeln!(out, "{line}"))?;
    Ok(out.flush()?)
}
