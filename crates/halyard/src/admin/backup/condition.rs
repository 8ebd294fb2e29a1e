//! What `status` says of the archive, and of a cluster that is not the server.

use std::collections::BTreeMap;

use futures::future::join_all;
use halyard_archive::{PROMISED_LAG, ReadArchiveId, ReadCondition};
use halyard_cluster::outlet::{Acting, GetActing};
use halyard_replica::GroupId;
use itertools::Itertools;

use crate::admin::remote::{Remote, Survey};

pub async fn archive_problems(remote: &Remote, survey: &Survey) -> Vec<String> {
    let Some(leader) = survey.leader(GroupId::LOG) else { return Vec::new() };
    let standing = match remote.call(survey.address(leader), GetActing).await {
        Ok(Ok(Acting::HeldBack(why))) => Some(why),
        Ok(Ok(Acting::Undecided) | Err(_)) => Some("the log's leader is starting".into()),
        Ok(Ok(Acting::AsServer)) | Err(_) => None,
    };
    standing.into_iter().chain(of_archive(remote, survey, leader).await).collect()
}

async fn of_archive(remote: &Remote, survey: &Survey, leader: &str) -> Vec<String> {
    let condition = match remote.call(survey.address(leader), ReadCondition).await {
        Ok(Some(condition)) => condition,
        Err(_) if remote.config.archive.is_none() => return Vec::new(),
        Err(_) => return vec![format!("{leader} leads the log, and does not run the archive")],
        Ok(None) => return vec!["the archive is starting".into()],
    };
    let read = async |name| remote.call(survey.address(name), ReadArchiveId).await.ok();
    let ids = join_all(survey.answering().map(async |(name, _)| Some((name, read(name).await?))));
    let ids = BTreeMap::from_iter(ids.await.into_iter().flatten());
    let unread = ids.iter().filter(|(_, id)| id.is_none()).map(|(name, _)| name).join(", ");
    let cause = condition.trouble.clone().unwrap_or_else(|| match unread.is_empty() {
        true => "its first copies or recent changes are still being written".into(),
        false => format!("it does not answer {unread}"),
    });
    let lag = match condition.lag() {
        None => Some(format!("the archive cannot be restored yet ({cause})")),
        Some(lag) if lag > PROMISED_LAG => {
            Some(format!("the archive is {} s behind ({cause})", lag.as_secs()))
        }
        Some(_) => None,
    };
    let expiry =
        condition.expiry_trouble().map(|why| format!("the archive keeps old data ({why})"));
    lag.into_iter().chain(expiry).chain(strays(&ids, leader)).collect()
}

/// The other replicas stand in for such a node, so nothing else would show it.
fn strays(ids: &BTreeMap<&str, Option<Option<u64>>>, leader: &str) -> Option<String> {
    let wanted = (*ids.get(leader)?)??;
    let strays = ids.iter().filter(|(_, id)| id.is_some_and(|id| id != Some(wanted)));
    let names = strays.map(|(name, _)| name).join(", ");
    (!names.is_empty()).then(|| format!("the archive of {leader} is not shared with {names}"))
}
