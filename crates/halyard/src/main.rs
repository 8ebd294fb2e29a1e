//! The `halyard` command.

use std::{path::PathBuf, process::ExitCode, sync::Arc};

use anyhow::Result;
use clap::{Parser, Subcommand};
use halyard::{
    admin,
    config::{Config, plan::Plan, secrets},
    demo, local, node, println, process,
    threads::Threads,
};
use halyard_model::Role;
use tokio::runtime::Runtime;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// How logs are written to standard error. HALYARD_LOG=halyard=debug gives more of them
    #[arg(long, global = true, env = "HALYARD_LOG_FORMAT", default_value = "text")]
    log_format: process::LogFormat,
}

#[derive(Subcommand)]
enum Command {
    /// Start a local cluster and show a forked room reaching a client
    Demo(demo::Args),
    /// Run a whole server in one process
    Serve(local::ServeArgs),
    /// Run or configure a cluster
    #[command(subcommand)]
    Cluster(ClusterCommand),
    /// Run one node of a cluster
    Node {
        /// The node's configuration, as `halyard cluster plan` wrote it
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// See a cluster's status, and manage its nodes, accounts and backups
    Admin(admin::Args),
    /// Simulate remote servers and devices, and check every promise
    Sim(halyard_sim::Args),
    /// Shrink the picture on standard input. A sync node runs this for each new thumbnail
    #[command(hide = true)]
    Thumbnail { size: halyard_media::Size },
}

#[derive(Subcommand)]
enum ClusterCommand {
    /// Run a cluster on this machine, with one process for each node
    Up(local::UpArgs),
    /// Turn a list of nodes into a configuration file for each, and the secrets that they share
    Plan {
        /// The plan, which lists the nodes and the settings that they share
        #[arg(value_name = "FILE")]
        plan: PathBuf,
        /// The folder to write to. Secrets that are already there are kept
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
}

pub fn main() -> ExitCode {
    halyard_budget::abort_on_other_panics();
    let cli = Cli::parse();
    process::make_room_for_files().and_then(|()| start(cli)).unwrap_or_else(|error| {
        eprintln!("error: {}", secrets::hidden(&format!("{error:#}")));
        ExitCode::FAILURE
    })
}

fn start(cli: Cli) -> Result<ExitCode> {
    // The simulator times others, and must hold nothing back itself.
    let is_simulator = matches!(cli.command, Command::Sim(_));
    let threads = Threads::new();
    let runtime = if is_simulator { Runtime::new() } else { threads.runtime() };
    runtime?.block_on(run(cli, threads))
}

async fn run(cli: Cli, threads: Arc<Threads>) -> Result<ExitCode> {
    process::start_logging(cli.log_format)?;
    if !matches!(cli.command, Command::Sim(_)) {
        process::keep_new_files_private();
    }
    match cli.command {
        Command::Demo(args) => demo::run(args).await?,
        Command::Admin(args) => admin::run(args).await?,
        Command::Sim(args) => return halyard_sim::run(args).await,
        Command::Thumbnail { size } => return Ok(halyard_media::shrink_standard_input(size)?),
        Command::Serve(args) => local::serve(args).await?,
        Command::Cluster(ClusterCommand::Up(args)) => local::cluster_up(args).await?,
        Command::Cluster(ClusterCommand::Plan { plan, out }) => {
            for file in Plan::load(&plan)?.write_configs(&out)? {
                println!("{}", file.display());
            }
        }
        Command::Node { config } => {
            let config = Config::load(&config)?;
            // A worker's bursts are long, and its reports would count a resting thread as busy.
            let _rest = (!config.node.has(Role::Sync)).then(|| threads.let_rest()).transpose()?;
            node::run(config).await?;
        }
    }
    Ok(ExitCode::SUCCESS)
}
