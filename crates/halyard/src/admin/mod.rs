//! `halyard admin`: what an operator can ask of a cluster.
//!
//! It talks to the nodes as another node would, so whoever can read the cluster's secret is an
//! operator, and nobody else.

mod account_list;
mod accounts;
mod backup;
mod bridges;
mod calls;
mod closed_names;
mod disk;
mod expiry;
mod files;
mod folders;
mod force;
mod former_keys;
mod lost;
mod notice;
mod power_cut;
mod redact;
mod remote;
mod reports;
mod reshaping;
mod rooms;
mod secret;
mod servers;
mod split;
mod status;
mod supplies;
mod synapse;
mod upgrade;
mod ways_in;

pub use calls::Force;

use std::{
    fmt::Display,
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use chrono::DateTime;
use halyard_cluster::{admin::Request, outlet::Decision};
use halyard_media::Media;

use self::remote::Remote;
pub(crate) use self::{
    backup::end_restore,
    calls::{Inspect, serve},
    status::verdict,
};
use crate::{config::Config, local, new_address::Purpose};

#[derive(clap::Args)]
pub struct Args {
    /// Any node's configuration file
    #[arg(long, global = true, value_name = "FILE", conflicts_with = "dir")]
    #[arg(default_value = "/etc/halyard/halyard.toml")]
    config: PathBuf,
    /// The folder of `halyard serve` or `halyard cluster up`
    #[arg(long, global = true, value_name = "DIR", alias = "data")]
    dir: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the nodes, the replicas, and anything that is wrong
    Status {
        /// Print the status as JSON
        #[arg(long)]
        json: bool,
        /// First wait for everything to be in order, and fail if it is not after this long
        #[arg(long, value_name = "SECONDS")]
        wait: Option<u32>,
    },
    /// Print the address of the status page and the admin API, and their password
    Page,
    /// Start moving a node's replicas and work to the others
    Drain { node: String },
    /// Cancel a drain
    Undrain { node: String },
    /// Remove a node that has been drained and stopped
    Remove { node: String },
    /// Split partitions in two, which the cluster also does by itself as it grows
    Split(split::Args),
    /// Create, list, suspend, lock, deactivate and export accounts, make admins, and issue registration tokens
    #[command(subcommand)]
    Accounts(accounts::Command),
    /// List and block rooms, and purge a room or its old history
    #[command(subcommand)]
    Rooms(rooms::Command),
    /// Show which rooms and users take the most disk
    Disk(disk::Args),
    /// Send some users, or all, a message from the server
    Notice(notice::Args),
    /// List and close what users have reported
    #[command(subcommand)]
    Reports(reports::Command),
    /// Redact all that a user has sent
    Redact(redact::Args),
    /// List, quarantine and delete files
    #[command(subcommand)]
    Files(files::Command),
    /// Allow and deny other homeservers, and see which can be reached
    #[command(subcommand)]
    Servers(servers::Command),
    /// Add, list and remove bridges and other application services
    #[command(subcommand)]
    Bridges(bridges::Command),
    /// End an upgrade, and let the nodes use the new data format. You cannot go back to the old release afterwards
    Finalize,
    #[cfg(next_release)]
    Census,
    /// Change the cluster's secret, and with it the admin password, while the cluster serves
    #[command(subcommand)]
    Secret(secret::Command),
    /// Import the accounts, rooms and files of a Synapse with the same server name. Safe to run again
    ImportSynapse(synapse::Args),
    /// Accept the signing keys of the homeserver that had this name before, and so its past events
    AdoptKeys {
        /// A file with that server's answer to /_matrix/key/v2/server
        file: PathBuf,
    },
    /// Write a consistent backup of a running cluster into a new folder
    Backup { folder: PathBuf },
    /// Check that a backup or the archive is intact. This needs no cluster
    Verify(backup::Choice),
    /// Fill the empty data directories of a stopped cluster from a backup or the archive
    Restore {
        #[command(flatten)]
        choice: backup::Choice,
        #[command(flatten)]
        purpose: backup::Purpose,
    },
    /// After a restore, allow new accounts again. First give lost accounts back to their owners
    ReopenNames,
    /// Turn a rehearsal into the real server. Stop the old cluster first
    TakeOver {
        /// Go ahead, although the old cluster has archived later writes and logouts, which are then undone
        #[arg(long)]
        exactly: bool,
    },
    /// Resume archiving to a folder or bucket whose earlier contents are gone for good
    AcceptArchive,
    /// Tell stopped nodes that their disks were put back to a snapshot
    RolledBack,
    /// Tell stopped nodes with new addresses whether they have moved or are a test copy
    NewAddress { purpose: Purpose },
    /// After a power cut, go on without a dead store. Use it only if no disk was put back to a snapshot or a copy
    NoDiskWentBack,
    /// Go on without nodes or data that are gone for good. Without its flag, it only says what is at risk
    ForceRecovery {
        /// Go ahead, although acknowledged writes may be lost and every client gets a full resync
        #[arg(long)]
        accept_lost_writes: bool,
    },
}

fn parse_time(text: &str) -> Result<u64, &'static str> {
    let time = DateTime::parse_from_rfc3339(text.trim()).ok();
    let time_ms = time.and_then(|time| time.timestamp_millis().try_into().ok());
    time_ms.ok_or("write it with seconds and a time zone, as in 2027-01-08T13:05:00Z")
}

fn open_media(configs: &[Config]) -> Result<&'static Media> {
    let worker = configs.iter().find(|config| config.node.client_listen.is_some());
    worker
        .context("this needs the media store, so give a sync node's configuration file")?
        .media
        .open()
}

/// One line for each. A reader such as `head` may stop early.
fn print_lines(lines: impl IntoIterator<Item = impl Display>) -> Result<()> {
    match lines.into_iter().try_for_each(|line| writeln!(io::stdout(), "{line}")) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        printed => Ok(printed?),
    }
}

pub async fn run(Args { config, dir, command }: Args) -> Result<()> {
    let configs = || match &dir {
        Some(dir) => local::configs(dir),
        None if config.try_exists().is_ok_and(|exists| !exists) => bail!(
            "there is no {}. Give a node's file with --config, or the folder of `serve` or \
             `cluster up` with --dir",
            config.display()
        ),
        None => Ok(vec![Config::load(&config)?]),
    };
    let remote = || Remote::new(configs()?.swap_remove(0));
    let media = || open_media(&configs()?);
    let current_configs = || dir.as_deref().map_or_else(configs, local::current_configs);
    let archive = || Ok(current_configs()?.swap_remove(0).archive);
    match command {
        Command::Status { json, wait } => {
            let wait = wait.map(|seconds| Duration::from_secs(seconds.into()));
            let expected: Vec<_> = configs()?.into_iter().map(|config| config.node.name).collect();
            let (option, path) = dir.as_ref().map_or(("--config", &config), |dir| ("--dir", dir));
            let admin =
                format!("halyard admin {option} {}", shlex::try_quote(&path.to_string_lossy())?);
            status::show(&remote()?, &admin, &expected, json, wait).await?;
        }
        Command::Page => {
            let config = configs()?.swap_remove(0);
            let url = config.node.admin_url().context("this node has no `admin_listen`")?;
            let password = halyard_status::password(config.cluster_key()?.newest());
            println!("url: {url}/\nuser: admin\npassword: {password}");
        }
        Command::Drain { node } => {
            remote()?.ask_log(Request::Drain(node.clone())).await?;
            println!(
                "{node} is draining. `halyard admin status --wait 600` ends once it is empty."
            );
        }
        Command::Undrain { node } => {
            remote()?.ask_log(Request::Undrain(node.clone())).await?;
            println!("{node} takes its share again.");
        }
        Command::Remove { node } => {
            let remote = remote()?;
            let was_listed = remote.ask_log(Request::Status).await?.map.nodes.contains_key(&node);
            if let Err(error) = remote.ask_log(Request::Remove(node.clone())).await {
                // A request that was sent twice is refused for what its first copy did.
                let map = &remote.ask_log(Request::Status).await?.map;
                if !was_listed || map.nodes.contains_key(&node) {
                    return Err(error);
                }
            }
            println!("{node} is no longer in the cluster.");
        }
        Command::Split(args) => split::run(&remote()?, args).await?,
        Command::Accounts(command) => accounts::run(&remote()?, media, command).await?,
        Command::Rooms(command) => rooms::run(&remote()?, command).await?,
        Command::Disk(args) => disk::run(&remote()?, args).await?,
        Command::Notice(args) => notice::run(&remote()?, args).await?,
        Command::Reports(command) => reports::run(&remote()?, command).await?,
        Command::Redact(args) => redact::run(&remote()?, args).await?,
        Command::Files(command) => files::run(&remote()?, media, command).await?,
        Command::Servers(command) => servers::run(&remote()?, command).await?,
        Command::Bridges(command) => bridges::run(&remote()?, command).await?,
        Command::Finalize => upgrade::finalize(&remote()?).await?,
        #[cfg(next_release)]
        Command::Census => upgrade::census(&remote()?).await?,
        Command::Secret(command) => secret::run(&remote()?, command).await?,
        Command::ImportSynapse(args) => synapse::run(args, configs).await?,
        Command::AdoptKeys { file } => former_keys::adopt(&remote()?, &file).await?,
        Command::Backup { folder } => backup::create(&remote()?, &folder).await?,
        Command::Verify(choice) => choice.open(archive).await?.verify(configs()).await?,
        Command::Restore { choice, purpose } => {
            let source = choice.open(archive).await?;
            if let Some((dir, plan)) = dir.as_ref().zip(source.plan()?) {
                local::prepare_for_restore(dir, plan, source.is_of_first_release())?;
            }
            backup::restore(&configs()?, source, &purpose).await?;
        }
        Command::ReopenNames => closed_names::reopen(&remote()?).await?,
        Command::TakeOver { exactly } => {
            backup::take_over(&remote()?.visit().await?, &current_configs()?[0], exactly).await?;
        }
        Command::AcceptArchive => {
            remote()?.visit().await?.decide(Decision::AcceptArchive).await?;
            println!("`halyard admin status --wait 3600` ends once the archive can be restored.");
        }
        Command::RolledBack => folders::mark_rolled_back(&configs()?)?,
        Command::NewAddress { purpose } => {
            folders::tell_purpose(&current_configs()?, purpose).await?
        }
        Command::NoDiskWentBack => power_cut::run(&remote()?).await?,
        Command::ForceRecovery { accept_lost_writes } => {
            force::run(&remote()?, accept_lost_writes).await?;
        }
    }
    Ok(())
}
