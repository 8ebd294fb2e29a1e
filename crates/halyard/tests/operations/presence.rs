//! Presence across the deaths of sync nodes.

use anyhow::Result;
use halyard_sim::Device;
use serde_json::{Value, json};

use crate::{
    newcomers::configure,
    site::{Site, eventually},
};

const WORKERS: [&str; 3] = ["sync-1", "sync-2", "sync-3"];

#[tokio::test]
async fn presence_outlasts_the_first_worker_and_a_message_outlasts_all() -> Result<()> {
    let mut site = Site::of(&[&["log-1", "store-1"], &WORKERS[..]].concat()).await?;
    let (ann, bob) =
        (site.homeserver.register("ann").await?, site.homeserver.register("bob").await?);
    let room = bob.join(&ann.create_room(json!({ "preset": "public_chat" })).await?).await?;
    // This token is from before presence was on.
    let since = bob.get("/sync").await?["next_batch"].take();
    configure(&mut site, &WORKERS, "clients", "presence = true").await?;
    site.settle().await?;
    let path = format!("/presence/{}/status", ann.user_id);
    ann.via(0).put(&path, json!({ "presence": "online", "status_msg": room })).await?;
    // Ann polls meanwhile, or she would go offline on a slow machine.
    // A worker that has yet to hear of her has her message from the account, and takes her for offline.
    let is_shown = async |at: &Device, state: &str, may_be_offline: bool| {
        ann.via(0).get(&format!("/sync?set_presence={state}")).await?;
        let answer = at.get(&format!("/sync?since={}", since.as_str().unwrap_or_default())).await?;
        let events = answer["presence"]["events"].as_array().into_iter().flatten();
        let hers = events.filter(|it| it["sender"] == ann.user_id).map(|it| &it["content"]);
        let hers = Vec::<&Value>::from_iter(hers);
        assert!(may_be_offline || hers.iter().all(|it| it["presence"] != "offline"), "{hers:?}");
        Ok(hers.iter().any(|it| it["presence"] == state && it["status_msg"] == room))
    };
    eventually("the last worker knows", async || is_shown(&bob.via(2), "online", true).await)
        .await?;

    site.kill(&WORKERS[..1]).await?;
    eventually("it knows on", async || is_shown(&bob.via(2), "unavailable", false).await).await?;
    site.start(&WORKERS[..1])?;
    site.settle().await?;
    eventually("the first knows again", async || is_shown(&bob.via(0), "online", false).await)
        .await?;

    site.kill(&WORKERS).await?;
    site.start(&WORKERS)?;
    site.settle().await?;
    eventually("the message is back", async || is_shown(&bob.via(1), "online", true).await).await
}
