//! Lets a replica of a log of three restart while another is dead. The log has no witness.
//!
//! A starting replica needs both peers because it may have made a quorum with either. So B, while
//! it still runs, stops dealing with A, and gives C a [`Pledge`] with its term and last entry. From
//! then on every quorum with B includes C. The pledge and C's own state therefore bound all that B
//! can forget, and B may start on C's word alone.
//!
//! # Invariants
//!
//! 1. **While a pledge holds, its giver deals with nobody whom it shuns**, in any life. Every start
//!    hears the keeper, and so learns of the pledge. [`Bond`] ends only when the keeper has none.
//! 2. **A pledge is kept in memory**, so that no old disk can bring one back.
//! 3. **A deposit quotes the keeper's last ticket**, and each question draws a new one. So a delayed
//!    deposit cannot arrive after its giver was told that there is none.
//! 4. **A pledge speaks only for its three voters**, and only once the keeper knows of every change
//!    that the giver knew of. No later change can pass the keeper by, and it drops the pledge when
//!    one has ended. Meanwhile the new voters are heard as usual.
//!
//! The price is that B cannot turn to A without C. If C dies before A is back, the log waits for C,
//! unless the pledge has [arbiters](super::arbiters).

use std::collections::{BTreeMap, BTreeSet};

use halyard_model::Added;
use serde::{Deserialize, Serialize};

use super::{History, Report, arbiters::Rider};
use crate::types::{LogId, Membership, ReplicaId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledge {
    pub bond: Bond,
    pub term: u64,
    pub last: Option<LogId>,
    /// The giver's newest entry that names members.
    pub members: Option<LogId>,
}

impl Pledge {
    pub fn new(bond: Bond, giver: &History) -> Self {
        Self { bond, term: giver.term, last: giver.last, members: *giver.membership.log_id() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bond {
    pub giver: ReplicaId,
    pub keeper: ReplicaId,
    pub shunned: ReplicaId,
}

/// What a replica keeps for one peer, and tells it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Custody {
    pub ticket: u64,
    pub pledge: Option<Pledge>,
    pub rider: Added<Rider, 6>,
}

impl Custody {
    pub fn recall(&mut self, new_ticket: u64) -> Self {
        self.ticket = new_ticket;
        self.clone()
    }

    pub fn deposit(&mut self, deposit: Self) {
        if deposit.ticket == self.ticket {
            *self = deposit;
        }
    }

    /// Whether the keeper may hold on to it, when it is sent these members.
    pub fn outlasts(&self, members: &Membership) -> bool {
        self.pledge.is_some_and(|pledge| pledge.bond.is_among(members))
    }
}

/// One round of a running replica's questions to the other voters.
pub struct Round<'a> {
    pub own: &'a Report,
    /// `None` if the node answers, and no longer has that replica.
    pub answers: &'a BTreeMap<ReplicaId, Option<Custody>>,
    /// A peer has been silent for a while, or this replica is about to stop.
    pub is_due: bool,
    pub is_stopping: bool,
    /// The pledge that the keeper has may not count, and is to be replaced.
    pub is_lapsing: bool,
}

/// What to tell the keeper, once the next bond is in force.
#[derive(Debug, PartialEq, Eq)]
pub enum Errand {
    None,
    /// With the term and the last entry as they are by then.
    Pledge {
        ticket: u64,
    },
    Withdraw {
        ticket: u64,
    },
    /// The keeper is silent, so the bond ends only if the arbiters say so.
    Void,
}

impl Bond {
    /// Whether its three are the voters, or the old ones during a change.
    pub fn is_among(&self, members: &Membership) -> bool {
        let three = BTreeSet::from([self.giver, self.keeper, self.shunned]);
        members.get_joint_config().first() == Some(&three)
    }

    /// That of a replica which starts, and its keeper's report. A keeper that lags may have one
    /// for earlier voters.
    pub fn recalled<'a>(peers: impl Iterator<Item = &'a Report>) -> Option<(Self, &'a Report)> {
        peers.filter_map(|it| Some((it.pledge?.bond, it))).max_by_key(|(_, keeper)| keeper.last())
    }

    pub fn next(bond: Option<Self>, round: &Round) -> (Option<Self>, Errand) {
        let Round { own, answers, is_due, is_stopping, is_lapsing } = *round;
        let custody = |peer| answers.get(&peer).and_then(Option::as_ref);
        let is_needed = |bond: &Self| {
            own.history.as_ref().is_some_and(|it| bond.is_among(it.membership.membership()))
                && (is_stopping || custody(bond.shunned).is_none())
        };
        let new = || {
            let (giver, [one, other]) = own.id.zip(two_peers(own))?;
            let either = [(one, other), (other, one)];
            let mut bonds =
                either.into_iter().map(|(keeper, shunned)| Self { giver, keeper, shunned });
            bonds.find(|it| {
                is_due && own.is_ready() && custody(it.keeper).is_some() && is_needed(it)
            })
        };
        let Some(bond) = bond.or_else(new) else { return (None, Errand::None) };
        let &Custody { ticket, pledge, .. } = match answers.get(&bond.keeper) {
            None if is_needed(&bond) => return (Some(bond), Errand::None),
            None => return (Some(bond), Errand::Void),
            Some(None) => return (None, Errand::None),
            Some(Some(custody)) => custody,
        };
        match (is_needed(&bond), pledge.is_some_and(|it| it.bond == bond)) {
            // Until it is ready, its disk says too little of what it has promised.
            (true, is_kept) if own.is_ready() && (!is_kept || is_lapsing) => {
                (Some(bond), Errand::Pledge { ticket })
            }
            (true, _) => (Some(bond), Errand::None),
            (false, true) => (Some(bond), Errand::Withdraw { ticket }),
            (false, false) => (None, Errand::None),
        }
    }
}

/// If the replica is one of three voters. With more, one peer's silence holds up no start.
pub fn two_peers(own: &Report) -> Option<[ReplicaId; 2]> {
    let voters = own.history.as_ref()?.membership.get_joint_config().first()?;
    let peers = voters.iter().copied().filter(|id| Some(*id) != own.id);
    Vec::from_iter(peers).try_into().ok().filter(|_| voters.len() == 3)
}
