//! How a replica that has just started comes to take part: one state machine, without IO.
//!
//! Raft assumes that a disk forgets nothing. Ours may be an old copy, and cannot tell. So a replica
//! asks its peers what it may have promised, and behaves as if it had promised all of that.
//!
//! ```text
//!            ┌─► Founding ──────────────┐
//! Asking ────┼──────────────────────────┼─► CatchingUp ─► Applying ─► Ready
//! Dismissed  ├─► Levelling ─► Fencing ──┤
//!            └─► Petitioning ───────────┘
//! ```
//!
//! A replica whose Raft runs goes back to `Dismissed` when it is outvoted, and to `Petitioning`
//! when the log has granted its group a new generation.
//!
//! [`State::next`] is the only way from one state to another. The caller, [`crate::starting`],
//! gathers each [`Input`] and carries out each [`Action`].
//!
//! # Invariants
//!
//! 1. **A replica is in no quorum until it has heard another member of each.** A vote or an
//!    acknowledgement mattered only as part of a quorum. So the highest term that those members
//!    report bounds its forgotten votes, and the most recent log that they report, its *floor*,
//!    holds every entry that it helped to commit. See [`verdict`]. A
//!    [pledge](pledges) can stand in for one member, and a [grant](grants) begins a generation
//!    in which the replica has made no quorum yet.
//! 2. **It votes in no term up to that one, and for no log behind its floor**, its own included.
//! 3. **No replica enters a term before a majority has entered the one below.** Pre-votes
//!    ([`term_to_enter`]) and `Levelling` see to that. So a silent candidate is at most one term
//!    ahead of the peers that were heard.
//! 4. **What it has forgotten completes no quorum later.** A silent leader or candidate may still
//!    be counting. So if a voter is silent, the peers first use up the next term (`Fencing`).
//!    Likewise, the floor is lowered only once its leader can no longer commit it.
//! 5. **It follows no [rival](rivals)**, and takes no rival's word, unless a majority that lacks
//!    nothing acknowledged has dismissed that rival.
//! 6. **A copy gives way only to a history that [replaced](crate::generation) it, or that holds all
//!    its commits that the log ordered.** Its rows are kept for the operator either way.
//!
//! `model.rs` checks that 1 to 4 keep Raft safe, in every order of events in a small group. It has
//! forcing, grants, pledges and a change of members. Smaller models check the founding, and 5 and 6
//! for rivals of one generation.

pub mod arbiters;
mod founding;
pub mod grants;
#[cfg(test)]
mod model;
pub mod pledges;
mod report;
pub mod rivals;
#[cfg(test)]
mod tests;
mod verdict;

use halyard_model::Ground;
use serde::{Deserialize, Serialize};

use self::grants::Grant;
pub use self::{
    report::{Doubted, History, Office, Report, Reports, Standing, is_removed},
    verdict::{Hearing, Verdict, has_majority, keeps_majority, unaware_of_doubt},
};
use crate::{
    generation::Generation,
    types::{LogId, Member, Membership},
};

/// Raft runs only from `CatchingUp` on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// It answers questions about its disk, and nothing else.
    #[default]
    Asking,
    /// The same, after the process with this [life](Report::life) told it that a majority holds
    /// another history.
    Dismissed {
        by: u64,
    },
    /// It has said that it will found the group, and asks once more. So of two founders with
    /// different members, one sees the other.
    Founding,
    /// It hears only the peers that have entered `term`, the highest that it knows of.
    Levelling {
        term: u64,
    },
    /// It hears only the peers that have entered `term`, the one after that.
    Fencing {
        term: u64,
    },
    /// None of its earlier lives was in a generation after `since`, so it may enter any such.
    Petitioning {
        since: Generation,
    },
    /// It follows a leader, and votes for no log behind `floor`.
    CatchingUp {
        floor: Option<LogId>,
    },
    /// Its log has reached `floor`, so it may campaign. Its rows have not.
    Applying {
        floor: Option<LogId>,
    },
    Ready,
}

pub enum Input<'a> {
    /// What the peers said when they were asked.
    Heard(Hearing<'a>),
    /// How far its own Raft has come.
    Progress { last: Option<LogId>, applied: Option<LogId>, is_member: bool },
    /// A peer has dismissed it, and its Raft has stopped.
    Dismissal { by: u64 },
    /// The log has granted a generation after the one that it was in, and its Raft has stopped.
    Overtaken { from: Generation },
}

/// What must be done before the next state is entered.
#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    Nothing,
    /// Tell the operator whom the replica needs, and ask again after a while.
    Wait(Vec<Member>),
    /// The same, when no node holds any of the group.
    WaitForLeave,
    /// Ask the log for this grant, in place of these nodes.
    Petition(Grant, Ground, Vec<Member>),
    /// Say that no replica holds the log's last commit. No leader can, since a grant has left all behind.
    ReportLoss,
    /// Tell these rivals to stop.
    Dismiss(Vec<Member>),
    /// Have the peers enter `term`.
    Fence {
        term: u64,
    },
    /// Have the peers ask the log for their group's generation.
    Nudge,
    /// Write the group's first entry.
    Found(Membership),
    /// Enter `term` without voting in it.
    Join {
        term: u64,
    },
    /// Set the rows aside, to start again as a new member.
    StartAfresh,
}

impl State {
    pub fn next(self, input: Input) -> (Self, Action) {
        let state = match (self, input) {
            (_, Input::Dismissal { by }) => Self::Dismissed { by },
            (_, Input::Overtaken { from }) => Self::Petitioning { since: from },
            (_, Input::Heard(hearing)) if !self.runs_raft() => return self.after(&hearing),
            (Self::CatchingUp { floor: Some(floor) }, Input::Heard(hearing)) => {
                return self.lowered(floor, &hearing);
            }
            (Self::CatchingUp { floor }, Input::Progress { last, .. }) if last >= floor => {
                Self::Applying { floor }
            }
            (Self::Applying { floor }, Input::Progress { applied, is_member: true, .. })
                if applied.is_some() && applied >= floor =>
            {
                Self::Ready
            }
            _ => self,
        };
        (state, Action::Nothing)
    }

    fn after(self, hearing: &Hearing) -> (Self, Action) {
        if let (Self::Dismissed { by }, None) = (self, hearing.forced) {
            if hearing.reports.values().any(Report::makes_asker_redundant) {
                return (self, Action::StartAfresh);
            }
            // It may not see the dismisser as a rival until that has applied its last entries.
            if let Some(node) = hearing.node_with(|it| it.life == by && !it.is_ready()) {
                return (self, Action::Wait(vec![node]));
            }
        }
        if let Some(next) = hearing.by_grant(self).filter(|_| hearing.forced.is_none()) {
            return next;
        }
        let undecided = if self == Self::Founding { Self::Asking } else { self };
        match (self, hearing.verdict()) {
            (_, Verdict::Wait(nodes)) => (undecided, Action::Wait(nodes)),
            (_, Verdict::Empty) => (undecided, Action::WaitForLeave),
            (_, Verdict::Dismiss(nodes)) => (undecided, Action::Dismiss(nodes)),
            (Self::Founding, Verdict::Found(members)) => {
                (Self::CatchingUp { floor: None }, Action::Found(members))
            }
            (_, Verdict::Found(_)) => (Self::Founding, Action::Nothing),
            (_, Verdict::Join { term, floor })
                if matches!(self, Self::Fencing { .. }) || !hearing.may_be_counted_on() =>
            {
                (Self::CatchingUp { floor }, Action::Join { term })
            }
            (Self::Levelling { term }, _) => (Self::Fencing { term: term + 1 }, Action::Nothing),
            (_, Verdict::Join { term, .. }) => (Self::Levelling { term }, Action::Nothing),
        }
    }

    /// The floor may be an entry whose only holder has since died, or lost it in a crash.
    fn lowered(self, floor: LogId, hearing: &Hearing) -> (Self, Action) {
        let term = floor.leader_id.term + 1;
        match hearing.verdict() {
            Verdict::Join { floor: fresh, .. } if fresh < Some(floor) => {
                // A silent holder may instead be its leader, and about to commit it.
                match hearing.may_be_counted_on() && !hearing.have_peers_entered(term) {
                    true => (self, Action::Fence { term }),
                    false => (Self::CatchingUp { floor: fresh }, Action::Nothing),
                }
            }
            // Its holder may not have heard of the grant yet.
            _ if hearing.has_ally_left_behind() => (self, Action::Nudge),
            _ => (self, Action::Nothing),
        }
    }

    pub fn runs_raft(self) -> bool {
        matches!(self, Self::CatchingUp { .. }) || self.may_campaign()
    }

    pub fn may_campaign(self) -> bool {
        matches!(self, Self::Applying { .. } | Self::Ready)
    }

    /// Raft would compare a candidate's log only with this replica's, which may have lost its end.
    pub fn floor(self) -> Option<LogId> {
        if let Self::CatchingUp { floor } = self { floor } else { None }
    }

    /// The term that a peer must enter before it is heard.
    pub fn term_for_peers(self) -> Option<u64> {
        match self {
            Self::Levelling { term } | Self::Fencing { term } => Some(term),
            _ => None,
        }
    }
}

/// The term that a replica must have entered before it grants a pre-vote for `proposed`.
pub fn term_to_enter(proposed: u64) -> u64 {
    proposed.saturating_sub(1)
}
