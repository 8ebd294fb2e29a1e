//! No transaction outgrows what a bridge accepts. [`Bridge::transactions_until`] checks each one's size.
//!
//! [`Bridge::transactions_until`]: halyard_sim::Bridge::transactions_until

use anyhow::Result;
use halyard_sim::{Draft, Manner, escape};
use serde_json::{Value, json};

use super::{messages, with_ivy};
use crate::story::{ADMIN, Story};

#[tokio::test(flavor = "multi_thread")]
async fn events_that_grow_while_they_wait_still_reach_a_bridge() -> Result<()> {
    let s = Story::once().await?;
    let ((bridge, _), long) = (with_ivy(&s, Value::Null).await?, "long".repeat(15_000));
    bridge.events_until("irc_ivy").await?;
    bridge.behave(Manner::Hangs);
    let mut sent = vec![s.olive.say(&s.room, "it holds up the rest").await?];
    bridge.events_until(&sent[0]).await?;
    for _ in 0..20 {
        sent.push(s.olive.say(&s.room, "short").await?);
    }
    for (nth, id) in sent[1..].iter().enumerate() {
        let path = s.path(&format!("redact/{}/{nth}", escape(id)));
        s.olive.put(&path, json!({ "reason": long })).await?;
    }
    for _ in 0..20 {
        let id = s.withheld(Draft::message(ADMIN, &long), &[&sent[sent.len() - 1]]).await?;
        let mut pruned = json!(s.far.pdu(&s.room, &id).await?.json);
        pruned["content"] = json!({});
        s.far.transaction(vec![pruned], Vec::new()).await?;
        s.far.deliver(&s.room, &[&id]).await?;
        sent.push(id);
    }
    sent.push(s.olive.say(&s.room, "the last").await?);
    bridge.behave(Manner::Accepts);
    let events = bridge.events_until("the last").await?;
    assert_eq!(messages(&events), sent);
    assert_eq!(events.iter().filter(|it| it["content"]["body"] == long).count(), 20);
    Ok(())
}
