//! Works out who may see each event of a commit, from the event's own state, unless that rests on a
//! claim: see `doubt`.
//!
//! An audience lists the local users whose membership at the event is not the one that the commit
//! leaves them with. That list is carried from parent to child, so a long branch costs one
//! comparison with current state and then only its own changes.

use std::{collections::BTreeMap, rc::Rc};

use halyard_model::{Audience, Membership};
use ruma::OwnedUserId;
use rustc_hash::FxHashMap;

use crate::{
    Graph, Node, SlotNo,
    graph::HISTORY_VISIBILITY,
    storage::{State, States},
};

#[derive(Clone, Copy)]
struct Standing {
    slot: SlotNo,
    at_event: Option<Membership>,
    after_commit: Option<Membership>,
}

type Differing = Rc<BTreeMap<OwnedUserId, Standing>>;

pub(crate) struct Audiences<'g> {
    graph: &'g Graph<'g>,
    known: FxHashMap<State, Differing>,
    latest: State,
}

impl<'g> Audiences<'g> {
    pub fn new(graph: &'g Graph<'g>) -> Self {
        let latest = graph.head.published;
        Self { graph, known: FxHashMap::from_iter([(latest, Differing::default())]), latest }
    }

    /// To be called for each placed event, parents first.
    pub fn follow(&mut self, event: &Node) {
        let States { before, after } = states(event);
        if !self.known.contains_key(&before) {
            let parents = event.pdu.fields.prev_events.iter();
            let mut states = parents.filter_map(|id| self.graph.state_after(id));
            let near = states.find(|state| self.known.contains_key(state));
            self.derive(near.unwrap_or(self.latest), before);
        }
        if !self.known.contains_key(&after) {
            self.derive(before, after);
        }
    }

    pub fn of(&self, event: &Node) -> Audience {
        let (graph, States { before, after }) = (self.graph, states(event));
        let doubt = graph.doubts.get(event.id()).copied();
        let mut visibility = doubt.map_or_else(|| graph.visibility(before), |it| it.visibility);
        if after != before && event.slot == Some(HISTORY_VISIBILITY) {
            visibility = visibility.min(graph.visibility(after));
        }
        let mut differing = self.known[&before].clone();
        if doubt.is_some() {
            for standing in Rc::make_mut(&mut differing).values_mut() {
                standing.at_event = graph.membership_for(event, doubt, before, standing.slot);
            }
        }
        if let Some((user, slot)) =
            event.pdu.member().filter(|user| graph.is_local(user)).zip(event.slot)
        {
            let at_event = [graph.membership_for(event, doubt, before, slot), event.pdu.membership]
                .into_iter()
                .max_by_key(|held| {
                    (*held == Some(Membership::Join), *held == Some(Membership::Invite))
                })
                .flatten();
            let after_commit = graph.membership_at(graph.head.published, slot);
            Rc::make_mut(&mut differing)
                .insert(user.to_owned(), Standing { slot, at_event, after_commit });
        }
        let matters = |standing: &Standing| {
            let joined_since = standing.after_commit == Some(Membership::Join);
            visibility.admits(standing.at_event, joined_since)
                != visibility.admits(standing.after_commit, joined_since)
        };
        let exceptions = differing.iter().filter(|(_, standing)| matters(standing));
        let exceptions =
            exceptions.map(|(user, standing)| (user.clone(), standing.at_event)).collect();
        Audience { visibility, exceptions }
    }

    fn derive(&mut self, from: State, to: State) {
        let graph = self.graph;
        let mut differing = self.known[&from].clone();
        for slot in graph.forest.diff(from, to) {
            let event = graph.node(if slot.new == 0 { slot.old } else { slot.new });
            let Some(user) = event.pdu.member().filter(|user| graph.is_local(user)) else {
                continue;
            };
            let at_event = event.pdu.membership.filter(|_| slot.new != 0);
            let after_commit = graph.membership_at(graph.head.published, slot.key);
            if at_event == after_commit {
                Rc::make_mut(&mut differing).remove(user);
            } else {
                Rc::make_mut(&mut differing)
                    .insert(user.to_owned(), Standing { slot: slot.key, at_event, after_commit });
            }
        }
        self.known.insert(to, differing);
        self.latest = to;
    }
}

fn states(event: &Node) -> States {
    event.states.expect("only placed events have an audience")
}
