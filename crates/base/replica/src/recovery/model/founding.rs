//! Explores how a group is founded, while the map that names its members changes.
//!
//! The two founders run the real [`State::next`]. Each of three nodes hears of the new map in its own time, and each
//! report of a round is taken at a moment of its own. A node may restart, be wiped, or set its
//! database aside. There are no imported rows, no forcing, and no change of members after the founding.

use std::collections::BTreeMap;

use stateright::{Checker, Model, Property};

use super::raft::member;
use crate::{
    recovery::{Action, Hearing, History, Input, Report, State},
    types::{LogId, Members, ReplicaId, StoredMembership},
};

const NODES: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    /// A founder says so, and asks again.
    SecondRound,
    /// It also hears the nodes that are not wanted.
    Spares,
    SetAside,
}

struct Founding {
    /// The wanted nodes, in the first map and in the second.
    maps: [&'static [usize]; 2],
    restarts: u8,
    without: Option<Safeguard>,
}

/// A group's first entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    voters: [Option<u8>; NODES],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    state: State,
    map: usize,
    entry: Option<Entry>,
    disks_lost: u8,
    has_set_aside: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    nodes: [Node; NODES],
    /// What each has heard in its present round, itself first.
    rounds: [[Option<Node>; NODES]; NODES],
    restarts: u8,
    is_entry_set_aside: bool,
    is_founded_twice: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Own,
    Wiped,
    SetAside,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Hear { peer: usize },
    Decide,
    Copy { from: usize },
    NextMap,
    Restart(Disk),
}

impl Founding {
    fn members(&self, map: usize) -> Members {
        let is_spare =
            |it: &usize| !self.maps[map].contains(it) && self.without != Some(Safeguard::Spares);
        Members {
            wanted: self.maps[map].iter().copied().map(member).collect(),
            others: (0..NODES).filter(is_spare).map(member).collect(),
            ..Members::default()
        }
    }

    fn report(&self, index: usize, node: Node) -> Report {
        let last = Some(LogId::new_term_index(0, 0));
        let history = |Entry { voters, .. }| {
            let voters = (0..NODES).filter_map(|it| Some((voters[it]?.into(), member(it))));
            let voters: BTreeMap<ReplicaId, _> = voters.collect();
            let membership = StoredMembership::new(last, voters.into());
            History { term: 0, last, applied: None, applied_count: 0, membership }
        };
        Report {
            id: Some(index as u64 + NODES as u64 * u64::from(node.disks_lost)),
            history: node.entry.map(history),
            has_set_aside: node.has_set_aside && self.without != Some(Safeguard::SetAside),
            state: node.state,
            wanted: self.members(node.map).wanted_names(),
            may_found: true,
            ..Report::default()
        }
    }

    fn decide(&self, world: &mut World, me: usize) -> Option<()> {
        let heard = std::mem::take(&mut world.rounds[me]);
        let report = |it| Some((member(it).name, self.report(it, heard[it]?)));
        let (own, reports) = (heard[me]?, &(0..NODES).filter_map(report).collect());
        let members = &self.members(own.map);
        let hearing =
            Hearing { me: &member(me).name, members, reports, forced: None, testimony: None };
        let is_hasty = self.without == Some(Safeguard::SecondRound);
        let before = if is_hasty { State::Founding } else { own.state };
        let (state, action) = before.next(Input::Heard(hearing));
        world.nodes[me].state = state;
        if let Action::Found(membership) = action {
            world.is_founded_twice |=
                world.is_entry_set_aside || world.nodes.iter().any(|it| it.entry.is_some());
            let voter = |it| {
                membership.voter_ids().map(|id| id as u8).find(|id| usize::from(*id) % NODES == it)
            };
            world.nodes[me].entry = Some(Entry { voters: std::array::from_fn(voter) });
        }
        Some(())
    }
}

impl Model for Founding {
    type State = World;
    type Action = (usize, Event);

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, events: &mut Vec<Self::Action>) {
        for (me, node) in world.nodes.iter().enumerate() {
            let mut add =
                |is_possible: bool, event| events.extend(is_possible.then_some((me, event)));
            // Any other voter may be given the entry at any time.
            let may_found = self.maps.iter().any(|wanted| wanted[0] == me);
            for peer in (0..NODES).filter(|it| *it != me) {
                add(
                    may_found && !node.state.runs_raft() && world.rounds[me][peer].is_none(),
                    Event::Hear { peer },
                );
                add(
                    (!may_found || node.state.runs_raft()) && node.entry.is_none(),
                    Event::Copy { from: peer },
                );
            }
            add(world.rounds[me][me].is_some(), Event::Decide);
            add(node.map == 0, Event::NextMap);
            for disk in [Disk::Own, Disk::Wiped, Disk::SetAside] {
                add(world.restarts < self.restarts, Event::Restart(disk));
            }
        }
    }

    fn next_state(&self, world: &World, (me, event): Self::Action) -> Option<World> {
        let (mut world, own) = (*world, world.nodes[me]);
        match event {
            Event::Hear { peer } => {
                world.rounds[me][me].get_or_insert(own);
                world.rounds[me][peer] = Some(world.nodes[peer]);
            }
            Event::Decide => self.decide(&mut world, me)?,
            Event::Copy { from } => {
                world.nodes[me].entry =
                    Some(world.nodes[from].entry.filter(|it| it.voters[me].is_some())?)
            }
            Event::NextMap => world.nodes[me].map = 1,
            Event::Restart(disk) => {
                (world.rounds[me], world.restarts) = (Default::default(), world.restarts + 1);
                // A round's calls leave together, so none reaches a node that was wiped and
                // started after another was answered. Else the entry could slip between the two.
                let unanswered = world.rounds.iter_mut().filter(|it| it[me].is_none());
                unanswered.filter(|_| disk == Disk::Wiped).for_each(|it| *it = Default::default());
                world.is_entry_set_aside |= disk == Disk::SetAside && own.entry.is_some();
                world.nodes[me] = Node {
                    state: State::Asking,
                    // That of its file, until it hears from the log.
                    map: 0,
                    entry: own.entry.filter(|_| disk == Disk::Own),
                    disks_lost: own.disks_lost + u8::from(disk != Disk::Own),
                    has_set_aside: own.has_set_aside || disk == Disk::SetAside,
                };
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let once = Property::<Self>::always(ONCE, |_, world| !world.is_founded_twice);
        let spreads =
            Property::<Self>::sometimes("the second map's nodes hold it", |founding, world| {
                founding.maps[1].iter().all(|it| world.nodes[*it].entry.is_some())
            });
        if self.without.is_some() { vec![once] } else { vec![once, spreads] }
    }
}

const ONCE: &str = "no group is founded while a disk holds it";
const APART: Founding = Founding { maps: [&[0], &[2]], restarts: 1, without: None };
const OVERLAPPING: Founding = Founding { maps: [&[0, 1], &[2, 1]], ..APART };

#[test]
fn a_group_is_founded_once_although_the_map_changes_and_a_disk_is_lost() {
    for founding in [APART, OVERLAPPING] {
        let checker = founding.checker().spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn without_any_one_safeguard_it_is_founded_twice() {
    for without in [Safeguard::SecondRound, Safeguard::Spares, Safeguard::SetAside].map(Some) {
        Founding { without, ..APART }.checker().spawn_bfs().join().assert_any_discovery(ONCE);
    }
}
