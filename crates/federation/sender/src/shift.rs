//! One node's turn at a set of slots. Ending it stops all its tasks and forgets all that it held.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::future::join_all;
use halyard_cluster::Update;
use halyard_model::Record;
use halyard_protocol::outgoing::Slots;
use parking_lot::RwLock;
use ruma::{OwnedServerName, ServerName};
use tokio::{sync::mpsc, task::JoinSet};

use crate::{Sender, destination::Destination, nudges, queue::Queue};

/// The wait after the cluster itself failed to answer.
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);
const TYPING_WAITING: usize = 4096;

pub struct Shift {
    pub slots: Slots,
    destinations: RwLock<HashMap<OwnedServerName, Arc<Destination>>>,
    /// Destinations that have no task yet. Each passes through once.
    new: mpsc::UnboundedSender<Arc<Destination>>,
}

impl Shift {
    /// Never returns.
    pub async fn work(sender: &Sender, slots: Slots) {
        let (new, mut arrivals) = mpsc::unbounded_channel();
        let shift = Arc::new(Self { slots, destinations: RwLock::default(), new });
        *sender.shift.write() = Some(shift.clone());
        // Before any queue is read, so that no row falls between a read and the first record.
        let mut records = sender.feed.subscribe();
        let queues = sender.cluster.map().partition_ids();
        let queues: Vec<_> = queues.map(|id| Queue::new(sender, &shift, id)).collect();
        let (typing, typed) = mpsc::channel(TYPING_WAITING);

        let watch_feed = async {
            loop {
                let Update::Batch(batch) = records.next().await else {
                    queues.iter().for_each(Queue::wake);
                    continue;
                };
                for record in batch.records {
                    match record {
                        Record::Commit(record) if record.outgoing => {
                            queues[usize::from(record.partition.0)].wake();
                        }
                        Record::Typing(record) if nudges::is_ours(sender, slots, &record) => {
                            // Under overload, typing is the first thing to go.
                            let _ = typing.try_send(record);
                        }
                        _ => {}
                    }
                }
            }
        };
        let serve_destinations = async {
            let mut tasks = JoinSet::new();
            while let Some(destination) = arrivals.recv().await {
                tasks.spawn(destination.serve(sender.clone()));
            }
        };
        let read_queues = join_all(queues.iter().map(Queue::follow));
        tokio::join!(
            watch_feed,
            serve_destinations,
            read_queues,
            nudges::send_typing(sender, typed)
        );
    }

    pub fn find(&self, server: &ServerName) -> Option<Arc<Destination>> {
        self.destinations.read().get(server).cloned()
    }

    pub fn destination(&self, server: &ServerName) -> Arc<Destination> {
        self.find(server).unwrap_or_else(|| {
            let mut destinations = self.destinations.write();
            let destination = destinations.entry(server.into()).or_insert_with(|| {
                let destination = Arc::new(Destination::new(server.into()));
                // This fails only once the shift has ended.
                let _ = self.new.send(destination.clone());
                destination
            });
            destination.clone()
        })
    }

    pub fn all(&self) -> Vec<(OwnedServerName, Arc<Destination>)> {
        self.destinations.read().clone().into_iter().collect()
    }
}
