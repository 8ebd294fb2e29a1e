//! Nodes that come back at other addresses, and a first plan with a log node to spare.

use anyhow::Result;
use serde_json::json;

use crate::{
    load::Load,
    site::{LOGS, STORES, SYNCS, Site},
};

#[tokio::test]
async fn a_cluster_whose_nodes_all_get_new_addresses_goes_on_with_its_tokens() -> Result<()> {
    let all = [&LOGS[..], &STORES, &SYNCS, &["relay-1"]].concat();
    let mut site = Site::of(&all).await?;
    let mut load = Load::new(&site.homeserver).await?;
    site.kill(&all).await?;
    site.replan(&all, &[]).await?;
    site.start(&all)?;
    site.settle().await?;
    load.step().await
}

#[tokio::test]
async fn a_first_plan_with_four_log_nodes_has_a_spare() -> Result<()> {
    let site = Site::of(&[&LOGS[..], &["log-4", "store-1", "sync-1"]].concat()).await?;
    let status = site.settle().await?;
    let members = status["groups"][0]["replicas"].as_object().into_iter().flat_map(|it| it.keys());
    assert_eq!(json!(Vec::from_iter(members)), json!(LOGS));
    Ok(())
}
