//! Puts what the model's replicas have heard to the real state machines, and remembers the answers.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    hash::{Hash, Hasher},
    mem::discriminant,
};

use halyard_model::Ground;
use rustc_hash::FxHashMap;

use super::{
    Group, Safeguard,
    raft::{Log, Term, id, member},
    world::{MOST, Set, each},
};
use crate::{
    generation::Generation,
    recovery::{
        Action, Hearing, History, Input, Report, State,
        grants::{Grant, Testimony},
        pledges::{Bond, Custody, Errand, Pledge, Round},
        rivals::Witness,
    },
    types::{LogId, Members},
};

// openraft's log ids have no hash to derive these from.
fn key(id: Option<LogId>) -> Option<(u64, u64)> {
    id.map(|id| (id.leader_id.term, id.index))
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        discriminant(self).hash(hasher);
        match *self {
            Self::CatchingUp { floor } | Self::Applying { floor } => key(floor).hash(hasher),
            Self::Dismissed { by } => by.hash(hasher),
            Self::Petitioning { since } => since.hash(hasher),
            Self::Levelling { term } | Self::Fencing { term } => term.hash(hasher),
            _ => {}
        }
    }
}

impl Hash for Pledge {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.bond, self.term, key(self.last), key(self.members)).hash(hasher);
    }
}

/// A replica's report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Said {
    pub term: Term,
    pub log: Log,
    pub is_blank: bool,
    pub pledge: Option<Pledge>,
}

/// The log's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ledger {
    pub ordered: Log,
    pub grant: Option<Grant>,
    pub is_unproven: bool,
}

impl Ledger {
    pub fn generation(&self) -> Generation {
        self.grant.map_or(Generation(0), |grant| grant.generation)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Question {
    pub asker: usize,
    pub state: State,
    pub heard: [Option<Said>; MOST],
    pub ledger: Option<Ledger>,
    pub forced: Option<Generation>,
}

#[derive(Clone, Copy, Default)]
pub struct Answer {
    pub state: State,
    pub join: Option<(Term, Option<Bond>)>,
    pub fence: Option<Term>,
    pub petition: Option<(Grant, Ground)>,
}

impl Group {
    fn report(&self, replica: usize, Said { term, log, is_blank, pledge }: Said) -> Report {
        let held = (!is_blank).then(|| (log.last(), self.membership(log)));
        let (term, (last, membership)) = (term.real(), held.unwrap_or_default());
        let history = History { term, last, applied: None, applied_count: 0, membership };
        let history = (!is_blank || term > 0).then_some(history);
        Report { id: Some(id(replica)), history, pledge, ..Report::default() }
    }

    pub fn answer(&self, question: Question) -> Answer {
        // Most worlds differ only in what no report shows. Each search has threads of its own.
        thread_local!(static KNOWN: RefCell<FxHashMap<Question, Answer>> = RefCell::default());
        KNOWN
            .with_borrow_mut(|known| *known.entry(question).or_insert_with(|| self.think(question)))
    }

    fn think(&self, Question { asker, state, heard, ledger, forced }: Question) -> Answer {
        let report =
            |(it, said): (usize, &Option<Said>)| Some((member(it).name, self.report(it, (*said)?)));
        let reports = &heard.iter().enumerate().filter_map(report).collect();
        let members =
            &Members { wanted: (0..self.size).map(member).collect(), ..Members::default() };
        let hearing =
            Hearing { me: &member(asker).name, members, reports, forced, testimony: None };
        let testimony = ledger.map(|Ledger { ordered, mut grant, is_unproven }| {
            let bases =
                hearing.most_recent().map(|(name, _)| heard[name.parse::<usize>().unwrap()]);
            let bases = Vec::from_iter(bases.flatten().map(|said| said.log));
            if let Some((grant, base)) =
                grant.as_mut().zip(bases.first()).filter(|_| self.lacks(Safeguard::Base))
            {
                grant.base = key(base.last()).unwrap();
            }
            let is_held =
                bases.iter().all(|base| base.holds(ordered)) || self.lacks(Safeguard::LastCommit);
            let is_sure = !is_unproven || self.lacks(Safeguard::Proof);
            let witness = Witness { grant, is_sure, ..Witness::default() };
            Testimony { witness, is_held: Some(is_held) }
        });
        let (state, action) = state.next(Input::Heard(Hearing { testimony, ..hearing }));
        let answer = Answer { state, ..Answer::default() };
        match action {
            Action::Join { term } => Answer {
                join: Some((Term::of(term), Bond::recalled(reports.values()).map(|it| it.0))),
                ..answer
            },
            Action::Fence { term } => Answer { fence: Some(Term::of(term)), ..answer },
            Action::Petition(grant, ground, _) => {
                Answer { petition: Some((grant, ground)), ..answer }
            }
            _ => answer,
        }
    }

    /// The giver's next bond, and what it then deposits.
    pub fn weigh(&self, question: Weighing) -> (Option<Bond>, Option<Option<Pledge>>) {
        type Known = FxHashMap<Weighing, (Option<Bond>, Option<Option<Pledge>>)>;
        thread_local!(static KNOWN: RefCell<Known> = RefCell::default());
        let Weighing { giver, own, is_ready, bond, peers, kept } = question;
        let think = || {
            let state = if is_ready { State::Ready } else { State::Asking };
            let own = &Report { state, ..self.report(giver, own) };
            let answer = |peer: usize| {
                (id(peer), Some(Custody { ticket: 0, pledge: kept[peer], ..Custody::default() }))
            };
            let answers = &BTreeMap::from_iter(each(peers).map(answer));
            match Bond::next(
                bond,
                &Round { own, answers, is_due: true, is_stopping: false, is_lapsing: false },
            ) {
                (Some(bond), Errand::Pledge { .. }) => {
                    let mut pledge = Pledge::new(bond, own.history.as_ref().unwrap());
                    if self.lacks(Safeguard::PledgedState) {
                        (pledge.term, pledge.last) = (0, None);
                    }
                    pledge.members.take_if(|_| self.lacks(Safeguard::PledgedMembers));
                    (Some(bond), Some(Some(pledge)))
                }
                (_, Errand::Withdraw { .. }) if self.lacks(Safeguard::Withdrawal) => (None, None),
                (bond, Errand::Withdraw { .. }) => (bond, Some(None)),
                (bond, _) => (bond, None),
            }
        };
        KNOWN.with_borrow_mut(|known| *known.entry(question).or_insert_with(think))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Weighing {
    pub giver: usize,
    pub own: Said,
    pub is_ready: bool,
    pub bond: Option<Bond>,
    /// Those that answer, and what each keeps for the giver.
    pub peers: Set,
    pub kept: [Option<Pledge>; MOST],
}
