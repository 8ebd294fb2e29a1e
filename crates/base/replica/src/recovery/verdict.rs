//! Decides whether a replica has heard enough peers, and what it must then assume of its own past.
//!
//! Only the newest membership needs covering. Nothing newer was committed, or one of the peers
//! heard would have it; and a change always passes through a joint membership that names both sides.

use std::collections::{BTreeMap, BTreeSet};

use super::{Office, Report, Reports, State, founding, grants::Testimony, pledges::Pledge};
use crate::{
    generation::Generation,
    types::{LogId, Member, Members, Membership, ReplicaId},
};

/// One round of asking, as the replica on the node `me` sees it.
#[derive(Clone, Copy)]
pub struct Hearing<'a> {
    pub me: &'a str,
    pub members: &'a Members,
    pub reports: &'a Reports,
    /// An operator has accepted that those who do not answer may know more, and has named the
    /// generation that goes on without them.
    pub forced: Option<Generation>,
    /// The log's, if the peers' word is not enough.
    pub testimony: Option<Testimony>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// These nodes have not answered, or no longer have the replica that matters. With none, the
    /// group has gone on to a later generation without this replica.
    Wait(Vec<Member>),
    /// No node has any entry or imported rows, and this one has no leave to do without.
    Empty,
    /// No node has any entry, and this one is to start it.
    Found(Membership),
    /// These rivals are outvoted, and do not know yet.
    Dismiss(Vec<Member>),
    /// Vote in no term up to `term`, and for no log (one's own included) that is behind `floor`.
    Join { term: u64, floor: Option<LogId> },
}

impl Hearing<'_> {
    pub fn verdict(&self) -> Verdict {
        match self.judge(None) {
            Verdict::Wait(_) | Verdict::Empty | Verdict::Dismiss(_) if self.forced.is_some() => {
                self.judge(self.forced)
            }
            verdict => verdict,
        }
    }

    /// Whether a voter that was not heard could be counting on the asker's earlier life.
    pub(super) fn may_be_counted_on(&self) -> bool {
        let own_id = self.reports[self.me].id;
        self.forced.is_none()
            && Voters::newest(self.reports).is_some_and(|voters| {
                let is_shunned = |id| voters.pledge().is_some_and(|it| it.bond.shunned == id);
                own_id.is_some_and(|id| voters.membership.get_node(&id).is_some())
                    && voters.ids().any(|id| voters.ally(id).is_none() && !is_shunned(id))
            })
    }

    /// The other voters that were heard.
    pub(super) fn have_peers_entered(&self, term: u64) -> bool {
        Voters::newest(self.reports).is_some_and(|voters| {
            let peers = voters.ids().filter(|id| Some(*id) != self.reports[self.me].id);
            peers.filter_map(|id| voters.ally(id)).all(|peer| peer.term() >= term)
        })
    }

    /// Whether one is in an earlier generation than the asker.
    pub(super) fn has_ally_left_behind(&self) -> bool {
        let own = self.reports[self.me].generation();
        Voters::newest(self.reports)
            .is_some_and(|voters| voters.allies().any(|it| it.generation() < own))
    }

    /// Whether the others go on in an earlier generation than the asker's.
    pub fn is_outlived(&self) -> bool {
        let own = self.reports[self.me].generation();
        self.reports.values().any(|it| it.leads_without_doubt() && it.generation() < own)
    }

    /// The highest term and the most recent log of allies that could go on by themselves, and are
    /// where the cluster's map has the group.
    pub(super) fn majority_of_allies(&self) -> Option<(u64, LogId)> {
        let (voters, own) = (Voters::newest(self.reports)?, &self.reports[self.me]);
        let is_wanted = |id| voters.ally(id).is_some() && self.members.wants(&voters.node(id).name);
        let is_able = voters.most_allies(|it| it.is_related_to(own))
            && voters.ids().any(is_wanted)
            && !self.reports.values().any(Report::is_rival)
            && voters.unsafe_to_follow(own).is_empty()
            && !voters.may_have_grown(own);
        let term = voters.allies().map(Report::term).max()?;
        Some((term, voters.allies().filter_map(Report::last).max()?)).filter(|_| is_able)
    }

    /// Whose history the asker has: its own, or, for a voter with no entries, that which it would copy.
    pub fn sponsor(&self) -> Option<&Report> {
        let own = &self.reports[self.me];
        if own.last().is_some() {
            return Some(own);
        }
        let voters =
            Voters::newest(self.reports).filter(|it| it.ids().any(|id| Some(id) == own.id))?;
        voters.allies().max_by_key(|it| it.last())
    }

    /// The nodes whose Raft log would be the base of a grant.
    pub fn most_recent(&self) -> impl Iterator<Item = (&String, &Report)> {
        let base = self.majority_of_allies().map(|(_, last)| last);
        self.reports.iter().filter(move |(_, report)| base.is_some() && report.last() == base)
    }

    pub(super) fn node_with(&self, test: impl Fn(&Report) -> bool) -> Option<Member> {
        let voters = Voters::newest(self.reports)?;
        voters.ids().find(|id| voters.report(*id).is_some_and(&test)).map(|id| voters.node(id))
    }

    fn judge(&self, forced: Option<Generation>) -> Verdict {
        let Self { me, members, reports, .. } = *self;
        let Some(voters) = Voters::newest(reports) else {
            return founding::judge(me, members, reports, forced.is_some());
        };
        let own = &reports[me];
        let is_outvoted = |id: &ReplicaId| forced.is_none() && voters.outvote(own, *id);
        let outvoted = BTreeSet::from_iter(voters.ids().filter(is_outvoted));
        let is_unaware = |id: &&ReplicaId| {
            voters.report(**id).is_some_and(|it| !matches!(it.state, State::Dismissed { .. }))
        };
        let unaware = Vec::from_iter(outvoted.iter().filter(is_unaware).map(|id| voters.node(*id)));
        if !unaware.is_empty() {
            return Verdict::Dismiss(unaware);
        }

        let pledge = voters.pledge();
        let awaited = &voters.unheard(own, &outvoted) | &voters.unsafe_to_follow(own);
        let mut awaited = Vec::from_iter(awaited.into_iter().map(|id| voters.node(id)));
        if voters.may_have_grown(own) {
            let is_silent = |node: &&Member| reports.get(&node.name).is_none_or(Report::is_rival);
            awaited.extend(members.planned.iter().filter(is_silent).cloned());
        }
        let may_go_without = forced.is_some() && has_majority(reports);
        if !awaited.is_empty() && !may_go_without {
            return Verdict::Wait(awaited);
        }

        // Only voters: an entry that no candidate has must not become a condition for being elected.
        let floor =
            voters.allies().filter_map(Report::last).chain(pledge.and_then(|it| it.last)).max();
        // A dismissed rival speaks for its votes, and not for its log.
        let dismissed = outvoted.iter().filter_map(|id| voters.report(*id));
        let heard =
            voters.allies().chain(dismissed.filter(|it| it.generation() <= own.generation()));
        let term =
            heard.map(Report::term).chain(pledge.map(|it| it.term)).max().unwrap_or_default();
        let is_left_behind = own.last().is_some() && own.generation() < Generation::of(term);
        match forced {
            Some(generation) => Verdict::Join { term: term.max(generation.first_term()), floor },
            None if is_left_behind && !self.is_granted(term, floor) => Verdict::Wait(Vec::new()),
            None => Verdict::Join { term, floor },
        }
    }
}

/// Whether these replicas could elect a leader.
pub fn has_majority(reports: &Reports) -> bool {
    Voters::newest(reports).is_some_and(|voters| {
        voters.most_allies(|_| true) && voters.allies().any(|it| it.last().is_some())
    })
}

/// Whether these replicas could elect a leader, without any that is left behind or may give way.
/// One that is still starting may need the asker's word to go on.
pub fn keeps_majority(mut reports: Reports) -> bool {
    let newest = reports.values().map(Report::generation).max();
    reports.retain(|_, it| it.is_ready() && !it.may_give_way && Some(it.generation()) == newest);
    has_majority(&reports)
}

/// Of a group with no witness. `None` if every quorum has a voter that is known to have all that it
/// had. Otherwise all may have gone back or lagged, and these voters may be running unaware of that.
pub fn unaware_of_doubt(me: &str, reports: &Reports) -> Option<BTreeMap<ReplicaId, Member>> {
    let (voters, own) = (Voters::newest(reports)?, reports[me].id?);
    // A pledge or a floor only names what a replica may have lost. Somebody must still have that.
    let is_held = |entry: Option<LogId>| voters.allies().any(|it| it.last() >= entry);
    let is_whole = |id: ReplicaId| match id == own {
        true => voters.pledge().is_some_and(|it| is_held(it.last)),
        false => voters.ally(id).is_some_and(|it| {
            it.state.runs_raft() && it.doubt.is_none() && is_held(it.state.floor())
        }),
    };
    let may_have_lost = voters.membership.get_joint_config().iter().any(|side| {
        side.contains(&own) && side.iter().filter(|id| !is_whole(**id)).count() > side.len() / 2
    });
    let is_unaware = |id: &ReplicaId| {
        voters.report(*id).is_none_or(|it| it.state.runs_raft() && !it.knows_of_loss())
    };
    may_have_lost.then(|| voters.ids().filter(is_unaware).map(|id| (id, voters.node(id))).collect())
}

/// The newest membership that the asker or an ally knows. An *ally* is a voter that is no rival.
struct Voters<'a> {
    membership: &'a Membership,
    reports: &'a Reports,
}

impl<'a> Voters<'a> {
    fn newest(reports: &'a Reports) -> Option<Self> {
        let allies = reports.values().filter(|report| !report.is_rival());
        let histories = allies.filter_map(|report| report.history.as_ref());
        let with_members = histories.filter(|history| history.membership.log_id().is_some());
        let membership = with_members.max_by_key(|history| history.last)?.membership.membership();
        Some(Self { membership, reports })
    }

    fn ids(&self) -> impl Iterator<Item = ReplicaId> {
        self.membership.voter_ids()
    }

    fn node(&self, id: ReplicaId) -> Member {
        self.membership.get_node(&id).expect("every voter has a node").clone()
    }

    /// Of whichever replica that voter's node has now.
    fn report(&self, id: ReplicaId) -> Option<&'a Report> {
        self.reports.get(&self.membership.get_node(&id)?.name)
    }

    fn ally(&self, id: ReplicaId) -> Option<&'a Report> {
        self.report(id).filter(|report| report.id == Some(id) && !report.is_rival())
    }

    fn allies(&self) -> impl Iterator<Item = &'a Report> {
        self.ids().filter_map(|id| self.ally(id))
    }

    /// One that stands in for the voter whom the asker shunned, among the old voters.
    fn pledge(&self) -> Option<Pledge> {
        let changed_at = |it: &Report| it.history.as_ref().and_then(|it| *it.membership.log_id());
        let newest = self.allies().filter_map(changed_at).max();
        let kept = self.allies().filter(|it| changed_at(it) == newest).filter_map(|it| it.pledge);
        let mut kept = kept.filter(|it| it.members <= newest && it.bond.is_among(self.membership));
        kept.find(|it| self.ally(it.bond.shunned).is_none())
    }

    /// Whether the allies that pass `test` are a quorum.
    fn most_allies(&self, test: impl Fn(&Report) -> bool) -> bool {
        self.membership.get_joint_config().iter().all(|voters| {
            let passing = voters.iter().filter_map(|id| self.ally(*id)).filter(|it| test(it));
            passing.count() > voters.len() / 2
        })
    }

    /// Those who could have made a quorum with the asker's earlier life, unknown to all who answer.
    fn unheard(&self, own: &Report, dismissed: &BTreeSet<ReplicaId>) -> BTreeSet<ReplicaId> {
        let mut missing = BTreeSet::new();
        let sides = self.membership.get_joint_config().iter();
        for voters in sides.skip(self.pledge().iter().count()) {
            let unheard = voters.difference(dismissed).filter(|id| self.ally(**id).is_none());
            let unheard = Vec::from_iter(unheard.copied());
            let is_voter = own.id.is_some_and(|id| voters.contains(&id));
            // A group of one has no voter to ask.
            if unheard.len() + usize::from(is_voter) > voters.len() / 2 {
                missing.extend(unheard);
            }
        }
        missing
    }

    /// Whether a quorum differs from this rival, and loses nothing acknowledged by going on.
    /// One with other voters may have a quorum of its own. Between generations only the log can choose.
    fn outvote(&self, own: &Report, id: ReplicaId) -> bool {
        let Some(rival) = self.report(id).filter(|it| it.id == Some(id)) else { return false };
        let (Some(rivalry), Some(history)) = (&rival.rivalry, &rival.history) else { return false };
        let is_in_line = match rival.generation() == own.generation() {
            true => rival.is_related_to(own),
            false => rivalry.does_log_back_us && rival.shares_epoch_with(own),
        };
        rivalry.is_dispensable
            && self.most_allies(|it| it.id.is_some_and(|id| rivalry.opponents.contains(&id)))
            && history.membership.get_joint_config() == self.membership.get_joint_config()
            && is_in_line
    }

    /// Those who might overwrite the asker's log, or draw it into a history that is not the right one.
    fn unsafe_to_follow(&self, own: &Report) -> BTreeSet<ReplicaId> {
        // Only a leader can end a doubt, so the asker stays out only if one can be elected without it.
        let is_outrun = self.most_allies(|it| it.last() > own.last());
        let is_overruled = self.most_allies(|it| may_overrule(own, it));
        let is_unsafe = |peer: &Report| {
            // Raft would follow a rival that leads, however few agree with that one.
            (peer.is_rival() && peer.office != Office::None)
                || (is_outrun && may_mislead(own, peer))
                || (is_overruled && may_overrule(own, peer))
        };
        self.ids().filter(|id| self.report(*id).is_some_and(is_unsafe)).collect()
    }

    /// Whether the asker is its group's only voter, as it was at the founding or is while others
    /// copy it. One that has taken over from another does not wait for that.
    fn may_have_grown(&self, own: &Report) -> bool {
        let changed_at = own.history.as_ref().and_then(|history| *history.membership.log_id());
        own.id.is_some_and(|id| self.ids().eq([id]))
            && (changed_at.is_some_and(|at| at.index == 0)
                || self.membership.non_write_voter_ids().next().is_some())
    }
}

/// A disk that lags agrees with both of two histories. If it has just returned to a group that is
/// known to run on old disks, catching up could make it a rival of those that are yet to return.
fn may_mislead(own: &Report, peer: &Report) -> bool {
    own.history.is_some()
        && (peer.knew_of_loss || (peer.knows_of_loss() && peer.started_without(own)))
        && peer.last() > own.last()
}

/// A peer in doubt may be on an old disk, and know of no loss yet. If it has not heard this process,
/// nothing keeps it from voting for a log that lacks the end of this one.
fn may_overrule(own: &Report, peer: &Report) -> bool {
    own.history.is_some()
        && peer.doubt.is_some()
        && peer.state.may_campaign()
        && peer.started_without(own)
}
