//! Seeded histories that fork and merge, and seeded ways for them to arrive.

use std::{
    collections::{BTreeMap, HashSet},
    hash::BuildHasher,
    sync::Arc,
};

use halyard_model::StateKey;
use halyard_protocol::rooms::{Draft, ReceiveEvents};
use rand::{prelude::*, rngs::StdRng};
use ruma::{OwnedEventId, RoomVersionId};
use ruma_state_res::Event;
use rustc_hash::FxBuildHasher;
use serde_json::json;

use super::{History, draft, member};
use crate::{Conflict, Node, Resolver};

/// The first joins at the start of each random history.
pub const LOCAL_USERS: [&str; 3] = ["@ann:local.test", "@ben:local.test", "@cat:local.test"];
const REMOTE_USERS: [&str; 5] =
    ["@admin:a.test", "@mod:a.test", "@bob:b.test", "@eve:b.test", "@joe:c.test"];
/// The create event, the admin's join, power levels and join rules come before the first join.
const FIRST_JOIN: usize = 4;

impl History {
    /// About `length` events after a local user's join. Members, power levels, join rules and
    /// visibility change on competing branches, clocks are skewed, and some events are rejected.
    pub fn random(seed: u64, version: RoomVersionId, length: usize) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut history = Self::new(version, REMOTE_USERS[0]);
        history.append(member(LOCAL_USERS[0], LOCAL_USERS[0], "join"));
        for _ in 0..length {
            let parents = history.random_parents(rng);
            history.add_random(rng, parents);
        }
        history
    }

    /// Many short branches from one point, and then messages that each merge only a few of them.
    pub fn bushy(seed: u64, version: RoomVersionId) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut history = Self::random(seed, version, 0);
        for _ in 0..10 {
            history.add_random(rng, vec![history.last()]);
        }
        let (fork, mut tips) = (history.last(), Vec::new());
        for _ in 0..14 {
            let parent = tips.pop_if(|_| rng.random_bool(0.3)).unwrap_or_else(|| fork.clone());
            history.add_random(rng, vec![parent]);
            tips.push(history.last());
        }
        while tips.len() > 2 {
            tips.shuffle(rng);
            let merged = tips.split_off(tips.len() - rng.random_range(2..=3));
            let message = draft(REMOTE_USERS[0], "m.room.message", None, json!({}));
            tips.push(history.add(&Vec::from_iter(&merged), message));
        }
        history
    }

    /// The join, then the other events in shuffled batches with some repeats. With `gaps`, some
    /// batches overtake their parents, which arrive late.
    pub fn deliveries(&self, seed: u64, gaps: bool) -> Vec<ReceiveEvents> {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut deliveries = vec![self.join(&self.events[FIRST_JOIN])];
        let mut placed = HashSet::from([&self.events[FIRST_JOIN]]);
        let mut waiting = Vec::from_iter(&self.events[FIRST_JOIN + 1..]);
        while !waiting.is_empty() {
            let mut request = self.push(&[]);
            for _ in 0..(*[1, 1, 1, 2, 3, 8].choose(rng).expect("not empty")).min(waiting.len()) {
                let is_ready = |event: &OwnedEventId| {
                    self.references(event).all(|cited| {
                        placed.contains(cited) || self.events[..FIRST_JOIN].contains(cited)
                    })
                };
                let overtakes = gaps && rng.random_bool(0.15);
                let choices =
                    (0..waiting.len().min(6)).filter(|at| overtakes || is_ready(waiting[*at]));
                let event = waiting.remove(choices.choose(rng).expect("the oldest is ready"));
                if overtakes {
                    self.bridge_gap(&mut request, event);
                }
                request.events.push(self.signed(event));
                placed.insert(event);
            }
            request.events.shuffle(rng);
            deliveries.push(request);
            if rng.random_bool(0.05) {
                deliveries.extend(deliveries.choose(rng).cloned());
            }
        }
        deliveries
    }

    fn recent(&self) -> &[OwnedEventId] {
        &self.events[FIRST_JOIN.max(self.events.len().saturating_sub(12))..]
    }

    fn random_parents(&self, rng: &mut StdRng) -> Vec<OwnedEventId> {
        let recent = self.recent();
        match rng.random_range(0..10) {
            0..4 => vec![self.last()],
            4..7 => recent.sample(rng, 1).cloned().collect(),
            _ => {
                let count = rng.random_range(2..=5);
                recent.sample(rng, count).cloned().collect()
            }
        }
    }

    fn add_random(&mut self, rng: &mut StdRng, parents: Vec<OwnedEventId>) {
        let before = self.resolve(&parents);
        let ts = (self.events.len() as u64 + 10).saturating_add_signed(rng.random_range(-8..8));
        let may_fail = rng.random_bool(0.12);
        loop {
            let draft = self.random_draft(rng);
            // Auth events from elsewhere in the graph may be stale, or rejected ones.
            let mut cited = before.clone();
            if rng.random_bool(0.2) {
                let other = self.entry(self.recent().choose(rng).expect("not empty"));
                cited = other.after.clone();
                cited.extend(other.node.pdu.key().map(|key| (key, other.node.id().clone())));
            }
            // Ruma's resolution, which is the reference, would drop a join that cites no join rules.
            let has_rules = cited.contains_key(&StateKey::new("m.room.join_rules", ""));
            if !has_rules && draft.content.as_str().contains(r#""join""#) {
                continue;
            }
            let event = self.make(&draft, &parents, &self.auth_events(&draft, &cited), ts);
            if may_fail || rng.random_bool(0.01) || !self.judge(event.clone(), &before).rejected() {
                self.record(event, before);
                return;
            }
        }
    }

    fn random_draft(&self, rng: &mut StdRng) -> Draft {
        let users = [REMOTE_USERS.as_slice(), &LOCAL_USERS].concat();
        let pick =
            |rng: &mut StdRng, choices: &[&'static str]| *choices.choose(rng).expect("not empty");
        let (sender, target) = (pick(rng, &users), pick(rng, &users[1..]));
        let setting = |kind: &str, content| draft(sender, kind, Some(""), content);
        match rng.random_range(0..20) {
            0..3 => member(sender, sender, "join"),
            3 => member(target, target, pick(rng, &["leave", "knock"])),
            4..8 => member(sender, target, pick(rng, &["invite", "leave", "leave", "ban"])),
            8..12 => {
                let level = |user| (user, *[0, 50, 50, 75].choose(rng).expect("not empty"));
                self.power_levels(sender, &Vec::from_iter(users.into_iter().map(level)))
            }
            12..14 => {
                let rule = pick(rng, &["public", "public", "invite", "knock"]);
                setting("m.room.join_rules", json!({ "join_rule": rule }))
            }
            14..16 => {
                let visibility = pick(rng, &["world_readable", "shared", "invited", "joined"]);
                setting("m.room.history_visibility", json!({ "history_visibility": visibility }))
            }
            16..18 => setting("m.room.topic", json!({ "topic": rng.random::<u16>().to_string() })),
            _ => {
                let content =
                    json!({ "msgtype": "m.text", "body": rng.random::<u16>().to_string() });
                draft(sender, "m.room.message", None, content)
            }
        }
    }
}

/// Ignores the auth rules: by a hash of the whole conflict, it picks any candidate for a key, or
/// none. Whatever relies on resolution being given must work with it.
pub struct ArbitraryResolver;

impl Resolver for ArbitraryResolver {
    fn resolve(&self, conflict: &Conflict) -> Result<Vec<Arc<Node>>, String> {
        let hash = |event: &Arc<Node>| FxBuildHasher.hash_one(event.id());
        let salt = conflict.candidates.iter().map(hash).fold(0, u64::wrapping_add);
        let mut winners = BTreeMap::new();
        let mut candidates = conflict.candidates.to_vec();
        candidates.sort_by_key(|event| hash(event) ^ salt);
        for event in candidates.into_iter().filter(|event| !(hash(event) ^ salt).is_multiple_of(5))
        {
            winners.insert(event.pdu.key(), event);
        }
        Ok(winners.into_values().collect())
    }
}
