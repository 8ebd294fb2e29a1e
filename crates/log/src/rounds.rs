//! The log's end of the exchange.
//!
//! Every node of the log has a hub, which gathers its readers' asks. The leader's hub puts each of
//! its own asks to the quorum as one round, and the others pass theirs to the leader.

use std::{sync::Arc, time::Duration};

use futures::{
    StreamExt,
    stream::{FuturesOrdered, FuturesUnordered},
};
use halyard_cluster::{Exchange, TO_QUORUM, next_tick};
use halyard_exchange::{Answer, Down, Duty, Mark, Source, SourceKind, Up};
use halyard_protocol::Declined;
use halyard_wire::{Line, Network};
use tokio::{sync::mpsc, time::timeout_at};

use crate::leader::Leader;

/// Only a detour through a follower waits for this.
const LOOK_FOR_LEADER_EVERY: Duration = Duration::from_millis(200);

pub fn serve(network: &Network, leader: Arc<Leader>) {
    let exchange = Exchange::start(network, Duty::Log, leader.tail.clone());
    network.spawn(point_at_leader(network.clone(), leader.clone(), exchange));
    let spawning = network.clone();
    network.on_line(&TO_QUORUM, move |line| {
        // The hub bounds its unanswered asks.
        let (sender, asks) = mpsc::unbounded_channel();
        spawning.spawn(answer_in_order(leader.clone(), asks, line));
        Box::new(move |ask| drop(sender.send(ask)))
    });
}

async fn point_at_leader(network: Network, leader: Arc<Leader>, exchange: Exchange) {
    let (own_address, mut changes) = (network.address().to_owned(), leader.group.leadership());
    loop {
        let source = match changes.borrow_and_update().is_some() {
            true => Some((own_address.clone(), SourceKind::Quorum)),
            false => leader.group.leader().map(|other| (other.address, SourceKind::Log)),
        };
        let source = source.filter(|(at, kind)| *kind == SourceKind::Quorum || *at != own_address);
        let source = source.map(|(address, kind)| Source { address, kind, is_spare: false });
        exchange.tell(|hub| hub.set_sources(source.into_iter().collect()));
        if let Ok(Err(_closed)) =
            timeout_at(next_tick(&network, LOOK_FOR_LEADER_EVERY), changes.changed()).await
        {
            return;
        }
    }
}

/// Ends, and so closes the line, when this node no longer leads.
async fn answer_in_order(
    leader: Arc<Leader>,
    mut asks: mpsc::UnboundedReceiver<Option<Up>>,
    line: Line<Down>,
) {
    let (mut rounds, mut fences) = (FuturesOrdered::new(), FuturesUnordered::new());
    loop {
        tokio::select! {
            biased;
            Some(answer) = rounds.next() => {
                let Some(answer) = answer else { return };
                _ = line.say(Down::from(answer));
            }
            Some(ahead) = fences.next() => {
                let Some(ahead) = ahead else { continue };
                _ = line.say(ahead);
            }
            ask = asks.recv() => {
                let Some(Some(ask)) = ask else { return };
                if ask.has_fences && !(ask.records.is_empty() && rounds.is_empty()) {
                    fences.push(fence_ahead(leader.clone(), ask.number));
                }
                rounds.push_back(round(&leader, ask));
            }
        }
    }
}

/// A fence needs a round trip, but none of the syncs that entries wait for.
async fn fence_ahead(leader: Arc<Leader>, number: u64) -> Option<Down> {
    Some(Down::ahead(number, Mark::from(&*leader.fence().await.ok()?)))
}

fn round(leader: &Arc<Leader>, ask: Up) -> impl Future<Output = Option<Answer>> + use<> {
    leader.group.hold_commit_notices();
    let (appending, refused) = leader.order(ask.records);
    let (number, leader) = (ask.number, leader.clone());
    async move {
        let appended = appending.await;
        let mark = leader.fence_after(&appended).await.ok().map(|at| Mark::from(&*at));
        let partitions = match appended {
            Ok(partitions) => Ok(partitions),
            Err(Declined::Failed(error) | Declined::Shed(error)) => Err(error),
            Err(Declined::Elsewhere { .. }) => return None,
        };
        Some(Answer { number, mark, partitions, refused })
    }
}
