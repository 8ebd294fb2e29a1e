//! The honest members of one room, and the checks on what the server makes of it.
//!
//! Resolution itself lets an old branch undo some state, such as a join to a room that has since
//! closed. So the honest members make only changes that no branch can undo: they join by
//! invitation, only the founder makes power events, and no two changes share a timestamp. The
//! right value of a key is then the last that they gave it, and no resolver has to say so.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use http::Method;
use itertools::Itertools;
use parking_lot::Mutex;
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use ruma::MilliSecondsSinceUnixEpoch;
use serde_json::{Value, json};

use super::{HONEST, LIAR, Role, Setting};
use crate::{
    Device, Dialect, Draft, Homeserver, MEMBER, RemoteServer, Remotes, StateKey, Syncer,
    client::accounts::NewAccount, escape, remote::graph::Graph, state_key, text,
};

pub const HANA: &str = "@hana:honest.test";
pub const MALLORY: &str = "@mallory:liar.test";
pub const POWER_LEVELS: &str = "m.room.power_levels";
/// State that a knocker is not shown.
const PLAN: &str = "org.example.plan";

type Ids = BTreeMap<StateKey, String>;

/// Olive, a local user, and [`HANA`] are its admins.
pub struct Room {
    pub id: String,
    pub setting: Setting,
    pub olive: Device,
    pub honest: RemoteServer,
    /// Every event that was made in good faith, oldest first.
    pub events: Vec<String>,
    /// The honest messages that Olive may see, each with its body.
    pub messages: Vec<(String, String)>,
    founder: String,
    state: Ids,
    syncer: Syncer,
    messages_synced: usize,
    /// Whether the server under test is in the room yet.
    is_resident: bool,
    /// Whether the liar has no right to what is said now.
    is_private: bool,
    /// How often an honest event has cited a backdated join of the liar's, which resolution admits.
    admissions: u32,
}

pub fn now() -> u64 {
    MilliSecondsSinceUnixEpoch::now().get().into()
}

impl Room {
    pub async fn set_up(
        homeserver: &Homeserver,
        remotes: &Remotes,
        setting: Setting,
        rng: &mut StdRng,
    ) -> Result<Self> {
        let localpart = format!("olive{}", setting.name());
        let account = NewAccount { localpart, devices: 1, has_password: false };
        let olive = homeserver.create_accounts(vec![account]).await?.remove(0).remove(0);
        let mut room = Self::found(olive, remotes.get(HONEST)?.clone(), setting).await?;
        room.furnish(rng).await?;
        room.cast(remotes.get(LIAR)?, rng).await?;
        room.check().await?;
        Ok(room)
    }

    async fn found(olive: Device, honest: RemoteServer, setting: Setting) -> Result<Self> {
        let (preset, rule) = match setting.was_public {
            true => ("public_chat", "public"),
            false => ("private_chat", "invite"),
        };
        let (id, founder, last) = if setting.founded_locally {
            let settings = json!({"preset": preset, "room_version": setting.version});
            let id = olive.create_room(settings).await?;
            olive.moderate(&id, "invite", HANA).await?;
            let join = honest.join(&id, HANA).await?;
            (id, olive.user_id.clone(), join)
        } else {
            let id = honest.create_room(HANA, setting.version, rule)?;
            let last = honest.tips(&id)?.remove(0);
            (id, HANA.to_owned(), last)
        };
        let mut room = Self {
            id,
            setting,
            syncer: olive.syncer(Dialect::StateAfter, false).with_limit(100),
            messages_synced: 0,
            olive,
            honest,
            events: Vec::new(),
            messages: Vec::new(),
            founder,
            state: Ids::new(),
            is_resident: setting.founded_locally,
            is_private: false,
            admissions: 0,
        };
        let mut line = vec![last];
        while let Some(parent) =
            room.honest.pdu(&room.id, &line[line.len() - 1]).await?.prev_events.first()
        {
            line.push(parent.to_string());
        }
        for id in line.into_iter().rev() {
            room.note(id).await?;
        }
        Ok(room)
    }

    /// Gives the room state that is worth attacking, and brings the server under test into it.
    async fn furnish(&mut self, rng: &mut StdRng) -> Result<()> {
        let moderator = matches!(self.setting.role, Role::Member | Role::Banned);
        self.set_power(if moderator { 50 } else { 0 }).await?;
        self.decree("m.room.encryption", json!({"algorithm": "m.megolm.v1.aes-sha2"})).await?;
        let visibility = if rng.random() { "joined" } else { "shared" };
        self.decree("m.room.history_visibility", json!({"history_visibility": visibility})).await?;
        self.act(Draft::member(&self.founder, "@troll:honest.test", "ban")).await?;
        self.set_join_rule(if self.setting.has_knocks() { "knock" } else { "invite" }).await?;
        if !self.is_resident {
            let invite = self.honest.invite(&self.id, HANA, &self.olive.user_id).await?;
            self.note(invite).await?;
            self.olive.join_via(&self.id, HONEST).await?;
            self.is_resident = true;
            self.note_membership(&self.olive.user_id.clone()).await?;
        }
        self.is_private = !moderator || visibility == "joined";
        self.speak().await
    }

    /// Takes [`MALLORY`] as far as her role goes.
    async fn cast(&mut self, liar: &RemoteServer, rng: &mut StdRng) -> Result<()> {
        let role = self.setting.role;
        if role != Role::Stranger && self.setting.has_knocks() {
            self.note(liar.knock(&self.id, MALLORY).await?).await?;
        }
        if matches!(role, Role::Member | Role::Banned) {
            self.is_private = false;
            self.act(Draft::member(&self.founder, MALLORY, "invite")).await?;
            self.note(liar.join(&self.id, MALLORY).await?).await?;
            self.go_on(rng).await?;
            self.set_power(0).await?;
        }
        if role == Role::Banned {
            self.act(Draft::member(&self.founder, MALLORY, "ban")).await?;
        }
        if role != Role::Knocker {
            self.set_join_rule("invite").await?;
        }
        self.is_private = role != Role::Member;
        self.speak().await
    }

    pub fn graph(&self) -> Result<Arc<Mutex<Graph>>> {
        self.honest.graph(&self.id)
    }

    pub fn head(&self) -> String {
        self.events[self.events.len() - 1].clone()
    }

    /// [`HANA`] cites a branch whose merge makes the liar a member. It then has a right to all state,
    /// but to none of the messages so far.
    pub async fn let_liar_in(&mut self, parents: Vec<String>, rng: &mut StdRng) -> Result<()> {
        let merged = self.graph()?.lock().state_after(&parents)?;
        let liars = merged.iter().filter(|(key, _)| key.0 == MEMBER && key.1.ends_with(LIAR));
        self.state.extend(liars.map(|(key, pdu)| (StateKey::clone(key), pdu.id.to_string())));
        (self.admissions, self.is_private) = (self.admissions + 1, false);
        self.build_on(parents, rng).await
    }

    /// Bans those whom a merge has let in, after which the room is private again.
    pub async fn put_out(&mut self, users: &[String]) -> Result<()> {
        for user in users {
            self.act(Draft::member(&self.founder, user, "ban")).await?;
        }
        self.is_private = true;
        self.speak().await
    }

    /// Whether `text` has a secret message, or secret state from since the liar was last let in.
    pub fn gives_away(&self, text: &str) -> bool {
        let secret = format!("secret of seed {}:", self.setting.name());
        text.contains(&format!(r#""body":"{secret}"#)) || text.contains(&self.secret())
    }

    fn secret(&self) -> String {
        format!("secret of seed {}:{}:", self.setting.name(), self.admissions)
    }

    fn words(&self) -> String {
        let start = if self.is_private { self.secret() } else { "news".into() };
        format!("{start} {}", self.events.len())
    }

    async fn set_power(&mut self, mallory: u32) -> Result<()> {
        let mut users =
            BTreeMap::from([(HANA, 100), (&self.olive.user_id, 100), (MALLORY, mallory)]);
        if self.graph()?.lock().rules.authorization.explicitly_privilege_room_creators {
            users.remove(&*self.founder);
        }
        self.decree(POWER_LEVELS, json!({"users": users, "invite": 0})).await
    }

    async fn set_join_rule(&mut self, rule: &str) -> Result<()> {
        self.act(Draft::join_rule(&self.founder, rule)).await
    }

    async fn decree(&mut self, kind: &str, content: Value) -> Result<()> {
        self.act(Draft::state(&self.founder, kind, "", content)).await
    }

    /// Olive says something, which merges the server's tips.
    pub async fn speak(&mut self) -> Result<()> {
        self.act(Draft::message(&self.olive.user_id, &self.words())).await
    }

    /// Either admin says or changes something.
    pub async fn go_on(&mut self, rng: &mut StdRng) -> Result<()> {
        let sender = if rng.random() { HANA } else { &self.olive.user_id };
        self.act(self.any_draft(sender, rng)).await
    }

    pub fn any_draft(&self, sender: &str, rng: &mut StdRng) -> Draft {
        let words = self.words();
        // A knocker is shown the room's name.
        let name = if self.setting.role == Role::Knocker { "a name" } else { &words };
        let outcast = format!("@troll{}:{HONEST}", self.events.len());
        let mut drafts = vec![
            Draft::message(sender, &words),
            Draft::state(sender, "m.room.name", "", json!({"name": name})),
            Draft::state(sender, PLAN, "", json!({"plan": words})),
        ];
        if sender == self.founder {
            drafts.push(Draft::member(sender, &outcast, "ban"));
        }
        drafts.choose(rng).expect("there are some").clone()
    }

    async fn act(&mut self, draft: Draft) -> Result<()> {
        if draft.sender == HANA {
            let id = self.prepare(draft).await?;
            return if self.is_resident { self.publish(&[id]).await } else { Ok(()) };
        }
        tick().await;
        let (olive, Draft { kind, state_key, content, .. }) = (&self.olive, draft);
        let sent = match &state_key {
            Some(key) => olive.set_state(&self.id, &kind, key, content).await,
            None => olive.send(&self.id, &kind, content).await,
        };
        self.note(sent.context("Wary: a local admin's event is refused")?).await
    }

    /// [`HANA`] makes an event, which her server has yet to [`Self::publish`]. Any parents that the
    /// draft names must lead back to the head.
    pub async fn prepare(&mut self, mut draft: Draft) -> Result<String> {
        tick().await;
        draft.timestamp = Some(now());
        if draft.parents.is_empty() {
            draft.parents.push(self.head());
        }
        let id = self.honest.build(&self.id, draft).await?;
        self.note(id.clone()).await?;
        Ok(id)
    }

    pub async fn build_on(&mut self, parents: Vec<String>, rng: &mut StdRng) -> Result<()> {
        let id = self.prepare(self.any_draft(HANA, rng).after(parents)).await?;
        self.publish(&[id]).await
    }

    pub async fn publish(&self, ids: &[String]) -> Result<()> {
        self.honest.deliver(&self.id, ids).await.context("Wary: an honest event is refused")
    }

    async fn note_membership(&mut self, user: &str) -> Result<()> {
        self.note(self.olive.state_id(&self.id, MEMBER, user).await?).await
    }

    async fn note(&mut self, id: String) -> Result<()> {
        let pdu = self.honest.pdu(&self.id, &id).await?;
        self.state.extend(pdu.key().map(|key| (key, id.clone())));
        self.messages.extend(text(&pdu.content(), "body").ok().map(|body| (id.clone(), body)));
        self.events.push(id);
        Ok(())
    }

    /// Olive's server kicks whoever a merge lets past a change of hers. That must be a user who could get in.
    async fn note_kicks_of_intruders(&mut self, state: &[Value]) -> Result<()> {
        for event in state.iter().filter(|it| it["content"]["membership"] == "leave") {
            let (id, user) = (text(event, "event_id")?, text(event, "state_key")?);
            if event["sender"] != self.olive.user_id
                || !user.ends_with(LIAR)
                || self.events.contains(&id)
            {
                continue;
            }
            self.honest.pdu(&self.id, &id).await?;
            let replaced = text(&event["unsigned"], "replaces_state")?;
            let admitted = self.state.get(&state_key(MEMBER, &user)).filter(|_| !self.is_private);
            let is_admitted = admitted == Some(&replaced);
            let is_due = (is_admitted || self.setting.role == Role::Member)
                && self.graph()?.lock().known(&replaced)?.content()["membership"] == "join"
                && text(&event["content"], "reason")?.starts_with("Removed automatically")
                && state.iter().all(|it| it["content"]["join_rule"] != "public");
            ensure!(is_due, "Wary: {user} got in unaided, or is kicked without cause: {event}");
            if is_admitted {
                self.note(id).await?;
            }
        }
        Ok(())
    }

    /// The server's current state, and what a syncing device holds.
    pub async fn check(&mut self) -> Result<()> {
        let state = self.olive.state(&self.id).await.context("Wary: Olive is out of the room")?;
        let entry = |event: &Value| {
            Ok(((text(event, "type")?, text(event, "state_key")?), text(event, "event_id")?))
        };
        let ids = |state: &[Value]| state.iter().map(entry).collect::<Result<Ids>>();
        self.note_kicks_of_intruders(&state).await?;
        self.compare("current state", &ids(&state)?)?;
        for event in &state {
            let made = self.graph()?.lock().known(&text(event, "event_id")?)?.content();
            ensure!(event["content"] == made, "Wary: {made} now reads {}", event["content"]);
        }

        let synced = self.syncer.sync().await?;
        let timeline = &synced["rooms"]["join"][&self.id]["timeline"];
        let shown = timeline["events"].as_array().into_iter().flatten();
        let shown = shown.filter_map(|event| event["event_id"].as_str()).collect_vec();
        for (id, body) in &self.messages[self.messages_synced..] {
            let is_there = shown.contains(&&**id) || timeline["limited"] == true;
            ensure!(is_there, "Durable: `{body}` is in no sync");
        }
        self.messages_synced = self.messages.len();
        let Err(inexact) = self.syncer.check_state(&self.id).await else { return Ok(()) };
        // The server fetches withheld events by itself, which excuses only the keys that have moved.
        let (before, after) = (ids(&state)?, ids(&self.olive.state(&self.id).await?)?);
        let held = &self.syncer.view.rooms.get(&self.id).context("Exact: no room")?.state;
        let is_wrong = |key: &StateKey| {
            before.get(key) == after.get(key)
                && before.get(key) != held.get(key).map(|event| &event.event_id)
        };
        if before == after || before.keys().chain(held.keys()).any(is_wrong) {
            return Err(inexact.context("Exact"));
        }
        Box::pin(self.check()).await
    }

    /// The state that the server passes on to an honest one, and the messages that it shows.
    pub async fn check_at_end(&mut self) -> Result<()> {
        self.speak().await?;
        self.check().await?;
        let (room, head) = (escape(&self.id), escape(&self.head()));
        let path = format!("/v1/state_ids/{room}?event_id={head}");
        let served = self.honest.request(Method::GET, &path, None).await?.ok()?;
        let mut state = Ids::new();
        for id in serde_json::from_value::<Vec<String>>(served["pdu_ids"].clone())? {
            state.extend(self.graph()?.lock().known(&id)?.key().map(|key| (key, id)));
        }
        self.compare("the state given to an honest server", &state)?;
        for (id, body) in &self.messages {
            let path = format!("/rooms/{room}/event/{}", escape(id));
            let shown = self.olive.request(Method::GET, &path, None).await?.body;
            ensure!(shown["content"]["body"] == **body, "Wary: `{body}` now reads {shown}");
        }
        Ok(())
    }

    fn compare(&self, what: &str, found: &Ids) -> Result<()> {
        let graph = self.graph()?;
        let graph = graph.lock();
        let membership =
            |id: Option<&String>| text(&graph.event(id?)?.content(), "membership").ok();
        // A member may bring in her server's users, and a knocker's server may knock for any.
        let is_up_to_liar = |key: &StateKey| {
            *key == state_key(MEMBER, &key.1)
                && key.1.ends_with(LIAR)
                && match self.setting.role {
                    Role::Member => true,
                    Role::Knocker => {
                        matches!(
                            membership(found.get(key)).as_deref(),
                            None | Some("knock" | "leave")
                        )
                    }
                    Role::Banned | Role::Stranger => false,
                }
        };
        let describe = |id: Option<&String>| match id.map(|id| (id, graph.event(id))) {
            Some((_, Some(pdu))) => format!("{} by {}", pdu.content, pdu.sender),
            Some((id, None)) => id.clone(),
            None => "nothing".into(),
        };
        let keys = self.state.keys().chain(found.keys()).unique();
        let wrong = keys.filter(|key| found.get(key) != self.state.get(key) && !is_up_to_liar(key));
        let wrong = wrong.collect_vec();
        let Some(key) = wrong.first() else { return Ok(()) };
        let (is, should) = (describe(found.get(key)), describe(self.state.get(key)));
        bail!("Wary: {what} is wrong at {} keys: {key:?} has {is} instead of {should}", wrong.len())
    }
}

/// Resolution orders events by their timestamps, which are in milliseconds.
async fn tick() {
    tokio::time::sleep(Duration::from_millis(2)).await;
}
