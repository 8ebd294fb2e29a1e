//! An event's id covers none of its signatures, so a relay can make any event seem to lack its key.

use super::*;

impl Stage {
    /// Carol says something, and the host has copies that name keys which her server never had.
    async fn relay_spoilt(&self, count: usize) -> Result<Vec<String>> {
        self.join().await?;
        self.third.send(&self.room, Draft::join(CAROL)).await?;
        let (mut ids, mut copies) = (Vec::new(), Vec::new());
        for _ in 0..count {
            let id = self.third.build(&self.room, Draft::message(CAROL, "hello")).await?;
            let mut copy = json!(self.third.pdu(&self.room, &id).await?.json);
            copy["signatures"] = json!({ "third.test": { "ed25519:none": "AAAA" } });
            ids.push(id);
            copies.push(copy);
        }
        let path = format!("/v1/get_missing_events/{}", self.room);
        self.host.answer(&path, json!({ "events": copies }));
        Ok(ids)
    }

    async fn content_once_shown(&self, id: &str) -> Result<Value> {
        let path = format!("/rooms/{}/event/{}", escape(&self.room), escape(id));
        until(id, async || Ok(self.ann.get(&path).await.is_ok())).await?;
        Ok(self.ann.get(&path).await?["content"].take())
    }
}

#[tokio::test]
async fn a_long_run_of_spoilt_events_is_fetched_from_its_author() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    let ids = s.relay_spoilt(60).await?;
    s.host.send(&s.room, Draft::message(MOD, "quiet here")).await?;
    for id in ids.iter().rev() {
        assert_eq!(s.content_once_shown(id).await?["body"], "hello");
    }
    Ok(())
}

#[tokio::test]
async fn a_relay_cannot_erase_an_event_while_its_key_is_missing() -> Result<()> {
    let s = Stage::start(Topology::Serve).await?;
    s.join().await?;
    s.third.withhold_keys(true);
    let join = s.third.build(&s.room, Draft::join(CAROL)).await?;
    let said = s.third.build(&s.room, Draft::message(CAROL, "hello")).await?;
    let mut stripped = json!(s.third.pdu(&s.room, &said).await?.json);
    stripped["content"] = json!({});
    let events = json!({ "events": [s.third.pdu(&s.room, &join).await?.json, stripped] });
    s.host.answer(&format!("/v1/get_missing_events/{}", s.room), events);
    s.host.send(&s.room, Draft::message(MOD, "quiet here")).await?;
    s.third.withhold_keys(false);
    assert_eq!(s.content_once_shown(&said).await?["body"], "hello");
    Ok(())
}
