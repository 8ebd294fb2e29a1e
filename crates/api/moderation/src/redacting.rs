//! Has each room redact what a user sent there, and adds up how far they have come.

use std::collections::BTreeSet;

use futures::{StreamExt, stream::FuturesUnordered};
use halyard_cluster::{Cluster, current_stamp};
use halyard_model::{Error, Result};
use halyard_protocol::{
    Disorder, Stamp,
    redacting::{Order, Outcome, ReadRedactions, RedactAll},
};
use ruma::OwnedRoomId;

use crate::{rooms_of, write_all};

const LONGEST_REASON_BYTES: usize = 1000;

/// No rooms stands for all in which the user ever had a membership. Gives the task's id.
pub async fn begin(
    cluster: &Cluster,
    order: Order,
    mut rooms: BTreeSet<OwnedRoomId>,
) -> Result<String> {
    if order.reason.as_ref().is_some_and(|reason| reason.len() > LONGEST_REASON_BYTES) {
        return Err(Error::too_large(format!("A reason has at most {LONGEST_REASON_BYTES} bytes")));
    }
    if rooms.is_empty() {
        // In a room that the user entered after this stamp, the request's retry may have left none.
        // Nor can that room be left out: a stalled worker's stamp is from before the request.
        let asked = current_stamp().and_then(Stamp::seen).map(|(_, position)| position);
        let all = rooms_of(cluster, &order.user).await?;
        let mut entries = all.iter().filter_map(|room| room.memberships.first());
        if asked.is_some_and(|at| entries.any(|it| it.position > at)) {
            Disorder::Overtaken.refuse()?;
        }
        rooms.extend(all.into_iter().map(|it| it.room));
    }
    let task = format!("{:016x}-{}", rand::random::<u64>(), rooms.len());
    let command = |room| RedactAll { room, task: task.clone(), order: order.clone() };
    write_all(cluster, rooms.into_iter().map(command).collect()).await?;
    Ok(task)
}

pub async fn outcome(cluster: &Cluster, task: &str) -> Result<Outcome> {
    let unknown = || Error::not_found("There is no such task");
    let count = task.split_once('-').filter(|_| task.len() < 32).ok_or_else(unknown)?.1;
    let (log, mut rooms) = (cluster.frontier().await?, Vec::new());
    let ask = |id| cluster.read_partition(&log, id, ReadRedactions { task: task.into() });
    let mut replies = FuturesUnordered::from_iter(log.map.partition_ids().map(ask));
    while count != rooms.len().to_string() {
        rooms.extend(replies.next().await.ok_or_else(unknown)??);
    }
    Ok(Outcome {
        is_under_way: rooms.iter().any(|room| room.is_under_way),
        redacted: rooms.iter().map(|room| room.redacted).sum(),
        failed: rooms.iter().map(|room| room.failed).sum(),
        failures: rooms.into_iter().flat_map(|room| room.failures).collect(),
    })
}
