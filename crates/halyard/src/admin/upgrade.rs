//! Where an upgrade stands, and the step that ends it.

use std::time::Duration;

use anyhow::{Context, Result};
use halyard_cluster::admin::Request;
use halyard_model::Error;
use itertools::Itertools;
use tokio::time::{Instant, sleep};

use super::remote::{Remote, Survey};

/// By a log's leader that is new.
const ALL_HEARD_WITHIN: Duration = Duration::from_secs(20);

/// Raises the cluster's format to the newest that any node knows. The log refuses if one lacks it.
pub async fn finalize(remote: &Remote) -> Result<()> {
    let survey = remote.survey().await?;
    let present = survey.map.format();
    let newest = survey.answering().map(|(_, node)| node.format).max();
    let Some(format) = newest.filter(|newest| *newest > present) else {
        println!("The cluster has format {present}, and no running node knows a later one.");
        return follow_up(remote).await;
    };
    let deadline = Instant::now() + ALL_HEARD_WITHIN;
    let map = loop {
        let raised = remote.ask_log(Request::RaiseFormat(format)).await;
        let failure = raised.as_ref().err().and_then(|error| error.downcast_ref::<Error>());
        if failure.is_none_or(Error::is_refusal) || Instant::now() > deadline {
            break raised?.map.clone();
        }
        sleep(Duration::from_millis(200)).await;
    };
    println!("The cluster has format {format}. No earlier release can run in it from now on.");
    for (name, _) in map.nodes.iter().filter(|(_, node)| !node.live) {
        println!("{name} is down, and can return only with the new release.");
    }
    follow_up(remote).await
}

async fn follow_up(remote: &Remote) -> Result<()> {
    seal_tokens(remote).await?;
    let named = super::ways_in::name_doubtful(&remote.visit().await?).await;
    named.context(
        "cannot look for email addresses and tokens that may let a stranger in. Run this again",
    )
}

/// No migration can do this, since it takes a secret that partitions do not have.
async fn seal_tokens(remote: &Remote) -> Result<()> {
    let sealed = halyard_moderation::tokens::seal_earlier(&remote.visit().await?).await;
    sealed.context("registration tokens may still be stored in the clear. Run this again")
}

/// What is left to do, if a node knows a later format than the cluster's.
pub fn pending(survey: &Survey) -> Option<String> {
    let newest = survey.answering().map(|(_, node)| node.format).max();
    let newest = newest.filter(|newest| survey.has_log() && *newest > survey.map.format())?;
    let behind = survey.answering().filter(|(_, node)| node.format < newest);
    Some(match behind.map(|(name, _)| name).join(", ") {
        none if none.is_empty() => format!(
            "Every running node knows format {newest}. `halyard admin finalize` ends the upgrade, \
             after which you cannot go back to the old release."
        ),
        behind => format!("An upgrade to format {newest} has yet to reach {behind}."),
    })
}

#[cfg(next_release)]
pub async fn census(Remote { config, network, .. }: &Remote) -> Result<()> {
    let cluster = halyard_cluster::Cluster::visit(network.clone(), config.log_addresses()).await?;
    let (frontier, query) = (cluster.frontier().await?, halyard_protocol::next_release::TakeCensus);
    println!("{}", serde_json::to_string(&cluster.read_all(&frontier, query).await?.concat())?);
    Ok(())
}
