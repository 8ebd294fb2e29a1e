//! What requests cost the stores, counted from their metrics.

use anyhow::{Context, Result};
use halyard_sim::{Dialect, Method, escape};
use serde_json::json;

use crate::Stage;

#[tokio::test]
async fn finding_a_users_rooms_does_not_ask_each_of_the_sixteen_partitions() -> Result<()> {
    const ROUNDS: usize = 10;
    let stage = Stage::new(&[]).await?;
    let (ann, user) = (&stage.ann, escape(&stage.ann.user_id));
    let member = format!("/rooms/{}/state/m.room.member/{user}", escape(&stage.room));
    ann.syncer(Dialect::StateAfter, false).sync().await?;
    for round in 0..ROUNDS {
        let name = json!({ "displayname": round.to_string() });
        ann.call(Method::PUT, &format!("/profile/{user}/displayname"), Some(&name)).await?;
        while ann.call(Method::GET, &member, None).await?["displayname"] != name["displayname"] {}
        let joined = ann.call(Method::GET, "/joined_rooms", None).await?;
        assert_eq!(joined["joined_rooms"], json!([stage.room]));
    }
    let scrape = stage.get("metrics")?.send().await?.text().await?;
    let counted = |line: &&str| line.contains("_count{") && line.contains("Query.RoomsOf");
    let count = scrape.lines().find(counted).and_then(|line| line.rsplit(' ').next());
    let count: usize = count.context("no partition was asked")?.parse()?;
    // Two a round, with room for a store that did not wait for a slow worker.
    assert!(count < 8 * ROUNDS, "{count} queries");
    Ok(())
}
