//! Which one-time keys outlast a forced recovery.

use anyhow::Result;
use serde_json::{Value, json};

use super::{FORCE, SYNC, copy_disks, swap_disks};
use crate::{
    forcing::seal,
    site::{LOGS, STORES, Site},
};

async fn claim_around_forcing(is_claim_lost: bool) -> Result<()> {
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
    copy_disks(&mut site, &STORES[..1]).await?;
    assert_eq!(claim().await?, json!({ "curve25519:a": "A" }));
    if is_claim_lost {
        swap_disks(&mut site, &STORES[..1]).await?;
        site.until("status", "history is lost").await?;
    } else {
        seal(&site).await?;
    }
    site.admin(FORCE).await?;

    upload(json!({ "curve25519:c": "C" })).await?;
    // A later forcing that loses nothing neither drops a key nor brings one back.
    seal(&site).await?;
    site.admin(FORCE).await?;
    site.kill(&LOGS[..1]).await?;
    site.start(&LOGS[..1])?;
    site.settle().await?;
    if !is_claim_lost {
        assert_eq!(claim().await?, json!({ "curve25519:b": "B" }));
    }
    assert_eq!(claim().await?, json!({ "curve25519:c": "C" }));
    assert_eq!(ann.get("/sync").await?["device_one_time_keys_count"]["curve25519"], 0);
    assert_eq!(claim().await?, Value::Null);
    Ok(())
}

#[tokio::test]
async fn forcing_gives_out_no_one_time_key_whose_claim_it_gave_up() -> Result<()> {
    claim_around_forcing(true).await
}

#[tokio::test]
async fn and_keeps_them_if_it_loses_nothing() -> Result<()> {
    claim_around_forcing(false).await
}
