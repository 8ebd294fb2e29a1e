//! Users' key backups across a restore of the server.

use std::fs;

use anyhow::Result;
use halyard_sim::Method;
use serde_json::json;

use crate::site::Site;

#[tokio::test]
async fn a_version_that_a_restore_took_away_is_not_given_again() -> Result<()> {
    let mut site = Site::of(&["node-1"]).await?;
    let ann = site.homeserver.register("ann").await?;
    site.admin("backup backup").await?;
    let description =
        json!({ "algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {} });
    let mut lost = Vec::<String>::new();
    for _ in 0..3 {
        let made = ann.post("/room_keys/version", description.clone()).await?;
        for version in &lost {
            let (path, keys) =
                (format!("/room_keys/keys?version={version}"), json!({ "rooms": {} }));
            let stale = ann.request(Method::PUT, &path, Some(&keys)).await?;
            assert!(matches!(stale.status, 403 | 404), "{version} after {made}: {}", stale.body);
        }
        lost.extend(made["version"].as_str().map(str::to_owned));
        site.kill(&["node-1"]).await?;
        fs::remove_dir_all(site.path("data"))?;
        site.admin("restore backup").await?;
        site.start(&["node-1"])?;
        site.settle().await?;
    }
    assert_eq!(lost[0], "1");
    Ok(())
}
