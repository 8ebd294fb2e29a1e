//! What the server must make of each event that it is given: its tips, and its current state.
//!
//! Follows the specification's steps on the remote servers' own record. No IO happens here.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use anyhow::{Result, bail, ensure};
use imbl::ordmap::DiffItem;
use ruma_state_res::Event;

use crate::{
    MEMBER, Pdu, StateKey,
    checks::Fact,
    remote::graph::{Graph, State},
    state_key,
};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fate {
    Accepted,
    /// Fails the auth rules against current state. It stays in the graph, unseen.
    SoftFailed,
    /// Fails them against its own state.
    Rejected,
}

pub struct Oracle {
    pub tips: BTreeSet<String>,
    pub current: State,
    /// The fate of every event given since the room was set up.
    fates: HashMap<String, Fate>,
    /// The server's dummy events that cite an event which has yet to be admitted.
    early_dummies: Vec<Arc<Pdu>>,
}

impl Oracle {
    /// For a room whose history so far is a line that ends at `head`.
    pub fn new(graph: &Graph, head: &str) -> Result<Self> {
        let (tips, fates) = ([head.to_owned()].into(), [(head.to_owned(), Fate::Accepted)].into());
        Ok(Self { tips, current: graph.state_after([head])?, fates, early_dummies: Vec::new() })
    }

    pub fn has_seen(&self, id: &str) -> bool {
        self.fates.contains_key(id)
    }

    pub fn foresee(&self, graph: &Graph, pdu: &Pdu) -> Fate {
        if pdu.rejected() {
            Fate::Rejected
        } else if graph.authorize(pdu, &self.current).is_err() {
            Fate::SoftFailed
        } else {
            Fate::Accepted
        }
    }

    /// Updates the tips. An accepted event replaces its parents, and theirs if they were refused.
    pub fn admit(&mut self, graph: &Graph, pdu: &Pdu, fate: Fate) -> Result<()> {
        self.fates.insert(pdu.id.to_string(), fate);
        if fate != Fate::Accepted {
            return Ok(());
        }
        let mut cited: Vec<_> = pdu.prev_events.iter().collect();
        while let Some(id) = cited.pop() {
            self.tips.remove(id.as_str());
            if self.was_refused(id.as_str()) {
                cited.extend(&graph.known(id.as_str())?.prev_events);
            }
        }
        self.tips.insert(pdu.id.to_string());
        Ok(())
    }

    /// Of an event that the server made. By citing a refused event it would bring that into the
    /// state, and an oracle that went along would take the wrong state for right.
    pub fn check_parents(&self, pdu: &Pdu) -> Result<()> {
        let refused = pdu.prev_events.iter().find(|id| self.was_refused(id.as_str()));
        refused.map_or(Ok(()), |id| {
            bail!("the server's {} cites {id}, which it had to refuse", pdu.id)
        })
    }

    fn was_refused(&self, id: &str) -> bool {
        self.fates.get(id).is_some_and(|fate| *fate != Fate::Accepted)
    }

    /// Admits the server's dummy events, each once and after its parents. Returns how many it did.
    pub fn admit_dummies(
        &mut self,
        graph: &mut Graph,
        heard: impl IntoIterator<Item = Arc<Pdu>>,
    ) -> Result<usize> {
        let (mut all, mut admitted) = (std::mem::take(&mut self.early_dummies), 0);
        all.extend(heard);
        all.sort_by_key(|pdu| pdu.depth);
        for pdu in all {
            if !pdu.prev_events.iter().all(|parent| self.has_seen(parent.as_str())) {
                self.early_dummies.push(pdu);
            } else if !self.has_seen(pdu.id.as_str()) {
                graph.place(&pdu)?;
                ensure!(!pdu.rejected(), "the auth rules reject the dummy event {}", pdu.id);
                self.check_parents(&pdu)?;
                self.admit(graph, &pdu, Fate::Accepted)?;
                admitted += 1;
            }
        }
        Ok(admitted)
    }

    /// Resolves the tips, and gives the keys at which current state changed.
    pub fn resolve(&mut self, graph: &Graph) -> Result<Vec<(StateKey, Option<Fact>)>> {
        let resolved = graph.state_after(&self.tips)?;
        let deltas = deltas(&self.current, &resolved);
        self.current = resolved;
        Ok(deltas)
    }
}

pub fn deltas(old: &State, new: &State) -> Vec<(StateKey, Option<Fact>)> {
    let delta = |item: DiffItem<'_, '_, Arc<StateKey>, Arc<Pdu>>| match item {
        DiffItem::Remove(key, _) => (StateKey::clone(key), None),
        DiffItem::Add(key, pdu) | DiffItem::Update { new: (key, pdu), .. } => {
            let fact = Fact { event_id: pdu.id.as_str().into(), is_join: is_join(pdu) };
            (StateKey::clone(key), Some(fact))
        }
    };
    old.diff(new).map(delta).collect()
}

fn is_join(pdu: &Pdu) -> bool {
    pdu.kind == MEMBER.into() && pdu.content()["membership"] == "join"
}

pub fn is_joined(state: &State, user: &str) -> bool {
    state.get(&state_key(MEMBER, user)).is_some_and(|pdu| is_join(pdu))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::{Draft, Remotes};

    const BOSS: &str = "@boss:a.test";
    const CARA: &str = "@cara:a.test";

    /// Plays drafts in a public room of each version. A draft's parent is the event of that index,
    /// where 0 is the room's head. Gives each event's fate, and the tips by index.
    async fn play(script: &[(usize, Draft)], check: impl Fn(&[Fate], &[usize], &State)) {
        let remotes = Remotes::start(&["a.test"]).await.unwrap();
        let server = &remotes.servers()[0];
        for version in ["10", "11", "12"] {
            let graph =
                server.graph(&server.create_room(BOSS, version, "public").unwrap()).unwrap();
            let graph = &mut *graph.lock();
            let mut ids = graph.tips();
            let mut oracle = Oracle::new(graph, &ids[0]).unwrap();
            let mut fates = Vec::new();
            for (parent, draft) in script {
                let pdu = server.build_in(graph, &draft.clone().after([&ids[*parent]])).unwrap();
                fates.push(oracle.foresee(graph, &pdu));
                oracle.admit(graph, &pdu, fates[fates.len() - 1]).unwrap();
                oracle.resolve(graph).unwrap();
                ids.push(pdu.id.to_string());
            }
            let tips: Vec<_> =
                (0..ids.len()).filter(|&at| oracle.tips.contains(&ids[at])).collect();
            check(&fates, &tips, &oracle.current);
        }
    }

    #[tokio::test]
    async fn a_parallel_rule_change_deletes_a_join() {
        let script = [(0, Draft::join(CARA)), (0, Draft::join_rule(BOSS, "invite"))];
        play(&script, |fates, tips, current| {
            assert_eq!((fates, tips), (&[Fate::Accepted; 2][..], &[1, 2][..]));
            assert!(!current.contains_key(&state_key(MEMBER, CARA)));
        })
        .await;
    }

    #[tokio::test]
    async fn a_dummy_event_replaces_its_parents_as_a_tip_once_they_are_admitted() -> Result<()> {
        let remotes = Remotes::start(&["a.test"]).await?;
        let server = &remotes.servers()[0];
        let graph = server.graph(&server.create_room(BOSS, "11", "public")?)?;
        let graph = &mut *graph.lock();
        let head = graph.tips();
        let mut oracle = Oracle::new(graph, &head[0])?;
        let join = server.build_in(graph, &Draft::join(CARA).after(&head))?;
        let aside = server.build_in(graph, &Draft::message(BOSS, "aside").after(&head))?;
        let dummy = Draft::new(BOSS, crate::DUMMY_EVENT, json!({})).after([&join.id, &aside.id]);
        let dummy = server.build_in(graph, &dummy)?;

        oracle.admit(graph, &join, Fate::Accepted)?;
        assert_eq!(oracle.admit_dummies(graph, [dummy.clone()])?, 0);
        oracle.admit(graph, &aside, Fate::Accepted)?;
        assert_eq!(oracle.resolve(graph)?.len(), 1);
        assert_eq!(oracle.admit_dummies(graph, [])?, 1);
        assert_eq!(oracle.admit_dummies(graph, [dummy.clone()])?, 0);
        assert_eq!(oracle.tips, [dummy.id.to_string()].into());
        assert_eq!(oracle.resolve(graph)?, []);
        Ok(())
    }

    #[tokio::test]
    async fn a_dummy_event_cannot_bring_a_soft_failed_one_into_the_state() -> Result<()> {
        let remotes = Remotes::start(&["a.test"]).await?;
        let server = &remotes.servers()[0];
        let graph = server.graph(&server.create_room(BOSS, "11", "public")?)?;
        let graph = &mut *graph.lock();
        let mut oracle = Oracle::new(graph, &graph.tips()[0])?;
        let join = server.build_in(graph, &Draft::join(CARA))?;
        oracle.admit(graph, &join, Fate::SoftFailed)?;
        let dummy = Draft::new(BOSS, crate::DUMMY_EVENT, json!({})).after([&join.id]);
        let dummy = server.build_in(graph, &dummy)?;
        let error = oracle.admit_dummies(graph, [dummy]).unwrap_err().to_string();
        assert!(error.contains(join.id.as_str()), "{error}");
        Ok(())
    }

    #[tokio::test]
    async fn refused_events_are_no_tips_and_hide_none() {
        let script = [
            (0, Draft::join(CARA)),
            (1, Draft::member(BOSS, CARA, "ban")),
            (1, Draft::message(CARA, "from before the ban")),
            (2, Draft::state(CARA, "m.room.topic", "", json!({"topic": "after the ban"}))),
            (4, Draft::message(BOSS, "replaces the ban as a tip")),
        ];
        play(&script, |fates, tips, current| {
            assert_eq!(fates[2..], [Fate::SoftFailed, Fate::Rejected, Fate::Accepted]);
            assert_eq!(tips, [5]);
            assert!(!is_joined(current, CARA));
        })
        .await;
    }
}
