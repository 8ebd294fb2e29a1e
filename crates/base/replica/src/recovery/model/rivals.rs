//! Explores a partition whose three replicas start on any mix of disks from histories that have parted.
//!
//! | Part | Here |
//! |---|---|
//! | Telling, outvoting and replacing a rival | The real [`State::next`] and [`crate::recovery::rivals`] |
//! | The calls that fetch fingerprints and marks | A sketch, in which a round of asking is one step |
//! | Raft | A sketch, in which an election is one step, and so is copying a leader's entries |
//! | The log | Stays at one commit of any history, sure of it or not |
//!
//! A node's doubt ends as early as it could, with the first entry that is committed, and no node knows
//! of a loss. There are no grants and no forcing.

use std::collections::BTreeMap;

use stateright::{Checker, Model, Property};

use super::raft::{id, member};
use crate::{
    recovery::{
        Action, Doubted, Hearing, History, Input, Office, Report, State,
        rivals::{
            Comparison, Fingerprint, Holders, Mark, Rivalry, Witness, are_apart, compare,
            defends_unapplied, have_twins, must_be_held, unsettled,
        },
    },
    types::{LogId, Members, StoredMembership},
};

const ALL: [usize; 3] = [0, 1, 2];

/// Each number stands for an entry's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Payload {
    Opening(u8),
    Commit(u8),
}
use Payload::{Commit, Opening};

/// With its term.
type Entry = (u8, Payload);

/// One from before the parting, two of each of two histories that used the same term, and a later term's.
const DISKS: [&[Entry]; 6] = [
    &[(0, Opening(0))],
    &[(0, Opening(0)), (1, Opening(1))],
    &[(0, Opening(0)), (1, Opening(1)), (1, Commit(2))],
    &[(0, Opening(0)), (1, Opening(3))],
    &[(0, Opening(0)), (1, Opening(3)), (1, Commit(4))],
    &[(0, Opening(0)), (2, Opening(5))],
];
const NEW_OPENINGS: u8 = 6;
/// The life of a process whose forerunner ended itself.
const EXITED: u8 = u8::MAX;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    Fingerprints,
    /// Entries that are not applied are compared too.
    Twins,
    /// A node says that it has not yet agreed with the log.
    Doubt,
    /// A majority goes on only once its rival has stopped.
    Dismissal,
    /// It must hold what was acknowledged.
    HeldMark,
    /// A rival is replaced only by a leader that holds its commits.
    HeldCommits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Fault {
    /// A leader's entries went on top of another history's rows.
    Mixed,
    /// The same, but the two differ only in the entry with which some leader began.
    TwinOpenings,
    Loss,
}

struct Partition {
    /// Some of [`DISKS`].
    disks: &'static [usize],
    /// Its last commit, and whether it is sure of that.
    logs: &'static [(Option<u8>, bool)],
    /// How often a replica restarts, on its own disk or on any other.
    restarts: u8,
    /// How many of those may be on another.
    swaps: u8,
    last_term: u8,
    without: Option<Safeguard>,
    /// Otherwise any is looked for.
    only: Option<Fault>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    entries: Vec<Entry>,
    applied: usize,
    state: State,
    life: u8,
    /// The lives that it heard when it joined.
    started_with: Option<[u64; 3]>,
    is_cleared: bool,
    leads: bool,
    is_replaced: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    replicas: [Replica; 3],
    ordered: Option<u8>,
    is_log_sure: bool,
    restarts: u8,
    swaps: u8,
    fault: Option<Fault>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Ask { with_log: bool },
    Win { voter: usize },
    Append { to: usize },
    Restart { disk: Option<usize> },
}

/// No history has more than one commit.
fn mark(commit: Option<u8>) -> Mark {
    commit.map(|it| Mark { number: 1, hash: it.into() }).unwrap_or_default()
}

impl Replica {
    fn on(disk: usize) -> Self {
        let entries = DISKS[disk].to_vec();
        Self {
            term: entries[entries.len() - 1].0,
            applied: entries.len(),
            entries,
            ..Self::default()
        }
    }

    fn id_at(&self, index: usize) -> LogId {
        LogId::new_term_index(self.entries[index].0.into(), index as u64)
    }

    fn last(&self) -> LogId {
        self.id_at(self.entries.len() - 1)
    }

    fn last_applied(&self) -> LogId {
        self.id_at(self.applied - 1)
    }

    fn commit(&self) -> Option<u8> {
        self.entries
            .iter()
            .find_map(|entry| if let (_, Commit(it)) = entry { Some(*it) } else { None })
    }

    fn holds(&self, wanted: Mark) -> bool {
        wanted.number == 0 || wanted == mark(self.commit())
    }

    fn fingerprint(&self, index: u64) -> Fingerprint {
        let (term, Opening(bytes) | Commit(bytes)) = self.entries[index as usize];
        Fingerprint { entry: Some(u16::from_be_bytes([term, bytes]).into()), landmark: None }
    }

    fn enter(&mut self, term: u64) {
        if term > self.term.into() {
            (self.term, self.leads) = (term as u8, false);
        }
    }

    fn stop(&mut self, state: State) {
        (self.state, self.leads, self.started_with) = (state, false, None);
    }

    fn restart(&mut self, life: u8) {
        self.stop(State::Asking);
        (self.life, self.is_cleared) = (life, false);
    }

    fn progress(&mut self) {
        let (last, applied) = (Some(self.last()), Some(self.last_applied()));
        for _ in 0..2 {
            self.state = self.state.next(Input::Progress { last, applied, is_member: true }).0;
        }
    }

    fn report(&self, me: usize) -> Report {
        let voters = BTreeMap::from(ALL.map(|it| (id(it), member(it))));
        let history = History {
            term: self.term.into(),
            last: Some(self.last()),
            applied: Some(self.last_applied()),
            applied_count: self.applied as u64,
            membership: StoredMembership::new(Some(self.id_at(0)), voters.into()),
        };
        let office = match self.leads {
            true if self.applied == self.entries.len() => Office::Leading,
            true => Office::Elected,
            false => Office::None,
        };
        let (state, life) = (self.state, id(me) + u64::from(self.life) * ALL.len() as u64);
        let (doubt, started_with) =
            ((!self.is_cleared).then(Doubted::default), self.started_with.map(Into::into));
        Report {
            id: Some(id(me)),
            history: Some(history),
            life,
            state,
            office,
            doubt,
            started_with,
            ..Report::default()
        }
    }
}

impl Partition {
    fn lacks(&self, safeguard: Safeguard) -> bool {
        self.without == Some(safeguard)
    }

    /// As `Survey::compared`.
    fn is_rival(&self, world: &World, witness: Option<Witness>, asker: usize, peer: usize) -> bool {
        let [own, other] = [asker, peer].map(|it| &world.replicas[it]);
        let differ = |index: Option<u64>| {
            let index = index.filter(|_| !self.lacks(Safeguard::Fingerprints));
            index.is_some_and(|at| own.fingerprint(at).differs_from(other.fingerprint(at)))
        };
        let holds = |replica: &Replica| witness.is_some_and(|it| replica.holds(it.ordered));
        let (report, holders) =
            (other.report(peer), Holders { asker: holds(own), peer: holds(other) });
        let digests = |replica: &Replica| {
            let range = unsettled(&own.report(asker), &report);
            let range = range
                .filter(|_| !self.lacks(Safeguard::Twins) && !self.lacks(Safeguard::Fingerprints));
            Vec::from_iter(
                range
                    .map(|at| (replica.id_at(at as usize), replica.fingerprint(at).entry.unwrap())),
            )
        };
        match compare(&own.report(asker), &report) {
            Comparison::Alike => false,
            Comparison::Rivals => true,
            Comparison::DependsOn { applied, unapplied } => {
                differ(applied)
                    || have_twins(&digests(own), &digests(other))
                    || (differ(unapplied) && defends_unapplied(&report, witness, holders))
            }
        }
    }

    /// As `Survey::rivalry`.
    fn rivalry(&self, world: &World, witness: Option<Witness>, me: usize, rival: usize) -> Rivalry {
        let is_rival = |one, other| one != other && self.is_rival(world, witness, one, other);
        let opponents =
            Vec::from_iter(ALL.into_iter().filter(|it| !is_rival(me, *it) && is_rival(*it, rival)));
        let [own, other] = [me, rival].map(|it| &world.replicas[it]);
        let needed = must_be_held(witness, Some(mark(other.commit()))).unwrap();
        let is_held = opponents.iter().any(|it| world.replicas[*it].holds(needed));
        Rivalry {
            opponents: opponents.into_iter().map(id).collect(),
            is_dispensable: is_held || self.lacks(Safeguard::HeldMark),
            holds_our_commits: other.holds(mark(own.commit()))
                || self.lacks(Safeguard::HeldCommits),
            does_log_back_us: witness.is_some(),
        }
    }

    /// Without a grant, a replica of three that hears fewer than all only waits.
    fn ask(&self, world: &mut World, me: usize, with_log: bool) {
        let before = world.replicas[me].state;
        for peer in ALL.into_iter().filter(|it| *it != me) {
            world.replicas[peer].enter(before.term_for_peers().unwrap_or_default());
        }
        let (ordered, is_sure) = (mark(world.ordered), world.is_log_sure);
        let witness = with_log.then(|| Witness { ordered, is_sure, ..Witness::default() });
        let report = |it: usize| {
            let mut report = world.replicas[it].report(it);
            report.doubt.take_if(|_| self.lacks(Safeguard::Doubt));
            if it != me && self.is_rival(world, witness, me, it) {
                report.rivalry = Some(self.rivalry(world, witness, me, it));
                if self.lacks(Safeguard::Dismissal) {
                    report.state = State::Dismissed { by: 0 };
                }
            }
            (member(it).name, report)
        };
        let heard = ALL.into_iter().filter(|it| !world.replicas[*it].is_replaced);
        let (name, reports) = (&member(me).name, &heard.map(report).collect());
        let members = &Members { wanted: ALL.map(member).into(), ..Members::default() };
        let hearing = Hearing { me: name, members, reports, forced: None, testimony: None };
        let (state, action) = before.next(Input::Heard(hearing));
        world.replicas[me].state = state;
        match action {
            Action::Join { term } => {
                let (own, life) = (&mut world.replicas[me], |it| reports[&member(it).name].life);
                own.enter(term);
                own.started_with = Some(ALL.map(life));
                own.is_cleared |= reports.values().any(Report::vouches);
            }
            Action::Dismiss(nodes) => {
                for node in nodes {
                    let rival = &mut world.replicas[node.name.parse::<usize>().unwrap()];
                    let dismissal = Input::Dismissal { by: reports[name].life };
                    rival.stop(rival.state.next(dismissal).0);
                }
            }
            Action::StartAfresh => {
                world.replicas[me].is_replaced = true;
                let own = mark(world.replicas[me].commit());
                if !world.replicas.iter().any(|it| !it.is_replaced && it.holds(own)) {
                    world.fault = Some(Fault::Loss);
                }
            }
            _ => {}
        }
    }
}

impl World {
    fn win(&mut self, me: usize, voter: usize) -> Option<()> {
        let [own, voter] = self.replicas.get_disjoint_mut([me, voter]).ok()?;
        let term = own.term.max(voter.term) + 1;
        let is_recent = Some(own.last()) >= voter.state.floor().max(Some(voter.last()));
        (is_recent && !are_apart(own.last(), voter.last_applied())).then(|| {
            voter.enter(term.into());
            (own.term, own.leads) = (term, true);
            own.entries.push((term, Opening(NEW_OPENINGS + self.restarts)));
        })
    }

    fn append(&mut self, me: usize, to: usize) -> Option<()> {
        let [own, follower] = self.replicas.get_disjoint_mut([me, to]).ok()?;
        let mut offered = (0..own.entries.len()).map(|index| own.id_at(index));
        if own.term < follower.term {
            return None;
        } else if offered.any(|it| are_apart(it, follower.last_applied())) {
            // Its process exits.
            follower.restart(EXITED);
            return Some(());
        } else if !own.entries.starts_with(&follower.entries[..follower.applied]) {
            let mut pairs = own.entries.iter().zip(&follower.entries[..follower.applied]);
            let are_twins = own.entries.len() >= follower.applied
                && pairs.all(|(a, b)| a == b || matches!((a.1, b.1), (Opening(_), Opening(_))));
            self.fault = Some(if are_twins { Fault::TwinOpenings } else { Fault::Mixed });
            return Some(());
        }
        (follower.term, follower.leads, follower.entries) = (own.term, false, own.entries.clone());
        [own.applied, follower.applied] = [own.entries.len(); 2];
        [own.is_cleared, follower.is_cleared] = [true; 2];
        // A disk that comes later may show a loss that nobody could have known of.
        let may_be_acknowledged = |it: &u8| !self.is_log_sure || self.ordered == Some(*it);
        let mut commits =
            self.replicas.iter().filter_map(Replica::commit).filter(may_be_acknowledged);
        if self.swaps == 0 && commits.any(|it| self.replicas[me].commit() != Some(it)) {
            self.fault = Some(Fault::Loss);
        }
        Some(())
    }
}

impl Model for Partition {
    type State = World;
    type Action = (usize, Event);

    fn init_states(&self) -> Vec<World> {
        let from = |first| self.disks.iter().copied().filter(move |it| *it >= first);
        let mixes =
            from(0).flat_map(|a| from(a).flat_map(move |b| from(b).map(move |c| [a, b, c])));
        let worlds = |disks: [usize; 3]| {
            self.logs.iter().map(move |&(ordered, is_log_sure)| World {
                replicas: disks.map(Replica::on),
                ordered,
                is_log_sure,
                ..World::default()
            })
        };
        mixes.flat_map(worlds).collect()
    }

    fn actions(&self, world: &World, events: &mut Vec<Self::Action>) {
        for (me, own) in world.replicas.iter().enumerate().filter(|(_, it)| !it.is_replaced) {
            let mut add =
                |is_possible: bool, event| events.extend(is_possible.then_some((me, event)));
            for with_log in [false, true] {
                add(!own.state.may_campaign(), Event::Ask { with_log });
            }
            for peer in
                ALL.into_iter().filter(|it| *it != me && world.replicas[*it].state.runs_raft())
            {
                add(own.state.may_campaign() && !own.leads, Event::Win { voter: peer });
                add(own.leads, Event::Append { to: peer });
            }
            for disk in self.disks.iter().copied().map(Some).chain([None]) {
                let is_allowed = disk.is_none() || world.swaps < self.swaps;
                add(world.restarts < self.restarts && is_allowed, Event::Restart { disk });
            }
        }
    }

    fn next_state(&self, world: &World, (me, event): Self::Action) -> Option<World> {
        let mut world = world.clone();
        match event {
            Event::Ask { with_log } => self.ask(&mut world, me, with_log),
            Event::Win { voter } => world.win(me, voter)?,
            Event::Append { to } => world.append(me, to)?,
            Event::Restart { disk } => {
                world.restarts += 1;
                world.swaps += u8::from(disk.is_some());
                world.replicas[me] = disk.map_or(world.replicas[me].clone(), Replica::on);
                world.replicas[me].restart(world.restarts);
            }
        }
        world.replicas.iter_mut().for_each(Replica::progress);
        world.replicas.iter().all(|it| it.term <= self.last_term).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safe = Property::<Self>::always(SAFE, |partition, world| match partition.only {
            Some(fault) => world.fault != Some(fault),
            None => world.fault.is_none(),
        });
        let goes_on = Property::<Self>::sometimes("a rival is replaced", |_, world| {
            world.replicas.iter().any(|it| it.is_replaced)
        });
        if self.without.is_some() { vec![safe] } else { vec![safe, goes_on] }
    }
}

const SAFE: &str = "no histories are mixed, and nothing that was acknowledged is given up";

const ANY_MIX: Partition = Partition {
    disks: &[0, 1, 2, 3, 4, 5],
    logs: &[(None, false), (None, true), (Some(2), false), (Some(2), true)],
    restarts: 0,
    swaps: u8::MAX,
    last_term: 4,
    without: None,
    only: None,
};
/// Under this log, any rival may be outvoted.
const SWAPPING: Partition =
    Partition { disks: &[0, 2, 3], logs: &[(None, true)], restarts: 1, ..ANY_MIX };
const CRASHING: Partition =
    Partition { disks: &[0, 3], restarts: 2, swaps: 1, last_term: 2, ..SWAPPING };

fn assert_safe(partition: Partition) {
    let checker = partition.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn any_mix_of_disks_is_safe() {
    assert_safe(ANY_MIX);
}

#[test]
fn a_disk_that_is_swapped_while_the_others_run_is_safe() {
    assert_safe(SWAPPING);
}

#[test]
#[ignore]
fn larger_with_any_disk_swapped() {
    assert_safe(Partition { restarts: 1, ..ANY_MIX });
}

#[test]
fn a_leader_that_crashes_before_it_has_applied_its_opening_is_safe() {
    assert_safe(CRASHING);
}

#[test]
fn without_unapplied_entries_a_crashed_leader_passes_for_one_of_another_history() {
    assert_breaks(CRASHING, Safeguard::Twins, Fault::TwinOpenings);
}

fn assert_breaks(partition: Partition, safeguard: Safeguard, fault: Fault) {
    let partition = Partition { without: Some(safeguard), only: Some(fault), ..partition };
    let path = partition.checker().spawn_bfs().join().assert_any_discovery(SAFE);
    println!("{:?}", path.last_state());
    path.into_actions().iter().for_each(|event| println!("{event:?}"));
}

#[test]
fn without_fingerprints_two_histories_of_one_term_are_mixed() {
    assert_breaks(ANY_MIX, Safeguard::Fingerprints, Fault::Mixed);
}

#[test]
fn without_doubt_a_newer_disk_follows_peers_that_started_on_old_ones() {
    assert_breaks(SWAPPING, Safeguard::Doubt, Fault::Mixed);
}

#[test]
fn without_a_dismissal_a_rival_that_runs_follows_the_majority() {
    assert_breaks(
        Partition { disks: &[0, 2, 4], restarts: 2, ..SWAPPING },
        Safeguard::Dismissal,
        Fault::Mixed,
    );
}

#[test]
fn without_the_marks_a_majority_or_a_rival_gives_up_a_commit() {
    assert_breaks(ANY_MIX, Safeguard::HeldMark, Fault::Loss);
    assert_breaks(ANY_MIX, Safeguard::HeldCommits, Fault::Loss);
}
