//! `halyard admin notice`: a message from the server to some users, or to all.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use halyard_cluster::Cluster;
use halyard_model::{Error, Json, Role, now_ms};
use halyard_protocol::{
    accounts::{AccountStatus, ListAccounts},
    bridges::ReadRegistry,
    operating::SendNotice,
};
use ruma::{OwnedUserId, UserId};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::remote::Remote;

const AT_ONCE: usize = 64;
const PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(500);
const LONGEST_TEXT_BYTES: usize = 10_000;

#[derive(clap::Args)]
#[group(id = "notice")]
#[command(group = clap::ArgGroup::new("whom").required(true))]
pub struct Args {
    text: String,
    /// A user's name. It can be repeated
    #[arg(long, group = "whom", value_name = "NAME")]
    to: Vec<String>,
    /// Every account that is neither deactivated nor a bridge's
    #[arg(long, group = "whom")]
    all: bool,
    /// Go on with a notice that was cut short, by the id that it printed. Nobody gets it twice
    #[arg(long, value_name = "ID")]
    resume: Option<u64>,
}

pub async fn run(remote: &Remote, Args { text, to, all, resume }: Args) -> Result<()> {
    let fits = !text.trim().is_empty() && text.len() <= LONGEST_TEXT_BYTES;
    ensure!(fits, "a notice has some text, and at most {LONGEST_TEXT_BYTES} bytes");
    let cluster = &remote.visit().await?;
    let mut users = if all { everyone(cluster).await? } else { Vec::new() };
    for name in &to {
        let account = halyard_moderation::account(cluster, &remote.local_user(name)?).await?;
        ensure!(!account.is_deactivated(), "{} is deactivated", account.user);
        users.push(account.user);
    }
    let id = resume.unwrap_or_else(now_ms);
    eprintln!("If this is cut short, run it again with --resume {id}.");
    let content = &Json::of(&json!({"msgtype": "m.text", "body": text}));
    let sends = stream::iter(users).map(|user| {
        let (id, kind, content) = (id.to_string(), "m.room.message".into(), content.clone());
        send(remote, cluster, SendNotice { user, id, kind, state_key: None, content })
    });
    let outcomes: Vec<_> = sends.buffer_unordered(AT_ONCE).try_collect().await?;
    let count = |wanted| outcomes.iter().filter(|it| **it == wanted).count();
    println!("Users who have the notice: {}.", count(Outcome::Sent));
    ensure!(count(Outcome::Refused) == 0, "the users who are named above do not have it");
    Ok(())
}

async fn everyone(cluster: &Cluster) -> Result<Vec<OwnedUserId>> {
    let log = &*cluster.frontier().await?;
    let (registry, mut all) = (cluster.read(log, ReadRegistry).await?, Vec::new());
    let is_bridged =
        |user: &UserId| registry.all().any(|it| it.sender == user || it.reserves_user(user));
    for partition in log.map.partition_ids() {
        let mut next = Some(None);
        while let Some(after) = next {
            let page = cluster.read_partition(log, partition, ListAccounts { after }).await?;
            next = page.last().map(|it| Some(it.user.clone()));
            let open = page
                .into_iter()
                .filter(|it| matches!(it.status, AccountStatus::Active | AccountStatus::Locked));
            all.extend(open.map(|it| it.user).filter(|user| !is_bridged(user)));
        }
    }
    Ok(all)
}

#[derive(PartialEq)]
enum Outcome {
    Sent,
    /// The account is the sender's own, or has just been deactivated.
    Skipped,
    Refused,
}

/// It outlasts a failover.
async fn send(remote: &Remote, cluster: &Cluster, notice: SendNotice) -> Result<Outcome> {
    let (deadline, user) = (Instant::now() + PATIENCE, &notice.user);
    loop {
        let map = cluster.map();
        let attempt = async {
            let (_, worker) =
                map.owner_among(Role::Sync, user.as_str()).context("no sync node runs")?;
            remote.call(&worker.address, notice.clone()).await
        };
        let cause = match attempt.await {
            Ok(Ok(_)) => return Ok(Outcome::Sent),
            Ok(Err(Error::Refused { status: 404, .. })) => return Ok(Outcome::Skipped),
            Ok(Err(refusal)) if refusal.is_refusal() => {
                eprintln!("{user} does not get it: {refusal}");
                return Ok(Outcome::Refused);
            }
            Ok(Err(error)) => error.into(),
            Err(error) => error,
        };
        if Instant::now() > deadline {
            return Err(cause.context(format!("cannot send it to {user}")));
        }
        sleep(PAUSE).await;
        drop(remote.visit().await);
    }
}
