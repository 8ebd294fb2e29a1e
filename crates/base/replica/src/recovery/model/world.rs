//! The model's state, the events that can happen in it, and what each does.

use std::hash::{Hash, Hasher};

use halyard_model::Ground;

use super::{
    Disks, Group, Safeguard,
    hearing::{Ledger, Question, Said, Weighing},
    raft::{Log, Stage, Term, id},
};
use crate::{
    generation::{Allegiance, Generation},
    recovery::{
        Input, State,
        grants::Grant,
        pledges::{Bond, Custody, Pledge},
        term_to_enter,
    },
};

/// Replicas, one to a bit.
pub type Set = u8;
pub const MOST: usize = 5;
/// Only the first replicas give pledges.
const GIVERS: usize = 3;
const HELD_AT_ONCE: usize = 2;
/// Tickets matter only by being the keeper's last, which is always 0 here.
const STALE: u64 = 1;

pub fn each(set: Set) -> impl Iterator<Item = usize> {
    (0..MOST).filter(move |replica| set & 1 << replica != 0)
}

fn subsets(of: Set) -> impl Iterator<Item = Set> {
    std::iter::successors(Some(of), move |set| set.checked_sub(1).map(|less| less & of))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate {
        votes: Set,
    },
    /// With those that hold its whole log. That is everyone once it is committed.
    Leader {
        copies: Set,
    },
}

const COMMITTED: Role = Role::Leader { copies: Set::MAX };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Replica {
    /// As in openraft, entering a term uses up its vote.
    term: Term,
    log: Log,
    /// It lacks even the founding entry.
    is_blank: bool,
    role: Role,
    state: State,
    is_forced: bool,
    bond: Option<Bond>,
    kept: [Option<Pledge>; GIVERS],
}

impl Default for Replica {
    fn default() -> Self {
        let (term, log, role, is_forced, bond, kept) = Default::default();
        Self { term, log, is_blank: false, role, state: State::Ready, is_forced, bond, kept }
    }
}

/// By hand, since hashing is most of the work and most replicas have no pledges.
impl Hash for Replica {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.term, self.log, self.is_blank, self.role, self.state, self.is_forced).hash(hasher);
        if self.bond.is_some() || !matches!(self.kept, [None, None, None]) {
            (self.bond, self.kept).hash(hasher);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Message {
    AskVote {
        from: usize,
        to: usize,
        term: Term,
        log: Log,
    },
    Vote {
        from: usize,
        to: usize,
        term: Term,
    },
    Append {
        from: usize,
        to: usize,
        term: Term,
        log: Log,
    },
    Appended {
        from: usize,
        to: usize,
        log: Log,
    },
    Deposit {
        from: usize,
        to: usize,
        ticket: u64,
        pledge: Option<Pledge>,
    },
    /// These two count in the asker's next round.
    Report {
        from: usize,
        to: usize,
        said: Said,
    },
    Testimony {
        to: usize,
        ledger: Ledger,
    },
    /// These two go to the log.
    Commit {
        generation: Generation,
        log: Log,
    },
    Petition {
        grant: Grant,
        ground: Ground,
        ordered: Log,
    },
}

impl Message {
    /// A reply dies with the process that waits for it.
    fn is_reply_to(&self, replica: usize) -> bool {
        matches!(self, Self::Vote { to, .. } | Self::Appended { to, .. } if *to == replica)
            || self.is_heard_by(replica)
    }

    fn is_heard_by(&self, replica: usize) -> bool {
        matches!(self, Self::Report { to, .. } | Self::Testimony { to, .. } if *to == replica)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fault {
    TwoLeaders,
    Loss,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    replicas: [Replica; MOST],
    ledger: Ledger,
    held: [Option<Message>; HELD_AT_ONCE],
    /// A replica, and its disk at some moment.
    copy: Option<(usize, Term, Log)>,
    /// It has restarted on an old disk, and is not ready yet.
    forgetful: Option<usize>,
    restarts: u8,
    delays: u8,
    was_forced: bool,
    has_log_gone_back: bool,
    /// What the leader held whom the log has heard since. It is proven once it has ordered that.
    awaited: Option<Log>,
    /// The last generation that the log had granted when it went back.
    forgotten: Generation,

    /// The terms that have had a leader, one to a bit.
    led: u64,
    /// The log with which the leader of the latest of them began.
    newest: Log,
    acknowledged: Log,
    pub fault: Option<Fault>,
    pub has_gone_on_short: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Campaign {
        candidate: usize,
        pre_votes: Set,
    },
    Win(usize),
    ChangeMembers(usize),
    /// The message arrives, and so does its reply unless that is held back.
    Send {
        message: Message,
        holds_reply: bool,
    },
    HoldBack(Message),
    Release(usize),
    Copy(usize),
    Restart {
        replica: usize,
        is_disk_old: bool,
    },
    AskEarly {
        replica: usize,
        peer: usize,
    },
    Ask {
        replica: usize,
        peers: Set,
        with_log: bool,
        holds_petition: bool,
    },
    Overtaken(usize),
    Weigh {
        giver: usize,
        peers: Set,
        holds_deposit: bool,
    },
    Force(Set),
    ForgetGrants,
    ForgetCommits,
    Prove(usize),
}

impl Replica {
    fn enter(&mut self, term: Term) {
        if term > self.term {
            (self.term, self.role) = (term, Role::Follower);
        }
    }

    fn forced(&self) -> Option<Generation> {
        self.is_forced.then_some(Generation(1))
    }

    fn admits(&self, term: Term) -> bool {
        let mut allegiance = Allegiance::to(self.term.real());
        allegiance.invited_to = self.forced();
        allegiance.admits(term.real(), self.is_blank)
    }

    fn progress(&mut self) {
        let [last, applied] = [self.log.last().filter(|_| !self.is_blank); 2];
        for _ in 0..2 {
            self.state = self.state.next(Input::Progress { last, applied, is_member: true }).0;
        }
    }

    fn said(&self, pledge: Option<Pledge>) -> Said {
        Said { term: self.term, log: self.log, is_blank: self.is_blank, pledge }
    }
}

impl World {
    fn hold(&mut self, message: Message) -> Option<()> {
        self.delays += 1;
        *self.held.iter_mut().find(|slot| slot.is_none())? = Some(message);
        Some(())
    }

    fn old_disk(&self, replica: usize) -> (Term, Log) {
        let copy = self.copy.filter(|copy| copy.0 == replica);
        copy.map_or(Default::default(), |(_, term, log)| (term, log))
    }

    fn acknowledge(&mut self, log: Log) {
        if log.holds(self.acknowledged) {
            self.acknowledged = log;
        } else if !self.acknowledged.holds(log) {
            self.fault = Some(Fault::Loss);
        }
    }

    pub fn has_new_members(&self) -> bool {
        self.acknowledged.stage() == Stage::New
    }

    pub fn has_outgrown_a_forgotten_grant(&self) -> bool {
        self.forgotten > Generation(0) && self.acknowledged.term().generation() > self.forgotten
    }

    fn judge(&mut self) {
        if self.newest.term() > self.acknowledged.term() && !self.newest.holds(self.acknowledged) {
            self.fault = Some(Fault::Loss);
        }
    }
}

impl Group {
    pub fn lacks(&self, safeguard: Safeguard) -> bool {
        matches!(self.without, Some((without, _)) if without as u8 == safeguard as u8)
    }

    fn deal(&self, world: &World, one: usize, other: usize) -> bool {
        self.takes(world, one, other) && self.takes(world, other, one)
    }

    /// Whether `replica` takes calls and replies from `peer`.
    fn takes(&self, world: &World, replica: usize, peer: usize) -> bool {
        let Replica { state, bond, .. } = &world.replicas[replica];
        let shuns = matches!(bond, Some(bond) if bond.shunned == id(peer));
        state.runs_raft() && (!shuns || self.lacks(Safeguard::Shunning))
    }

    fn would_vote(&self, voter: &Replica, term: Term, log: Log) -> bool {
        term > voter.term
            && log.end() >= voter.log.end()
            && (log.last() >= voter.state.floor() || self.lacks(Safeguard::Floor))
            && voter.admits(term)
    }

    pub fn events(&self, world: &World, events: &mut Vec<Event>) {
        let may_hold = world.delays < self.delays;
        let holding = || [false, true].into_iter().take(1 + usize::from(may_hold));
        let send = |events: &mut Vec<Event>, message| {
            events.extend(holding().map(|holds_reply| Event::Send { message, holds_reply }));
            events.extend(may_hold.then_some(Event::HoldBack(message)));
        };
        let all: Set = (1 << self.size) - 1;
        for (me, own) in world.replicas[..self.size].iter().enumerate() {
            let (Replica { term, log, state, .. }, from, bit) = (*own, me, 1 << me);
            let peers = |test: &dyn Fn(&Replica) -> bool| -> Set {
                let passing = each(all & !bit).filter(|it| test(&world.replicas[*it]));
                passing.map(|it| 1 << it).sum()
            };
            let callable = |set| each(set).filter(move |to| self.takes(world, me, *to));
            match own.role {
                Role::Candidate { votes } if self.is_quorum(log, votes) => {
                    events.push(Event::Win(me))
                }
                Role::Candidate { votes } => {
                    for to in callable(peers(&|it| it.term < term) & self.voters(log) & !votes) {
                        send(events, Message::AskVote { from, to, term, log });
                    }
                }
                Role::Leader { .. } => {
                    for to in callable(peers(&|it| it.term <= term && it.log != log)) {
                        send(events, Message::Append { from, to, term, log });
                    }
                }
                Role::Follower => {}
            }
            if own.role == COMMITTED && self.grants > 0 && !world.ledger.ordered.holds(log) {
                send(events, Message::Commit { generation: term.generation(), log });
            }
            if own.role == COMMITTED && world.ledger.is_unproven && world.awaited.is_none() {
                let followers = peers(&|it| it.term == term && it.state.runs_raft());
                let leads = self.is_quorum(log, followers | bit) || self.lacks(Safeguard::Barrier);
                events
                    .extend((leads && log.holds(world.ledger.ordered)).then_some(Event::Prove(me)));
            }
            if own.role == COMMITTED && self.voters.1.is_some() && log.stage() != Stage::New {
                events.push(Event::ChangeMembers(me));
            }
            if self.candidates & self.voters(log) & bit != 0
                && state.may_campaign()
                && term.in_generation() < self.last_term
            {
                let willing = each(peers(&|it| self.would_vote(it, Term(term.0 + 1), log)));
                let willing =
                    willing.filter(|it| self.deal(world, me, *it)).map(|it| 1 << it).sum();
                let wins = |set: Set| self.is_quorum(log, set | bit);
                let least = subsets(willing)
                    .filter(|set| wins(*set) && each(*set).all(|it| !wins(set & !(1 << it))));
                events.extend(least.map(|pre_votes| Event::Campaign { candidate: me, pre_votes }));
            }
            if !state.may_campaign() {
                let may_ask_log = self.grants > 0 && !state.runs_raft();
                let fewest = self.voters.0.count_ones() / 2 + u32::from(self.size == MOST);
                for peers in subsets(all & !bit).filter(|set| set.count_ones() >= fewest) {
                    let ask = |with_log, holds_petition| Event::Ask {
                        replica: me,
                        peers,
                        with_log,
                        holds_petition,
                    };
                    events.extend(
                        (!may_ask_log || self.may_log_be_silent).then(|| ask(false, false)),
                    );
                    events.extend(holding().filter(|_| may_ask_log).map(|holds| ask(true, holds)));
                }
                if may_hold {
                    events
                        .extend(each(all & !bit).map(|peer| Event::AskEarly { replica: me, peer }));
                    let testimony = Message::Testimony { to: me, ledger: world.ledger };
                    events.extend(may_ask_log.then_some(Event::HoldBack(testimony)));
                }
            }
            if state.runs_raft() && term.generation() < world.ledger.generation() {
                events.push(Event::Overtaken(me));
            }
            if state.runs_raft() && self.pledging & bit != 0 {
                for peers in subsets(all & !bit).filter(|set| matches!(set.count_ones(), 1 | 2)) {
                    events.extend(holding().map(|holds_deposit| Event::Weigh {
                        giver: me,
                        peers,
                        holds_deposit,
                    }));
                }
            }
            if self.restarting & bit != 0 && world.restarts < self.restarts {
                events.push(Event::Restart { replica: me, is_disk_old: false });
                if self.may_go_back(world, me) {
                    events.push(Event::Restart { replica: me, is_disk_old: true });
                }
                if self.disks == Disks::FromAnyMoment && world.copy.is_none() && term > Term(0) {
                    events.push(Event::Copy(me));
                }
            }
        }
        events.extend((0..HELD_AT_ONCE).filter(|it| world.held[*it].is_some()).map(Event::Release));
        if self.may_be_forced && !world.was_forced {
            let majorities = subsets(all).filter(|set| self.is_quorum(Log::default(), *set));
            events.extend(majorities.map(Event::Force));
        }
        if !world.has_log_gone_back {
            let is_unused = world.ledger.ordered.term().generation() == Generation(0);
            events.extend((self.may_log_forget_grants && is_unused).then_some(Event::ForgetGrants));
            events.extend(self.may_log_forget_commits.then_some(Event::ForgetCommits));
        }
    }

    fn may_go_back(&self, world: &World, replica: usize) -> bool {
        self.disks != Disks::Own && world.forgetful.is_none_or(|it| it == replica)
    }

    /// `None` if the event does nothing after all.
    pub fn play(&self, world: &mut World, event: Event) -> Option<()> {
        let replicas = &mut world.replicas;
        match event {
            Event::Campaign { candidate, pre_votes } => {
                let term = Term(replicas[candidate].term.0 + 1);
                for voter in each(pre_votes).filter(|_| !self.lacks(Safeguard::PreVoteTerm)) {
                    replicas[voter].enter(Term::of(term_to_enter(term.real())));
                }
                replicas[candidate].enter(term);
                replicas[candidate].role = Role::Candidate { votes: 1 << candidate };
            }
            Event::Win(winner) => {
                let Replica { term, log, role, .. } = &mut replicas[winner];
                if world.led & 1 << term.0 != 0 {
                    world.fault = Some(Fault::TwoLeaders);
                }
                world.led |= 1 << term.0;
                (*log, *role) =
                    (log.then(*term, log.stage()), Role::Leader { copies: 1 << winner });
                if *term > world.newest.term() {
                    world.newest = *log;
                }
            }
            Event::ChangeMembers(leader) => {
                let Replica { term, log, role, .. } = &mut replicas[leader];
                let stage = if log.stage() == Stage::Old { Stage::Joint } else { Stage::New };
                (*log, *role) = (log.then(*term, stage), Role::Leader { copies: 1 << leader });
            }
            Event::Send { message, holds_reply: true } => {
                let reply = self.deliver(world, message)??;
                world.hold(reply)?;
            }
            Event::Send { message, .. } => self.exchange(world, message)?,
            Event::HoldBack(message) => world.hold(message)?,
            Event::Release(slot) => {
                let message = world.held[slot].take()?;
                self.exchange(world, message)?;
            }
            Event::Copy(it) => world.copy = Some((it, replicas[it].term, replicas[it].log)),
            Event::Restart { replica, is_disk_old } => self.restart(world, replica, is_disk_old),
            Event::AskEarly { replica, peer } => {
                let said = self.probe(world, replica, peer)?;
                world.hold(Message::Report { from: peer, to: replica, said })?;
            }
            Event::Ask { replica, peers, with_log, holds_petition } => {
                match self.ask(world, replica, peers, with_log)? {
                    petition if holds_petition => world.hold(petition?)?,
                    Some(petition) => drop(self.exchange(world, petition)),
                    None => {}
                }
            }
            Event::Overtaken(it) => {
                let Replica { term, state, role, .. } = &mut replicas[it];
                *state = state.next(Input::Overtaken { from: term.generation() }).0;
                *role = Role::Follower;
                world
                    .held
                    .iter_mut()
                    .for_each(|slot| _ = slot.take_if(|held| held.is_reply_to(it)));
            }
            Event::Weigh { giver, peers, holds_deposit } => {
                match self.pledge(world, giver, peers) {
                    deposit if holds_deposit => world.hold(deposit?)?,
                    Some(deposit) => self.exchange(world, deposit)?,
                    None => {}
                }
            }
            Event::Force(majority) => {
                each(majority).for_each(|it| replicas[it].is_forced = true);
                world.was_forced = true;
            }
            Event::ForgetGrants => {
                world.forgotten = world.ledger.grant.take()?.generation;
                (world.ledger.is_unproven, world.has_log_gone_back) = (true, true);
            }
            Event::ForgetCommits => {
                world.ledger = Ledger { is_unproven: true, ..Ledger::default() };
                world.has_log_gone_back = true;
            }
            Event::Prove(leader) => {
                let Replica { term, log, .. } = replicas[leader];
                let (generation, base) = (term.generation(), (term.real(), log.len().into()));
                if generation > world.ledger.generation() && !self.lacks(Safeguard::Reminder) {
                    world.ledger.grant = Some(Grant { generation, base });
                }
                // Entries that were not acknowledged may hold no commit at all.
                let commits = if log.holds(world.acknowledged) { world.acknowledged } else { log };
                world.awaited = Some(commits).filter(|_| generation >= world.ledger.generation());
            }
        }
        world.forgetful.take_if(|it| world.replicas[*it].state == State::Ready);
        if world.awaited.take_if(|it| world.ledger.ordered.holds(*it)).is_some() {
            world.ledger.is_unproven = false;
        }
        world.judge();
        // A replica that is overtaken again and again could use up terms without end.
        world.replicas.iter().all(|it| it.term.in_generation() <= self.last_term + 2).then_some(())
    }

    fn exchange(&self, world: &mut World, message: Message) -> Option<()> {
        if let Some(reply) = self.deliver(world, message)? {
            self.deliver(world, reply);
        }
        Some(())
    }

    /// The reply, unless the message is refused.
    fn deliver(&self, world: &mut World, message: Message) -> Option<Option<Message>> {
        let ensure = |is_so: bool| is_so.then_some(());
        match message {
            Message::AskVote { from, to, term, log } => {
                ensure(
                    self.takes(world, to, from) && self.would_vote(&world.replicas[to], term, log),
                )?;
                world.replicas[to].enter(term);
                return Some(Some(Message::Vote { from: to, to: from, term }));
            }
            Message::Vote { from, to, term } => {
                ensure(self.takes(world, to, from) && world.replicas[to].term == term)?;
                let Role::Candidate { votes } = &mut world.replicas[to].role else { return None };
                *votes |= 1 << from;
            }
            Message::Append { from, to, term, log } => {
                ensure(self.takes(world, to, from))?;
                let follower = &mut world.replicas[to];
                ensure(term >= follower.term && follower.admits(term))?;
                (follower.term, follower.role) = (term, Role::Follower);
                if !follower.log.holds(log) {
                    if follower.log.stage() != log.stage() {
                        let members = self.membership(log);
                        let outlasts = |pledge| {
                            Custody { pledge, ..Custody::default() }.outlasts(members.membership())
                        };
                        follower.kept = follower.kept.map(|kept| kept.filter(|_| outlasts(kept)));
                    }
                    (follower.log, follower.is_blank) = (log, false);
                }
                follower.progress();
                return Some(Some(Message::Appended { from: to, to: from, log }));
            }
            Message::Appended { from, to, log } => {
                ensure(self.takes(world, to, from) && world.replicas[to].log == log)?;
                let Role::Leader { copies } = &mut world.replicas[to].role else { return None };
                *copies |= 1 << from;
                if self.is_quorum(log, *copies) {
                    world.replicas[to].role = COMMITTED;
                    if self.grants == 0 {
                        world.acknowledge(log);
                    }
                }
            }
            Message::Deposit { from, to, ticket, pledge } => {
                let kept = &mut world.replicas[to].kept[from];
                let mut custody = Custody { pledge: *kept, ..Custody::default() };
                custody.deposit(Custody { ticket, pledge, ..Custody::default() });
                *kept = custody.pledge;
            }
            Message::Commit { generation, log } => {
                ensure(generation >= world.ledger.generation() || self.lacks(Safeguard::LogFence))?;
                let has_heard = !world.ledger.is_unproven || world.awaited.is_some();
                ensure(has_heard || self.lacks(Safeguard::Withholding))?;
                ensure(log.holds(world.ledger.ordered))?;
                world.ledger.ordered = log;
                world.acknowledge(log);
            }
            Message::Petition { grant, ground, ordered } => {
                let is_sure = !world.ledger.is_unproven || self.lacks(Safeguard::Proof);
                ensure(is_sure || ground == Ground::Peers)?;
                ensure(ordered == world.ledger.ordered || self.lacks(Safeguard::GrantCondition))?;
                ensure(grant.generation > world.ledger.generation())?;
                world.ledger.grant = Some(grant);
            }
            Message::Report { .. } | Message::Testimony { .. } => return None,
        }
        Some(None)
    }

    fn restart(&self, world: &mut World, replica: usize, is_disk_old: bool) {
        let Replica { mut term, mut log, mut is_blank, .. } = world.replicas[replica];
        if is_disk_old {
            (term, log) = world.old_disk(replica);
            is_blank = self.disks == Disks::FromBeforeASplit;
            world.forgetful = Some(replica);
        }
        let state = match self.lacks(Safeguard::FreshGrant) {
            true => State::Petitioning { since: term.generation() },
            false => State::Asking,
        };
        world.replicas[replica] = Replica { term, log, is_blank, state, ..Replica::default() };
        world.restarts += 1;
        if world.restarts == self.restarts {
            world.copy = None;
        }
        for slot in &mut world.held {
            slot.take_if(|it| {
                it.is_reply_to(replica)
                    || matches!(it, Message::Deposit { to, .. } if *to == replica)
            });
        }
    }

    /// What `keeper` has for `giver`.
    fn recall(&self, world: &mut World, giver: usize, keeper: usize) -> Option<Pledge> {
        for held in world.held.iter_mut().flatten().filter(|_| !self.lacks(Safeguard::Tickets)) {
            if let Message::Deposit { from, to, ticket, .. } = held
                && (*from, *to) == (giver, keeper)
            {
                *ticket = STALE;
            }
        }
        *world.replicas[keeper].kept.get(giver)?
    }

    fn probe(&self, world: &mut World, asker: usize, peer: usize) -> Option<Said> {
        let term = world.replicas[asker].state.term_for_peers().map(Term::of);
        if let Some(term) = term.filter(|_| !self.lacks(Safeguard::Fencing)) {
            world.replicas[peer].admits(term).then(|| world.replicas[peer].enter(term))?;
        }
        let pledge = self.recall(world, asker, peer);
        Some(world.replicas[peer].said(pledge))
    }

    /// Returns a petition, if it makes one.
    fn ask(
        &self,
        world: &mut World,
        asker: usize,
        peers: Set,
        with_log: bool,
    ) -> Option<Option<Message>> {
        let (mut heard, mut ledger) = ([None; MOST], with_log.then_some(world.ledger));
        for early in
            world.held.iter_mut().filter_map(|slot| slot.take_if(|it| it.is_heard_by(asker)))
        {
            match early {
                Message::Report { from, said, .. } if peers & 1 << from != 0 => {
                    heard[from] = Some(said)
                }
                Message::Testimony { ledger: earlier, .. } if with_log => ledger = Some(earlier),
                _ => return None,
            }
        }
        for peer in each(peers) {
            if heard[peer].is_none() {
                heard[peer] = Some(self.probe(world, asker, peer)?);
            }
        }
        let own = world.replicas[asker];
        heard[asker] = Some(own.said(None));
        let answer =
            self.answer(Question { asker, state: own.state, heard, ledger, forced: own.forced() });
        for peer in each(peers) {
            if let Some(term) = answer.fence.filter(|term| world.replicas[peer].admits(*term)) {
                world.replicas[peer].enter(term);
            }
        }
        let own = &mut world.replicas[asker];
        if let Some((term, bond)) = answer.join {
            own.enter(term);
            own.bond = bond.filter(|_| !self.lacks(Safeguard::BondAtStart));
            world.has_gone_on_short |=
                (self.pledging != 0 || self.grants > 0) && peers.count_ones() == 1;
        }
        own.state = answer.state;
        own.progress();
        let grant = answer.petition.filter(|(grant, _)| grant.generation.0 <= self.grants.into());
        let petition = |((grant, ground), Ledger { ordered, .. })| Message::Petition {
            grant,
            ground,
            ordered,
        };
        Some(grant.zip(ledger).map(petition))
    }

    /// Returns a deposit, if it makes one.
    fn pledge(&self, world: &mut World, giver: usize, peers: Set) -> Option<Message> {
        let mut kept = [None; MOST];
        each(peers).for_each(|peer| kept[peer] = self.recall(world, giver, peer));
        let own = &mut world.replicas[giver];
        let is_ready = own.state == State::Ready;
        let weighing =
            Weighing { giver, own: own.said(None), is_ready, bond: own.bond, peers, kept };
        let (bond, deposit) = self.weigh(weighing);
        own.bond = bond;
        Some(Message::Deposit {
            from: giver,
            to: bond?.keeper as usize - 1,
            ticket: 0,
            pledge: deposit?,
        })
    }
}
