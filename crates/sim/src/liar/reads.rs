//! The liar asks every endpoint that gives out events, and looks for secrets in all that it gets.

use anyhow::{Result, ensure};
use http::Method;
use serde_json::{Value, json};

use super::{LIAR, moves::Liar};
use crate::{escape, text};

impl Liar {
    pub async fn read(&mut self) -> Result<()> {
        // Any event of its own may pass for proof that it is in the room.
        let own = self.forged.iter().rev().take(4).cloned();
        let mut anchors = Vec::from_iter(own.chain([self.room.head()]));
        anchors.extend([self.any_event(), self.pick(&self.room.messages.clone()).0]);
        let room = escape(&self.room.id);
        for anchor in &anchors {
            let id = escape(anchor);
            for path in [
                format!("/v1/event/{id}"),
                format!("/v1/backfill/{room}?v={id}&limit=100"),
                format!("/v1/state/{room}?event_id={id}"),
                format!("/v1/event_auth/{room}/{id}"),
            ] {
                self.ask(Method::GET, &path, None).await?;
            }
            let walk = json!({"earliest_events": [], "latest_events": [anchor], "limit": 100});
            self.ask(Method::POST, &format!("/v1/get_missing_events/{room}"), Some(walk)).await?;
        }
        self.repeat_handshakes().await?;
        let pushed = self.server.received_pdus();
        pushed.iter().try_for_each(|pdu| self.check_private("a transaction", pdu.json.get()))
    }

    /// The answer to a join holds the room's state, and the answer to a knock its name.
    async fn repeat_handshakes(&mut self) -> Result<()> {
        let forged = self.forged.iter().rev().take(6);
        for id in Vec::from_iter(self.room.events.iter().chain(forged).cloned()) {
            let pdu = self.pdu(&id)?;
            let endpoint = match text(&pdu.content(), "membership").as_deref() {
                _ if pdu.sender.server_name() != LIAR => continue,
                Ok("join") => "v2/send_join",
                Ok("knock") => "v1/send_knock",
                _ => continue,
            };
            let path = format!("/{endpoint}/{}/{}", escape(&self.room.id), escape(&id));
            self.ask(Method::PUT, &path, Some(json!(pdu.json))).await?;
        }
        Ok(())
    }

    async fn ask(&mut self, method: Method, path: &str, body: Option<Value>) -> Result<()> {
        let reply = self.server.request(method, path, body.as_ref()).await?;
        self.count(if reply.status == 200 { "reads answered" } else { "reads refused" });
        self.check_private(path, &reply.body.to_string())
    }

    fn check_private(&self, source: &str, received: &str) -> Result<()> {
        ensure!(!self.room.gives_away(received), "Private: {source} gave away a secret");
        Ok(())
    }
}
