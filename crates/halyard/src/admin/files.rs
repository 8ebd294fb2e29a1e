//! `halyard admin files`.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use halyard_cluster::Cluster;
use halyard_media::Media;
use halyard_moderation::files::{self, Address};
use halyard_protocol::files::Marking;
use ruma::OwnedRoomOrAliasId;

use super::{print_lines, remote::Remote, rooms::resolve};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the addresses of a user's or a room's files
    #[command(group = clap::ArgGroup::new("which").required(true))]
    List(Whose),
    /// Stop serving a file, but keep it
    #[command(group = clap::ArgGroup::new("which").required(true))]
    Quarantine {
        /// Such as mxc://example.org/abcd. It may be another server's
        #[arg(group = "which")]
        address: Option<Address>,
        #[command(flatten)]
        whose: Whose,
    },
    /// Serve a quarantined file again
    Unquarantine { address: Address },
    /// Delete one of this server's files, and its thumbnails
    Delete {
        address: Address,
        /// Go ahead, although this cannot be undone
        #[arg(long)]
        for_good: bool,
    },
}

#[derive(clap::Args)]
pub struct Whose {
    /// All that this account has uploaded
    #[arg(long, group = "which", value_name = "NAME")]
    user: Option<String>,
    /// All that this room's unencrypted events name
    #[arg(long, group = "which")]
    room: Option<OwnedRoomOrAliasId>,
}

impl Whose {
    async fn files(self, remote: &Remote, cluster: &Cluster) -> Result<BTreeSet<Address>> {
        Ok(match self.room {
            Some(room) => {
                files::of_room(cluster, &remote.config.server_name, &resolve(cluster, room).await?)
                    .await?
            }
            None => {
                let user = remote.local_user(&self.user.expect("one is required"))?;
                files::of_user(cluster, &user).await?
            }
        })
    }
}

pub async fn run(
    remote: &Remote,
    media: impl Fn() -> Result<&'static Media>,
    command: Command,
) -> Result<()> {
    let cluster = &remote.visit().await?;
    match command {
        Command::List(whose) => print_lines(whose.files(remote, cluster).await?)?,
        Command::Quarantine { address: Some(address), .. } => {
            let ours = &remote.config.server_name;
            let media = (address.server == *ours).then(media).and_then(Result::ok);
            files::quarantine(cluster, media, ours, &address, None).await?;
            println!("{address} is quarantined.");
            if media.is_none() {
                println!("Whether a file has that address cannot be seen from here.");
            }
        }
        Command::Quarantine { whose, .. } => {
            let (found, new) = match &whose.user {
                Some(name) => {
                    files::quarantine_of_user(cluster, media, &remote.local_user(name)?, None)
                        .await?
                }
                None => {
                    let all = whose.files(remote, cluster).await?;
                    (all.len(), files::quarantine_all(cluster, all, None).await?)
                }
            };
            println!(
                "Quarantined {new} of {found} files. Any others are protected, or were already \
                 quarantined or deleted."
            );
        }
        Command::Unquarantine { address } => {
            files::mark(cluster, &address, Marking::Unquarantine).await?;
            println!("{address} is not quarantined.");
        }
        Command::Delete { address, for_good } => {
            ensure!(for_good, "this cannot be undone. Add --for-good, or quarantine it instead");
            files::delete(cluster, media()?, &remote.config.server_name, &address).await?;
            println!("{address} is deleted.");
        }
    }
    Ok(())
}
