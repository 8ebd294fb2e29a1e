//! Plays one forked room. Its changes are made one at a time, so that the oracle knows the order
//! in which the server met them, and each becomes a version in the room's history.
//!
//! Only the server's dummy events come unasked. The oracle admits one as soon as a remote server has
//! it, or a local event cites it. It changes the tips, and is owed to no device.

mod bulk;
mod oracle;
mod saved;
mod setup;
mod shapes;

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use anyhow::{Context, Result};
use itertools::Itertools;
use oracle::{Fate, Oracle, is_joined};
use parking_lot::Mutex;
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
pub use saved::SavedRoom;
use serde_json::{Value, json};
pub use setup::Cast;
use tokio::sync::mpsc;

use super::{
    world::{Room, World},
    writer::record_message,
};
use crate::{
    Device, Draft, MEMBER, Pdu, Refusal, RemoteServer,
    checks::{Commit, Promise, Shown},
    clock::{self, Micros},
    remote::graph::{Graph, MAX_PARENTS},
    report::Counter,
    stamp::Stamp,
    text,
    workload::{Action, Forks, Write},
};

/// How many of the latest events a new branch may start from.
const FORK_DEPTH: usize = 8;
/// Larger rooms are compared with `/state` only at the end.
const CHEAP_STATE_KEYS: usize = 1000;

pub struct Job {
    pub write: Write,
    pub stamp: Stamp,
}

pub struct Actor {
    world: Arc<World>,
    pub index: usize,
    pub cast: Cast,
    servers: Vec<RemoteServer>,
    /// A remote user with full power, whose events pass the auth rules on every branch.
    boss: String,
    /// Remote users that were joined when the room was set up.
    members: Vec<String>,
    graph: Arc<Mutex<Graph>>,
    oracle: Oracle,
    dummy_events: mpsc::UnboundedReceiver<Arc<Pdu>>,
    recent: VecDeque<String>,
    /// What each bulk change starts from.
    prepared: HashMap<usize, bulk::Prepared>,
    rng: StdRng,
    serial: usize,
    /// When the room would be ready for its next write, if the oracle took no time.
    free_at: Micros,
}

impl Actor {
    pub async fn play(mut self, mut jobs: mpsc::Receiver<Job>) -> Result<()> {
        let mut agrees = true;
        while let Some(Job { write, mut stamp }) = self.next_job(&mut jobs).await? {
            // Waiting for the server's answers counts as latency; waiting for the oracle does not.
            self.free_at = self.free_at.max(stamp.scheduled);
            stamp.scheduled = clock::now() - (self.free_at - stamp.scheduled);
            let done = match write.action {
                Action::Message => self.message(stamp, write.bytes).await,
                Action::Bulk(index) => self.bulk(index, stamp).await,
                _ => self.random_shape().await,
            };
            done.with_context(|| format!("playing {:?} in {}", write.action, self.room().id()))?;
            let is_cheap = self.oracle.current.len() <= CHEAP_STATE_KEYS;
            if agrees && is_cheap && write.action == Action::Fork {
                agrees = self.check_current_state().await?;
            }
        }
        if agrees {
            self.check_current_state().await?;
        }
        Ok(())
    }

    async fn next_job(&mut self, jobs: &mut mpsc::Receiver<Job>) -> Result<Option<Job>> {
        loop {
            tokio::select! {
                biased;
                Some(dummy) = self.dummy_events.recv() => self.merge_by(dummy)?,
                job = jobs.recv() => return Ok(job),
            }
        }
    }

    /// For a dummy event between two changes. It makes a version only if the tips then resolve
    /// differently, as they may if it does not cite them all.
    fn merge_by(&mut self, dummy: Arc<Pdu>) -> Result<()> {
        if self.admit_dummies([dummy])? == 0 {
            return Ok(());
        }
        let deltas = tokio::task::block_in_place(|| self.oracle.resolve(&self.graph.lock()))?;
        if !deltas.is_empty() {
            let (started, acked) = (clock::now(), clock::now());
            let commit = Commit { started, acked, deltas, ..Commit::default() };
            self.room().record.history.write().push(commit);
        }
        Ok(())
    }

    /// Gives the oracle `known`, and all that the remote servers have got.
    fn admit_dummies(&mut self, known: impl IntoIterator<Item = Arc<Pdu>>) -> Result<usize> {
        let heard =
            known.into_iter().chain(std::iter::from_fn(|| self.dummy_events.try_recv().ok()));
        let admitted = self.oracle.admit_dummies(&mut self.graph.lock(), heard)?;
        self.world.stats.local().count(Counter::DummyEvents, admitted);
        Ok(admitted)
    }

    fn room(&self) -> &Room {
        &self.world.rooms[self.index]
    }

    fn settings(&self) -> &Forks {
        self.world.plan.group_of(self.index).forks.as_ref().expect("actors play forked rooms")
    }

    fn server_of(&self, user: &str) -> &RemoteServer {
        let found =
            self.servers.iter().find(|server| user.ends_with(&format!(":{}", server.name())));
        found.expect("remote users are named after the room's servers")
    }

    fn tips(&self) -> Vec<String> {
        self.oracle.tips.iter().take(MAX_PARENTS).cloned().collect()
    }

    fn random_tip(&mut self) -> String {
        self.tips().choose(&mut self.rng).expect("a room has a tip").clone()
    }

    /// Tells a wrong resolution from a wrong sync: does the server's own `/state` match the oracle?
    async fn check_current_state(&self) -> Result<bool> {
        let mut theirs = HashMap::new();
        for event in self.cast.admin.state(self.room().id()).await? {
            theirs.insert(
                (text(&event, "type")?, text(&event, "state_key")?),
                text(&event, "event_id")?,
            );
        }
        let ours = &self.oracle.current;
        let keys = ours.keys().map(Arc::as_ref).chain(theirs.keys());
        let mut pairs = keys.map(|key| {
            (key, theirs.get(key).map(String::as_str), ours.get(key).map(|pdu| pdu.id.as_str()))
        });
        let Some((key, theirs, ours)) = pairs.find(|(_, theirs, ours)| theirs != ours) else {
            return Ok(true);
        };
        let (room, tips) = (self.room().id(), &self.oracle.tips);
        let detail =
            format!("{room}: /state has {theirs:?} for {key:?}, but {tips:?} resolve to {ours:?}");
        self.world.stats.violated(Promise::Exact.broken(detail));
        Ok(false)
    }

    async fn message(&mut self, stamp: Stamp, bytes: usize) -> Result<()> {
        let (world, content) = (self.world.clone(), stamp.message(bytes));
        let room = &world.rooms[self.index];
        let local_share = self.settings().local_messages.0;
        if self.rng.random_bool(local_share) {
            let started = self.begin();
            let send = self.cast.admin.send(room.id(), "m.room.message", content);
            let id = record_message(&world, room, stamp, send).await?;
            return self.adopt(started, &id).await;
        }
        let tip = self.random_tip();
        let pdu = self.build(Draft::new(&self.boss, "m.room.message", content).after([tip]))?;
        let started = self.begin();
        let send =
            async { self.transmit(std::slice::from_ref(&pdu)).await.map(|()| pdu.id.to_string()) };
        record_message(&world, room, stamp, send).await?;
        self.commit(started, clock::now(), &[pdu], Fate::Accepted, false)
    }

    fn build(&self, draft: Draft) -> Result<Arc<Pdu>> {
        self.server_of(&draft.sender).build_in(&mut self.graph.lock(), &draft)
    }

    /// Sends events of one server, which must all be taken.
    async fn transmit(&self, pdus: &[Arc<Pdu>]) -> Result<()> {
        let ids = pdus.iter().map(|pdu| pdu.id.as_str()).collect_vec();
        self.server_of(pdus[0].sender.as_str()).deliver(self.room().id(), &ids).await
    }

    /// Builds and delivers a remote event, whatever becomes of it. Returns its id.
    async fn remote(&mut self, draft: Draft) -> Result<String> {
        let pdu = self.build(draft)?;
        let fate = self.oracle.foresee(&self.graph.lock(), &pdu);
        let started = self.begin();
        if fate == Fate::Accepted {
            self.transmit(std::slice::from_ref(&pdu)).await?;
        } else {
            // Servers differ in whether they report a refusal.
            self.server_of(pdu.sender.as_str())
                .transaction(vec![json!(pdu.json)], Vec::new())
                .await?;
        }
        let id = pdu.id.to_string();
        self.commit(started, clock::now(), &[pdu], fate, false)?;
        Ok(id)
    }

    /// Delivers only a branch's last event. The server must fetch the rest and commit them as one.
    async fn deliver_whole(&mut self, branch: &[Arc<Pdu>]) -> Result<()> {
        let started = self.begin();
        self.transmit(&branch[branch.len() - 1..]).await?;
        self.world.stats.local().count(Counter::WithheldEvents, branch.len() - 1);
        self.commit(started, clock::now(), branch, Fate::Accepted, false)
    }

    /// Has a local user try to set state. The auth rules may well refuse.
    async fn local(&mut self, device: &Device, draft: Draft) -> Result<()> {
        let (room, key) = (self.room().id(), draft.state_key.unwrap_or_default());
        let started = self.begin();
        let id = match device.set_state(room, &draft.kind, &key, draft.content).await {
            // State has no transaction id, so a retry can be refused because the first try worked.
            Err(error) if Refusal::status_of(&error) == Some(403) => {
                let state = self.cast.admin.state(room).await?;
                let is_ours = |event: &&Value| {
                    event["type"] == *draft.kind
                        && event["state_key"] == *key
                        && event["sender"] == *draft.sender
                };
                match state.iter().find(is_ours).map(|event| text(event, "event_id")).transpose()? {
                    Some(id) => id,
                    None => return self.commit(started, clock::now(), &[], Fate::Rejected, false),
                }
            }
            id => id?,
        };
        self.adopt(started, &id).await
    }

    /// Learns how the server built a local event, and any that a retry or a merge left before it.
    async fn adopt(&mut self, started: Micros, id: &str) -> Result<()> {
        let acked = clock::now();
        let mut unseen = Vec::new();
        // A write that changes nothing is answered with the current event, however old.
        let key = self.graph.lock().event(id).and_then(|pdu| pdu.key());
        let is_current =
            key.and_then(|key| self.oracle.current.get(&key)).is_some_and(|pdu| pdu.id == id);
        let mut next = Some(id.to_owned()).filter(|id| !is_current && !self.oracle.has_seen(id));
        while let Some(id) = next {
            let pdu = self.servers[0].pdu(self.room().id(), &id).await?;
            self.oracle.check_parents(&pdu)?;
            next = pdu
                .prev_events
                .iter()
                .map(ToString::to_string)
                .find(|id| !self.oracle.has_seen(id));
            unseen.insert(0, pdu);
        }
        let (dummies, unseen): (Vec<_>, Vec<_>) =
            unseen.into_iter().partition(|pdu| pdu.is_dummy());
        self.admit_dummies(dummies)?;
        self.commit(started, acked, &unseen, Fate::Accepted, unseen.len() > 1)
    }

    /// From now until the commit, responses wait to be judged.
    fn begin(&self) -> Micros {
        *self.room().record.history.write().open_since.insert(clock::now())
    }

    fn commit(
        &mut self,
        started: Micros,
        acked: Micros,
        pdus: &[Arc<Pdu>],
        fate: Fate,
        has_steps: bool,
    ) -> Result<()> {
        self.free_at += acked - started;
        self.admit_dummies([])?;
        let graph = self.graph.clone();
        let mut graph = graph.lock();
        let mut counts = vec![Counter::Writes];
        let mut timeline = Vec::new();
        for pdu in pdus {
            let tips_before = self.oracle.tips.len();
            self.oracle.admit(&graph, pdu, fate)?;
            counts.extend(match fate {
                Fate::Rejected => Some(Counter::Rejections),
                Fate::SoftFailed => Some(Counter::SoftFailures),
                Fate::Accepted if self.oracle.tips.len() > tips_before => Some(Counter::Forks),
                Fate::Accepted => (pdu.prev_events.len() > 1).then_some(Counter::Merges),
            });
            if fate == Fate::Accepted {
                timeline.push(self.shown(&graph, pdu)?);
            }
            let citing = self.oracle.admit_dummies(&mut graph, [])?;
            counts.extend(std::iter::repeat_n(Counter::DummyEvents, citing));
        }
        if let Some(last) = timeline.last() {
            self.recent.push_front(last.event_id.clone());
            self.recent.truncate(FORK_DEPTH);
        }

        // Other rooms' answers must not wait for this thread meanwhile.
        let deltas = tokio::task::block_in_place(|| self.oracle.resolve(&graph))?;
        let is_exposed = |user: &str| self.cast.exposed.iter().any(|device| device.user_id == user);
        for ((kind, key), fact) in &deltas {
            let is_old = |id: &str| pdus.len() == 1 && pdus[0].id != id;
            counts.extend(match fact {
                None => Some(Counter::Deletions),
                Some(fact) => is_old(&fact.event_id).then_some(Counter::Reversions),
            });
            counts.extend(
                (kind == MEMBER && is_exposed(key)).then_some(Counter::OwnMembershipChanges),
            );
        }
        self.world.stats.saw_tips(self.oracle.tips.len());
        counts.into_iter().for_each(|counter| self.world.stats.local().count(counter, 1));

        let mut history = self.room().record.history.write();
        if fate != Fate::Accepted {
            history.refused.extend(pdus.iter().map(|pdu| pdu.id.to_string()));
        }
        history.push(Commit { started, acked, deltas, timeline, has_steps });
        history.open_since = None;
        Ok(())
    }

    fn shown(&self, graph: &Graph, pdu: &Pdu) -> Result<Shown> {
        let own_state = &graph.placement(pdu.id.as_str())?.before;
        let is_private = self.world.plan.has_private_history(self.index);
        let users = self.cast.exposed.iter().map(|device| &device.user_id);
        Ok(Shown {
            event_id: pdu.id.to_string(),
            is_message: pdu.state_key.is_none(),
            hidden_from: users
                .filter(|user| is_private && !is_joined(own_state, user))
                .cloned()
                .collect(),
        })
    }
}
