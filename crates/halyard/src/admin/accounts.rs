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
use halyard_account_api::admin;
use halyard_cluster::Cluster;
use itertools::Itertools;
use ruma::{ServerName, UserId};

use super::remote::Remote;

const NAMES_AT_ONCE: usize = 4096;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create one account with a password, or many with access tokens
    #[command(group = clap::ArgGroup::new("who").required(true))]
    Create {
        /// The password is asked for, or read from standard input
        #[arg(group = "who")]
        name: Option<String>,
        /// One name a line, or - for standard input. Prints each user, device and access token
        #[arg(long, group = "who", value_name = "FILE")]
        from: Option<PathBuf>,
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
    let server = &remote.config.server_name;
    let cluster = Cluster::visit(remote.network.clone(), remote.config.log_addresses()).await?;
    match command {
        Command::Create { name: Some(name), .. } => {
            let names = vec![localpart(&name, server)];
            let created =
                admin::create_accounts(&cluster, server, names, Some(password()?)).await?;
            for account in created {
                println!("{}", account?.user);
            }
        }
        Command::Create { from, .. } => {
            create_many(&cluster, server, &from.expect("clap requires a name or a file")).await?;
        }
        Command::ResetPassword { name } => {
            let user = UserId::parse(format!("@{}:{server}", localpart(&name, server)))
                .with_context(|| format!("{name} is not a user of {server}"))?;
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

/// Takes a bare name, or a whole id of this server.
fn localpart(name: &str, server: &ServerName) -> String {
    let bare = name.strip_prefix('@').and_then(|id| id.strip_suffix(&format!(":{server}")));
    bare.unwrap_or(name).to_ascii_lowercase()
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

/// Goes on past a name that is refused, so that a second run makes the accounts still missing.
async fn create_many(cluster: &Cluster, server: &ServerName, file: &Path) -> Result<()> {
    let unreadable = || format!("cannot read {}", file.display());
    let input: Box<dyn io::Read> = match file == Path::new("-") {
        true => Box::new(io::stdin()),
        false => Box::new(File::open(file).with_context(unreadable)?),
    };
    let lines = BufReader::new(crate::config::decoded(input)).lines();
    let mut refused = 0;
    for chunk in &lines.zip(1..).chunks(NAMES_AT_ONCE) {
        let (mut numbers, mut names) = (Vec::new(), Vec::new());
        for (line, number) in chunk {
            let name = localpart(line.with_context(unreadable)?.trim(), server);
            if !name.is_empty() {
                numbers.push(number);
                names.push(name);
            }
        }
        let created = admin::create_accounts(cluster, server, names, None).await?;
        for (number, account) in numbers.into_iter().zip(created) {
            match account {
                Ok(admin::NewAccount { user, login }) => {
                    let (device, token) = login.expect("an account without a password has one");
                    writeln!(io::stdout(), "{user}\t{device}\t{token}")?;
                }
                Err(error) => {
                    refused += 1;
                    eprintln!("line {number}: {error}");
                }
            }
        }
    }
    ensure!(refused == 0, "{refused} of the names got no account");
    Ok(())
}
