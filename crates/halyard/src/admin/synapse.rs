//! `halyard admin import-synapse`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use halyard_model::Role;
use halyard_synapse::{MasSettings, Provider, Settings, Stage};

use super::remote::Remote;
use crate::config::Config;

#[derive(clap::Args)]
#[group(id = "synapse")]
pub struct Args {
    /// Synapse's homeserver.yaml, and any further file or folder that it is started with
    #[arg(required = true, value_name = "SYNAPSE_CONFIG")]
    files: Vec<PathBuf>,
    /// The configuration of Matrix Authentication Service, if Synapse uses that. It can be repeated
    #[arg(long, value_name = "FILE")]
    mas_config: Vec<PathBuf>,
    /// Read everything, and list what would come and what would not. This needs no cluster
    #[arg(long, conflicts_with = "last")]
    dry_run: bool,
    /// Run the last pass, once Synapse has stopped: copy the rest, compare both servers, and end the move
    #[arg(long)]
    last: bool,
    /// End the move although what is listed as damaged stays behind
    #[arg(long, requires = "last")]
    accept_damage: bool,
}

pub async fn run(args: Args, configs: impl FnOnce() -> Result<Vec<Config>>) -> Result<()> {
    // A dry run does without, and then knows none of the cluster's providers.
    let configs = configs();
    let providers = configs.iter().flatten().flat_map(|it| &it.sign_on.providers);
    let providers = providers.map(|it| Provider {
        id: it.id.clone(),
        issuer: it.issuer.clone(),
        client_id: it.client_id.clone(),
    });
    let providers = providers.collect();
    let mas = (!args.mas_config.is_empty()).then(|| MasSettings::read(&args.mas_config, providers));
    let settings = Settings::read(&args.files, mas.transpose()?)?;
    if args.dry_run {
        let report = halyard_synapse::dry_run(settings).await?;
        println!("{report}This was a dry run, and wrote nothing.");
        ensure!(!report.has_damage(), "what is listed as damaged would stay behind");
        return Ok(());
    }
    // Only a sync node's file need say where media goes.
    let config = configs?.into_iter().min_by_key(|it| !it.node.has(Role::Sync));
    let remote = Remote::new(config.expect("a cluster has a node"))?;
    let config = &remote.config;
    ensure!(
        config.server_name == settings.server_name,
        "Synapse is {}, and this cluster is {}. Events and ids hold the name, so it must stay",
        settings.server_name,
        config.server_name
    );
    let cluster = remote.visit().await?;
    let stage =
        if args.last { Stage::Last { accepts_damage: args.accept_damage } } else { Stage::Ahead };
    let report = halyard_synapse::import(settings, cluster, config.media.open()?, stage).await?;
    print!("{report}");
    ensure!(
        args.accept_damage || !report.has_damage(),
        "everything was copied except what is listed as damaged. Repair that and run this again, \
         or give the last pass --accept-damage"
    );
    match stage {
        Stage::Ahead => println!("Run this again to catch up, or stop Synapse and add --last."),
        Stage::Last { .. } => {
            println!("The move has ended. Send clients and other servers to Halyard.")
        }
    }
    Ok(())
}
