//! Accounts that an operator makes or repairs.
//!
//! A password is asked for, or read from standard input: other users can see a command line.

use std::{
    collections::HashSet,
    io::{self, BufRead, BufReader, IsTerminal, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use halyard_account_api::{
    addresses, admin,
    import::{Imported, ImportedDevice, Importer, MAX_BATCH},
};
use halyard_cluster::Cluster;
use halyard_media::Media;
use halyard_model::now_ms;
use halyard_moderation::{export, tokens};
use halyard_protocol::{
    accounts::{
        DeactivateAsOperator, ListAccounts, ListedAccount, NewAccount, ReadCredentials, SetAdmin,
        SetLocked, SetSuspended,
    },
    email::Address,
    operating::Census,
    sign_on::{ExternalId, Link, ReadLink},
};
use itertools::Itertools;

use super::{account_list::AccountList, print_lines, remote::Remote};
use crate::config::{decoded, read_text};

#[derive(clap::Args)]
pub struct Linked {
    name: String,
    /// The `id` of one of [[sign_on.providers]], or ldap
    #[arg(long)]
    provider: String,
    /// Their `sub` at the provider, or their entry's `id_attribute`
    #[arg(long, allow_hyphen_values = true)]
    subject: String,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create an account. Its password is asked for, or read from standard input
    Create {
        name: String,
        /// It goes to the owner of an account that a restore or a forced recovery has lost, with its rooms
        #[arg(long)]
        lost: bool,
    },
    /// Create many accounts, and print their devices and access tokens. Safe to run again
    Import {
        /// A name on each line, or JSON or a table (CSV, TSV) with `user`, `password_hash` and
        /// `devices`. - is standard input
        file: PathBuf,
    },
    /// Set a password, asked for or read from standard input, log out the user's devices, and remove their email addresses
    ResetPassword {
        name: String,
        /// Give one also to an account that may log in through a provider or the directory
        #[arg(long)]
        own: bool,
    },
    /// Print each account's id, status, number of devices and uploaded bytes, in no fixed order
    List {
        /// One JSON object on each line
        #[arg(long)]
        json: bool,
    },
    /// Count the accounts, and those that were in use in the last 7 and 30 days
    Count,
    /// Give an account an email address, without a mail to confirm it
    AddEmail { name: String, address: String },
    /// Take an email address from an account
    RemoveEmail { name: String, address: String },
    /// Print an account's email addresses
    Emails { name: String },
    /// Let someone at a provider, or in the directory, log in to an account that exists
    Link(Linked),
    /// Take that back, and end all of the account's sessions
    Unlink(Linked),
    /// Refuse an account's logins and requests. It keeps its devices, keys and rooms
    Lock { name: String },
    /// Take back a lock
    Unlock { name: String },
    /// Let an account read on, but not send, join, invite, upload or change its profile
    Suspend { name: String },
    /// Take back a suspension
    Unsuspend { name: String },
    /// Let an account use Synapse's admin API, which gives it power over every other
    MakeAdmin { name: String },
    /// Take that back
    UnmakeAdmin { name: String },
    /// Write all of an account's data into a new folder
    Export { name: String, folder: PathBuf },
    /// Close an account for good: delete its devices and profile, and make it leave its rooms
    Deactivate {
        name: String,
        /// Go ahead, although this cannot be undone
        #[arg(long)]
        for_good: bool,
        /// Also delete its private data, and hide its messages from those who come later
        #[arg(long)]
        erase: bool,
    },
    /// Print a token that lets people register while registration is closed
    RegistrationToken {
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
        uses: u32,
        /// How long it stays valid
        #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u32).range(1..))]
        days: u32,
    },
    /// Print the registration tokens, one JSON object on each line. Those made here show as their hashes
    RegistrationTokens,
    /// Delete a registration token, given as itself or as it is listed
    RevokeToken {
        #[arg(allow_hyphen_values = true)]
        token: String,
    },
}

pub async fn run(
    remote: &Remote,
    media: impl Fn() -> Result<&'static Media>,
    command: Command,
) -> Result<()> {
    let config = &remote.config;
    let importer = Importer::new(config.server_name.clone(), config.cluster_key()?.newest());
    let cluster = remote.visit().await?;
    match command {
        Command::Create { name, lost } => {
            let user = importer.user_id(&name)?;
            let rooms = &config.clients.default_rooms[..];
            // Until then, the commit that gives an account back leaves no jobs to join them.
            let joins_here = lost && cluster.format() < NewAccount::FOR_OWNER_SINCE;
            admin::create_account(&cluster, user.clone(), password()?, lost, rooms).await?;
            for room in rooms.iter().filter(|_| joins_here) {
                let joined =
                    halyard_accounts::join_default_room(&cluster, user.clone(), room.clone());
                if let Err(error) = joined.await {
                    eprintln!("{user} could not join the default room {room}: {error}");
                }
            }
            println!("{user}");
        }
        Command::Import { file } => import(&cluster, &importer, &file).await?,
        Command::ResetPassword { name, own } => {
            let user = remote.local_user(&name)?;
            if config.sign_on.has_outside_logins() && !own {
                admin::require_own_password(&cluster, &user).await?;
            }
            let (password, held) = (password()?, addresses::of(&cluster, &user).await?);
            admin::reset_password(&cluster, user.clone(), password).await?;
            println!("{user} has a new password, and all of their devices are logged out.");
            for address in held.into_iter().map(|it| it.address) {
                println!(
                    "The address {address} is removed. If it is the owner's, `halyard admin accounts \
                     add-email` gives it back."
                );
            }
        }
        Command::Count => {
            let Census { accounts, active } =
                halyard_status::count_accounts(&cluster, false).await?;
            println!("accounts\t{accounts}");
            print_lines(
                Census::DAYS
                    .iter()
                    .zip(active)
                    .map(|(days, it)| format!("active in {days} days\t{it}")),
            )?;
        }
        Command::AddEmail { name, address } => {
            let (user, address) = (remote.local_user(&name)?, Address::parse(&address)?);
            addresses::add(&cluster, &user, None, address.clone()).await?;
            println!("{user} has the address {address}.");
        }
        Command::RemoveEmail { name, address } => {
            let (user, address) = (remote.local_user(&name)?, Address::parse(&address)?);
            halyard_moderation::account(&cluster, &user).await?;
            addresses::remove(&cluster, &user, &address).await?;
            println!("{user} does not have the address {address}.");
        }
        Command::Emails { name } => {
            let user =
                halyard_moderation::account(&cluster, &remote.local_user(&name)?).await?.user;
            print_lines(addresses::of(&cluster, &user).await?.into_iter().map(|it| it.address))?;
        }
        Command::List { json } => list(&cluster, json).await?,
        Command::Link(Linked { name, provider, subject }) => {
            let (user, sign_on) = (remote.local_user(&name)?, &config.sign_on);
            let is_directory = provider == halyard_sign_on::LDAP && sign_on.ldap.is_some();
            let is_known = is_directory || sign_on.providers.iter().any(|it| it.id == provider);
            ensure!(is_known, "[sign_on] has no provider {provider:?}");
            let account = ReadCredentials { user: user.clone() };
            cluster
                .read(&*cluster.frontier().await?, account)
                .await?
                .with_context(|| format!("{user} has no account"))?;
            let id = ExternalId::new(&provider, &subject);
            let former = linked(&cluster, &id).await?.filter(|former| *former != user);
            if let Some(former) = former {
                admin::unlink(&cluster, id.clone(), former.clone()).await?;
                println!("The sessions of {former}, who had that link, have ended.");
            }
            let user = cluster.write(Link { id, user, replaces: true }).await?;
            println!("{subject} of {provider} logs in as {user}.");
        }
        Command::Unlink(Linked { name, provider, subject }) => {
            let (user, id) = (remote.local_user(&name)?, ExternalId::new(&provider, &subject));
            let is_linked = linked(&cluster, &id).await?.as_ref() == Some(&user);
            ensure!(is_linked, "{subject} of {provider} is not linked to {user}");
            admin::unlink(&cluster, id, user.clone()).await?;
            println!(
                "{subject} of {provider} no longer logs in as {user}, whose sessions have ended."
            );
        }
        Command::Lock { ref name } | Command::Unlock { ref name } => {
            let (user, is_locked) =
                (remote.local_user(name)?, matches!(command, Command::Lock { .. }));
            cluster.write(SetLocked { user: user.clone(), is_locked }).await?;
            println!("{user} {} locked.", is(is_locked));
        }
        Command::Suspend { ref name } | Command::Unsuspend { ref name } => {
            let (user, is_suspended) =
                (remote.local_user(name)?, matches!(command, Command::Suspend { .. }));
            cluster.write(SetSuspended { user: user.clone(), is_suspended }).await?;
            println!("{user} {} suspended.", is(is_suspended));
        }
        Command::MakeAdmin { ref name } | Command::UnmakeAdmin { ref name } => {
            let (user, is_admin) =
                (remote.local_user(name)?, matches!(command, Command::MakeAdmin { .. }));
            cluster.write(SetAdmin { user: user.clone(), is_admin }).await?;
            println!("{user} {} an admin.", is(is_admin));
        }
        Command::Export { name, folder } => {
            let user = remote.local_user(&name)?;
            export::write(&cluster, media()?, &user, &folder).await?;
            println!("{} has the data of {user}.", folder.display());
        }
        Command::Deactivate { name, for_good, erase } => {
            let user = remote.local_user(&name)?;
            ensure!(for_good, "this cannot be undone. Add --for-good, or lock {user} instead");
            cluster.write(DeactivateAsOperator { user: user.clone(), erases: erase }).await?;
            println!("{user} is deactivated, and is leaving their rooms.");
        }
        Command::RegistrationToken { uses, days } => {
            let expires_ts = now_ms() + (Duration::from_hours(24) * days).as_secs() * 1000;
            println!("{}", tokens::issue(&cluster, uses, expires_ts).await?);
        }
        Command::RegistrationTokens => {
            print_lines(tokens::list(&cluster).await?.iter().map(|it| serde_json::json!(it)))?;
        }
        Command::RevokeToken { token } => {
            tokens::delete(&cluster, &token).await?;
            println!("That token admits nobody now.");
        }
    }
    Ok(())
}

fn is(holds: bool) -> &'static str {
    if holds { "is" } else { "is not" }
}

/// Gives all accounts to `take`, some at a time.
pub async fn each_page(
    cluster: &Cluster,
    mut take: impl AsyncFnMut(Vec<ListedAccount>) -> Result<()>,
) -> Result<()> {
    // The child of a split gets the next id, so none is missed. Its parent may have given them already.
    let mut given = HashSet::new();
    for partition in (0..).map_while(|nth| cluster.map().partition_ids().nth(nth)) {
        let mut after = None;
        loop {
            // Fresh for each page, since a reader such as `less` may pause for long.
            let frontier = cluster.frontier().await?;
            let mut page =
                cluster.read_partition(&frontier, partition, ListAccounts { after }).await?;
            let Some(last) = page.last() else { break };
            after = Some(last.user.clone());
            page.retain(|it| given.insert(it.user.clone()));
            take(page).await?;
        }
    }
    Ok(())
}

async fn list(cluster: &Cluster, json: bool) -> Result<()> {
    let print = async |page: Vec<_>| Ok(page.iter().try_for_each(|it| print_listed(it, json))?);
    match each_page(cluster, print).await {
        Err(error)
            if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) =>
        {
            Ok(())
        }
        printed => printed,
    }
}

fn print_listed(account: &ListedAccount, json: bool) -> io::Result<()> {
    if json {
        return writeln!(io::stdout(), "{}", serde_json::to_string(account)?);
    }
    let ListedAccount { user, status, devices, uploaded_bytes, suspended, admin } = account;
    let status = format!("{status:?}").to_lowercase();
    let words = [Some(&*status), suspended.then_some("suspended"), admin.then_some("admin")];
    let status = words.into_iter().flatten().join(",");
    writeln!(io::stdout(), "{user}\t{status}\t{devices}\t{uploaded_bytes}")
}

fn password() -> Result<String> {
    let password = if io::stdin().is_terminal() {
        let password = rpassword::prompt_password("Password: ")?;
        ensure!(password == rpassword::prompt_password("Again: ")?, "the passwords differ");
        password
    } else {
        BufReader::new(decoded(io::stdin())).lines().next().transpose()?.unwrap_or_default()
    };
    ensure!(!password.is_empty(), "the password is empty");
    Ok(password)
}

async fn linked(cluster: &Cluster, id: &ExternalId) -> Result<Option<ruma::OwnedUserId>> {
    Ok(cluster.read(&*cluster.frontier().await?, ReadLink { id: id.clone() }).await?)
}

/// Goes on past a line that is refused.
async fn import(cluster: &Cluster, importer: &Importer, file: &Path) -> Result<()> {
    let text = match file == Path::new("-") {
        true => io::read_to_string(decoded(io::stdin())).context("cannot read standard input")?,
        false => read_text(file)?,
    };
    let AccountList { header, entries } =
        AccountList::parse(&text).with_context(|| format!("cannot import {}", file.display()))?;
    if let Some(number) = header {
        eprintln!("Line {number} is taken for a header.");
    }
    ensure!(!entries.is_empty(), "{} lists no account", file.display());
    let mut refused = 0;
    for batch in &entries.into_iter().chunks(MAX_BATCH) {
        let (numbers, entries): (Vec<_>, _) = batch.unzip();
        let outcomes = importer.import(cluster, entries).await;
        let outcomes = outcomes.context("the import was cut short; run it again")?;
        for (number, outcome) in numbers.into_iter().zip(outcomes) {
            match outcome {
                Ok(account) => print(account)?,
                Err(error) => {
                    refused += 1;
                    eprintln!("line {number}: {error}");
                }
            }
        }
    }
    ensure!(refused == 0, "{refused} of the lines got no account");
    Ok(())
}

fn print(Imported { user_id, devices }: Imported) -> io::Result<()> {
    if devices.is_empty() {
        return writeln!(io::stdout(), "{user_id}");
    }
    devices.into_iter().try_for_each(|ImportedDevice { device_id, access_token }| {
        writeln!(io::stdout(), "{user_id}\t{device_id}\t{access_token}")
    })
}
