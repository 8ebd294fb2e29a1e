//! What reaches a destination's owner outside the queues, and may be lost on the way: typing, presence,
//! word that the destination is up, and redactions of what it is still owed.

use std::{collections::HashMap, time::Duration};

use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use halyard_cluster::Cluster;
use halyard_model::{Json, PartitionId, TypingRecord};
use halyard_protocol::{
    history::ReadServers,
    outgoing::{Payload, RedactedInQueue, Slots, owner},
};
use halyard_wire::Message;
use quick_cache::unsync::Cache;
use ruma::OwnedServerName;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::{
    sync::{broadcast::error::RecvError, mpsc},
    time::{Instant, timeout},
};

use crate::{Sender, pool::Shared};

const HEARD_AT_MOST_EVERY: Duration = Duration::from_secs(1);
const SERVERS_REMEMBERED: usize = 4096;
const NUDGE_TIMEOUT: Duration = Duration::from_millis(500);
const TYPING_A_BATCH: usize = 512;

#[derive(Serialize, Deserialize)]
struct Nudges(Vec<(OwnedServerName, Nudge)>);

#[derive(Serialize, Deserialize)]
enum Nudge {
    Heard,
    Edu(Json),
}

impl Message for Nudges {
    const NAME: &'static str = "sender.Nudges";
    type Reply = ();
}

pub fn start(sender: &Sender) {
    let (network, shift) = (sender.cluster.network(), sender.shift.clone());
    network.on::<Nudges>(move |Nudges(nudges)| {
        if let Some(shift) = &*shift.read() {
            for (server, nudge) in nudges {
                match nudge {
                    Nudge::Heard => {
                        shift.update(&server, |_| {});
                        shift.find(&server).iter().for_each(|it| it.note_heard());
                    }
                    Nudge::Edu(edu) => {
                        shift.update(&server, |it| it.offer_fleeting(Payload::Edu(edu)));
                    }
                }
            }
        }
        async {}
    });
    let shift = sender.shift.clone();
    network.on::<RedactedInQueue>(move |RedactedInQueue { destinations, pdu }| {
        if let Some(shift) = &*shift.read() {
            let pdu = Shared::new(Payload::Pdu(pdu));
            let held = destinations.iter().filter_map(|server| shift.find(server));
            held.for_each(|destination| destination.backlog().redact(&pdu));
        }
        async {}
    });
    network.spawn(pass_on_heard(sender.clone()));
}

/// Hands each EDU to the owner of its destination, which drops it sooner than keep it.
pub async fn send_fleeting(cluster: &Cluster, edus: Vec<(OwnedServerName, Json)>) {
    send(cluster, edus.into_iter().map(|(server, edu)| (server, Nudge::Edu(edu))).collect()).await;
}

async fn send(cluster: &Cluster, nudges: Vec<(OwnedServerName, Nudge)>) {
    let mut by_slot = HashMap::<_, Vec<_>>::new();
    for nudge in nudges {
        by_slot.entry(Slots::of(&nudge.0)).or_default().push(nudge);
    }
    let map = cluster.map();
    let calls = by_slot.into_iter().filter_map(|(slot, nudges)| {
        let call = cluster.network().call(&owner(&map, slot)?.1.address, Nudges(nudges));
        Some(timeout(NUDGE_TIMEOUT, call))
    });
    join_all(calls).await;
}

async fn pass_on_heard(sender: Sender) {
    let mut heard = sender.peers.heard();
    let mut passed_on = Cache::<OwnedServerName, Instant>::new(SERVERS_REMEMBERED);
    loop {
        let server = match heard.recv().await {
            Ok(server) => server,
            Err(RecvError::Lagged(_)) => continue,
            Err(RecvError::Closed) => return,
        };
        if passed_on.get(&server).is_none_or(|last| last.elapsed() >= HEARD_AT_MOST_EVERY) {
            passed_on.insert(server.clone(), Instant::now());
            send(&sender.cluster, vec![(server, Nudge::Heard)]).await;
        }
    }
}

/// Rooms are shared out by slot too, so that one node looks up each room's servers.
pub fn is_ours(slots: Slots, typing: &TypingRecord) -> bool {
    typing.outgoing && slots.serves(&typing.room)
}

/// Each partition's notices go in order, one batch at a time. So a dead one holds up only its own.
pub async fn send_typing(sender: &Sender, mut typed: mpsc::Receiver<TypingRecord>) {
    // For the partitions that have a batch under way.
    let mut waiting = HashMap::<PartitionId, Vec<TypingRecord>>::new();
    let (mut under_way, mut arrived) = (FuturesUnordered::new(), Vec::new());
    let send = |partition, batch| send_batch(sender, batch).map(move |()| partition);
    loop {
        let mut due = Vec::new();
        tokio::select! {
            count = typed.recv_many(&mut arrived, TYPING_A_BATCH) => {
                if count == 0 {
                    return;
                }
                for notice in arrived.drain(..) {
                    let partition = sender.cluster.partition_of(notice.room.as_str());
                    due.extend((!waiting.contains_key(&partition)).then_some(partition));
                    let own = waiting.entry(partition).or_default();
                    own.extend((own.len() < typed.max_capacity()).then_some(notice));
                }
            }
            Some(partition) = under_way.next() => due.push(partition),
        }
        for partition in due {
            match waiting.get_mut(&partition).filter(|own| !own.is_empty()) {
                Some(own) => {
                    let batch = own.drain(..own.len().min(TYPING_A_BATCH)).collect();
                    under_way.push(send(partition, batch));
                }
                None => _ = waiting.remove(&partition),
            }
        }
    }
}

async fn send_batch(sender: &Sender, batch: Vec<TypingRecord>) {
    let frontier = &sender.feed.current();
    let addressed =
        batch.into_iter().map(|TypingRecord { room, user, timeout_ms, .. }| async move {
            let servers = sender.cluster.read(frontier, ReadServers { room: room.clone() }).await;
            let content = json!({ "room_id": room, "typing": timeout_ms > 0, "user_id": user });
            let edu = Json::of(&json!({ "content": content, "edu_type": "m.typing" }));
            let others =
                servers.into_iter().flatten().filter(|it| !sender.peers.identity().is_ours(it));
            others.map(move |server| (server, Nudge::Edu(edu.clone())))
        });
    send(&sender.cluster, join_all(addressed).await.into_iter().flatten().collect()).await;
}
