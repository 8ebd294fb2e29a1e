//! Chooses a leader's next step towards the wanted members and the preferred leader.
//!
//! A new replica is first a learner, and replaces a voter only once it has caught up, so the group
//! never has fewer complete copies than before. No IO happens here.

use std::{collections::BTreeSet, time::Duration};

use halyard_health::Plan;

use crate::{
    recovery::{Report, Reports},
    standing::UNITS_OF_A_LEAD,
    types::{Member, Members, Membership, ReplicaId},
};

/// A replica this many entries behind the leader still counts as caught up.
const MAX_LAG: u64 = 500;
/// Writes wait while a successor applies what it lacks. With more than this, that would be noticed.
const MAX_UNAPPLIED: u64 = 16;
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
/// `trusted` are past their probation, and `health` has the nodes' loads.
pub fn next_step(
    me: &str,
    membership: &Membership,
    members: &Members,
    reports: &Reports,
    trusted: &[ReplicaId],
    health: &Plan,
) -> Option<Step> {
    let group = Group { membership, members, reports, own: &reports[me] };
    let voters = match &membership.get_joint_config()[..] {
        [voters] => voters,
        // Always forward: recovery relies on no change being taken back.
        joint => return joint.last().cloned().map(Step::SetVoters),
    };
    group
        .successor(me, voters, trusted, health)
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

    /// The preferred leader if it is trusted and has room. If we must go or are slow, the voter that
    /// would do best.
    fn successor(
        &self,
        me: &str,
        voters: &BTreeSet<ReplicaId>,
        trusted: &[ReplicaId],
        health: &Plan,
    ) -> Option<ReplicaId> {
        let own = self.own;
        let must_go = must_go(me, self.members, own);
        let others = self.members.wanted.iter().enumerate().filter(|(_, it)| it.name != me);
        let able = others.filter_map(|(rank, member)| {
            let report = self.caught_up(&member.name)?;
            // Two nodes that prefer each other would pass the lead back and forth.
            let agrees = report.wanted == own.wanted || !own.can_lead;
            let id = report.id.filter(|id| voters.contains(id) && report.can_lead && agrees)?;
            let to = &member.name;
            let is_better = health.relieves(me, to, UNITS_OF_A_LEAD);
            let applied = |it: &Report| it.history.as_ref()?.applied.map(|last| last.index);
            let is_behind = applied(report).map(|index| index + MAX_UNAPPLIED) < applied(own);
            // Every handover interrupts writes, so a second choice is not worth one.
            let is_preferred = self.members.preferred() == Some(to);
            let is_its_turn =
                is_preferred && !is_behind && health.may_return(me, to, UNITS_OF_A_LEAD);
            // A leader in doubt takes no writes, which outweighs any slowness.
            let adds_doubt = own.doubt.is_none() && report.doubt.is_some();
            let ends_doubt =
                own.doubt.is_some_and(|it| it.age >= LASTING_DOUBT) && report.doubt.is_none();
            let is_trusted = trusted.contains(&id);
            let is_due = ends_doubt || is_better || (is_its_turn && is_trusted);
            let fit = (
                adds_doubt,
                is_behind,
                !is_trusted,
                !is_its_turn,
                health.rank(to, UNITS_OF_A_LEAD),
            );
            (must_go || (is_due && !adds_doubt)).then_some((fit, rank, id))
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
    use std::{collections::BTreeMap, time::Instant};

    use halyard_health::{LATE, Load, Planner, Reading};

    use super::*;
    use crate::{
        recovery::{History, Standing, State},
        types::LogId,
    };

    const ALL: &[u64] = &[0, 1, 2];
    const MS: Duration = Duration::from_millis(1);

    /// Of a node with three copies, which has just had this delay.
    fn load(delay_ms: u32, busy: f32, leads: u32) -> Load {
        let reading = Reading { delay: MS * delay_ms, busy, ..Reading::default() };
        let reading = Reading { worst: reading.delay * reading.is_slow().into(), ..reading };
        Load { reading, units: 3 + UNITS_OF_A_LEAD * leads }
    }

    /// Whom `leader` hands over to, among idle nodes 0, 1 and 2 with these delays. Node 0 is preferred.
    fn successor(leader: u64, delays_ms: [u32; 3]) -> Option<ReplicaId> {
        successor_among(ALL, leader, delays_ms)
    }

    fn successor_among(trusted: &[u64], leader: u64, delays_ms: [u32; 3]) -> Option<ReplicaId> {
        let loads = delays_ms.map(|ms| Standing::new(load(ms, 0.0, 0)).load());
        successor_by(&mut Planner::default(), trusted, leader, loads)
    }

    fn successor_by(
        planner: &mut Planner,
        trusted: &[u64],
        leader: u64,
        loads: [Load; 3],
    ) -> Option<ReplicaId> {
        successor_having_applied([1000; 3], |_| (), planner, trusted, leader, loads)
    }

    /// All hold the same entries.
    fn successor_having_applied(
        applied: [u64; 3],
        change: fn(&mut Members),
        planner: &mut Planner,
        trusted: &[u64],
        leader: u64,
        loads: [Load; 3],
    ) -> Option<ReplicaId> {
        let names = ["0", "1", "2"];
        let member = |id: u64| Member { name: id.to_string(), address: String::new() };
        let nodes = BTreeMap::from([0, 1, 2].map(|id| (id, member(id))));
        let mut members =
            Members { wanted: nodes.values().cloned().collect(), ..Members::default() };
        change(&mut members);
        let membership = Membership::new(vec![nodes.keys().copied().collect()], nodes).unwrap();
        let ready = Report { state: State::Ready, can_lead: true, ..Report::default() };
        let reports = (0..).zip(applied).map(|(id, applied_count): (u64, u64)| {
            let [last, applied] =
                [1000, applied_count].map(|it| Some(LogId::new_term_index(1, it)));
            let history =
                History { term: 1, last, applied, applied_count, membership: <_>::default() };
            (id.to_string(), Report { id: Some(id), history: Some(history), ..ready.clone() })
        });
        let mut health = planner.plan(names.into_iter().zip(loads), Instant::now());
        let me = names[leader as usize];
        let step = next_step(me, &membership, &members, &reports.collect(), trusted, &health)?;
        let Step::HandOver(successor) = step else { panic!("{step:?}") };
        health.book(me, names[successor as usize], UNITS_OF_A_LEAD);
        Some(successor)
    }

    #[test]
    fn a_late_leader_gives_way_until_it_is_well() {
        assert_eq!(successor(0, [200, 1, 1]), Some(1));
        assert_eq!(successor(0, [200, 200, 1]), Some(2));
        assert_eq!(successor(1, [200, 200, 1]), Some(2));
        assert_eq!(successor(1, [200, 1, 1]), None);
        assert_eq!(successor(1, [40, 1, 1]), None);
        assert_eq!(successor(1, [5, 1, 1]), Some(0));
    }

    #[test]
    fn a_lead_that_stays_leaves_only_a_node_that_is_slow_or_must_go() {
        let successor = |change, leader, delays: [u32; 3]| {
            let loads = delays.map(|ms| load(ms, 0.0, 0));
            successor_having_applied([1000; 3], change, &mut Planner::default(), ALL, leader, loads)
        };
        let stays: fn(&mut Members) = |members| members.lead_stays = true;
        assert_eq!([0, 1, 2].map(|leader| successor(stays, leader, [1; 3])), [None; 3]);
        assert_eq!(successor(stays, 1, [40, 200, 1]), Some(2));
        let is_drained = |members: &mut Members| {
            members.lead_stays = true;
            members.wanted.pop();
        };
        assert_eq!(successor(is_drained, 2, [1; 3]), Some(0));
    }

    #[test]
    fn probation_keeps_the_lead_from_a_node_unless_no_other_can_relieve_a_late_leader() {
        assert_eq!(successor_among(&[2], 1, [1, 1, 1]), None);
        assert_eq!(successor_among(&[2], 1, [1, 200, 1]), Some(2));
        assert_eq!(successor_among(&[], 1, [1, 200, 1]), Some(0));
    }

    #[test]
    fn a_replica_that_has_much_to_apply_gets_the_lead_only_if_no_other_can_take_it() {
        let successor = |leader, applied, delays: [u32; 3]| {
            let loads = delays.map(|ms| load(ms, 0.0, 0));
            successor_having_applied(applied, |_| (), &mut Planner::default(), ALL, leader, loads)
        };
        assert_eq!(successor(1, [900, 1000, 1000], [1; 3]), None);
        assert_eq!(successor(1, [995, 1000, 1000], [1; 3]), Some(0));
        assert_eq!(successor(0, [1000, 900, 1000], [200, 1, 1]), Some(2));
        assert_eq!(successor(0, [1000, 900, 900], [200, 1, 1]), Some(1));
    }

    #[test]
    fn nodes_that_are_about_equally_late_keep_their_leader() {
        for delays in [[30, 1, 1], [200, 200, 200], [300, 100, 150]] {
            assert_eq!(successor(0, delays), None, "{delays:?}");
        }
    }

    #[test]
    fn a_leader_with_slow_links_gives_way_although_its_followers_are_starved() {
        for links in [MS * 140, MS * 200] {
            let far = Load { reading: Reading { links, ..Reading::default() }, units: 5 };
            let loads = [far, load(55, 0.3, 0), load(55, 0.3, 0)];
            assert_eq!(successor_by(&mut Planner::default(), ALL, 0, loads), Some(1));
        }
    }

    #[test]
    fn a_full_leader_that_is_not_late_leaves_no_voter_with_more_leads_than_it_has() {
        let successor = |leads| {
            let loads = [load(15, 0.98, leads), load(1, 0.3, 1), load(1, 0.3, 1)];
            successor_by(&mut Planner::default(), ALL, 0, loads)
        };
        assert_eq!([1, 2].map(successor), [None, Some(1)]);
    }

    #[test]
    fn a_lead_returns_to_a_node_that_rests_if_it_has_made_its_holder_slow() {
        let rested =
            |Load { reading, units }| Load { reading: Reading { worst: LATE, ..reading }, units };
        let (own, holder) = (rested(load(1, 0.15, 0)), load(10, 0.6, 2));
        let successor =
            |holder| successor_by(&mut Planner::default(), ALL, 1, [own, holder, load(1, 0.5, 1)]);
        assert_eq!([holder, rested(holder)].map(successor), [None, Some(0)]);
    }

    #[test]
    fn a_full_leader_gives_way_only_to_a_voter_with_room() {
        // One that is not late gives way only if it has more leads than the others.
        for leader in [load(50, 0.98, 1), load(15, 0.98, 2)] {
            let successor = |one, other| {
                let loads = [leader, load(1, one, 1), load(1, other, 1)];
                successor_by(&mut Planner::default(), ALL, 0, loads)
            };
            let successors = [successor(0.55, 0.4), successor(0.4, 0.55), successor(0.7, 0.7)];
            assert_eq!(successors, [Some(2), Some(1), None]);
        }
    }

    #[test]
    fn the_lead_stays_on_a_quick_machine_if_its_own_would_be_busier_with_it() {
        let successor = |holder| {
            let Load { reading, units } = load(2, holder, 2);
            let holder = Load { reading: Reading { busy_lately: holder, ..reading }, units };
            successor_by(
                &mut Planner::default(),
                ALL,
                2,
                [load(2, 0.33, 0), load(2, 0.6, 1), holder],
            )
        };
        assert_eq!([0.66, 0.85].map(successor), [None, Some(0)]);
    }

    #[test]
    fn a_node_that_two_leads_make_late_gives_away_only_one() {
        let (mut planner, loads) =
            (Planner::default(), [load(150, 1.0, 2), load(1, 0.2, 1), load(1, 0.2, 1)]);
        assert_eq!([(); 2].map(|()| successor_by(&mut planner, ALL, 0, loads)), [Some(1), None]);
    }

    #[test]
    fn however_late_a_leader_is_it_fills_no_other_far_beyond_what_that_can_do() {
        let loads = [load(400, 1.0, 1), load(1, 0.9, 2), load(1, 0.8, 1)];
        assert_eq!(successor_by(&mut Planner::default(), ALL, 0, loads), None);
    }

    #[test]
    fn the_lead_does_not_return_to_a_node_that_looks_well_only_because_it_follows() {
        let successor = |busy| {
            let loads = [load(3, busy, 0), load(1, 0.8, 2), load(1, 0.6, 1)];
            successor_by(&mut Planner::default(), ALL, 1, loads)
        };
        assert_eq!([0.45, 0.25].map(successor), [None, Some(0)]);
    }

    #[test]
    fn a_nodes_groups_leave_for_different_voters_and_only_as_many_as_must() {
        let of_six = |own| {
            let (mut planner, other) = (Planner::default(), load(1, 0.25, 1));
            [(); 6].map(|()| successor_by(&mut planner, ALL, 0, [own, other, other]))
        };
        assert_eq!(of_six(load(15, 0.95, 6)), [Some(1), Some(2), Some(1), None, None, None]);
        assert_eq!(of_six(load(2 * LATE.as_millis() as u32, 0.5, 6)), [1, 2, 1, 2, 1, 2].map(Some));
    }

    proptest::proptest! {
        #[test]
        fn the_lead_comes_to_rest(delays in [0..400_u32, 0..400, 0..400], first in 0..3_u64) {
            let loads = delays.map(|ms| load(ms, 0.0, 0));
            let next = |leader: &u64| successor_by(&mut Planner::default(), ALL, *leader, loads);
            let leaders = std::iter::successors(Some(first), next);
            proptest::prop_assert!(leaders.take(5).count() <= 3);
        }
    }
}
