//! The shapes of fork that a workload draws from.
//!
//! A shape only aims at an effect. It often starts from an older event and meets what earlier
//! shapes left unmerged, so what really happens is for the oracle to say.

use anyhow::Result;
use rand::{RngExt, seq::IndexedRandom};
use serde_json::{Value, json};

use super::{Actor, Fate, is_joined};
use crate::{
    Device, Draft, MEMBER,
    checks::FILTERED_TYPE,
    clock, state_key,
    workload::{Series, Shape},
};

const POWER_LEVELS: &str = "m.room.power_levels";
const MODERATOR_LEVEL: i64 = 50;
/// Notes draw on this many state keys, so that branches conflict.
const NOTE_KEYS: usize = 24;
const MOST_TIPS_AT_ONCE: usize = 30;
const LONGEST_WITHHELD: usize = 24;

impl Actor {
    pub(super) async fn random_shape(&mut self) -> Result<()> {
        let shapes = self.settings().shapes.clone();
        match shapes.choose(&mut self.rng).expect("the workload was checked") {
            Shape::SideBranch => self.side_branch().await,
            Shape::Merge => self.merge().await.map(drop),
            Shape::Reversion => self.reversion().await,
            Shape::Deletion => self.deletion().await,
            Shape::ManyTips => self.many_tips().await,
            Shape::Withheld => self.withheld().await,
            Shape::SoftFailure => self.soft_failure().await,
            Shape::Local => self.local_change().await,
            Shape::State => self.state_on_one_tip().await,
        }
    }

    /// `base <- {a message, a join}`
    async fn side_branch(&mut self) -> Result<()> {
        let base = self.base().await?;
        let user = self.newcomer();
        self.remote(Draft::join(&user).after([&base])).await?;
        self.remote(Draft::message(&self.boss, "main line").after([&base])).await.map(drop)
    }

    /// Cites every tip, and reopens the room if an earlier shape closed it.
    async fn merge(&mut self) -> Result<String> {
        let draft = match self.content("m.room.join_rules")["join_rule"].as_str() {
            Some("public") => Draft::message(&self.boss, "merge"),
            _ => Draft::join_rule(&self.boss, "public"),
        };
        self.remote(draft.after(self.tips())).await
    }

    /// `base <- {a moderator kicks someone or sets a note, the boss demotes the moderator}`
    async fn reversion(&mut self) -> Result<()> {
        let (moderator, base) = self.appoint().await?;
        let act = match self.victim().filter(|_| self.rng.random_bool(0.7)) {
            Some(victim) => Draft::member(&moderator, &victim, self.pick(&["leave", "ban"])),
            None => self.note(&moderator),
        };
        self.remote(act.after([&base])).await?;
        self.remote(self.with_moderator(None).after([&base])).await.map(drop)
    }

    /// `base <- {someone joins, the boss makes the room invite-only}`
    async fn deletion(&mut self) -> Result<()> {
        let base = self.merge().await?;
        let outside = |device: &&Device| !is_joined(&self.oracle.current, &device.user_id);
        let outsider = self.cast.exposed.iter().find(outside).cloned();
        if let Some(device) = outsider.filter(|_| self.rng.random()) {
            self.local(&device, Draft::join(&device.user_id)).await?;
        } else {
            let user = self.newcomer();
            self.remote(Draft::join(&user).after([&base])).await?;
        }
        self.remote(Draft::join_rule(&self.boss, "invite").after([&base])).await.map(drop)
    }

    /// `base <- {note, note, …}`, sometimes with more tips than one event can cite.
    async fn many_tips(&mut self) -> Result<()> {
        let base = self.base().await?;
        let most = self.pick(&[4, 4, 8, MOST_TIPS_AT_ONCE]);
        for _ in 0..self.rng.random_range(2..=most) {
            let note = self.note(&self.boss.clone());
            self.remote(note.after([&base])).await?;
        }
        Ok(())
    }

    /// `base <- … <- last`, of which only `last` is sent. All are the boss's, since the
    /// specification leaves open which current state a fetched event is soft-failed against.
    async fn withheld(&mut self) -> Result<()> {
        let mut parent = self.base().await?;
        let boss = self.boss.clone();
        let mut branch = Vec::new();
        for _ in 0..self.rng.random_range(2..=LONGEST_WITHHELD) {
            let draft = match self.rng.random_range(0..3) {
                0 => Draft::message(&boss, "withheld"),
                1 => self.rename(&boss),
                _ => self.note(&boss),
            };
            let pdu = self.build(draft.after([parent]))?;
            parent = pdu.id.to_string();
            branch.push(pdu);
        }
        self.deliver_whole(&branch).await
    }

    /// `base <- {the boss bans a moderator, the moderator acts <- the boss speaks}`
    async fn soft_failure(&mut self) -> Result<()> {
        let (moderator, base) = self.appoint().await?;
        self.remote(Draft::member(&self.boss, &moderator, "ban").after([&base])).await?;
        let act = if self.rng.random() {
            self.note(&moderator)
        } else {
            Draft::message(&moderator, "banned")
        };
        let failed = self.remote(act.after([&base])).await?;
        if self.rng.random_bool(0.7) {
            self.remote(Draft::message(&self.boss, "after a soft failure").after([failed])).await?;
        }
        Ok(())
    }

    /// A local user joins, leaves, is renamed, kicked or unbanned, or the admin sets a note.
    async fn local_change(&mut self) -> Result<()> {
        let admin = self.cast.admin.clone();
        let chosen = self.cast.exposed.choose(&mut self.rng).cloned();
        let Some(device) = chosen.filter(|_| self.rng.random_bool(0.8)) else {
            let note = self.note(&admin.user_id);
            return self.local(&admin, note).await;
        };
        let user = &device.user_id;
        let member = self.oracle.current.get(&state_key(MEMBER, user)).map(|pdu| pdu.content());
        match (member.unwrap_or_default()["membership"].as_str(), self.rng.random_range(0..4)) {
            (Some("join"), 0) => self.local(&device, Draft::member(user, user, "leave")).await,
            (Some("join"), 1) | (Some("ban"), _) => {
                self.local(&admin, Draft::member(&admin.user_id, user, "leave")).await
            }
            _ => {
                let join = self.rename(user);
                self.local(&device, join).await
            }
        }
    }

    /// A note that merges nothing, and is timed.
    async fn state_on_one_tip(&mut self) -> Result<()> {
        let (note, tip) = (self.note(&self.boss.clone()), self.random_tip());
        let pdus = [self.build(note.after([tip]))?];
        let started = self.begin();
        self.transmit(&pdus).await?;
        let series = Series::AcceptState { group: self.room().record.group };
        self.world.stats.local().time_since(series, started);
        self.commit(started, clock::now(), &pdus, Fate::Accepted, false)
    }

    /// Where a fork starts: a fresh merge, or one of the latest events.
    async fn base(&mut self) -> Result<String> {
        if self.rng.random_bool(0.4) {
            return self.merge().await;
        }
        Ok(self.recent[self.rng.random_range(0..self.recent.len())].clone())
    }

    /// Has a newcomer join and be made moderator. Returns the user, and the event that did it.
    async fn appoint(&mut self) -> Result<(String, String)> {
        let (base, user) = (self.merge().await?, self.newcomer());
        let join = self.remote(Draft::join(&user).after([base])).await?;
        let promotion = self.remote(self.with_moderator(Some(&user)).after([join])).await?;
        Ok((user, promotion))
    }

    /// The current power levels, with this moderator and no other.
    fn with_moderator(&self, moderator: Option<&str>) -> Draft {
        let mut levels = self.content(POWER_LEVELS);
        if let Some(users) = levels["users"].as_object_mut() {
            users.retain(|_, level| *level != MODERATOR_LEVEL);
            users.extend(moderator.map(|user| (user.to_owned(), MODERATOR_LEVEL.into())));
        }
        Draft::state(&self.boss, POWER_LEVELS, "", levels)
    }

    fn victim(&mut self) -> Option<String> {
        if self.rng.random() {
            self.cast.exposed.choose(&mut self.rng).map(|device| device.user_id.clone())
        } else {
            self.members.choose(&mut self.rng).cloned()
        }
    }

    fn note(&mut self, sender: &str) -> Draft {
        self.serial += 1;
        let kind = self.pick(&[FILTERED_TYPE, "org.halyard.sim.topic"]);
        let key = self.rng.random_range(0..NOTE_KEYS).to_string();
        Draft::state(sender, kind, &key, json!({"serial": self.serial}))
    }

    fn rename(&mut self, user: &str) -> Draft {
        self.serial += 1;
        let content = json!({"membership": "join", "displayname": format!("Name {}", self.serial)});
        Draft::state(user, MEMBER, user, content)
    }

    fn content(&self, kind: &str) -> Value {
        self.oracle.current.get(&state_key(kind, "")).map(|pdu| pdu.content()).unwrap_or_default()
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.random_range(0..choices.len())]
    }
}
