//! Decides, from what its peers report, whether a replica that has just started may take part.
//!
//! Its disk may be an old copy, so it may have forgotten votes and acknowledgements. Each of those
//! mattered only as part of a quorum. Once it has heard from another member of every quorum, the
//! highest term that they report bounds its forgotten votes, and the most recent log that they
//! report holds every entry that it helped to commit.
//!
//! That covers quorums that were complete. A silent leader or candidate may still be counting what
//! the replica has forgotten, and complete its quorum with a peer that has already answered. So if
//! any voter is silent, the peers must first enter a later term, and only then are they heard.
//!
//! Only the newest membership needs covering. Nothing newer was committed, or one of the peers
//! heard would have it; and a change always passes through a joint membership that names both sides.
//!
//! A [rival](crate::rivals) cannot speak for the history that this replica belongs to, so it counts
//! as silent.
//!
//! No IO happens here; the caller supplies the reports.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{
    generation::Generation,
    types::{LogId, Member, Members, Membership, ReplicaId, StoredMembership},
};

/// What a node says about its replica of one group.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// `None` if it has no replica.
    pub id: Option<ReplicaId>,
    pub history: Option<History>,
    /// The members that it has been told to aim for.
    pub wanted: Vec<String>,
    /// It has imported rows to found the group from.
    pub has_seed: bool,
    /// It is about to found the group, or has.
    pub is_founding: bool,
    /// It may found the group with no rows.
    pub may_found: bool,
    /// It keeps a damaged database, which may hold the group's history.
    pub has_set_aside: bool,
    /// Some group has left its node behind, which may set its whole database aside at any moment.
    pub may_give_way: bool,
    /// It has recovered and caught up.
    pub is_ready: bool,
    /// It is ready, has room on its disk and is not shutting down.
    pub can_lead: bool,
    /// How late its node has lately been with all its work.
    pub limp: Duration,
    /// It runs, and holds all that it heard of when it started.
    pub may_campaign: bool,
    /// Raft takes it for the leader, perhaps of a term that has ended.
    pub is_elected: bool,
    /// It leads, and a quorum has lately answered.
    pub has_quorum: bool,
    /// See [`Doubt`](crate::Doubt).
    pub in_doubt_for: Option<Duration>,
    pub knows_of_loss: bool,
    /// An earlier process on its disk did, and this one has not yet seen the loss end.
    pub knew_of_loss: bool,
    /// Names its process.
    pub life: u64,
    /// Once it has started, the processes that it heard from then.
    pub started_with: Option<BTreeSet<u64>>,
    /// Of the replica that asked, which is the one to find that out.
    #[serde(skip)]
    pub is_rival: bool,
}

impl Report {
    /// Whether it shows that the asker's group has not gone back as a whole.
    pub fn vouches(&self) -> bool {
        self.is_ready && self.in_doubt_for.is_none() && !self.is_rival
    }

    fn started_without(&self, other: &Self) -> bool {
        self.started_with.as_ref().is_some_and(|heard| !heard.contains(&other.life))
    }

    /// As far as its disk shows. It may have adopted a term.
    fn never_held_entry(&self) -> bool {
        self.history.as_ref().is_none_or(|it| it.last.is_none() && it.applied_count == 0)
    }

    pub fn last(&self) -> Option<LogId> {
        self.history.as_ref()?.last
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    pub term: u64,
    pub last: Option<LogId>,
    pub applied: Option<LogId>,
    /// Until the replica is opened this may be beyond `applied`, which is what the rows reflect.
    pub applied_count: u64,
    /// The newest in its log, committed or not.
    pub membership: StoredMembership,
}

/// By node name, and including the asker's own.
pub type Reports = BTreeMap<String, Report>;

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// These nodes have not answered, or no longer have the replica that matters. With none, the
    /// group has gone on to a later generation without this replica.
    Wait(Vec<Member>),
    /// No node has any entry or imported rows, and this one has no leave to do without.
    Empty,
    /// No node has any entry, and this one is to start it.
    Found(Membership),
    /// Vote in no term up to `term`, and for no log (one's own included) that is behind `floor`.
    Join { term: u64, floor: Option<LogId> },
}

/// Whether a voter that did not answer could be counting on the asker's earlier life.
pub fn may_be_counted_on(me: &str, reports: &Reports) -> bool {
    newest_membership(reports).is_some_and(|membership| {
        reports[me].id.is_some_and(|id| membership.get_node(&id).is_some())
            && membership.voter_ids().any(|id| report_of(id, membership, reports).is_none())
    })
}

/// With `forced`, an operator has accepted that those who do not answer may know more, and has
/// named the generation that goes on without them.
pub fn judge(
    me: &str,
    members: &Members,
    reports: &Reports,
    forced: Option<Generation>,
) -> Verdict {
    let Some(membership) = newest_membership(reports) else {
        return judge_founding(me, members, reports, forced.is_some());
    };
    let node = |id: &ReplicaId| membership.get_node(id).expect("every voter has a node");
    let report = |id: &ReplicaId| report_of(*id, membership, reports);
    let own_id = reports[me].id;

    let mut missing = BTreeSet::new();
    for voters in membership.get_joint_config() {
        let unheard: Vec<_> = voters.iter().filter(|id| report(id).is_none()).collect();
        let unvouched = unheard.len() + usize::from(own_id.is_some_and(|id| voters.contains(&id)));
        // A group of one has no voter to ask.
        if unvouched > voters.len() / 2 {
            missing.extend(unheard);
        }
    }
    // Only a leader can end a doubt, so this replica stays out only if one can be elected without it.
    let own = &reports[me];
    let are_majority = |test: &dyn Fn(&Report) -> bool| {
        membership.get_joint_config().iter().all(|voters| {
            voters.iter().filter_map(report).filter(|it| test(it)).count() > voters.len() / 2
        })
    };
    let is_outrun = are_majority(&|it| it.last() > own.last());
    let is_outvoted = are_majority(&|it| may_overrule(own, it));
    // Raft would have this replica follow a rival that leads, however few agree with that one.
    let is_ruled = |id: &ReplicaId| {
        reports.get(&node(id).name).is_some_and(|it| {
            (it.is_rival && it.is_elected)
                || (is_outrun && may_mislead(own, it))
                || (is_outvoted && may_overrule(own, it))
        })
    };
    let rulers = Vec::from_iter(membership.voter_ids().filter(is_ruled));
    missing.extend(&rulers);
    let mut missing = Vec::from_iter(missing.into_iter().map(node).cloned());
    if may_have_grown(own, membership) {
        let is_silent = |node: &&Member| reports.get(&node.name).is_none_or(|it| it.is_rival);
        missing.extend(members.planned.iter().filter(is_silent).cloned());
    }
    let may_go_without = forced.is_some() && has_majority(reports);
    if !missing.is_empty() && !may_go_without {
        return Verdict::Wait(missing);
    }

    // Only voters: an entry that no candidate has must not become a condition for being elected.
    let voters = membership.voter_ids().filter_map(|id| report(&id)?.history.as_ref());
    let (term, floor) = voters.fold((0, None), |(term, floor), history| {
        (history.term.max(term), history.last.max(floor))
    });
    let own = reports[me].history.as_ref().filter(|own| own.last.is_some());
    let is_left_behind = own.is_some_and(|own| Generation::of(own.term) < Generation::of(term));
    match forced {
        Some(generation) => Verdict::Join { term: term.max(generation.first_term()), floor },
        None if is_left_behind => Verdict::Wait(Vec::new()),
        None => Verdict::Join { term, floor },
    }
}

/// Whether the replica is its group's only voter, as it was at the founding or is while others
/// copy it. One that has taken over from another does not wait for that.
fn may_have_grown(own: &Report, newest: &Membership) -> bool {
    let changed_at = own.history.as_ref().and_then(|history| *history.membership.log_id());
    own.id.is_some_and(|id| newest.voter_ids().eq([id]))
        && (changed_at.is_some_and(|at| at.index == 0)
            || newest.non_write_voter_ids().next().is_some())
}

/// A disk that lags agrees with both of two histories. If it has just returned to a group that is
/// known to run on old disks, catching up could make it a rival of those that are yet to return.
fn may_mislead(own: &Report, peer: &Report) -> bool {
    own.history.is_some()
        && (peer.knew_of_loss || (peer.knows_of_loss && peer.started_without(own)))
        && peer.last() > own.last()
}

/// A peer in doubt may be on an old disk, and know of no loss yet. If it has not heard this process,
/// nothing keeps it from voting for a log that lacks the end of this one.
fn may_overrule(own: &Report, peer: &Report) -> bool {
    own.history.is_some()
        && peer.in_doubt_for.is_some()
        && peer.may_campaign
        && peer.started_without(own)
}

fn newest_membership(reports: &Reports) -> Option<&Membership> {
    let allies = reports.values().filter(|report| !report.is_rival);
    let histories = allies.filter_map(|report| report.history.as_ref());
    let with_members = histories.filter(|history| history.membership.log_id().is_some());
    Some(with_members.max_by_key(|history| history.last)?.membership.membership())
}

fn report_of<'a>(
    id: ReplicaId,
    membership: &Membership,
    reports: &'a Reports,
) -> Option<&'a Report> {
    let report = reports.get(&membership.get_node(&id)?.name)?;
    (report.id == Some(id) && !report.is_rival).then_some(report)
}

/// Whether these replicas could elect a leader.
pub fn has_majority(reports: &Reports) -> bool {
    newest_membership(reports).is_some_and(|membership| {
        membership.get_joint_config().iter().all(|voters| {
            let heard = voters.iter().filter_map(|id| report_of(*id, membership, reports));
            heard.count() > voters.len() / 2
        })
    })
}

/// Whether these replicas could elect a leader, without any that is left behind or may give way.
/// One that is still starting may need the asker's word to go on.
pub fn keeps_majority(mut reports: Reports) -> bool {
    let generation = |report: &Report| report.history.as_ref().map(|it| Generation::of(it.term));
    let newest = reports.values().filter_map(generation).max();
    reports.retain(|_, report| {
        report.is_ready && !report.may_give_way && generation(report) == newest
    });
    has_majority(&reports)
}

fn judge_founding(me: &str, members: &Members, reports: &Reports, forced: bool) -> Verdict {
    let wanted = members.wanted_names();
    let is_blank = |report: &Report| report.never_held_entry() && (forced || !report.has_set_aside);
    // A founder says so and then asks again, so of two with different members one sees the other.
    let founding = reports.iter().find(|(name, report)| *name != me && report.is_founding);
    if let Some((name, _)) = founding {
        let nodes = members.wanted.iter().chain(&members.others);
        return Verdict::Wait(nodes.filter(|node| node.name == *name).cloned().collect());
    }
    let is_founder = |report: &Report| is_blank(report) && report.wanted == wanted;
    let failing = |nodes: &[Member], test: &dyn Fn(Option<&Report>) -> bool| -> Vec<Member> {
        nodes.iter().filter(|node| !test(reports.get(&node.name))).cloned().collect()
    };

    let mut missing = failing(&members.wanted, &|report| report.is_some_and(is_founder));
    missing.extend(failing(&members.others, &|report| report.map_or(forced, is_blank)));
    if !missing.is_empty() {
        return Verdict::Wait(missing);
    }
    // The plan may have changed since the restore, so that only a spare has the rows.
    let spares = members.others.iter().filter(|_| !forced);
    let has_seed = |node: &&Member| reports.get(&node.name).is_some_and(|it| it.has_seed);
    let seeded = members.wanted.iter().chain(spares).find(has_seed);
    if seeded.is_none() && !reports[me].may_found && !forced {
        return Verdict::Empty;
    }
    // A term shows that the group has been founded, and only an operator may give that up.
    let has_no_term = |report: Option<&Report>| report.is_none_or(|it| it.history.is_none());
    let with_term = [&members.wanted, &members.others].map(|nodes| failing(nodes, &has_no_term));
    if !forced && with_term.iter().any(|nodes| !nodes.is_empty()) {
        return Verdict::Wait(with_term.concat());
    }
    // One that has joined the lost history runs Raft, and can only be called.
    let can_found = |node: &&Member| !forced || reports[&node.name].started_with.is_none();
    match seeded.or(members.wanted.iter().find(can_found)) {
        Some(founder) if founder.name == me => {
            let with_id = |member: &Member| Some((reports[&member.name].id?, member.clone()));
            let voters: BTreeMap<_, _> =
                members.wanted.iter().chain([founder]).filter_map(with_id).collect();
            Verdict::Found(voters.into())
        }
        founder => Verdict::Wait(founder.into_iter().cloned().collect()),
    }
}

/// Whether `peer` shows that the group has let go of the replica that `own` describes.
pub fn is_removed(own: &Report, peer: &Report) -> bool {
    let (Some(id), Some(theirs)) = (own.id, &peer.history) else { return false };
    let own_membership = own.history.as_ref().and_then(|history| *history.membership.log_id());
    let is_committed = *theirs.membership.log_id() <= theirs.applied;
    // An operator has given up the history of an earlier generation.
    let own_term = own.history.as_ref().map_or(0, |history| history.term);
    let is_superseded = Generation::of(own_term) < Generation::of(theirs.term);
    // A rival can pass for alike once the entry to compare is trimmed.
    let own_count = own.history.as_ref().map_or(0, |history| history.applied_count);
    let is_ahead = !peer.is_rival && !peer.knows_of_loss && theirs.applied_count >= own_count;
    peer.is_ready
        && (is_ahead || is_superseded)
        && is_committed
        && theirs.applied >= own_membership
        && theirs.membership.get_node(&id).is_none()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(id: ReplicaId) -> Member {
        Member { name: id.to_string(), address: String::new() }
    }

    /// A replica in `term`, whose log ends at `index` of term 1 and has these voters.
    fn report(id: ReplicaId, term: u64, index: u64, voters: &[&[ReplicaId]]) -> (String, Report) {
        let nodes: BTreeMap<_, _> = voters.concat().into_iter().map(|id| (id, node(id))).collect();
        let voters = voters.iter().map(|ids| ids.iter().copied().collect()).collect();
        let last = Some(LogId::new_term_index(1, index));
        let membership = StoredMembership::new(last, Membership::new(voters, nodes).unwrap());
        let history = Some(History { term, last, applied: None, applied_count: 0, membership });
        (id.to_string(), Report { id: Some(id), history, ..Report::default() })
    }

    fn ready((name, report): (String, Report)) -> (String, Report) {
        (name, Report { is_ready: true, ..report })
    }

    fn verdict_of_1<const N: usize>(reports: [(String, Report); N]) -> Verdict {
        judge("1", &Members::default(), &reports.into(), None)
    }

    fn join(term: u64, index: u64) -> Verdict {
        Verdict::Join { term, floor: Some(LogId::new_term_index(1, index)) }
    }

    #[test]
    fn of_three_it_needs_both_others_and_takes_the_highest_term_and_log_separately() {
        let three = |id, term, index| report(id, term, index, &[&[1, 2, 3]]);
        assert_eq!(verdict_of_1([three(1, 1, 5), three(2, 1, 9)]), Verdict::Wait(vec![node(3)]));
        assert_eq!(verdict_of_1([three(1, 1, 5), three(2, 1, 9), three(3, 4, 7)]), join(4, 9));
    }

    #[test]
    fn of_five_it_needs_three_others() {
        let five = |id| report(id, 1, 5, &[&[1, 2, 3, 4, 5]]);
        assert_eq!(verdict_of_1([1, 2, 3].map(five)), Verdict::Wait(vec![node(4), node(5)]));
        assert_eq!(verdict_of_1([1, 2, 3, 4].map(five)), join(1, 5));
    }

    #[test]
    fn a_group_of_one_hears_those_that_it_may_have_grown_to_unless_it_is_forced() {
        let members = Members { planned: [1, 2, 3].map(node).into(), ..Members::default() };
        let verdict = |changed_at, heard: &[&str], forced| {
            let mut reports = Reports::from([report(1, 1, changed_at, &[&[1]])]);
            reports.extend(heard.iter().map(|name| (name.to_string(), Report::default())));
            judge("1", &members, &reports, forced)
        };
        assert_eq!(verdict(0, &["2"], None), Verdict::Wait(vec![node(3)]));
        assert_eq!(verdict(0, &["2", "3"], None), join(1, 0));
        assert_eq!(verdict(0, &[], Some(Generation::of(0))), join(1, 0));
        assert_eq!(verdict(9, &[], None), join(1, 9), "it has taken over from another");
    }

    #[test]
    fn a_newcomer_needs_only_a_majority() {
        let blank = ("1".to_owned(), Report { id: Some(1), ..Report::default() });
        let voter = |id| report(id, 2, 5, &[&[2, 3, 4]]);
        assert_eq!(verdict_of_1([blank, voter(2), voter(3)]), join(2, 5));
    }

    #[test]
    fn a_change_that_only_a_peer_knows_of_must_be_covered_on_both_sides() {
        let old = |id| report(id, 1, 5, &[&[1, 2, 3]]);
        let joint = report(3, 1, 8, &[&[1, 2, 3], &[1, 3, 4]]);
        assert_eq!(verdict_of_1([old(1), old(2), joint]), Verdict::Wait(vec![node(4)]));
    }

    #[test]
    fn a_rival_counts_as_silent_and_is_waited_for_if_it_leads() {
        let rival =
            |(name, report), is_elected| (name, Report { is_rival: true, is_elected, ..report });
        let three = |id| report(id, 1, 5, &[&[1, 2, 3]]);
        let reports = [three(1), three(2), rival(three(3), false)];
        assert_eq!(verdict_of_1(reports), Verdict::Wait(vec![node(3)]));

        let five = |id| report(id, 1, 5, &[&[1, 2, 3, 4, 5]]);
        let with = |fifth| verdict_of_1([five(1), five(2), five(3), five(4), fifth]);
        assert_eq!(with(rival(report(5, 3, 9, &[&[1, 2, 3, 4, 5]]), false)), join(1, 5));
        assert_eq!(with(rival(five(5), true)), Verdict::Wait(vec![node(5)]));
    }

    #[test]
    fn a_disk_that_lags_does_not_return_to_a_group_that_is_known_to_have_lost_history() {
        let three = |id, index| report(id, 1, index, &[&[1, 2, 3]]);
        let verdict = |knows_of_loss, heard, third| {
            let (name, ahead) = three(2, 9);
            let ahead = Report { knows_of_loss, started_with: Some([heard].into()), ..ahead };
            let (me, own) = three(1, 5);
            verdict_of_1([(me, Report { life: 77, ..own }), (name, ahead), three(3, third)])
        };
        assert_eq!(verdict(true, 11, 9), Verdict::Wait(vec![node(2)]));
        assert_eq!(verdict(true, 77, 9), join(1, 9), "they started together");
        assert_eq!(verdict(false, 11, 9), join(1, 9));
        assert_eq!(verdict(true, 11, 5), join(1, 9), "there is no majority without it");
    }

    #[test]
    fn no_replica_is_deleted_on_the_word_of_a_peer_that_has_applied_less_or_knows_of_a_loss() {
        let applied = |(_, mut report): (String, Report), applied_count| {
            let history = report.history.as_mut().unwrap();
            (history.applied, history.applied_count) = (history.last, applied_count);
            Report { is_ready: true, ..report }
        };
        let own = applied(report(1, 1, 5, &[&[1, 2, 3]]), 30_000);
        let peer = |count| applied(report(2, 1, 9, &[&[2, 3, 4]]), count);
        assert!(is_removed(&own, &peer(30_009)));
        assert!(!is_removed(&own, &peer(10)));
        assert!(!is_removed(&own, &Report { knows_of_loss: true, ..peer(30_009) }));
    }

    #[test]
    fn no_node_gives_way_on_the_strength_of_one_that_may_do_so_too() {
        let peers = |may_give_way| {
            let [(name, second), third] = [2, 3].map(|id| ready(report(id, 1, 5, &[&[1, 2, 3]])));
            Reports::from([(name, Report { may_give_way, ..second }), third])
        };
        assert_eq!([false, true].map(|it| keeps_majority(peers(it))), [true, false]);
    }

    #[test]
    fn nor_on_that_of_a_copy_which_its_group_has_left_behind() {
        let forced = Generation::of(0).next().first_term();
        let peers = |term| [(2, term), (3, forced)].map(|it| report(it.0, it.1, 5, &[&[1, 2, 3]]));
        let keeps = |term| keeps_majority(peers(term).map(ready).into());
        assert_eq!([forced, 1].map(keeps), [true, false]);
        assert!(!keeps_majority(peers(forced).into()), "nor on one that is starting");
    }

    #[test]
    fn a_founder_waits_while_one_with_other_members_is_founding() {
        let members =
            Members { wanted: vec![node(1)], others: vec![node(2)], ..Members::default() };
        let verdict = |is_founding| {
            let blank = |id: ReplicaId| {
                let (name, wanted) = (id.to_string(), vec![id.to_string()]);
                let report = Report { wanted, is_founding, may_found: true, ..Report::default() };
                (name, Report { id: Some(id), ..report })
            };
            judge("1", &members, &[1, 2].map(blank).into(), None)
        };
        assert!(matches!(verdict(false), Verdict::Found(_)));
        assert_eq!(verdict(true), Verdict::Wait(vec![node(2)]));
    }

    #[test]
    fn a_term_without_entries_is_founded_over_only_by_force() {
        let members = Members { wanted: [1, 2, 3].map(node).into(), ..Members::default() };
        let verdict = |applied_count, may_found, forced: bool| {
            let blank = |id: ReplicaId| {
                let wanted = members.wanted_names();
                (id.to_string(), Report { id: Some(id), wanted, may_found, ..Report::default() })
            };
            let mut reports = Reports::from([1, 2, 3].map(blank));
            let (joiner, membership) = (reports.get_mut("1").unwrap(), StoredMembership::default());
            joiner.started_with = Some(BTreeSet::new());
            joiner.history =
                Some(History { term: 4, last: None, applied: None, applied_count, membership });
            judge("2", &members, &reports, forced.then_some(Generation::of(0)))
        };
        assert_eq!(verdict(0, false, false), Verdict::Empty);
        assert_eq!(verdict(0, true, false), Verdict::Wait(vec![node(1)]));
        assert!(matches!(verdict(0, false, true), Verdict::Found(_)));
        assert_eq!(verdict(7, false, true), Verdict::Wait(vec![node(1)]), "it has held entries");
    }

    #[test]
    fn a_node_with_a_new_disk_does_not_speak_for_its_old_replica() {
        let three = |id| report(id, 1, 5, &[&[1, 2, 3]]);
        let wiped = ("3".to_owned(), Report { id: Some(33), ..Report::default() });
        assert_eq!(verdict_of_1([three(1), three(2), wiped]), Verdict::Wait(vec![node(3)]));
    }
}
