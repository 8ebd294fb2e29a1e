//! Finds where the cluster's disks and nodes disagree about its history.

use std::collections::BTreeSet;

use futures::future::join_all;
use halyard_cluster::admin::Audit;
use halyard_replica::GroupId;
use itertools::Itertools;

use super::remote::{Remote, Survey};

/// One line for each cause.
pub async fn history(remote: &Remote, survey: &Survey) -> Vec<String> {
    [disagreements_with_log(remote, survey).await, rivalries(survey)].concat()
}

fn rivalries(survey: &Survey) -> Vec<String> {
    let replicas = survey.groups().flat_map(|(group, _, placement)| {
        survey.replicas(group).filter(|(node, _)| placement.holders().any(|it| it == node))
    });
    let parted = replicas.filter(|(_, replica)| !replica.rivals.is_empty());
    let groups = parted.map(|(node, replica)| ((node, &replica.rivals), replica.group));
    let line = |((node, rivals), groups): ((_, &Vec<_>), Vec<_>)| {
        let (rivals, groups) = (rivals.join(", "), groups.iter().join(", "));
        format!("{node} holds another history than {rivals} of {groups}")
    };
    groups.into_group_map().into_iter().sorted().map(line).collect()
}

async fn disagreements_with_log(remote: &Remote, survey: &Survey) -> Vec<String> {
    if survey.is_sealed || survey.leader(GroupId::LOG).is_none() {
        return Vec::new();
    }
    if !orphans(survey).is_empty() {
        return vec!["the log is empty, but the stores hold partitions".into()];
    }
    let ahead = survey.answering().filter(|(_, node)| node.is_ahead_of_log);
    let causes = ahead.map(|(name, _)| ("the log lacks what was served by", name.to_owned()));
    // A store that does not answer is reported as down.
    let stores = survey.answering().filter(|(_, node)| !node.partitions.is_empty());
    let audits = join_all(stores.map(|(name, _)| remote.call(survey.address(name), Audit))).await;
    let findings = audits.into_iter().flatten().flatten();
    let losses = findings.filter_map(|(id, it)| Some((id, it.loss()?))).sorted().dedup();
    let causes =
        causes.chain(losses.map(|(id, loss)| (loss.words(), GroupId(id.0.into()).to_string())));
    let by_cause = causes.into_group_map().into_iter().sorted();
    by_cause.map(|(cause, names)| format!("{cause} {}", names.join(", "))).collect()
}

/// The partitions that the stores hold although no log has been founded.
pub fn orphans(survey: &Survey) -> BTreeSet<GroupId> {
    let nodes = survey.answering().filter(|_| survey.frontier.map.version == 0);
    nodes.flat_map(|(_, node)| node.partitions.iter().copied()).collect()
}
