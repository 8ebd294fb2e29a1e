//! Single hearings, and what follows from each.

use std::collections::{BTreeMap, BTreeSet};

use super::{rivals::Rivalry, *};
use crate::{
    generation::{Generation, Lineage},
    types::{Members, ReplicaId, StoredMembership},
};

fn judge(me: &str, members: &Members, reports: &Reports, forced: Option<Generation>) -> Verdict {
    Hearing { me, members, reports, forced, testimony: None }.verdict()
}

fn loss(is_known: bool) -> Option<Doubted> {
    is_known.then(|| Doubted { is_loss_known: true, ..Doubted::default() })
}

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
    (name, Report { state: State::Ready, ..report })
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
    let rival = |(name, report), office| {
        (name, Report { rivalry: Some(Rivalry::default()), office, ..report })
    };
    let three = |id| report(id, 1, 5, &[&[1, 2, 3]]);
    let reports = [three(1), three(2), rival(three(3), Office::None)];
    assert_eq!(verdict_of_1(reports), Verdict::Wait(vec![node(3)]));

    let five = |id| report(id, 1, 5, &[&[1, 2, 3, 4, 5]]);
    let with = |fifth| verdict_of_1([five(1), five(2), five(3), five(4), fifth]);
    assert_eq!(with(rival(report(5, 3, 9, &[&[1, 2, 3, 4, 5]]), Office::None)), join(1, 5));
    assert_eq!(with(rival(five(5), Office::Elected)), Verdict::Wait(vec![node(5)]));
}

#[test]
fn a_disk_that_lags_does_not_return_to_a_group_that_is_known_to_have_lost_history() {
    let three = |id, index| report(id, 1, index, &[&[1, 2, 3]]);
    let verdict = |knows_of_loss, heard, third| {
        let (name, ahead) = three(2, 9);
        let ahead =
            Report { doubt: loss(knows_of_loss), started_with: Some([heard].into()), ..ahead };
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
        Report { state: State::Ready, ..report }
    };
    let own = applied(report(1, 1, 5, &[&[1, 2, 3]]), 30_000);
    let peer = |count| applied(report(2, 1, 9, &[&[2, 3, 4]]), count);
    assert!(is_removed(&own, &peer(30_009)));
    assert!(!is_removed(&own, &peer(10)));
    assert!(!is_removed(&own, &Report { doubt: loss(true), ..peer(30_009) }));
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
    let members = Members { wanted: vec![node(1)], others: vec![node(2)], ..Members::default() };
    let verdict = |state| {
        let blank = |id: ReplicaId| {
            let (name, wanted) = (id.to_string(), vec![id.to_string()]);
            let report = Report { wanted, state, may_found: true, ..Report::default() };
            (name, Report { id: Some(id), ..report })
        };
        judge("1", &members, &[1, 2].map(blank).into(), None)
    };
    assert!(matches!(verdict(State::Asking), Verdict::Found(_)));
    assert_eq!(verdict(State::Founding), Verdict::Wait(vec![node(2)]));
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

/// The third of three is a rival in term 7, which these differ from.
fn disputed(opponents: &[ReplicaId], is_dispensable: bool, state: State) -> Verdict {
    let three = |id, term, index| report(id, term, index, &[&[1, 2, 3]]);
    let opponents = opponents.iter().copied().collect();
    let rivalry = Some(Rivalry { opponents, is_dispensable, ..Rivalry::default() });
    let (name, third) = three(3, 7, 9);
    verdict_of_1([three(1, 1, 5), three(2, 1, 6), (name, Report { rivalry, state, ..third })])
}

#[test]
fn a_majority_goes_on_in_a_rivals_term_and_without_its_log_once_it_has_dismissed_it() {
    assert_eq!(disputed(&[1, 2], true, State::Ready), Verdict::Dismiss(vec![node(3)]));
    assert_eq!(disputed(&[1, 2], true, State::Dismissed { by: 0 }), join(7, 6));
}

#[test]
fn no_rival_is_outvoted_with_a_disk_that_agrees_with_both_or_at_the_cost_of_a_write() {
    for state in [State::Ready, State::Dismissed { by: 0 }] {
        assert_eq!(disputed(&[1], true, state), Verdict::Wait(vec![node(3)]));
        assert_eq!(disputed(&[1, 2], false, state), Verdict::Wait(vec![node(3)]));
    }
}

#[test]
fn generations_rank_only_histories_of_which_one_replaced_the_other() {
    let of = |generation: u64, epoch, replaced: &[u64]| {
        let lineage = Some(Lineage { epoch, replaced: replaced.into() });
        let rivalry = Some(Rivalry::default());
        Report { lineage, rivalry, ..ready(report(1, generation << u32::BITS, 5, &[&[1]])).1 }
    };
    let (backed_up, restored, forced_since) = (of(0, 10, &[]), of(1, 20, &[10]), of(9, 30, &[10]));
    for later in [&restored, &forced_since] {
        assert!(later.supersedes(&backed_up) && later.may_recruit(&backed_up));
        assert!(!backed_up.supersedes(later) && !backed_up.may_recruit(later));
    }
    for (one, other) in [(&restored, &forced_since), (&forced_since, &restored)] {
        assert!(!one.supersedes(other) && !one.may_recruit(other));
    }
    assert!(of(1, 40, &[10, 30]).supersedes(&forced_since), "its generation was not known");
}

#[test]
fn a_pledge_or_a_peer_that_catches_up_vouches_only_if_somebody_has_its_last_entry() {
    let three = |id, index| {
        let (name, mut report) = report(id, 1, 0, &[&[1, 2, 3]]);
        report.history.as_mut().unwrap().last = Some(LogId::new_term_index(1, index));
        (name, report)
    };
    let last = Some(LogId::new_term_index(1, 9));
    let bond = pledges::Bond { giver: 1, keeper: 2, shunned: 3 };
    let pledge = Some(pledges::Pledge { bond, term: 1, last, members: None });
    for (own, second, is_in_doubt) in [(9, 5, false), (5, 9, false), (5, 8, true)] {
        let (name, second) = ready(three(2, second));
        let reports = [three(1, own), (name.clone(), Report { pledge, ..second.clone() })];
        assert_eq!(unaware_of_doubt("1", &reports.into()).is_some(), is_in_doubt);

        let third = Report { state: State::CatchingUp { floor: last }, ..three(3, 5).1 };
        let reports = [three(1, own), (name, second), ("3".into(), third)];
        assert_eq!(unaware_of_doubt("1", &reports.into()).is_some(), is_in_doubt);
    }
}
