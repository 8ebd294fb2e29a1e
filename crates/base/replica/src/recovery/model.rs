//! Explores every order of events in a small Raft group whose replicas restart, some on old disks.
//!
//! Raft is a sketch here, in which each leader appends one entry. Recovery is the real
//! [`State::next`]. A request may arrive at any time while its sender still waits, and a vote may be
//! counted long after it was cast. A round of pre-votes and a round of asking are each one step.
//! The members do not change, and only one disk at a time is old, so there are no rivals.

use std::{
    cell::RefCell,
    collections::{BTreeMap, HashMap},
    hash::{Hash, Hasher},
    mem::discriminant,
};

use itertools::Itertools;
use stateright::{Checker, Model, Property};

use super::*;
use crate::types::{Members, StoredMembership};

/// Replicas, one to a bit.
type Set = u8;
/// The term of each entry.
type Log = Vec<u8>;
/// A log's last term, and its length.
type End = (u8, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Follower,
    Candidate { votes: Set },
    Leader { copies: Set },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    /// As in openraft, entering a term uses up its vote.
    term: u8,
    log: Log,
    role: Role,
    state: State,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    replicas: Vec<Replica>,
    restarts: u8,
    /// It has restarted on an old disk, and is not ready yet.
    forgetful: Option<usize>,
    /// The terms that have had a leader, one to a bit.
    led: u32,
    has_two_leaders: bool,
    committed: Log,
    has_lost_a_commit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Event {
    Campaign { candidate: usize, pre_votes: Set },
    Vote { candidate: usize, voter: usize },
    Win(usize),
    Replicate { leader: usize, follower: usize },
    Restart { replica: usize, is_disk_old: bool },
    Ask { replica: usize, peers: Set },
}

/// To show that the checker finds what each prevents.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rule {
    Floor,
    Fencing,
    PreVoteTerm,
}

#[derive(Clone)]
struct Group {
    size: usize,
    candidates: Set,
    restarting: Set,
    restarts: u8,
    last_term: u8,
    without: Option<Rule>,
}

fn each(set: Set) -> impl Iterator<Item = usize> {
    (0..Set::BITS as usize).filter(move |replica| set & 1 << replica != 0)
}

fn end_of(log: &Log) -> End {
    (log[log.len() - 1], log.len() as u8)
}

fn log_id((term, length): End) -> Option<LogId> {
    Some(LogId::new_term_index(term.into(), length.into()))
}

/// openraft's log ids have none to derive it from.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let floor = self.floor().map(|floor| (floor.leader_id.term, floor.index));
        (discriminant(self), self.term_for_peers(), floor).hash(hasher);
    }
}

impl Replica {
    fn founded(state: State) -> Self {
        Self { term: 0, log: vec![0], role: Role::Follower, state }
    }

    fn enter(&mut self, term: u64) {
        if term > self.term.into() {
            (self.term, self.role) = (term as u8, Role::Follower);
        }
    }

    fn progress(&mut self) {
        let [last, applied] = [log_id(end_of(&self.log)); 2];
        for _ in 0..2 {
            self.state = self.state.next(Input::Progress { last, applied, is_member: true }).0;
        }
    }
}

/// The group's size, the asker's state, and the term and log of the asker and of each peer heard.
type Question = (usize, State, Vec<(u8, End)>);

/// The asker's next state, and the terms that are entered on the way.
#[derive(Clone, Copy)]
struct Answer {
    state: State,
    own_term: u64,
    peers_term: u64,
}

fn answer((size, state, heard): &Question) -> Answer {
    let node = |id: u64| (id, Member { name: id.to_string(), address: String::new() });
    let voters = Membership::from(BTreeMap::from_iter((1..).take(*size).map(node)));
    let report = |(id, &(term, end)): (u64, &(u8, End))| {
        let membership = StoredMembership::new(log_id((0, 1)), voters.clone());
        let (term, last) = (term.into(), log_id(end));
        let history = Some(History { term, last, applied: None, applied_count: 0, membership });
        (id.to_string(), Report { id: Some(id), history, ..Report::default() })
    };
    let reports = &(1..).zip(heard).map(report).collect();
    let hearing = Hearing { me: "1", members: &Members::default(), reports, forced: None };
    match state.next(Input::Heard(hearing)) {
        (state, Action::Join { term }) => Answer { state, own_term: term, peers_term: 0 },
        (state, Action::Fence { term }) => Answer { state, own_term: 0, peers_term: term },
        (state, _) => Answer { state, own_term: 0, peers_term: 0 },
    }
}

impl Group {
    fn all(&self) -> Set {
        (1 << self.size) - 1
    }

    fn is_majority(&self, set: Set) -> bool {
        set.count_ones() as usize > self.size / 2
    }

    fn would_vote(&self, voter: &Replica, term: u8, log: &Log) -> bool {
        let floor = voter.state.floor().filter(|_| self.without != Some(Rule::Floor));
        voter.state.runs_raft()
            && term > voter.term
            && end_of(log) >= end_of(&voter.log)
            && log_id(end_of(log)) >= floor
    }

    fn ask(&self, world: &mut World, asker: usize, peers: Set) {
        let state = world.replicas[asker].state;
        if let Some(term) = state.term_for_peers().filter(|_| self.without != Some(Rule::Fencing)) {
            each(peers).for_each(|peer| world.replicas[peer].enter(term));
        }
        let summary = |it: usize| (world.replicas[it].term, end_of(&world.replicas[it].log));
        let heard = [summary(asker)].into_iter().chain(each(peers).map(summary).sorted()).collect();
        // Most worlds differ only in what no report shows.
        thread_local!(static KNOWN: RefCell<HashMap<Question, Answer>> = RefCell::default());
        let Answer { state, own_term, peers_term } = KNOWN.with_borrow_mut(|known| {
            *known.entry((self.size, state, heard)).or_insert_with_key(answer)
        });
        each(peers).for_each(|peer| world.replicas[peer].enter(peers_term));
        let asker = &mut world.replicas[asker];
        asker.enter(own_term);
        asker.state = state;
        asker.progress();
    }
}

impl Model for Group {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            replicas: vec![Replica::founded(State::Ready); self.size],
            restarts: 0,
            forgetful: None,
            led: 0,
            has_two_leaders: false,
            committed: vec![0],
            has_lost_a_commit: false,
        }]
    }

    fn actions(&self, world: &World, events: &mut Vec<Event>) {
        for (me, own) in world.replicas.iter().enumerate() {
            let others = |test: &dyn Fn(&Replica) -> bool| -> Set {
                world.replicas.iter().positions(test).filter(|it| *it != me).map(|it| 1 << it).sum()
            };
            let subsets = |of: Set, size: usize| {
                (0..=of).filter(move |set| set & !of == 0 && set.count_ones() as usize == size)
            };
            match own.role {
                Role::Candidate { votes } if self.is_majority(votes) => events.push(Event::Win(me)),
                Role::Candidate { votes } => {
                    let willing = others(&|it| self.would_vote(it, own.term, &own.log)) & !votes;
                    events.extend(each(willing).map(|voter| Event::Vote { candidate: me, voter }));
                }
                Role::Leader { .. } => {
                    let lacking = others(&|it| {
                        it.state.runs_raft() && it.term <= own.term && it.log != own.log
                    });
                    events.extend(
                        each(lacking).map(|follower| Event::Replicate { leader: me, follower }),
                    );
                }
                Role::Follower => {}
            }
            if self.candidates & 1 << me != 0
                && own.state.may_campaign()
                && own.term < self.last_term
            {
                let willing = others(&|it| self.would_vote(it, own.term + 1, &own.log));
                let quorums = subsets(willing, self.size / 2);
                events
                    .extend(quorums.map(|pre_votes| Event::Campaign { candidate: me, pre_votes }));
            }
            if !own.state.may_campaign() {
                let heard =
                    (self.size - 2..self.size).flat_map(|size| subsets(others(&|_| true), size));
                events.extend(heard.map(|peers| Event::Ask { replica: me, peers }));
            }
            if self.restarting & 1 << me != 0 && world.restarts < self.restarts {
                events.push(Event::Restart { replica: me, is_disk_old: false });
                if world.forgetful.is_none_or(|it| it == me) {
                    events.push(Event::Restart { replica: me, is_disk_old: true });
                }
            }
        }
    }

    fn next_state(&self, before: &World, event: Event) -> Option<World> {
        let mut world = before.clone();
        let replicas = &mut world.replicas;
        match event {
            Event::Campaign { candidate, pre_votes } => {
                let term = u64::from(replicas[candidate].term) + 1;
                if self.without != Some(Rule::PreVoteTerm) {
                    each(pre_votes).for_each(|voter| replicas[voter].enter(term_to_enter(term)));
                }
                replicas[candidate].enter(term);
                replicas[candidate].role = Role::Candidate { votes: 1 << candidate };
            }
            Event::Vote { candidate, voter } => {
                replicas[voter].enter(before.replicas[candidate].term.into());
                let Role::Candidate { votes } = &mut replicas[candidate].role else { return None };
                *votes |= 1 << voter;
            }
            Event::Win(winner) => {
                let Replica { term, log, role, .. } = &mut replicas[winner];
                world.has_two_leaders |= world.led & 1 << *term != 0;
                world.led |= 1 << *term;
                let is_later = world.committed.last() < Some(term);
                world.has_lost_a_commit |= is_later && !log.starts_with(&world.committed);
                log.push(*term);
                *role = Role::Leader { copies: 1 << winner };
            }
            Event::Replicate { leader, follower } => {
                let Replica { term, ref log, .. } = before.replicas[leader];
                let (log, state) = (log.clone(), replicas[follower].state);
                replicas[follower] =
                    Replica { term, log: log.clone(), role: Role::Follower, state };
                replicas[follower].progress();
                let Role::Leader { copies } = &mut replicas[leader].role else { return None };
                *copies |= 1 << follower;
                if self.is_majority(*copies) && !world.committed.starts_with(&log) {
                    world.has_lost_a_commit |= !log.starts_with(&world.committed);
                    (world.committed, *copies) = (log, self.all());
                }
            }
            Event::Restart { replica, is_disk_old } => {
                world.restarts += 1;
                if is_disk_old {
                    replicas[replica] = Replica::founded(State::Asking);
                    world.forgetful = Some(replica);
                }
                (replicas[replica].role, replicas[replica].state) = (Role::Follower, State::Asking);
            }
            Event::Ask { replica, peers } => self.ask(&mut world, replica, peers),
        }
        world.forgetful.take_if(|it| world.replicas[*it].state == State::Ready);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let one_leader = Property::<Self>::always(ONE_LEADER, |_, world| !world.has_two_leaders);
        let no_loss = Property::<Self>::always(NO_LOSS, |_, world| !world.has_lost_a_commit);
        // The search ends early once it has found something for each property.
        match self.without {
            Some(Rule::PreVoteTerm) => vec![one_leader],
            Some(_) => vec![no_loss],
            None => vec![one_leader, no_loss],
        }
    }
}

const ONE_LEADER: &str = "a term has one leader";
const NO_LOSS: &str = "a committed entry stays";

const THREE: Group = Group {
    size: 3,
    candidates: 0b111,
    restarting: 0b111,
    restarts: 3,
    last_term: 3,
    without: None,
};
/// Three replicas campaign, of which one restarts, and two only vote.
const FIVE: Group = Group {
    size: 5,
    candidates: 0b111,
    restarting: 0b001,
    restarts: 1,
    last_term: 2,
    without: None,
};

fn assert_safe(group: Group) {
    let checker = group.checker().threads(2).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_breaks(group: Group, without: Rule, property: &'static str) {
    let checker = Group { without: Some(without), ..group }.checker().threads(2).spawn_bfs().join();
    println!("{:#?}", checker.assert_any_discovery(property).into_actions());
}

#[test]
fn three_replicas_are_safe_through_three_restarts() {
    assert_safe(THREE);
}

#[test]
fn five_replicas_are_safe_although_one_goes_on_without_hearing_another() {
    assert_safe(FIVE);
}

#[test]
fn without_the_floor_an_old_disk_elects_a_log_that_lacks_a_commit() {
    assert_breaks(THREE, Rule::Floor, NO_LOSS);
}

#[test]
fn without_fencing_a_forgotten_acknowledgement_commits_an_entry_that_is_then_lost() {
    assert_breaks(FIVE, Rule::Fencing, NO_LOSS);
}

#[test]
fn without_the_term_of_pre_votes_a_forgotten_vote_elects_a_second_leader() {
    assert_breaks(FIVE, Rule::PreVoteTerm, ONE_LEADER);
}
