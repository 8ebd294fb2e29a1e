//! Lost events that other servers still hold, in a room where nobody speaks again.

#![cfg(target_os = "linux")]

use anyhow::Result;
use halyard_sim::{Draft, Method, Remotes, escape};
use serde_json::json;

use super::{clocks::set_clock_ahead, copy_disks, keys::times_told, swap_disks};
use crate::site::{Site, eventually};

#[tokio::test]
async fn are_fetched_back() -> Result<()> {
    let (remotes, node) = (Remotes::start(&["far.test"]).await?, ["node-1"]);
    let (far, mut site) = (&remotes.servers()[0], Site::among(&node, &remotes).await?);
    let (ann, bob) = (site.homeserver.register("ann").await?, far.user("bob"));
    let room = ann.create_room(json!({ "preset": "public_chat" })).await?;
    far.join(&room, &bob).await?;
    copy_disks(&mut site, &node).await?;
    let first = far.send(&room, Draft::message(&bob, "first")).await?;
    let last = far.send(&room, Draft::message(&bob, "last")).await?;

    swap_disks(&mut site, &node).await?;
    eventually("the job has run", async || Ok(times_told(far, &ann) > 0)).await?;
    site.kill(&node).await?;
    set_clock_ahead(&mut site, 120).await?;
    site.start(&node)?;
    site.settle().await?;
    for id in [first, last] {
        let path = format!("/rooms/{}/event/{}", escape(&room), escape(&id));
        let is_back = async || Ok(ann.request(Method::GET, &path, None).await?.status == 200);
        eventually("the event is back", is_back).await?;
    }
    Ok(())
}
