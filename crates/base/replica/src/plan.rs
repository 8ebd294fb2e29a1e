//! Chooses a leader's next step towards the wanted members and the preferred leader.
//!
//! A new replica is first a learner, and replaces a voter only once it has caught up, so the group
//! never has fewer complete copies than before. No IO happens here.

use std::{collections::BTreeSet, time::Duration};

use crate::{
    recovery::{Report, Reports},
    types::{Member, Members, Membership, ReplicaId},
};

/// A replica this many entries behind the leader still counts as caught up.
const MAX_LAG: u64 = 500;
/// A node that [limps](crate::standing) this much gives way to one that does much less so.
pub const LIMPING: Duration = Duration::from_millis(50);
/// With this much, even a slow disk is a better leader.
pub const FAILING: Duration = Duration::from_secs(1);
const MUCH_LESS: u32 = 4;
/// Nodes that started together are cleared of doubt within less.
const LASTING_DOUBT: Duration = Duration::from_secs(1);

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    AddLearner(ReplicaId, Member),
    RemoveLearner(ReplicaId),
    SetVoters(BTreeSet<ReplicaId>),
    HandOver(ReplicaId),
}

/// `reports` must have been taken after the leader's own, which is among them. The
/// `trusted` are past their probation.
pub fn next_step(
    me: &str,
    membership: &Membership,
    members: &Members,
    reports: &Reports,
    trusted: &[ReplicaId],
) -> Option<Step> {
    let group = Group { membership, members, reports, own: &reports[me] };
    let voters = match &membership.get_joint_config()[..] {
        [voters] => voters,
        // Always forward: recovery relies on no change being taken back.
        joint => return joint.last().cloned().map(Step::SetVoters),
    };
    group
        .successor(me, voters, trusted)
        .map(Step::HandOver)
        .or_else(|| group.change_of_learners())
        .or_else(|| group.next_voters(voters).map(Step::SetVoters))
}

pub fn must_go(me: &str, members: &Members, own: &Report) -> bool {
    !own.can_lead || !members.wants(me)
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
            report.is_ready()
                && report.generation() == self.own.generation()
                && report.id.is_some_and(|id| self.membership.get_node(&id).is_some())
                && last(report).map(|last| last + MAX_LAG) >= last(self.own)
        })
    }

    /// The preferred leader if it is well and trusted. If we must go, limp, or are preferred and our
    /// commands queue, any voter that would do better.
    fn successor(
        &self,
        me: &str,
        voters: &BTreeSet<ReplicaId>,
        trusted: &[ReplicaId],
    ) -> Option<ReplicaId> {
        let own = self.own;
        let must_go = must_go(me, self.members, own);
        let is_preferred = self.members.wanted.first().is_some_and(|first| first.name == me);
        let others = self.members.wanted.iter().enumerate().filter(|(_, it)| it.name != me);
        let able = others.filter_map(|(rank, member)| {
            let report = self.caught_up(&member.name)?;
            // Two nodes that prefer each other would pass the lead back and forth.
            let agrees = report.wanted == own.wanted || !own.can_lead;
            let id = report.id.filter(|id| voters.contains(id) && report.can_lead && agrees)?;
            // Far apart, so that neither undoes the other while all nodes are about equally busy.
            let is_well = report.limp <= own.limp.max(LIMPING / 2);
            // A busy leader limps a little, and a node that could not carry the lead does not.
            let stays_away = report.commands.stays_away_from(own.commands);
            let borne = if stays_away { 2 * LIMPING } else { LIMPING };
            let is_much_better = own.limp >= borne.max(MUCH_LESS * report.limp);
            // A leader in doubt takes no writes, which outweighs any limp.
            let (is_well, is_much_better) = match (own.doubt, report.doubt) {
                (None, Some(_)) => (false, false),
                (Some(doubted), None) => (is_well, is_much_better || doubted.age >= LASTING_DOUBT),
                _ => (is_well, is_much_better),
            };
            let is_trusted = trusted.contains(&id);
            // Every handover interrupts writes, so a second choice is not worth one.
            let is_its_turn = match rank {
                0 => !stays_away,
                _ => is_preferred && own.commands.gives_way_to(report.commands),
            };
            let is_due = must_go || is_much_better || (is_its_turn && is_well && is_trusted);
            is_due.then_some((!is_well, !is_trusted, rank, id))
        });
        able.min().map(|(.., id)| id)
    }

    fn change_of_learners(&self) -> Option<Step> {
        let is_obsolete = |id: &ReplicaId| {
            let name = self.name(*id);
            !self.members.wants(name) || self.current_id(name).is_some_and(|now| now != *id)
        };
        let newcomer = |member: &Member| {
            let id = self.reports.get(&member.name).filter(|it| self.own.may_recruit(it))?.id?;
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::{
        recovery::State,
        standing::queueing::{CommandMeter, CommandTimes},
        types::GroupId,
    };

    /// Whom `leader` hands over to, among nodes 0, 1 and 2 with these limps. Node 0 is preferred.
    fn successor(leader: u64, limps_ms: [u64; 3]) -> Option<ReplicaId> {
        successor_among(&[0, 1, 2], leader, limps_ms)
    }

    fn successor_among(trusted: &[u64], leader: u64, limps_ms: [u64; 3]) -> Option<ReplicaId> {
        let report = |ms| Report { limp: Duration::from_millis(ms), ..Report::default() };
        successor_by(trusted, leader, limps_ms.map(report))
    }

    fn successor_by(trusted: &[u64], leader: u64, reports: [Report; 3]) -> Option<ReplicaId> {
        let member = |id: u64| Member { name: id.to_string(), address: String::new() };
        let nodes = BTreeMap::from([0, 1, 2].map(|id| (id, member(id))));
        let members = Members { wanted: nodes.values().cloned().collect(), ..Members::default() };
        let membership = Membership::new(vec![nodes.keys().copied().collect()], nodes).unwrap();
        let reports = (0..).zip(reports).map(|(id, report)| {
            (id.to_string(), Report { id: Some(id), state: State::Ready, can_lead: true, ..report })
        });
        next_step(&leader.to_string(), &membership, &members, &reports.collect(), trusted).map(
            |step| {
                let Step::HandOver(successor) = step else { panic!("{step:?}") };
                successor
            },
        )
    }

    #[test]
    fn a_limping_leader_gives_way_until_it_is_well() {
        assert_eq!(successor(0, [200, 1, 1]), Some(1));
        assert_eq!(successor(0, [200, 200, 1]), Some(2));
        assert_eq!(successor(1, [200, 200, 1]), Some(0), "no worse, and it will pass it on");
        assert_eq!(successor(1, [200, 1, 1]), None);
        assert_eq!(successor(1, [40, 1, 1]), None);
        assert_eq!(successor(1, [5, 1, 1]), Some(0));
    }

    #[test]
    fn probation_keeps_the_lead_from_a_node_unless_no_other_can_relieve_a_limping_leader() {
        assert_eq!(successor_among(&[2], 1, [1, 1, 1]), None);
        assert_eq!(successor_among(&[2], 1, [1, 200, 1]), Some(2));
        assert_eq!(successor_among(&[], 1, [1, 200, 1]), Some(0));
    }

    #[test]
    fn nodes_that_are_about_equally_busy_keep_their_leader() {
        for limps in [[30, 1, 1], [200, 200, 200], [300, 100, 150]] {
            assert_eq!(successor(0, limps), None, "{limps:?}");
        }
    }

    /// A known issue: this asserts the fault. Slow links and a starved processor make the same limp.
    #[test]
    fn a_leader_with_slow_links_keeps_the_lead_while_its_followers_are_starved() {
        for round_trip in [140, 200] {
            assert_eq!(successor(0, [round_trip, 1, 1]), Some(1));
            assert_eq!(successor(0, [round_trip, 55, 55]), None);
        }
    }

    /// The second of each handover of one group, and its successor. `took_ms` is given the second,
    /// a node and whether that leads this group. It gives 0 for a node that leads none.
    fn handovers(seconds: u64, took_ms: impl Fn(u64, u64, bool) -> u64) -> Vec<(u64, ReplicaId)> {
        let (mut meters, mut leader) = (<[CommandMeter; 3]>::default(), 0);
        let handover = |second| {
            for (node, meter) in (0..).zip(&mut meters) {
                let took = Duration::from_millis(took_ms(second, node, node == leader));
                (0..500).filter(|_| !took.is_zero()).for_each(|_| meter.note(GroupId(0), took));
                meter.end_second();
            }
            let report =
                |meter: &CommandMeter| Report { commands: meter.read(), ..Report::default() };
            let next = successor_by(&[0, 1, 2], leader, meters.each_ref().map(report))?;
            meters[std::mem::replace(&mut leader, next) as usize].note_handover();
            Some((second, leader))
        };
        (1..=seconds).filter_map(handover).collect()
    }

    #[test]
    fn a_leader_whose_commands_queue_gives_way_in_three_seconds_and_stays_away_ever_longer() {
        let took_ms = |_, node, leads| if node > 0 { 40 } else { 200 * u64::from(leads) };
        assert_eq!(handovers(400, took_ms), [(3, 1), (65, 0), (68, 1), (190, 0), (193, 1)]);
    }

    #[test]
    fn a_leader_that_is_only_three_times_as_slow_stays() {
        assert_eq!(handovers(100, |_, _, leads| if leads { 210 } else { 70 }), []);
    }

    #[test]
    fn a_slight_limp_returns_no_lead_to_a_node_whose_commands_took_longer() {
        let ms = Duration::from_millis;
        let report = |limp, usual, remembered| Report {
            limp: ms(limp),
            commands: CommandTimes {
                usual: ms(usual),
                remembered: ms(remembered),
                worst: ms(remembered),
            },
            ..Report::default()
        };
        let successor = |limp| {
            successor_by(
                &[0, 1, 2],
                1,
                [report(5, 0, 400), report(limp, 190, 190), report(60, 90, 90)],
            )
        };
        assert_eq!([70, 100].map(successor), [None, Some(0)]);
    }

    #[test]
    fn nobody_gives_way_when_all_commands_slow_down_or_to_a_node_that_leads_nothing() {
        let one_by_one = |second, node, _| if second < 10 + node { 40 } else { 900 / (1 + node) };
        assert_eq!(handovers(100, one_by_one), []);
        assert_eq!(handovers(100, |_, _, leads| 900 * u64::from(leads)), []);
    }

    #[test]
    fn a_group_that_is_too_busy_for_any_node_tries_each_once_and_comes_home() {
        let took_ms = |_, _, leads| if leads { 200 } else { 40 };
        assert_eq!(handovers(60, took_ms), [(3, 1), (6, 0), (9, 2), (12, 0)]);
    }

    proptest::proptest! {
        #[test]
        fn the_lead_comes_to_rest(limps in [0..400_u64, 0..400, 0..400], first in 0..3_u64) {
            let leaders = std::iter::successors(Some(first), |leader| successor(*leader, limps));
            proptest::prop_assert!(leaders.take(5).count() <= 3);
        }
    }
}
