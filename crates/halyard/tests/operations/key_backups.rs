//! Users' key backups across lost history.

use std::fs;

use anyhow::{Context, Result};
use halyard_sim::{Device, Method};
use serde_json::json;

use crate::{
    lost_history::{copy_disks, swap_disks},
    site::Site,
};

/// Makes a backup, which must take no keys that are meant for the earlier versions.
async fn make_another(ann: &Device, versions: &mut Vec<String>) -> Result<()> {
    let description =
        json!({ "algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {} });
    let made = ann.post("/room_keys/version", description).await?;
    for version in &*versions {
        let (path, keys) = (format!("/room_keys/keys?version={version}"), json!({ "rooms": {} }));
        let stale = ann.request(Method::PUT, &path, Some(&keys)).await?;
        assert!(matches!(stale.status, 403 | 404), "{version} after {made}: {}", stale.body);
    }
    versions.push(made["version"].as_str().context("no version")?.to_owned());
    Ok(())
}

#[tokio::test]
async fn a_version_that_a_restore_took_away_is_not_given_again() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    let ann = site.homeserver.register("ann").await?;
    site.admin("backup backup").await?;
    let mut lost = Vec::new();
    for _ in 0..3 {
        make_another(&ann, &mut lost).await?;
        site.kill(&["node-1"]).await?;
        fs::remove_dir_all(site.path("data"))?;
        site.admin("restore backup").await?;
        site.start(&["node-1"])?;
        site.settle().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_version_that_a_rollback_took_away_is_not_given_again() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    let ann = site.homeserver.register("ann").await?;
    copy_disks(&mut site, &["node-1"]).await?;
    let mut lost = Vec::new();
    make_another(&ann, &mut lost).await?;
    swap_disks(&mut site, &["node-1"]).await?;
    site.settle().await?;
    make_another(&ann, &mut lost).await
}
