//! Accounts that an operator makes or repairs.
//!
//! A password is asked for, or read from standard input: other users can see a command line.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, IsTerminal, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use halyard_account_api::{
    admin,
    import::{Entry, Imported, ImportedDevice, Importer, MAX_BATCH},
};
use halyard_cluster::Cluster;
use itertools::Itertools;

use super::remote::Remote;
use crate::config::secrets;

/// The device that a line with only a name gets.
const DEFAULT_DEVICE: &str = "IMPORTED";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create an account. Its password is asked for, or read from standard input
    Create { name: String },
    /// Create many accounts, and print their devices and access tokens. Safe to run again
    Import {
        /// On each line a name, or a JSON object with `user`, `password_hash` and `devices`.
        /// - is standard input
        file: PathBuf,
    },
    /// Set a password, asked for or read from standard input, and log out the user's devices
    ResetPassword { name: String },
    /// Print a token that lets people register while registration is closed
    RegistrationToken {
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
        uses: u32,
        /// How long it stays valid
        #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u32).range(1..))]
        days: u32,
    },
}

pub async fn run(remote: &Remote, command: Command) -> Result<()> {
    let Remote { config, network } = remote;
    let secret = secrets::read(&config.cluster.secret_file)?;
    let importer = Importer::new(config.server_name.clone(), &secret);
    let cluster = Cluster::visit(network.clone(), config.log_addresses()).await?;
    match command {
        Command::Create { name } => {
            let user = importer.user_id(&name)?;
            admin::create_account(&cluster, user.clone(), password()?).await?;
            println!("{user}");
        }
        Command::Import { file } => import(&cluster, &importer, &file).await?,
        Command::ResetPassword { name } => {
            let user = importer.user_id(&name)?;
            admin::reset_password(&cluster, user.clone(), password()?).await?;
            println!("{user} has a new password, and all of their devices are logged out.");
        }
        Command::RegistrationToken { uses, days } => {
            let lifetime = Duration::from_hours(24) * days;
            println!("{}", admin::create_registration_token(&cluster, uses, lifetime).await?);
        }
    }
    Ok(())
}

fn password() -> Result<String> {
    let password = if io::stdin().is_terminal() {
        let password = rpassword::prompt_password("Password: ")?;
        ensure!(password == rpassword::prompt_password("Again: ")?, "the passwords differ");
        password
    } else {
        io::stdin().lines().next().transpose()?.unwrap_or_default()
    };
    ensure!(!password.is_empty(), "the password is empty");
    Ok(password)
}

/// Goes on past a line that is refused.
async fn import(cluster: &Cluster, importer: &Importer, file: &Path) -> Result<()> {
    let unreadable = || format!("cannot read {}", file.display());
    let input: Box<dyn io::Read> = match file == Path::new("-") {
        true => Box::new(io::stdin()),
        false => Box::new(File::open(file).with_context(unreadable)?),
    };
    let lines = BufReader::new(crate::config::decoded(input)).lines().zip(1..);
    let lines = lines.filter(|(line, _)| !line.as_ref().is_ok_and(|line| line.trim().is_empty()));
    let mut lines = lines.peekable();
    ensure!(lines.peek().is_some(), "{} lists no account", file.display());
    let mut refused = 0;
    for batch in &lines.chunks(MAX_BATCH) {
        let (lines, numbers): (Vec<_>, Vec<usize>) = batch.unzip();
        let entries = lines.into_iter().map_ok(|line| entry(line.trim())).try_collect();
        let outcomes = importer.import(cluster, entries.with_context(unreadable)?).await;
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

fn entry(line: &str) -> halyard_model::Result<Entry> {
    if line.starts_with('{') {
        return Entry::parse(line);
    }
    Ok(Entry { user: line.into(), password_hash: None, devices: vec![DEFAULT_DEVICE.into()] })
}

fn print(Imported { user_id, devices }: Imported) -> io::Result<()> {
    if devices.is_empty() {
        return writeln!(io::stdout(), "{user_id}");
    }
    devices.into_iter().try_for_each(|ImportedDevice { device_id, access_token }| {
        writeln!(io::stdout(), "{user_id}\t{device_id}\t{access_token}")
    })
}
