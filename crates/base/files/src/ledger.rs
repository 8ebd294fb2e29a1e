//! Decides whose request to the outside goes next, and whose is cut off. No IO happens here.
//!
//! While files are free, nobody waits and nothing is cut off. Otherwise the asker who holds the fewest
//! goes first, with the host that was quickest the last time. Hosts that hang would keep their files
//! for minutes, so whoever waits may cut off the oldest request of the asker who holds the most:
//!
//! - after a second, if that asker holds more than the one who waits;
//! - in any case once it has taken twice as long as the waiting request is expected to.
//!
//! A host that was cut off is expected to take that long. So slow hosts get ever more time, and cannot
//! keep cutting each other off.
//!
//! Anybody can name any number of hosts that hang. So an asker's requests to hosts that answered the last
//! time count as those of an asker of their own. And of its requests to new hosts, the first few of each
//! [cause](Claim::cause) go before all others.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use quick_cache::unsync::Cache;
use tokio::time::Instant;

/// Nothing is cut off sooner. A host that has not been asked yet is expected to take this long.
const SHORTEST_TURN: Duration = Duration::from_secs(1);
const SLOW: Duration = Duration::from_secs(2);
const LONGEST_EXPECTED: Duration = Duration::from_secs(64);
/// A request lets quicker ones pass for so many times as long as it is expected to take.
const GIVES_WAY: u32 = 10;
/// Of one cause's requests that wait or are under way.
const FIRST_OF_A_CAUSE: usize = 16;
const HOSTS_REMEMBERED: usize = 50_000;

pub type Id = u64;

#[derive(Clone, Copy)]
pub struct Claim {
    pub asker: u64,
    /// The user or room on whose behalf a background task asks.
    pub cause: Option<u64>,
    pub host: u64,
    pub files: usize,
}

struct Request<T> {
    claim: Claim,
    /// Its asker and its host, as they were named.
    key: (u64, u64),
    is_answered: bool,
    expected: Duration,
    stage: Stage,
    handle: T,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Waiting { due: Due },
    Begun { at: Instant, is_cut: bool },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    First,
    At(Instant),
}

#[derive(Default)]
struct Asker {
    held: usize,
    /// Its place among those who hold as many.
    turn: u64,
    waiting: BTreeSet<(Due, Id)>,
    begun: BTreeSet<(Instant, Id)>,
}

pub struct Ledger<T> {
    /// An asker leaves as many files free as it holds, up to this, and twice that for a slow host.
    margin: usize,
    held: usize,
    requests: HashMap<Id, Request<T>>,
    askers: HashMap<u64, Asker>,
    /// How many requests to new hosts each cause has.
    causes: HashMap<u64, usize>,
    /// The askers who wait, by what they hold and then by their turn.
    line: BTreeMap<(usize, u64), u64>,
    /// How long a host last took, by asker too, so that nobody can give it a bad name with others. Those
    /// that answered are kept apart, where no number of others can displace them.
    unanswered: Cache<(u64, u64), Duration>,
    answered: Cache<(u64, u64), Duration>,
    counter: u64,
}

impl<T> Ledger<T> {
    pub fn new(margin: usize) -> Self {
        let (held, requests, askers, causes, line, counter) = Default::default();
        let [unanswered, answered] = [HOSTS_REMEMBERED; 2].map(Cache::new);
        Self { margin, held, requests, askers, causes, line, unanswered, answered, counter }
    }

    pub fn held(&self) -> usize {
        self.held
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn enter(&mut self, mut claim: Claim, handle: T, now: Instant) -> Id {
        let key = (claim.asker, claim.host);
        let answered = self.answered.get(&key).inspect(|_| claim.asker = !claim.asker);
        let took = answered.or(self.unanswered.get(&key)).copied();
        let expected = took.unwrap_or(SHORTEST_TURN);
        claim.cause.take_if(|_| took.is_some());
        let is_first = claim.cause.is_some_and(|cause| {
            let count = self.causes.entry(cause).or_default();
            *count += 1;
            *count <= FIRST_OF_A_CAUSE
        });
        self.counter += 1;
        let id = self.counter;
        let due = if is_first { Due::First } else { Due::At(now + expected * GIVES_WAY) };
        self.requests.insert(
            id,
            Request {
                claim,
                key,
                is_answered: false,
                expected,
                stage: Stage::Waiting { due },
                handle,
            },
        );
        self.change(claim.asker, |asker| _ = asker.waiting.insert((due, id)));
        id
    }

    pub fn note_answer(&mut self, id: Id) {
        self.requests.get_mut(&id).expect("it has not left").is_answered = true;
    }

    /// A request that has begun needs no more than `files` from now on.
    pub fn shrink(&mut self, id: Id, files: usize) {
        let claim = &mut self.requests.get_mut(&id).expect("it has not left").claim;
        let (asker, fewer) = (claim.asker, claim.files.saturating_sub(files));
        claim.files -= fewer;
        self.change(asker, |asker| asker.held -= fewer);
    }

    pub fn leave(&mut self, id: Id, now: Instant) {
        let Some(Request { claim, key, is_answered, expected, stage, .. }) =
            self.requests.remove(&id)
        else {
            return;
        };
        if let Some(cause) = claim.cause
            && let Some(count @ 2..) = self.causes.remove(&cause)
        {
            self.causes.insert(cause, count - 1);
        }
        match stage {
            Stage::Waiting { due } => {
                self.change(claim.asker, |it| _ = it.waiting.remove(&(due, id)))
            }
            Stage::Begun { at, .. } => {
                // One that is given up soon says little about its host.
                let took = (now - at).max(expected / 2).min(LONGEST_EXPECTED);
                let (kept, other) = match is_answered {
                    true => (&mut self.answered, &mut self.unanswered),
                    false => (&mut self.unanswered, &mut self.answered),
                };
                kept.insert(key, took);
                other.remove(&key);
                self.change(claim.asker, |asker| {
                    asker.begun.remove(&(at, id));
                    asker.held -= claim.files;
                });
            }
        }
    }

    /// Lets those begin for whom there is room among `files`.
    pub fn deal(&mut self, files: usize, now: Instant, mut begin: impl FnMut(&T)) {
        while let Some((&(held, _), &asker)) = self.line.first_key_value() {
            let &(_, id) = self.askers[&asker].waiting.first().expect("it is in line");
            let request = self.requests.get_mut(&id).expect("it waits");
            let margin = held.min(self.margin) * if request.expected >= SLOW { 2 } else { 1 };
            let wanted = request.claim.files;
            if self.held + wanted + margin > files {
                return;
            }
            request.stage = Stage::Begun { at: now, is_cut: false };
            begin(&request.handle);
            self.change(asker, |asker| {
                asker.waiting.pop_first();
                asker.begun.insert((now, id));
                asker.held += wanted;
            });
        }
    }

    /// Cuts off the requests that must make room, for those who wait or because `files` has shrunk.
    /// They hold their files until they leave.
    pub fn make_room(&mut self, files: usize, now: Instant, mut cut: impl FnMut(&T)) {
        if self.line.is_empty() && self.held <= files {
            return;
        }
        let mut victims = Victims::among(self, now);
        victims.free(self.held.saturating_sub(files), |_, _, _| true);
        for (&(mut held, _), waiter) in &self.line {
            for (_, id) in &self.askers[waiter].waiting {
                let Request { claim, expected, .. } = self.requests[id];
                let may_cut = |asker, holds, age| {
                    let has_had_its_turn = age >= 2 * expected.max(SHORTEST_TURN);
                    match asker == *waiter {
                        true => has_had_its_turn,
                        false => holds > held + claim.files || holds >= held && has_had_its_turn,
                    }
                };
                if victims.free(claim.files, may_cut) {
                    held += claim.files;
                }
            }
        }
        for id in victims.chosen {
            let request = self.requests.get_mut(&id).expect("it has begun");
            if let Stage::Begun { is_cut, .. } = &mut request.stage
                && !std::mem::replace(is_cut, true)
            {
                cut(&request.handle);
            }
        }
    }

    fn change(&mut self, name: u64, change: impl FnOnce(&mut Asker)) {
        let mut asker = self.askers.remove(&name).unwrap_or_default();
        let (held, waited) = (asker.held, self.line.remove(&(asker.held, asker.turn)).is_some());
        change(&mut asker);
        self.held = self.held + asker.held - held;
        if asker.held != held || !waited {
            self.counter += 1;
            asker.turn = self.counter;
        }
        if !asker.waiting.is_empty() {
            self.line.insert((asker.held, asker.turn), name);
        }
        if !asker.waiting.is_empty() || !asker.begun.is_empty() {
            self.askers.insert(name, asker);
        }
    }
}

/// A request's age, id and files.
type Victim = (Duration, Id, usize);

/// The requests that are old enough to be cut off. One that already is comes up again, so that a
/// request which is slow to leave costs no second one its turn.
struct Victims {
    /// By what their asker holds, with the oldest last.
    left: BTreeMap<(usize, u64), Vec<Victim>>,
    chosen: Vec<Id>,
    /// Freed, and not yet promised to anybody.
    spare: usize,
}

impl Victims {
    fn among<T>(ledger: &Ledger<T>, now: Instant) -> Self {
        let of_asker = |(&name, asker): (&u64, &Asker)| {
            let aged = asker.begun.iter().rev().map(|&(at, id)| (now - at, id));
            let old = aged.filter(|it| it.0 >= SHORTEST_TURN);
            let old = old.map(|(age, id)| (age, id, ledger.requests[&id].claim.files));
            ((asker.held, name), Vec::from_iter(old))
        };
        let left = ledger.askers.iter().map(of_asker).filter(|it| !it.1.is_empty()).collect();
        Self { left, chosen: Vec::new(), spare: 0 }
    }

    /// `may_cut` is given the asker, what that holds, and the request's age.
    fn free(&mut self, files: usize, may_cut: impl Fn(u64, usize, Duration) -> bool) -> bool {
        while self.spare < files {
            let Some(heaviest) = self.left.last_entry() else { return false };
            let (holds, asker) = *heaviest.key();
            let &(age, id, freed) = heaviest.get().last().expect("none is empty");
            if !may_cut(asker, holds, age) {
                return false;
            }
            let mut others = heaviest.remove();
            others.pop();
            if !others.is_empty() {
                self.left.insert((holds - freed, asker), others);
            }
            self.chosen.push(id);
            self.spare += freed;
        }
        self.spare -= files;
        true
    }
}

#[cfg(test)]
mod tests;
