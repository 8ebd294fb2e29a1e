//! Which one-time keys outlast a forced recovery.

use std::fs;

use anyhow::Result;
use serde_json::{Value, json};

use super::{FORCE, SYNC, copy_disks, swap_disks};
use crate::{
    forcing::seal,
    site::{LOGS, STORES, Site},
};

/// What becomes of the disks after a claim.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Kept,
    OldStore,
    OldStoreAndEmptyLog,
    /// Only the worker, which runs on, shows the loss.
    OldStoreAndLog,
}

async fn claim_around_forcing(fate: Fate) -> Result<()> {
    let mut site = Site::of(&[LOGS[0], STORES[0], SYNC[0]]).await?;
    let ann = site.homeserver.register("ann").await?;
    let upload =
        async |keys: Value| ann.post("/keys/upload", json!({ "one_time_keys": keys })).await;
    let claim = async || {
        let wanted = json!({ "one_time_keys": { &ann.user_id: { &ann.device_id: "curve25519" } } });
        let answer = ann.post("/keys/claim", wanted).await?;
        anyhow::Ok(answer["one_time_keys"][&ann.user_id][&ann.device_id].clone())
    };
    upload(json!({ "curve25519:a": "A", "curve25519:b": "B" })).await?;
    let count = async || {
        anyhow::Ok(ann.get("/sync").await?["device_one_time_keys_count"]["curve25519"].take())
    };
    let old = [STORES[0], LOGS[0]];
    let old = &old[..if fate == Fate::OldStoreAndLog { 2 } else { 1 }];
    copy_disks(&mut site, old).await?;
    assert_eq!(claim().await?, json!({ "curve25519:a": "A" }));
    assert_eq!(count().await?, 1);
    if fate == Fate::OldStoreAndEmptyLog {
        site.kill(&LOGS[..1]).await?;
        fs::remove_dir_all(site.data(LOGS[0]))?;
    }
    match fate {
        Fate::Kept => seal(&site).await?,
        _ => swap_disks(&mut site, old).await?,
    }
    if fate == Fate::OldStoreAndEmptyLog {
        site.start(&LOGS[..1])?;
    }
    if fate != Fate::Kept {
        site.until("status", "history is lost").await?;
    }
    site.admin(FORCE).await?;

    let kept = u32::from(fate == Fate::Kept);
    assert_eq!(count().await?, kept);
    // As many as were dropped, so that the stored count ends as it began.
    let counts = upload(json!({ "curve25519:c": "C", "curve25519:d": "D" })).await?;
    assert_eq!(counts["one_time_key_counts"]["curve25519"], kept + 2);
    assert_eq!(count().await?, kept + 2);
    // A later forcing that loses nothing neither drops a key nor brings one back.
    seal(&site).await?;
    site.admin(FORCE).await?;
    site.kill(&LOGS[..1]).await?;
    site.start(&LOGS[..1])?;
    site.settle().await?;
    if fate == Fate::Kept {
        assert_eq!(claim().await?, json!({ "curve25519:b": "B" }));
    }
    assert_eq!(claim().await?, json!({ "curve25519:c": "C" }));
    assert_eq!(claim().await?, json!({ "curve25519:d": "D" }));
    assert_eq!(count().await?, 0);
    assert_eq!(claim().await?, Value::Null);
    Ok(())
}

#[tokio::test]
async fn forcing_gives_out_no_one_time_key_whose_claim_it_gave_up() -> Result<()> {
    claim_around_forcing(Fate::OldStore).await
}

#[tokio::test]
async fn nor_if_the_log_that_ordered_the_claim_is_gone() -> Result<()> {
    claim_around_forcing(Fate::OldStoreAndEmptyLog).await
}

#[tokio::test]
async fn nor_if_it_went_back_with_the_store() -> Result<()> {
    claim_around_forcing(Fate::OldStoreAndLog).await
}

#[tokio::test]
async fn and_keeps_them_if_it_loses_nothing() -> Result<()> {
    claim_around_forcing(Fate::Kept).await
}
