//! Chooses a leader's next step towards the wanted members and the preferred leader.
//!
//! A new replica is first a learner, and replaces a voter only once it has caught up, so the group
//! never has fewer complete copies than before. No IO happens here.

use std::collections::BTreeSet;

use crate::{
    recovery::{Report, Reports},
    types::{Member, Members, Membership, ReplicaId},
};

/// A replica this many entries behind the leader still counts as caught up.
const MAX_LAG: u64 = 500;

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    AddLearner(ReplicaId, Member),
    RemoveLearner(ReplicaId),
    SetVoters(BTreeSet<ReplicaId>),
    HandOver(ReplicaId),
}

/// `reports` must have been taken after the leader's own, which is among them.
pub fn next_step(
    me: &str,
    membership: &Membership,
    members: &Members,
    reports: &Reports,
) -> Option<Step> {
    let group = Group { membership, members, reports, own: &reports[me] };
    let voters = match &membership.get_joint_config()[..] {
        [voters] => voters,
        // Always forward: recovery relies on no change being taken back.
        joint => return joint.last().cloned().map(Step::SetVoters),
    };
    group
        .successor(me, voters)
        .map(Step::HandOver)
        .or_else(|| group.change_of_learners())
        .or_else(|| group.next_voters(voters).map(Step::SetVoters))
}

struct Group<'a> {
    membership: &'a Membership,
    members: &'a Members,
    reports: &'a Reports,
    own: &'a Report,
}

impl Group<'_> {
    fn name(&self, id: ReplicaId) -> &str {
        &self.membership.get_node(&id).expect("every member has a node").name
    }

    /// The replica that this node has now, if it answered.
    fn current_id(&self, name: &str) -> Option<ReplicaId> {
        self.reports.get(name)?.id
    }

    fn caught_up(&self, name: &str) -> Option<&Report> {
        let last = |report: &Report| Some(report.history.as_ref()?.last?.index);
        self.reports.get(name).filter(|report| {
            report.is_ready
                && report.id.is_some_and(|id| self.membership.get_node(&id).is_some())
                && last(report).map(|last| last + MAX_LAG) >= last(self.own)
        })
    }

    /// The preferred leader, or if we must go, any voter that can lead.
    fn successor(&self, me: &str, voters: &BTreeSet<ReplicaId>) -> Option<ReplicaId> {
        // Every handover interrupts writes, so a second choice is not worth one.
        let candidates = if self.own.can_lead && self.members.wants(me) { 1 } else { usize::MAX };
        let mut able = self.members.wanted.iter().take(candidates).filter_map(|member| {
            let report = self.caught_up(&member.name)?;
            // Two nodes that prefer each other would pass the lead back and forth.
            let agrees = report.wanted == self.own.wanted || !self.own.can_lead;
            let id = report.id.filter(|id| voters.contains(id) && report.can_lead && agrees)?;
            Some((id, &member.name))
        });
        able.next().filter(|(_, name)| *name != me).map(|(id, _)| id)
    }

    fn change_of_learners(&self) -> Option<Step> {
        let is_obsolete = |id: &ReplicaId| {
            let name = self.name(*id);
            !self.members.wants(name) || self.current_id(name).is_some_and(|now| now != *id)
        };
        let newcomer = |member: &Member| {
            let id = self.current_id(&member.name)?;
            self.membership.get_node(&id).is_none().then(|| Step::AddLearner(id, member.clone()))
        };
        let obsolete = self.membership.non_write_voter_ids().find(is_obsolete);
        obsolete.map(Step::RemoveLearner).or_else(|| self.members.wanted.iter().find_map(newcomer))
    }

    fn next_voters(&self, voters: &BTreeSet<ReplicaId>) -> Option<BTreeSet<ReplicaId>> {
        let caught_up = |name: &str| self.caught_up(name)?.id;
        let as_wanted = self.members.wanted.iter().map(|member| {
            let voter = || voters.iter().copied().find(|id| self.name(*id) == member.name);
            caught_up(&member.name).or_else(voter)
        });
        // While a wanted node is missing, voters that lost their disks can still be replaced.
        let renewed = || voters.iter().map(|id| caught_up(self.name(*id)).unwrap_or(*id)).collect();
        let next: BTreeSet<_> = as_wanted.collect::<Option<_>>().unwrap_or_else(renewed);
        let working = next.iter().filter(|id| caught_up(self.name(**id)) == Some(**id)).count();
        (next != *voters && working > next.len() / 2).then_some(next)
    }
}
