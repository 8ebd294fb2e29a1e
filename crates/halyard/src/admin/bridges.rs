//! The registry of bridges. The cluster stores it, so no node needs the files.

use std::{cell::Cell, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use halyard_account_api::admin::{LostNames, end_old_sessions, end_sessions_of_bridge};
use halyard_cluster::Cluster;
use halyard_protocol::{
    accounts::{ListDevices, ReadCredentials},
    bridges::{AddBridge, BridgeNo, ReadRegistry, Registration, RemoveBridge},
};
use tokio::time::{sleep, timeout};

use super::remote::Remote;
use crate::config::read_text;

const SETTLED_WITHIN: Duration = Duration::from_secs(60);
/// A namespace may hold everyone, and an imported account may have no way to log in again.
const MOST_LOGGED_OUT_UNASKED: usize = 100;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add bridges from their registration files. One with a known id replaces that bridge's settings
    Add {
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        /// Give a bridge the account of its `sender_localpart`, although that may be somebody's
        #[arg(long)]
        take_over: bool,
    },
    /// Print each bridge's id, user and URL
    List,
    /// End a bridge's token and logins, and drop its queue. Its users and rooms stay
    Remove { id: String },
    /// End the logins of a registration's users that date from 0.4.0 or Synapse, and so may be its bridge's
    EndOldLogins { file: PathBuf },
}

pub async fn run(remote: &Remote, command: Command) -> Result<()> {
    match command {
        Command::Add { files, take_over } => add(remote, &files, take_over).await?,
        Command::List => {
            let cluster = remote.visit().await?;
            for bridge in cluster.read(&*cluster.frontier().await?, ReadRegistry).await?.all() {
                println!(
                    "{}\t{}\t{}",
                    bridge.id,
                    bridge.sender,
                    bridge.url.as_deref().unwrap_or("-")
                );
            }
        }
        Command::Remove { id } => remove(&remote.visit().await?, &id).await?,
        Command::EndOldLogins { file } => {
            let (bridge, _) = halyard_bridges::parse_registration(
                &read_text(&file)?,
                &remote.config.server_name,
            )?;
            let cluster = remote.visit().await?;
            end_old_sessions(&cluster, |user| bridge.has_user(user)).await?;
            println!("The old logins of {}'s users have ended.", bridge.id);
        }
    }
    Ok(())
}

async fn remove(cluster: &Cluster, id: &str) -> Result<()> {
    const REMEDY: &str = "`halyard admin bridges end-old-logins` with its registration file";
    let registry = cluster.read(&*cluster.frontier().await?, ReadRegistry).await?;
    let removed = cluster.write(RemoveBridge(id.into())).await;
    // Also if an earlier attempt has removed it.
    let ended = end_sessions_of_bridge(cluster, id, |_| true).await;
    let spared = match registry.all().find(|it| it.id == id) {
        None => Ok(0),
        Some(bridge) => end_old_logins(cluster, bridge, None).await,
    };
    let unfinished =
        || format!("some of the bridge's logins may still work. Run this again, and {REMEDY}");
    let spared = ended.and(spared).with_context(unfinished)?;
    removed?;
    println!("{id} is removed.");
    ensure!(
        spared == 0,
        "{spared} accounts that it shared have logins from 0.4.0 or Synapse, which may be the bridge's \
         and still work. To have them all log in again, run {REMEDY}"
    );
    Ok(())
}

/// Of the users that `bridge` had and its `heir` lacks. Returns how many accounts it has spared.
async fn end_old_logins(
    cluster: &Cluster,
    bridge: &Registration,
    heir: Option<&Registration>,
) -> halyard_model::Result<usize> {
    let is_lost =
        |user: &ruma::UserId| bridge.has_user(user) && heir.is_none_or(|it| !it.has_user(user));
    let shared = Cell::new(0);
    end_old_sessions(cluster, |user| {
        shared.update(|it| it + usize::from(is_lost(user) && !bridge.reserves_user(user)));
        is_lost(user) && bridge.reserves_user(user)
    })
    .await?;
    if (1..=MOST_LOGGED_OUT_UNASKED).contains(&shared.get()) {
        end_old_sessions(cluster, is_lost).await?;
        println!(
            "Accounts that must log in again, since their logins may have been its own: {}",
            shared.take()
        );
    }
    Ok(shared.get())
}

/// Before a registration is replaced, since nothing says afterwards whom it held. A failure to end them
/// must not keep the bridge from being narrowed.
async fn end_dropped_logins(cluster: &Cluster, new: &Registration) -> Result<()> {
    let users = |it: &Registration| {
        (
            it.sender.clone(),
            Vec::from_iter(it.users.0.iter().map(|it| String::from(it.regex.clone()))),
        )
    };
    let registry = cluster.read(&*cluster.frontier().await?, ReadRegistry).await?;
    registry.admit(new)?;
    if let Some(old) = registry.all().find(|it| it.id == new.id && users(it) != users(new))
        && end_old_logins(cluster, old, Some(new)).await != Ok(0)
    {
        eprintln!(
            "{} may keep old logins of users that it no longer has. To end them, run `halyard admin \
             bridges end-old-logins` with its earlier file.",
            new.id
        );
    }
    Ok(())
}

async fn add(remote: &Remote, files: &[PathBuf], takes_over: bool) -> Result<()> {
    let mut bridges: Vec<Arc<Registration>> = Vec::new();
    let cannot_add = |file: &PathBuf| format!("cannot add {}", file.display());
    for file in files {
        let parsed =
            halyard_bridges::parse_registration(&read_text(file)?, &remote.config.server_name);
        let (bridge, ignored) = parsed.with_context(|| cannot_add(file))?;
        let is_new = bridges.iter().all(|other| other.id != bridge.id);
        ensure!(is_new, "{}: id: an earlier file has the same", cannot_add(file));
        if !ignored.is_empty() {
            eprintln!("{}: these keys have no effect: {}", file.display(), ignored.join(", "));
        }
        bridges.push(Arc::new(bridge));
    }
    let cluster = remote.visit().await?;
    for (file, bridge) in files.iter().zip(bridges) {
        if !takes_over && let Some(sign) = sign_of_an_owner(remote, &cluster, &bridge).await? {
            bail!(
                "{}: sender_localpart: {} {sign}, and the bridge would act as it. Choose another \
                 name, or add --take-over if that account is the bridge's",
                cannot_add(file),
                bridge.sender
            );
        }
        end_dropped_logins(&cluster, &bridge).await.with_context(|| cannot_add(file))?;
        let registry = cluster.read(&*cluster.frontier().await?, ReadRegistry).await?;
        let number =
            cluster.write(AddBridge(bridge.clone())).await.with_context(|| cannot_add(file))?;
        // Also if nothing has changed, since an earlier attempt may have failed here.
        if registry.all().any(|it| it.id == bridge.id) {
            let ended = end_sessions_of_bridge(&cluster, &bridge.id, |user| !bridge.has_user(user));
            ended.await.with_context(|| {
                format!(
                    "{} is stored, but may keep logins of users that it no longer has. Run this \
                     again once every partition is up",
                    bridge.id
                )
            })?;
        }
        let late = || {
            format!(
                "{} is stored, and takes effect once a sync node and every partition are up",
                bridge.id
            )
        };
        timeout(SETTLED_WITHIN, until_settled(&cluster, number))
            .await
            .with_context(late)?
            .with_context(late)?;
        println!("{} is registered, as {}.", bridge.id, bridge.sender);
    }
    Ok(())
}

/// Why the name of the bridge's bot may be somebody else's.
async fn sign_of_an_owner(
    remote: &Remote,
    cluster: &Cluster,
    new: &Registration,
) -> Result<Option<&'static str>> {
    let (log, user) = (&*cluster.frontier().await?, || new.sender.clone());
    let registry = cluster.read(log, ReadRegistry).await?;
    if registry.all().any(|it| it.id == new.id && it.sender == new.sender) {
        return Ok(None);
    }
    let Some(credentials) = cluster.read(log, ReadCredentials { user: user() }).await? else {
        if super::closed_names::are_closed(cluster, log).await? {
            return Ok(Some("may have been lost in the restore"));
        }
        let is_lost = LostNames::among(cluster, vec![user()]).await?.refuse(&user()).is_err();
        return Ok(is_lost.then_some("was lost, but has rooms"));
    };
    let signs = [
        (credentials.password_hash.is_some(), "has a password"),
        (halyard_moderation::account(cluster, &new.sender).await?.is_admin, "is an admin"),
        (!cluster.read(log, ListDevices { user: user() }).await?.is_empty(), "has devices"),
        (
            registry.all().any(|it| it.id != new.id && it.reserves_user(&new.sender)),
            "is another bridge's",
        ),
        (remote.config.sign_on.has_outside_logins(), "may log in by [sign_on]"),
    ];
    Ok(signs.into_iter().find_map(|(holds, sign)| holds.then_some(sign)))
}

async fn until_settled(cluster: &Cluster, number: BridgeNo) -> Result<()> {
    loop {
        let registry = cluster.read(&*cluster.frontier().await?, ReadRegistry).await?;
        if registry.get(number).is_none_or(|bridge| bridge.settled_in.is_some()) {
            return Ok(());
        }
        sleep(Duration::from_millis(50)).await;
    }
}
