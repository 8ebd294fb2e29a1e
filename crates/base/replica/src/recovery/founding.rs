//! Decides who begins a group of which no node that answers has any entry.

use std::collections::BTreeMap;

use super::{Report, Reports, State, Verdict};
use crate::types::{Member, Members};

pub fn judge(me: &str, members: &Members, reports: &Reports, forced: bool) -> Verdict {
    let wanted = members.wanted_names();
    let is_blank = |report: &Report| report.never_held_entry() && (forced || !report.has_set_aside);
    let founding =
        reports.iter().find(|(name, report)| *name != me && report.state == State::Founding);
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
    // The plan may have changed since the restore, so that only a spare has the rows. Or they are
    // from the other half of a split.
    let spares = members.others.iter().filter(|node| !forced || node.name == me);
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
