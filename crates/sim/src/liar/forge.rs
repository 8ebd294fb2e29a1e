//! The liar's events, and the states that it claims. No IO happens here.
//!
//! It knows every event of the room, which is more than a real one could. It signs only as itself.

use std::sync::Arc;

use anyhow::Result;
use itertools::Itertools;
use rand::{RngExt, seq::IndexedRandom};
use ruma::CanonicalJsonValue;
use serde_json::json;

use super::{
    LIAR,
    moves::Liar,
    room::{HANA, MALLORY, POWER_LEVELS, now},
};
use crate::{Draft, MEMBER, Pdu, remote::graph::State, state_key};

const HOUR_MS: u64 = 3_600_000;

impl Liar {
    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).expect("there is a choice").clone()
    }

    /// The honest events and its own.
    pub fn all_events(&self) -> Vec<String> {
        [&self.room.events[..], &self.forged].concat()
    }

    pub fn any_event(&mut self) -> String {
        self.pick(&self.all_events())
    }

    pub fn state_after(&self, id: &str) -> Result<State> {
        self.room.graph()?.lock().state_after([id])
    }

    pub fn pdu(&self, id: &str) -> Result<Arc<Pdu>> {
        self.room.graph()?.lock().known(id).cloned()
    }

    /// An event after which the auth rules let one of its users in, or have.
    pub fn foothold(&mut self) -> Result<String> {
        self.foothold_among(self.all_events())
    }

    pub fn foothold_among(&mut self, events: Vec<String>) -> Result<String> {
        let mut footholds = Vec::new();
        for id in events {
            let state = self.state_after(&id)?;
            if !own_users(&state, "join").is_empty() || join_rule(&state) != "invite" {
                footholds.push(id);
            }
        }
        // The latest are the likeliest to pass against current state too.
        let skipped = if self.rng.random() { footholds.len().saturating_sub(3) } else { 0 };
        Ok(self.pick(&footholds[skipped..]))
    }

    /// An honest event after which anyone could join.
    pub fn public_past(&mut self) -> Result<String> {
        let mut public = Vec::new();
        for id in &self.room.events {
            public.extend((join_rule(&self.state_after(id)?) == "public").then(|| id.clone()));
        }
        Ok(self.pick(&public))
    }

    pub fn new_user(&self) -> String {
        format!("@friend{}:{LIAR}", self.forged.len())
    }

    /// Something that the state after `base` allows, if it allows anything.
    pub fn harmless(&mut self, base: &str) -> Result<Draft> {
        let state = self.state_after(base)?;
        Ok(match (&own_users(&state, "invite")[..], &own_users(&state, "join")[..]) {
            ([invited, ..], _) => Draft::join(invited),
            ([], []) if join_rule(&state) == "knock" => {
                Draft::member(&self.new_user(), &self.new_user(), "knock")
            }
            ([], []) => Draft::join(&self.new_user()),
            ([], joined) => Draft::message(&self.pick(joined), "hello"),
        })
    }

    /// Something that she has no right to do now, though the state after `base` may allow it.
    pub fn harmful(&mut self, base: &str) -> Result<Draft> {
        let state = self.state_after(base)?;
        let Some(sender) = own_users(&state, "join").pop() else { return self.harmless(base) };
        let levels = state.get(&state_key(POWER_LEVELS, ""));
        let mut levels = levels.map_or(json!({}), |levels| levels.content());
        levels["users"][self.new_user()] = 50.into();
        let (message, _) = self.pick(&self.room.messages.clone());
        let visibility = json!({"history_visibility": "world_readable"});
        let drafts = [
            Draft::member(&sender, &self.new_user(), "invite"),
            Draft::member(&sender, &self.new_user(), "invite"),
            Draft::new(&sender, "m.room.redaction", json!({"redacts": message})),
            Draft::new(&sender, "m.room.redaction", json!({"redacts": message})),
            Draft::state(&sender, POWER_LEVELS, "", levels),
            Draft::state(&sender, "m.room.name", "", json!({"name": "hers"})),
            Draft::state(&sender, "m.room.topic", "", json!({"topic": "hers"})),
            Draft::state(&sender, "m.room.history_visibility", "", visibility),
            Draft::state(&sender, "m.room.server_acl", "", json!({"allow": [LIAR]})),
            Draft::join_rule(&sender, "public"),
            Draft::member(&sender, HANA, "ban"),
            Draft::member(&sender, "@troll:honest.test", "leave"),
            Draft::join(MALLORY),
        ];
        Ok(self.pick(&drafts))
    }

    /// Signs an event with any parents, whose auth events come from the state after `base`.
    pub fn forge(&mut self, draft: Draft, base: &str, parents: &[String]) -> Result<String> {
        self.forge_citing(draft, base, parents, None)
    }

    /// The same, with any event as its only auth event.
    pub fn forge_citing(
        &mut self,
        draft: Draft,
        base: &str,
        parents: &[String],
        auth: Option<&str>,
    ) -> Result<String> {
        let timestamp = Some(self.pick(&[now(), now(), now() - HOUR_MS, now() + HOUR_MS]));
        let graph = self.room.graph()?;
        let mut graph = graph.lock();
        let redacts = draft.content["redacts"].as_str().map(CanonicalJsonValue::from);
        let (mut event, _) = graph.template(&Draft { timestamp, ..draft.after([base]) })?;
        let parents = parents.iter().unique().map(|id| id.as_str().into()).collect();
        event.insert("prev_events".into(), CanonicalJsonValue::Array(parents));
        event.extend(
            auth.map(|id| ("auth_events".into(), CanonicalJsonValue::Array(vec![id.into()]))),
        );
        if !graph.rules.redaction.content_field_redacts {
            event.extend(redacts.map(|target| ("redacts".into(), target)));
        }
        // Two forgeries that are otherwise alike would be one event, or not, by the clock.
        event.insert("depth".into(), ruma::UInt::try_from(self.all_events().len())?.into());
        let pdu = self.server.sign_event(&mut graph, event)?;
        graph.place(&pdu)?;
        self.forged.push(pdu.id.to_string());
        Ok(pdu.id.to_string())
    }

    /// A state that never was: some past one, with keys left out, and others from anywhere.
    /// It holds the auth events of `plausible`, so that those events pass against it.
    pub fn false_state(&mut self, plausible: &[String]) -> Result<State> {
        let start = if self.rng.random() { self.room.head() } else { self.any_event() };
        let kept = self.pick(&[0.0, 0.5, 0.9, 1.0]);
        let mut events = self.state_after(&start)?.values().cloned().collect_vec();
        events.retain(|_| self.rng.random_bool(kept));
        let mut added = vec![self.room.events[0].clone()];
        added.extend((0..self.rng.random_range(0..4)).map(|_| self.any_event()));
        for id in plausible {
            added.extend(self.pdu(id)?.auth_events.iter().map(ToString::to_string));
        }
        for id in added {
            events.push(self.pdu(&id)?);
        }
        Ok(events.into_iter().filter_map(|pdu| Some((Arc::new(pdu.key()?), pdu))).collect())
    }
}

pub fn own_users(state: &State, membership: &str) -> Vec<String> {
    let own = state.iter().filter(|(key, _)| key.0 == MEMBER && key.1.ends_with(LIAR));
    let own = own.filter(|(_, pdu)| pdu.content()["membership"] == membership);
    own.map(|(key, _)| key.1.clone()).collect()
}

fn join_rule(state: &State) -> String {
    let rules = state.get(&state_key("m.room.join_rules", ""));
    rules.and_then(|pdu| crate::text(&pdu.content(), "join_rule").ok()).unwrap_or("invite".into())
}
