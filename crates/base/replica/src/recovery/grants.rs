//! Lets a partition go on although a voter that a starting replica needs is silent.
//!
//! B cannot know that its disk is not old, and A, who could tell, is dead. But nothing is
//! acknowledged before the log has ordered it. So if the most recent Raft log among B and C holds
//! the log's last commit, the two lack nothing that matters, whatever B has forgotten.
//!
//! 1. B *petitions* the log for a new [generation](crate::generation), naming that commit and that
//!    Raft log, the *base*.
//! 2. The log makes the [`Grant`] if that commit is still its last. From then on it orders no
//!    commit of an earlier generation, so A can get nothing acknowledged with B's forgotten help.
//! 3. Each replica that learns of the grant stops Raft, asks its peers, and enters the generation
//!    with the base as its floor. A does so too when it returns.
//!
//! Raft starts afresh in that generation, and is safe there for two reasons:
//!
//! - **Every first candidate has the base for its log**, and so the same voters. A replica with a
//!   more recent log stays out until the generation has entries, or petitions anew.
//! - **No replica has forgotten anything of it.** One that hears too few peers uses only a grant
//!   that was made after it started, or that is later than the generation it was running in.
//!
//! The log's disks may have gone back too, and it cannot tell that from a power cut. So after it has
//! restarted whole, its word stands in for nobody until a leader with a quorum has *proven* it. That
//! leader first reminds it of a grant that it has forgotten, and until then it orders no commit.
//!
//! B may have no entries at all, as when it missed the fork that began the group. That is merely the
//! oldest of disks, and C's shows whether the log speaks for them.
//!
//! If A had applied entries beyond the base, it is a [rival](super::rivals). The log never ordered
//! them, so it sets its rows aside and copies the others'.

use halyard_model::Ground;
use serde::{Deserialize, Serialize};

use super::{Action, Hearing, Report, State, Verdict, rivals::Witness};
use crate::{generation::Generation, types::LogId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grant {
    pub generation: Generation,
    /// The term and index of the base's last entry.
    pub base: (u64, u64),
}

/// What the log says.
#[derive(Clone, Copy, Debug)]
pub struct Testimony {
    pub witness: Witness,
    /// Whether the most recent Raft log that was heard holds its last commit, if that is known.
    pub is_held: Option<bool>,
}

fn end(last: LogId) -> (u64, u64) {
    (last.leader_id.term, last.index)
}

impl Witness {
    /// The generation that the group is in, or must enter.
    pub fn newest(&self) -> Generation {
        self.grant.map_or(self.generation, |grant| grant.generation)
    }

    /// One that an operator has given up gets no grant, and joins none.
    pub fn speaks_for(&self, replica: &Report) -> bool {
        replica.last().is_some()
            && replica.generation() >= self.generation
            && replica.lineage.as_ref().is_none_or(|lineage| lineage.epoch == self.epoch)
    }

    /// Whether a grant has left this replica behind.
    pub fn has_overtaken(&self, replica: &Report) -> bool {
        let is_blank = replica.last().is_none() && self.grant.is_some();
        (is_blank || self.speaks_for(replica)) && replica.generation() < self.newest()
    }
}

impl Hearing<'_> {
    /// `None` if the log has nothing to add to what the peers say.
    pub(super) fn by_grant(&self, state: State) -> Option<(State, Action)> {
        let own = &self.reports[self.me];
        let sponsor = self.sponsor()?;
        let Testimony { witness, is_held } =
            self.testimony.filter(|it| it.witness.speaks_for(sponsor))?;
        let newest = witness.newest();
        let went_on = |it: &Report| it.leads_without_doubt() && it.generation() == newest;
        if witness.has_overtaken(own)
            && self.reports.values().any(|it| it.is_rival() && went_on(it))
        {
            return Some((state, Action::StartAfresh));
        }
        let (term, floor) = self.majority_of_allies()?;
        // The log need not know the allies' generation: its disks may be from before that grant, and
        // earlier releases chose generations by the clock. That is no grant, so the replica asks for the next.
        let (is_ahead, newest) = (Generation::of(term) > newest, newest.max(Generation::of(term)));
        let is_foreign = |it: &Report| it.generation() == newest && !witness.speaks_for(it);
        let is_overtaken = own.generation() < newest;
        if is_ahead && is_overtaken && self.reports.values().any(is_foreign) {
            return None;
        }
        let is_entered = Generation::of(floor.leader_id.term) == newest
            || witness.grant.is_some_and(|grant| grant.base == end(floor));
        let since = match state {
            State::Petitioning { since } if !is_ahead => since,
            _ => newest,
        };
        if is_entered && since < newest {
            let term = term.max(newest.first_term());
            return Some((State::CatchingUp { floor: Some(floor) }, Action::Join { term }));
        }
        let (awaited, is_covered) = match self.verdict() {
            Verdict::Wait(nodes) => (nodes.clone(), nodes.is_empty()),
            _ => (Vec::new(), true),
        };
        let needs_grant = match is_ahead {
            true => is_overtaken || self.is_outlived(),
            false => is_overtaken && !(is_entered && Generation::of(term) == newest),
        };
        if is_covered && !needs_grant {
            return None;
        }
        // A peer that is led may be getting by with the voter that is silent here.
        let is_led = self.reports.values().any(|it| it.is_led && it.generation() == newest);
        let ground =
            is_covered.then_some(Ground::Peers).or(witness.is_sure.then_some(Ground::Proof));
        let grant = Grant { generation: newest.next(), base: end(floor) };
        Some(match (ground, is_held) {
            (Some(ground), Some(true)) if !is_led => {
                (State::Petitioning { since }, Action::Petition(grant, ground, awaited))
            }
            (Some(Ground::Peers), Some(false)) if !is_led => (state, Action::ReportLoss),
            _ => (state, Action::Wait(awaited)),
        })
    }

    /// Whether a replica that has heard enough peers may enter their later generation.
    pub(super) fn is_granted(&self, term: u64, floor: Option<LogId>) -> bool {
        let witness = self.testimony.map(|it| it.witness);
        let grant =
            witness.filter(|it| it.speaks_for(&self.reports[self.me])).and_then(|it| it.grant);
        grant.zip(floor).is_some_and(|(grant, floor)| {
            grant.generation == Generation::of(term)
                && (grant.generation == Generation::of(floor.leader_id.term)
                    || grant.base == end(floor))
        })
    }
}
