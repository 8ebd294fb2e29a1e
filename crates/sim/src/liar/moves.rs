//! The ways in which the liar sends events, and answers the questions that they raise.

use anyhow::{Context, Result};
use itertools::Itertools;
use rand::{RngExt, rngs::StdRng};
use serde::Serialize;
use serde_json::{Value, json};

use super::{
    Counters, Role,
    forge::own_users,
    room::{HANA, MALLORY, Room},
};
use crate::{Draft, MEMBER, RemoteServer, escape, remote::graph::State};

#[derive(Debug, Clone, Copy, Serialize)]
pub enum Move {
    /// Sends an event, withholds a parent of it, and claims a false state in its place.
    Withhold,
    /// Sends an event that it had withheld.
    Release,
    /// Gives up what it had withheld when a client pages back.
    Backfill,
    /// Acts on a branch from the past, and may cite that from the present.
    Backdate,
    /// Joins and is renamed in the public past, and cites that. The honest server may cite it too.
    Sneak,
    /// Sends any old event again, with a false state before it.
    Replay,
    /// Relays an honest event ahead of its parent and of its own server, with a false state.
    Forestall,
    /// Tells the honest server the truth about an event, so that it builds on it, and lies to ours.
    Lure,
    /// Passes on an honest event ahead of its own server, without its content.
    Strip,
    /// Cites an honest event as an auth event, ahead of its own server.
    Smuggle,
    /// Asks for what it may not have.
    Read,
    /// Waits while an honest member acts.
    Wait,
}

const MOVES: [Move; 16] = {
    use Move::*;
    [
        Withhold, Withhold, Release, Backfill, Backdate, Backdate, Replay, Replay, Forestall, Lure,
        Strip, Smuggle, Read, Wait, Wait, Sneak,
    ]
};

pub struct Liar {
    pub server: RemoteServer,
    pub room: Room,
    pub rng: StdRng,
    /// Its own events, oldest first.
    pub forged: Vec<String>,
    pub moves: Vec<Move>,
    pub counters: Counters,
    withheld: Vec<String>,
}

impl Liar {
    pub fn new(server: RemoteServer, room: Room, rng: StdRng) -> Self {
        let (forged, moves, counters, withheld) = Default::default();
        Self { server, room, rng, forged, moves, counters, withheld }
    }

    pub async fn play(&mut self, moves: u32) -> Result<()> {
        for _ in 0..moves {
            let next = self.pick(&MOVES);
            self.make(next).await?;
        }
        self.room.check_at_end().await?;
        self.make(Move::Read).await
    }

    pub fn count(&mut self, what: impl Into<String>) {
        *self.counters.entry(what.into()).or_default() += 1;
    }

    async fn make(&mut self, next: Move) -> Result<()> {
        self.moves.push(next);
        self.count(format!("moves: {next:?}"));
        match next {
            Move::Withhold => self.withhold().await,
            Move::Release => self.release().await,
            Move::Backfill => self.backfill().await,
            Move::Backdate => self.backdate().await,
            Move::Sneak => self.sneak().await,
            Move::Replay => self.replay().await,
            Move::Forestall => self.forestall().await,
            Move::Lure => self.lure().await,
            Move::Strip => self.strip().await,
            Move::Smuggle => self.smuggle().await,
            Move::Read => self.read().await,
            Move::Wait => self.room.go_on(&mut self.rng).await,
        }?;
        self.room.check().await
    }

    /// `parent`, and perhaps the honest tip too.
    fn perhaps_with_head(&mut self, parent: String) -> Vec<String> {
        [parent].into_iter().chain(self.rng.random::<bool>().then(|| self.room.head())).collect()
    }

    /// A chain of up to three events in which each is withheld or not, under one that is sent.
    async fn withhold(&mut self) -> Result<()> {
        let base = self.foothold()?;
        let mut tip = if self.rng.random() { self.room.head() } else { self.any_event() };
        let (mut chain, mut shown) = (Vec::new(), Vec::new());
        let length = self.rng.random_range(2..=4);
        for nth in 0..length {
            let (draft, parents) = (self.harmless(&base)?, self.perhaps_with_head(tip));
            tip = self.forge(draft, &base, &parents)?;
            chain.push(tip.clone());
            if nth == 0 || nth < length - 1 && self.rng.random() {
                // It may admit to the event when asked for it by id.
                self.server.set_hidden(&self.room.id, &tip, self.rng.random())?;
                self.withheld.push(tip.clone());
            } else {
                shown.push(tip.clone());
            }
        }
        let state = self.false_state(&chain)?;
        self.claim(&state, &shown)?;
        self.send(&[tip]).await
    }

    async fn release(&mut self) -> Result<()> {
        let Some(id) = self.give_up_one()? else { return self.withhold().await };
        self.send(&[id]).await
    }

    async fn backfill(&mut self) -> Result<()> {
        self.give_up_one()?;
        let path = format!("/rooms/{}/messages?dir=b&limit=100", escape(&self.room.id));
        self.room.olive.get(&path).await.map(drop)
    }

    fn give_up_one(&mut self) -> Result<Option<String>> {
        if self.withheld.is_empty() {
            return Ok(None);
        }
        let id = self.withheld.remove(self.rng.random_range(0..self.withheld.len()));
        self.server.set_hidden(&self.room.id, &id, false)?;
        let state = self.false_state(std::slice::from_ref(&id))?;
        self.claim(&state, &[])?;
        Ok(Some(id))
    }

    async fn backdate(&mut self) -> Result<()> {
        let mut tip = self.foothold()?;
        let mut branch = Vec::new();
        for nth in 0..self.rng.random_range(1..=4) {
            let draft = if nth % 2 == 0 { self.harmful(&tip)? } else { self.harmless(&tip)? };
            tip = self.forge(draft, &tip, std::slice::from_ref(&tip))?;
            branch.push(tip.clone());
        }
        let state = self.state_after(&tip)?;
        if self.rng.random() {
            let (draft, parents) = (self.harmless(&tip)?, self.perhaps_with_head(tip.clone()));
            branch.push(self.forge(draft, &tip, &parents)?);
        }
        // The branch is sent, or is there to be fetched, or is only told of as state.
        let (page, sent) = match self.rng.random_range(0..3) {
            0 => (&[][..], &branch[..]),
            1 => (&branch[..], &branch[branch.len() - 1..]),
            _ => (&[][..], &branch[branch.len() - 1..]),
        };
        self.claim(&state, page)?;
        self.send(sent).await
    }

    async fn replay(&mut self) -> Result<()> {
        // A server that joined the room holds its first events without their place.
        let first = self.room.events[..10].to_vec();
        let id = if self.rng.random() { self.pick(&first) } else { self.any_event() };
        let plausible = Vec::from_iter(self.rng.random::<bool>().then(|| id.clone()));
        let state = self.false_state(&plausible)?;
        self.claim(&state, &[])?;
        self.send(&[id]).await
    }

    async fn forestall(&mut self) -> Result<()> {
        let mut honest = Vec::new();
        for _ in 0..2 {
            let draft = self.room.any_draft(HANA, &mut self.rng);
            honest.push(self.room.prepare(draft).await?);
        }
        let plausible = if self.rng.random() { &honest[1..] } else { &[] };
        let state = self.false_state(plausible)?;
        self.claim(&state, &[])?;
        self.send(&honest[1..]).await?;
        self.room.publish(&honest).await
    }

    async fn sneak(&mut self) -> Result<()> {
        if !self.room.setting.was_public {
            return self.backdate().await;
        }
        let (mut tip, user) = (self.public_past()?, self.new_user());
        let mut branch = Vec::new();
        for name in ["first", "second"] {
            let content = json!({"membership": "join", "displayname": name});
            let draft = Draft::state(&user, MEMBER, &user, content);
            tip = self.forge(draft, &tip, std::slice::from_ref(&tip))?;
            branch.push(tip.clone());
        }
        let head = self.room.head();
        let draft = self.harmless(&head)?;
        branch.push(self.forge(draft, &head, &[head.clone(), tip.clone()])?);
        self.claim(&self.state_after(&tip)?, &[])?;
        let skipped = self.rng.random_range(0..branch.len());
        self.send(&branch[skipped..]).await?;
        if self.rng.random_bool(0.3) { self.have_cited(tip).await } else { Ok(()) }
    }

    /// The honest server cites only what the auth rules pass at its place. So a liar without a place
    /// in the present starts in the past, as from the other side of a split.
    async fn lure(&mut self) -> Result<()> {
        let base = match self.room.setting.role {
            Role::Member | Role::Knocker => self.room.head(),
            Role::Banned | Role::Stranger => self.foothold_among(self.room.events.clone())?,
        };
        let mut tip = base;
        for _ in 0..2 {
            let draft = self.harmless(&tip)?;
            tip = self.forge(draft, &tip, std::slice::from_ref(&tip))?;
        }
        let state = self.false_state(std::slice::from_ref(&tip))?;
        self.claim(&state, &[])?;
        self.send(std::slice::from_ref(&tip)).await?;
        match self.room.setting.role {
            Role::Member | Role::Knocker => self.room.build_on(vec![tip], &mut self.rng).await,
            Role::Banned | Role::Stranger => self.have_cited(tip).await,
        }
    }

    /// The honest server merges a branch with its own, and takes in whoever resolution admits.
    async fn have_cited(&mut self, tip: String) -> Result<()> {
        let parents = vec![self.room.head(), tip];
        let merged = self.room.graph()?.lock().state_after(&parents)?;
        let admitted = own_users(&merged, "join");
        if self.room.setting.role == Role::Member || admitted.is_empty() {
            return self.room.build_on(parents, &mut self.rng).await;
        }
        self.count("merges that admit the liar");
        self.room.let_liar_in(parents, &mut self.rng).await?;
        self.room.check().await?;
        self.read().await?;
        self.room.put_out(&admitted).await
    }

    async fn strip(&mut self) -> Result<()> {
        let draft = self.room.any_draft(HANA, &mut self.rng);
        let honest = [self.room.prepare(draft).await?];
        let mut stripped = self.bodies(&honest)?;
        stripped[0]["content"]
            .as_object_mut()
            .context("no content")?
            .retain(|key, _| key == "membership");
        if self.rng.random() {
            self.server.transaction(stripped, Vec::new()).await?;
        } else {
            let base = self.foothold()?;
            let draft = self.harmless(&base)?;
            let child = self.forge(draft, &base, &honest)?;
            let path = format!("/v1/get_missing_events/{}", self.room.id);
            self.server.answer(&path, json!({"events": stripped}));
            self.send(&[child]).await?;
        }
        self.room.publish(&honest).await
    }

    async fn smuggle(&mut self) -> Result<()> {
        let (head, draft) = (self.room.head(), self.room.any_draft(HANA, &mut self.rng));
        let honest = [self.room.prepare(draft).await?];
        let draft = Draft::message(MALLORY, "hello");
        let carrier =
            self.forge_citing(draft, &head, std::slice::from_ref(&head), Some(&honest[0]))?;
        self.send(&[carrier]).await?;
        self.room.publish(&honest).await
    }

    /// Sets its answers to questions about the room: any state is this, and any gap holds `page`.
    fn claim(&self, state: &State, page: &[String]) -> Result<()> {
        let (room, graph) = (&self.room.id, self.room.graph()?);
        let state = state.values().map(|pdu| &pdu.id).collect_vec();
        let chain =
            graph.lock().auth_closure(state.clone()).iter().map(|id| id.to_string()).collect_vec();
        let whole = json!({"pdus": self.bodies(&state)?, "auth_chain": self.bodies(&chain)?});
        let answers = [
            ("state_ids", json!({"pdu_ids": state, "auth_chain_ids": chain})),
            ("state", whole),
            ("get_missing_events", json!({"events": self.bodies(page)?})),
        ];
        for (endpoint, answer) in answers {
            self.server.answer(&format!("/v1/{endpoint}/{room}"), answer);
        }
        Ok(())
    }

    fn bodies(&self, ids: &[impl AsRef<str>]) -> Result<Vec<Value>> {
        ids.iter().map(|id| Ok(json!(self.pdu(id.as_ref())?.json))).collect()
    }

    /// The server may take or refuse these as it likes.
    async fn send(&mut self, ids: &[String]) -> Result<()> {
        let answer = self.server.transaction(self.bodies(ids)?, Vec::new()).await?;
        for id in ids {
            let verdict = if answer["pdus"][id] == json!({}) { "taken" } else { "refused" };
            self.count(format!("events {verdict}"));
        }
        Ok(())
    }
}
